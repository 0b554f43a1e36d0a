//! A gateway whose program lacks the rules of coming slots.
//!
//! It cannot tell who leads those, so it chooses none and arms none. But it may hold what was saved before them, or be needed
//! for the quorum of an earlier set. So it follows the others' takeover, and gives its seal to the whole new set.

use tidewater_rules::{MAX_LIARS, Slot};

use super::{roster::Roster, succession::Wishes};
use crate::node::Base;

/// The slot beyond its rules for which an honest gateway has given up on the running one.
pub(super) fn wishes(base: &Base, roster: &Roster) -> Option<Wishes> {
    let Base { ctx, chain, .. } = base;
    let (first, _) = ctx.schedule.lacked_rules().filter(|_| !is_left_behind(base, roster))?;
    let epoch = ctx.schedule.epoch(chain.running()).ok()?;
    let slot: Slot = *roster.ranked(ctx, epoch, |said| said.wish.min(said.give_up)).get(MAX_LIARS)?;
    (first..ctx.schedule.end_slot()).contains(&slot).then_some(Wishes { wish: slot, give_up: slot })
}

/// Whether an honest gateway holds a saved fragment beyond its rules. No takeover then looks at the slots that it knows.
pub(super) fn is_left_behind(Base { ctx, .. }: &Base, roster: &Roster) -> bool {
    let beyond = |(first, _)| roster.alive(ctx.now).filter(|(_, said)| said.held.slot >= first).count() > MAX_LIARS;
    ctx.schedule.lacked_rules().is_some_and(beyond)
}
