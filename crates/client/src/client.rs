//! The verifying client: its nodes, and the reads.

use std::{
    io,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::stream::FuturesUnordered;
use tidewater_rules::{Genesis, Hash, Invalid, Level, Promise, SignedBlock, SignedEpoch, Slot, Transaction, Verify};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    Error, Preconfirmation, Rpc, Subscription, Verifier,
    address::Address,
    allowance::Allowance,
    clock::Reading,
    connections::Turns,
    error::require,
    pipeline::Pipeline,
    retry::{PATIENCE, Retries},
    rpc::CALL_TIME,
    search::Searches,
    uploads::Uploads,
    waits::Waits,
    wire::{At, BlockAt, Conviction, EpochOf, Evidence, Lookup, Page, Status},
};

/// The most epochs that one piece of evidence may make the client fetch.
const MAX_FETCHES: usize = 1024;

/// Talks to one node at a time, and moves to the next when it fails, is slow or shows bad evidence. A send that is late also goes to a second.
///
/// Clones share their connections, epochs and choice of node.
#[derive(Clone)]
pub struct Client {
    verifier: Arc<Verifier>,
    nodes: Arc<[Rpc]>,
    /// For each node, that for the signed level and that for the others.
    pipelines: Arc<[[Pipeline; 2]]>,
    pub(crate) final_waits: Waits,
    pub(crate) settled_waits: Waits,
    /// The node for reads. Sends go by `retries`, since a sound gateway may lack what a read asks for.
    current: Arc<AtomicUsize>,
    retries: Arc<Mutex<Retries>>,
    pub(crate) uploads: Arc<Uploads>,
    pub(crate) searches: Arc<Searches>,
    pub(crate) made: Instant,
    pub(crate) reading: Arc<Mutex<Option<Reading>>>,
    /// Held by the one call that takes a new reading.
    pub(crate) reading_turn: Arc<tokio::sync::Mutex<()>>,
    /// Likewise by the one that fetches an epoch.
    epoch_turn: Arc<tokio::sync::Mutex<()>>,
    /// The height of the newest block that has answered a question about the ledger's state.
    pub(crate) height: Arc<AtomicU64>,
    pub(crate) patience: Duration,
    pub(crate) timeout: Duration,
}

/// Leaves the first node of a round if the call is dropped, as at a timeout, after that node has had `time` in vain.
/// A later node has had only what the others left over, and leaving it could put a silent one first again.
pub(crate) struct FirstTurn<'a> {
    client: &'a Client,
    place: usize,
    began: Option<Instant>,
    time: Duration,
}

impl FirstTurn<'_> {
    pub fn end(&mut self) {
        self.began = None;
    }
}

impl Drop for FirstTurn<'_> {
    fn drop(&mut self) {
        if self.began.is_some_and(|began| began.elapsed() > self.time) {
            self.client.leave(self.place);
        }
    }
}

