//! The datagram formats. Integers are little-endian; docs/reference/wire.md has the layout.

use bytes::{Buf, BufMut};

use crate::{
    Class, Micros,
    message::{MAX_MESSAGE_BYTES, Shape},
};

/// The kind and the session id, which start every datagram.
pub const PREFIX_BYTES: usize = 5;
/// The prefix and the datagram's number: the clear part of a sealed datagram.
pub const SEALED_HEADER_BYTES: usize = PREFIX_BYTES + 4;
pub const TAG_BYTES: usize = 16;
/// The flags and the stamp, which start a body.
const BODY_HEADER_BYTES: usize = 4;
/// Everything in a sealed datagram but its frames.
pub const DATAGRAM_OVERHEAD_BYTES: usize = SEALED_HEADER_BYTES + BODY_HEADER_BYTES + TAG_BYTES;
/// The header of a frame that holds a whole message, and of one that holds a shard of a longer one.
const WHOLE_HEADER_BYTES: usize = 9;
const SHARD_HEADER_BYTES: usize = 18;
/// Everything in a datagram of one shard but the shard.
pub const SHARD_OVERHEAD_BYTES: usize = DATAGRAM_OVERHEAD_BYTES + SHARD_HEADER_BYTES;
/// Everything in a plain datagram but its contents.
pub const PLAIN_OVERHEAD_BYTES: usize = DATAGRAM_OVERHEAD_BYTES + 1;
/// What UDP and IPv4 add to each datagram on a line.
pub const UDP_IP_HEADER_BYTES: usize = 28;
/// How far a block's number may be ahead of the oldest block that its sender still holds.
pub const WINDOW_BLOCKS: usize = 4096;
/// The most holes that a report lists for one class.
pub const MAX_HOLES: usize = 48;
/// In place of a number of missing shards: none of the block has arrived.
pub const WHOLE_BLOCK: u8 = u8::MAX;

/// In a body's flags.
const ASK: u8 = 1;
const FOLLOWS: u8 = 2;
const OFFERS_LINK: u8 = 4;
/// The first byte of a frame. Those of a whole message and of a shard have the class in their low bits.
const PADDING: u8 = 0;
const REPORT: u8 = 1;
pub const PLAIN: u8 = 2;
const WHOLE: u8 = 4;
const SHARD: u8 = 8;
const CLASS_MASK: u8 = 0b11;

/// The sender's clock when a datagram left, in steps of 16 µs. It wraps after 268 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp(u32);

impl Stamp {
    const STEP: Micros = 16;

    pub fn at(time: Micros) -> Self {
        Self((time / Self::STEP) as u32 & 0xff_ffff)
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0.to_le_bytes()[..3]);
    }

    pub fn decode(input: &mut &[u8]) -> Option<Self> {
        Some(Self(input.try_get_uint_le(3).ok()? as u32))
    }

    pub fn minus(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0) & 0xff_ffff)
    }

    /// Reads a difference as the nearest that it can stand for, which may be negative.
    pub fn signed_micros(self) -> i64 {
        i64::from((self.0 << 8) as i32 >> 8) * Self::STEP as i64
    }
}

/// The first byte of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Hello = 0x11,
    Welcome = 0x12,
    /// "I know no such session." It is not authenticated, so it only prompts a new handshake.
    Reset = 0x13,
    Sealed = 0x14,
    /// "Send that hello again with this in it", which only the true owner of an address can do.
    Cookie = 0x15,
    /// Sealed too, and part of a link's stream. The kernel steers it to a socket of its own.
    Prompt = 0x16,
}

pub fn prefix(kind: Kind, session: u32) -> [u8; PREFIX_BYTES] {
    let [a, b, c, d] = session.to_le_bytes();
    [kind as u8, a, b, c, d]
}

pub fn read_prefix(mut datagram: &[u8]) -> Option<(Kind, u32)> {
    let first = datagram.try_get_u8().ok()?;
    let kind = [Kind::Prompt, Kind::Sealed, Kind::Hello, Kind::Welcome, Kind::Reset, Kind::Cookie]
        .into_iter()
        .find(|kind| *kind as u8 == first)?;
    Some((kind, datagram.try_get_u32_le().ok()?))
}

