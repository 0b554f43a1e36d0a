//! The time by which slots begin and end.
//!
//! It is the median of the gateways' wall clocks, so a minority of wrong ones moves nothing. A majority can be wrong too,
//! as when they share a time server, and slots that were skipped cannot be had back. So when the median jumps, the chain
//! runs on by its monotonic clocks, and follows only a jump that lasts or that brings it nearer to the running slot.
//!
//! The ledger publishes the schedule by its own time. Clocks that are minutes ahead of that could
//! stop the chain, whichever side is wrong. So the ledger's time stands in for them.

use crate::{Moment, Span, context::Context};

use tidewater_rules::{MAX_EARLY_SLOTS, MAX_LIARS, SLOT_MS, Slot};

/// A smaller change of the median is followed at once. It costs one slot at most.
const JUMP_MS: u64 = SLOT_MS;
/// How long a larger one must last.
const LASTING: Span = Span::from_ms(30_000);
/// So many slots are left for takeovers when the ledger's time stands in.
const LAST_SLOTS: u64 = 4;
/// Half the default lookahead. One slot lasts as long as the lead once the clocks are set right, so a longer one allows no more.
const MOST_LEAD_SLOTS: u64 = 75;
/// Failed leaders alone put the log no further ahead of the time.
const MOST_EARLY_MS: u64 = (MAX_EARLY_SLOTS + 1) * SLOT_MS;
/// The chain keeps a lead over the ledger's time in whole steps, so that all gateways agree on it. A step leaves room for
/// slots that are early and for those that are overdue, so neither changes that lead.
const LEAD_STEP_MS: u64 = MOST_EARLY_MS + 8 * SLOT_MS;

/// A peer's two clocks, each as its lead over this node's monotonic clock in milliseconds.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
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
pub(crate) struct Clock {
    /// The chain's lead over the monotonic clock, once enough peers have been heard.
    lead_ms: Option<i64>,
    /// Since when the wall clocks have been far from the chain's time.
    jumped_at: Option<Moment>,
    /// Until when the chain runs on by its monotonic clocks, if it does.
    held_until: Option<Moment>,
    /// The wall clocks' lead, while the ledger's time stands in for them.
    overruled_lead_ms: Option<i64>,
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
        self.held_until = self.jumped_at.map(|at| at + LASTING).filter(|until| ctx.now < *until);
        let ledger = self.stand_in(ctx, wall, by_the_log);
        self.overruled_lead_ms = ledger.and(Some(wall));
        self.lead_ms = Some(if self.held_until.is_some() { chain } else { ledger.unwrap_or(wall) });
    }

    /// Whether a jump has lasted since the clock was set. A wish by the old time would put the chain a slot further ahead.
    pub fn is_stale(&self, ctx: &Context) -> bool {
        self.held_until.is_some_and(|until| ctx.now >= until)
    }

    /// The lead to go by, while the wall clocks are over half a lookahead ahead of the ledger's time.
    ///
    /// A time behind the log makes one slot last until it has caught up. So a log that is ahead of the ledger keeps about
    /// its lead, up to that limit. One that has followed the clocks beyond it keeps to them until the schedule runs out.
    fn stand_in(&self, ctx: &Context, wall: i64, by_the_log: i64) -> Option<i64> {
        let ((word, heard_at), genesis) = (ctx.ledger, ctx.schedule.genesis());
        let ledger = Reading::lead(ctx, word.unix_ms?.saturating_add(ctx.since(heard_at).ms()));
        let most_slots = MOST_LEAD_SLOTS.min(ctx.schedule.newest_terms().lookahead_slots / 2);
        let limit = ledger.saturating_add((most_slots * SLOT_MS) as i64);
        let unexplained_ms = by_the_log.max(ledger).abs_diff(ledger).saturating_sub(MOST_EARLY_MS);
        let kept_ms = unexplained_ms.div_ceil(LEAD_STEP_MS).saturating_mul(LEAD_STEP_MS);
        let stand_in = ledger.saturating_add_unsigned(kept_ms).min(limit);
        let has_followed = wall.abs_diff(by_the_log) < limit.abs_diff(by_the_log);
        let runs_out = genesis.slot_at(Clock::at(ctx, wall)).saturating_add(LAST_SLOTS) >= ctx.schedule.end_slot();
        (wall > limit && (!has_followed || runs_out || self.overruled_lead_ms.is_some())).then_some(stand_in)
    }

    fn at(ctx: &Context, lead_ms: i64) -> u64 {
        ctx.now.ms().saturating_add_signed(lead_ms)
    }

    /// What the wall clocks show, while the ledger's time stands in for them.
    pub fn overruled_ms(&self, ctx: &Context) -> Option<u64> {
        self.overruled_lead_ms.map(|lead| Clock::at(ctx, lead))
    }

    pub fn unix_ms(&self, ctx: &Context) -> u64 {
        self.lead_ms.map_or(ctx.unix_ms, |lead| Clock::at(ctx, lead))
    }
}
