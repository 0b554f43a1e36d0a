//! The verifying client: its nodes, and the reads.

use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tidewater_rules::{Genesis, Hash, Invalid, Level, Promise, SignedBlock, SignedEpoch, Slot, Transaction, Verify};
use tokio::time::Instant;

use crate::{
    Error, Preconfirmation, Rpc, Subscription, Verifier,
    error::require,
    rpc::CALL_TIME,
    wire::{At, BlockAt, Conviction, EpochOf, Evidence, Lookup, Page, Status},
};

/// The most epochs that one piece of evidence may make the client fetch.
const MAX_FETCHES: usize = 1024;

/// Talks to one node at a time, and moves to the next when it fails, stays silent or shows bad evidence.
///
/// Clones share their connections, epochs and choice of node.
#[derive(Clone)]
pub struct Client {
    verifier: Arc<Verifier>,
    nodes: Arc<[Rpc]>,
    current: Arc<AtomicUsize>,
    /// The chain's slot as a node last reported it.
    pub(crate) slot: Arc<Mutex<Option<(Instant, Slot)>>>,
    pub(crate) patience: Duration,
    pub(crate) timeout: Duration,
}

impl Client {
    /// `urls` are the nodes to use, in order of preference. With none, it uses the gateways of the genesis file.
    pub fn new(genesis: Genesis, urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Client, Error> {
        genesis.validate()?;
        let mut nodes = urls.into_iter().map(|url| Rpc::new(url.as_ref())).collect::<io::Result<Vec<_>>>()?;
        if nodes.is_empty() {
            nodes = genesis.gateways.iter().map(|gateway| Rpc::new(&gateway.api)).collect::<io::Result<_>>()?;
            nodes.rotate_left(rand::random_range(0..genesis.gateways.len()));
        }
        Ok(Client {
            verifier: Arc::new(Verifier::new(genesis)),
            nodes: nodes.into(),
            current: Arc::default(),
            slot: Arc::default(),
            patience: Duration::from_secs(1),
            timeout: Duration::from_secs(60),
        })
    }

    /// How long a gateway may sit on a transaction before the next one is tried. One second by default.
    pub fn with_patience(self, patience: Duration) -> Client {
        Client { patience, ..self }
    }

    /// How long a submission or a claim may take in all. One minute by default.
    pub fn with_timeout(self, timeout: Duration) -> Client {
        Client { timeout, ..self }
    }

    pub fn verifier(&self) -> &Arc<Verifier> {
        &self.verifier
    }

    /// Each node once, from the one in use.
    pub(crate) fn round(&self) -> impl Iterator<Item = (usize, Rpc)> + Send + use<> {
        let (nodes, first) = (self.nodes.clone(), self.current.load(Relaxed));
        (first..nodes.len()).chain(0..first).map(move |place| (place, nodes[place].clone()))
    }

    /// Leaves a node, unless a concurrent call has left it already.
    pub(crate) fn leave(&self, place: usize) {
        let _ = self.current.compare_exchange(place, (place + 1) % self.nodes.len(), Relaxed, Relaxed);
    }

    pub(crate) fn move_on(&self) {
        self.leave(self.current.load(Relaxed));
    }

    /// The first good answer. Of the errors, a node's own word is preferred to a failure to reach another.
    pub(crate) async fn ask<T, F: Future<Output = Result<T, Error>>>(
        &self,
        question: impl Fn(Rpc) -> F,
    ) -> Result<T, Error> {
        let mut failure = None;
        for (place, node) in self.round() {
            match question(node).await {
                Ok(answer) => return Ok(answer),
                Err(Error::Unreachable { .. }) if failure.is_some() => {}
                Err(error) => failure = Some(error),
            }
            self.leave(place);
        }
        Err(failure.expect("a client has at least one node"))
    }

    /// Makes sure that the verifier knows the schedule of `slot`.
    pub async fn learn_slot(&self, slot: Slot) -> Result<(), Error> {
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
        let status: Status = node.call_within("tw_status", [(); 0], limit).await?;
        let same = status.chain == self.verifier.chain().hash;
        if same { Ok(status) } else { Err(Error::WrongChain { url: node.url(), chain: status.chain }) }
    }

    /// The strongest promise for a transaction. `None` is a node's word that it holds none, which nothing can prove.
    pub async fn lookup(&self, id: Hash) -> Result<Option<Promise>, Error> {
        self.ask(|node| async move {
            let Some(promise) = node.call::<Option<Promise>>("tw_lookup", Lookup { id }).await? else {
                return Ok(None);
            };
            require(promise.id == id, "the promise is for another transaction")?;
            self.verify_promise(&promise, Level::Saved).await?;
            Ok(Some(promise))
        })
        .await
    }

    /// The promise for whichever entry has `index`, if it reaches `level` within `wait`.
    pub async fn promise_at(&self, index: u64, level: Level, wait: Duration) -> Result<Option<Promise>, Error> {
        let at = At { index, level, timeout_ms: wait.as_millis() as u64 };
        self.ask(|node| async move {
            let promise: Option<Promise> = node.call_within("tw_promise", at, wait + CALL_TIME).await?;
            let Some(promise) = promise else { return Ok(None) };
            require(promise.index == index, "the promise is for another index")?;
            self.verify_promise(&promise, level).await?;
            Ok(Some(promise))
        })
        .await
    }

    /// The verified page that holds entry `from`. `None` if the node's log at `level` ends before it.
    pub async fn read(&self, from: u64, level: Level) -> Result<Option<Page>, Error> {
        self.ask(|node| async move {
            let Some(page) = node.read(from, level).await? else { return Ok(None) };
            page.answers(from, level)?;
            self.verify(&page).await?;
            Ok(Some(page))
        })
        .await
    }

    /// The log at `level` from index `from` on, through any number of disconnections.
    pub fn subscribe(&self, from: u64, level: Level) -> Subscription {
        Subscription::new(self.clone(), from, level)
    }

    /// The block at `height`, or the node's latest.
    pub async fn block(&self, height: Option<u64>) -> Result<Option<SignedBlock>, Error> {
        self.ask(|node| async move {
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
