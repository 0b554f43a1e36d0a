//! The format of segment files.
//!
//! A segment is a run of frames, the first of which holds a [`Start`]. A frame has four little-endian `u32`s and then
//! an encoded [`Item`]: the checksum of the rest, the item's length, the frame's own offset, and how much of the
//! segment was synced when the frame was written.
//!
//! Past its end, a file can have copies of the newest frames, each [`COPY_DISTANCE`] beyond the offset that it states.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Certificate, FragmentId, Hash, Header, Position, Record, SignedBlock, Votes};

use crate::{
    BLOCK_BYTES, Blocks, DiskFile, Mode,
    folder::{Folder, Name, optional, readable},
};

/// A journal keeps this format for as long as it can, so that its node can go back to release 0.4.0.
pub const VERSION: u32 = 2;
/// The format from the first record on that 0.4.0 cannot read. That release would take it for damage, but refuses this number.
pub const LATEST_VERSION: u32 = 3;
/// It has no padding, and its [`Start::owner`] is the chain's id alone.
pub const OWNERLESS_VERSION: u32 = 1;
const HEAD_BYTES: usize = 16;
/// Several times the largest fragment with the largest opening.
pub const MAX_FRAME_BYTES: usize = 16 << 20;
/// How far from its place a frame's second copy is written. Later frames overwrite it.
pub const COPY_DISTANCE: u32 = 256 << 10;
/// A larger sync is not written twice, since a second sync costs less. Two of them must fit within [`COPY_DISTANCE`].
pub const MAX_COPIED_BYTES: usize = 96 << 10;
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
    /// The hash of the chain's id and the node's key.
    pub owner: Hash,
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
    /// Zeros that fill the last block of a sync, or a frame that only confirms the sync before.
    Padding(Vec<u8>),
}

impl Item {
    /// The lowest format that may hold it.
    pub fn least_version(&self) -> u32 {
        let Item::Record(Record::Votes(votes)) = self else { return VERSION };
        // All fields are named, so that a new one cannot be overlooked here.
        let Votes { wished: _, armed: _, sealed: _, covers_from: _, signed_off_below: _, benched } = votes;
        if benched.is_some() { LATEST_VERSION } else { VERSION }
    }

    pub fn is_checkpoint(&self) -> bool {
        matches!(self, Item::Record(Record::Certificate(certificate)) if certificate.is_checkpoint())
    }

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
    pub end: u32,
    /// How much of the segment was synced when it was written.
    pub synced: u32,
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
    /// Read through the page cache after all. Only for segments that are no longer written.
    pub cached: bool,
}

impl Reader {
    /// For a file that has the frames of segment `name` under another path.
    pub fn of(name: Name, file: Arc<dyn DiskFile>) -> Reader {
        Reader { file: Some((name, file)), ..Reader::default() }
    }

    fn bytes(&mut self, folder: &Folder, name: Name, offset: usize, length: usize) -> io::Result<Option<&[u8]>> {
        if self.file.as_ref().is_none_or(|(open, _)| *open != name) {
            let mode = if self.cached { Mode::Read } else { Mode::ReadDirect };
            self.file = optional(folder.disk.open(&folder.segment(name), mode))?.map(|file| (name, file));
            self.buffer.resize(0);
        }
        let Some((_, file)) = &self.file else { return Ok(None) };
        if offset < self.start || offset + length > self.start + self.buffer.len() {
            self.ahead = (2 * self.ahead).clamp(BLOCK_BYTES, MAX_READ_AHEAD_BYTES);
            self.start = offset - offset % BLOCK_BYTES;
            self.buffer.resize((offset - self.start + length + self.ahead).next_multiple_of(BLOCK_BYTES));
            let mut read = file.read_at(self.start as u64, &mut self.buffer);
            if read.is_err() {
                // The bad sector may lie in what was only read ahead.
                self.ahead = 0;
                self.buffer.resize((offset - self.start + length).next_multiple_of(BLOCK_BYTES));
                read = file.read_at(self.start as u64, &mut self.buffer);
            }
            self.buffer.resize(*read.as_ref().unwrap_or(&0));
            read?;
        }
        Ok(self.buffer.get(offset - self.start..offset - self.start + length))
    }

    /// Whether a frame begins there. It reads the head alone.
    pub fn has_frame_at(&mut self, folder: &Folder, name: Name, offset: u32) -> io::Result<bool> {
        let head = self.bytes(folder, name, offset as usize, HEAD_BYTES)?;
        Ok(head.is_some_and(|head| word(head, 2) == offset && word(head, 1) > 0))
    }

