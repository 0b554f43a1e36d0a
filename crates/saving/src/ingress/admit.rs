//! Which submissions a gateway takes.

mod holding;

use std::sync::Arc;

use tidewater_fees::{Payer, Pledge, fees_of, has_left};
use tidewater_rules::{Entries, GatewayId, MAX_EXPIRY_SLOTS, Predecessor, Refusal, Slot, Transaction, VALIDITY_SLOTS};

use super::fair_queue::Usage;
use crate::{BEHIND, Client, Context, Placed, Saving, Scope, Submission, View, fees::Funded};
use tidewater_messages::Output;
use tidewater_safety::Chain;

/// The last of this many parts of the backlog's limit is kept for small senders.
const BACKLOG_PARTS: u64 = 8;
/// Those that an earlier process has answered.
const FORMER_CLIENTS: Client = Client::Trusted(u64::MAX);

/// What is the same for all submissions of one moment.
struct Conditions {
    closed: Option<Refusal>,
    now_slot: Slot,
}

enum Verdict {
    Take,
    Found(u64),
    Refuse(Refusal),
}

impl Saving {
    /// Takes each client's submissions in order, or answers them.
    pub fn admit(&mut self, scope: &mut Scope, submissions: Vec<Submission>) {
        self.release_held(scope);
        let (conditions, nothing) = (self.conditions(scope), Usage::default());
        for submission in submissions {
            let Submission { client, ref transaction, .. } = submission;
            if self.outbox.holds(&transaction.id()) {
                if scope.view.is_cut_off {
                    self.turn_away(scope, submission, Refusal::Unavailable);
                    continue;
                }
                // One that came with an appeal becomes this gateway's own, so it has to pay for it.
                let funded = match self.outbox.has_adopted(&transaction.id()) {
                    true => scope.ctx.fund(submission),
                    false => Ok(Funded { submission, payer: Payer::Nobody }),
                };
                match funded {
                    Ok(funded) => self.outbox.join_or_push(scope.ctx, funded),
                    Err(submission) => self.turn_away(scope, submission, Refusal::AllowanceSpent),
                }
                continue;
            }
            let hurries = self.hurries(scope, &submission);
            match self.judge(scope, &conditions, client, transaction, (!hurries).then_some(&nothing)) {
                Verdict::Take => self.take(scope, submission, hurries),
                Verdict::Found(index) => self.answer_found(scope, submission, index),
                Verdict::Refuse(refusal) => self.turn_away(scope, submission, refusal),
            }
        }
    }

    /// Answers a submission that is not taken. A repeat of what may still be ordered from here is not refused.
    fn turn_away(&self, scope: &mut Scope, Submission { ticket, transaction, .. }: Submission, refusal: Refusal) {
        let is_held = self.outbox.holds(&transaction.id()) || self.has_in_line((&transaction).into());
        scope.ctx.outputs().push(if is_held && refusal != Refusal::Expired {
            Output::NoRoom { tickets: vec![ticket], transaction, is_cut_off: scope.view.is_cut_off }
        } else {
            Output::Refused { ticket, refusal }
        });
    }

    /// Whether a submission of this transaction waits for its predecessor or for send window.
    fn has_in_line(&self, name: Predecessor) -> bool {
        self.outbox.clients.holds(name) || self.successors.holds(name)
    }

    /// Whether it is working to have this transaction saved, or has seen it saved and the final log has yet to follow.
    pub fn holds(&self, name: Predecessor) -> bool {
        self.outbox.answers_for(name) || self.has_in_line(name)
    }

    /// Gives a held submission back, unless its transaction is in flight already or the log decides it.
    fn answer_if_decided(&mut self, scope: &mut Scope, submission: Funded) -> Option<Funded> {
        if self.outbox.holds(&submission.transaction.id()) {
            self.outbox.join_or_push(scope.ctx, submission);
            return None;
        }
        match self.judge_by_log(scope.chain, &submission.transaction) {
            Verdict::Take => return Some(submission),
            Verdict::Found(index) => {
                let submission = scope.ctx.refund(submission);
                self.answer_found(scope, submission, index)
            }
            Verdict::Refuse(refusal) => {
                let ticket = scope.ctx.refund(submission).ticket;
                scope.ctx.outputs().push(Output::Refused { ticket, refusal })
            }
        }
        None
    }

