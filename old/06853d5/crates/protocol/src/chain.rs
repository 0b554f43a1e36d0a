//! The fragments above the last checkpoint, and which of them are the log.
//!
//! They form a tree, since a takeover or a lying leader can leave branches behind. The log is the path from the
//! checkpoint to the highest fragment that has a certificate.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use foldhash::HashMap;
use tidewater_rules::{Basis, Certificate, Fragment, FragmentId, Hash, Header, Position, Record, Slot, VoteKind};

use crate::{Event, context::Context};

/// Fragments outside the log may take this much memory; beyond it, those that are not in the journal are dropped.
const MAX_LOOSE_BYTES: usize = 384 << 20;
/// Certificates kept for fragments that have not arrived.
const MAX_WAITING_CERTIFICATES: usize = 1_024;

pub(crate) struct Link {
    pub fragment: Arc<Fragment>,
    /// Its own receipts.
    pub certificate: Option<Arc<Certificate>>,
    /// It passed a witness's checks here, or is the ancestor of a saved fragment.
    pub valid: bool,
    /// Every fragment between it and the checkpoint is present.
    connected: bool,
    stored: bool,
}

pub(crate) enum Change {
    /// The next fragment of the log has evidence of being saved.
    Saved(Arc<Fragment>, Option<Arc<Certificate>>),
    Final(Vec<Arc<Fragment>>),
}

pub(crate) struct Chain {
    pub checkpoint: Arc<Certificate>,
    /// The highest certificate whose chain is all here: the end of the log.
    pub held: Arc<Certificate>,
    /// The highest certificate heard of.
    pub best: Arc<Certificate>,
    /// When `best` last rose.
    pub progress_at: u64,
    pub changes: Vec<Change>,
    root: FragmentId,
    links: HashMap<Hash, Link>,
    /// The unconnected children of each fragment.
    orphans: HashMap<Hash, Vec<Hash>>,
    waiting: BTreeMap<(FragmentId, VoteKind), Arc<Certificate>>,
    log: VecDeque<Arc<Fragment>>,
    /// How many fragments at the start of `log` have evidence of being saved.
    covered: usize,
    /// The highest sequence number with receipts in each slot of `log`.
    receipted: BTreeMap<Slot, u32>,
    bytes: usize,
    log_bytes: usize,
}

impl Chain {
    pub fn new(checkpoint: Arc<Certificate>, now: u64) -> Chain {
        Chain {
            root: checkpoint.header.id(),
            held: checkpoint.clone(),
            best: checkpoint.clone(),
            checkpoint,
            progress_at: now,
            changes: Vec::new(),
            links: HashMap::default(),
            orphans: HashMap::default(),
            waiting: BTreeMap::new(),
            log: VecDeque::new(),
            covered: 0,
            receipted: BTreeMap::new(),
            bytes: 0,
            log_bytes: 0,
        }
    }

    pub fn root(&self) -> FragmentId {
        self.root
    }

    /// The slot that is extending the log, as far as this node has heard.
    pub fn running(&self) -> Slot {
        self.best.header.slot
    }

    /// The number of entries that have evidence of being saved.
    pub fn saved_len(&self) -> u64 {
        self.covered.checked_sub(1).map_or(&self.checkpoint.header, |last| self.log[last].header()).end_index()
    }

    /// The size of the log above the checkpoint.
    pub fn unfinal_bytes(&self) -> usize {
        self.log_bytes
    }

    pub fn link(&self, hash: &Hash) -> Option<&Link> {
        self.links.get(hash)
    }

    pub fn mark_valid(&mut self, hash: &Hash) {
        self.links.entry(*hash).and_modify(|link| link.valid = true);
    }

    /// The header of the checkpoint, or of a fragment that is connected to it.
    pub fn connected(&self, hash: &Hash) -> Option<&Header> {
        if *hash == self.root.hash {
            return Some(&self.checkpoint.header);
        }
        self.links.get(hash).filter(|link| link.connected).map(|link| &link.fragment.header().header)
    }

    /// Whether this very fragment is known to have five receipts.
    pub fn has_receipts(&self, hash: &Hash) -> bool {
        *hash == self.root.hash || self.links.get(hash).is_some_and(|link| link.certificate.is_some())
    }

