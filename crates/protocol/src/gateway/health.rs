//! Whether a gateway can take a duty, and whether users should come to it.

use tidewater_rules::{MAX_LIARS, Refusal, SLOT_MS, Slot, VALIDITY_SLOTS};

use super::Gateway;
use crate::{UnreadyReason, context::Context, node::Base};
use tidewater_saving::{BEHIND, is_leaving};

/// Clients let a transaction expire this many slots after their clock's.
const USUAL_EXPIRY_SLOTS: u64 = 20;

impl Gateway {
    /// Whether an epoch that is not over has it. Otherwise the others speak to it only when it asks.
    pub(super) fn is_scheduled(&self, ctx: &Context) -> bool {
        ctx.me.is_some_and(|me| self.peers.audience.binary_search(&me).is_ok())
    }

    /// Why it can neither lead nor witness.
    pub fn why_unfit(&self, Base { ctx, chain, repair, .. }: &Base) -> Option<UnreadyReason> {
        if ctx.needed_rules(chain.running(), self.clock_ms(ctx)).is_some() {
            return Some(UnreadyReason::LacksRules);
        }
        match self.voter() {
            None if ctx.me.is_none() => return Some(UnreadyReason::Unregistered),
            None if ctx.schedule.has_forgotten_slashed() => return Some(UnreadyReason::AwaitsSlashings),
            _ if !self.is_scheduled(ctx) => return Some(UnreadyReason::Unscheduled),
            None => return Some(UnreadyReason::Starting),
            Some(_) => {}
        }
        let is_caught_up = repair.lag(ctx) < BEHIND && self.catch_up.is_none();
        if self.draining_since.is_some() {
            Some(UnreadyReason::Stopping)
        } else if ctx.disk_is_stuck() {
            Some(UnreadyReason::DiskStuck)
        } else if !is_caught_up {
            Some(UnreadyReason::CatchingUp)
        } else {
            self.peers.is_past_schedule(ctx, chain.running()).then_some(UnreadyReason::PastSchedule)
        }
    }

    /// Why it would rather not lead. A stop waits for the end of a usual turn, but not of one that has begun early.
    pub(super) fn why_it_declines(&self, Base { ctx, .. }: &Base) -> Option<&'static str> {
        let has_long_turn = || self.saving.leading().is_some_and(|slot| self.peers.left_ms(ctx, slot) > 2 * SLOT_MS);
        let is_leaving = self.draining_since.is_some() && has_long_turn();
        self.self_check.reason().or(is_leaving.then(|| UnreadyReason::Stopping.words()))
    }

    /// Why no new transaction is taken now.
    pub(super) fn closed(&self, base: &Base) -> Option<Refusal> {
        self.saving.closed(&base.ctx.saving, &base.chain, self.view(base))
    }

    /// Why a gateway that is fit and has the log is not ready all the same.
    pub fn why_users_should_leave(&self, base: &Base) -> Option<UnreadyReason> {
        let (ctx, running) = (&base.ctx, base.chain.running());
        let usual_expiry = ctx.schedule.genesis().slot_at(self.clock_ms(ctx)) + USUAL_EXPIRY_SLOTS;
        match self.closed(base) {
            _ if !self.hears_quorum || self.pacemaker.isolation.is_cut_off => Some(UnreadyReason::NoQuorum),
            // Whoever restarts gateways in turn goes on to the next once this one is ready, so a takeover must be able to use it.
            _ if self.voter().is_none_or(|voter| voter.first_usable() > running) => Some(UnreadyReason::SitsOut),
            _ if self.may_lack_own_answers(base) => Some(UnreadyReason::CatchingUp),
            Some(Refusal::BacklogFull) => Some(UnreadyReason::BacklogFull),
            Some(Refusal::ScheduleEnded) => Some(UnreadyReason::PastSchedule),
            Some(_) if is_leaving(&ctx.saving, &base.chain, self.view(base)) => Some(UnreadyReason::Unscheduled),
            Some(_) => Some(UnreadyReason::Unheard),
            None => (usual_expiry > running + VALIDITY_SLOTS).then_some(UnreadyReason::SlotOverdue),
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
        self.saving.leading().is_some()
    }

    /// Whether it hears a quorum, and no honest one of them has gone on to a later slot.
    pub fn is_level(&self, Base { ctx, chain, .. }: &Base) -> bool {
        let ahead = self.peers.alive(ctx.now).filter(|(_, said)| said.held.slot > chain.held().header.slot);
        self.hears_quorum && ahead.count() <= MAX_LIARS
    }
}
