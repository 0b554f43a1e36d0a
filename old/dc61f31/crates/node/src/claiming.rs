//! The threads with which a gateway claims for lost promises. One keeps the promises, one stands in for that while the disk
//! hangs, and one talks to the ledger.

use std::{
    collections::VecDeque,
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_claimant::{Book, Claimant, Ledger, Unavailable};
use tidewater_inbox::{Outcome, Query, Rejection, Request};
use tidewater_ledger_client::{Client, Cursor, Error, Page};
use tidewater_protocol::{Delivery, Input, MAX_POOLED_RECEIPTS, Message, Placed};
use tidewater_rules::{
    ArmVote, Backing, Epoch, Fragment, FragmentId, Offence, Position, Promise, PublicKey, SecretKey, SignedBlock, Slot,
    Vote,
};
use tidewater_settle::Settler;
use tidewater_store::Log;
use tokio::runtime::Runtime;

use crate::{
    Core,
    answering::{AnswerQueue, WRITE_PATIENCE},
    promises::Promises,
    shared::Shared,
    wire,
};

/// The pause between two batches of saved promises.
const BATCH_PAUSE: Duration = Duration::from_millis(100);
const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// How often the claiming thread looks for a new block or a new suspect.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// A loss is judged by the pages of its own position, of its slot's closing, of the next opening and of its winners.
const CACHED_PAGES: usize = 4;

/// What the threads need.
pub struct Claiming {
    pub core: Core,
    pub key: SecretKey,
    pub log: Log,
    pub settler: Settler,
    pub answered: Arc<AnswerQueue>,
    pub promises: Promises,
    /// It must not be shared, since its connections belong to the claiming thread's own runtime.
    pub client: Client,
}

impl Claiming {
    pub fn start(self) -> io::Result<()> {
        let Claiming { core, key, log, settler, answered, mut promises, client } = self;
        // This also makes the first recent file. `keep` reports a failure that lasts.
        _ = answered.store(&mut promises, Duration::ZERO);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let book = promises.book.clone();
        let shared = core.shared.clone();
        let remote = Remote { shared: shared.clone(), book: book.clone(), runtime, client, pages: VecDeque::new() };
        let earlier = book.lock().transactions().into_iter();
        let earlier = earlier.map(|(fragment, index, transaction)| Placed { transaction, fragment, index });
        let resume = Input::Resume(earlier.collect());
        // A promise's record outlives a crash that the journal's copy of its certificate may not.
        let certificates = book.lock().certificates_above(log.checkpoint().position());
        let message = |certificate| Message::Certified { certificate, vote: false };
        let messages = certificates.into_iter().map(|certificate| (shared.me, message(certificate)));
        shared.check(messages.collect()).into_iter().for_each(|checked| shared.give(checked));
        let (writer, watched, watched_book) = (answered.clone(), answered.clone(), book.clone());
        thread::Builder::new().name("departures".into()).spawn(move || {
            loop {
                writer.departures.write(Duration::MAX);
            }
        })?;
        thread::Builder::new().name("answers".into()).spawn(move || {
            loop {
                thread::sleep(WRITE_PATIENCE);
                watched.departures.watch_write(Instant::now());
                watched.hold_in_memory(&watched_book, Instant::now());
            }
        })?;
        thread::Builder::new().name("promises".into()).spawn(move || keep(&core.shared, &log, &answered, promises))?;
        let claimant = Claimant::new(settler.schedule(), key);
        thread::Builder::new().name("claims".into()).spawn(move || claim(claimant, remote, &book, &settler))?;
        shared.give(resume);
        Ok(())
    }
}

fn keep(shared: &Shared, log: &Log, answered: &AnswerQueue, mut promises: Promises) {
    let mut reviewed_at = Instant::now();
    let mut warned = false;
    loop {
        let (mut stored, dropped) = answered.store(&mut promises, BATCH_PAUSE);
        (0..dropped).for_each(|_| shared.metrics.overflowed("promises"));
        if reviewed_at.elapsed() >= REVIEW_EVERY {
            reviewed_at = Instant::now();
            promises.book.lock().review(log.checkpoint().position(), |header| log.is_final(header));
            stored = stored.and(promises.tidy());
            warned &= stored.is_err();
        }
        if let Err(error) = stored
            && !std::mem::replace(&mut warned, true)
        {
            tracing::warn!(%error, "cannot store the promises given out, so a restart would leave their claims to users");
        }
    }
}

fn claim(mut claimant: Claimant, mut ledger: Remote, book: &Mutex<Book>, settler: &Settler) {
    // The block and the suspects of the last round that went through.
    let mut last_round = None;
    loop {
        thread::sleep(LOOK_EVERY);
        let status = settler.status();
        book.lock().note_settled(status.settled_slot);
        let round = (status.height, book.lock().suspects());
        if last_round.as_ref() == Some(&round) {
            continue;
        }
        let outcome = claimant.round(&mut ledger, &round.1, |given| book.lock().finish(given));
        ledger.pages.clear();
        last_round = outcome.is_ok().then_some(round);
        if let Err(Unavailable(cause)) = outcome {
            tracing::debug!(cause, "claims wait for the ledger");
            thread::sleep(RETRY_AFTER);
        }
    }
}

struct Remote {
    shared: Arc<Shared>,
    book: Arc<Mutex<Book>>,
    runtime: Runtime,
    client: Client,
    /// Each with the cursor that it was read at, the last used first.
    pages: VecDeque<(Cursor, Page)>,
}

/// The claimant asks only for what a block has shown to exist.
fn required<T>(answer: Result<Option<T>, Error>) -> Result<T, Unavailable> {
    answer.map_err(|error| Unavailable(error.to_string()))?.ok_or_else(|| Unavailable("the ledger lacks it".into()))
}

/// Which of the fragments of a page that was read at `read_at` is the log's first at or after `position`.
fn place_from(read_at: Cursor, fragments: &[Arc<Fragment>], position: Position) -> Option<usize> {
    let at = fragments.partition_point(|fragment| fragment.id().position < position);
    // A page that starts beyond the position may have left out the fragment that is wanted, unless it was asked for from below.
    let is_first = at > 0 || matches!(read_at, Cursor::At(from) if from <= position);
    fragments.get(at).filter(|fragment| is_first || fragment.id().position == position).map(|_| at)
}

impl Remote {
    /// What `find` gives for a cached page, or else for the page at `cursor`.
    fn in_page<T>(&mut self, cursor: Cursor, find: impl Fn(Cursor, &Page) -> Option<T>) -> Result<T, Unavailable> {
        let cached =
            self.pages.iter().enumerate().find_map(|(place, (read_at, page))| Some((place, find(*read_at, page)?)));
        if let Some((place, found)) = cached {
            self.pages.make_contiguous()[..=place].rotate_right(1);
            return Ok(found);
        }
        let page = required(self.runtime.block_on(self.client.read(cursor)))?;
        let found = find(cursor, &page);
        self.pages.truncate(CACHED_PAGES - 1);
        self.pages.push_front((cursor, page));
        required(Ok(found))
    }
}

impl Ledger for Remote {
    fn query(&mut self, query: Query) -> Result<(Arc<SignedBlock>, tidewater_inbox::Page), Unavailable> {
        required(self.runtime.block_on(self.client.query(query)))
    }

    fn epoch(&mut self, slot: Slot) -> Result<Epoch, Unavailable> {
        let first = self.client.genesis().first_epoch();
        if slot < first.end_slot {
            return Ok(first);
        }
        required(self.runtime.block_on(self.client.epoch_at(slot))).map(|epoch| epoch.value.clone())
    }

    fn settled_promise(&mut self, index: u64) -> Result<Promise, Unavailable> {
        self.in_page(Cursor::Index(index), |_, page| page.promise(index))
    }

    fn settled_from(&mut self, position: Position) -> Result<(Arc<Fragment>, Backing), Unavailable> {
        self.in_page(Cursor::At(position), |read_at, page| {
            let at = place_from(read_at, &page.segment.fragments, position)?;
            Some((page.segment.fragments[at].clone(), page.backing(at)))
        })
    }

    fn dropped_arms(&mut self, slot: Slot) -> Vec<ArmVote> {
        let stored = self.book.lock().arms(slot).map(<[ArmVote]>::to_vec);
        // A witness may have held the opening without learning that it was saved.
        stored
            .or_else(|| self.shared.protocol.inspect(|driver| driver.machine().dropped_arms(slot)))
            .unwrap_or_default()
    }

    fn hidden_slot(&mut self, slot: Slot) -> Result<Option<Arc<Offence>>, Unavailable> {
        self.runtime.block_on(self.client.hidden_slot(slot)).map_err(|error| Unavailable(error.to_string()))
    }

    fn share_receipts(&mut self, witnesses: Vec<PublicKey>, receipts: Vec<Vote>) {
        for part in receipts.chunks(MAX_POOLED_RECEIPTS) {
            let message = wire::encode(&Message::Receipts(part.to_vec()));
            self.shared.network().send(&witnesses, wire::class(Delivery::Bulk), message);
        }
    }

    fn receipts(&mut self, fragment: &FragmentId) -> Vec<Vote> {
        self.book.lock().receipts(fragment)
    }

    fn submit(&mut self, request: Request) -> Result<Result<Outcome, Rejection>, Unavailable> {
        let outcome = match self.runtime.block_on(self.client.submit(&request)) {
            Ok(outcome) => outcome,
            Err(Error::Rejected(rejection)) => return Ok(Err(rejection)),
            Err(Error::Unavailable(cause)) => return Err(Unavailable(cause)),
        };
        match &outcome {
            Outcome::Claims(verdicts) => {
                let accepted = verdicts.iter().filter(|verdict| verdict.is_ok()).count();
                tracing::info!(accepted, refused = verdicts.len() - accepted, "claimed for promises that lost");
            }
            outcome => tracing::info!(?outcome, "reported who answers for a lost promise"),
        }
        Ok(Ok(outcome))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{Basis, ChainId, Entries, Hash, Header, Opening};

    use super::*;

    #[test]
    fn one_page_serves_for_every_fragment_of_a_lost_tail() {
        let (chain, at) = (ChainId::new(Hash::ZERO), |sequence| Position { slot: Slot(1), sequence });
        let parent = Header::genesis(&chain);
        let opening = Some((Slot(2), Opening::new(Vec::new(), Basis::Closing(parent))));
        let page = [Arc::new(Fragment::sign(
            &chain,
            &SecretKey::from_seed([1; 32]),
            &parent,
            opening,
            Entries::default(),
            false,
        ))];
        let places = [4, 5, 600].map(|sequence| place_from(Cursor::At(at(5)), &page, at(sequence)));
        assert_eq!(places, [None, Some(0), Some(0)]);
        assert_eq!(place_from(Cursor::Index(0), &page, at(5)), None);
    }
}
