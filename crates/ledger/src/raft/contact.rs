//! Which replicas reach each other, and what follows from that.
//!
//! Raft's heartbeats are small, and go over connections that the leader has opened. They keep a leader in place that nobody
//! can call, or whose batches get nowhere. So replicas probe each other with large messages on new connections. Two are
//! *linked* while both their probes arrive, and one is *central* while it is linked to a majority, itself included.
//! A link must also be short, since a leader on a very long one is heard and yet takes no entry.
//!
//! A replica that is not central leaves the lead to one that is. Any two majorities share a replica, so a client that
//! reaches a central replica reaches the leader through that one and at most one more.

use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

use super::LEASE_MS;

pub const PROBE_EVERY: Duration = Duration::from_secs(1);
/// More than a jumbo frame.
pub const PROBE_BYTES: usize = 10 << 10;
/// How long a probe or a word counts. On a line that loses a fifth of its packets, one of that many probes still arrives.
pub const MEMORY: Duration = Duration::from_secs(4);
/// A replica that has answered nobody for this long may be [voted out](super::quorum).
pub const SILENCE: Duration = Duration::from_secs(30);
/// The same for one whose port has been closed for this long. Its process has ended, so it could stand in for nobody anyway.
const CLOSED: Duration = Duration::from_secs(2);
/// Links that come up together are found up to a probe apart.
const GRACE: Duration = Duration::from_millis(1_500);
/// One heartbeat is out at a time, so no lease has gaps up to this round trip.
const NEAR: Duration = Duration::from_millis(LEASE_MS / 2);
/// Only past this one does a replica give way, so that those on equal lines do not take turns.
const FAR: Duration = Duration::from_millis(LEASE_MS * 2 / 3);
/// How long after another replica this one may get a block.
const LAG: Duration = Duration::from_secs(2);

/// A leader's term and place.
pub type Reign = (u64, u32);

/// What a replica says of itself with each ping and each answer to one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Word {
    pub from: usize,
    pub height: u64,
    /// Its Raft node runs.
    pub takes_part: bool,
    pub central: bool,
    /// Itself if it leads, or a leader that it can call.
    pub leader: Option<Reign>,
    /// The index of the last entry that it has applied.
    pub applied: Option<u64>,
    /// See [`Contacts::heard`].
    pub heard: BTreeSet<u64>,
    /// Those that it knows to be [in every quorum](super::quorum).
    pub bound: Option<BTreeSet<u64>>,
    /// If it is stopping: those that it wants bound, which may be none.
    pub heirs: Option<BTreeSet<u64>>,
}

/// Where to send a client that needs the leader. The greatest is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Way {
    pub reign: Reign,
    /// Whether probes get through on it, both ways.
    pub proven: bool,
    pub direct: bool,
    /// The replica to call.
    pub next: usize,
}

#[derive(Clone, Default)]
struct Other {
    probed_at: Option<Instant>,
    probed_by_at: Option<Instant>,
    word: Option<(Instant, Word)>,
    answered_at: Option<Instant>,
    /// When it last answered that its Raft node runs.
    took_part_at: Option<Instant>,
    /// When its machine first refused a call after that.
    refused_at: Option<Instant>,
    trip: Duration,
}

fn is_recent(at: Option<Instant>, now: Instant) -> bool {
    at.is_some_and(|at| now.saturating_duration_since(at) < MEMORY)
}

impl Other {
    /// Whether large messages get through in both directions.
    fn is_probed(&self, now: Instant) -> bool {
        is_recent(self.probed_at, now) && is_recent(self.probed_by_at, now)
    }

    fn is_closed(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|at| at + CLOSED <= now)
    }

    fn word(&self, now: Instant) -> Option<&Word> {
        self.word.as_ref().filter(|(at, _)| is_recent(Some(*at), now)).map(|(_, word)| word)
    }
}

#[derive(Default)]
pub struct Contacts {
    /// By place. This replica's own stays empty.
    others: Vec<Other>,
    /// Since when another has been central and this one has not.
    outdone_at: Option<Instant>,
    /// When each greater height was first heard of. Only the first is older than [`LAG`].
    heights: VecDeque<(Instant, u64)>,
    /// Those that a replica has left on their own by stopping, until another takes part.
    pub heirs: BTreeSet<u64>,
    /// Whether this replica is.
    pub is_stopping: bool,
}

