//! The fragments on the board, and the certificates and receipts that vouch for them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Certificate, Fragment, FragmentId, GatewayId, Hash, Header, Schedule, Vote, VoteKind};

/// The room for certified fragments. That is more than can lie between two checkpoints, so a longer log passes through it
/// as leaders post their batches.
pub const MAX_CERTIFIED_BYTES: usize = 256 << 20;
/// The room for what one witness holds beyond them: a leader's window, and a few openings of the largest size.
pub const MAX_UNCERTIFIED_BYTES: usize = 16 << 20;
/// A smaller fragment counts as this large, which bounds their number.
const LEAST_FRAGMENT_BYTES: usize = 4 << 10;
/// Certificates whose fragment nobody has brought. The highest stay.
const MAX_BARE_CERTIFICATES: usize = 64;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Tails {
    pub certificates: BTreeMap<(FragmentId, VoteKind), Arc<Certificate>>,
    pub receipts: BTreeMap<GatewayId, Vote>,
    /// What came with each of those, itself included.
    all_receipts: BTreeMap<GatewayId, Vec<Vote>>,
    /// The witnesses' tails that sign-offs have found above their floors. They stay whatever becomes of those witnesses.
    pub kept: BTreeSet<FragmentId>,
    /// See [`tidewater_rules::Board::reporters`].
    pub reporters: BTreeSet<GatewayId>,
    /// Those of the certificates and receipts whose tails some node has said that it brings.
    pub noticed: BTreeSet<FragmentId>,
    pub fragments: BTreeMap<Hash, Arc<Fragment>>,
    /// The room that the certified ones take.
    pub certified_bytes: u64,
}

impl Tails {
    /// Takes a witness's receipts, newest first, unless it has brought as high a one.
    pub fn add_receipts(&mut self, votes: Vec<Vote>) {
        let Some(&last) = votes.first() else { return };
        if self.receipts.get(&last.signer).is_none_or(|old| old.fragment.position < last.fragment.position) {
            self.receipts.insert(last.signer, last);
            self.all_receipts.insert(last.signer, votes);
        }
    }

    /// The certificates that the receipts add up to, for the fragments that are here.
    pub fn add_up_receipts(&self, schedule: &Schedule) -> Vec<Certificate> {
        let mut signatures = BTreeMap::<FragmentId, BTreeMap<_, _>>::new();
        for vote in self.all_receipts.values().flatten() {
            signatures.entry(vote.fragment).or_default().insert(vote.signer, vote.signature);
        }
        let certify = |(id, signatures): (FragmentId, BTreeMap<_, _>)| {
            let (kind, header) = (VoteKind::Receipt, *self.fragments.get(&id.hash)?.header());
            let is_saved = header.id() == id && signatures.len() >= kind.needed(schedule, id.position.slot).ok()?;
            is_saved.then(|| Certificate { kind, header, signatures: signatures.into_iter().collect() })
        };
        signatures.into_iter().filter_map(certify).collect()
    }

    /// Drops whatever the inbox's log has passed, nothing vouches for, or has no room. Lower certificates get room first.
    pub fn prune(&mut self, tip: &Header) {
        let (mut left, mut kept) = (std::mem::take(&mut self.fragments), BTreeMap::new());
        left.retain(|_, fragment| fragment.id().position > tip.position());
        self.certificates.retain(|(id, _), _| id.position > tip.position());
        self.receipts.retain(|_, receipt| receipt.fragment.position > tip.position());
        self.kept.retain(|id| id.position > tip.position());
        self.all_receipts.retain(|witness, _| self.receipts.contains_key(witness));
        let mut keep_chain = |mut hash: Hash, room: &mut usize| {
            while let Some(fragment) = left.get(&hash).cloned()
                && let Some(rest) = room.checked_sub(fragment.size().max(LEAST_FRAGMENT_BYTES))
            {
                left.remove(&hash);
                (*room, hash) = (rest, fragment.header().parent);
                kept.insert(fragment.id().hash, fragment);
            }
        };
        let mut room = MAX_CERTIFIED_BYTES;
        self.certificates.keys().for_each(|(id, _)| keep_chain(id.hash, &mut room));
        for tail in self.kept.iter().chain(self.receipts.values().map(|receipt| &receipt.fragment)) {
            keep_chain(tail.hash, &mut { MAX_UNCERTIFIED_BYTES });
        }
        let bare = self.certificates.keys().filter(|(id, _)| !kept.contains_key(&id.hash));
        if let Some(&last) = bare.rev().nth(MAX_BARE_CERTIFICATES) {
            self.certificates.retain(|key, _| *key > last || kept.contains_key(&key.0.hash));
        }
        let certified = self.certificates.keys().map(|(id, _)| *id);
        let anchors = BTreeSet::from_iter(certified.chain(self.receipts.values().map(|receipt| receipt.fragment)));
        self.noticed.retain(|id| anchors.contains(id));
        (self.fragments, self.certified_bytes) = (kept, (MAX_CERTIFIED_BYTES - room) as u64);
    }

    pub fn ids(&self) -> Vec<FragmentId> {
        let mut ids = Vec::from_iter(self.fragments.values().map(|fragment| fragment.id()));
        ids.sort_unstable();
        ids
    }

    /// The fragments whose whole chain down to `base` is here.
    pub fn above(&self, base: FragmentId) -> BTreeSet<Hash> {
        let mut linked = BTreeSet::from([base.hash]);
        for id in self.ids() {
            if linked.contains(&self.fragments[&id.hash].header().parent) {
                linked.insert(id.hash);
            }
        }
        linked
    }

    /// The highest fragment with such a certificate and its whole chain down to `base`, or else `base`.
    pub fn highest(&self, kind: VoteKind, base: FragmentId) -> FragmentId {
        let linked = self.above(base);
        let found = self.certificates.keys().rfind(|(id, of)| *of == kind && linked.contains(&id.hash));
        found.map_or(base, |(id, _)| *id)
    }

    /// The ends of the tails that it has had notice of, and of which a part is missing.
    pub fn awaited(&self, tip: &Header) -> impl Iterator<Item = FragmentId> {
        let whole = self.above(tip.id());
        self.noticed.iter().copied().filter(move |id| !whole.contains(&id.hash))
    }

    /// What a sign-off keeps: final fragments first, and then saved ones.
    pub fn floor(&self, tip: &Header) -> FragmentId {
        self.highest(VoteKind::Receipt, self.highest(VoteKind::Checkpoint, tip.id()))
    }
}