/// Splits a batch into runs of datagrams that have the same prefix, or none that is valid.
pub fn runs(mut batch: &mut [u8], segment: usize) -> impl Iterator<Item = (Option<(Kind, u32)>, &mut [u8])> {
    std::iter::from_fn(move || {
        let prefix = read_prefix(batch.chunks(segment).next()?);
        let alike = batch.chunks(segment).take_while(|datagram| read_prefix(datagram) == prefix).count();
        Some((prefix, batch.split_off_mut(..batch.len().min(alike * segment))?))
    })
}

/// Says where a shard belongs. The shard's length gives the rest of the message's [`Shape`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardHeader {
    pub class: Class,
    /// Blocks are numbered for each class and session.
    pub sequence: u32,
    /// The sender will never again send a block numbered below `sequence - behind`.
    pub behind: u16,
    /// The `sequence` of the message's first block. Its low 24 bits are sent, which tell unfinished messages apart.
    pub message: u32,
    pub message_bytes: u32,
    pub block: u16,
    pub index: u8,
}

/// Which blocks of one class have arrived: all below `next`, but for the holes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub next: u32,
    /// Each incomplete block's sequence number, and how many more shards it needs.
    pub holes: Vec<(u32, u8)>,
}

/// Totals of a session's datagrams whose fate is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LossCounts {
    pub datagrams: u32,
    pub lost: u32,
    /// Runs of lost datagrams.
    pub bursts: u32,
    /// The runs that ended inside a send, and so did not take all of it.
    pub ended_inside: u32,
}

/// What a receiver tells the sender.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// One more than the highest datagram number received.
    pub seen: u32,
    /// Microseconds between that datagram's arrival and this report.
    pub held: u32,
    /// The least that any of the latest datagrams waited in queues, in microseconds.
    pub queueing: u32,
    /// All bytes received, with their UDP and IP headers. It wraps.
    pub bytes: u32,
    pub counts: LossCounts,
    /// For `Urgent` and `Bulk`.
    pub progress: [Progress; 2],
}

impl Report {
    /// The whole frame.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(64);
        out.put_u8(REPORT);
        let LossCounts { datagrams, lost, bursts, ended_inside } = self.counts;
        for word in [self.seen, self.held, self.queueing, self.bytes, datagrams, lost, bursts, ended_inside] {
            out.put_u32_le(word);
        }
        for progress in &self.progress {
            out.put_u32_le(progress.next);
            out.put_u8(progress.holes.len() as u8);
            for &(sequence, need) in &progress.holes {
                out.put_u16_le((progress.next - sequence) as u16);
                out.put_u8(need);
            }
        }
        out
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        let mut word = || input.try_get_u32_le().ok();
        let (seen, held, queueing, bytes) = (word()?, word()?, word()?, word()?);
        let counts = LossCounts { datagrams: word()?, lost: word()?, bursts: word()?, ended_inside: word()? };
        let mut progress = || {
            let next = input.try_get_u32_le().ok()?;
            let count = usize::from(input.try_get_u8().ok()?);
            let hole = |_| Some((next.checked_sub(input.try_get_u16_le().ok()?.into())?, input.try_get_u8().ok()?));
            let holes = (count <= MAX_HOLES).then_some(0..count)?.map(hole).collect::<Option<_>>()?;
            Some(Progress { next, holes })
        };
        Some(Self { seen, held, queueing, bytes, counts, progress: [progress()?, progress()?] })
    }
}

/// A shard whose header agrees with its shape.
#[derive(Debug, PartialEq, Eq)]
pub struct Shard<'a> {
    pub header: ShardHeader,
    pub shape: Shape,
    pub data: &'a [u8],
}

impl ShardHeader {
    /// The size of a frame with one shard of `shape`.
    pub fn frame_bytes(shape: Shape) -> usize {
        shape.shard_bytes + if shape.shards == 1 { WHOLE_HEADER_BYTES } else { SHARD_HEADER_BYTES }
    }

