//! The datagram formats. Integers are little-endian; docs/network.md has the layout.

use bytes::{Buf, BufMut};

use crate::{
    Class,
    message::{MAX_MESSAGE_BYTES, Shape},
};

/// The kind and the session id, which start every datagram.
pub const PREFIX_BYTES: usize = 5;
/// The prefix and the datagram's number: the clear part of a sealed datagram.
pub const SEALED_HEADER_BYTES: usize = PREFIX_BYTES + 4;
pub const TAG_BYTES: usize = 16;
/// Everything in a shard's datagram but the shard: the header, flags, shard header and tag.
pub const SHARD_OVERHEAD_BYTES: usize = SEALED_HEADER_BYTES + 1 + 17 + TAG_BYTES;
/// How far a block's number may be ahead of the oldest block that its sender still holds.
pub const WINDOW_BLOCKS: usize = 4096;
/// The most holes that a report lists for one class.
pub const MAX_HOLES: usize = 48;
/// In place of a number of missing shards: none of the block has arrived.
pub const WHOLE_BLOCK: u8 = u8::MAX;

const ASK: u8 = 0b100;
const REPORT: u8 = 0b1000;
const CLASS_MASK: u8 = 0b11;

/// The first byte of a datagram. Its high half is the format's version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Hello = 0x11,
    Welcome = 0x12,
    /// "I know no such session." It is not authenticated, so it only prompts a new handshake.
    Reset = 0x13,
    Sealed = 0x14,
}

pub fn prefix(kind: Kind, session: u32) -> [u8; PREFIX_BYTES] {
    let [a, b, c, d] = session.to_le_bytes();
    [kind as u8, a, b, c, d]
}

pub fn read_prefix(mut datagram: &[u8]) -> Option<(Kind, u32)> {
    let first = datagram.try_get_u8().ok()?;
    let kind = [Kind::Sealed, Kind::Hello, Kind::Welcome, Kind::Reset].into_iter().find(|kind| *kind as u8 == first)?;
    Some((kind, datagram.try_get_u32_le().ok()?))
}

/// Says where a shard belongs. The shard's length gives the rest of the message's [`Shape`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardHeader {
    pub class: Class,
    /// Blocks are numbered for each class and session.
    pub sequence: u32,
    /// The sender will never again send a block numbered below `sequence - behind`.
    pub behind: u16,
    /// The `sequence` of the message's first block.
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
}

/// What a receiver tells the sender.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// One more than the highest datagram number received.
    pub seen: u32,
    /// Microseconds between that datagram's arrival and this report.
    pub held: u32,
    pub counts: LossCounts,
    /// For `Urgent` and `Bulk`.
    pub progress: [Progress; 2],
}

impl Report {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(64);
        for word in [self.seen, self.held, self.counts.datagrams, self.counts.lost, self.counts.bursts] {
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
        let (seen, held) = (word()?, word()?);
        let counts = LossCounts { datagrams: word()?, lost: word()?, bursts: word()? };
        let mut progress = || {
            let next = input.try_get_u32_le().ok()?;
            let count = usize::from(input.try_get_u8().ok()?);
            let hole = |_| Some((next.checked_sub(input.try_get_u16_le().ok()?.into())?, input.try_get_u8().ok()?));
            let holes = (count <= MAX_HOLES).then_some(0..count)?.map(hole).collect::<Option<_>>()?;
            Some(Progress { next, holes })
        };
        Some(Self { seen, held, counts, progress: [progress()?, progress()?] })
    }
}

/// A shard whose header agrees with its shape.
#[derive(Debug, PartialEq, Eq)]
pub struct Shard<'a> {
    pub header: ShardHeader,
    pub shape: Shape,
    pub data: &'a [u8],
}

/// The plain text of a sealed datagram.
#[derive(Debug, PartialEq, Eq)]
pub struct Body<'a> {
    /// The sender wants a report at once.
    pub ask: bool,
    pub report: Option<Report>,
    pub shard: Option<Shard<'a>>,
}

impl<'a> Body<'a> {
    /// Writes all of a body but the shard's data, which follows it. `report` is an encoded report, or empty.
    pub fn encode_head(out: &mut Vec<u8>, ask: bool, report: &[u8], shard: Option<&ShardHeader>) {
        let class = shard.map_or(0, |header| header.class as u8 + 1);
        out.put_u8(class | if ask { ASK } else { 0 } | if report.is_empty() { 0 } else { REPORT });
        out.extend_from_slice(report);
        if let Some(header) = shard {
            out.put_u32_le(header.sequence);
            out.put_u16_le(header.behind);
            out.put_u32_le(header.message);
            out.put_u32_le(header.message_bytes);
            out.put_u16_le(header.block);
            out.put_u8(header.index);
        }
    }

    pub fn decode(mut input: &'a [u8]) -> Option<Self> {
        let flags = input.try_get_u8().ok().filter(|flags| flags & !(ASK | REPORT | CLASS_MASK) == 0)?;
        let report = if flags & REPORT == 0 { None } else { Some(Report::decode(&mut input)?) };
        let shard = match usize::from(flags & CLASS_MASK) {
            0 if input.is_empty() => None,
            0 => return None,
            class => Some(decode_shard(Class::ALL[class - 1], input)?),
        };
        Some(Self { ask: flags & ASK != 0, report, shard })
    }
}

fn decode_shard(class: Class, mut input: &[u8]) -> Option<Shard<'_>> {
    let header = ShardHeader {
        class,
        sequence: input.try_get_u32_le().ok().filter(|sequence| *sequence < u32::MAX)?,
        behind: input.try_get_u16_le().ok().filter(|behind| usize::from(*behind) < WINDOW_BLOCKS)?,
        message: input.try_get_u32_le().ok()?,
        message_bytes: input.try_get_u32_le().ok().filter(|bytes| *bytes as usize <= MAX_MESSAGE_BYTES)?,
        block: input.try_get_u16_le().ok()?,
        index: input.try_get_u8().ok()?,
    };
    let shape = Shape::new(header.message_bytes as usize, input.len())?;
    (usize::from(header.block) < shape.blocks()).then_some(Shard { header, shape, data: input })
}
