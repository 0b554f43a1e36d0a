//! Handoffs and takeovers that wait: for operators, for a tail, for the ledger, or for room in the opening.

use tidewater_rules::{ArmVote, Epoch, MAX_OPENING_BYTES, MAX_REPORT_HEADERS, Report, Seal, SignedSeal};

use super::*;

/// It does not lead the stuck takeover. It names the highest slot that is stuck, so one sign-off is enough.
#[test]
fn a_gateway_that_hears_a_quorum_names_the_slot_to_sign_off() {
    for (covers_from, named) in [([0, 0, 4], None), ([3, 4, 4], Some("slot 2")), ([4, 4, 4], Some("slot 3"))] {
        let mut rig = Rig::voting();
        rig.base.ctx.now += Span::from_micros(1);
        for peer in 0..8 {
            let covers_from = covers_from.get(peer as usize).copied().unwrap_or(0);
            rig.hear(
                peer,
                Message::Presence(Presence {
                    serial: 1,
                    wish: Slot(5),
                    covers_from: Slot(covers_from),
                    ..Presence::default()
                }),
            );
        }
        let mut status = Status::default();
        rig.gateway.describe(&rig.base, &mut status);
        assert_eq!(status.waiting_for, named.map(|slot| format!("seals from a quorum of gateways, for {slot}")));
    }
}

/// The holders are back on old disks that nobody can expose, or on blank ones.
#[test]
fn receipts_for_a_fragment_that_nobody_holds_make_the_status_name_its_slot() {
    let (unheld, unheard) = ("a sign-off of slot 1", "seals from more witnesses of slot 1");
    for (a_peer_holds_it, blank_witnesses, waited, named) in [
        (true, 0, 3 * BEHIND, None),
        (false, 0, BEHIND, None),
        (false, 0, 3 * BEHIND, Some(unheld)),
        (true, 5, BEHIND, Some(unheard)),
        (false, 5, BEHIND, Some(unheld)),
    ] {
        let mut rig = Rig::among(16).into_voting();
        let (_, receipts) = rig.saved(&rig.base.chain.held().header, &[]);
        let Base { ctx, chain, repair, .. } = &mut rig.base;
        chain.certify(ctx, receipts.clone());
        repair.poll(ctx, chain, |_| Vec::new());
        ctx.now += waited + Span::from_micros(1);
        let blank = ctx.duty(Slot(1)).unwrap().witnesses[1..][..blank_witnesses].to_vec();
        for peer in 0..16 {
            let held = if a_peer_holds_it && peer == 9 { receipts.position() } else { Default::default() };
            let covers_from = if peer == rig.leader { 4 } else { 2 * u64::from(blank.contains(&peer)) };
            let presence =
                Presence { serial: 1, wish: Slot(5), covers_from: Slot(covers_from), held, ..Presence::default() };
            rig.hear(peer, Message::Presence(presence));
        }
        let mut status = Status::default();
        rig.gateway.describe(&rig.base, &mut status);
        assert_eq!(status.waiting_for.as_deref().map(|why| why.split(", or ").last().unwrap()), named);
    }
}

/// A takeover would pass such a slot without hearing its witnesses, and so could drop what it had saved.
#[test]
fn a_slot_that_was_signed_off_ahead_of_time_never_runs() {
    let mut rig = Rig::voting();
    rig.sign_off(Slot(9));
    let Standing::Voting(voter) = &mut rig.gateway.standing else { panic!("it was voting") };
    for agreed in [Slot(9), Slot(10)].map(|slot| agreed(&rig.base.ctx, slot)) {
        voter.arm(&mut rig.base.ctx, agreed, None);
    }
    assert_eq!((voter.may_sign_in(Slot(9)), &voter.votes().armed[..]), (false, &[Slot(10)][..]));
}

