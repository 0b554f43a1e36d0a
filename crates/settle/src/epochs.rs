//! The epochs that a node holds, and their copy on disk, which lets it restart while the ledger is down.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::BorshDeserialize;
use tidewater_rules::{Epoch, Genesis, Schedule, SignedEpoch, Slot, VALIDITY_SLOTS, Verify, encode};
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

/// For how many slots past epochs stay in the schedule. A proof has to be checkable for as long as its offender can still be scheduled.
pub fn kept_slots(genesis: &Genesis) -> u64 {
    genesis.lookahead_slots + 2 * genesis.epoch_slots + VALIDITY_SLOTS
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
    use tidewater_rules::{LedgerStatement, Member, Replica, SecretKey};
    use tidewater_store::OsDisk;

    use super::*;

    fn genesis() -> Genesis {
        let (key, text) = (|n: u32| SecretKey::from_seed([n as u8; 32]).public(), String::new);
        let member = |id| Member { id, name: text(), key: key(id), zone: text(), address: text(), api: text() };
        let ledger = vec![Replica { name: text(), key: key(99), address: text() }];
        Genesis::new("test", 0, ledger, (0..8).map(member).collect())
    }

    #[test]
    fn epochs_that_have_left_the_schedule_are_still_served_up_to_a_bound() {
        let genesis = genesis();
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

    /// Whether a node that has run for a day, and then perhaps restarted, has the epoch of so many minutes ago for its peers.
    fn serves(minutes_ago: u64, restarts: bool) -> bool {
        let (genesis, dir) = (genesis(), tempfile::tempdir().unwrap());
        let (mut epochs, mut last) = (Epochs::load(&genesis, &OsDisk, dir.path()), genesis.first_epoch());
        let (now, replica) = (genesis.slot_at(86_400_000), SecretKey::from_seed([99; 32]));
        while last.end_slot <= now {
            let (number, first_slot) = (last.number + 1, last.end_slot);
            last = Epoch { number, first_slot, end_slot: first_slot + genesis.epoch_slots, ..last };
            let signatures = vec![(0, last.sign(&genesis.chain(), &replica))];
            epochs.insert(Arc::new(SignedEpoch { value: last.clone(), signatures })).unwrap();
            epochs.forget_before(first_slot.saturating_sub(kept_slots(&genesis)));
        }
        if restarts {
            std::fs::write(path(dir.path()), epochs.encode()).unwrap();
            epochs = Epochs::load(&genesis, &OsDisk, dir.path());
        }
        epochs.signed(genesis.slot_at(86_400_000 - 60_000 * minutes_ago)).is_some()
    }

    #[test]
    fn peers_get_the_last_18_hours_of_the_schedule_and_8_minutes_across_a_restart() {
        assert!(serves(18 * 60, false) && serves(8, true));
    }

    /// Expected to fail. That peer needs the ledger to catch up.
    #[test]
    #[should_panic = "it is not kept"]
    fn a_peer_whose_schedule_ended_19_hours_ago_gets_the_next_epoch() {
        assert!(serves(19 * 60, false), "it is not kept");
    }

    /// Expected to fail, likewise.
    #[test]
    #[should_panic = "it is not kept"]
    fn a_peer_whose_schedule_ended_10_minutes_before_a_restart_gets_the_next_epoch() {
        assert!(serves(10, true), "it is not kept");
    }
}
