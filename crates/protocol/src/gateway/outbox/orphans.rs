//! Keeps every successor in the queue orderable, so that a leader that skips one is a censor.
//!
//! An orphan is a forwarded successor whose predecessor has lost, or has run out of slots and is not in the log so far. It is
//! parked: no leader gets it. A leader may have ordered it already, so it waits like any other item, and only the final log
//! can rule it out. While it may yet be ordered, what its client has sent later waits too.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_rules::{Predecessor, Refusal, Slot};
use tidewater_safety::{Chain, Seen};

use super::{Item, Outbox, State};
use crate::{Moment, Span, context::Context};

/// While the log does not grow, what is parked is looked at this often.
const REVIEW_EVERY: Span = Span::from_ms(50);

#[derive(Default)]
pub(super) struct Orphans {
    /// Whether a predecessor may have expired or lost since the last search.
    pub may_be_new: bool,
    /// The offset of each parked item, with the slot that ran when it was parked.
    pub parked: BTreeMap<u64, Slot>,
    /// When the last review was, with the slot and the saved length of the log then.
    reviewed: (Moment, (Slot, u64)),
}

impl Outbox {
    /// Whether a sound leader has ordered `after` by the time that it has taken the whole queue. `seen` must include the log.
    pub fn leads_up_to(&mut self, after: Predecessor, chain: &Chain, seen: &Seen) -> bool {
        self.comes_before(self.end(), after, chain, seen)
    }

    /// The same for the queue below `offset`. If the answer rests on a saved fragment, the streams rely on that from now on.
    fn comes_before(&mut self, offset: u64, after: Predecessor, chain: &Chain, seen: &Seen) -> bool {
        let is_queued = self.own_item(after).is_some_and(|(at, item)| at < offset && item.needs_leader(self.running));
        if is_queued || self.placed.get(&after.id).is_some_and(|(.., expiry)| *expiry == after.expiry) {
            return true;
        }
        let index = seen.index_of(&after.id, after.expiry).filter(|index| *index < chain.saved_len());
        if let Some(holder) = index.and_then(|index| chain.unfinal_holder(index)) {
            self.rely_on(holder);
        }
        index.is_some()
    }

    /// The waiting item that one of its own clients has sent, with its offset.
    fn own_item(&self, named: Predecessor) -> Option<(u64, &Item)> {
        let offset = *self.waiting.get(&named.id)?;
        let item = &self.queue[(offset - self.front) as usize];
        (!item.is_adopted() && Predecessor::from(&item.transaction) == named).then_some((offset, item))
    }

    /// Parks new orphans, and lets go on what can. `seen` must include the log.
    pub fn review_orphans(&mut self, ctx: &Context, chain: &Chain, seen: &Seen) {
        let (must_search, parked_before) = (std::mem::take(&mut self.orphans.may_be_new), self.orphans.parked.len());
        let (log, (reviewed_at, reviewed_log)) = ((chain.held().header.slot, chain.saved_len()), self.orphans.reviewed);
        if must_search {
            self.park_orphans(chain, seen);
        } else if log == reviewed_log && ctx.now < reviewed_at + REVIEW_EVERY {
            return;
        }
        self.orphans.reviewed = (ctx.now, log);
        let has_parked = self.orphans.parked.len() > parked_before;
        let (mut held_up, mut hopeless) = (BTreeSet::new(), BTreeSet::new());
        for (offset, since) in std::mem::take(&mut self.orphans.parked) {
            let Item { client, ref transaction, .. } = *self.item(offset);
            let (name, after) = (Predecessor::from(transaction), transaction.fields().after());
            if !held_up.contains(&client) && after.is_none_or(|after| self.leads_up_to(after, chain, seen)) {
                self.unpark(ctx, offset);
                continue;
            }
            if after.is_some_and(|after| hopeless.contains(&after) || self.has_missed_its_slots(after, chain, seen)) {
                hopeless.insert(name);
            } else if chain.root().position.slot <= since {
                // Not for longer, or what is behind it could expire for a predecessor that nobody sends again.
                held_up.insert(client);
            }
            // The queue is freed only from its front, so what stays parked moves back in each slot.
            let offset = if must_search { self.move_to_end(offset) } else { offset };
            self.orphans.parked.insert(offset, since);
        }
        if has_parked {
            // A leader may hold a later piece behind a gap, which would now be filled without what has moved.
            self.start_streams_again();
        }
        self.clients.hold_up(held_up);
    }

    /// Whether the log has gone past the last slot of a waiting item without it.
    fn has_missed_its_slots(&self, name: Predecessor, chain: &Chain, seen: &Seen) -> bool {
        self.own_item(name).is_some_and(|(_, item)| item.transaction.fields().last_slot() < chain.held().header.slot)
            && seen.index_of(&name.id, name.expiry).is_none()
    }

    /// Parks new orphans, and what their clients have sent after them.
    fn park_orphans(&mut self, chain: &Chain, seen: &Seen) {
        let mut held_up = BTreeSet::new();
        for offset in self.first_waiting..self.end() {
            let item = &self.queue[(offset - self.front) as usize];
            let (client, after) = (item.client, item.transaction.fields().after());
            if !item.needs_leader(self.running)
                || (!held_up.contains(&client)
                    && after.is_none_or(|after| self.comes_before(offset, after, chain, seen)))
            {
                continue;
            }
            let item = &mut self.queue[(offset - self.front) as usize];
            if item.is_adopted() {
                let id = item.transaction.id();
                self.resolve(&id, State::Done).for_each(drop);
            } else {
                item.is_parked = true;
                self.clients.parked(client, &item.transaction);
                self.orphans.parked.insert(offset, self.running);
                held_up.insert(client);
            }
        }
        self.skip_what_no_leader_needs();
    }

    /// The streams have passed its place, so it gets a new one.
    fn unpark(&mut self, ctx: &Context, offset: u64) {
        if self.is_idle() {
            self.progress_at = ctx.now;
        }
        let item = &mut self.queue[(offset - self.front) as usize];
        (item.is_parked, item.submitted_at, item.forwarded_at) = (false, ctx.now, Moment::START);
        self.clients.unparked(item.client, &item.transaction);
        self.clients.sent(item.client, &item.transaction);
        self.move_to_end(offset);
    }

    /// Gives the waiting item's new offset.
    fn move_to_end(&mut self, offset: u64) -> u64 {
        let (end, old) = (self.end(), self.item(offset));
        let state = std::mem::replace(&mut old.state, State::Done);
        let item = Item { transaction: old.transaction.clone(), state, ..*old };
        self.waiting.insert(item.transaction.id(), end);
        self.queue.push_back(item);
        self.skip_what_no_leader_needs();
        end
    }

    /// Refuses the orphans that descend from transactions which the final log has ruled out.
    pub(super) fn refuse_descendants(&mut self, ctx: &mut Context, ruled_out: Vec<Predecessor>) {
        let mut ruled_out = BTreeSet::from_iter(ruled_out);
        for offset in Vec::from_iter(self.orphans.parked.keys().copied()) {
            let transaction = &self.item(offset).transaction;
            if transaction.fields().after().is_some_and(|after| ruled_out.contains(&after)) {
                let name = Predecessor::from(transaction);
                ruled_out.insert(name);
                self.refuse(ctx, &name.id, Refusal::PredecessorMissing);
            }
        }
    }
}