#[test]
fn a_takeover_among_256_gateways_fits_in_an_opening_though_every_seal_is_padded() {
    let rig = Rig::among(256);
    let (schedule, mut tip) = (&rig.base.ctx.schedule, rig.base.chain.held().header.header);
    let floor = rig.base.chain.held().clone();
    let mut headers = Vec::new();
    for _ in 0..MAX_REPORT_HEADERS {
        headers.push(*rig.saved(&tip, &[]).0.header());
        tip = headers[headers.len() - 1].header;
    }
    let report = Report { tip: headers.pop().unwrap(), ancestors: headers.iter().map(|h| h.header).collect() };
    let witnesses = schedule.duty(Slot(1)).unwrap().witnesses;
    let seal = |signer| {
        let reports = Vec::from_iter(witnesses.contains(&signer).then(|| report.clone()));
        let (armed, passed_on) = (vec![Slot(1)], vec![report.clone()]);
        let seal = Seal { armed, reports, passed_on, ..Seal::blank(Slot(2), signer, floor.clone()) };
        Arc::new(SignedSeal { seal, signature: Signature([0; 64]) })
    };
    let seals: Vec<_> = (0..256).filter(|id| !witnesses[6..].contains(id)).map(seal).collect();
    let votes: Vec<_> = (0..256)
        .map(|signer| ArmVote {
            slot: Slot(2),
            previous: Slot(1),
            signer,
            signature: Signature([0; 64]),
            benched: None,
        })
        .collect();
    let whole = Opening::new(votes.clone(), Basis::Takeover { floor: floor.clone(), seals: seals.clone() });
    assert!(whole.size() > MAX_OPENING_BYTES);
    assert_eq!(
        crate::handoff::takeover::fitted(schedule, Slot(2), votes, floor, seals, tip.id()).parent(Slot(2), schedule),
        Ok(tip.id())
    );
}

#[test]
fn a_schedule_forgets_a_gateway_with_its_last_epoch() {
    let mut schedule = schedule_of(9);
    let first = schedule.epoch(Slot(0)).unwrap().clone();
    let (first_slot, members) = (first.end_slot, first.members[1..].to_vec());
    schedule.insert(Epoch { number: 1, first_slot, end_slot: first_slot + 1, members, ..first });
    for (slot, known) in [(first_slot - 1, Some(0)), (first_slot, None)] {
        schedule.forget_before(slot);
        assert_eq!((schedule.member(0).map(|member| member.id), schedule.id_of(&key(0).public())), (known, known));
        assert_eq!(schedule.id_of(&key(1).public()), Some(1));
    }
}

#[test]
fn a_slot_that_arrives_before_its_parent_waits_for_it_and_the_gap_shows() {
    let mut rig = Rig::voting();
    let (tail, tail_receipts) = rig.saved(&rig.base.chain.held().header, &rig.transactions(1, 0));
    let opening = Some((Slot(2), Opening::new(Vec::new(), Basis::Closing(tail.header().header))));
    let next =
        Fragment::sign(rig.base.ctx.schedule.chain(), &key(0), tail.header(), opening, Default::default(), false);
    let receipts = Arc::new(Certificate { header: *next.header(), ..Certificate::clone(&tail_receipts) });
    let Base { ctx, chain, repair, .. } = &mut rig.base;
    chain.insert(ctx, Arc::new(next), false);
    chain.certify(ctx, receipts);
    for _ in 0..2 {
        repair.poll(ctx, chain, |_| vec![key(50).public()]);
        ctx.now += BEHIND;
    }
    assert_eq!(
        (rig.base.chain.held().header.slot, rig.gateway.closed(&rig.base)),
        (Slot(0), Some(Refusal::Unavailable))
    );
    assert!(rig.sent().any(|sent| matches!(sent, Message::Fetch { .. })));

    let Base { ctx, chain, repair, .. } = &mut rig.base;
    chain.insert(ctx, tail, false);
    repair.poll(ctx, chain, |_| Vec::new());
    assert_eq!((rig.base.chain.held().header.slot, rig.gateway.closed(&rig.base)), (Slot(2), None));
}

#[test]
fn without_the_ledger_a_gateway_refuses_past_its_backlog_limit_and_the_end_of_the_schedule() {
    let mut rig = Rig::voting();
    rig.gateway.saving.max_backlog_bytes = 1_000;
    for (backlog, refusal) in [(1_000, None), (1_001, Some(Refusal::BacklogFull)), (0, None)] {
        rig.gateway.handle(&mut rig.base, Input::Backlog(backlog));
        assert_eq!(rig.gateway.closed(&rig.base), refusal);
    }
    let schedule = &rig.base.ctx.schedule;
    rig.base.ctx.unix_ms = schedule.genesis().slot_start_ms(schedule.end_slot());
    assert_eq!(rig.gateway.closed(&rig.base), Some(Refusal::ScheduleEnded));
}

