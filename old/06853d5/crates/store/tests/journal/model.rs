//! A plain model of the log, and a source of random records that follow the journal's contract.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use rand::{RngExt, rngs::StdRng};
use tidewater_rules::{
    Basis, Block, Certificate, ChainId, Entries, Fragment, Hash, Header, Opening, Record, Recovered, Signature,
    SignedBlock, SignedHeader, Transaction, VoteKind, Votes, encode, merkle,
};

pub fn chain() -> ChainId {
    ChainId::new(Hash::of(b"store"))
}

#[derive(Clone)]
pub enum Step {
    Record(Record),
    Settle(SignedBlock),
    StartFrom(Arc<Certificate>),
    LoseVotes,
}

/// The store checks no signatures, so these have none.
pub fn fragment(rng: &mut StdRng, parent: &Header, slot: u64, count: usize) -> Arc<Fragment> {
    let transaction = |_| {
        let mut bytes = vec![0; 125];
        rng.fill(&mut bytes[..57]);
        bytes[0] = 1;
        Transaction::parse(bytes.into()).unwrap()
    };
    let entries: Entries = (0..count).map(transaction).collect::<Vec<_>>().iter().collect();
    let opening = (slot != parent.slot).then(|| Opening { votes: Vec::new(), basis: Basis::Closing(*parent) });
    let header = Header {
        slot,
        sequence: if opening.is_some() { 0 } else { parent.sequence + 1 },
        first_index: parent.end_index(),
        count: count as u32,
        parent: parent.hash(),
        entries_root: merkle::root(entries.ids()),
        closing: false,
        opening: opening.as_ref().map(Opening::hash),
    };
    Arc::new(Fragment::assemble(SignedHeader { header, signature: Signature([7; 64]) }, opening, entries).unwrap())
}

pub fn certificate(kind: VoteKind, fragment: &Fragment) -> Arc<Certificate> {
    Arc::new(Certificate { kind, header: *fragment.header(), signatures: Vec::new() })
}

pub struct Model {
    pub steps: Vec<Step>,
    pub origin: Header,
    pub log: Vec<Arc<Fragment>>,
    pub receipts: HashSet<Hash>,
    pub checkpoints: HashSet<Hash>,
    /// Counted in fragments.
    pub finalized: usize,
    pub settled: usize,
    pub checkpoint: Arc<Certificate>,
    pub votes: Option<Votes>,
    fragments: HashMap<Hash, Arc<Fragment>>,
    /// What recovery has to return.
    open: Vec<Record>,
    newest: Option<Arc<Fragment>>,
}

impl Model {
    pub fn new() -> Model {
        Model {
            steps: Vec::new(),
            origin: Header::genesis(&chain()),
            log: Vec::new(),
            receipts: HashSet::new(),
            checkpoints: HashSet::new(),
            finalized: 0,
            settled: 0,
            checkpoint: Arc::new(Certificate::genesis(&chain())),
            votes: Some(Votes::default()),
            fragments: HashMap::new(),
            open: Vec::new(),
            newest: None,
        }
    }

    pub fn after(steps: &[Step]) -> Model {
        let mut model = Model::new();
        steps.iter().for_each(|step| model.apply(step.clone()));
        model
    }

    /// The last of the first `count` fragments.
    pub fn header(&self, count: usize) -> Header {
        count.checked_sub(1).map_or(self.origin, |last| self.log[last].header().header)
    }

    /// The fragments from the origin to `hash`, if it descends from the checkpoint.
    fn path_to(&self, mut hash: Hash) -> Option<Vec<Arc<Fragment>>> {
        let (mut above, floor) = (Vec::new(), self.checkpoint.header.hash());
        while hash != floor {
            let fragment = self.fragments.get(&hash).filter(|f| f.id().position > self.checkpoint.position())?;
            hash = fragment.header().parent;
            above.push(fragment.clone());
        }
        Some(self.log[..self.finalized].iter().cloned().chain(above.into_iter().rev()).collect())
    }

    pub fn apply(&mut self, step: Step) {
        self.steps.push(step.clone());
        match step {
            Step::LoseVotes => self.votes = None,
            Step::Record(Record::Votes(votes)) => self.votes = Some(votes),
            Step::Settle(block) => self.settled += block.value.fragment_count as usize,
            Step::StartFrom(checkpoint) => {
                (self.origin, self.log, self.finalized, self.settled) = (checkpoint.header.header, Vec::new(), 0, 0);
                (self.checkpoint, self.open, self.newest) = (checkpoint, Vec::new(), None);
            }
            Step::Record(record) => {
                self.open.push(record.clone());
                match record {
                    Record::Fragment(fragment) => {
                        self.newest = Some(fragment.clone());
                        self.fragments.insert(fragment.id().hash, fragment);
                    }
                    Record::Certificate(certificate) => self.certify(certificate),
                    _ => {}
                }
            }
        }
    }