    /// `tip` and its ancestors, newest first, as far as they are here and above the checkpoint.
    pub fn ancestry(&self, tip: &Hash) -> impl Iterator<Item = &Link> + use<'_> {
        std::iter::successors(self.links.get(tip), |link| self.links.get(&link.fragment.header().parent))
    }

    /// Whether `ancestor` is `tip` or lies below it. Nothing is known of fragments below the checkpoint.
    pub fn descends(&self, tip: &Hash, ancestor: &FragmentId) -> bool {
        let above = self.ancestry(tip).take_while(|link| link.fragment.id().position > ancestor.position);
        above.last().map_or(*tip, |lowest| lowest.fragment.header().parent) == ancestor.hash
    }

    /// The highest fragment that has to arrive for `tip` to be connected.
    pub fn missing(&self, tip: &Hash) -> Option<Hash> {
        let lowest = self.ancestry(tip).take_while(|link| !link.connected).last();
        Some(lowest.map_or(*tip, |link| link.fragment.header().parent)).filter(|hash| self.connected(hash).is_none())
    }

    fn place_in_log(&self, id: &FragmentId) -> Option<usize> {
        self.log.binary_search_by_key(id, |fragment| fragment.id()).ok()
    }

    pub fn in_log(&self, id: &FragmentId) -> bool {
        self.place_in_log(id).is_some()
    }

    /// The fragments of the log above `after` and above the checkpoint.
    pub fn log_after(&self, after: Position) -> impl DoubleEndedIterator<Item = &Arc<Fragment>> {
        self.log.range(self.log.partition_point(|fragment| fragment.id().position <= after)..)
    }

    /// Adds a fragment that its leader has signed. `stored` if it comes from the journal.
    pub fn insert(&mut self, ctx: &mut Context, fragment: Arc<Fragment>, stored: bool) {
        let (id, parent) = (fragment.id(), fragment.header().parent);
        if id.position <= self.root.position || self.links.contains_key(&id.hash) {
            return;
        }
        if self.bytes - self.log_bytes > MAX_LOOSE_BYTES {
            self.rebuild(|link| link.stored);
        }
        self.bytes += fragment.size();
        self.links.insert(id.hash, Link { fragment, certificate: None, valid: false, connected: false, stored });
        self.orphans.entry(parent).or_default().push(id.hash);
        for id in self.connect_children(parent) {
            for kind in [VoteKind::Receipt, VoteKind::Checkpoint] {
                if let Some(certificate) = self.waiting.remove(&(id, kind)) {
                    self.certify(ctx, certificate);
                }
            }
        }
    }

    /// Connects what waits for `parent`, if that is connected, and returns it with parents first.
    fn connect_children(&mut self, parent: Hash) -> Vec<FragmentId> {
        let (mut parents, mut connected) = (vec![parent], Vec::new());
        while let Some(parent) = parents.pop() {
            let Some(header) = self.connected(&parent).copied() else { continue };
            for child in self.orphans.remove(&parent).unwrap_or_default() {
                let link = self.links.get_mut(&child).expect("an orphan has a link");
                if link.fragment.header().follows(&header) {
                    link.connected = true;
                    connected.push(link.fragment.id());
                    parents.push(child);
                }
            }
        }
        connected
    }

    /// Keeps the fragments that pass `keep`, and works out again which are connected.
    fn rebuild(&mut self, keep: impl Fn(&Link) -> bool) {
        self.links.retain(|_, link| keep(link));
        self.orphans.clear();
        self.bytes = 0;
        for (hash, link) in &mut self.links {
            link.connected = false;
            self.bytes += link.fragment.size();
            self.orphans.entry(link.fragment.header().parent).or_default().push(*hash);
        }
        self.orphans.values_mut().for_each(|children| children.sort_unstable());
        self.connect_children(self.root.hash);
    }

    /// Puts a connected fragment and its ancestors in the journal.
    pub fn store(&mut self, ctx: &mut Context, tip: &Hash) {
        let unstored: Vec<_> = self.ancestry(tip).take_while(|link| !link.stored).map(|l| l.fragment.clone()).collect();
        for fragment in unstored.into_iter().rev() {
            self.links.entry(fragment.id().hash).and_modify(|link| link.stored = true);
            ctx.store(Record::Fragment(fragment));
        }
    }

    /// Takes in a verified certificate.
    pub fn certify(&mut self, ctx: &mut Context, certificate: Arc<Certificate>) {
        let id = certificate.header.id();
        if id.position > self.best.position() {
            (self.best, self.progress_at) = (certificate.clone(), ctx.now);
        }
        if id.position <= self.root.position {
            return;
        }
        let Some(link) = self.links.get_mut(&id.hash).filter(|link| link.connected) else {
            self.waiting.insert((id, certificate.kind), certificate);
            if self.waiting.len() > MAX_WAITING_CERTIFICATES {
                self.waiting.pop_last();
            }
            return;
        };
        if !certificate.is_checkpoint() && link.certificate.replace(certificate.clone()).is_some() {
            return;
        }
        if id.position > self.held.position() {
            self.move_log(ctx, &id.hash);
            self.held = certificate.clone();
        }
        match (self.place_in_log(&id), certificate.kind) {
            (None, VoteKind::Receipt) => {}
            (None, VoteKind::Checkpoint) => ctx.event(Event::Diverged { position: id.position }),
            (Some(_), VoteKind::Receipt) => {
                ctx.store(Record::Certificate(certificate));
                let highest = self.receipted.entry(id.position.slot).or_default();
                *highest = id.position.sequence.max(*highest);
                self.cover(0);
            }
            (Some(place), VoteKind::Checkpoint) => {
                ctx.store(Record::Certificate(certificate.clone()));
                self.finalize(place + 1, certificate);
            }
        }
    }

    /// Makes the log end at a connected fragment.
    fn move_log(&mut self, ctx: &mut Context, tip: &Hash) {
        self.store(ctx, tip);
        let fragments = self.ancestry(tip).map(|link| link.fragment.clone());
        let added: Vec<_> = fragments.take_while(|fragment| !self.in_log(&fragment.id())).collect();
        let fork = added.last().expect("the tip is above the log").header().parent;
        while let Some(dropped) = self.log.pop_back_if(|last| last.id().hash != fork) {
            self.log_bytes -= dropped.size();
            self.receipted.remove(&dropped.header().slot);
            if self.log.back().is_none_or(|last| last.id().hash == fork) {
                self.covered = self.covered.min(self.log.len());
                ctx.event(Event::Rewound { index: dropped.header().first_index });
            }
        }
        for fragment in added.into_iter().rev() {
            self.announce_handoff(ctx, &fragment);
            self.mark_valid(&fragment.id().hash);
            self.log_bytes += fragment.size();
            self.log.push_back(fragment);
        }
    }

    fn announce_handoff(&self, ctx: &mut Context, fragment: &Fragment) {
        let slot = fragment.header().slot;
        let (Some(opening), Some(leader)) = (fragment.opening(), ctx.leader(slot)) else { return };
        let previous = self.log.back().map_or(self.root, |last| last.id()).position.slot;
        let floor = match &opening.basis {
            Basis::Closing(_) => None,
            Basis::Takeover { floor, seals } => {
                seals.iter().map(|s| s.floor.position()).chain([floor.position()]).max()
            }
        };
        let adopted = floor.map_or(0, |floor| self.log_after(floor).count() as u32);
        ctx.event(Event::Handoff { slot, leader, takeover: floor.is_some(), skipped: slot - previous - 1, adopted });
    }

    /// Extends the saved part of the log over the first `at_least` fragments, and on as far as receipts reach.
    fn cover(&mut self, at_least: usize) {
        while let Some(next) = self.log.get(self.covered) {
            let header = next.header();
            if self.covered >= at_least && self.receipted.get(&header.slot).is_none_or(|top| *top < header.sequence) {
                break;
            }
            self.changes.push(Change::Saved(next.clone(), self.links[&next.id().hash].certificate.clone()));
            self.covered += 1;
        }
    }

    fn finalize(&mut self, count: usize, checkpoint: Arc<Certificate>) {
        self.cover(count);
        let fragments: Vec<_> = self.log.drain(..count).collect();
        self.covered -= count;
        self.log_bytes -= fragments.iter().map(|fragment| fragment.size()).sum::<usize>();
        (self.root, self.checkpoint) = (checkpoint.header.id(), checkpoint);
        let root = self.root.position;
        self.rebuild(|link| link.fragment.id().position > root);
        self.waiting.retain(|(id, _), _| id.position > root);
        self.receipted.retain(|slot, _| *slot >= root.slot);
        self.changes.push(Change::Final(fragments));
    }
}