impl Rig {
    /// Among 24 gateways, when slot 1 has saved a fragment and stopped.
    pub fn stopped() -> Rig {
        let mut rig = Rig::among(24);
        let voter = VoteSender::new(&mut rig.base.ctx, rig.me, Some(Votes::default()), Slot(0), Slot(0));
        rig.gateway.standing = Standing::Voting(Box::new(voter));
        let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &[]);
        let Base { ctx, chain, .. } = &mut rig.base;
        chain.insert(ctx, fragment, false);
        chain.certify(ctx, receipts);
        rig
    }

    /// The same, with receipts for a further fragment that nobody holds.
    fn bereft() -> Rig {
        let mut rig = Rig::stopped();
        let (_, receipts) = rig.saved(&rig.base.chain.held().header, &[]);
        let Base { ctx, chain, repair, .. } = &mut rig.base;
        chain.certify(ctx, receipts);
        repair.poll(ctx, chain, |_| Vec::new());
        rig
    }

    /// Its wish after a time in which its peers wish whatever it does. `fit_from` gives nothing for those that are down.
    pub fn wish_after(&mut self, ms: std::ops::Range<u64>, fit_from: impl Fn(GatewayId) -> Option<Slot>) -> Slot {
        for unix_ms in ms.step_by(10) {
            self.base.ctx.set_time(Now { at: Moment::from_ms(unix_ms), unix_ms });
            let said = Presence { serial: unix_ms, unix_ms, chain_ms: unix_ms, ..self.gateway.pacemaker.said() };
            for (peer, fit_from) in (0..24).filter_map(|peer| Some((peer, fit_from(peer)?))) {
                self.hear(peer, Message::Presence(Presence { fit_from, ..said }));
            }
            self.gateway.poll(&mut self.base);
            self.base.ctx.synced(u64::MAX);
        }
        self.gateway.pacemaker.said().wish
    }
}

/// All look able to speak, but seals are slow to come. No timer lets the takeover do without them, so the attempts must grow.
#[test]
fn repeated_attempts_come_to_last_two_seconds_whatever_the_clock_says() {
    let mut rig = Rig::stopped();
    let wishes: Vec<Slot> = (20..140).map(|n| rig.wish_after(n * 100..(n + 1) * 100, |_| Some(Slot(0)))).collect();
    let longest_ms = 100 * wishes.chunk_by(|a, b| a == b).map(<[Slot]>::len).max().unwrap() as u64;
    // An attempt that the next slot's start cut short would last 2 s at most.
    assert!(longest_ms > 2_000, "{wishes:?}");
}

/// Six of 24 have no record of slot 1, and five have sealed for slot 9. The other 13 are one short of a quorum.
#[test]
fn a_slot_is_overshot_if_too_few_with_a_record_can_still_seal_for_it() {
    for (ahead, overshot) in [(4, false), (5, true)] {
        let mut rig = Rig::among(24);
        for id in 0..24 {
            let (covers_from, bound) = (if id < 6 { 2 } else { 0 }, if id >= 24 - ahead { 9 } else { 2 });
            rig.hear(
                id,
                Message::Presence(Presence {
                    covers_from: Slot(covers_from),
                    bound: Slot(bound),
                    ..Presence::default()
                }),
            );
        }
        let is_overshot = |lowest, slot| rig.gateway.peers.is_overshot(&rig.base.ctx, lowest, false, slot);
        assert_eq!(
            [is_overshot(Slot(1), Slot(8)), is_overshot(Slot(1), Slot(9)), is_overshot(Slot(2), Slot(8))],
            [overshot, false, false]
        );
    }
}

/// Six of the ten witnesses are needed, restarted or not, and five have sealed for slot 9.
#[test]
fn a_slot_is_overshot_if_too_few_witnesses_can_still_seal_for_it() {
    for (ahead, overshot) in [(4, false), (5, true)] {
        let mut rig = Rig::among(24);
        let witnesses = rig.base.ctx.duty(Slot(1)).unwrap().witnesses;
        for id in 0..24 {
            let arms_from = if witnesses[..6].contains(&id) { 2 } else { 0 };
            let bound = if witnesses[..ahead].contains(&id) { 9 } else { 2 };
            rig.hear(
                id,
                Message::Presence(Presence { arms_from: Slot(arms_from), bound: Slot(bound), ..Presence::default() }),
            );
        }
        let is_overshot = |armed, target| rig.gateway.peers.is_overshot(&rig.base.ctx, Slot(1), armed, target);
        assert_eq!(
            [is_overshot(true, Slot(8)), is_overshot(true, Slot(9)), is_overshot(false, Slot(8))],
            [overshot, false, false]
        );
    }
}

