//! An outline at a witness, with the shares of it that have been found so far.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use tidewater_rules::{Entries, GatewayId, MAX_FRAGMENT_BYTES};

use super::pieces::Pieces;
use crate::{Moment, Outline, Share};

pub(super) struct Waiting {
    pub outline: Arc<Outline>,
    /// The entries of the copied shares, by their places.
    pub found: BTreeMap<usize, Entries>,
    found_bytes: usize,
    /// The places of those that the leader has supplied, which it does only once.
    supplied: BTreeSet<usize>,
    /// The places of the others.
    pub lacking: Vec<usize>,
    /// When to ask the leader for those, unless that is done.
    pub ask_at: Option<Moment>,
    /// What was found did not make the fragment, so it relies on no copy any more.
    pub has_failed: bool,
}

impl Waiting {
    pub fn new(outline: Arc<Outline>, ask_at: Moment) -> Waiting {
        Waiting {
            lacking: (0..outline.shares.len()).filter(|place| outline.shares[*place].copied > 0).collect(),
            outline,
            found: BTreeMap::new(),
            found_bytes: 0,
            supplied: BTreeSet::new(),
            ask_at: Some(ask_at),
            has_failed: false,
        }
    }

    /// Starts over, to ask the leader at once for all that it has not supplied. If that is nothing, what it supplied is false.
    pub fn fail(&mut self, now: Moment) {
        let fresh = Waiting { has_failed: true, ..Waiting::new(self.outline.clone(), now) };
        let Waiting { mut found, supplied, .. } = std::mem::replace(self, fresh);
        if supplied.len() < found.len() {
            self.gather(|place, _| found.remove(&place).filter(|_| supplied.contains(&place)));
        }
    }

    /// Takes the leader's entries for the shares at these places.
    pub fn supply(&mut self, mut shares: BTreeMap<usize, Entries>) {
        // A copy that has come meanwhile may be false, so it gives way.
        for (place, copy) in self.found.extract_if(.., |place, _| shares.contains_key(place)) {
            self.found_bytes -= copy.bytes().len();
            self.lacking.push(place);
        }
        self.supplied.extend(self.lacking.iter().filter(|place| shares.contains_key(place)));
        self.gather(|place, _| shares.remove(&place));
    }

    /// Whether a copy of this piece would help it.
    pub fn needs(&self, gateway: GatewayId, offsets: &Range<u64>) -> bool {
        !self.has_failed && self.lacking.iter().any(|place| self.outline.shares[*place].covers(gateway, offsets))
    }

    /// Takes what `find` has for the shares that it lacks, up to the size of a fragment.
    pub fn gather(&mut self, mut find: impl FnMut(usize, &Share) -> Option<Entries>) {
        self.lacking.retain(|place| {
            let has_room = self.found_bytes <= MAX_FRAGMENT_BYTES;
            let Some(entries) = has_room.then(|| find(*place, &self.outline.shares[*place])).flatten() else {
                return true;
            };
            self.found_bytes += entries.bytes().len();
            self.found.insert(*place, entries);
            false
        });
    }

    /// Tries the one share that a new piece is part of, however many more a liar has made it part of.
    pub fn gather_copies(&mut self, gateway: GatewayId, offsets: &Range<u64>, pieces: &mut Pieces) {
        let (header, mut pieces) = (self.outline.header.header, Some(pieces));
        self.gather(|_, share| pieces.take_if(|_| share.covers(gateway, offsets))?.take(&header, share));
    }
}
