//! The epochs that a node holds, and their copy on disk, which lets it restart while the ledger is down.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::BorshDeserialize;
use tidewater_rules::{Genesis, Schedule, SignedEpoch, Slot, Verify, encode};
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

impl Epochs {
    /// Keeps whatever the file has that still verifies.
    pub fn load(genesis: &Genesis, disk: &dyn Disk, dir: &Path) -> Epochs {
        let mut epochs = Epochs { schedule: Schedule::new(genesis.clone()), signed: BTreeMap::new() };
        let bytes = disk.read(&path(dir)).unwrap_or_default();
        let mut rest = bytes.strip_prefix(&[VERSION]).unwrap_or_default();
        while let Ok(epoch) = SignedEpoch::deserialize(&mut rest) {
            if epoch.verify(&epochs.schedule).is_ok() {
                epochs.insert(Arc::new(epoch));
            }
        }
        epochs
    }

    pub fn encode(&self) -> Vec<u8> {
        [VERSION].into_iter().chain(self.signed.values().flat_map(encode)).collect()
    }

    pub fn insert(&mut self, epoch: Arc<SignedEpoch>) {
        self.schedule.insert(epoch.value.clone());
        self.signed.insert(epoch.value.first_slot, epoch);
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
