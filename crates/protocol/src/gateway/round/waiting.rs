//! An outline at a witness, with the shares of it that have been found so far.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidewater_rules::{Batch, Entries, MAX_FRAGMENT_BYTES, Transaction};

use super::pieces::Pieces;
use crate::{Moment, Outline, Share, Stretch, context::Context, parity::Grid};

pub(super) struct Waiting {
    pub outline: Arc<Outline>,
    /// The entries of the copied shares, by their places.
    pub found: BTreeMap<usize, Vec<Transaction>>,
    found_bytes: usize,
    /// The places of those that the leader has supplied, which it does only once.
    supplied: BTreeSet<usize>,
    /// The places of the others.
    pub lacking: Vec<usize>,
    pub has_borrowed: bool,
    /// When to ask the leader for those, unless that is done.
    pub ask_at: Option<Moment>,
    /// What was found did not make the fragment, so it relies on no copy any more.
    pub has_failed: bool,
    /// How many shares it lacked and how many rows of parity it had, when those were last found too few.
    tried: Option<(usize, usize)>,
    /// Parity has had its one attempt.
    is_mended: bool,
}

fn size(entries: &[Transaction]) -> usize {
    entries.iter().map(|entry| entry.bytes().len()).sum()
}

impl Waiting {
    pub fn new(outline: Arc<Outline>, ask_at: Moment) -> Waiting {
        Waiting {
            lacking: outline.copied_spans().map(|(place, _)| place).collect(),
            outline,
            found: BTreeMap::new(),
            found_bytes: 0,
            supplied: BTreeSet::new(),
            has_borrowed: false,
            ask_at: Some(ask_at),
            has_failed: false,
            tried: None,
            is_mended: false,
        }
    }

    /// Starts over, to ask the leader at once for all that it has not supplied. If that is nothing, what it supplied is false.
    pub fn fail(&mut self, now: Moment) {
        let fresh = Waiting { has_failed: true, has_borrowed: true, ..Waiting::new(self.outline.clone(), now) };
        let Waiting { mut found, supplied, .. } = std::mem::replace(self, fresh);
        if supplied.len() < found.len() {
            self.gather(|place, _| found.remove(&place).filter(|_| supplied.contains(&place)));
        }
    }

    /// Takes the leader's entries for the shares at these places.
    pub fn supply(&mut self, mut shares: BTreeMap<usize, Vec<Transaction>>) {
        // A copy that has come meanwhile may be false, so it gives way.
        for (place, copy) in self.found.extract_if(.., |place, _| shares.contains_key(place)) {
            self.found_bytes -= size(&copy);
            self.lacking.push(place);
        }
        self.supplied.extend(self.lacking.iter().filter(|place| shares.contains_key(place)));
        self.gather(|place, _| shares.remove(&place));
    }

    pub fn lacking_shares(&self) -> impl Iterator<Item = &Share> {
        self.lacking.iter().map(|place| &self.outline.shares[*place])
    }

    /// Whether a copy of this stretch would help it.
    pub fn needs(&self, stretch: Stretch) -> bool {
        !self.has_failed && self.lacking_shares().any(|share| share.covers(stretch))
    }

    /// Takes what `find` has for the shares that it lacks, up to the size of a fragment.
    pub fn gather(&mut self, mut find: impl FnMut(usize, &Share) -> Option<Vec<Transaction>>) {
        self.lacking.retain(|place| {
            let has_room = self.found_bytes <= MAX_FRAGMENT_BYTES;
            let Some(entries) = has_room.then(|| find(*place, &self.outline.shares[*place])).flatten() else {
                return true;
            };
            self.found_bytes += size(&entries);
            self.found.insert(*place, entries);
            false
        });
    }

    /// Rebuilds the shares that it lacks, once there is enough parity. That uses the parity up.
    pub fn mend(&mut self, ctx: &Context, parity: &mut Vec<(u8, Vec<u8>)>) {
        let inputs = (self.lacking.len(), parity.len());
        if self.lacking.is_empty() || self.has_failed || self.is_mended || self.tried.replace(inputs) == Some(inputs) {
            return;
        }
        let outline = self.outline.clone();
        let fits = |grid: &Grid| parity.iter().all(|(_, row)| row.len() == grid.row_bytes);
        let Some(grid) = outline.grid().filter(fits) else { return };
        let lacking = outline.copied_spans().filter(|(place, _)| self.lacking.contains(place));
        let gaps: Vec<_> = lacking.map(|(_, span)| span).collect();
        if grid.rows_needed(&gaps) > parity.len() {
            return;
        }
        self.is_mended = true;
        let mut data = Vec::new();
        for (place, span) in outline.copied_spans() {
            self.found.get(&place).into_iter().flatten().for_each(|entry| data.extend_from_slice(entry.bytes()));
            data.resize(span.end, 0);
        }
        grid.mend(&mut data, &gaps, &std::mem::take(parity));
        let mended: Vec<u8> = gaps.into_iter().flat_map(|gap| &data[gap]).copied().collect();
        let (chain, mut signatures) = (ctx.schedule.chain(), Batch::default());
        let Ok(entries) = Entries::parse(mended.into()) else { return };
        if entries.collect(chain, &mut signatures).and_then(|()| signatures.verify(chain)).is_ok() {
            let mut entries = entries.transactions();
            self.gather(|_, share| Some(entries.by_ref().take(share.count as usize).collect()));
        }
    }

    /// Tries the one share that a new piece is part of, however many more a liar has made it part of.
    pub fn gather_copies(&mut self, new: Stretch, pieces: &mut Pieces) {
        let (header, mut pieces) = (self.outline.header.header, Some(pieces));
        self.gather(|_, share| pieces.take_if(|_| share.covers(new))?.take(&header, share));
    }
}