impl Contacts {
    pub fn new(replicas: usize) -> Contacts {
        Contacts { others: vec![Other::default(); replicas], ..Contacts::default() }
    }

    pub fn note_probe_of(&mut self, replica: usize, now: Instant) {
        self.others[replica].probed_at = Some(now);
    }

    pub fn note_probe_by(&mut self, replica: usize, now: Instant) {
        self.others.get_mut(replica).into_iter().for_each(|other| other.probed_by_at = Some(now));
    }

    pub fn note_trip(&mut self, replica: usize, trip: Duration) {
        self.others.get_mut(replica).into_iter().for_each(|other| other.trip = trip);
    }

    pub fn hear(&mut self, word: Word, now: Instant) {
        if self.heights.back().is_none_or(|(_, height)| *height < word.height) {
            self.heights.push_back((now, word.height));
        }
        while self.heights.get(1).is_some_and(|(at, _)| *at + LAG <= now) {
            self.heights.pop_front();
        }
        if let Some(heirs) = word.heirs.as_ref().filter(|heirs| !heirs.is_empty()) {
            self.heirs = heirs.clone();
        }
        if let Some(other) = self.others.get_mut(word.from) {
            other.word = Some((now, word));
        }
    }

    /// For a word that has come as an answer. A replica that can only call is of no use to a leader, or to one that starts.
    pub fn note_answer(&mut self, word: &Word, now: Instant) {
        if word.takes_part && word.heirs.is_none() && !self.heirs.contains(&(word.from as u64)) {
            self.heirs.clear();
        }
        if let Some(other) = self.others.get_mut(word.from) {
            (other.answered_at, other.refused_at) = (Some(now), None);
            other.took_part_at = Some(now).filter(|_| word.takes_part).or(other.took_part_at);
        }
    }

    pub fn note_refusal(&mut self, replica: usize, now: Instant) {
        self.others[replica].refused_at.get_or_insert(now);
    }

    /// Whether the ports of all replicas but these have long been closed.
    pub fn are_closed_but(&self, places: &BTreeSet<u64>, now: Instant) -> bool {
        (0..).zip(&self.others).all(|(place, other)| places.contains(&place) || other.is_closed(now))
    }

    /// The places of those that have lately answered.
    pub fn heard(&self, now: Instant) -> BTreeSet<u64> {
        let is_heard = |other: &Other| other.answered_at.is_some_and(|at| now < at + SILENCE) && !other.is_closed(now);
        (0..).zip(&self.others).filter(|(_, other)| is_heard(other)).map(|(place, _)| place).collect()
    }

    /// The same with those that the others hear.
    pub fn heard_by_any(&self, now: Instant) -> BTreeSet<u64> {
        let told = self.others.iter().filter_map(|other| other.word(now)).flat_map(|word| word.heard.iter().copied());
        told.chain(self.heard(now)).collect()
    }

    /// The places of those that answer, but have long taken no entry, as on a full disk. It has been listening `since` then.
    pub fn idle(&self, since: Instant, now: Instant) -> BTreeSet<u64> {
        let is_idle = |other: &Other| {
            other.word(now).is_some_and(|word| !word.takes_part) && other.took_part_at.unwrap_or(since) + SILENCE <= now
        };
        (0..).zip(&self.others).filter(|(_, other)| is_idle(other)).map(|(place, _)| place).collect()
    }

    /// Whether another replica has for some time had a block above `height`.
    pub fn is_behind(&self, height: u64, now: Instant) -> bool {
        self.heights.iter().any(|(at, heard)| *at + LAG <= now && *heard > height)
    }

    pub fn most_applied(&self, now: Instant) -> Option<u64> {
        self.others.iter().filter_map(|other| other.word(now)?.applied).max()
    }

    pub fn is_central(&self, now: Instant) -> bool {
        self.has_majority_within(NEAR, now)
    }

    fn has_majority_within(&self, trip: Duration, now: Instant) -> bool {
        let is_linked = |other: &&Other| {
            other.trip <= trip && other.word(now).is_some_and(|word| word.takes_part) && other.is_probed(now)
        };
        2 * (1 + self.others.iter().filter(is_linked).count()) > self.others.len()
    }

    /// Whether to leave the lead to others. If none is central, as when every port is swamped, a change would gain nothing.
    pub fn should_yield(&mut self, now: Instant) -> bool {
        let another = self.others.iter().any(|other| other.word(now).is_some_and(|word| word.central));
        self.outdone_at = (another && !self.has_majority_within(FAR, now)).then(|| self.outdone_at.unwrap_or(now));
        self.outdone_at.is_some_and(|at| at + GRACE <= now)
    }

