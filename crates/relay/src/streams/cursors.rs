//! How a follower tells its parents how far it is.

use rand::RngExt;
use tidewater_protocol::Delivery;
use tidewater_rules::{Position, PublicKey};

use super::{
    Family,
    cache::{Cache, END, Gaps, next},
    wire::{Cursor, Message, Range, Stripes},
};
use crate::{MS, bundle::STRIPES, io::Io, wire::Part};

/// A stripe's window lasts 0.6 s at the peak.
pub(super) const WINDOW_BYTES: usize = 1 << 20;
/// How far a cursor may run ahead of the other stripes: a leaf's, and in the stripe that the follower relays. Without that
/// lead its slowest parent would set the pace of its children, and so the slowest of all followers that of all who are behind.
const LEAD_BYTES: [usize; 2] = [1 << 20, 12 << 20];
/// A parent hears from its child at least this often.
const RENEW: u64 = 800 * MS;
/// After an outage the first cursor restarts the stream. So they come this often while the log stands still, for a time.
const RENEW_STALLED: u64 = 120 * MS;
const LONGEST_OUTAGE: u64 = 15_000 * MS;

#[derive(Clone, Copy, Default)]
struct Told {
    parent: Option<PublicKey>,
    generation: u32,
    taken: Position,
    window: usize,
    at: u64,
}

#[derive(Default)]
pub(super) struct Cursors {
    told: [Told; STRIPES as usize],
    /// The node reads the ledger on a slow line, and wants no chunk.
    pub is_paused: bool,
    /// The stripes that have used up their lead and most of their window, and so wait for another.
    pub full: Stripes,
}

impl Cursors {
    /// Has every parent begin again from what is taken.
    pub fn restart(&mut self) {
        self.told = Default::default();
    }

    /// Sends the cursors that are due. Returns when to call again.
    pub fn tell(&mut self, io: &mut Io, cache: &Cache, gaps: &Gaps, family: &Family, is_live: bool) -> u64 {
        let is_stalled = (RENEW..LONGEST_OUTAGE).contains(&(io.now - cache.moved_at));
        let (renew, mut due) = (if is_stalled { RENEW_STALLED } else { RENEW }, u64::MAX);
        self.full = Stripes::default();
        for (stripe, told) in (0..STRIPES).zip(&mut self.told) {
            let (parent, gap) = (family.parents[usize::from(stripe)], gaps[usize::from(stripe)]);
            let is_new = std::mem::replace(&mut told.parent, parent.map(|(key, _)| key)) != told.parent;
            let Some((parent, part)) = parent else { continue };
            if is_new {
                told.generation = io.rng.random();
            }
            let window = if self.is_paused { 0 } else { WINDOW_BYTES };
            let between =
                |from, before| cache.weights(Range { stripes: Stripes::only(stripe), from: next(from), before });
            let (mut taken, mut held, lead) = (cache.taken.position(), 0, LEAD_BYTES[usize::from(part != Part::Leaf)]);
            for (at, weight) in between(taken, gap.map_or(END, |gap| gap.range.from)) {
                held += weight;
                taken = if held <= lead { at } else { taken };
            }
            if held >= lead + WINDOW_BYTES * 7 / 10 {
                self.full = self.full.with(stripe);
            }
            let advance = || between(told.taken, next(taken)).map(|(_, weight)| weight).sum::<usize>();
            let is_awaited = is_new || window != told.window || advance() >= WINDOW_BYTES / 4;
            // One that is nearly due goes with this turn, which saves a wake-up.
            if is_awaited || io.now >= told.at + renew * 3 / 4 {
                let cursor = Cursor { stripe, generation: told.generation, taken, window: window as u32 };
                // While the stream is live, the next cursor comes long before the window is full.
                let delivery = if is_new || (is_awaited && !is_live) { Delivery::Urgent } else { Delivery::Gossip };
                io.send(vec![parent], delivery, Message::Cursor { cursor, part }.encode());
                (told.at, told.window, told.taken) = (io.now, window, taken);
            }
            due = due.min(told.at + renew);
        }
        due
    }
}
