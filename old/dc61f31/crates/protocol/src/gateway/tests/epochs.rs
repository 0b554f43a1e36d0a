//! The end of a gateway's schedule, and the epochs that peers bring.

use tidewater_rules::{Epoch, LedgerSigned, LedgerStatement, SLOT_MS, Verify};

use super::*;
use crate::epochs::Epochs;

#[test]
fn a_gateway_says_that_it_is_unfit_before_a_slot_beyond_its_schedule_can_be_chosen() {
    for (left_ms, wishing_beyond, is_fit) in
        [(SLOT_MS, 0, true), (900, 0, false), (SLOT_MS, 2, true), (SLOT_MS, 3, false)]
    {
        let mut rig = Rig::voting();
        let end = rig.base.ctx.schedule.end_slot();
        let unix_ms = rig.base.ctx.schedule.genesis().slot_start_ms(end) - left_ms;
        rig.base.ctx.unix_ms = unix_ms;
        let me = rig.me;
        for peer in (0..8).filter(|id| *id != me).take(wishing_beyond) {
            rig.hear(
                peer,
                Message::Presence(Presence { wish: end, unix_ms, chain_ms: unix_ms, ..Presence::default() }),
            );
        }
        rig.gateway.poll(&mut rig.base);
        assert_eq!(rig.gateway.pacemaker.said().fit_from < Slot::MAX, is_fit, "{left_ms} ms, {wishing_beyond}");
    }
}

#[test]
fn a_peer_can_bring_only_the_next_epoch_and_only_as_the_ledger_signed_it() {
    let Rig { base: Base { mut ctx, .. }, .. } = Rig::voting();
    let first = ctx.schedule.epoch(Slot(0)).unwrap().clone();
    for (gap, signer, is_taken) in [(0, 99, true), (1, 99, false), (0, 98, false)] {
        let value =
            Epoch { number: 1, first_slot: first.end_slot + gap, end_slot: first.end_slot + 9, ..first.clone() };
        let signatures = vec![(0, value.sign(ctx.schedule.chain(), &key(signer)))];
        let epoch = Arc::new(LedgerSigned { value, signatures });
        if Message::Epoch(epoch.clone()).verify(&ctx.schedule).is_ok() {
            Epochs::hear(&mut ctx, &epoch);
        }
        assert_eq!(ctx.outputs().drain(..).any(|output| matches!(output, Output::Epoch(_))), is_taken);
    }
}

#[test]
fn strangers_that_ask_for_epochs_get_few_and_take_none_from_a_gateway() {
    let (Rig { base: Base { mut ctx, .. }, leader, .. }, mut epochs) = (Rig::voting(), Epochs::default());
    ctx.outputs().clear();
    (100..200).chain([leader; 9]).for_each(|asker| epochs.serve(&mut ctx, key(asker).public(), Slot(1)));
    let served = ctx
        .outputs()
        .iter()
        .filter_map(|output| if let Output::ServeEpoch { to, .. } = output { Some(*to) } else { None });
    assert_eq!(Vec::from_iter(served), [key(100).public(), key(leader).public()]);
}

#[test]
fn an_epoch_that_has_left_the_schedule_is_still_asked_of_the_node() {
    let Rig { base: Base { mut ctx, .. }, leader, .. } = Rig::voting();
    let first = ctx.schedule.epoch(Slot(0)).unwrap().clone();
    let old = first.end_slot;
    ctx.schedule.insert(Epoch { number: 2, first_slot: old + 9, end_slot: old + 18, ..first });
    ctx.outputs().clear();
    Epochs::default().serve(&mut ctx, key(leader).public(), old);
    assert!(matches!(ctx.outputs()[..], [Output::ServeEpoch { slot, .. }] if slot == old));
}
