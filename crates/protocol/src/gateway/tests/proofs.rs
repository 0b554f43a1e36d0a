//! Which headers a node still compares, and which proofs it keeps.

use tidewater_rules::{ArmVote, Backing, Epoch, FinalOpening, Hash, LostPromise, Offence, Promise, SignedHeader};

use super::*;

fn peer() -> PublicKey {
    key(70).public()
}

#[test]
fn an_equivocator_is_proved_though_a_takeover_has_skipped_far_ahead() {
    let mut rig = Rig::voting();
    let (first, _) = rig.saved(&rig.base.chain.held.header, &[]);
    let Base { ctx, accuser, .. } = &mut rig.base;
    let rival = Header { closing: true, ..first.header().header };
    let rival = SignedHeader::sign(ctx.schedule.chain(), &key(rig.leader), rival);
    accuser.observe(ctx, &peer(), &Message::Headers(vec![*first.header()]));
    accuser.poll(ctx, Slot(12), &[], &[]);
    accuser.observe(ctx, &peer(), &Message::Headers(vec![rival]));
    assert!(accuser.is_convicted(rig.leader));
}

/// A node keeps one proof against each gateway, and the ledger refuses one about a slot before the gateway's first.
#[test]
fn a_newcomer_cannot_shield_itself_with_a_lie_about_an_earlier_slot() {
    let Base { mut ctx, mut accuser, .. } = Rig::rejoining().base;
    let last = ctx.schedule.epochs().next_back().unwrap().clone();
    let (joined, mut members) = (last.end_slot, last.members.clone());
    members.push(Member { id: 8, key: key(8).public(), ..members[0].clone() });
    ctx.schedule.insert(Epoch { number: last.number + 1, first_slot: joined, end_slot: joined + 4, members, ..last });
    for slot in [joined - 1, joined] {
        let [armed, denial] =
            [slot, slot + 1].map(|slot| ArmVote::sign(ctx.schedule.chain(), &key(8), 8, slot, Slot(0)));
        accuser.observe(&mut ctx, &peer(), &Message::Offence(Arc::new(Offence::ConflictingArms { armed, denial })));
    }
    assert!(matches!(&ctx.outputs[..], [Output::Offence(kept)] if kept.slot() == joined));
}

/// A lone follower, or a gateway that has left, may be in nobody's sample.
#[test]
fn a_proof_goes_to_a_node_that_only_calls() {
    let mut rig = Rig::voting();
    let (first, _) = rig.saved(&rig.base.chain.held.header, &[]);
    let (caller, Base { ctx, accuser, .. }) = (key(77).public(), &mut rig.base);
    let rival = Header { closing: true, ..first.header().header };
    let rival = SignedHeader::sign(ctx.schedule.chain(), &key(rig.leader), rival);
    accuser.observe(ctx, &peer(), &Message::Headers(vec![*first.header(), rival]));
    accuser.called_by(caller);
    accuser.poll(ctx, Slot(0), &[key(78).public()], &[]);
    let told =
        |sent: &Output| matches!(sent, Output::Send { to, message: Message::Offence(_), .. } if to.contains(&caller));
    assert!(ctx.outputs.iter().any(told));
}

/// Earlier releases slashed on such a proof, and a gateway without a stake must not lead.
#[test]
fn a_sign_off_bars_a_witness_only_if_the_ledger_has_slashed_it() {
    let mut rig = Rig::voting();
    let (first, _) = rig.saved(&rig.base.chain.held.header, &[]);
    let (header, opening) = (*first.header(), first.opening().unwrap().clone());
    let saved = Promise { id: Hash::ZERO, index: 0, fragment: header, path: Vec::new(), backing: Backing::None };
    let proof = Message::Offence(Arc::new(Offence::SignedOff {
        witness: rig.leader,
        loss: Box::new(LostPromise { winner: saved.clone(), saved }),
        takeover: Box::new(FinalOpening { header, backing: Backing::None, opening }),
    }));
    let Base { ctx, accuser, .. } = &mut rig.base;
    accuser.observe(ctx, &peer(), &proof);
    assert!(!accuser.is_convicted(rig.leader));
    accuser.observe(ctx, &key(rig.me).public(), &proof);
    assert!(accuser.is_convicted(rig.leader));
}

#[test]
fn a_slashed_gateway_is_barred_without_a_proof_and_one_that_turns_up_is_still_kept() {
    let mut rig = Rig::voting();
    let (first, _) = rig.saved(&rig.base.chain.held.header, &[]);
    let Base { ctx, accuser, .. } = &mut rig.base;
    ctx.schedule.set_slashed([rig.leader].into());
    accuser.follow_schedule(&ctx.schedule);
    assert!(accuser.is_convicted(rig.leader) && !accuser.is_convicted(rig.me));
    let rival = Header { closing: true, ..first.header().header };
    let rival = SignedHeader::sign(ctx.schedule.chain(), &key(rig.leader), rival);
    accuser.observe(ctx, &peer(), &Message::Headers(vec![*first.header(), rival]));
    assert!(ctx.outputs.iter().any(|output| matches!(output, Output::Offence(_))));
}
