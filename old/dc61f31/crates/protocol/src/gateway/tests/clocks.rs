//! Wrong clocks cost little, and only while they are wrong.

use super::{
    clock::{Clock, Reading},
    *,
};

/// Runs ten gateways' clocks for `seconds`, six of them off by `error_ms`. Gives the chain's furthest error at the end.
fn chain_error_after(rig: &mut Rig, clocks: &mut [Clock; 10], seconds: u64, error_ms: u64) -> u64 {
    let ctx = &mut rig.base.ctx;
    for _ in 0..seconds {
        ctx.set_time(Now { at: ctx.now + 1_000 * MS, unix_ms: ctx.unix_ms + 1_000 });
        let wall_ms = |id: usize| ctx.unix_ms + if id < 6 { error_ms } else { 0 };
        let readings = Vec::from_iter((0..10).map(|id| Reading::new(ctx, wall_ms(id), clocks[id].unix_ms(ctx))));
        let running = ctx.schedule.genesis().slot_at(clocks[9].unix_ms(ctx));
        clocks.iter_mut().for_each(|clock| clock.set(ctx, &readings, running));
    }
    clocks.iter().map(|clock| clock.unix_ms(ctx).abs_diff(ctx.unix_ms)).max().unwrap()
}

#[test]
fn the_chain_follows_a_majority_of_clocks_only_through_a_small_or_lasting_change() {
    let (mut rig, mut clocks) = (Rig::voting(), Default::default());
    for (seconds, error_ms, expected_ms) in
        [(3, 0, 0), (25, 120_000, 0), (1, 0, 0), (25, 120_000, 0), (1, 900, 900), (32, 120_000, 120_000), (32, 0, 0)]
    {
        assert_eq!(chain_error_after(&mut rig, &mut clocks, seconds, error_ms), expected_ms);
    }
}

/// The chain's lead over the ledger's time after each second, in which all wall clocks are that many seconds ahead of it.
fn leads_beside_the_ledger(errors_s: impl Iterator<Item = u64>) -> Vec<u64> {
    let (mut rig, mut clock, mut running) = (Rig::voting(), Clock::default(), Slot(0));
    let ctx = &mut rig.base.ctx;
    let second = |error_s: u64| {
        let true_ms = ctx.now.ms() + 1_000;
        ctx.set_time(Now { at: Moment::from_ms(true_ms), unix_ms: true_ms + 1_000 * error_s });
        ctx.ledger = (crate::LedgerWord { unix_ms: Some(true_ms), ..Default::default() }, ctx.now);
        let (genesis, last) = (ctx.schedule.genesis().clone(), ctx.schedule.epochs().last().unwrap().clone());
        if last.end_slot < genesis.slot_at(true_ms) + genesis.lookahead_slots {
            let (number, first_slot, end_slot) = (last.number + 1, last.end_slot, last.end_slot + 32);
            ctx.schedule.insert(tidewater_rules::Epoch { number, first_slot, end_slot, ..last });
        }
        clock.set(ctx, &[Reading::new(ctx, ctx.unix_ms, clock.unix_ms(ctx)); 5], running);
        running = running.max(genesis.slot_at(clock.unix_ms(ctx)));
        (clock.unix_ms(ctx) - true_ms) / 1_000
    };
    errors_s.map(second).collect()
}

/// A time that fell back would make the running slot last until it had caught up.
#[test]
fn the_chains_time_never_falls_back_while_the_clocks_get_ahead_of_the_ledgers_by_steps_or_drift() {
    let steps = |errors_s: &[u64]| Vec::from_iter(errors_s.iter().flat_map(|error_s| [*error_s; 40]));
    for (errors_s, last_lead_s) in [
        (steps(&[0, 250, 86_400]), 0),
        (steps(&[0, 100, 210]), 100),
        (steps(&[0, 40, 290, 86_400]), 50),
        (steps(&[0, 140, 200, 260, 320, 380]), 150),
        (Vec::from_iter(0..400), 150),
    ] {
        let leads = leads_beside_the_ledger(errors_s.into_iter());
        assert!(leads.is_sorted() && leads.last() == Some(&last_lead_s), "{leads:?}");
    }
}

