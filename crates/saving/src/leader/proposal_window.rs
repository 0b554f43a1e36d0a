//! How much a leader may have signed and not yet saved.
//!
//! It has two kinds of receivers. The witnesses set it by how long they take to save. The other gateways get the log from
//! the relay, and need it to lead and witness next, so what the leader has yet to relay counts against its window. Their
//! own reports that they are behind come too late for that, and serve where the relay is held up further on. What is not
//! granted waits in the intake, where heavy gateways meet it as delay and narrow their own windows.

use std::collections::{BTreeMap, VecDeque};

use tidewater_rules::{Duty, GatewayId, MAX_LIARS, Position, Slot};
use tidewater_safety::Chain;

use crate::{
    BEHIND, Context,
    window::{SendWindow, Terms},
};
use tidewater_messages::{Delivery, Message};
use tidewater_time::{Every, Moment, MovingAverage, Span};

/// Above what crowded machines and heavy loss add to a trip.
const TOLERANCE: Span = Span::from_ms(200);
/// The coded broadcast and the relay take nearly three times as long. It is also all that a takeover has to fetch.
const LINE_TIME: Span = Span::from_ms(30);
const STEP_BYTES: usize = 32 << 10;
const MAX_BYTES: usize = 6 << 20;
/// The window while the relay catches up. The intake gives it to the lightest gateways first.
const CATCH_UP_BYTES: usize = 128 << 10;
/// A slot begins with what the log takes in this time and so many round trips, and with this much at least. A handoff's backlog
/// and a coded fragment's trip both grow with distance, and a far leader has too few rounds to open its window.
const FIRST_TIME: Span = Span::from_ms(40);
const FIRST_ROUND_TRIPS: u64 = 5;
const LEAST_FIRST_BYTES: usize = 1 << 20;
const SMALL_FIRST_BYTES: usize = 8 << 10;
/// A gateway says that it is behind once it has lacked a saved fragment for this much longer than two trips.
const LATE: Span = Span::from_ms(200);
const REPORT_EVERY: Span = Span::from_ms(40);

pub(crate) struct ProposalWindow {
    send_window: SendWindow,
    /// When each gateway off duty last said that it is behind.
    behind_at: BTreeMap<GatewayId, Moment>,
}

impl ProposalWindow {
    pub fn for_new_slot(ctx: &Context, logged: &MovingAverage) -> ProposalWindow {
        let first =
            ProposalWindow::new(logged.within(ctx.now, FIRST_TIME + FIRST_ROUND_TRIPS * ctx.distance.round_trip));
        // A load that has made waits long is not one to keep up.
        let send_window =
            if ctx.distance.is_calm() { first.send_window.with_pace(ctx.now, logged) } else { first.send_window };
        ProposalWindow { send_window, ..first }
    }

    pub fn new(first_bytes: usize) -> ProposalWindow {
        let idle_bytes = first_bytes.clamp(LEAST_FIRST_BYTES, MAX_BYTES);
        let terms = Terms {
            tolerance: TOLERANCE,
            line_time: LINE_TIME,
            longest_trip: Span::MAX,
            step_bytes: STEP_BYTES,
            idle_bytes,
            max_bytes: MAX_BYTES,
            all_idle_bytes: usize::MAX,
        };
        ProposalWindow { send_window: SendWindow::new(terms), behind_at: BTreeMap::new() }
    }

    /// The first window would take a slow line for seconds, and the leader's signs of life would drown in it.
    pub fn start_small(&mut self) {
        self.send_window.start_small(SMALL_FIRST_BYTES);
    }

    /// How long the quickest fragments of the slot took to be saved, which is their distance.
    pub fn base_trip(&self) -> Span {
        self.send_window.base_trip()
    }

    /// A fragment that was signed at `signed_at` is saved. `unsaved_bytes` include it.
    pub fn saved(&mut self, ctx: &Context, slot: Slot, signed_at: Moment, unsaved_bytes: usize) {
        self.send_window.saved(ctx.now, slot, signed_at, unsaved_bytes, &ctx.uplink);
    }

    pub fn hear_behind(&mut self, ctx: &Context, duty: &Duty, from: GatewayId) {
        if !duty.involves(from) {
            self.behind_at.insert(from, ctx.now);
        }
    }

    /// Whether more than two thirds of the gateways off duty are behind. A few slow or lying ones hold nobody up.
    fn outruns_relay(&self, ctx: &Context, slot: Slot) -> bool {
        let behind = self.behind_at.values().filter(|at| ctx.since(**at) < 4 * REPORT_EVERY).count();
        let off_duty = || Some(ctx.schedule.epoch(slot).ok()?.members.len() - ctx.duty(slot)?.witnesses.len() - 1);
        behind > MAX_LIARS && off_duty().is_some_and(|off_duty| 3 * behind > 2 * off_duty)
    }

    /// The window, when the oldest unsaved fragment has waited for `longest_wait`.
    pub fn bytes(&self, ctx: &Context, slot: Slot, longest_wait: Span) -> usize {
        let window =
            self.send_window.bytes_while(longest_wait, self.send_window.silence(ctx.now, longest_wait), &ctx.uplink);
        // The parcels of a heartbeat or two leave soon enough. Any more show that the log grows faster than the line relays it.
        let backlog = ctx.uplink.unrelayed_bytes.saturating_sub(window / 2);
        let window = window.saturating_sub(backlog).max(window.min(STEP_BYTES));
        if self.outruns_relay(ctx, slot) { window.min(CATCH_UP_BYTES) } else { window }
    }
}

/// A gateway's side: how long the log has been owed to it.
#[derive(Default)]
pub(crate) struct RelayLag {
    /// Saved positions that it does not hold yet, each with the time at which it knew of it.
    owed: VecDeque<(Position, Moment)>,
    check: Every,
}

impl RelayLag {
    /// Tells the leader if the log is arriving late. A gateway that is much further behind is not waited for.
    pub fn report(&mut self, ctx: &mut Context, chain: &Chain, trip: Span) {
        if !self.check.due(ctx.now, REPORT_EVERY) {
            return;
        }
        if self.owed.len() as u64 <= 2 * BEHIND / REPORT_EVERY {
            self.owed.push_back((chain.best().position(), ctx.now));
        }
        self.owed.retain(|(position, _)| *position > chain.held().position());
        if self.owed.front().is_some_and(|(_, since)| (LATE + 2 * trip..BEHIND).contains(&ctx.since(*since))) {
            let slot = chain.running();
            ctx.send(ctx.leader(slot), Delivery::LatestOnly, Message::Behind { slot });
        }
    }
}
