//! What gateways say of themselves, for handoffs and restarts.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Position, Slot};

/// A gateway's state, which it tells all the others once a second and whenever it changes. The link vouches for it; it binds nobody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Presence {
    /// Orders the messages of one sender.
    pub serial: u64,
    /// Its wall clock, and the time by which it runs slots.
    pub unix_ms: u64,
    pub chain_ms: u64,
    /// The first slot that it is fit to lead or witness.
    pub fit_from: Slot,
    /// The first slot that it can vote to arm.
    pub arms_from: Slot,
    /// It has lost its record of the slots below this one.
    pub covers_from: Slot,
    /// The slot that it wants to run next, or an old one if it is content.
    pub wish: Slot,
    /// It is ready to seal the slots below this one.
    pub give_up: Slot,
    /// It has armed or sealed this slot, and so takes part in no earlier handoff.
    pub bound: Slot,
    /// The end of its log.
    pub held: Position,
    /// It cannot keep up as a leader, and asks to be passed over.
    pub declines: bool,
    /// How late its timers fire, on average.
    pub lateness_us: u16,
    /// What its users send.
    pub forwarded_bytes_per_s: u32,
    /// The rate of its line, or 0 if it knows of no limit.
    pub line_bytes_per_s: u64,
}

impl Presence {
    /// The part that bears on the next handoff.
    pub fn stance(&self) -> impl PartialEq + use<> {
        (self.fit_from, self.wish, self.give_up, self.declines)
    }
}

/// What a gateway that is starting says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Start {
    /// Its wall clock.
    pub unix_ms: u64,
    /// If it has no record, the last slot that was published before its start.
    pub forgotten: Option<Slot>,
}
