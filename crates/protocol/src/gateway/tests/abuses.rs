//! Short messages with which one gateway on duty would cost the others far more than itself.

use super::{
    standing_in::{SOURCE, STREAM, copy, entries, filled, other_witness, outlined, stretch, vouched},
    *,
};
use crate::{ShardList, Stretch};

/// The pieces that the rig lends to another witness for one request.
fn lent(rig: &mut Rig, wanted: Stretch) -> usize {
    rig.hear(other_witness(rig, 2), Message::Borrow { slot: Slot(1), stretches: vec![wanted] });
    rig.sent().map(|message| if let Message::Lend { pieces, .. } = message { pieces.len() } else { 0 }).sum()
}

/// A witness sends each shard to all the others, and its line also serves other slots and the takeover.
#[test]
fn a_leader_that_gets_nothing_saved_has_only_a_window_passed_on() {
    for (limit_bytes_per_s, most) in [(None, 7), (Some(4 << 20), 2)] {
        let mut rig = Rig::voting();
        rig.base.ctx.line.limit_bytes_per_s = limit_bytes_per_s;
        let list = ShardList { message_bytes: 1 << 20, hashes: vec![tidewater_rules::Hash::ZERO; 7] };
        let deal = Message::Deal { slot: Slot(1), list, shard: vec![0; (1usize << 20).div_ceil(5)] };
        let passed = |rig: &mut Rig| {
            (0..100).for_each(|_| rig.hear(rig.leader, deal.clone()));
            rig.sent().filter(|message| matches!(message, Message::Pass { .. })).count()
        };
        assert_eq!([passed(&mut rig), passed(&mut rig)], [most, 0]);

        let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &rig.transactions(4, 120_000));
        rig.base.chain.insert(&mut rig.base.ctx, fragment, false);
        rig.base.chain.certify(&mut rig.base.ctx, receipts);
        assert_eq!(passed(&mut rig), 1);
    }
}

/// Each gateway's pieces have their own bound, so a leader that could make gateways up could fill the memory.
#[test]
fn a_witness_keeps_lent_pieces_only_from_witnesses_and_of_real_gateways() {
    for (gateway, is_from_leader, kept) in [(SOURCE, false, 1), (SOURCE, true, 0), (1_000, false, 0)] {
        let mut rig = Rig::voting();
        let all = rig.transactions(1, 10);
        let mut outline = outlined(&rig, &all).1;
        Arc::make_mut(&mut outline).shares[0].gateway = gateway;
        rig.hear(rig.leader, Message::Outline(outline));
        let (lender, stretch) =
            (if is_from_leader { rig.leader } else { other_witness(&rig, 1) }, Stretch { gateway, ..stretch(0) });
        rig.hear(lender, Message::Lend { slot: Slot(1), pieces: vec![(stretch, entries(&all[0]))] });
        assert_eq!(lent(&mut rig, stretch), kept);
    }
}

#[test]
fn a_request_to_borrow_looks_at_no_more_pieces_than_an_answer_holds() {
    let mut rig = Rig::voting();
    rig.transactions(400, 0).iter().zip(0..).for_each(|(sent, offset)| rig.hear(SOURCE, copy(offset, sent, None)));
    let from = |from| Stretch { gateway: SOURCE, from, to: u64::MAX };
    assert_eq!([0, 0, 256].map(|offset| lent(&mut rig, from(offset))), [256, 0, 144]);
}

/// What is mended has its signatures checked in a turn of the protocol.
#[test]
fn a_repeated_outline_is_not_mended_again_from_the_same_parity() {
    let mut rig = Rig::voting();
    let (fragment, outline) = outlined(&rig, &rig.transactions(1, 400));
    let row = outline.grid().unwrap().parity(&outline.copied_bytes(&fragment), 0);
    rig.hear(rig.leader, Message::Parity { position: fragment.id().position, number: 0, row });
    for expected in [vec![fragment.id()], Vec::new()] {
        rig.hear(rig.leader, Message::Outline(outline.clone()));
        assert_eq!(filled(&mut rig), expected);
    }
}

