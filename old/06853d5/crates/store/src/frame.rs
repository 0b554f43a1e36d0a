//! The format of segment files.
//!
//! A segment is a run of frames, the first of which holds a [`Start`]. A frame has four little-endian `u32`s and then
//! an encoded [`Item`]: the checksum of the rest, the item's length, the frame's own offset, and how much of the
//! segment was synced when the frame was written.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Certificate, FragmentId, Hash, Header, Position, Record, SignedBlock, Votes};

use crate::{
    BLOCK_BYTES, Blocks, DiskFile, Mode,
    folder::{Folder, Name, optional},
};

pub const VERSION: u32 = 1;
const HEAD_BYTES: usize = 16;
/// Several times the largest fragment with the largest opening.
pub const MAX_FRAME_BYTES: usize = 16 << 20;
const MAX_READ_AHEAD_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Address {
    pub segment: u32,
    pub offset: u32,
}

impl Address {
    pub const MAX: Address = Address { segment: u32::MAX, offset: u32::MAX };

    pub fn start_of(segment: u32) -> Address {
        Address { segment, offset: 0 }
    }
}

/// The log up to and including the fragment with this header.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Point {
    pub header: Header,
    /// How many fragments that is since the origin, and so the number of the next one.
    pub rows: u64,
    /// The sum of their sizes.
    pub bytes: u64,
}

/// The checkpoint that this node's log began with, and the segment in which it did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    pub segment: u32,
    pub position: Position,
}

/// The state at the beginning of a segment, from which recovery can go on.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Start {
    pub version: u32,
    pub chain: Hash,
    /// The length of the segment before, all of which was synced before this one was created.
    pub previous_length: u32,
    pub origin: Origin,
    /// The oldest segment with a record above the checkpoint.
    pub resume: u32,
    pub checkpoint: Arc<Certificate>,
    pub finalized: Point,
    pub settled: Point,
    pub votes: Option<Votes>,
    /// The last receipt of each slot from the checkpoint's on.
    pub witnessed: Vec<FragmentId>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Item {
    Start(Arc<Start>),
    Record(Record),
    /// A ledger block and its tip.
    Block(Arc<SignedBlock>, Box<Point>),
}

impl Item {
    pub fn frame_bytes(&self) -> usize {
        HEAD_BYTES + borsh::object_length(self).expect("counting bytes cannot fail")
    }

    pub fn encode(&self, name: Name, offset: u32, synced: u32, buffer: &mut Blocks) {
        let at = buffer.len();
        buffer.extend(&[0; HEAD_BYTES]);
        self.serialize(buffer).expect("writing to memory cannot fail");
        let (checksum, rest) = buffer[at..].split_at_mut(4);
        let length = (rest.len() + 4 - HEAD_BYTES) as u32;
        rest[..12].copy_from_slice([length, offset, synced].map(u32::to_le_bytes).as_flattened());
        checksum.copy_from_slice(&name.checksum(rest));
    }
}

/// A frame whose checksum is right.
pub struct Frame<'a> {
    pub body: &'a [u8],
    pub synced: u32,
    pub end: u32,
}

impl Frame<'_> {
    pub fn item(&self) -> Option<Item> {
        borsh::from_slice(self.body).ok()
    }
}

fn word(head: &[u8], n: usize) -> u32 {
    u32::from_le_bytes(head.as_chunks().0[n])
}

/// Reads frames past the page cache, further ahead the longer it is used.
#[derive(Default)]
pub struct Reader {
    file: Option<(Name, Arc<dyn DiskFile>)>,
    start: usize,
    buffer: Blocks,
    ahead: usize,
}

impl Reader {
    fn bytes(&mut self, folder: &Folder, name: Name, offset: usize, length: usize) -> io::Result<Option<&[u8]>> {
        if self.file.as_ref().is_none_or(|(open, _)| *open != name) {
            self.file = optional(folder.disk.open(&folder.segment(name), Mode::ReadDirect))?.map(|file| (name, file));
            self.buffer.resize(0);
        }
        let Some((_, file)) = &self.file else { return Ok(None) };
        if offset < self.start || offset + length > self.start + self.buffer.len() {
            self.ahead = (2 * self.ahead).clamp(BLOCK_BYTES, MAX_READ_AHEAD_BYTES);
            self.start = offset - offset % BLOCK_BYTES;
            self.buffer.resize((offset - self.start + length + self.ahead).next_multiple_of(BLOCK_BYTES));
            let read = file.read_at(self.start as u64, &mut self.buffer);
            self.buffer.resize(*read.as_ref().unwrap_or(&0));
            read?;
        }
        Ok(self.buffer.get(offset - self.start..offset - self.start + length))
    }

    pub fn frame(&mut self, folder: &Folder, name: Name, offset: u32) -> io::Result<Option<Frame<'_>>> {
        let Some(head) = self.bytes(folder, name, offset as usize, HEAD_BYTES)? else { return Ok(None) };
        let (length, synced) = (HEAD_BYTES + word(head, 1) as usize, word(head, 3));
        if word(head, 2) != offset || length == HEAD_BYTES || length > MAX_FRAME_BYTES {
            return Ok(None);
        }
        let frame = self.bytes(folder, name, offset as usize, length)?;
        let frame = frame.filter(|frame| frame[..4] == name.checksum(&frame[4..]));
        Ok(frame.map(|frame| Frame { body: &frame[HEAD_BYTES..], synced, end: offset + length as u32 }))
    }

    /// Whether some later frame shows that the bad one at `bad` had been synced.
    pub fn was_synced(&mut self, folder: &Folder, name: Name, bad: u32) -> io::Result<bool> {
        let mut offset = bad + 1;
        while let Some(head) = self.bytes(folder, name, offset as usize, HEAD_BYTES)? {
            let plausible = word(head, 2) == offset && word(head, 3) > bad;
            if plausible && self.frame(folder, name, offset)?.is_some_and(|frame| frame.synced > bad) {
                return Ok(true);
            }
            offset += 1;
        }
        Ok(false)
    }
}
