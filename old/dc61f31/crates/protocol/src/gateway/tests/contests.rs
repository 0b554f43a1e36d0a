//! Which seals a successor opens with, when the last leader has signed two branches.

use tidewater_rules::{ArmVote, Report, Seal, SignedSeal, walk::walk};

use super::*;

/// Seven witnesses of ten gateways. The last of them has not sealed, and whoever holds neither branch has no report.
#[test]
fn a_branch_that_cannot_have_been_saved_gives_way_to_a_shorter_one_that_can() {
    let rig = Rig::among(10);
    let (schedule, floor) = (&rig.base.ctx.schedule, rig.base.chain.held().clone());
    let short = *rig.saved(&floor.header, &rig.transactions(1, 0)).0.header();
    let fork = *rig.saved(&floor.header, &[]).0.header();
    let long = *rig.saved(&fork, &[]).0.header();
    let witnesses = schedule.duty(Slot(1)).unwrap().witnesses;
    for (hold_short, hold_long, parent, may_change) in [
        (4, 1, short, false),
        (2, 1, short, false),
        // With two liars and the missing witness, either can have been saved.
        (4, 2, long, true),
        (3, 2, long, false),
        (1, 1, long, false),
    ] {
        let seal = |signer| {
            let report = match witnesses.iter().position(|id| *id == signer) {
                Some(place) if place < hold_short => Some(Report { ancestors: Vec::new(), tip: short }),
                Some(place) if place < hold_short + hold_long => {
                    Some(Report { ancestors: vec![fork.header], tip: long })
                }
                _ => None,
            };
            let (armed, reports) = (vec![Slot(1)], Vec::from_iter(report));
            let seal = Seal { armed, reports, ..Seal::blank(Slot(2), signer, floor.clone()) };
            Arc::new(SignedSeal { seal, signature: Signature([0; 64]) })
        };
        let seals: Vec<_> = (0..10).filter(|id| *id != witnesses[6]).map(seal).collect();
        let chosen = contest::choose(schedule, Slot(2), &floor.header, &seals);
        let chosen = contest::plain(&chosen);
        let found = walk(schedule, Slot(2), &floor.header, &chosen).unwrap().parent;
        let loser = contest::Loser::find(schedule, &floor.header, &chosen, &found);
        let can_win = loser.is_some_and(|loser| loser.can_win(|id| *id == witnesses[6]));
        assert_eq!((found, can_win), (parent.id(), may_change), "{hold_short} against {hold_long}");
    }
}

/// Four witnesses hold one branch, two a longer one, and the seventh never seals. Below the fork are fragments whose receipts
/// only their leader has, and it shows one more every 3 s.
#[test]
fn a_liar_cannot_prolong_the_wait_for_a_deciding_seal_with_old_receipts() {
    let mut rig = Rig::among(10).into_voting();
    let floor = rig.base.chain.held().clone();
    let (mut common, mut hoard, mut fragments) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..8 {
        let (fragment, receipts) = rig.saved(common.last().unwrap_or(&floor.header.header), &[]);
        common.push(fragment.header().header);
        hoard.push(receipts);
        fragments.push(fragment);
    }
    let short = rig.saved(&common[7], &rig.transactions(1, 0)).0;
    let fork = rig.saved(&common[7], &[]).0;
    let long = rig.saved(fork.header(), &[]).0;
    let reports = [
        Report { ancestors: common.clone(), tip: *short.header() },
        Report { ancestors: [common, vec![fork.header().header]].concat(), tip: *long.header() },
    ];
    let Rig { base, gateway: Gateway { candidate, seen, standing: Standing::Voting(voter), .. }, .. } = &mut rig else {
        panic!("it was voting")
    };
    for fragment in fragments.into_iter().chain([short, fork, long]) {
        base.chain.insert(&mut base.ctx, fragment.clone(), false);
    }
    base.ctx.me = base.ctx.leader(Slot(2));
    let agreed = agreed(&base.ctx, Slot(2));
    voter.seal(&mut base.ctx, agreed);
    let (witnesses, signature) = (base.ctx.duty(Slot(1)).unwrap().witnesses, Signature([0; 64]));
    for signer in (0..10).filter(|id| *id != witnesses[6]) {
        let held = witnesses.iter().position(|id| *id == signer).map(|place| reports[place / 4].clone());
        let (armed, reports) = (vec![Slot(1)], Vec::from_iter(held));
        let seal = Seal { armed, reports, ..Seal::blank(Slot(2), signer, floor.clone()) };
        candidate.vote(&base.ctx, ArmVote { slot: Slot(2), previous: Slot(1), signer, signature, benched: None });
        candidate.seal(&mut base.ctx, Arc::new(SignedSeal { seal, signature }));
    }
    let opened_after_s = (0..24).find(|second| {
        if second % 3 == 0 {
            base.chain.certify(&mut base.ctx, hoard[second / 3].clone());
        }
        let opened = candidate.poll(base, seen, voter, std::iter::empty(), None);
        base.ctx.now += 1_000 * MS;
        opened.is_some()
    });
    assert_eq!(opened_after_s, Some(4));
}

/// The witnesses in reach have all sealed, three for each branch. The gateway that answered the user is no witness, and is late.
#[test]
fn a_successor_whose_seals_disagree_waits_for_a_gateway_that_may_have_the_receipts() {
    let mut rig = Rig::among(10).into_voting();
    let floor = rig.base.chain.held().clone();
    let (short, receipts) = rig.saved(&floor.header, &rig.transactions(1, 0));
    let fork = rig.saved(&floor.header, &[]).0;
    let long = rig.saved(fork.header(), &[]).0;
    let reports = [
        Report { ancestors: Vec::new(), tip: *short.header() },
        Report { ancestors: vec![fork.header().header], tip: *long.header() },
    ];
    let Rig { base, gateway: Gateway { candidate, seen, standing: Standing::Voting(voter), .. }, .. } = &mut rig else {
        panic!("it was voting")
    };
    for fragment in [&short, &fork, &long] {
        base.chain.insert(&mut base.ctx, fragment.clone(), false);
    }
    base.ctx.me = base.ctx.leader(Slot(2));
    let agreed = agreed(&base.ctx, Slot(2));
    voter.seal(&mut base.ctx, agreed);
    let (witnesses, signature) = (base.ctx.duty(Slot(1)).unwrap().witnesses, Signature([0; 64]));
    let (late, in_reach) = ((0..10).find(|id| !witnesses.contains(id)), (0..10).filter(|id| *id != witnesses[6]));
    let mut in_order = Vec::from_iter(in_reach.clone());
    in_order.sort_by_key(|id| Some(*id) == late);
    let mut parents = Vec::new();
    for signer in in_order {
        let held = witnesses.iter().position(|id| *id == signer).map(|place| reports[place / 3].clone());
        let floor = if Some(signer) == late { receipts.clone() } else { floor.clone() };
        let seal = Seal { armed: vec![Slot(1)], reports: Vec::from_iter(held), ..Seal::blank(Slot(2), signer, floor) };
        candidate.vote(&base.ctx, ArmVote { slot: Slot(2), previous: Slot(1), signer, signature, benched: None });
        candidate.seal(&mut base.ctx, Arc::new(SignedSeal { seal, signature }));
        parents.extend(candidate.poll(base, seen, voter, in_reach.clone(), None).map(|(_, parent, _)| parent.id()));
    }
    assert_eq!(parents, [short.id()]);
}
