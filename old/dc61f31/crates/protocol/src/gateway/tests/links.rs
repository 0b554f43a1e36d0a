//! What goes around the leader's link, and who carries it.

use super::*;

/// Sixteen gateways, so that some have no duty.
fn apart() -> Rig {
    Rig::among(16).into_voting()
}

/// Each message that was sent, with its receivers.
fn sends(rig: &mut Rig) -> Vec<(Vec<GatewayId>, Message)> {
    let (outputs, schedule) = (std::mem::take(rig.base.ctx.outputs()), &rig.base.ctx.schedule);
    let ids = |keys: Vec<PublicKey>| keys.iter().filter_map(|key| schedule.id_of(key)).collect();
    let send = |output| if let Output::Send { to, message, .. } = output { Some((ids(to), message)) } else { None };
    outputs.into_iter().filter_map(send).collect()
}

/// An outline by the leader of `slot` that names one piece of `gateway`'s.
fn outline(rig: &Rig, slot: Slot, gateway: GatewayId, piece: &Transaction) -> (GatewayId, Message) {
    let (schedule, opening) = (&rig.base.ctx.schedule, rig.saved(&rig.base.chain.held().header, &[]).0);
    let leader = schedule.duty(slot).unwrap().leader;
    let parent = Header { slot, ..opening.header().header };
    let fragment = Fragment::sign(schedule.chain(), &key(leader), &parent, None, [piece].into_iter().collect(), false);
    let outline = Outline::new(
        &fragment,
        vec![Share { gateway, collector: 0, count: 1, taken: 1, copied: 1, checksum: [0; 2], skipped: vec![] }],
    );
    (leader, Message::Outline(Arc::new(outline)))
}

#[test]
fn all_pieces_go_around_the_leader() {
    for (n, (payload, expected)) in [(1_000, [true, true]), (10, [true, true])].into_iter().enumerate() {
        let mut rig = apart();
        let duty = rig.base.ctx.duty(Slot(1)).unwrap();
        let bystander = (0..16).find(|id| !duty.involves(*id)).unwrap();
        for (me, copied) in [bystander, rig.me, rig.leader].into_iter().zip(expected.into_iter().chain([false])) {
            rig.base.ctx.me = Some(me);
            let mut outbox = Outbox::new(0);
            outbox.push(&rig.base.ctx, CLIENT, None, rig.transactions(1, payload).remove(0));
            outbox.forward(&mut rig.base.ctx, Some(Slot(1)), None, false);
            let looped = rig.base.ctx.loopback.drain(..).count();
            let receivers: usize = sends(&mut rig).iter().map(|(to, _)| to.len()).sum();
            assert_eq!(receivers + looped, if copied { 11 } else { 1 }, "case {n} at gateway {me}");
        }
    }
}

/// Through the new leader, ten copies of a takeover's backlog would overflow its link.
#[test]
fn the_next_witnesses_get_copies_once_the_running_leader_is_leaving() {
    for leaving in [false, true] {
        let mut rig = apart();
        let next = Slot(2).until(Slot(100)).find(|slot| !rig.base.ctx.leads(*slot)).unwrap();
        rig.gateway.outbox.push(&rig.base.ctx, CLIENT, None, rig.transactions(1, 1_000).remove(0));
        rig.gateway.outbox.forward(&mut rig.base.ctx, Some(Slot(1)), Some(next), leaving);
        let to_itself: Vec<Message> = rig.base.ctx.loopback.drain(..).collect();
        let sent = sends(&mut rig).into_iter().chain(to_itself.into_iter().map(|message| (vec![rig.me], message)));
        let mut receivers = [0, 0];
        for (to, message) in sent {
            let Message::Forward { slot, copied, .. } = message else { panic!("{message:?}") };
            assert_eq!(copied, slot == Slot(1) || leaving);
            receivers[usize::from(slot == next)] += to.len();
        }
        assert_eq!(receivers, [11, if leaving { 11 } else { 1 }]);
    }
}

#[test]
fn live_witnesses_pass_a_last_fragment_to_each_of_the_next_once() {
    for (dead, left_ms) in [(0, 120), (2, 120), (0, 121)] {
        let mut rig = apart();
        let (duty, next) = (rig.base.ctx.duty(Slot(1)).unwrap(), rig.base.ctx.duty(Slot(2)).unwrap());
        let (fragment, _) = rig.saved(&rig.base.chain.held().header, &[]);
        rig.base.chain.insert(&mut rig.base.ctx, fragment.clone(), false);
        rig.base.ctx.unix_ms = rig.base.ctx.schedule.genesis().slot_start_ms(Slot(2)) - left_ms;
        let alive = &duty.witnesses[dead..];
        alive.iter().for_each(|id| rig.hear(*id, Message::Presence(Presence { serial: 1, ..Presence::default() })));
        let mut reached = Vec::new();
        for me in alive {
            rig.base.ctx.me = Some(*me);
            witness::pass_on(&mut rig.base, &rig.gateway.roster, &fragment.id(), Slot(2));
            let to: Vec<GatewayId> = sends(&mut rig).into_iter().flat_map(|(to, _)| to).collect();
            assert!(to.len() <= 2);
            reached.extend(to);
        }
        let mut lacking: Vec<_> = next.witnesses.into_iter().filter(|id| !duty.involves(*id)).collect();
        assert!(!lacking.is_empty());
        lacking.retain(|_| left_ms <= 120);
        lacking.sort_unstable();
        reached.sort_unstable();
        assert_eq!(reached, lacking);
    }
}

#[test]
fn a_past_leader_cannot_crowd_out_the_running_one() {
    let mut rig = Rig::voting();
    let piece = rig.transactions(1, 0).remove(0);
    let mut sequence = 0;
    let mut expect = |running, slot| {
        let (_, Message::Outline(mut outline)) = outline(&rig, slot, 0, &piece) else { unreachable!() };
        sequence += 1;
        Arc::make_mut(&mut outline).header.header.sequence = sequence;
        rig.gateway.rounds.follow(&rig.base.ctx, running);
        rig.gateway.rounds.get_mut(slot).unwrap().copies.expect(&rig.base.ctx, outline);
    };
    // It fills the queue while its slot runs, and goes on afterwards.
    (0..64).for_each(|_| expect(Slot(1), Slot(1)));
    (0..10).for_each(|_| expect(Slot(2), Slot(2)));
    (0..200).for_each(|_| expect(Slot(2), Slot(1)));
    rig.base.ctx.now += 20 * MS;
    rig.base.ctx.me = Some(99);
    rig.gateway.fill_outlines(&mut rig.base);
    let running = |sent: &Message| matches!(sent, Message::Lacking { position, .. } if position.slot == Slot(2));
    assert_eq!(rig.sent().filter(running).count(), 10);
}

#[test]
fn another_leader_cannot_use_up_the_running_one_s_pieces() {
    let mut rig = Rig::voting();
    let (piece, later) = (
        rig.transactions(1, 0).remove(0),
        Slot(2).until(Slot(100)).find(|slot| rig.base.ctx.witnesses(*slot)).unwrap(),
    );
    rig.gateway.rounds.begin(&rig.base.ctx, later);
    rig.hear(3, copies::copy(0, &piece));
    for (slot, filled) in [(later, 0), (Slot(1), 1)] {
        let (leader, message) = outline(&rig, slot, 3, &piece);
        rig.hear(leader, message);
        assert_eq!(rig.gateway.fill_outlines(&mut rig.base).len(), filled);
    }
}
