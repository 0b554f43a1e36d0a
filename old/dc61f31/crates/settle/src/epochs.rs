//! The epochs that a node holds, and their copy on disk, which lets it restart while the ledger is down.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::BorshDeserialize;
use futures_util::future::join_all;
use tidewater_rules::{Epoch, Genesis, Schedule, SignedEpoch, Slot, VALIDITY_SLOTS, Verify, encode};
use tidewater_store::Disk;

use crate::file::File;

const VERSION: u8 = 1;
/// So many outlast the schedule in memory. Clients need them for the log that the node holds, also while the ledger is down.
const MAX_PAST: usize = 1_024;
const PAST_FILES: usize = 16;

pub struct Epochs {
    pub schedule: Schedule,
    /// By first slot.
    signed: BTreeMap<Slot, Arc<SignedEpoch>>,
}

pub fn path(dir: &Path) -> PathBuf {
    dir.join("epochs")
}

/// For how many slots past epochs stay in the schedule. A proof has to be checkable for as long as its offender can still be scheduled.
pub fn kept_slots(schedule: &Schedule) -> u64 {
    schedule.newest_terms().lookahead_slots + 2 * schedule.genesis().epoch_slots + VALIDITY_SLOTS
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

/// All signed epochs on disk, for when they have left the schedule. Runs of them go to the files in turn, so that a new epoch
/// rewrites only a small part.
pub struct Past(Vec<File>);

fn file_of(epoch: &Epoch) -> usize {
    epoch.number as usize / (MAX_PAST / PAST_FILES) % PAST_FILES
}

impl Past {
    /// Adds the epochs before the schedule to `epochs`, which have just been loaded.
    pub fn open(disk: &Arc<dyn Disk>, dir: &Path, epochs: &mut Epochs) -> Past {
        let (paths, mut files) = ((0..PAST_FILES).map(|n| dir.join(format!("epochs.{n}"))), Vec::new());
        let first_scheduled = epochs.signed.keys().next().copied();
        for path in paths {
            let file = File::new(disk.clone(), path.clone());
            if let Some(end) = first_scheduled {
                let held = file.read::<Vec<Arc<SignedEpoch>>>().unwrap_or_default();
                let past = held.into_iter().filter(|epoch| epoch.value.end_slot <= end);
                epochs.signed.extend(past.map(|epoch| (epoch.value.first_slot, epoch)));
            } else {
                // The schedule is deleted to leave a second ledger, whose past must go with it.
                disk.remove(&path).ok();
            }
            files.push(file);
        }
        Past(files)
    }

    /// Writes the files that the schedule's epochs belong in.
    pub fn put(&self, epochs: &Epochs) {
        for n in BTreeSet::from_iter(epochs.schedule.epochs().filter(|epoch| epoch.number > 0).map(file_of)) {
            self.0[n].put(&Vec::from_iter(epochs.signed.values().filter(|epoch| file_of(&epoch.value) == n)));
        }
    }

    pub async fn keep(&self) {
        join_all(self.0.iter().map(File::keep)).await;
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

    /// Whether a node that has run for a day, and then perhaps restarted, has the epoch of so many minutes ago.
    async fn serves(minutes_ago: u64, restarts: bool) -> bool {
        let dir = tempfile::tempdir().unwrap();
        let running = run_for_a_day(dir.path()).await;
        let epochs = if restarts { start(dir.path()).0 } else { running };
        epochs.signed(genesis().slot_at(86_400_000 - 60_000 * minutes_ago)).is_some()
    }

    fn start(dir: &Path) -> (Epochs, Past) {
        let mut epochs = Epochs::load(&genesis(), &OsDisk, dir);
        let past = Past::open(&(Arc::new(OsDisk) as Arc<dyn Disk>), dir, &mut epochs);
        (epochs, past)
    }

    async fn run_for_a_day(dir: &Path) -> Epochs {
        let (genesis, (mut epochs, past)) = (genesis(), start(dir));
        let (now, replica) = (genesis.slot_at(86_400_000), SecretKey::from_seed([99; 32]));
        let mut last = genesis.first_epoch();
        while last.end_slot <= now {
            let (number, first_slot) = (last.number + 1, last.end_slot);
            last = Epoch { number, first_slot, end_slot: first_slot + genesis.epoch_slots, ..last };
            let signatures = vec![(0, last.sign(&genesis.chain(), &replica))];
            epochs.insert(Arc::new(SignedEpoch { value: last.clone(), signatures })).unwrap();
            past.put(&epochs);
            epochs.forget_before(first_slot.saturating_sub(kept_slots(&epochs.schedule)));
        }
        std::fs::write(path(dir), epochs.encode()).unwrap();
        tokio::select! {
            () = past.keep() => {}
            _ = join_all(past.0.iter().map(File::written)) => {}
        }
        epochs
    }

    #[tokio::test]
    async fn the_last_18_hours_of_the_schedule_are_served_also_after_a_restart() {
        assert!(serves(18 * 60, false).await && serves(18 * 60, true).await && serves(10, true).await);
    }

    #[tokio::test]
    async fn a_damaged_file_costs_only_its_own_epochs_and_a_deleted_schedule_all() {
        let dir = tempfile::tempdir().unwrap();
        let running = run_for_a_day(dir.path()).await;
        std::fs::write(dir.path().join("epochs.10"), "damaged").unwrap();
        let restarted = start(dir.path()).0;
        for (slot, epoch) in &running.signed {
            assert_eq!(restarted.signed(*slot).as_ref(), (file_of(&epoch.value) != 10).then_some(epoch));
        }
        std::fs::remove_file(path(dir.path())).unwrap();
        assert!(start(dir.path()).0.signed.is_empty() && OsDisk.list(dir.path()).unwrap().is_empty());
    }

    /// Expected to fail. That peer needs the ledger to catch up.
    #[tokio::test]
    #[should_panic = "it is not kept"]
    async fn a_peer_whose_schedule_ended_19_hours_ago_gets_the_next_epoch() {
        assert!(serves(19 * 60, false).await, "it is not kept");
    }
}
