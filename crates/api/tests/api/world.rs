//! A chain whose every key the test holds, so that it can order, certify, fork and settle at will.

use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use tempfile::TempDir;
use tidewater_api::Ledger;
use tidewater_client::wire::{Cause, LedgerState, Page, PageFragment, RpcError};
use tidewater_inbox::{Command, Outcome, Posting, Query, Request, State, check_batch};
use tidewater_rules::*;
use tidewater_store::{Log, Options, OsDisk, Owner, Store, Stretch, Writer};

pub fn key(kind: u8, number: u32) -> SecretKey {
    SecretKey::from_seed(Hash::tagged("test key", &(kind, number)).0)
}

pub fn gateway_key(id: GatewayId) -> SecretKey {
    key(0, id)
}

pub fn user() -> SecretKey {
    key(2, 0)
}

pub fn attester() -> SecretKey {
    key(3, 0)
}

/// The chain of the test vectors. Epoch 0 ends at slot 8. One zone is large, so that the draw has to raise its cap.
pub fn vector_genesis() -> Genesis {
    let replica = |n| Replica {
        name: format!("ledger-{n}"),
        key: key(1, n).public(),
        address: format!("127.0.0.1:{}", 7600 + n),
    };
    let member = |id: u32| Member {
        id,
        name: format!("gateway-{id}"),
        key: gateway_key(id).public(),
        zone: ["north", "south", "süd-west"][(id as usize / 2).min(2)].into(),
        address: format!("127.0.0.1:{}", 7800 + id),
        api: format!("http://127.0.0.1:{}", 7700 + id),
    };
    let plain =
        Genesis::new("vectors", 1_700_000_000_000, (0..3).map(replica).collect(), (0..11).map(member).collect());
    let balances = vec![(user().public(), 5_000_000_000)];
    Genesis {
        version: 1,
        grace_ms: 2_000,
        block_ms: 1_000,
        epoch_slots: 4,
        lookahead_slots: 4,
        claim_blocks: 2,
        balances,
        ..plain
    }
}

/// That chain on the newest rules.
pub fn genesis() -> Genesis {
    Genesis { version: LATEST_RULES, grace_ms: 0, ..vector_genesis() }
}

pub fn open_store(chain: &ChainId) -> (Writer, Log, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let owner = Owner { chain: *chain, key: SecretKey::from_seed([1; 32]).public() };
    let (writer, log, _) = Store::open(folder.path(), &owner, Options::default(), Arc::new(OsDisk)).unwrap();
    (writer, log, folder)
}

struct Inner {
    state: State,
    schedule: Schedule,
    tip: Header,
    time_ms: u64,
    nonce: u64,
    unsettled: Vec<Arc<Fragment>>,
    blocks: Vec<Arc<SignedBlock>>,
    epochs: Vec<Arc<SignedEpoch>>,
    messages: Vec<QueuedMessage>,
}

#[derive(Default)]
pub struct Quirks {
    /// It says once that it has no block at this height, as if that were sealed a moment later.
    pub unsealed: Option<u64>,
    /// It drops the next request, and says that it has queued message 0.
    pub drops_request: bool,
    pub gives_no_block: bool,
    pub lost_blocks: Vec<u64>,
    pub gives_no_stretch: bool,
    /// It seals a block before each of so many queries.
    pub hasty_queries: usize,
    /// Whom its nodes ask in its place.
    pub gateway_apis: Vec<String>,
    /// How many queries and stretches it was asked for.
    pub queries: usize,
    pub stretches: usize,
}

fn unavailable() -> RpcError {
    RpcError::new(Cause::LedgerUnavailable, "no replica gives it")
}

pub struct World {
    pub chain: ChainId,
    pub log: Log,
    /// How many pages have been read from it as a ledger.
    pub pages_read: Mutex<usize>,
    /// Whether each of those reads stands for the fetching of a piece.
    pub is_cold: Mutex<bool>,
    /// The ledger answers no query while this is locked for writing.
    pub outage: tokio::sync::RwLock<()>,
    /// Whether its nodes have restarted since they saw any arming votes.
    pub arms_are_forgotten: Mutex<bool>,
    /// Whether their journal has the fragment that a takeover passes over.
    pub is_witness: Mutex<bool>,
    /// How it behaves as a ledger.
    pub quirks: Mutex<Quirks>,
    writer: Writer,
    inner: Mutex<Inner>,
    _folder: TempDir,
}

impl World {
    pub fn new() -> Arc<World> {
        World::of(genesis())
    }

