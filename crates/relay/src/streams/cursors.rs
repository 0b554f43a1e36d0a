//! How a follower tells its parents how far it is.

use rand::RngExt;
use tidewater_protocol::Delivery;
use tidewater_rules::PublicKey;

use super::{
    Family,
    cache::Cache,
    wire::{Cursor, Message},
};
use crate::{
    MS,
    bundle::{STRIPES, home_stripe},
    io::Io,
};

/// A stripe's window lasts 0.6 s at the peak. In its own stripe a follower has twice as much, to stay ahead of its children.
pub(super) const WINDOW_BYTES: usize = 1 << 20;
/// A parent hears from its child at least this often.
const RENEW: u64 = 800 * MS;
/// After an outage the first cursor restarts the stream. So they come this often while the log stands still, for a time.
const RENEW_STALLED: u64 = 120 * MS;
const LONGEST_OUTAGE: u64 = 15_000 * MS;

#[derive(Clone, Copy, Default)]
struct Told {
    parent: Option<PublicKey>,
    generation: u32,
    window: usize,
    at: u64,
}

#[derive(Default)]
pub(super) struct Cursors {
    told: [Told; STRIPES as usize],
    /// The node reads the ledger on a slow line, and wants no chunk.
    pub is_paused: bool,
}

impl Cursors {
    /// Has every parent begin again from what is taken.
    pub fn restart(&mut self) {
        self.told = Default::default();
    }

    /// Sends the cursors that are due. Returns when to call again.
    pub fn tell(&mut self, io: &mut Io, cache: &mut Cache, family: &Family, is_live: bool) -> u64 {
        let is_stalled = (RENEW..LONGEST_OUTAGE).contains(&(io.now - cache.moved_at));
        let (renew, mut due) = (if is_stalled { RENEW_STALLED } else { RENEW }, u64::MAX);
        for (stripe, told) in (0..STRIPES).zip(&mut self.told) {
            let (parent, advance) = (family.parents[usize::from(stripe)], &mut cache.advance[usize::from(stripe)]);
            let is_new = std::mem::replace(&mut told.parent, parent.map(|(key, _)| key)) != told.parent;
            let Some((parent, part)) = parent else { continue };
            if is_new {
                told.generation = io.rng.random();
            }
            let window = if self.is_paused { 0 } else { WINDOW_BYTES << usize::from(stripe == home_stripe(&io.me)) };
            let is_awaited = is_new || window != told.window || *advance >= WINDOW_BYTES / 4;
            // One that is nearly due goes with this turn, which saves a wake-up.
            if is_awaited || io.now >= told.at + renew * 3 / 4 {
                let (generation, taken) = (told.generation, cache.taken.position());
                let cursor = Cursor { stripe, generation, taken, window: window as u32 };
                // While the stream is live, the next cursor comes long before the window is full.
                let delivery = if is_new || (is_awaited && !is_live) { Delivery::Urgent } else { Delivery::Gossip };
                io.send(vec![parent], delivery, Message::Cursor { cursor, part }.encode());
                (told.at, told.window, *advance) = (io.now, window, 0);
            }
            due = due.min(told.at + renew);
        }
        due
    }
}
