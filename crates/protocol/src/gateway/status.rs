//! What a gateway tells its operator.

use tidewater_rules::Slot;
use tidewater_safety::Voter;

use super::{Gateway, Standing};
use crate::{
    Remedy, Status,
    handoff::{listing, peers::ALIVE_FOR},
    node::Base,
    recovery::{rejoin, stall},
};
use tidewater_saving::BEHIND;
use tidewater_time::MS;

/// A sign-off that ends under retired rules would give up an upload by a timer, so it has to reach the `first` slot after them.
fn past_retired_rules((words, remedy): (String, Remedy), first: Slot) -> (String, Remedy) {
    match remedy {
        Remedy::SignOff(slot) if slot < first => (
            format!("gateways with their record of the old rules, or a sign-off of slot {first}"),
            Remedy::SignOff(first),
        ),
        _ => (words, remedy),
    }
}

impl Gateway {
    /// The last slot in which, as far as it has heard, any gateway can have signed.
    fn highest_wish(&self, Base { ctx, chain, .. }: &Base) -> Slot {
        let (own, wishes) = match &self.standing {
            Standing::Voting(voter) => {
                (voter.votes().wished, self.peers.audience.iter().map(|id| self.peers.reach(*id)).collect())
            }
            Standing::Rejoining { rejoin, votes, .. } => {
                let own = rejoin.believed(ctx, votes.as_ref());
                (own.unwrap_or_else(|| rejoin.forgotten(ctx, &self.peers, chain.running())), rejoin.wishes())
            }
        };
        // A gateway without a record may stay out until all that it can have forgotten is signed off.
        let forgotten = self.peers.forgotten().unwrap_or_default().min(ctx.schedule.end_slot() - 1);
        // Operators sign this slot off for good, and nothing runs up to it, so no mere wish may put it far ahead.
        let credible = rejoin::credible(ctx, &self.peers, wishes.clone()).max(ctx.ordered_below().saturating_sub(1));
        let least = own.max(forgotten).max(chain.running()).max(ctx.schedule.retired_below());
        wishes.into_iter().filter(|wish| *wish <= credible).fold(least, Slot::max)
    }

    /// What a chain waits for after a sign-off of all that was published.
    fn awaited_schedule(&self, Base { ctx, .. }: &Base) -> Option<(String, Remedy)> {
        (self.voter()?.votes().signed_off_below >= self.peers.end_slot(ctx))
            .then(|| ("the ledger to publish the slots after those that were signed off".into(), Remedy::Ledger))
    }

    /// What a chain that has stopped waits for, if no takeover can succeed without it.
    fn stall(&self, base: &Base, top: Slot) -> Option<(String, Remedy)> {
        if let Some((missing, ordered)) = base.ctx.board.missing.as_ref().zip(base.ctx.board.ordered) {
            let words =
                format!("a node to bring {missing}, or for orders to give that up, in the sign-off of slot {ordered}");
            return Some((words, Remedy::SignOff(ordered)));
        }
        let Some(voter) = self.voter().filter(|_| self.hears_quorum) else {
            return Some((
                format!("a quorum of gateways with their disks, to speak for slot {top}"),
                Remedy::SignOff(top),
            ));
        };
        let unresolved = stall::unresolved(base, &self.peers, voter, top, Slot(0), false);
        let words = stall::find(base, &self.peers, voter, top)?;
        Some((words, unresolved.map_or(Remedy::SignOff(base.chain.running()), Remedy::from)))
    }

