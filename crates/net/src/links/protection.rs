//! How much parity a send gets, which symbols that covers, and when more follows in a pause.
//!
//! A send costs far more than a datagram. So where datagrams are lost one by one, even in runs, parity leaves with the
//! symbols. Where a loss takes a whole send, each of the next few sends *echoes* it with enough parity to stand in for it.
//! journal/streams.md and journal/least-parity.md have the figures for these constants.

use std::ops::Range;

use crate::{
    MS, Micros, NEVER,
    code::sliding::MAX_SPAN,
    redundancy::{Aim, Loss},
};

/// Parity also covers what is unacknowledged of this many earlier sends: where single datagrams are lost, and whole sends.
const COVERED_SENDS: (usize, usize) = (2, 8);
/// From this loss on, every send has some parity.
const NOTABLE_RATE: f32 = 0.001;
/// Losses come in runs if one follows another this often.
const RUNS_STAY: f32 = 0.5;
const CHEAP_PARITY_BYTES: usize = 1 << 10;
/// A send is echoed until it and its echoes would all be lost this rarely, but no more often than that.
const ECHO_AIM: f32 = 0.002;
const MAX_ECHOES: i32 = 4;
/// The most earlier sends for which one stands in.
const MAX_ECHOED_SENDS: usize = 3;
/// An echo that finds no ride leaves by itself, as a top-up.
const TOP_UP_AFTER: Micros = 3 * MS;
/// A link is steady while its sends follow each other within this time. A top-up then waits until the next is late.
const STEADY_GAP: Micros = 6 * MS;
const LATE_BY: Micros = MS;
/// A next send that is further off than this mends nothing sooner than a repair would.
const PAUSE: Micros = 20 * MS;

#[derive(Clone, Default)]
struct Sent {
    symbols: Range<u32>,
    echoes_left: usize,
}

#[derive(Default)]
pub struct Protection {
    /// Newest first.
    recent: [Sent; COVERED_SENDS.1],
    /// When new symbols last left, and how long after those before.
    news_at: Micros,
    gap: Micros,
    sent_at: Micros,
}

pub fn aim(is_sure: bool) -> Aim {
    if is_sure { Aim::FirstSend } else if tidewater_time::trial::get("lean", 0) > 0 { Aim::Lean } else { Aim::LightFirstSend }
}

/// The parity for `symbols` that leave together. It is of no use to them where a loss takes a whole send.
pub fn parity_beside(loss: Loss, aim: Aim, symbols: usize) -> usize {
    if loss.is_by_datagram { loss.shards(aim, symbols) - symbols } else { 0 }
}

/// The most parity for a light send of `symbols` that are so long. In runs of losses its aim would take eight copies of one,
/// which only the shortest get.
pub fn most_light_parity(symbols: usize, symbol_bytes: usize) -> usize {
    (2 * symbols + 2).max(CHEAP_PARITY_BYTES / symbol_bytes.max(1))
}

/// Whether anything that is to arrive must go in several sends.
pub fn needs_echoes(loss: Loss) -> bool {
    !loss.is_by_datagram && loss.rate > ECHO_AIM
}

impl Protection {
    /// Plans a send whose `new` symbols end the `window`, or a top-up if there are none. Returns its parity's span and count.
    pub fn plan(&mut self, now: Micros, loss: Loss, aim: Aim, window: Range<u32>, new: usize) -> (Range<u32>, usize) {
        let covered = if loss.is_by_datagram { COVERED_SENDS.0 } else { COVERED_SENDS.1 };
        let start = self.recent[covered - 1].symbols.start.max(window.start).max(window.end.saturating_sub(MAX_SPAN));
        let echoed = self.recent.iter().filter(|sent| sent.echoes_left > 0).take(MAX_ECHOED_SENDS);
        let mut count = echoed.map(|sent| (sent.symbols.start.max(start)..sent.symbols.end).len()).sum();
        self.recent.iter_mut().for_each(|sent| sent.echoes_left = sent.echoes_left.saturating_sub(1));
        self.sent_at = now;
        if new > 0 {
            let gap = now.saturating_sub(std::mem::replace(&mut self.news_at, now));
            let is_steady = std::mem::replace(&mut self.gap, gap).max(gap) <= STEADY_GAP;
            let mut echoes_left = 0;
            if loss.is_by_datagram {
                let parity = |aim| parity_beside(loss, aim, new);
                count = match aim {
                    // To outlast a run by itself, one send would need three times its size. The next ones share that, but some
                    // of it must arrive, to show its holes if none follows.
                    _ if is_steady && loss.stay >= RUNS_STAY => {
                        parity(Aim::Lean).max(loss.shards(aim, 1).saturating_sub(new))
                    }
                    // After a pause, a next send that would mend this one is not to be counted on. Light ones have another path.
                    Aim::FirstSend if gap > PAUSE => parity(aim).max(parity(Aim::Sure)),
                    _ => parity(aim),
                };
                count = count.max(usize::from(loss.rate > NOTABLE_RATE));
            } else {
                let is_needed = |echoes: &i32| loss.rate * loss.send_stay.powi(*echoes) > ECHO_AIM;
                echoes_left = (0..MAX_ECHOES).take_while(is_needed).count();
            }
            self.recent.rotate_right(1);
            self.recent[0] = Sent { symbols: window.end - new as u32..window.end, echoes_left };
        }
        (start..window.end, count)
    }

    /// When parity should leave by itself, if the peer lacks anything from `floor` on.
    pub fn top_up_at(&self, floor: u32) -> Micros {
        if !self.recent.iter().any(|sent| sent.echoes_left > 0 && sent.symbols.end > floor) {
            return NEVER;
        }
        let next_is_late_at = if self.gap <= STEADY_GAP { self.news_at + self.gap + LATE_BY } else { 0 };
        next_is_late_at.max(self.sent_at + TOP_UP_AFTER)
    }
}
