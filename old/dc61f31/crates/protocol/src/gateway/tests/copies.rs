//! Outlines, the copies that fill them, and the answers.

use tidewater_rules::Entries;

use super::{super::round::intake::Piece, *};

/// The gateway whose users' transactions go missing.
pub(super) const SOURCE: GatewayId = 3;

pub(super) fn entries(transaction: &Transaction) -> Entries {
    [transaction].into_iter().collect()
}

/// A piece of one transaction, as its gateway sends it for slot 1.
pub(super) fn copy(offset: u64, transaction: &Transaction) -> Message {
    let (from, to, entries, relies_on) = (offset, offset + 1, entries(transaction), Vec::new());
    Message::Forward { slot: Slot(1), stream: 0, from, to, entries, relies_on, signed: false, copied: true }
}

/// The first fragment after the opening, with a share for each transaction.
pub(super) fn outlined(rig: &Rig, transactions: &[Transaction]) -> (Arc<Fragment>, Arc<Outline>) {
    let (opening, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let (fragment, _) = rig.saved(opening.header(), transactions);
    let share =
        |taken| Share { gateway: SOURCE, collector: 0, count: 1, taken, copied: 1, checksum: [0; 2], skipped: vec![] };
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
fn a_witness_waits_for_a_late_copy_and_then_asks_the_leader_for_just_that() {
    let mut rig = Rig::voting();
    let all = rig.transactions(3, 10);
    let (fragment, outline) = outlined(&rig, &all);
    [0, 2].into_iter().for_each(|n| rig.hear(SOURCE, copy(n, &all[n as usize])));
    rig.hear(rig.leader, Message::Outline(outline));
    assert_eq!((filled(&mut rig), rig.sent().count()), (vec![], 0));
    rig.base.ctx.now = rig.gateway.rounds.deadline();
    assert_eq!(filled(&mut rig), []);
    assert!(matches!(&Vec::from_iter(rig.sent())[..], [Message::Lacking { shares, .. }] if *shares == [1]));
    rig.hear(SOURCE, copy(1, &all[1]));
    assert_eq!(filled(&mut rig), [fragment.id()]);
}

#[test]
fn a_leader_carries_only_the_pieces_that_were_not_copied() {
    let mut rig = Rig::voting();
    let (all, mut leader, mut intake) = (rig.transactions(3, 10), rig.lead(Slot(1)), Intake::default());
    for (transaction, offset) in all.iter().zip(0..) {
        let piece = Piece { entries: entries(transaction), relies_on: Vec::new(), copied: offset > 0 };
        intake.add(SOURCE, 0, (offset, offset + 1), piece, false);
    }
    rig.extend(&mut leader, &mut intake, &mut Grant::new(0));
    let carried = |message| if let Message::Outline(outline) = message { Some(outline.rest.len()) } else { None };
    assert_eq!(rig.sent().find_map(carried), Some(1));
}

#[test]
fn another_gateways_pieces_displace_no_copy() {
    let mut rig = Rig::voting();
    let all = rig.transactions(2, 10);
    let (fragment, outline) = outlined(&rig, &all[..1]);
    rig.hear(SOURCE, copy(0, &all[0]));
    (0..2_000).for_each(|offset| rig.hear(SOURCE + 1, copy(offset, &all[1])));
    rig.hear(rig.leader, Message::Outline(outline));
    assert_eq!(filled(&mut rig), [fragment.id()]);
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

#[test]
fn a_witness_that_is_behind_at_a_handoff_still_fills_its_slot_s_last_outlines() {
    for heard_before in 0..2 {
        let mut rig = Rig::voting();
        let (all, (_, opened)) = (rig.transactions(1, 10), rig.saved(&rig.base.chain.held().header, &[]));
        let (fragment, outline) = outlined(&rig, &all);
        let mut next = Certificate::clone(&opened);
        next.header.header.slot = Slot(2);
        let mut late = vec![(SOURCE, copy(0, &all[0])), (rig.leader, Message::Outline(outline))];
        let (from, early) = late.remove(heard_before);
        rig.base.chain.certify(&mut rig.base.ctx, opened);
        rig.hear(from, early);
        rig.base.chain.certify(&mut rig.base.ctx, Arc::new(next));
        late.into_iter().for_each(|(from, message)| rig.hear(from, message));
        assert_eq!(filled(&mut rig), [fragment.id()]);
    }
}
