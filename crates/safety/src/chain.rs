//! The fragments above the last checkpoint, and which of them are the log.
//!
//! They form a tree, since a takeover or a lying leader can leave branches behind. The log is the path from the
//! checkpoint to the highest fragment that has a certificate.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use foldhash::HashMap;
use tidewater_rules::{
    ArmVote, Basis, Bench, Certificate, Fragment, FragmentId, Hash, Header, Position, Record, Slot, VoteKind,
    fork_choice::{Step, next_saved, supersedes},
};
use tidewater_time::Moment;

use crate::{Core, Effect};

/// Fragments that are not in the journal may take this much memory; beyond it, the slot with the most loses them.
const MAX_LOOSE_BYTES: usize = 384 << 20;
/// Or be this many. Each checkpoint goes through them all, and a leader can sign any number for a slot to come.
pub const MAX_LOOSE_FRAGMENTS: usize = 32_768;
/// A follower that cannot close a gap drops what lies above it at this size already.
const MAX_AHEAD_BYTES: usize = 128 << 20;
/// No fragment but an empty opening or closing is signed or witnessed this far past the last checkpoint. A final promise has the
/// headers up to its checkpoint, and a claim for it has to fit a request.
pub const MAX_UNFINAL_FRAGMENTS: usize = 16_384;
/// Certificates kept for fragments that have not arrived.
const MAX_WAITING_CERTIFICATES: usize = 1_024;
/// Slots whose arming votes are kept after the final log has passed their openings over.
const MAX_DROPPED_SLOTS: usize = 64;

pub struct Link {
    pub fragment: Arc<Fragment>,
    /// Its own receipts.
    pub certificate: Option<Arc<Certificate>>,
    /// It passed a witness's checks here, or is the ancestor of a saved fragment.
    pub valid: bool,
    /// Every fragment between it and the checkpoint is present.
    connected: bool,
    stored: bool,
}

pub enum Change {
    /// The next fragments of the log are saved, by this certificate on the last of them.
    Saved(Vec<Arc<Fragment>>, Arc<Certificate>),
    /// These are final, and those on other branches have lost. Both are in order of position.
    Final(Vec<Arc<Fragment>>, Vec<Loser>),
}

/// A fragment that can no longer become final, with its own receipts.
pub struct Loser {
    pub fragment: Arc<Fragment>,
    pub certificate: Option<Arc<Certificate>>,
}

/// Finds a fragment in a chain of them. Within the last slot its number says where to look.
pub(crate) fn place_in(chain: &VecDeque<Arc<Fragment>>, id: &FragmentId) -> Option<usize> {
    let last = chain.back()?.id().position;
    if id.position.slot < last.slot {
        return chain.binary_search_by_key(id, |fragment| fragment.id()).ok();
    }
    let place = (chain.len() - 1).checked_sub(last.sequence.checked_sub(id.position.sequence)? as usize)?;
    (chain[place].id() == *id).then_some(place)
}

pub struct Chain {
    pub(crate) checkpoint: Arc<Certificate>,
    pub(crate) held: Arc<Certificate>,
    pub(crate) held_id: FragmentId,
    pub(crate) best: Arc<Certificate>,
    /// When `best` last rose.
    pub progress_at: Moment,
    /// When the checkpoint last rose.
    pub final_at: Moment,
    /// Whom the last opening that the log has taken in this run benches.
    pub(crate) benched: Option<(Slot, Bench)>,
    pub changes: Vec<Change>,
    root: FragmentId,
    links: HashMap<Hash, Link>,
    /// The unconnected children of each fragment.
    orphans: HashMap<Hash, Vec<Hash>>,
    waiting: BTreeMap<(FragmentId, VoteKind), Arc<Certificate>>,
    log: VecDeque<Arc<Fragment>>,
    /// How many fragments at the start of `log` have evidence of being saved.
    covered: usize,
    /// A saved promise may have been lost there, and a proof against a seal that denied its vote needs the vote.
    dropped_arms: BTreeMap<Slot, Vec<ArmVote>>,
    /// The number and the size of the fragments that are not in the journal.
    loose_fragments: usize,
    loose_bytes: usize,
    log_bytes: usize,
}

impl Chain {
    pub fn new(checkpoint: Arc<Certificate>, now: Moment) -> Chain {
        Chain {
            root: checkpoint.header.id(),
            held: checkpoint.clone(),
            held_id: checkpoint.header.id(),
            best: checkpoint.clone(),
            checkpoint,
            progress_at: now,
            final_at: now,
            benched: None,
            changes: Vec::new(),
            links: HashMap::default(),
            orphans: HashMap::default(),
            waiting: BTreeMap::new(),
            log: VecDeque::new(),
            covered: 0,
            dropped_arms: BTreeMap::new(),
            loose_fragments: 0,
            loose_bytes: 0,
            log_bytes: 0,
        }
    }

