//! Who is in the next set of gateways.

use std::collections::BTreeSet;

use tidewater_rules::{Draw, Duty, Epoch, GatewayId, Genesis, Hash, MAX_GATEWAYS, MIN_GATEWAYS, Slot, quorum};

use crate::{Gateway, Standing, registry::Registry};

/// A trial draw has at least this many slots, and gives every member the same number of turns.
const TRIAL_SLOTS: usize = 128;
/// The live members alone must be able to run one slot in this many. A gap of over 32 s is then rare.
const RUNNABLE_SHARE: usize = 3;

/// A possible next set.
pub(crate) struct Set<'a> {
    members: Vec<&'a Gateway>,
    /// The newcomers that enlarge it, and the live leavers that it lets go, both in order of id.
    added: Vec<GatewayId>,
    released: Vec<GatewayId>,
    first_slot: Slot,
    doubted: &'a BTreeSet<GatewayId>,
}

/// The set that follows the one that ends at `first_slot`, with only the changes that a trial draw shows to be safe.
pub(crate) fn next(genesis: &Genesis, registry: &Registry, first_slot: Slot) -> Vec<GatewayId> {
    let mut waiting = BTreeSet::new();
    loop {
        let set = by_quorum(registry, first_slot, &waiting);
        let (changes, standing) =
            if set.added.is_empty() { (&set.released, Standing::Leaving) } else { (&set.added, Standing::Active) };
        if changes.is_empty() {
            return set.ids();
        }
        let duties = set.trial(genesis);
        let everywhere = set.newcomers_everywhere(genesis, &duties);
        if !everywhere.is_empty() {
            waiting.extend(everywhere);
        } else if set.runs_often(&duties) {
            return set.ids();
        } else {
            // Each trial costs a draw, so the last quarter waits at once, with all who queue behind it.
            let behind = registry.gateways.range(changes[changes.len() * 3 / 4]..);
            waiting.extend(behind.filter(|(_, gateway)| gateway.standing == standing).map(|(id, _)| *id));
        }
    }
}

/// A set that cannot form a quorum would stop the chain for good, so gateways join and leave only as fast as those known
/// to be live still make one, with one to spare. Those in `waiting` do not change its size.
pub(crate) fn by_quorum<'a>(registry: &'a Registry, first_slot: Slot, waiting: &BTreeSet<GatewayId>) -> Set<'a> {
    let (members, outside) = registry.gateways.values().partition(|gateway| gateway.end_slot == first_slot);
    let mut set =
        Set { members, added: Vec::new(), released: Vec::new(), first_slot, doubted: &registry.doubt.gateways };
    while let Some(at) = set.least_useful().filter(|_| set.members.len() > MIN_GATEWAYS) {
        set.members.remove(at);
    }
    for joiner in outside.into_iter().filter(|gateway| gateway.standing == Standing::Active) {
        let has_room = set.members.len() < MAX_GATEWAYS && set.live().count() > quorum(set.members.len() + 1);
        if let Some(at) = set.least_useful() {
            set.members[at] = joiner;
        } else if has_room && !waiting.contains(&joiner.member.id) {
            set.members.push(joiner);
            set.added.push(joiner.member.id);
        }
    }
    while set.members.len() > MIN_GATEWAYS && set.live().count() > quorum(set.members.len() - 1) + 1 {
        let may_go =
            |gateway: &&Gateway| gateway.standing == Standing::Leaving && !waiting.contains(&gateway.member.id);
        let Some(at) = set.members.iter().position(may_go) else { break };
        set.released.push(set.members.remove(at).member.id);
    }
    set
}

impl Set<'_> {
    pub fn ids(&self) -> Vec<GatewayId> {
        self.members.iter().map(|gateway| gateway.member.id).collect()
    }

    fn live(&self) -> impl Iterator<Item = GatewayId> {
        let is_live = |gateway: &&&Gateway| gateway.end_slot == self.first_slot && gateway.is_live();
        self.members.iter().filter(is_live).map(|gateway| gateway.member.id).filter(|id| !self.doubted.contains(id))
    }

    fn least_useful(&self) -> Option<usize> {
        let with =
            |standing| self.members.iter().position(|gateway| gateway.standing == standing && !gateway.is_live());
        with(Standing::Slashed).or(with(Standing::Absent)).or(with(Standing::Leaving))
    }

    /// The seed is fixed, so that a newcomer gains nothing by being tried again in each epoch.
    fn trial(&self, genesis: &Genesis) -> Vec<Duty> {
        let mut members: Vec<_> = self.members.iter().map(|gateway| gateway.member.clone()).collect();
        members.sort_by_key(|member| member.id);
        let end_slot = Slot(TRIAL_SLOTS.next_multiple_of(members.len()) as u64);
        let draw = Draw::new(genesis, Epoch { number: 0, first_slot: Slot(0), end_slot, seed: Hash::ZERO, members });
        Slot(0).until(end_slot).map(|slot| *draw.duty(slot)).collect()
    }

    /// Before version 4, the draw seats the members of a small zone in nearly every slot.
    fn newcomers_everywhere(&self, genesis: &Genesis, duties: &[Duty]) -> Vec<GatewayId> {
        // In a small set, every member has a duty in most slots.
        let is_small = 4 * (duties[0].rule.witnesses + 1) > 3 * self.members.len();
        let is_everywhere =
            |id: &GatewayId| 10 * duties.iter().filter(|duty| duty.involves(*id)).count() > 9 * duties.len();
        self.added.iter().copied().filter(|id| genesis.version < 4 && !is_small && is_everywhere(id)).collect()
    }

    fn runs_often(&self, duties: &[Duty]) -> bool {
        let live: BTreeSet<_> = self.live().collect();
        let can_run = |duty: &&Duty| {
            let witnesses = duty.witnesses.iter().filter(|id| live.contains(id));
            live.contains(&duty.leader) && witnesses.count() >= duty.rule.receipts
        };
        RUNNABLE_SHARE * duties.iter().filter(can_run).count() >= duties.len()
    }
}
