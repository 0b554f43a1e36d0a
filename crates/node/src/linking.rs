//! The links between gateways, as the loop reads them.
//!
//! Each reading costs a wake-up, a turn and a batch of signatures, whatever it finds. So a busy loop rests between two, for a
//! small share of the distance, and a quiet one wakes for each arrival.

use std::{sync::Arc, time::Duration};

use tidewater_runtime::{Source, Watch};

use crate::{
    inbound::{Allowances, Inbound},
    shared::Shared,
};

/// A rest is this part of the round trip between gateways, within these bounds in microseconds.
const RESTS_PER_TRIP: u64 = 48;
const RESTS: (u64, u64) = (100, 1_000);
const TYPICAL_TRANSACTION_BYTES: usize = 200;

pub struct LinkReader {
    shared: Arc<Shared>,
    inbound: Arc<Inbound>,
    allowances: Allowances,
    /// When it last found messages, and a moving average of the time for each.
    found_at: u64,
    spacing: u64,
    rest: u64,
    checked_bytes_per_ms: usize,
}

impl LinkReader {
    pub fn new(shared: Arc<Shared>, inbound: Arc<Inbound>) -> LinkReader {
        let checked_bytes_per_ms = shared.schedule().chain().checks_per_ms() * TYPICAL_TRANSACTION_BYTES;
        LinkReader {
            shared,
            inbound,
            allowances: Allowances::default(),
            found_at: 0,
            spacing: RESTS.1,
            rest: RESTS.0,
            checked_bytes_per_ms,
        }
    }
}

impl Source for LinkReader {
    fn read(&mut self) {
        let mut links = self.shared.links();
        let (messages, read_until) = (links.receive(), links.read_until());
        drop(links);
        if !messages.is_empty() {
            let now = self.shared.runtime.micros();
            let each = (now - std::mem::replace(&mut self.found_at, now)).min(4 * RESTS.1) / messages.len() as u64;
            (0..messages.len().min(32)).for_each(|_| self.spacing = (31 * self.spacing + each) / 32);
            // Receipts and answers wait while the loop checks, so it does that for no longer than it would rest.
            self.inbound.take(messages, &self.allowances, self.checked_bytes_per_ms * self.rest as usize / 1_000);
        }
        self.shared.unread.lock().socket_read_until = read_until;
    }

    fn watch(&mut self, watch: &mut Watch) {
        let mut links = self.shared.links();
        let (due, now) = (links.flush(), self.shared.runtime.micros());
        if due < u64::MAX {
            watch.at_most(Duration::from_micros(due.saturating_sub(now)));
        }
        self.rest = (links.usual_round_trip().unwrap_or(0) / RESTS_PER_TRIP).clamp(RESTS.0, RESTS.1);
        if 3 * self.spacing < 2 * self.rest && now < self.found_at + self.rest {
            watch.at_most(Duration::from_micros(self.found_at + self.rest - now));
        } else {
            links.watch(watch);
        }
    }
}
