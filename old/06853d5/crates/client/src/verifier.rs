//! Checks evidence from the genesis file, with no I/O.

use std::{
    collections::{BTreeMap, HashSet},
    sync::{Arc, Mutex, RwLock},
};

use tidewater_rules::{
    Backing, Batch, ChainId, Genesis, Hash, Invalid, Promise, Schedule, SignedEpoch, SignedHeader, Slot, Verify,
};

use crate::stream::Placed;

/// About three days of the default schedule.
const MAX_EPOCHS: usize = 4096;
const MAX_REMEMBERED: usize = 1 << 16;

struct Known {
    schedule: Arc<Schedule>,
    signed: BTreeMap<Slot, Arc<SignedEpoch>>,
}

/// Holds the epochs that it has been shown, and checks each certificate's signatures once. Threads can share it.
///
/// [`Invalid::UnknownSlot`] from a check means: call [`Verifier::add_epoch`] for that slot, and try again.
pub struct Verifier {
    first: Arc<Schedule>,
    known: RwLock<Known>,
    passed: Mutex<HashSet<Hash>>,
}

impl Verifier {
    /// `genesis` must be valid, as [`crate::read_genesis`] makes sure.
    pub fn new(genesis: Genesis) -> Verifier {
        let first = Arc::new(Schedule::new(genesis));
        let known = RwLock::new(Known { schedule: first.clone(), signed: BTreeMap::new() });
        Verifier { first, known, passed: Mutex::default() }
    }

    pub fn genesis(&self) -> &Genesis {
        self.first.genesis()
    }

    pub fn chain(&self) -> &ChainId {
        self.first.chain()
    }

    pub fn schedule(&self) -> Arc<Schedule> {
        self.known.read().unwrap().schedule.clone()
    }

    /// Verifies the ledger's signatures on an epoch, and keeps it.
    pub fn add_epoch(&self, epoch: impl Into<Arc<SignedEpoch>>) -> Result<(), Invalid> {
        let epoch = epoch.into();
        epoch.verify(&self.first)?;
        let mut known = self.known.write().unwrap();
        if known.signed.len() >= MAX_EPOCHS {
            *known = Known { schedule: self.first.clone(), signed: BTreeMap::new() };
        }
        Arc::make_mut(&mut known.schedule).insert(epoch.value.clone());
        known.signed.insert(epoch.value.first_slot, epoch);
        Ok(())
    }

    /// The signed epochs that someone with the genesis file alone needs to verify `evidence`.
    pub fn epochs_for(&self, evidence: &impl Verify) -> Result<Vec<Arc<SignedEpoch>>, Invalid> {
        let (mut schedule, mut needed) = (Schedule::clone(&self.first), Vec::new());
        loop {
            let slot = match evidence.collect(&schedule, &mut Batch::default()) {
                Err(Invalid::UnknownSlot(slot)) => slot,
                other => return other.map(|()| needed),
            };
            let last = self.known.read().unwrap().signed.range(..=slot).next_back().map(|(_, epoch)| epoch.clone());
            let epoch = last.filter(|epoch| slot < epoch.value.end_slot).ok_or(Invalid::UnknownSlot(slot))?;
            schedule.insert(epoch.value.clone());
            needed.push(epoch);
        }
    }

    /// Checks any signed data: a block, an offence, a header.
    pub fn check(&self, evidence: &impl Verify) -> Result<(), Invalid> {
        evidence.verify(&self.schedule())
    }

    pub fn promise(&self, promise: &Promise) -> Result<(), Invalid> {
        promise.check_inclusion()?;
        self.backing(&promise.fragment, &promise.backing)
    }

    /// Checks an answer of the binary stream. `id_of` gives the id of the transaction that was sent under a tag.
    pub fn placed(&self, placed: &Placed, id_of: impl Fn(u64) -> Option<Hash>) -> Result<(), Invalid> {
        placed.runs.iter().try_for_each(|run| placed.check_run(run, &id_of).map(drop))?;
        self.backing(&placed.fragment, &placed.backing)
    }

    /// Checks a fragment's signature and what stands behind it, unless these very bytes have passed before.
    pub fn backing(&self, fragment: &SignedHeader, backing: &Backing) -> Result<(), Invalid> {
        let digest = Hash::tagged("verified", &(fragment, backing));
        if self.passed.lock().unwrap().contains(&digest) {
            return Ok(());
        }
        let mut batch = Batch::default();
        backing.collect(fragment, &self.schedule(), &mut batch)?;
        batch.verify(self.chain())?;
        let mut passed = self.passed.lock().unwrap();
        if passed.len() >= MAX_REMEMBERED {
            passed.clear();
        }
        passed.insert(digest);
        Ok(())
    }
}
