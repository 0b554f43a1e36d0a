//! A ledger, the keys of all its gateways, and a chain that they extend.

use std::{collections::BTreeSet, sync::Arc};

use tidewater_inbox::{
    Action, Claim, Command, Fate, Outcome, Posting, Query, Rejection, Request, Sealed, State, check_batch,
};
use tidewater_rules::{
    ArmVote, Backing, Basis, Block, Certificate, ChainId, Fragment, GatewayId, Genesis, Hash, Header, LedgerStatement,
    Member, Offence, Opening, Promise, PublicKey, Replica, Schedule, SecretKey, Segment, SignedBlock, Slot,
    Transaction, Vote, VoteKind, merkle::Tree,
};

/// A day of the blocks of a [`World`].
pub const DAY_BLOCKS: u64 = 21_600;
pub const STAKE: u64 = 1_000_000_000;
/// The keys of the ledger's replica, of the only funded account, and of a reporter. Gateway `n` has key `n`.
pub const REPLICA: u32 = 5_000;
pub const TREASURY: u32 = 5_001;
pub const REPORTER: u32 = 5_002;

pub fn key(n: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of(&n.to_le_bytes()).0)
}

pub fn public(n: u32) -> PublicKey {
    key(n).public()
}

pub fn registration(n: u32) -> Action {
    let Member { name, zone, address, api, .. } = member(n);
    Action::Register { stake: STAKE, name, zone, address, api }
}

fn member(id: GatewayId) -> Member {
    let (name, zone) = (format!("g{id}"), format!("z{}", id % 4));
    Member { id, name, key: public(id), zone, address: format!("{id}.invalid:1"), api: format!("http://{id}.invalid") }
}

pub fn promise(fragment: &Fragment, offset: usize, backing: Backing) -> Promise {
    Promise {
        id: fragment.entries().ids()[offset],
        index: fragment.header().first_index + offset as u64,
        fragment: *fragment.header(),
        path: fragment.tree().path(offset..offset + 1),
        backing,
    }
}

#[derive(Clone)]
pub struct World {
    pub state: State,
    pub chain: ChainId,
    /// The slot that the clocks show.
    pub now: Slot,
    pub log: Vec<Arc<Fragment>>,
    pub blocks: Vec<Sealed>,
    /// Gateways that sign nothing.
    pub down: BTreeSet<GatewayId>,
    /// The command by which [`World::idle`] ends a block.
    pub seal: fn(Hash) -> Command,
}

impl World {
    /// Blocks come every two slots, epochs last 16, and the lookahead is 8.
    pub fn new(gateways: u32) -> World {
        World::of_version(crate::GENESIS_VERSION, gateways)
    }

    pub fn of_version(version: u32, gateways: u32) -> World {
        let ledger = vec![Replica { name: "l".into(), key: public(REPLICA), address: "l.invalid:1".into() }];
        let mut genesis = Genesis::new("test", 1_000_000, ledger, (0..gateways).map(member).collect());
        (genesis.block_ms, genesis.epoch_slots, genesis.lookahead_slots, genesis.claim_blocks) = (4_000, 16, 8, 2);
        genesis.version = version;
        genesis.balances = vec![(public(TREASURY), 100 * STAKE)];
        genesis.validate().unwrap();
        let (log, blocks, down) = Default::default();
        let seal = |entropy| Command::Seal { entropy };
        World { chain: genesis.chain(), state: State::new(genesis), now: Slot(0), log, blocks, down, seal }
    }

    pub fn schedule(&self) -> &Schedule {
        self.state.schedule()
    }

    pub fn time_ms(&self) -> u64 {
        self.state.genesis().slot_start_ms(self.now)
    }

    pub fn leader(&self, slot: Slot) -> GatewayId {
        self.schedule().duty(slot).unwrap().leader
    }

    pub fn head(&self) -> Header {
        self.log.last().map_or(Header::genesis(&self.chain), |fragment| fragment.header().header)
    }

