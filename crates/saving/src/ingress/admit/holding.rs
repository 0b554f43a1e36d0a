//! The way of an admitted submission to the outbox.
//!
//! It may wait [for its predecessor](crate::ingress::order), and then [for send window](crate::ingress::fair_queue). It never
//! moves back, so its connection's order holds, and nothing is refused here that a leader may have.

use tidewater_rules::{Predecessor, Refusal};

use crate::{Client, Saving, Scope, Submission, Vouch, fees::Funded, ingress::deadline::DEADLINE};
use tidewater_messages::Output;
use tidewater_time::Span;

/// With no new saved fragment for this long, the log stands still.
const STALLED: Span = Span::from_ms(80);
/// How long a new successor waits for its predecessor. A client leaves a gateway after a second, and should learn why by then.
const PREDECESSOR_WAIT: Span = Span::from_ms(500);

/// Where a predecessor is, seen from the end of one client's queue.
#[derive(PartialEq)]
enum Whereabouts {
    Ahead,
    /// It waits in this gateway, but not in that queue.
    Beside,
    Absent,
}

impl Saving {
    /// Whether a submission may pass all that is held, since it is urgent and has nothing to stay behind.
    pub(super) fn hurries(&mut self, scope: &Scope, submission: &Submission) -> bool {
        let has_come = |after| self.outbox.leads_up_to(after, scope.chain, &self.seen);
        submission.vouch == Vouch::Urgent
            && submission.transaction.fields().after().is_none_or(has_come)
            && !self.successors.has_line_for(submission)
            && self.outbox.clients.hurries(scope.ctx.now, submission)
    }

    /// Takes an admitted submission, if the gateway can afford it.
    pub(super) fn take(&mut self, scope: &mut Scope, submission: Submission, hurries: bool) {
        let submission = match scope.ctx.fund(submission) {
            Ok(funded) => funded,
            Err(unfunded) => {
                return self.turn_away(scope, unfunded, super::unless_in_doubt(scope, Refusal::AllowanceSpent));
            }
        };
        let after = submission.transaction.fields().after();
        let predecessor = after.map_or(Whereabouts::Ahead, |after| self.whereabouts(scope, submission.client, after));
        if hurries {
            self.enqueue(scope, submission);
        } else if predecessor == Whereabouts::Ahead && !self.successors.has_line_for(&submission) {
            self.submit(scope, submission);
        } else if self.successors.has_room_for(&submission) {
            self.successors.add(scope.ctx.now, submission);
        } else {
            let refusal = if predecessor == Whereabouts::Absent { self.why_absent(scope) } else { Refusal::Overloaded };
            let submission = scope.ctx.refund(submission);
            self.turn_away(scope, submission, super::unless_in_doubt(scope, refusal));
        }
        self.release_successors(scope);
    }

    /// Lets held submissions go as far as the send window covers them. One may have been saved or have expired meanwhile.
    pub(crate) fn release_held(&mut self, scope: &mut Scope) {
        if scope.ctx.since(scope.chain.progress_at) >= STALLED {
            self.stalled_at = scope.ctx.now;
        }
        let has_come = |after| self.outbox.leads_up_to(after, scope.chain, &self.seen);
        self.successors.review(scope.ctx.now, scope.chain.saved_len(), has_come);
        self.refuse_overdue(scope);
        self.release_successors(scope);
        while let Some(submission) = self.outbox.release_held(scope.ctx) {
            if let Some(submission) = self.answer_if_decided(scope, submission) {
                self.enqueue(scope, submission);
                self.release_successors(scope);
            }
        }
    }

    /// Holds a submission in its client's queue until the send window covers it.
    pub(crate) fn submit(&mut self, scope: &mut Scope, submission: Funded) {
        self.successors.wake_own(&submission);
        if let Some(covered) = self.outbox.hold_unless_covered(scope.ctx, submission) {
            self.enqueue(scope, covered);
        }
    }

    /// Forwards a submission that the send window covers, unless its predecessor has dropped out meanwhile.
    fn enqueue(&mut self, scope: &mut Scope, submission: Funded) {
        let after = submission.transaction.fields().after();
        if after.is_some_and(|after| !self.outbox.leads_up_to(after, scope.chain, &self.seen)) {
            return self.refuse_held(scope, submission, self.why_absent(scope));
        }
        self.successors.wake(&submission.transaction);
        self.outbox.push_submission(scope.ctx, submission);
    }

    fn whereabouts(&mut self, scope: &Scope, client: Client, after: Predecessor) -> Whereabouts {
        if self.outbox.leads_up_to(after, scope.chain, &self.seen) || self.outbox.clients.holds_for(client, after) {
            Whereabouts::Ahead
        } else if self.has_in_line(after) {
            Whereabouts::Beside
        } else {
            Whereabouts::Absent
        }
    }

    /// A gateway can tell that the log lacks a predecessor only if it has all that was saved a successor's wait ago. It does not
    /// while it is behind, nor around a takeover: the last leader may have saved more, and its tail counts only from a checkpoint.
    fn why_absent(&self, Scope { ctx, chain, view, .. }: &Scope) -> Refusal {
        let (held, best) = (&chain.held().header, &chain.best().header);
        let is_level = held.slot == chain.running() && best.time_ms <= held.time_ms + PREDECESSOR_WAIT.ms() / 2;
        let is_steady = ctx.since(self.stalled_at) > PREDECESSOR_WAIT && chain.saved_len() == held.end_index();
        let can_tell = view.is_current && is_level && is_steady;
        if can_tell { Refusal::PredecessorMissing } else { Refusal::Unavailable }
    }

    /// Lets those that have been woken go on, sleep again or be refused, and those that this wakes in turn.
    fn release_successors(&mut self, scope: &mut Scope) {
        while let Some((number, waiting)) = self.successors.first_woken() {
            let has_time = scope.ctx.since(waiting.came_at) < PREDECESSOR_WAIT;
            let (client, after) = (waiting.submission.client, waiting.submission.transaction.fields().after());
            let predecessor = after.map_or(Whereabouts::Ahead, |after| self.whereabouts(scope, client, after));
            // Only one that waits for send window is sure to go on. One that waits like this may be sent again and again.
            let may_come = |after: &Predecessor| has_time || self.outbox.clients.holds(*after);
            if let Some(after) = after.filter(|after| predecessor != Whereabouts::Ahead && may_come(after)) {
                self.successors.put_to_sleep(number, after);
                continue;
            }
            let submission = self.successors.take(number);
            let Some(submission) = self.answer_if_decided(scope, submission) else { continue };
            if predecessor == Whereabouts::Ahead {
                self.submit(scope, submission);
            } else {
                self.successors.wake(&submission.transaction);
                self.refuse_held(scope, submission, self.why_absent(scope));
            }
        }
    }

    fn refuse_overdue(&mut self, scope: &mut Scope) {
        let limit = scope.ctx.now.saturating_sub(DEADLINE);
        let held = self.outbox.clients.take_held_before(limit);
        for submission in held.into_iter().chain(self.successors.take_before(limit)) {
            if let Some(submission) = self.answer_if_decided(scope, submission) {
                self.refuse_held(scope, submission, Refusal::Overloaded);
            }
        }
    }

    fn refuse_held(&mut self, scope: &mut Scope, submission: Funded, refusal: Refusal) {
        let ticket = scope.ctx.refund(submission).ticket;
        let refusal = super::unless_in_doubt(scope, refusal);
        scope.ctx.outputs().push(Output::Refused { ticket, refusal });
    }
}
