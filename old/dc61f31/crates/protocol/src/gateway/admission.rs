//! Which submissions a gateway takes.

mod holding;

use tidewater_rules::{Entries, GatewayId, MAX_EXPIRY_SLOTS, Refusal, Slot, Transaction, VALIDITY_SLOTS};

use super::{
    Gateway,
    clients::{Service, Usage, Windows},
};
use crate::{
    Client, Output, Placed, Span, Submission,
    node::{BEHIND, Base},
};

/// With no new saved fragment for this long, the log stands still.
const STALLED: Span = Span::from_ms(80);
/// The last of this many parts of the backlog's limit is kept for small senders.
const BACKLOG_PARTS: u64 = 8;
/// Those that an earlier process has answered.
const FORMER_CLIENTS: Client = Client::Trusted(u64::MAX);

/// What is the same for all submissions of one moment.
struct Conditions {
    closed: Option<Refusal>,
    service: Service,
    now_slot: Slot,
    rules: u32,
}

enum Verdict {
    Take,
    Found(u64),
    Refuse(Refusal),
}

/// No later slot has lower ones.
fn running_rules(base: &Base) -> u32 {
    base.ctx.schedule.rules(base.chain.running()).unwrap_or(0)
}

impl Gateway {
    pub(super) fn admit(&mut self, base: &mut Base, submissions: Vec<Submission>) {
        self.follow_chain(base);
        self.release_held(base);
        let (conditions, nothing) = (self.conditions(base), Usage::default());
        for submission in submissions {
            let Submission { ticket, client, ref transaction, .. } = submission;
            if self.outbox.holds(&transaction.id()) {
                self.outbox.join_or_push(&base.ctx, submission);
                continue;
            }
            match self.judge(base, &conditions, client, transaction, &nothing) {
                Verdict::Take => self.take(base, submission),
                Verdict::Found(index) => self.answer_found(base, submission, index),
                Verdict::Refuse(refusal) => base.ctx.outputs().push(Output::Refused { ticket, refusal }),
            }
        }
    }

    /// Gives a held submission back, unless its transaction is in flight already or the log decides it.
    fn answer_if_decided(&mut self, base: &mut Base, submission: Submission) -> Option<Submission> {
        if self.outbox.holds(&submission.transaction.id()) {
            self.outbox.join_or_push(&base.ctx, submission);
            return None;
        }
        let ticket = submission.ticket;
        match self.judge_by_log(base, &submission.transaction) {
            Verdict::Take => return Some(submission),
            Verdict::Found(index) => self.answer_found(base, submission, index),
            Verdict::Refuse(refusal) => base.ctx.outputs().push(Output::Refused { ticket, refusal }),
        }
        None
    }

    /// Its sender gets this gateway's promise, so the gateway must have it ordered again if that loses.
    fn answer_found(
        &mut self,
        base: &mut Base,
        Submission { ticket, client, transaction, .. }: Submission,
        index: u64,
    ) {
        if let Some(holder) = base.chain.unfinal_holder(index) {
            self.outbox.keep_saved(&base.ctx, client, transaction, holder, index);
        }
        base.ctx.outputs().push(Output::Found { ticket, index });
    }

    /// See [`crate::Input::Resume`].
    pub(super) fn resume(&mut self, base: &mut Base, promised: Vec<Placed>) {
        self.follow_chain(base);
        for Placed { transaction, fragment, index } in promised {
            if transaction.fields().last_slot() >= base.chain.root().position.slot {
                self.outbox.keep_saved(&base.ctx, FORMER_CLIENTS, transaction, fragment, index);
            }
        }
        self.outbox.recover_each(&base.ctx, &base.chain, &self.seen);
    }

    /// Takes up another gateway's appeal, for those of its transactions that the running leader is bound to order.
    pub(super) fn hear_appeal(&mut self, base: &mut Base, from: GatewayId, entries: &Entries) {
        self.follow_chain(base);
        if self.closed(base).is_some() || !self.outbox.heeds(&base.ctx, from, entries.bytes().len()) {
            return;
        }
        for transaction in entries.transactions() {
            let fields = transaction.fields();
            let is_owed = fields.is_valid_in(base.chain.running())
                && fields.is_known_to(running_rules(base))
                && matches!(self.judge_by_log(base, &transaction), Verdict::Take)
                && fields.after().is_none_or(|after| self.outbox.leads_up_to(after, &base.chain, &self.seen));
            if is_owed && !self.outbox.adopt(&base.ctx, from, transaction) {
                return;
            }
        }
    }

