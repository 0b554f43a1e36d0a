//! What openraft needs: types, a log, a state machine and a network.

pub mod contact;
pub mod image;
pub mod inquiry;
pub mod journal;
pub mod machine;
pub mod making;
#[cfg(test)]
mod model;
pub mod network;
pub mod patience;
pub mod quorum;
pub mod rejoin;
pub mod replay;
pub mod restore;
pub mod seen;
pub mod stall;
mod touch;
pub mod waiver;

use std::{fmt, io};

use bytes::Bytes;
use openraft::{SnapshotPolicy, alias};
use serde::{Deserialize, Serialize};

/// A Borsh-encoded command or response, which Raft only carries.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Encoded(pub Bytes);

impl fmt::Display for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl fmt::Debug for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

openraft::declare_raft_types!(
    /// A node's id is its place in the genesis file.
    pub Types: D = Encoded, R = Encoded, Node = openraft::EmptyNode
);

pub type Raft = openraft::Raft<Types, machine::Machine>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, Bytes>;

/// How long a replica refuses its vote after it has heard a leader.
const LEASE_MS: u64 = 1_500;
/// A leader takes entries, and refuses its vote, while a majority has answered a message that it sent within this time. So the
/// round trip to them must be shorter. Raft has one setting for both leases, and `patience` ends a follower's early.
const LEADER_LEASE_MS: u64 = 4_500;

fn higher(a: Option<Vote>, b: Option<Vote>) -> Option<Vote> {
    if b > a { b } else { a }
}

pub fn config(snapshot_entries: u64) -> io::Result<openraft::Config> {
    let config = openraft::Config {
        cluster_name: "ledger".into(),
        heartbeat_interval: 100,
        // Raft's own timeouts are fixed, so `patience` begins the elections. These two only set the lease.
        enable_elect: false,
        election_timeout_min: LEADER_LEASE_MS - 1,
        election_timeout_max: LEADER_LEASE_MS,
        install_snapshot_timeout: 30_000,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(snapshot_entries),
        max_in_snapshot_log_to_keep: snapshot_entries / 2,
        // Safe only because `rejoin` gives a replica the highest log before it votes.
        allow_log_reversion: Some(true),
        enable_leader_restore: Some(false),
        ..Default::default()
    };
    config.validate().map_err(io::Error::other)
}
