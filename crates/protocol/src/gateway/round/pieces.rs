//! The pieces that a witness has from the users' gateways, for its own outlines and for the others on duty.

use std::collections::BTreeMap;

use tidewater_rules::{Entries, GatewayId, Header, Signature, Transaction};

use crate::{
    Moment, Share, Stretch, Vouched,
    gateway::outbox::WINDOW_BYTES,
    message::{MAX_PASSED_PIECES, MAX_PIECE_BYTES},
    outline::checksum,
};

const MAX_PIECES: usize = 512;

/// What a leader needs to take a piece from a witness, and when that came.
pub(in crate::gateway) struct Voucher {
    pub stream: u64,
    pub signature: Signature,
    pub came_at: Moment,
}

struct Held {
    end: u64,
    entries: Entries,
    /// A piece serves one attempt, so that short messages cannot have it hashed again.
    is_used: bool,
    /// Nor is it lent twice to anyone.
    lent_to: Vec<GatewayId>,
    /// Until it has been offered to the leader.
    voucher: Option<Voucher>,
}

/// One gateway's newest pieces, by the offset of their start.
#[derive(Default)]
pub(super) struct Pieces {
    by_start: BTreeMap<u64, Held>,
    bytes: usize,
    /// How far the outlines show the leader to have taken the stream.
    pub taken: u64,
}

impl Pieces {
    pub fn starts_at(&self, offset: u64) -> bool {
        self.by_start.contains_key(&offset)
    }

    pub fn add(&mut self, start: u64, end: u64, entries: Entries, voucher: Option<Voucher>) {
        self.bytes += entries.bytes().len();
        let replaced = self.by_start.insert(start, Held { end, entries, is_used: false, lent_to: Vec::new(), voucher });
        self.bytes -= replaced.map_or(0, |old| old.entries.bytes().len());
    }

    /// Forgets the oldest pieces beyond what a gateway may have in flight.
    pub fn trim(&mut self) {
        while (self.bytes > WINDOW_BYTES || self.by_start.len() > MAX_PIECES)
            && let Some((_, oldest)) = self.by_start.pop_first()
        {
            self.bytes -= oldest.entries.bytes().len();
        }
    }

    /// Where the unused pieces end that follow each other from `start`, up to `end` or just beyond.
    pub fn whole_until(&self, start: u64, end: u64) -> u64 {
        let next = |at: &u64| self.by_start.get(at).filter(|held| *at < end && !held.is_used).map(|held| held.end);
        std::iter::successors(Some(start), next).last().unwrap_or(start)
    }

    /// The entries of a share, if its pieces are here and are the leader's.
    pub fn take(&mut self, header: &Header, share: &Share) -> Option<Vec<Transaction>> {
        let mut start = share.start().filter(|start| self.whole_until(*start, share.taken) == share.taken)?;
        let mut all = Vec::new();
        while start < share.taken {
            let held = self.by_start.get_mut(&start)?;
            all.extend(held.entries.transactions());
            (held.is_used, start) = (true, held.end);
        }
        let kept = all.into_iter().zip(0..).filter(|(_, place)| share.skipped.binary_search(place).is_err());
        let entries: Vec<Transaction> = kept.map(|(transaction, _)| transaction).collect();
        (checksum(header, &entries) == share.checksum).then_some(entries)
    }

    pub fn may_offer(&self) -> bool {
        self.by_start.range(self.taken..).any(|(_, held)| held.voucher.is_some())
    }

    /// The pieces that the leader has not taken, though they were here by `time`. Each is given once.
    pub fn overdue(&mut self, gateway: GatewayId, time: Moment) -> impl Iterator<Item = Vouched> {
        self.by_start.range_mut(self.taken..).filter_map(move |(start, held)| {
            let Voucher { stream, signature, .. } = held.voucher.take_if(|voucher| voucher.came_at <= time)?;
            let stretch = Stretch { gateway, from: *start, to: held.end };
            Some(Vouched { stretch, stream, entries: held.entries.clone(), voucher: signature })
        })
    }

    /// The pieces that start within `wanted` and that `borrower` has not had, with `None` for each that it has.
    pub fn lend(&mut self, borrower: GatewayId, wanted: Stretch) -> impl Iterator<Item = Option<(Stretch, Entries)>> {
        let within = self.by_start.range_mut(wanted.from..wanted.to.max(wanted.from));
        within.map(move |(start, held)| {
            (!held.lent_to.contains(&borrower)).then(|| {
                held.lent_to.push(borrower);
                (Stretch { from: *start, to: held.end, ..wanted }, held.entries.clone())
            })
        })
    }
}

/// As many of the `pieces` as a message may hold, up to the one that fills `enough_bytes`.
pub(super) fn some_of<T>(
    pieces: impl Iterator<Item = T>,
    enough_bytes: usize,
    entries: impl Fn(&T) -> &Entries,
) -> Vec<T> {
    let mut bytes = 0;
    let fits = |piece: &T| {
        let before = bytes;
        bytes += entries(piece).bytes().len();
        before < enough_bytes && bytes <= MAX_PIECE_BYTES
    };
    pieces.take(MAX_PASSED_PIECES).take_while(fits).collect()
}
