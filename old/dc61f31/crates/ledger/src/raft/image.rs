//! All that Raft stores on one replica, and the changes that it makes to it.

use std::collections::BTreeMap;

use bytes::Bytes;
use openraft::{EmptyNode, EntryPayload, Membership};
use serde::{Deserialize, Serialize};
use tidewater_rules::Hash;

use super::{Entry, LogId, SnapshotMeta, Vote};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Image {
    /// Names the chain and the replica that this journal belongs to. `None` in a blank one.
    pub owner: Option<Hash>,
    pub vote: Option<Vote>,
    /// Where version 0.1.0 noted the end of a longer log that it had heard of on rejoining. Only the format needs it.
    floor: Option<LogId>,
    pub snapshot: Option<(SnapshotMeta, Bytes)>,
    pub(super) purged: Option<LogId>,
    pub(super) entries: BTreeMap<u64, Entry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    Image(Box<Image>),
    Vote(Vote),
    Append(Vec<Entry>),
    TruncateAfter(Option<LogId>),
    Snapshot(SnapshotMeta, Bytes),
}

fn index_after(id: Option<LogId>) -> u64 {
    id.map_or(0, |id| id.index.saturating_add(1))
}

impl Image {
    pub(super) fn apply(&mut self, change: Change) {
        match change {
            Change::Image(image) => *self = *image,
            Change::Vote(vote) => self.vote = Some(vote),
            Change::Append(entries) => self.entries.extend(entries.into_iter().map(|e| (e.log_id.index, e))),
            Change::TruncateAfter(last) => drop(self.entries.split_off(&index_after(last))),
            // A snapshot that was being built can finish after a newer one was installed.
            Change::Snapshot(meta, _) if self.snapshot_id() > meta.last_log_id => {}
            Change::Snapshot(meta, bytes) => self.snapshot = Some((meta, bytes)),
        }
    }

    pub(super) fn edited(&self, edit: impl FnOnce(&mut Image)) -> Change {
        let mut image = Box::new(self.clone());
        edit(&mut image);
        Change::Image(image)
    }

    pub(super) fn purge(&mut self, last: Option<LogId>) {
        (self.entries, self.purged) = (self.entries.split_off(&index_after(last)), last);
    }

    pub(super) fn last_log_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }

    fn snapshot_id(&self) -> Option<LogId> {
        self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id)
    }

    pub(super) fn memberships(&self) -> impl Iterator<Item = (Option<LogId>, &Membership<u64, EmptyNode>)> {
        let logged = self.entries.values().filter_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some((Some(entry.log_id), membership)),
            _ => None,
        });
        let compacted = self.snapshot.iter().map(|(meta, _)| &meta.last_membership);
        compacted.map(|last| (*last.log_id(), last.membership())).chain(logged)
    }

    /// The highest entry that it holds, if only in its snapshot.
    pub fn reach(&self) -> Option<LogId> {
        self.last_log_id().max(self.snapshot_id())
    }

    /// Takes another replica's vote and log where they are higher. By Raft's rule for elections, a higher log has every
    /// entry of this one that can have been committed.
    pub fn catch_up(&mut self, mut other: Image) {
        self.vote = super::higher(self.vote, other.vote);
        if other.reach() <= self.reach() {
            return;
        }
        let base = other.snapshot_id();
        // Its own entries are better than a snapshot: applying them makes the blocks' files.
        let held = |base: LogId| self.entries.get(&base.index).is_some_and(|entry| entry.log_id == base);
        if base > self.snapshot_id() && !base.is_some_and(held) {
            self.snapshot = other.snapshot;
        }
        self.apply(Change::TruncateAfter(base));
        self.entries.append(&mut other.entries.split_off(&index_after(base)));
        self.purge(self.snapshot_id());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The log whose entries have these terms, with a snapshot of the first `compacted`.
    fn image(terms: &[u64], compacted: usize) -> Image {
        let id = |index: usize| LogId::new(Vote::new(terms[index], 0).leader_id, index as u64);
        let entries = (0..terms.len()).map(|index| Entry { log_id: id(index), payload: EntryPayload::Blank });
        let mut image = Image { vote: terms.last().map(|term| Vote::new(*term, 0)), ..Image::default() };
        image.apply(Change::Append(entries.collect()));
        if let Some(last) = compacted.checked_sub(1).map(id) {
            image.apply(Change::Snapshot(SnapshotMeta { last_log_id: Some(last), ..Default::default() }, Bytes::new()));
            image.purge(Some(last));
        }
        image
    }

    fn assert_catches_up(mut own: Image, other: Image, expected: Image) {
        own.catch_up(other);
        assert_eq!(postcard::to_stdvec(&own), postcard::to_stdvec(&expected));
    }

    #[test]
    fn the_higher_log_is_taken_and_its_snapshot_only_across_a_gap() {
        let high = |compacted| image(&[1, 1, 1, 3, 3], compacted);
        assert_catches_up(high(1), image(&[1, 1, 1, 2, 2, 2], 2), high(1));
        assert_catches_up(image(&[1, 1, 1, 2, 2, 2], 0), high(0), high(0));
        assert_catches_up(image(&[1, 1, 1, 2, 2, 2], 1), high(3), high(1));
        assert_catches_up(image(&[1, 1, 1, 2, 2, 2], 1), high(4), high(4));
        assert_catches_up(image(&[1, 1, 1], 3), high(1), high(3));
        assert_catches_up(image(&[1, 1], 1), high(3), high(3));
        assert_catches_up(Image::default(), high(5), high(5));
        // A snapshot was installed, and the entries far below it were not purged yet.
        assert_catches_up(Image { snapshot: high(4).snapshot, ..image(&[1], 0) }, high(3), high(4));
    }
}
