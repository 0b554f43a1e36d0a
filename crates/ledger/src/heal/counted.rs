//! The note that spares a start from counting old files again.
//!
//! It says how far all files were found in packs, and a start believes it only if each of those packs still has them. The few
//! that the replica itself changes are scanned, and the others must not have been written to. Damage that the file system
//! does not see is left to the patrol and the scrub.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::encode;

use super::list_files;
use crate::{
    files::{Extent, Files, Key, Kind, PackId, Record, Stamp, blocking},
    replica::Shared,
};

/// The note is written after this many blocks, so a start counts about as many.
const EVERY_BLOCKS: u64 = 64;
/// The most that it advances at once, so that a replica can stop.
const ROUND_BLOCKS: u64 = 4_096;
/// How many of a kind's newest packs can still get files, and how many of its oldest can be pruned before the next note.
const OPEN_PACKS: usize = 2;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Noted {
    /// The files that were counted in a pack which may still change.
    Open(Vec<Key>),
    Closed(Stamp),
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Counted {
    /// It says nothing of the files up to this block.
    floor: u64,
    pub extent: Extent,
    packs: BTreeMap<PackId, Noted>,
}

impl Counted {
    /// What the disk has, if that still holds.
    pub fn read(files: &Files, floor: Extent) -> Option<Counted> {
        let mut counted = files.decode::<Counted>(Key::Counted).filter(|counted| counted.floor <= floor.height)?;
        counted.raise_floor(floor);
        let holds = |(pack, noted): (&PackId, &Noted)| match noted {
            Noted::Open(keys) => {
                let found = files.keys_in(*pack).unwrap_or_default();
                keys.iter().all(|key| floor.has(*key) || found.binary_search(key).is_ok())
            }
            Noted::Closed(stamp) => files.stamp(*pack).as_ref() == Some(stamp),
        };
        counted.packs.iter().all(holds).then_some(counted)
    }

    fn raise_floor(&mut self, floor: Extent) {
        self.floor = floor.height;
        self.packs.retain(|PackId(kind, number), _| !floor.has(PackId(*kind, number + 1).first_key()));
        if self.extent.height <= floor.height {
            (self.extent, self.packs) = (floor, BTreeMap::new());
        }
    }

    /// Takes in the blocks up to `height`, as far as their files are in packs.
    fn advance(&mut self, files: &Files, floor: Extent, height: u64) -> Option<()> {
        for height in self.extent.height + 1..=height {
            for key in list_files(files, floor, height).ok()? {
                let pack = PackId::of(key).filter(|_| files.is_packed(key))?;
                let Noted::Open(keys) = self.packs.entry(pack).or_insert(Noted::Open(Vec::new())) else {
                    *self = Counted::default();
                    return None;
                };
                if !keys.contains(&key) {
                    keys.push(key);
                }
            }
            self.extent = Extent::of(&files.decode::<Record>(Key::Block(height))?);
        }
        Some(())
    }

    /// Opens the packs that pruning comes to, and closes those that are full. `None` if one has changed meanwhile.
    fn open_and_close(&mut self, files: &Files, floor: Extent) -> Option<()> {
        for kind in Kind::ALL {
            let packs = Vec::from_iter(self.packs.range_mut(PackId(kind, 0)..=PackId(kind, u64::MAX)));
            let closed = if floor.height > 0 { OPEN_PACKS } else { 0 }..packs.len().saturating_sub(OPEN_PACKS);
            for (place, (&pack, noted)) in packs.into_iter().enumerate() {
                match (&*noted, closed.contains(&place)) {
                    (Noted::Open(keys), true) => {
                        let stamp = files.stamp(pack)?;
                        keys.iter().all(|key| files.is_packed(*key)).then_some(())?;
                        *noted = Noted::Closed(stamp);
                    }
                    (Noted::Closed(stamp), false) => {
                        let keys = files.keys_in(pack)?;
                        (files.stamp(pack)? == *stamp).then_some(())?;
                        *noted = Noted::Open(keys);
                    }
                    _ => {}
                }
            }
        }
        Some(())
    }
}

/// Keeps the note just behind the census.
pub async fn keep(shared: Arc<Shared>, mut counted: Counted) {
    let (mut heads, mut saved) = (shared.views.head.subscribe(), counted.extent.height);
    while heads.changed().await.is_ok() {
        let has_lost = shared.files.take_loss();
        if has_lost {
            shared.note_unreadable(Key::Block(shared.height()), true);
        }
        let (files, whole, floor) = (shared.files.clone(), shared.healing.whole(), shared.history.floor().extent());
        let keep_up = move || {
            if has_lost || whole < counted.extent.height {
                counted = Counted::default();
            }
            counted.raise_floor(floor);
            counted.advance(&files, floor, whole.min(counted.extent.height + ROUND_BLOCKS));
            if counted.open_and_close(&files, floor).is_none() {
                counted = Counted::default();
            }
            let height = counted.extent.height;
            // A full disk takes no new note, but lets go of one that is wrong.
            if height < saved && (files.remove(Key::Counted).is_ok() || !files.holds(Key::Counted)) {
                saved = 0;
            }
            let is_due = height >= saved + EVERY_BLOCKS && !counted.packs.is_empty();
            if is_due && files.write(Key::Counted, &encode(&counted)).is_ok() {
                saved = height;
            }
            (counted, saved)
        };
        (counted, saved) = blocking(keep_up).await;
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tidewater_store::OsDisk;

    use super::*;
    use crate::files::tests::unpack_replica;

    #[test]
    fn the_note_holds_while_its_packs_only_grow_and_the_floor_only_rises() {
        let (_dir, data) = unpack_replica("ledger-orders.tar.xz");
        let (files, start) = (Files::open(Arc::new(OsDisk), &data, Arc::new(())).unwrap(), Extent::default());
        let floor = Extent::of(&files.decode(Key::Block(10)).unwrap());
        let note = |floor| {
            let mut counted = Counted::default();
            counted.raise_floor(floor);
            counted.advance(&files, floor, 40);
            files.write(Key::Counted, &encode(&counted)).unwrap();
        };
        let height = |floor| Counted::read(&files, floor).map(|counted| counted.extent.height);
        note(start);
        assert_eq!(height(start), Some(0), "nothing shows that a loose file is still there");
        files.begin_packing();
        files.list_loose().for_each(|key| files.repack(key).unwrap());
        note(start);
        files.write(Key::Block(1_000), b"more").unwrap();
        assert_eq!([start, floor].map(height), [Some(40); 2]);
        note(floor);
        assert_eq!([start, floor].map(height), [None, Some(40)]);
        let pack = data.join("blocks/0.pack");
        let length = fs::metadata(&pack).unwrap().len();
        fs::File::options().write(true).open(&pack).unwrap().set_len(39 * 4_096).unwrap();
        assert!(!files.take_loss() && !files.holds(Key::Block(40)) && files.take_loss());
        assert_eq!(height(floor), None);
        fs::File::options().write(true).open(&pack).unwrap().set_len(length).unwrap();
        assert_eq!(height(floor), None, "it has grown back");
    }

    #[test]
    fn the_note_is_given_up_if_a_pack_cannot_be_read_as_pruning_comes_to_it() {
        let (dir, disk) = (tempfile::tempdir().unwrap(), tidewater_faultdisk::FaultDisk::new());
        let open = || Files::open(disk.clone(), dir.path(), Arc::new(())).unwrap();
        let (files, mut counted) = (open(), Counted::default());
        files.begin_packing();
        (2..5).for_each(|height| files.write(Key::Block(height), b"a block").unwrap());
        let pack = PackId(Kind::Blocks, 0);
        counted.packs.insert(pack, Noted::Closed(files.stamp(pack).unwrap()));
        assert!(counted.clone().open_and_close(&open(), Extent::default()).is_some());
        disk.set_unreadable(&dir.path().join("blocks/0.pack"), 4_096..8_192);
        assert!(counted.open_and_close(&open(), Extent::default()).is_none());
    }

    #[test]
    fn the_note_holds_for_no_pack_with_a_hole_be_it_open_or_closed() {
        for holed in 0..5 {
            let dir = tempfile::tempdir().unwrap();
            let open = || Files::open(Arc::new(OsDisk), dir.path(), Arc::new(())).unwrap();
            let (files, mut counted) = (open(), Counted::default());
            let floor = Extent { height: 1, ..Extent::default() };
            files.begin_packing();
            for number in 0..5 {
                let keys = Vec::from_iter((2..5).map(|n| Key::Block(number * 1_024 + n)));
                keys.iter().for_each(|key| files.write(*key, b"a block").unwrap());
                counted.packs.insert(PackId(Kind::Blocks, number), Noted::Open(keys));
            }
            counted.extent.height = 5_000;
            // The second call opens the oldest two again, as when pruning begins.
            [Extent::default(), floor].into_iter().for_each(|floor| counted.open_and_close(&files, floor).unwrap());
            assert_eq!(counted.packs.values().filter(|noted| matches!(noted, Noted::Closed(_))).count(), 1);
            files.write(Key::Counted, &encode(&counted)).unwrap();
            assert!(Counted::read(&open(), floor).is_some());

            // A file's times move only with the kernel's ticks.
            std::thread::sleep(std::time::Duration::from_millis(20));
            let pack = fs::File::options().write(true).open(dir.path().join(format!("blocks/{holed}.pack")));
            std::os::unix::fs::FileExt::write_all_at(&pack.unwrap(), &[0; 4_096], 4_096).unwrap();
            assert!(Counted::read(&open(), floor).is_none(), "pack {holed}");
        }
    }
}
