//! How much of each limit is in use, and how far each kind of use may fill one.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_client::wire::{Cause, RpcError};
use tokio::sync::Notify;

/// Limits are shared out in 32 parts. These are how far each kind of use may fill one.
pub const HOARDED: u64 = 16;
/// Large responses for a heavy client.
pub const FURTHER_PAGES: u64 = 18;
pub const HEAVY: u64 = 20;
/// Small pages, promises, and a reader's small answers. It is under [`PRESSED`], so that they get nobody cut off.
pub const UNPRESSED: u64 = 21;
pub const LARGE: u64 = 24;
/// Submissions that wait for a checkpoint or a block.
pub const PATIENT: u64 = 28;
/// The same for a client that has no other submission waiting.
pub const FIRST_PATIENT: u64 = 30;
pub const WHOLE: u64 = 32;
/// Enough light clients can fill any limit. Past this, those that hold most are cut off until [`HEAVY`] is left.
/// Both are parts of what submissions leave of the limit, since a submission that was admitted must get its answer.
pub const PRESSED: u64 = 22;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Resource {
    Connections,
    InFlight,
    InFlightBytes,
    BufferBytes,
}

impl Resource {
    pub const ALL: [Resource; 4] =
        [Resource::Connections, Resource::InFlight, Resource::InFlightBytes, Resource::BufferBytes];

    /// The name of its setting.
    pub fn name(self) -> &'static str {
        ["connections", "in_flight", "in_flight_bytes", "buffer_bytes"][self as usize]
    }

    pub fn exhausted(self) -> RpcError {
        RpcError::new(Cause::RateLimited, format!("this client or node is at its limit of {}", self.name()))
    }
}

fn part_of(whole: u64, parts: u64) -> u64 {
    whole - (u128::from(whole) * u128::from(WHOLE - parts) / u128::from(WHOLE)) as u64
}

pub(super) struct Usage {
    pub used: [AtomicU64; 4],
    /// How much of that is for submissions of clients that are not trusted.
    pub submitted: [AtomicU64; 4],
    pub limits: [u64; 4],
    /// Told whenever a total is over [`PRESSED`].
    pub pressed: Notify,
}

impl Usage {
    pub fn new(limits: [u64; 4]) -> Usage {
        Usage { used: Default::default(), submitted: Default::default(), limits, pressed: Notify::new() }
    }

    pub fn used(&self, resource: Resource) -> u64 {
        self.used[resource as usize].load(Relaxed)
    }

    pub fn submitted(&self, resource: Resource) -> u64 {
        self.submitted[resource as usize].load(Relaxed)
    }

    pub fn used_besides_submissions(&self, resource: Resource) -> u64 {
        self.used(resource).saturating_sub(self.submitted(resource))
    }

    pub fn part(&self, resource: Resource, parts: u64) -> u64 {
        part_of(self.limits[resource as usize], parts)
    }

    pub fn part_besides_submissions(&self, resource: Resource, parts: u64) -> u64 {
        part_of(self.limits[resource as usize] - self.submitted(resource).min(self.part(resource, PATIENT)), parts)
    }

    /// How far a use may fill the limit that is held to `parts`. Large things of modest clients get their parts of what
    /// submissions leave, since those can wait for minutes and cannot be cut off.
    pub fn ceiling(&self, resource: Resource, parts: u64) -> u64 {
        match parts {
            LARGE => {
                self.submitted(resource).min(self.part(resource, PATIENT))
                    + self.part_besides_submissions(resource, parts)
            }
            _ => self.part(resource, parts),
        }
    }

    /// Takes `amount` if no more than `limit` is then used.
    pub fn take(&self, resource: Resource, amount: u64, limit: u64) -> bool {
        let within = |used: u64| used.checked_add(amount).filter(|sum| *sum <= limit);
        self.used[resource as usize].fetch_update(Relaxed, Relaxed, within).is_ok()
    }

    pub fn give(&self, resource: Resource, amount: u64) {
        self.used[resource as usize].fetch_sub(amount, Relaxed);
    }
}
