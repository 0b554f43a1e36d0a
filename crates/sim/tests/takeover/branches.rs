//! Slot 1 ran, and its leader signed three branches. Which one may the opening build on?
//!
//! The witnesses are alike, so a case is a multiset of what those that are heard say. One that is not heard may hold
//! anything, and a liar has signed for everything, so a fragment counts as saved whenever it could be.

use rayon::prelude::*;
use tidewater_rules::{Header, Seal, SignedHeader, walk::walk};

use crate::{RECEIPTS, WITNESSES};

use crate::{Cluster, report};

/// Each fragment's parent. The first branch is three long, the second leaves it after one, and the third has its own
/// opening.
const PARENTS: [Option<usize>; 6] = [None, Some(0), Some(1), Some(0), Some(3), None];
/// A witness reports one of the fragments, or none.
const TIPS: usize = PARENTS.len() + 1;
/// Enough for a quorum that holds only two witnesses.
const GATEWAYS: usize = 14;

/// A fragment and its ancestors, oldest first.
fn chain(tip: Option<usize>) -> Vec<usize> {
    let mut chain: Vec<_> = std::iter::successors(tip, |child| PARENTS[*child]).collect();
    chain.reverse();
    chain
}

#[derive(Clone, Copy, Debug)]
struct Say {
    tip: Option<usize>,
    restarted: bool,
    lies: bool,
}

impl Say {
    /// The first `2 * TIPS` are honest. A liar gains nothing by owning up to a restart.
    fn numbered(number: usize) -> Say {
        Say { tip: (number % TIPS).checked_sub(1), restarted: number / TIPS == 1, lies: number / TIPS == 2 }
    }
}

/// What is the same for all the seals of a case.
#[derive(Clone, Copy, Debug)]
struct Setting {
    floor: Option<usize>,
    /// The seals carry the floor, and report only what is above it. Otherwise only the opening has it.
    floor_is_known: bool,
    late: bool,
}

struct Model {
    cluster: Cluster,
    headers: Vec<SignedHeader>,
    /// `holds[tip][fragment]`: whether the chain of `tip` has the fragment.
    holds: Vec<Vec<bool>>,
}

/// The seals of one setting.
struct Seals {
    setting: Setting,
    floor: Header,
    /// By witness, then by the number of what it says.
    witnesses: Vec<Vec<Seal>>,
    others: Vec<Seal>,
    /// One more gateway's, by the tip that it passes on.
    passing_on: Vec<Seal>,
}

impl Model {
    fn new() -> Model {
        let (cluster, mut headers) = (Cluster::new(GATEWAYS), Vec::<SignedHeader>::new());
        for (number, parent) in PARENTS.into_iter().enumerate() {
            let parent = parent.map_or(cluster.genesis().header, |parent| headers[parent]);
            headers.push(cluster.child(&parent, 1, number as u8));
        }
        let holds = |tip| (0..PARENTS.len()).map(|fragment| chain(Some(tip)).contains(&fragment)).collect();
        Model { cluster, headers, holds: (0..PARENTS.len()).map(holds).collect() }
    }

    fn holds(&self, tip: Option<usize>, fragment: usize) -> bool {
        tip.is_some_and(|tip| self.holds[tip][fragment])
    }

    fn seals(&self, setting: Setting) -> Seals {
        let (cluster, genesis) = (&self.cluster, self.cluster.genesis());
        let floor = setting.floor.map_or(genesis.clone(), |floor| cluster.saved(self.headers[floor]));
        let (sealed, opened) = if setting.floor_is_known { (&floor, &genesis) } else { (&genesis, &floor) };
        let reports = |tip| {
            let above = chain(tip).into_iter().map(|n| self.headers[n]).filter(|h| h.position() > sealed.position());
            Vec::from_iter(report(&above.collect::<Vec<_>>()))
        };
        let late_below = if setting.late { 2 } else { 0 };
        let plain = |signer| Seal { floor: sealed.clone(), late_below, ..cluster.seal(signer) };
        let saying = |signer, Say { tip, restarted, .. }| {
            cluster.checked(Seal { reports: reports(tip), restarted_below: 2 * u64::from(restarted), ..plain(signer) })
        };
        let (witnesses, others) = cluster.order.split_at(WITNESSES);
        let passing_on = |tip| cluster.checked(Seal { passed_on: reports(Say::numbered(tip).tip), ..plain(others[0]) });
        let all_says = |id: &u32| (0..3 * TIPS).map(|number| saying(*id, Say::numbered(number))).collect();
        Seals {
            setting,
            floor: opened.header.header,
            witnesses: witnesses.iter().map(all_says).collect(),
            others: others[1..].iter().map(|id| cluster.checked(plain(*id))).collect(),
            passing_on: (0..TIPS).map(passing_on).collect(),
        }
    }

