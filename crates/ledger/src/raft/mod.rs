//! What openraft needs: types, a log, a state machine and a network.

pub mod contact;
pub mod image;
pub mod journal;
pub mod machine;
pub mod network;
pub mod patience;
pub mod quorum;
pub mod rejoin;
pub mod replay;
pub mod stall;
mod touch;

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

/// The least time for which a replica hears nothing before it stands for election.
const ELECTION_TIMEOUT_MS: u64 = 500;
/// The most, which is also how long it refuses its vote after it has heard a leader.
const LEASE_MS: u64 = 900;

fn higher(a: Option<Vote>, b: Option<Vote>) -> Option<Vote> {
    if b > a { b } else { a }
}

pub fn config(snapshot_entries: u64) -> io::Result<openraft::Config> {
    let config = openraft::Config {
        cluster_name: "ledger".into(),
        heartbeat_interval: 100,
        election_timeout_min: ELECTION_TIMEOUT_MS,
        election_timeout_max: LEASE_MS,
        // A leader without a majority falls silent, or those who still hear it would vote for nobody else.
        quorum_loss_probe_interval: Some(2 * LEASE_MS),
        install_snapshot_timeout: 30_000,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(snapshot_entries),
        max_in_snapshot_log_to_keep: snapshot_entries / 2,
        // A replica that is cut off must not unseat the leader.
        enable_pre_vote: Some(true),
        // Safe only because `rejoin` gives a replica the highest log before it votes.
        allow_log_reversion: Some(true),
        enable_leader_restore: Some(false),
        ..Default::default()
    };
    config.validate().map_err(io::Error::other)
}
