//! Index files. Each lists the fragments that became final while its segment was being written.
//!
//! The file has a length and a [`Span`], then pages of [`Row`]s in log order, then pages of sorted keys. A key is the
//! first four bytes of an entry's id followed by the entry's place in the span. The span and each page have a checksum.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Hash, Header, encode};

use crate::{
    DiskFile, Mode,
    folder::{Folder, Name, optional, readable},
    frame::{Address, Point},
};

const PAGE_BYTES: usize = 8192;
/// A page has 8 bytes of checksum and count, and a row takes at most 156.
pub const PAGE_ROWS: u64 = 52;
const PAGE_KEYS: u64 = 1023;

/// A fragment of the log, and where the journal has it and its certificates.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Row {
    pub header: Header,
    /// The size of the log up to and including it.
    pub bytes: u64,
    pub fragment: Address,
    pub receipts: Option<Address>,
    pub checkpoint: Option<Address>,
}

/// A ledger block, which settles the `count` rows before `end`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockRow {
    pub end: u64,
    pub count: u32,
    pub address: Address,
}

/// The part of an index that stays in memory.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub segment: u32,
    pub length: u32,
    /// The oldest segment that its rows can point to.
    pub resume: u32,
    pub from: Point,
    pub to: Point,
    /// As of the end of the segment.
    pub settled: Point,
    /// The blocks recorded in the segment.
    pub blocks: Vec<BlockRow>,
}

pub fn fingerprint(id: &Hash) -> u32 {
    u32::from_le_bytes(id.0.as_chunks().0[0])
}

/// Appends `value` under a checksum that depends on where it stands, padded to at least `size` bytes.
fn put(file: &mut Vec<u8>, name: Name, value: &impl BorshSerialize, size: usize) {
    let at = file.len();
    file.extend((at as u32).to_le_bytes());
    value.serialize(file).expect("writing to memory cannot fail");
    file.resize(file.len().max(at + size), 0);
    let checksum = name.checksum(&file[at..]);
    file[at..at + 4].copy_from_slice(&checksum);
}

fn open(folder: &Folder, name: Name) -> io::Result<Option<Arc<dyn DiskFile>>> {
    readable(optional(folder.disk.open(&folder.index(name), Mode::Read)))
}

fn get<T: BorshDeserialize>(file: &dyn DiskFile, name: Name, at: u64, size: usize) -> io::Result<Option<T>> {
    let mut bytes = vec![0; size];
    if size < 4 || readable(file.read_at(at, &mut bytes).map(Some))? != Some(size) {
        return Ok(None);
    }
    let checksum = std::mem::replace(&mut bytes.as_chunks_mut().0[0], (at as u32).to_le_bytes());
    Ok((checksum == name.checksum(&bytes)).then(|| T::deserialize(&mut &bytes[4..]).ok()).flatten())
}

/// `fingerprints` are those of all the span's entries, in log order.
pub fn build(name: Name, span: &Span, rows: &[Row], fingerprints: impl Iterator<Item = u32>) -> Vec<u8> {
    let mut keys: Vec<u64> = fingerprints.zip(0..).map(|(print, place)| u64::from(print) << 32 | place).collect();
    keys.sort_unstable();
    let mut file = encode(&(span.head_bytes() as u32));
    put(&mut file, name, span, 0);
    rows.chunks(PAGE_ROWS as usize).for_each(|page| put(&mut file, name, &page, PAGE_BYTES));
    keys.chunks(PAGE_KEYS as usize).for_each(|page| put(&mut file, name, &page, PAGE_BYTES));
    file
}

impl Span {
    /// `None` if the index is missing or damaged.
    pub fn load(folder: &Folder, name: Name) -> io::Result<Option<Span>> {
        let Some(file) = open(folder, name)? else { return Ok(None) };
        let mut length = [0; 4];
        readable(file.read_at(0, &mut length).map(Some))?;
        let span = get(&*file, name, 4, u64::from(u32::from_le_bytes(length)).min(file.size()?) as usize)?;
        if span.is_none() {
            tracing::warn!(file = %folder.index(name).display(), "an index is damaged");
        }
        Ok(span)
    }

    fn head_bytes(&self) -> u64 {
        4 + borsh::object_length(self).expect("counting bytes cannot fail") as u64
    }

    pub fn row_pages(&self) -> u64 {
        (self.to.rows - self.from.rows).div_ceil(PAGE_ROWS)
    }

    fn key_pages(&self) -> u64 {
        (self.to.header.end_index() - self.from.header.end_index()).div_ceil(PAGE_KEYS)
    }
}

/// An open index. Its reads give `None` where it is damaged.
pub struct Index {
    pub span: Arc<Span>,
    name: Name,
    file: Arc<dyn DiskFile>,
}

impl Index {
    pub fn open(folder: &Folder, name: Name, span: Arc<Span>) -> io::Result<Option<Index>> {
        Ok(open(folder, name)?.map(|file| Index { span, name, file }))
    }

    /// The pages of rows come first.
    fn page_at(&self, number: u64) -> u64 {
        4 + self.span.head_bytes() + number * PAGE_BYTES as u64
    }

    pub fn page<T: BorshDeserialize>(&self, number: u64) -> io::Result<Option<Vec<T>>> {
        Ok(get(&*self.file, self.name, self.page_at(number), PAGE_BYTES)?.filter(|page: &Vec<T>| !page.is_empty()))
    }

    /// Whether every page has the right checksum.
    pub fn is_whole(&self) -> io::Result<bool> {
        for number in 0..self.span.row_pages() + self.span.key_pages() {
            if get::<()>(&*self.file, self.name, self.page_at(number), PAGE_BYTES)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The log indexes of the entries with this fingerprint.
    pub fn candidates(&self, print: u32) -> io::Result<Option<Vec<u64>>> {
        let (first, print) = (self.span.from.header.end_index(), u64::from(print));
        let pages = self.span.key_pages();
        // Ids are spread evenly, so the guess is nearly always the right page or its neighbour.
        let guess = (print * pages) >> 32;
        let (mut unread, mut found) = (Vec::from_iter((pages > 0).then_some(guess)), Vec::new());
        while let Some(number) = unread.pop() {
            let Some(keys) = self.page::<u64>(self.span.row_pages() + number)? else { return Ok(None) };
            found.extend(keys.iter().filter(|&key| key >> 32 == print).map(|&key| first + u64::from(key as u32)));
            if number <= guess && number > 0 && keys[0] >> 32 >= print {
                unread.push(number - 1);
            }
            if number >= guess && number + 1 < pages && keys[keys.len() - 1] >> 32 <= print {
                unread.push(number + 1);
            }
        }
        Ok(Some(found))
    }
}
