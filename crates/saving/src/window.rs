//! How many bytes may be on their way to being saved.
//!
//! A window should close only if that shortens the trip, and delay alone does not tell: busy processors and loss lengthen
//! trips by a tenth of a second, whatever is in flight. So these limits apply.
//!
//! - Once its holder's line has run full, the window is at most what that line carries in a set time.
//! - Beyond that it only bounds the queue, as in FAST TCP, with a tolerance above the noise. The quickest round of a slot is
//!   taken for distance. Past the tolerance the window moves halfway to what would have crossed in the tolerated time, plus
//!   a step. So it settles where its holder has one step in the queue beyond the tolerance, and holders that share a queue
//!   get equal rates. Within the tolerance it grows by an eighth and a step at most, so it overshoots little.
//! - A queue that takes much of a slot to cross leaves too few rounds to tell it from distance. So whatever the cause of the
//!   delay, the window is at most what is saved in a set time and two round trips.
//! - A leader that falls behind gets the windows of all gateways, and so does its successor. So a large set shares one allowance
//!   for windows that are not used, and for their steps.
//! - A queue drains steadily. Saving that stops and then comes in a lump waits for disks or hosts, and sending less does not
//!   shorten that. So the holder keeps its usual pace through such pauses.

use tidewater_rules::Slot;

use crate::uplink::Uplink;
use tidewater_time::{Moment, MovingAverage, Span};

/// The longest trip of [`Terms`] allows for round trips between gateways up to this, and grows with a longer one.
const NEAR: Span = Span::from_ms(20);
/// What is assumed of a trip before any has been measured.
const FIRST_TRIP: Span = Span::from_ms(25);
/// A silence is unusual once it is this much longer than a trip.
const SILENCE_MARGIN: Span = Span::from_ms(25);
/// A window that is not used keeps room for this much more of its holder's traffic, so that a longer trip holds none back.
const SPARE: Span = Span::from_ms(200);
/// The usual pace is a mean over about this long, and a pause is remembered as long.
const MEMORY: Span = Span::from_ms(2_000);
/// What comes just after a sync has begun waits for two, and the third clears a backlog.
const PAUSES_IN_FLIGHT: u64 = 3;
/// A longer pause ends in a takeover, after which all that is in flight is sent again.
const LONGEST_PAUSE: Span = Span::from_ms(700);
/// A queue that users hardly notice.
const SLIGHT_QUEUE: Span = Span::from_ms(15);
/// The narrowest window that the holder's own line sets.
const LEAST_LINE_BYTES: usize = 4 << 10;
/// The narrowest of all, for when many share a slow leader.
const LEAST_BYTES: usize = 1 << 10;
/// A window that has started small grows so many times in a round, while so many times its queue would be tolerated.
const OPENING_FACTOR: u64 = 4;

#[derive(Clone, Copy)]
pub(crate) struct Terms {
    /// The queueing delay that is let pass.
    pub tolerance: Span,
    /// How long the line may need for a window, if it limits it.
    pub line_time: Span,
    /// How long a window may take to be saved.
    pub longest_trip: Span,
    /// The least window that a shorter delay leaves, and what it grows by in a round without a queue.
    pub step_bytes: usize,
    /// A window that is not used grows up to this, so that a surge finds room.
    pub idle_bytes: usize,
    pub max_bytes: usize,
    /// The most that the idle windows of all gateways come to. A large set has smaller steps too.
    pub all_idle_bytes: usize,
}

impl Terms {
    fn among(self, gateways: usize) -> Terms {
        let idle_bytes = self.idle_bytes.min(self.all_idle_bytes / gateways.max(1));
        Terms { idle_bytes, step_bytes: self.step_bytes * idle_bytes / self.idle_bytes, ..self }
    }
}

/// Lasts until something that was sent after its start has been saved.
#[derive(Clone, Copy)]
struct Round {
    began_at: Moment,
    /// The window at that moment.
    first_bytes: usize,
    trips: u64,
    sum_of_trips: Span,
    most_in_flight: usize,
}

impl Round {
    fn new(began_at: Moment, first_bytes: usize) -> Round {
        Round { began_at, first_bytes, trips: 0, sum_of_trips: Span::ZERO, most_in_flight: 0 }
    }

    fn mean_trip(&self) -> Span {
        self.sum_of_trips / self.trips.max(1)
    }
}

