//! What the feed reads: the log by position, and the ledger's messages.

use std::{fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, de::Error};
use tidewater_rules::{
    Batch, Certificate, Hash, Invalid, Level, Position, Queue, QueuedMessage, Schedule, SignedBlock, Slot, Verify,
};

use super::Page;

/// The query of `GET /feed`, which waits up to `timeout_ms` for anything to tell. A position is written `SLOT.SEQUENCE`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FeedRead {
    /// Asks for the fragments at and after this position.
    #[serde(deserialize_with = "position")]
    pub from: Position,
    /// Asks for the node's checkpoint, if that is at or after this position and before `from`.
    #[serde(deserialize_with = "position")]
    pub unfinal: Position,
    /// The same for the block that its settled log ends with.
    #[serde(deserialize_with = "position")]
    pub unsettled: Position,
    #[serde(default = "super::saved")]
    pub level: Level,
    #[serde(default)]
    pub timeout_ms: u64,
}

impl FeedRead {
    /// Asks for fragments alone, and does not wait.
    pub fn at(from: Position, level: Level) -> FeedRead {
        FeedRead { from, unfinal: from, unsettled: from, level, timeout_ms: 0 }
    }
}

fn position<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Position, D::Error> {
    let text: String = Deserialize::deserialize(deserializer)?;
    let parse = |(slot, sequence): (&str, &str)| {
        Some(Position { slot: Slot(slot.parse().ok()?), sequence: sequence.parse().ok()? })
    };
    text.split_once('.').and_then(parse).ok_or_else(|| D::Error::custom("expected a position, as SLOT.SEQUENCE"))
}

impl fmt::Display for FeedRead {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, at) in [("from", self.from), ("unfinal", self.unfinal), ("unsettled", self.unsettled)] {
            write!(f, "{name}={}.{}&", at.slot, at.sequence)?;
        }
        write!(f, "level={}&timeout_ms={}", format!("{:?}", self.level).to_lowercase(), self.timeout_ms)
    }
}

/// The answer to a [`FeedRead`].
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct FeedPage {
    /// Where the node says that its log ends, at the level asked for.
    pub end: Position,
    pub checkpoint: Option<Arc<Certificate>>,
    pub settled: Option<Arc<SignedBlock>>,
    /// The blocks by which the openings in `page` raise the ledger height.
    pub raises: Vec<Arc<SignedBlock>>,
    /// It leaves out no empty fragment, and its evidence covers them all.
    pub page: Option<Page>,
}

impl Verify for FeedPage {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        if self.checkpoint.as_ref().is_some_and(|checkpoint| !checkpoint.is_checkpoint()) {
            return Err(Invalid::Malformed("receipts do not make the log final"));
        }
        self.checkpoint.iter().try_for_each(|checkpoint| checkpoint.collect(schedule, batch))?;
        self.settled.iter().chain(&self.raises).try_for_each(|block| block.collect(schedule, batch))?;
        self.page.iter().try_for_each(|page| page.collect_covering(&page.fragments, schedule, batch))
    }
}

/// `tw_messages`: the message `number`, which the block at `height` or an earlier one has queued.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MessagesFrom {
    pub number: u64,
    pub height: u64,
    /// The node is to ask no other node. Nodes set it when they ask each other, so that no question goes in a circle.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub direct: bool,
}

/// All the messages that one block has queued.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Messages {
    pub block: Arc<SignedBlock>,
    /// The hash of the queue before them.
    pub before: Hash,
    pub messages: Vec<QueuedMessage>,
}

impl Messages {
    /// Those from `number` on, if that is one of them.
    pub fn from(&self, number: u64) -> Option<&[QueuedMessage]> {
        self.messages.iter().position(|message| message.number == number).map(|first| &self.messages[first..])
    }
}

impl Verify for Messages {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        let before = self.messages.first().map(|first| Queue { count: first.number, hash: self.before });
        let fits = |before: &Queue| before.count.checked_add(self.messages.len() as u64).is_some();
        if Queue::extended(before.filter(fits), &self.messages) != self.block.value.queue {
            return Err(Invalid::Malformed("the block has queued other messages"));
        }
        self.block.collect(schedule, batch)
    }
}