/// It may fall back as far as a slot may start early. A lead that it gained would make one slot that long once the clocks are right.
#[test]
fn clocks_that_are_overruled_leave_the_chain_about_the_lead_that_it_has() {
    for (lead_s, error_s) in (0..=150).flat_map(|lead_s| [(lead_s, 155), (lead_s, 86_400)]) {
        let leads = leads_beside_the_ledger([[0; 40], [lead_s; 40], [error_s; 40], [error_s; 40]].concat().into_iter());
        let kept = lead_s.saturating_sub(36)..=(lead_s + 16).min(150);
        assert!(leads[80..].iter().all(|lead| kept.contains(lead)) && leads[120] == leads[159], "{leads:?}");
    }
}

#[test]
fn a_long_lookahead_gives_wrong_clocks_no_more_lead() {
    let (mut rig, mut clock) = (Rig::voting(), Clock::default());
    let ctx = &mut rig.base.ctx;
    ctx.schedule = Schedule::new(Genesis { lookahead_slots: 1_800, ..ctx.schedule.genesis().clone() });
    for true_ms in (2_000..60_000).step_by(1_000) {
        ctx.set_time(Now { at: Moment::from_ms(true_ms), unix_ms: true_ms + 1_200_000 });
        ctx.ledger = (crate::LedgerWord { unix_ms: Some(true_ms), ..Default::default() }, ctx.now);
        let running = ctx.schedule.genesis().slot_at(true_ms);
        clock.set(ctx, &[Reading::new(ctx, ctx.unix_ms, true_ms); 5], running);
        assert_eq!(clock.unix_ms(ctx), true_ms);
    }
}

/// Slot 63 is due by fast clocks, which then go back by 60 slots.
#[test]
fn a_head_start_leaves_out_the_slots_that_takeovers_had_gained_on_the_fast_clocks() {
    let rig = Rig::voting();
    let (ctx, roster) = (&rig.base.ctx, &rig.gateway.roster);
    for (running, dues, expected) in
        [(63, [63, 3], 60), (79, [63, 3], 60), (50, [63, 3], 47), (66, [3, 3], 63), (70, [64, 63], 0)]
    {
        let (mut head_start, epoch) = (ahead::HeadStart::default(), ctx.schedule.epoch(Slot(0)).unwrap());
        dues.into_iter().for_each(|due| head_start.update(ctx, roster, epoch, Slot(running), Slot(due)));
        assert_eq!(head_start.slots, expected, "in slot {running}");
    }
}

#[test]
fn a_gateway_that_starts_while_most_clocks_are_wrong_takes_the_chains_time() {
    let (mut rig, mut clocks) = (Rig::voting(), <[Clock; 10]>::default());
    chain_error_after(&mut rig, &mut clocks, 3, 0);
    chain_error_after(&mut rig, &mut clocks, 3, 120_000);
    clocks[0] = Clock::default();
    assert_eq!(chain_error_after(&mut rig, &mut clocks, 1, 120_000), 0);
}

#[test]
fn gateways_that_all_started_on_wrong_clocks_follow_the_right_time_at_once() {
    let (mut rig, mut clock) = (Rig::voting(), Clock::default());
    let ctx = &mut rig.base.ctx;
    for wall_ms in [3_600_000, 1_000] {
        ctx.unix_ms = wall_ms;
        clock.set(ctx, &[Reading::new(ctx, wall_ms, 3_600_000); 5], Slot(0));
        assert_eq!(clock.unix_ms(ctx), wall_ms);
    }
}

#[test]
fn a_gateway_that_starts_among_wrong_clocks_keeps_its_own_until_the_log_agrees_with_them() {
    let (rig, mut clock) = (Rig::voting(), Clock::default());
    let ctx = &rig.base.ctx;
    let others = [Reading::new(ctx, 3_600_000, 3_600_000); 5];
    for (running, expected_ms) in [(0, 1_000), (1_800, 3_600_000)] {
        clock.set(ctx, &others, Slot(running));
        assert_eq!(clock.unix_ms(ctx), expected_ms);
    }
}

/// Its own reading is a presence behind. Swinging with it would change its wish at each presence, and so never end.
#[test]
fn a_gateway_keeps_the_chains_time_when_half_of_the_others_started_on_wrong_clocks() {
    let (rig, mut clock) = (Rig::voting(), Clock::default());
    let ctx = &rig.base.ctx;
    let [right, wrong] = [1_000, 3_600_000].map(|chain_ms| Reading::new(ctx, 3_600_000, chain_ms));
    for own in [right, wrong, right, wrong] {
        clock.set(ctx, &[right, right, own, wrong, wrong], Slot(0));
        assert_eq!(clock.unix_ms(ctx), 1_000);
    }
}