    /// Its sender gets this gateway's promise, so the gateway must have it ordered again if that loses.
    fn answer_found(
        &mut self,
        scope: &mut Scope,
        Submission { ticket, client, transaction, .. }: Submission,
        index: u64,
    ) {
        if let Some(holder) = scope.chain.unfinal_holder(index) {
            self.outbox.keep_saved(scope.ctx, client, transaction, holder, index);
        }
        scope.ctx.outputs().push(Output::Found { ticket, index });
    }

    /// Takes back what an earlier process has promised, to have it ordered again if it loses.
    pub fn resume(&mut self, scope: &mut Scope, promised: Vec<Placed>) {
        for Placed { transaction, fragment, index } in promised {
            if transaction.fields().last_slot() >= scope.chain.root().position.slot {
                self.outbox.keep_saved(scope.ctx, FORMER_CLIENTS, transaction, fragment, index);
            }
        }
        self.outbox.recover_each(scope.ctx, scope.chain, &self.seen);
    }

    /// Takes up another gateway's appeal, for those of its transactions that the running leader is bound to order.
    /// Where there are fees, only one that its sender pays for.
    pub(crate) fn hear_appeal(
        &mut self,
        scope: &mut Scope,
        from: GatewayId,
        entries: &Entries,
        pledge: Option<Pledge>,
    ) {
        if self.closed(scope.ctx, scope.chain, scope.view).is_some()
            || pledge.is_some() != fees_of(&scope.ctx.schedule, scope.chain.running()).is_some()
            || !self.outbox.heeds(scope.ctx, from, entries.bytes().len())
        {
            return;
        }
        let pledge = pledge.map(Arc::new);
        for transaction in entries.transactions() {
            let fields = transaction.fields();
            let is_owed = fields.is_valid_in(scope.chain.running())
                && matches!(self.judge_by_log(scope.chain, &transaction), Verdict::Take)
                && fields.after().is_none_or(|after| self.outbox.leads_up_to(after, scope.chain, &self.seen));
            if is_owed && !self.outbox.adopt(scope.ctx, from, transaction, pledge.as_ref()) {
                return;
            }
        }
    }

    /// Refuses, by their places, those of one client's transactions that cannot be taken now whatever their signatures.
    /// Those that the gateway or its log has already are marked, so that their signatures are not checked again.
    pub fn screen(&self, scope: &Scope, client: Client, transactions: &[Transaction]) -> Vec<(usize, Refusal)> {
        let (conditions, mut ahead, mut refused) = (self.conditions(scope), Usage::default(), Vec::new());
        for (place, transaction) in transactions.iter().enumerate() {
            if self.outbox.holds(&transaction.id()) || self.has_in_line(transaction.into()) {
                transaction.mark_as_checked();
                continue;
            }
            match self.judge(scope, &conditions, client, transaction, Some(&ahead)) {
                Verdict::Take => ahead.add(transaction),
                Verdict::Found(_) => transaction.mark_as_checked(),
                Verdict::Refuse(refusal) if refusal.retry_after_ms().is_some() => refused.push((place, refusal)),
                Verdict::Refuse(_) => {}
            }
        }
        refused
    }

    /// Whether it is in flight or the log decides it, so that submitting it adds nothing to the log. One in line may yet be
    /// refused, and its repeat must not pass for admitted.
    pub fn knows(&self, chain: &Chain, transaction: &Transaction) -> bool {
        self.outbox.holds(&transaction.id()) || !matches!(self.judge_by_log(chain, transaction), Verdict::Take)
    }

