//! How long a peer's datagrams wait in queues on their way here, from the stamps that they carry.
//!
//! The two clocks are unrelated, so only changes count: queueing is a datagram's transit time, less the least of the last
//! half minute and what the link's jitter explains. Unlike a round trip, that says in which direction the queue is.

use crate::{MS, Micros, SECOND, wire::Stamp};

/// Clocks that drift by 100 parts in a million differ by 3 ms after two of these periods.
const BASE_PERIOD: Micros = 15 * SECOND;
/// A queue stands if every datagram of one or two of these periods has met it. A burst passes sooner.
const STANDING_PERIOD: Micros = 20 * MS;
/// The mean step between transit times moves this slowly, and its least counts after as many steps.
const SMOOTHING: i64 = 16;
/// Jitter spans this many times the least mean step. A queue, once it stands, adds little to the steps.
const JITTER_STEPS: i64 = 4;

/// The lowest value of this period and the one before.
struct RecentLeast {
    period: Micros,
    ends_at: Micros,
    values: [i64; 2],
}

impl RecentLeast {
    fn new(period: Micros) -> Self {
        Self { period, ends_at: 0, values: [i64::MAX; 2] }
    }

    /// Returns the least so far.
    fn add(&mut self, now: Micros, value: i64) -> i64 {
        if now >= self.ends_at {
            let previous = if now < self.ends_at + self.period { self.values[1] } else { i64::MAX };
            self.values = [previous, value];
            self.ends_at = now + self.period;
        }
        self.values[1] = self.values[1].min(value);
        self.values[0].min(self.values[1])
    }
}

pub struct Transit {
    /// The first datagram's transit time, which holds the offset between the clocks. The rest are relative to it.
    origin: Option<Stamp>,
    latest: Option<(Stamp, i64)>,
    base: RecentLeast,
    steps: i64,
    mean_step: i64,
    least_step: RecentLeast,
    jitter: i64,
    recent: RecentLeast,
    /// The least queueing of the latest datagrams.
    pub standing: Micros,
}

impl Transit {
    pub fn new() -> Self {
        Self {
            origin: None,
            latest: None,
            base: RecentLeast::new(BASE_PERIOD),
            steps: 0,
            mean_step: 0,
            least_step: RecentLeast::new(BASE_PERIOD),
            jitter: 0,
            recent: RecentLeast::new(STANDING_PERIOD),
            standing: 0,
        }
    }

    /// By how much transit times vary while no queue stands.
    pub fn jitter(&self) -> Micros {
        self.jitter as Micros
    }

    /// Takes a datagram's stamp, and returns how long it has waited in queues.
    pub fn record(&mut self, now: Micros, stamp: Stamp) -> Micros {
        let raw = Stamp::at(now).minus(stamp);
        let transit = raw.minus(*self.origin.get_or_insert(raw)).signed_micros();
        if let Some((latest_stamp, latest_transit)) = self.latest.replace((stamp, transit))
            && latest_stamp != stamp
        {
            self.steps = SMOOTHING.min(self.steps + 1);
            self.mean_step += ((transit - latest_transit).abs() - self.mean_step) / self.steps;
            let step = if self.steps < SMOOTHING { self.mean_step } else { self.least_step.add(now, self.mean_step) };
            self.jitter = JITTER_STEPS * step;
        }
        let queueing = (transit - self.base.add(now, transit) - self.jitter).max(0);
        self.standing = self.recent.add(now, queueing) as Micros;
        queueing as Micros
    }
}