#[test]
fn no_slots_are_used_up_while_the_chain_waits_for_witnesses_or_a_sign_off() {
    for signed_off in [false, true] {
        let mut rig = Rig::stopped();
        let down = rig.base.ctx.duty(Slot(1)).unwrap().witnesses[5..].to_vec();
        assert_eq!(rig.wish_after(3_000..20_000, |id| (!down.contains(&id)).then_some(Slot(0))), Slot(2));
        if signed_off {
            rig.sign_off(Slot(1));
        }
        let up = |id| !down.contains(&id) || (!signed_off && id == down[0]);
        let runs = |slot: &Slot| {
            let duty = rig.base.ctx.duty(*slot).unwrap();
            up(duty.leader) && duty.witnesses.into_iter().filter(|id| up(*id)).count() >= duty.rule.receipts
        };
        let first = Slot(10).onwards().find(runs).unwrap();
        assert_eq!(rig.wish_after(20_000..20_100, |id| up(id).then_some(Slot(0))), first);
    }
}

#[test]
fn a_gateway_that_waits_for_a_lost_fragment_tries_no_slot_but_follows_a_quorum() {
    let mut rig = Rig::bereft();
    assert_eq!(rig.wish_after(3_000..20_000, |_| Some(Slot(0))), Slot(2));
    let said = Presence { serial: 20_000, wish: Slot(12), give_up: Slot(12), ..rig.gateway.pacemaker.said() };
    let me = rig.me;
    (0..24).filter(|peer| *peer != me).for_each(|peer| rig.hear(peer, Message::Presence(said)));
    rig.gateway.poll(&mut rig.base);
    assert_eq!(rig.gateway.voter().map(|voter| voter.votes().wished), Some(Slot(12)));
    let mut status = Status::default();
    rig.gateway.describe(&rig.base, &mut status);
    assert!(status.waiting_for.is_some_and(|why| why.ends_with("sign-off of slot 1")));
}

#[test]
fn an_attempt_after_a_sign_off_outlasts_the_wait_for_the_last_seals() {
    let mut rig = Rig::bereft();
    rig.sign_off(Slot(1));
    let enough_ms = crate::handoff::takeover::CONTESTED_WAIT / MS + 200;
    assert_eq!(rig.wish_after(3_000..3_000 + enough_ms, |_| Some(Slot(2))), Slot(2));
}

#[test]
fn a_restarted_gateway_refuses_users_until_it_has_caught_up_with_a_growing_log() {
    let mut rig = Rig::voting();
    let mut log = vec![rig.saved(&rig.base.chain.held().header, &[])];
    (0..3).for_each(|last| log.push(rig.saved(log[last].0.header(), &[])));
    rig.base.chain.certify(&mut rig.base.ctx, log[0].1.clone());
    let mut catch_up = CatchUp::new(&rig.base.ctx, &rig.base.chain);
    let mut over = Vec::new();
    for (lap, ms) in [2_000, 500, 120].into_iter().enumerate() {
        let Base { ctx, chain, .. } = &mut rig.base;
        assert!(!catch_up.is_over(ctx, chain));
        ctx.now += ms * MS;
        chain.insert(ctx, log[lap].0.clone(), false);
        log[lap..lap + 2].iter().for_each(|(_, receipts)| chain.certify(ctx, receipts.clone()));
        over.push(catch_up.is_over(ctx, chain));
    }
    assert_eq!(over, [false, false, true]);
    assert_eq!(rig.gateway.closed(&rig.base), None);
    rig.gateway.catch_up = Some(catch_up);
    assert_eq!(rig.gateway.closed(&rig.base), Some(Refusal::Unavailable));
}

#[test]
fn a_slot_can_be_armed_only_if_its_own_set_has_a_quorum_for_it() {
    let mut rig = Rig::among(12);
    let first = rig.base.ctx.schedule.epoch(Slot(0)).unwrap().clone();
    let (next, members) = (first.end_slot, first.members[..9].to_vec());
    rig.base.ctx.schedule.insert(Epoch { number: 1, first_slot: next, end_slot: next + 9, members, ..first });
    for peer in 0..12 {
        let arms_from = if peer < 3 { next + 1 } else { Slot(0) };
        rig.hear(peer, Message::Presence(Presence { serial: 1, arms_from, ..Presence::default() }));
    }
    let armable = [next - 1, next, next + 1].map(|slot| rig.gateway.peers.can_arm(&rig.base.ctx, Slot(1), slot));
    assert_eq!(armable, [true, false, true]);
}

