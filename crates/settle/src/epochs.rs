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
/// So many outlast the schedule in memory. Clients need them for the log that the node holds, also while the ledger is down.
const MAX_PAST: usize = 1_024;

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
        let scheduled = self.signed.values().filter(|epoch| self.schedule.epoch(epoch.value.first_slot).is_ok());
        [VERSION].into_iter().chain(scheduled.flat_map(encode)).collect()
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
        let past = self.signed.keys().take_while(|first_slot| self.schedule.epoch(**first_slot).is_err()).count();
        (MAX_PAST..past).for_each(|_| _ = self.signed.pop_first());
    }

    pub fn signed(&self, slot: Slot) -> Option<Arc<SignedEpoch>> {
        let (_, epoch) = self.signed.range(..=slot).next_back()?;
        (slot < epoch.value.end_slot).then(|| epoch.clone())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{Member, Replica, SecretKey};

    use super::*;

    #[test]
    fn epochs_that_have_left_the_schedule_are_still_served_up_to_a_bound() {
        let (key, text) = (|n: u32| SecretKey::from_seed([n as u8; 32]).public(), String::new);
        let member = |id| Member { id, name: text(), key: key(id), zone: text(), address: text(), api: text() };
        let ledger = vec![Replica { name: text(), key: key(99), address: text() }];
        let genesis = Genesis::new("test", 0, ledger, (0..8).map(member).collect());
        let (first, mut epochs) =
            (genesis.first_epoch(), Epochs { schedule: Schedule::new(genesis), signed: BTreeMap::new() });
        let start = |number: u64| first.end_slot + 10 * (number - 1);
        for number in 1..=1_030 {
            let value = Epoch { number, first_slot: start(number), end_slot: start(number + 1), ..first.clone() };
            assert_eq!(epochs.insert(Arc::new(SignedEpoch { value, signatures: Vec::new() })), Ok(true));
            epochs.forget_before(start(number));
        }
        assert_eq!([5, 6, 1_030].map(|number| epochs.signed(start(number)).is_some()), [false, true, true]);
        assert_eq!(epochs.encode().len(), 1 + encode(&epochs.signed(start(1_030)).unwrap()).len());
    }
}
