//! A sliding-window code: each parity symbol mixes a span of a numbered stream's symbols, and spans may overlap.
//!
//! Symbols differ in length and count as padded with zeros, so parity is as long as the longest that it covers, and a
//! rebuilt symbol may end in more zeros than it had. Parity of one span is a Cauchy code, and wastes nothing.

use std::{collections::VecDeque, mem, ops::Range};

use fec_rs::galois::{div, mul_slice, mul_slice_xor};

/// The most symbols that one parity symbol covers.
pub const MAX_SPAN: u32 = 64;
/// A decoder takes this many symbols from the first that it lacks, if together they have no more than `WINDOW_BYTES`.
pub const WINDOW_SYMBOLS: u32 = 4096;
pub const WINDOW_BYTES: usize = 5 << 20;
/// Parity is kept while less than this is held, and symbols up to `WINDOW_BYTES` more.
const ROOM_FOR_PARITY: usize = 6 << 20;
/// Each byte that arrives pays for multiplying this many. At 50% loss an honest sender needs half of that.
const WORK_PER_BYTE: isize = 64;
const MAX_SAVED_WORK: isize = 8 << 20;
/// What a step costs beside its bytes.
const STEP_WORK: usize = 128;
const SPARE_BUFFERS: usize = 32;
/// A buffer serves again for a symbol that leaves no more than this unused.
const MAX_SLACK_BYTES: usize = 2048;

/// Any 192 rows in a row differ.
fn weight(row: u32, index: u32) -> u8 {
    super::weight((MAX_SPAN + row % (256 - MAX_SPAN)) as u8, column(index))
}

fn column(index: u32) -> usize {
    (index % MAX_SPAN) as usize
}

/// Adds the symbol with this `index` into the parity symbol numbered `row`, which must be at least as long.
pub fn encode(row: u32, index: u32, symbol: &[u8], parity: &mut [u8]) {
    mul_slice_xor(weight(row, index), symbol, &mut parity[..symbol.len()]);
}

/// Buffers of symbols that are no longer needed.
#[derive(Default)]
pub struct Spares(Vec<Vec<u8>>);

impl Spares {
    /// An empty buffer with room for `bytes`.
    pub fn take(&mut self, bytes: usize) -> Vec<u8> {
        let mut buffer = self.0.pop().filter(|spare| spare.capacity() <= bytes + MAX_SLACK_BYTES).unwrap_or_default();
        buffer.clear();
        buffer.reserve_exact(bytes);
        buffer
    }

    fn copy_of(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut buffer = self.take(bytes.len());
        buffer.extend_from_slice(bytes);
        buffer
    }

    pub fn give(&mut self, buffer: Vec<u8>, most_kept: usize) {
        if self.0.len() < most_kept {
            self.0.push(buffer);
        }
    }
}

/// A weighted sum of the symbols from its slot's own up to `end`.
struct Equation {
    weights: [u8; MAX_SPAN as usize],
    end: u32,
    sum: Vec<u8>,
}

enum Slot {
    Missing,
    /// It follows from this equation, once the later symbols in it are known.
    Pivot(Equation),
    Known(Vec<u8>),
}

impl Slot {
    fn bytes(&self) -> usize {
        match self {
            Slot::Missing => 0,
            Slot::Pivot(Equation { sum: bytes, .. }) | Slot::Known(bytes) => bytes.len(),
        }
    }
}

/// Hands over each symbol of a stream once, as soon as it has arrived or follows from parity.
///
/// Its memory is bounded, and so is its work for each byte that it is given. What would exceed either is ignored.
pub struct Decoder {
    /// The index of the first slot. Known symbols stay for as long as useful parity can cover them.
    base: u32,
    slots: VecDeque<Slot>,
    known: u32,
    held_bytes: usize,
    saved_work: isize,
    spares: Spares,
}

impl Default for Decoder {
    fn default() -> Self {
        let (slots, spares) = Default::default();
        Self { base: 0, slots, known: 0, held_bytes: 0, saved_work: MAX_SAVED_WORK, spares }
    }
}

impl Decoder {
    /// All symbols below this have been handed over or skipped.
    pub fn known(&self) -> u32 {
        self.known
    }

    /// One more than the highest index heard of.
    pub fn end(&self) -> u32 {
        self.base + self.slots.len() as u32
    }

    /// The symbols in a range that must still come. The others that are unknown would follow from them.
    pub fn missing(&self, among: Range<u32>) -> impl Iterator<Item = u32> {
        (among.start.max(self.known)..among.end.min(self.end())).filter(|at| matches!(self.slot(*at), Slot::Missing))
    }