/// Clocks that were wrong for long have taken the chain to slot 70, and the next leader is down.
#[test]
fn a_chain_that_is_far_ahead_of_the_clock_still_gets_past_a_failure() {
    let mut rig = Rig::among(24).into_voting();
    let (ctx, genesis) = (&rig.base.ctx, rig.base.chain.held().header.header);
    let opening = Some((Slot(70), Opening::new(Vec::new(), Basis::Closing(genesis))));
    let first = Fragment::sign(ctx.schedule.chain(), &key(0), &genesis, opening, Default::default(), false);
    let receipts = Certificate { kind: VoteKind::Receipt, header: *first.header(), signatures: Vec::new() };
    let down = ctx.leader(Slot(71)).unwrap();
    rig.base.chain.insert(&mut rig.base.ctx, Arc::new(first), false);
    rig.base.chain.certify(&mut rig.base.ctx, Arc::new(receipts));
    assert!(rig.wish_after(3_000..5_000, |id| (id != down).then_some(Slot(0))) > Slot(71));
}

/// Its peers spoke at 2 s, as it was paused, and it reads that at 37 s.
#[test]
fn what_has_waited_through_a_pause_shows_neither_the_time_nor_a_live_peer() {
    let mut rig = Rig::voting();
    let at = |unix_ms| Now { at: Moment::from_ms(unix_ms), unix_ms };
    for (said_ms, read_ms, alive) in [(1_000, 1_000, 8), (2_000, 37_000, 0), (37_000, 37_010, 8)] {
        rig.base.ctx.set_time(at(read_ms));
        let said = Presence { serial: said_ms, unix_ms: said_ms, chain_ms: said_ms, ..Presence::default() };
        (0..8).for_each(|peer| rig.hear(peer, Message::Presence(said)));
        rig.gateway.roster.set_clock(&rig.base.ctx, Slot(1));
        assert!(rig.gateway.clock_ms(&rig.base.ctx).abs_diff(read_ms) <= 10);
        assert_eq!(rig.gateway.alive(rig.base.ctx.now).len(), alive);
    }
}

/// Slow links have put its peers' chain times 400 ms behind their wall clocks.
#[test]
fn a_gateway_that_wakes_among_lagging_peers_does_not_get_ahead_of_every_clock() {
    let mut rig = Rig::voting();
    for unix_ms in (5_000..7_000).step_by(100) {
        rig.base.ctx.set_time(Now { at: Moment::from_ms(unix_ms), unix_ms });
        let said = Presence { serial: unix_ms, unix_ms, chain_ms: unix_ms - 400, ..Presence::default() };
        (0..8).for_each(|peer| rig.hear(peer, Message::Presence(said)));
        rig.gateway.roster.set_clock(&rig.base.ctx, Slot(1));
        assert_eq!(rig.gateway.clock_ms(&rig.base.ctx), unix_ms);
    }
}

#[test]
fn a_leap_over_weeks_reports_only_the_last_turns_as_lost() {
    let (mut rig, landing) = (Rig::voting(), Slot(1_000_000));
    let Base { ctx, chain, .. } = &mut rig.base;
    let first = ctx.schedule.epoch(Slot(0)).unwrap().clone();
    ctx.schedule.insert(tidewater_rules::Epoch {
        number: 1,
        first_slot: first.end_slot,
        end_slot: landing + 99,
        ..first
    });
    let mut receipts = Certificate { kind: VoteKind::Receipt, ..Certificate::genesis(ctx.schedule.chain()) };
    receipts.header.header.slot = landing;
    chain.certify(ctx, Arc::new(receipts));
    rig.gateway.poll(&mut rig.base);
    let lost = rig.base.ctx.outputs().iter().filter(|output| matches!(output, Output::Event(Event::LostTurn { .. })));
    assert_eq!(lost.count(), 64 / 8);
}

