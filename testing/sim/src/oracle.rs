//! Sees everything that is signed, sent and answered, and holds it against the promises.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use tidewater_protocol::{Message, Ticket};
use tidewater_rules::{ChainId, Fragment, Hash, Header, Position, Refusal, Schedule, Slot, Transaction, VoteKind};

use crate::{
    Action, Lie, Outcome,
    limits::Handoffs,
    receipts::Receipts,
    second_chance::Obstacles,
    world::{RESUME_WITHIN, World},
};

pub enum Answer {
    /// At this index.
    Saved(u64),
    Refused(Refusal),
    /// It was a repeat, for which the gateway had no room.
    Unknown,
}

pub struct Submission {
    pub transaction: Transaction,
    /// The host and its life: one connection.
    pub connection: (usize, u32),
    pub at: u64,
    /// It does not expire before the run ends.
    pub lasting: bool,
    pub answer: Option<Answer>,
    pub answered_at: u64,
}

#[derive(Default)]
pub struct Oracle {
    pub outcome: Outcome,
    /// By ticket.
    pub submissions: Vec<Submission>,
    pub receipts: Receipts,
    /// The hosts that have sent pools, the latest last.
    pub hubs: Vec<usize>,
    /// Every fragment that a node has stored, and when the first did.
    pub fragments: HashMap<Hash, (Arc<Fragment>, u64)>,
    /// The longest final log that any node has had.
    pub final_log: Vec<Hash>,
    /// When each of its fragments became final.
    pub finalized_at: Vec<u64>,
    last_saved_at: Option<u64>,
    /// How many faults that have an end are in force, and when the last fault began or ended.
    pub in_force: usize,
    pub disturbed_at: u64,
    /// When the gateways under no fault were last too few to go on.
    pub excused_at: u64,
    pub handoffs: Handoffs,
    pub obstacles: Obstacles,
    /// The highest saved fragment.
    pub highest_saved: Position,
    /// Slots whose saved fragments the operators have given up.
    pub signed_off_below: Slot,
}

/// Whether a fragment holds a forged or an expired entry, one twice, or one ahead of its predecessor.
pub fn has_contraband(fragment: &Fragment, chain: &ChainId) -> bool {
    let entries: Vec<Transaction> = fragment.entries().transactions().collect();
    Transaction::check_each(chain, &entries).iter().any(Result::is_err)
        || entries.iter().any(|entry| !entry.fields().is_valid_in(fragment.header().slot))
        || entries.iter().map(Transaction::id).collect::<HashSet<Hash>>().len() < entries.len()
        || entries.iter().enumerate().any(|(place, entry)| {
            entry.fields().after().is_some_and(|after| fragment.entries().ids()[place..].contains(&after.id))
        })
}

impl Oracle {
    pub fn violation(&mut self, text: String) {
        self.outcome.violations.push(text);
    }

    pub fn count(&mut self, name: &'static str) {
        self.add(name, 1);
    }

    pub fn add(&mut self, name: &'static str, count: u64) {
        if count > 0 {
            *self.outcome.counts.entry(name).or_default() += count;
        }
    }

    pub fn sent(&mut self, schedule: &Schedule, time: u64, message: &Message) {
        let vote = match message {
            Message::Vote(vote) => vote,
            Message::Compact(_) => return self.count("outline"),
            Message::Pool { .. } => return self.count("pool"),
            Message::Lacking { .. } => return self.count("copy lacking"),
            Message::Forward { copied: true, entries, .. } if is_miscopied(entries) => return self.count("false copy"),
            other => return self.handoffs.sent(other),
        };
        if vote.kind != VoteKind::Receipt {
            return;
        }
        let needed = VoteKind::Receipt.needed(schedule, vote.fragment.position.slot).unwrap_or(usize::MAX);
        if self.receipts.add(time, vote.fragment, vote.signer, needed) {
            self.highest_saved = self.highest_saved.max(vote.fragment.position);
            self.judge_stall(time);
            let gap = time - self.last_saved_at.replace(time).unwrap_or(time);
            self.outcome.longest_gap_ms = self.outcome.longest_gap_ms.max(gap / 1_000);
        }
    }