    /// Gives up the symbols below `floor`.
    pub fn skip_to(&mut self, floor: u32) {
        if floor > self.known {
            self.forget_below(floor);
            (self.base, self.known) = (floor, floor);
            self.advance();
        }
    }

    pub fn add_symbol(&mut self, index: u32, symbol: &[u8], each: &mut impl FnMut(&[u8])) {
        let has_room = index == self.known || self.held_bytes < ROOM_FOR_PARITY + WINDOW_BYTES;
        if !has_room || !self.admit(index..index.saturating_add(1), symbol.len()) {
            return;
        }
        each(symbol);
        let copy = self.spares.copy_of(symbol);
        let pivot = match self.replace(index, Slot::Known(copy)) {
            Slot::Pivot(displaced) => self.eliminate(index, displaced),
            _ => None,
        };
        self.substitute(pivot.unwrap_or(index), index.saturating_sub(MAX_SPAN - 1), each);
        self.advance();
    }

    pub fn add_parity(&mut self, row: u32, span: Range<u32>, parity: &[u8], each: &mut impl FnMut(&[u8])) {
        if span.len() > MAX_SPAN as usize
            || self.held_bytes >= ROOM_FOR_PARITY
            || !self.admit(span.clone(), parity.len())
        {
            return;
        }
        let mut equation = Equation { weights: [0; _], end: span.end, sum: self.spares.copy_of(parity) };
        span.clone().for_each(|index| equation.weights[column(index)] = weight(row, index));
        if let Some(pivot) = self.eliminate(span.start, equation) {
            self.substitute(pivot, span.start, each);
            self.advance();
        }
    }

    /// Whether `bytes` about a span are of use and paid for. If so, the span has slots.
    fn admit(&mut self, mut span: Range<u32>, bytes: usize) -> bool {
        self.saved_work = MAX_SAVED_WORK.min(self.saved_work + WORK_PER_BYTE * (bytes + STEP_WORK) as isize);
        let is_near = span.start >= self.base && span.end > self.known && span.end - self.known <= WINDOW_SYMBOLS;
        if !is_near || span.is_empty() || self.saved_work < 0 {
            return false;
        }
        for _ in self.end()..span.end {
            self.slots.push_back(Slot::Missing);
            self.saved_work -= STEP_WORK as isize;
        }
        !span.all(|index| self.is_known(index))
    }

    fn slot(&self, index: u32) -> &Slot {
        &self.slots[(index - self.base) as usize]
    }

    fn is_known(&self, index: u32) -> bool {
        matches!(self.slot(index), Slot::Known(_))
    }

    fn replace(&mut self, index: u32, new: Slot) -> Slot {
        self.held_bytes += new.bytes();
        let old = mem::replace(&mut self.slots[(index - self.base) as usize], new);
        self.held_bytes -= old.bytes();
        old
    }

    /// Reduces an equation until it starts at a missing symbol, and returns which. `None` if it says nothing new.
    fn eliminate(&mut self, mut index: u32, mut equation: Equation) -> Option<u32> {
        while index < equation.end {
            let at = column(index);
            match &mut self.slots[(index - self.base) as usize] {
                _ if equation.weights[at] == 0 => {}
                Slot::Missing => {
                    self.replace(index, Slot::Pivot(equation));
                    return Some(index);
                }
                Slot::Known(symbol) => subtract(mem::take(&mut equation.weights[at]), symbol, &mut equation.sum),
                Slot::Pivot(pivot) => {
                    // The shorter one stays, so that no symbol waits for later ones that it does not need.
                    if equation.end < pivot.end {
                        self.held_bytes = self.held_bytes + equation.sum.len() - pivot.sum.len();
                        mem::swap(pivot, &mut equation);
                    }
                    let factor = div(equation.weights[at], pivot.weights[at]);
                    equation.sum.resize(equation.sum.len().max(pivot.sum.len()), 0);
                    subtract(factor, &pivot.weights, &mut equation.weights);
                    subtract(factor, &pivot.sum, &mut equation.sum);
                }
            }
            self.saved_work -= (equation.sum.len() + STEP_WORK) as isize;
            index += 1;
        }
        self.spares.give(equation.sum, SPARE_BUFFERS);
        None
    }

    /// Solves what it can from `highest` down to `lowest`, and further for as long as that brings symbols.
    fn substitute(&mut self, highest: u32, mut lowest: u32, each: &mut impl FnMut(&[u8])) {
        for index in (self.known..=highest).rev() {
            if index < lowest {
                break;
            } else if self.solve(index, each) {
                lowest = lowest.min(index.saturating_sub(MAX_SPAN - 1));
            }
        }
    }

