//! How shards cross one link: as a *parcel* of coded symbols, in plain datagrams that nobody acknowledges.
//!
//! The sender adds about as much parity as the loss calls for. A receiver that is left short asks for a *top-up* of just
//! so many more. That takes fewer bytes than parity which would always suffice, and no message at all when it did.

mod inbox;
mod outbox;
#[cfg(test)]
mod tests;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_erasure::{MAX_DATA_SHARDS as MAX_BLOCK_SYMBOLS, MAX_SHARDS as BLOCK_INDICES};
use tidewater_rules::{PublicKey, encode};

pub(crate) use self::{
    inbox::Inbox,
    outbox::{Outbox, Recipient},
};
use crate::{CHANNEL, MAX_BUNDLE_BYTES};

/// The second byte of a plain datagram, where other messages have their version.
const PLAIN: u8 = 0x83;
/// The variants of [`Record`].
const RECORD_KINDS: u8 = 2;
/// All of a datagram's contents but its symbol.
const SYMBOL_HEADER_BYTES: usize = 18;
/// Symbols are whole SIMD words, and not so small that their headers outweigh them.
const SYMBOL_ALIGN: usize = 32;
const MIN_SYMBOL_BYTES: usize = 256;
/// Large datagrams are used only as far as a parcel still has this many, since few need much more parity.
const ENOUGH_SYMBOLS: usize = 12;
const USUAL_SYMBOL_BYTES: usize = 1_152;
/// A quarter of the largest bundle, with its manifest.
const MAX_PARCEL_BYTES: usize = MAX_BUNDLE_BYTES / 4 + (8 << 10);

/// What every symbol says of its parcel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Label {
    /// The sender numbers its parcels.
    serial: u16,
    /// The start of the bundle's id. It is only a hint.
    topic: Topic,
    /// The receiver gets more shards than it needs, so it can probably do without this one.
    is_spare: bool,
    message_bytes: u32,
    symbol_bytes: u16,
}

pub(crate) type Topic = [u8; 4];

impl Label {
    /// The size of the symbols for a message, if a datagram has `room` for so many bytes.
    fn symbol_bytes_for(message_bytes: usize, room: usize) -> u16 {
        let most = (message_bytes / ENOUGH_SYMBOLS).max(USUAL_SYMBOL_BYTES).min(room - SYMBOL_HEADER_BYTES);
        let symbols = message_bytes.div_ceil(most - most % SYMBOL_ALIGN);
        message_bytes.div_ceil(symbols).next_multiple_of(SYMBOL_ALIGN).max(MIN_SYMBOL_BYTES) as u16
    }

    fn is_well_formed(&self) -> bool {
        (1..=MAX_PARCEL_BYTES).contains(&(self.message_bytes as usize))
            && usize::from(self.symbol_bytes) >= MIN_SYMBOL_BYTES
    }

    fn symbols(&self) -> usize {
        (self.message_bytes as usize).div_ceil(self.symbol_bytes.into())
    }

    fn blocks(&self) -> usize {
        self.symbols().div_ceil(MAX_BLOCK_SYMBOLS)
    }

    /// Which of the message's symbols make up a block. The blocks are as even as can be.
    fn symbols_of(&self, block: u8) -> Range<usize> {
        let start = |block: usize| block * self.symbols() / self.blocks();
        start(block.into())..start(usize::from(block) + 1)
    }
}

/// What a plain datagram holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// The symbol follows. Those with the lowest indices are the block's data, and any as many rebuild it.
    Symbol {
        label: Label,
        block: u8,
        index: u8,
    },
    TopUp(TopUp),
}

/// Asks for `count` more symbols of a block. Copies of one request have the same `attempt`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TopUp {
    serial: u16,
    block: u8,
    first: u8,
    count: u8,
    attempt: u8,
}

impl Record {
    /// Whether a message is made of plain datagrams, end to end.
    pub fn begins(bytes: &[u8]) -> bool {
        bytes.starts_with(&[CHANNEL, PLAIN])
    }

    /// Whether the next record is of a kind that only a later release knows. Its length is then unknown too.
    pub fn is_of_unknown_kind(bytes: &[u8]) -> bool {
        matches!(*bytes, [CHANNEL, PLAIN, kind, ..] if kind >= RECORD_KINDS)
    }

    fn encode(&self) -> Vec<u8> {
        [&[CHANNEL, PLAIN], &encode(self)[..]].concat()
    }

    /// Takes the next record and its symbol from `input`, if they are well formed.
    pub fn take<'a>(input: &mut &'a [u8]) -> Option<(Record, &'a [u8])> {
        *input = input.strip_prefix(&[CHANNEL, PLAIN])?;
        let record = Record::deserialize(input).ok()?;
        let Record::Symbol { label, block, .. } = record else { return Some((record, &[])) };
        let symbol = input.split_off(..usize::from(label.symbol_bytes))?;
        (label.is_well_formed() && usize::from(block) < label.blocks()).then_some((record, symbol))
    }
}

/// Plain datagrams for one peer, end to end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagrams {
    pub to: PublicKey,
    pub contents: Bytes,
    pub each_bytes: usize,
}

/// The symbols of one block that one peer is to get.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Run {
    to: PublicKey,
    block: u8,
    count: usize,
}

/// A message that has yet to be coded, which takes too long for a turn of the relay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parcel {
    /// Its length must stay as it is.
    pub message: Bytes,
    /// Whether it goes to gateways, which come before followers.
    pub for_gateways: bool,
    label: Label,
    /// The index at which every run starts.
    first: u8,
    runs: Vec<Run>,
}

impl Parcel {
    /// The size of its symbols to all recipients. A top-up has far less than its message.
    pub fn coded_bytes(&self) -> usize {
        self.runs.iter().map(|run| run.count).sum::<usize>() * usize::from(self.label.symbol_bytes)
    }

    /// The datagrams to send, in order. Each block is coded once, for all who get it.
    pub fn code(&self) -> Vec<Datagrams> {
        let each_bytes = SYMBOL_HEADER_BYTES + usize::from(self.label.symbol_bytes);
        let most = |block| self.runs.iter().filter(|run| run.block == block).map(|run| run.count).max().unwrap_or(0);
        let blocks = Vec::from_iter((0..self.label.blocks() as u8).map(|block| self.code_block(block, most(block))));
        let datagrams = |run: &Run| {
            let contents = blocks[usize::from(run.block)].slice(..run.count * each_bytes);
            Datagrams { to: run.to, contents, each_bytes }
        };
        self.runs.iter().map(datagrams).collect()
    }

    fn code_block(&self, block: u8, count: usize) -> Bytes {
        let (size, symbols) = (usize::from(self.label.symbol_bytes), self.label.symbols_of(block));
        let data = &self.message[symbols.start * size..self.message.len().min(symbols.end * size)];
        let mut header = Record::Symbol { label: self.label, block, index: 0 }.encode();
        let mut contents = Vec::with_capacity(count * (SYMBOL_HEADER_BYTES + size));
        for index in (0..count).map(|step| (usize::from(self.first) + step) % BLOCK_INDICES) {
            header[SYMBOL_HEADER_BYTES - 1] = index as u8;
            contents.extend_from_slice(&header);
            let start = contents.len();
            contents.extend_from_slice(data.chunks(size).nth(index).unwrap_or_default());
            contents.resize(start + size, 0);
            if index >= symbols.len() {
                tidewater_erasure::encode(data, index as u8, &mut contents[start..]);
            }
        }
        contents.into()
    }
}