    /// See [`crate::Machine::screen`].
    pub fn screen(&mut self, base: &Base, client: Client, transactions: &[Transaction]) -> Vec<(usize, Refusal)> {
        let (conditions, mut ahead, mut refused) = (self.conditions(base), Usage::default(), Vec::new());
        for (place, transaction) in transactions.iter().enumerate() {
            if self.outbox.holds(&transaction.id()) {
                continue;
            }
            match self.judge(base, &conditions, client, transaction, &ahead) {
                Verdict::Take => ahead.add(transaction),
                Verdict::Refuse(refusal) if refusal.retry_after_ms().is_some() => refused.push((place, refusal)),
                Verdict::Found(_) | Verdict::Refuse(_) => {}
            }
        }
        refused
    }

    /// See [`crate::Machine::knows`].
    pub fn knows(&self, base: &Base, transaction: &Transaction) -> bool {
        self.outbox.holds(&transaction.id()) || !matches!(self.judge_by_log(base, transaction), Verdict::Take)
    }

    /// Whether its log is near enough to the others' to take transactions.
    fn is_current(&self, base: &Base) -> bool {
        self.hears_quorum && self.is_scheduled(&base.ctx) && self.chase.is_none() && base.repair.lag(&base.ctx) < BEHIND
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
        let credit = &self.outbox.credit;
        let stalled_at = if ctx.since(chain.progress_at) >= STALLED { ctx.now } else { self.stalled_at };
        Conditions {
            closed: self.closed(base),
            rules: running_rules(base),
            service: Service {
                windows: Windows::new(credit.uncongested_bytes(), credit.base_trip()),
                trip: credit.base_trip(),
                stalled_at,
            },
            now_slot: ctx.schedule.genesis().slot_at(self.roster.clock_ms(ctx) + 500).max(chain.running()),
        }
    }

    /// What the log and the gateway's own answers say of a transaction that is not in flight. A saved promise stays
    /// evidence however far the gateway lags.
    fn judge_by_log(&self, base: &Base, transaction: &Transaction) -> Verdict {
        let (id, expiry) = (transaction.id(), transaction.fields().expiry());
        let logged = self.seen.index_of(&id, expiry).filter(|index| *index < base.chain.saved_len());
        match logged.or_else(|| self.outbox.placed_at(&id)) {
            Some(index) => Verdict::Found(index),
            // One that expired above the checkpoint may be in a fragment that has not arrived, so it waits.
            None if transaction.fields().last_slot() < base.chain.root().position.slot => {
                Verdict::Refuse(Refusal::Expired)
            }
            None => Verdict::Take,
        }
    }

    /// For a transaction that is not in flight, if `ahead` joins its client's queue before it.
    fn judge(
        &mut self,
        base: &Base,
        conditions: &Conditions,
        client: Client,
        transaction: &Transaction,
        ahead: &Usage,
    ) -> Verdict {
        let (expiry, clients) = (transaction.fields().expiry(), &self.outbox.clients);
        let nearly_full = self.backlog_bytes > self.max_backlog_bytes - self.max_backlog_bytes / BACKLOG_PARTS;
        self.refused.age(base.ctx.now);
        let is_repeat = self.refused.contains(&transaction.id());
        let (credit, mut service) = (&self.outbox.credit, conditions.service);
        // A queue that has overflowed is served at its present pace, and shares that with others' retries once the flood is over.
        if clients.has_overflowed(client) {
            service.trip = 2 * credit.trip();
        }
        let refusal = match (self.judge_by_log(base, transaction), conditions.closed) {
            (decided @ (Verdict::Found(_) | Verdict::Refuse(_)), _) => return decided,
            (_, Some(closed)) => closed,
            _ if !transaction.fields().is_known_to(conditions.rules) => Refusal::UnknownVersion,
            _ if expiry > conditions.now_slot + MAX_EXPIRY_SLOTS => Refusal::ExpiryTooFar,
            _ if expiry > base.chain.running() + VALIDITY_SLOTS => Refusal::Unavailable,
            _ if nearly_full && !clients.is_small(transaction, ahead) => Refusal::BacklogFull,
            _ if !clients.has_room_for(base.ctx.now, client, transaction, ahead, service) => Refusal::Overloaded,
            _ if is_repeat && !clients.has_spare_credit(client, ahead, credit.prompt_bytes()) => Refusal::Overloaded,
            _ => return Verdict::Take,
        };
        if refusal == Refusal::Overloaded {
            self.outbox.clients.note_overflow(client);
            self.refused.insert(base.ctx.now, &transaction.id());
        }
        Verdict::Refuse(self.unless_in_doubt(base, refusal))
    }

    /// It gives no other reason for what it may have answered as saved. Until it has been ready, the API says "unknown" for this one.
    fn unless_in_doubt(&self, base: &Base, refusal: Refusal) -> Refusal {
        if self.may_lack_own_answers(base) { Refusal::Unavailable } else { refusal }
    }
}
