//! When a replica gives up on its leader, and a leader on its majority.
//!
//! Both go by one measure, [`Silence`]. Its limit grows with the round trip. It does not run while the replica syncs a vote, and
//! until it has run out the replica neither stands nor backs another's trial vote. A new term needs a majority's trial votes, so
//! none begins while a majority is at work on an election, however slow their disks are.

use std::time::Duration;

use openraft::{Instant as _, RaftMetrics, ServerState, async_runtime::WatchReceiver, raft::TransferLeaderRequest};

use super::{LEASE_MS, Raft, Types};
use crate::replica::Shared;

const LEASE: Duration = Duration::from_millis(LEASE_MS);

#[derive(Clone, Copy)]
pub struct Silence {
    /// Since the replica last heard its leader or its majority, or took a step in an election.
    length: Duration,
    limit: Duration,
}

impl Silence {
    pub fn is_too_long(self) -> bool {
        self.length >= self.limit
    }

    /// A leader without a majority falls silent, or those who still hear it would vote for nobody else. But it keeps trying
    /// again, since it may be the only one whose log can win.
    pub fn allows_heartbeats(self) -> bool {
        (self.length.as_millis() / self.limit.as_millis()).is_multiple_of(3)
    }

    /// How long to wait before the next trial vote. Chance keeps two replicas from standing at once.
    pub fn pause(self) -> Duration {
        self.limit.mul_f64(rand::random_range(0.02..0.2))
    }
}

impl Shared {
    /// Counts only what Raft has heard from the leader, or as leader from a majority.
    pub fn silence_by(&self, metrics: &RaftMetrics<Types>) -> Silence {
        let (contact, repair_time) = match metrics.vote.leader_id.node_id as usize {
            _ if metrics.state == ServerState::Leader => (metrics.last_quorum_acked, self.peers.longest_repair_time()),
            chosen if chosen == self.me => (metrics.last_leader_contact, self.peers.longest_repair_time()),
            chosen => (metrics.last_leader_contact, self.peers.repair_time(chosen)),
        };
        Silence { length: contact.map_or(Duration::MAX, |at| at.into_inner().elapsed()), limit: LEASE + repair_time }
    }

    pub fn silence(&self, raft: &Raft) -> Silence {
        let silence = self.silence_by(&raft.metrics().borrow_watched());
        Silence { length: silence.length.min(self.journal.vote_age()), ..silence }
    }

    /// Frees a follower to vote and to stand, if its own lease is over. Raft does that for a transfer of the lead, here to nobody.
    pub async fn end_lease(&self, raft: &Raft) {
        let metrics = raft.metrics().borrow_watched().clone();
        if metrics.state == ServerState::Follower && self.silence_by(&metrics).length >= LEASE {
            raft.handle_transfer_leader(TransferLeaderRequest::new(metrics.vote, u64::MAX, None)).await.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_without_a_majority_is_silent_for_long_enough_to_be_replaced_and_then_tries_again() {
        let sends = |tenths: u32| Silence { length: LEASE * tenths / 10, limit: LEASE }.allows_heartbeats();
        assert_eq!([0, 9, 10, 29, 30, 39, 40].map(sends), [true, true, false, false, true, true, false]);
    }
}
