//! Pools, and hubs that are slow or lie.

use std::collections::BTreeSet;

use tidewater_messages::{Delivery, PooledBatch, check};
use tidewater_rules::{Duty, Hash, Position, Vote};

use super::{
    copies::{SOURCE, compacted, copy, entries, filled},
    *,
};
use crate::route::{Route, Way, pooling::Hubs};

const GATEWAYS: GatewayId = 40;
const SLOT: Slot = Slot(1);

/// Gateway `me` among forty in two cities, by odd and even ids. Each sends 100 kB/s, and says what `more` adds.
fn gateway(me: GatewayId, more: impl Fn(GatewayId, Presence) -> Presence) -> Rig {
    let mut rig = Rig::among(GATEWAYS);
    let ctx = &mut rig.base.ctx;
    (ctx.saving.signer, ctx.authority) = Signer::new(Core::new(key(me), ctx.schedule.clone(), ctx.now));
    (ctx.me, rig.me) = (Some(me), me);
    ctx.saving.follow_round_trips((0..GATEWAYS).map(|id| (id, if id % 2 == me % 2 { MS } else { 12 * MS })).collect());
    for id in 0..GATEWAYS {
        let presence = Presence { forwarded_bytes_per_s: 100_000, ..Presence::default() };
        rig.hear(id, Message::Presence(more(id, presence)));
    }
    rig.saving.outbox.route.note(rig.base.ctx.now, 200_000);
    rig.saving.outbox.route.plan(&mut rig.base.ctx.saving, &rig.peers, SLOT);
    rig
}

fn hubs_of(rig: &mut Rig) -> Option<Hubs> {
    match rig.saving.outbox.route.choose(&rig.base.ctx.saving, SLOT, 1_000) {
        Way::Pooled(hubs) => Some(hubs),
        _ => None,
    }
}

fn duty() -> Duty {
    Rig::among(GATEWAYS).base.ctx.duty(SLOT).unwrap()
}

/// The even gateways that are off duty.
fn members() -> impl Iterator<Item = GatewayId> {
    let duty = duty();
    (0..GATEWAYS).step_by(2).filter(move |id| !duty.involves(*id))
}

fn member() -> Rig {
    gateway(members().next().unwrap(), |_, said| said)
}

/// Each message with its receivers.
fn sends(rig: &mut Rig) -> Vec<(Vec<GatewayId>, Message)> {
    let schedule = rig.base.ctx.schedule.clone();
    let ids = |to: Vec<PublicKey>| to.iter().filter_map(|key| schedule.id_of(key)).collect();
    let send = |output| if let Output::Send { to, message, .. } = output { Some((ids(to), message)) } else { None };
    rig.base.ctx.outputs().drain(..).filter_map(send).collect()
}

/// Lets `wait` pass, takes so many new transactions, and forwards.
fn forward(rig: &mut Rig, wait: Span, nonces: std::ops::Range<usize>) -> Vec<(Vec<GatewayId>, Message)> {
    rig.base.ctx.now += wait;
    for transaction in &rig.transactions(nonces.end as u64, 10)[nonces] {
        rig.saving.outbox.push(&rig.base.ctx.saving, CLIENT, None, transaction.clone());
    }
    rig.saving.outbox.forward(&mut rig.base.ctx.saving, Some(SLOT), None, false);
    sends(rig)
}

/// A batch of one transaction, tagged for the leader of slot 1.
fn tagged(rig: &Rig, origin: GatewayId, stream: u64, from: u64, transaction: &Transaction) -> PooledBatch {
    let (entries, relies_on, to) = (entries(transaction), Vec::new(), from + 1);
    let batch = PooledBatch { origin, stream, from, to, entries, relies_on, signed: false, tag: [0; _] };
    let secret = key(origin).secret_with(rig.base.ctx.schedule.chain(), &key(rig.leader).public()).unwrap();
    PooledBatch { tag: batch.tag_under(&secret, SLOT), ..batch }
}

fn pool(batches: Vec<PooledBatch>) -> Message {
    Message::Pool { slot: SLOT, batches, copied: true }
}

