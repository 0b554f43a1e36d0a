//! How long a gateway may hold a submission that its send window does not cover.
//!
//! What has been forwarded cannot be refused, since a leader may still order it. So the choice is made while a submission is
//! held, by one deadline, whatever holds it up. A submission that would miss the deadline is refused when it comes, which
//! spares the check of its signature. That takes the pace at which its client's queue drains.

use tidewater_time::{Moment, Span};

/// A queue that is younger than this shows no pace yet. It may be waiting for a takeover, or for the window to open.
const MEASURING_TIME: Span = Span::from_ms(1_000);

static TRIAL: std::sync::LazyLock<Vec<u64>> = std::sync::LazyLock::new(|| {
    std::env::var("DEADLINE").unwrap_or("3000,2,4,7".into()).split(',').map(|n| n.parse().unwrap()).collect()
});

#[derive(Clone, Copy)]
pub(crate) struct Deadline(Span);

impl Deadline {
    /// The hold and the `trip` to being saved fit into one leader's turn, which leaves the next turn to spare.
    /// Longer trips still leave time for a takeover.
    pub fn new(trip: Span) -> Deadline {
        Deadline(Span::from_ms(TRIAL[0]).saturating_sub(TRIAL[1] * trip).max(MEASURING_TIME))
    }

    /// What came before this moment is overdue.
    pub fn overdue_before(self, now: Moment) -> Moment {
        now.saturating_sub(self.0)
    }

    /// The longest expected hold with which a submission is taken. Small senders are refused last, since a client may be a proxy for many.
    pub fn longest_hold(self, is_small: bool) -> Span {
        if is_small { self.0 * TRIAL[3] / 8 } else { self.0 * TRIAL[2] / 8 }
    }
}

/// So many bytes in so much time.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    pub bytes: usize,
    pub time: Span,
}

impl Pace {
    pub fn serves(self, bytes: usize, within: Span) -> bool {
        bytes as u64 * self.time <= self.bytes as u64 * within
    }
}

/// What has been forwarded from a queue lately, while that has not run empty.
#[derive(Clone, Copy)]
pub(crate) struct Drain {
    since: Moment,
    bytes: usize,
}

impl Drain {
    pub fn new(now: Moment) -> Drain {
        Drain { since: now, bytes: 0 }
    }

    pub fn add(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Keeps the pace a mean over the last one or two measuring times.
    pub fn forget_old(&mut self, now: Moment) {
        let time = now.since(self.since);
        if time >= 2 * MEASURING_TIME {
            *self = Drain { since: self.since + time / 2, bytes: self.bytes / 2 };
        }
    }

    pub fn pace(&self, now: Moment) -> Option<Pace> {
        Some(Pace { bytes: self.bytes, time: now.since(self.since) }).filter(|pace| pace.time >= MEASURING_TIME)
    }
}
