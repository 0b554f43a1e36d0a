//! Timing the log without a wall clock. A log that reaches the end which a gateway names has all that was saved when the
//! question left.

use std::collections::VecDeque;

use tidewater_rules::{Position, Slot};

use super::LATE_MS;
use crate::{
    Delivery, Message, Moment, Span,
    context::{Context, Every},
};

const ASK_EVERY: Span = Span::from_ms(500);
/// After so many questions with no prompt answer, the next gateway is asked.
const TRIES: usize = 4;
/// The last answer stands for this long, which is the time to try two more gateways.
const STANDS_FOR: Span = Span::from_ms(5_000);
/// More than can come while the log is still in time for the first.
const MAX_UNREACHED: usize = 32;

#[derive(Default)]
pub(super) struct RoundTrips {
    ask: Every,
    /// Counts the questions that brought no prompt answer, and so picks the gateway.
    in_vain: usize,
    /// The ends that gateways have named and the log has yet to reach, each with the moment as of which it was the latest.
    unreached: VecDeque<(Position, Moment)>,
    /// The latest such moment of an end that it has reached.
    current_at: Option<Moment>,
    /// It reached that end late.
    pub was_late: bool,
    answered_at: Moment,
}

impl RoundTrips {
    pub fn ask(&mut self, ctx: &mut Context, slot: Slot) {
        if !self.ask.due(ctx.now, ASK_EVERY) {
            return;
        }
        let Ok(epoch) = ctx.schedule.epoch(slot) else { return };
        // Nodes begin at different gateways.
        let place = self.in_vain / TRIES + usize::from(ctx.public_key().0[0]);
        let others = epoch.members.iter().map(|member| member.id).filter(|id| Some(*id) != ctx.me);
        let peer = others.cycle().nth(place % epoch.members.len());
        // In a slot that runs overtime only the leader knows by itself, and followers are too many to ask it.
        let leader = ctx.leader(slot).filter(|id| ctx.me.is_some_and(|me| me != *id) && Some(*id) != peer);
        ctx.send(peer.into_iter().chain(leader), Delivery::Gossip, Message::WantEnd { sent_ms: ctx.now.ms() });
        self.in_vain += 1;
    }

    pub fn hear(&mut self, now: Moment, end: Position, as_of: Moment) {
        self.answered_at = now;
        if Some(as_of) > self.current_at {
            self.unreached.push_back((end, as_of));
            self.unreached.drain(..self.unreached.len().saturating_sub(MAX_UNREACHED));
        }
    }

    /// Notes that the log ends at `own`. If that meets an answer, gives the moment as of which the log is whole.
    pub fn reach(&mut self, own: Position, now: Moment) -> Option<Moment> {
        let current_at = self.unreached.iter().filter(|(end, _)| *end <= own).map(|(_, as_of)| *as_of).max()?;
        self.unreached.retain(|(_, as_of)| *as_of > current_at);
        (self.current_at, self.was_late) = (Some(current_at), now.since(current_at).ms() > LATE_MS);
        if !self.was_late {
            self.in_vain -= self.in_vain % TRIES;
        }
        Some(current_at)
    }

    pub fn current_at(&self) -> Option<Moment> {
        self.current_at
    }

    pub fn show_delay(&self, now: Moment) -> bool {
        self.was_late || self.unreached.iter().any(|(_, as_of)| now.since(*as_of).ms() > LATE_MS)
    }

    /// A header has a new time. If gateways no longer answer, that is the better evidence.
    pub fn expire(&mut self, now: Moment) {
        self.was_late &= now.since(self.answered_at) < STANDS_FOR;
    }

    pub fn forget(&mut self) {
        self.unreached.clear();
        self.was_late = false;
    }
}