pub(crate) struct SendWindow {
    /// As they were given, and as they apply to the present set.
    given_terms: Terms,
    terms: Terms,
    bytes: usize,
    /// The last slot in which a trip was measured, and the least mean trip of a round there.
    slot: Slot,
    base_trip: Span,
    /// No round has ended in that slot yet, so `base_trip` is an earlier one's.
    is_base_stale: bool,
    round: Round,
    last_round: Round,
    /// How many more rounds the window stays as it is, for the queue to run empty.
    draining_rounds: u32,
    /// It has started small, and has met no queue since.
    is_opening: bool,
    /// What is usually saved in [`MEMORY`] with no queue, and when the last of it was.
    usual_bytes: usize,
    saved_at: Moment,
    /// The longest time lately in which nothing that was in flight was saved, and when it ended.
    pause: (Span, Moment),
}

fn scale(bytes: usize, numerator: Span, denominator: Span) -> usize {
    ((bytes as u64).saturating_mul(numerator.micros()) / denominator.micros().max(1)) as usize
}

impl SendWindow {
    pub fn new(terms: Terms) -> SendWindow {
        let last_round = Round { trips: 1, sum_of_trips: FIRST_TRIP, ..Round::new(Moment::START, 0) };
        SendWindow {
            terms,
            given_terms: terms,
            bytes: terms.idle_bytes,
            slot: Slot(0),
            base_trip: FIRST_TRIP,
            is_base_stale: true,
            round: Round::new(Moment::START, terms.idle_bytes),
            last_round,
            draining_rounds: 0,
            is_opening: false,
            usual_bytes: 0,
            saved_at: Moment::START,
            pause: (Span::ZERO, Moment::START),
        }
    }

    /// For a holder that takes over a flow, which is `logged`.
    pub fn with_pace(self, now: Moment, logged: &MovingAverage) -> SendWindow {
        SendWindow { usual_bytes: logged.within(now, MEMORY), ..self }
    }

    /// How long nothing has been saved, if the oldest in flight has `waited` so long.
    pub fn silence(&self, now: Moment, waited: Span) -> Span {
        now.since(self.saved_at).min(waited)
    }

    /// Closes the window to `bytes`. It opens quickly again, until it meets a queue or has its usual size.
    pub fn start_small(&mut self, bytes: usize) {
        (self.bytes, self.is_opening) = (self.bytes.min(bytes), true);
    }

    fn uncongested_bytes(&self) -> usize {
        self.bytes.max(self.terms.idle_bytes)
    }

    /// The part of that which makes no more than a slight queue.
    pub fn prompt_bytes(&self) -> usize {
        let fitting = scale(self.last_round.most_in_flight, self.base_trip + SLIGHT_QUEUE, self.trip());
        fitting.clamp(self.terms.idle_bytes / 2, self.uncongested_bytes())
    }

    /// The mean trip of the last round.
    pub fn trip(&self) -> Span {
        self.last_round.mean_trip()
    }

    /// The same, or none if nothing has been saved for long.
    pub fn recent_trip(&self, now: Moment) -> Span {
        if now.since(self.saved_at) < MEMORY { self.trip() } else { Span::ZERO }
    }

    pub fn base_trip(&self) -> Span {
        self.base_trip
    }

    fn tolerated_trip(&self) -> Span {
        self.base_trip + self.terms.tolerance
    }

    /// Distance adds nothing. All gateways' lines may be as thin, and the leader's could not carry the sum of their windows.
    fn line_bytes(&self, uplink: &Uplink) -> usize {
        uplink.bytes_in(self.terms.line_time).max(LEAST_LINE_BYTES)
    }

    /// The window once nothing has been saved for `silence`. It closes gradually, so a stall leaves little to send again.
    pub fn bytes_after(&self, silence: Span, uplink: &Uplink) -> usize {
        self.bytes_while(silence, silence, uplink)
    }

    /// The same, if the oldest in flight has `waited` longer than that.
    pub fn bytes_while(&self, waited: Span, silence: Span, uplink: &Uplink) -> usize {
        let usual = self.trip() + SILENCE_MARGIN;
        let open_bytes = self.bytes.min(self.line_bytes(uplink));
        let bytes = scale(open_bytes, usual, waited.max(usual)).max(self.step_for(open_bytes));
        let pauses = PAUSES_IN_FLIGHT * silence.max(self.pause.0);
        let paced_bytes = scale(self.usual_bytes, pauses, MEMORY).min(self.terms.max_bytes);
        let keeps_pace = silence <= LONGEST_PAUSE && !uplink.is_in_doubt;
        bytes.max(if keeps_pace { paced_bytes } else { 0 }).min(self.line_bytes(uplink))
    }

