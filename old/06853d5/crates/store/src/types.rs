//! The store's settings, reports and errors.

use std::{io, path::PathBuf};

use serde::{Deserialize, Serialize};
use tidewater_rules::{Level, Position};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// How much settled data to keep. Unsettled data and the replay window are kept in any case.
    pub retain_bytes: u64,
    /// Memory for recent records, which are read without the disk.
    pub cache_bytes: usize,
    /// Memory for records that the disk has not synced yet. Passing it is fatal.
    pub max_unsynced_bytes: usize,
    /// The size at which a new segment file is started: 1 GiB at most.
    pub segment_bytes: u32,
    /// Whether opening reads the whole replay window, to be sure of it. Gateways need that, followers do not.
    #[serde(skip)]
    pub check_replay: bool,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            retain_bytes: 8 << 30,
            cache_bytes: 24 << 20,
            max_unsynced_bytes: 1 << 30,
            segment_bytes: 32 << 20,
            check_replay: true,
        }
    }
}

/// What the writer's thread reports.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// Everything appended before the sync with this number is on disk. Numbers in between may be skipped.
    Synced(u64),
    /// A write or sync has failed. Records are kept in memory and tried again.
    Stalled(String),
    Resumed,
    /// The store has stopped taking records, and the node has to stop.
    Fatal(String),
}

/// How many entries the log has at each level.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lengths {
    pub saved: u64,
    pub finalized: u64,
    pub settled: u64,
    /// How often saved entries have been taken back since the store was opened.
    pub rewinds: u64,
    /// The first entry that the latest rewind took back.
    pub rewound_to: u64,
}

impl Lengths {
    /// The log holds nothing that is only signed, so that level reads as saved.
    pub fn at(&self, level: Level) -> u64 {
        match level {
            Level::Signed | Level::Saved => self.saved,
            Level::Final => self.finalized,
            Level::Settled => self.settled,
        }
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
    #[error("another process is using {0}")]
    Locked(PathBuf),
    #[error("{0} already holds a journal")]
    Exists(PathBuf),
    #[error("the journal belongs to another chain")]
    WrongChain,
    #[error("the journal has format version {0}, which this program cannot read")]
    Version(u32),
    #[error("the log can only start from a checkpoint above its last one")]
    NotAhead,
    #[error("too many ledger blocks are waiting for the log to catch up")]
    Busy,
    #[error("the ledger settled a fragment at {0:?} that the final log does not have")]
    Diverged(Position),
}
