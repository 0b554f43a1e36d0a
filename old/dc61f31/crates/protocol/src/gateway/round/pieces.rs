//! The pieces that a witness has from one user's gateway.

use std::collections::BTreeMap;

use tidewater_rules::{Entries, Header};

use crate::{Share, gateway::outbox::WINDOW_BYTES, outline::checksum};

const MAX_PIECES: usize = 512;

/// The newest that no outline has used, by the offset of their start and with that of their end.
#[derive(Default)]
pub(super) struct Pieces {
    by_start: BTreeMap<u64, (u64, Entries)>,
    bytes: usize,
}

impl Pieces {
    pub fn add(&mut self, start: u64, end: u64, entries: Entries) {
        self.bytes += entries.bytes().len();
        let replaced = self.by_start.insert(start, (end, entries));
        self.bytes -= replaced.map_or(0, |(_, old)| old.bytes().len());
    }

    /// Forgets the oldest pieces beyond what a gateway may have in flight.
    pub fn trim(&mut self) {
        while (self.bytes > WINDOW_BYTES || self.by_start.len() > MAX_PIECES)
            && let Some((_, (_, oldest))) = self.by_start.pop_first()
        {
            self.bytes -= oldest.bytes().len();
        }
    }

    /// The entries of a share, if its pieces are here and are the leader's. A piece serves one attempt, so that short messages
    /// cannot have it hashed again.
    pub fn take(&mut self, header: &Header, share: &Share) -> Option<Entries> {
        let next = |at: &u64| self.by_start.get(at).filter(|_| *at < share.taken).map(|(end, _)| *end);
        let mut start =
            share.start().filter(|_| std::iter::successors(share.start(), next).last() == Some(share.taken))?;
        let mut all = Vec::new();
        while start < share.taken {
            let (end, entries) = self.by_start.remove(&start)?;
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