    fn certify(&mut self, certificate: Arc<Certificate>) {
        let (hash, floor) = (certificate.header.hash(), certificate.position());
        let path = self.path_to(hash).unwrap();
        let length = path.len();
        if floor > self.header(self.log.len()).position() {
            self.log = path;
        }
        if !certificate.is_checkpoint() {
            self.receipts.insert(hash);
            return;
        }
        self.checkpoints.insert(hash);
        (self.finalized, self.checkpoint) = (length, certificate);
        let receipt = |record: &Record| if let Record::Witnessed(id) = record { Some(id.position) } else { None };
        let last = self.open.iter().filter_map(receipt).filter(|at| *at <= floor && at.slot == floor.slot).max();
        self.open.retain(|record| match record {
            Record::Fragment(fragment) => fragment.id().position > floor,
            Record::Certificate(certificate) => certificate.position() > floor,
            _ => receipt(record).is_some_and(|at| at > floor || Some(at) == last),
        });
    }

    /// In fragments, straight from the definition.
    pub fn saved(&self) -> usize {
        let covers =
            |later: &Arc<Fragment>, slot| self.receipts.contains(&later.id().hash) && later.header().slot == slot;
        let covered = |n: &usize| self.log[*n..].iter().any(|later| covers(later, self.log[*n].header().slot));
        self.finalized + (self.finalized..self.log.len()).take_while(covered).count()
    }

    /// Saved, final and settled, in entries.
    pub fn lengths(&self) -> [u64; 3] {
        [self.saved(), self.finalized, self.settled].map(|count| self.header(count).end_index())
    }

    /// Whether a recovery gave this state, votes aside.
    pub fn matches(&self, recovered: &Recovered) -> bool {
        self.checkpoint == recovered.checkpoint && encode(&self.open) == encode(&recovered.records)
    }

    /// The block that settles the log up to the checkpoint.
    pub fn block(&self) -> SignedBlock {
        let hashes: Vec<Hash> = self.log[self.settled..self.finalized].iter().map(|f| f.id().hash).collect();
        let tip = self.header(self.finalized);
        let value = Block {
            height: tip.slot << 20 | u64::from(tip.sequence),
            time_ms: 0,
            parent: Hash::ZERO,
            tip: tip.id(),
            settled: tip.end_index(),
            fragment_count: hashes.len() as u32,
            fragments_root: merkle::root(&hashes),
            state_root: Hash::ZERO,
        };
        SignedBlock { value, signatures: Vec::new() }
    }

    /// Forks, adopted tails, late receipts and empty fragments all come up.
    pub fn random_step(&self, rng: &mut StdRng) -> Step {
        let newest = self
            .newest
            .as_ref()
            .filter(|newest| self.path_to(newest.id().hash).is_some_and(|p| p.len() > self.finalized));
        let tip = self.header(self.log.len());
        let unfinal = self.log.get(rng.random_range(self.finalized..=self.log.len()));
        let unreceipted = |fragment: &&Arc<Fragment>| !self.receipts.contains(&fragment.id().hash);
        let certify = |kind, fragment: &Arc<Fragment>| Step::Record(Record::Certificate(certificate(kind, fragment)));
        let step = match rng.random_range(0..100) {
            0..20 => newest
                .filter(unreceipted)
                .filter(|f| f.id().position > tip.position())
                .map(|f| certify(VoteKind::Receipt, f)),
            20..25 => unfinal.filter(unreceipted).map(|fragment| certify(VoteKind::Receipt, fragment)),
            25..32 => unfinal.map(|fragment| certify(VoteKind::Checkpoint, fragment)),
            32..35 => (self.settled < self.finalized).then(|| Step::Settle(self.block())),
            35..38 => Some(Step::Record(Record::Votes(Votes { wished: rng.random(), ..Votes::default() }))),
            38..48 => {
                let is_new = |f: &&Arc<Fragment>| {
                    !self
                        .open
                        .iter()
                        .any(|record| matches!(record, Record::Witnessed(id) if id.position >= f.id().position))
                };
                newest.filter(is_new).map(|fragment| Step::Record(Record::Witnessed(fragment.id())))
            }
            _ => None,
        };
        step.unwrap_or_else(|| {
            let fork = rng.random_bool(0.04).then(|| self.header(rng.random_range(self.finalized..=self.log.len())));
            let parent = fork.or(newest.map(|fragment| fragment.header().header)).unwrap_or(tip);
            let same_slot = !parent.closing && rng.random_bool(0.85);
            let slot = if same_slot { parent.slot } else { parent.slot.max(tip.slot) + rng.random_range(1..4) };
            let count = [0, 0, 1, 3, 9][rng.random_range(0..5)];
            let repeats = |new: &Arc<Fragment>| self.fragments.contains_key(&new.id().hash);
            let new = Some(fragment(rng, &parent, slot, count)).filter(|new| !repeats(new));
            Step::Record(Record::Fragment(new.unwrap_or_else(|| fragment(rng, &parent, slot, 1))))
        })
    }
}
