//! The number of a slot.

use std::{
    fmt,
    num::ParseIntError,
    ops::{Add, AddAssign, Sub},
    str::FromStr,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A slot's number, counted from the genesis. Every encoding shows it as a plain `u64`.
///
/// A count of slots is a `u64`: it can be added to a slot, and it is what lies between two.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Slot(pub u64);

impl Slot {
    /// Later than any slot that will run.
    pub const MAX: Slot = Slot(u64::MAX);

    pub const fn saturating_add(self, count: u64) -> Slot {
        Slot(self.0.saturating_add(count))
    }

    pub const fn saturating_sub(self, count: u64) -> Slot {
        Slot(self.0.saturating_sub(count))
    }

    pub fn checked_add(self, count: u64) -> Option<Slot> {
        self.0.checked_add(count).map(Slot)
    }

    pub fn checked_sub(self, count: u64) -> Option<Slot> {
        self.0.checked_sub(count).map(Slot)
    }

    /// How many slots it comes after `earlier`, or 0 if it does not.
    pub const fn since(self, earlier: Slot) -> u64 {
        self.0.saturating_sub(earlier.0)
    }

    /// The slots from this one up to `end`, without `end`.
    pub fn until(self, end: Slot) -> impl DoubleEndedIterator<Item = Slot> + Clone {
        (self.0..end.0).map(Slot)
    }

    /// The slots from this one up to `last`, with `last`.
    pub fn through(self, last: Slot) -> impl DoubleEndedIterator<Item = Slot> + Clone {
        (self.0..=last.0).map(Slot)
    }

    /// This slot and all later ones.
    pub fn onwards(self) -> impl Iterator<Item = Slot> + Clone {
        (self.0..).map(Slot)
    }
}

impl Add<u64> for Slot {
    type Output = Slot;

    fn add(self, count: u64) -> Slot {
        Slot(self.0 + count)
    }
}

impl AddAssign<u64> for Slot {
    fn add_assign(&mut self, count: u64) {
        self.0 += count;
    }
}

impl Sub<u64> for Slot {
    type Output = Slot;

    fn sub(self, count: u64) -> Slot {
        Slot(self.0 - count)
    }
}

impl Sub for Slot {
    type Output = u64;

    fn sub(self, earlier: Slot) -> u64 {
        self.0 - earlier.0
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Debug for Slot {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}

impl FromStr for Slot {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Slot, ParseIntError> {
        text.parse().map(Slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_is_encoded_as_its_number() {
        assert_eq!(borsh::to_vec(&Slot(258)).unwrap(), borsh::to_vec(&258u64).unwrap());
        assert_eq!(serde_json::to_string(&Slot(258)).unwrap(), "258");
        assert_eq!(serde_json::from_str::<Slot>("258").unwrap(), Slot(258));
    }
}