    /// Applies a command, and checks that money is conserved and that a refusal changes nothing.
    pub fn apply(&mut self, command: Command) -> Result<Outcome, Rejection> {
        let before = self.state.clone();
        let outcome = self.state.apply(command, self.time_ms());
        let totals = self.state.totals();
        assert_eq!(totals.supply, totals.balances + totals.stakes + totals.pools + totals.burnt);
        assert!(outcome.is_ok() || borsh::to_vec(&before).unwrap() == borsh::to_vec(&self.state).unwrap());
        outcome
    }

    pub fn request(&mut self, request: Request) -> Result<Outcome, Rejection> {
        self.apply(request.check(self.schedule())?)
    }

    pub fn sign_order(&self, signer: u32, action: Action) -> Request {
        let nonce = self.state.account(&public(signer)).map_or(0, |account| account.nonce);
        Request::order(&self.chain, &key(signer), nonce, action)
    }

    pub fn order(&mut self, signer: u32, action: Action) -> Result<Outcome, Rejection> {
        self.request(self.sign_order(signer, action))
    }

    pub fn report(&mut self, offence: &Offence, reporter: u32) -> Result<Outcome, Rejection> {
        let command = Request::Report { offence: Arc::new(offence.clone()), reporter: public(reporter) };
        let command = command.check(self.schedule())?;
        let (Command::Slash { offender: named, .. } | Command::Charge { leader: named, .. }) = command else {
            panic!()
        };
        let screened = self.state.screen_proof(named, offence);
        let outcome = self.apply(command);
        assert_eq!(screened, outcome.clone().map(drop), "a proof gets into the log exactly if it will be taken");
        outcome
    }

    pub fn transaction(&self, sender: u32, nonce: u64) -> Transaction {
        Transaction::sign(&self.chain, &key(sender), nonce, self.now + 10, b"pay").unwrap()
    }

    /// The fragment of `slot` that follows `parent`.
    pub fn fragment(&self, slot: Slot, parent: &Header, entries: &[Transaction]) -> Arc<Fragment> {
        let votes = || self.signers(VoteKind::Checkpoint, slot).into_iter();
        let arm = |signer| ArmVote::sign(&self.chain, &key(signer), signer, slot, parent.slot);
        let opening = || (slot, Opening::new(votes().map(arm).collect(), Basis::Closing(*parent)));
        let (opening, entries) = ((parent.slot < slot).then(opening), entries.iter().collect());
        Arc::new(Fragment::sign(&self.chain, &key(self.leader(slot)), parent, opening, entries, false))
    }

    /// Adds a fragment of the current slot to the log.
    pub fn extend(&mut self, entries: &[Transaction]) -> Arc<Fragment> {
        self.log.push(self.fragment(self.now, &self.head(), entries));
        self.log[self.log.len() - 1].clone()
    }

    /// Just enough signers for a certificate. Lower ids are always faster.
    fn signers(&self, kind: VoteKind, slot: Slot) -> Vec<GatewayId> {
        let witnesses = self.schedule().duty(slot).unwrap().witnesses;
        let members = self.schedule().epoch(slot).unwrap().members.iter().map(|member| member.id);
        let able =
            members.filter(|id| !self.down.contains(id) && (kind == VoteKind::Checkpoint || witnesses.contains(id)));
        able.take(kind.needed(self.schedule(), slot).unwrap()).collect()
    }

    pub fn vote(&self, signer: GatewayId, kind: VoteKind, fragment: &Fragment) -> Vote {
        Vote::sign(&self.chain, &key(signer), signer, kind, fragment.id())
    }

    pub fn certificate(&self, kind: VoteKind, fragment: &Fragment) -> Arc<Certificate> {
        let signers = self.signers(kind, fragment.header().slot).into_iter();
        let signatures = signers.map(|signer| (signer, self.vote(signer, kind, fragment).signature)).collect();
        Arc::new(Certificate { kind, header: *fragment.header(), signatures })
    }

    pub fn backing(&self, kind: VoteKind, fragment: &Fragment) -> Backing {
        Backing::Certificate { links: Vec::new(), certificate: self.certificate(kind, fragment) }
    }

