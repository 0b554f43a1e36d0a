//! A file as it lies in a pack: its frame, spread over whole 4 KiB blocks.
//!
//! The first block is the *head*: `TWPK`, the CRC-32 of the block's rest, the block's own offset (8 bytes), the length of the
//! file's name (1 byte), the name, and the start of the frame. Each further block has a zero, and then more of the frame. So no
//! bytes that a user chose can pass for a head, and a scan finds the next file after any damage.

use std::ops::Range;

use bytes::Bytes;
use tidewater_store::{BLOCK_BYTES, Blocks};

use super::Key;
use crate::frame;

const MAGIC: &[u8; 4] = b"TWPK";
const NAME_AT: usize = 17;

fn length(frame_at: usize, frame_bytes: usize) -> usize {
    BLOCK_BYTES * (1 + (frame_at + frame_bytes).saturating_sub(BLOCK_BYTES).div_ceil(BLOCK_BYTES - 1))
}

/// It is no record until it is [placed](place).
pub fn lay_out(key: Key, payload: &[u8]) -> Blocks {
    let (name, mut blocks) = (key.name(), Blocks::default());
    let start = [MAGIC, &[0; 12][..], &[name.len() as u8], name.as_bytes(), &frame::header(payload)].concat();
    blocks.resize(length(start.len(), payload.len()));
    let (first, rest) = payload.split_at(payload.len().min(BLOCK_BYTES - start.len()));
    blocks[..start.len()].copy_from_slice(&start);
    blocks[start.len()..][..first.len()].copy_from_slice(first);
    for (block, part) in blocks.chunks_mut(BLOCK_BYTES).skip(1).zip(rest.chunks(BLOCK_BYTES - 1)) {
        block[1..][..part.len()].copy_from_slice(part);
    }
    blocks
}

pub fn place(blocks: &mut [u8], offset: u64) {
    blocks[8..16].copy_from_slice(&offset.to_le_bytes());
    let checksum = crc32fast::hash(&blocks[8..BLOCK_BYTES]);
    blocks[4..8].copy_from_slice(&checksum.to_le_bytes());
}

/// The file that begins with this block, and the bytes that it takes. `None` unless the block is a whole head of that offset.
pub fn head(block: &[u8], offset: u64) -> Option<(Key, Range<u64>)> {
    let block = block.get(..BLOCK_BYTES).filter(|block| block.starts_with(MAGIC))?;
    if block[8..16] != offset.to_le_bytes() || block[4..8] != crc32fast::hash(&block[8..]).to_le_bytes() {
        return None;
    }
    let (name, frame) = block[NAME_AT..].split_at(block[NAME_AT - 1].into());
    let bytes = length(NAME_AT + name.len(), frame::claimed_end(frame)?);
    Some((Key::parse(str::from_utf8(name).ok()?)?, offset..offset + bytes as u64))
}

/// `None` if the frame is damaged. The blocks must begin with a [`head`].
pub fn payload(mut blocks: Vec<u8>) -> Option<Bytes> {
    let mut end = BLOCK_BYTES;
    for start in (BLOCK_BYTES..blocks.len()).step_by(BLOCK_BYTES) {
        blocks.copy_within(start + 1..start + BLOCK_BYTES, end);
        end += BLOCK_BYTES - 1;
    }
    let frame_at = NAME_AT + usize::from(blocks[NAME_AT - 1]);
    let frame = Bytes::from(blocks).slice(frame_at..end);
    frame::payload(&frame).ok().map(|payload| frame.slice(payload))
}
