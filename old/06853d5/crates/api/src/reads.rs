//! Reading the log: from the node's own store, or from the ledger below the node's window.

use std::{sync::Arc, time::Duration};

use tidewater_client::wire::{At, Cause, Lengths, Page, PageFragment, RpcError};
use tidewater_rules::{Fragment, Hash, Header, Level, Promise, encode};
use tidewater_store::{Log, ReadError};

use crate::{
    jsonrpc::to_json,
    listener::Peer,
    quota::{HEAVY_CALL_BYTES, Leased},
    server::Server,
};

pub(crate) const MAX_WAIT_MS: u64 = 120_000;
/// The least that a response costs of a client's read rate.
const MIN_CHARGE_BYTES: usize = 4 * 1024;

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

impl Peer {
    /// Counts a response against the client's read rate and buffer.
    pub fn charge(&self, response: Vec<u8>) -> Result<Leased, RpcError> {
        self.quota.reads.spend(response.len().max(MIN_CHARGE_BYTES) as u64);
        Leased::new(&self.quota, response)
    }

    /// An optional page, encoded.
    pub async fn read(&self, at: At, format: Format) -> Result<Leased, RpcError> {
        self.server.await_lengths(at).await?;
        // Paid ahead, so that a burst of calls cannot all pass before the first is charged.
        self.quota.admit_read(HEAVY_CALL_BYTES)?;
        let page = self.server.page(at.index, at.level, format.page_bytes()).await?;
        let encoded = self.server.blocking(move |_| match format {
            Format::Json => to_json(&page),
            Format::Borsh => encode(&page),
        });
        self.charge(encoded.await)
    }
}

/// About `max_bytes` of the fragments, ending with one that has entries.
pub(crate) fn cut<'a>(stored: impl Iterator<Item = &'a Arc<Fragment>>, max_bytes: usize) -> Option<Vec<PageFragment>> {
    let (mut fragments, mut bytes) = (Vec::new(), 0);
    for fragment in stored {
        fragments.push(PageFragment { fragment: *fragment.header(), transactions: fragment.entries().clone() });
        bytes += fragment.size();
        if bytes >= max_bytes {
            break;
        }
    }
    fragments.truncate(fragments.iter().rposition(|part| part.fragment.count > 0)? + 1);
    Some(fragments)
}

/// The stored page that starts with the fragment of entry `index`.
fn stored_page(log: &Log, index: u64, level: Level, max_bytes: usize) -> Result<Page, ReadError> {
    let lengths = log.lengths();
    // A block's evidence is the shortest, and covers any number of slots.
    let level = if index < lengths.settled { Level::Settled } else { level.max(Level::Saved) };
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

impl Server {
    pub fn lengths(&self) -> Lengths {
        let lengths = self.backend.log().lengths();
        Lengths { saved: lengths.saved, finalized: lengths.finalized, settled: lengths.settled }
    }

    /// The lengths, once the entry has reached the level or the time is up.
    pub async fn await_lengths(&self, At { index, level, timeout_ms }: At) -> Result<Lengths, RpcError> {
        let (wait, mut lengths) = (wait_time(timeout_ms)?, self.backend.log().watch());
        // The lengths change a thousand times a second, but a checkpoint or a block only now and then.
        let pause = if level >= Level::Final { Duration::from_millis(10) } else { Duration::ZERO };
        let reached = async {
            while lengths.borrow_and_update().at(level) <= index {
                if !pause.is_zero() {
                    tokio::time::sleep(pause).await;
                }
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

    pub async fn page(&self, index: u64, level: Level, max_bytes: usize) -> Result<Option<Page>, RpcError> {
        if index >= self.lengths().at(level) {
            return Ok(None);
        }
        match self.blocking(move |backend| stored_page(backend.log(), index, level, max_bytes)).await {
            Ok(page) => Ok(Some(page)),
            Err(ReadError::NotYet) => Ok(None),
            Err(ReadError::NotHeld) => {
                let _permit = self.ledger_readers.acquire().await;
                self.backend.ledger().page(index, max_bytes).await
            }
        }
    }

    /// The settled promise of entry `index` as the ledger has it.
    pub async fn ledger_promise(&self, index: u64) -> Result<Option<Promise>, RpcError> {
        let _permit = self.ledger_readers.acquire().await;
        self.backend.ledger().promise(index).await
    }

    /// The promise for whichever entry has the index, once it reaches the level.
    pub async fn await_promise(&self, at: At) -> Result<Option<Promise>, RpcError> {
        if self.await_lengths(at).await?.at(at.level) <= at.index {
            return Ok(None);
        }
        match self.blocking(move |backend| backend.log().promise(at.index, at.level.max(Level::Saved))).await {
            Ok(promise) => Ok(Some(promise)),
            Err(ReadError::NotYet) => Ok(None),
            Err(ReadError::NotHeld) => self.ledger_promise(at.index).await,
        }
    }

    /// The strongest promise for a transaction that the node holds.
    pub async fn lookup(&self, id: Hash) -> Result<Option<Promise>, RpcError> {
        let Ok(Some(index)) = self.blocking(move |backend| backend.log().find(&id)).await else { return Ok(None) };
        let lengths = self.lengths();
        let level = [Level::Settled, Level::Final].into_iter().find(|level| index < lengths.at(*level));
        let promise = self.await_promise(At { index, level: level.unwrap_or(Level::Saved), timeout_ms: 0 }).await?;
        Ok(promise.filter(|promise| promise.id == id))
    }
}