    /// Why no new transaction is taken now.
    pub fn closed(&self, ctx: &Context, chain: &Chain, view: View) -> Option<Refusal> {
        // Its transactions get nowhere while the log grows: the others cannot hear it.
        let unheard = self.outbox.starved_for(ctx) > 3 * BEHIND && ctx.since(chain.progress_at) < BEHIND;
        if !view.is_serving || !view.is_current || unheard || is_leaving(ctx, chain, view) {
            Some(Refusal::Unavailable)
        } else if ctx.schedule.genesis().slot_at(view.clock_ms) >= ctx.schedule.end_slot() {
            Some(Refusal::ScheduleEnded)
        } else {
            (self.backlog_bytes > self.max_backlog_bytes).then_some(Refusal::BacklogFull)
        }
    }

    fn conditions(&self, scope: &Scope) -> Conditions {
        let Scope { ctx, chain, .. } = scope;
        Conditions {
            closed: self.closed(scope.ctx, scope.chain, scope.view),
            now_slot: coming_slot(ctx, chain, scope.view),
        }
    }

    /// What the log and the gateway's own answers say of a transaction that is not in flight. A saved promise stays
    /// evidence however far the gateway lags.
    fn judge_by_log(&self, chain: &Chain, transaction: &Transaction) -> Verdict {
        let (id, expiry) = (transaction.id(), transaction.fields().expiry());
        let logged = self.seen.index_of(&id, expiry).filter(|index| *index < chain.saved_len());
        match logged.or_else(|| self.outbox.placed_at(&id)) {
            Some(index) => Verdict::Found(index),
            // One that expired above the checkpoint may be in a fragment that has not arrived, so it waits.
            None if transaction.fields().last_slot() < chain.root().position.slot => Verdict::Refuse(Refusal::Expired),
            None => Verdict::Take,
        }
    }

    /// For a transaction that is not in flight, if `ahead` joins its client's queue before it. One that hurries has no queue.
    fn judge(
        &self,
        scope: &Scope,
        conditions: &Conditions,
        client: Client,
        transaction: &Transaction,
        ahead: Option<&Usage>,
    ) -> Verdict {
        let (expiry, clients) = (transaction.fields().expiry(), &self.outbox.clients);
        let nearly_full = self.backlog_bytes > self.max_backlog_bytes - self.max_backlog_bytes / BACKLOG_PARTS;
        let refusal = match (self.judge_by_log(scope.chain, transaction), conditions.closed) {
            (decided @ (Verdict::Found(_) | Verdict::Refuse(_)), _) => return decided,
            (_, Some(closed)) => closed,
            _ if expiry > conditions.now_slot + MAX_EXPIRY_SLOTS => Refusal::ExpiryTooFar,
            _ if expiry > scope.chain.running() + VALIDITY_SLOTS => Refusal::Unavailable,
            _ => match ahead {
                Some(ahead) if nearly_full && !clients.is_small(transaction, ahead) => Refusal::BacklogFull,
                Some(ahead) if !clients.has_room_for(scope.ctx.now, client, transaction, ahead) => Refusal::Overloaded,
                _ => return Verdict::Take,
            },
        };
        Verdict::Refuse(unless_in_doubt(scope, refusal))
    }
}

/// The slot that runs, or will by the time that a new transaction is saved.
fn coming_slot(ctx: &Context, chain: &Chain, view: View) -> Slot {
    ctx.schedule.genesis().slot_at(view.clock_ms + 500).max(chain.running())
}

/// Whether the gateway is too near the end of its last slot to take transactions, or past it.
pub fn is_leaving(ctx: &Context, chain: &Chain, view: View) -> bool {
    ctx.me.is_some_and(|me| has_left(&ctx.schedule, me, coming_slot(ctx, chain, view)))
}

/// It gives no other reason for what it may have answered as saved. Until it has been ready, the API says "unknown" for this one.
fn unless_in_doubt(scope: &Scope, refusal: Refusal) -> Refusal {
    if scope.view.may_lack_own_answers { Refusal::Unavailable } else { refusal }
}
