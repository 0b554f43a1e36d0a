//! Comparing clocks with the ledger.

use std::{fmt::Write, io, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{ChainId, Genesis, Hash, PublicKey, Purpose, SecretKey, Signature, Slot, VALIDITY_SLOTS};
use tokio::time::{Instant, timeout};

use crate::{
    Client, Question,
    client::unexpected,
    wire::{Request, Response},
};

/// Clocks this close together agree.
pub const CLOCK_TOLERANCE_MS: u64 = 1_000;
/// An answer that took longer says too little about the time now.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(CLOCK_TOLERANCE_MS);

/// By how many slots to move ledger time on, to judge whose turn it is to post a checkpoint in slot `reached`.
///
/// Clocks that were ahead leave the log far beyond the time, and the leaders of the time's own slots forgotten. So turns then
/// go round the last [`VALIDITY_SLOTS`] up to the checkpoint, whose leaders every gateway and replica knows. It is 0 as a rule.
pub fn turn_shift_slots(genesis: &Genesis, ledger_ms: u64, reached: Slot) -> u64 {
    // Before the genesis time the turn is always the checkpoint's own slot's.
    let behind_slots = if ledger_ms < genesis.time_ms { 0 } else { reached.since(genesis.slot_at(ledger_ms)) };
    behind_slots - behind_slots % VALIDITY_SLOTS
}

/// A gateway's word for what its wall clock shows.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ClockReport {
    pub gateway: PublicKey,
    pub wall_ms: u64,
    signature: Signature,
}

impl ClockReport {
    pub fn sign(chain: &ChainId, key: &SecretKey, wall_ms: u64) -> ClockReport {
        ClockReport { gateway: key.public(), wall_ms, signature: key.sign(Purpose::Ledger, chain, &digest(wall_ms).0) }
    }

    pub fn is_signed(&self, chain: &ChainId) -> bool {
        self.gateway.verify(Purpose::Ledger, chain, &digest(self.wall_ms).0, &self.signature)
    }
}

fn digest(wall_ms: u64) -> Hash {
    Hash::tagged("clock", &wall_ms)
}

/// What a replica takes the time to be, in Unix milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Times {
    /// Ledger time, once enough replicas have been heard.
    pub ledger_ms: Option<u64>,
    /// The median of the gateways' clocks, while a quorum of them report.
    pub gateways_ms: Option<u64>,
}

impl Times {
    /// The same clocks, `elapsed` later.
    pub fn after(self, elapsed: Duration) -> Times {
        let advance = |ms: u64| ms.saturating_add(elapsed.as_millis() as u64);
        Times { ledger_ms: self.ledger_ms.map(advance), gateways_ms: self.gateways_ms.map(advance) }
    }

    pub fn offsets(self, wall_ms: u64) -> ClockOffsets {
        let offset = |ms: u64| (wall_ms as i64).saturating_sub_unsigned(ms);
        ClockOffsets { ledger_ms: self.ledger_ms.map(offset), gateways_ms: self.gateways_ms.map(offset) }
    }
}

/// How far a node's wall clock is ahead of ledger time, and of the gateways' median.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockOffsets {
    pub ledger_ms: Option<i64>,
    pub gateways_ms: Option<i64>,
}

impl ClockOffsets {
    /// What to tell the operator, unless the clocks agree.
    pub fn warning(&self) -> Option<String> {
        let is_off = |offset_ms: &i64| offset_ms.unsigned_abs() > CLOCK_TOLERANCE_MS;
        let references = [(self.ledger_ms, "the ledger's"), (self.gateways_ms, "most gateways'")];
        let (mut differences, mut agreement) = (Vec::new(), String::new());
        for (offset_ms, whose) in references {
            match offset_ms {
                Some(ms) if is_off(&ms) => {
                    let direction = if ms > 0 { "ahead of" } else { "behind" };
                    differences.push(format!("{:.1} s {direction} {whose}", ms.unsigned_abs() as f64 / 1e3));
                }
                Some(_) => _ = write!(agreement, ", and agrees with {whose}"),
                None => {}
            }
        }
        (!differences.is_empty()).then(|| format!("this node's clock is {}{agreement}", differences.join(" and ")))
    }
}

impl Client {
    /// The time by the replica at this place in the genesis file, as of this call's return. There is no retry.
    pub async fn times(&self, replica: usize, report: impl FnOnce() -> Option<ClockReport>) -> io::Result<Times> {
        Ok(self.times_and_question(replica, report).await?.0)
    }

    /// The same, with what the replica asks a gateway if it is starting.
    pub async fn times_and_question(
        &self,
        replica: usize,
        report: impl FnOnce() -> Option<ClockReport>,
    ) -> io::Result<(Times, Option<Question>)> {
        let link = self.link(replica).await?;
        let sent = Instant::now();
        match timeout(MAX_ROUND_TRIP, self.ask_once(replica, link, &Request::Time(report()))).await?? {
            (Response::Time(times), body) => {
                Ok((times.after(sent.elapsed() / 2), Question::try_from_slice(&body).ok()))
            }
            _ => Err(unexpected()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_warning_says_who_differs_and_who_agrees() {
        let warning = |ledger_ms, gateways_ms| Times { ledger_ms, gateways_ms }.offsets(50_000).warning();
        assert_eq!(warning(None, None), None);
        assert_eq!(warning(Some(50_900), Some(49_100)), None);
        assert_eq!(
            warning(Some(60_000), Some(50_010)).unwrap(),
            "this node's clock is 10.0 s behind the ledger's, and agrees with most gateways'"
        );
        assert_eq!(
            warning(Some(47_500), Some(47_000)).unwrap(),
            "this node's clock is 2.5 s ahead of the ledger's and 3.0 s ahead of most gateways'"
        );
    }
}
