//! Compact fragments, the copies that fill them, and the answers.

use tidewater_rules::Entries;

use super::*;
use crate::leader::intake::Batch;

/// The gateway whose users' transactions go missing.
pub(super) const SOURCE: GatewayId = 3;

pub(super) fn entries(transaction: &Transaction) -> Entries {
    [transaction].into_iter().collect()
}

/// A batch of one transaction, as its gateway sends it for slot 1.
pub(super) fn copy(offset: u64, transaction: &Transaction) -> Message {
    let (from, to, entries, relies_on) = (offset, offset + 1, entries(transaction), Vec::new());
    Message::Forward { slot: Slot(1), stream: 0, from, to, entries, relies_on, signed: false, copied: true }
}

/// The first fragment after the opening, with a share for each transaction.
pub(super) fn compacted(rig: &Rig, transactions: &[Transaction]) -> (Arc<Fragment>, Arc<CompactFragment>) {
    let (opening, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let (fragment, _) = rig.saved(opening.header(), transactions);
    let share =
        |taken| Share { gateway: SOURCE, aggregator: 0, count: 1, taken, copied: 1, checksum: [0; 2], skipped: vec![] };
    let compact = Arc::new(CompactFragment::new(&fragment, (1..=transactions.len() as u64).map(share).collect()));
    (fragment, compact)
}

pub(super) fn other_witness(rig: &Rig, place: usize) -> GatewayId {
    rig.base.ctx.duty(Slot(1)).unwrap().witnesses[place]
}

/// The fragments that a turn completes.
pub(super) fn filled(rig: &mut Rig) -> Vec<FragmentId> {
    let id = |(_, message)| if let Message::Propose { fragment, .. } = message { Some(fragment.id()) } else { None };
    rig.rebuild_fragments().into_iter().filter_map(id).collect()
}

#[test]
fn a_witness_waits_for_a_late_copy_and_then_asks_the_leader_for_just_that() {
    let mut rig = Rig::voting();
    let all = rig.transactions(3, 10);
    let (fragment, compact) = compacted(&rig, &all);
    [0, 2].into_iter().for_each(|n| rig.hear(SOURCE, copy(n, &all[n as usize])));
    rig.hear(rig.leader, Message::Compact(compact));
    assert_eq!((filled(&mut rig), rig.sent().count()), (vec![], 0));
    rig.base.ctx.now = rig.saving.slots.deadline();
    assert_eq!(filled(&mut rig), []);
    assert!(matches!(&Vec::from_iter(rig.sent())[..], [Message::Lacking { shares, .. }] if *shares == [1]));
    rig.hear(SOURCE, copy(1, &all[1]));
    assert_eq!(filled(&mut rig), [fragment.id()]);
}

#[test]
fn a_leader_inlines_only_the_batches_that_were_not_copied() {
    let mut rig = Rig::voting();
    let (all, mut leader, mut intake) = (rig.transactions(3, 10), rig.lead(Slot(1)), Intake::default());
    for (transaction, offset) in all.iter().zip(0..) {
        let batch = Batch {
            entries: entries(transaction),
            relies_on: Vec::new(),
            copied_by: (offset > 0).then_some(SOURCE),
            pledges: Vec::new(),
        };
        intake.add(SOURCE, 0, (offset, offset + 1), batch, false);
    }
    rig.extend(&mut leader, &mut intake, &mut ProposalWindow::new(0));
    let inlined = |message| if let Message::Compact(compact) = message { Some(compact.rest.len()) } else { None };
    assert_eq!(rig.sent().find_map(inlined), Some(1));
}

#[test]
fn another_gateways_batches_displace_no_copy() {
    let mut rig = Rig::voting();
    let all = rig.transactions(2, 10);
    let (fragment, compact) = compacted(&rig, &all[..1]);
    rig.hear(SOURCE, copy(0, &all[0]));
    (0..2_000).for_each(|offset| rig.hear(SOURCE + 1, copy(offset, &all[1])));
    rig.hear(rig.leader, Message::Compact(compact));
    assert_eq!(filled(&mut rig), [fragment.id()]);
}

#[test]
fn an_aggregator_s_neighbour_answers_too_unless_its_line_is_narrow() {
    for (aggregator_place, line_bytes_per_s, answers) in [(6, None, 1), (5, None, 0), (6, Some(2_500_000), 0)] {
        let mut rig = Rig::voting();
        rig.base.ctx.saving.uplink.bytes_per_s = line_bytes_per_s;
        let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &rig.transactions(1, 0));
        let aggregator = other_witness(&rig, aggregator_place);
        let origins = vec![Origin { gateway: rig.leader, first: 0, count: 1, taken: 0, aggregator }];
        rig.hear(rig.leader, Message::Propose { fragment, origins });
        rig.with(|saving, scope| saving.formed(scope, receipts));
        assert_eq!(rig.sent().filter(|message| matches!(message, Message::Placed { .. })).count(), answers);
    }
}

