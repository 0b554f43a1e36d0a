//! What those who are next on duty are spared while a takeover's tail and backlog reach them.

use super::*;

/// Takes a new transaction and forwards, to slot 1 and to a later one that this gateway has sealed for. Gives the leaders'
/// batches: each one's slot, and whether it was copied.
fn forward_sealed(rig: &mut Rig, wait: Span, nonce: usize) -> Vec<(Slot, bool)> {
    let next = Slot(2).until(Slot(100)).find(|slot| !rig.base.ctx.leads(*slot)).unwrap();
    let transaction = rig.transactions(nonce as u64 + 1, 1_000).remove(nonce);
    rig.base.ctx.now += wait;
    let (outbox, ctx) = (&mut rig.saving.outbox, &mut rig.base.ctx.saving);
    outbox.follow_slot(Slot(1));
    outbox.sealed = next;
    outbox.push(ctx, CLIENT, None, transaction);
    outbox.forward(ctx, Some(Slot(1)), Some(next), true);
    let batch = |sent| if let Message::Forward { slot, copied, .. } = sent { Some((slot, copied)) } else { None };
    let mut batches = Vec::from_iter(rig.sent().filter_map(batch));
    batches.dedup();
    batches
}

#[test]
fn the_witnesses_of_a_sealed_slot_get_no_copies() {
    let batches = forward_sealed(&mut Rig::voting(), Span::ZERO, 0);
    assert!(matches!(batches[..], [(Slot(1), false), (_, true)]), "{batches:?}");
}

#[test]
fn batches_are_a_round_trip_apart_during_a_takeover() {
    let mut rig = Rig::voting();
    let sends = [0, 1, 2].map(|nonce| !forward_sealed(&mut rig, 6 * MS, nonce).is_empty());
    assert_eq!(sends, [true, false, true]);
}

#[test]
fn a_witness_waits_for_an_opening_that_a_later_fragment_has_overtaken() {
    let mut rig = Rig::voting();
    let (opening, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let (fragment, _) = rig.saved(opening.header(), &[]);
    rig.hear(rig.leader, Message::Propose { fragment, origins: Vec::new() });
    let wants = rig.with(|saving, scope| saving.poll(scope));
    assert_eq!(Vec::from_iter(wants.iter().map(|want| (want.tip, want.wait))), [(opening.id().hash, REORDER_WAIT)]);
}
