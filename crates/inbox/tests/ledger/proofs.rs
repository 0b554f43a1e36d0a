//! What convicts a gateway, and the honest behaviour closest to it, which must not.

use std::sync::Arc;

use tidewater_rules::{
    ArmVote, Basis, Entries, Fork, Fragment, GatewayId, Header, LostPromise, Offence, Opening, Report, Seal, Slot,
    Statement, Verify,
    VoteKind::{self, Checkpoint, Receipt},
};

use crate::world::{World, key, promise};

/// Slot 2 has two branches of six fragments that share their first two. Slot 1 has one fragment.
struct Case {
    world: World,
    witness: GatewayId,
    main: Vec<Arc<Fragment>>,
    rival: Vec<Arc<Fragment>>,
}

impl Case {
    fn new() -> Case {
        let mut world = World::new(8);
        world.run(1);
        world.idle(1);
        let main = Vec::from_iter((0..6).map(|n| world.extend(&[world.transaction(100, n)])));
        let mut rival = main[..2].to_vec();
        for n in 2..6 {
            rival.push(world.fragment(Slot(2), rival[n - 1].header(), &[world.transaction(101, n as u64)]));
        }
        Case { witness: world.certificate(Receipt, &main[0]).signatures[0].0, world, main, rival }
    }

    fn convicts(&self, offence: Offence) -> bool {
        let verdict = offence.verify(self.world.schedule()).is_ok();
        let named = offence.offender(self.world.schedule()) == Ok(self.witness);
        assert!(!verdict || (named && self.world.clone().report(&offence, 1).is_ok()));
        verdict
    }

    fn vote(&self, kind: VoteKind, fragment: &Fragment) -> Statement {
        Statement::Vote(self.world.vote(self.witness, kind, fragment))
    }

    fn arm(&self, slot: u64, previous: u64) -> ArmVote {
        ArmVote::sign(&self.world.chain, &key(self.witness), self.witness, Slot(slot), Slot(previous))
    }

    /// The seal of a witness that armed slots 2 and 4, holds `held`, and knows `main[1]` to be saved.
    fn seal(&self, held: &[Arc<Fragment>]) -> Seal {
        let report = |(tip, rest): (&Arc<Fragment>, _)| Report { ancestors: headers(rest), tip: *tip.header() };
        let reports = held.split_last().map(report).into_iter().collect();
        let floor = self.world.certificate(Receipt, &self.main[1]);
        Seal { armed: vec![Slot(2), Slot(4)], reports, ..Seal::blank(Slot(5), self.witness, floor) }
    }

    fn denies(&self, seal: &Seal, denied: Statement, loss: Option<LostPromise>) -> bool {
        let seal = Arc::new(seal.clone().sign(&self.world.chain, &key(seal.signer)));
        self.convicts(Offence::FalseSeal { seal, denied, loss: loss.map(Box::new) })
    }
}

fn headers(fragments: &[Arc<Fragment>]) -> Vec<Header> {
    fragments.iter().map(|fragment| fragment.header().header).collect()
}

#[test]
fn two_receipts_convict_exactly_when_they_lie_on_two_branches() {
    let case = Case::new();
    let branches = [&case.main, &case.rival];
    for (lows, highs) in branches.into_iter().flat_map(|lows| branches.map(|highs| (lows, highs))) {
        for (low, high) in (0..6).flat_map(|low| (low..6).map(move |high| (low, high))) {
            let with_links_from = |from: usize, kind| {
                let fork = Box::new(Fork { low: Some(lows[low].header().header), links: headers(&highs[from..=high]) });
                let [low, high] =
                    [&lows[low], &highs[high]].map(|fragment| case.world.vote(case.witness, kind, fragment));
                case.convicts(Offence::ConflictingReceipts { low, high, fork })
            };
            let forked = lows[low].id() != highs[low].id();
            assert_eq!(with_links_from(low + 1, Receipt), forked);
            assert!(forked || !(0..=high + 1).any(|from| with_links_from(from, Receipt)));
            assert!(!with_links_from(low + 1, Checkpoint));
        }
    }
}