    pub fn root(&self) -> FragmentId {
        self.root
    }

    pub fn checkpoint(&self) -> &Arc<Certificate> {
        &self.checkpoint
    }

    /// The highest certificate whose chain is all here: the end of the log.
    pub fn held(&self) -> &Arc<Certificate> {
        &self.held
    }

    pub fn held_id(&self) -> FragmentId {
        self.held_id
    }

    /// The highest certificate heard of.
    pub fn best(&self) -> &Arc<Certificate> {
        &self.best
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

    /// Whether a fragment that lies `unsaved` beyond the end of the log is within [`MAX_UNFINAL_FRAGMENTS`].
    pub fn has_room_for(&self, unsaved: usize) -> bool {
        self.log.len() + unsaved <= MAX_UNFINAL_FRAGMENTS
    }

    pub fn link(&self, hash: &Hash) -> Option<&Link> {
        self.links.get(hash)
    }

    pub(crate) fn mark_valid(&mut self, hash: &Hash) {
        self.links.entry(*hash).and_modify(|link| link.valid = true);
    }

    /// The header of the checkpoint, or of a fragment that is connected to it.
    pub fn connected(&self, hash: &Hash) -> Option<&Header> {
        if *hash == self.root.hash {
            return Some(&self.checkpoint.header);
        }
        self.links.get(hash).filter(|link| link.connected).map(|link| &link.fragment.header().header)
    }

    /// Whether this very fragment is known to have its receipts.
    pub fn has_receipts(&self, hash: &Hash) -> bool {
        *hash == self.root.hash || self.links.get(hash).is_some_and(|link| link.certificate.is_some())
    }

    /// `tip` and its ancestors, newest first, as far as they are here and above the checkpoint.
    pub fn ancestry(&self, tip: &Hash) -> impl Iterator<Item = &Link> + use<'_> {
        std::iter::successors(self.links.get(tip), |link| self.links.get(&link.fragment.header().parent))
    }

    /// The fragments from `tip` down to the checkpoint.
    pub fn tail(&self, tip: &Hash) -> impl Iterator<Item = Arc<Fragment>> + use<'_> {
        self.ancestry(tip).map(|link| link.fragment.clone())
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

    /// The fragment at the top of the first gap above the end of the log.
    pub fn lowest_gap(&self) -> Option<Hash> {
        let open = self.orphans.iter().filter(|(parent, _)| !self.links.contains_key(parent));
        let children = open.flat_map(|(_, children)| children).map(|child| &self.links[child].fragment);
        let tops = children.map(|child| (child.id().position, child.header().parent));
        tops.filter(|(above, _)| *above > self.held_id.position).min().map(|(_, top)| top)
    }

    fn place_in_log(&self, id: &FragmentId) -> Option<usize> {
        place_in(&self.log, id)
    }

    pub fn in_log(&self, id: &FragmentId) -> bool {
        self.place_in_log(id).is_some()
    }

    /// Whether a fragment is in the log with its own receipts, as a checkpoint's must be.
    pub fn is_saved_in_log(&self, id: &FragmentId) -> bool {
        self.in_log(id) && self.has_receipts(&id.hash)
    }

    /// The fragments of the log above `after` and above the checkpoint.
    pub fn log_after(&self, after: Position) -> impl DoubleEndedIterator<Item = &Arc<Fragment>> {
        self.log.range(self.log.partition_point(|fragment| fragment.id().position <= after)..)
    }

    /// The fragment of the log that has the entry at `index`, unless that is final.
    pub fn unfinal_holder(&self, index: u64) -> Option<FragmentId> {
        let holder = self.log.get(self.log.partition_point(|fragment| fragment.header().end_index() <= index))?;
        (holder.header().first_index <= index).then(|| holder.id())
    }

    /// Adds a fragment that its leader has signed. `stored` if it comes from the journal.
    pub fn insert(&mut self, core: &mut Core, fragment: Arc<Fragment>, stored: bool) {
        let (id, parent) = (fragment.id(), fragment.header().parent);
        if id.position <= self.root.position || self.links.contains_key(&id.hash) {
            return;
        }
        if self.loose_bytes > MAX_LOOSE_BYTES || self.loose_fragments >= MAX_LOOSE_FRAGMENTS {
            let spoilt = self.slot_with_most_loose_fragments();
            self.rebuild(|link| link.stored || Some(link.fragment.header().slot) != spoilt);
        } else if core.me.is_none() && self.loose_bytes > MAX_AHEAD_BYTES && self.connected(&parent).is_none() {
            self.rebuild(|link| link.stored || link.connected);
        }
        if !stored {
            self.loose_fragments += 1;
            self.loose_bytes += fragment.size();
        }
        self.links.insert(id.hash, Link { fragment, certificate: None, valid: false, connected: false, stored });
        self.orphans.entry(parent).or_default().push(id.hash);
        for id in self.connect_children(parent) {
            for kind in [VoteKind::Receipt, VoteKind::Checkpoint] {
                if let Some(certificate) = self.waiting.remove(&(id, kind)) {
                    self.certify(core, certificate);
                }
            }
        }
    }

