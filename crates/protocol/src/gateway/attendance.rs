//! Tells the operator which gateways can vote, and which a chain that has stopped waits for.

use serde::Serialize;
use tidewater_rules::{Epoch, GatewayId, Slot, walk::Unresolved};

use super::Gateway;
use crate::{Moment, Span, handoff::peers::ALIVE_FOR, node::Base, recovery::stall};

/// What one gateway knows of itself and of the others.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Attendance {
    /// Why it declines to lead, while it does.
    pub declines: Option<&'static str>,
    /// The other members of every epoch that is not over, in order of id. An outsider is not spoken to, and so has none.
    pub peers: Vec<Attendee>,
    /// Those of them that can vote, and itself if it can. An outsider cannot tell.
    pub voters: Option<Vec<GatewayId>>,
    /// The ledger answers it and makes blocks. Otherwise a handoff takes a wide quorum.
    pub has_ledger: bool,
    /// Goes with [`crate::Status::waiting_for`].
    pub remedy: Remedy,
}

/// What would end the chain's wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub enum Remedy {
    /// Gateways that come back.
    #[default]
    Gateways,
    /// Those, or else a sign-off of this slot.
    SignOff(Slot),
    Ledger,
    /// The operators' vote for newer rules, and then their first slot.
    Adoption,
}

