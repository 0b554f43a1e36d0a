//! How much a leader may have signed and not yet saved.
//!
//! It has two kinds of receivers. The witnesses grant by how long they take to save. The other gateways get the log from
//! the relay, and need it to lead and witness next, so what the leader has yet to relay counts against its window. Their
//! own reports that they are behind come too late for that, and serve where the relay is held up further on. What is not
//! granted waits in the intake, where heavy gateways meet it as delay and narrow their own windows.

use std::collections::{BTreeMap, VecDeque};

use tidewater_rules::{Duty, GatewayId, MAX_LIARS, Position, Slot};
use tidewater_safety::Chain;

use crate::{
    Delivery, Message, Moment, Span,
    context::{Context, Every},
    gateway::credit::{Credit, Terms},
    node::BEHIND,
    pace::Fading,
};

/// Above what crowded machines and heavy loss add to a trip.
const TOLERANCE: Span = Span::from_ms(200);
/// Dealing and the relay take nearly three times as long. It is also all that a takeover has to fetch.
const LINE_TIME: Span = Span::from_ms(30);
const STEP_BYTES: usize = 32 << 10;
const MAX_BYTES: usize = 6 << 20;
/// The window while the relay catches up. The intake gives it to the lightest gateways first.
const CATCH_UP_BYTES: usize = 128 << 10;
/// A slot begins with what the log takes in this time and so many round trips, and with this much at least. A handoff's backlog
/// and a dealt fragment's trip both grow with distance, and a far leader has too few rounds to open its window.
const FIRST_TIME: Span = Span::from_ms(40);
const FIRST_ROUND_TRIPS: u64 = 5;
const LEAST_FIRST_BYTES: usize = 1 << 20;
const SMALL_FIRST_BYTES: usize = 8 << 10;
/// A gateway says that it is behind once it has lacked a saved fragment for this much longer than two trips.
const LATE: Span = Span::from_ms(200);
const REPORT_EVERY: Span = Span::from_ms(40);

pub(in crate::gateway) struct Grant {
    credit: Credit,
    /// When each gateway off duty last said that it is behind.
    behind_at: BTreeMap<GatewayId, Moment>,
}

impl Grant {
    pub fn for_new_slot(ctx: &Context, logged: &Fading) -> Grant {
        Grant::new(logged.within(ctx.now, FIRST_TIME + FIRST_ROUND_TRIPS * ctx.distance.round_trip))
    }

    pub fn new(first_bytes: usize) -> Grant {
        let idle_bytes = first_bytes.clamp(LEAST_FIRST_BYTES, MAX_BYTES);
        let terms = Terms {
            tolerance: TOLERANCE,
            line_time: LINE_TIME,
            longest_trip: Span::MAX,
            step_bytes: STEP_BYTES,
            idle_bytes,
            max_bytes: MAX_BYTES,
        };
        Grant { credit: Credit::new(terms), behind_at: BTreeMap::new() }
    }

    /// The first window would take a slow line for seconds, and the leader's signs of life would drown in it.
    pub fn start_small(&mut self) {
        self.credit.start_small(SMALL_FIRST_BYTES);
    }

    /// How long the quickest fragments of the slot took to be saved, which is their distance.
    pub fn base_trip(&self) -> Span {
        self.credit.base_trip()
    }

    /// A fragment that was signed at `signed_at` is saved. `unsaved_bytes` include it.
    pub fn saved(&mut self, ctx: &Context, slot: Slot, signed_at: Moment, unsaved_bytes: usize) {
        self.credit.saved(ctx.now, slot, signed_at, unsaved_bytes, &ctx.line);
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
        let window = self.credit.bytes_after(longest_wait, &ctx.line);
        // The parcels of a beat or two leave soon enough. Any more show that the log grows faster than the line relays it.
        let backlog = ctx.line.unrelayed_bytes.saturating_sub(window / 2);
        let window = window.saturating_sub(backlog).max(window.min(STEP_BYTES));
        if self.outruns_relay(ctx, slot) { window.min(CATCH_UP_BYTES) } else { window }
    }
}

/// A gateway's side: how long the log has been owed to it.
#[derive(Default)]
pub(in crate::gateway) struct Arrears {
    /// Saved positions that it does not hold yet, each with the time at which it knew of it.
    owed: VecDeque<(Position, Moment)>,
    check: Every,
}

impl Arrears {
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
            ctx.send(ctx.leader(slot), Delivery::Fleeting, Message::Behind { slot });
        }
    }
}