impl Client {
    /// `urls` are the nodes to use, in order of preference. With none, it uses the gateways of the genesis file.
    pub fn new(genesis: Genesis, urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Client, Error> {
        genesis.validate()?;
        let mut nodes = urls.into_iter().map(|url| Rpc::new(url.as_ref())).collect::<io::Result<Vec<_>>>()?;
        if nodes.is_empty() {
            nodes = Client::gateway_urls(&genesis).map(Rpc::new).collect::<io::Result<_>>()?;
            let last = nodes.len().checked_sub(1).ok_or(io::Error::other("no gateway has a URL that can be used"))?;
            nodes.rotate_left(rand::random_range(0..=last));
        }
        let line = Allowance::default();
        nodes.iter_mut().for_each(|node| (node.allowance, node.turns) = (line.beside(), Some(Turns::new())));
        let pipelines =
            |node: &Rpc| [Level::Signed, Level::Saved].map(|level| Pipeline::new(node.out_of_turn(), level));
        Ok(Client {
            verifier: Arc::new(Verifier::new(genesis)),
            pipelines: nodes.iter().map(pipelines).collect(),
            retries: Arc::new(Retries::new(nodes.len(), rand::random()).into()),
            uploads: Arc::new(Uploads::new()),
            searches: Arc::default(),
            made: Instant::now(),
            nodes: nodes.into(),
            final_waits: Waits::new(Level::Final),
            settled_waits: Waits::new(Level::Settled),
            current: Arc::default(),
            reading: Arc::default(),
            reading_turn: Arc::default(),
            epoch_turn: Arc::default(),
            height: Arc::default(),
            patience: PATIENCE,
            timeout: Duration::from_secs(60),
        })
    }

    /// The URLs of the genesis file's gateways. It leaves out malformed ones, since that file cannot be mended.
    pub fn gateway_urls(genesis: &Genesis) -> impl Iterator<Item = &str> {
        let is_malformed = |url| Address::parse(url).is_err_and(|error| error.kind() == io::ErrorKind::InvalidInput);
        genesis.gateways.iter().map(|gateway| gateway.api.as_str()).filter(move |url| !is_malformed(url))
    }

    /// How long a gateway may sit on a transaction before the next one is tried. One second by default. It grows to
    /// four times that while the gateway's usual wait is long. A gateway that stops answering altogether gets a quarter
    /// of it, or four usual waits.
    pub fn with_patience(self, patience: Duration) -> Client {
        Client { patience, ..self }
    }

    /// How long a signing or a submission may take, a claim beyond its blocks, and each step of [`Client::outcome`].
    /// One minute by default.
    pub fn with_timeout(self, timeout: Duration) -> Client {
        Client { timeout, ..self }
    }

    pub fn verifier(&self) -> &Arc<Verifier> {
        &self.verifier
    }

    /// Each node once, from the one in use.
    pub(crate) fn round(&self) -> impl Iterator<Item = (usize, Rpc)> + Send + use<> {
        self.round_from(self.current.load(Relaxed))
    }

    pub(crate) fn round_from(&self, first: usize) -> impl Iterator<Item = (usize, Rpc)> + Send + use<> {
        let nodes = self.nodes.clone();
        (first..nodes.len()).chain(0..first).map(move |place| (place, nodes[place].clone()))
    }

    /// With the time as they count it.
    pub(crate) fn retries(&self) -> (MutexGuard<'_, Retries>, Duration) {
        (self.retries.lock().unwrap(), self.made.elapsed())
    }

    pub(crate) fn best_gateway(&self) -> usize {
        let (retries, now) = self.retries();
        retries.best(now)
    }

    pub(crate) fn node_count(&self) -> usize {
        self.nodes.len()
    }

    pub(crate) fn node(&self, place: usize) -> &Rpc {
        &self.nodes[place]
    }

    pub(crate) fn pipeline(&self, place: usize, level: Level) -> &Pipeline {
        &self.pipelines[place][usize::from(level > Level::Signed)]
    }

    /// Reads leave a node, unless a concurrent call has left it already.
    pub(crate) fn leave(&self, place: usize) {
        let _ = self.current.compare_exchange(place, (place + 1) % self.nodes.len(), Relaxed, Relaxed);
    }

    /// Sends leave it too.
    pub(crate) fn leave_gateway(&self, place: usize) {
        self.leave(place);
        let (mut retries, now) = self.retries();
        retries.leave(now, place);
    }

    pub(crate) fn return_to(&self, place: usize) {
        self.retries().0.restore(place);
        self.use_place(place);
    }

    pub(crate) fn use_place(&self, place: usize) {
        self.current.store(place, Relaxed);
    }

    pub(crate) fn move_on(&self) {
        self.leave(self.current.load(Relaxed));
    }

    /// For a round whose question lets a node wait for `wait`.
    pub(crate) fn first_turn(&self, wait: Duration) -> FirstTurn<'_> {
        let time = wait.saturating_add(self.patience.min(self.timeout) / 4);
        FirstTurn { client: self, place: self.current.load(Relaxed), began: Some(Instant::now()), time }
    }

