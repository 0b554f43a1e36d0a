//! Who is taken for dead, and who is passed over.

use super::*;

/// The time at which slot 1 starts.
const START_MS: u64 = 2_000;

impl Rig {
    /// Among 24 gateways, at the start of slot 1.
    fn starting() -> Rig {
        let mut rig = Rig::stopped();
        rig.base.chain.progress_at = Moment::from_ms(START_MS);
        rig
    }

    /// Lets time pass in which the peers say what `peer` makes of their presence.
    /// Returns this gateway's events.
    fn live(
        &mut self,
        ms: std::ops::Range<u64>,
        peer: impl Fn(GatewayId, Presence) -> Presence,
        is_leader_heard: impl Fn(u64) -> bool,
    ) -> Vec<Event> {
        for unix_ms in ms.step_by(5) {
            self.base.ctx.set_time(Now { at: Moment::from_ms(unix_ms), unix_ms });
            let said = Presence { serial: unix_ms, unix_ms, chain_ms: unix_ms, ..Presence::default() };
            (0..24).for_each(|id| self.hear(id, Message::Presence(peer(id, said))));
            if is_leader_heard(unix_ms) {
                self.base.chain.progress_at = self.base.ctx.now;
                self.hear(self.leader, Message::Working { slot: Slot(1) });
            }
            self.gateway.poll(&mut self.base);
            self.base.ctx.synced(u64::MAX);
        }
        let event = |output| if let Output::Event(event) = output { Some(event) } else { None };
        self.base.ctx.outputs().drain(..).filter_map(event).collect()
    }

    fn wish_when_declined(&mut self, until_ms: u64, slots: &[u64]) -> Slot {
        let declining: Vec<_> = slots.iter().filter_map(|slot| self.base.ctx.leader(Slot(*slot))).collect();
        let from_ms = self.base.ctx.unix_ms.max(START_MS);
        self.live(from_ms..until_ms, |id, said| Presence { declines: declining.contains(&id), ..said }, |_| true);
        self.gateway.pacemaker.said().wish
    }
}

fn gives_up(events: &[Event]) -> bool {
    events.iter().any(|event| matches!(event, Event::GaveUp { .. }))
}

#[test]
fn the_patience_with_silence_follows_the_silences_that_the_leader_has_ended() {
    for (usual_gap_ms, gives_up_within_100_ms) in [(25, true), (100, false)] {
        let mut rig = Rig::starting();
        let is_heard = |ms: u64| ms.is_multiple_of(usual_gap_ms);
        rig.live(START_MS..2_205, |_, said| said, is_heard);
        assert!(!gives_up(&rig.live(2_205..2_805, |_, said| said, is_heard)));
        assert_eq!(gives_up(&rig.live(2_805..2_905, |_, said| said, |_| false)), gives_up_within_100_ms);
        assert_ne!(gives_up(&rig.live(2_905..3_000, |_, said| said, |_| false)), gives_up_within_100_ms);
    }
}

/// A presence whose serial does not grow counts as overtaken, and so as silence.
#[test]
fn a_gateway_is_cut_off_only_if_the_log_stops_and_no_quorum_speaks() {
    for (is_leader_heard, speakers, verdicts) in [(false, 13, 1), (false, 14, 0), (true, 0, 0)] {
        let mut rig = Rig::starting();
        rig.live(START_MS..2_200, |_, said| said, |_| true);
        rig.live(2_200..2_210, |_, said| Presence { serial: 0, ..said }, |_| true);
        let peer = |id, said| if id < speakers { said } else { Presence { serial: 0, ..said } };
        let events = rig.live(2_210..2_500, peer, |_| is_leader_heard);
        assert_eq!(events.iter().filter(|event| matches!(event, Event::CutOff)).count(), verdicts, "{speakers} speak");
        assert_eq!(rig.gateway.closed(&rig.base), (verdicts > 0).then_some(Refusal::Unavailable));
        rig.live(2_500..2_520, |_, said| said, |_| is_leader_heard);
        assert_eq!(rig.gateway.closed(&rig.base), None);
    }
}

