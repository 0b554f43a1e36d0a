//! Transactions that wait at their gateway for their predecessors.
//!
//! A leader skips a transaction whose predecessor it lacks, and that must not pass for censorship. So a gateway forwards
//! a successor only behind its predecessor, or once that is saved. Until then the successor waits here.

use std::collections::{BTreeMap, VecDeque};

use tidewater_rules::{Fragment, Predecessor, Slot, Transaction};

use crate::{Client, Moment, Span, Ticket};

/// The room for all. Each review looks at every one of them.
const ROOM_BYTES: usize = 8 << 20;
/// A transaction takes at least this much of it, so there are 4,096 at most.
const LEAST_BYTES: usize = 2 << 10;
/// While the log does not grow, limits are checked this often.
const REVIEW_EVERY: Span = Span::from_ms(50);

/// When a successor is refused.
#[derive(Clone, Copy)]
pub(super) enum Limit {
    Time(Moment),
    /// It has been forwarded, so only the final log can rule it out, by passing this slot.
    Slot(Slot),
}

pub(super) struct Successor {
    pub ticket: Option<Ticket>,
    pub client: Client,
    pub transaction: Transaction,
    pub limit: Limit,
}

fn cost(transaction: &Transaction) -> usize {
    transaction.bytes().len().max(LEAST_BYTES)
}

#[derive(Default)]
pub(super) struct Successors {
    waiting: BTreeMap<Predecessor, Vec<Successor>>,
    woken: VecDeque<(Predecessor, Successor)>,
    /// What both take, in all and by client.
    bytes: usize,
    bytes_of: BTreeMap<Client, usize>,
    /// When the last review was, and how long the saved log was then.
    reviewed: (Moment, u64),
}

impl Successors {
    /// No client gets more of the room than stays free.
    pub fn has_room_for(&self, client: Client, transaction: &Transaction) -> bool {
        self.bytes + self.bytes_of.get(&client).unwrap_or(&0) + cost(transaction) <= ROOM_BYTES
    }

    pub fn add(&mut self, after: Predecessor, successor: Successor) {
        self.bytes += cost(&successor.transaction);
        *self.bytes_of.entry(successor.client).or_default() += cost(&successor.transaction);
        self.waiting.entry(after).or_default().push(successor);
    }

    fn free(&mut self, Successor { client, transaction, .. }: &Successor) {
        self.bytes -= cost(transaction);
        let left = self.bytes_of.remove(client).unwrap_or(0) - cost(transaction);
        self.bytes_of.extend((left > 0).then_some((*client, left)));
    }

    /// Wakes those that name this transaction.
    pub fn wake(&mut self, predecessor: &Transaction) {
        if let Some((after, successors)) = self.waiting.remove_entry(&predecessor.into()) {
            self.woken.extend(successors.into_iter().map(|successor| (after, successor)));
        }
    }

    pub fn wake_where(&mut self, mut has_come: impl FnMut(Predecessor) -> bool) {
        for (after, successors) in self.waiting.extract_if(.., |after, _| has_come(*after)) {
            self.woken.extend(successors.into_iter().map(|successor| (after, successor)));
        }
    }

    pub fn next_woken(&mut self) -> Option<(Predecessor, Successor)> {
        self.woken.pop_front().inspect(|(_, successor)| self.free(successor))
    }

    /// Takes out those that a fragment holds. A review could come too late, since the final log forgets ids as they expire.
    pub fn take_logged(&mut self, fragment: &Fragment) -> Vec<Successor> {
        let mut logged = Vec::new();
        if self.waiting.is_empty() {
            return logged;
        }
        for (id, entry) in fragment.entries().iter() {
            if let Some(successors) = entry.after().and_then(|after| self.waiting.get_mut(&after)) {
                logged.extend(successors.extract_if(.., |successor| successor.transaction.id() == *id));
            }
        }
        logged.iter().for_each(|successor| self.free(successor));
        logged
    }

    pub fn is_review_due(&mut self, now: Moment, saved_len: u64) -> bool {
        let is_due =
            !self.waiting.is_empty() && (saved_len != self.reviewed.1 || now >= self.reviewed.0 + REVIEW_EVERY);
        if is_due {
            self.reviewed = (now, saved_len);
        }
        is_due
    }

    /// Takes out those whose limits have passed, now that the final log ends in `final_slot`.
    pub fn take_overdue(&mut self, now: Moment, final_slot: Slot) -> Vec<Successor> {
        let is_overdue = |successor: &mut Successor| match successor.limit {
            Limit::Time(end) => now >= end,
            Limit::Slot(last) => final_slot > last,
        };
        let mut overdue = Vec::new();
        self.waiting.retain(|_, successors| {
            overdue.extend(successors.extract_if(.., is_overdue));
            !successors.is_empty()
        });
        overdue.iter().for_each(|successor| self.free(successor));
        overdue
    }
}