    fn solve(&mut self, index: u32, each: &mut impl FnMut(&[u8])) -> bool {
        let Slot::Pivot(Equation { weights, end, .. }) = self.slot(index) else { return false };
        let is_ready = (index + 1..*end).rev().all(|later| weights[column(later)] == 0 || self.is_known(later));
        self.saved_work -= STEP_WORK as isize;
        if is_ready && let Slot::Pivot(Equation { weights, end, mut sum }) = self.replace(index, Slot::Missing) {
            for later in index + 1..end {
                if let Slot::Known(symbol) = self.slot(later) {
                    subtract(weights[column(later)], symbol, &mut sum);
                }
            }
            self.saved_work -= ((end - index) as usize * (sum.len() + STEP_WORK)) as isize;
            let mut symbol = self.spares.copy_of(&sum);
            mul_slice(div(1, weights[column(index)]), &sum, &mut symbol);
            each(&symbol);
            self.replace(index, Slot::Known(symbol));
            self.spares.give(sum, SPARE_BUFFERS);
        }
        is_ready
    }

    fn advance(&mut self) {
        while self.known < self.end() && self.is_known(self.known) {
            self.known += 1;
        }
        self.forget_below(self.known.saturating_sub(MAX_SPAN - 1));
    }

    fn forget_below(&mut self, index: u32) {
        while self.base < index
            && let Some(slot) = self.slots.pop_front()
        {
            self.base += 1;
            self.held_bytes -= slot.bytes();
            if let Slot::Known(buffer) = slot {
                self.spares.give(buffer, SPARE_BUFFERS);
            }
        }
    }
}

/// What a symbol has beyond the length of a sum that covers it is padding.
fn subtract(factor: u8, symbol: &[u8], sum: &mut [u8]) {
    let bytes = symbol.len().min(sum.len());
    mul_slice_xor(factor, &symbol[..bytes], &mut sum[..bytes]);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn symbol(index: u32) -> Vec<u8> {
        vec![index as u8 + 1; 10 + 7 * index as usize]
    }

    /// Returns the indices of the symbols that the parity has brought.
    fn add_parity(decoder: &mut Decoder, row: u32, span: Range<u32>) -> Vec<u32> {
        let (mut parity, mut brought) = (vec![0; symbol(span.end - 1).len()], Vec::new());
        span.clone().for_each(|index| encode(row, index, &symbol(index), &mut parity));
        decoder.add_parity(row, span, &parity, &mut |rebuilt| {
            let index = u32::from(rebuilt[0] - 1);
            assert!(rebuilt.strip_prefix(&symbol(index)[..]).unwrap().iter().all(|padding| *padding == 0));
            brought.push(index);
        });
        brought
    }

    #[test]
    fn overlapping_spans_rebuild_each_symbol_as_soon_as_it_follows() {
        let mut decoder = Decoder::default();
        decoder.add_symbol(1, &symbol(1), &mut |_| {});
        assert_eq!(add_parity(&mut decoder, 0, 0..5), []);
        assert_eq!(add_parity(&mut decoder, 1, 0..2), [0]);
        assert_eq!(add_parity(&mut decoder, 2, 2..5), []);
        assert!(decoder.missing(0..5).eq([4]));
        assert_eq!(add_parity(&mut decoder, 3, 3..5), [4, 3, 2]);
        assert_eq!((add_parity(&mut decoder, 4, 0..5), decoder.known()), (vec![], 5));
    }

    #[test]
    fn parity_that_never_resolves_takes_bounded_memory() {
        let mut decoder = Decoder::default();
        for start in 1..WINDOW_SYMBOLS {
            decoder.add_parity(start, start..start + 2, &[1; 60_000], &mut |_| {});
        }
        assert!((ROOM_FOR_PARITY..ROOM_FOR_PARITY + 60_000).contains(&decoder.slots.iter().map(Slot::bytes).sum()));
    }

    #[test]
    fn short_parity_over_long_symbols_buys_little_work() {
        let mut decoder = Decoder::default();
        for start in 0..64 {
            decoder.add_parity(start, start..start + 2, &[1; 60_000], &mut |_| {});
        }
        // Each of these would be reduced by all of those.
        (0..100).for_each(|row| decoder.add_parity(row, 0..MAX_SPAN, &[1], &mut |_| {}));
        assert!((-MAX_SAVED_WORK..0).contains(&decoder.saved_work), "{}", decoder.saved_work);
        decoder.add_parity(0, 70..71, &[1], &mut |_| panic!("it was not paid for"));
    }
}
