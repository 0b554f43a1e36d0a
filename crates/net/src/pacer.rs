//! One budget for the node's line, from which everything that it sends is paid.
//!
//! The budget keeps the time at which the line would be idle again. Each [`Tier`] may send while that is near enough, and
//! a lower one needs it nearer. So the line's own queue stays short, and the waiting is done here, in order of priority.

mod rate;

pub use self::rate::{DeliverySample, QUEUED, Rate};
use crate::{MS, Micros, SECOND};

/// Below this rate, a small message's redundancy takes the line for a millisecond.
const SCARCE_BYTES_PER_S: f64 = 2_000_000.0;
/// Up to this share of the line, the relay and catch-up pass redundancy. Without them the log would never become final.
const ASSURED_SHARE: f64 = 0.5;
const ASSURED_BONUS: Micros = 3_500;
/// That share is theirs only once they have waited this long, so that a mere burst of theirs builds no queue.
const ASSURED_AFTER: Micros = 10 * MS;
/// What redundancy may add to while the rate is only assumed. The burst that follows a stall would else leave without any.
const ASSUMED_REDUNDANCY_BACKLOG: Micros = 25 * MS;
/// The first tier cannot run up more debt than this, since a real queue would have dropped the rest.
const MAX_BACKLOG: Micros = 50 * MS;

/// What bytes are for, in order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// Small messages and reports, which never wait.
    Small,
    /// Longer messages that are `Urgent` or on a link, and their repairs.
    Urgent,
    /// Their copies and parity.
    Redundancy,
    /// `Gossip`, and the shorter `Bulk` messages.
    Relay,
    /// Longer `Bulk` messages.
    CatchUp,
}

impl Tier {
    /// The backlog up to which it may send. That grows a little while a block waits, so that links take turns.
    fn allowed_backlog(self, waited: Micros) -> Micros {
        let seniority = (waited / 128).min(MS / 2);
        match self {
            Tier::Small => Micros::MAX,
            Tier::Urgent => 6 * MS + seniority,
            Tier::Redundancy => 4 * MS,
            Tier::Relay => 1_500 + seniority,
            Tier::CatchUp => MS + seniority,
        }
    }
}

pub struct Pacer {
    pub rate: Rate,
    /// In fractions of microseconds, since a fast line takes less than one for a datagram.
    idle_at: f64,
    /// When the tiers below redundancy will have been sent less than their assured share.
    owed_at: f64,
}

impl Pacer {
    pub fn new(stated_bytes_per_s: Option<u64>) -> Self {
        Self { rate: Rate::new(stated_bytes_per_s), idle_at: 0.0, owed_at: 0.0 }
    }

    /// Whether even redundancy for a small message has to wait for room.
    pub fn is_scarce(&self) -> bool {
        self.rate.bytes_per_s < SCARCE_BYTES_PER_S
    }

    /// Whether plain datagrams that have `waited` may leave now, in the lowest tier. They are charged when they do.
    pub fn admits_plain(&mut self, now: Micros, waited: Micros, bytes: usize) -> bool {
        let idle_at = self.idle_at;
        let granted = self.grant(now, Tier::CatchUp, waited, 1, bytes);
        self.idle_at = idle_at;
        granted == 1
    }

    pub fn micros_for(&self, bytes: usize) -> f64 {
        bytes as f64 * SECOND as f64 / self.rate.bytes_per_s
    }

    /// Takes up to `count` units of `unit_bytes` for a block that has `waited`, and returns how many it may send.
    pub fn grant(&mut self, now: Micros, tier: Tier, waited: Micros, count: usize, unit_bytes: usize) -> usize {
        let is_low = matches!(tier, Tier::Relay | Tier::CatchUp);
        let mut granted = count;
        // A rate that is only assumed is no reason to hold up the voting path.
        let is_assumed = self.rate.is_assumed();
        if tier != Tier::Urgent || !is_assumed {
            let is_owed = is_low && waited >= ASSURED_AFTER && self.owed_at <= now as f64;
            let allowed = tier.allowed_backlog(waited) + if is_owed { ASSURED_BONUS } else { 0 };
            let allowed = if is_assumed && tier == Tier::Redundancy { ASSUMED_REDUNDANCY_BACKLOG } else { allowed };
            let room = allowed as f64 - (self.idle_at - now as f64).max(0.0);
            granted = count.min((room / self.micros_for(unit_bytes)).ceil() as usize);
        }
        if is_low {
            self.owed_at = later_by(self.owed_at, now, self.micros_for(granted * unit_bytes) / ASSURED_SHARE);
        }
        self.charge(now, granted * unit_bytes);
        granted
    }

    fn charge(&mut self, now: Micros, bytes: usize) {
        self.idle_at = later_by(self.idle_at, now, self.micros_for(bytes));
    }

    /// Notes a send of `bytes` on the line, of which `granted_bytes` are paid for. A `watched` link gives evidence.
    pub fn settle(&mut self, now: Micros, bytes: usize, granted_bytes: usize, watched: bool) {
        self.charge(now, bytes.saturating_sub(granted_bytes));
        self.rate.on_sent(now, bytes, watched);
    }
}

/// Moves a time of the budget on, from now at the earliest.
fn later_by(time: f64, now: Micros, micros: f64) -> f64 {
    (time.max(now as f64) + micros).min((now + MAX_BACKLOG) as f64)
}
