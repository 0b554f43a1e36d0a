//! Noticing that the node's own line is full, so that its drops are not taken for loss that redundancy could mend.
//!
//! Each link would notice too late by itself, since a quiet one measures its delay once a second. Neither loss nor delay alone
//! shows it: links may lose a fifth of their datagrams when calm, and a busy processor delays them all.

use crate::{MS, Micros, redundancy::Tally};

/// Each link with priority gives one verdict in a period.
const PERIOD: Micros = 100 * MS;
/// A quiet link reports what a full queue dropped up to this much later.
pub const SHADOW: Micros = 1_500 * MS;

/// What one link has met since its last verdict.
#[derive(Clone, Copy, Default)]
pub struct Verdict {
    pub queued: bool,
    /// The data shards of the blocks that arrived in part, and how many of them were lacking.
    pub shards: usize,
    pub lacking: usize,
}

impl Verdict {
    /// Whether that is more than a calm link loses.
    pub fn is_failing(&self) -> bool {
        self.lacking >= 8 && 2 * self.lacking > self.shards
    }
}

/// How many links gave a verdict, and how many of them were delayed, and failing.
#[derive(Default)]
struct Period {
    ends_at: Micros,
    links: usize,
    queued: usize,
    failing: usize,
}

impl Period {
    /// A short queue adds no delay to speak of, but drops more than any calm link.
    fn was_full(&self) -> bool {
        let queued = self.links > 1 && 2 * self.queued > self.links;
        self.failing >= if queued { 1 } else { 3 }
    }
}

#[derive(Default)]
pub struct Line {
    /// The loss on all links to configured peers, for links with too little traffic to tell.
    pub prior: Tally,
    /// What that was in the last few calm periods, oldest first.
    calm: [Tally; 4],
    period: Period,
    shadow_until: Micros,
}

impl Line {
    /// Takes a link's verdict. Returns when its next is due, and until when losses are put down to the line.
    pub fn hear(&mut self, now: Micros, verdict: Verdict) -> (Micros, Micros) {
        if now >= self.period.ends_at {
            let period = std::mem::replace(&mut self.period, Period { ends_at: now + PERIOD, ..Period::default() });
            if period.was_full() {
                (self.shadow_until, self.prior) = (now + SHADOW, Tally { at: now, ..self.calm[0] });
            } else if now >= self.shadow_until {
                self.calm.rotate_left(1);
                self.calm[3] = self.prior;
            }
        }
        self.period.links += 1;
        self.period.queued += usize::from(verdict.queued);
        self.period.failing += usize::from(verdict.is_failing());
        (self.period.ends_at, self.shadow_until)
    }
}
