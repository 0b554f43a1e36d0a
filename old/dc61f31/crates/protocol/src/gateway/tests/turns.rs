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

#[test]
fn a_leader_that_declines_is_passed_over_unless_all_the_near_ones_do() {
    let all_near: Vec<u64> = (2..=9).collect();
    for (declined, wish) in [(&[][..], 2), (&[2], 3), (&[2, 3, 5], 4), (&all_near, 2)] {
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
    let (mut strain, mut now) = (Strain::default(), Moment::START);
    let mut declines_after = |stalled_ms: &[u64], usual_ms| {
        for stalled in stalled_ms {
            now += 50 * MS;
            strain.woken(now, *stalled * MS);
        }
        strain.judge(ctx, Span::from_ms(usual_ms), 0);
        strain.reason().is_some()
    };
    let stutter = [0, 16, 0, 0, 10].repeat(8);
    assert!(!declines_after(&[8], 0));
    assert!(!declines_after(&[2; 100], 0));
    assert!(!declines_after(&stutter, 4));
    assert!(declines_after(&stutter, 0));
    assert!(declines_after(&[2; 100], 0));
    assert!(!declines_after(&[0; 40], 0));
}

#[test]
fn no_load_makes_an_ample_line_thin() {
    let ctx = &mut Rig::starting().base.ctx;
    for (line_mbit_s, log_mbit_s, declines) in [(20, 33, true), (20, 1, false), (160, 10_000, false)] {
        let mut strain = Strain::default();
        ctx.line.bytes_per_s = Some(line_mbit_s * 125_000);
        strain.judge(ctx, Span::ZERO, log_mbit_s * 125_000);
        assert_eq!(strain.reason().is_some(), declines, "{log_mbit_s} Mbit/s on a line of {line_mbit_s}");
    }
}

#[test]
fn a_weak_witness_collects_only_for_its_own_users() {
    let Rig { base: Base { ctx, .. }, me, .. } = Rig::voting();
    let mut routes = round::collector::Routes::new(&ctx, ctx.duty(Slot(1)).unwrap());
    routes.weak = (0..8).collect();
    let leader = ctx.leader(Slot(1)).unwrap();
    assert_eq!([me, 99].map(|gateway| routes.collector(&ctx, gateway)), [me, leader]);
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

/// Whether a gateway that has just been answered gets the next beat, while so many further transactions of 32 KiB are unsaved.
fn is_shown_the_beat(unsaved: u64) -> bool {
    let mut rig = Rig::voting();
    let (answered, transactions) = (rig.me, rig.transactions(1 + unsaved, 32 << 10));
    let mut leader = rig.lead(Slot(1));
    let (mut intake, mut grant) = (Intake::default(), Grant::new(0));
    let piece = |part: &[Transaction]| Piece { entries: part.iter().collect(), relies_on: Vec::new(), copied: true };

    intake.add(answered, 0, (0, 1), piece(&transactions[..1]), false);
    rig.extend(&mut leader, &mut intake, &mut grant);
    let Some(Message::Propose { fragment, .. }) = rig.base.ctx.loopback.pop_back() else { panic!("nothing was cut") };
    let signatures = vec![(0, Signature([0; 64]))];
    let receipts = Certificate { kind: VoteKind::Receipt, header: *fragment.header(), signatures };
    rig.base.chain.certify(&mut rig.base.ctx, Arc::new(receipts));
    for (transactions, offset) in transactions[1..].chunks(2).zip(1..) {
        intake.add(answered, 0, (offset, offset + 1), piece(transactions), false);
        rig.extend(&mut leader, &mut intake, &mut grant);
    }

    let base = &mut rig.base;
    base.ctx.outputs().clear();
    leader.show(&mut base.ctx, &base.chain, &[answered], false);
    rig.sent().any(|message| matches!(message, Message::Certified { .. }))
}

#[test]
fn a_leader_with_much_unsaved_spares_nobody_its_beat() {
    assert_eq!([2, 10].map(is_shown_the_beat), [false, true]);
}

#[test]
fn a_coming_leader_gets_little_of_a_backlog_until_its_slot_runs() {
    let mut rig = Rig::voting();
    for transaction in rig.transactions(200, 1_000) {
        rig.gateway.outbox.push(&rig.base.ctx, CLIENT, None, transaction);
    }
    let [coming, running] = [(None, Some(Slot(1))), (Some(Slot(1)), None)].map(|(running, next)| {
        rig.base.ctx.now += 10 * MS;
        rig.gateway.outbox.forward(&mut rig.base.ctx, running, next, false);
        let to_leader = |output| match output {
            Output::Send { delivery: crate::Delivery::Urgent, message: Message::Forward { entries, .. }, .. } => {
                entries.len()
            }
            _ => 0,
        };
        rig.base.ctx.outputs().drain(..).map(to_leader).sum::<usize>()
    });
    assert!((30..100).contains(&coming) && coming + running == 200, "{coming}, then {running}");
}

#[test]
fn on_lines_in_doubt_a_new_leader_gets_a_backlog_only_as_it_takes_it() {
    let mut rig = Rig::voting();
    rig.base.ctx.line.is_in_doubt = true;
    for transaction in rig.transactions(200, 1_000) {
        rig.gateway.outbox.push(&rig.base.ctx, CLIENT, None, transaction);
    }
    let (fragment, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let mut taken = 0;
    let rounds = [(); 3].map(|()| {
        rig.base.ctx.now += 10 * MS;
        rig.gateway.outbox.forward(&mut rig.base.ctx, Some(Slot(1)), None, false);
        let count = |message| if let Message::Forward { entries, .. } = message { entries.len() } else { 0 };
        let sent = rig.sent().map(count).sum::<usize>();
        taken += sent as u64;
        rig.gateway.outbox.taken(&rig.base.ctx, fragment.header(), taken);
        sent
    });
    assert_eq!(rounds, [2, 6, 18]);
}

#[test]
fn takeovers_that_save_nothing_for_long_put_the_lines_in_doubt_though_no_leader_is_heard() {
    let Base { mut ctx, chain, .. } = Rig::starting().base;
    let mut detector = crate::gateway::detector::Detector::default();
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
        let mut detector = crate::gateway::detector::Detector::default();
        for slot in Slot(1).through(Slot(attempts)) {
            detector.begin_attempt(&ctx, slot);
            if are_heard {
                detector.hear(&ctx, slot, slot);
            }
        }
        assert_eq!(detector.is_struggling(), is_in_doubt, "after {attempts}");
    }
}

#[test]
fn a_leader_on_a_narrow_line_repeats_its_fragment_within_seconds_however_long_it_has_waited() {
    let mut rig = Rig::voting();
    rig.base.ctx.line.is_in_doubt = true;
    let mut leader = rig.lead(Slot(1));
    rig.extend(&mut leader, &mut Intake::default(), &mut Grant::new(0));
    let (duty, base) = (rig.base.ctx.duty(Slot(1)).unwrap(), &mut rig.base);
    let receipts = tidewater_safety::Tally::new(VoteKind::Receipt, duty.rule.receipts);
    for _ in 0..60 {
        base.ctx.outputs().clear();
        base.ctx.now += 5_000 * MS;
        leader.resend(&mut base.ctx, &receipts);
        assert!(!base.ctx.outputs().is_empty(), "nothing is repeated at {:?}", base.ctx.now);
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
