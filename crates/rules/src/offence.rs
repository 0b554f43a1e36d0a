//! Proofs that a gateway has contradicted itself.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Batch, GatewayId, Invalid, Schedule, SignedHeader, Verify, error::require};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Offence {
    ConflictingHeaders(SignedHeader, SignedHeader),
}

impl Offence {
    pub fn slot(&self) -> crate::Slot {
        let Offence::ConflictingHeaders(a, _) = self;
        a.slot
    }

    pub fn kind(&self) -> &'static str {
        "conflicting_headers"
    }

    pub fn offender(&self, schedule: &Schedule) -> Result<GatewayId, Invalid> {
        let Offence::ConflictingHeaders(a, _) = self;
        Ok(schedule.duty(a.slot)?.leader)
    }
}

impl Verify for Offence {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        let Offence::ConflictingHeaders(a, b) = self;
        require(a.conflicts_with(b), "the headers do not conflict")?;
        a.collect(schedule, batch)?;
        b.collect(schedule, batch)
    }
}