    /// The current leader's posting of the log up to `tip`.
    pub fn posting(&self, tip: &Fragment) -> Posting {
        Posting::sign(&self.chain, &key(self.leader(self.now)), self.now, self.certificate(VoteKind::Checkpoint, tip))
    }

    pub fn post(&mut self, fragments: &[Arc<Fragment>]) -> Result<Outcome, Rejection> {
        let posting = self.posting(&fragments[fragments.len() - 1]);
        let batch = Segment { fragments: fragments.to_vec(), certificates: Vec::new() };
        self.apply(Command::Batch(check_batch(self.schedule(), &posting, &batch)?))
    }

    /// Lets time pass with only the ledger running.
    pub fn idle(&mut self, slots: u64) {
        for _ in 0..slots {
            self.now += 1;
            if let Ok(Outcome::Sealed(sealed)) = self.apply((self.seal)(Hash::of(&self.now.0.to_le_bytes()))) {
                self.blocks.push(*sealed);
            }
        }
    }

    /// Lets the ledger run by itself up to the block at `height`, faster than [`World::idle`].
    pub fn idle_until(&mut self, height: u64) {
        while self.state.height() + 1 < height {
            self.now += 2;
            self.state.apply(Command::Seal { entropy: Hash::ZERO }, self.time_ms()).unwrap();
        }
        self.idle(2);
    }

    /// Goes on from a snapshot.
    pub fn restart(&mut self) {
        self.state = borsh::from_slice(&borsh::to_vec(&self.state).unwrap()).unwrap();
    }

    /// The fate of a promise, found as a client would.
    pub fn fate(&self, promise: &Promise, settled_id: Option<Hash>) -> Fate {
        let block = self.state.block().unwrap();
        let read = |query| self.state.answer(&query).unwrap().verify(&query, block).unwrap();
        let claims = read(Query::claim(promise.id, promise.fragment.slot)).claims;
        Fate::of(self.schedule(), promise, block, settled_id, &read(Query::PENALTIES), claims.first(), None).unwrap()
    }

    pub fn claim(&mut self, claims: &[Claim]) -> Vec<Result<GatewayId, Rejection>> {
        let Ok(Outcome::Claims(verdicts)) = self.request(Request::Claims(claims.to_vec())) else { panic!() };
        verdicts
    }

    /// In each slot, a leader that is up adds an empty fragment and posts all that is not posted.
    pub fn run(&mut self, slots: u64) {
        for _ in 0..slots {
            self.idle(1);
            if !self.down.contains(&self.leader(self.now)) {
                self.extend(&[]);
                let posted = self.log.partition_point(|fragment| fragment.id().position <= self.state.tip().position());
                let unposted = self.log[posted..].to_vec();
                self.post(&unposted).unwrap();
            }
        }
    }

    pub fn signed(&self, block: Block) -> Arc<SignedBlock> {
        Arc::new(SignedBlock { value: block, signatures: vec![(0, block.sign(&self.chain, &key(REPLICA)))] })
    }

    /// The evidence that a fragment has settled.
    pub fn settled(&self, fragment: &Fragment) -> Backing {
        let place = |sealed: &Sealed| sealed.fragments.iter().position(|hash| *hash == fragment.id().hash);
        let (sealed, offset) = self.blocks.iter().find_map(|sealed| Some((sealed, place(sealed)?))).unwrap();
        let path = Tree::new(&sealed.fragments).path(offset..offset + 1);
        Backing::Block { block: self.signed(sealed.block), offset: offset as u32, path }
    }

    /// Claims for every entry of a losing fragment, against the settled fragment that took its place.
    pub fn claims(&self, loser: &Fragment, backing: &Backing, winner: &Fragment) -> Vec<Claim> {
        let settled = self.settled(winner);
        let claim = |(n, transaction): (usize, Transaction)| Claim {
            promise: promise(loser, n, backing.clone()),
            transaction: transaction.bytes().to_vec(),
            winner: (n < winner.entries().len()).then(|| promise(winner, n, settled.clone())),
        };
        loser.entries().transactions().enumerate().map(claim).collect()
    }
}
