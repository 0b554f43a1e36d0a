//! A gateway's part in fees. It does no I/O, and no transaction waits for it. journal/fees.md has the argument.
//!
//! The ledger charges a slot's bytes to its leader, less what other gateways have signed for.
//!
//! | Part | Job |
//! | --- | --- |
//! | [`Budget`] | Takes only what the gateway's allowance covers, or what it can and wants to pay for |
//! | [`Meter`] | Signs for its bytes once they are saved, and for its appeals |
//! | [`Collector`] | As leader: gathers the others' totals, and stops serving those that are behind or cannot pay |

mod allowance;
mod bucket;
mod budget;
mod collector;
mod funds;
mod meter;
mod pledge;
#[cfg(test)]
mod tests;
mod total;

pub use self::{
    allowance::Allowance,
    bucket::SharedBucket,
    budget::{Budget, Bytes, Payer},
    collector::{Collector, MARGIN_BYTES},
    funds::{Funds, Purse},
    meter::Meter,
    pledge::{APPEAL_BYTES, HEEDED_BYTES_PER_S, Pledge},
    total::{Covers, LEAVER_RULES, MAX_TOTALS, SignedTotal, Total, WaitingTotals, has_left},
};

/// The fees of a slot, if it is scheduled and has any.
pub fn fees_of(schedule: &tidewater_rules::Schedule, slot: tidewater_rules::Slot) -> Option<tidewater_rules::Fees> {
    schedule.terms(slot).ok()?.fees()
}
