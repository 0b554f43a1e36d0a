//! Which submissions a gateway takes.

use tidewater_rules::{MAX_EXPIRY_SLOTS, Refusal, Slot, Transaction, VALIDITY_SLOTS};

use super::{Gateway, load::Usage};
use crate::{
    Output, Ticket,
    node::{BEHIND, Base},
};

/// The last of this many parts of the backlog's limit is kept for small senders.
const BACKLOG_PARTS: u64 = 8;

/// What is the same for all submissions of one moment.
struct Conditions {
    closed: Option<Refusal>,
    current: bool,
    stalled_for: u64,
    now_slot: Slot,
}

enum Verdict {
    Take,
    Found(u64),
    Refuse(Refusal),
}

impl Gateway {
    pub(super) fn admit(&mut self, base: &mut Base, submissions: Vec<(Ticket, Transaction)>) {
        self.follow_chain(base);
        let (conditions, nothing) = (self.conditions(base), Usage::default());
        for (ticket, transaction) in submissions {
            if self.outbox.join(ticket, &transaction.id()) {
                continue;
            }
            match self.judge(base, &conditions, &transaction, &nothing) {
                Verdict::Take => self.outbox.push(&base.ctx, Some(ticket), transaction),
                Verdict::Found(index) => base.ctx.outputs.push(Output::Found { ticket, index }),
                Verdict::Refuse(refusal) => base.ctx.outputs.push(Output::Refused { ticket, refusal }),
            }
        }
    }

    /// See [`crate::Machine::screen`].
    pub fn screen(&mut self, base: &Base, transactions: &[Transaction]) -> Vec<(usize, Refusal)> {
        let (conditions, mut ahead, mut refused) = (self.conditions(base), Usage::default(), Vec::new());
        for (place, transaction) in transactions.iter().enumerate() {
            if self.outbox.holds(&transaction.id()) {
                continue;
            }
            match self.judge(base, &conditions, transaction, &ahead) {
                Verdict::Take => ahead.add(transaction, self.outbox.load.is_repeat(transaction)),
                Verdict::Refuse(refusal) if refusal.retry_after_ms().is_some() => refused.push((place, refusal)),
                Verdict::Found(_) | Verdict::Refuse(_) => {}
            }
        }
        refused
    }

    /// Whether its log is near enough to the others' to answer from.
    fn is_current(&self, base: &Base) -> bool {
        self.hears_quorum && self.chase.is_none() && base.repair.lag(&base.ctx) < BEHIND
    }

    /// Why no new transaction is taken now.
    pub(super) fn closed(&self, base: &Base) -> Option<Refusal> {
        let Base { ctx, chain, .. } = base;
        // Its transactions get nowhere while the log grows: the others cannot hear it.
        let unheard = self.outbox.starved_for(ctx) > 3 * BEHIND && ctx.since(chain.progress_at) < BEHIND;
        if self.voter().is_none() || self.draining_since.is_some() || !self.is_current(base) || unheard {
            Some(Refusal::Unavailable)
        } else if ctx.schedule.genesis().slot_at(self.clock_ms(ctx)) >= ctx.schedule.end_slot() {
            Some(Refusal::ScheduleEnded)
        } else {
            (self.backlog_bytes > self.max_backlog_bytes).then_some(Refusal::BacklogFull)
        }
    }

    fn conditions(&self, base: &Base) -> Conditions {
        let Base { ctx, chain, .. } = base;
        Conditions {
            closed: self.closed(base),
            current: self.is_current(base),
            stalled_for: ctx.since(chain.progress_at),
            now_slot: ctx.schedule.genesis().slot_at(self.roster.clock_ms(ctx) + 500).max(chain.running()),
        }
    }

    /// For a transaction that is not waiting already, if `ahead` joins the queue before it.
    fn judge(&mut self, base: &Base, conditions: &Conditions, transaction: &Transaction, ahead: &Usage) -> Verdict {
        let (Base { ctx, chain, .. }, expiry) = (base, transaction.fields().expiry());
        let nearly_full = self.backlog_bytes > self.max_backlog_bytes - self.max_backlog_bytes / BACKLOG_PARTS;
        let refusal = match (self.seen.index_of(&transaction.id(), expiry), conditions.closed) {
            (Some(index), _) if index < chain.saved_len() && conditions.current => return Verdict::Found(index),
            // One that expired above the checkpoint may be in a fragment that has not arrived, so it waits.
            _ if expiry < chain.root().position.slot => Refusal::Expired,
            (_, Some(closed)) => closed,
            _ if expiry > conditions.now_slot + MAX_EXPIRY_SLOTS => Refusal::ExpiryTooFar,
            _ if expiry > chain.running() + VALIDITY_SLOTS => Refusal::Unavailable,
            _ if nearly_full && !self.outbox.load.is_small(transaction, ahead) => Refusal::BacklogFull,
            _ if !self.outbox.has_room_for(ctx, transaction, ahead, conditions.stalled_for) => Refusal::Overloaded,
            _ => return Verdict::Take,
        };
        if matches!(refusal, Refusal::Overloaded | Refusal::BacklogFull) {
            self.outbox.load.refuse(ctx.now, transaction);
        }
        Verdict::Refuse(refusal)
    }
}
