//! The base ledger: the shipped inbox, without replication.

use std::sync::Arc;

use tidewater_inbox::{Command, Outcome, Posting, Rejection, Request, State, check_batch};
use tidewater_rules::{
    Backing, Certificate, Fragment, Genesis, Hash, Header, LedgerSigned, LedgerStatement, Promise, Schedule, SecretKey,
    Segment, SignedBlock, Slot, merkle::Tree,
};

use crate::scheme::Checksum;

pub struct Ledger {
    pub state: State,
    /// Every epoch so far.
    pub schedule: Schedule,
    /// The fragments that the inbox has taken. The first `settled` are in blocks.
    pub log: Vec<Arc<Fragment>>,
    pub settled: usize,
    /// Those of the last settled fragment, and of the last in `log`.
    pub settled_checkpoint: Option<Arc<Certificate>>,
    posted_checkpoint: Option<Arc<Certificate>>,
    pub outages: u32,
    /// Of the replicas.
    pub keys: Vec<SecretKey>,
    /// Each with the place in `log` of its first fragment, and the tree of its fragments.
    blocks: Vec<(usize, Arc<SignedBlock>, Tree)>,
}

impl Ledger {
    pub fn new(genesis: Genesis, key: SecretKey) -> Ledger {
        Ledger::replicated(genesis, vec![key])
    }

    /// A ledger that signs as all of the genesis's replicas.
    pub fn replicated(genesis: Genesis, keys: Vec<SecretKey>) -> Ledger {
        let schedule = Schedule::new(genesis.clone()).with_scheme(&Checksum);
        Ledger {
            state: State::new(genesis).with_scheme(&Checksum),
            schedule,
            log: Vec::new(),
            settled: 0,
            settled_checkpoint: None,
            posted_checkpoint: None,
            outages: 0,
            keys,
            blocks: Vec::new(),
        }
    }

    pub fn post(&mut self, key: &SecretKey, batch: Segment, unix_ms: u64) -> Result<(), Rejection> {
        self.post_for(self.schedule.genesis().slot_at(unix_ms), key, batch, unix_ms)
    }

    /// Posts as the leader of `slot`.
    pub fn post_for(&mut self, slot: Slot, key: &SecretKey, batch: Segment, unix_ms: u64) -> Result<(), Rejection> {
        let Some(checkpoint) = batch.certificates.last().cloned() else { return Ok(()) };
        let posting = Posting::sign(self.schedule.chain(), key, slot, checkpoint);
        let summary = check_batch(&self.schedule, &posting, &batch)?;
        if let Outcome::Batch { skipped, .. } = self.state.apply(Command::Batch(summary), unix_ms)? {
            self.log.extend(batch.fragments.into_iter().skip(skipped as usize));
            self.posted_checkpoint = Some(posting.checkpoint);
        }
        Ok(())
    }

    pub fn request(&mut self, request: Request, unix_ms: u64) -> Result<Outcome, Rejection> {
        self.state.apply(request.check(&self.schedule)?, unix_ms)
    }

    pub fn blocks(&self) -> impl Iterator<Item = &tidewater_rules::Block> {
        self.blocks.iter().map(|(_, block, _)| &block.value)
    }

    pub fn latest(&self) -> Option<Arc<SignedBlock>> {
        self.blocks.last().map(|(_, block, _)| block.clone())
    }

    fn settled_place(&self, is_reached: impl Fn(&Header) -> bool) -> Option<usize> {
        let place = self.log[..self.settled].partition_point(|fragment| !is_reached(fragment.header()));
        (place < self.settled).then_some(place)
    }

    pub fn settled_id(&self, index: u64) -> Option<Hash> {
        let fragment = &self.log[self.settled_place(|header| header.end_index() > index)?];
        Some(fragment.entries().ids()[(index - fragment.header().first_index) as usize])
    }

    /// The first settled fragment that `is_reached` holds for, with its evidence.
    pub fn settled_fragment(&self, is_reached: impl Fn(&Header) -> bool) -> Option<(Arc<Fragment>, Backing)> {
        let place = self.settled_place(is_reached)?;
        let (first, block, tree) = self.blocks.iter().rfind(|(first, ..)| *first <= place)?;
        let offset = place - first;
        let path = tree.path(offset..offset + 1);
        Some((self.log[place].clone(), Backing::Block { block: block.clone(), offset: offset as u32, path }))
    }

    /// The evidence for a settled entry.
    pub fn settled_promise(&self, index: u64) -> Option<Promise> {
        let (fragment, backing) = self.settled_fragment(|header| header.end_index() > index)?;
        let entry = (index - fragment.header().first_index) as usize;
        let path = fragment.tree().path(entry..entry + 1);
        Some(Promise { id: fragment.entries().ids()[entry], index, fragment: *fragment.header(), path, backing })
    }

    pub fn sign<T: LedgerStatement>(&self, value: T) -> LedgerSigned<T> {
        let signatures = (0..).zip(self.keys.iter().map(|key| value.sign(self.schedule.chain(), key))).collect();
        LedgerSigned { value, signatures }
    }

    /// Ends the block if it is due, and then says whether that changed the gateway set.
    pub fn seal(&mut self, entropy: Hash, unix_ms: u64) -> Option<bool> {
        let Ok(Outcome::Sealed(sealed)) = self.state.apply(Command::Seal { entropy }, unix_ms) else { return None };
        let block = Arc::new(self.sign(sealed.block));
        self.blocks.push((self.settled, block, Tree::new(&sealed.fragments)));
        self.settled += sealed.fragments.len();
        self.settled_checkpoint = self.posted_checkpoint.clone();
        let mut changed = false;
        for epoch in sealed.epochs {
            changed |= self.schedule.epochs().next_back().is_some_and(|last| last.members != epoch.members);
            self.schedule.insert(epoch);
        }
        Some(changed)
    }
}
