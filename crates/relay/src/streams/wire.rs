//! The streams' messages: the channel byte, a version that 0.5.0 ignores, a Borsh value, and for a chunk its segment.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_rules::{Position, Segment};

use crate::{
    CHANNEL,
    bundle::{STRIPES, Stripe},
    wire::Part,
};

const VERSION: u8 = 4;
const CURSOR: u8 = 0;
const CHUNK: u8 = 3;
/// So many fragments in a row belong to one stripe. Longer runs save messages, and lengthen the tail of the lag.
pub(super) const CHUNK_FRAGMENTS: u32 = 4;

pub(super) fn stripe_at(position: Position) -> Stripe {
    let stripes = u64::from(STRIPES);
    ((position.slot.0 % stripes + u64::from(position.sequence / CHUNK_FRAGMENTS)) % stripes) as Stripe
}

/// A set of stripes, with a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stripes(u8);

impl Stripes {
    pub(super) const ALL: Stripes = Stripes((1 << STRIPES) - 1);

    pub(super) fn with(self, stripe: Stripe) -> Stripes {
        Stripes(self.0 | 1 << stripe)
    }

    pub(super) fn only(stripe: Stripe) -> Stripes {
        Stripes::default().with(stripe)
    }

    pub(super) fn contains(self, stripe: Stripe) -> bool {
        self.0 & 1 << stripe != 0
    }

    pub(super) fn iter(self) -> impl Iterator<Item = Stripe> {
        (0..STRIPES).filter(move |stripe| self.contains(*stripe))
    }

    /// Whether the fragment at `position` is in one of them.
    pub fn carry(self, position: Position) -> bool {
        self.contains(stripe_at(position))
    }
}

/// What some stripes have from one position up to another, which is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Range {
    pub stripes: Stripes,
    pub from: Position,
    pub before: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Cursor {
    pub stripe: Stripe,
    /// A new number makes the parent forget what it has sent.
    pub generation: u32,
    /// The child has the stripe up to here.
    pub taken: Position,
    /// How many bytes above that the parent may have sent.
    pub window: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Message {
    /// To a parent. It also renews the lease.
    Cursor { cursor: Cursor, part: Part },
    /// To anyone: send about `bytes` of this range if you have them, and any checkpoint above mine.
    Borrow { range: Range, bytes: u32, checkpoint: Position },
    /// The answer: so many chunks are on their way.
    Lent { stripes: Stripes, chunks: u16 },
    /// The tail is a [`Segment`]. It `is_old` if it has waited at some node on its way, so the receiver is behind.
    Chunk { is_old: bool },
}

pub(crate) fn is_for_streams(bytes: &[u8]) -> bool {
    matches!(*bytes, [CHANNEL, VERSION, ..=CHUNK, ..])
}

pub fn is_chunk(bytes: &[u8]) -> bool {
    bytes.starts_with(&[CHANNEL, VERSION, CHUNK])
}

/// Whether a relay's message is a child's cursor. It takes next to no work, and the child's stream may wait for it.
pub fn is_cursor(bytes: &[u8]) -> bool {
    bytes.starts_with(&[CHANNEL, VERSION, CURSOR])
}

pub(super) fn encode_chunk(chunk: &Segment, is_old: bool) -> Bytes {
    let mut bytes = Vec::with_capacity(4 + borsh::object_length(chunk).unwrap_or(0));
    bytes.extend([CHANNEL, VERSION, CHUNK, is_old.into()]);
    borsh::to_writer(&mut bytes, chunk).expect("writing to memory cannot fail");
    bytes.into()
}

impl Message {
    pub fn encode(&self) -> Bytes {
        [&[CHANNEL, VERSION], &tidewater_rules::encode(self)[..]].concat().into()
    }

    /// The message and its tail, if they are well formed.
    pub fn decode(bytes: &Bytes) -> Option<(Message, Bytes)> {
        let mut tail = bytes.strip_prefix(&[CHANNEL, VERSION])?;
        let message = Message::deserialize(&mut tail).ok()?;
        let is_well_formed = match message {
            Message::Cursor { cursor, .. } => cursor.stripe < STRIPES && tail.is_empty(),
            Message::Borrow { range, .. } => {
                // The disk would be searched to its end for a stripe that does not exist.
                (1..=Stripes::ALL.0).contains(&range.stripes.0) && range.from < range.before && tail.is_empty()
            }
            Message::Lent { .. } => tail.is_empty(),
            Message::Chunk { .. } => true,
        };
        is_well_formed.then(|| (message, bytes.slice_ref(tail)))
    }
}