    /// How long nothing has been saved, while no fault began or ended and enough gateways were sound.
    pub fn stall(&self, time: u64) -> u64 {
        time - self.disturbed_at.max(self.excused_at).max(self.last_saved_at.unwrap_or(0))
    }

    pub fn judge_stall(&mut self, time: u64) {
        let stall = self.stall(time);
        if stall > RESUME_WITHIN / 2 {
            self.count("stall of over 5 s");
            if stall > RESUME_WITHIN {
                self.violation(format!("with enough gateways sound, saving stopped for {} ms", stall / 1_000));
            }
        }
    }

    pub fn answer(&mut self, time: u64, ticket: Ticket, answer: Answer) {
        if matches!(answer, Answer::Saved(..)) {
            let took_ms = (time - self.submissions[ticket as usize].at) / 1_000;
            self.outcome.slowest_answer_ms = self.outcome.slowest_answer_ms.max(took_ms);
        }
        self.submissions[ticket as usize].answered_at = time;
        if self.submissions[ticket as usize].answer.replace(answer).is_some() {
            self.violation(format!("submission {ticket} was answered twice"));
        }
    }

    /// The index and id of each entry of the `lost` fragments, and of their unsettled ancestors, which were saved with them.
    fn entries_lost_with(&self, lost: &[Hash], settled: &[Arc<Fragment>]) -> HashSet<(u64, Hash)> {
        let mut passed: HashSet<Hash> = settled.iter().map(|fragment| fragment.id().hash).collect();
        let mut entries = HashSet::default();
        for mut hash in lost.iter().copied() {
            while let Some((fragment, _)) = self.fragments.get(&hash).filter(|_| passed.insert(hash)) {
                entries.extend((fragment.header().first_index..).zip(fragment.entries().ids().iter().copied()));
                hash = fragment.header().parent;
            }
        }
        entries
    }

    /// A node's final log has grown from `start` fragments to `log`.
    pub fn finalized(&mut self, time: u64, host: usize, log: &[Arc<Fragment>], start: usize) {
        for (place, fragment) in log.iter().enumerate().skip(start) {
            match self.final_log.get(place) {
                None => {
                    self.final_log.push(fragment.id().hash);
                    self.finalized_at.push(time);
                }
                Some(hash) if *hash == fragment.id().hash => {}
                Some(_) => return self.violation(format!("node {host} has another final log at {:?}", fragment.id())),
            }
        }
    }
}

