//! What a leader lets into the pipeline, and whose.

use tidewater_rules::Verify;

use super::*;

/// A new leader's window after a slot in which it was kept full, on a line of 800 Mbit/s where saving takes `trip` at least.
fn window_after_a_slot(trip: Span) -> usize {
    const BYTES_PER_MS: usize = 100_000;
    let mut rig = Rig::voting();
    let (ctx, mut proposal_window) = (&mut rig.base.ctx, ProposalWindow::new(0));
    let end = ctx.now + 2_000 * MS;
    while ctx.now < end {
        let (bytes, signed_at) = (proposal_window.bytes(&ctx.saving, Slot(1), Span::ZERO), ctx.now);
        ctx.now += trip.max(MS * (bytes / BYTES_PER_MS) as u64);
        proposal_window.saved(&ctx.saving, Slot(1), signed_at, bytes);
    }
    proposal_window.bytes(&ctx.saving, Slot(1), Span::ZERO)
}

#[test]
fn a_leaders_window_opens_on_a_fast_line_however_far_its_witnesses_are() {
    let windows = [10, 250, 450].map(|trip_ms| window_after_a_slot(trip_ms * MS));
    assert!(windows[0] >= 2 << 20 && windows[1] >= 2 << 20 && windows[2] > 1 << 20, "{windows:?}");
}

#[test]
fn a_far_leaders_first_window_holds_a_handoffs_backlog_and_a_trip_of_the_log() {
    let mut rig = Rig::voting();
    let (ctx, mut logged) = (&mut rig.base.ctx, tidewater_time::MovingAverage::default());
    // 2.4 MB a second.
    logged.add(ctx.now, 4_800_000);
    let [near, far] = [12, 200].map(|round_trip_ms| {
        ctx.saving.distance.round_trip = round_trip_ms * MS;
        ProposalWindow::for_new_slot(&ctx.saving, &logged).bytes(&ctx.saving, Slot(1), Span::ZERO)
    });
    assert!(near == 1 << 20 && far >= 2_400_000, "{near} and {far}");
}

#[test]
fn a_leaders_window_fits_a_slow_line_from_the_start_of_each_slot() {
    const BYTES_PER_MS: usize = 1_000;
    let mut rig = Rig::voting();
    let (ctx, mut proposal_window) = (&mut rig.base.ctx, ProposalWindow::new(0));
    ctx.saving.uplink.limit_bytes_per_s = Some(1_000 * BYTES_PER_MS as u64);
    for _round in 0..20 {
        let (bytes, signed_at) = (proposal_window.bytes(&ctx.saving, Slot(1), Span::ZERO), ctx.now);
        // Dealing and the relay leave the log a fifth of the line at least.
        let wait = MS * (5 * bytes / BYTES_PER_MS) as u64;
        assert!(bytes >= 20_000 && wait <= 500 * MS, "{bytes}");
        ctx.now += wait;
        proposal_window.saved(&ctx.saving, Slot(1), signed_at, bytes);
    }
}

/// As on crowded machines, where a trip now and then is quick.
#[test]
fn slow_trips_that_no_queue_causes_do_not_hold_a_gateway_below_its_load() {
    const BYTES_PER_MS: usize = 3_000;
    let mut rig = Rig::voting();
    let (ctx, send_window) = (&mut rig.base.ctx, &mut rig.saving.outbox.send_window);
    let (mut offered, mut saved) = (0, 0);
    for round in 0..200 {
        let trip_ms = if round % 20 < 2 { 10 } else { 40 + ctx.saving.random() % 80 };
        offered += BYTES_PER_MS * trip_ms as usize;
        let (in_flight, sent_at) =
            ((offered - saved).min(send_window.bytes_after(Span::ZERO, &ctx.saving.uplink)), ctx.now);
        (ctx.now, saved) = (ctx.now + MS * trip_ms, saved + in_flight);
        send_window.saved(ctx.now, Slot(1 + round / 20), sent_at, in_flight, &ctx.saving.uplink);
        assert!(offered - saved < 100 * BYTES_PER_MS, "{} bytes wait in round {round}", offered - saved);
    }
}

#[test]
fn a_leader_slows_down_only_while_most_gateways_off_duty_are_behind() {
    let mut rig = Rig::among(64);
    let (ctx, mut proposal_window) = (&mut rig.base.ctx, ProposalWindow::new(0));
    let duty = ctx.duty(Slot(1)).unwrap();
    let off_duty: Vec<GatewayId> = (0..64).filter(|id| !duty.involves(*id)).collect();
    duty.witnesses.iter().chain(&off_duty[..35]).for_each(|id| proposal_window.hear_behind(&ctx.saving, &duty, *id));
    assert_eq!(proposal_window.bytes(&ctx.saving, Slot(1), Span::ZERO), 1 << 20);
    proposal_window.hear_behind(&ctx.saving, &duty, off_duty[35]);
    assert_eq!(proposal_window.bytes(&ctx.saving, Slot(1), Span::ZERO), 128 << 10);
    ctx.now += 200 * MS;
    assert_eq!(proposal_window.bytes(&ctx.saving, Slot(1), Span::ZERO), 1 << 20);
}

#[test]
fn gateways_share_a_small_window_evenly_whatever_the_size_of_their_batches() {
    let rig = Rig::voting();
    let batches = [rig.transactions(1, 2_000), rig.transactions(10, 2_000)];
    let (mut intake, seen, mut taken) = (Intake::default(), &rig.saving.seen, [0; 64]);
    for (origin, n) in (0..64).flat_map(|origin| (0..20).map(move |n| (origin, n))) {
        let entries = batches[usize::from(origin == 0)].iter().collect();
        intake.add(
            origin,
            0,
            (n, n + 1),
            Batch { entries, relies_on: Vec::new(), copied_by: None, pledges: Vec::new() },
            false,
        );
    }
    for share in (0..40).flat_map(|_| intake.take(32_000, seen)) {
        taken[share.origin as usize] += share.batches.iter().map(|batch| batch.1.entries.len()).sum::<usize>();
    }
    assert!(taken.iter().all(|count| (9..=11).contains(count)), "{taken:?}");
}