    pub fn frame(&mut self, folder: &Folder, name: Name, offset: u32) -> io::Result<Option<Frame<'_>>> {
        self.frame_from(folder, name, offset, offset as usize)
    }

    /// Visits each whole frame of a file of `size` bytes with its offset, and each block that cannot be read with `None`.
    ///
    /// Each frame states its own offset, so the next whole one can be found after any damage.
    pub fn scan(
        &mut self,
        folder: &Folder,
        name: Name,
        size: u64,
        mut visit: impl FnMut(u32, Option<Frame>),
    ) -> io::Result<()> {
        let mut offset = 0;
        while u64::from(offset) < size.min(u64::from(u32::MAX / 2)) {
            offset = match readable(self.frame(folder, name, offset).map(Some))? {
                None => {
                    visit(offset, None);
                    (offset + 1).next_multiple_of(BLOCK_BYTES as u32)
                }
                Some(None) => self.skip_buffered(offset + 1),
                Some(Some(frame)) => {
                    let end = frame.end;
                    visit(offset, Some(frame));
                    end
                }
            };
        }
        Ok(())
    }

    /// The first offset from `from` on at which a frame may begin, as far as the buffer shows.
    fn skip_buffered(&self, from: u32) -> u32 {
        let rest = self.buffer.get(from as usize - self.start..).unwrap_or_default();
        from + rest.windows(HEAD_BYTES).zip(from..).take_while(|(head, at)| word(head, 2) != *at).count() as u32
    }

    /// The second copy of the frame at `offset`, if that is whole.
    pub fn copy(&mut self, folder: &Folder, name: Name, offset: u32) -> io::Result<Option<&[u8]>> {
        let at = offset as usize + COPY_DISTANCE as usize;
        let Some(Frame { end, .. }) = self.frame_from(folder, name, offset, at)? else { return Ok(None) };
        self.bytes(folder, name, at, (end - offset) as usize)
    }

    /// The frame of `offset`, from the bytes at `at`.
    fn frame_from(&mut self, folder: &Folder, name: Name, offset: u32, at: usize) -> io::Result<Option<Frame<'_>>> {
        let Some(head) = self.bytes(folder, name, at, HEAD_BYTES)? else { return Ok(None) };
        let length = HEAD_BYTES + word(head, 1) as usize;
        if word(head, 2) != offset || length == HEAD_BYTES || length > MAX_FRAME_BYTES {
            return Ok(None);
        }
        let frame = self.bytes(folder, name, at, length)?;
        let frame = frame.filter(|frame| frame[..4] == name.checksum(&frame[4..]));
        Ok(frame.map(|frame| Frame { body: &frame[HEAD_BYTES..], end: offset + length as u32, synced: word(frame, 3) }))
    }

    /// Whether a later frame says that the bad one at `bad` was synced. One that cannot be read may.
    pub fn was_synced(&mut self, folder: &Folder, name: Name, bad: u32) -> io::Result<bool> {
        Ok(readable(self.find_later_sync(folder, name, bad).map(Some))?.unwrap_or(true))
    }

    /// Whether the bad frame at `offset` is whole but for one bit. A torn write leaves whole sectors wrong, so that is damage.
    pub fn has_flipped_bit(&mut self, folder: &Folder, name: Name, offset: u32) -> io::Result<bool> {
        let Some(head) = self.bytes(folder, name, offset as usize, HEAD_BYTES)? else { return Ok(false) };
        let (stated, is_placed) = (word(head, 1), (word(head, 2) ^ offset).count_ones() <= 1);
        let lengths = (0..32).map(|bit| stated ^ (1 << bit)).chain([stated]).map(|length| HEAD_BYTES + length as usize);
        for length in lengths.filter(|length| is_placed && (HEAD_BYTES + 1..=MAX_FRAME_BYTES).contains(length)) {
            let Some(frame) = self.bytes(folder, name, offset as usize, length)? else { continue };
            let error = word(frame, 0) ^ u32::from_le_bytes(name.checksum(&frame[4..]));
            // What a flip changes in a CRC-32 depends only on its distance from the end.
            let flips = std::iter::successors(Some(1), |flip: &u32| Some((flip >> 1) ^ ((flip & 1) * 0xedb8_8320)));
            if error.is_power_of_two() || flips.take(8 * length).any(|flip| flip == error) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn find_later_sync(&mut self, folder: &Folder, name: Name, bad: u32) -> io::Result<bool> {
        let mut offset = bad + 1;
        while let Some(head) = self.bytes(folder, name, offset as usize, HEAD_BYTES)? {
            let stated = word(head, 2);
            let plausible = matches!(offset.wrapping_sub(stated), 0 | COPY_DISTANCE) && word(head, 3) > bad;
            if plausible && self.frame_from(folder, name, stated, offset as usize)?.is_some() {
                return Ok(true);
            }
            offset += 1;
        }
        Ok(false)
    }
}
