//! Gateways on duty that make up for each other's lost copies, and those that only pretend to.

use tidewater_rules::{Entries, Purpose};

use super::*;
use crate::{Loss, Stretch, Vouched};

/// The gateway whose users' transactions go missing.
pub(super) const SOURCE: GatewayId = 3;
pub(super) const STREAM: u64 = 0;

pub(super) fn entries(transaction: &Transaction) -> Entries {
    [transaction].into_iter().collect()
}

pub(super) fn stretch(offset: u64) -> Stretch {
    Stretch { gateway: SOURCE, from: offset, to: offset + 1 }
}

/// A piece of one transaction, as its gateway sends it for slot 1.
pub(super) fn copy(offset: u64, transaction: &Transaction, voucher: Option<Signature>) -> Message {
    let (from, to, entries, relies_on) = (offset, offset + 1, entries(transaction), Vec::new());
    Message::Forward {
        slot: Slot(1),
        stream: STREAM,
        from,
        to,
        entries,
        relies_on,
        signed: false,
        copied: true,
        voucher,
    }
}

pub(super) fn vouched(rig: &Rig, signer: GatewayId, stream: u64, offset: u64, transaction: &Transaction) -> Vouched {
    let (stretch, entries) = (stretch(offset), entries(transaction));
    let signed = stretch.vouched_bytes(Slot(1), stream, &entries);
    Vouched {
        stretch,
        stream,
        entries,
        voucher: key(signer).sign(Purpose::Piece, rig.base.ctx.schedule.chain(), &signed),
    }
}

