//! What a replica knows of its own files. Nothing of it is stored: each start counts the files anew.

use std::collections::BTreeSet;

use crate::files::{Extent, Key};

/// The blocks that are examined at once.
const ROUND: usize = 4;

#[derive(Default)]
pub struct Census {
    /// What has left for the archives.
    floor: Extent,
    examined: Extent,
    /// The blocks that were found to lack a file, until they have it.
    incomplete: BTreeSet<u64>,
    /// The lowest of those that could not be completed when it was last tried.
    stuck_at: Option<u64>,
    /// The last of those that was tried again.
    retried: u64,
    /// A file has gone that was counted. Others may have gone with it, so all are to be counted again.
    in_doubt: bool,
    /// The height that the count must reach. `None` until the replica has learnt what the ledger had accepted at its start.
    owed: Option<u64>,
    /// Whether it lacks a piece that is accepted and in no block yet.
    lacks_pending: bool,
}

impl Census {
    /// The height up to which every file is here, or has left for the archives.
    pub fn whole(&self) -> u64 {
        match self.incomplete.first() {
            _ if self.in_doubt => self.floor.height,
            Some(first) => self.examined.height.min(first - 1),
            None => self.examined.height,
        }
    }

    pub fn stuck_at(&self) -> Option<u64> {
        self.stuck_at
    }

    /// The newest block may still be waiting for its turn to be examined.
    pub fn holds_all(&self, height: u64) -> bool {
        let sound = !self.in_doubt && !self.lacks_pending && self.incomplete.is_empty();
        sound && self.owed.is_some_and(|owed| self.whole() >= owed.max(height.saturating_sub(1)))
    }

    /// The blocks to examine next. One that cannot be completed holds up no other.
    pub fn next_round(&mut self, height: u64) -> Vec<u64> {
        if self.in_doubt && self.examined.height >= height {
            (self.in_doubt, self.examined, self.owed) = (false, self.floor, self.owed.map(|_| height));
        }
        if self.examined.height < height {
            return (self.examined.height + 1..=height).take(ROUND).collect();
        }
        let in_turn = self.incomplete.range(self.retried + 1..).chain(self.incomplete.range(..=self.retried));
        let round: Vec<u64> = in_turn.copied().take(ROUND).collect();
        self.retried = round.last().copied().unwrap_or(0);
        round
    }

    pub fn raise_floor(&mut self, floor: Extent) {
        if self.whole() < floor.height {
            self.examined = floor;
        }
        self.floor = floor;
        self.incomplete.retain(|height| *height > floor.height);
        self.stuck_at.take_if(|height| *height <= floor.height);
    }

    pub fn note_incomplete(&mut self, height: u64) {
        self.incomplete.extend((height > self.floor.height).then_some(height));
    }

    /// Takes the blocks of a round in their order, each with its extent if it is complete.
    pub fn note_examined(&mut self, height: u64, complete: Option<Extent>) {
        if complete.is_some() {
            self.incomplete.remove(&height);
            self.stuck_at.take_if(|stuck_at| *stuck_at == height);
        } else if height > self.floor.height {
            self.incomplete.insert(height);
            self.stuck_at = Some(self.stuck_at.map_or(height, |stuck_at| stuck_at.min(height)));
        }
        if height == self.examined.height + 1 {
            self.examined = complete.unwrap_or(Extent { height, ..self.examined });
        }
    }

    /// A file that is missing above what was examined is merely late. A damaged one can pass for whole at any height.
    pub fn note_unreadable(&mut self, key: Key, damaged: bool) {
        self.in_doubt |= (damaged || self.examined.has(key)) && !self.floor.has(key);
    }

    /// `height` is that of the last block before the pieces that were looked for.
    pub fn note_pending(&mut self, height: u64, held: bool) {
        if held && (self.lacks_pending || self.owed.is_none()) {
            self.owed = self.owed.max(Some(height));
        }
        self.lacks_pending = !held;
    }
}
