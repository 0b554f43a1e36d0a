//! What a gateway tells its operator.

use tidewater_rules::{MAX_EARLY_SLOTS, Slot};
use tidewater_safety::{Objection, Voter};

use super::{Gateway, Standing, carriage, impasse, listing, rejoin, roster::ALIVE_FOR};
use crate::{
    Remedy, Status,
    context::MS,
    node::{BEHIND, Base},
};

impl Gateway {
    /// The last slot in which, as far as it has heard, any gateway can have signed.
    fn highest_wish(&self, base: &Base) -> Slot {
        let (ctx, forgettable) = (&base.ctx, self.forgettable(base).unwrap_or_default());
        let (own, wishes) = match &self.standing {
            Standing::Voting(voter) => {
                (voter.votes().wished, self.roster.audience.iter().map(|id| self.roster.reach(*id)).collect())
            }
            Standing::Rejoining { rejoin, votes, .. } => {
                (votes.as_ref().map_or(Slot(0), |v| v.wished), rejoin.wishes())
            }
        };
        // Operators sign this slot off for good, and nothing runs up to it, so no liar may put it far ahead.
        let credible = rejoin::credible(ctx, &self.roster, wishes.clone()).max(forgettable);
        wishes.into_iter().filter(|wish| *wish <= credible).fold(own.max(base.chain.running()), Slot::max)
    }

    /// If so many gateways are starting without a record that only the schedule bounds their votes, the slot to sign off.
    fn forgotten_up_to(&self, Base { ctx, chain, .. }: &Base, highest_wish: Slot) -> Option<Slot> {
        let slots = || chain.running()..=highest_wish;
        let (is_remembered, own, signed_off_below) = match &self.standing {
            Standing::Voting(voter) => {
                let is_up = |id| self.roster.has_record(ctx, id, Slot::MAX) == Some(true);
                (self.hears_quorum || rejoin::is_remembered(ctx, slots(), is_up), None, voter.votes().signed_off_below)
            }
            Standing::Rejoining { rejoin, votes, signed_off_below } => {
                let has_votes = rejoin.believed(ctx, votes.as_ref()).is_some();
                let remembers = |id| rejoin.has_answer(id) || (Some(id) == ctx.me && has_votes);
                (
                    rejoin::is_remembered(ctx, slots(), remembers),
                    (!has_votes).then(|| rejoin.furthest(ctx, &self.roster)),
                    *signed_off_below,
                )
            }
        };
        // Those that it does not hear may only be cut off, and naming that slot would cost them all the wait. So it takes a
        // quorum that is known to have no record, or a sign-off that has not helped.
        let has_none = |id| {
            if Some(id) == ctx.me { own.is_some() } else { self.roster.has_record(ctx, id, Slot::MAX) == Some(false) }
        };
        ctx.schedule.epoch(chain.running()).ok()?;
        let is_sure = signed_off_below > chain.running()
            || rejoin::sets(ctx, slots())
                .any(|set| set.members.iter().filter(|member| has_none(member.id)).count() >= set.quorum());
        let furthest = own.max(self.roster.forgotten()).filter(|_| is_sure && !is_remembered)?;
        Some(furthest.min(ctx.schedule.end_slot() - 1))
    }

    /// While too few gateways have a record of the running slot, the most that [`Self::forgotten_up_to`] gives anywhere.
    /// That depends on when each one started, and ends as soon as a few have signed off and answer in place of their disks.
    fn forgettable(&self, Base { ctx, chain, .. }: &Base) -> Option<Slot> {
        let running = chain.running();
        let votes = match &self.standing {
            Standing::Voting(voter) => Some(voter.votes()),
            Standing::Rejoining { rejoin, votes, .. } => {
                votes.as_ref().filter(|votes| rejoin.believed(ctx, Some(votes)).is_some())
            }
        };
        let has_record = |id| {
            (Some(id) == ctx.me && votes.is_some_and(|votes| votes.covers_from <= running))
                || self.roster.alive(ctx.now).any(|(alive, said)| alive == id && said.covers_from <= running)
        };
        (!rejoin::is_remembered(ctx, running..=Slot::MAX, has_record)).then(|| ctx.schedule.end_slot() - 1)
    }

    /// What a chain waits for after the sign-off of a slot that is still far ahead.
    fn awaited_time(&self, Base { ctx, chain, .. }: &Base) -> Option<String> {
        let first = self.voter()?.votes().signed_off_below;
        let left_ms = self.roster.left_ms(ctx, first.checked_sub(MAX_EARLY_SLOTS + 1)?);
        (left_ms > 0 && chain.running() < first)
            .then(|| format!("the clock to pass the slots that were signed off, in {} s", left_ms.div_ceil(1_000)))
    }

