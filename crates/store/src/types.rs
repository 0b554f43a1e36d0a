//! The store's settings, reports and errors.

use std::{io, path::PathBuf, time::Duration};

use serde::{Deserialize, Serialize};
use tidewater_rules::{ChainId, Hash, Position, PublicKey};

/// Whose journal it is. The votes and receipts in it are this key's, and mean nothing for another.
#[derive(Clone, Copy, Debug)]
pub struct Owner {
    pub chain: ChainId,
    pub key: PublicKey,
}

impl Owner {
    pub(crate) fn hash(&self) -> Hash {
        Hash::tagged("journal", &(self.chain.hash, self.key))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// How much settled data to keep. Unsettled data and the replay window are kept in any case.
    pub retain_bytes: u64,
    /// Memory for recent records, which are read without the disk.
    pub cache_bytes: usize,
    /// Memory for records that the disk has not synced yet. Passing it is fatal if the disk fails or hangs.
    pub max_unsynced_bytes: usize,
    /// The size at which a new segment file is started: 1 GiB at most.
    pub segment_bytes: u32,
    /// Whether opening reads the whole replay window, to be sure of it. Gateways need that, followers do not.
    #[serde(skip)]
    pub check_replay: bool,
    /// How long one write or sync may take before the disk counts as stalled.
    #[serde(skip)]
    pub patience: Duration,
    /// How long the file `synced` is used before a new one takes its place, if the disk is quick.
    #[serde(skip)]
    pub mark_lifetime: Duration,
    /// A file outside the folder that notes how far a gateway has run, and so exposes a folder from before that.
    /// If it is another owner's, the name gets a further extension.
    #[serde(skip)]
    pub runs_note: Option<PathBuf>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            retain_bytes: 8 << 30,
            cache_bytes: 24 << 20,
            max_unsynced_bytes: 1 << 30,
            segment_bytes: 32 << 20,
            check_replay: true,
            patience: Duration::from_secs(2),
            mark_lifetime: Duration::from_secs(4),
            runs_note: None,
        }
    }
}

/// What the store reports.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// Everything appended before the sync with this number is on disk. Numbers in between may be skipped.
    Synced(u64),
    /// A write or sync has failed or hangs. Records are kept in memory and tried again.
    Stalled(String),
    Resumed,
    /// The store has stopped taking records, and the node has to stop.
    Fatal(String),
    /// A block that waited for the final log has settled a fragment there which that log does not have. The node has to stop.
    Diverged(Position),
}

/// How many entries the log has at each level.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lengths {
    pub entries: tidewater_rules::Lengths,
    /// How often saved entries have been taken back since the store was opened.
    pub rewinds: u64,
    /// The first entry that the latest rewind took back.
    pub rewound_to: u64,
}

impl std::ops::Deref for Lengths {
    type Target = tidewater_rules::Lengths;

    fn deref(&self) -> &Self::Target {
        &self.entries
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// It was pruned, lies before this node's first checkpoint, or is damaged on disk.
    #[error("this node does not hold that part of the log")]
    NotHeld,
    #[error("the log has not reached that entry at that level")]
    NotYet,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the store's disk failed: {0}")]
    Io(#[from] io::Error),
    #[error("cannot lock {0}: another process is using it")]
    Locked(PathBuf),
    #[error("{0} already holds a journal")]
    Exists(PathBuf),
    #[error("{0} is on a file system without direct I/O; use one that has it, such as ext4 or XFS")]
    NoDirectIo(PathBuf),
    #[error("the journal belongs to another chain or another node; with an empty folder, this node recovers")]
    Foreign,
    /// See [`crate::Store::adopt`].
    #[error("the journal does not name its owner")]
    NoOwner,
    #[error("the folder mixes the files of two journals; with an empty folder, this node recovers")]
    Mixed,
    #[error("the journal has format version {0}, which this program cannot read")]
    Version(u32),
    #[error("{0} has a record that this program cannot read; start the release that wrote it, or a later one")]
    UnknownRecord(PathBuf),
    #[error("the folder is a copy, and only the one that the gateway last ran on can be marked")]
    Copy,
    #[error("the folder has no votes to keep: it is empty, damaged or out of date, and can be copied as it is")]
    NoVotes,
    #[error("the ledger has not yet heard of this folder; run the gateway on it until its log says so, and try again")]
    Pending,
    #[error("the log can only start from a checkpoint above its last one")]
    NotAhead,
    #[error("too many ledger blocks are waiting for the log to catch up")]
    Busy,
    #[error("the ledger settled a fragment at {0:?} that the final log does not have")]
    Diverged(Position),
}
