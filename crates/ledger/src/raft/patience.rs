//! Giving an election the time that the disks need.
//!
//! From a candidacy to the new leader's first commit, five or six syncs follow each other, on different replicas. Raft's election
//! timeout is fixed, and if it is shorter each term is ended by the next. Nobody knows the others' disks, so a replica holds
//! back its own candidacy after each change of its vote, twice as long for each term in a row that has committed nothing.
//!
//! A leader's first entry does not count. It can commit as the lease runs out, after which the leader is silent for a while.

use std::time::{Duration, Instant};

use super::{LogId, Vote, journal::Journal};
use crate::files::{Files, blocking};

/// About Raft's own timeout.
const LEAST: Duration = Duration::from_secs(1);
/// Bounds the wait after a long run of terms that have failed for other reasons.
pub const MOST: Duration = Duration::from_secs(60);
/// An election up to the second commit takes about this many syncs, so a replica waits at least for as many of its own.
const SYNCS: u32 = 8;

pub struct Patience {
    vote: Option<Vote>,
    /// When the vote last changed, and how long to wait from then. `None` once its leader has committed a second entry.
    wait: Option<(Instant, Duration)>,
    /// The first entry of that leader that was seen committed.
    first_commit: Option<LogId>,
    /// How long this replica's own syncs take.
    pub sync_time: Duration,
}

impl Patience {
    pub fn new(vote: Option<Vote>) -> Patience {
        Patience { vote, wait: None, first_commit: None, sync_time: Duration::ZERO }
    }

    /// Says whether the replica may stand for election. `vote` need not be synced yet.
    pub fn may_stand(&mut self, vote: Option<Vote>, committed: Option<LogId>, now: Instant) -> bool {
        let term = |vote: Option<Vote>| vote.map(|vote| vote.leader_id.term);
        if vote != self.vote {
            let factor = if term(vote) == term(self.vote) { 1 } else { 2 };
            self.wait = Some((now, self.wait.map_or(LEAST, |(_, wait)| MOST.min(factor * wait))));
            (self.vote, self.first_commit) = (vote, None);
        }
        let of_this_leader = committed.filter(|entry| vote.is_some_and(|vote| entry.leader_id == vote.leader_id));
        self.first_commit = self.first_commit.or(of_this_leader);
        if of_this_leader > self.first_commit {
            self.wait = None;
        }
        self.wait.is_none_or(|(since, wait)| since + wait.max(SYNCS * self.sync_time) <= now)
    }

    /// Whether to probe the disk, since nothing but the time of its own syncs holds the replica back.
    ///
    /// An election's syncs could queue behind a probe. So the journal must have been `idle` for longer than an election that is
    /// under way leaves it, and the probe must end before the next begins.
    pub fn wants_probe(&self, idle: Duration, now: Instant) -> bool {
        let is_held = |(since, wait)| since + wait <= now && now < since + (SYNCS - 1) * self.sync_time;
        self.wait.is_some_and(is_held) && idle >= 2 * self.sync_time
    }
}

/// Renews [`Journal::sync_time`] for a replica that writes nothing while it waits. It is no write to the journal, since a vote
/// would queue behind that.
pub async fn probe_disk(files: Files, journal: Journal) {
    if let Ok(time) = blocking(move || files.time_a_sync()).await {
        journal.note_write(time);
    }
    tokio::time::sleep(LEAST).await;
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_store::OsDisk;

    use super::*;

    /// How many seconds pass from this vote until the replica may stand.
    fn wait(patience: &mut Patience, vote: Vote, committed: Vote) -> Option<u64> {
        let (start, committed) = (Instant::now(), Some(LogId::new(committed.leader_id, 1)));
        (0..1_000).find(|&s| patience.may_stand(Some(vote), committed, start + Duration::from_secs(s)))
    }

    #[test]
    fn the_wait_doubles_with_each_failed_term_and_ends_with_a_second_commit() {
        let (old, new) = (Vote::new_committed(1, 0), Vote::new_committed(9, 2));
        let patience = &mut Patience::new(Some(old));
        assert_eq!(wait(patience, old, old), Some(0));
        for (term, seconds) in (2..).zip([1, 2, 4, 8, 16, 32, 60, 60]) {
            assert_eq!(wait(patience, Vote::new(term, 1), old), Some(seconds));
            assert_eq!(wait(patience, Vote::new_committed(term, 1), old), Some(seconds));
        }
        assert_eq!(wait(patience, new, new), Some(60));
        assert!(patience.may_stand(Some(new), Some(LogId::new(new.leader_id, 2)), Instant::now()));
        assert_eq!(wait(patience, Vote::new(10, 1), new), Some(1));
    }

    #[test]
    fn the_wait_lasts_for_an_election_on_the_replicas_own_disk() {
        let (old, patience) = (Vote::new_committed(1, 0), &mut Patience::new(None));
        patience.sync_time = Duration::from_secs(20);
        assert_eq!(wait(patience, Vote::new(2, 1), old), Some(160));
    }

    #[tokio::test]
    async fn the_wait_for_a_slow_disk_ends_once_a_probe_finds_it_sound() {
        let (dir, disk) = (tempfile::tempdir().unwrap(), Arc::new(OsDisk));
        let journal = Journal::open(disk.clone(), dir.path().join("raft"), ()).unwrap();
        let files = Files::open(disk, dir.path(), Arc::new(())).unwrap();
        let (hour, start, mut patience) = (Duration::from_secs(3_600), Instant::now(), Patience::new(None));
        let mut stands_and_probes = |now| {
            patience.sync_time = journal.sync_time();
            (patience.may_stand(Some(Vote::new(2, 1)), None, now), patience.wants_probe(2 * hour, now))
        };
        (0..2).for_each(|_| journal.note_write(hour));
        assert_eq!([start, start + hour].map(&mut stands_and_probes), [(false, false), (false, true)]);
        probe_disk(files, journal.clone()).await;
        assert_eq!(stands_and_probes(start + hour), (true, false));
    }

    #[test]
    fn no_probe_gets_in_the_way_of_an_election() {
        let (sync_time, start) = (Duration::from_secs(10), Instant::now());
        let mut patience = Patience { sync_time, ..Patience::new(None) };
        patience.may_stand(Some(Vote::new(2, 1)), None, start);
        let probes = |(idle, waited): (u32, u32)| patience.wants_probe(idle * sync_time, start + waited * sync_time);
        assert_eq!([(0, 3), (1, 3), (2, 3), (5, 6), (6, 7)].map(probes), [false, false, true, true, false]);
    }

    #[test]
    fn the_wait_doubles_while_each_leader_commits_only_its_first_entry() {
        let patience = &mut Patience::new(None);
        for (term, seconds) in (1..).zip([1, 2, 4, 8]) {
            let vote = Vote::new_committed(term, term % 2);
            assert_eq!(wait(patience, vote, vote), Some(seconds));
        }
    }
}
