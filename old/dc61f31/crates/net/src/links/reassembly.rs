//! Puts messages together from the frames of symbols, which come in any order.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::format::{Frame, Place};
use crate::{MAX_MESSAGE_BYTES, code::sliding::WINDOW_BYTES};

/// An honest sender has at most one longest message and a window unfinished. The rest is for the bookkeeping.
const MAX_HELD_BYTES: usize = 2 * (MAX_MESSAGE_BYTES + WINDOW_BYTES);
/// A message takes memory as its parts arrive: at first this many times the size of one.
const FIRST_PARTS: usize = 8;
/// Charged for each run of parts on top of its bytes.
const PART_BYTES: usize = 256;

struct Unfinished {
    message_bytes: usize,
    /// The parts in the order of their arrival, and the offset and length of each run of them.
    data: Vec<u8>,
    runs: Vec<(usize, usize)>,
}

impl Unfinished {
    fn weight(&self) -> usize {
        self.data.capacity() + self.runs.len() * PART_BYTES
    }

    fn add(&mut self, offset: usize, part: &[u8]) {
        let filled = self.data.len() + part.len();
        if filled > self.data.capacity() {
            let wanted = (2 * self.data.len()).max(FIRST_PARTS * part.len()).min(self.message_bytes);
            self.data.reserve_exact(wanted.max(filled) - self.data.len());
        }
        self.data.extend_from_slice(part);
        match self.runs.last_mut() {
            Some((start, bytes)) if *start + *bytes == offset => *bytes += part.len(),
            _ => self.runs.push((offset, part.len())),
        }
    }

    fn finish(self) -> Bytes {
        if self.runs.len() == 1 {
            return self.data.into();
        }
        let (mut message, mut taken) = (vec![0; self.message_bytes], 0);
        for (offset, bytes) in self.runs {
            message[offset..][..bytes].copy_from_slice(&self.data[taken..][..bytes]);
            taken += bytes;
        }
        message.into()
    }
}

#[derive(Default)]
pub struct Reassembly {
    /// By the symbol in which they begin.
    unfinished: BTreeMap<u32, Unfinished>,
    held_bytes: usize,
    floor: u32,
}

impl Reassembly {
    /// Takes a symbol that it has not had before.
    pub fn take(&mut self, mut symbol: &[u8], deliver: &mut impl FnMut(Bytes)) {
        while let Some(Frame { place, data }) = Frame::decode(&mut symbol) {
            match place {
                None => deliver(Bytes::copy_from_slice(data)),
                Some(place) => self.add(place, data).into_iter().for_each(&mut *deliver),
            }
        }
    }

    fn add(&mut self, Place { first_symbol, message_bytes, offset }: Place, part: &[u8]) -> Option<Bytes> {
        if first_symbol < self.floor {
            return None;
        }
        // A sender does not say when it drops a message that it has begun.
        while self.held_bytes > MAX_HELD_BYTES {
            self.held_bytes -= self.unfinished.pop_first()?.1.weight();
        }
        let new = || Unfinished { message_bytes, data: Vec::new(), runs: Vec::new() };
        let message = self.unfinished.entry(first_symbol).or_insert_with(new);
        if message.message_bytes != message_bytes {
            return None;
        }
        self.held_bytes -= message.weight();
        message.add(offset, part);
        if message.data.len() < message_bytes {
            self.held_bytes += message.weight();
            return None;
        }
        self.unfinished.remove(&first_symbol).map(Unfinished::finish)
    }

    /// Gives up the messages that begin below a symbol.
    pub fn skip_to(&mut self, floor: u32) {
        self.floor = floor;
        while let Some(first) = self.unfinished.first_entry().filter(|first| *first.key() < floor) {
            self.held_bytes -= first.remove().weight();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_that_never_end_take_bounded_memory_and_make_way() {
        let mut reassembly = Reassembly::default();
        for first_symbol in 0..10_000 {
            reassembly.add(Place { first_symbol, message_bytes: MAX_MESSAGE_BYTES, offset: 0 }, &[1; 1000]);
        }
        let held: usize = reassembly.unfinished.values().map(|message| message.data.capacity()).sum();
        assert!(held < MAX_HELD_BYTES + 10_000);
        let mut add = |offset, part| reassembly.add(Place { first_symbol: 10_000, message_bytes: 2, offset }, part);
        assert_eq!([add(1, b"b"), add(0, b"a")], [None, Some("ab".into())]);
    }
}
