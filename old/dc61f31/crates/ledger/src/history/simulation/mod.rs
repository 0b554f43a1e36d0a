//! The jobs under faults, in virtual time. No settled file's last copy is deleted, and every job goes on once the faults end.

mod operator;
mod world;

use std::{collections::BTreeMap, sync::Arc, thread, time::Duration};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use tidewater_ledger_client::wire::ArchiveStatus;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use self::world::{BLOCK_TIME, CHAIN, Health, Process, World};
use super::{History, Setup, archived, copy, mend, prune, release, scrub};
use crate::files::Key;

/// Each file counts for 64 KiB.
const KEPT_FILES: u64 = 40;

struct Ledger {
    world: Arc<Mutex<World>>,
    jobs: Vec<JoinSet<()>>,
    backups: Vec<BTreeMap<Key, Bytes>>,
    scrub_bytes_per_s: u64,
    /// The buckets that a replica is given at its start.
    archives: Vec<usize>,
    /// By replica.
    kept_files: Vec<u64>,
}

impl Ledger {
    fn new(seed: u64, replicas: usize, archives: usize) -> Ledger {
        let world = Arc::new(Mutex::new(World::new(seed, replicas, archives)));
        let (jobs, backups) = ((0..replicas).map(|_| JoinSet::new()).collect(), vec![BTreeMap::new(); archives]);
        let (archives, kept_files) = ((0..archives).collect(), vec![KEPT_FILES; replicas]);
        let mut ledger = Ledger { world, jobs, backups, scrub_bytes_per_s: 1 << 28, archives, kept_files };
        ledger.restart_all();
        ledger
    }

    fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock()
    }

    fn kill(&mut self, me: usize) {
        self.jobs[me] = JoinSet::new();
        self.world().machines[me].process = Default::default();
    }

    fn restart(&mut self, me: usize) {
        self.kill(me);
        let (mut world, replicas, keep_bytes) = (self.world.lock(), self.jobs.len(), self.kept_files[me] << 16);
        let scrub_bytes_per_s = self.scrub_bytes_per_s;
        let setup = Setup { chain: CHAIN, me, replicas, block_time: BLOCK_TIME, keep_bytes, scrub_bytes_per_s };
        let (files, names) = (&world.machines[me].files, self.archives.iter().map(|n| n.to_string()).collect());
        let floor = |key| files.get(&key).map(|bytes| borsh::from_slice(bytes).unwrap());
        let lacking = files.get(&Key::Lacking).map(|bytes| borsh::from_slice(bytes).unwrap());
        let history = History::new(setup, names, floor, lacking.unwrap_or_default());
        let (process, jobs) =
            (Arc::new(Process::new(self.world.clone(), history, self.archives.clone())), &mut self.jobs[me]);
        world.machines[me].process = Arc::downgrade(&process);
        for archive in 0..self.archives.len() {
            jobs.spawn(copy::run(process.clone(), archive));
            jobs.spawn(scrub::run(process.clone(), archive, world.rng.random()));
            jobs.spawn(mend::run(process.clone(), archive));
        }
        jobs.spawn(mend::save_lacking(process.clone()));
        jobs.spawn(prune::run(process.clone()));
        jobs.spawn(release::run(process.clone()));
        jobs.spawn(process.fill());
    }

    fn restart_all(&mut self) {
        (0..self.jobs.len()).for_each(|me| self.restart(me));
    }

    fn running(&self) -> Vec<Arc<Process>> {
        self.world().machines.iter().filter_map(|machine| machine.process.upgrade()).collect()
    }

    /// What each running replica says of an archive.
    fn reports(&self, archive: usize) -> Vec<ArchiveStatus> {
        self.running().iter().map(|process| process.history.watched(archive).status()).collect()
    }

    /// Each block has up to `pieces`.
    async fn run(&mut self, blocks: u64, pieces: u32) {
        for _ in 0..blocks {
            let pieces = self.world().rng.random_range(0..=pieces);
            self.world().seal(pieces);
            sleep(BLOCK_TIME).await;
            assert!(self.jobs.iter_mut().all(|jobs| jobs.try_join_next().is_none()), "a job has ended");
        }
        self.assert_no_gap_is_called_whole();
    }

    /// Only a loss since a replica's start can have escaped it, until its next pass.
    fn assert_no_gap_is_called_whole(&self) {
        for process in self.running() {
            let world = self.world();
            for (bucket, status) in process.buckets.iter().zip(process.history.status().unwrap().archives) {
                let bucket = &world.buckets[*bucket];
                for (key, _) in world.settled.iter().filter(|(_, (height, _))| *height <= status.height) {
                    let is_new_loss = || bucket.lost_at.get(key).is_some_and(|at| *at >= process.started);
                    assert!(bucket.objects.contains_key(key) || is_new_loss(), "{status:?} without {key:?}");
                }
            }
        }
    }

    fn inject_a_fault(&mut self) {
        let mut guard = self.world.lock();
        let World { rng, machines, buckets, settled, records } = &mut *guard;
        let (me, archive) = (rng.random_range(0..machines.len()), rng.random_range(0..buckets.len()));
        let (machine, bucket) = (&mut machines[me], &mut buckets[archive]);
        let (mark, coming) = (Key::Mark(rng.random_range(0..4)), Key::Block(records.len() as u64 + 2));
        let object = bucket.objects.keys().copied().choose(rng).filter(|_| rng.random_bool(0.7)).unwrap_or(mark);
        let file = machine.files.keys().copied().choose(rng).unwrap_or(Key::Floor);
        let healths = [Health::Down, Health::Slow, Health::Flaky, Health::Full, Health::Forgetful];
        let kind = rng.random_range(0..32);
        match kind {
            0..3 => bucket.health = *healths.choose(rng).unwrap(),
            3..10 => bucket.health = Health::Sound,
            10 => bucket.lose(|key| key == object),
            11 => bucket.lose(|key| settled.contains_key(&key) && rng.random_bool(0.3)),
            12 => self.backups[archive] = bucket.objects.clone(),
            13 => {
                bucket.lose(|key| !self.backups[archive].contains_key(&key));
                bucket.objects = self.backups[archive].clone();
            }
            14 | 15 => _ = bucket.unreadable.insert(object),
            16 => _ = bucket.unwritable.insert(*[object, coming].choose(rng).unwrap()),
            17 => bucket.unwritable.clear(),
            18 => machine.is_full = true,
            19..23 => machine.is_full = false,
            23 => _ = machine.undeletable.insert(file),
            24 => _ = machine.files.remove(&file),
            25 => _ = machine.files.remove(&Key::Floor),
            26 => (machine.files, machine.height) = Default::default(),
            _ => {}
        }
        drop(guard);
        match kind {
            25..30 => self.restart(me),
            30.. => self.kill(me),
            _ => {}
        }
    }

    /// Bad sectors stay, and so does what is lost.
    fn end_faults(&mut self) {
        for bucket in &mut self.world().buckets {
            (bucket.health, bucket.unwritable) = Default::default();
        }
        for me in 0..self.jobs.len() {
            let is_dead = {
                let machine = &mut self.world().machines[me];
                (machine.is_full, machine.undeletable) = Default::default();
                machine.process.strong_count() == 0
            };
            if is_dead {
                self.restart(me);
            }
        }
    }

    fn assert_disks_are_bounded(&self) {
        for machine in &self.world().machines {
            assert!(machine.files.len() as u64 <= KEPT_FILES + 20, "{:?}", machine.files.keys());
        }
    }

    /// The second invariant.
    fn assert_jobs_go_on(&self) {
        let (top, archives) = (self.world().records.len() as u64, self.backups.len());
        for status in (0..archives).flat_map(|archive| self.reports(archive)) {
            assert!(status.fault.is_none() && status.copied_height + 5 >= top, "{status:?} at {top}");
            assert!(status.lacking_files > 0 || status.height + 5 >= top, "{status:?} at {top}");
        }
        self.assert_disks_are_bounded();
    }

    /// Each archive has every old file that is left anywhere and that a block names, and is reported if it lacks any other.
    fn assert_all_is_mended_or_reported(&self) {
        for archive in 0..self.backups.len() {
            let (reports, world, mut lacks_any) = (self.reports(archive), self.world(), false);
            let is_left = |key| {
                world.buckets.iter().any(|bucket| bucket.readable(key).is_some())
                    || world.machines.iter().any(|machine| machine.files.contains_key(&key))
            };
            for (key, (height, bytes)) in world.settled.iter().filter(|(_, it)| it.0 + 5 < world.records.len() as u64) {
                let found = world.buckets[archive].readable(*key);
                let is_named =
                    is_left(Key::Block(*height)) && (!matches!(key, Key::Epoch(_)) || is_left(Key::Block(height - 1)));
                assert!(found == Some(bytes) || !is_named || !is_left(*key), "{archive} lacks {key:?}");
                lacks_any |= found.is_none();
            }
            assert!(reports.iter().all(|status| (status.lacking_files > 0) == lacks_any), "{reports:?}");
        }
    }
}