#[test]
fn gateways_share_the_witnesses_that_are_near_and_steady_and_show_nobody_else_a_batch() {
    let hubs_with = |more: &dyn Fn(GatewayId, Presence) -> Presence| {
        let hubs = members().map(|me| hubs_of(&mut gateway(me, more)).unwrap());
        hubs.map(|hubs| (hubs.first, hubs.second.filter(|id| *id != hubs.first).unwrap())).unzip()
    };
    let near = BTreeSet::from_iter(duty().witnesses.into_iter().filter(|id| id % 2 == 0));
    assert_eq!(hubs_with(&|_, said| said), (near.clone(), near.clone()));
    let flaws: [fn(Presence) -> Presence; 3] = [
        |said| Presence { lateness_us: 2_000, ..said },
        |said| Presence { declines: true, ..said },
        |said| Presence { line_bytes_per_s: 1, ..said },
    ];
    let poor = *near.first().unwrap();
    for flaw in flaws {
        let (firsts, _): (BTreeSet<_>, _) = hubs_with(&|id, said| if id == poor { flaw(said) } else { said });
        assert!(!firsts.contains(&poor) && firsts.is_subset(&near), "{firsts:?}");
    }
}

#[test]
fn a_heavy_gateway_copies_its_own_batches_unless_it_is_a_hub_anyway() {
    let witness = duty().witnesses[0];
    for (me, expected) in [(member().me, None), (witness, Some(Hubs { first: witness, second: None }))] {
        let mut rig = gateway(me, |_, said| said);
        rig.saving.outbox.route.note(rig.base.ctx.now, 20_000_000);
        assert_eq!(hubs_of(&mut rig), expected);
    }
}

#[test]
fn a_surge_is_copied_before_the_rate_shows_it() {
    let mut rig = member();
    let mut uncopied_of_100 = |bytes| {
        let mut send = || {
            rig.base.ctx.now += 5 * MS;
            rig.saving.outbox.route.choose(&rig.base.ctx.saving, SLOT, bytes) != Way::Copied
        };
        (0..100).filter(|_| send()).count()
    };
    assert_eq!([1_000, 20_000].map(&mut uncopied_of_100), [100, 20]);
}

#[test]
fn a_gateway_with_no_witness_nearby_uses_those_in_the_leader_s_zone() {
    let mut rig = member();
    let mut hubs_beside = |near| {
        rig.base.ctx.saving.follow_round_trips(members().chain([near]).map(|id| (id, MS)).collect());
        rig.saving.outbox.route.plan(&mut rig.base.ctx.saving, &rig.peers, SLOT);
        hubs_of(&mut rig).map(|hubs| (hubs.first, hubs.second.is_some_and(|id| id != near && duty().involves(id))))
    };
    assert_eq!(hubs_beside(duty().witnesses[0]), Some((duty().witnesses[0], true)));
    // The whole set has one zone.
    assert!(hubs_beside(members().last().unwrap()).is_some_and(|(first, _)| duty().witnesses.contains(&first)));
}

#[test]
fn a_gateway_with_no_witness_that_can_pool_copies_its_own_batches_and_the_leader_gets_them_last() {
    let mut rig = gateway(member().me, |id, said| Presence { declines: duty().witnesses.contains(&id), ..said });
    assert_eq!(hubs_of(&mut rig), None);
    let sent = forward(&mut rig, Span::ZERO, 0..1);
    assert!(sent.iter().all(|(_, sent)| matches!(sent, Message::Forward { copied: true, .. })));
    assert_eq!((sent[0].0.len(), &sent[1].0[..]), (10, &[rig.leader][..]));
}

#[test]
fn nothing_is_pooled_under_rules_that_older_nodes_share() {
    let mut rig = member();
    let genesis = Genesis { version: 6, ..rig.base.ctx.schedule.genesis().clone() };
    rig.base.ctx.schedule = Schedule::new(genesis);
    let mut route = Route::default();
    route.note(rig.base.ctx.now, 200_000);
    route.plan(&mut rig.base.ctx.saving, &rig.peers, SLOT);
    assert_eq!(route.choose(&rig.base.ctx.saving, SLOT, 1_000), Way::Copied);
}

