//! What openraft needs: types, a log, a state machine and a network.

pub mod journal;
pub mod machine;
pub mod network;
pub mod rejoin;

use std::fmt;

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

pub fn config(snapshot_entries: u64) -> openraft::Config {
    openraft::Config {
        cluster_name: "ledger".into(),
        heartbeat_interval: 100,
        election_timeout_min: 500,
        election_timeout_max: 900,
        install_snapshot_timeout: 30_000,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(snapshot_entries),
        max_in_snapshot_log_to_keep: snapshot_entries / 2,
        // A replica that is cut off, or may not lead yet, must not unseat the leader.
        enable_pre_vote: Some(true),
        // Safe only because of the floor that `rejoin` sets.
        allow_log_reversion: Some(true),
        enable_leader_restore: Some(false),
        ..Default::default()
    }
}
