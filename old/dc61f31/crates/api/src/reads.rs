//! Reading the log: from the node's own store, or from the ledger below the node's window.

use std::{sync::Arc, time::Duration};

use tidewater_client::wire::{At, Cause, Lengths, Page, PageFragment, Read, RpcError};
use tidewater_ledger_client::{Cursor, PIECE_BYTES};
use tidewater_rules::{Fragment, Header, Level, Promise, encode};
use tidewater_store::{Log, ReadError};

use crate::{
    Ledger,
    jsonrpc::to_json,
    listener::Peer,
    quota::{HEAVY_CALL_BYTES, Leased, Quota},
    server::Server,
};

pub(crate) const MAX_WAIT_MS: u64 = 120_000;
/// The least that a response costs of a client's read rate.
const MIN_CHARGE_BYTES: usize = 4 * 1024;
/// A page is read only for a client that has this much room. Most are about 1 MiB.
pub(crate) const PAGE_ROOM_BYTES: u64 = 3 << 19;

/// The most empty fragments that a linked page begins with: 25 s of an idle leader's, where a checkpoint comes each second.
const MAX_LINKS: u64 = 1024;

pub(crate) fn wait_time(timeout_ms: u64) -> Result<Duration, RpcError> {
    let too_long = || RpcError::new(Cause::InvalidParams, format!("timeout_ms must be at most {MAX_WAIT_MS}"));
    (timeout_ms <= MAX_WAIT_MS).then(|| Duration::from_millis(timeout_ms)).ok_or_else(too_long)
}

#[derive(Clone, Copy)]
pub(crate) enum Format {
    Json,
    Borsh,
}

impl Format {
    /// The bytes of transactions that make a page of about 1 MiB.
    pub fn page_bytes(self) -> usize {
        match self {
            Format::Json => 512 * 1024,
            Format::Borsh => 1024 * 1024,
        }
    }
}

/// Those who follow the end of the log mostly get small pages, and need not wait with those who catch up.
pub(crate) fn page_room(quota: &Quota, is_recent: bool) -> u64 {
    if is_recent && !quota.holds_much() { MIN_CHARGE_BYTES as u64 } else { PAGE_ROOM_BYTES }
}

impl Peer {
    /// Counts a response against the client's read rate and buffer.
    pub fn charge(&self, response: Vec<u8>) -> Result<Leased, RpcError> {
        self.quota.spend_answer(response.len() as u64, response.len().max(MIN_CHARGE_BYTES) as u64);
        Leased::new(&self.quota, response)
    }

    /// The same for a page.
    pub fn charge_page(&self, bytes: Vec<u8>) -> Result<Leased, RpcError> {
        self.quota.spend_read(bytes.len().max(MIN_CHARGE_BYTES) as u64);
        self.quota.lease_page(bytes.len(), &self.connection).map(|lease| Leased { bytes, lease })
    }

    /// An optional page, encoded.
    pub async fn read(&self, read: Read, format: Format) -> Result<Leased, RpcError> {
        let Read { index, level, timeout_ms, linked } = read;
        let lengths = self.await_lengths(At { index, level, timeout_ms }).await?;
        // Paid ahead, so that a burst of calls cannot all pass before the first is charged.
        self.quota.admit_read(HEAVY_CALL_BYTES)?;
        let write = move |page: Option<Page>| match format {
            Format::Json => to_json(&page),
            Format::Borsh => encode(&page),
        };
        let page = self.page(index, level, linked, format.page_bytes(), move |page| write(Some(page))).await?;
        match page {
            Some((encoded, _)) => Ok(encoded),
            None => self.require_absent(index, level, lengths).and_then(|()| self.charge(write(None))),
        }
    }

    /// The promise for an entry, or `None` only if the log has not reached it.
    pub async fn promise_or_absent(&self, at: At) -> Result<Option<Promise>, RpcError> {
        let lengths = self.await_lengths(at).await?;
        match self.await_promise(At { timeout_ms: 0, ..at }).await? {
            None => self.require_absent(at.index, at.level, lengths).map(|()| None),
            promise => Ok(promise),
        }
    }

    /// Null would say that the log ends before the entry. That is false of one that it had `before` a read, and still has.
    fn require_absent(&self, index: u64, level: Level, before: Lengths) -> Result<(), RpcError> {
        if index >= before.at(level).min(self.lengths().at(level)) {
            return Ok(());
        }
        let why = format!("this node cannot read entry {index}, and the ledger does not give it; ask another node");
        Err(RpcError::new(Cause::LedgerUnavailable, why))
    }
}

/// The fragments up to the one that brings them to `max_bytes`.
pub(crate) fn about<'a>(
    stored: impl Iterator<Item = &'a Arc<Fragment>>,
    max_bytes: usize,
) -> impl Iterator<Item = &'a Arc<Fragment>> {
    let mut bytes = 0;
    stored.take_while(move |fragment| {
        let has_room = bytes < max_bytes.max(1);
        bytes += fragment.size();
        has_room
    })
}

/// About `max_bytes` of the fragments, ending with one that has entries.
pub(crate) fn cut<'a>(stored: impl Iterator<Item = &'a Arc<Fragment>>, max_bytes: usize) -> Option<Vec<PageFragment>> {
    let mut fragments = Vec::from_iter(about(stored, max_bytes).map(|fragment| PageFragment::of(fragment)));
    fragments.truncate(fragments.iter().rposition(|part| part.fragment.count > 0)? + 1);
    Some(fragments)
}

