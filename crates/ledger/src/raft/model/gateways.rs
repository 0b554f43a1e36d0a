//! Blocks and gateways for the model. Each block reaches three gateways of eight, and a quorum answers within the inquiry's time.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_rules::Member;

use super::*;
use crate::{
    raft::{
        Encoded,
        inquiry::{GRACE, Inquiry, START_PATIENCE},
    },
    state::tests::genesis,
};

const SEAL: &[u8] = b"seal";
const PUBLISH: &[u8] = b"publish";

pub(super) struct Gateways {
    members: Vec<Member>,
    /// The height of each one's last block.
    heights: Vec<usize>,
    /// Every block that was served, by the entry that sealed it.
    blocks: Vec<LogId>,
    inquiries: BTreeMap<usize, Inquiry>,
    now: Instant,
    refusals: usize,
}

fn entries_of(image: &Image, kind: &'static [u8]) -> impl Iterator<Item = LogId> {
    let is_of_kind = move |entry: &&Entry| matches!(&entry.payload, EntryPayload::Normal(it) if it.0 == kind);
    image.entries.values().filter(is_of_kind).map(|entry| entry.log_id)
}

/// How many blocks have their signatures in a log up to `last`.
pub(super) fn published(image: &Image, last: Option<LogId>) -> usize {
    entries_of(image, PUBLISH).filter(|entry| Some(*entry) <= last).count()
}

impl World {
    pub(super) fn begin_inquiry(&mut self, n: usize) {
        // An operator keeps each folder that is replaced, and can go back to it.
        self.take_snapshot(n);
        // A process's connections end with it.
        self.messages.retain(|message| message.from != n);
        let gateways = self.gateways.as_mut().unwrap();
        gateways.inquiries.insert(n, Inquiry::new(gateways.members.clone(), 0, START_PATIENCE, Duration::MAX));
    }

    /// Starts most replicas on older disks, and the rest on their own.
    pub(super) fn restore_all(&mut self) {
        for n in 0..self.nodes.len() {
            let older = self.nodes[n].snapshots.iter().choose(&mut self.rng).cloned();
            let older = older.filter(|_| self.rng.random_bool(0.8));
            self.begin_inquiry(n);
            self.start_on(n, older);
        }
    }

    pub(super) fn note_round(&mut self, n: usize, round: &Round) {
        let Some(Gateways { inquiries, now, .. }) = &mut self.gateways else { return };
        inquiries.get_mut(&n).unwrap().note_round(&round.processes, 0, *now);
    }

    pub(super) fn has_listened(&self, n: usize) -> bool {
        self.rule == Rule::HearWhoCallsFirst
            || self.gateways.as_ref().is_none_or(|it| it.inquiries[&n].is_over(it.now + GRACE))
    }

    pub(super) fn make_block_or_ask_gateways(&mut self, n: usize) {
        let (node, gateways) = (&mut self.nodes[n], self.gateways.as_mut().unwrap());
        match node.role {
            Role::Leader { .. } if node.committed == node.disk.image.reach() => {
                let [sealed, published] = [SEAL, PUBLISH].map(|kind| entries_of(&node.disk.image, kind).count());
                let kind = if sealed > published { PUBLISH } else { SEAL };
                self.append(n, EntryPayload::Normal(Encoded(Bytes::from_static(kind))));
            }
            Role::Starting(_) => {
                let inquiry = gateways.inquiries.get_mut(&n).unwrap();
                let Some(question) = inquiry.question() else { return };
                for id in (0..gateways.members.len()).filter(|_| self.rng.random_bool(0.8)) {
                    node.disk.seen = node.disk.seen.max(gateways.heights[id]);
                    // Every answer counts towards the quorum, which is less than the product asks.
                    inquiry.note_gateway(question, gateways.members[id].key, 1, gateways.now);
                }
            }
            _ => {}
        }
    }

