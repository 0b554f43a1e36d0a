//! The recent fragments by position: the end of the log, and what has come above it.
//!
//! A fragment above the log has its leader's signature, but may never be saved. So whatever the protocol puts in the log
//! replaces it.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_rules::{Certificate, Fragment, Hash, Header, Position, Record, Segment, Slot};

use super::wire::{CHUNK_FRAGMENTS, Range, Stripes, stripe_at};
use crate::bundle::STRIPES;

pub(super) const END: Position = Position { slot: Slot::MAX, sequence: u32::MAX };
/// A fragment counts as at least this much, so that a bound on bytes also bounds the number.
pub(super) const LEAST_WEIGHT: usize = 2 << 10;
/// A chunk takes no further fragment beyond this size.
const CHUNK_BYTES: usize = 256 << 10;
/// So much of the final log stays, which is more than a follower's windows. Children that are level thus need no disk.
const KEPT_FINAL_BYTES: usize = 8 << 20;
/// A follower takes in this much beyond its log, since an adopted tail has no certificates. Then it waits for its protocol.
const MAX_LEAD_BYTES: usize = 16 << 20;
/// Above the log it keeps that lead, and those of its stripes with their windows. Beyond this the highest fragments go.
pub(super) const MAX_ABOVE_BYTES: usize = 40 << 20;

pub(super) fn next(position: Position) -> Position {
    Position { sequence: position.sequence.saturating_add(1), ..position }
}

pub(super) fn weight(fragment: &Fragment) -> usize {
    fragment.size().max(LEAST_WEIGHT)
}

struct Entry {
    fragment: Arc<Fragment>,
    receipts: Option<Arc<Certificate>>,
    checkpoint: Option<Arc<Certificate>>,
    /// When it came, and whether it was old then.
    came_at: u64,
    was_old: bool,
    is_in_log: bool,
}

/// Fragments with their certificates, from which chunks are cut.
#[derive(Default)]
pub(super) struct Shelf(BTreeMap<Position, Entry>);

impl Shelf {
    /// For a page from the disk.
    pub fn of(page: Segment) -> Shelf {
        let mut shelf = Shelf::default();
        page.fragments.into_iter().for_each(|fragment| _ = shelf.put(fragment, 0, true, true));
        page.certificates.iter().for_each(|certificate| _ = shelf.attach(certificate));
        shelf
    }

    fn put(&mut self, fragment: Arc<Fragment>, came_at: u64, was_old: bool, is_in_log: bool) -> Option<Entry> {
        let position = fragment.id().position;
        self.0.insert(position, Entry { fragment, receipts: None, checkpoint: None, came_at, was_old, is_in_log })
    }

    /// Returns whether its fragment is here and lacked it.
    fn attach(&mut self, certificate: &Arc<Certificate>) -> bool {
        let entry = self.0.get_mut(&certificate.position());
        let Some(entry) = entry.filter(|entry| entry.fragment.header().header == certificate.header.header) else {
            return false;
        };
        let place = if certificate.is_checkpoint() { &mut entry.checkpoint } else { &mut entry.receipts };
        place.replace(certificate.clone()).is_none()
    }

    /// The first run of consecutive fragments in `range`, and whether its last came before `old_before` or was old already.
    pub fn chunk(&self, range: Range, old_before: u64) -> Option<(Segment, bool)> {
        let entries = self.0.range(range.from..range.before.max(range.from));
        let entries = entries.skip_while(|(at, _)| !range.stripes.carry(**at));
        let (mut chunk, mut bytes, mut is_old) = (Segment::default(), 0, None);
        for (_, entry) in entries.take_while(|(at, _)| range.stripes.carry(**at)) {
            let header = entry.fragment.header();
            bytes += weight(&entry.fragment);
            if chunk.fragments.last().is_some_and(|last| bytes > CHUNK_BYTES || !header.follows(last.header())) {
                break;
            }
            chunk.fragments.push(entry.fragment.clone());
            is_old = Some(entry.was_old || entry.came_at < old_before);
            if let Some(receipts) = &entry.receipts {
                // Receipts cover the earlier fragments of their slot. Every 32nd stays, to keep clients' evidence short.
                chunk.certificates.pop_if(|last| {
                    !last.is_checkpoint() && last.header.slot == header.slot && last.header.sequence % 32 != 31
                });
                chunk.certificates.push(receipts.clone());
            }
            chunk.certificates.extend(entry.checkpoint.clone());
        }
        Some((chunk, is_old?))
    }
}