/// Each slot up to its horizon has one witness fewer to spare, so a few early answers must not set it.
#[test]
fn a_restarted_gateway_hears_the_rest_before_it_takes_a_horizon_that_skips_slots() {
    for (ahead, answering, waited, expected) in
        [(3, 10, 0, None), (3, 13, 0, Some(1)), (3, 10, 300, Some(4)), (6, 13, 0, Some(4)), (2, 10, 0, Some(1))]
    {
        let mut rig = Rig::among(14);
        let (ctx, peers) = (&mut rig.base.ctx, &rig.gateway.peers);
        let mut rejoin = Rejoin::new(ctx, 7);
        for (place, peer) in (0..14).filter(|id| *id != rig.me).take(answering).enumerate() {
            rejoin.answer(peer, 7, if place < ahead { Slot(4) } else { Slot(1) }, Slot(0));
        }
        rejoin.poll(ctx, peers, Slot(0));
        ctx.now += waited * MS;
        assert_eq!(
            rejoin.poll(ctx, peers, Slot(0)),
            expected.map(Slot),
            "{ahead} of {answering} ahead, after {waited} ms"
        );
    }
}

/// After a sign-off the others would open without it, and drop what only it holds.
#[test]
fn a_gateway_that_has_sealed_for_a_later_slot_seals_for_the_others_choice_too() {
    let mut rig = Rig::stopped();
    let Standing::Voting(voter) = &mut rig.gateway.standing else { panic!("it was voting") };
    for agreed in [Slot(7), Slot(6)].map(|slot| agreed(&rig.base.ctx, slot)) {
        voter.seal(&mut rig.base.ctx, agreed);
    }
    voter.poll(&mut rig.base, &Default::default());
    rig.base.ctx.synced(u64::MAX);
    let to_itself: Vec<Message> = rig.base.ctx.saving.loopback.drain(..).collect();
    let slot_of = |sent| if let Message::Seal(seal) = sent { Some(seal.slot) } else { None };
    let mut sealed: Vec<Slot> = rig.sent().chain(to_itself).filter_map(slot_of).collect();
    sealed.sort_unstable();
    assert_eq!(sealed, [Slot(6), Slot(7)]);
}

/// The `sign-off` command asks no question while the status names a wait.
#[test]
fn a_coming_leader_says_what_its_takeover_lacks_only_while_the_log_stands_still() {
    let mut rig = Rig::stopped();
    (0..24).for_each(|id| rig.hear(id, Message::Presence(Presence::default())));
    rig.gateway.candidate.waiting_for = Some("more seals".into());
    rig.gateway.hears_quorum = true;
    for (idle, named) in [(Span::ZERO, None), (2 * BEHIND, Some("more seals"))] {
        rig.base.ctx.now = rig.base.chain.progress_at + idle;
        let mut status = Status::default();
        rig.gateway.describe(&rig.base, &mut status);
        assert_eq!(status.waiting_for.as_deref(), named);
    }
}

/// Three disks of eight meet every quorum, but may all be liars'. So only the schedule shows how far the others may have voted.
#[test]
fn a_sign_off_of_too_low_a_slot_lowers_no_horizon() {
    for (disks, signed_off, expected) in [(3, 0, None), (2, 0, None), (2, 199, Some(Slot(199)))] {
        let mut rig = Rig::rejoining();
        rig.base.ctx.ledger.0.published_below = Some(Slot(200));
        let mut rejoin = Rejoin::new(&rig.base.ctx, 7);
        let peers = Vec::from_iter((0..8).filter(|id| *id != rig.me));
        peers[..disks].iter().for_each(|peer| rejoin.answer(*peer, 7, Slot(5), Slot(0)));
        rig.gateway.standing = Standing::Rejoining { rejoin, votes: None, signed_off_below: Slot(0) };
        rig.sign_off(Slot(signed_off));
        rig.hear(peers[6], Message::Restarted { nonce: 1 });
        let told =
            rig.sent().find_map(|sent| if let Message::Horizon { wished, .. } = sent { Some(wished) } else { None });
        assert_eq!(told, expected);
    }
}

/// Two liars and two gateways that were away can deny a slot that ran. Five cannot, unless they are on old folders.
#[test]
fn a_disk_is_given_up_if_too_many_gateways_lack_a_wish_for_the_inboxs_slot() {
    for (denials, is_stale) in [(4, false), (5, true)] {
        let mut rig = Rig::rejoining();
        let (ctx, own) = (&mut rig.base.ctx, tidewater_rules::Votes { wished: Slot(2), ..Default::default() });
        ctx.recall_disk(&mut Some(own), false, &rig.base.chain, &[]);
        ctx.ledger.0.posted_slot = Some(Slot(5));
        let mut rejoin = Rejoin::new(ctx, 7);
        (0..6).for_each(|peer| rejoin.answer(peer, 7, Slot(if peer < denials { 2 } else { 5 }), Slot(0)));
        rejoin.weigh_disks(ctx, Some(Slot(2)));
        assert_eq!((ctx.disk().is_stale(), rejoin.wishes().contains(&Slot(2))), (is_stale, !is_stale));
    }
}