/// Slot 9 has started early, and one of eight has restarted in it.
#[test]
fn an_early_slot_is_ended_for_one_restarted_gateway_if_the_others_that_are_up_are_no_quorum() {
    for (up, is_ended) in [(7, false), (6, true)] {
        let mut rig = Rig::voting();
        for id in 0..up {
            rig.hear(
                id,
                Message::Presence(Presence { arms_from: Slot(if id == 0 { 10 } else { 1 }), ..Presence::default() }),
            );
        }
        assert_eq!(ahead::is_sat_out(&rig.base.ctx, &rig.gateway.roster, Slot(9), Span::ZERO), is_ended);
    }
}

/// Its clock shows slot 0 in slot 100. Five peers answer, so the highest of their wishes is its horizon.
#[test]
fn a_restarted_gateway_with_a_slow_clock_takes_a_horizon_that_the_peers_clocks_allow() {
    for (peers_with_the_time, running, highest, is_taken) in [
        (2, 1, 103, false),
        (3, 1, 103, true),
        (3, 100, 103, true),
        (3, 100, 118, false),
        // A log that is so far ahead shows by itself that clocks are or were wrong. Failed leaders alone show nothing.
        (2, 100, 118, true),
        (2, 100, 119, false),
        (2, 16, 18, false),
    ] {
        let mut rig = Rig::rejoining();
        let (me, mut rejoin) = (rig.me, Rejoin::new(&rig.base.ctx, 7));
        for (place, peer) in (0..8).filter(|id| *id != me).take(5).enumerate() {
            rejoin.answer(peer, 7, Slot(if place == 0 { highest } else { running + 1 }), Slot(0));
            let chain_ms = if place < peers_with_the_time { 200_000 } else { 0 };
            rig.hear(peer, Message::Presence(Presence { chain_ms, ..Presence::default() }));
        }
        rejoin.poll(&mut rig.base.ctx, &rig.gateway.roster, Slot(running));
        rig.base.ctx.now += 300 * MS;
        let horizon = rejoin.poll(&mut rig.base.ctx, &rig.gateway.roster, Slot(running));
        assert_eq!(horizon, is_taken.then_some(Slot(highest)), "{peers_with_the_time} clocks in slot {running}");
    }
}

/// Its seal would not count for the slot, so the takeover would wait for a sign-off. The clean handoff needs no seals.
#[test]
fn a_slot_is_not_ended_for_a_gateway_without_whose_record_no_takeover_can_pass_it() {
    for running in [Slot(9), Slot(90)] {
        let mut rig = Rig::voting();
        for id in 0..6 {
            let from = if id == 0 { running + 1 } else { Slot(1) };
            rig.hear(id, Message::Presence(Presence { arms_from: from, covers_from: from, ..Presence::default() }));
        }
        assert!(!ahead::is_sat_out(&rig.base.ctx, &rig.gateway.roster, running, 7_000 * MS));
    }
}

/// Two of eight sit out the slots below 143, and a third is dead. No slot before that can be armed.
#[test]
fn fewer_than_three_gateways_show_a_lead_as_far_as_this_one_has_wished_itself() {
    let mut rig = Rig::voting();
    for id in 0..7 {
        let arms_from = Slot(if id < 2 { 143 } else { 0 });
        rig.hear(id, Message::Presence(Presence { serial: 1, arms_from, ..Presence::default() }));
    }
    let (ctx, roster) = (&rig.base.ctx, &rig.gateway.roster);
    for (own_wish, ordered_below, expected) in [(142, 0, 139), (100, 0, 97), (4, 0, 0), (142, 143, 0)] {
        let mut head_start = ahead::HeadStart::default();
        (head_start.own_wish, head_start.ordered_below) = (Slot(own_wish), Slot(ordered_below));
        head_start.update(ctx, roster, ctx.schedule.epoch(Slot(0)).unwrap(), Slot(3), Slot(3));
        assert_eq!(head_start.slots, expected, "{own_wish}, {ordered_below}");
    }
}

#[test]
fn gateways_show_a_lead_whether_or_not_they_have_a_record() {
    let mut rig = Rig::voting();
    for id in 0..3 {
        let (arms_from, covers_from) = (Slot(143), Slot(if id == 0 { 143 } else { 0 }));
        rig.hear(id, Message::Presence(Presence { serial: 1, arms_from, covers_from, ..Presence::default() }));
    }
    let (ctx, mut head_start) = (&rig.base.ctx, ahead::HeadStart::default());
    head_start.update(ctx, &rig.gateway.roster, ctx.schedule.epoch(Slot(0)).unwrap(), Slot(3), Slot(3));
    assert_eq!(head_start.slots, 139);
}