    /// The first good answer. Of the errors, a node's own word is preferred to a failure to reach another.
    pub(crate) async fn ask<T, F: Future<Output = Result<T, Error>>>(
        &self,
        question: impl Fn(Rpc) -> F,
    ) -> Result<T, Error> {
        self.ask_waiting(Duration::ZERO, question).await
    }

    async fn ask_waiting<T, F: Future<Output = Result<T, Error>>>(
        &self,
        wait: Duration,
        question: impl Fn(Rpc) -> F,
    ) -> Result<T, Error> {
        let (mut failure, mut first_turn) = (None, self.first_turn(wait));
        for (place, node) in self.round() {
            let answer = question(node).await;
            first_turn.end();
            match answer {
                Ok(answer) => return Ok(answer),
                Err(Error::Unreachable { .. }) if failure.is_some() => {}
                Err(error) => failure = Some(error),
            }
            self.leave(place);
        }
        Err(failure.expect("a client has at least one node"))
    }

    /// Puts a question to all nodes at once, and gives the answers as they come.
    pub(crate) fn ask_all<F: Future>(&self, question: impl Fn(Rpc) -> F) -> FuturesUnordered<F> {
        self.round().map(|(_, node)| question(node)).collect()
    }

    /// The first answer that is not null. `None` if some node answered, and none that did has one.
    pub(crate) async fn find<T, F: Future<Output = Result<Option<T>, Error>>>(
        &self,
        question: impl Fn(Rpc) -> F,
    ) -> Result<Option<T>, Error> {
        let is_answered = AtomicBool::new(false);
        let found = self.ask(|node| async {
            let absent = node.no_answer("it has none");
            question(node).await?.ok_or(absent).inspect_err(|_| is_answered.store(true, Relaxed))
        });
        found.await.map(Some).or_else(|error| if is_answered.load(Relaxed) { Ok(None) } else { Err(error) })
    }

    /// Makes sure that the verifier knows the schedule of `slot`.
    pub async fn learn_slot(&self, slot: Slot) -> Result<(), Error> {
        if self.verifier.schedule().epoch(slot).is_ok() {
            return Ok(());
        }
        // All promises of a fragment come at once, and need the same epoch.
        let _turn = timeout_at(Instant::now() + self.patience, self.epoch_turn.lock()).await;
        if self.verifier.schedule().epoch(slot).is_ok() {
            return Ok(());
        }
        self.ask(|node| async move {
            let epoch: Option<SignedEpoch> = node.call("tw_epoch", EpochOf { slot }).await?;
            let epoch = epoch.filter(|epoch| (epoch.value.first_slot..epoch.value.end_slot).contains(&slot));
            Ok(self.verifier.add_epoch(epoch.ok_or(Invalid::UnknownSlot(slot))?)?)
        })
        .await
    }

    /// Runs a check, fetching each epoch that it lacks.
    pub async fn checked<T>(&self, check: impl Fn(&Verifier) -> Result<T, Invalid>) -> Result<T, Error> {
        for _ in 0..MAX_FETCHES {
            match check(&self.verifier) {
                Err(Invalid::UnknownSlot(slot)) => self.learn_slot(slot).await?,
                verdict => return Ok(verdict?),
            }
        }
        Err(Invalid::Malformed("the evidence spans too many epochs").into())
    }

    /// Verifies any signed data.
    pub async fn verify(&self, evidence: &impl Verify) -> Result<(), Error> {
        self.checked(|verifier| verifier.check(evidence)).await
    }

    pub(crate) async fn verify_promise(&self, promise: &Promise, level: Level) -> Result<(), Error> {
        require(promise.level() >= level, "the promise is of a lower level than asked for")?;
        self.checked(|verifier| verifier.promise(promise)).await
    }

