//! Some arming votes for slot 1 bench witnesses. When may the opening of slot 2 do without those?
//!
//! The shipped rule says who may sign. A fragment is lost only if all of its honest holders are unheard or pass for benched, so the
//! cases put the holders in those places, and have every other seal deny it.

use rayon::prelude::*;
use tidewater_rules::{
    ArmVote, BENCH_RULES, Basis, Bench, GatewayId, MIN_GATEWAYS, Opening, Seal, Slot, Verify, walk::walk,
};

use crate::{COPIES, Cluster, LIARS, UNCHECKED};

/// What an honest gateway that voted says when it seals.
#[derive(Clone, Copy, Debug)]
enum Memory {
    Whole,
    /// It has restarted, and its journal has the bench.
    Journalled,
    /// It knows that it armed the slot, and not whom it benched.
    Restarted,
    Lost,
}

impl Cluster {
    /// The first `count` witnesses.
    fn bench(&self, count: usize) -> Option<Bench> {
        Bench::of(&self.duty, |id| self.duty.witnesses[..count].contains(&id))
    }

    fn benching_seal(&self, signer: GatewayId, bench: Option<Bench>) -> Seal {
        Seal { benched: bench.map(|bench| vec![(Slot(1), bench)]), ..self.seal(signer) }
    }

    /// Whom an opening of slot 1 with these votes benches, if it is valid.
    fn opens(&self, votes: impl Iterator<Item = (GatewayId, Option<Bench>)>) -> Option<usize> {
        let vote =
            |(signer, benched)| ArmVote { slot: Slot(1), previous: Slot(0), signer, signature: UNCHECKED, benched };
        let mut opening = Opening::new(votes.map(vote).collect(), Basis::Closing(self.genesis().header.header));
        opening.votes.sort_by_key(|vote| vote.signer);
        opening.votes.iter().try_for_each(|vote| vote.verify(&self.schedule)).ok()?;
        opening.parent(Slot(1), &self.schedule).ok()?;
        Some(Bench::witnesses(opening.bench(Slot(1), &self.schedule).ok()?, &self.duty).count())
    }

    fn passes(&self, seals: &[Seal]) -> bool {
        walk(&self.schedule, Slot(2), &self.genesis().header, &Vec::from_iter(seals)).is_ok()
    }

    /// Whether a takeover can drop what it must keep, with this many gateways that admit all in their votes and none in their seals.
    /// Gives the number of takeovers that it has judged too.
    fn can_lose(&self, liars: usize) -> (bool, u64) {
        let (rule, gateways) = (self.duty.rule, self.order.len());
        let (mut is_lost, mut judged) = (false, 0);
        for (suspects, admitting) in (1..=rule.witnesses).flat_map(|n| (0..=gateways - liars).map(move |m| (n, m))) {
            // Those that admit the suspects come first, so they are the ones that go unheard. The liars come last.
            let bench = self.bench(suspects);
            let vote = |place: usize| bench.filter(|_| (admitting..gateways - liars).contains(&place));
            // The leader may leave out any vote, but more votes only admit more.
            let Some(benched) = self.opens(self.order.iter().zip(0..).map(|(id, place)| (*id, vote(place)))) else {
                continue;
            };
            let memories = [Memory::Whole, Memory::Journalled, Memory::Restarted, Memory::Lost];
            for (of_admitting, of_benching) in memories.into_iter().flat_map(|a| memories.map(|b| (a, b))) {
                let seal = |place: usize| {
                    let honest = self.benching_seal(self.order[place], vote(place));
                    match if place < admitting { of_admitting } else { of_benching } {
                        _ if place >= gateways - liars => Seal { armed: Vec::new(), ..honest },
                        Memory::Whole => honest,
                        Memory::Journalled => Seal { restarted_below: Slot(2), ..honest },
                        Memory::Restarted => Seal { restarted_below: Slot(2), benched: None, ..honest },
                        Memory::Lost => Seal { covers_from: Slot(2), armed: Vec::new(), benched: None, ..honest },
                    }
                };
                let seals = Vec::from_iter((0..gateways).map(|place| self.checked(seal(place))));
                for unheard in (0..=rule.witnesses).filter(|unheard| self.passes(&seals[*unheard..])) {
                    let is_silent = |place: &usize| *place < unheard || seals[*place].covers_from > Slot(1);
                    let holders = (benched..rule.witnesses).filter(is_silent).count();
                    is_lost |= holders >= COPIES.min(rule.receipts - LIARS);
                    judged += 1;
                }
            }
        }
        (is_lost, judged)
    }
}

