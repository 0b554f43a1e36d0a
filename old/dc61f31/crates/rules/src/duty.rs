//! Who is on duty in a slot, and how many of its witnesses it takes to save a fragment or to take the slot over.

use std::{array, fmt, iter::Take, ops};

use crate::{GatewayId, MAX_LIARS};

/// The most witnesses that a slot has.
pub const MAX_WITNESSES: usize = WitnessRule::LARGE.witnesses;

/// The three numbers on which a saved promise rests. No timer does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WitnessRule {
    pub witnesses: usize,
    /// Receipts that save a fragment.
    pub receipts: usize,
    /// Witnesses' seals that a takeover needs.
    pub seals: usize,
}

impl WitnessRule {
    /// For sets of 8 to 10 gateways, and for every set under version 1 or 2 of the rules.
    pub const SMALL: WitnessRule = WitnessRule { witnesses: 7, receipts: 5, seals: 5 };
    /// For larger sets. Saving and takeovers both go on when one zone of four is lost.
    pub const LARGE: WitnessRule = WitnessRule { witnesses: 10, receipts: 7, seals: 6 };

    pub fn of(rules: u32, gateways: usize) -> WitnessRule {
        if rules >= 3 && gateways > Self::LARGE.witnesses { Self::LARGE } else { Self::SMALL }
    }

    /// How many witnesses can be down while saving goes on.
    pub fn spare(&self) -> usize {
        self.witnesses - self.receipts
    }

    /// Whether the numbers keep the promises.
    pub fn is_safe(&self) -> bool {
        let takeovers_meet_an_honest_holder = self.seals + self.receipts > self.witnesses + MAX_LIARS;
        let only_one_branch_is_saved = 2 * self.receipts > self.witnesses + MAX_LIARS;
        let any_five_copies_are_found = self.seals + 5 > self.witnesses;
        takeovers_meet_an_honest_holder && only_one_branch_is_saved && any_five_copies_are_found
    }
}

/// A slot's witnesses, in the order of the draw.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Witnesses {
    ids: [GatewayId; MAX_WITNESSES],
    len: usize,
}

impl Witnesses {
    pub(crate) fn push(&mut self, id: GatewayId) {
        self.ids[self.len] = id;
        self.len += 1;
    }
}

impl ops::Deref for Witnesses {
    type Target = [GatewayId];

    fn deref(&self) -> &[GatewayId] {
        &self.ids[..self.len]
    }
}

impl IntoIterator for Witnesses {
    type Item = GatewayId;
    type IntoIter = Take<array::IntoIter<GatewayId, MAX_WITNESSES>>;

    fn into_iter(self) -> Self::IntoIter {
        self.ids.into_iter().take(self.len)
    }
}

impl fmt::Debug for Witnesses {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self[..].fmt(formatter)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Duty {
    pub leader: GatewayId,
    pub witnesses: Witnesses,
    pub rule: WitnessRule,
}

impl Duty {
    pub fn involves(&self, id: GatewayId) -> bool {
        self.leader == id || self.witnesses.contains(&id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MAX_GATEWAYS, MIN_GATEWAYS};

    #[test]
    fn every_set_has_a_safe_rule_that_one_seal_or_receipt_fewer_would_break() {
        for version in 1..=crate::LATEST_RULES {
            for gateways in MIN_GATEWAYS..=MAX_GATEWAYS {
                let rule = WitnessRule::of(version, gateways);
                assert!(rule.is_safe() && rule.witnesses < gateways);
                assert_eq!(rule == WitnessRule::LARGE, version >= 3 && gateways >= 11);
                assert!(!WitnessRule { seals: rule.seals - 1, ..rule }.is_safe());
                assert!(!WitnessRule { receipts: rule.receipts - 1, ..rule }.is_safe());
            }
        }
    }
}