    /// Something that was sent at `sent_at` has been saved in `slot`. `in_flight` bytes were unsaved until now.
    pub fn saved(&mut self, now: Moment, slot: Slot, sent_at: Moment, in_flight: usize, uplink: &Uplink) {
        let trip = now.since(sent_at).max(Span::from_micros(1));
        if slot < self.slot {
            return;
        }
        self.terms = self.given_terms.among(uplink.gateways);
        // The wait for a takeover says nothing of the next slot's disks.
        let pause = if slot == self.slot { self.silence(now, trip).min(LONGEST_PAUSE) } else { Span::ZERO };
        if pause >= self.pause.0 || now.since(self.pause.1) > MEMORY {
            self.pause = (pause, now);
        }
        self.saved_at = now;
        if slot > self.slot {
            self.drain_queue();
            self.slot = slot;
            self.round = Round::new(now, self.bytes);
            self.is_base_stale = true;
        }
        self.round.trips += 1;
        self.round.sum_of_trips += trip;
        self.round.most_in_flight = self.round.most_in_flight.max(in_flight);
        let ceiling = self.ceiling(now, trip, uplink);
        let ends_round = sent_at >= self.round.began_at;
        if ends_round {
            self.last_round = self.round;
            let lasted = now.since(self.round.began_at).min(MEMORY);
            self.usual_bytes -= scale(self.usual_bytes, lasted, MEMORY);
            let is_first = std::mem::take(&mut self.is_base_stale);
            self.base_trip = if is_first { self.trip() } else { self.base_trip.min(self.trip()) };
            if self.trip() <= self.base_trip + SLIGHT_QUEUE && self.trip() <= self.terms.tolerance / 2 {
                self.usual_bytes += scale(self.round.most_in_flight, lasted.min(2 * self.trip()), self.trip());
            }
            match self.draining_rounds.checked_sub(1) {
                Some(left) => self.draining_rounds = left,
                None => self.adjust(),
            }
        }
        self.bytes = self.bytes.min(ceiling);
        if ends_round {
            self.round = Round::new(now, self.bytes);
        }
    }

    /// What would be saved in the longest trip, at this round's pace. It needs no round to end, since behind a long queue none
    /// does. No round spans a handoff, so the wait for a takeover does not count, and one pause leaves a quarter at least.
    fn ceiling(&self, now: Moment, trip: Span, uplink: &Uplink) -> usize {
        let longest_trip = Span::from_micros(
            self.terms.longest_trip.micros().saturating_add(2 * uplink.round_trip.saturating_sub(NEAR).micros()),
        );
        let waited = trip.min(now.since(self.round.began_at));
        // The line's limit may be a mistake, so it leaves its mark on the window only if trips are too long even so.
        let bytes =
            self.round.first_bytes.min(if waited > longest_trip { self.line_bytes(uplink) } else { usize::MAX });
        scale(bytes, longest_trip, waited).max(bytes / 4).max(LEAST_BYTES)
    }

    /// Each slot has its own distances. A standing queue would pass for distance, and grow by the tolerance with every
    /// slot. So all whose windows are full let it run empty at the same moment, which is the handoff.
    fn drain_queue(&mut self) {
        let is_full = self.last_round.most_in_flight > self.bytes / 4 * 3;
        // A much longer trip has waited for a takeover, not in a queue.
        let queued = self.base_trip + self.terms.tolerance / 2..3 * self.tolerated_trip();
        if is_full && queued.contains(&self.trip()) {
            self.bytes = scale(self.bytes, self.base_trip, self.trip()).max(self.step_for(self.bytes));
            self.draining_rounds = 3;
        }
    }

    /// A window that a line has made narrower than a step opens by half in a round, at most.
    fn step_for(&self, bytes: usize) -> usize {
        if bytes < self.terms.step_bytes { bytes / 2 } else { self.terms.step_bytes }
    }

