//! The evidence for a stream's repeats, a fragment at a time.
//!
//! After a stall or a flood, clients send thousands again that are saved already. A read for each would keep the overload going.

use tidewater_client::wire::At;
use tidewater_rules::{Hash, Level};
use tidewater_store::Log;

use crate::{answers::Placement, listener::Peer, outcome::REPEAT_WAIT_MS};

/// The most that one read takes on, which bounds its time and its answers.
pub(crate) const MAX_REPEATS: usize = 1024;
const MAX_FRAGMENTS: usize = 64;

/// A submission that the protocol has found in the log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Repeat {
    pub index: u64,
    /// Within its session.
    pub number: u32,
    pub id: Hash,
}

#[derive(Default)]
pub(crate) struct Found {
    /// Each with the submissions' numbers and offsets, in order of offset.
    pub placed: Vec<(Placement, Vec<(u32, u32)>)>,
    /// Their indexes hold other entries, or the log has not come that far in time.
    pub astray: Vec<Repeat>,
    /// Only the ledger may have their fragments.
    pub unheld: Vec<Repeat>,
    /// Left to the next read.
    pub later: Vec<Repeat>,
}

impl Peer {
    /// `repeats` are sorted. It waits for the log to reach the first of them.
    pub async fn find_repeats(&self, repeats: Vec<Repeat>) -> Found {
        let index = repeats.first().map_or(0, |first| first.index);
        match self.await_lengths(At { index, level: Level::Saved, timeout_ms: REPEAT_WAIT_MS }).await {
            Ok(lengths) if lengths.saved > index => {
                self.read_store(move |log| find(log, &repeats, lengths.saved)).await
            }
            _ => Found { astray: repeats, ..Found::default() },
        }
    }
}

fn find(log: &Log, mut repeats: &[Repeat], saved: u64) -> Found {
    let mut found = Found::default();
    while let Some(&first) = repeats.first().filter(|first| first.index < saved && found.placed.len() < MAX_FRAGMENTS) {
        let held = log.fragment_at(first.index).and_then(|held| Ok((log.backing(held.header(), Level::Saved)?, held)));
        let Ok((backing, held)) = held else {
            found.unheld.push(first);
            repeats = &repeats[1..];
            continue;
        };
        let (fragment, mut offsets) = (*held.header(), Vec::new());
        let (within, rest) = repeats.split_at(repeats.partition_point(|repeat| repeat.index < fragment.end_index()));
        for repeat in within {
            let offset = repeat.index.wrapping_sub(fragment.first_index);
            match held.entries().ids().get(offset as usize) == Some(&repeat.id) {
                true => offsets.push((repeat.number, offset as u32)),
                false => found.astray.push(*repeat),
            }
        }
        found.placed.push((Placement { fragment, backing, tree: held.tree().clone() }, offsets));
        repeats = rest;
    }
    found.later = repeats.to_vec();
    found
}
