//! Publishing the schedule: how long each epoch is, and who is in it.

use tidewater_rules::{Epoch, GatewayId, Hash, MAX_GATEWAYS, MIN_GATEWAYS, SLOT_MS, Schedule, Slot, quorum};

use crate::{Gateway, Standing, registry::Registry};

/// Epochs are kept for at least this long after they have settled, so that proofs about them can be checked: an hour.
const EVIDENCE_SLOTS: Slot = 1_800;
/// While nothing settles, an epoch lasts at least the backlog divided by this, so that they do not pile up.
const BACKLOG_SHARE: Slot = 16;

/// Publishes epochs until the schedule reaches the lookahead from slot `now`. The log has settled up to slot `settled`.
pub(crate) fn extend(
    schedule: &mut Schedule,
    registry: &mut Registry,
    now: Slot,
    settled: Slot,
    entropy: Hash,
) -> Vec<Epoch> {
    let (usual, lookahead) = (schedule.genesis().epoch_slots, schedule.genesis().lookahead_slots);
    let mut published = Vec::new();
    while schedule.end_slot() <= now + lookahead {
        let last = schedule.epochs().next_back().expect("a schedule keeps its newest epoch");
        let (number, first_slot) = (last.number + 1, last.end_slot);
        let (end_slot, ids) = if first_slot + usual <= now {
            // The ledger has stalled. The takeover that crosses the gap needs a quorum of its set, so that set stays.
            (now, last.members.iter().map(|member| member.id).collect())
        } else {
            (first_slot + usual.max(now.saturating_sub(settled) / BACKLOG_SHARE), next_set(registry, first_slot))
        };
        let mut members = Vec::new();
        for gateway in registry.gateways.values_mut().filter(|gateway| ids.contains(&gateway.member.id)) {
            gateway.seen &= gateway.end_slot == first_slot;
            gateway.first_slot.get_or_insert(first_slot);
            gateway.end_slot = end_slot;
            members.push(gateway.member.clone());
        }
        // No gateway supplies any of this, and the set was fixed before the entropy was drawn.
        let seed = Hash::tagged("seed", &(last.seed, entropy));
        let epoch = Epoch { number, first_slot, end_slot, seed, members };
        schedule.insert(epoch.clone());
        published.push(epoch);
    }
    published
}

/// Forgets the epochs that no batch, proof or claim may refer to any more.
pub(crate) fn forget_old(schedule: &mut Schedule, settled: Slot) {
    let genesis = schedule.genesis();
    let locked_slots = (Registry::locked_blocks(genesis) * genesis.block_ms).div_ceil(SLOT_MS);
    schedule.forget_before(settled.saturating_sub(EVIDENCE_SLOTS + locked_slots));
}

/// The set that follows the one that ends at `first_slot`.
///
/// A set that cannot form a quorum would stop the chain for good, so gateways join and leave only as fast as those known
/// to be live still make one, with one to spare.
fn next_set(registry: &Registry, first_slot: Slot) -> Vec<GatewayId> {
    let (mut set, outside): (Vec<&Gateway>, Vec<&Gateway>) =
        registry.gateways.values().partition(|gateway| gateway.end_slot == first_slot);
    let live =
        |set: &[&Gateway]| set.iter().filter(|gateway| gateway.end_slot == first_slot && gateway.is_live()).count();
    let least_useful = |set: &[&Gateway]| {
        let with = |standing| set.iter().position(|gateway| gateway.standing == standing && !gateway.is_live());
        with(Standing::Slashed).or(with(Standing::Absent)).or(with(Standing::Leaving))
    };
    while let Some(at) = least_useful(&set).filter(|_| set.len() > MIN_GATEWAYS) {
        set.remove(at);
    }
    for joiner in outside.into_iter().filter(|gateway| gateway.standing == Standing::Active) {
        if let Some(at) = least_useful(&set) {
            set[at] = joiner;
        } else if set.len() < MAX_GATEWAYS && live(&set) > quorum(set.len() + 1) {
            set.push(joiner);
        }
    }
    while set.len() > MIN_GATEWAYS && live(&set) > quorum(set.len() - 1) + 1 {
        let Some(at) = set.iter().position(|gateway| gateway.standing == Standing::Leaving) else { break };
        set.remove(at);
    }
    set.iter().map(|gateway| gateway.member.id).collect()
}