    pub fn of_vectors() -> Arc<World> {
        World::of(vector_genesis())
    }

    pub fn of(genesis: Genesis) -> Arc<World> {
        let chain = genesis.chain();
        let (writer, log, _folder) = open_store(&chain);
        let (state, schedule, time_ms) = (State::new(genesis.clone()), Schedule::new(genesis.clone()), genesis.time_ms);
        let (unsettled, blocks, epochs, messages) = Default::default();
        let inner = Inner {
            state,
            schedule,
            tip: Header::genesis(&chain),
            time_ms,
            nonce: 0,
            unsettled,
            blocks,
            epochs,
            messages,
        };
        let (pages_read, is_cold, outage, arms_are_forgotten, is_witness) = Default::default();
        Arc::new(World {
            chain,
            log,
            pages_read,
            is_cold,
            outage,
            arms_are_forgotten,
            is_witness,
            quirks: Mutex::default(),
            writer,
            inner: Mutex::new(inner),
            _folder,
        })
    }

    pub fn schedule(&self) -> Schedule {
        self.inner.lock().unwrap().schedule.clone()
    }

    pub fn tip(&self) -> Header {
        self.inner.lock().unwrap().tip
    }

    /// New transactions, each with a payload of `size` bytes.
    pub fn transactions(&self, count: u64, size: usize) -> Vec<Transaction> {
        let (mut inner, user) = (self.inner.lock().unwrap(), user());
        inner.nonce += count;
        let sign = |nonce| Transaction::sign(&self.chain, &user, nonce, Slot(30), &vec![nonce as u8; size]).unwrap();
        (inner.nonce - count..inner.nonce).map(sign).collect()
    }

    /// Signs a child of `parent` in `slot`, and keeps it to itself.
    pub fn fragment(&self, parent: &Header, slot: Slot, transactions: &[Transaction]) -> Arc<Fragment> {
        let leader = gateway_key(self.schedule().duty(slot).unwrap().leader);
        let opening = (slot > parent.slot).then(|| (slot, Opening::new(Vec::new(), Basis::Closing(*parent))));
        Arc::new(Fragment::sign(&self.chain, &leader, parent, opening, transactions.iter().collect(), false))
    }

    /// Like [`World::fragment`], armed by the first four gateways. A witness syncs it, and never hears that it is saved.
    pub fn witnessed(&self, parent: &Header, slot: Slot, transactions: &[Transaction]) -> Arc<Fragment> {
        if !*self.is_witness.lock().unwrap() {
            return self.fragment(parent, slot, transactions);
        }
        let leader = gateway_key(self.schedule().duty(slot).unwrap().leader);
        let votes = (0..4).map(|id| ArmVote::sign(&self.chain, &gateway_key(id), id, slot, Slot(0))).collect();
        let (opening, entries) = (Opening::new(votes, Basis::Closing(*parent)), transactions.iter().collect());
        let fragment = Arc::new(Fragment::sign(&self.chain, &leader, parent, Some((slot, opening)), entries, false));
        self.writer.append(Record::Fragment(fragment.clone()));
        let (notify, notices) = std::sync::mpsc::channel();
        self.writer.on_notice(move |notice| _ = notify.send(notice));
        self.writer.sync(1);
        assert_eq!(notices.recv(), Ok(tidewater_store::Notice::Synced(1)));
        fragment
    }

    pub fn sign_votes(&self, kind: VoteKind, header: &SignedHeader, mut signers: Vec<GatewayId>) -> Arc<Certificate> {
        signers.sort_unstable();
        let sign = |id| (id, Vote::sign(&self.chain, &gateway_key(id), id, kind, header.id()).signature);
        Arc::new(Certificate { kind, header: *header, signatures: signers.into_iter().map(sign).collect() })
    }

    pub fn certify(&self, kind: VoteKind, header: &SignedHeader) -> Arc<Certificate> {
        let signers = match kind {
            VoteKind::Receipt => {
                self.schedule().duty(header.slot).map(|d| d.witnesses[..d.rule.receipts].to_vec()).unwrap()
            }
            VoteKind::Checkpoint => (0..self.schedule().epoch(header.slot).unwrap().quorum() as u32).collect(),
        };
        self.sign_votes(kind, header, signers)
    }

    /// Makes the fragment the tip, in place of whatever followed its parent.
    pub fn store(&self, fragment: &Arc<Fragment>) {
        let mut inner = self.inner.lock().unwrap();
        inner.unsettled.retain(|earlier| earlier.id().position < fragment.id().position);
        inner.unsettled.push(fragment.clone());
        inner.tip = fragment.header().header;
        self.writer.append(Record::Fragment(fragment.clone()));
    }

