//! Whose stake pays for a promise that has lost. The ledger, clients and claiming gateways all ask this.

use tidewater_rules::{Backing, GatewayId, Genesis, Invalid, Schedule, Slot};

use crate::{Charge, Page, Slashing, Window, penalties::MAX_CLAIMS};

/// The gateways that answer for a promise: its slot's leader, and then those who vouched for it.
pub fn liable(schedule: &Schedule, slot: Slot, backing: &Backing) -> Result<Vec<GatewayId>, Invalid> {
    let mut liable = vec![schedule.duty(slot)?.leader];
    if let Backing::Certificate { certificate, .. } = backing {
        liable.extend(certificate.signatures.iter().map(|(signer, _)| *signer));
    }
    Ok(liable)
}

/// A gateway that is slashed, or is charged for the promise's slot.
#[derive(Clone, Copy, Debug)]
pub struct Payer {
    pub gateway: GatewayId,
    /// `None` once its pool takes no more claims.
    pub window: Option<Window>,
    slashed: bool,
    first_closes_height: Option<u64>,
    /// The claims that count against its pool's places, for signed promises and for saved ones.
    claims: [u64; 2],
}

impl Payer {
    pub(crate) fn of(gateway: GatewayId, slashing: Option<&Slashing>, charge: Option<&Charge>) -> Option<Payer> {
        let (window, first_closes_height, claims) = match (slashing, charge) {
            (Some(slashing), _) => {
                (slashing.window(), slashing.closes_height, [slashing.signed_claims, slashing.saved_claims])
            }
            (None, Some(charge)) if charge.lists(gateway) => {
                (charge.window(), charge.closes_height, [charge.claims; 2])
            }
            _ => return None,
        };
        Some(Payer { gateway, window, slashed: slashing.is_some(), first_closes_height, claims })
    }

    /// Whether its pool has no place left for a claim that a holder brings.
    pub(crate) fn is_full(&self, saved: bool) -> bool {
        self.claims[usize::from(saved)] >= MAX_CLAIMS
    }

    /// The one that takes a new claim. A first window pays sooner than a late one, and a liar pays before the absent.
    pub(crate) fn choose(payers: impl Iterator<Item = Payer>) -> Option<Payer> {
        payers.filter(|payer| payer.window.is_some()).min_by_key(|payer| (payer.window, !payer.slashed))
    }

    /// The block that ends its window and pays. It is unknown until the first window starts to run.
    pub fn closes_height(&self, genesis: &Genesis) -> Option<u64> {
        self.window?.closes_height(genesis, self.first_closes_height)
    }
}

/// These need a page that answers [`crate::Query::PENALTIES`].
impl Page {
    pub(crate) fn payer(&self, gateway: GatewayId, slot: Slot) -> Option<Payer> {
        let slashing = self.slashings.iter().find(|slashing| slashing.gateway == gateway);
        Payer::of(gateway, slashing, self.charges.iter().find(|charge| charge.slot == slot))
    }

    /// Who would take a claim now for a lost promise of `slot` with this backing.
    pub fn payer_for(&self, schedule: &Schedule, slot: Slot, backing: &Backing) -> Result<Option<Payer>, Invalid> {
        let liable = liable(schedule, slot, backing)?;
        Ok(Payer::choose(liable.into_iter().filter_map(|gateway| self.payer(gateway, slot))))
    }
}