impl World<'_> {
    /// Whether a lie can explain why an entry overtook another: its leader had lied by then, or its own gateway had
    /// damaged what it forwards.
    fn was_misordered_by_a_liar(&self, header: &Header, gateway: usize) -> bool {
        let leader = self.ledger.schedule.duty(header.slot).map(|duty| self.host_of(duty.leader));
        let mut earlier = self.justice.liars.iter().filter(|(.., since)| *since <= self.witnessed_at(&header.id()));
        earlier.any(|(host, lie, _)| {
            leader == Ok(*host)
                || (*host == gateway && matches!(lie, Action::Lie(Lie::Wild | Lie::Junk | Lie::Oversize)))
        })
    }

    /// The checks that need the whole settled log. Whatever was saved up to `due` must be in it.
    pub fn judge_log(&mut self, due: Position) {
        let lost = self.judge_saved(due);
        let (oracle, settled) = (&mut self.oracle, &self.ledger.log[..self.ledger.settled]);
        let excused = oracle.entries_lost_with(&lost, settled);
        oracle.finalized(self.time, usize::MAX, settled, 0);
        oracle.outcome.digest = Some(Hash::tagged("digest", &(&oracle.final_log, oracle.submissions.len() as u64)));
        let (oracle, mut found) = (&self.oracle, Vec::new());

        let mut places: HashMap<Hash, u64> = HashMap::default();
        for fragment in settled {
            if has_contraband(fragment, self.ledger.schedule.chain()) {
                found.push(format!("{:?} settled with a forged, expired or repeated entry", fragment.id()));
            }
            for (id, index) in fragment.entries().ids().iter().zip(fragment.header().first_index..) {
                if places.insert(*id, index).is_some() {
                    found.push(format!("entry {index} is a repeat"));
                }
            }
        }

        found.extend(crate::successors::misplaced(settled));

        let mut sent = HashSet::default();
        let ids = oracle.submissions.iter().map(|submission| submission.transaction.id());
        let repeated: HashSet<Hash> = ids.filter(|id| !sent.insert(*id)).collect();
        let end = settled.last().map_or(0, |last| last.header().end_index());
        let fragment_at = |index: u64| settled[settled.partition_point(|f| f.header().end_index() <= index)].header();
        let mut highest_index: HashMap<(usize, u32), u64> = HashMap::default();
        for (ticket, Submission { transaction, connection, answer, at, .. }) in oracle.submissions.iter().enumerate() {
            let (place, is_repeated) = (places.get(&transaction.id()).copied(), repeated.contains(&transaction.id()));
            match answer {
                Some(Answer::Saved(index))
                    if *index < end && place != Some(*index) && !excused.contains(&(*index, transaction.id())) =>
                {
                    found.push(format!("submission {ticket} was promised index {index} and settled at {place:?}"));
                }
                Some(Answer::Refused(refusal)) if place.is_some() && !is_repeated => {
                    found.push(format!("submission {ticket} was refused ({refusal}) and ordered"));
                }
                _ => {}
            }
            // Each stranger has a connection of its own.
            if let Some(index) = place.filter(|_| !is_repeated && !self.plan.serves_strangers(connection.0)) {
                let highest = highest_index.entry(*connection).or_default();
                if index < *highest && !self.was_misordered_by_a_liar(fragment_at(index), connection.0) {
                    let (gateway, at_ms) = (connection.0, at / 1_000);
                    let [own, other] = [index, *highest].map(|index| fragment_at(index).position());
                    found.push(format!(
                        "submission {ticket} to node {gateway} at {at_ms} ms, in {own:?}, overtook one in {other:?}"
                    ));
                }
                *highest = index.max(*highest);
            }
        }
        self.oracle.outcome.violations.extend(found);
        self.oracle.add("transactions settled", end);
        let entries = settled.iter().flat_map(|fragment| fragment.entries().iter());
        self.oracle.add("successors settled", entries.filter(|(_, entry)| entry.after().is_some()).count() as u64);
    }
}

/// A liar's false copy has its piece's first transaction in every place, and no true piece has one twice.
fn is_miscopied(entries: &tidewater_rules::Entries) -> bool {
    matches!(entries.ids(), [first, second, ..] if first == second)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action::*, Plan, Target::*};

    #[test]
    fn a_lost_fragment_excuses_no_other_wrong_index() {
        let plan = Plan { bursts_per_s: 100, heal_ms: 26_000, ..Plan::calm(0, 32) }
            .with(3_000, Savers, Isolate, Some(11_500))
            .with(3_200, Holders(7), Wipe, Some(500))
            .with(3_200, Leader, Wipe, Some(500))
            .with(8_000, Bystanders(32), SignOffHighest, None);
        let mut world = World::new(&plan, false);
        world.play_faults();
        let due = world.ledger.log[world.ledger.settled - 1].id().position;
        world.judge_log(due);
        assert!(world.oracle.outcome.counts.contains_key("saved fragment signed off"));
        assert_eq!(world.oracle.outcome.violations, Vec::<String>::new());

        // Nobody was promised index 0 in a fragment that was lost.
        let mut doctored = 0;
        for submission in &mut world.oracle.submissions {
            let is_first = world.ledger.settled_id(0) == Some(submission.transaction.id());
            if let (Some(Answer::Saved(index)), false) = (&mut submission.answer, is_first) {
                (*index, doctored) = (0, doctored + 1);
            }
        }
        world.judge_log(due);
        assert_eq!(world.oracle.outcome.violations.len(), doctored);
    }
}
