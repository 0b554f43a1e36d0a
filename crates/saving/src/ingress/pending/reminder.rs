//! Asks the leader for answers that an aggregator has not brought in time.

use super::{Outbox, State};
use crate::Context;
use tidewater_messages::{Delivery, Message};
use tidewater_time::Moment;

/// The pause between reminders doubles this often, while the same transaction waits.
const MAX_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub(crate) struct Reminder {
    /// The transaction that it has last asked about, how often, and when.
    offset: u64,
    count: u32,
    sent_at: Moment,
    pub due_at: Option<Moment>,
}

impl Outbox {
    /// Reminds the leader once the oldest transaction has taken a third longer than usual. Nearby, the leader answers anyway.
    pub(super) fn remind_leader(&mut self, ctx: &mut Context) {
        let (slot, offset, reminder) = (self.running, self.first_waiting, &mut self.reminder);
        let oldest = self.queue.get((offset - self.front) as usize).map(|item| item.forwarded_at);
        let has_aggregator = !ctx.distance.is_short() && !ctx.leads(slot) && !crate::aggregate::x("nolate");
        reminder.due_at = None;
        let Some(forwarded_at) = oldest.filter(|at| *at > Moment::START && has_aggregator) else { return };
        if std::mem::replace(&mut reminder.offset, offset) != offset {
            reminder.count = 0;
        }
        let margin = self.save_time / if crate::aggregate::x("soon") { 6 } else { 3 };
        let again_at = |sent_at, count: u32| sent_at + margin.doubled(count.min(MAX_DOUBLINGS));
        let due_at = (forwarded_at + self.save_time + margin).max(again_at(reminder.sent_at, reminder.count));
        if ctx.now < due_at {
            reminder.due_at = Some(due_at);
            return;
        }
        // If a later one is saved, the leader has the answer at hand, or has skipped a repeat that only the log will show.
        let doublings = if offset < self.saved_end { MAX_DOUBLINGS } else { 1 };
        (reminder.sent_at, reminder.count) = (ctx.now, reminder.count.saturating_add(doublings));
        reminder.due_at = Some(again_at(ctx.now, reminder.count));
        let is_saved = |at: &u64| matches!(self.queue[(at - self.front) as usize].state, State::Saved(_));
        let to = (offset..self.saved_end).find(is_saved).unwrap_or(self.end());
        ctx.send(ctx.leader(slot), Delivery::LatestOnly, Message::Gap { slot, from: offset, to });
    }
}
