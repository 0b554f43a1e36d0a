//! Reading from archives, and telling a missing file from an unreadable one and from an archive that is down.

use std::{io, sync::atomic::Ordering::Relaxed, time::Duration};

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use tidewater_rules::Hash;
use tokio::time::{Instant, sleep, timeout};

use super::{
    Stores,
    watched::{Condition, Watched},
};
use crate::{
    files::{Key, Record},
    heal::{Absence, Miss},
};

/// How long one archive has to give a file before the next is asked too. Asking all at once would double a bucket's bill.
const HEAD_START: Duration = Duration::from_millis(50);
/// How long an object may take to show after its upload. Some stores are only eventually consistent.
const SHOWING_TIME: Duration = Duration::from_secs(15);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const CACHED_FILES: usize = 256;
const CACHED_FILE_BYTES: usize = 32 << 10;

pub enum Object {
    Found(Bytes),
    /// Or damaged.
    Missing,
    /// It fails while the archive answers, as on a bad sector.
    Unreadable(io::Error),
}

/// Each archive has said that it lacks a file, or has given a damaged one. A reader gets this inside an [`io::Error`].
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct Lost(io::Error);

pub fn is_lost(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<Lost>())
}

/// Fails, and notes that the archive is down, unless it can say that an object is missing. Any that exists may be damaged.
pub async fn probe(stores: &impl Stores, archive: usize) -> io::Result<()> {
    let unused = Key::Mark(stores.history().setup.replicas + 1);
    let outcome = stores.get(archive, unused).await.map(drop);
    outcome.inspect_err(|error| stores.history().watched(archive).note_condition(Condition::Down(error.to_string())))
}

/// Fails only if the archive is down. A proxy can fail or give its own page for any name, so a failure counts against the
/// object only if it comes twice, and the archive itself answers after each.
pub async fn read(stores: &impl Stores, archive: usize, key: Key) -> io::Result<Object> {
    let mut outcome = stores.get(archive, key).await;
    if outcome.is_err() {
        probe(stores, archive).await?;
        outcome = stores.get(archive, key).await;
    }
    match outcome {
        Ok(found) => Ok(found.map_or(Object::Missing, Object::Found)),
        Err(error) => probe(stores, archive).await.map(|()| match error.kind() {
            io::ErrorKind::InvalidData => Object::Missing,
            _ => Object::Unreadable(error),
        }),
    }
}

/// A file that an archive has taken, and has yet to give back.
pub struct Sent {
    key: Key,
    hash: Hash,
    at: Instant,
}

impl Sent {
    pub fn new(key: Key, payload: &[u8]) -> Sent {
        Sent { key, hash: Hash::of(payload), at: Instant::now() }
    }

    /// Waits for it to show. It is missing unless it comes as it was written.
    pub async fn read_back(self, stores: &impl Stores, archive: usize) -> io::Result<Object> {
        loop {
            let age = self.at.elapsed();
            match read(stores, archive, self.key).await? {
                Object::Found(found) if Hash::of(&found) == self.hash => return Ok(Object::Found(found)),
                Object::Unreadable(error) => return Ok(Object::Unreadable(error)),
                _ if age >= SHOWING_TIME => return Ok(Object::Missing),
                _ => sleep(FIRST_PAUSE.max(age / 4)).await,
            }
        }
    }
}

/// Reads a settled file, and notes its loss if the archive's mark vouches for it.
pub async fn read_settled(stores: &impl Stores, archive: usize, key: Key) -> io::Result<Object> {
    // Asked first, since a file may be copied and marked just after it was found missing.
    let is_marked = stores.history().watched(archive).mark.has(key);
    let object = read(stores, archive, key).await?;
    if is_marked && !matches!(object, Object::Found(_)) {
        stores.history().watched(archive).note_lacking(key);
    }
    Ok(object)
}

/// A file for a reader. Archives that were down are asked too, since they may be back.
pub async fn archived(stores: &impl Stores, key: Key) -> io::Result<Bytes> {
    let may_ask = |watched: &Watched| if watched.is_foreign() { watched.require_up() } else { Ok(()) };
    from_archives(stores, key, None, may_ask).await.map_err(|Miss { error, absence }| match absence {
        Absence::Lost => io::Error::other(Lost(error)),
        Absence::Unreadable | Absence::Unknown => error,
    })
}

/// A file from whichever archive gives it first.
async fn from_archives(
    stores: &impl Stores,
    key: Key,
    except: Option<usize>,
    may_ask: fn(&Watched) -> io::Result<()>,
) -> Result<Bytes, Miss> {
    let history = stores.history();
    if let Some((_, bytes)) = history.cache.lock().iter().find(|(cached, _)| *cached == key) {
        return Ok(bytes.clone());
    }
    let ask = |archive: usize| async move {
        may_ask(&history.watched(archive)).map_err(Miss::unknown)?;
        match read_settled(stores, archive, key).await.map_err(Miss::unknown)? {
            Object::Found(bytes) => Ok((archive, bytes)),
            Object::Missing => Err(Miss::lost(history.watched(archive).error(format!("it lacks {}", key.name())))),
            Object::Unreadable(error) => Err(Miss { error, absence: Absence::Unreadable }),
        }
    };
    let first = history.quickest.load(Relaxed);
    let mut unasked = (first..history.archives.len()).chain(0..first).filter(|archive| Some(*archive) != except);
    let (mut asked, mut miss) = (FuturesUnordered::new(), None::<Miss>);
    loop {
        asked.extend(unasked.next().map(ask));
        match timeout(HEAD_START, asked.next()).await {
            Ok(Some(Ok((archive, bytes)))) => {
                history.quickest.store(archive, Relaxed);
                if matches!(key, Key::Block(_) | Key::Epoch(_)) && bytes.len() <= CACHED_FILE_BYTES {
                    let mut cache = history.cache.lock();
                    cache.truncate(CACHED_FILES - 1);
                    cache.push_front((key, bytes.clone()));
                }
                return Ok(bytes);
            }
            Ok(Some(Err(next))) => miss = miss.into_iter().chain([next]).reduce(Miss::and),
            Ok(None) => return Err(miss.unwrap_or_else(|| Miss::lost(io::Error::other("no archive has it")))),
            Err(_) => {}
        }
    }
}

/// A settled file that is not on this disk, from another replica or from an archive other than `except`.
pub async fn find(stores: &impl Stores, key: Key, except: Option<usize>) -> Result<Bytes, Miss> {
    let in_archives = from_archives(stores, key, except, Watched::require_up);
    if stores.history().floor().has(key) {
        match in_archives.await {
            // Replicas do not have to hold it, so nothing waits for a silent one. If that has it, it sends it when it is back.
            Err(miss) if stores.history().marked_floor().has(key) => stores.ask_replicas(key).await.map_err(|_| miss),
            Err(miss) => stores.ask_replicas(key).await.map_err(|next| miss.and(next)),
            found => found,
        }
    } else {
        match stores.ask_replicas(key).await {
            Err(miss) => in_archives.await.map_err(|next| miss.and(next)),
            found => found,
        }
    }
}

/// A block's own file, from wherever it is.
pub async fn record(stores: &impl Stores, height: u64) -> Result<Record, Miss> {
    let bytes = match stores.load(Key::Block(height)).await {
        Some(bytes) => bytes,
        None => find(stores, Key::Block(height), None).await?,
    };
    Record::try_from_slice(&bytes).map_err(Miss::unknown)
}
