//! The epochs that a node holds, and their copy on disk, which lets it restart while the ledger is down.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::BorshDeserialize;
use tidewater_rules::{Epoch, Genesis, Schedule, SignedEpoch, Slot, Verify, encode};
use tidewater_store::Disk;

const VERSION: u8 = 1;

pub struct Epochs {
    pub schedule: Schedule,
    /// By first slot.
    signed: BTreeMap<Slot, Arc<SignedEpoch>>,
}

pub fn path(dir: &Path) -> PathBuf {
    dir.join("epochs")
}

/// Whether one ledger can have published both.
fn agree(one: &Epoch, other: &Epoch) -> bool {
    let (low, high) = if one.number <= other.number { (one, other) } else { (other, one) };
    match high.number - low.number {
        0 => low == high,
        1 => low.end_slot == high.first_slot,
        _ => low.end_slot < high.first_slot,
    }
}

impl Epochs {
    /// Keeps whatever the file has that still verifies.
    pub fn load(genesis: &Genesis, disk: &dyn Disk, dir: &Path) -> Epochs {
        let mut epochs = Epochs { schedule: Schedule::new(genesis.clone()), signed: BTreeMap::new() };
        let bytes = disk.read(&path(dir)).unwrap_or_default();
        let mut rest = bytes.strip_prefix(&[VERSION]).unwrap_or_default();
        while let Ok(epoch) = SignedEpoch::deserialize(&mut rest) {
            if epoch.verify(&epochs.schedule).is_ok() {
                epochs.insert(Arc::new(epoch)).ok();
            }
        }
        epochs
    }

    pub fn encode(&self) -> Vec<u8> {
        [VERSION].into_iter().chain(self.signed.values().flat_map(encode)).collect()
    }

    /// Says whether a verified epoch is new, or why it is refused.
    pub fn insert(&mut self, epoch: Arc<SignedEpoch>) -> Result<bool, String> {
        if let Some(held) = self.schedule.epochs().find(|held| !agree(held, &epoch.value)) {
            let number = epoch.value.number;
            return Err(format!("its epoch {number} contradicts epoch {}, which this node holds", held.number));
        }
        let is_new = self.schedule.epoch(epoch.value.first_slot).is_err();
        if is_new {
            self.schedule.insert(epoch.value.clone());
            self.signed.insert(epoch.value.first_slot, epoch);
        }
        Ok(is_new)
    }

    pub fn forget_before(&mut self, slot: Slot) {
        self.schedule.forget_before(slot);
        self.signed.retain(|first_slot, _| self.schedule.epoch(*first_slot).is_ok());
    }

    pub fn signed(&self, slot: Slot) -> Option<Arc<SignedEpoch>> {
        let (_, epoch) = self.signed.range(..=slot).next_back()?;
        (slot < epoch.value.end_slot).then(|| epoch.clone())
    }
}
