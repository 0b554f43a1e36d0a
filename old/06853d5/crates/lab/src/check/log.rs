//! The settled log, reduced to headers and ids while it streams past.

use rayon::prelude::*;
use tidewater_rules::{Basis, Hash, Header, Position, Schedule, Segment, SignedHeader, Verify};

use super::{Kind, Violations};
use crate::record::Sent;

/// What remains of one [`Segment`] once it is checked.
#[derive(Debug, Default)]
pub struct Stretch {
    pub headers: Vec<SignedHeader>,
    ids: Vec<Hash>,
    /// The last fragment that a checkpoint of the segment makes final.
    checkpoint: Option<Header>,
    takeovers: u64,
    violations: Violations,
}

impl Stretch {
    /// Checks the leaders' signatures and the certificates, and if `thorough`, each opening and each entry too.
    pub fn new(segment: &Segment, schedule: &Schedule, thorough: bool) -> Stretch {
        let mut stretch = Stretch::default();
        let checkpoints = segment.certificates.iter().filter(|certificate| certificate.is_checkpoint());
        let verified = checkpoints.rev().find(|checkpoint| checkpoint.verify(schedule).is_ok());
        stretch.checkpoint = verified.map(|checkpoint| checkpoint.header.header);
        for fragment in &segment.fragments {
            let header = fragment.header();
            let verdict = || header.verify(schedule).and_then(|()| fragment.check_contents(schedule));
            if thorough && let Err(invalid) = verdict() {
                stretch.violations.add(Kind::InvalidEntry, || format!("{}: {invalid}", describe(header)));
            }
            let basis = fragment.opening().map(|opening| &opening.basis);
            stretch.takeovers += u64::from(matches!(basis, Some(Basis::Takeover { .. })));
            stretch.headers.push(*header);
            stretch.ids.extend_from_slice(fragment.entries().ids());
        }
        stretch
    }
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
    pub ids: Vec<Hash>,
    pub takeovers: u64,
    /// Each id's first bytes and its index, in order.
    sorted: Vec<(u64, u64)>,
}

fn prefix(id: &Hash) -> u64 {
    u64::from_le_bytes(*id.0.first_chunk().expect("a hash is longer"))
}

impl Log {
    /// Joins consecutive stretches from the genesis on, and checks that they are one final chain with no id twice.
    pub fn join(schedule: &Schedule, stretches: Vec<Stretch>, violations: &mut Violations) -> Log {
        let (mut log, mut checkpoint) = (Log::default(), None);
        for stretch in stretches {
            violations.merge(&stretch.violations);
            log.headers.extend(stretch.headers);
            log.ids.extend(stretch.ids);
            log.takeovers += stretch.takeovers;
            checkpoint = stretch.checkpoint.or(checkpoint);
        }
        let mut parent = Header::genesis(schedule.chain());
        for header in &log.headers {
            if !header.follows(&parent) {
                let evidence = || format!("{} does not follow {}", describe(header), describe(&parent));
                violations.add(Kind::DifferentHistory, evidence);
            }
            parent = header.header;
        }
        if !log.headers.is_empty() && checkpoint != Some(parent) {
            let evidence = || format!("the settled log ends with {}, which has no checkpoint", describe(&parent));
            violations.add(Kind::UnsavedFragmentSettled, evidence);
        }
        log.sorted = log.ids.par_iter().enumerate().map(|(index, id)| (prefix(id), index as u64)).collect();
        log.sorted.par_sort_unstable();
        for alike in log.sorted.chunk_by(|a, b| a.0 == b.0) {
            for (_, index) in &alike[1..] {
                let id = &log.ids[*index as usize];
                if let Some(first) = log.index_of(id).filter(|first| first != index) {
                    violations.add(Kind::DuplicateEntry, || format!("{id} is at both {first} and {index}"));
                }
            }
        }
        log
    }

    pub fn index_of(&self, id: &Hash) -> Option<u64> {
        let alike = self.sorted[self.sorted.partition_point(|entry| entry.0 < prefix(id))..].iter();
        let indexes = alike.take_while(|entry| entry.0 == prefix(id)).map(|entry| entry.1);
        indexes.into_iter().find(|index| self.ids[*index as usize] == *id)
    }

    /// Where a transaction settled, which is nearly always where it was promised.
    pub fn find(&self, sent: &Sent) -> Option<u64> {
        let promised = sent.saved.map(|(_, index)| index);
        promised.filter(|index| self.ids.get(*index as usize) == Some(&sent.id)).or_else(|| self.index_of(&sent.id))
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
