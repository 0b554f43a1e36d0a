//! Moves the cost of a hidden slot from the promises' signers to the gateways that have since been convicted of hiding it.

use tidewater_rules::{GatewayId, Offence};

use crate::{
    Slashing, Standing,
    charge::even_shares,
    payment::{RESERVE_PARTS, Rates},
    penalties::{Penalties, concerns},
    registry::Registry,
};

/// What a pool does not need for its own saved claims. It is never all, since an empty pool would close its window unpaid.
fn spare(slashing: &Slashing) -> u64 {
    let due = slashing.saved_claims.saturating_mul(Rates::full(slashing.stake).saved);
    slashing.pool.saturating_sub(due.saturating_add(due / (RESERVE_PARTS - 1)).max(1))
}

impl Penalties {
    /// Whether a proof against a slashed gateway makes its pool refund one more hidden slot. Else a liar would leave the signers
    /// to pay by first reporting itself for another slot.
    pub fn is_repeater(&self, registry: &Registry, id: GatewayId, offence: &Offence) -> bool {
        let slot = offence.slot();
        self.v6.hidden.contains_key(&slot)
            && !self.v6.repeaters.contains(&(slot, registry.staker(id)))
            && self.proofs.get(&id).is_some_and(|first| first.slot() != slot)
            && registry.gateways.get(&id).is_some_and(|gateway| concerns(offence, gateway))
    }

    /// The charge keeps its claims and its windows, so a holder sees no difference.
    pub fn refund_signers(&mut self, registry: &mut Registry) {
        for slot in self.v6.hidden.keys() {
            let Some(charge) = self.v2.charges.get_mut(slot) else { continue };
            let has_stake =
                |id: GatewayId| registry.gateways.get(&id).is_some_and(|found| found.standing != Standing::Slashed);
            let signers = charge.witnesses.iter().filter(|share| has_stake(share.gateway));
            let owed = Vec::from_iter(signers.map(|share| (share.gateway, share.paid)));
            let liars = self
                .proofs
                .iter()
                .filter(|(id, proof)| proof.slot() == *slot || self.v6.repeaters.contains(&(*slot, **id)));
            let means = Vec::from_iter(liars.map(|(id, _)| (*id, spare(&self.slashings[id]))));
            let sum = |parts: &[(GatewayId, u64)]| parts.iter().map(|(_, amount)| amount).sum::<u64>();
            let total = sum(&owed).min(sum(&means));
            for (liar, amount) in even_shares(total, means) {
                let slashing = self.slashings.get_mut(&liar).expect("a proof has its slashing");
                (slashing.pool, slashing.paid) = (slashing.pool - amount, slashing.paid + amount);
            }
            let refunds = even_shares(total, owed);
            for share in &mut charge.witnesses {
                let amount = refunds.get(&share.gateway).copied().unwrap_or(0);
                share.paid -= amount;
                let staker = registry.staker(share.gateway);
                registry.gateways.entry(staker).and_modify(|gateway| gateway.stake += amount);
                self.v2.charged.entry(staker).and_modify(|charged| *charged -= amount);
            }
            charge.paid -= total;
        }
    }
}