#[test]
fn under_strain_the_neighbour_answers_only_for_an_aggregator_whose_receipt_is_late() {
    for (is_late, answers) in [(false, 0), (true, 1)] {
        let mut rig = Rig::voting();
        (rig.base.ctx.saving.distance.wait, rig.base.ctx.saving.distance.gateways) = (100 * MS, 64);
        let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &rig.transactions(1, 0));
        let (aggregator, mut receipts) = (other_witness(&rig, 6), Certificate::clone(&receipts));
        receipts.signatures.retain(|(signer, _)| *signer != aggregator);
        receipts.signatures.extend((!is_late).then_some((aggregator, Signature([0; 64]))));
        let origins = vec![Origin { gateway: rig.leader, first: 0, count: 1, taken: 0, aggregator }];
        rig.hear(rig.leader, Message::Propose { fragment, origins });
        rig.with(|saving, scope| saving.formed(scope, receipts.into()));
        assert_eq!(rig.sent().filter(|message| matches!(message, Message::Placed { .. })).count(), answers);
    }
}

#[test]
fn a_witness_that_is_behind_at_a_handoff_still_fills_its_slot_s_last_compact_fragments() {
    for heard_before in 0..2 {
        let mut rig = Rig::voting();
        let (all, (_, opened)) = (rig.transactions(1, 10), rig.saved(&rig.base.chain.held().header, &[]));
        let (fragment, compact) = compacted(&rig, &all);
        let mut next = Certificate::clone(&opened);
        next.header.header.slot = Slot(2);
        let mut late = vec![(SOURCE, copy(0, &all[0])), (rig.leader, Message::Compact(compact))];
        let (from, early) = late.remove(heard_before);
        rig.base.chain.certify(&mut rig.base.ctx, opened);
        rig.hear(from, early);
        rig.base.chain.certify(&mut rig.base.ctx, Arc::new(next));
        late.into_iter().for_each(|(from, message)| rig.hear(from, message));
        assert_eq!(filled(&mut rig), [fragment.id()]);
    }
}

#[test]
fn an_aggregator_names_each_entry_once_and_in_one_answer_whatever_the_origins_claim() {
    let mut rig = Rig::voting();
    let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &rig.transactions(4, 0));
    let origin = |(first, count)| Origin { gateway: rig.leader, first, count, taken: 0, aggregator: rig.me };
    let origins = [(0, 2), (0, 4), (1, 1), (2, 2), (u32::MAX, u32::MAX)].map(origin).to_vec();
    rig.hear(rig.leader, Message::Propose { fragment: fragment.clone(), origins });
    rig.with(|saving, scope| saving.formed(scope, receipts));
    let named =
        rig.sent().filter_map(|message| if let Message::Placed { ids, .. } = message { Some(ids) } else { None });
    assert_eq!(named.collect::<Vec<_>>(), [fragment.entries().ids()]);
}

