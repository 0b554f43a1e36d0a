//! A coming leader tries its line.

use super::{
    probe::{Outlook, Probe},
    *,
};

const NEEDED_BYTES_PER_S: u64 = 12_000_000;

/// Plays slot 1 for the leader of `turn`, on a line of this rate. Each ping takes `trip_ms(place of the witness, ping's
/// number)` on top of its wait for the line. Gives the verdict and the bytes that it sent.
fn try_line(turn: u64, line_bytes_per_s: u64, trip_ms: impl Fn(usize, usize) -> u64) -> (bool, usize) {
    let mut rig = Rig::among(24).into_voting();
    (0..24).for_each(|id| rig.hear(id, Message::Presence(Presence::default())));
    let (ctx, roster) = (&mut rig.base.ctx, &rig.gateway.roster);
    ctx.me = ctx.leader(Slot(turn));
    ctx.outputs().clear();
    let (mut probe, mut echoes) = (Probe::default(), Vec::<(Moment, GatewayId, u64)>::new());
    let (mut idle_at, mut pings, mut sent_bytes) = (ctx.now, 0, 0);
    for age in (0..1_200).map(Span::from_ms) {
        ctx.now += MS;
        let now = ctx.now;
        echoes.extract_if(.., |(at, ..)| *at <= now).for_each(|(_, from, sent_us)| probe.hear_echo(ctx, from, sent_us));
        probe.poll(ctx, &Outlook { roster, running: Slot(1), age, base_trip: 25 * MS }, NEEDED_BYTES_PER_S);
        for output in std::mem::take(ctx.outputs()) {
            let Output::Send { to, message: Message::Ping { sent_us, padding }, .. } = output else { continue };
            for (place, key) in to.iter().enumerate() {
                sent_bytes += padding.len();
                idle_at = idle_at.max(now) + Span::from_micros(padding.len() as u64 * 1_000_000 / line_bytes_per_s);
                echoes.push((idle_at + trip_ms(place, pings) * MS, ctx.schedule.id_of(key).unwrap(), sent_us));
            }
            pings += 1;
        }
    }
    (probe.finds_line_thin(), sent_bytes)
}

#[test]
fn a_line_that_carries_under_half_of_a_leaders_load_is_found_before_its_turn() {
    for (line_bytes_per_s, is_thin) in [(100_000, true), (2_500_000, true), (5_000_000, true), (12_000_000, false)] {
        assert_eq!(try_line(4, line_bytes_per_s, |_, _| 15).0, is_thin, "{line_bytes_per_s} bytes a second");
    }
}

#[test]
fn only_a_coming_leader_tries_its_line_and_a_sound_one_only_once_in_a_slot() {
    assert_eq!([1, 2, 5].map(|turn| try_line(turn, 125_000_000, |_, _| 15).1), [0, 168_000, 0]);
}

#[test]
fn neither_most_witnesses_nor_one_stall_can_make_a_line_look_thin() {
    let seven_dawdle = |place, ping| if place < 7 && ping % 3 == 2 { 60 } else { 15 };
    let all_stall_once = |_, ping| if ping == 2 { 60 } else { 15 };
    assert!(!try_line(2, 125_000_000, seven_dawdle).0 && !try_line(2, 125_000_000, all_stall_once).0);
}

#[test]
fn two_liars_cannot_make_a_thin_line_look_sound() {
    assert!(try_line(2, 2_500_000, |place, ping| if place < 2 && ping % 3 == 0 { 90 } else { 15 }).0);
}

/// It has had no user, so it takes 25 ms for the time to save.
#[test]
fn distance_does_not_make_a_line_look_thin_or_sound() {
    for trip_ms in [150, 350] {
        let verdicts = [125_000_000, 2_500_000].map(|rate| try_line(2, rate, |_, _| trip_ms).0);
        assert_eq!(verdicts, [false, true], "{trip_ms} ms");
    }
}
