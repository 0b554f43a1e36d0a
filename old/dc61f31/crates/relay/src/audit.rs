//! Finds out which children forward nothing.
//!
//! A complaint proves nothing, since anyone can make one. So while others want their places, a parent asks the children that
//! claim to relay for a shard that it has given them.

use std::collections::VecDeque;

use tidewater_rules::PublicKey;
use tidewater_shares::Source;

use crate::{MS, Relay, wire::Message};

/// A child has this long to answer, and is then asked again.
pub(crate) const ANSWER: u64 = 600 * MS;
/// One that has answered is left alone for this long.
pub(crate) const TRUST: u64 = 10_000 * MS;
/// By this age a bundle's shards have reached the children.
const RIPE: u64 = 150 * MS;
const IDLE_AFTER: usize = 4;
const MEMORY: u64 = 60_000 * MS;
const MAX_REMEMBERED: usize = 512;

/// The requests that have had no answer, oldest first. They outlast a lease, so neither leaving nor a new key clears them.
#[derive(Default)]
pub(crate) struct Unanswered(VecDeque<(PublicKey, Source, u64)>);

impl Unanswered {
    pub fn add(&mut self, now: u64, key: PublicKey, source: Source) {
        self.0.drain(..self.0.len().saturating_sub(MAX_REMEMBERED - 1));
        self.0.push_back((key, source, now));
    }

    pub fn forgive(&mut self, key: &PublicKey) {
        self.0.retain(|(asked, ..)| asked != key);
    }

    /// Whether too many have gone to a key, or to any key of a `source`.
    pub fn is_idle(&self, now: u64, key: &PublicKey, source: Option<Source>) -> bool {
        let overdue = self.0.iter().filter(|(.., at)| (at + ANSWER..at + MEMORY).contains(&now));
        overdue.filter(|(asked, from, _)| asked == key || Some(*from) == source).count() >= IDLE_AFTER
    }
}

impl Relay {
    pub(crate) fn audit_children(&mut self) {
        let io = &mut self.io;
        let ripe = |first_seen: u64| (first_seen + RIPE..first_seen + 3 * RIPE).contains(&io.now);
        let ripe = Vec::from_iter(self.bundles.passing.iter_mut().filter(|passing| ripe(passing.first_seen)));
        for passing in ripe.into_iter().rev() {
            for (child, stripe) in self.children.audit(io.now, passing.pushed, passing.first_seen) {
                passing.helpers.push(child);
                let indices = vec![passing.bundle.on_stripe(stripe).start];
                io.tell(child, Message::Want { bundle: passing.bundle.id, indices });
            }
        }
    }
}
