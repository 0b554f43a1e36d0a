//! Following a change of the rules: a gateway tells the ledger which it runs, and any node says when it lacks some.

use tidewater_rules::{LATEST_RULES, OLDEST_RUNNING_RULES, Slot, Terms};

use crate::Tasks;

/// What the operator has been told.
#[derive(Default)]
pub(super) struct Told {
    ordered: Option<Terms>,
    lacked: Option<(Slot, u32)>,
    is_retired: bool,
}

impl Tasks<'_> {
    /// Runs once for each block, so a failure is mended by the next.
    pub(super) async fn follow_adoption(&self, told: &mut Told) {
        let schedule = self.shared.schedule();
        let (lacked, version) = (schedule.lacked_rules(), schedule.newest_terms().rules);
        let is_retired =
            version < OLDEST_RUNNING_RULES && schedule.end_slot() > schedule.genesis().slot_at(self.ledger_ms());
        if !std::mem::replace(&mut told.is_retired, is_retired) && is_retired {
            tracing::error!(
                version,
                "this program orders nothing under the chain's rules; `tidewater doctor --config FILE` says what to do"
            );
        }
        if std::mem::replace(&mut told.lacked, lacked) != lacked
            && let Some((Slot(slot), version)) = lacked
        {
            tracing::error!(slot, version, "from this slot on the chain has rules that this program lacks; upgrade it");
        }
        if !self.shared.config.gateway {
            return;
        }
        let Ok(status) = self.shared.client.adoption().await else { return };
        *self.shared.adoption.lock() = Some(status.clone());
        let ordered = status.ordered.as_ref().map(|ordered| &ordered.terms);
        if std::mem::replace(&mut told.ordered, ordered.cloned()).as_ref() != ordered
            && let Some(terms) = ordered
        {
            if terms.rules > LATEST_RULES {
                tracing::warn!(?terms, "a quorum has ordered rules that this program lacks; upgrade it, or be dropped");
            } else {
                tracing::info!(?terms, "a quorum has ordered other rules or settings");
            }
        }
        if let Err(error) = self.shared.client.give_readiness(&status, &self.shared.config.key).await {
            tracing::warn!(%error, "cannot tell the ledger which rules this gateway runs");
        }
    }
}
