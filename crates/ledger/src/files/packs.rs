//! Which [`Pack`] a file is in. That follows from its key, so nothing has to be read at a start, or kept for old history.

use std::{
    collections::{BTreeSet, VecDeque},
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicBool},
    time::UNIX_EPOCH,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tidewater_rules::{Hash, Position, Slot};
use tidewater_store::{Disk, Identity, Mode};

use super::{Key, PieceId, pack::Pack};

/// A pack has the files of this many blocks or epochs: over three hours of blocks, which a scan reads as 4 MiB.
const NUMBERS_PER_PACK: u64 = 1_024;
/// A pack has the pieces that start in this many slots: 17 minutes. That is a thousand on a quiet chain, and 10 GB at 10 MB/s.
const SLOTS_PER_PACK: u64 = 512;
/// How many packs' indexes stay in memory, at about 100 bytes for each file.
const CACHED_PACKS: usize = 128;

/// In the order of their keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    Blocks,
    Leaves,
    Epochs,
    Pieces,
}

impl Kind {
    pub const ALL: [Kind; 4] = [Kind::Blocks, Kind::Leaves, Kind::Epochs, Kind::Pieces];

    pub fn folder(self) -> &'static str {
        ["blocks", "leaves", "epochs", "pieces"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PackId(pub Kind, pub u64);

impl PackId {
    /// `None` for the few files that change.
    pub fn of(key: Key) -> Option<PackId> {
        match key {
            Key::Block(height) => Some(PackId(Kind::Blocks, height / NUMBERS_PER_PACK)),
            Key::Leaves(height) => Some(PackId(Kind::Leaves, height / NUMBERS_PER_PACK)),
            Key::Epoch(number) => Some(PackId(Kind::Epochs, number / NUMBERS_PER_PACK)),
            Key::Piece(piece) => Some(PackId(Kind::Pieces, piece.first.slot.0 / SLOTS_PER_PACK)),
            Key::Floor | Key::Mark(_) | Key::Lacking | Key::Pruned | Key::Counted | Key::Seen | Key::Height => None,
        }
    }

    /// Those that can have the pieces of these slots.
    pub fn of_slots(first: Slot, last: Slot) -> impl Iterator<Item = PackId> {
        (first.0 / SLOTS_PER_PACK..=last.0 / SLOTS_PER_PACK).map(|number| PackId(Kind::Pieces, number))
    }

    /// No key in it is lower.
    pub fn first_key(self) -> Key {
        let (number, slot) = (self.1.saturating_mul(NUMBERS_PER_PACK), Slot(self.1.saturating_mul(SLOTS_PER_PACK)));
        match self.0 {
            Kind::Blocks => Key::Block(number),
            Kind::Leaves => Key::Leaves(number),
            Kind::Epochs => Key::Epoch(number),
            Kind::Pieces => Key::Piece(PieceId { first: Position { slot, sequence: 0 }, digest: Hash::ZERO }),
        }
    }
}

/// Any write to a pack changes this, and so does replacing it.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    identity: Identity,
    size: u64,
    modified_unix_ns: u128,
}

pub struct Packs {
    /// Something else has taken files out of a pack.
    pub has_lost: Arc<AtomicBool>,
    disk: Arc<dyn Disk>,
    dir: Arc<Path>,
    /// The last used comes first. One that is in use stays, since there must never be two for one file.
    cached: Mutex<VecDeque<(PackId, Arc<Pack>)>>,
}

impl Packs {
    pub fn new(disk: Arc<dyn Disk>, dir: Arc<Path>) -> Packs {
        Packs { has_lost: Arc::default(), disk, dir, cached: Mutex::default() }
    }

    fn path(&self, PackId(kind, number): PackId) -> PathBuf {
        self.dir.join(format!("{}/{number}.pack", kind.folder()))
    }

    /// It need not exist.
    pub fn get(&self, id: PackId) -> Arc<Pack> {
        let mut cached = self.cached.lock();
        let known = cached.iter().position(|(other, _)| *other == id).and_then(|place| cached.remove(place));
        let pack = known.map_or_else(
            || Arc::new(Pack::new(self.disk.clone(), self.path(id), self.has_lost.clone())),
            |(_, pack)| pack,
        );
        cached.push_front((id, pack.clone()));
        while cached.len() > CACHED_PACKS
            && let Some(place) = cached.iter().rposition(|(_, pack)| Arc::strong_count(pack) == 1)
        {
            cached.remove(place);
        }
        pack
    }

    /// Those on the disk, in order.
    pub fn list(&self, kind: Kind) -> impl DoubleEndedIterator<Item = PackId> + use<> {
        let names = self.disk.list(&self.dir.join(kind.folder())).unwrap_or_default();
        let numbers = names.iter().filter_map(|name| name.strip_suffix(".pack")?.parse().ok());
        BTreeSet::from_iter(numbers).into_iter().map(move |number| PackId(kind, number))
    }

    /// It reads nothing of the pack.
    pub fn stamp(&self, id: PackId) -> Option<Stamp> {
        let file = self.disk.open(&self.path(id), Mode::Read).ok()?;
        let modified_unix_ns = file.modified().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos();
        Some(Stamp { identity: file.identity().ok()?, size: file.size().ok()?, modified_unix_ns })
    }
}