/// What is missing of a stripe first, and since when a later fragment has been here.
#[derive(Clone, Copy)]
pub(super) struct Gap {
    pub range: Range,
    pub since: u64,
}

pub(super) type Gaps = [Option<Gap>; STRIPES as usize];

pub(super) struct Cache {
    pub shelf: Shelf,
    /// Up to here the log is only on the disk.
    pub floor: Position,
    /// The end of the log, and of the fragments that lead on from it without a gap.
    pub end: Header,
    pub taken: Header,
    /// When either last moved.
    pub moved_at: u64,
    /// The log's last checkpoint, and the highest certificate that has come.
    pub checkpoint: Arc<Certificate>,
    pub newest: Arc<Certificate>,
    /// The end of what a gateway passes on. It leaves an idle leader's empty fragments until they fill a chunk.
    pub ripe: Header,
    /// The fragments, and the certificates of older ones, that have come since the sender last looked.
    pub new_fragments: Vec<Position>,
    pub new_certificates: Vec<Arc<Certificate>>,
    /// The journal's fragments above the checkpoint, on any branch.
    stored: BTreeMap<Hash, Arc<Fragment>>,
    /// The weight of the fragments above the log, and of those among them that are taken.
    above: usize,
    lead: usize,
}

/// An idle stream is passed on at least this often, since a follower is unready after a second without news.
const RIPE_MS: u64 = 400;

impl Cache {
    pub fn new(checkpoint: Arc<Certificate>, now: u64) -> Cache {
        let end = checkpoint.header.header;
        Cache {
            shelf: Shelf::default(),
            floor: end.position(),
            end,
            taken: end,
            ripe: end,
            moved_at: now,
            newest: checkpoint.clone(),
            checkpoint,
            new_fragments: Vec::new(),
            new_certificates: Vec::new(),
            stored: BTreeMap::new(),
            above: 0,
            lead: 0,
        }
    }

    /// Whether the protocol or the disk has yet to take in so much that no more should be asked for.
    pub fn is_full(&self) -> bool {
        self.lead >= MAX_LEAD_BYTES
    }

    /// Whether the last two fragments that are taken have entries, so that the next should soon follow.
    pub fn is_busy(&self) -> bool {
        let last = self.shelf.0.range(..=self.taken.position()).rev().take(2);
        last.filter(|(_, entry)| entry.fragment.header().count > 0).count() == 2
    }

    /// Takes in a verified chunk, and gives the stripes in which it has brought something, with the weight of that.
    pub fn add(&mut self, now: u64, chunk: &Segment, is_old: bool) -> (Stripes, usize) {
        chunk.certificates.iter().for_each(|certificate| self.note(certificate));
        let (mut stripes, mut gained, known) = (Stripes::default(), 0, self.new_fragments.len());
        for fragment in &chunk.fragments {
            let at = fragment.id().position;
            // A leader can sign any number of fragments for a slot that never runs.
            if at > self.end.position() && at.slot <= self.newest.header.slot && !self.shelf.0.contains_key(&at) {
                self.shelf.put(fragment.clone(), now, is_old, false);
                gained += weight(fragment);
                self.new_fragments.push(at);
                stripes = stripes.with(stripe_at(at));
            }
        }
        self.above += gained;
        chunk.certificates.iter().for_each(|certificate| self.attach(certificate, known));
        self.walk(now);
        while self.above > MAX_ABOVE_BYTES
            && let Some((_, highest)) = self.shelf.0.pop_last()
        {
            self.above -= weight(&highest.fragment);
        }
        (stripes, gained)
    }