    /// The best way to the newest leader, given the one that this replica's Raft node is in touch with.
    pub fn way(&self, own: Option<Reign>, now: Instant) -> Option<Way> {
        let way = |reign: Reign, next: usize| {
            let proven = self.others.get(next)?.is_probed(now);
            Some(Way { reign, proven, direct: next == reign.1 as usize, next })
        };
        let told = self.others.iter().enumerate().filter_map(|(next, other)| way(other.word(now)?.leader?, next));
        told.chain(own.and_then(|reign| way(reign, reign.1 as usize))).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn word(from: usize, central: bool, leader: Option<Reign>) -> Word {
        Word { from, height: 0, takes_part: true, central, leader, ..Word::default() }
    }

    #[test]
    fn a_closed_port_counts_sooner_than_silence_and_only_until_the_next_answer() {
        let (mut contacts, start) = (Contacts::new(3), Instant::now());
        (1..3).for_each(|from| contacts.note_answer(&word(from, true, None), start));
        [start, start + CLOSED / 2].into_iter().for_each(|at| contacts.note_refusal(2, at));
        let heard = |contacts: &Contacts, after| Vec::from_iter(contacts.heard(start + after));
        assert_eq!([CLOSED / 2, CLOSED, SILENCE].map(|after| heard(&contacts, after)), [vec![1, 2], vec![1], vec![]]);
        assert!(contacts.are_closed_but(&[0, 1].into(), start + CLOSED));
        assert!(!contacts.are_closed_but(&[0].into(), start + SILENCE));
        contacts.note_answer(&word(2, true, None), start + CLOSED);
        assert_eq!(heard(&contacts, CLOSED), [1, 2]);
    }

    #[test]
    fn a_replica_yields_only_to_one_that_is_better_placed() {
        let (mut contacts, start) = (Contacts::new(3), Instant::now());
        let mut yields = |second: u64, word: Word, both_ways: bool| {
            let now = start + Duration::from_secs(second);
            contacts.hear(word, now);
            contacts.note_probe_of(1, now);
            if both_ways {
                contacts.note_probe_by(1, now);
            }
            contacts.should_yield(now)
        };
        assert!((0..10).all(|second| !yields(second, word(1, false, None), false)));
        assert!(!yields(10, word(1, true, None), false) && yields(12, word(1, true, None), false));
        assert!(yields(13, Word { takes_part: false, ..word(1, true, None) }, true));
        assert!(!yields(14, word(1, true, None), true));
    }

    #[test]
    fn a_replica_that_is_too_far_for_the_lease_yields_to_one_that_is_near() {
        let stance = |trip_ms: u64, other_is_central: bool| {
            let (mut contacts, now) = (Contacts::new(3), Instant::now());
            contacts.hear(word(1, other_is_central, None), now);
            contacts.note_probe_of(1, now);
            contacts.note_probe_by(1, now);
            contacts.note_trip(1, Duration::from_millis(trip_ms));
            contacts.should_yield(now);
            (contacts.is_central(now), contacts.should_yield(now + GRACE))
        };
        assert_eq!([700, 900, 1_600].map(|ms| stance(ms, true)), [(true, false), (false, false), (false, true)]);
        assert_eq!(stance(1_600, false), (false, false));
    }

    #[test]
    fn the_way_leads_to_the_newest_leader_through_a_replica_that_takes_calls() {
        let (mut contacts, now) = (Contacts::new(5), Instant::now());
        let next = |contacts: &Contacts, own| contacts.way(own, now).map(|way| (way.reign.1, way.next));
        assert_eq!((next(&contacts, None), next(&contacts, Some((7, 1)))), (None, Some((1, 1))));
        contacts.hear(word(2, true, Some((7, 1))), now);
        contacts.note_probe_of(2, now);
        contacts.note_probe_by(2, now);
        assert_eq!((next(&contacts, Some((7, 1))), next(&contacts, Some((8, 3)))), (Some((1, 2)), Some((3, 3))));
        contacts.note_probe_of(1, now);
        assert_eq!(next(&contacts, Some((7, 1))), Some((1, 2)), "the leader's large answers may not come back");
        contacts.note_probe_by(1, now);
        assert_eq!(next(&contacts, Some((7, 1))), Some((1, 1)));
    }
}