/// `HISTORY_SEEDS=100..5000` runs others.
fn for_each_seed(run: impl AsyncFn(u64) + Sync) {
    let seeds = std::env::var("HISTORY_SEEDS").unwrap_or("0..100".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let run = |seed| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(run(seed));
    };
    for seeds in Vec::from_iter(first.parse::<u64>().unwrap()..end.parse().unwrap()).chunks(8) {
        thread::scope(|scope| {
            for &seed in seeds {
                thread::Builder::new().name(format!("seed {seed}")).spawn_scoped(scope, move || run(seed)).unwrap();
            }
        });
    }
}

#[test]
fn under_random_faults_no_last_copy_is_deleted_and_every_job_goes_on() {
    for_each_seed(run_with_faults);
}

async fn run_with_faults(seed: u64) {
    let mut ledger = Ledger::new(seed, if seed.is_multiple_of(5) { 1 } else { 3 }, 1 + seed as usize % 2);
    for _ in 0..[5, 20, 80][seed as usize % 3] {
        let (blocks, ms) = {
            let rng = &mut ledger.world().rng;
            (if rng.random_bool(0.01) { 320 } else { rng.random_range(0..12) }, rng.random_range(0..300))
        };
        sleep(Duration::from_millis(ms)).await;
        ledger.run(blocks, 2).await;
        ledger.inject_a_fault();
    }
    ledger.end_faults();
    ledger.run(100, 2).await;
    ledger.assert_jobs_go_on();
    // A restart brings the weekly pass forward.
    ledger.restart_all();
    ledger.run(60, 2).await;
    ledger.assert_jobs_go_on();
    ledger.assert_all_is_mended_or_reported();
}

#[tokio::test(start_paused = true)]
async fn more_losses_than_can_be_listed_stay_reported_across_restarts_until_all_are_mended() {
    let mut ledger = Ledger::new(1, 3, 2);
    ledger.run(150, 100).await;
    ledger.run(60, 0).await;
    let backup = ledger.world().buckets[0].objects.clone();
    ledger.world().buckets.iter_mut().for_each(|bucket| bucket.lose(|key| matches!(key, Key::Piece(_))));
    let lost = ledger.world().buckets[1].lost_at.len() as u64;
    assert!(lost > 6_000);
    ledger.restart_all();
    ledger.run(100, 0).await;
    for blocks in [0, 1, 10, 40] {
        ledger.restart_all();
        ledger.run(blocks, 0).await;
        let reports = ledger.reports(1);
        assert!(reports.iter().all(|status| status.lacking_files.abs_diff(lost) <= 100), "{lost}: {reports:?}");
    }
    ledger.world().buckets[0].objects.extend(backup.into_iter().filter(|(key, _)| matches!(key, Key::Piece(_))));
    // Each run ends with a look at what the replicas call whole.
    for _ in 0..30 {
        ledger.run(5, 0).await;
    }
    ledger.assert_jobs_go_on();
    ledger.assert_all_is_mended_or_reported();
}