#[test]
fn what_a_leader_has_yet_to_relay_narrows_its_window_and_never_closes_it() {
    let mut rig = Rig::voting();
    let windows_kib = [0, 512, 1_024, 16_000].map(|unrelayed_kib: usize| {
        rig.base.ctx.saving.uplink.unrelayed_bytes = unrelayed_kib << 10;
        ProposalWindow::new(0).bytes(&rig.base.ctx.saving, Slot(1), Span::ZERO) >> 10
    });
    assert_eq!(windows_kib, [1_024, 1_024, 512, 32]);
}

fn add_batches(intake: &mut Intake, origin: GatewayId, offsets: std::ops::Range<u64>, transactions: &[Transaction]) {
    for n in offsets {
        let batch = Batch {
            entries: transactions.iter().collect(),
            relies_on: Vec::new(),
            copied_by: None,
            pledges: Vec::new(),
        };
        intake.add(origin, 0, (n, n + 1), batch, false);
    }
}

/// The threads that check batches finish in any order.
#[test]
fn a_full_window_of_batches_is_kept_whatever_order_they_come_in() {
    let rig = Rig::voting();
    let (mut intake, batch) = (Intake::default(), rig.transactions(1, 32 << 10));
    add_batches(&mut intake, 0, 1..66, &batch);
    add_batches(&mut intake, 0, 0..1, &batch);
    assert_eq!(intake.gaps(0, 0, 66), []);
}

/// Whether a gateway that has just been answered gets the next heartbeat, while so many further transactions of 32 KiB are unsaved.
fn is_shown_the_heartbeat(unsaved: u64) -> bool {
    let mut rig = Rig::voting();
    let (answered, transactions) = (rig.me, rig.transactions(1 + unsaved, 32 << 10));
    let mut leader = rig.lead(Slot(1));
    let (mut intake, mut proposal_window) = (Intake::default(), ProposalWindow::new(0));
    let batch = |part: &[Transaction]| Batch {
        entries: part.iter().collect(),
        relies_on: Vec::new(),
        copied_by: Some(0),
        pledges: Vec::new(),
    };

    intake.add(answered, 0, (0, 1), batch(&transactions[..1]), false);
    rig.extend(&mut leader, &mut intake, &mut proposal_window);
    let Some(Message::Propose { fragment, .. }) = rig.base.ctx.saving.loopback.pop_back() else {
        panic!("nothing was cut")
    };
    let signatures = vec![(0, Signature([0; 64]))];
    let receipts = Certificate { kind: VoteKind::Receipt, header: *fragment.header(), signatures };
    rig.base.chain.certify(&mut rig.base.ctx, Arc::new(receipts));
    for (transactions, offset) in transactions[1..].chunks(2).zip(1..) {
        intake.add(answered, 0, (offset, offset + 1), batch(transactions), false);
        rig.extend(&mut leader, &mut intake, &mut proposal_window);
    }

    let base = &mut rig.base;
    base.ctx.outputs().clear();
    leader.show(&mut base.ctx.saving, &base.chain, &[answered], false);
    rig.sent().any(|message| matches!(message, Message::Certified { .. }))
}

#[test]
fn a_leader_with_much_unsaved_spares_nobody_its_heartbeat() {
    assert_eq!([2, 10].map(is_shown_the_heartbeat), [false, true]);
}

#[test]
fn no_batch_that_a_leader_cannot_take_counts_as_ready() {
    let rig = Rig::voting();
    let batch = |count| rig.transactions(count, 100_000).iter().collect();
    let forward = |entries| Message::Forward {
        slot: Slot(1),
        stream: 0,
        from: 0,
        to: 1,
        entries,
        relies_on: Vec::new(),
        signed: false,
        copied: false,
    };
    assert_eq!([2, 3].map(|count| forward(batch(count)).verify(&rig.base.ctx.schedule).is_ok()), [true, false]);

    let (mut intake, small) = (Intake::default(), rig.transactions(1, 0));
    intake.add(
        0,
        0,
        (5, 6),
        Batch { entries: batch(2), relies_on: Vec::new(), copied_by: None, pledges: Vec::new() },
        false,
    );
    intake.add(
        0,
        0,
        (0, 1),
        Batch { entries: small.iter().collect(), relies_on: Vec::new(), copied_by: None, pledges: Vec::new() },
        false,
    );
    assert!((1..1_000).contains(&intake.ready_bytes()));
}

#[test]
fn a_leader_on_a_narrow_line_repeats_its_fragment_within_seconds_however_long_it_has_waited() {
    let mut rig = Rig::voting();
    rig.base.ctx.saving.uplink.is_in_doubt = true;
    let mut leader = rig.lead(Slot(1));
    rig.extend(&mut leader, &mut Intake::default(), &mut ProposalWindow::new(0));
    let (duty, base) = (rig.base.ctx.duty(Slot(1)).unwrap(), &mut rig.base);
    let receipts = tidewater_safety::Tally::new(VoteKind::Receipt, duty.rule.receipts);
    for _ in 0..60 {
        base.ctx.outputs().clear();
        base.ctx.now += 5_000 * MS;
        leader.resend(&mut base.ctx.saving, &receipts);
        assert!(!base.ctx.outputs().is_empty(), "nothing is repeated at {:?}", base.ctx.now);
    }
}