    fn adjust(&mut self) {
        let Terms { idle_bytes, max_bytes, .. } = self.terms;
        let (in_flight, step_bytes) = (self.last_round.most_in_flight, self.step_for(self.bytes));
        let fitting = scale(in_flight, self.tolerated_trip(), self.trip()) + step_bytes;
        let queue = self.trip() - self.base_trip;
        self.is_opening &= queue * OPENING_FACTOR < self.terms.tolerance && self.bytes < idle_bytes;
        let next = if self.is_opening {
            // One large transaction overfills a small window.
            (in_flight.min(self.bytes) * OPENING_FACTOR as usize).max(2 * in_flight).max(self.bytes)
        } else if self.trip() > self.tolerated_trip() {
            self.bytes.midpoint(fitting.min(self.bytes + step_bytes))
        } else {
            fitting.clamp(self.bytes, self.bytes + self.bytes / 8) + step_bytes
        };
        let spare_bytes = scale(in_flight, SPARE, self.trip()).max(in_flight / 2);
        self.bytes = next.min(idle_bytes.max(in_flight + spare_bytes)).clamp(LEAST_BYTES, max_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_time::MS;

    const TERMS: Terms = Terms {
        tolerance: Span::from_ms(25),
        line_time: Span::from_ms(40),
        longest_trip: Span::from_ms(800),
        step_bytes: 16 << 10,
        idle_bytes: 256 << 10,
        max_bytes: 8 << 20,
        all_idle_bytes: 4 << 20,
    };

    /// Holders that keep their windows full, and share a line.
    struct Path {
        now: Moment,
        slot: Slot,
        holders: Vec<SendWindow>,
    }

    impl Path {
        fn new(holders: usize) -> Path {
            let mut path = Path {
                now: Moment::START,
                slot: Slot(0),
                holders: (0..holders).map(|_| SendWindow::new(TERMS)).collect(),
            };
            for _round in 0..2 {
                path.holders
                    .iter_mut()
                    .for_each(|holder| holder.saved(path.now + 20 * MS, Slot(1), path.now, 0, &Uplink::default()));
                path.now += 20 * MS;
            }
            path
        }

        /// Gives the last trip of the next slot.
        fn run_slot(&mut self, bytes_per_ms: usize, distance: Span) -> Span {
            self.slot += 1;
            let end = self.now + 2_000 * MS;
            loop {
                let in_flight: usize = self.holders.iter().map(|holder| holder.bytes).sum();
                let trip = distance.max(MS * in_flight as u64 / bytes_per_ms as u64);
                for holder in &mut self.holders {
                    holder.saved(self.now + trip, self.slot, self.now, holder.bytes, &Uplink::default());
                }
                self.now += trip;
                if self.now >= end {
                    return trip;
                }
            }
        }
    }

    #[test]
    fn a_full_line_keeps_a_short_queue_slot_after_slot() {
        for bytes_per_ms in [1_000, 10_000, 100_000] {
            let mut path = Path::new(1);
            let trips: Vec<u64> = (0..50).map(|_| path.run_slot(bytes_per_ms, 20 * MS) / MS).collect();
            assert!(trips.iter().all(|trip| (40..=70).contains(trip)), "{trips:?} at {bytes_per_ms}");
        }
    }

    #[test]
    fn holders_that_share_a_line_end_up_with_equal_windows() {
        let mut path = Path::new(4);
        path.holders[0].bytes = 2 << 20;
        (0..5).for_each(|_| _ = path.run_slot(10_000, 20 * MS));
        let windows: Vec<usize> = path.holders.iter().map(|holder| holder.bytes).collect();
        assert!(windows[0] < windows[1] + windows[1] / 20, "{windows:?}");
    }

    /// As under a far leader, or when the witnesses' disks slow down.
    #[test]
    fn a_delay_that_no_queue_causes_narrows_no_window() {
        let mut path = Path::new(1);
        path.run_slot(1_000_000, 20 * MS);
        let before = path.holders[0].bytes;
        (0..10).for_each(|_| _ = path.run_slot(1_000_000, 450 * MS));
        assert!(path.holders[0].bytes >= before);
    }

    /// Gateways with windows of 10,000 bytes, 400 ms from a leader that saves 88 bytes a millisecond. Each keeps its window full of
    /// transactions of 250 bytes. Gives the longest trip in each slot.
    fn trips_behind_a_slow_leader(gateways: usize) -> Vec<u64> {
        let mut uplink = Uplink::default();
        uplink.limit_bytes_per_s = Some(250_000);
        let mut holders: Vec<_> = (0..gateways).map(|_| (SendWindow::new(TERMS), 0)).collect();
        let (mut queue, mut now, mut longest) = (std::collections::VecDeque::new(), Moment::START, vec![0; 12]);
        while now < Moment::from_ms(24_000) {
            for (n, (send_window, in_flight)) in holders.iter_mut().enumerate() {
                if *in_flight < send_window.bytes_after(Span::ZERO, &uplink) {
                    *in_flight += 250;
                    queue.push_back((n, now));
                }
            }
            if let Some((n, sent_at)) = queue.pop_front_if(|(_, sent_at)| now.since(*sent_at) >= 400 * MS) {
                let ((send_window, in_flight), slot) = (&mut holders[n], now.ms() / 2_000);
                send_window.saved(now, Slot(1 + slot), sent_at, *in_flight, &uplink);
                *in_flight -= 250;
                longest[slot as usize] = now.since(sent_at).ms().max(longest[slot as usize]);
            }
            now += 250 * MS / 88;
        }
        longest
    }

    #[test]
    fn a_queue_that_takes_most_of_a_slot_does_not_pass_for_distance() {
        for (gateways, settled_from) in [(12, 2), (64, 6)] {
            let trips = trips_behind_a_slow_leader(gateways);
            assert!(trips[settled_from..].iter().all(|trip| (600..=1_100).contains(trip)), "{trips:?} for {gateways}");
        }
    }

    #[test]
    fn a_window_that_starts_small_opens_in_a_few_trips_unless_it_meets_a_queue() {
        for (bytes_per_ms, expected) in [(100_000, 256 << 10..usize::MAX), (100, 0..64 << 10)] {
            let (mut send_window, mut now) = (SendWindow::new(TERMS), Moment::START);
            send_window.start_small(8 << 10);
            for _round in 0..4 {
                let trip = 200 * MS + MS * send_window.bytes as u64 / bytes_per_ms;
                send_window.saved(now + trip, Slot(1), now, send_window.bytes, &Uplink::default());
                now += trip;
            }
            assert!(expected.contains(&send_window.bytes), "{} at {bytes_per_ms}", send_window.bytes);
        }
    }

    #[test]
    fn a_limit_that_vanishes_leaves_the_window_as_it_was() {
        let (mut send_window, mut uplink) = (SendWindow::new(TERMS), Uplink::default());
        let windows =
            [(1, None), (2, Some(125_000)), (3, Some(125_000)), (4, Some(125_000)), (5, None)].map(|(n, limit)| {
                uplink.limit_bytes_per_s = limit;
                let sent_at = Moment::from_ms(n * 600);
                send_window.saved(sent_at + 600 * MS, Slot(1), sent_at, 4_000, &uplink);
                send_window.bytes_after(Span::ZERO, &uplink)
            });
        assert_eq!([windows[3], windows[4]], [5_000, TERMS.idle_bytes]);
    }

    /// What a holder that keeps its window full gets saved in a second, once trips take one and a half round trips.
    fn bytes_per_s(round_trip: Span, limit_bytes_per_s: Option<u64>) -> usize {
        let mut send_window = SendWindow::new(Terms { line_time: 10 * MS, ..TERMS });
        let mut uplink = Uplink::default();
        (uplink.round_trip, uplink.limit_bytes_per_s) = (round_trip, limit_bytes_per_s);
        let (mut now, trip) = (Moment::START, round_trip * 3 / 2);
        for _round in 0..20 {
            send_window.saved(now + trip, Slot(1), now, send_window.bytes_after(Span::ZERO, &uplink), &uplink);
            now += trip;
        }
        scale(send_window.bytes_after(Span::ZERO, &uplink), 1_000 * MS, trip)
    }

    #[test]
    fn distance_does_not_widen_a_window_that_the_line_limits() {
        let windows = [20, 200].map(|ms| bytes_per_s(ms * MS, Some(600_000)) * ms as usize);
        assert_eq!(windows[0], windows[1]);
    }

    #[test]
    fn a_trip_that_the_distance_explains_is_never_too_long() {
        assert!(bytes_per_s(2_000 * MS, None) >= TERMS.idle_bytes / 3);
    }

    #[test]
    fn the_idle_windows_of_a_large_set_come_to_no_more_than_those_of_sixteen() {
        let all_kib = [8, 16, 64, 256].map(|gateways| {
            let (mut send_window, mut uplink) = (SendWindow::new(TERMS), Uplink::default());
            uplink.gateways = gateways;
            for ms in (25..1_000).step_by(25) {
                send_window.saved(Moment::from_ms(ms), Slot(1), Moment::from_ms(ms - 25), 1_000, &uplink);
            }
            (gateways * send_window.bytes_after(Span::ZERO, &uplink)) >> 10
        });
        assert_eq!(all_kib, [2_048, 4_096, 4_096, 4_096]);
    }

    #[test]
    fn the_wait_for_a_takeover_narrows_no_window() {
        let mut send_window = SendWindow::new(TERMS);
        for ms in 5_000..5_020 {
            send_window.saved(Moment::from_ms(ms), Slot(3), Moment::START, 100_000, &Uplink::default());
        }
        assert_eq!(send_window.bytes, TERMS.idle_bytes);
    }

    /// A fifth of three times the peak, under a leader whose machine is suddenly busy.
    #[test]
    fn a_trip_that_gets_a_tenth_of_a_second_longer_holds_back_nothing_of_a_busy_gateway() {
        const BYTES_PER_MS: u64 = 4_800;
        let (mut send_window, uplink) = (SendWindow::new(Terms { tolerance: 250 * MS, ..TERMS }), Uplink::default());
        let mut saved_until = 0;
        for ms in 35..5_000 {
            let sent_at = ms - if ms < 3_000 { 35 } else { 135 };
            let in_flight = ((ms - saved_until) * BYTES_PER_MS) as usize;
            let silence = if sent_at > saved_until { Span::ZERO } else { (ms - saved_until - 35) * MS };
            assert!(in_flight <= send_window.bytes_after(silence, &uplink), "at {ms} ms");
            if sent_at > saved_until {
                send_window.saved(Moment::from_ms(ms), Slot(1), Moment::from_ms(sent_at), in_flight, &uplink);
                saved_until = sent_at;
            }
        }
    }

    #[test]
    fn a_short_spell_of_slow_disks_holds_back_nothing_of_the_usual_load() {
        keep_pace_through_slow_disks(800);
    }

    /// Expected to fail: the usual pace fades, since a full line saves in lumps too.
    #[test]
    #[should_panic = "held back"]
    fn slow_disks_hold_back_nothing_of_the_usual_load() {
        keep_pace_through_slow_disks(4_000);
    }

    /// 4 MB a second, and then syncs of 200 ms, each of which saves what came before it began.
    fn keep_pace_through_slow_disks(for_ms: u64) {
        const BYTES_PER_MS: u64 = 4_000;
        let (mut send_window, uplink) = (SendWindow::new(Terms { tolerance: 200 * MS, ..TERMS }), Uplink::default());
        let (mut saved_until, mut saved_at) = (0, 0);
        for ms in 25..6_000 + for_ms {
            let in_flight = ((ms - saved_until) * BYTES_PER_MS) as usize;
            assert!(in_flight <= send_window.bytes_after((ms - saved_at) * MS, &uplink), "held back at {ms} ms");
            if ms <= 6_000 || ms % 200 == 0 {
                (saved_until, saved_at) = (ms - if ms <= 6_000 { 25 } else { 200 }, ms);
                send_window.saved(Moment::from_ms(ms), Slot(1), Moment::from_ms(saved_until), in_flight, &uplink);
            }
        }
    }

    #[test]
    fn the_prompt_part_of_a_window_leaves_out_its_queue() {
        let mut path = Path::new(1);
        let trip = (0..5).map(|_| path.run_slot(100_000, 20 * MS)).last();
        let prompt_trip = MS * path.holders[0].prompt_bytes() as u64 / 100_000;
        assert!(trip > Some(44 * MS) && prompt_trip < 37 * MS, "{trip:?} and {prompt_trip:?}");
    }

    #[test]
    fn an_unused_window_does_not_grow_and_closes_while_nothing_is_saved() {
        let mut send_window = SendWindow::new(TERMS);
        (1..100).for_each(|round| {
            send_window.saved(
                Moment::from_ms(round * 25),
                Slot(1),
                Moment::from_ms((round - 1) * 25),
                1_000,
                &Uplink::default(),
            )
        });
        assert_eq!(
            [0, 50, 200, 5_000].map(|ms| send_window.bytes_after(ms * MS, &Uplink::default()) >> 10),
            [256, 256, 64, 16]
        );
    }
}