/// The stored page that starts with the fragment of entry `index`.
fn stored_page(log: &Log, index: u64, level: Level, max_bytes: usize) -> Result<Page, ReadError> {
    if index >= log.lengths().settled {
        return page_backed_at(log, index, level.max(Level::Saved), max_bytes);
    }
    // A block's evidence is the shortest, and covers any number of slots. But it takes all of the block's fragments.
    match page_backed_at(log, index, Level::Settled, max_bytes) {
        Err(ReadError::NotHeld) if level < Level::Settled => page_backed_at(log, index, Level::Final, max_bytes),
        page => page,
    }
}

fn page_backed_at(log: &Log, index: u64, level: Level, max_bytes: usize) -> Result<Page, ReadError> {
    let lengths = log.lengths();
    let stored = log.read(index, max_bytes, Level::Saved)?.fragments;
    let slot = stored.first().ok_or(ReadError::NotYet)?.header().slot;
    // Receipts vouch for their own slot only.
    let fits =
        |header: &Header| header.end_index() <= lengths.at(level) && (level > Level::Saved || header.slot == slot);
    let fragments =
        cut(stored.iter().take_while(|fragment| fits(fragment.header())), max_bytes).ok_or(ReadError::NotYet)?;
    let backing = log.backing(&fragments[fragments.len() - 1].fragment, level)?;
    Ok(Page { fragments, backing })
}

/// Puts the empty fragments that are not final in front of a page that starts at `index`.
fn link(log: &Log, index: u64, mut page: Page) -> Result<Page, ReadError> {
    let first = page.fragments[0].fragment;
    if page.level() < Level::Final && first.first_index == index {
        let empty = log.empty_before(index, MAX_LINKS)?;
        if empty.last().is_some_and(|last| first.follows(last)) {
            let parts = empty.into_iter().map(|fragment| PageFragment { fragment, transactions: Default::default() });
            page.fragments.splice(..0, parts);
        }
    }
    Ok(page)
}

impl Server {
    pub fn lengths(&self) -> Lengths {
        self.backend.log().lengths().entries
    }
}

/// The least time between two looks. The lengths change a thousand times a second, but those of a checkpoint or a block
/// only now and then.
pub(crate) fn least_pause(level: Level) -> Duration {
    if level >= Level::Final { Duration::from_millis(10) } else { Duration::ZERO }
}

impl Peer {
    /// The lengths, once the entry has reached the level or the time is up.
    pub async fn await_lengths(&self, At { index, level, timeout_ms }: At) -> Result<Lengths, RpcError> {
        let (wait, mut lengths) = (wait_time(timeout_ms)?, self.backend.log().watch());
        let reached = async {
            let watcher = self.quota.watch(1);
            while lengths.borrow_and_update().at(level) <= index {
                watcher.pause(least_pause(level)).await;
                if lengths.changed().await.is_err() {
                    break;
                }
            }
        };
        if !wait.is_zero() {
            let _ = tokio::time::timeout(wait, reached).await;
        }
        Ok(self.lengths())
    }

    /// A page as `write` encodes it, and its headers. It is read, encoded and charged in one turn, so no page waits
    /// in memory uncounted, and one whose caller has gone is paid for too.
    pub async fn page(
        &self,
        index: u64,
        level: Level,
        linked: bool,
        max_bytes: usize,
        write: impl Fn(Page) -> Vec<u8> + Copy + Send + 'static,
    ) -> Result<Option<(Leased, Vec<Header>)>, RpcError> {
        if index >= self.lengths().at(level) {
            return Ok(None);
        }
        let finish = move |peer: &Peer, page: Page| {
            let headers = page.fragments.iter().map(|part| part.fragment.header).collect();
            peer.charge_page(write(page)).map(|leased| Some((leased, headers)))
        };
        let is_recent = index >= self.lengths().settled;
        let peer = self.clone();
        let stored = self.read_store(move |log| match peer.quota.expect_room(page_room(&peer.quota, is_recent)) {
            Ok(()) => stored_page(log, index, level, max_bytes)
                .and_then(|page| if linked { link(log, index, page) } else { Ok(page) })
                .map(|page| finish(&peer, page)),
            Err(error) => Ok(Err(error)),
        });
        let from_ledger = async {
            self.quota.expect_room(PAGE_ROOM_BYTES)?;
            let Some(page) = self.ledger_for(Cursor::Index(index)).page(index, max_bytes).await? else {
                return Ok(None);
            };
            let peer = self.clone();
            self.blocking_in_turn(move |_| finish(&peer, page)).await
        };
        match stored.await {
            Ok(page) => page,
            Err(ReadError::NotYet) => Ok(None),
            Err(ReadError::NotHeld) => self.remote_read(Cursor::Index(index), from_ledger).await,
        }
    }

    /// The ledger, once the client has paid for the piece that a read from `cursor` fetches. What is fetched ahead of a reader
    /// is paid for by the pages that it gets.
    pub fn ledger_for(&self, cursor: Cursor) -> &dyn Ledger {
        let ledger = self.backend.ledger();
        if ledger.must_fetch(cursor) {
            self.quota.spend_read(PIECE_BYTES as u64);
        }
        ledger
    }

    /// The settled promise of entry `index` as the ledger has it.
    pub async fn ledger_promise(&self, index: u64) -> Result<Option<Promise>, RpcError> {
        let cursor = Cursor::Index(index);
        self.remote_read(cursor, async { self.ledger_for(cursor).promise(index).await }).await
    }

    /// The promise for whichever entry has the index, once it reaches the level.
    pub async fn await_promise(&self, at: At) -> Result<Option<Promise>, RpcError> {
        if self.await_lengths(at).await?.at(at.level) <= at.index {
            return Ok(None);
        }
        match self.read_store(move |log| log.promise(at.index, at.level.max(Level::Saved))).await {
            Ok(promise) => Ok(Some(promise)),
            Err(ReadError::NotYet) => Ok(None),
            Err(ReadError::NotHeld) => self.ledger_promise(at.index).await,
        }
    }
}
