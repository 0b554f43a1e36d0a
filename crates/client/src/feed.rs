//! The log as an execution engine takes it: blocks with their time, the ledger's messages, and how firm each part is.

mod cursor;
mod lost;
mod reader;
mod track;

use futures_util::StreamExt;
use tidewater_rules::{Entries, Level, Position, PublicKey, QueuedMessage, Slot};
use tokio::{sync::mpsc, task::JoinHandle};

pub use self::cursor::Cursor;
use self::{reader::Reader, track::Track};
use crate::{
    Client, Error, Rpc,
    rpc::CALL_TIME,
    wire::{FeedPage, FeedRead},
};

/// Batches that are read ahead of the engine, each of about 1 MiB at most.
const READ_AHEAD: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A block begins. Slots that nobody led are left out.
    Slot {
        slot: Slot,
        time_ms: u64,
        ledger_height: u64,
        /// The key of the gateway that orders it, so that an engine can pay that.
        leader: PublicKey,
    },
    /// The ledger's next message. A block's messages come before its fragments.
    Message(QueuedMessage),
    /// The next entries. With none, it only tells the time.
    Fragment {
        slot: Slot,
        time_ms: u64,
        first_index: u64,
        entries: Entries,
    },
    SlotClosed {
        slot: Slot,
    },
    /// The event with this cursor and all before it, which hold `length` entries, will never be taken back.
    Final {
        length: u64,
    },
    /// They are on the base ledger too.
    Settled {
        length: u64,
    },
    /// Undo all events after the one with this cursor, which leaves `length` entries.
    Rewind {
        length: u64,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct FeedOptions {
    /// The chain's start by default.
    pub after: Option<Cursor>,
    /// How firm a fragment must be before it is given. Only the default, saved, has rewinds.
    pub level: Level,
    /// Ends the feed once it has come at least this far, such as to [`Client::feed_end`].
    pub until: Option<Position>,
}

impl Default for FeedOptions {
    fn default() -> FeedOptions {
        FeedOptions { after: None, level: Level::Saved, until: None }
    }
}

type Batch = Result<Vec<(Cursor, Event)>, Error>;

/// Gives the same verified slots, messages and fragments to every reader, whichever nodes fail or lie on the way.
pub struct Feed {
    batches: mpsc::Receiver<Batch>,
    events: std::vec::IntoIter<(Cursor, Event)>,
    reader: JoinHandle<()>,
}

impl Feed {
    /// Waits for the next event. Safe to cancel.
    ///
    /// An error means that every node has failed in turn, or that none has brought an event within the client's timeout.
    /// Calling again carries on from the same place. Only [`Error::LostCursor`] and [`FeedOptions::until`] end the feed.
    pub async fn next(&mut self) -> Option<Result<(Cursor, Event), Error>> {
        while !self.has_ready() {
            match self.batches.recv().await? {
                Ok(events) => self.events = events.into_iter(),
                Err(error) => return Some(Err(error)),
            }
        }
        self.events.next().map(Ok)
    }

    /// Whether more events came together with the last one. If not, it is a good time to flush or commit.
    pub fn has_ready(&self) -> bool {
        self.events.len() > 0
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.reader.abort();
    }
}

impl Rpc {
    /// `GET /feed`.
    pub async fn feed(&self, read: FeedRead) -> Result<FeedPage, Error> {
        self.get(&format!("feed?{read}"), CALL_TIME + std::time::Duration::from_millis(read.timeout_ms)).await
    }
}

impl Client {
    /// Starts reading, a few pages ahead of the caller. Must be called within a Tokio runtime.
    pub fn feed(&self, options: FeedOptions) -> Feed {
        let (out, batches) = mpsc::channel(READ_AHEAD);
        let track = Track::new(self.verifier().chain(), options.after, options.level.max(Level::Saved));
        let reader = tokio::spawn(Reader::new(self.clone(), track, out).run(options.until));
        Feed { batches, events: Vec::new().into_iter(), reader }
    }

    /// The highest position that any node proves at `level` now.
    pub async fn feed_end(&self, level: Level) -> Result<Position, Error> {
        let ends = self.ask_all(|node| async move {
            self.status_of(node.clone(), CALL_TIME).await?;
            let said = self.feed_page(&node, FeedRead::at(reader::BEYOND, level)).await?.end;
            if said == Position::default() {
                return Ok(said);
            }
            // Behind a load balancer, this read may go to a node that is a little behind.
            let read = FeedRead { timeout_ms: CALL_TIME.as_millis() as u64, ..FeedRead::at(said, level) };
            let proof = self.feed_page(&node, read).await?.page;
            Ok(proof.ok_or_else(|| node.no_answer("it does not show the end that it names"))?.fragments[0]
                .fragment
                .position())
        });
        let ends = ends.collect::<Vec<Result<Position, Error>>>().await;
        ends.into_iter().max_by_key(|end| end.as_ref().ok().copied()).expect("a client has at least one node")
    }

    /// One verified answer. That its page leaves nothing out shows only in its first fragment's parent.
    async fn feed_page(&self, node: &Rpc, read: FeedRead) -> Result<FeedPage, Error> {
        let answer = node.feed(read).await?;
        self.verify(&answer).await?;
        let fits = answer.page.as_ref().is_none_or(|page| {
            page.level() >= read.level.max(Level::Saved) && page.fragments[0].fragment.position() >= read.from
        });
        crate::error::require(fits, "the page is not the one asked for").map(|()| answer)
    }
}
