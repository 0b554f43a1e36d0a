//! Whether a gateway can take a duty, and whether users should come to it.

use tidewater_rules::{MAX_LIARS, Refusal, Slot, VALIDITY_SLOTS};

use super::Gateway;
use crate::{
    Hindrance,
    context::Context,
    node::{BEHIND, Base},
};

/// Clients let a transaction expire this many slots after their clock's.
const USUAL_EXPIRY_SLOTS: u64 = 20;

impl Gateway {
    /// Whether an epoch that is not over has it. Otherwise the others speak to it only when it asks.
    pub(super) fn is_scheduled(&self, ctx: &Context) -> bool {
        ctx.me.is_some_and(|me| self.roster.audience.binary_search(&me).is_ok())
    }

    /// Why it can neither lead nor witness.
    pub fn why_unfit(&self, Base { ctx, chain, repair, .. }: &Base) -> Option<Hindrance> {
        if ctx.needed_rules(chain.running(), self.clock_ms(ctx)).is_some() {
            return Some(Hindrance::LacksRules);
        }
        match self.voter() {
            None if ctx.me.is_none() => return Some(Hindrance::Unregistered),
            None if ctx.schedule.has_forgotten_slashed() => return Some(Hindrance::AwaitsSlashings),
            _ if !self.is_scheduled(ctx) => return Some(Hindrance::Unscheduled),
            None => return Some(Hindrance::Starting),
            Some(_) => {}
        }
        let is_caught_up = repair.lag(ctx) < BEHIND && self.chase.is_none();
        if self.draining_since.is_some() {
            Some(Hindrance::Stopping)
        } else if ctx.disk_is_stuck() {
            Some(Hindrance::DiskStuck)
        } else if !is_caught_up {
            Some(Hindrance::CatchingUp)
        } else {
            self.roster.is_past_schedule(ctx, chain.running()).then_some(Hindrance::PastSchedule)
        }
    }

    /// Why a gateway that is fit and has the log is not ready all the same.
    pub fn why_users_should_leave(&self, base: &Base) -> Option<Hindrance> {
        let (ctx, running) = (&base.ctx, base.chain.running());
        let usual_expiry = ctx.schedule.genesis().slot_at(self.clock_ms(ctx)) + USUAL_EXPIRY_SLOTS;
        match self.closed(base) {
            _ if !self.hears_quorum => Some(Hindrance::NoQuorum),
            // Whoever restarts gateways in turn goes on to the next once this one is ready, so a takeover must be able to use it.
            _ if self.voter().is_none_or(|voter| voter.first_usable() > running) => Some(Hindrance::SitsOut),
            _ if self.may_lack_own_answers(base) => Some(Hindrance::CatchingUp),
            Some(Refusal::BacklogFull) => Some(Hindrance::BacklogFull),
            Some(Refusal::ScheduleEnded) => Some(Hindrance::PastSchedule),
            Some(_) => Some(Hindrance::Unheard),
            None => (usual_expiry > running + VALIDITY_SLOTS).then_some(Hindrance::SlotOverdue),
        }
    }

    /// Whether an earlier process may have called entries saved that its saved log lacks. A power cut can take every certificate for
    /// those, and a tail that a takeover has adopted counts only from the next checkpoint.
    pub(super) fn may_lack_own_answers(&self, Base { chain, .. }: &Base) -> bool {
        let held = &chain.held().header;
        let whole_below = if chain.saved_len() == held.end_index() { held.slot } else { chain.root().position.slot };
        // Slot 0 has no entries.
        self.voter().is_none_or(|voter| voter.fit_from() > whole_below.max(Slot(1)))
    }

    pub fn is_leading(&self) -> bool {
        self.rounds.leader().is_some()
    }

    /// Whether it hears a quorum, and no honest one of them has gone on to a later slot.
    pub fn is_level(&self, Base { ctx, chain, .. }: &Base) -> bool {
        let ahead = self.roster.alive(ctx.now).filter(|(_, said)| said.held.slot > chain.held().header.slot);
        self.hears_quorum && ahead.count() <= MAX_LIARS
    }
}
