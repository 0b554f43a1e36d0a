//! `GET /feed`: the log by position, with the proofs of how far it is final and settled. The client makes the events.

use std::time::Duration;

use tidewater_client::wire::{FeedPage, FeedRead, Page, PageFragment, RpcError};
use tidewater_ledger_client::Cursor;
use tidewater_rules::{Position, encode};
use tidewater_store::{Ends, Log, ReadError, Stretch};

use crate::{
    listener::Peer,
    quota::{HEAVY_CALL_BYTES, Leased},
    reads::{Format, PAGE_ROOM_BYTES, page_room, wait_time},
    subscription::WEIGHT,
};

fn has_news(read: &FeedRead, ends: &Ends) -> bool {
    ends.at(read.level) >= read.from
        || (read.unfinal..read.from).contains(&ends.finalized)
        || (read.unsettled..read.from).contains(&ends.settled)
}

/// All of the answer but its fragments.
fn levels(log: &Log, read: &FeedRead) -> FeedPage {
    let ends = *log.watch_ends().borrow();
    FeedPage {
        end: ends.at(read.level),
        checkpoint: (read.unfinal..read.from).contains(&ends.finalized).then(|| log.checkpoint()),
        settled: (read.unsettled..read.from).contains(&ends.settled).then(|| log.last_block().ok()).flatten(),
        ..FeedPage::default()
    }
}

fn finish(peer: &Peer, mut answer: FeedPage, stretch: Option<Stretch>) -> Result<Leased, RpcError> {
    if let Some(Stretch { fragments, backing }) = stretch {
        answer.raises = fragments.iter().filter_map(|fragment| fragment.opening()?.block.clone()).collect();
        answer.page =
            Some(Page { fragments: fragments.iter().map(|whole| PageFragment::of(whole)).collect(), backing });
    }
    peer.charge_page(encode(&answer))
}

impl Peer {
    pub async fn read_feed(&self, mut read: FeedRead) -> Result<Leased, RpcError> {
        // The genesis is no fragment.
        read.from = read.from.max(Position { sequence: 1, ..Position::default() });
        let (wait, mut ends) = (wait_time(read.timeout_ms)?, self.backend.log().watch_ends());
        let news = async {
            let watcher = self.quota.watch(WEIGHT);
            while !has_news(&read, &ends.borrow_and_update()) && ends.changed().await.is_ok() {
                watcher.pause(Duration::ZERO).await;
            }
            // A reader at its limit is slowed down, if it has the time.
            if let Some(delay) = self.quota.reads.delay() {
                tokio::time::sleep(delay).await;
            }
        };
        _ = tokio::time::timeout(wait, news).await;
        self.quota.admit_read(HEAVY_CALL_BYTES)?;

        let (peer, max_bytes) = (self.clone(), Format::Borsh.page_bytes());
        let is_recent = read.from > ends.borrow().settled;
        let stored = self.read_store(move |log| {
            peer.quota.expect_room(page_room(&peer.quota, is_recent))?;
            match log.stretch(read.from, max_bytes, read.level) {
                Err(ReadError::NotHeld) => Ok(None),
                stretch => finish(&peer, levels(log, &read), stretch.ok()).map(Some),
            }
        });
        if let Some(answer) = stored.await? {
            return Ok(answer);
        }
        let (peer, answer) = (self.clone(), FeedPage { end: ends.borrow().at(read.level), ..FeedPage::default() });
        let from_ledger = async {
            peer.quota.expect_room(PAGE_ROOM_BYTES)?;
            let stretch = self.ledger_for(Cursor::At(read.from)).stretch(read.from, max_bytes).await?;
            self.blocking_in_turn(move |_| finish(&peer, answer, stretch)).await
        };
        self.remote_read(Cursor::At(read.from), from_ledger).await
    }
}