    /// Makes an earlier fragment the tip.
    pub fn drop_after(&self, parent: &Header) {
        let mut inner = self.inner.lock().unwrap();
        inner.unsettled.retain(|earlier| earlier.id().position <= parent.position());
        inner.tip = *parent;
    }

    pub fn save_in(&self, slot: Slot, transactions: &[Transaction]) -> (Arc<Fragment>, Arc<Certificate>) {
        self.save_signed(self.fragment(&self.tip(), slot, transactions))
    }

    pub fn save_signed(&self, fragment: Arc<Fragment>) -> (Arc<Fragment>, Arc<Certificate>) {
        let receipts = self.certify(VoteKind::Receipt, fragment.header());
        self.store(&fragment);
        self.writer.append(Record::Certificate(receipts.clone()));
        (fragment, receipts)
    }

    pub fn save(&self, transactions: &[Transaction]) -> (Arc<Fragment>, Arc<Certificate>) {
        self.save_in(self.tip().slot.max(Slot(1)), transactions)
    }

    /// The leader signs a rival child of `parent`, and a takeover adopts it.
    pub fn fork(&self, parent: &Header, transactions: &[Transaction]) {
        let slot = self.tip().slot;
        self.store(&self.fragment(parent, slot, transactions));
        self.save_in(slot + 1, &[]);
        self.finalize();
    }

    pub fn finalize(&self) -> Arc<Certificate> {
        let last = self.inner.lock().unwrap().unsettled.last().map(|fragment| *fragment.header());
        if let Some(last) = last.filter(|last| last.position() > self.log.checkpoint().position()) {
            self.writer.append(Record::Certificate(self.certify(VoteKind::Checkpoint, &last)));
        }
        self.log.checkpoint()
    }

    fn ledger_signed<T: LedgerStatement>(&self, value: T) -> Arc<LedgerSigned<T>> {
        let signatures = [0, 2].map(|replica| (replica, value.sign(&self.chain, &key(1, replica)))).to_vec();
        Arc::new(LedgerSigned { value, signatures })
    }

    /// Makes a block that settles the whole log.
    pub fn settle(&self) -> Arc<SignedBlock> {
        let (checkpoint, inner) = (self.finalize(), &mut *self.inner.lock().unwrap());
        let genesis = inner.schedule.genesis();
        inner.time_ms = (inner.time_ms + genesis.block_ms).max(genesis.slot_start_ms(inner.tip.slot));
        if !inner.unsettled.is_empty() {
            let slot = genesis.slot_at(inner.time_ms);
            let leader = gateway_key(inner.schedule.duty(slot).unwrap().leader);
            let posting = Posting::sign(&self.chain, &leader, slot, checkpoint.clone());
            let batch = Segment { fragments: std::mem::take(&mut inner.unsettled), certificates: vec![checkpoint] };
            let summary = check_batch(&inner.schedule, &posting, &batch).unwrap();
            inner.state.apply(Command::Batch(summary), inner.time_ms).unwrap();
        }
        // The vectors pin the epochs of the older seal, which leaves the large zone whole.
        let entropy = Hash::of(&inner.time_ms.to_le_bytes());
        let seal = match inner.schedule.genesis().version {
            7.. => Command::EndBlock { entropy },
            _ => Command::EndBlockWithoutTrialDraw { entropy },
        };
        let Outcome::Sealed(sealed) = inner.state.apply(seal, inner.time_ms).unwrap() else { panic!("no block") };
        for epoch in sealed.epochs {
            inner.schedule.insert(epoch.clone());
            inner.epochs.push(self.ledger_signed(epoch));
        }
        inner.messages.extend(sealed.messages);
        let block = self.ledger_signed(sealed.block);
        inner.blocks.push(block.clone());
        self.log.settle(SignedBlock::clone(&block)).unwrap();
        block
    }

    /// Moves on to a slot of a signed epoch.
    pub fn leave_genesis_epoch(&self) {
        self.save_in(Slot(6), &[]);
        self.settle();
        self.save_in(Slot(8), &[]);
    }

    pub fn apply(&self, request: Request) -> Result<Outcome, tidewater_inbox::Rejection> {
        let inner = &mut *self.inner.lock().unwrap();
        inner.state.apply(request.check(&inner.schedule)?, inner.time_ms)
    }

