//! How much parity a send gets, which symbols that covers, and when more follows in a pause.

use std::ops::Range;

use crate::{
    MS, Micros, NEVER,
    code::sliding::MAX_SPAN,
    redundancy::{Aim, HEAVY_RATE, Loss},
};

/// Parity covers the unacknowledged symbols of this many earlier sends.
const COVERED_SENDS: usize = 3;
const TOP_UP_AFTER: Micros = 3 * MS;
/// On a link whose sends follow each other within this time, a top-up waits until the next is late by `LATE_BY`.
const STEADY_GAP: Micros = 6 * MS;
const LATE_BY: Micros = MS;

#[derive(Clone, Copy, Default)]
struct Sent {
    first: u32,
    symbols: usize,
    /// How many more sends must each be able to stand in for it.
    echoes: usize,
}

#[derive(Default)]
pub struct Protection {
    /// Newest first.
    recent: [Sent; COVERED_SENDS],
    /// When new symbols last left, and how long after those before.
    news_at: Micros,
    gap: Micros,
    sent_at: Micros,
}

pub fn aim(is_sure: bool) -> Aim {
    if is_sure { Aim::FirstSend } else { Aim::LightFirstSend }
}

/// The parity for `symbols` that leave together. It is of no use to them where a loss takes a whole send.
pub fn parity_beside(loss: Loss, aim: Aim, symbols: usize) -> usize {
    if loss.is_by_datagram { loss.shards(aim, symbols) - symbols } else { 0 }
}

impl Protection {
    /// Plans a send whose `new` symbols end the `window`, or a top-up if there are none. Returns its parity's span and count.
    pub fn plan(&mut self, now: Micros, loss: Loss, aim: Aim, window: Range<u32>, new: usize) -> (Range<u32>, usize) {
        let oldest = self.recent[COVERED_SENDS - 1].first;
        let span = oldest.max(window.start).max(window.end.saturating_sub(MAX_SPAN))..window.end;
        let mut echoed = 0;
        for sent in self.recent.iter_mut().filter(|sent| sent.echoes > 0) {
            sent.echoes -= 1;
            echoed += (sent.first.max(span.start)..sent.first + sent.symbols as u32).len();
        }
        let count = match loss.is_by_datagram {
            true if new > 0 => parity_beside(loss, aim, new),
            true => loss.shards(aim, echoed.div_ceil(4)),
            false => echoed,
        };
        self.sent_at = now;
        if new > 0 {
            let echoes = match loss.is_by_datagram {
                true => usize::from(loss.rate > HEAVY_RATE),
                false => (Loss { stay: loss.send_stay, ..loss }.shards(aim, 1) - 1).min(COVERED_SENDS),
            };
            self.recent.rotate_right(1);
            self.recent[0] = Sent { first: window.end - new as u32, symbols: new, echoes };
            self.gap = now - std::mem::replace(&mut self.news_at, now);
        }
        (span, count)
    }

    /// When parity should leave by itself, if the peer lacks anything from `floor` on.
    pub fn top_up_at(&self, floor: u32) -> Micros {
        if !self.recent.iter().any(|sent| sent.echoes > 0 && sent.first + sent.symbols as u32 > floor) {
            return NEVER;
        }
        let next_is_late_at = if self.gap <= STEADY_GAP { self.news_at + self.gap + LATE_BY } else { 0 };
        next_is_late_at.max(self.sent_at + TOP_UP_AFTER)
    }
}
