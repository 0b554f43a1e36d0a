//! Whether the datagrams of one send may leave in one system call, for the network card to cut apart.
//!
//! Some drivers pass only the first datagram of such a *segmented* send, or none, and report success. Then datagrams keep
//! going missing, and no report ever names the last of a segmented send as its newest. Under any other loss most reports do.
//! See journal/bugs/segmented-sends-cut-in-silence.md.

use crate::{MS, Micros, SECOND};

/// Datagrams leave one by one after this many doubts in a row. One report adds so many at most, so that an outage is not enough.
const DOUBTS_TO_BE_SURE: usize = 32;
const DOUBTS_PER_REPORT: usize = 8;
/// One send is then segmented now and again, after as long as that has lasted, within these bounds.
const RETRY_AFTER: (Micros, Micros) = (10 * MS, 10 * SECOND);

#[derive(Default)]
pub struct Offload {
    doubts: usize,
    doubted_at: Micros,
    retry_at: Micros,
}

impl Offload {
    /// Whether the next send may be segmented.
    pub fn is_allowed(&self, now: Micros) -> bool {
        self.doubts < DOUBTS_TO_BE_SURE || now >= self.retry_at
    }

    pub fn on_segmented_send(&mut self, now: Micros) {
        if self.doubts < DOUBTS_TO_BE_SURE {
            self.doubted_at = now;
        } else {
            self.retry_at = now + now.saturating_sub(self.doubted_at).clamp(RETRY_AFTER.0, RETRY_AFTER.1);
        }
    }

    /// A report has named the last datagram of a segmented send.
    pub fn confirm(&mut self) {
        *self = Self::default();
    }

    /// A report has passed over so many segmented sends, and says that bytes are missing.
    pub fn doubt(&mut self, sends: usize) {
        self.doubts = DOUBTS_TO_BE_SURE.min(self.doubts + sends.min(DOUBTS_PER_REPORT));
    }
}
