//! Keeps the chain going after wrong clocks have taken it ahead of the time.
//!
//! Gateways that all start on clocks that are ahead cannot tell that from a long outage, so they leap to a far slot. Their
//! votes cannot be taken back, and those that restart later sit out every slot up to that one. So the chain carries on from
//! there, and its leader keeps the log until the time has caught up. It does the same after a sign-off of slots that are
//! far ahead. Nothing here bears on which votes are valid.

use tidewater_rules::{Epoch, MAX_EARLY_SLOTS, MAX_LIARS, SLOT_MS, Slot};

use super::roster::Roster;
use crate::{Presence, Span, context::Context};

/// A turn that lasts as long as this many slots is waited out.
const BEARABLE_SLOTS: u64 = 3;
/// After a leap the chain runs on for 15 slots before it follows corrected clocks, and takeovers need as many again.
const SPARE_SLOTS: u64 = 2 * MAX_EARLY_SLOTS;

/// By how many slots wrong clocks have put the chain ahead. Slots may start that much earlier.
///
/// From the genesis time on takeovers do not add to it, so however many leaders fail, the chain gains no more on the clock than it usually can.
#[derive(Default)]
pub(super) struct HeadStart {
    pub slots: u64,
    /// The first slot after a sign-off that is ordered, and has yet to take effect.
    pub ordered_below: Slot,
    /// The highest that this gateway has made, or may have.
    pub own_wish: Slot,
    /// The slot that was due at the last update.
    due: Slot,
}

impl HeadStart {
    pub fn update(&mut self, ctx: &Context, roster: &Roster, epoch: &Epoch, running: Slot, due: Slot) {
        // No slot comes due before the genesis time, so the slots that failures use up until then must not count.
        let is_before_genesis = roster.clock_ms(ctx) < ctx.schedule.genesis().time_ms;
        // Takeovers would only use up the slots after an order, while the ledger waits for the last holders.
        let sat_out = |said: &Presence| {
            let is_lead = is_before_genesis || said.arms_from > self.ordered_below;
            if is_lead { said.arms_from.saturating_sub(1) } else { Slot(0) }
        };
        let reached = roster.ranked(ctx, epoch, |said| said.bound.max(sat_out(said)));
        let by_an_honest_one = reached.get(MAX_LIARS).map_or(running, |slot| running.max(*slot));
        // A single gateway that sits slots out can be the one that a quorum lacks. Its word is good as far as this one has wished too.
        let borne_out = roster.ranked(ctx, epoch, sat_out).first().map_or(running, |slot| self.own_wish.min(*slot));
        let ahead = by_an_honest_one.max(borne_out).min(ctx.schedule.end_slot()).since(due);
        // Another gateway's slot can be due a moment before this one's.
        let has_leapt = ahead > self.slots + MAX_EARLY_SLOTS + 1;
        // If it has seen the clocks go back, it knows which part of the lead is theirs and which is the takeovers'.
        let by_the_clocks = self.slots + std::mem::replace(&mut self.due, due).since(due);
        let most = if has_leapt { by_the_clocks } else { self.slots };
        let is_unexplained = ahead > most + MAX_EARLY_SLOTS + 1;
        self.slots = if is_unexplained || is_before_genesis { ahead } else { most.min(ahead) };
    }
}

/// Whether a leap to `due` would land so near the schedule's end that a takeover from there might find no slot. Right clocks
/// lead there only while the ledger is out of reach.
///
/// It is no leap if the running slot has lasted that long, by this gateway's monotonic `age` of it or by an honest peer's wish.
pub(super) fn is_leap_to_dead_end(ctx: &Context, roster: &Roster, running: Slot, age: Span, due: Slot) -> bool {
    let wished = ctx
        .schedule
        .epoch(running)
        .ok()
        .and_then(|epoch| roster.ranked(ctx, epoch, |said| said.wish).get(MAX_LIARS).copied());
    let borne_out = (running + age.ms() / SLOT_MS).max(wished.unwrap_or(running));
    let spare_slots = SPARE_SLOTS.min(ctx.schedule.newest_terms().lookahead_slots / 4);
    due.since(borne_out) > MAX_EARLY_SLOTS && due + spare_slots >= ctx.schedule.end_slot()
}

/// Whether to end the running slot, which has lasted `age`, so that gateways which have restarted in it can vote again.
///
/// They may not be kept waiting if the others that are up are no quorum, since nothing becomes final. A single one may, for as long as failed
/// leaders could make it. Its word ends a slot less often than the clock does, so a liar cannot keep the chain ahead.
pub(super) fn is_sat_out(ctx: &Context, roster: &Roster, running: Slot, age: Span) -> bool {
    let left_slots = roster.left_ms(ctx, running) / SLOT_MS;
    let Some(epoch) = ctx.schedule.epoch(running).ok().filter(|_| left_slots >= BEARABLE_SLOTS) else { return false };
    let is_endless = left_slots > MAX_EARLY_SLOTS + 1 && age.ms() > BEARABLE_SLOTS * SLOT_MS;
    let voting_from = roster.ranked(ctx, epoch, |said| said.arms_from);
    let absent = voting_from.iter().filter(|from| **from > running).count();
    // Seals cannot be taken back, and one from an empty disk does not count. So a takeover that would wait is not begun.
    let can_be_passed = || roster.lacks(ctx, running, true, Slot::MAX).is_none();
    absent > 0 && (is_endless || voting_from.len() - absent < epoch.quorum()) && can_be_passed()
}
