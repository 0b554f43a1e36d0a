//! How much parity a send gets, which symbols that covers, and when more follows in a pause.

use std::ops::Range;

use crate::{
    MS, Micros, NEVER,
    code::sliding::MAX_SPAN,
    redundancy::{Aim, HEAVY_RATE, Loss},
};

/// Parity covers the unacknowledged symbols of this many earlier sends.
const COVERED_SENDS: usize = 16;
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

pub fn knob(at: usize) -> f64 {
    static K: std::sync::LazyLock<Vec<f64>> = std::sync::LazyLock::new(|| {
        let all = std::env::var("K").unwrap_or_default();
        [
            ("sure", 0.01),
            ("light", 0.03),
            ("cover", 3.0),
            ("top", 1.0),
            ("least", 0.0),
            ("lone", 0.0),
            ("echo", 0.01),
            ("lecho", 0.03),
            ("again", 0.0),
            ("rerep", 0.0),
            ("sum", 3.0),
            ("most", 3.0),
            ("widen", 0.0),
        ]
        .iter()
        .map(|(n, d)| {
            all.split(',').filter_map(|p| p.split_once('=')).find(|p| p.0 == *n).map_or(*d, |p| p.1.parse().unwrap())
        })
        .collect()
    });
    K[at]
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
        let oldest = self.recent[knob(2) as usize - 1].first;
        let span = oldest.max(window.start).max(window.end.saturating_sub(MAX_SPAN))..window.end;
        let mut echoed = 0;
        for (n, sent) in self.recent.iter_mut().filter(|sent| sent.echoes > 0).enumerate() {
            sent.echoes -= 1;
            if n as f64 >= knob(10) {
                continue;
            }
            echoed += (sent.first.max(span.start)..sent.first + sent.symbols as u32).len();
        }
        let count = match loss.is_by_datagram {
            true if new > 0 => {
                parity_beside(loss, if knob(5) > 0.0 && now - self.news_at > STEADY_GAP { Aim::Sure } else { aim }, new)
                    .max(parity_beside(loss, aim, new))
                    .max(if loss.rate > 0.001 { (knob(4) / (1.0 - loss.stay as f64)).round() as usize } else { 0 })
            }
            true => loss.shards(aim, echoed.div_ceil(4)),
            false => echoed,
        };
        self.sent_at = now;
        if new > 0 {
            let echoes = match loss.is_by_datagram {
                true => {
                    usize::from(loss.rate > HEAVY_RATE || knob(3) > 1.0 && loss.rate > 0.001)
                        * knob(3).min(1.0) as usize
                }
                false => (0..knob(11) as i32)
                    .take_while(|n| {
                        (loss.rate * loss.send_stay.powi(*n)) as f64
                            > knob(if matches!(aim, Aim::FirstSend) { 6 } else { 7 })
                    })
                    .count(),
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
        next_is_late_at.max(self.sent_at + TOP_UP_AFTER.max(((self.sent_at - self.news_at) as f64 * knob(12)) as u64))
    }
}