/// Until the genesis time a chain may run any distance ahead of the clock.
#[test]
fn before_the_genesis_time_only_the_schedule_bounds_forgotten_votes() {
    let mut rig = Rig::rejoining();
    let ctx = &mut rig.base.ctx;
    ctx.schedule = Schedule::new(Genesis { time_ms: 3_600_000, ..ctx.schedule.genesis().clone() });
    let on_its_own_clock = Rejoin::new(ctx, 7).forgotten(ctx, &rig.gateway.peers, Slot(0));
    assert_eq!(on_its_own_clock, ctx.schedule.end_slot() - 1);
    (ctx.ledger.0.unix_ms, ctx.ledger.0.has_begun) = (Some(1_000), true);
    assert_eq!(Rejoin::new(ctx, 7).forgotten(ctx, &rig.gateway.peers, Slot(0)), on_its_own_clock);
    ctx.ledger.0.has_begun = false;
    let stand_in = Rejoin::new(ctx, 7).forgotten(ctx, &rig.gateway.peers, Slot(0));
    assert_eq!(stand_in, rig.gateway.peers.end_slot(ctx) - 1);
    assert!(stand_in + tidewater_rules::MAX_EARLY_SLOTS < ctx.schedule.end_slot(), "no slot is left to go on in");
}

#[test]
fn forgotten_votes_are_bounded_by_the_schedule_as_of_the_start_whatever_the_clocks_show() {
    for (own_ms, ledger_ms) in [(0, 0), (1_000, 100_000), (201_000, 1_000)] {
        let mut rig = Rig::rejoining();
        let (ctx, peers) = (&mut rig.base.ctx, &rig.gateway.peers);
        (ctx.unix_ms, ctx.ledger.0.unix_ms, ctx.ledger.0.published_below) = (own_ms, Some(ledger_ms), Some(Slot(120)));
        let rejoin = Rejoin::new(ctx, 7);
        for unix_ms in [own_ms, 1_000] {
            ctx.unix_ms = unix_ms;
            assert_eq!([119, 120].map(|below| rejoin.stand_in(ctx, peers, Slot(below))), [None, Some(Slot(119))]);
        }
    }
}

/// Its own schedule may still be that of the genesis.
#[test]
fn no_sign_off_stands_in_for_a_gateway_that_has_yet_to_hear_how_much_was_published() {
    let rig = Rig::rejoining();
    let (ctx, peers) = (&rig.base.ctx, &rig.gateway.peers);
    assert_eq!(Rejoin::new(ctx, 7).stand_in(ctx, peers, ctx.schedule.end_slot() + 1_000), None);
}

/// An empty gateway in slot 0 by its clock. Two peers have disks with wishes for slot 5, and a third answers with `third`.
fn emptied(published_below: u64, third: u64) -> Rig {
    let mut rig = Rig::rejoining();
    let ctx = &mut rig.base.ctx;
    ctx.now += Span::from_micros(1);
    ctx.ledger.0.published_below = Some(Slot(published_below));
    let mut rejoin = Rejoin::new(ctx, 7);
    let peers = (0..8).filter(|id| *id != rig.me);
    peers.zip([5, 5, third]).for_each(|(peer, wished)| rejoin.answer(peer, 7, Slot(wished), Slot(0)));
    rig.gateway.standing = Standing::Rejoining { rejoin, votes: None, signed_off_below: Slot(0) };
    rig
}

#[test]
fn the_slot_that_was_named_stays_named_once_an_empty_peer_has_signed_it_off() {
    for third in [45, Rig::rejoining().base.ctx.schedule.end_slot().0] {
        let (rig, mut status) = (emptied(46, third), Status::default());
        rig.gateway.describe(&rig.base, &mut status);
        assert_eq!(status.highest_wish, Slot(45));
    }
}

