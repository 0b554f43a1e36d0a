//! Replacing a node's key. The new key gets a new id, so no id of an epoch changes its key and all that was signed verifies as
//! before. The old id goes as a leaver does, and until it has gone one stake answers for both.

use tidewater_rules::{GatewayId, Member, PublicKey, Schedule};

use crate::{
    Gateway, Rejection, Standing,
    consent::{CONSENT_RULES, placeholder},
    registry::Registry,
    rejection::{ensure, valid},
};

/// The first version of the rules under which a replaced key leaves the set whenever the chain runs, and no charge
/// lengthens its lock.
pub(crate) const RETIRING_RULES: u32 = 6;
/// One stake must not fill the registry.
const MAX_FORMER_KEYS: usize = 3;

impl Registry {
    /// The id that has the stake which answers for this one.
    pub fn staker(&self, id: GatewayId) -> GatewayId {
        self.stakers.get(&id).copied().unwrap_or(id)
    }

    /// The other ids that this one's stake answers for.
    pub fn backed_by(&self, staker: GatewayId) -> Vec<GatewayId> {
        self.stakers.iter().filter(|(_, by)| **by == staker).map(|(id, _)| *id).collect()
    }

    /// Whether its key has yet to sign anything for the ledger. An owner can mistype one, or name another's.
    pub fn is_unproven(&self, gateway: &Gateway) -> bool {
        self.unproven.contains(&gateway.member.id)
    }

    /// Whether this is a new key of which the log has shown neither a signature nor a missed turn.
    pub fn is_untried_successor(&self, gateway: &Gateway) -> bool {
        let is_untried = !gateway.seen && gateway.missed_turns == 0 && gateway.standing != Standing::Slashed;
        is_untried && !self.backed_by(gateway.member.id).is_empty()
    }

    /// Whether this is a replaced key whose last duty has settled, so that nobody needs its node.
    pub fn is_retired(&self, gateway: &Gateway) -> bool {
        self.stakers.contains_key(&gateway.member.id) && gateway.unlock_height.is_some()
    }

    pub fn is_unlocked_former_key(&self, id: GatewayId, height: u64) -> bool {
        let former = self.gateways.get(&id).filter(|_| self.stakers.contains_key(&id));
        former.is_some_and(|gateway| gateway.standing != Standing::Slashed && gateway.is_unlocked(height))
    }

    pub fn note_proven(&mut self, key: &PublicKey) {
        if let Some(id) = self.by_key(key).map(|gateway| gateway.member.id) {
            self.unproven.remove(&id);
        }
    }

    /// Registers `key`, or its placeholder, in the place of the staker `old`, and gives its id. [`Registry::move_stake`] must follow.
    pub fn add_successor(
        &mut self,
        schedule: &Schedule,
        old: GatewayId,
        key: PublicKey,
        address: String,
        api: String,
    ) -> Result<GatewayId, Rejection> {
        valid(self.owners.of(old).owner != Some(key), "an owner's key cannot be a node's")?;
        let (id, former) = (self.vacancy(schedule.genesis(), &key, None)?, self.backed_by(old).len());
        let old = self.gateways.get_mut(&old).ok_or(Rejection::NotRegistered)?;
        let has_room = old.first_slot.is_none() || former < MAX_FORMER_KEYS;
        ensure(has_room, Rejection::TooMany("replaced keys that the stake still answers for".into()))?;
        let is_leaving = std::mem::replace(&mut old.standing, Standing::Leaving) == Standing::Leaving;
        let key =
            if schedule.newest_terms().rules >= CONSENT_RULES { placeholder(&old.member.name, &key) } else { key };
        let member = Member { id, key, address, api, ..old.member.clone() };
        self.register(member, 0).standing = if is_leaving { Standing::Leaving } else { Standing::Active };
        self.unproven.insert(id);
        Ok(id)
    }

    /// Makes `to` the staker of all that `from` is the staker of, itself included.
    pub fn move_stake(&mut self, from: GatewayId, to: GatewayId) {
        let stake = self.gateways.get_mut(&from).map_or(0, |gateway| std::mem::take(&mut gateway.stake));
        self.gateways.get_mut(&to).expect("a staker is registered").stake += stake;
        let backed = self.backed_by(from).into_iter().chain([from]);
        self.stakers.extend(backed.map(|id| (id, to)));
        self.stakers.remove(&to);
        self.owners.pass_on(from, to);
    }

    /// Ends the registration of each replaced key that could be withdrawn if it were a leaver, or that never had a duty.
    /// Nothing that it has signed convicts after that. Until then it keeps the stake locked.
    pub fn release_former_keys(&mut self, height: u64, is_charged: impl Fn(GatewayId) -> bool) {
        let Registry { gateways, stakers, unproven, .. } = self;
        gateways.retain(|id, gateway| {
            let is_over = gateway.first_slot.is_none() || gateway.is_unlocked(height) && !is_charged(*id);
            !(stakers.contains_key(id) && gateway.standing != Standing::Slashed && is_over)
        });
        stakers.retain(|id, _| gateways.contains_key(id));
        unproven.retain(|id| gateways.contains_key(id));
        for (id, staker) in stakers {
            let former = gateways[id].unlock_height;
            if let Some(Gateway { unlock_height, .. }) = gateways.get_mut(staker) {
                *unlock_height = former.zip(*unlock_height).map(|(former, own)| former.max(own));
            }
        }
    }
}