    /// Writes a frame. A last shard that is short is padded.
    pub fn encode(&self, shape: Shape, data: &[u8], out: &mut Vec<u8>) {
        let is_whole = shape.shards == 1;
        out.put_u8(if is_whole { WHOLE } else { SHARD } | self.class as u8);
        out.put_u32_le(self.sequence);
        out.put_u16_le(self.behind);
        out.put_u16_le(shape.shard_bytes as u16);
        if !is_whole {
            out.put_uint_le(self.message.into(), 3);
            out.put_uint_le(self.message_bytes.into(), 3);
            out.put_u16_le(self.block);
            out.put_u8(self.index);
        }
        out.extend_from_slice(data);
        out.put_bytes(0, shape.shard_bytes - data.len());
    }
}

impl<'a> Shard<'a> {
    fn decode(first: u8, input: &mut &'a [u8]) -> Option<Self> {
        let class = *Class::ALL.get(usize::from(first & CLASS_MASK))?;
        let sequence = input.try_get_u32_le().ok().filter(|sequence| *sequence < u32::MAX)?;
        let behind = input.try_get_u16_le().ok().filter(|behind| usize::from(*behind) < WINDOW_BLOCKS)?;
        let length = input.try_get_u16_le().ok()?;
        let mut header = ShardHeader {
            class,
            sequence,
            behind,
            message: sequence,
            message_bytes: length.into(),
            block: 0,
            index: 0,
        };
        let is_whole = first & !CLASS_MASK == WHOLE;
        if !is_whole {
            header.message = input.try_get_uint_le(3).ok()? as u32;
            header.message_bytes =
                input.try_get_uint_le(3).ok().filter(|bytes| *bytes <= MAX_MESSAGE_BYTES as u64)? as u32;
            header.block = input.try_get_u16_le().ok()?;
            header.index = input.try_get_u8().ok()?;
        }
        let data = input.split_off(..usize::from(length))?;
        let shape = Shape::new(header.message_bytes as usize, data.len())?;
        (is_whole == (shape.shards == 1) && usize::from(header.block) < shape.blocks()).then_some(Shard {
            header,
            shape,
            data,
        })
    }
}

/// The plain text of a sealed datagram.
#[derive(Debug, PartialEq, Eq)]
pub struct Body<'a> {
    /// The sender wants a report at once.
    pub ask: bool,
    /// It is not the first datagram of its send.
    pub follows: bool,
    /// The sender takes a link's datagrams in this session.
    pub offers_link: bool,
    pub stamp: Stamp,
    pub report: Option<Report>,
    pub shards: Vec<Shard<'a>>,
    /// The contents of a plain frame, which takes the rest of the body.
    pub plain: &'a [u8],
}

impl<'a> Body<'a> {
    /// Writes what comes before the frames. Zeros after them are padding.
    pub fn encode_header(out: &mut Vec<u8>, [ask, follows, offers_link]: [bool; 3], stamp: Stamp) {
        out.put_u8((u8::from(ask) * ASK) | (u8::from(follows) * FOLLOWS) | (u8::from(offers_link) * OFFERS_LINK));
        stamp.encode(out);
    }

    pub fn decode(mut input: &'a [u8]) -> Option<Self> {
        let flags = input.try_get_u8().ok().filter(|flags| flags & !(ASK | FOLLOWS | OFFERS_LINK) == 0)?;
        let [ask, follows, offers_link] = [ASK, FOLLOWS, OFFERS_LINK].map(|flag| flags & flag != 0);
        let stamp = Stamp::decode(&mut input)?;
        let mut body = Self { ask, follows, offers_link, stamp, report: None, shards: Vec::new(), plain: &[] };
        while let Ok(first) = input.try_get_u8() {
            match first {
                PADDING => break,
                PLAIN if !input.is_empty() => body.plain = std::mem::take(&mut input),
                REPORT if body.report.is_none() => body.report = Some(Report::decode(&mut input)?),
                _ if matches!(first & !CLASS_MASK, WHOLE | SHARD) => {
                    body.shards.push(Shard::decode(first, &mut input)?)
                }
                _ => return None,
            }
        }
        Some(body)
    }
}
