//! The batches that a witness has from one sender: a user's gateway, or a hub.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use tidewater_rules::{Entries, GatewayId, Header};

use crate::ingress::pending::WINDOW_BYTES;
use tidewater_messages::{Share, checksum};

/// Over half a second of a hub's.
const MAX_BATCHES: usize = 2_048;

#[derive(Default)]
pub(crate) struct Batches {
    /// Those that no compact fragment has used, by their origin and the offset of their start, with that of their end.
    by_start: BTreeMap<(GatewayId, u64), (u64, Entries)>,
    bytes: usize,
    /// The keys of the newest, used or not, oldest first.
    arrivals: VecDeque<(GatewayId, u64)>,
}

impl Batches {
    pub fn add(&mut self, origin: GatewayId, offsets: &Range<u64>, entries: Entries) {
        self.bytes += entries.bytes().len();
        let replaced = self.by_start.insert((origin, offsets.start), (offsets.end, entries));
        self.bytes -= replaced.map_or(0, |(_, old)| old.bytes().len());
        self.arrivals.push_back((origin, offsets.start));
    }

    /// Forgets the oldest batches beyond what a gateway may have in flight.
    pub fn trim(&mut self) {
        while (self.bytes > WINDOW_BYTES || self.arrivals.len() > MAX_BATCHES)
            && let Some(oldest) = self.arrivals.pop_front()
        {
            self.bytes -= self.by_start.remove(&oldest).map_or(0, |(_, entries)| entries.bytes().len());
        }
    }

    /// The entries of a share, if its batches are here and are the leader's. A batch serves one attempt, so that short messages
    /// cannot have it hashed again.
    pub fn take(&mut self, header: &Header, share: &Share) -> Option<Entries> {
        let next =
            |at: &u64| self.by_start.get(&(share.gateway, *at)).filter(|_| *at < share.taken).map(|(end, _)| *end);
        let mut start =
            share.start().filter(|_| std::iter::successors(share.start(), next).last() == Some(share.taken))?;
        let mut all = Vec::new();
        while start < share.taken {
            let (end, entries) = self.by_start.remove(&(share.gateway, start))?;
            (self.bytes, start) = (self.bytes - entries.bytes().len(), end);
            all.push(entries);
        }
        let mut entries = if all.len() == 1 { all.pop()? } else { Entries::join(&all) };
        if !share.skipped.is_empty() {
            let kept = entries.transactions().zip(0..).filter(|(_, place)| share.skipped.binary_search(place).is_err());
            entries = Vec::from_iter(kept.map(|(transaction, _)| transaction)).iter().collect();
        }
        (checksum(header, entries.ids()) == share.checksum).then_some(entries)
    }
}
