//! Which transactions a gateway can afford to take.

use std::{collections::VecDeque, hash::Hash};

use tidewater_rules::{Fees, GatewayId, Schedule, Slot};
use tidewater_time::{Moment, Span};

use crate::{Funds, SharedBucket, fees_of};

/// What is sponsored and not used is kept for this long.
const SPONSORED_BURST: Span = Span::from_ms(2_000);

/// `C` tells clients apart.
pub struct Budget<C> {
    /// How much it pays for that nobody vouches for.
    pub sponsored_bytes_per_s: u64,
    /// The running slot and its fees.
    slot: Slot,
    fees: Option<Fees>,
    /// How many bytes its balance buys. Until the ledger has said, it goes on as if they were enough.
    affordable_bytes: Option<u64>,
    /// What it has taken at its own cost and the ledger has yet to charge, by slot and in all.
    unbilled: VecDeque<(Slot, u64)>,
    unbilled_bytes: u64,
    allowance: SharedBucket<C>,
    sponsored: SharedBucket<C>,
}

impl<C> Default for Budget<C> {
    fn default() -> Self {
        let (unbilled, allowance, sponsored) = Default::default();
        Budget {
            sponsored_bytes_per_s: 0,
            slot: Slot::MAX,
            fees: None,
            affordable_bytes: None,
            unbilled,
            unbilled_bytes: 0,
            allowance,
            sponsored,
        }
    }
}

impl<C: Copy + Eq + Hash> Budget<C> {
    pub fn follow_slot(&mut self, schedule: &Schedule, running: Slot) {
        if running != self.slot && schedule.epoch(running).is_ok() {
            (self.slot, self.fees) = (running, fees_of(schedule, running));
        }
    }

    pub fn hear_funds(&mut self, funds: &Funds, me: GatewayId) {
        self.affordable_bytes = Some(Fees::bytes_for(funds.of(me), funds.price));
        while let Some((_, bytes)) = self.unbilled.pop_front_if(|(slot, _)| *slot < funds.open_from) {
            self.unbilled_bytes -= bytes;
        }
    }

    /// Takes a client's transaction if it can. Whoever could spend the balance could drain it, so that goes only to what
    /// `is_vouched` for or is sponsored.
    pub fn take(&mut self, now: Moment, client: C, bytes: u64, is_vouched: bool) -> bool {
        let Some(fees) = self.fees else { return true };
        let can_pay = self.affordable_bytes.is_none_or(|most| self.unbilled_bytes + bytes <= most);
        if can_pay
            && (is_vouched || self.sponsored.take(now, client, bytes, self.sponsored_bytes_per_s, SPONSORED_BURST))
        {
            self.unbilled_bytes += bytes;
            match self.unbilled.back_mut() {
                Some((slot, sum)) if *slot == self.slot => *sum += bytes,
                _ => self.unbilled.push_back((self.slot, bytes)),
            }
            return true;
        }
        self.allowance.take(now, client, bytes, fees.free_bytes_per_s, Span::from_ms(Fees::FREE_BURST_MS))
    }
}
