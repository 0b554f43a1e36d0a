//! Taking replaced keys out of the set.
//!
//! Such a key may be stolen, and its thief decides whether it looks live. So it goes before any other change is made, and
//! without the spare member that those need.

use std::collections::BTreeSet;

use tidewater_rules::{GatewayId, MAX_LIARS, MIN_GATEWAYS, quorum};

use super::Set;
use crate::{Gateway, Standing, registry::Registry};

impl<'a> Set<'a> {
    pub(super) fn retire_replaced_keys(&mut self, registry: &'a Registry) {
        for old in self.ids().into_iter().filter(|id| registry.staker(*id) != *id) {
            let successor = registry.gateways.get(&registry.staker(old));
            let Some(successor) = successor.filter(|gateway| gateway.standing != Standing::Slashed) else { continue };
            let at = self.seat_of(old).expect("only earlier keys have gone");
            let wants_seat = self.lagging.treats_as(successor) == Standing::Active;
            if !wants_seat && self.members.len() > MIN_GATEWAYS && self.can_spare(at, None) {
                self.change(Some(at), None);
            } else if self.can_seat(registry, at, successor) {
                // A leaver's new key gets here too, if the set cannot do without its seat.
                self.change(Some(at), Some(successor));
            }
        }
    }

    /// As many new keys may be untried as there may be liars. Further ones enter at the pace of newcomers, so that a mistake
    /// in all of their settings shows before the quorum depends on them.
    fn can_seat(&self, registry: &Registry, at: usize, successor: &'a Gateway) -> bool {
        let untried = self.members.iter().filter(|gateway| registry.is_untried_successor(gateway)).count();
        untried < MAX_LIARS
            && !self.lagging.has(successor)
            && (self.can_spare(at, Some(successor)) || self.bears_by_roll_call(registry, at, successor))
    }

    /// Whether the others are a quorum by themselves, and have slots to run. One that has missed a turn does not count, though it
    /// signed after the order.
    fn can_spare(&self, at: usize, successor: Option<&'a Gateway>) -> bool {
        let since = self.date_of(Some(at), successor);
        let is_up = |gateway: &&&Gateway| {
            gateway.is_live() && since.is_none_or(|since| self.doubt.has_signed_after(gateway.member.id, since))
        };
        let up = BTreeSet::from_iter(self.members.iter().filter(is_up).map(|gateway| gateway.member.id));
        let changed = self.changed(Some(at), successor);
        let has_quorum = changed.ids().iter().filter(|id| up.contains(id)).count() >= quorum(changed.members.len());
        has_quorum && self.bears(Some(at), successor) && {
            let (before, after) = self.runs_before_and_after(&changed, &up);
            after >= before.max(1)
        }
    }

    /// A key can sign nothing in the log before it has a seat. So where the quorum needs the seat, a new key counts while its
    /// node answers the ledger's roll call. The set then loses no live member, so it does not matter who has died in a wait.
    fn bears_by_roll_call(&self, registry: &Registry, at: usize, successor: &Gateway) -> bool {
        let Some(since) = self.date_of(Some(at), Some(successor)) else { return false };
        let is_up = |id: &GatewayId| registry.answering.contains(id) || self.doubt.last_signed(*id) > Some(since);
        let staying = self.ids().into_iter().filter(|id| *id != self.members[at].member.id);
        registry.answering.contains(&successor.member.id)
            && staying.filter(is_up).count() + 1 >= quorum(self.members.len())
    }
}
