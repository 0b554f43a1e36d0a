//! A chain whose every key the test holds, so that it can order, certify, fork and settle at will.

use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use tempfile::TempDir;
use tidewater_api::Ledger;
use tidewater_client::wire::{Cause, LedgerState, Page, PageFragment, RpcError};
use tidewater_inbox::{Command, Outcome, Posting, Query, Request, State, check_batch};
use tidewater_rules::*;
use tidewater_store::{Log, Options, OsDisk, Store, Writer};

pub fn key(kind: u8, number: u32) -> SecretKey {
    SecretKey::from_seed(Hash::tagged("test key", &(kind, number)).0)
}

pub fn gateway_key(id: GatewayId) -> SecretKey {
    key(0, id)
}

pub fn user() -> SecretKey {
    key(2, 0)
}

/// Epoch 0 ends at slot 8. One zone is large, so that the draw has to raise its cap.
pub fn genesis() -> Genesis {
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
    Genesis { block_ms: 1_000, epoch_slots: 4, lookahead_slots: 4, claim_blocks: 2, balances, ..plain }
}

pub fn open_store(chain: &ChainId) -> (Writer, Log, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let (writer, log, _) = Store::open(folder.path(), chain, Options::default(), Arc::new(OsDisk)).unwrap();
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
}

pub struct World {
    pub chain: ChainId,
    pub log: Log,
    writer: Writer,
    inner: Mutex<Inner>,
    _folder: TempDir,
}

impl World {
    pub fn new() -> Arc<World> {
        let (genesis, chain) = (genesis(), genesis().chain());
        let (writer, log, _folder) = open_store(&chain);
        let (state, schedule, time_ms) = (State::new(genesis.clone()), Schedule::new(genesis.clone()), genesis.time_ms);
        let (unsettled, blocks, epochs) = Default::default();
        let inner =
            Inner { state, schedule, tip: Header::genesis(&chain), time_ms, nonce: 0, unsettled, blocks, epochs };
        Arc::new(World { chain, log, writer, inner: Mutex::new(inner), _folder })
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
        let sign = |nonce| Transaction::sign(&self.chain, &user, nonce, 30, &vec![nonce as u8; size]).unwrap();
        (inner.nonce - count..inner.nonce).map(sign).collect()
    }

    /// Signs a child of `parent` in `slot`, and keeps it to itself.
    pub fn fragment(&self, parent: &Header, slot: Slot, transactions: &[Transaction]) -> Arc<Fragment> {
        let leader = gateway_key(self.schedule().duty(slot).unwrap().leader);
        let opening =
            (slot > parent.slot).then(|| (slot, Opening { votes: Vec::new(), basis: Basis::Closing(*parent) }));
        Arc::new(Fragment::sign(&self.chain, &leader, parent, opening, transactions.iter().collect(), false))
    }

    pub fn sign_votes(&self, kind: VoteKind, header: &SignedHeader, mut signers: Vec<GatewayId>) -> Arc<Certificate> {
        signers.sort_unstable();
        let sign = |id| (id, Vote::sign(&self.chain, &gateway_key(id), id, kind, header.id()).signature);
        Arc::new(Certificate { kind, header: *header, signatures: signers.into_iter().map(sign).collect() })
    }

    pub fn certify(&self, kind: VoteKind, header: &SignedHeader) -> Arc<Certificate> {
        let signers = match kind {
            VoteKind::Receipt => self.schedule().duty(header.slot).unwrap().witnesses[..RECEIPTS].to_vec(),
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

    pub fn save_in(&self, slot: Slot, transactions: &[Transaction]) -> (Arc<Fragment>, Arc<Certificate>) {
        let fragment = self.fragment(&self.tip(), slot, transactions);
        let receipts = self.certify(VoteKind::Receipt, fragment.header());
        self.store(&fragment);
        self.writer.append(Record::Certificate(receipts.clone()));
        (fragment, receipts)
    }

    pub fn save(&self, transactions: &[Transaction]) -> (Arc<Fragment>, Arc<Certificate>) {
        self.save_in(self.tip().slot.max(1), transactions)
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
        let seal = Command::Seal { entropy: Hash::of(&inner.time_ms.to_le_bytes()) };
        let Outcome::Sealed(sealed) = inner.state.apply(seal, inner.time_ms).unwrap() else { panic!("no block") };
        for epoch in sealed.epochs {
            inner.schedule.insert(epoch.clone());
            inner.epochs.push(self.ledger_signed(epoch));
        }
        let block = self.ledger_signed(sealed.block);
        inner.blocks.push(block.clone());
        self.log.settle(SignedBlock::clone(&block)).unwrap();
        block
    }

    /// Moves on to a slot of a signed epoch.
    pub fn leave_genesis_epoch(&self) {
        self.save_in(6, &[]);
        self.settle();
        self.save_in(8, &[]);
    }

    pub fn apply(&self, request: Request) -> Result<Outcome, tidewater_inbox::Rejection> {
        let inner = &mut *self.inner.lock().unwrap();
        inner.state.apply(request.check(&inner.schedule)?, inner.time_ms)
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
        let blocks = &self.inner.lock().unwrap().blocks;
        Ok(blocks.iter().rfind(|block| height.is_none_or(|height| height == block.value.height)).cloned())
    }

    async fn epoch(&self, slot: Slot) -> Result<Option<Arc<SignedEpoch>>, RpcError> {
        Ok(self.signed_epoch(slot))
    }

    async fn query(&self, query: Query) -> Result<LedgerState, RpcError> {
        let inner = self.inner.lock().unwrap();
        let state = inner.blocks.last().cloned().zip(inner.state.answer(&query));
        state.map(|(block, answer)| LedgerState { block, answer }).ok_or(RpcError::new(Cause::NoBlockYet, "no block"))
    }

    async fn request(&self, request: Request) -> Result<Outcome, RpcError> {
        self.apply(request).map_err(|rejection| RpcError::new(Cause::LedgerRejected, rejection))
    }

    async fn page(&self, index: u64, _: usize) -> Result<Option<Page>, RpcError> {
        let Ok(Promise { fragment, backing, .. }) = self.log.promise(index, Level::Settled) else { return Ok(None) };
        let transactions = self.log.fragment_at(index).unwrap().entries().clone();
        Ok(Some(Page { fragments: vec![PageFragment { fragment, transactions }], backing }))
    }

    async fn promise(&self, index: u64) -> Result<Option<Promise>, RpcError> {
        Ok(self.log.promise(index, Level::Settled).ok())
    }
}
