//! The followers' streams. Only their messages exist so far.
#![expect(dead_code, reason = "nothing sends the messages yet")]

mod wire;

use bytes::Bytes;
use tidewater_rules::{Position, PublicKey};

pub use self::wire::{Stripes, is_cursor};
pub(crate) use self::wire::{is_chunk, is_for_streams};
use crate::{Relay, relay::Junk};

/// About `bytes` of the final fragments of `stripes` above `after`, with their certificates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Read {
    pub stripes: Stripes,
    pub after: Position,
    pub bytes: usize,
}

#[derive(Default)]
pub(crate) struct Streams {
    taken: Position,
}

impl Streams {
    /// The end of what this node has without a gap.
    pub fn taken(&self) -> Position {
        self.taken
    }

    pub fn deadline(&self) -> u64 {
        u64::MAX
    }
}

impl Relay {
    pub(crate) fn on_stream_message(&mut self, _: PublicKey, bytes: &Bytes) -> Result<(), Junk> {
        wire::Message::decode(bytes).map(drop).ok_or(Junk)
    }

    pub(crate) fn tick_streams(&mut self) {}
}
