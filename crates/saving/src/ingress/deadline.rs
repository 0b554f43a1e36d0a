//! How long a gateway may hold a submission that its send window does not cover.
//!
//! What has been forwarded cannot be refused, since a leader may still order it. So the choice is made while a submission is
//! held, by one deadline, whatever holds it up. A submission that would miss the deadline is refused when it comes, which
//! spares the check of its signature. That takes the pace at which its client's queue drains.

use tidewater_rules::SLOT_MS;
use tidewater_time::{Moment, Span};

/// The hold takes one leader's turn at most, which leaves the next turn for being saved. See journal/one-deadline.md.
pub(crate) const DEADLINE: Span = Span::from_ms(SLOT_MS);
/// A queue that is less than this far behind is not judged by its pace. It may be waiting for a takeover, or for the window to open.
const MEASURING_TIME: Span = Span::from_ms(1_000);

/// The longest expected hold with which a submission is taken. Small senders are refused last, since a client may be a proxy for many.
pub(crate) fn longest_hold(is_small: bool) -> Span {
    if is_small { DEADLINE * 7 / 8 } else { DEADLINE * 5 / 8 }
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
    /// When the last of that had come.
    served_until: Moment,
}

impl Drain {
    pub fn new(now: Moment) -> Drain {
        Drain { since: now, bytes: 0, served_until: now }
    }

    pub fn add(&mut self, came_at: Moment, bytes: usize) {
        self.served_until = came_at;
        self.bytes += bytes;
    }

    /// Keeps the pace a mean over the last one or two measuring times.
    pub fn forget_old(&mut self, now: Moment) {
        let time = now.since(self.since);
        if time >= 2 * MEASURING_TIME {
            self.since += time / 2;
            self.bytes /= 2;
        }
    }

    pub fn pace(&self, now: Moment) -> Option<Pace> {
        let is_behind = now.since(self.served_until) > MEASURING_TIME;
        is_behind.then(|| Pace { bytes: self.bytes, time: now.since(self.since) })
    }
}
