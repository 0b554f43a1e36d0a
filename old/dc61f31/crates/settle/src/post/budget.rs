//! How much a gateway has on its way to the ledger, and in pieces of what size.

use std::time::Duration;

use tidewater_ledger_client::{MAX_ARRIVING_BYTES, PATIENCE, PIECE_BYTES};

/// How long all that is on its way should take, beside the round trips in which a piece's lost packets are repaired.
const TARGET: Duration = Duration::from_millis(750);
const PIECES: usize = 4;
/// Pieces go in order, so the first shows a slow line before much of this is sent.
const FIRST_BYTES: usize = 8 << 20;
const FIRST_PIECE_BYTES: usize = 512 << 10;
/// The last piece may go beyond it, by a whole fragment at worst.
const MOST_BYTES: usize = MAX_ARRIVING_BYTES - 2 * PIECE_BYTES;
/// Delay alone makes no piece smaller than this, since a busy ledger takes its time for any.
const SLOW_PIECE_BYTES: usize = 64 << 10;
const LEAST_BYTES: usize = 4 << 10;

/// Fitted to what the way to the ledger has carried.
pub struct Budget {
    bytes: usize,
    /// It doubles with each full piece that is in time.
    proven_piece: usize,
    largest_piece: usize,
    /// What the line may need to repair lost packets. It is the same for a piece of any size, so smaller ones would only carry less.
    pub repair_time: Duration,
}

impl Budget {
    pub fn new(largest_piece: usize) -> Budget {
        let largest_piece = largest_piece.min(PIECE_BYTES);
        Budget { bytes: FIRST_BYTES, proven_piece: FIRST_PIECE_BYTES, largest_piece, repair_time: Duration::ZERO }
    }

    pub fn has_room(&self, under_way: usize) -> bool {
        under_way + self.piece_bytes() / 2 < self.bytes
    }

    /// Whether so much will take far too long.
    pub fn is_swamped_by(&self, under_way: usize) -> bool {
        under_way > 3 * self.bytes
    }

    pub fn piece_bytes(&self) -> usize {
        (self.bytes / PIECES).max(SLOW_PIECE_BYTES.min(self.bytes)).min(self.proven_piece).min(self.largest_piece)
    }

    /// How long a gateway's pieces may take before another sends them.
    pub fn handover(&self) -> Duration {
        TARGET + self.target()
    }

    /// A piece that takes no longer is in time.
    pub fn target(&self) -> Duration {
        TARGET + self.repair_time
    }

    /// A piece of `bytes` has taken `time`, and had begun with `behind` on the way. One that is small says little.
    pub fn took(&mut self, bytes: usize, behind: usize, time: Duration) {
        let (least, is_full) = (SLOW_PIECE_BYTES.min(2 * self.bytes), 2 * bytes >= self.piece_bytes());
        if time <= self.target() {
            self.bytes = (self.bytes + 4 * bytes).clamp(least, MOST_BYTES);
            self.proven_piece = PIECE_BYTES.min(self.proven_piece << u8::from(is_full));
        } else {
            let fitted = (behind as f64 * self.target().div_duration_f64(time)) as usize;
            self.bytes = fitted.clamp(if is_full { 0 } else { self.bytes / 2 }, self.bytes).max(least);
        }
    }

    /// A refusal that comes at once says nothing about the line.
    pub fn failed(&mut self, time: Duration) {
        if time >= PATIENCE + self.repair_time {
            self.bytes = (self.bytes / 2).max(LEAST_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(budget: &mut Budget, time: Duration) {
        (0..12).for_each(|_| budget.took(budget.piece_bytes(), budget.bytes, time));
    }

    #[test]
    fn pieces_shrink_when_they_fail_or_are_slow_and_grow_back() {
        let mut budget = Budget::new(usize::MAX);
        budget.failed(Duration::ZERO);
        assert_eq!(budget.bytes, FIRST_BYTES);
        (0..12).for_each(|_| budget.failed(PATIENCE));
        assert!(budget.piece_bytes() == LEAST_BYTES && budget.has_room(0) && !budget.has_room(LEAST_BYTES));
        take(&mut budget, Duration::ZERO);
        assert_eq!((budget.bytes, budget.piece_bytes()), (MOST_BYTES, PIECE_BYTES));
        take(&mut budget, 10 * TARGET);
        assert!(budget.piece_bytes() == SLOW_PIECE_BYTES && !budget.has_room(SLOW_PIECE_BYTES));
    }

    #[test]
    fn distance_is_not_taken_for_a_slow_line() {
        let mut budget = Budget::new(usize::MAX);
        budget.repair_time = TARGET;
        take(&mut budget, 2 * TARGET);
        assert_eq!(budget.bytes, MOST_BYTES);
    }
}
