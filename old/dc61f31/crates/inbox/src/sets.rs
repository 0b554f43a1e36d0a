//! Who is in the next set of gateways.

mod retiring;

use std::collections::BTreeSet;

use tidewater_rules::{GatewayId, MAX_GATEWAYS, MIN_GATEWAYS, Member, Slot, quorum};

use crate::{
    Gateway, Standing, adoption::Lagging, doubt::Doubt, registry::Registry, replacement::RETIRING_RULES, trial::Trial,
    zones,
};

/// The live members alone must be able to run one slot in this many. A gap of over 32 s is then rare.
const RUNNABLE_SHARE: usize = 3;
/// The first version of the rules that tries the dropping of dead members too, and counts only those that have signed since an order.
const DATED_TRIAL_RULES: u32 = 6;

/// A possible next set.
#[derive(Clone)]
pub(crate) struct Set<'a> {
    rules: u32,
    members: Vec<&'a Gateway>,
    /// The newcomers that enlarge it or replace a live key, and the live leavers that it lets go, both in order of id.
    added: Vec<GatewayId>,
    released: Vec<GatewayId>,
    first_slot: Slot,
    doubt: &'a Doubt,
    lagging: &'a Lagging,
    /// When the latest of its changes was asked for.
    asked_at: Option<Slot>,
}

/// The set that follows the one that ends at `first_slot`, with only the changes that a trial draw shows to be safe.
pub(crate) fn next(rules: u32, registry: &Registry, first_slot: Slot) -> Vec<GatewayId> {
    let mut waiting = BTreeSet::new();
    loop {
        let set = by_quorum(rules, registry, first_slot, &waiting);
        let (changes, standing) =
            if set.added.is_empty() { (&set.released, Standing::Leaving) } else { (&set.added, Standing::Active) };
        if changes.is_empty() {
            return set.ids();
        }
        let mut everywhere = set.newcomers_everywhere();
        everywhere.retain(|id| registry.backed_by(*id).is_empty());
        if !everywhere.is_empty() {
            waiting.extend(everywhere);
        } else if set.runs_often() {
            return set.ids();
        } else {
            // Each trial costs a draw, so the last quarter waits at once, with all who queue behind it.
            let behind = registry.gateways.range(changes[changes.len() * 3 / 4]..);
            waiting.extend(
                behind.filter(|(_, gateway)| registry.lagging.treats_as(gateway) == standing).map(|(id, _)| *id),
            );
        }
    }
}

/// A set that cannot form a quorum would stop the chain for good, so gateways join and leave only as fast as those known
/// to be live still make one, with one to spare. Those in `waiting` do not change its size.
pub(crate) fn by_quorum<'a>(
    rules: u32,
    registry: &'a Registry,
    first_slot: Slot,
    waiting: &BTreeSet<GatewayId>,
) -> Set<'a> {
    let (members, mut outside): (Vec<_>, _) =
        registry.gateways.values().partition(|gateway| gateway.end_slot == first_slot);
    let (added, released) = Default::default();
    let Registry { doubt, lagging, .. } = registry;
    let mut set = Set { rules, members, added, released, first_slot, doubt, lagging, asked_at: None };
    if rules >= RETIRING_RULES {
        set.retire_replaced_keys(registry);
        outside.retain(|gateway| set.seat_of(gateway.member.id).is_none());
    }
    while let Some(at) = set.least_useful(None).filter(|_| set.members.len() > MIN_GATEWAYS) {
        set.change(Some(at), None);
    }
    for joiner in outside.into_iter().filter(|gateway| lagging.treats_as(gateway) == Standing::Active) {
        let has_room = set.members.len() < MAX_GATEWAYS && set.live().count() > quorum(set.members.len() + 1);
        // One stake never has two seats, so a new key enters only as its old one goes.
        if let Some(at) = set.members.iter().position(|old| registry.staker(old.member.id) == joiner.member.id) {
            let was_live = set.live().any(|id| id == set.members[at].member.id);
            let can_spare = set.live().count() > quorum(set.members.len()) + 1 && !waiting.contains(&joiner.member.id);
            if (can_spare || !was_live) && set.bears(Some(at), Some(joiner)) {
                set.change(Some(at), Some(joiner));
                set.added.extend(was_live.then_some(joiner.member.id));
            }
        } else if let Some(at) = set.least_useful(Some(joiner)) {
            set.change(Some(at), Some(joiner));
        } else if has_room && !waiting.contains(&joiner.member.id) && set.bears(None, Some(joiner)) {
            set.change(None, Some(joiner));
            set.added.push(joiner.member.id);
        }
    }
    while set.members.len() > MIN_GATEWAYS && set.live().count() > quorum(set.members.len() - 1) + 1 {
        let may_go = |gateway: &Gateway| {
            lagging.treats_as(gateway) == Standing::Leaving && !waiting.contains(&gateway.member.id)
        };
        let Some(at) = set.first_to_go(may_go, None) else { break };
        set.released.push(set.members[at].member.id);
        set.change(Some(at), None);
    }
    set
}

impl<'a> Set<'a> {
    pub fn ids(&self) -> Vec<GatewayId> {
        self.members.iter().map(|gateway| gateway.member.id).collect()
    }

