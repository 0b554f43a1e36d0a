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
        // A replica that was away may serve a block from before a slashing, and only the leader knows that it is old.
        let has_forgotten = known.has_forgotten_slashed();
        if !has_forgotten && head.slashed.iter().all(|gateway| known.slashed().contains(gateway)) {
            return Ok(());
        }
        if !shared.config.gateway {
            scatter(0..1_000).await;
        }
        let page = match shared.client.query(Query::SLASHINGS).await {
            Ok(Some((_, page))) => page,
            Err(error) if !has_forgotten => return Err(error),
            // The node moves on to later blocks, which another replica may serve with no leader.
            _ => return Ok(()),
        };
        let mut slashed = BTreeSet::from_iter(page.slashings.iter().map(|slashing| slashing.gateway));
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