/// A voucher is checked in a turn of the leader, and a witness can sign any number for its own streams.
#[test]
fn a_leader_checks_one_gateways_vouchers_no_faster_than_an_honest_one_sends_pieces() {
    let mut rig = Rig::voting();
    let (all, mut intake) = (rig.transactions(1, 0), Intake::default());
    let mut taken = |rig: &Rig, stream: u64| {
        let first = Piece { entries: entries(&all[0]), relies_on: Vec::new(), copied: true };
        intake.add(SOURCE, stream, (0, 1), first, false);
        for offset in 1..=200 {
            intake.add_offered(&rig.base.ctx, Slot(1), SOURCE, vouched(rig, SOURCE, stream, offset, &all[0]));
        }
        intake.take(usize::MAX, &rig.gateway.seen).remove(0).pieces.len() - 1
    };
    assert_eq!([taken(&rig, STREAM), taken(&rig, STREAM + 1)], [32, 0]);
    rig.base.ctx.now += 10 * MS;
    assert_eq!(taken(&rig, STREAM + 2), 10);
}

/// A liar that asks for everything then draws no more than a witness that has no copies.
#[test]
fn a_witness_is_supplied_no_share_twice() {
    let mut rig = Rig::voting();
    let (fragment, outline) = outlined(&rig, &rig.transactions(3, 10));
    let (duty, witness, position) =
        (rig.base.ctx.duty(Slot(1)).unwrap(), other_witness(&rig, 1), fragment.id().position);
    let mut leader = rig.lead(Slot(1));
    leader.outliner.send(&mut rig.base.ctx, &duty, &fragment, outline.shares.clone());
    for places in [&[1][..], &[0, 1, 2], &[0, 1, 2]] {
        leader.outliner.lacking(&mut rig.base.ctx, &duty, witness, position, places);
    }
    let supplied = |sent| if let Message::Supply { shares, .. } = sent { Some(shares) } else { None };
    assert_eq!(Vec::from_iter(rig.sent().filter_map(supplied)), [vec![1], vec![0, 2]]);
}

/// The false copy passes its checksum, as one that the gateway has searched for would.
#[test]
fn a_witness_with_a_false_copy_keeps_what_the_leader_has_supplied() {
    let mut rig = Rig::voting();
    let all = rig.transactions(3, 10);
    let (fragment, mut outline) = outlined(&rig, &all[..2]);
    Arc::make_mut(&mut outline).shares[0].checksum = crate::outline::checksum(fragment.header(), &all[2..]);
    rig.hear(SOURCE, copy(0, &all[2], None));
    rig.hear(rig.leader, Message::Outline(outline));
    for place in [1, 0] {
        rig.base.ctx.now += 100 * MS;
        assert_eq!(filled(&mut rig), []);
        let asked = |sent| if let Message::Lacking { shares, .. } = sent { Some(shares) } else { None };
        assert_eq!(Vec::from_iter(rig.sent().filter_map(asked)), [vec![place]]);
        let (position, entries) = (fragment.id().position, entries(&all[usize::from(place)]));
        rig.hear(rig.leader, Message::Supply { position, shares: vec![place], entries });
    }
    assert_eq!(filled(&mut rig), [fragment.id()]);
}

/// Each of a lender's 256 pieces would otherwise be tried on 128 outlines of 256 shares.
#[test]
fn a_lent_piece_is_tried_on_a_bounded_number_of_missing_shares() {
    for (outlines_before, kept) in [(3, 1), (4, 0)] {
        let mut rig = Rig::voting();
        let all = rig.transactions(1, 10);
        let wanted = outlined(&rig, &all).1;
        for sequence in 0..=outlines_before {
            let mut outline = Outline::clone(&wanted);
            outline.header.header.sequence = sequence;
            if sequence < outlines_before {
                outline.shares = vec![Share { gateway: SOURCE + 1, ..wanted.shares[0].clone() }; 256];
            }
            rig.hear(rig.leader, Message::Outline(Arc::new(outline)));
        }
        rig.hear(other_witness(&rig, 1), Message::Lend { slot: Slot(1), pieces: vec![(stretch(0), entries(&all[0]))] });
        assert_eq!(lent(&mut rig, stretch(0)), kept);
    }
}
