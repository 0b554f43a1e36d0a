//! The symbols that a stream has sent and that are not acknowledged yet.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
};

use crate::{
    Micros, SECOND,
    code::sliding::{self, Spares},
};

/// A symbol is given up after this long, and sent again at most this often.
const GIVE_UP_AFTER: Micros = 3 * SECOND;
const MAX_REPAIRS: u8 = 20;
/// About what one acknowledgement frees on a busy link.
const SPARE_BYTES: usize = 256 << 10;

struct Symbol {
    bytes: Vec<u8>,
    cut_at: Micros,
    /// The datagram that last carried it.
    number: u32,
    repairs: u8,
}

#[derive(Default)]
pub struct Window {
    floor: u32,
    symbols: VecDeque<Symbol>,
    bytes: usize,
    /// Reported missing, and not yet sent again.
    pub lost: BTreeSet<u32>,
    pub spares: Spares,
}

impl Window {
    pub fn span(&self) -> Range<u32> {
        self.floor..self.floor + self.symbols.len() as u32
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// When the oldest symbol first left.
    pub fn since(&self) -> Option<Micros> {
        self.symbols.front().map(|oldest| oldest.cut_at)
    }

    pub fn push(&mut self, now: Micros, bytes: Vec<u8>) {
        self.bytes += bytes.len();
        self.symbols.push_back(Symbol { bytes, cut_at: now, number: u32::MAX, repairs: 0 });
    }

    fn within(&self, span: Range<u32>) -> impl Iterator<Item = &[u8]> {
        let places = (span.start - self.floor) as usize..(span.end - self.floor) as usize;
        self.symbols.range(places).map(|symbol| &symbol.bytes[..])
    }

    /// The length of a span's longest symbol, and so of its parity.
    pub fn longest(&self, span: Range<u32>) -> usize {
        self.within(span).map(<[u8]>::len).max().unwrap_or(0)
    }

    /// A symbol, for the datagram with this `number`.
    pub fn carry(&mut self, index: u32, number: u32) -> &[u8] {
        let symbol = &mut self.symbols[(index - self.floor) as usize];
        symbol.number = number;
        &symbol.bytes
    }

    pub fn add_parity(&self, row: u32, span: Range<u32>, parity: &mut [u8]) {
        self.within(span.clone()).zip(span).for_each(|(symbol, index)| sliding::encode(row, index, symbol, parity));
    }

    /// Drops the symbols below `floor`, and returns their bytes.
    pub fn advance(&mut self, floor: u32) -> usize {
        let before = self.bytes;
        while self.floor < floor
            && let Some(Symbol { bytes, .. }) = self.symbols.pop_front()
        {
            self.lost.remove(&self.floor);
            self.floor += 1;
            self.bytes -= bytes.len();
            let most_kept = SPARE_BYTES / bytes.capacity().max(1 << 10);
            self.spares.give(bytes, most_kept);
        }
        before - self.bytes
    }

    /// Gives up what is too old, and returns whether there was any.
    pub fn expire(&mut self, now: Micros, sooner: Option<Micros>) -> bool {
        let patience = sooner.map_or(GIVE_UP_AFTER, |patience| patience.min(GIVE_UP_AFTER));
        let old = self.symbols.iter().take_while(|symbol| now > symbol.cut_at + patience).count();
        self.advance(self.floor + old as u32);
        old > 0
    }

    /// Takes a hole that the peer had when it had `seen` so many datagrams. Later ones may still fill it.
    pub fn on_hole(&mut self, hole: Range<u32>, seen: u32) {
        for index in hole.start.max(self.floor)..hole.end.min(self.span().end) {
            let symbol = &mut self.symbols[(index - self.floor) as usize];
            if symbol.number < seen && symbol.repairs < MAX_REPAIRS {
                (symbol.number, symbol.repairs) = (u32::MAX, symbol.repairs + 1);
                self.lost.insert(index);
            }
        }
    }
}