#[test]
fn headers_of_another_branch_or_receipts_of_another_witness_frame_nobody() {
    let case = Case::new();
    let other = case.world.certificate(Receipt, &case.main[0]).signatures[1].0;
    let low = case.world.vote(case.witness, Receipt, &case.main[2]);
    let spliced = [case.rival[3].clone(), case.main[4].clone()];
    for (signer, links) in [(case.witness, &spliced[..]), (case.witness, &case.rival[3..5])] {
        let high = case.world.vote(signer, Receipt, &case.main[4]);
        let fork = Box::new(Fork { low: Some(case.rival[2].header().header), links: headers(links) });
        assert!(!case.convicts(Offence::ConflictingReceipts { low, high, fork }));
    }
    let mut high = case.world.vote(other, Receipt, &case.rival[2]);
    for signer in [other, case.witness] {
        high.signer = signer;
        assert!(!case.convicts(Offence::ConflictingReceipts { low, high, fork: Box::default() }));
    }
}

#[test]
fn an_arming_vote_convicts_only_inside_the_gap_that_another_names() {
    let case = Case::new();
    for slot in 1..8 {
        let offence = Offence::ConflictingArms { armed: case.arm(slot, 0), denial: case.arm(6, 3) };
        assert_eq!(case.convicts(offence), slot == 4 || slot == 5);
        assert_eq!(case.denies(&case.seal(&[]), Statement::Arm(case.arm(slot, 0)), None), slot == 3);
    }
    assert!(!case.denies(&case.seal(&[]), Statement::Arm(case.arm(4, 3)), None), "`previous` may overstate");
}

#[test]
fn a_seal_must_own_up_to_receipts_and_checkpoint_votes_above_its_floor() {
    let case = Case::new();
    let (silent, holding) = (case.seal(&[]), case.seal(&case.main[2..4]));
    for n in 0..6 {
        assert_eq!(case.denies(&silent, case.vote(Receipt, &case.main[n]), None), n > 1);
        assert_eq!(case.denies(&holding, case.vote(Receipt, &case.main[n]), None), n > 3);
        assert_eq!(case.denies(&holding, case.vote(Receipt, &case.rival[n]), None), n > 1);
        assert_eq!(case.denies(&holding, case.vote(Checkpoint, &case.main[n]), None), n > 1);
    }
    assert!(!case.denies(&silent, case.vote(Checkpoint, &case.world.log[0]), None));
    let passing_on = Seal { passed_on: case.seal(&case.rival[2..]).reports, ..holding };
    assert!(!case.denies(&passing_on, case.vote(Receipt, &case.main[3]), None));
}

#[test]
fn a_seal_says_nothing_outside_its_slots_or_about_other_signers() {
    let case = Case::new();
    let seal = || Seal { armed: Vec::new(), ..case.seal(&[]) };
    let earlier_floor = case.world.certificate(Receipt, &case.world.log[0]);
    let later = case.world.fragment(Slot(3), case.main[1].header(), &[]);
    let innocent = [
        Seal { covers_from: Slot(3), ..seal() },
        Seal { restarted_below: Slot(3), ..seal() },
        Seal { slot: Slot(2), floor: earlier_floor, ..seal() },
        Seal { floor: case.world.certificate(Receipt, &later), ..seal() },
        Seal { signer: (case.witness + 1) % 8, ..seal() },
    ];
    for denied in
        [case.vote(Receipt, &case.main[4]), case.vote(Checkpoint, &case.main[4]), Statement::Arm(case.arm(2, 1))]
    {
        assert!(case.denies(
            &Seal { covers_from: Slot(2), restarted_below: Slot(2), signed_off_below: Slot(5), ..seal() },
            denied,
            None
        ));
        assert!(innocent.iter().all(|seal| !case.denies(seal, denied, None)));
    }
}