    /// Adds a fragment that a ledger block settles. It goes to the journal at once, so that no limit drops it, however far
    /// off its checkpoint is.
    pub fn insert_settled(&mut self, core: &mut Core, fragment: Arc<Fragment>) {
        let hash = fragment.id().hash;
        self.insert(core, fragment, false);
        if self.connected(&hash).is_some() {
            self.store(core, &hash);
        }
    }

    /// By their share of either limit.
    fn slot_with_most_loose_fragments(&self) -> Option<Slot> {
        let mut weights = BTreeMap::<Slot, usize>::new();
        for Link { fragment, .. } in self.links.values().filter(|link| !link.stored) {
            *weights.entry(fragment.header().slot).or_default() +=
                fragment.size().max(MAX_LOOSE_BYTES / MAX_LOOSE_FRAGMENTS);
        }
        weights.into_iter().max_by_key(|(_, weight)| *weight).map(|(slot, _)| slot)
    }

    /// Connects what waits for `parent`, if that is connected, and returns it with parents first.
    fn connect_children(&mut self, parent: Hash) -> Vec<FragmentId> {
        let (mut parents, mut connected) = (vec![parent], Vec::new());
        while let Some(parent) = parents.pop() {
            let Some(header) = self.connected(&parent).copied() else { continue };
            for child in self.orphans.remove(&parent).unwrap_or_default() {
                let link = self.links.get_mut(&child).expect("an orphan has a link");
                if link.fragment.follows(&header) {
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
        (self.loose_fragments, self.loose_bytes) = (0, 0);
        for (hash, link) in &mut self.links {
            link.connected = false;
            if !link.stored {
                self.loose_fragments += 1;
                self.loose_bytes += link.fragment.size();
            }
            self.orphans.entry(link.fragment.header().parent).or_default().push(*hash);
        }
        self.orphans.values_mut().for_each(|children| children.sort_unstable());
        self.connect_children(self.root.hash);
    }

    /// Puts a connected fragment and its ancestors in the journal.
    pub(crate) fn store(&mut self, core: &mut Core, tip: &Hash) {
        let unstored: Vec<_> = self.ancestry(tip).take_while(|link| !link.stored).map(|l| l.fragment.clone()).collect();
        for fragment in unstored.into_iter().rev() {
            self.links.entry(fragment.id().hash).and_modify(|link| link.stored = true);
            self.loose_fragments -= 1;
            self.loose_bytes -= fragment.size();
            core.store(Record::Fragment(fragment));
        }
    }

    /// Takes in a verified certificate.
    pub fn certify(&mut self, core: &mut Core, certificate: Arc<Certificate>) {
        core.check_disk(&certificate);
        let id = certificate.header.id();
        if core.board.drops(id.position) {
            return;
        }
        if id.position > self.best.position() {
            (self.best, self.progress_at) = (certificate.clone(), core.now);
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
        if supersedes(id.position, self.held.position()) {
            self.move_log(core, &id.hash);
            (self.held, self.held_id) = (certificate.clone(), id);
        }
        match (self.place_in_log(&id), certificate.kind) {
            (None, VoteKind::Receipt) => {}
            (None, VoteKind::Checkpoint) => core.tell(Effect::Diverged { position: id.position }),
            (Some(_), VoteKind::Receipt) => {
                core.store(Record::Certificate(certificate));
                self.cover();
            }
            (Some(place), VoteKind::Checkpoint) => {
                core.store(Record::Certificate(certificate.clone()));
                self.finalize(place + 1, certificate);
                self.final_at = core.now;
            }
        }
        self.assert_levels();
    }

    /// Stops waiting for the fragments of certificates that a sign-off has dropped. The log stays as it is.
    pub fn forget_certificates(&mut self, is_dropped: impl Fn(Position) -> bool) {
        self.waiting.retain(|(id, _), _| !is_dropped(id.position));
        if is_dropped(self.best.position()) {
            self.best = self.held.clone();
        }
    }

    /// No certificate can break these, however many gateways lie. A node with a bug here would give false answers.
    fn assert_levels(&self) {
        let end = self.log.back().map_or(self.root, |last| last.id());
        assert_eq!(end, self.held_id, "the log ends at its highest certificate");
        assert!(self.root.position <= end.position, "the log begins at the checkpoint");
        assert!(end.position <= self.best.position(), "what is held has been heard of");
        assert!(self.covered <= self.log.len(), "only the log is saved");
    }

    /// Makes the log end at a connected fragment.
    fn move_log(&mut self, core: &mut Core, tip: &Hash) {
        self.store(core, tip);
        let fragments = self.ancestry(tip).map(|link| link.fragment.clone());
        let added: Vec<_> = fragments.take_while(|fragment| !self.in_log(&fragment.id())).collect();
        let fork = added.last().expect("the tip is above the log").header().parent;
        while let Some(dropped) = self.log.pop_back_if(|last| last.id().hash != fork) {
            self.log_bytes -= dropped.size();

            if self.log.back().is_none_or(|last| last.id().hash == fork) {
                self.covered = self.covered.min(self.log.len());
                core.tell(Effect::Rewound { index: dropped.header().first_index });
            }
        }
        for fragment in added.into_iter().rev() {
            self.announce_handoff(core, &fragment);
            self.mark_valid(&fragment.id().hash);
            self.log_bytes += fragment.size();
            self.log.push_back(fragment);
        }
    }

    fn announce_handoff(&mut self, core: &mut Core, fragment: &Fragment) {
        let slot = fragment.header().slot;
        let (Some(opening), Some(leader)) = (fragment.opening(), core.leader(slot)) else { return };
        self.benched = opening.bench(slot, &core.schedule).ok().flatten().map(|bench| (slot, bench));
        let previous = self.log.back().map_or(self.root, |last| last.id()).position.slot;
        let floor = match &opening.basis {
            Basis::Closing(_) => None,
            Basis::Takeover { floor, seals } => {
                seals.iter().map(|s| s.floor.position()).chain([floor.position()]).max()
            }
        };
        let adopted = floor.map_or(0, |floor| self.log_after(floor).count() as u32);
        core.tell(Effect::Handoff { slot, leader, takeover: floor.is_some(), skipped: slot - previous - 1, adopted });
    }

    /// Extends the saved part of the log as far as receipts reach.
    fn cover(&mut self) {
        loop {
            let unsaved = self.log.range(self.covered..).map(|fragment| Step {
                slot: fragment.header().slot,
                has_receipts: self.has_receipts(&fragment.id().hash),
            });
            let Some(count) = next_saved(unsaved) else { return };
            let end = self.covered + count;
            let receipts = self.links[&self.log[end - 1].id().hash].certificate.clone();
            self.cover_up_to(end, receipts.expect("the last fragment to be saved has receipts"));
        }
    }

    fn cover_up_to(&mut self, end: usize, certificate: Arc<Certificate>) {
        if end > self.covered {
            self.changes.push(Change::Saved(self.log.range(self.covered..end).cloned().collect(), certificate));
            self.covered = end;
        }
    }

    fn finalize(&mut self, count: usize, checkpoint: Arc<Certificate>) {
        self.cover_up_to(count, checkpoint.clone());
        self.cover();
        let beside_log = self.links.values().filter(|link| link.connected && !self.in_log(&link.fragment.id()));
        let loser = |link: &Link| Loser { fragment: link.fragment.clone(), certificate: link.certificate.clone() };
        let mut losers = Vec::from_iter(beside_log.map(loser));
        let fragments: Vec<_> = self.log.drain(..count).collect();
        self.covered -= count;
        self.log_bytes -= fragments.iter().map(|fragment| fragment.size()).sum::<usize>();
        (self.root, self.checkpoint) = (checkpoint.header.id(), checkpoint);
        let root = self.root.position;
        self.keep_dropped_arms(&fragments);
        self.rebuild(|link| link.fragment.id().position > root);
        self.waiting.retain(|(id, _), _| id.position > root);
        losers.retain(|loser| self.connected(&loser.fragment.id().hash).is_none());
        losers.sort_unstable_by_key(|loser| loser.fragment.id());
        self.changes.push(Change::Final(fragments, losers));
    }

    fn keep_dropped_arms(&mut self, finalized: &[Arc<Fragment>]) {
        for link in self.links.values().filter(|link| link.valid) {
            let (Some(opening), id) = (link.fragment.opening(), link.fragment.id()) else { continue };
            if id.position <= self.root.position && finalized.binary_search_by_key(&id, |kept| kept.id()).is_err() {
                let arms = self.dropped_arms.entry(id.position.slot).or_default();
                arms.extend(&opening.votes);
                arms.sort_unstable_by_key(|vote| (vote.signer, vote.previous, vote.signature));
                arms.dedup_by_key(|vote| vote.signer);
            }
        }
        while self.dropped_arms.len() > MAX_DROPPED_SLOTS {
            self.dropped_arms.pop_first();
        }
    }

    /// The votes that armed `slot`, if its opening was here and the final log has since passed that over.
    pub fn dropped_arms(&self, slot: Slot) -> Vec<ArmVote> {
        self.dropped_arms.get(&slot).cloned().unwrap_or_default()
    }
}
