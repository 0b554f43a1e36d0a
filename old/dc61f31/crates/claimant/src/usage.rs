//! How much the book holds, and whether it can answer for more signed promises.

use std::collections::BTreeMap;

use tidewater_inbox::GATEWAY_PLACES;
use tidewater_rules::GatewayId;

use crate::{Given, Role};

/// One leader's signed promises may take one part in this many of the book.
const LEADER_PARTS: usize = 8;

#[derive(Default)]
pub(crate) struct Usage {
    pub bytes: usize,
    /// The number and the size of each leader's signed promises.
    signed: BTreeMap<GatewayId, (usize, usize)>,
}

impl Usage {
    pub fn add(&mut self, given: &Given, bytes: usize) {
        self.bytes += bytes;
        if let Role::GaveSigned(leader) = given.role {
            let used = self.signed.entry(leader).or_default();
            *used = (used.0 + given.count(), used.1 + bytes);
        }
    }

    pub fn remove(&mut self, given: &Given, bytes: usize) {
        self.bytes -= bytes;
        if let Role::GaveSigned(leader) = given.role {
            self.signed.entry(leader).and_modify(|used| *used = (used.0 - given.count(), used.1 - bytes));
            self.signed.retain(|_, (count, _)| *count > 0);
        }
    }

    /// Whether these signed promises fit a book of `max_bytes`, and the gateway's places against their leader's stake.
    pub fn admits(&self, given: &Given, max_bytes: usize) -> bool {
        let Role::GaveSigned(leader) = given.role else { return false };
        let ((count, bytes), size) = (self.signed.get(&leader).copied().unwrap_or_default(), given.size());
        count + given.count() <= GATEWAY_PLACES
            && bytes + size <= max_bytes / LEADER_PARTS
            && self.bytes + size <= max_bytes
    }
}