#[test]
fn hubs_that_drop_a_batch_are_left_once_the_leader_shows_the_gap() {
    let mut rig = member();
    let hubs = hubs_of(&mut rig).unwrap();
    let sent = forward(&mut rig, Span::ZERO, 0..1);
    assert!(matches!(
        &sent[..],
        [(_, Message::ToHub { spare_for: None, .. }), (_, Message::ToHub { spare_for: Some(_), .. })]
    ));
    assert_eq!([sent[0].0[0], sent[1].0[0]], [hubs.first, hubs.second.unwrap()]);
    assert!(forward(&mut rig, 20 * MS, 0..0).is_empty());
    assert!(matches!(&forward(&mut rig, 40 * MS, 0..0)[..], [(_, Message::Forward { from: 1, to: 1, .. })]));
    assert_eq!(hubs_of(&mut rig), Some(hubs), "the leader may only be slow");
    rig.hear(rig.leader, Message::Gap { slot: SLOT, from: 0, to: 1 });
    assert!(matches!(&sends(&mut rig)[..], [(_, Message::Forward { from: 0, to: 1, .. })]));
    assert_eq!(hubs_of(&mut rig), None);
}

#[test]
fn a_stream_that_moves_but_trails_leaves_its_hub_only_if_the_leader_lacks_an_old_batch() {
    let mut rig = member();
    let (hubs, header) = (hubs_of(&mut rig).unwrap(), Header { slot: SLOT, ..rig.base.chain.held().header.header });
    // It sends a batch every 5 ms, and the leader takes one every 20.
    let mut asked = Vec::new();
    for n in 0..50 {
        for (_, sent) in forward(&mut rig, 5 * MS, n..n + 1) {
            if let Message::Forward { from, to, .. } = sent {
                asked.push((from, to));
            }
        }
        rig.saving.outbox.taken(&rig.base.ctx.saving, &header, n as u64 / 4);
    }
    let [(overdue @ 20..30, end)] = asked[..] else { panic!("{asked:?}") };
    assert_eq!(overdue, end);
    rig.hear(rig.leader, Message::Gap { slot: SLOT, from: overdue, to: 50 });
    assert!(sends(&mut rig).is_empty() && hubs_of(&mut rig) == Some(hubs), "the leader is only slow");
    rig.hear(rig.leader, Message::Gap { slot: SLOT, from: 15, to: overdue });
    assert!(matches!(&sends(&mut rig)[..], [(_, Message::Forward { from: 15, to: 50, .. })]));
    assert_eq!(hubs_of(&mut rig), None);
}

/// The origins of the batches that a hub passes to the leader after `wait`.
fn pooled(rig: &mut Rig, wait: Span) -> Vec<GatewayId> {
    rig.base.ctx.now += wait;
    rig.poll();
    let to_leader = sends(rig).into_iter().filter(|(to, _)| *to == [duty().leader]);
    let batches = |(_, sent)| if let Message::Pool { batches, .. } = sent { batches } else { Vec::new() };
    to_leader.flat_map(batches).map(|batch| batch.origin).collect()
}

fn receipt(signer: GatewayId) -> Message {
    let fragment = FragmentId { position: Position { slot: SLOT, sequence: 0 }, hash: Hash::ZERO };
    Message::Vote(Vote { kind: VoteKind::Receipt, fragment, signer, signature: Signature([0; 64]) })
}

fn hand(rig: &mut Rig, origin: GatewayId, spare_for: Option<GatewayId>) -> PooledBatch {
    let batch = tagged(rig, origin, 0, 0, &rig.transactions(1, 10)[0]);
    rig.hear(origin, Message::ToHub { slot: SLOT, batch: batch.clone(), spare_for });
    batch
}

