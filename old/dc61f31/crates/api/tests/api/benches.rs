//! Promises that a takeover lost because it took some of their signers for benched.

use std::sync::Arc;

use serde_json::json;
use tidewater_rules::*;

use crate::{
    hiding::{forgetful, overview, poorer, report},
    losses::lose_in,
    vectors::pin,
    world::{World, gateway_key},
};

/// The seals bench the first two witnesses of slot 1, and so many of them remember that.
fn lose(remembering: usize) -> (Arc<World>, Duty, HiddenSlot) {
    let world = forgetful(BENCH_RULES);
    let duty = *world.schedule().duty(Slot(1)).unwrap();
    let others = Vec::from_iter((0..11).filter(|id| !duty.witnesses[..2].contains(id)));
    let benching = |seal: Seal, _| {
        let place = others.iter().position(|id| *id == seal.signer)?;
        let benched = first_two(&duty).filter(|_| place < remembering).map(|bench| vec![(Slot(1), bench)]);
        Some(Seal { benched, restarted_below: Slot(2), late_below: Slot(0), ..seal })
    };
    let (LostPromise { saved, winner }, next, _) = lose_in(&world, Slot(1), benching);
    let (unkept, benched) = (Unkept::Displaced(winner.into()), duty.witnesses[..2].to_vec());
    (world, duty, HiddenSlot { saved, unkept, next, benched })
}

fn first_two(duty: &Duty) -> Option<Bench> {
    Bench::of(duty, |id| duty.witnesses[..2].contains(&id))
}

fn arm(world: &World, id: GatewayId, bench: Option<Bench>) -> ArmVote {
    ArmVote::benching(&world.chain, &gateway_key(id), id, Slot(1), Slot(0), bench)
}

#[tokio::test]
async fn only_the_benched_signers_are_charged_and_the_opening_convicts_those_who_had_admitted_them() {
    let (world, duty, hidden) = lose(8);
    report(&world, Offence::HiddenSlot(Box::new(hidden.clone()))).unwrap();
    world.settle();
    let charged = overview(&world).await.charges.remove(0).witnesses;
    assert!(charged.len() == 2 && charged.iter().all(|share| hidden.benched.contains(&share.gateway)));

    let votes = [arm(&world, duty.leader, None), arm(&world, duty.witnesses[9], first_two(&duty))];
    let (world, _, hidden) = lose(9);
    hidden.culprits(&world.schedule(), &votes).unwrap().into_iter().for_each(|lie| drop(report(&world, lie).unwrap()));
    world.settle();
    assert_eq!(poorer(&world).await, [duty.leader]);
}

#[test]
fn vectors() {
    let (world, duty, hidden) = lose(9);
    let (schedule, liar) = (world.schedule(), duty.leader);
    let charge = |hidden| Offence::HiddenSlot(Box::new(hidden));
    let naming = |benched: &[GatewayId]| charge(HiddenSlot { benched: benched.to_vec(), ..hidden.clone() });
    let false_seal = |bench| {
        let seal = &hidden.next.opening.seals().find(|seal| seal.signer == liar).unwrap().seal;
        let seal = Arc::new(Seal { restarted_below: Slot(0), ..seal.clone() }.sign(&world.chain, &gateway_key(liar)));
        Offence::FalseSeal { seal, denied: Statement::Arm(arm(&world, liar, bench)), loss: None }
    };
    let lost_by_seal = |HiddenSlot { saved, unkept, next, .. }| {
        let Unkept::Displaced(winner) = unkept else { unreachable!() };
        let denied = Statement::Arm(arm(&world, next.opening.seals().next().unwrap().signer, None));
        Offence::LostBySeal { denied, loss: Box::new(LostPromise { saved, winner: *winner }), takeover: Box::new(next) }
    };
    let cases = [
        ("a seal that benches a witness whom its vote admitted", false_seal(None), true),
        (
            "a seal that benches one more than its vote",
            false_seal(Bench::of(&duty, |id| id == duty.witnesses[0])),
            true,
        ),
        ("a seal that repeats its vote's bench", false_seal(first_two(&duty)), false),
        ("a seal that benches fewer than its vote", false_seal(Bench::of(&duty, |_| true)), false),
        ("one of a quorum of restarted seals that benched a signer", lost_by_seal(lose(8).2), true),
        ("one of too few restarted seals to bench a signer", lost_by_seal(lose(7).2), false),
        ("signers that a quorum benched", charge(lose(8).2), true),
        ("signers that too few benched", charge(lose(7).2), false),
        ("one of two benched signers", naming(&duty.witnesses[..1]), false),
        ("a signer that was not benched", naming(&duty.witnesses[..3]), false),
        ("all signers, though the slot was not passed over", naming(&[]), false),
    ];
    let (mut valid, mut invalid) = (Vec::new(), Vec::new());
    for (name, offence, is_proof) in cases {
        assert_eq!(offence.verify(&schedule).is_ok(), is_proof, "{name}");
        assert_eq!(borsh::from_slice::<Offence>(&encode(&offence)).unwrap(), offence);
        match is_proof.then(|| offence.offender(&schedule).unwrap()) {
            Some(offender) => valid.push(json!({ "name": name, "offender": offender, "offence": offence })),
            None => invalid.push(json!({ "name": name, "offence": offence })),
        }
    }
    pin("benches.json", json!({ "genesis": schedule.genesis(), "valid": valid, "invalid": invalid }));
}
