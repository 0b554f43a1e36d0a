//! An operator replaces disks and archives as soon as the manual allows. That destroys no file's last copy.

use rand::RngExt;

use super::{
    KEPT_FILES, Ledger, for_each_seed,
    world::{Bucket, Health},
};
use crate::{files::Key, history::Stores};

impl Ledger {
    fn draw(&self, end: usize) -> usize {
        self.world().rng.random_range(0..end)
    }

    fn height(&self) -> u64 {
        self.world().records.len() as u64
    }

    /// Copying and reading all history must take less time than making it did.
    async fn until(&mut self, what: &str, holds: impl Fn(&Ledger) -> bool) {
        for _ in 0..self.height() {
            if holds(self) {
                return;
            }
            self.run(1, 2).await;
        }
        panic!("the operator waits in vain until {what}");
    }

    fn start_on_a_new_disk(&mut self, me: usize) {
        self.world().machines[me] = Default::default();
        self.restart(me);
    }

    /// Another replica may be away just when the new one asks.
    async fn replace_a_disk(&mut self) {
        let (me, away, height) = (self.draw(self.jobs.len()), self.draw(self.jobs.len()), self.height());
        self.start_on_a_new_disk(me);
        if away != me && self.draw(2) == 0 {
            self.kill(away);
            self.run(3, 2).await;
            self.restart(away);
        }
        self.until("all are ready", |ledger| ledger.running().iter().all(|it| it.progress().whole >= height)).await;
    }

    async fn replace_the_archive(&mut self) {
        let (old, asked) = (self.archives[0], self.draw(self.jobs.len()));
        self.world().buckets.push(Bucket { health: Health::Far, ..Bucket::default() });
        self.archives.push(old + 1);
        self.scrub_bytes_per_s = 1 << 28;
        self.restart_all();
        let is_ok = |ledger: &Ledger| {
            let status = ledger.running()[asked].history.status().unwrap();
            status.archives[1].is_whole(status.pruned_height, ledger.height())
        };
        self.until("the new archive is whole", is_ok).await;
        self.archives.remove(0);
        self.restart_all();
        self.world().buckets[old].lose(|_| true);
    }

    /// It loses what a majority keeps and is not about to prune. The scrub is too slow to notice, as with years of history.
    async fn damage_the_archive(&mut self) {
        self.world().buckets[self.archives[0]].health = Health::Sound;
        self.scrub_bytes_per_s = 1;
        self.restart_all();
        self.run(10, 2).await;
        let mut floors = Vec::from_iter(self.running().iter().map(|process| process.history.floor().height));
        floors.sort();
        let (world, spared) = (&mut *self.world(), floors[floors.len() / 2] + 3);
        world.buckets[self.archives[0]].lose(|key| world.settled.get(&key).is_some_and(|(height, _)| *height > spared));
    }

    fn assert_nothing_is_lost(&self) {
        let world = self.world();
        let disks = world.machines.iter().map(|machine| &machine.files);
        let places = Vec::from_iter(disks.chain(world.buckets.iter().map(|bucket| &bucket.objects)));
        for key in world.settled.keys() {
            assert!(places.iter().any(|files| files.contains_key(key)), "{key:?} is lost");
        }
    }
}

#[test]
fn replacing_disks_and_archives_by_the_manual_loses_nothing() {
    for_each_seed(async |seed| {
        let replicas = if seed.is_multiple_of(4) { 5 } else { 3 };
        let mut ledger = Ledger::new(seed, replicas, 1);
        ledger.kept_files = (0..replicas).map(|_| [KEPT_FILES, 1 << 20][ledger.draw(2)]).collect();
        ledger.restart_all();
        ledger.run(100, 2).await;
        for _ in 0..10 {
            match ledger.draw(6) {
                0 => ledger.replace_the_archive().await,
                1 => ledger.damage_the_archive().await,
                _ => ledger.replace_a_disk().await,
            }
            ledger.assert_nothing_is_lost();
        }
    });
}

#[tokio::test(start_paused = true)]
async fn a_file_that_one_archive_refuses_and_the_other_loses_outlives_every_disk() {
    let (mut ledger, refused) = (Ledger::new(1, 3, 2), Key::Block(20));
    ledger.world().buckets[1].unwritable.insert(refused);
    ledger.run(100, 0).await;
    ledger.world().buckets[0].unwritable.insert(refused);
    ledger.world().buckets[0].lose(|key| key == refused);
    ledger.world().buckets[0].health = Health::Down;
    for me in 0..3 {
        ledger.start_on_a_new_disk(me);
        ledger.run(20, 0).await;
    }
    ledger.assert_nothing_is_lost();
}

#[tokio::test(start_paused = true)]
async fn of_five_replicas_two_skip_at_once_and_one_beside_a_dead_one() {
    let mut ledger = Ledger::new(1, 5, 1);
    ledger.run(100, 0).await;
    // So nothing that is pruned can be fetched.
    ledger.world().buckets[0].health = Health::Down;
    let is_ready = |ledger: &Ledger| ledger.running().iter().all(|it| it.progress().whole >= 100);
    (0..2).for_each(|me| ledger.start_on_a_new_disk(me));
    ledger.until("both are ready", is_ready).await;
    ledger.kill(2);
    ledger.start_on_a_new_disk(3);
    ledger.until("it is ready", is_ready).await;
}
