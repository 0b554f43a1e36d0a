//! What a subscription has delivered, and how much of that is known to be final.
//!
//! The fragments that are not known to be final lie on one chain of hashes. Each stays on the trail until evidence shows
//! that the final log has it, or that it never can. No node's word removes one.

use std::collections::VecDeque;

use tidewater_rules::{Backing, Header, Level, Promise};

use crate::wire::{Entry, Page};

/// About a minute of fragments at peak. A fragment is final within seconds.
const MAX_OPEN: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Update {
    /// The next entries, at least one.
    Entries(Vec<Entry>),
    /// Forget the entries from `index` on: the final log has gone another way. Only a subscription to the saved level
    /// sees this.
    Rewind { index: u64 },
}

/// How a page stands to what has been delivered.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Fit {
    Continues,
    /// It leaves out empty fragments, so it continues only what is final.
    Loose,
    Apart,
}

/// Whether empty fragments could lead from `tip` to `next`.
pub(crate) fn may_descend(next: &Header, tip: &Header) -> bool {
    next.first_index == tip.end_index() && next.position() > tip.position()
}

pub(crate) struct Trail {
    from: u64,
    next: u64,
    /// The delivered fragments that are not known to be final.
    open: VecDeque<Header>,
    /// The last fragment delivered, and the last of them that is known to be final.
    tip: Option<Header>,
    final_tip: Option<Header>,
    /// The first fragment of the last rewind, which a node that is behind still serves.
    lost: Option<Header>,
    updates: VecDeque<Update>,
}

impl Trail {
    pub fn new(from: u64) -> Trail {
        let (open, tip, final_tip, lost, updates) = Default::default();
        Trail { from, next: from, open, tip, final_tip, lost, updates }
    }

    pub fn pop(&mut self) -> Option<Update> {
        self.updates.pop_front()
    }

    /// The index of the next entry to deliver.
    pub fn next(&self) -> u64 {
        self.next
    }

    pub fn first_open(&self) -> Option<Header> {
        self.open.front().copied()
    }

    pub fn is_full(&self) -> bool {
        self.open.len() >= MAX_OPEN
    }

    /// For a verified page that holds entry [`Trail::next`].
    pub fn fit(&self, page: &Page) -> Fit {
        let first = &page.fragments[0].fragment.header;
        match self.tip {
            _ if self.lost == Some(page.body()[0].fragment.header) => Fit::Apart,
            Some(tip) if !may_descend(first, &tip) => Fit::Apart,
            Some(tip) if !first.follows(&tip) && !self.open.is_empty() => Fit::Loose,
            _ => Fit::Continues,
        }
    }

    /// Delivers a page that [`Fit::Continues`].
    pub fn extend(&mut self, page: &Page) {
        let is_final = page.level() >= Level::Final;
        assert!(!is_final || self.open.is_empty(), "a final page says nothing of the fragments before it");
        for header in page.fragments.iter().map(|part| part.fragment.header).filter(|header| header.count > 0) {
            self.tip = Some(header);
            match is_final {
                true => self.final_tip = self.tip,
                false => self.open.push_back(header),
            }
        }
        self.updates.push_back(Update::Entries(page.entries(self.next).collect()));
        self.next = page.end_index();
    }

    /// How many open fragments start below `index`.
    pub fn open_below(&self, index: u64) -> usize {
        self.open.partition_point(|header| header.first_index < index)
    }

    /// Where the open fragment at `place` starts.
    pub fn index_at(&self, place: usize) -> u64 {
        self.open[place].first_index
    }

    /// Takes the final promise at the index of the open fragment at `place`. If it shows that
    /// very fragment, the trail is final up to there, and as far as the promise's own links go.
    pub fn confirm(&mut self, place: usize, promise: &Promise) -> bool {
        if promise.fragment.header != self.open[place] {
            return false;
        }
        let mut count = place + 1;
        if let Backing::Certificate { links, certificate } = &promise.backing {
            let mut later = links.iter().chain([&certificate.header.header]);
            count += self.open.range(count..).take_while(|open| later.any(|link| link == *open)).count();
        }
        self.final_tip = self.open.drain(..count).next_back();
        true
    }

    /// Takes back all that is open, once the first of it is known to have lost.
    pub fn rewind(&mut self) {
        let Some(lost) = self.first_open() else { return };
        self.open.clear();
        (self.next, self.tip, self.lost) = (lost.first_index.max(self.from), self.final_tip, Some(lost));
        self.updates.push_back(Update::Rewind { index: self.next });
    }
}
