//! What a leader lets into the pipeline, and whose.

use super::*;

/// A new leader's window after a slot in which it was kept full, on a line of 800 Mbit/s where saving takes `trip` at least.
fn window_after_a_slot(trip: Span) -> usize {
    const BYTES_PER_MS: usize = 100_000;
    let mut rig = Rig::voting();
    let (ctx, mut grant) = (&mut rig.base.ctx, Grant::new(0));
    let end = ctx.now + 2_000 * MS;
    while ctx.now < end {
        let (bytes, signed_at) = (grant.bytes(ctx, Slot(1), Span::ZERO), ctx.now);
        ctx.now += trip.max(MS * (bytes / BYTES_PER_MS) as u64);
        grant.saved(ctx, Slot(1), signed_at, bytes);
    }
    grant.bytes(ctx, Slot(1), Span::ZERO)
}

#[test]
fn a_leaders_window_opens_on_a_fast_line_however_far_its_witnesses_are() {
    let windows = [10, 250, 450].map(|trip_ms| window_after_a_slot(trip_ms * MS));
    assert!(windows[0] >= 2 << 20 && windows[1] >= 2 << 20 && windows[2] > 1 << 20, "{windows:?}");
}

#[test]
fn a_far_leaders_first_window_holds_a_handoffs_backlog_and_a_trip_of_the_log() {
    let mut rig = Rig::voting();
    let (ctx, mut logged) = (&mut rig.base.ctx, crate::pace::Fading::default());
    // 2.4 MB a second.
    logged.add(ctx.now, 4_800_000);
    let [near, far] = [12, 200].map(|round_trip_ms| {
        ctx.distance.round_trip = round_trip_ms * MS;
        Grant::for_new_slot(ctx, &logged).bytes(ctx, Slot(1), Span::ZERO)
    });
    assert!(near == 1 << 20 && far >= 2_400_000, "{near} and {far}");
}

#[test]
fn a_leaders_window_fits_a_slow_line_from_the_start_of_each_slot() {
    const BYTES_PER_MS: usize = 1_000;
    let mut rig = Rig::voting();
    let (ctx, mut grant) = (&mut rig.base.ctx, Grant::new(0));
    ctx.line.limit_bytes_per_s = Some(1_000 * BYTES_PER_MS as u64);
    for _round in 0..20 {
        let (bytes, signed_at) = (grant.bytes(ctx, Slot(1), Span::ZERO), ctx.now);
        // Dealing and the relay leave the log a fifth of the line at least.
        let wait = MS * (5 * bytes / BYTES_PER_MS) as u64;
        assert!(bytes >= 20_000 && wait <= 500 * MS, "{bytes}");
        ctx.now += wait;
        grant.saved(ctx, Slot(1), signed_at, bytes);
    }
}

/// As on crowded machines, where a trip now and then is quick.
#[test]
fn slow_trips_that_no_queue_causes_do_not_hold_a_gateway_below_its_load() {
    const BYTES_PER_MS: usize = 3_000;
    let mut rig = Rig::voting();
    let (ctx, credit) = (&mut rig.base.ctx, &mut rig.gateway.outbox.credit);
    let (mut offered, mut saved) = (0, 0);
    for round in 0..200 {
        let trip_ms = if round % 20 < 2 { 10 } else { 40 + ctx.random() % 80 };
        offered += BYTES_PER_MS * trip_ms as usize;
        let (in_flight, sent_at) = ((offered - saved).min(credit.bytes_after(Span::ZERO, &ctx.line)), ctx.now);
        (ctx.now, saved) = (ctx.now + MS * trip_ms, saved + in_flight);
        credit.saved(ctx.now, Slot(1 + round / 20), sent_at, in_flight, &ctx.line);
        assert!(offered - saved < 100 * BYTES_PER_MS, "{} bytes wait in round {round}", offered - saved);
    }
}

#[test]
fn a_leader_slows_down_only_while_most_gateways_off_duty_are_behind() {
    let mut rig = Rig::among(64);
    let (ctx, mut grant) = (&mut rig.base.ctx, Grant::new(0));
    let duty = ctx.duty(Slot(1)).unwrap();
    let off_duty: Vec<GatewayId> = (0..64).filter(|id| !duty.involves(*id)).collect();
    duty.witnesses.iter().chain(&off_duty[..35]).for_each(|id| grant.hear_behind(ctx, &duty, *id));
    assert_eq!(grant.bytes(ctx, Slot(1), Span::ZERO), 1 << 20);
    grant.hear_behind(ctx, &duty, off_duty[35]);
    assert_eq!(grant.bytes(ctx, Slot(1), Span::ZERO), 128 << 10);
    ctx.now += 200 * MS;
    assert_eq!(grant.bytes(ctx, Slot(1), Span::ZERO), 1 << 20);
}

#[test]
fn gateways_share_a_small_window_evenly_whatever_the_size_of_their_pieces() {
    let rig = Rig::voting();
    let pieces = [rig.transactions(1, 2_000), rig.transactions(10, 2_000)];
    let (mut intake, seen, mut taken) = (Intake::default(), &rig.gateway.seen, [0; 64]);
    for (origin, n) in (0..64).flat_map(|origin| (0..20).map(move |n| (origin, n))) {
        let entries = pieces[usize::from(origin == 0)].iter().collect();
        intake.add(origin, 0, (n, n + 1), Piece { entries, relies_on: Vec::new(), copied: false }, false);
    }
    for share in (0..40).flat_map(|_| intake.take(32_000, seen)) {
        taken[share.origin as usize] += share.pieces.iter().map(|piece| piece.1.entries.len()).sum::<usize>();
    }
    assert!(taken.iter().all(|count| (9..=11).contains(count)), "{taken:?}");
}

#[test]
fn what_a_leader_has_yet_to_relay_narrows_its_window_and_never_closes_it() {
    let mut rig = Rig::voting();
    let windows_kib = [0, 512, 1_024, 16_000].map(|unrelayed_kib: usize| {
        rig.gateway.handle(&mut rig.base, Input::Unrelayed(unrelayed_kib << 10));
        Grant::new(0).bytes(&rig.base.ctx, Slot(1), Span::ZERO) >> 10
    });
    assert_eq!(windows_kib, [1_024, 1_024, 512, 32]);
}

fn add_pieces(intake: &mut Intake, origin: GatewayId, offsets: std::ops::Range<u64>, transactions: &[Transaction]) {
    for n in offsets {
        let piece = Piece { entries: transactions.iter().collect(), relies_on: Vec::new(), copied: false };
        intake.add(origin, 0, (n, n + 1), piece, false);
    }
}

/// The threads that check pieces finish in any order.
#[test]
fn a_full_window_of_pieces_is_kept_whatever_order_they_come_in() {
    let rig = Rig::voting();
    let (mut intake, piece) = (Intake::default(), rig.transactions(1, 32 << 10));
    add_pieces(&mut intake, 0, 1..66, &piece);
    add_pieces(&mut intake, 0, 0..1, &piece);
    assert_eq!(intake.gaps(0, 0, 66), []);
}
