//! How much a leader may have signed and not yet saved.
//!
//! It has two kinds of receivers. The witnesses set it by how long they take to save. The other gateways get the log from
//! the relay, and need it to lead and witness next, so what the leader has yet to relay counts against its window. What is not
//! granted waits in the intake, where heavy gateways meet it as delay and narrow their own windows.

use tidewater_rules::Slot;
use tidewater_time::{Moment, MovingAverage, Span};

use crate::{
    Context,
    window::{SendWindow, Terms},
};

/// Above what crowded machines and heavy loss add to a trip.
const TOLERANCE: Span = Span::from_ms(200);
/// The coded broadcast and the relay take nearly three times as long. It is also all that a takeover has to fetch.
const LINE_TIME: Span = Span::from_ms(30);
const STEP_BYTES: usize = 32 << 10;
const MAX_BYTES: usize = 6 << 20;
/// A slot begins with what the log takes in this time and so many round trips, and with this much at least. A handoff's backlog
/// and a coded fragment's trip both grow with distance, and a far leader has too few rounds to open its window.
const FIRST_TIME: Span = Span::from_ms(40);
const FIRST_ROUND_TRIPS: u64 = 5;
const LEAST_FIRST_BYTES: usize = 1 << 20;
const SMALL_FIRST_BYTES: usize = 8 << 10;

pub(crate) struct ProposalWindow {
    send_window: SendWindow,
}

impl ProposalWindow {
    pub fn for_new_slot(ctx: &Context, logged: &MovingAverage) -> ProposalWindow {
        let first =
            ProposalWindow::new(logged.within(ctx.now, FIRST_TIME + FIRST_ROUND_TRIPS * ctx.distance.round_trip));
        ProposalWindow { send_window: first.send_window.with_pace(ctx.now, logged) }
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
        };
        ProposalWindow { send_window: SendWindow::new(terms) }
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

    /// The window, when the oldest unsaved fragment has waited for `longest_wait`.
    pub fn bytes(&self, ctx: &Context, longest_wait: Span) -> usize {
        let window = self.send_window.bytes_after(self.send_window.silence(ctx.now, longest_wait), &ctx.uplink);
        // The parcels of a heartbeat or two leave soon enough. Any more show that the log grows faster than the line relays it.
        let backlog = ctx.uplink.unrelayed_bytes.saturating_sub(window / 2);
        window.saturating_sub(backlog).max(window.min(STEP_BYTES))
    }
}
