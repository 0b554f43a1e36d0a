//! Slot 1 ran, and its leader signed three branches. Which one may the opening build on?
//!
//! The witnesses are alike, so a case is a multiset of what those that are heard say. One that is not heard may hold
//! anything, and any two that are heard may be liars who have signed for everything. So a fragment counts as saved
//! whenever it could be.

use rayon::prelude::*;
use tidewater_rules::{Header, Seal, SignedHeader, Slot, walk::walk};

use crate::{COPIES, Cluster, LIARS, child, reports};

/// Each fragment's parent. The first branch is three long, the second leaves it after one, and the third has its own
/// opening.
const PARENTS: [Option<usize>; 6] = [None, Some(0), Some(1), Some(0), Some(3), None];
/// Enough for a quorum that holds only two of eleven witnesses.
const GATEWAYS: usize = 22;

/// The last fragment that a witness reports, if any.
type Tip = Option<usize>;

fn tips() -> impl Iterator<Item = Tip> + Clone {
    [None].into_iter().chain((0..PARENTS.len()).map(Some))
}

/// A fragment and its ancestors, newest first.
fn chain(tip: Tip) -> impl Iterator<Item = usize> {
    std::iter::successors(tip, |child| PARENTS[*child])
}

fn holds(tip: Tip, fragment: usize) -> bool {
    chain(tip).any(|held| held == fragment)
}

/// Which of the gateways have restarted with their disks.
#[derive(Clone, Copy, Debug)]
enum Restarted {
    Nobody,
    EveryOther,
    All,
}

/// What is the same for all the seals of a case.
#[derive(Clone, Copy, Debug)]
struct Setting {
    floor: Tip,
    /// The seals carry the floor, and report only what is above it. Otherwise only the opening has it.
    floor_is_known: bool,
    restarted: Restarted,
}

fn settings() -> Vec<Setting> {
    let floors = tips().map(|floor| (floor, false)).chain(tips().skip(1).map(|floor| (floor, true)));
    let with_restarts = |(floor, floor_is_known)| {
        [Restarted::Nobody, Restarted::EveryOther, Restarted::All].map(|restarted| Setting {
            floor,
            floor_is_known,
            restarted,
        })
    };
    floors.flat_map(with_restarts).collect()
}

struct Model {
    cluster: Cluster,
    headers: Vec<SignedHeader>,
}

/// The seals of one setting.
struct Seals {
    setting: Setting,
    floor: Header,
    /// By witness, then in the order of [`tips`].
    witnesses: Vec<Vec<Seal>>,
    others: Vec<Seal>,
}

impl Model {
    fn new(version: u32) -> Model {
        let cluster = Cluster::new(version, GATEWAYS);
        let mut headers = Vec::<SignedHeader>::new();
        for (number, parent) in PARENTS.into_iter().enumerate() {
            let parent = parent.map_or(cluster.genesis().header, |parent| headers[parent]);
            headers.push(child(&parent, Slot(1), number as u8));
        }
        Model { cluster, headers }
    }

    fn seals(&self, setting: Setting) -> Seals {
        let (cluster, genesis) = (&self.cluster, self.cluster.genesis());
        let floor = setting.floor.map_or(genesis.clone(), |floor| cluster.saved(self.headers[floor]));
        let (sealed, opened) = if setting.floor_is_known { (&floor, &genesis) } else { (&genesis, &floor) };
        let seal = |place: usize, tip: Tip| {
            let mut above: Vec<_> = chain(tip).map(|fragment| self.headers[fragment]).collect();
            above.retain(|header| header.position() > sealed.position());
            above.reverse();
            let restarted_below = match setting.restarted {
                Restarted::Nobody => 0,
                Restarted::EveryOther => 2 * (place as u64 % 2),
                Restarted::All => 2,
            };
            let blank = cluster.seal(cluster.order[place]);
            cluster.checked(Seal {
                floor: sealed.clone(),
                reports: reports(&above),
                restarted_below: Slot(restarted_below),
                ..blank
            })
        };
        let witnesses = cluster.duty.witnesses.len();
        Seals {
            setting,
            floor: opened.header.header,
            witnesses: (0..witnesses).map(|place| tips().map(|tip| seal(place, tip)).collect()).collect(),
            others: (witnesses..GATEWAYS).map(|place| seal(place, None)).collect(),
        }
    }

