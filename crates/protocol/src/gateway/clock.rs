//! The time by which slots begin and end.
//!
//! It is the median of the gateways' wall clocks, so a minority of wrong ones moves nothing. A majority can be wrong too,
//! as when they share a time server, and slots that were skipped cannot be had back. So when the median jumps, the chain
//! runs on by its monotonic clocks, and follows only a jump that lasts or that brings it nearer to the running slot.

use crate::{Moment, Span};

use tidewater_rules::{MAX_LIARS, SLOT_MS, Slot};

use crate::context::Context;

/// A smaller change of the median is followed at once. It costs one slot at most.
const JUMP_MS: u64 = SLOT_MS;
/// How long a larger one must last.
const LASTING: Span = Span::from_ms(30_000);

/// A peer's two clocks, each as its lead over this node's monotonic clock in milliseconds.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    wall: i64,
    chain: i64,
}

impl Reading {
    pub fn new(ctx: &Context, wall_ms: u64, chain_ms: u64) -> Reading {
        Reading { wall: Reading::lead(ctx, wall_ms), chain: Reading::lead(ctx, chain_ms) }
    }

    fn lead(ctx: &Context, unix_ms: u64) -> i64 {
        (unix_ms as i64).saturating_sub(ctx.now.ms() as i64)
    }
}

#[derive(Default)]
pub(super) struct Clock {
    /// The chain's lead over the monotonic clock, once enough peers have been heard.
    lead_ms: Option<i64>,
    /// Since when the wall clocks have been far from the chain's time.
    jumped_at: Option<Moment>,
}

fn median(mut values: Vec<i64>) -> i64 {
    let middle = values.len() / 2;
    *values.select_nth_unstable(middle).1
}

impl Clock {
    pub fn set(&mut self, ctx: &Context, readings: &[Reading], running: Slot) {
        if readings.len() <= 2 * MAX_LIARS {
            return;
        }
        let wall = median(readings.iter().map(|reading| reading.wall).collect());
        let agreed = median(readings.iter().map(|reading| reading.chain).collect());
        // Gateways that started while the clocks were wrong have only the log to tell them so.
        let by_the_log = Reading::lead(ctx, ctx.schedule.genesis().slot_start_ms(running));
        let is_nearer = |lead: i64, than: i64| lead.abs_diff(by_the_log) < than.abs_diff(by_the_log);
        // Each reading is late by its trip, so a clock that always followed the others' would fall behind with them. And
        // one that followed them away from the log would swing to and fro, where its own reading decides the median.
        let stands = |own: i64| own.abs_diff(agreed) < JUMP_MS / 4 || is_nearer(own, agreed);
        // After a start its own wall clock stands in, since most of the others may have started on wrong ones.
        let own = self.lead_ms.unwrap_or(Reading::lead(ctx, ctx.unix_ms));
        let chain = if stands(own) { own } else { agreed };
        let has_jumped = wall.abs_diff(chain) > JUMP_MS && is_nearer(chain, wall);
        self.jumped_at = has_jumped.then(|| self.jumped_at.unwrap_or(ctx.now));
        let holds = self.jumped_at.is_some_and(|at| ctx.since(at) < LASTING);
        self.lead_ms = Some(if holds { chain } else { wall });
    }

    pub fn unix_ms(&self, ctx: &Context) -> u64 {
        self.lead_ms.map_or(ctx.unix_ms, |lead| ctx.now.ms().saturating_add_signed(lead))
    }
}
