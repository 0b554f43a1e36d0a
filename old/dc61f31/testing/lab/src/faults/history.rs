//! The faults that have fired.

use std::{collections::BTreeSet, ops::Range};

use serde::{Deserialize, Serialize};
use tidewater_rules::Slot;

use crate::{
    cluster::Wanted,
    scenario::{Action, Target},
};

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

impl Fired {
    fn overlaps(&self, time: &Range<u64>) -> bool {
        self.at_us <= time.end && self.ended_us.is_none_or(|end| end >= time.start)
    }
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

    /// The nodes on which an action is in force.
    pub fn under(&self, action: Action) -> BTreeSet<&str> {
        let in_force = self.0.iter().filter(|fired| fired.action == action && fired.ended_us.is_none());
        in_force.flat_map(|fired| &fired.nodes).map(String::as_str).collect()
    }

    /// The state that the faults in force ask of a node. One that straddles is on both sides of a partition.
    pub fn wanted(&self, node: &str) -> Wanted {
        let mut actions = self.active(node);
        if actions.contains(&Action::Straddle) {
            actions.remove(&Action::Isolate);
        }
        let inside = &self.under(Action::Isolate) | &self.under(Action::Straddle);
        let isolated = inside.into_iter().filter(|_| actions.contains(&Action::Isolate)).map(String::from).collect();
        Wanted { actions, isolated }
    }

    pub fn is_upgraded(&self, node: &str) -> bool {
        self.on(node).map(|fired| fired.action).filter(|action| action.replaces_program()).last()
            == Some(Action::Upgrade)
    }

    pub fn is_silent(&self, node: &str) -> bool {
        self.on(node).any(|fired| fired.ended_us.is_none() && fired.action.silences())
    }

    /// Whether a node was down, paused or cut off at any time in `during`.
    pub fn is_silenced(&self, node: &str, during: Range<u64>) -> bool {
        self.on(node).any(|fired| fired.action.silences() && fired.overlaps(&during))
    }

    /// Whether any fault was in force on a node at any time in `during`.
    pub fn is_hit(&self, node: &str, during: Range<u64>) -> bool {
        self.on(node).any(|fired| fired.overlaps(&during))
    }

    /// The times with no fault in force, in order.
    pub fn calm_times(&self) -> Vec<Range<u64>> {
        let mut faults: Vec<_> = self.0.iter().map(|fired| fired.at_us..fired.ended_us.unwrap_or(u64::MAX)).collect();
        faults.sort_by_key(|fault| fault.start);
        let (mut calm, mut healed_us) = (Vec::new(), 0);
        for fault in faults.into_iter().filter(|fault| !fault.is_empty()) {
            calm.push(healed_us..fault.start);
            healed_us = healed_us.max(fault.end);
        }
        calm.push(healed_us..u64::MAX);
        calm.retain(|calm| !calm.is_empty());
        calm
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

#[cfg(test)]
pub mod tests {
    use super::*;

    pub fn fired(action: Action, nodes: &[&str], at_us: u64, ended_us: Option<u64>) -> Fired {
        let nodes = nodes.iter().map(|node| node.to_string()).collect();
        Fired { fault: 0, round: 0, action, target: Target::All, nodes, slot: Slot(0), at_us, ended_us }
    }

    #[test]
    fn a_node_that_straddles_is_on_both_sides() {
        let (cut, liar) = (fired(Action::Isolate, &["a", "b"], 0, None), fired(Action::Straddle, &["b", "c"], 0, None));
        let history = History(vec![cut, liar]);
        assert_eq!(history.wanted("a").isolated, ["a", "b", "c"]);
        for liar in ["b", "c"] {
            assert_eq!(history.wanted(liar), Wanted { actions: [Action::Straddle].into(), isolated: Vec::new() });
        }
        assert_eq!(history.wanted("d"), Wanted::default());
    }
}
