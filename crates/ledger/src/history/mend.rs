//! Giving an archive the files that it lacks. One that fails holds up no other.

use std::{future::ready, io, ops::RangeInclusive, sync::Arc};

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_rules::encode;
use tokio::time::sleep;

use super::{
    PARALLEL_FILES, ROUND_FILES, Stores,
    read::{Object, Sent, find, probe, read, read_settled, record},
    spare,
    watched::{Job, Lacking},
};
use crate::{files::Key, heal::Miss};

/// How many of an archive's lacking files are tried in one round.
const RETRIED_FILES: usize = 16;

/// Why an archive that is up does not have a file.
pub enum Failure {
    /// It does not take the file, or does not give it back.
    Refused(io::Error),
    NoCopy(Miss),
}

/// The size of a file that has been read from the archive.
pub type Outcome = Result<usize, Failure>;

/// Reads a file from the archive, after sending it if need be, and compares it with this disk's. Fails if the archive is down.
pub async fn secure(stores: &impl Stores, archive: usize, key: Key) -> io::Result<Outcome> {
    confirm(stores, archive, key, offer(stores, archive, key).await?).await
}

/// The first half of [`secure`].
enum Offer {
    Decided(Outcome),
    Unseen(Sent),
}

fn refusal(stores: &impl Stores, archive: usize, key: Key, why: &str) -> Failure {
    Failure::Refused(stores.history().watched(archive).error(format!("its {} {why}", key.name())))
}

async fn offer(stores: &impl Stores, archive: usize, key: Key) -> io::Result<Offer> {
    stores.history().watched(archive).require_up()?;
    let own = stores.load(key).await;
    // The file comes from the archive once: now, or after it has been sent.
    let reckoned = spare::receive(stores, key, own.as_ref().map(|own| own.len())).await;
    if let Object::Found(found) = read_settled(stores, archive, key).await? {
        spare::received(stores, key, found.len(), reckoned).await;
        let is_same = own.is_none_or(|own| own == found);
        let foreign = || refusal(stores, archive, key, "is of a second ledger with this genesis");
        return Ok(Offer::Decided(is_same.then_some(found.len()).ok_or_else(foreign)));
    }
    let is_own = own.is_some();
    let copy = match own {
        Some(own) => own,
        None => match find(stores, key, Some(archive)).await {
            // The census does not look below the floor. If this fails, the next round tries again.
            Ok(copy) if stores.history().floor().has(key) && stores.history().is_in_no_archive(key) => {
                stores.store(key, copy.clone()).await.ok();
                copy
            }
            Ok(copy) => copy,
            Err(miss) => return Ok(Offer::Decided(Err(Failure::NoCopy(miss)))),
        },
    };
    if !is_own {
        spare::received(stores, key, copy.len(), reckoned).await;
        spare::receive(stores, key, Some(copy.len())).await;
    }
    spare::send(stores, copy.len()).await;
    match stores.put(archive, key, copy.clone()).await {
        Err(error) => probe(stores, archive).await.map(|()| Offer::Decided(Err(Failure::Refused(error)))),
        Ok(()) => Ok(match read(stores, archive, key).await? {
            Object::Found(found) if found == copy => Offer::Decided(Ok(found.len())),
            _ => Offer::Unseen(Sent::new(key, &copy)),
        }),
    }
}

async fn confirm(stores: &impl Stores, archive: usize, key: Key, offer: Offer) -> io::Result<Outcome> {
    let outcome = match offer {
        Offer::Decided(outcome) => outcome,
        Offer::Unseen(sent) => match sent.read_back(stores, archive).await? {
            Object::Found(found) => {
                spare::received(stores, key, found.len(), 0).await;
                Ok(found.len())
            }
            Object::Unreadable(error) => Err(Failure::Refused(error)),
            Object::Missing => Err(refusal(stores, archive, key, "does not come back as it was written")),
        },
    };
    if outcome.is_ok() && !matches!(key, Key::Block(_)) {
        stores.history().watched(archive).note_held(key);
    }
    Ok(outcome)
}

/// A lost block stands for its other files too, since only it names them. So it stays listed until they have been looked for.
async fn retry(stores: &impl Stores, archive: usize, key: Key) -> io::Result<Outcome> {
    let outcome = secure(stores, archive, key).await?;
    if let (Key::Block(height), Ok(_)) = (key, &outcome) {
        let files = secure_blocks(stores, archive, height..=height).await?;
        let mut watched = stores.history().watched(archive);
        watched.note_held(key);
        files.iter().filter(|file| file.outcome.is_err()).for_each(|file| watched.note_lacking(file.key));
    }
    Ok(outcome)
}