#[test]
fn a_gateway_that_hears_the_chain_is_cut_off_while_no_peer_acknowledges_it() {
    let mut rig = Rig::starting();
    rig.live(START_MS..2_200, |_, said| said, |_| true);
    for (is_unheard, ms) in [(true, 2_200..2_400), (false, 2_400..2_600)] {
        rig.base.ctx.saving.uplink.is_unheard = is_unheard;
        let events = rig.live(ms, |_, said| said, |_| true);
        assert_eq!(events.iter().filter(|event| matches!(event, Event::CutOff)).count(), usize::from(is_unheard));
        assert_eq!(rig.gateway.closed(&rig.base), is_unheard.then_some(Refusal::Unavailable));
    }
}

#[test]
fn a_leader_that_declines_is_passed_over_unless_all_the_near_ones_do() {
    let all_near: Vec<u64> = (2..=9).collect();
    for (declined, wish) in
        [(&[][..], 2), (&[2], 3), (&[2, 3, 5], 4), (&[2, 3, 4], 5), (&[2, 3, 4, 5], 2), (&all_near, 2)]
    {
        assert_eq!(Rig::starting().wish_when_declined(3_700, declined), Slot(wish), "{declined:?} are declined");
    }
}

#[test]
fn a_running_leader_that_declines_is_relieved_early_but_only_by_a_willing_one() {
    let all_near: Vec<u64> = (1..=9).collect();
    for (declined, wish) in [(&[2][..], 0), (&[1], 2), (&[1, 2], 3), (&all_near, 0)] {
        assert_eq!(Rig::starting().wish_when_declined(2_300, declined), Slot(wish), "{declined:?} are declined");
    }
}

#[test]
fn a_leader_that_keeps_changing_its_mind_changes_no_wish() {
    let mut rig = Rig::starting();
    assert_eq!(rig.wish_when_declined(2_100, &[1]), Slot(2));
    assert_eq!(rig.wish_when_declined(2_200, &[]), Slot(2));
}

#[test]
fn a_gateway_whose_wish_is_old_says_it_once_more_when_the_round_begins() {
    for (wishing_peers, presences) in [(0, 0), (12, 1)] {
        let mut rig = Rig::starting();
        assert_eq!(rig.wish_when_declined(2_600, &[1]), Slot(2));
        let before = rig.gateway.pacemaker.said().serial;
        let peer = |id, said| if id < wishing_peers { Presence { wish: Slot(2), ..said } } else { said };
        rig.live(2_600..2_750, peer, |_| true);
        assert_eq!(rig.gateway.pacemaker.said().serial - before, presences);
    }
}

/// The others have heard of the first decline only. Their wishes for slot 2 are about to change too.
#[test]
fn a_gateway_does_not_arm_a_declined_slot_that_its_own_wish_has_passed() {
    for (declined, bound) in [(&[1][..], 2), (&[1, 2], 0)] {
        let mut rig = Rig::starting();
        rig.wish_when_declined(2_100, declined);
        let declining: Vec<_> = declined.iter().filter_map(|slot| rig.base.ctx.leader(Slot(*slot))).collect();
        rig.live(
            2_100..2_200,
            |id, said| Presence { declines: declining.contains(&id), wish: Slot(2), ..said },
            |_| true,
        );
        assert_eq!(rig.gateway.voter().unwrap().bound(), Slot(bound), "{declined:?} are declined");
    }
}

#[test]
fn nobody_can_decline_for_another() {
    let mut rig = Rig::starting();
    let next = rig.base.ctx.leader(Slot(2)).unwrap();
    let weak = |id, said| Presence { declines: id != next, lateness_us: if id == next { 0 } else { 9_000 }, ..said };
    rig.live(START_MS..3_700, weak, |_| true);
    assert_eq!(rig.gateway.pacemaker.said().wish, Slot(2));
}