#[test]
fn a_pool_leaves_at_once_after_a_pause_and_else_with_the_next_receipt_or_when_that_is_overdue() {
    let mut rig = gateway(duty().witnesses[0], |_, said| said);
    let batch = hand(&mut rig, 1, None);
    rig.hear(2, Message::ToHub { slot: SLOT, batch, spare_for: None });
    assert_eq!(pooled(&mut rig, Span::ZERO), [1]);

    hand(&mut rig, 2, None);
    assert!(pooled(&mut rig, MS).is_empty());
    rig.base.ctx.saving.send([rig.leader], Delivery::Redundant, receipt(rig.me));
    assert_eq!(pooled(&mut rig, Span::ZERO), [2]);

    hand(&mut rig, 3, None);
    assert_eq!([5 * MS, MS].map(|wait| pooled(&mut rig, wait)), [vec![], vec![3]]);
}

/// A witness whose own users wait far longer than the distance explains.
fn strained(me: GatewayId) -> Rig {
    let mut rig = gateway(me, |_, said| said);
    (rig.base.ctx.saving.distance.wait, rig.base.ctx.saving.distance.gateways) = (100 * MS, GATEWAYS as usize);
    rig
}

#[test]
fn a_second_hub_races_the_first() {
    let mut rig = gateway(duty().witnesses[0], |_, said| said);
    hand(&mut rig, 1, Some(duty().witnesses[1]));
    assert_eq!(pooled(&mut rig, Span::ZERO), [1]);
}

#[test]
fn under_strain_a_second_hub_soon_passes_on_what_the_first_has_not_and_nothing_else() {
    let (me, first) = (duty().witnesses[0], duty().witnesses[1]);
    let mut rig = strained(me);
    let [passed, held] = [1, 2].map(|origin| hand(&mut rig, origin, Some(first)));
    rig.hear(first, pool(vec![passed, PooledBatch { tag: [0; _], ..held }]));
    assert_eq!([7 * MS, MS, 50 * MS].map(|wait| pooled(&mut rig, wait)), [vec![], vec![2], vec![]]);
}

#[test]
fn only_the_first_hub_s_receipts_put_a_spare_off_and_not_for_long() {
    let [me, first, other] = [0, 1, 2].map(|place| duty().witnesses[place]);
    let waits_ms = |signer| {
        let mut rig = strained(me);
        hand(&mut rig, 1, Some(first));
        (1..100).find(|_| {
            rig.hear(signer, receipt(signer));
            !pooled(&mut rig, MS).is_empty()
        })
    };
    assert_eq!([other, first].map(waits_ms), [Some(8), Some(29)]);
}

#[test]
fn a_hub_can_neither_forge_nor_move_a_batch_nor_bring_an_old_stream_back() {
    let mut rig = gateway(Rig::among(GATEWAYS).leader, |_, said| said);
    let (all, [origin, hub]) = (rig.transactions(2, 10), [1, 2].map(|step| (rig.me + step) % GATEWAYS));
    let ready = |rig: &Rig| rig.saving.slots.get(SLOT).unwrap().intake.ready_bytes() / all[0].bytes().len();
    let [first, second] = [0, 1].map(|n| tagged(&rig, origin, 7, n, &all[n as usize]));
    let forgeries = [
        PooledBatch { entries: entries(&all[1]), ..first.clone() },
        PooledBatch { entries: Default::default(), ..first.clone() },
        PooledBatch { origin: hub, ..first.clone() },
        PooledBatch { to: 2, ..first.clone() },
        PooledBatch { stream: 8, ..first.clone() },
        PooledBatch { from: 0, to: 1, ..second.clone() },
        PooledBatch { origin, ..tagged(&rig, hub, 7, 0, &all[0]) },
    ];
    rig.hear(hub, pool(forgeries.to_vec()));
    assert_eq!(ready(&rig), 0);
    assert_eq!(rig.saving.slots.get(SLOT).unwrap().intake.gaps(origin, 7, 2), [(0, 2)]);
    rig.hear(hub, pool(vec![second, first.clone(), first]));
    assert_eq!(ready(&rig), 2);
    rig.hear(hub, pool(vec![tagged(&rig, origin, 3, 0, &all[1])]));
    assert_eq!(ready(&rig), 2);
}

