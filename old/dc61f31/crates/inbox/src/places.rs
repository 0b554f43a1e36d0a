//! The places that each gateway has for its users' signed promises, and how a stake's money for those is shared.
//!
//! A liar can sign any number of promises to itself. They fill only its own places and the common ones, and dilute only those.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{GatewayId, Hash, Invalid, PublicKey, Schedule, Slot};

/// How many claims for signed promises one window of a slashing takes from each gateway, whatever else it has taken.
pub const GATEWAY_PLACES: usize = 16_384;

/// The gateway with this key, if it can have given out promises of `slot`. It does so once a published epoch has it, which is a
/// lookahead before its first duty. Later keys get no places, or a liar's friends could make any number.
pub(crate) fn holder(schedule: &Schedule, slot: Slot, key: &PublicKey) -> Result<Option<GatewayId>, Invalid> {
    let lookahead = schedule.terms(slot)?.lookahead_slots.max(schedule.newest_terms().lookahead_slots);
    let reach = (slot + lookahead + schedule.genesis().epoch_slots).min(schedule.end_slot() - 1);
    let published = schedule.epochs().filter(|epoch| epoch.end_slot > slot && epoch.first_slot <= reach);
    match published.flat_map(|epoch| &epoch.members).find(|member| member.key == *key) {
        Some(member) => Ok(Some(member.id)),
        // For a late claim, the error has the caller fetch that epoch.
        None => schedule.epoch(reach).map(|_| None),
    }
}

/// A claim's transaction and slot.
type Key = (Hash, Slot);

/// Those of one window. A claim can be in several gateways' places, so nobody can harm it by bringing it first.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Places(BTreeMap<GatewayId, BTreeSet<Key>>);

impl Places {
    /// False if the gateway has no place left, or has brought this claim already.
    pub fn take(&mut self, gateway: GatewayId, claim: Key) -> bool {
        let taken = self.0.entry(gateway).or_default();
        taken.len() < GATEWAY_PLACES && taken.insert(claim)
    }

    /// What each of the `unpaid` claims gets, up to `most`. The claims of each gateway get an equal share of `budget`, and so do
    /// all the others together. What a small group does not need goes to the larger ones.
    pub fn amounts(&self, unpaid: &BTreeSet<Key>, budget: u64, most: u64) -> BTreeMap<Key, u64> {
        let brought = BTreeSet::from_iter(self.0.values().flatten().copied());
        let mut groups = Vec::from_iter(self.0.values().map(|taken| taken & unpaid).chain([unpaid - &brought]));
        groups.retain(|group| !group.is_empty());
        groups.sort_by_key(BTreeSet::len);
        let (mut amounts, mut left) = (BTreeMap::new(), budget);
        for (sharers, group) in (1..=groups.len() as u64).rev().zip(groups) {
            let each = most.min(left / sharers / group.len() as u64);
            left -= each * group.len() as u64;
            for claim in group {
                amounts.entry(claim).and_modify(|best| *best = each.max(*best)).or_insert(each);
            }
        }
        amounts
    }
}