    /// A node's word on its state. Only its chain is checked.
    pub async fn status(&self) -> Result<Status, Error> {
        self.ask(|node| self.status_of(node, CALL_TIME)).await
    }

    pub(crate) async fn status_of(&self, node: Rpc, limit: Duration) -> Result<Status, Error> {
        let status: serde_json::Value = node.call_within("tw_status", [(); 0], limit).await?;
        let unusable = |why: String| Error::NoAnswer { url: node.url(), why };
        if status["role"] == "ledger" {
            return Err(unusable("it is a ledger replica; ask a gateway or a follower".into()));
        }
        let status: Status = serde_json::from_value(status).map_err(|error| unusable(error.to_string()))?;
        let same = status.chain == self.verifier.chain().hash;
        if same { Ok(status) } else { Err(Error::WrongChain { url: node.url(), chain: status.chain }) }
    }

    /// A promise for a transaction that no node proves lost. `None` is only the nodes' word that they hold none: to learn
    /// whether the transaction went through, call [`Client::outcome`].
    pub async fn lookup(&self, id: Hash) -> Result<Option<Promise>, Error> {
        let Some(found) = self.find(|node| self.lookup_at(node, id)).await? else { return Ok(None) };
        Ok(self.standing(found).await)
    }

    pub(crate) async fn lookup_at(&self, node: Rpc, id: Hash) -> Result<Option<Promise>, Error> {
        let Some(promise) = node.call::<Option<Promise>>("tw_lookup", Lookup { id }).await? else { return Ok(None) };
        require(promise.id == id, "the promise is for another transaction")?;
        self.verify_promise(&promise, Level::Saved).await?;
        Ok(Some(promise))
    }

    /// The promise for whichever entry has `index`, if it reaches `level` within `wait`.
    pub async fn promise_at(&self, index: u64, level: Level, wait: Duration) -> Result<Option<Promise>, Error> {
        self.ask_waiting(wait, |node| async move { self.promise_from(&node, index, level, wait).await }).await
    }

    pub(crate) async fn promise_from(
        &self,
        node: &Rpc,
        index: u64,
        level: Level,
        wait: Duration,
    ) -> Result<Option<Promise>, Error> {
        let at = At { index, level, timeout_ms: wait.as_millis() as u64 };
        let promise: Option<Promise> = node.call_within("tw_promise", at, wait + CALL_TIME).await?;
        let Some(promise) = promise else { return Ok(None) };
        require(promise.index == index, "the promise is for another index")?;
        self.verify_promise(&promise, level).await?;
        Ok(Some(promise))
    }

    /// The verified page that holds entry `from`. `None` if each node's log at `level` ends before it.
    pub async fn read(&self, from: u64, level: Level) -> Result<Option<Page>, Error> {
        let page = self.find(|node| async move { self.page_from(&node, from, level).await }).await?;
        Ok(page.map(|page| Page { fragments: page.body().to_vec(), ..page }))
    }

    pub(crate) async fn page_from(&self, node: &Rpc, from: u64, level: Level) -> Result<Option<Page>, Error> {
        let Some(page) = node.read_page(from, level, level < Level::Final).await? else { return Ok(None) };
        page.answers(from, level)?;
        self.verify(&page).await?;
        Ok(Some(page))
    }

    /// The log at `level` from index `from` on, through any number of disconnections.
    pub fn subscribe(&self, from: u64, level: Level) -> Subscription {
        Subscription::new(self.clone(), from, level)
    }

    /// The block at `height`, or the node's latest.
    pub async fn block(&self, height: Option<u64>) -> Result<Option<SignedBlock>, Error> {
        self.find(|node| async move {
            let block: Option<SignedBlock> = node.call("tw_block", BlockAt { height }).await?;
            let Some(block) = block else { return Ok(None) };
            require(height.is_none_or(|height| height == block.value.height), "the block is of another height")?;
            self.verifier.check(&block)?;
            Ok(Some(block))
        })
        .await
    }