    /// Checks what the heard witnesses say under one setting, and gives the number of walks.
    fn check(&self, numbers: &[usize], seals: &Seals) -> u64 {
        let says: Vec<Say> = numbers.iter().copied().map(Say::numbered).collect();
        let Setting { floor, late, .. } = seals.setting;
        let count = |test: &dyn Fn(&Say) -> bool| says.iter().filter(|say| test(say)).count();
        let may_be_saved =
            |fragment| count(&|say| say.lies || self.holds(say.tip, fragment)) + WITNESSES - says.len() >= RECEIPTS;
        if floor.is_some_and(|floor| !may_be_saved(floor)) {
            return 0;
        }
        let (fresh, liars) = (count(&|say| !say.restarted), count(&|say| say.lies));
        let passed_on = if late && says.len() < RECEIPTS { TIPS } else { 1 };
        for passed in 0..passed_on {
            let case = format_args!("{says:?}, {:?}, passing on {:?}", seals.setting, Say::numbered(passed).tip);
            let heard = numbers.iter().zip(&seals.witnesses).map(|(number, by_say)| &by_say[*number]);
            let all: Vec<&Seal> = heard.chain(&seals.others).chain([&seals.passing_on[passed]]).collect();
            let Ok(outcome) = walk(&self.cluster.schedule, 2, &seals.floor, &all) else {
                assert!(fresh < 5 && !(late && (fresh >= 3 || says.len() >= 5)), "no progress: {case}");
                continue;
            };
            let parent = self
                .headers
                .iter()
                .position(|header| header.position() == outcome.parent.position && header.id() == outcome.parent);
            assert!(floor.is_none_or(|floor| self.holds(parent, floor)), "the floor was passed over: {case}");
            // Two saved fragments share an honest witness, so they lie on one chain.
            let above_floor = |fragment: &usize| floor.is_none_or(|floor| self.holds[*fragment][floor]);
            for fragment in (0..PARENTS.len()).filter(above_floor).filter(|fragment| may_be_saved(*fragment)) {
                let counts = |say: &Say| (late || !say.restarted) && self.holds(say.tip, fragment);
                let shown =
                    count(&|say| counts(say) && !say.lies) > 0 || self.holds(Say::numbered(passed).tip, fragment);
                let all_holders_failed = late && liars > 0 && !shown;
                let reached = parent.is_some_and(|tip| self.headers[tip].sequence >= self.headers[fragment].sequence);
                assert!(reached || all_holders_failed, "saved fragment {fragment} was dropped: {case}");
                let wins = self.holds(parent, fragment);
                assert!(wins || count(&counts) < RECEIPTS, "fragment {fragment} lost with five holders: {case}");
            }
        }
        passed_on as u64
    }
}

/// The multisets of `size` numbers from `range`.
fn multisets(range: std::ops::Range<usize>, size: usize) -> Vec<Vec<usize>> {
    let longer = |set: Vec<usize>| {
        (set.last().copied().unwrap_or(range.start)..range.end).map(move |next| [&set[..], &[next]].concat())
    };
    (0..size).fold(vec![Vec::new()], |sets, _| sets.into_iter().flat_map(longer).collect())
}

#[test]
fn no_takeover_drops_a_saved_fragment_or_waits_without_need() {
    let (model, mut settings) = (Model::new(), Vec::new());
    for floor in (0..TIPS).map(|number| Say::numbered(number).tip) {
        for (floor_is_known, late) in [(false, false), (false, true), (true, false), (true, true)] {
            settings.extend((floor.is_some() || !floor_is_known).then_some(Setting { floor, floor_is_known, late }));
        }
    }
    let settings: Vec<Seals> = settings.into_par_iter().map(|setting| model.seals(setting)).collect();
    let mut walks = 0;
    for (liars, honest) in (0..=2).flat_map(|liars| (0..=WITNESSES - liars).map(move |honest| (liars, honest))) {
        let lies = multisets(2 * TIPS..3 * TIPS, liars);
        let check = |truths: Vec<usize>| -> u64 {
            let cases = lies.iter().map(|lies| [&truths[..], lies].concat());
            cases.map(|says| settings.iter().map(|seals| model.check(&says, seals)).sum::<u64>()).sum()
        };
        walks += multisets(0..2 * TIPS, honest).into_par_iter().map(check).sum::<u64>();
    }
    println!("{walks} walks");
    assert!(walks > 1_000_000);
}
