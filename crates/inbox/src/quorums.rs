//! Whose quorums an order of the operators takes.
//!
//! Sets are published minutes ahead, and a quorum of a coming one can be a minority of the one that runs.

use tidewater_rules::{Epoch, Schedule, Slot};

/// Once this version of the rules is published, an order takes a quorum of every set that it bears on.
pub const EVERY_SET_RULES: u32 = 8;

pub(crate) fn asks_every_set(schedule: &Schedule) -> bool {
    schedule.newest_terms().rules >= EVERY_SET_RULES
}

/// The sets that decide on an order which bears on the slots from `first` through `last`, oldest first.
pub(crate) fn deciding_sets(schedule: &Schedule, first: Slot, last: Slot) -> impl Iterator<Item = &Epoch> {
    let first = if asks_every_set(schedule) { first.min(last) } else { last };
    schedule.epochs().filter(move |set| set.first_slot <= last && first < set.end_slot)
}
