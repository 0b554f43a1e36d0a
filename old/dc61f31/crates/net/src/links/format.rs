//! What a link's datagram holds once it is opened. Integers are little-endian; docs/internals/network.md has the layout.

use std::ops::Range;

use bytes::{Buf, BufMut};

use crate::{
    MAX_MESSAGE_BYTES, Micros,
    wire::{SEALED_HEADER_BYTES, Stamp, TAG_BYTES},
};

const HEADER_BYTES: usize = 35;
/// Everything in a datagram but its payload.
pub const OVERHEAD_BYTES: usize = SEALED_HEADER_BYTES + HEADER_BYTES + TAG_BYTES;
pub const WHOLE_HEADER_BYTES: usize = 3;
pub const PART_HEADER_BYTES: usize = 13;
/// The most runs of missing symbols in a report. They fit the smallest datagram.
const MAX_HOLES: usize = 100;
/// The unit of the times in an [`Acknowledgement`].
pub const TIME_STEP: Micros = 32;

const ASK: u8 = 1;
const FOLLOWS: u8 = 2;
const LULL: u8 = 4;
const THROTTLED: u8 = 8;
const WHOLE: u8 = 1;
const PART: u8 = 2;

/// What each datagram says of the other direction. All of it is cumulative, so only the newest counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Acknowledgement {
    /// All symbols below this are known.
    pub known: u32,
    /// One more than the highest datagram number received, and the time since that came.
    pub seen: u32,
    pub held: u16,
    /// The standing queue.
    pub queueing: u16,
    /// The low bits of the totals in a [`Report`](crate::wire::Report).
    pub bytes: u32,
    pub counts: [u16; 4],
}

/// What a datagram's payload is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// Runs of missing symbols, or none.
    Holes,
    /// Frames, as the stream's symbol with this index.
    Symbol(u32),
    /// Parity of these symbols. Its row is the datagram's number.
    Parity(Range<u32>),
    /// Frames outside the stream, in several datagrams in a row.
    Loose { copy: u8, copies: u8 },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// The sender wants an acknowledgement at once.
    pub ask: bool,
    /// It is not the first datagram of its send.
    pub follows: bool,
    /// See [`Call`](crate::throttle::Call).
    pub calls_for_lull: bool,
    /// The sender's throttle for this link is tight, so the receiver should give it less to answer.
    pub is_throttled: bool,
    pub stamp: Stamp,
    pub acknowledgement: Acknowledgement,
    /// The sender holds no symbol below this.
    pub floor: u32,
    pub content: Content,
}

impl Header {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let (kind, place, count) = match &self.content {
            Content::Holes => (0, 0, 0),
            Content::Symbol(index) => (1, index - self.floor, 0),
            Content::Parity(span) => (2, span.start - self.floor, span.len() as u8),
            Content::Loose { copy, copies } => (3, u32::from(*copy), *copies),
        };
        let Acknowledgement { known, seen, held, queueing, bytes, counts } = self.acknowledgement;
        let flags =
            [(self.ask, ASK), (self.follows, FOLLOWS), (self.calls_for_lull, LULL), (self.is_throttled, THROTTLED)];
        out.put_u8(flags.into_iter().fold(kind << 4, |byte, (is_set, flag)| byte | (u8::from(is_set) * flag)));
        self.stamp.encode(out);
        [known, seen, bytes, self.floor].into_iter().for_each(|word| out.extend_from_slice(&word.to_le_bytes()));
        for half in [held, queueing].into_iter().chain(counts).chain([place as u16]) {
            out.extend_from_slice(&half.to_le_bytes());
        }
        out.put_u8(count);
    }

    /// Leaves the payload in `input`.
    pub fn decode(input: &mut &[u8]) -> Option<Self> {
        let mut header = input.split_off(..HEADER_BYTES)?;
        let (flags, stamp) = (header.get_u8(), Stamp::decode(&mut header)?);
        let [known, seen, bytes, floor] = [(); 4].map(|()| header.get_u32_le());
        let [held, queueing, counts @ .., place] = [(); 7].map(|()| header.get_u16_le());
        let (index, count) = (floor.checked_add(place.into())?, header.get_u8());
        let content = match flags >> 4 {
            0 => Content::Holes,
            1 => Content::Symbol(index),
            2 => Content::Parity(index..index.checked_add(count.into())?),
            3 if place < count.into() => Content::Loose { copy: place as u8, copies: count },
            _ => return None,
        };
        let acknowledgement = Acknowledgement { known, seen, held, queueing, bytes, counts };
        let [ask, follows, calls_for_lull, is_throttled] =
            [ASK, FOLLOWS, LULL, THROTTLED].map(|flag| flags & flag != 0);
        Some(Self { ask, follows, calls_for_lull, is_throttled, stamp, acknowledgement, floor, content })
    }
}

/// Writes the first runs of `missing`, which rises from `known`: for each its distance from the last, and its length.
pub fn encode_holes(known: u32, missing: impl Iterator<Item = u32>, out: &mut Vec<u8>) {
    let (mut missing, mut end) = (missing.peekable(), known);
    for _ in 0..MAX_HOLES {
        let Some(start) = missing.next() else { return };
        out.put_u16_le((start - end) as u16);
        end = start + 1;
        while missing.next_if_eq(&end).is_some() {
            end += 1;
        }
        out.put_u16_le((end - start) as u16);
    }
}

pub fn decode_holes(known: u32, mut input: &[u8]) -> impl Iterator<Item = Range<u32>> {
    let mut end = known;
    let next = move || {
        let start = end.checked_add(input.try_get_u16_le().ok()?.into())?;
        end = start.checked_add(input.try_get_u16_le().ok()?.into())?;
        (start < end).then_some(start..end)
    };
    std::iter::from_fn(next).take(MAX_HOLES)
}

/// Where a part lies in its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The symbol in which the message begins. No other that begins there goes on beyond it.
    pub first_symbol: u32,
    pub message_bytes: usize,
    pub offset: usize,
}

/// A whole message, or a part that has a place in one.
#[derive(Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    pub place: Option<Place>,
    pub data: &'a [u8],
}

impl<'a> Frame<'a> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_u8(if self.place.is_some() { PART } else { WHOLE });
        out.put_u16_le(self.data.len() as u16);
        if let Some(place) = self.place {
            out.put_u32_le(place.first_symbol);
            out.put_uint_le(place.message_bytes as u64, 3);
            out.put_uint_le(place.offset as u64, 3);
        }
        out.extend_from_slice(self.data);
    }

    /// `None` at the padding, or at anything malformed.
    pub fn decode(input: &mut &'a [u8]) -> Option<Self> {
        let kind = input.try_get_u8().ok().filter(|kind| matches!(*kind, WHOLE | PART))?;
        let bytes = usize::from(input.try_get_u16_le().ok().filter(|bytes| *bytes > 0)?);
        let mut place = None;
        if kind == PART {
            let first_symbol = input.try_get_u32_le().ok()?;
            let message_bytes = input.try_get_uint_le(3).ok()? as usize;
            let offset = input.try_get_uint_le(3).ok()? as usize;
            let fits = offset + bytes <= message_bytes && message_bytes <= MAX_MESSAGE_BYTES;
            place = Some(fits.then_some(Place { first_symbol, message_bytes, offset })?);
        }
        Some(Self { place, data: input.split_off(..bytes)? })
    }
}