/// Those are the slot's leader and two others, as for a slot that passes for unarmed.
#[test]
fn no_takeover_benches_a_holder_unless_four_gateways_lie() {
    let check = |gateways| {
        let cluster = Cluster::new(BENCH_RULES, gateways);
        let judged = (0..=LIARS + 1).map(|liars| match cluster.can_lose(liars) {
            (false, judged) => judged,
            (true, _) => panic!("{liars} liars among {gateways} lose a fragment"),
        });
        judged.sum::<u64>()
    };
    let judged: u64 = Vec::from_iter((MIN_GATEWAYS..=30).chain([64])).into_par_iter().map(check).sum();
    println!("{judged} takeovers");
    assert!(judged > 100_000 && Cluster::new(BENCH_RULES, 22).can_lose(LIARS + 2).0);
}

#[test]
fn each_benched_witness_spares_one_seal_if_a_quorum_remembers_it() {
    let cluster = Cluster::new(BENCH_RULES, 64);
    let rule = cluster.duty.rule;
    for (benched, remembering) in (0..=rule.witnesses).flat_map(|benched| [(benched, 33), (benched, 34)]) {
        let bench = |place| cluster.bench(benched).filter(|_| place >= 64 - remembering);
        let seals = Vec::from_iter((0..64).map(|place| cluster.benching_seal(cluster.order[place], bench(place))));
        let borne = (0..=rule.witnesses).rfind(|dead| cluster.passes(&seals[*dead..]));
        let spared = if remembering == 34 && benched <= rule.spare() { benched } else { 0 };
        assert_eq!(borne, Some(rule.witnesses - rule.seals + spared), "{benched}, {remembering}");
    }
}

/// Slot 2 was a failed attempt, whose votes bench the first witnesses of its own draw. Only the bench of slot 1 spares seals there.
#[test]
fn the_bench_of_a_failed_attempt_counts_for_its_own_slot_alone() {
    let cluster = Cluster::new(BENCH_RULES, 64);
    let (rule, second) = (cluster.duty.rule, *cluster.schedule.duty(Slot(2)).unwrap());
    let counts = || 0..=rule.spare();
    for (in_first, in_second) in counts().flat_map(|first| counts().map(move |second| (first, second))) {
        let benches = [(Slot(1), in_first), (Slot(2), in_second)].into_iter();
        let benched = Vec::from_iter(benches.filter_map(|(slot, count)| Some((slot, cluster.bench(count)?))));
        let seal = |id: &GatewayId| Seal {
            slot: Slot(3),
            armed: vec![Slot(1), Slot(2)],
            benched: Some(benched.clone()).filter(|benched| !benched.is_empty()),
            ..cluster.seal(*id)
        };
        for (first_dead, second_dead) in (0..=8).flat_map(|first| (0..=8).map(move |second| (first, second))) {
            let dead = [&cluster.duty.witnesses[..first_dead], &second.witnesses[..second_dead]].concat();
            let seals = Vec::from_iter(cluster.order.iter().filter(|id| !dead.contains(id)).map(seal));
            let is_heard = |admitted: &[GatewayId]| {
                admitted.iter().filter(|id| dead.contains(id)).count() <= rule.witnesses - rule.seals
            };
            assert_eq!(
                walk(&cluster.schedule, Slot(3), &cluster.genesis().header, &Vec::from_iter(&seals)).is_ok(),
                is_heard(&cluster.duty.witnesses[in_first..]) && is_heard(&second.witnesses[in_second..]),
                "{in_first} and {in_second} benched, {first_dead} and {second_dead} dead"
            );
        }
    }
}

#[test]
fn a_benched_witness_that_seals_counts_once() {
    let cluster = Cluster::new(BENCH_RULES, 64);
    let heard = cluster.order[..5].iter().chain(&cluster.order[10..]);
    assert!(!cluster.passes(&Vec::from_iter(heard.map(|id| cluster.benching_seal(*id, cluster.bench(3))))));
}

/// Its witnesses have signed without looking at any bench.
#[test]
fn nobody_is_benched_in_the_last_slot_of_older_rules() {
    let cluster = Cluster::adopting(BENCH_RULES - 1, 30, 0..30, Some(BENCH_RULES));
    assert_eq!(cluster.opens(cluster.order.iter().map(|id| (*id, cluster.bench(1)))), None);
    for bench in [None, cluster.bench(3)] {
        let seals = cluster.order[5..].iter().map(|id| cluster.checked(cluster.benching_seal(*id, bench)));
        assert!(!cluster.passes(&Vec::from_iter(seals)));
    }
}

#[test]
fn a_vote_that_benches_all_opens_no_slot_that_cannot_save_and_is_outvoted_by_one_more() {
    let cluster = Cluster::new(BENCH_RULES, 64);
    let opens = |votes| cluster.opens((0..votes).map(|id| (id, cluster.bench(10).filter(|_| id == 0))));
    assert_eq!([34, 35].map(opens), [None, Some(0)]);
}
