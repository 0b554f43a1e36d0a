//! Which segments can go.

use std::sync::Arc;

use tidewater_rules::VALIDITY_SLOTS;

use crate::{frame::Address, index::Span, journal::State, view::View};

impl View {
    /// How many of the oldest spans can go, if the first `settled_rows` are settled. It keeps the slots that a gateway
    /// replays as of the newest index, which a crash cannot take back.
    fn expired(&self, settled_rows: u64, retain_bytes: u64) -> usize {
        let Some(newest) = self.indexed.back() else { return 0 };
        let settled = || self.indexed.iter().take_while(|span| span.to.rows <= settled_rows);
        let mut kept: u64 = settled().map(|span| u64::from(span.length)).sum();
        let is_spare = |span: &&Arc<Span>| {
            kept -= u64::from(span.length);
            kept >= retain_bytes && span.to.header.slot.saturating_add(VALIDITY_SLOTS) < newest.to.header.slot
        };
        settled().take_while(is_spare).count()
    }

    /// The oldest segment that a restart needs of a log that is all settled, and is being given up.
    pub fn least_to_recover(&self) -> u32 {
        self.indexed.get(self.expired(u64::MAX, 0)).map_or(self.needed_before_origin, |span| span.resume)
    }
}

impl State {
    /// Forgets the spans that can go, and gives the oldest segment that is still needed.
    ///
    /// As a rule it goes by what is on disk. But a stalled disk may need room before it can be told that some is free.
    pub fn expire(&mut self, retain_bytes: u64) -> u32 {
        let (view, stalled) = (&mut self.view, self.health.is_stalled());
        if self.synced <= Address::start_of(view.origin.segment) {
            return if stalled { view.needed_before_origin } else { 0 };
        }
        let on_disk = view.indexed.back().map_or(0, |newest| newest.settled.rows);
        // The block's tip stays, so that the block can be recorded again after a crash.
        let known = if stalled { view.settled.rows.saturating_sub(1) } else { 0 };
        let count = view.expired(on_disk.max(known), retain_bytes);
        view.indexed.drain(..count);
        view.oldest_span().resume
    }
}
