//! What the keeping of promises needs of the journal.

use std::collections::BTreeSet;

use tidewater_claimant::Given;
use tidewater_rules::{Header, Level, Position};
use tidewater_store::Log;

/// A node has its [`Log`] here, and a simulator a model. A read that may not wait goes only by what is in memory.
pub trait PromisedLog: Send + Sync {
    /// Holds the journal's next records back until the result is dropped.
    fn pause(&self) -> Box<dyn Send>;
    fn final_end(&self) -> Position;
    fn keeps(&self, header: &Header, may_wait: bool) -> bool;
    /// The promises that the log has for those of `indexes` that are not final yet.
    fn promises_at(&self, indexes: BTreeSet<u64>, may_wait: bool) -> Vec<Given>;
}

impl PromisedLog for Log {
    fn pause(&self) -> Box<dyn Send> {
        Box::new(self.pause_writes())
    }

    fn final_end(&self) -> Position {
        self.checkpoint().position()
    }

    fn keeps(&self, header: &Header, may_wait: bool) -> bool {
        if may_wait { self.is_final(header) } else { self.in_memory(|log| log.is_final(header)) == Some(true) }
    }

    fn promises_at(&self, mut indexes: BTreeSet<u64>, may_wait: bool) -> Vec<Given> {
        if !may_wait {
            return self.in_memory(|log| log.promises_at(indexes, true)).unwrap_or_default();
        }
        let mut records = Vec::new();
        indexes.retain(|index| *index >= self.checkpoint().header.end_index());
        while let Some(first) = indexes.first().copied() {
            let Ok(fragment) = self.fragment_at(first) else { break };
            let header = *fragment.header();
            let entries = (0..).zip(fragment.entries().transactions());
            let promised = entries.filter(|(offset, _)| indexes.contains(&(header.first_index + u64::from(*offset))));
            if let Ok(backing) = self.backing(&header, Level::Saved) {
                records.extend(Given::new(header, backing, fragment.tree(), &Vec::from_iter(promised)));
            }
            indexes = indexes.split_off(&header.end_index());
        }
        records
    }
}
