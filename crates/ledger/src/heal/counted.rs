//! The note that spares a start from counting old files again.
//!
//! It says how far all files were found in packs, and names those packs with their lengths. A start believes it only if each is
//! still the same file and no shorter, and if the newest still have their last counted files. So a lost, cut or copied pack has everything counted, and damage inside one is left to
//! the patrol and the scrub.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::encode;

use super::list_files;
use crate::{
    files::{Extent, Files, Key, PackId, Record, Stamp, blocking, is_same_file},
    replica::Shared,
};

/// The note is written after this many blocks, so a start counts about as many.
const EVERY_BLOCKS: u64 = 64;
/// The most that it advances at once, so that a replica can stop.
const ROUND_BLOCKS: u64 = 4_096;
/// Of each kind. One that is still appended to can have grown back after a cut.
const NEWEST_PACKS: u64 = 16;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Counted {
    /// It says nothing of the files up to this block.
    floor: u64,
    pub extent: Extent,
    packs: BTreeMap<PackId, Stamp>,
}

impl Counted {
    /// What the disk has, if that still holds.
    pub fn read(files: &Files, floor: Extent) -> Option<Counted> {
        let mut counted = files.decode::<Counted>(Key::Counted).filter(|counted| counted.floor <= floor.height)?;
        counted.raise_floor(floor);
        let holds = |(&PackId(kind, number), stamp): (&PackId, &Stamp)| {
            let is_new =
                counted.packs.range(PackId(kind, number + NEWEST_PACKS)..=PackId(kind, u64::MAX)).next().is_none();
            files.still_has(PackId(kind, number), stamp, is_new && !floor.has(stamp.key))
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
                let (pack, stamp) = files.stamp(key)?;
                let known = self.packs.entry(pack).or_insert_with(|| stamp.clone());
                // The pack has been made anew, so what was noted of it is void.
                if !is_same_file(known.pack, stamp.pack) {
                    *self = Counted::default();
                    return None;
                }
                if stamp.place.end > known.place.end {
                    *known = stamp;
                }
            }
            self.extent = Extent::of(&files.decode::<Record>(Key::Block(height))?);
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
        let (pack, copy) = (data.join("blocks/0.pack"), data.join("copy"));
        let length = fs::copy(&pack, &copy).unwrap();
        fs::File::options().write(true).open(&pack).unwrap().set_len(39 * 4_096).unwrap();
        assert_eq!(height(floor), None);
        assert!(!files.take_loss() && !files.holds(Key::Block(40)) && files.take_loss());
        fs::File::options().write(true).open(&pack).unwrap().set_len(length).unwrap();
        assert_eq!(height(floor), None, "it has grown back");
        fs::rename(&copy, &pack).unwrap();
        assert_eq!(height(floor), None);
    }
}