#[tokio::test(start_paused = true)]
async fn one_file_that_cannot_be_deleted_or_that_an_archive_refuses_holds_up_no_other() {
    let (mut ledger, stuck, refused) = (Ledger::new(1, 3, 2), Key::Block(1), Key::Block(20));
    ledger.world().machines.iter_mut().for_each(|machine| machine.undeletable = [stuck, Key::Block(2)].into());
    ledger.world().buckets[1].unwritable.insert(refused);
    ledger.run(100, 0).await;
    ledger.world().machines.iter_mut().for_each(|machine| machine.undeletable = [stuck].into());
    ledger.run(100, 0).await;
    ledger.assert_disks_are_bounded();
    assert!(ledger.world().machines.iter().all(|machine| machine.files.contains_key(&refused)));
    assert!(ledger.world().buckets[1].objects.contains_key(&Key::Block(195)));
    assert!(ledger.reports(1).iter().all(|status| status.fault.is_some() && status.copied_height == 19));
    assert_eq!(ledger.running()[0].history.status().unwrap().kept_bytes, (KEPT_FILES + 2) << 16);
}

#[tokio::test(start_paused = true)]
async fn an_emptied_archive_is_used_again_while_a_replica_is_dead_and_gets_that_ones_files_later() {
    let mut ledger = Ledger::new(1, 3, 1);
    ledger.run(10, 2).await;
    ledger.kill(2);
    ledger.run(400, 2).await;
    ledger.world().buckets[0].lose(|_| true);
    ledger.run(30, 2).await;
    ledger.assert_jobs_go_on();
    assert!(ledger.reports(0).iter().all(|status| status.lacking_files > 300));
    ledger.restart(2);
    ledger.run(30, 2).await;
    ledger.assert_all_is_mended_or_reported();
    assert!(ledger.world().buckets[0].objects.contains_key(&Key::Block(1)));
}

/// The scrub is too slow to help, as it is with years of history.
#[tokio::test(start_paused = true)]
async fn lost_pieces_are_reported_as_soon_as_the_lost_blocks_that_name_them_are_back() {
    let mut ledger = Ledger::new(1, 1, 1);
    ledger.run(60, 2).await;
    ledger.scrub_bytes_per_s = 1;
    let backup = ledger.world().buckets[0].objects.clone();
    ledger.world().buckets[0].lose(|_| true);
    ledger.restart_all();
    ledger.run(10, 0).await;
    ledger.world().buckets[0].objects.extend(backup.into_iter().filter(|(key, _)| matches!(key, Key::Block(_))));
    for _ in 0..20 {
        ledger.run(1, 0).await;
        assert!(ledger.reports(0)[0].lacking_files > 0);
    }
    let (report, world) = (ledger.reports(0).remove(0), ledger.world());
    let lost = world.settled.keys().filter(|key| !world.buckets[0].objects.contains_key(key));
    assert_eq!(report.lacking_files, lost.filter(|key| !world.machines[0].files.contains_key(key)).count() as u64);
}

/// The leader sends pieces before their blocks, and the disk has no room left for those.
#[tokio::test(start_paused = true)]
async fn a_disk_that_is_full_of_pieces_beyond_its_last_block_is_freed_once_they_are_archived() {
    let mut ledger = Ledger::new(1, 3, 2);
    ledger.run(30, 2).await;
    ledger.world().machines[0].is_full = true;
    ledger.run(60, 2).await;
    let sent = ledger.world().settled.clone().into_iter().filter(|(key, it)| matches!(key, Key::Piece(_)) && it.0 > 30);
    ledger.world().machines[0].files.extend(sent.map(|(key, (_, bytes))| (key, bytes)));
    ledger.run(20, 0).await;
    ledger.assert_disks_are_bounded();
}