#[test]
fn an_emptied_gateway_names_the_schedules_end_only_until_it_is_sure() {
    for (answers, named) in [(5, 45), (6, 5)] {
        let (mut rig, mut status) = (emptied(46, 5), Status::default());
        let Standing::Rejoining { rejoin, .. } = &mut rig.gateway.standing else { unreachable!() };
        (0..8).filter(|id| *id != rig.me).take(answers).for_each(|peer| rejoin.answer(peer, 7, Slot(5), Slot(0)));
        rig.gateway.describe(&rig.base, &mut status);
        assert_eq!(status.highest_wish, Slot(named));
    }
}

#[test]
fn a_peers_stand_in_that_is_too_high_to_believe_lowers_no_horizon() {
    for third in [40, 168] {
        let rig = emptied(45, third);
        let Standing::Rejoining { rejoin, .. } = &rig.gateway.standing else { unreachable!() };
        assert_eq!(rejoin.forgotten(&rig.base.ctx, &rig.gateway.peers, Slot(0)), Slot(44));
    }
}

/// It is 1 s after the genesis, and all disks are empty. Some clocks are 200 s fast, its own perhaps among them.
#[test]
fn empty_gateways_name_one_slot_to_sign_off_though_some_clocks_are_fast() {
    for (gateways, is_fast, fast_peers) in
        [(8, true, 0), (8, true, 1), (8, false, 2), (8, true, 2), (8, false, 3), (64, true, 20), (64, false, 22)]
    {
        let mut rig = Rig::among(gateways);
        let time_ms = |is_fast| if is_fast { 201_000 } else { 1_000 };
        rig.base.ctx.unix_ms = time_ms(is_fast);
        let (me, rejoin) = (rig.me, Rejoin::new(&rig.base.ctx, 7));
        rig.gateway.standing = Standing::Rejoining { rejoin, votes: None, signed_off_below: Slot(0) };
        for (place, peer) in (0..gateways).filter(|id| *id != me).enumerate() {
            rig.hear(peer, Message::Restarted { nonce: 1 });
            rig.hear(peer, Message::Starting(Start { unix_ms: time_ms(place < fast_peers), forgotten: Some(Slot(0)) }));
        }
        let mut status = Status::default();
        rig.gateway.describe(&rig.base, &mut status);
        assert_eq!(status.highest_wish, rig.base.ctx.schedule.end_slot() - 1);
    }
}

/// Its clock shows slot 0, and the settled log ends in a later epoch.
#[test]
fn a_slow_clock_does_not_make_forgotten_votes_count_as_remembered() {
    let mut rig = Rig::rejoining();
    let (ctx, peers) = (&mut rig.base.ctx, &rig.gateway.peers);
    let (end, first) = (ctx.schedule.end_slot(), ctx.schedule.genesis().first_epoch());
    ctx.schedule.insert(tidewater_rules::Epoch { number: 1, first_slot: end, end_slot: end + 32, ..first });
    assert_eq!(Rejoin::new(ctx, 7).forgotten(ctx, peers, end + 1), end + 31);
}

/// Its holder has died or witnessed a failed attempt, so the board waits for no seal. The leader picks seals that report nothing.
#[test]
fn no_opening_may_drop_a_valid_tail_that_the_board_has_kept() {
    use tidewater_safety::Objection::DropsTail;
    for is_valid in [true, false] {
        let mut rig = Rig::voting();
        let (floor, entry) = (rig.base.chain.held().clone(), rig.transactions(1, 0).remove(0));
        let (tail, _) = rig.saved(&floor.header, &vec![entry; if is_valid { 1 } else { 2 }]);
        let objection = |rig: &Rig, passed_on: &[Report]| {
            let seal = |signer| {
                let (passed_on, blank) = (passed_on.to_vec(), Seal::blank(Slot(3), signer, floor.clone()));
                let seal = Seal { covers_from: Slot(2), signed_off_below: Slot(2), passed_on, ..blank };
                Arc::new(SignedSeal { seal, signature: Signature([0; 64]) })
            };
            let basis = Basis::Takeover { floor: floor.clone(), seals: (0..8).map(seal).collect() };
            rig.base.ctx.objection_to(Slot(3), &Opening::new(Vec::new(), basis))
        };
        let sign_offs = vec![SignOff { below: Slot(2), floor: floor.header.id() }];
        rig.read(Board { sign_offs, kept: [tail.id()].into(), fragments: vec![tail.id()], ..Board::default() });
        assert_eq!(objection(&rig, &[]), Some(DropsTail));

        rig.gateway.handle(&mut rig.base, Input::Posted(vec![tail.clone()]));
        assert_eq!(objection(&rig, &[]), is_valid.then_some(DropsTail));
        assert_eq!(objection(&rig, &[Report { ancestors: Vec::new(), tip: *tail.header() }]), None);
    }
}

