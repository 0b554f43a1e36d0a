//! Turns verified pages from any mix of nodes into one sequence with no gap and no repeat.
//!
//! A new connection starts one fragment back. If that fragment is the one already delivered, so are all its ancestors.
//! If not, the cursor steps further back until it finds where the two histories part.

use std::collections::VecDeque;

use tidewater_rules::{Backing, Hash, Invalid, Level, Position};

use crate::wire::{Entry, Page};

/// About a minute of fragments at peak. A fragment is final within seconds.
const MAX_RECENT: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Update {
    /// The next entries, at least one.
    Entries(Vec<Entry>),
    /// Forget the entries from `index` on: their leader signed a conflicting fragment, and that one has won.
    /// Only a subscription to the saved level sees this.
    Rewind { index: u64 },
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Continue,
    Resubscribe,
}

pub(crate) struct Cursor {
    /// The index of the next entry to deliver.
    next: u64,
    /// The index at which the connection's next page must start.
    expected: u64,
    /// The delivered fragments that may yet be replaced, each with the first index delivered from it.
    recent: VecDeque<(u64, Hash)>,
    /// The position of the last fragment delivered.
    tip: Position,
    /// Whether the connection's history is known to match what was delivered, up to `expected`.
    anchored: bool,
    overlap: usize,
    updates: VecDeque<Update>,
}

impl Cursor {
    pub fn new(from: u64) -> Cursor {
        let (recent, tip, updates) = Default::default();
        Cursor { next: from, expected: from, recent, tip, anchored: true, overlap: 1, updates }
    }

    pub fn pop(&mut self) -> Option<Update> {
        self.updates.pop_front()
    }

    pub fn expected(&self) -> u64 {
        self.expected
    }

    fn floor(&self) -> u64 {
        self.recent.front().map_or(self.next, |(index, _)| *index)
    }

    /// The index from which a new connection must subscribe.
    pub fn resume(&mut self) -> u64 {
        let at = self.recent.len().saturating_sub(self.overlap);
        self.expected = self.recent.get(at).map_or(self.next, |(index, _)| *index);
        self.anchored = at == 0;
        self.expected
    }

    /// Widens the overlap, unless the connection is known to share the delivered history. True if it did.
    pub fn step_back(&mut self) -> bool {
        if !self.anchored {
            self.overlap = self.overlap.saturating_mul(16);
        }
        !self.anchored
    }

    /// The node says that it starts again at `index`. Nothing is taken back until a page proves it.
    pub fn expect(&mut self, index: u64) -> Result<(), Invalid> {
        if !(self.floor()..=self.expected).contains(&index) {
            return Err(Invalid::Malformed("a rewind reaches entries that are final or were never sent"));
        }
        self.expected = index;
        Ok(())
    }

    /// Takes a verified page that holds entry [`Cursor::expected`].
    pub fn accept(&mut self, page: &Page) -> Result<Step, Invalid> {
        let mut entries = Vec::new();
        for part in page.fragments.iter().filter(|part| part.fragment.count > 0) {
            let (start, hash) = (self.expected, part.fragment.hash());
            self.expected = part.fragment.end_index();
            if start < self.next {
                let at = self.recent.partition_point(|(index, _)| *index < start);
                if self.recent.get(at) == Some(&(start, hash)) {
                    self.anchored = true;
                    continue;
                }
                if self.step_back() {
                    return Ok(Step::Resubscribe);
                }
                if !self.is_outranked_by(&page.backing) {
                    return Err(Invalid::Malformed("the node serves a branch that has been replaced"));
                }
                self.recent.truncate(at);
                self.updates.push_back(Update::Rewind { index: start });
            }
            entries.extend(part.entries().skip_while(|entry| entry.index < start));
            self.recent.push_back((start, hash));
            (self.next, self.tip) = (self.expected, part.fragment.position());
        }
        let final_below = if page.level() >= Level::Final { self.expected } else { 0 };
        let keep_from = self.recent.partition_point(|(index, _)| *index < final_below);
        self.recent.drain(..keep_from.max(self.recent.len().saturating_sub(MAX_RECENT)));
        self.updates.extend((!entries.is_empty()).then_some(Update::Entries(entries)));
        self.overlap = 1;
        Ok(Step::Continue)
    }

    fn is_outranked_by(&self, backing: &Backing) -> bool {
        match backing {
            Backing::Certificate { certificate, .. } => {
                certificate.is_checkpoint() || certificate.position() > self.tip
            }
            other => other.level() == Level::Settled,
        }
    }
}
