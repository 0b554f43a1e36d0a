//! Learning whom the ledger has slashed, and on which proofs.

use std::collections::BTreeSet;

use tidewater_inbox::Query;
use tidewater_ledger_client::{Error, Head};
use tidewater_rules::{GatewayId, Verify};

use crate::{Tasks, Update, scatter};

impl Tasks<'_> {
    /// A block's head names the slashed gateways without a signature, so it only prompts a look at the signed state.
    pub async fn learn_slashings(&self, head: &Head) -> Result<(), Error> {
        let (shared, known) = (self.shared, self.shared.schedule());
        let mut slashed = BTreeSet::new();
        // A replica that was away may serve a block from before a slashing that the node has forgotten.
        let is_old = known.has_forgotten_slashed() && head.block.value.tip.position < self.log.settled_position();
        if is_old || head.slashed.iter().any(|gateway| !known.slashed().contains(gateway)) {
            if !shared.config.gateway {
                scatter(0..1_000).await;
            }
            let page = match shared.client.query(Query::SLASHINGS).await {
                Ok(Some((_, page))) => page,
                Err(error) if !is_old => return Err(error),
                // The node moves on to later blocks, which another replica may serve with no leader.
                _ => return Ok(()),
            };
            slashed.extend(page.slashings.iter().map(|slashing| slashing.gateway));
        } else if !known.has_forgotten_slashed() {
            return Ok(());
        }
        slashed.extend(known.slashed().iter().filter(|gateway| known.member(**gateway).is_some()));
        shared.epochs.lock().schedule.set_slashed(slashed);
        shared.record(head.block.value);
        self.send_schedule().await;
        Ok(())
    }

    /// Gives the node the proofs behind the slashings, to show and to spread, apart from those that it was `given`.
    pub async fn learn_proofs(&self, head: &Head, given: &mut BTreeSet<GatewayId>) -> Result<(), Error> {
        given.retain(|gateway| head.slashed.contains(gateway));
        for &gateway in &head.slashed {
            if !given.contains(&gateway)
                && let Some(offence) = self.shared.client.proof(gateway).await?
            {
                given.insert(gateway);
                // Its epochs may be gone. The slashing bars the gateway all the same.
                if offence.verify(&self.shared.schedule()).is_ok() {
                    self.send(Update::Offence(offence)).await;
                }
            }
        }
        Ok(())
    }
}