#[test]
fn a_gateway_declines_while_it_stutters_more_than_most_and_not_for_one_stall() {
    let ctx = &mut Rig::starting().base.ctx;
    let (mut self_check, mut now) = (SelfCheck::default(), Moment::START);
    let mut declines_after = |stalled_ms: &[u64], usual_ms| {
        for stalled in stalled_ms {
            now += 50 * MS;
            self_check.stalled.add(now, *stalled * MS);
        }
        self_check.judge(ctx, Span::from_ms(usual_ms), 0, false);
        self_check.reason().is_some()
    };
    let stutter = [0, 16, 0, 0, 10].repeat(8);
    assert!(!declines_after(&[8], 0));
    assert!(!declines_after(&[2; 100], 0));
    assert!(!declines_after(&stutter, 4));
    assert!(declines_after(&stutter, 0));
    assert!(declines_after(&[2; 100], 0));
    assert!(!declines_after(&[0; 40], 0));
}

/// The median gateway's host takes 7% of its time.
#[test]
fn a_gateway_on_a_crowded_host_declines_its_turn_sooner_than_it_ends_one() {
    for (percent, is_leading, declines) in [(10, false, false), (14, false, true), (14, true, false), (25, true, true)]
    {
        let (mut self_check, mut rig) = (SelfCheck::default(), Rig::starting());
        (0..40).for_each(|tenths| self_check.stolen.add(Moment::from_ms(100 * tenths), percent * MS));
        self_check.judge(&mut rig.base.ctx, Span::from_micros(3_500), 0, is_leading);
        assert_eq!(self_check.reason().is_some(), declines, "{percent}%, {is_leading}");
    }
}

#[test]
fn unread_input_puts_off_the_verdict_on_a_silent_leader_but_a_flood_does_not_shield_it() {
    for (delay_ms, verdict_ms) in [(0, 70), (100, 170), (5_000, 320)] {
        let mut rig = Rig::starting();
        rig.live(START_MS..2_205, |_, said| said, |_| true);
        rig.base.ctx.set_read_delay(delay_ms * MS);
        assert!(!gives_up(&rig.live(2_205..2_190 + verdict_ms, |_, said| said, |_| false)), "{delay_ms}");
        assert!(gives_up(&rig.live(2_190 + verdict_ms..2_220 + verdict_ms, |_, said| said, |_| false)), "{delay_ms}");
    }
}

#[test]
fn long_waits_give_a_leader_more_time_to_be_heard_and_to_hand_over_up_to_a_limit() {
    use crate::handoff::detector::Detector;
    for (excess_ms, silent_ms, overdue_ms) in [(0, 70, 725), (200, 170, 1_325), (60_000, 320, 2_225)] {
        let (mut base, mut detector) = (Rig::starting().base, Detector::default());
        let health = Health { excess_wait: excess_ms * MS, ..Health::default() };
        base.ctx.now = Moment::from_ms(START_MS);
        detector.observe(&base.ctx, &base.chain);
        detector.allow_for_queues(&health);
        detector.expect_closing(&base.ctx);
        let deaths = [silent_ms - 1, silent_ms].map(|ms| {
            base.ctx.now = Moment::from_ms(START_MS + ms);
            detector.death(&base)
        });
        assert_eq!(deaths, [None, Some("its leader is silent")]);
        let complaints = [overdue_ms, overdue_ms + 1].map(|ms| {
            base.ctx.now = Moment::from_ms(START_MS + ms);
            detector.complaint(&base.ctx, &health)
        });
        assert_eq!(complaints, [None, Some("its time is over")]);
    }
}

#[test]
fn no_load_makes_an_ample_line_thin() {
    let ctx = &mut Rig::starting().base.ctx;
    for (line_mbit_s, log_mbit_s, declines) in [(20, 33, true), (20, 1, false), (160, 10_000, false)] {
        let mut self_check = SelfCheck::default();
        ctx.saving.uplink.bytes_per_s = Some(line_mbit_s * 125_000);
        self_check.judge(ctx, Span::ZERO, log_mbit_s * 125_000, false);
        assert_eq!(self_check.reason().is_some(), declines, "{log_mbit_s} Mbit/s on a line of {line_mbit_s}");
    }
}