    /// Hands a promise to a node, which convicts its signer if it knows a conflicting fragment.
    pub async fn report(&self, promise: &Promise) -> Result<Option<Conviction>, Error> {
        self.ask(|node| async move {
            let Some(conviction) = node.report(Evidence::Header(promise.fragment.into())).await? else {
                return Ok(None);
            };
            self.verify_conviction(&conviction).await.map(|()| Some(conviction))
        })
        .await
    }

    /// The proofs of lying that a node holds.
    pub async fn offences(&self) -> Result<Vec<Conviction>, Error> {
        self.ask(|node| async move {
            let convictions: Vec<Conviction> = node.call("tw_offences", [(); 0]).await?;
            for conviction in &convictions {
                self.verify_conviction(conviction).await?;
            }
            Ok(convictions)
        })
        .await
    }

    async fn verify_conviction(&self, Conviction { offender, offence }: &Conviction) -> Result<(), Error> {
        self.verify(&**offence).await?;
        let proved = self.checked(|verifier| offence.offender(&verifier.schedule())).await?;
        require(proved == *offender, "the proof convicts another gateway")
    }

    /// Packs a promise with all that is needed to verify it offline.
    pub async fn preconfirmation(
        &self,
        promise: Promise,
        transaction: Option<&Transaction>,
    ) -> Result<Preconfirmation, Error> {
        let epochs = self.checked(|verifier| verifier.epochs_for(&promise)).await?;
        Ok(Preconfirmation::new(self.verifier.chain(), promise, epochs, transaction))
    }
}

/// Asks until there is an answer. At the deadline it gives the last round's error, or else `why`.
pub(crate) async fn poll<T, F: Future<Output = Result<Option<T>, Error>>>(
    deadline: Instant,
    pause: Duration,
    why: &str,
    question: impl Fn() -> F,
) -> Result<T, Error> {
    let mut failure = None;
    while let Ok(answer) = timeout_at(deadline, question()).await {
        match answer {
            Ok(Some(answer)) => return Ok(answer),
            other => failure = other.err(),
        }
        if Instant::now() + pause >= deadline {
            break;
        }
        sleep(pause).await;
    }
    Err(failure.unwrap_or_else(|| Error::timed_out(why)))
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use futures_util::FutureExt;
    use tokio::time::timeout;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// With three nodes that take connections and say nothing.
    fn client(timeout: Duration) -> (Client, [TcpListener; 3]) {
        let genesis = serde_json::from_str(include_str!("../../../vectors/genesis.json")).unwrap();
        let nodes = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let urls = nodes.iter().map(|node| format!("http://{}", node.local_addr().unwrap()));
        (Client::new(genesis, urls).unwrap().with_timeout(timeout), nodes)
    }

    #[tokio::test(start_paused = true)]
    async fn each_short_call_leaves_a_silent_node() {
        let (client, _nodes) = client(2 * SECOND);
        client.outcome_of(Hash::ZERO, Slot(9)).await.unwrap_err();
        let after_outcome = client.current.load(Relaxed);
        client.is_late(None).await.unwrap_err();
        let after_ledger = client.current.load(Relaxed);
        timeout(SECOND / 2, client.status()).await.unwrap_err();
        assert_eq!([after_outcome, after_ledger, client.current.load(Relaxed)], [1, 2, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_ends_leaves_no_node_that_has_not_had_its_time() {
        let (client, _nodes) = client(7 * SECOND);
        timeout(SECOND / 10, client.status()).await.unwrap_err();
        timeout(3 * SECOND, client.promise_at(0, Level::Final, 4 * SECOND)).await.unwrap_err();
        client.ask(|_| sleep(3 * SECOND).map(Ok)).await.unwrap();
        assert_eq!(client.current.load(Relaxed), 0);
        // The second node has had only what the first left over.
        client.outcome_of(Hash::ZERO, Slot(9)).await.unwrap_err();
        assert_eq!(client.current.load(Relaxed), 1);
    }
}