pub struct Secured {
    /// Of the block that has added the file.
    pub height: u64,
    pub key: Key,
    pub outcome: Outcome,
}

/// Secures the files of as many of these blocks as make a round. They come in the blocks' order, with at least one for each.
pub async fn secure_blocks(
    stores: &impl Stores,
    archive: usize,
    heights: RangeInclusive<u64>,
) -> io::Result<Vec<Secured>> {
    let mut epoch = match heights.start() - 1 {
        0 => Ok(0),
        before => record(stores, before).await.map(|record| record.head.epoch).map_err(|miss| miss.may_be_passed()),
    };
    let (mut files, mut unlisted) = (Vec::new(), Vec::new());
    let read = |height| async move { (height, record(stores, height).await) };
    let mut records = stream::iter(heights).map(read).buffered(PARALLEL_FILES);
    while files.len() < ROUND_FILES
        && let Some((height, record)) = records.next().await
    {
        // Without a block's own file, or its parent's, its other files are unknown. The missing one stands for them.
        let missing = [(height - 1, epoch == Err(false)), (height, record.is_err())];
        let mut keys = Vec::from_iter(missing.into_iter().filter(|(_, is)| *is).map(|(height, _)| Key::Block(height)));
        unlisted.extend(keys.clone());
        if let Ok(record) = &record {
            keys.extend(record.files(epoch.unwrap_or(record.head.epoch.saturating_sub(1))));
        }
        epoch = record.map(|record| record.head.epoch).map_err(|miss| miss.may_be_passed());
        files.extend(keys.into_iter().map(|key| (height, key)));
    }
    drop(records);
    // All are sent before any is awaited, so a store that shows objects late costs a round one wait.
    let offers = stream::iter(files.clone()).map(|(_, key)| offer(stores, archive, key));
    let offers: Vec<Offer> = offers.buffered(PARALLEL_FILES).try_collect().await?;
    let outcomes = stream::iter(files.clone().into_iter().zip(offers));
    let outcomes = outcomes.map(|((_, key), offer)| confirm(stores, archive, key, offer));
    let outcomes: Vec<Outcome> = outcomes.buffered(PARALLEL_FILES).try_collect().await?;
    let judge = |((height, key), outcome): ((u64, Key), Outcome)| match outcome {
        Ok(_) if unlisted.contains(&key) => Err(io::Error::other(format!("{} was out of reach just now", key.name()))),
        outcome => Ok(Secured { height, key, outcome }),
    };
    files.into_iter().zip(outcomes).map(judge).collect()
}

/// Tries an archive's listed files in turn.
pub async fn run(stores: Arc<impl Stores>, archive: usize) {
    let (history, mut last) = (stores.history(), Key::Block(0));
    loop {
        let keys = Vec::from_iter(history.watched(archive).listed_after(last).take(RETRIED_FILES));
        last = keys.last().copied().unwrap_or(last);
        let outcomes = stream::iter(keys).map(|key| retry(&*stores, archive, key)).buffered(PARALLEL_FILES);
        let outcomes: Vec<Outcome> = outcomes.filter_map(|outcome| ready(outcome.ok())).collect().await;
        let refusal = outcomes.iter().find_map(|outcome| match outcome {
            Err(Failure::Refused(error)) => Some(error),
            _ => None,
        });
        history.watched(archive).note_fault(Job::Mend, refusal);
        if !outcomes.iter().any(Result::is_ok) {
            sleep(history.setup.block_time).await;
        }
    }
}

/// Keeps what the archives lack on the disk, so that it is reported from the first moment after a restart.
pub async fn save_lacking(stores: Arc<impl Stores>) {
    let history = stores.history();
    let mut saved =
        stores.load(Key::Lacking).await.and_then(|bytes| borsh::from_slice(&bytes).ok()).unwrap_or(Vec::new());
    let mut logged = Vec::new();
    loop {
        let each =
            history.archives.iter().map(|watched| watched.lock()).map(|it| (it.name.clone(), it.lacking.clone()));
        let all = Vec::from_iter(each.filter(|(_, lacking)| *lacking != Lacking::default()));
        for (archive, lacking) in all.iter().filter(|(name, _)| !logged.contains(name)) {
            tracing::error!(archive, file = lacking.first().map(Key::name), "an archive has lost or damaged a file");
        }
        logged = all.iter().map(|(name, _)| name.clone()).collect();
        if all != saved && stores.store(Key::Lacking, encode(&all).into()).await.is_ok() {
            saved = all;
        }
        sleep(history.setup.block_time / 4).await;
    }
}
