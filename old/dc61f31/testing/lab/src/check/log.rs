//! The settled log, reduced to headers and ids while it streams past.

use rayon::prelude::*;
use tidewater_client::wire::PageFragment;
use tidewater_rules::{Basis, Hash, Header, Position, Schedule, Segment, SignedHeader, Slot, Verify};

use super::{Kind, Violations};
use crate::record::Sent;

/// What remains of one [`Segment`] once it is checked.
#[derive(Debug, Default)]
pub struct Stretch {
    pub headers: Vec<SignedHeader>,
    ids: Vec<Hash>,
    /// The last fragment that a checkpoint of the segment makes final.
    checkpoint: Option<Header>,
    takeovers: Vec<Slot>,
    violations: Violations,
    is_copy: bool,
}

impl Stretch {
    /// Checks the leaders' signatures, the certificates, each opening and each entry.
    pub fn new(segment: &Segment, schedule: &Schedule) -> Stretch {
        let mut stretch = Stretch::default();
        let checkpoints = segment.certificates.iter().filter(|certificate| certificate.is_checkpoint());
        let verified = checkpoints.rev().find(|checkpoint| checkpoint.verify(schedule).is_ok());
        stretch.checkpoint = verified.map(|checkpoint| checkpoint.header.header);
        for fragment in &segment.fragments {
            let header = fragment.header();
            if let Err(invalid) = header.verify(schedule).and_then(|()| fragment.check_contents(schedule)) {
                stretch.violations.add(Kind::InvalidEntry, || format!("{}: {invalid}", describe(header)));
            }
            let basis = fragment.opening().map(|opening| &opening.basis);
            stretch.takeovers.extend(matches!(basis, Some(Basis::Takeover { .. })).then_some(header.slot));
            stretch.headers.push(*header);
            stretch.ids.extend_from_slice(fragment.entries().ids());
        }
        stretch
    }

    /// From a node's verified page. Its opening and its entries' signatures are another host's to check.
    pub fn copied(PageFragment { fragment, transactions }: &PageFragment) -> Stretch {
        Stretch { headers: vec![*fragment], ids: transactions.ids().to_vec(), is_copy: true, ..Stretch::default() }
    }
}

/// The lowest position that can follow.
pub fn after(position: Position) -> Position {
    Position { sequence: position.sequence + 1, ..position }
}

pub(super) fn describe(header: &Header) -> String {
    let (slot, sequence, first, end) = (header.slot, header.sequence, header.first_index, header.end_index());
    format!("fragment {sequence} of slot {slot} (hash {}, entries {first}..{end})", header.hash())
}

/// Fragments that one reader gave as settled.
#[derive(Debug)]
pub struct View {
    pub reader: String,
    pub headers: Vec<Header>,
}

#[derive(Debug, Default)]
pub struct Log {
    pub headers: Vec<SignedHeader>,
    /// The ids from index `first` on.
    ids: Vec<Hash>,
    pub first: u64,
    /// How many entries came from the ledger, and the slots among them that were opened on seals.
    pub from_ledger: u64,
    pub takeovers: Vec<Slot>,
    /// Each id's first bytes and its index, in order.
    sorted: Vec<(u64, u64)>,
}

fn prefix(id: &Hash) -> u64 {
    u64::from_le_bytes(*id.0.first_chunk().expect("a hash is longer"))
}