    fn note(&mut self, certificate: &Arc<Certificate>) {
        if certificate.position() > self.newest.position() {
            self.newest = certificate.clone();
        }
    }

    /// The new fragments from the `known` one on have come with the certificate, and will take it along.
    fn attach(&mut self, certificate: &Arc<Certificate>, known: usize) {
        let is_of_use = certificate.is_checkpoint() || certificate.position() > self.end.position();
        if self.shelf.attach(certificate) && is_of_use && !self.new_fragments[known..].contains(&certificate.position())
        {
            self.new_certificates.push(certificate.clone());
        }
    }

    /// Takes in what the protocol has given its journal, and says by how many bytes the log has grown, if it has.
    pub fn store(&mut self, now: u64, record: Record) -> Option<usize> {
        // The protocol stores a certificate only for a fragment of its log.
        let certificate = match record {
            Record::Certificate(certificate) => certificate,
            Record::Fragment(fragment) => return self.stored.insert(fragment.id().hash, fragment).and(None),
            Record::Witnessed(_) | Record::Votes(_) => return None,
        };
        let (known, grows) = (self.new_fragments.len(), certificate.position() > self.end.position());
        self.note(&certificate);
        let fork = grows.then(|| self.shelve_log(now, &certificate.header.hash()));
        self.attach(&certificate, known);
        let bytes = fork.map(|fork| self.move_end(now, fork, certificate.header.header));
        if certificate.is_checkpoint() && certificate.position() > self.checkpoint.position() {
            self.checkpoint = certificate;
            self.prune();
        }
        bytes
    }

    /// Puts `tip` and its ancestors in the log, and gives the position below them. Other branches go.
    fn shelve_log(&mut self, now: u64, tip: &Hash) -> Position {
        let (mut path, mut fork) = (Vec::new(), self.checkpoint.position());
        for fragment in std::iter::successors(self.stored.get(tip), |child| self.stored.get(&child.header().parent)) {
            let id = fragment.id();
            if self.shelf.0.get(&id.position).is_some_and(|entry| entry.is_in_log && entry.fragment.id() == id) {
                fork = id.position;
                break;
            }
            path.push(fragment.clone());
        }
        let Some(top) = path.first().map(|tip| tip.id().position) else { return fork };
        let is_rival = |at: &Position, entry: &mut Entry| {
            let place = path.binary_search_by(|fragment| at.cmp(&fragment.id().position));
            entry.is_in_log = place.is_ok_and(|place| path[place].id() == entry.fragment.id());
            !entry.is_in_log
        };
        self.shelf.0.extract_if(next(fork)..=top, is_rival).for_each(drop);
        for fragment in path.into_iter().rev() {
            let at = fragment.id().position;
            if !self.shelf.0.contains_key(&at) {
                self.shelf.put(fragment, now, false, true);
                self.new_fragments.push(at);
            }
        }
        fork
    }

    /// Returns the size of what the log has gained.
    fn move_end(&mut self, now: u64, fork: Position, end: Header) -> usize {
        let ripens = |header: &Header| {
            header.count > 0
                || header.sequence % CHUNK_FRAGMENTS == CHUNK_FRAGMENTS - 1
                || header.slot != self.ripe.slot
                || header.time_ms >= self.ripe.time_ms.saturating_add(RIPE_MS)
        };
        let mut added = self.shelf.0.range(next(fork)..).take_while(|(at, _)| **at <= end.position());
        let bytes = added.clone().map(|(_, entry)| entry.fragment.size()).sum();
        if end.closing || added.any(|(_, entry)| ripens(entry.fragment.header())) {
            self.ripe = end;
        }
        (self.end, self.moved_at) = (end, now);
        self.above = self.shelf.0.range(next(end.position())..).map(|(_, entry)| weight(&entry.fragment)).sum();
        // What was taken may have been on another branch, so it is worked out again.
        (self.taken, self.lead) = (end, 0);
        self.walk(now);
        bytes
    }