#[test]
fn a_gateway_speaks_once_in_an_instant_however_often_it_changes_its_mind() {
    let mut rig = Rig::starting();
    rig.live(START_MS..2_100, |_, said| said, |_| true);
    rig.base.ctx.now += Span::from_micros(1);
    for draining_since in [Some(Moment::START), None].repeat(10) {
        (rig.gateway.draining_since, rig.gateway.stirred) = (draining_since, true);
        rig.gateway.poll(&mut rig.base);
    }
    assert_eq!(rig.sent().filter(|sent| matches!(sent, Message::Presence(_))).count(), 1);
}

#[test]
fn takeovers_that_save_nothing_for_long_put_the_lines_in_doubt_though_no_leader_is_heard() {
    let Base { mut ctx, chain, .. } = Rig::starting().base;
    let mut detector = crate::handoff::detector::Detector::default();
    (1..=3).for_each(|slot| detector.begin_attempt(&ctx, Slot(slot)));
    let doubts = [1_900, 2_100].map(|stalled_ms| {
        ctx.now = Moment::from_ms(START_MS + stalled_ms);
        detector.observe(&ctx, &chain);
        detector.is_struggling()
    });
    assert_eq!(doubts, [false, true]);
}

/// Starved leaders are all silent for longer than any that has spoken again, so only the takeovers themselves can show it.
#[test]
fn the_patience_with_silence_grows_while_takeover_follows_takeover() {
    for (takeovers, silent_ms, is_given_up) in [(1, 100, true), (4, 900, false), (4, 1_100, true)] {
        let mut rig = Rig::starting();
        rig.live(START_MS..2_105, |_, said| said, |_| true);
        for slot in Slot(2).until(Slot(2 + takeovers)) {
            rig.gateway.pacemaker.detector.begin_attempt(&rig.base.ctx, slot);
            rig.gateway.pacemaker.detector.hear(&rig.base.ctx, slot, slot);
        }
        assert_eq!(gives_up(&rig.live(2_105..2_105 + silent_ms, |_, said| said, |_| false)), is_given_up);
    }
}

#[test]
fn neither_a_chain_s_first_attempt_nor_a_dead_successor_puts_the_lines_in_doubt() {
    let ctx = Rig::starting().base.ctx;
    for (attempts, are_heard, is_in_doubt) in [(2, true, false), (3, true, true), (5, false, false)] {
        let mut detector = crate::handoff::detector::Detector::default();
        for slot in Slot(1).through(Slot(attempts)) {
            detector.begin_attempt(&ctx, slot);
            if are_heard {
                detector.hear(&ctx, slot, slot);
            }
        }
        assert_eq!(detector.is_struggling(), is_in_doubt, "after {attempts}");
    }
}

/// With `has_successors`, coming slots can run. Otherwise their leaders and witnesses are up, but unfit.
#[test]
fn a_waiting_message_ends_a_working_leaders_turn_only_if_another_can_follow() {
    for (has_successors, is_leader_heard, seals) in [(true, true, true), (false, true, false), (false, false, true)] {
        let mut rig = Rig::starting();
        let (zero, tip) = (tidewater_rules::Hash::ZERO, rig.base.chain.held_id());
        let value = tidewater_rules::Block {
            height: 1,
            time_ms: 0,
            parent: zero,
            tip,
            settled: 0,
            fragment_count: 0,
            fragments_root: zero,
            state_root: zero,
            queue: Some(tidewater_rules::Queue { count: 1, hash: zero }),
        };
        rig.base.ctx.block = Some(Arc::new(tidewater_rules::SignedBlock { value, signatures: Vec::new() }));
        let fit_from = if has_successors { Slot(0) } else { Slot::MAX };
        let peer = |_, said| Presence { fit_from, ..said };
        assert!(gives_up(&rig.live(START_MS..8_000, peer, |_| is_leader_heard)));
        assert_eq!(rig.gateway.pacemaker.said().give_up > Slot(1), seals, "{has_successors}, {is_leader_heard}");
    }
}