impl Log {
    /// Adds consecutive stretches, from the genesis on, and checks that all is one final chain with no id twice.
    pub fn extend(&mut self, schedule: &Schedule, stretches: Vec<Stretch>, violations: &mut Violations) {
        let mut parent = self.tip(schedule);
        let (known_headers, known_ids, mut checkpoint) = (self.headers.len(), self.entries(), None);
        for stretch in stretches {
            violations.merge(&stretch.violations);
            self.from_ledger += if stretch.is_copy { 0 } else { stretch.ids.len() as u64 };
            self.headers.extend(stretch.headers);
            self.ids.extend(stretch.ids);
            self.takeovers.extend(stretch.takeovers);
            checkpoint = stretch.checkpoint.or(checkpoint);
        }
        for header in &self.headers[known_headers..] {
            if !header.follows(&parent) {
                let evidence = || format!("{} does not follow {}", describe(header), describe(&parent));
                violations.add(Kind::DifferentHistory, evidence);
            }
            parent = header.header;
        }
        if self.headers.len() > known_headers && checkpoint != Some(parent) {
            let evidence = || format!("the settled log ends with {}, which has no checkpoint", describe(&parent));
            violations.add(Kind::UnsavedFragmentSettled, evidence);
        }
        self.sorted = self.ids.par_iter().enumerate().map(|(n, id)| (prefix(id), self.first + n as u64)).collect();
        self.sorted.par_sort_unstable();
        for alike in self.sorted.chunk_by(|a, b| a.0 == b.0) {
            for (_, index) in alike[1..].iter().filter(|(_, index)| *index >= known_ids) {
                let id = &self.ids[(index - self.first) as usize];
                if let Some(first) = self.index_of(id).filter(|first| first != index) {
                    violations.add(Kind::DuplicateEntry, || format!("{id} is at both {first} and {index}"));
                }
            }
        }
    }

    pub fn tip(&self, schedule: &Schedule) -> Header {
        self.headers.last().map_or(Header::genesis(schedule.chain()), |last| last.header)
    }

    /// Drops the ids of earlier slots. Their headers stay.
    pub fn forget_before(&mut self, slot: Slot) {
        let kept = self.headers.get(self.headers.partition_point(|header| header.slot < slot));
        let first = kept.map_or(self.first, |header| header.first_index.clamp(self.first, self.entries()));
        self.ids.drain(..(first - self.first) as usize);
        self.first = first;
    }

    /// How many it has, the forgotten ones included.
    pub fn entries(&self) -> u64 {
        self.first + self.ids.len() as u64
    }

    pub fn id_at(&self, index: u64) -> Option<&Hash> {
        self.ids.get(index.checked_sub(self.first)? as usize)
    }

    pub fn index_of(&self, id: &Hash) -> Option<u64> {
        let alike = self.sorted[self.sorted.partition_point(|entry| entry.0 < prefix(id))..].iter();
        let indexes = alike.take_while(|entry| entry.0 == prefix(id)).map(|entry| entry.1);
        indexes.into_iter().find(|index| self.id_at(*index) == Some(id))
    }

    /// Where a transaction settled, which is nearly always where it was promised.
    pub fn find(&self, sent: &Sent) -> Option<u64> {
        let promised = sent.saved.map(|(_, index)| index);
        promised.filter(|index| self.id_at(*index) == Some(&sent.id)).or_else(|| self.index_of(&sent.id))
    }

    pub fn at(&self, position: Position) -> Option<&SignedHeader> {
        self.headers.binary_search_by_key(&position, |header| header.position()).ok().map(|at| &self.headers[at])
    }

    /// The fragment that holds the entry at `index`.
    pub fn holding(&self, index: u64) -> Option<&SignedHeader> {
        self.headers.get(self.headers.partition_point(|header| header.end_index() <= index))
    }

    /// Whether the log has reached or passed `position`.
    pub fn reaches(&self, position: Position) -> bool {
        self.headers.last().is_some_and(|last| last.position() >= position)
    }

    /// Checks that a reader's fragments are a run of this log. They may go on beyond its end.
    pub fn compare(&self, view: &View, violations: &mut Violations) {
        let strays = |header: &&Header| {
            self.reaches(header.position()) && self.at(header.position()).is_none_or(|ours| ours.header != **header)
        };
        let skips = view.headers.windows(2).find(|pair| !pair[1].follows(&pair[0])).map(|pair| &pair[1]);
        if let Some(header) = view.headers.iter().find(strays).or(skips) {
            let evidence = || format!("{} gave {} as settled, which does not fit", view.reader, describe(header));
            violations.add(Kind::ReadersDisagree, evidence);
        }
    }
}
