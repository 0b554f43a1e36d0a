//! The threads with which a gateway claims for its users' lost promises. One keeps the promises, one sees that no answer
//! waits for a disk that hangs, and one talks to the ledger.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_claimant::{Book, Claimant, Ledger, Unavailable};
use tidewater_client::{
    Rpc, hand_in,
    wire::{ClaimFor, Hex},
};
use tidewater_inbox::{Claim, Outcome, Query, Rejection, Request};
use tidewater_ledger_client::{Client, Cursor, Error, Page};
use tidewater_protocol::{Input, Placed};
use tidewater_rules::{ArmVote, Backing, Epoch, Fragment, Position, Promise, SignedBlock, Slot};
use tidewater_settle::Settler;
use tidewater_store::Log;
use tokio::{
    runtime::{Handle, Runtime},
    task::{JoinHandle, JoinSet},
};

use crate::{Core, answering::AnswerQueue, promises::Promises, shared::Shared};

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// How often the claiming thread looks for a new block or a new suspect.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// A loss is judged by the pages of its own position, of its slot's closing, of the next opening and of its winners.
const CACHED_PAGES: usize = 4;

/// What the threads need.
pub struct Claiming {
    pub core: Core,
    pub log: Log,
    pub settler: Settler,
    pub answered: Arc<AnswerQueue>,
    pub promises: Promises,
    /// It must not be shared, since its connections belong to the claiming thread's own runtime.
    pub client: Client,
}

impl Claiming {
    pub fn start(self) -> io::Result<()> {
        let Claiming { core, log, settler, answered, promises, client } = self;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let book = promises.book.clone();
        let (pages, errands) = (VecDeque::new(), Errands { runtime: Handle::current(), running: BTreeMap::new() });
        let remote = Remote { shared: core.shared.clone(), book: book.clone(), runtime, client, pages, errands };
        let earlier = book.lock().transactions().into_iter();
        let earlier = earlier.map(|(fragment, index, transaction)| Placed { transaction, fragment, index });
        core.shared.give(Input::Resume(earlier.collect()));
        let (watched, watched_log, watched_book) = (answered.clone(), log.clone(), book.clone());
        thread::Builder::new().name("answers".into()).spawn(move || {
            loop {
                thread::sleep(REVIEW_EVERY);
                watched.release_overdue(Instant::now());
                watched.hold_in_memory(&watched_log, &watched_book);
            }
        })?;
        let syncers = tokio::runtime::Builder::new_current_thread().thread_name("promise-syncs").build()?;
        thread::Builder::new()
            .name("promises".into())
            .spawn(move || keep(&core.shared, &log, &answered, promises, &syncers))?;
        thread::Builder::new().name("claims".into()).spawn(move || claim(remote, &book, &settler))?;
        Ok(())
    }
}

fn keep(shared: &Shared, log: &Log, answered: &Arc<AnswerQueue>, mut promises: Promises, syncers: &Runtime) {
    let mut reviewed_at = Instant::now();
    let mut warned = false;
    let start = |job| {
        let answered = answered.clone();
        syncers.spawn_blocking(move || answered.sync(job));
    };
    loop {
        let (mut stored, dropped) = answered.store(log, &mut promises, REVIEW_EVERY, start);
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

fn claim(mut ledger: Remote, book: &Mutex<Book>, settler: &Settler) {
    let mut claimant = Claimant::new(settler.schedule(), ledger.shared.me);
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
    errands: Errands,
}

/// The calls to witnesses, for which no claim may wait: one round of them for each slot at most.
struct Errands {
    runtime: Handle,
    running: BTreeMap<Slot, JoinHandle<()>>,
}

impl Errands {
    fn pass_on(&mut self, claim: &Claim, apis: Vec<String>) {
        let asked = ClaimFor { promise: claim.promise.clone(), transaction: Hex(claim.transaction.clone().into()) };
        let (asked, slot) = (Arc::new(asked), claim.promise.fragment.slot);
        let round = async move {
            let calls = apis.iter().filter_map(|api| Rpc::new(api).ok()).map(|witness| {
                let asked = asked.clone();
                async move { hand_in(witness, &asked).await }
            });
            let answers = JoinSet::from_iter(calls).join_all().await;
            tracing::debug!(slot = slot.0, ?answers, "passed a claim on to its witnesses");
        };
        self.running.retain(|_, task| !task.is_finished());
        self.running.entry(slot).or_insert_with(|| self.runtime.spawn(round));
    }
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
    fn penalties(&mut self) -> Result<(Arc<SignedBlock>, tidewater_inbox::Page), Unavailable> {
        required(self.runtime.block_on(self.client.query(Query::PENALTIES)))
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

    fn pass_on(&mut self, claim: &Claim, apis: Vec<String>) {
        self.errands.pass_on(claim, apis);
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
    use tidewater_rules::{Basis, ChainId, Entries, Hash, Header, Opening, SecretKey};

    use super::*;

    /// The runtime has one thread, so a call that has been made when `pass_on` returns was waited for.
    #[tokio::test]
    async fn a_silent_witness_holds_up_no_other_slot_and_is_not_asked_twice_at_once() {
        let (chain, key) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
        let mut errands = Errands { runtime: Handle::current(), running: BTreeMap::new() };
        let [first, again, other] = [1, 1, 2].map(|slot| {
            let parent = Header { slot: Slot(slot), closing: false, ..Header::genesis(&chain) };
            let fragment = *Fragment::sign(&chain, &key, &parent, None, Entries::default(), false).header();
            let promise = Promise { id: Hash::ZERO, index: 0, fragment, path: Vec::new(), backing: Backing::None };
            let witness = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            witness.set_nonblocking(true).unwrap();
            let api = format!("http://{}", witness.local_addr().unwrap());
            errands.pass_on(&Claim { promise, transaction: Vec::new(), winner: None }, vec![api]);
            assert!(witness.accept().is_err(), "it has waited for the witness of slot {slot}");
            witness
        });
        let called = async |witness| tokio::net::TcpListener::from_std(witness).unwrap().accept().await.unwrap();
        let _unanswered = (called(first).await, called(other).await);
        assert!(again.accept().is_err(), "slot 1 has two rounds at once");
    }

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