#[test]
fn a_tag_holds_for_one_slot_and_for_the_fragments_that_its_batch_relies_on() {
    let rig = Rig::voting();
    let batch = tagged(&rig, 1, 7, 0, &rig.transactions(1, 10)[0]);
    let secret = key(1).secret_with(rig.base.ctx.schedule.chain(), &key(rig.leader).public()).unwrap();
    assert!(batch.is_authentic(&secret, SLOT) && !batch.is_authentic(&secret, SLOT + 1));
    let relies_on = vec![rig.base.chain.held().header.id()];
    assert!(!PooledBatch { relies_on, ..batch.clone() }.is_authentic(&secret, SLOT));
    assert!(!PooledBatch { signed: true, ..batch }.is_authentic(&secret, SLOT));
}

#[test]
fn a_witness_cannot_answer_with_receipts_that_are_too_few_or_forged() {
    let rig = Rig::voting();
    let (schedule, duty) = (&rig.base.ctx.schedule, rig.base.ctx.duty(SLOT).unwrap());
    let (fragment, _) = rig.saved(&rig.base.chain.held().header, &rig.transactions(1, 10));
    let signers = BTreeSet::from_iter(duty.witnesses.into_iter().take(duty.rule.receipts));
    let sign = |id| (id, Vote::sign(schedule.chain(), &key(id), id, VoteKind::Receipt, fragment.id()).signature);
    let origin = Origin { gateway: rig.me, first: 0, count: 1, taken: 1, aggregator: duty.witnesses[1] };
    let passes = |receipts: &[_]| {
        let placed = Message::placed(&fragment, &origin, receipts.to_vec(), Vec::new()).unwrap();
        check(schedule, &key(rig.me).public(), vec![(key(origin.aggregator).public(), placed)])[0].is_ok()
    };
    let mut receipts = Vec::from_iter(signers.into_iter().map(sign));
    assert!(passes(&receipts) && !passes(&receipts[1..]));
    receipts[0].1 = receipts[1].1;
    assert!(!passes(&receipts));
}

#[test]
fn a_witness_cannot_answer_for_a_transaction_with_the_receipts_of_another() {
    let mut rig = Rig::voting();
    appeals::save(&mut rig, &[]);
    let (all, witness) = (rig.transactions(2, 10), rig.base.ctx.duty(SLOT).unwrap().witnesses[1]);
    rig.saving.outbox.push(&rig.base.ctx.saving, CLIENT, None, all[0].clone());
    rig.saving.outbox.forward(&mut rig.base.ctx.saving, Some(SLOT), None, false);
    let origin = Origin { gateway: rig.me, first: 0, count: 1, taken: 1, aggregator: witness };
    for (saved, is_answered) in [(&all[1..], false), (&all[..1], true)] {
        let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, saved);
        let mut placed = Message::placed(&fragment, &origin, receipts.signatures.clone(), Vec::new()).unwrap();
        let Message::Placed { ids, .. } = &mut placed else { panic!() };
        *ids = vec![all[0].id()];
        rig.saving.outbox.placed(&mut rig.base.ctx.saving, &placed, false);
        assert_eq!(rig.saving.outbox.placed_at(&all[0].id()).is_some(), is_answered);
    }
}

#[test]
fn a_bad_signature_spoils_no_other_batch_of_its_pool() {
    let rig = Rig::voting();
    let all = rig.transactions(2, 10);
    let mut forged = all[1].bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    let forged = Transaction::parse(forged.into()).unwrap();
    let message = pool(vec![tagged(&rig, 1, 0, 0, &forged), tagged(&rig, 2, 0, 0, &all[0])]);
    let checked = check(&rig.base.ctx.schedule, &key(rig.me).public(), vec![(key(3).public(), message)]);
    let Ok(Message::Pool { batches, .. }) = checked[0].as_ref().map(|checked| checked.message()) else { panic!() };
    assert_eq!(Vec::from_iter(batches.iter().map(|batch| batch.origin)), [2]);
}

