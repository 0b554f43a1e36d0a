//! The node's own line, which all its links share: noticing that it is full, and pacing what is sent to fit it.
//!
//! Loss alone does not show that, since links may lose a fifth of their datagrams when calm. Nor does delay alone, which a
//! busy processor causes too. It takes both, and on several links, so that no one peer can slow the node.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::{MS, Micros, SECOND, redundancy::Tally};

/// Each link with priority gives one verdict in a period.
const PERIOD: Micros = 100 * MS;
const LEAST_LINKS: usize = 2;
const LEAST_BYTES_PER_S: u64 = 125_000;
/// The pace ends once the line has not been full for this long.
const PACED_FOR: Micros = 5 * SECOND;
/// A link with little traffic reports what a full queue dropped up to this much later.
const SHADOW: Micros = 1_500 * MS;
/// How far ahead of the pace a new block, and a repair, may leave.
const LEAD: [Micros; 2] = [3 * MS, 40 * MS];

/// What one link has met since its last verdict.
#[derive(Clone, Copy, Default)]
pub struct Verdict {
    pub queued: bool,
    pub repaired_bytes: usize,
    pub carried_bytes: usize,
}

#[derive(Default)]
struct Period {
    began_at: Micros,
    links: usize,
    queued: usize,
    repairing: usize,
    repaired_bytes: usize,
    carried_bytes: usize,
}

#[derive(Default)]
struct Judge {
    /// The bytes a second that arrived in the last few periods.
    carried: [u64; 4],
    period: Period,
    full_at: Micros,
    /// Periods since the pace was last cut.
    since_cut: u64,
    /// The node's loss as it was in the last few periods without a full queue, oldest first.
    calm: [Tally; 4],
}

#[derive(Default)]
pub struct Line {
    judge: Mutex<Judge>,
    /// How often a block had to wait, in this period.
    waits: AtomicU64,
    /// Bytes a second, or 0 for no limit.
    pace: AtomicU64,
    /// When all that has been sent would have left at that pace, in nanoseconds.
    idle_at: AtomicU64,
    shadow_until: AtomicU64,
}

impl Line {
    /// Notes bytes that are leaving.
    pub fn spend(&self, now: Micros, bytes: usize) {
        if let Some(takes) = (bytes as u64 * 1_000 * SECOND).checked_div(self.pace.load(Relaxed)) {
            self.idle_at.fetch_max(now * 1_000, Relaxed);
            self.idle_at.fetch_add(takes, Relaxed);
        }
    }

    /// When to try again, unless a long block or its `repair` may leave now, after `unspent` bytes that are not noted yet.
    pub fn busy_until(&self, now: Micros, unspent: usize, repair: bool) -> Option<Micros> {
        let unspent = (unspent as u64 * SECOND).checked_div(self.pace.load(Relaxed))?;
        let idle_at = (self.idle_at.load(Relaxed) / 1_000).max(now) + unspent;
        (idle_at > now + LEAD[usize::from(repair)]).then(|| {
            self.waits.fetch_add(1, Relaxed);
            idle_at - 2 * MS
        })
    }

    /// Whether losses that are reported now may have been this line's doing. Redundancy would only fill it more.
    pub fn casts_shadow(&self, now: Micros) -> bool {
        now < self.shadow_until.load(Relaxed)
    }

    /// Takes a link's verdict, and returns when its next is due. What a full queue has added to `prior` is taken out.
    pub fn hear(&self, now: Micros, verdict: Verdict, prior: &Mutex<Tally>) -> Micros {
        let judge = &mut *self.judge.lock();
        if now >= judge.period.began_at + PERIOD {
            let period = std::mem::replace(&mut judge.period, Period { began_at: now, ..Period::default() });
            self.end(now, judge, &period, &mut prior.lock());
        }
        let period = &mut judge.period;
        period.links += 1;
        period.queued += usize::from(verdict.queued);
        period.repairing += usize::from(verdict.repaired_bytes > 0);
        period.repaired_bytes += verdict.repaired_bytes;
        period.carried_bytes += verdict.carried_bytes;
        period.began_at + PERIOD
    }

    fn end(&self, now: Micros, judge: &mut Judge, period: &Period, prior: &mut Tally) {
        let waited = self.waits.swap(0, Relaxed) > 0;
        let (repaired, pace) = (period.repaired_bytes as u64, self.pace.load(Relaxed));
        let queued = 2 * period.queued > period.links;
        // Without a pace it takes more repairs than a fifth of loss explains.
        let full =
            queued && period.repairing >= LEAST_LINKS && (pace > 0 || 2 * repaired > period.carried_bytes as u64);
        judge.carried.rotate_left(1);
        judge.carried[3] = period.carried_bytes as u64 * SECOND / (now - period.began_at);
        if full {
            judge.full_at = now;
        }
        if full || (queued && period.repairing > 0) {
            self.shadow_until.store(now + SHADOW, Relaxed);
            *prior = Tally { at: now, ..judge.calm[0] };
        } else if !self.casts_shadow(now) {
            judge.calm.rotate_left(1);
            judge.calm[3] = *prior;
        }
        judge.since_cut += 1;
        // The period after a cut still reports the losses of the one before.
        let pace = if full && (pace == 0 || judge.since_cut > 1) {
            judge.since_cut = 0;
            let carried = judge.carried.into_iter().max().unwrap_or(0);
            (if pace == 0 { carried } else { carried.clamp(pace / 2, pace * 7 / 8) }).max(LEAST_BYTES_PER_S)
        } else if now > judge.full_at + PACED_FOR {
            0
        } else if waited && !queued {
            pace + pace * judge.since_cut.min(16) / 32
        } else {
            pace
        };
        self.pace.store(pace, Relaxed);
    }
}