/// The witness takes its copies as checked, so nothing else may get into a fragment that way.
#[test]
fn a_compact_fragment_is_filled_only_from_copies_that_match_its_header() {
    let mut rig = Rig::voting();
    let (user, all) = ((0..8).find(|id| ![rig.me, rig.leader].contains(id)).unwrap(), rig.transactions(6, 0));
    let (opening, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let (fragment, _) = rig.saved(opening.header(), &[0, 1, 3, 4].map(|n| all[n].clone()));
    let share = |count, taken, copied, skipped| Share {
        gateway: user,
        aggregator: 0,
        count,
        taken,
        copied,
        checksum: [0; 2],
        skipped,
    };
    let shares = vec![share(1, 0, 0, vec![]), share(2, 3, 3, vec![1]), share(1, 0, 0, vec![])];
    let compact = Arc::new(CompactFragment::new(&fragment, shares));
    assert_eq!(compact.rest, [&all[0], &all[4]].into_iter().collect());
    let copy = |last: usize| {
        let entries = [&all[1], &all[2], &all[last]].into_iter().collect();
        Message::Forward {
            slot: Slot(1),
            stream: 0,
            from: 0,
            to: 3,
            entries,
            relies_on: Vec::new(),
            signed: false,
            copied: true,
        }
    };
    let outcome = |rig: &mut Rig| {
        let filled = rig.rebuild_fragments().into_iter().map(|(_, proposal)| proposal);
        filled.collect::<Vec<_>>().into_iter().chain(rig.sent()).collect::<Vec<_>>()
    };

    rig.hear(rig.leader, Message::Compact(compact.clone()));
    assert!(outcome(&mut rig).is_empty());
    rig.base.ctx.now = rig.saving.slots.deadline();
    assert!(matches!(&outcome(&mut rig)[..], [Message::Lacking { shares, .. }] if *shares == [1]));
    rig.hear(user, copy(3));
    assert!(
        matches!(&outcome(&mut rig)[..], [Message::Propose { fragment: got, .. }] if got.entries() == fragment.entries())
    );

    rig.hear(user, copy(5));
    rig.hear(rig.leader, Message::Compact(compact));
    assert!(outcome(&mut rig).is_empty());
    rig.base.ctx.now = rig.saving.slots.deadline();
    assert!(matches!(&outcome(&mut rig)[..], [Message::Lacking { shares, .. }] if *shares == [1]));
    let supply = |last: usize| {
        let entries = [&all[1], &all[last]].into_iter().collect();
        Message::Supply { position: fragment.id().position, shares: vec![1], entries }
    };
    rig.hear(rig.leader, supply(5));
    assert!(matches!(&outcome(&mut rig)[..], [Message::Lacking { shares, .. }] if *shares == [1]));
    rig.hear(rig.leader, supply(3));
    assert!(
        matches!(&outcome(&mut rig)[..], [Message::Propose { fragment: got, .. }] if got.entries() == fragment.entries())
    );
}

#[test]
fn a_witness_reports_how_long_a_fragment_took_to_be_saved() {
    let mut rig = Rig::voting();
    let (first, receipts) = rig.saved(&rig.base.chain.held().header, &[]);
    let (second, later_receipts) = rig.saved(first.header(), &[]);
    rig.base.chain.insert(&mut rig.base.ctx, first, false);
    rig.base.chain.certify(&mut rig.base.ctx, receipts);
    rig.hear(rig.leader, Message::Propose { fragment: second, origins: Vec::new() });
    rig.poll();
    rig.base.ctx.now += 30 * MS;
    rig.base.chain.certify(&mut rig.base.ctx, later_receipts);
    rig.poll();
    let took = |output: &Output| match output {
        Output::Event(Event::Stage { stage: "witness", took }) => Some(*took),
        _ => None,
    };
    assert_eq!(Vec::from_iter(rig.base.ctx.outputs().iter().filter_map(took)), [30 * MS]);
}

#[test]
fn a_weak_witness_collects_only_for_its_own_users() {
    let Rig { base: Base { ctx, .. }, me, .. } = Rig::voting();
    let mut routes = crate::aggregate::Routes::new(&ctx.saving, ctx.duty(Slot(1)).unwrap());
    routes.weak = (0..8).collect();
    let leader = ctx.leader(Slot(1)).unwrap();
    assert_eq!([me, 99].map(|gateway| routes.aggregator(&ctx.saving, gateway)), [me, leader]);
}

#[test]
fn a_witness_that_is_known_to_be_down_never_collects() {
    let Rig { base: Base { ctx, .. }, me, .. } = Rig::voting();
    let mut routes = crate::aggregate::Routes::new(&ctx.saving, ctx.duty(Slot(1)).unwrap());
    assert_eq!(routes.aggregator(&ctx.saving, me), me);
    routes.pass_over(|id| id == me);
    assert!((0..8).all(|gateway| routes.aggregator(&ctx.saving, gateway) != me));
}

/// A compact fragment may be evidence of a lie, so it is checked however old it is.
#[test]
fn only_batches_of_past_slots_are_dropped_unchecked() {
    let rig = Rig::voting();
    let all = rig.transactions(1, 10);
    let (batch, compact) = (copy(0, &all[0]), Message::Compact(compacted(&rig, &all).1));
    let is_dropped = |(message, held): (&Message, u64)| message.is_stale_batch(Slot(held));
    assert_eq!([(&batch, 1), (&batch, 2), (&compact, 2)].map(is_dropped), [false, true, false]);
}
