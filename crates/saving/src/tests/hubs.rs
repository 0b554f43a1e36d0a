//! Pools, and hubs that are slow or lie.

use tidewater_messages::{PooledBatch, check};

use super::{
    copies::{SOURCE, compacted, copy, entries, filled},
    *,
};
use crate::route::{Route, Way};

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

fn hub_of(rig: &mut Rig) -> Option<GatewayId> {
    match rig.saving.outbox.route.choose(&rig.base.ctx.saving, SLOT, 1_000) {
        Way::Pooled { hub } => Some(hub),
        _ => None,
    }
}

/// An even gateway that is off duty, and no hub.
fn member() -> Rig {
    let is_member = |rig: &mut Rig| !rig.base.ctx.duty(SLOT).unwrap().involves(rig.me) && hub_of(rig) != Some(rig.me);
    let mut rigs = (0..GATEWAYS).step_by(2).map(|me| gateway(me, |_, said| said));
    rigs.find_map(|mut rig| is_member(&mut rig).then_some(rig)).unwrap()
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
fn neighbours_agree_on_a_hub_that_is_near_off_duty_and_steady() {
    let hubs_with = |more: &dyn Fn(GatewayId, Presence) -> Presence| {
        let hubs = (0..GATEWAYS).step_by(2).map(|me| hub_of(&mut gateway(me, more)).unwrap());
        Vec::from_iter(std::collections::BTreeSet::from_iter(hubs))
    };
    let [hub] = hubs_with(&|_, said| said)[..] else { panic!("they disagree") };
    assert!(hub % 2 == 0 && !member().base.ctx.duty(SLOT).unwrap().involves(hub));
    let flaws: [fn(Presence) -> Presence; 4] = [
        |said| Presence { lateness_us: 2_000, ..said },
        |said| Presence { declines: true, ..said },
        |said| Presence { line_bytes_per_s: 10_000_000, ..said },
        |said| Presence { forwarded_bytes_per_s: 1_000_000, ..said },
    ];
    for flaw in flaws {
        let hubs = hubs_with(&|id, said| if id == hub { flaw(said) } else { said });
        assert!(!hubs.contains(&hub), "{hubs:?}");
    }
    // Each hub is planned for 2 MB/s.
    assert_eq!(hubs_with(&|_, said| Presence { forwarded_bytes_per_s: 300_000, ..said }).len(), 3);
}

#[test]
fn a_heavy_gateway_takes_all_hubs_in_turn() {
    let mut rig = gateway(member().me, |_, said| Presence { forwarded_bytes_per_s: 300_000, ..said });
    assert_eq!(hub_of(&mut rig), hub_of(&mut rig));
    rig.saving.outbox.route.note(rig.base.ctx.now, 2_000_000);
    let [first, second, third, fourth] = [(); 4].map(|()| hub_of(&mut rig).unwrap());
    assert!(first != second && second != third && third != first && fourth == first);
}

#[test]
fn a_gateway_with_few_neighbours_copies_its_own_batches_and_the_leader_gets_them_last() {
    let mut rig = member();
    rig.base.ctx.saving.follow_round_trips((0..GATEWAYS).map(|id| (id, if id < 6 { MS } else { 12 * MS })).collect());
    rig.saving.outbox.route.plan(&mut rig.base.ctx.saving, &rig.peers, SLOT);
    let sent = forward(&mut rig, Span::ZERO, 0..1);
    assert!(sent.iter().all(|(_, sent)| matches!(sent, Message::Forward { copied: true, .. })));
    assert_eq!((sent[0].0.len(), &sent[1].0[..]), (10, &[rig.leader][..]));
}

#[test]
fn gateways_copy_their_own_batches_under_a_heavy_load_or_once_their_hub_is_full() {
    let mut rig = member();
    rig.base.ctx.saving.uplink.log_bytes_per_s = 8_000_000;
    rig.saving.outbox.route.plan(&mut rig.base.ctx.saving, &rig.peers, SLOT);
    assert_eq!(hub_of(&mut rig), None);
    assert_eq!(hub_of(&mut gateway(rig.me, |_, said| Presence { forwarded_bytes_per_s: 400_000, ..said })), None);

    let mut rig = member();
    let hub = hub_of(&mut rig).unwrap();
    forward(&mut rig, Span::ZERO, 0..1);
    for (from, expected) in [(rig.leader, Some(hub)), (hub, None)] {
        rig.hear(from, Message::Pooled { slot: SLOT, to: 1, is_full: true });
        assert_eq!(hub_of(&mut rig), expected);
    }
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
fn a_late_hub_costs_one_short_wait_and_is_used_again_once_it_confirms() {
    let mut rig = member();
    let (hub, began) = (hub_of(&mut rig).unwrap(), rig.base.ctx.now);
    assert!(matches!(&forward(&mut rig, Span::ZERO, 0..1)[..], [(to, Message::ToHub { .. })] if *to == [hub]));
    let wait = rig.saving.deadline().since(began);
    assert_eq!(wait, 7 * MS);
    let again = forward(&mut rig, wait, 0..0);
    assert!(
        matches!(&again[..], [(to, Message::Forward { from: 0, to: 1, copied: false, .. })] if *to == [rig.leader])
    );

    let second = hub_of(&mut rig).unwrap();
    assert_ne!(second, hub);
    rig.hear(second, Message::Pooled { slot: SLOT, to: 1, is_full: false });
    assert_eq!(hub_of(&mut rig), Some(second));
    rig.hear(hub, Message::Pooled { slot: SLOT, to: 1, is_full: false });
    assert_eq!(hub_of(&mut rig), Some(hub));
}

#[test]
fn a_hub_that_confirms_what_it_drops_is_left_once_the_leader_shows_the_gap() {
    let mut rig = member();
    let hub = hub_of(&mut rig).unwrap();
    forward(&mut rig, Span::ZERO, 0..1);
    rig.hear(hub, Message::Pooled { slot: SLOT, to: 1, is_full: false });
    assert!(forward(&mut rig, 20 * MS, 0..0).is_empty());
    assert!(matches!(&forward(&mut rig, 40 * MS, 0..0)[..], [(_, Message::Forward { from: 1, to: 1, .. })]));
    assert_eq!(hub_of(&mut rig), Some(hub), "the leader may only be slow");
    rig.hear(rig.leader, Message::Gap { slot: SLOT, from: 0, to: 1 });
    assert!(matches!(&sends(&mut rig)[..], [(_, Message::Forward { from: 0, to: 1, .. })]));
    assert_eq!(hub_of(&mut rig), None);
}

#[test]
fn a_stream_that_moves_but_trails_leaves_its_hub_only_if_the_leader_lacks_an_old_batch() {
    let mut rig = member();
    let (hub, header) = (hub_of(&mut rig).unwrap(), Header { slot: SLOT, ..rig.base.chain.held().header.header });
    // It sends a batch every 5 ms, and the leader takes one every 20.
    let mut asked = Vec::new();
    for n in 0..50 {
        for (_, sent) in forward(&mut rig, 5 * MS, n..n + 1) {
            match sent {
                Message::ToHub { batch, .. } => {
                    rig.hear(hub, Message::Pooled { slot: SLOT, to: batch.to, is_full: false })
                }
                Message::Forward { from, to, .. } => asked.push((from, to)),
                _ => {}
            }
        }
        rig.saving.outbox.taken(&rig.base.ctx.saving, &header, n as u64 / 4);
    }
    let [(overdue @ 20..30, end)] = asked[..] else { panic!("{asked:?}") };
    assert_eq!(overdue, end);
    rig.hear(rig.leader, Message::Gap { slot: SLOT, from: overdue, to: 50 });
    assert!(sends(&mut rig).is_empty() && hub_of(&mut rig) == Some(hub), "the leader is only slow");
    rig.hear(rig.leader, Message::Gap { slot: SLOT, from: 15, to: overdue });
    assert!(matches!(&sends(&mut rig)[..], [(_, Message::Forward { from: 15, to: 50, .. })]));
    assert_eq!(hub_of(&mut rig), None);
}

#[test]
fn a_hub_pools_its_neighbours_own_batches_and_copies_them_up_to_its_capacity() {
    let mut rig = member();
    let [flooder, light] = [2, 4].map(|step| (rig.me + step) % GATEWAYS);
    let (far, transaction) = (rig.me + 1, &rig.transactions(1, 10_000)[0]);
    let mut hand = |from, origin, offset| {
        let batch = tagged(&rig, origin, 0, offset, transaction);
        rig.hear(from, Message::ToHub { slot: SLOT, batch });
    };
    hand(flooder, light, 1);
    hand(far, far, 0);
    hand(light, light, 0);
    (0..5).for_each(|offset| hand(flooder, flooder, offset));
    rig.poll();
    let sent = sends(&mut rig);
    let Message::Pool { batches, copied: true, .. } = &sent[0].1 else { panic!("no pool is copied") };
    let origins = Vec::from_iter(batches.iter().map(|batch| batch.origin));
    assert_eq!(origins, [&[light][..], &[flooder; 5]].concat());
    assert_eq!((sent[0].0.len(), &sent[1].0[..]), (10, &[rig.leader][..]));
    assert_eq!(Vec::from_iter(sent[2..].iter().map(|(to, _)| to[0])), origins);

    for offset in 5..10 {
        let batch = tagged(&rig, flooder, 0, offset, transaction);
        rig.hear(flooder, Message::ToHub { slot: SLOT, batch });
    }
    rig.base.ctx.now = rig.saving.deadline();
    rig.poll();
    assert!(matches!(&sends(&mut rig)[0], (to, Message::Pool { copied: false, .. }) if *to == [rig.leader]));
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
    let (all, [liar, hub]) = (rig.transactions(3, 10), [SOURCE + 1, SOURCE + 2]);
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
