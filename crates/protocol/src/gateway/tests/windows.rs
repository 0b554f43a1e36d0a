//! What is let into the pipeline while saving is slow.

use super::*;

/// Fills the window for a slot, on a line that saves `bytes_per_ms` after `trip`. Gives the last window and wait.
fn lead(rig: &mut Rig, bytes_per_ms: usize, trip: u64, mut wait: u64) -> (usize, u64) {
    let (ctx, window) = (&mut rig.base.ctx, &mut rig.gateway.window);
    let end = ctx.now + 2_000 * MS;
    window.begin_slot();
    while ctx.now < end {
        let bytes = window.bytes(ctx, wait);
        wait = trip.max((bytes / bytes_per_ms) as u64 * MS);
        ctx.now += wait;
        window.logged.add(ctx.now, bytes);
        window.saved(ctx, bytes, wait);
    }
    (window.bytes(ctx, wait), wait)
}

#[test]
fn a_leaders_window_fits_a_slow_line_and_opens_on_a_fast_one() {
    let mut rig = Rig::voting();
    rig.base.ctx.distance.note(0, 10 * MS);
    for _slot in 0..5 {
        let (bytes, wait) = lead(&mut rig, 200, 10 * MS, 300 * MS);
        assert!(bytes >= 20_000 && wait <= 500 * MS, "{bytes} bytes wait {wait}");
    }
    assert!(lead(&mut rig, 100_000, 10 * MS, 300 * MS).0 >= 2 << 20);
}

#[test]
fn distance_alone_does_not_narrow_a_leaders_window() {
    let mut rig = Rig::voting();
    rig.base.ctx.distance.note(0, 250 * MS);
    assert_eq!(rig.gateway.window.bytes(&rig.base.ctx, 400 * MS), 2 << 20);
    assert!(rig.gateway.window.bytes(&rig.base.ctx, 600 * MS) < 16 << 10);
}

/// As when the witnesses' disks slow down.
#[test]
fn a_delay_that_no_queue_causes_does_not_shrink_the_window_slot_after_slot() {
    let mut rig = Rig::voting();
    rig.base.ctx.distance.note(0, 10 * MS);
    lead(&mut rig, 100_000, 10 * MS, 0);
    let windows: Vec<usize> = (0..15).map(|_| lead(&mut rig, 100_000, 450 * MS, 450 * MS).0).collect();
    assert_eq!(windows, [2 << 20; 15]);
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
        taken[share.origin as usize] += share.pieces.iter().map(|piece| piece.entries.len()).sum::<usize>();
    }
    assert!(taken.iter().all(|count| (9..=11).contains(count)), "{taken:?}");
}
