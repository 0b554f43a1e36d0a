//! The terms of past slots, for the pools and stakes that outlast their epochs.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Epoch, Genesis, Slot, Terms};

/// Each change takes a quorum's order and an epoch. Older slots than so many changes count under the oldest one kept.
const MAX_CHANGES: usize = 1_024;

/// The terms that differ from those before them, by their first slot.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct TermsHistory(BTreeMap<Slot, Terms>);

impl TermsHistory {
    /// Takes the epoch that has just been published.
    pub fn note(&mut self, genesis: &Genesis, epoch: &Epoch) {
        let terms = epoch.terms(genesis);
        if terms != self.at(genesis, epoch.first_slot) {
            self.0.insert(epoch.first_slot, terms);
        }
        if self.0.len() > MAX_CHANGES
            && let Some(((first_slot, _), (_, terms))) = self.0.pop_first().zip(self.0.pop_first())
        {
            self.0.insert(first_slot, terms);
        }
    }

    /// Beyond the schedule, those of its newest epoch.
    pub fn at(&self, genesis: &Genesis, slot: Slot) -> Terms {
        self.0.range(..=slot).next_back().map_or_else(|| genesis.terms(), |(_, terms)| terms.clone())
    }

    /// The first slot of the newest terms.
    pub fn last_change(&self) -> Slot {
        self.0.last_key_value().map_or(Slot(0), |(slot, _)| *slot)
    }

    /// The first slot whose pools have a late window, if any has. Every version that can be adopted gives one.
    pub fn late_from(&self, genesis: &Genesis) -> Option<Slot> {
        if crate::payment::has_late_window(genesis.version) { Some(Slot(0)) } else { self.0.keys().next().copied() }
    }
}