#[test]
fn a_restarted_seal_does_not_convict_without_the_takeover_that_relied_on_it() {
    let case = Case::new();
    let seal = Seal { armed: Vec::new(), ..case.seal(&case.main[2..3]) };
    let restarted = Seal { restarted_below: Slot(5), ..seal.clone() };
    let backed = |kind, fragment: &Fragment| promise(fragment, 0, case.world.backing(kind, fragment));
    let loss = LostPromise { saved: backed(Receipt, &case.main[3]), winner: backed(Checkpoint, &case.rival[3]) };
    for denied in [case.vote(Receipt, &case.main[3]), Statement::Arm(case.arm(2, 1))] {
        assert!(case.denies(&seal, denied, None));
        assert!(!case.denies(&restarted, denied, None) && !case.denies(&restarted, denied, Some(loss.clone())));
    }
}

#[test]
fn whoever_lacks_the_key_of_a_false_seal_is_told_which_epoch_to_fetch() {
    let mut world = World::new(8);
    crate::membership::join(&mut world, 8);
    world.run(40);
    let (slot, floor) = (world.now, world.certificate(Receipt, &world.log[0]));
    let seal = Arc::new(Seal::blank(slot + 1, 8, floor).sign(&world.chain, &key(8)));
    let denied = Statement::Arm(ArmVote::sign(&world.chain, &key(8), 8, slot, slot - 1));
    let proof = Offence::FalseSeal { seal, denied, loss: None };
    let mut schedule = World::new(8).schedule().clone();
    assert_eq!(proof.verify(&schedule), Err(tidewater_rules::Invalid::UnknownSlot(slot)));
    schedule.insert(world.schedule().epoch(slot).unwrap().clone());
    assert_eq!(proof.verify(&schedule), Ok(()));
}

#[test]
fn from_version_8_an_opening_convicts_its_leader_exactly_if_it_does_not_lead_to_the_parent() {
    for version in [7, 8] {
        let mut world = World::of_version(version, 8);
        world.run(1);
        let (slot, last) = (Slot(2), world.log[0].header().header);
        let (closing, leader) = (Header { closing: true, ..last }, world.leader(slot));
        let votes =
            |count| Vec::from_iter((0..count).map(|id| ArmVote::sign(&world.chain, &key(id), id, slot, Slot(1))));
        let floor = world.certificate(Receipt, &world.log[0]);
        let takeover = |count| {
            let seal = |id| Seal { armed: vec![Slot(1)], ..Seal::blank(slot, id, floor.clone()) };
            let seals = (0..count).map(|id| Arc::new(seal(id).sign(&world.chain, &key(id)))).collect();
            Opening::new(votes(6), Basis::Takeover { floor: floor.clone(), seals })
        };
        let handoff = |count| Opening::new(votes(count), Basis::Closing(closing));
        for (parent, opening, is_false) in [
            (closing, handoff(6), false),
            (last, handoff(6), true),
            (closing, handoff(5), true),
            (last, takeover(8), false),
            (Header::genesis(&world.chain), takeover(8), true),
            (last, takeover(5), true),
        ] {
            let sign = |signer| {
                Fragment::sign(
                    &world.chain,
                    &key(signer),
                    &parent,
                    Some((slot, opening.clone())),
                    Entries::default(),
                    false,
                )
            };
            let proof = |first: &Fragment, opening: &Opening| Offence::FalseOpening {
                header: *first.header(),
                opening: Box::new(opening.clone()),
            };
            let (first, mut world) = (sign(leader), world.clone());
            assert_eq!(first.check_contents(world.schedule()).is_err(), is_false);
            assert_eq!(first.false_opening(), is_false.then(|| proof(&first, &opening)));
            for framed in [proof(&first, &handoff(1)), proof(&sign(leader ^ 1), &opening)] {
                assert!(world.report(&framed, 1).is_err());
            }
            let is_slashed = world.report(&proof(&first, &opening), 1).is_ok() && world.state.proof(leader).is_some();
            assert_eq!(is_slashed, is_false && version == 8);
        }
    }
}
