//! The faults that have fired.

use std::{collections::BTreeSet, ops::Range};

use serde::{Deserialize, Serialize};
use tidewater_rules::Slot;

use crate::scenario::{Action, Target};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fired {
    /// The fault's place in the scenario, and how many times it had fired before.
    pub fault: usize,
    pub round: usize,
    pub action: Action,
    pub target: Target,
    pub nodes: Vec<String>,
    /// The slot that was extending the log.
    pub slot: Slot,
    pub at_us: u64,
    /// When it was undone.
    pub ended_us: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History(pub Vec<Fired>);

impl History {
    /// The faults that have hit a node.
    pub fn on(&self, node: &str) -> impl Iterator<Item = &Fired> {
        self.0.iter().filter(move |fired| fired.nodes.iter().any(|hit| hit == node))
    }

    /// The actions in force on a node.
    pub fn active(&self, node: &str) -> BTreeSet<Action> {
        self.on(node).filter(|fired| fired.ended_us.is_none()).map(|fired| fired.action).collect()
    }

    pub fn is_silent(&self, node: &str) -> bool {
        self.on(node).any(|fired| fired.ended_us.is_none() && fired.action.silences())
    }

    /// Whether a node was down, paused or cut off at any time in `during`.
    pub fn is_silenced(&self, node: &str, during: Range<u64>) -> bool {
        let overlaps =
            |fired: &Fired| fired.at_us <= during.end && fired.ended_us.is_none_or(|end| end >= during.start);
        self.on(node).any(|fired| fired.action.silences() && overlaps(fired))
    }

    /// Since when a node that was running and connected at `at_us` had been so.
    pub fn running_since(&self, node: &str, at_us: u64) -> u64 {
        let ends = self.on(node).filter(|fired| fired.action.silences()).filter_map(|fired| fired.ended_us);
        ends.filter(|end| *end <= at_us).max().unwrap_or(0)
    }

    /// The nodes that were ever told to lie.
    pub fn liars(&self) -> BTreeSet<&str> {
        let lies = self.0.iter().filter(|fired| fired.action.is_lie());
        lies.flat_map(|fired| &fired.nodes).map(String::as_str).collect()
    }

    /// When the last fault fired or was undone.
    pub fn last_change_us(&self) -> Option<u64> {
        self.0.iter().map(|fired| fired.ended_us.unwrap_or(fired.at_us)).max()
    }

    /// Adds what another host did to its own nodes.
    pub fn merge(&mut self, other: &History) {
        for fired in &other.0 {
            match self.0.iter_mut().find(|known| (known.fault, known.round) == (fired.fault, fired.round)) {
                Some(known) => known.nodes.extend(fired.nodes.iter().cloned()),
                None => self.0.push(fired.clone()),
            }
        }
        self.0.sort_by_key(|fired| fired.at_us);
    }
}
