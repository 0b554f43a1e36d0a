//! Whether the datagrams of one send may leave in one system call, for the network card to cut apart.
//!
//! Some drivers pass only the first datagram of such a *segmented* send, or none, and report success. Then all the *riders*
//! behind a first go missing, and no report names one as the newest that has come. Under any other loss most reports do.
//! See journal/bugs/segmented-sends-cut-in-silence.md.

use std::ops::Range;

use crate::{MS, Micros, SECOND, output::Output, route::Route};

/// It judges once reports have passed over this many riders and named none.
const SAMPLE_RIDERS: usize = 32;
/// Datagrams then leave one by one for a while, which grows eightfold each time from the first of these to the second.
const PAUSES: (Micros, Micros) = (250 * MS, 60 * SECOND);

/// The riders of one send.
#[derive(Default)]
pub struct Riders {
    /// So many more datagrams must begin a batch.
    leaders: usize,
    count: usize,
    bytes: usize,
    /// The numbers of those in its last batch.
    numbers: Range<u32>,
}

impl Riders {
    /// Adds the datagram with this `number` to the send.
    pub fn add(&mut self, out: &mut Output, to: Route, number: u32, write: impl FnOnce(&mut Vec<u8>)) {
        let may_ride = self.leaders == 0;
        self.leaders = self.leaders.saturating_sub(1);
        match out.segment(to, may_ride, write) {
            Some(bytes) => (self.count, self.bytes) = (self.count + 1, self.bytes + bytes),
            None => self.numbers.start = number + 1,
        }
        self.numbers.end = number + 1;
    }
}

#[derive(Default)]
pub struct Offload {
    /// Since a report last named a rider.
    riders: usize,
    rider_bytes: usize,
    missing_bytes: usize,
    pause: Micros,
    paused_until: Micros,
}

impl Offload {
    /// Begins a send. If it `is_check`, a probe or its answer, or follows a verdict, the first datagram leaves alone, to get past any driver.
    pub fn begin_send(&self, now: Micros, is_check: bool) -> Riders {
        let leaders = if now < self.paused_until { usize::MAX } else { 1 + usize::from(is_check || self.pause > 0) };
        Riders { leaders, ..Riders::default() }
    }

    /// Takes one of the sends that a report is the first to cover, and the newest datagram that it names.
    pub fn on_covered(&mut self, riders: &Riders, newest: u32) {
        (self.riders, self.rider_bytes) = (self.riders + riders.count, self.rider_bytes + riders.bytes);
        if riders.numbers.contains(&newest) {
            *self = Self::default();
        }
    }

    /// Then takes what that report adds to the bytes that are missing.
    ///
    /// A full queue drops whole sends too, and single datagrams would fill it further. So a peer without `priority`, whose sends
    /// are long and can wait, gets its first pause only at the second verdict in a row.
    pub fn on_missing(&mut self, now: Micros, bytes: usize, priority: bool) {
        self.missing_bytes += if self.riders > 0 { bytes } else { 0 };
        if self.riders >= SAMPLE_RIDERS {
            // What the newest send lacks shows only in the next report.
            if 4 * self.missing_bytes >= 3 * self.rider_bytes && now >= self.paused_until {
                let last = self.pause;
                self.pause = (8 * last).clamp(PAUSES.0, PAUSES.1);
                self.paused_until = now + if priority || crate::tw(8) { self.pause } else { last };
            }
            (self.riders, self.rider_bytes, self.missing_bytes) = (0, 0, 0);
        }
    }
}