    /// Moves `taken` as far as the fragments are linked.
    fn walk(&mut self, now: u64) {
        let mut hash = self.taken.hash();
        for (_, entry) in self.shelf.0.range(next(self.taken.position())..) {
            if self.lead >= MAX_LEAD_BYTES || entry.fragment.header().parent != hash {
                break;
            }
            (self.taken, hash) = (entry.fragment.header().header, entry.fragment.id().hash);
            (self.lead, self.moved_at) = (self.lead + weight(&entry.fragment), now);
        }
    }

    fn prune(&mut self) {
        let (checkpoint, mut kept) = (self.checkpoint.position(), 0);
        self.stored.retain(|_, fragment| fragment.id().position > checkpoint);
        let last_to_go = self.shelf.0.range(..=checkpoint).rev().find(|(_, entry)| {
            kept += weight(&entry.fragment);
            kept > KEPT_FINAL_BYTES
        });
        if let Some((floor, _)) = last_to_go {
            self.floor = *floor;
            self.shelf.0 = self.shelf.0.split_off(&next(self.floor));
        }
    }

    /// The position and the weight of each fragment that is here.
    pub fn weights(&self, range: Range) -> impl Iterator<Item = (Position, usize)> {
        let entries = self.shelf.0.range(range.from..range.before.max(range.from));
        entries.filter(move |(at, _)| range.stripes.carry(**at)).map(|(at, entry)| (*at, weight(&entry.fragment)))
    }

    /// By stripe. Where a slot ends is known only from the next, so a gap between slots may name stripes that lack nothing.
    pub fn gaps(&self) -> Gaps {
        let (mut gaps, mut since) = ([None::<Gap>; STRIPES as usize], u64::MAX);
        let Some((top, _)) = self.shelf.0.last_key_value() else { return gaps };
        // Going down, the lowest fragment of each stripe so far.
        let mut lowest = [*top; STRIPES as usize];
        let mut above = self.shelf.0.range(next(self.taken.position())..).rev().peekable();
        while let Some((at, entry)) = above.next() {
            since = since.min(entry.came_at);
            lowest[usize::from(stripe_at(*at))] = *at;
            let below = above.peek().map(|(_, below)| &below.fragment);
            if below.map_or_else(|| self.taken.hash(), |below| below.id().hash) == entry.fragment.header().parent {
                continue;
            }
            let below = below.map_or(&self.taken, |below| &below.header().header);
            for stripe in stripes_between(below, *at).iter() {
                let (from, before) = (next(below.position()), lowest[usize::from(stripe)]);
                gaps[usize::from(stripe)] =
                    Some(Gap { range: Range { stripes: Stripes::only(stripe), from, before }, since });
            }
        }
        gaps
    }
}

/// The stripes in which the next few fragments between two others can be.
fn stripes_between(below: &Header, above: Position) -> Stripes {
    let run = |first: Position| {
        let sequences = (first.sequence..u32::MAX).take((CHUNK_FRAGMENTS * u32::from(STRIPES)) as usize);
        sequences.map(move |sequence| Position { sequence, ..first }).take_while(move |at| *at < above)
    };
    let rest_of_slot = run(next(below.position())).take(match () {
        () if below.closing => 0,
        () if below.slot < above.slot => 1,
        () => usize::MAX,
    });
    let later_slots = (below.slot.0..above.slot.0).take(STRIPES.into()).map(|slot| Slot(slot + 1));
    let openings = later_slots.map(|slot| Position { slot, sequence: 0 }).filter(|at| *at < above);
    let start_of_slot = run(Position { sequence: 0, ..above }).filter(|_| below.slot < above.slot);
    rest_of_slot.chain(openings).chain(start_of_slot).map(stripe_at).fold(Stripes::default(), Stripes::with)
}