#[test]
fn a_node_gives_notice_only_of_a_tail_that_it_can_bring_whole() {
    use tidewater_rules::{Errand, Post};
    for is_whole in [true, false] {
        let mut rig = Rig::voting();
        let (first, _) = rig.saved(&rig.base.chain.held().header, &[]);
        let (second, receipts) = rig.saved(first.header(), &rig.transactions(1, 100_000));
        let Base { ctx, chain, .. } = &mut rig.base;
        is_whole.then_some(first).into_iter().chain([second]).for_each(|fragment| chain.insert(ctx, fragment, false));
        chain.certify(ctx, receipts);
        rig.read(Board { ordered: Some(Slot(1)), ..Board::default() });
        let posts = |output| if let Output::Errand(Errand::Post(posts)) = output { posts } else { Vec::new() };
        let posts = Vec::from_iter(rig.base.ctx.outputs().drain(..).flat_map(posts));
        assert!(posts.iter().any(|post| matches!(post, Post::Tail { .. })));
        assert_eq!(posts.iter().any(|post| matches!(post, Post::Notice(_))), is_whole);
    }
}

/// Its upload may still be under way when a sign-off is ordered.
#[test]
fn a_witness_gives_notice_of_its_tail_before_a_quorum_has_ordered_anything() {
    use tidewater_rules::{Anchor, Errand, Post};
    let kind = |post: &Post| match post {
        Post::Notice(Anchor::Receipts(_)) => "notice",
        Post::Tail { anchor: Anchor::Receipts(_), .. } => "tail",
        _ => "other",
    };
    let (announced, orders) = (Some(Slot(2)), vec![(0, Slot(1))]);
    // Each with what the node shows at once, and what its errands bring after that.
    for (board, at_once, later) in [
        (Board { announced, ..Board::default() }, &[][..], &["notice", "tail"][..]),
        (Board { orders: orders.clone(), ..Board::default() }, &["notice"], &[]),
        (Board { announced, orders, ..Board::default() }, &["notice"], &["tail"]),
    ] {
        let mut rig = Rig::rejoining();
        let (tail, _) = rig.saved(&rig.base.chain.held().header, &[]);
        rig.base.chain.insert(&mut rig.base.ctx, tail.clone(), true);
        rig.base.ctx.recall_disk(&mut None, false, &rig.base.chain, &[tail.id()]);
        rig.base.ctx.now += 2_000 * MS;
        let Base { ctx, .. } = &rig.base;
        let holdings = rig.base.holdings(ctx.now, &board, Some(&rig.gateway.saving.witness));
        let notices = holdings.notices(&board, ctx.schedule.chain(), &key(rig.me), ctx.schedule.epoch(Slot(1)).ok());
        rig.read(board);
        rig.base.ctx.synced(u64::MAX);
        let mut errands = Vec::new();
        for output in rig.base.ctx.outputs().drain(..) {
            let Output::Errand(mut errand) = output else { continue };
            errand.leave_out(&notices);
            let Errand::Post(posts) = errand else { continue };
            errands.extend(posts.iter().map(kind));
        }
        assert_eq!((&Vec::from_iter(notices.iter().map(kind))[..], &errands[..]), (at_once, later));
    }
}

/// A power cut could take the receipt back, and its seal would then deny it.
#[test]
fn a_witness_shows_a_sign_off_no_receipt_before_its_sync_and_needs_none_after() {
    let (mut rig, board) = (Rig::voting(), Board { ordered: Some(Slot(1)), ..Board::default() });
    let (first, receipts) = rig.saved(&rig.base.chain.held().header, &[]);
    let (tail, _) = rig.saved(first.header(), &[]);
    let (Standing::Voting(voter), Base { ctx, chain, .. }) = (&rig.gateway.standing, &mut rig.base) else { panic!() };
    [first, tail.clone()].into_iter().for_each(|fragment| chain.insert(ctx, fragment, false));
    chain.certify(ctx, receipts);
    let Saving { witness, seen, .. } = &mut rig.gateway.saving;
    let tidewater_safety::Verdict::Receipt { receipt, .. } = witness.witness(ctx, chain, seen, voter, tail.id()) else {
        panic!("it gives no receipt")
    };
    ctx.when_synced(receipt);
    assert_eq!(witness.tail_receipts(ctx, chain, &board), []);
    ctx.synced(u64::MAX);
    assert_eq!(witness.tail_receipts(ctx, chain, &board), [tail.id()]);
}