    /// What it waits for in words, and what would end that. The chain has `stopped` if nothing becomes final.
    fn wait(&self, base: &Base, status: &Status, stopped: bool) -> Option<(String, Remedy)> {
        let (ctx, idle) = (&base.ctx, base.ctx.since(base.chain.progress_at));
        if ctx.disk().awaits_ledger() {
            return Some(("the ledger, to agree to the move of this gateway's folder".into(), Remedy::Ledger));
        }
        if let Some(words) = ctx.awaited_rules(base.chain.running(), self.clock_ms(ctx)) {
            return Some((words, Remedy::Adoption));
        }
        if stopped && let Some(stall) = self.awaited_schedule(base).or_else(|| self.stall(base, status.highest_wish)) {
            return Some(stall);
        }
        // A coming leader can hold a few late seals while the log grows. That is no reason to sign a slot off.
        if let Some(words) = self.candidate.waiting_for.clone().filter(|_| idle > BEHIND) {
            return Some((words, self.candidate.remedy));
        }
        let needs_ledger = |next: Slot| {
            listing::is_narrow(ctx, &self.peers, next)
                && self.peers.can_run(ctx, next, ctx.now.saturating_sub(ALIVE_FOR))
                && !ctx.armed_slots().reaches(base.chain.running() + 1)
        };
        if idle > BEHIND && status.next_slot.is_some_and(needs_ledger) {
            return Some((listing::AWAITED.into(), Remedy::Ledger));
        }
        (idle > 6 * BEHIND).then(|| {
            if self.peers.is_past_schedule(ctx, status.next_slot.unwrap_or(base.chain.running())) {
                ("the ledger to publish more of the schedule".into(), Remedy::Ledger)
            } else {
                ("a leader and enough witnesses that are up, fit and in reach of each other".into(), Remedy::Gateways)
            }
        })
    }

    pub fn describe(&self, base: &Base, status: &mut Status) {
        let (ctx, running) = (&base.ctx, base.chain.running());
        status.next_slot = self.voter().map(Voter::bound).filter(|next| *next > running);
        status.highest_wish = self.highest_wish(base);
        let record_from = self.voter().map(|voter| voter.votes().covers_from).filter(|_| !ctx.disk().is_stale());
        status.record_from = record_from.filter(|from| ctx.synced_record_from == Some(*from));
        status.pending = self.saving.pending();
        status.is_cut_off = self.pacemaker.isolation.is_cut_off || !self.hears_quorum;
        status.stand_in_ms = self.peers.stand_in_ms(ctx);
        status.gateways_alive = ctx.schedule.epoch(running).map_or(0, |epoch| self.voters_in(base, epoch));
        status.declining = self.peers.alive(ctx.now).filter(|(_, said)| said.declines).map(|(id, _)| id).collect();
        status.busiest = tidewater_saving::busiest(&ctx.saving, &self.peers);
        let stands_still = ctx.since(base.chain.progress_at) > BEHIND;
        // A leader and its witnesses go on saving though no quorum is left to end their slot.
        let stopped = stands_still || base.lacks_finality(ctx.now);
        let wait = self.wait(base, status, stopped).map(|wait| past_retired_rules(wait, ctx.schedule.retired_below()));
        let (waiting_for, remedy) = wait.unzip();
        status.waiting_for = waiting_for;
        let waits = stopped && (status.waiting_for.is_some() || ctx.since(base.chain.progress_at) > 3 * BEHIND);
        let misses_gateways = waits && remedy != Some(Remedy::Adoption);
        status.attendance = self.attendance(base, misses_gateways.then_some(status.highest_wish));
        status.attendance.remedy = remedy.unwrap_or_default();
        let can_do_without = |slot: Slot| {
            let Some((duty, me)) = ctx.duty(slot).zip(ctx.me).filter(|(duty, me)| duty.involves(*me)) else {
                return true;
            };
            let others = duty.witnesses.into_iter().filter(|id| *id != me);
            let since = ctx.now.saturating_sub(ALIVE_FOR);
            duty.leader != me && others.filter(|id| self.peers.is_fit(*id, slot, since)).count() >= duty.rule.receipts
        };
        let free = self.saving.leading().is_none() && [running].into_iter().chain(status.next_slot).all(can_do_without);
        // The others must have had the time to hear that it is stopping.
        let is_done = |since| self.voter().is_none() || (ctx.since(since) > 100 * MS && free && status.pending == 0);
        status.safe_to_stop = self.draining_since.is_some_and(is_done);
    }
}