    /// Serves the blocks whose signatures are committed up to `last`.
    pub(super) fn serve_blocks(&mut self, n: usize, last: LogId) {
        let (Some(gateways), image) = (&mut self.gateways, &self.nodes[n].disk.image) else { return };
        for (below, seal) in entries_of(image, SEAL).take(published(image, Some(last))).enumerate() {
            if let Some(served) = gateways.blocks.get(below) {
                self.has_forked |= *served != seal;
            } else {
                gateways.blocks.push(seal);
                let reached = (0..gateways.members.len()).sample(&mut self.rng, 3);
                reached.into_iter().for_each(|id| gateways.heights[id] = below + 1);
            }
        }
    }

    /// Whether the highest log that a starter has found ends below a block that it was shown or told of, or that has a file.
    pub(super) fn lacks_a_seen_block(&mut self, n: usize) -> bool {
        let Node { role: Role::Starting(survey), disk, .. } = &mut self.nodes[n] else { return false };
        let disks = || survey.answers.values().map(|answer| &answer.disk).chain([&*disk]);
        let highest = disks().max_by_key(|disk| disk.image.reach()).unwrap();
        let logged = entries_of(&highest.image, PUBLISH).count();
        let last_seal = entries_of(&highest.image, SEAL).take(logged).last();
        let filed = disks().map(|disk| disk.filed).max().unwrap();
        disk.seen = disks().map(|disk| disk.seen).max().unwrap();
        let Some(gateways) = &mut self.gateways else { return false };
        gateways.refusals += usize::from(logged < disk.seen);
        if logged == disk.seen && last_seal != gateways.blocks[..logged].last().copied() {
            return self.rule != Rule::IgnoreHashes;
        }
        logged < disk.seen && self.rule != Rule::IgnoreGateways || logged < filed && self.rule != Rule::IgnoreFiles
    }
}

/// How many blocks a run serves and how many starts it refuses, or `None` if it signs a height twice.
fn run(rule: Rule, seed: u64) -> Option<(usize, usize)> {
    let (mut world, members) = (World::new([3, 3, 4, 5][seed as usize % 4], rule, seed), genesis().gateways);
    let (heights, now, (blocks, inquiries, refusals)) = (vec![0; members.len()], Instant::now(), Default::default());
    world.gateways = Some(Gateways { members, heights, blocks, inquiries, now, refusals });
    world.run()?;
    world.gateways.map(|gateways| (gateways.blocks.len(), gateways.refusals))
}

#[test]
fn no_rollback_of_any_number_of_replicas_signs_a_height_twice_while_gateways_are_in_reach() {
    let runs = (0..seeds()).map(|seed| run(Rule::Product, seed).unwrap_or_else(|| panic!("seed {seed} forks")));
    let (blocks, refusals) = runs.fold((0, 0), |sum, run| (sum.0 + run.0, sum.1 + run.1));
    println!("{blocks} blocks, {refusals} refusals");
    assert!(blocks as u64 > seeds() && refusals > 0, "the runs do too little to show anything");
}

#[test]
fn each_wrong_way_to_hear_the_gateways_signs_one_twice() {
    for rule in [Rule::HearWhoCallsFirst, Rule::IgnoreGateways] {
        let seed = (0..100_000).find(|seed| run(rule, *seed).is_none());
        println!("{rule:?} forks at seed {seed:?}");
        assert!(seed.is_some(), "{rule:?}");
    }
}

/// All go back a few terms and lose no block. Later one gets its newer folder back, whose log has a higher term and fewer blocks.
#[test]
fn only_the_others_files_stop_a_log_from_before_a_rollback() {
    assert!(run(Rule::IgnoreFiles, 18_168).is_none() && run(Rule::Product, 18_168).is_some());
}

/// A backup has the signatures of a block that was never served. All go back further, serve another at that height, and return to it.
#[test]
fn only_its_hash_shows_that_a_logs_last_block_is_not_the_one_that_was_served() {
    assert!(run(Rule::IgnoreHashes, 46_228).is_none() && run(Rule::Product, 46_228).is_some());
}
