//! Keeps every successor in the queue orderable, so that a leader that skips one is a censor.
//!
//! An orphan is a forwarded successor whose predecessor has lost, or has run out of slots and is not in the log so far. It is
//! parked: no leader gets it. A leader may have ordered it already, so it waits like any other item, and only the final log
//! can rule it out. While it may yet be ordered, what its client has sent later waits too. A lost predecessor's own gateway
//! may be gone, so this one takes it from the lost branch and forwards it.

use std::collections::BTreeSet;

use tidewater_fees::Payer;
use tidewater_rules::{Predecessor, Refusal, Slot, Transaction};
use tidewater_safety::{Chain, Loser, Seen};

use super::{Item, Outbox, State};
use crate::{Client, Context};
use tidewater_time::{Moment, Span};

/// While the log does not grow, what is parked is looked at this often.
const REVIEW_EVERY: Span = Span::from_ms(50);
/// Other gateways' clients, whose transactions come from a lost branch.
const STRANGERS: Client = Client::Trusted(u64::MAX - 1);

#[derive(Default)]
pub(super) struct Orphans {
    /// Whether a predecessor may have expired or lost since the last search.
    pub may_be_new: bool,
    /// The offset of each parked item.
    pub parked: BTreeSet<u64>,
    /// When the last review was, with the slot and the saved length of the log then.
    reviewed: (Moment, (Slot, u64)),
}

/// The entries of the saved branches among `losers`, up to the last that is `wanted`. That one alone could overtake earlier ones of
/// its connection, and only its own gateway knows which those are.
fn entries_up_to(mut wanted: BTreeSet<Predecessor>, losers: &[Loser]) -> Vec<Transaction> {
    let (mut saved, mut needed, mut entries) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for Loser { fragment, certificate } in losers.iter().rev() {
        let (hash, parent) = (fragment.id().hash, fragment.header().parent);
        if certificate.is_none() && !saved.contains(&hash) {
            continue;
        }
        saved.insert(parent);
        let mut is_needed = needed.contains(&hash);
        for entry in Vec::from_iter(fragment.entries().transactions()).into_iter().rev() {
            is_needed |= wanted.remove(&Predecessor::from(&entry));
            entries.extend(is_needed.then_some(entry));
        }
        needed.extend(is_needed.then_some(parent));
    }
    entries.reverse();
    entries
}

impl Outbox {
    /// Whether a sound leader has ordered `after` by the time that it has taken the whole queue. `seen` must include the log.
    pub fn leads_up_to(&mut self, after: Predecessor, chain: &Chain, seen: &Seen) -> bool {
        self.comes_before(self.end(), after, chain, seen)
    }

    /// The same for the queue below `offset`. If the answer rests on a saved fragment, the streams rely on that from now on.
    fn comes_before(&mut self, offset: u64, after: Predecessor, chain: &Chain, seen: &Seen) -> bool {
        let is_on_its_way = |item: &Item| item.needs_leader(self.running) || item.logged_in.is_some();
        let is_queued = self.own_item(after).is_some_and(|(at, item)| at < offset && is_on_its_way(item));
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
    pub(super) fn own_item(&self, named: Predecessor) -> Option<(u64, &Item)> {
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
        for offset in std::mem::take(&mut self.orphans.parked) {
            let Item { client, ref transaction, .. } = *self.item(offset);
            let (name, after) = (Predecessor::from(transaction), transaction.fields().after());
            if !held_up.contains(&client) && after.is_none_or(|after| self.leads_up_to(after, chain, seen)) {
                self.unpark(ctx, offset);
                continue;
            }
            if after.is_some_and(|after| hopeless.contains(&after) || self.has_missed_its_slots(after, chain, seen)) {
                hopeless.insert(name);
            } else {
                held_up.insert(client);
            }
            // The queue is freed only from its front, so what stays parked moves back in each slot.
            let offset = if must_search { self.move_to_end(offset) } else { offset };
            self.orphans.parked.insert(offset);
        }
        if has_parked {
            // A leader may hold a later batch behind a gap, which would now be filled without what has moved.
            self.start_streams_again();
        }
        self.clients.hold_up(held_up);
    }

    /// Queues the predecessors that orphans have lost with `losers`. The orphans must have been reviewed.
    pub fn rescue_predecessors(&mut self, ctx: &mut Context, chain: &Chain, seen: &Seen, losers: &[Loser]) {
        if losers.is_empty() {
            return;
        }
        let lacks = |outbox: &Outbox, name: Predecessor| {
            let is_saved = seen.index_of(&name.id, name.expiry).is_some_and(|index| index < chain.saved_len());
            !is_saved && !outbox.placed.contains_key(&name.id) && outbox.own_item(name).is_none()
        };
        let after = |offset: &u64| self.queue[(offset - self.front) as usize].transaction.fields().after();
        let wanted =
            BTreeSet::from_iter(self.orphans.parked.iter().filter_map(after).filter(|name| lacks(self, *name)));
        if wanted.is_empty() {
            return;
        }
        for transaction in entries_up_to(wanted, losers) {
            if lacks(self, (&transaction).into()) {
                // One that came with an appeal would go to the running leader only.
                self.drop_adopted(&transaction.id());
                self.push(ctx, STRANGERS, None, transaction);
                self.fund_again(ctx, self.end() - 1, Payer::Nobody);
            }
        }
        let parked = std::mem::take(&mut self.orphans.parked);
        self.orphans.parked = parked.into_iter().map(|offset| self.move_to_end(offset)).collect();
        self.orphans.may_be_new = true;
        self.review_orphans(ctx, chain, seen);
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
                self.drop_adopted(&id);
            } else {
                item.is_parked = true;
                self.clients.parked(client, &item.transaction);
                self.orphans.parked.insert(offset);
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
        for offset in self.orphans.parked.clone() {
            let transaction = &self.item(offset).transaction;
            if transaction.fields().after().is_some_and(|after| ruled_out.contains(&after)) {
                let name = Predecessor::from(transaction);
                ruled_out.insert(name);
                self.refuse(ctx, &name.id, Refusal::PredecessorMissing);
            }
        }
    }
}