    fn seat_of(&self, id: GatewayId) -> Option<usize> {
        self.members.iter().position(|gateway| gateway.member.id == id)
    }

    fn live(&self) -> impl Iterator<Item = GatewayId> {
        let is_live = |gateway: &&&Gateway| gateway.end_slot == self.first_slot && gateway.is_live();
        self.members.iter().filter(is_live).map(|gateway| gateway.member.id).filter(|id| !self.doubt.covers(*id))
    }

    fn least_useful(&self, joiner: Option<&'a Gateway>) -> Option<usize> {
        let with = |standing| {
            let is_useless = |gateway: &Gateway| self.lagging.treats_as(gateway) == standing && !gateway.is_live();
            self.first_to_go(|gateway| is_useless(gateway) && !self.needs_seat_of(gateway, joiner), joiner)
        };
        [Standing::Slashed, Standing::Absent, Standing::Leaving].into_iter().find_map(with)
    }

    /// A zone's size decides its seats in each slot, so even a dead member can be what gives the live ones enough of them.
    fn needs_seat_of(&self, dead: &Gateway, joiner: Option<&'a Gateway>) -> bool {
        self.rules >= DATED_TRIAL_RULES && {
            let changed = self.changed(self.seat_of(dead.member.id), joiner);
            let (before, after) = self.runs_before_and_after(&changed, &changed.known_up());
            2 * after < before
        }
    }

    /// How many slots of a trial those in `up` can run, here and in `changed`. The first counts only as far as is plenty.
    fn runs_before_and_after(&self, changed: &Set, up: &BTreeSet<GatewayId>) -> (usize, usize) {
        let (trial, is_up) = (changed.trial(), |id| up.contains(&id));
        (self.trial().runs(is_up).min(trial.slots() / RUNNABLE_SHARE), trial.runs(is_up))
    }

    fn first_to_go(&self, may_go: impl Fn(&Gateway) -> bool, joiner: Option<&Gateway>) -> Option<usize> {
        (0..self.members.len()).find(|&at| may_go(self.members[at]) && self.bears(Some(at), joiner))
    }

    /// When a change was asked for in which the member at `going` goes, `joiner` enters, or both: by the later order.
    /// Nobody asks for a slashed or absent member to go, and whoever takes its place makes nothing worse.
    fn date_of(&self, going: Option<usize>, joiner: Option<&Gateway>) -> Option<Slot> {
        let asked_at = |gateway: &Gateway| self.doubt.asked_at(gateway.member.id);
        let joined_at = joiner.and_then(asked_at);
        going.map_or(joined_at, |at| joined_at.max(Some(asked_at(self.members[at])?)))
    }

    /// Whether the changed set has a quorum that has signed since this change, and each before it, was asked for.
    fn bears(&self, going: Option<usize>, joiner: Option<&Gateway>) -> bool {
        let Some(since) = self.date_of(going, joiner).map(|at| at.max(self.asked_at.unwrap_or(at))) else {
            return true;
        };
        let staying = self.members.iter().enumerate().filter(|(at, _)| Some(*at) != going).map(|(_, gateway)| gateway);
        let size = staying.clone().count() + usize::from(joiner.is_some());
        staying.filter(|gateway| self.doubt.has_signed_after(gateway.member.id, since)).count() >= quorum(size)
    }

    fn change(&mut self, going: Option<usize>, joiner: Option<&'a Gateway>) {
        self.asked_at = self.asked_at.max(self.date_of(going, joiner));
        let end = self.members.len();
        self.members.splice(going.map_or(end..end, |at| at..at + 1), joiner);
    }

    fn changed(&self, going: Option<usize>, joiner: Option<&'a Gateway>) -> Set<'a> {
        let mut changed = self.clone();
        changed.change(going, joiner);
        changed
    }

    fn in_order(&self) -> Vec<Member> {
        let mut members: Vec<_> = self.members.iter().map(|gateway| gateway.member.clone()).collect();
        members.sort_by_key(|member| member.id);
        members
    }

    /// Before version 4, the draw seats the members of a small zone in nearly every slot.
    fn newcomers_everywhere(&self) -> Vec<GatewayId> {
        if self.rules >= 4 {
            return Vec::new();
        }
        let trial = Trial::of(self.rules, self.in_order());
        // In a small set, every member has a duty in most slots.
        let is_small = 4 * (trial.rule().witnesses + 1) > 3 * self.members.len();
        self.added.iter().copied().filter(|id| !is_small && 10 * trial.duties_of(*id) > 9 * trial.slots()).collect()
    }

    fn trial(&self) -> Trial {
        Trial::of(self.rules, zones::balanced(self.rules, self.in_order()))
    }

    fn known_up(&self) -> BTreeSet<GatewayId> {
        // Those that died just before the order still count as live.
        let since = self.asked_at.filter(|_| self.rules >= DATED_TRIAL_RULES);
        self.live().filter(|id| since.is_none_or(|since| self.doubt.has_signed_after(*id, since))).collect()
    }

    fn runs_often(&self) -> bool {
        let (up, trial) = (self.known_up(), self.trial());
        RUNNABLE_SHARE * trial.runs(|id| up.contains(&id)) >= trial.slots()
    }
}
