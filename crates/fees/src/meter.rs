//! Counting a gateway's saved bytes, and signing for them.

use std::collections::BTreeMap;

use tidewater_rules::{Entries, FragmentId, GatewayId, Schedule, SecretKey, Slot};
use tidewater_time::{Moment, Span};

use crate::{Covers, MARGIN_BYTES, SignedTotal, Total, fees_of};

/// A total is signed this long after its first new byte, or once it has grown by this much.
const SIGN_AFTER: Span = Span::from_ms(500);
const SIGN_BYTES: u64 = MARGIN_BYTES / 8;
/// The log shows a gateway that lags its older slots' bytes late. If their count has gone, it signs for less, never for more.
/// These reach back to each leader's last turn in a set of 128.
const KEPT_SLOTS: usize = 256;

struct Count {
    bytes: u64,
    last: FragmentId,
    signed_bytes: u64,
    /// The highest, until it is [sent again](Meter::take_earlier).
    total: Option<SignedTotal>,
    due_at: Moment,
}

pub struct Meter {
    key: SecretKey,
    counts: BTreeMap<Slot, Count>,
    due_at: Moment,
}

impl Meter {
    pub fn new(key: SecretKey) -> Meter {
        Meter { key, counts: BTreeMap::new(), due_at: Moment::NEVER }
    }

    /// So many bytes that this gateway has forwarded for its own users are saved in `fragment`.
    pub fn saved(&mut self, now: Moment, fragment: FragmentId, bytes: u64) {
        let new = Count { bytes: 0, last: fragment, signed_bytes: 0, total: None, due_at: Moment::NEVER };
        let count = self.counts.entry(fragment.position.slot).or_insert(new);
        (count.bytes, count.last) = (count.bytes + bytes, count.last.max(fragment));
        let wait = if count.bytes - count.signed_bytes >= SIGN_BYTES { Span::ZERO } else { SIGN_AFTER };
        count.due_at = count.due_at.min(now + wait);
        self.due_at = self.due_at.min(count.due_at);
        if self.counts.len() > KEPT_SLOTS {
            self.counts.pop_first();
        }
    }

    pub fn sign_appeal(&self, schedule: &Schedule, me: GatewayId, slot: Slot, entries: &Entries) -> SignedTotal {
        Total::of_appeal(me, slot, entries).sign(schedule.chain(), &self.key)
    }

    /// The last totals of the earlier slots that the leader of `running` has led, each only once. No later total makes up for
    /// one of those that the leader has missed.
    pub fn take_earlier(&mut self, schedule: &Schedule, running: Slot) -> Vec<SignedTotal> {
        let leader = |slot| schedule.duty(slot).ok().map(|duty| duty.leader);
        let its_own = self.counts.range_mut(..running).filter(|(slot, _)| leader(**slot) == leader(running));
        its_own.filter_map(|(_, count)| count.total.take()).collect()
    }

    /// The totals that are due, or all that are left if it `is_stopping`.
    pub fn sign(&mut self, now: Moment, schedule: &Schedule, me: GatewayId, is_stopping: bool) -> Vec<SignedTotal> {
        let is_due = |due_at| due_at <= now || (is_stopping && due_at != Moment::NEVER);
        if !is_due(self.due_at) {
            return Vec::new();
        }
        let mut signed = Vec::new();
        for (&slot, count) in self.counts.iter_mut().filter(|(_, count)| is_due(count.due_at)) {
            (count.signed_bytes, count.due_at) = (count.bytes, Moment::NEVER);
            let total = Total { gateway: me, slot, covers: Covers::Fragment(count.last.hash), bytes: count.bytes };
            if fees_of(schedule, slot).is_some() && total.signer(schedule).is_ok() {
                signed.push(*count.total.insert(total.sign(schedule.chain(), &self.key)));
            }
        }
        self.due_at = self.counts.values().map(|count| count.due_at).min().unwrap_or(Moment::NEVER);
        signed
    }
}
