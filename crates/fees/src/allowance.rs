//! The bytes that a gateway may bring for nothing. The ledger and the gateway both count them with this, in the log's time.

use tidewater_rules::Fees;

#[derive(Clone, Copy, Debug, Default)]
pub struct Allowance {
    /// It is used up to this time.
    pub free_from_ms: u64,
}

impl Allowance {
    fn kept_from_ms(&self, start_ms: u64) -> u64 {
        self.free_from_ms.max(start_ms.saturating_sub(Fees::FREE_BURST_MS))
    }

    /// How many bytes it covers in a slot from `start_ms` to `end_ms`.
    pub fn left(&self, fees: &Fees, start_ms: u64, end_ms: u64) -> u64 {
        end_ms.saturating_sub(self.kept_from_ms(start_ms)).saturating_mul(fees.free_bytes_per_s) / 1_000
    }

    /// Covers what it can of such a slot's `bytes`, and gives the rest.
    pub fn cover(&mut self, bytes: u64, fees: &Fees, start_ms: u64, end_ms: u64) -> u64 {
        let free = bytes.min(self.left(fees, start_ms, end_ms));
        self.free_from_ms = self.kept_from_ms(start_ms) + (free * 1_000).div_ceil(fees.free_bytes_per_s);
        bytes - free
    }
}
