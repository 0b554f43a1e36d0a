//! Who gathers the receipts, and what happens if that one is late.

use tidewater_rules::Vote;

use super::*;
use crate::aggregate::{Aggregator, Routes};

fn routes(rig: &Rig) -> (Routes, Vec<GatewayId>) {
    let duty = rig.base.ctx.duty(Slot(1)).unwrap();
    (Routes::new(&rig.base.ctx.saving, duty), duty.witnesses.to_vec())
}

fn hear_receipt(rig: &mut Rig, routes: &mut Routes, signer: GatewayId, sequence: u32) {
    let mut fragment = rig.base.chain.held().header.id();
    (fragment.position.slot, fragment.position.sequence) = (Slot(1), sequence);
    rig.base.ctx.now += MS;
    let vote = Vote::sign(rig.base.ctx.schedule.chain(), &key(signer), signer, VoteKind::Receipt, fragment);
    routes.hear(&rig.base.ctx.saving, &vote);
}

#[test]
fn the_witness_whose_receipt_came_first_collects_unless_it_has_been_late() {
    let mut rig = Rig::voting();
    let ((mut routes, witnesses), user) = (routes(&rig), rig.me);
    for (sequence, first, second) in [(0, 3, 4), (1, 5, 3)] {
        [first, second].into_iter().for_each(|place| hear_receipt(&mut rig, &mut routes, witnesses[place], sequence));
        assert_eq!(routes.aggregator(&rig.base.ctx.saving, user), witnesses[first]);
    }
    routes.avoid(&rig.base.ctx.saving, witnesses[5]);
    assert_eq!(routes.aggregator(&rig.base.ctx.saving, user), witnesses[3]);
}

#[test]
fn witnesses_share_a_large_zone() {
    let rig = Rig::among(64);
    let (mut routes, _) = routes(&rig);
    let users = (0..64).filter(|id| *id != rig.leader).take(30);
    let named = Vec::from_iter(users.map(|user| routes.aggregator(&rig.base.ctx.saving, user)));
    assert_eq!(Vec::from_iter(named.chunk_by(|one, next| one == next).map(<[_]>::len)), [12, 12, 6]);
}

#[test]
fn a_witness_that_is_weak_or_known_to_be_down_never_collects() {
    let rig = Rig::voting();
    let ((mut routes, witnesses), ctx) = (routes(&rig), &rig.base.ctx.saving);
    assert_eq!(routes.aggregator(ctx, rig.me), witnesses[0]);
    routes.pass_over(|id| id == witnesses[0]);
    assert!((0..8).all(|gateway| routes.aggregator(ctx, gateway) != witnesses[0]));
    routes.weak = witnesses;
    assert_eq!(routes.aggregator(ctx, rig.me), rig.leader);
}

#[test]
fn a_leader_answers_once_for_an_aggregator_that_is_late_and_then_beside_it_for_a_while() {
    let mut rig = Rig::voting();
    let (duty, mut leader, users) = (rig.base.ctx.duty(Slot(1)).unwrap(), Aggregator::default(), routes(&rig).1);
    let (aggregator, mut parent, mut taken) = (users[6], rig.base.chain.held().header.header, 0);
    rig.base.ctx.me = Some(duty.leader);
    let mut save = |rig: &mut Rig, leader: &mut Aggregator| {
        let (fragment, receipts) = rig.saved(&parent, &rig.transactions(3, 0));
        (parent, taken) = (fragment.header().header, taken + 1);
        let origin = |first: u32| Origin { gateway: users[first as usize], first, count: 1, taken, aggregator };
        leader.propose(&rig.base.ctx.saving, &duty, fragment, (0..3).map(origin).collect());
        leader.certified(&mut rig.base.ctx.saving, &duty, &rig.base.chain, &receipts);
        rig.sent().count()
    };
    let remind = |rig: &mut Rig, leader: &mut Aggregator, place: usize, offsets| {
        (leader.hear_late(&mut rig.base.ctx.saving, users[place], offsets), rig.sent().count())
    };
    assert_eq!([(); 3].map(|()| save(&mut rig, &mut leader)), [0; 3]);
    assert_eq!(remind(&mut rig, &mut leader, 0, 0..3), (None, 0), "the answers are still on their way");
    rig.base.ctx.now += 15 * MS;
    assert_eq!([(); 2].map(|()| remind(&mut rig, &mut leader, 0, 1..9)), [(None, 2), (None, 0)]);
    assert_eq!(save(&mut rig, &mut leader), 1);
    assert_eq!([1, 2].map(|place| remind(&mut rig, &mut leader, place, 0..1)), [(None, 1), (Some(aggregator), 1)]);
    rig.base.ctx.now += 1_000 * MS;
    assert_eq!(save(&mut rig, &mut leader), 0);
}

#[test]
fn a_gateway_reminds_the_leader_of_a_late_answer_ever_more_rarely() {
    let mut rig = Rig::voting();
    let (_, opened) = rig.saved(&rig.base.chain.held().header, &[]);
    rig.base.chain.certify(&mut rig.base.ctx, opened);
    rig.follow_chain();
    rig.saving.outbox.push(&rig.base.ctx.saving, CLIENT, None, rig.transactions(1, 0).remove(0));
    rig.saving.outbox.forward(&mut rig.base.ctx.saving, Some(Slot(1)), None, false);
    let reminded = Vec::from_iter((1..100).filter(|_| {
        rig.base.ctx.now += MS;
        rig.with(|saving, scope| saving.watch_leader(scope));
        rig.sent().any(|message| matches!(message, Message::Gap { from: 0, to: 1, .. }))
    }));
    assert_eq!(reminded, [22, 33, 55, 98], "the usual wait is 16 ms");
    assert!(rig.saving.deadline() < Moment::NEVER);
}