#[test]
fn a_witness_fills_from_whoever_has_the_true_copy() {
    let mut rig = Rig::voting();
    let (all, witnesses) = (rig.transactions(3, 10), rig.base.ctx.duty(SLOT).unwrap().witnesses);
    let (liar, hub) = (witnesses[1], witnesses[2]);
    let (fragment, compact) = compacted(&rig, &all[..2]);
    rig.hear(SOURCE, copy(0, &all[0]));
    rig.hear(hub, pool(vec![tagged(&rig, SOURCE, 0, 1, &all[1])]));
    let false_ones = [0, 1].map(|offset| tagged(&rig, SOURCE, 0, offset, &all[2]));
    rig.hear(liar, pool(false_ones.iter().cycle().take(5_000).cloned().collect()));
    rig.hear(rig.leader, Message::Compact(compact));
    assert_eq!(filled(&mut rig), [fragment.id()]);
}

#[test]
fn a_hub_whose_copies_hold_saving_up_is_inlined_for_longer_each_time() {
    let mut rig = Rig::voting();
    let (fragment, compact) = compacted(&rig, &rig.transactions(2, 10));
    let (duty, hub, mut leader) = (rig.base.ctx.duty(SLOT).unwrap(), SOURCE + 1, rig.lead(SLOT));
    let mut inlined_ms = |lacking: usize| {
        let ctx = &mut rig.base.ctx;
        leader.compactor.send(&mut ctx.saving, &duty, &fragment, compact.shares.clone(), vec![Some(hub); 2]);
        for witness in &duty.witnesses[..lacking] {
            leader.compactor.lacking(&mut ctx.saving, &duty, *witness, fragment.id().position, &[0, 1]);
        }
        assert!(leader.compactor.relies_on(ctx.now, SOURCE));
        let ms = (0..).find(|ms| leader.compactor.relies_on(ctx.now + *ms * MS, hub)).unwrap();
        ctx.now += ms * MS;
        ms
    };
    let spare = duty.rule.spare();
    assert_eq!([spare, spare + 1, spare + 1, spare + 1].map(&mut inlined_ms), [0, 125, 500, 2_000]);
}

/// Hands a hub `count` batches of about 30 kB from `origin` at once.
fn hand_large(rig: &mut Rig, origin: GatewayId, count: u64) {
    let batch = tagged(rig, origin, 0, 0, &rig.transactions(1, 30_000)[0]);
    for from in 0..count {
        let batch = PooledBatch { from, to: from + 1, ..batch.clone() };
        rig.hear(origin, Message::ToHub { slot: SLOT, batch, spare_for: None });
    }
}

#[test]
fn a_gateway_that_floods_its_hub_gets_only_its_share_and_crowds_nobody_out() {
    let mut rig = gateway(duty().witnesses[0], |_, said| said);
    let [flooder, honest] = [0, 1].map(|place| members().nth(place).unwrap());
    let mut passed = Vec::new();
    for _ in 0..100 {
        hand_large(&mut rig, flooder, 20);
        passed.extend(pooled(&mut rig, 10 * MS));
    }
    assert!((20..=30).contains(&passed.len()), "{} batches in a second", passed.len());
    hand_large(&mut rig, flooder, 20);
    hand_large(&mut rig, honest, 1);
    assert!(pooled(&mut rig, 10 * MS).contains(&honest));
}

#[test]
fn a_backlog_leaves_in_pools_whose_copies_the_line_affords() {
    let mut rig = gateway(duty().witnesses[0], |_, said| said);
    rig.base.ctx.saving.uplink.log_bytes_per_s = 8_000_000;
    let me = rig.me;
    hand_large(&mut rig, me, 6);
    rig.poll();
    let pools = Vec::from_iter(rig.sent().filter(|sent| matches!(sent, Message::Pool { .. })));
    assert!(!pools.is_empty() && pools.iter().all(|pool| matches!(pool, Message::Pool { copied: true, .. })));
}

#[test]
fn a_witness_pools_all_of_its_own_backlog() {
    let mut rig = gateway(duty().witnesses[0], |_, said| said);
    let me = rig.me;
    hand_large(&mut rig, me, 30);
    assert_eq!(pooled(&mut rig, Span::ZERO), [me; 30]);
}