    /// Makes `count` claims like this one, each for another transaction.
    pub fn flood(&self, claim: tidewater_inbox::Claim, count: u32) {
        use tidewater_inbox::{Command::Claims, Loss};
        let inner = &mut *self.inner.lock().unwrap();
        let Ok(Claims(mut checked)) = Request::Claims(vec![claim]).check(&inner.schedule) else { panic!() };
        let loss = checked.remove(0).unwrap();
        let copies = (0..count).map(|n| Ok(Loss { id: Hash::tagged("flood", &(count, n)), ..loss.clone() }));
        inner.state.apply(Claims(copies.collect()), inner.time_ms).unwrap();
    }

    pub fn claims(&self) -> usize {
        self.inner.lock().unwrap().state.claims().count()
    }

    pub fn signed_epoch(&self, slot: Slot) -> Option<Arc<SignedEpoch>> {
        let holds = |epoch: &&Arc<SignedEpoch>| (epoch.value.first_slot..epoch.value.end_slot).contains(&slot);
        self.inner.lock().unwrap().epochs.iter().find(holds).cloned()
    }
}

#[async_trait]
impl Ledger for World {
    async fn block(&self, height: Option<u64>) -> Result<Option<Arc<SignedBlock>>, RpcError> {
        if self.quirks.lock().unwrap().gives_no_block {
            return Err(unavailable());
        }
        if height.is_some_and(|height| self.quirks.lock().unwrap().lost_blocks.contains(&height)) {
            return Err(RpcError::lost("no archive has it"));
        }
        if self.quirks.lock().unwrap().unsealed.take_if(|unsealed| Some(*unsealed) == height).is_some() {
            return Ok(None);
        }
        let blocks = &self.inner.lock().unwrap().blocks;
        Ok(blocks.iter().rfind(|block| height.is_none_or(|height| height == block.value.height)).cloned())
    }

    async fn epoch(&self, slot: Slot) -> Result<Option<Arc<SignedEpoch>>, RpcError> {
        Ok(self.signed_epoch(slot))
    }

    async fn query(&self, query: Query) -> Result<LedgerState, RpcError> {
        drop(self.outage.read().await);
        let mut quirks = self.quirks.lock().unwrap();
        quirks.queries += 1;
        if quirks.hasty_queries > 0 {
            quirks.hasty_queries -= 1;
            self.settle();
        }
        let inner = self.inner.lock().unwrap();
        let state = inner.blocks.last().cloned().zip(inner.state.answer(&query));
        state.map(|(block, answer)| LedgerState { block, answer }).ok_or(RpcError::new(Cause::NoBlockYet, "no block"))
    }

    async fn request(&self, request: Request) -> Result<Outcome, tidewater_ledger_client::Error> {
        let drops = std::mem::take(&mut self.quirks.lock().unwrap().drops_request);
        Ok(if drops { Outcome::Queued(0) } else { self.apply(request)? })
    }

    fn must_fetch(&self, _: tidewater_ledger_client::Cursor) -> bool {
        *self.is_cold.lock().unwrap()
    }

    async fn page(&self, index: u64, _: usize) -> Result<Option<Page>, RpcError> {
        *self.pages_read.lock().unwrap() += 1;
        let Ok(Promise { fragment, backing, .. }) = self.log.promise(index, Level::Settled) else { return Ok(None) };
        let transactions = self.log.fragment_at(index).unwrap().entries().clone();
        Ok(Some(Page { fragments: vec![PageFragment { fragment, transactions }], backing }))
    }

    async fn promise(&self, index: u64) -> Result<Option<Promise>, RpcError> {
        drop(self.outage.read().await);
        Ok(self.log.promise(index, Level::Settled).ok())
    }

    async fn messages(&self, before: Option<Queue>, block: &Block) -> Result<Vec<QueuedMessage>, RpcError> {
        drop(self.outage.read().await);
        let [first, end] = [before, block.queue].map(|queue| queue.map_or(0, |queue| queue.count as usize));
        let inner = self.inner.lock().unwrap();
        let parent = inner.blocks.iter().find(|parent| parent.value.height + 1 == block.height);
        let fits = parent.and_then(|parent| parent.value.queue) == before;
        fits.then(|| inner.messages[first..end].to_vec()).ok_or_else(unavailable)
    }

    async fn stretch(&self, from: Position, max_bytes: usize) -> Result<Option<Stretch>, RpcError> {
        self.quirks.lock().unwrap().stretches += 1;
        if self.quirks.lock().unwrap().gives_no_stretch {
            return Err(unavailable());
        }
        Ok(self.log.stretch(from.max(Position { slot: Slot(1), sequence: 0 }), max_bytes, Level::Settled).ok())
    }
}
