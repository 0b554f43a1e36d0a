//! The checksummed frame around everything that a replica stores.
//!
//! Layout: `TWLG`, the CRC-32 of all that follows it, the format version, the payload's length (4 bytes each,
//! little-endian), and the payload.

use std::ops::Range;

const MAGIC: &[u8; 4] = b"TWLG";
const VERSION: u32 = 1;
pub const HEADER_BYTES: usize = 16;

#[derive(Debug, PartialEq, Eq)]
pub enum Unreadable {
    Damaged,
    Version(u32),
}

pub fn header(payload: &[u8]) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..4].copy_from_slice(MAGIC);
    header[8..12].copy_from_slice(&VERSION.to_le_bytes());
    header[12..].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    let mut checksum = crc32fast::Hasher::new();
    checksum.update(&header[8..]);
    checksum.update(payload);
    header[4..8].copy_from_slice(&checksum.finalize().to_le_bytes());
    header
}

pub fn wrap(payload: &[u8]) -> Vec<u8> {
    [&header(payload), payload].concat()
}

/// Where the frame at the start of `bytes` says that it ends.
pub fn claimed_end(bytes: &[u8]) -> Option<usize> {
    let length = bytes.strip_prefix(MAGIC)?.get(8..)?.first_chunk()?;
    Some(HEADER_BYTES + u32::from_le_bytes(*length) as usize)
}

/// Where the payload of the frame at the start of `bytes` lies.
pub fn payload(bytes: &[u8]) -> Result<Range<usize>, Unreadable> {
    let end = claimed_end(bytes).ok_or(Unreadable::Damaged)?;
    let field = |at: usize| u32::from_le_bytes([bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]]);
    match bytes.get(8..end).map(crc32fast::hash) {
        Some(checksum) if checksum == field(4) && field(8) == VERSION => Ok(HEADER_BYTES..end),
        Some(checksum) if checksum == field(4) => Err(Unreadable::Version(field(8))),
        _ => Err(Unreadable::Damaged),
    }
}

/// The payloads of the whole frames that start anywhere in `bytes`, even inside one another.
pub fn search(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    (0..bytes.len()).filter_map(|at| Some(&bytes[at..][payload(&bytes[at..]).ok()?]))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn any_flip_or_cut_is_noticed() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..2_000 {
            let contents: Vec<u8> = (0..rng.random_range(0..200)).map(|_| rng.random()).collect();
            let mut frame = wrap(&contents);
            assert_eq!(frame[payload(&frame).unwrap()], contents);
            let at = rng.random_range(0..frame.len());
            assert_eq!(payload(&frame[..at]), Err(Unreadable::Damaged));
            frame[at] ^= 1 << rng.random_range(0..8);
            assert_eq!(payload(&frame), Err(Unreadable::Damaged));
        }
    }
}