impl From<Unresolved> for Remedy {
    fn from((Unresolved::Quorum(slot) | Unresolved::Witnesses(slot)): Unresolved) -> Remedy {
        Remedy::SignOff(slot)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Attendee {
    pub id: GatewayId,
    pub condition: Condition,
    /// Since its last presence or question for its horizon, or since this node's start if there was none.
    pub silent_for: Span,
    /// The chain has stopped, and this gateway could help it on if it came back with its disk.
    pub missing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Condition {
    Up,
    /// It stutters or its line is thin, so it would rather not lead.
    Declining,
    /// It is heard, but it is starting, stopping, behind or short of this gateway's schedule, or its disk is stuck, or it is convicted.
    Unfit,
    /// It is heard, but it has no record of the slot that the chain waits for.
    LostDisk,
    Down,
    /// It has not been heard since this node started.
    Unheard,
}

/// The gateways that can speak for the slot at which the chain has stopped.
struct Needed {
    slot: Slot,
    gateways: Vec<GatewayId>,
    /// They are wanted for a slot to run, and not for their seals.
    must_be_fit: bool,
}

impl Gateway {
    /// `stopped_by` is the highest slot that may have begun, if the chain has stopped.
    pub(super) fn attendance(&self, base: &Base, stopped_by: Option<Slot>) -> Attendance {
        let ctx = &base.ctx;
        let own =
            Attendance { declines: self.self_check.reason(), has_ledger: ctx.has_ledger(), ..Attendance::default() };
        if !self.is_scheduled(ctx) || self.outside_at.is_some_and(|at| ctx.since(at) <= ALIVE_FOR) {
            return own;
        }
        let needed = stopped_by.and_then(|top| self.needed(base, top));
        let attendee = |id: GatewayId| {
            let silent_for = ctx.since(self.last_sign(id).unwrap_or(Moment::START));
            let needed_for = needed.as_ref().filter(|needed| needed.gateways.contains(&id)).map(|needed| needed.slot);
            let (is_starting, condition) = (self.peers.is_starting(ctx, id), self.condition(base, id, needed_for));
            let is_absent = is_starting
                || matches!(condition, Condition::Unheard | Condition::Down | Condition::LostDisk)
                || (condition == Condition::Unfit && needed.as_ref().is_some_and(|needed| needed.must_be_fit));
            Attendee { id, condition, silent_for, missing: needed_for.is_some() && is_absent }
        };
        let others = self.peers.audience.iter().copied().filter(|id| Some(*id) != ctx.me);
        let mut peers = Vec::from_iter(others.map(attendee));
        // One that is starting on a sound disk only waits for the others that are missing, if there are any.
        let only_waits = |peer: &Attendee| {
            self.peers.is_starting(ctx, peer.id) && self.peers.has_record(ctx, peer.id, Slot::MAX) == Some(true)
        };
        if peers.iter().any(|peer| peer.missing && !only_waits(peer)) {
            peers.iter_mut().for_each(|peer| peer.missing &= !only_waits(peer));
        }
        let voters = self.peers.audience.iter().copied().filter(|id| self.can_vote(base, *id));
        Attendance { peers, voters: Some(voters.collect()), ..own }
    }

    fn can_vote(&self, base: &Base, id: GatewayId) -> bool {
        matches!(self.condition(base, id, None), Condition::Up | Condition::Declining)
    }

    pub(super) fn voters_in(&self, base: &Base, epoch: &Epoch) -> usize {
        epoch.members.iter().filter(|member| self.can_vote(base, member.id)).count()
    }

    /// Whether nothing becomes final for want of votes. The count alone does not show that: one that is stopping still votes.
    pub fn lacks_voters(&self, base: &Base) -> bool {
        base.lacks_finality(base.ctx.now)
            && base
                .ctx
                .schedule
                .epoch(base.chain.running())
                .is_ok_and(|epoch| self.voters_in(base, epoch) < epoch.quorum())
    }

    fn last_sign(&self, id: GatewayId) -> Option<Moment> {
        self.peers.last_asked(id).or(self.peers.last_heard(id).map(|(at, _)| at))
    }

    /// `needed_for` is the slot for which a chain that has stopped needs its word.
    fn condition(&self, base: &Base, id: GatewayId, needed_for: Option<Slot>) -> Condition {
        let Base { ctx, chain, evidence, recency, .. } = base;
        if self.peers.is_starting(ctx, id) {
            let has_lost_disk = needed_for.is_some_and(|slot| self.peers.has_record(ctx, id, slot) == Some(false));
            return if has_lost_disk { Condition::LostDisk } else { Condition::Unfit };
        }
        // At the schedule's end no gateway can take a duty, so a peer's word for that shows no fault of its own.
        let is_unfit = |fit_from: Slot| fit_from > chain.running() && !self.is_past_schedule(ctx, chain);
        match self.peers.last_heard(id) {
            _ if self.last_sign(id).is_some_and(|at| ctx.since(at) > ALIVE_FOR) => Condition::Down,
            None => Condition::Unheard,
            Some((_, said)) if needed_for.is_some_and(|slot| said.covers_from > slot) => Condition::LostDisk,
            Some((_, said)) if is_unfit(said.fit_from) || evidence.is_convicted(id) => Condition::Unfit,
            // One that hears nobody does not know that it is behind.
            Some((at, said)) if recency.is_behind(said.held, at) => Condition::Unfit,
            Some((_, said)) if said.declines => Condition::Declining,
            Some(_) => Condition::Up,
        }
    }

    /// A slot's witnesses if only they are lacking, and otherwise its whole set.
    fn needed(&self, base: &Base, top: Slot) -> Option<Needed> {
        let schedule = &base.ctx.schedule;
        let unresolved =
            self.voter().and_then(|voter| stall::unresolved(base, &self.peers, voter, top, Slot(0), false));
        if unresolved.is_none() && self.hears_quorum && stall::is_held(base, &self.peers) {
            // No slot in reach can run, which may be for want of a coming set's members.
            return Some(Needed {
                slot: base.chain.running(),
                gateways: self.peers.audience.clone(),
                must_be_fit: true,
            });
        }
        Some(match unresolved.unwrap_or(Unresolved::Quorum(base.chain.running())) {
            Unresolved::Witnesses(slot) => {
                Needed { slot, gateways: schedule.duty(slot).ok()?.witnesses.to_vec(), must_be_fit: false }
            }
            Unresolved::Quorum(slot) => Needed {
                slot,
                gateways: schedule.epoch(slot).ok()?.members.iter().map(|member| member.id).collect(),
                must_be_fit: false,
            },
        })
    }
}
