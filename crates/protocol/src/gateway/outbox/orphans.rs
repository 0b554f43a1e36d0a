//! Keeps every successor in the queue orderable, so that a leader that skips one is a censor.

use std::collections::BTreeMap;

use tidewater_rules::{Predecessor, Slot};
use tidewater_safety::{Chain, Seen};

use super::{Item, Outbox, State};
use crate::gateway::successors::{Limit, Successor, Successors};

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

    /// Moves the items whose predecessors have lost, or have run out of slots, to `successors`.
    pub fn take_orphans(&mut self, chain: &Chain, seen: &Seen, successors: &mut Successors) {
        if !std::mem::take(&mut self.may_have_orphans) {
            return;
        }
        // Each orphan is ruled out once the final log has passed this slot without its predecessor.
        let mut limits: BTreeMap<Predecessor, Slot> = BTreeMap::new();
        for offset in self.first_waiting..self.end() {
            let item = &self.queue[(offset - self.front) as usize];
            let Some(after) = item.transaction.fields().after().filter(|_| item.needs_leader(self.running)) else {
                continue;
            };
            let (client, transaction, is_adopted) = (item.client, item.transaction.clone(), item.is_adopted());
            if self.comes_before(offset, after, chain, seen) {
                continue;
            }
            let queued = self.own_item(after).map(|(_, item)| item.transaction.fields().last_slot());
            let last =
                queued.into_iter().chain(limits.get(&after).copied()).fold(transaction.fields().last_slot(), Slot::min);
            limits.insert((&transaction).into(), last);
            let mut tickets: Vec<_> = self.resolve(&transaction.id(), State::Done).map(Some).collect();
            if tickets.is_empty() && !is_adopted {
                tickets.push(None);
            }
            for ticket in tickets {
                successors.add(
                    after,
                    Successor { ticket, client, transaction: transaction.clone(), limit: Limit::Slot(last) },
                );
            }
        }
    }
}
