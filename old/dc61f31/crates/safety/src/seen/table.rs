//! The ids of one expiry slot, each with the low 32 bits of its index in the log.
//!
//! Every gateway files every transaction, in a table far larger than its cache. So ids are appended in the order of the log,
//! and only an 8-byte cell is written at a random place. The cells are probed linearly, and a match compares the whole id.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;

use super::Key;

/// Ids are kept in chunks of this many, so that they never move.
const CHUNK: usize = 1_024;
const LEAST_CELLS: usize = 16;

/// Part of an id's hash, which also fixes where its cell belongs, and how many ids the table had with it. Empty if that is 0.
#[derive(Clone, Copy, Default)]
struct Cell {
    tag: u32,
    ordinal: u32,
}

pub(super) struct Table {
    /// At most three quarters are in use.
    cells: Vec<Cell>,
    chunks: Vec<Vec<(Key, u32)>>,
    len: usize,
    /// Users choose their ids, so where they land is secret.
    hasher: RandomState,
}

impl Table {
    pub fn with_capacity(ids: usize) -> Table {
        let cells = vec![Cell::default(); LEAST_CELLS.max(2 * ids)];
        Table { cells, chunks: Vec::new(), len: 0, hasher: RandomState::default() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    fn tag(&self, key: &Key) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.cells.len() as u64) >> u32::BITS) as usize
    }

    fn after(&self, place: usize) -> usize {
        if place + 1 == self.cells.len() { 0 } else { place + 1 }
    }

    fn entry(&self, cell: Cell) -> Option<&(Key, u32)> {
        let at = cell.ordinal.checked_sub(1)? as usize;
        Some(&self.chunks[at / CHUNK][at % CHUNK])
    }

    /// The place of an id's cell, or of the empty one that it would get.
    fn find(&self, tag: u32, is_it: impl Fn(Cell) -> bool) -> usize {
        let mut place = self.home(tag);
        while self.cells[place].ordinal != 0 && !(self.cells[place].tag == tag && is_it(self.cells[place])) {
            place = self.after(place);
        }
        place
    }

    fn find_key(&self, tag: u32, key: &Key) -> usize {
        self.find(tag, |cell| self.entry(cell).is_some_and(|(held, _)| held == key))
    }

    /// Reads the cell where a search for `key` begins. Nothing depends on it, so the misses of many such calls overlap.
    pub fn touch(&self, key: &Key) -> u32 {
        self.cells[self.home(self.tag(key))].tag
    }

    pub fn get(&self, key: &Key) -> Option<u32> {
        self.entry(self.cells[self.find_key(self.tag(key), key)]).map(|(_, index)| *index)
    }

    /// Adds an id unless it is there, and says whether it was new.
    pub fn push(&mut self, key: Key, index: u32) -> bool {
        if 4 * self.len >= 3 * self.cells.len() {
            self.grow();
        }
        let tag = self.tag(&key);
        let place = self.find_key(tag, &key);
        if self.cells[place].ordinal != 0 {
            return false;
        }
        if self.len == self.chunks.len() * CHUNK {
            self.chunks.push(Vec::with_capacity(self.len.min(CHUNK)));
        }
        self.chunks[self.len / CHUNK].push((key, index));
        self.len += 1;
        self.cells[place] = Cell { tag, ordinal: self.len as u32 };
        true
    }

    /// Cells lie in the order of their tags, so this reads and writes them in one sweep, and touches no id.
    fn grow(&mut self) {
        let larger = vec![Cell::default(); 2 * self.cells.len()];
        for cell in std::mem::replace(&mut self.cells, larger).into_iter().filter(|cell| cell.ordinal != 0) {
            let place = self.find(cell.tag, |_| false);
            self.cells[place] = cell;
        }
    }

    /// Removes the newest ids for as long as their indexes are `unwanted`.
    pub fn pop_while(&mut self, unwanted: impl Fn(u32) -> bool) {
        while let Some(last) = self.len.checked_sub(1)
            && let Some((key, _)) = self.chunks[last / CHUNK].pop_if(|(_, index)| unwanted(*index))
        {
            let mut place = self.find(self.tag(&key), |cell| cell.ordinal as usize == self.len);
            (self.cells[place], self.len) = (Cell::default(), last);
            // The cells that follow may have been pushed past this one.
            loop {
                place = self.after(place);
                let cell = std::mem::take(&mut self.cells[place]);
                if cell.ordinal == 0 {
                    break;
                }
                let nearer = self.find(cell.tag, |_| false);
                self.cells[nearer] = cell;
            }
        }
    }

    /// Adds the ids of a later stretch of the log.
    pub fn append(&mut self, later: Table) {
        later.chunks.into_iter().flatten().for_each(|(key, index)| _ = self.push(key, index));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewater_rules::Hash;

    use super::*;

    #[test]
    fn it_agrees_with_a_map_through_growth_repeats_and_removals() {
        let random = |seed: u32| u32::from_le_bytes(*Hash::of(&seed.to_le_bytes()).0.first_chunk().unwrap());
        let key = |name: u32| Key(Hash::of(&name.to_be_bytes()).0);
        let (mut table, mut model, mut index) = (Table::with_capacity(0), BTreeMap::new(), 0);
        for round in 0..60 {
            for name in (0..random(round) % 300).map(|n| random(1_000 * round + n) % 4_000) {
                assert_eq!(table.push(key(name), index), *model.entry(name).or_insert(index) == index);
                index += 1;
            }
            index = index.saturating_sub(random(!round) % 120);
            table.pop_while(|held| held >= index);
            model.retain(|_, held| *held < index);
            assert!((0..4_000).all(|name| table.get(&key(name)) == model.get(&name).copied()));
        }
        assert!(table.len() == model.len() && table.len() > 2 * CHUNK);
    }

    #[test]
    fn ids_with_the_same_tag_are_told_apart() {
        let key = |name: u32| Key(std::array::from_fn(|at| name.to_le_bytes()[at % 4]));
        let (mut table, mut tags) = (Table::with_capacity(0), BTreeMap::new());
        let (one, other) = (0..).find_map(|name| Some((tags.insert(table.tag(&key(name)), name)?, name))).unwrap();
        assert!(table.push(key(one), 1) && table.get(&key(other)).is_none() && table.push(key(other), 2));
        assert_eq!([one, other].map(|name| table.get(&key(name))), [Some(1), Some(2)]);
    }
}