#[tokio::test(start_paused = true)]
async fn one_file_that_the_only_archive_refuses_holds_up_no_other() {
    let mut ledger = Ledger::new(1, 3, 1);
    ledger.world().buckets[0].unwritable.insert(Key::Block(20));
    ledger.run(200, 0).await;
    ledger.assert_disks_are_bounded();
}

#[tokio::test(start_paused = true)]
async fn files_that_the_only_archive_refuses_outlive_every_copy_and_every_disk() {
    let (mut ledger, refused) = (Ledger::new(1, 3, 1), [20, 21, 70].map(Key::Block));
    ledger.run(10, 2).await;
    ledger.world().buckets[0].unwritable.extend(refused);
    ledger.run(140, 2).await;
    ledger.restart_all();
    assert!(ledger.running().iter().all(|process| process.history.floor().height > 100));
    for (me, is_new_disk) in [0, 1, 2, 0, 1, 2].into_iter().zip([false, false, false, true, true, true]) {
        ledger.world().machines[me].files.retain(|key, _| !is_new_disk && !refused.contains(key));
        if is_new_disk {
            ledger.restart(me);
        }
        for _ in 0..20 {
            ledger.run(1, 2).await;
            let (floor, world) = (ledger.running()[me].history.floor(), ledger.world());
            let is_skipped = |key: &Key| floor.has(*key) && !world.machines[me].files.contains_key(key);
            assert!(!is_new_disk || !refused.iter().any(is_skipped));
        }
        assert!(refused.iter().all(|key| ledger.world().machines[me].files.contains_key(key)));
        ledger.assert_disks_are_bounded();
    }
    ledger.end_faults();
    ledger.run(30, 2).await;
    ledger.assert_jobs_go_on();
    ledger.assert_all_is_mended_or_reported();
    assert!(ledger.reports(0).iter().all(|status| status.lacking_files == 0));
    assert!(ledger.running().iter().all(|it| it.history.marked_floor().height == it.history.floor().height));
}

/// The scrub is too slow to find the loss, as it is with years of history.
#[tokio::test(start_paused = true)]
async fn new_disks_fetch_what_the_others_keep_though_the_archive_is_said_to_have_it() {
    let mut ledger = Ledger::new(1, 3, 1);
    ledger.scrub_bytes_per_s = 1;
    ledger.restart_all();
    ledger.run(20, 0).await;
    ledger.world().buckets[0].lose(|key| (Key::Block(5)..Key::Block(15)).contains(&key));
    for me in 0..3 {
        ledger.world().machines[me].files.clear();
        ledger.restart(me);
        ledger.run(1, 0).await;
        assert!((1..20).all(|height| ledger.world().machines[me].files.contains_key(&Key::Block(height))));
    }
}

#[tokio::test(start_paused = true)]
async fn an_archive_whose_marks_are_all_unreadable_gets_new_ones() {
    let mut ledger = Ledger::new(1, 3, 1);
    ledger.run(50, 2).await;
    ledger.world().buckets[0].unreadable.extend((0..4).map(Key::Mark));
    ledger.restart_all();
    ledger.run(30, 2).await;
    ledger.assert_jobs_go_on();
}

#[tokio::test(start_paused = true)]
async fn a_slow_archive_costs_readers_one_head_start() {
    let mut ledger = Ledger::new(1, 1, 2);
    ledger.run(100, 2).await;
    let pieces = Vec::from_iter(ledger.world().settled.keys().copied().filter(|key| matches!(key, Key::Piece(_))));
    for slow in [0, 1, 0] {
        ledger.end_faults();
        ledger.world().buckets[slow].health = Health::Slow;
        let began = Instant::now();
        for key in &pieces[..10] {
            archived(&*ledger.running()[0], *key).await.unwrap();
        }
        assert!(began.elapsed() <= Duration::from_millis(120));
    }
}