/// The first fragment after the opening, with a share for each transaction.
pub(super) fn outlined(rig: &Rig, transactions: &[Transaction]) -> (Arc<Fragment>, Arc<Outline>) {
    let (opening, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let (fragment, _) = rig.saved(opening.header(), transactions);
    let share = |taken| Share {
        gateway: SOURCE,
        collector: 0,
        count: 1,
        taken,
        copied: 1,
        bytes: 0,
        checksum: [0; 2],
        skipped: vec![],
    };
    let outline = Arc::new(Outline::new(&fragment, (1..=transactions.len() as u64).map(share).collect()));
    (fragment, outline)
}

pub(super) fn other_witness(rig: &Rig, place: usize) -> GatewayId {
    rig.base.ctx.duty(Slot(1)).unwrap().witnesses[place]
}

/// The fragments that a turn completes.
pub(super) fn filled(rig: &mut Rig) -> Vec<FragmentId> {
    let id = |(_, message)| if let Message::Propose { fragment, .. } = message { Some(fragment.id()) } else { None };
    rig.gateway.fill_outlines(&mut rig.base).into_iter().filter_map(id).collect()
}

#[test]
fn a_witness_borrows_just_what_it_lacks_and_a_neighbour_lends_it_once() {
    let (mut borrower, mut lender) = (Rig::voting(), Rig::voting());
    let (all, neighbour) = (borrower.transactions(3, 10), other_witness(&borrower, 1));
    let (fragment, outline) = outlined(&borrower, &all);
    (0..3).for_each(|n| lender.hear(SOURCE, copy(n, &all[n as usize], None)));
    [0, 2].into_iter().for_each(|n| borrower.hear(SOURCE, copy(n, &all[n as usize], None)));
    for rig in [&mut borrower, &mut lender] {
        rig.hear(rig.leader, Message::Outline(outline.clone()));
    }
    assert_eq!((filled(&mut borrower), filled(&mut lender)), (vec![], vec![fragment.id()]));

    let request = borrower.sent().next().unwrap();
    assert!(matches!(&request, Message::Borrow { stretches, .. } if *stretches == [stretch(1)]));
    (0..5).for_each(|_| lender.hear(neighbour, request.clone()));
    let [answer] = Vec::from_iter(lender.sent()).try_into().unwrap();
    borrower.hear(neighbour, answer);
    assert_eq!(filled(&mut borrower), [fragment.id()]);
}

#[test]
fn where_whole_sends_are_lost_a_mirrored_copy_fills_an_outline_without_a_request() {
    for has_headroom in [false, true] {
        let (mut receiver, mut mirror) = (Rig::voting(), Rig::voting());
        let (all, neighbour) = (receiver.transactions(1, 10), other_witness(&receiver, 1));
        let (fragment, outline) = outlined(&receiver, &all);
        mirror.base.ctx.loss = Loss { datagrams: 0.2, run: 1.25, fleeting: None };
        mirror.base.ctx.has_headroom = has_headroom;
        mirror.hear(SOURCE, copy(0, &all[0], None));
        mirror.base.ctx.now += MS;
        filled(&mut mirror);
        mirror.sent().for_each(|message| receiver.hear(neighbour, message));
        receiver.hear(receiver.leader, Message::Outline(outline));
        assert_eq!(filled(&mut receiver) == [fragment.id()], has_headroom);
    }
}

#[test]
fn pieces_that_nobody_asked_for_displace_no_copy() {
    let mut rig = Rig::voting();
    let (all, liar) = (rig.transactions(2, 10), other_witness(&rig, 1));
    let (fragment, outline) = outlined(&rig, &all[..1]);
    rig.hear(SOURCE, copy(0, &all[0], None));
    for offset in 0..2_000 {
        rig.hear(liar, Message::Lend { slot: Slot(1), pieces: vec![(stretch(offset), entries(&all[1]))] });
    }
    rig.hear(rig.leader, Message::Outline(outline));
    assert_eq!(filled(&mut rig), [fragment.id()]);
}

#[test]
fn parity_mends_a_fragment_but_lets_no_forgery_in() {
    for is_forged in [false, true] {
        let mut rig = Rig::voting();
        let mut all = rig.transactions(8, 400);
        if is_forged {
            let mut bytes = all[5].bytes().to_vec();
            bytes[200] ^= 1;
            all[5] = Transaction::parse(bytes.into()).unwrap();
        }
        let (fragment, outline) = outlined(&rig, &all);
        [0, 1, 2, 3, 4, 6, 7].into_iter().for_each(|n| rig.hear(SOURCE, copy(n, &all[n as usize], None)));
        rig.hear(rig.leader, Message::Outline(outline.clone()));
        assert_eq!(filled(&mut rig), []);
        let row = outline.grid().unwrap().parity(&outline.copied_bytes(&fragment), 2);
        rig.hear(rig.leader, Message::Parity { position: fragment.id().position, number: 2, row });
        assert_eq!(filled(&mut rig), Vec::from_iter((!is_forged).then(|| fragment.id())));
    }
}

#[test]
fn a_witness_offers_once_what_an_outline_should_have_had() {
    let mut rig = Rig::voting();
    let all = rig.transactions(3, 10);
    for (n, age) in [(0, 0), (1, 4), (2, 1)] {
        let voucher = vouched(&rig, SOURCE, STREAM, n, &all[n as usize]).voucher;
        rig.hear(SOURCE, copy(n, &all[n as usize], Some(voucher)));
        rig.base.ctx.now += age * MS;
    }
    let offered = |rig: &mut Rig| {
        filled(rig);
        let pieces = |message| if let Message::Offer { pieces, .. } = message { pieces } else { Vec::new() };
        Vec::from_iter(rig.sent().flat_map(pieces).map(|piece| piece.stretch))
    };
    rig.hear(rig.leader, Message::Outline(outlined(&rig, &all[..1]).1));
    assert_eq!(offered(&mut rig), [stretch(1)]);
    // No further outline comes, since the leader has nothing to order.
    rig.base.ctx.now = rig.gateway.rounds.deadline();
    assert_eq!(offered(&mut rig), [stretch(2)]);
    assert_eq!(rig.gateway.rounds.deadline(), Moment::NEVER);
}

#[test]
fn a_leader_takes_from_a_witness_only_what_the_gateway_has_signed_for_this_stream() {
    let rig = Rig::voting();
    let (ctx, all, mut intake) = (&rig.base.ctx, rig.transactions(3, 10), Intake::default());
    intake.add(SOURCE, STREAM, (0, 1), Piece { entries: entries(&all[0]), relies_on: Vec::new(), copied: true }, false);
    let good = vouched(&rig, SOURCE, STREAM, 1, &all[1]);
    let bad = [
        vouched(&rig, SOURCE + 1, STREAM, 1, &all[2]),
        vouched(&rig, SOURCE, STREAM + 7, 1, &all[2]),
        Vouched { entries: entries(&all[2]), ..good.clone() },
        Vouched { stretch: Stretch { to: 9, ..good.stretch }, ..good.clone() },
    ];
    bad.into_iter().zip(10..).for_each(|(piece, liar)| intake.add_offered(ctx, Slot(1), liar, piece));
    intake.add_offered(ctx, Slot(2), 20, good.clone());
    assert_eq!(intake.gaps(SOURCE, STREAM, 2), [(1, 2)]);

    intake.add_offered(ctx, Slot(1), rig.me, good);
    let taken = intake.take(usize::MAX, &rig.gateway.seen).remove(0).pieces;
    assert_eq!(Vec::from_iter(taken.iter().flat_map(|(_, piece)| piece.entries.transactions())), all[..2]);
}

#[test]
fn a_collector_s_neighbour_answers_too_unless_its_line_is_narrow() {
    for (collector_place, line_bytes_per_s, answers) in [(6, None, 1), (5, None, 0), (6, Some(2_500_000), 0)] {
        let mut rig = Rig::voting();
        rig.base.ctx.line.bytes_per_s = line_bytes_per_s;
        let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &rig.transactions(1, 0));
        let collector = other_witness(&rig, collector_place);
        let origins = vec![Origin { gateway: rig.leader, first: 0, count: 1, taken: 0, collector }];
        rig.hear(rig.leader, Message::Propose { fragment, origins });
        rig.gateway.formed(&mut rig.base, receipts);
        assert_eq!(rig.sent().filter(|message| matches!(message, Message::Placed { .. })).count(), answers);
    }
}