    /// What a chain that has stopped waits for, if no takeover can succeed without it.
    fn impasse(&self, base: &Base, top: Slot) -> Option<(String, Remedy)> {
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
        let unresolved = impasse::unresolved(base, &self.roster, voter, top, Slot(0), false);
        if unresolved.is_none() && base.ctx.needs_rules_for_tail(&base.chain) {
            return Some((Objection::NeedsRules.awaited().into(), Remedy::Adoption));
        }
        let words = impasse::find(base, &self.roster, voter, top)?;
        Some((words, unresolved.map_or(Remedy::SignOff(base.chain.running()), Remedy::from)))
    }

    /// What it waits for in words, and what would end that. The chain has `stopped` if nothing becomes final.
    fn wait(&self, base: &Base, status: &Status, stopped: bool) -> Option<(String, Remedy)> {
        let (ctx, idle) = (&base.ctx, base.ctx.since(base.chain.progress_at));
        if ctx.disk().awaits_ledger() {
            return Some(("the ledger, to agree to the move of this gateway's folder".into(), Remedy::Ledger));
        }
        let time = || self.awaited_time(base).map(|words| (words, Remedy::Clock));
        if stopped && let Some(impasse) = time().or_else(|| self.impasse(base, status.highest_wish)) {
            return Some(impasse);
        }
        // A coming leader can hold a few late seals while the log grows. That is no reason to sign a slot off.
        if let Some(words) = self.candidate.waiting_for.clone().filter(|_| idle > BEHIND) {
            return Some((words, self.candidate.remedy));
        }
        let needs_ledger = |next: Slot| {
            listing::is_narrow(ctx, &self.roster, next)
                && self.roster.can_run(ctx, next, ctx.now.saturating_sub(ALIVE_FOR))
                && !ctx.armed_slots().reaches(base.chain.running() + 1)
        };
        if idle > BEHIND && status.next_slot.is_some_and(needs_ledger) {
            return Some((listing::AWAITED.into(), Remedy::Ledger));
        }
        (idle > 6 * BEHIND).then(|| {
            if self.roster.is_past_schedule(ctx, status.next_slot.unwrap_or(base.chain.running())) {
                ("the ledger to publish more of the schedule".into(), Remedy::Ledger)
            } else {
                ("a leader and enough witnesses that are up, fit and in reach of each other".into(), Remedy::Gateways)
            }
        })
    }

    pub fn describe(&self, base: &Base, status: &mut Status) {
        let (ctx, running) = (&base.ctx, base.chain.running());
        status.next_slot = self.voter().map(Voter::bound).filter(|next| *next > running);
        let highest_wish = self.highest_wish(base);
        status.highest_wish = highest_wish.max(self.forgotten_up_to(base, highest_wish).unwrap_or_default());
        let record_from = self.voter().map(|voter| voter.votes().covers_from).filter(|_| !ctx.disk().is_stale());
        status.record_from = record_from.filter(|from| ctx.synced_record_from == Some(*from));
        status.pending = self.outbox.clients.waiting() + self.successors.len();
        status.stand_in_ms = self.roster.stand_in_ms(ctx);
        status.gateways_alive = ctx.schedule.epoch(running).map_or(0, |epoch| self.voters_in(base, epoch));
        status.declining = self.roster.alive(ctx.now).filter(|(_, said)| said.declines).map(|(id, _)| id).collect();
        status.busiest = carriage::busiest(ctx, &self.roster);
        let stands_still = ctx.since(base.chain.progress_at) > BEHIND;
        // A leader and its witnesses go on saving though no quorum is left to end their slot.
        let stopped = stands_still || ctx.since(self.final_at) > 3 * BEHIND;
        let (waiting_for, remedy) = self.wait(base, status, stopped).unzip();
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
            duty.leader != me && others.filter(|id| self.roster.is_fit(*id, slot, since)).count() >= duty.rule.receipts
        };
        let known_to_all = self.draining_since.is_some_and(|since| ctx.since(since) > 100 * MS);
        let free = self.rounds.leader().is_none() && [running].into_iter().chain(status.next_slot).all(can_do_without);
        status.safe_to_stop = self.voter().is_none() || (known_to_all && free && status.pending == 0);
    }
}