    /// Checks the walk over what the heard witnesses say, and gives the number of ways to choose the liars among them
    /// that it was judged for.
    fn check(&self, heard: &[Tip], seals: &Seals) -> u64 {
        let (rule, floor) = (self.cluster.duty.rule, seals.setting.floor);
        let case = format_args!("{rule:?}, {:?}, heard {heard:?}", seals.setting);
        let unheard = rule.witnesses - heard.len();
        let holders = |among: &[Tip], fragment| among.iter().filter(|tip| holds(**tip, fragment)).count();
        if floor.is_some_and(|floor| holders(heard, floor) + LIARS + unheard < rule.receipts) {
            return 0;
        }
        let said = heard.iter().zip(&seals.witnesses).map(|(tip, by_tip)| &by_tip[tip.map_or(0, |tip| tip + 1)]);
        let all: Vec<&Seal> = said.chain(&seals.others).collect();
        let Ok(outcome) = walk(&self.cluster.schedule, Slot(2), &seals.floor, &all) else {
            assert!(heard.len() < rule.seals, "no progress: {case}");
            return 0;
        };
        let is_parent =
            |header: &SignedHeader| header.position() == outcome.parent.position && header.id() == outcome.parent;
        let parent = self.headers.iter().position(is_parent);
        assert!(floor.is_none_or(|floor| holds(parent, floor)), "the floor was passed over: {case}");

        // Two saved fragments share an honest witness, so they lie on one chain.
        let above_floor = (0..PARENTS.len()).filter(|fragment| floor.is_none_or(|floor| holds(Some(*fragment), floor)));
        // Where the parent's chain is as long, the leader has signed a rival for the very position.
        let is_reached = |fragment: usize| {
            parent.is_some_and(|parent| self.headers[parent].sequence >= self.headers[fragment].sequence)
        };
        let mut judged = 0;
        for honest in honest_among(heard) {
            let liars = heard.len() - honest.len();
            let copies = |fragment| holders(&honest, fragment) + unheard;
            if floor.is_some_and(|floor| copies(floor) + liars < rule.receipts) {
                continue;
            }
            for fragment in above_floor.clone().filter(|fragment| !is_reached(*fragment)) {
                assert!(copies(fragment) + liars < rule.receipts, "saved fragment {fragment} was dropped: {case}");
                assert!(copies(fragment) < COPIES, "fragment {fragment} was dropped with five copies: {case}");
            }
            judged += 1;
        }
        for fragment in above_floor.filter(|fragment| holders(heard, *fragment) >= rule.seals) {
            assert!(holds(parent, fragment), "fragment {fragment} lost though enough seals hold it: {case}");
        }
        judged
    }

    fn check_all(&self) {
        let settings: Vec<Seals> = settings().into_iter().map(|setting| self.seals(setting)).collect();
        let cases: Vec<Vec<Tip>> = (0..=self.cluster.duty.witnesses.len()).flat_map(multisets).collect();
        let check = |heard: &Vec<Tip>| settings.iter().map(|seals| self.check(heard, seals)).sum::<u64>();
        let judged: u64 = cases.par_iter().map(check).sum();
        println!("{:?}: {judged} takeovers", self.cluster.duty.rule);
        assert!(judged > 100_000);
    }
}

/// What is left of a sorted multiset for each different choice of up to two liars.
fn honest_among(heard: &[Tip]) -> Vec<Vec<Tip>> {
    let mut all = vec![heard.to_vec()];
    for _ in 0..LIARS {
        let without_one = |rest: &Vec<Tip>| {
            let places = (0..rest.len()).filter(|place| rest.get(place + 1) != Some(&rest[*place]));
            places.map(|place| [&rest[..place], &rest[place + 1..]].concat()).collect::<Vec<_>>()
        };
        let fewer: Vec<_> = all.iter().flat_map(without_one).collect();
        all.extend(fewer);
        all.sort_unstable();
        all.dedup();
    }
    all
}

/// The sorted multisets of `size` tips.
fn multisets(size: usize) -> Vec<Vec<Tip>> {
    let longer = |set: Vec<Tip>| {
        let last = set.last().copied().flatten();
        tips().filter(move |next| *next >= last).map(move |next| [&set[..], &[next]].concat())
    };
    (0..size).fold(vec![Vec::new()], |sets, _| sets.into_iter().flat_map(longer).collect())
}

#[test]
fn no_takeover_drops_a_saved_fragment_or_waits_without_need() {
    crate::VERSIONS.into_iter().for_each(|version| Model::new(version).check_all());
}
