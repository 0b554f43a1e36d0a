//! The way of an admitted submission to the outbox.
//!
//! It may wait [for its predecessor](crate::gateway::successors), and then [for credit](crate::gateway::clients). It never
//! moves back, so its connection's order holds, and nothing is refused here that a leader may have.

use tidewater_rules::{Predecessor, Refusal};

use super::STALLED;
use crate::{Client, Output, Span, Submission, gateway::Gateway, node::Base};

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

impl Gateway {
    /// Takes an admitted submission.
    pub(super) fn take(&mut self, base: &mut Base, submission: Submission) {
        let after = submission.transaction.fields().after();
        let predecessor = after.map_or(Whereabouts::Ahead, |after| self.whereabouts(base, submission.client, after));
        if predecessor == Whereabouts::Ahead && !self.successors.has_line_for(&submission) {
            self.submit(base, submission);
        } else if self.successors.has_room_for(&submission) {
            self.successors.add(base.ctx.now, submission);
        } else {
            let refusal = if predecessor == Whereabouts::Absent { self.why_absent(base) } else { Refusal::Overloaded };
            self.refuse_held(base, submission, refusal);
        }
        self.release_successors(base);
    }

    /// Lets held submissions go as far as the credit covers them. One may have been saved or have expired meanwhile.
    pub(in crate::gateway) fn release_held(&mut self, base: &mut Base) {
        if base.ctx.since(base.chain.progress_at) >= STALLED {
            self.stalled_at = base.ctx.now;
        }
        let has_come = |after| self.outbox.leads_up_to(after, &base.chain, &self.seen);
        self.successors.review(base.ctx.now, base.chain.saved_len(), has_come);
        self.refuse_overdue(base);
        self.release_successors(base);
        while let Some(submission) = self.outbox.release_held(&base.ctx) {
            if let Some(submission) = self.answer_if_decided(base, submission) {
                self.enqueue(base, submission);
                self.release_successors(base);
            }
        }
    }

    /// Holds a submission in its client's queue until the credit covers it.
    pub(in crate::gateway) fn submit(&mut self, base: &mut Base, submission: Submission) {
        self.successors.wake_own(&submission);
        if let Some(covered) = self.outbox.hold_unless_covered(&base.ctx, submission) {
            self.enqueue(base, covered);
        }
    }

    /// Forwards a submission that the credit covers, unless its predecessor has dropped out meanwhile.
    fn enqueue(&mut self, base: &mut Base, submission: Submission) {
        let after = submission.transaction.fields().after();
        if after.is_some_and(|after| !self.outbox.leads_up_to(after, &base.chain, &self.seen)) {
            return self.refuse_held(base, submission, self.why_absent(base));
        }
        self.successors.wake(&submission.transaction);
        self.outbox.push(&base.ctx, submission.client, Some(submission.ticket), submission.transaction);
    }

    fn whereabouts(&mut self, base: &Base, client: Client, after: Predecessor) -> Whereabouts {
        if self.outbox.leads_up_to(after, &base.chain, &self.seen) || self.outbox.clients.holds_for(client, after) {
            Whereabouts::Ahead
        } else if self.outbox.clients.holds(after) || self.successors.holds(after) {
            Whereabouts::Beside
        } else {
            Whereabouts::Absent
        }
    }

    /// A gateway that is behind cannot tell whether the log has a predecessor.
    fn why_absent(&self, base: &Base) -> Refusal {
        let can_tell = self.is_current(base) && base.chain.held().header.slot == base.chain.running();
        if can_tell { Refusal::PredecessorMissing } else { Refusal::Unavailable }
    }

    /// Lets those that have been woken go on, sleep again or be refused, and those that this wakes in turn.
    fn release_successors(&mut self, base: &mut Base) {
        while let Some((number, waiting)) = self.successors.first_woken() {
            let has_time = base.ctx.since(waiting.came_at) < PREDECESSOR_WAIT;
            let (client, after) = (waiting.submission.client, waiting.submission.transaction.fields().after());
            let predecessor = after.map_or(Whereabouts::Ahead, |after| self.whereabouts(base, client, after));
            let may_come = predecessor == Whereabouts::Absent && has_time;
            if let Some(after) = after.filter(|_| may_come || predecessor == Whereabouts::Beside) {
                self.successors.put_to_sleep(number, after);
                continue;
            }
            let submission = self.successors.take(number);
            let Some(submission) = self.answer_if_decided(base, submission) else { continue };
            if predecessor == Whereabouts::Ahead {
                self.submit(base, submission);
            } else {
                self.successors.wake(&submission.transaction);
                self.refuse_held(base, submission, self.why_absent(base));
            }
        }
    }

    /// Refuses what has been held since before a turn that can no longer save it.
    fn refuse_overdue(&mut self, base: &mut Base) {
        let trip = self.outbox.credit.trip();
        let Some(began_at) = self.turn.follow(base.chain.running(), base.chain.progress_at, trip) else { return };
        let held = self.outbox.clients.take_held_before(began_at);
        for submission in held.into_iter().chain(self.successors.take_before(began_at)) {
            if let Some(submission) = self.answer_if_decided(base, submission) {
                self.refuse_held(base, submission, Refusal::Overloaded);
            }
        }
    }

    fn refuse_held(&mut self, base: &mut Base, submission: Submission, refusal: Refusal) {
        if refusal == Refusal::Overloaded {
            self.refused.insert(base.ctx.now, &submission.transaction.id());
        }
        let refusal = self.unless_in_doubt(base, refusal);
        base.ctx.outputs().push(Output::Refused { ticket: submission.ticket, refusal });
    }
}
