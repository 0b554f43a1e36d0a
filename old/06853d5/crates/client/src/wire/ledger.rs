//! Questions about the base ledger's state, and their provable answers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_inbox::{Answer, Fate, Query};
use tidewater_rules::{Invalid, Level, Promise, Schedule, SignedBlock, Verify};

use super::Hex;

/// `tw_ledger`. Without a query it gives the totals, the registry and the slashings.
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
    /// Answers [`Query::SLASHINGS`].
    pub slashings: Answer,
    /// Answers [`Query::claim`].
    pub claim: Answer,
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
        let slashings = self.slashings.clone().verify(&Query::SLASHINGS, block)?.slashings;
        let claims = self.claim.clone().verify(&Query::claim(promise.id, promise.fragment.slot), block)?.claims;
        Fate::of(schedule, promise, block, self.winner.as_ref().map(|winner| winner.id), &slashings, claims.first())
    }
}
