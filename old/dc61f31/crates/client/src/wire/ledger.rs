//! Questions about the base ledger's state, and their provable answers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_inbox::{Answer, Fate, Query};
use tidewater_rules::{Backing, Invalid, Level, Promise, Schedule, SignedBlock, Verify};

use super::Hex;

/// `tw_ledger`. Without a query it gives the totals, the registry, the slashings and the charges.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerQuery {
    #[serde(default)]
    pub query: Option<Query>,
}

/// A run of the ledger's state, and the block that commits to it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerState {
    pub block: Arc<SignedBlock>,
    pub answer: Answer,
}

/// `tw_fate`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FateOf {
    pub promise: Promise,
}

/// `tw_claim`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClaimFor {
    pub promise: Promise,
    pub transaction: Hex,
}

/// What became of a promise as of one block, with the evidence.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Judgement {
    #[serde(flatten)]
    pub fate: Fate,
    pub block: Arc<SignedBlock>,
    /// The settled promise of the same index, if the block's log is that long.
    pub winner: Option<Promise>,
    /// Answers [`Query::PENALTIES`].
    pub slashings: Answer,
    /// Answers [`Query::claim`].
    pub claim: Answer,
    /// For an old promise that has lost, the block at [`tidewater_inbox::horizon_height`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub horizon: Option<Arc<SignedBlock>>,
}

impl Judgement {
    /// The fate that the evidence gives a verified promise, whatever the `fate` field says.
    pub fn derive(&self, promise: &Promise, schedule: &Schedule) -> Result<Fate, Invalid> {
        self.block.verify(schedule)?;
        let block = &self.block.value;
        let fits = |winner: &Promise| winner.index == promise.index && winner.level() == Level::Settled;
        match &self.winner {
            Some(winner) if fits(winner) => winner.verify(schedule)?,
            None if block.settled <= promise.index => {}
            _ => return Err(Invalid::Malformed("nothing shows which entry has settled at the promised index")),
        }
        let penalties = self.slashings.clone().verify(&Query::PENALTIES, block)?;
        let claims = self.claim.clone().verify(&Query::claim(promise.id, promise.fragment.slot), block)?.claims;
        let horizon = self.horizon.as_ref().map(|then| then.verify(schedule).map(|()| &then.value)).transpose()?;
        let settled_id = self.winner.as_ref().map(|winner| winner.id);
        Fate::of(schedule, promise, block, settled_id, &penalties, claims.first(), horizon)
    }
}

/// How many headers lie between a promise's fragment and its certificate.
pub fn link_count(promise: &Promise) -> usize {
    if let Backing::Certificate { links, .. } = &promise.backing { links.len() } else { 0 }
}

/// Whether a claim for it is sure to fit a request. If not, a wait for `final` goes on until the entry has settled, so
/// that nobody trades a saved promise for one that cannot be claimed.
pub fn fits_a_claim(promise: &Promise) -> bool {
    link_count(promise) <= 20_000
}
