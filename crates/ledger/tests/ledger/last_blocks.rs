//! Replicas that are all restored from backups together, and the later blocks that others show them.

use std::{fs, sync::Arc, time::Duration};

use tidewater_ledger::{NEEDS_NEWER_FOLDER, Replica, Settings, WAITS_AFTER_RESTORE};
use tidewater_ledger_client::{ClockReport, LastBlock, Question, system_clock};
use tidewater_rules::SignedBlock;
use tokio::time::sleep;

use crate::{
    common::*,
    faults::{SEVERAL_ELECTIONS, copy},
    history::folder,
};

const ALL: [usize; 3] = [0, 1, 2];

impl Cluster {
    /// Backs all three up, settles more, and stops them. Gives the last block, which the backups lack.
    async fn outrun_backups(&mut self) -> Arc<SignedBlock> {
        self.stop_each(&ALL).await;
        ALL.iter().for_each(|&n| copy(&self.data(n), &self.data(n).with_extension("backup")));
        self.start_each(&ALL).await;
        self.settle().await;
        self.check().await;
        let last = self.client.latest().await.unwrap().unwrap().block;
        let is_archived = |n| self.status(n).history.is_none_or(|it| it.archives[0].copied_height >= last.value.height);
        until(|| ALL.into_iter().all(is_archived)).await;
        self.stop_each(&ALL).await;
        ALL.iter().for_each(|&n| copy(&self.data(n), &self.data(n).with_extension("newest")));
        last
    }

    fn restore(&self, n: usize, name: &str) {
        fs::remove_dir_all(self.data(n)).unwrap();
        copy(&self.data(n).with_extension(name), &self.data(n));
    }

    fn set_patience(&mut self, patience: Duration) {
        self.nodes.iter_mut().for_each(|node| node.config.settings.start_patience = patience);
    }

    async fn question(&self, n: usize) -> Option<Question> {
        let report = || Some(ClockReport::sign(&self.genesis.chain(), &key(0), system_clock()()));
        self.client.times_and_question(n, report).await.ok()?.1
    }

    /// Has these gateways answer whatever replica `n` asks now.
    async fn answer(&self, n: usize, gateways: std::ops::Range<u32>, block: Option<&Arc<SignedBlock>>) {
        let Some(question) = self.question(n).await else { return };
        for id in gateways {
            let answer = LastBlock::sign(
                &self.genesis.chain(),
                &key(id),
                question,
                block.cloned(),
                block.map_or(0, |it| it.value.height),
            );
            self.client.answer_question(n, answer).await.ok();
        }
    }

    /// The same for gateways that say that they had followed the ledger to its end.
    async fn answer_as_level(&self, n: usize, gateways: std::ops::Range<u32>, block: &Arc<SignedBlock>) {
        let Some(question) = self.question(n).await else { return };
        let followed = ALL.map(|n| self.status(n).height).into_iter().max().unwrap();
        for id in gateways {
            let answer = LastBlock::sign(&self.genesis.chain(), &key(id), question, Some(block.clone()), followed);
            self.client.answer_question(n, answer).await.ok();
        }
    }

    /// None may get as far as a term.
    async fn until_all_refuse(&self, places: &[usize], why: &str) {
        let refuses = |&n: &usize| {
            let status = self.status(n);
            assert_eq!(status.term, 0, "replica {n} has gone on");
            status.waiting_for.is_some_and(|said| said.starts_with(why) && said.ends_with(NEEDS_NEWER_FOLDER))
        };
        until(|| places.iter().filter(|n| refuses(n)).count() == places.len()).await;
    }

    async fn go_on_from_the_newest_folder(&mut self) {
        self.stop(0).await;
        self.restore(0, "newest");
        self.start(0).await;
        self.answer_until_all_run().await;
        self.settle().await;
        self.check().await;
    }

    /// Has every gateway answer, with no block, as replicas on copies need.
    pub async fn answer_until_all_run(&self) {
        within(async {
            while let Some(n) = (0..self.nodes.len()).find(|&n| self.status(n).term == 0) {
                for n in n..self.nodes.len() {
                    self.answer(n, 0..GATEWAYS, None).await;
                }
                pause().await;
            }
        })
        .await;
    }

    /// None may get as far as a term.
    async fn until_all_wait_for(&self, names: &str) {
        let waits = |&n: &usize| {
            let status = self.status(n);
            assert_eq!(status.term, 0, "replica {n} has gone on");
            status.waiting_for.is_some_and(|why| why.starts_with(WAITS_AFTER_RESTORE) && why.ends_with(names))
        };
        until(|| ALL.iter().filter(|n| waits(n)).count() == ALL.len()).await;
    }

    /// Takes all three back to snapshots of their volumes, which lack a settled block, and starts them.
    async fn roll_volumes_back(&mut self) {
        for n in ALL {
            self.take_snapshot(n).await;
        }
        self.settle().await;
        self.check().await;
        let later = ALL.map(|n| self.status(n).height).into_iter().max().unwrap();
        until(|| ALL.iter().all(|&n| self.status(n).height > later + 20)).await;
        self.stop_each(&ALL).await;
        for n in ALL {
            copy(&self.data(n), &self.data(n).with_extension("newest"));
            self.restore_snapshot(n);
        }
        self.start_each(&ALL).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_on_backups_wait_for_the_last_gateway_however_long_it_is_silent() {
    let mut cluster = Cluster::running(3).await;
    let last = cluster.outrun_backups().await;
    ALL.iter().for_each(|&n| cluster.restore(n, "backup"));
    // The silent have no time at all in these tests.
    cluster.start_each(&ALL).await;
    cluster.until_all_wait_for("gateway-7").await;
    let older = cluster.client.block(1).await.unwrap().unwrap();
    for n in ALL {
        cluster.answer_as_level(n, 1..GATEWAYS, &older).await;
    }
    sleep(SEVERAL_ELECTIONS).await;
    cluster.until_all_wait_for(": gateway-0").await;
    cluster.answer(0, 0..1, Some(&last)).await;
    cluster.until_all_refuse(&ALL, "gateways have seen").await;
    cluster.go_on_from_the_newest_folder().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_have_moved_or_were_emptied_go_on_without_a_gateway_only_by_their_operators_word() {
    let mut cluster = Cluster::running(3).await;
    cluster.outrun_backups().await;
    // A minority needs nobody.
    cluster.restore(0, "newest");
    let mut cluster = cluster.started().await;
    cluster.settle().await;
    cluster.stop_each(&ALL).await;
    copy(&cluster.data(1), &cluster.data(1).with_extension("moved"));
    cluster.restore(1, "moved");
    fs::remove_dir_all(cluster.data(2)).unwrap();
    cluster.start_each(&ALL).await;
    cluster.until_all_wait_for("gateway-7").await;
    let wait = cluster.waive(2, None).await.unwrap();
    assert!(wait.silent.is_empty() && wait.restored.ends_with(&["ledger-1".into(), "ledger-2".into()]), "{wait:?}");
    for n in [2, 1] {
        cluster.end_wait(n).await;
    }
    cluster.settle().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_notes_beside_their_keys_stop_replicas_on_snapshots_of_their_volumes_and_no_other_start() {
    let mut cluster = Cluster::plan(3, 1, |_| {});
    for Node { config, .. } in &mut cluster.nodes {
        config.settings.height_note = Some(config.dir.with_extension("height"));
    }
    let mut cluster = cluster.started().await;
    cluster.settle().await;
    cluster.stop_each(&ALL).await;
    let mut cluster = cluster.started().await;
    cluster.roll_volumes_back().await;
    cluster.until_all_refuse(&ALL, "the note beside").await;
    cluster.go_on_from_the_newest_folder().await;
}

/// A known issue. With the notes gone back too, this is just what a power cut looks like.
#[tokio::test(flavor = "multi_thread")]
#[should_panic = "has gone on"]
async fn replicas_on_snapshots_of_their_whole_machines_wait_for_silent_gateways() {
    let mut cluster = Cluster::running(3).await;
    cluster.roll_volumes_back().await;
    cluster.until_all_wait_for("gateway-7").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_one_replica_was_shown_once_stops_all_through_restarts_and_other_backups() {
    let mut cluster = Cluster::running(3).await;
    let last = cluster.outrun_backups().await;
    ALL.iter().for_each(|&n| cluster.restore(n, "backup"));
    cluster.start(0).await;
    within(async { while cluster.client.show(0, last.clone()).await.is_err() {} }).await;
    until(|| cluster.data(0).join("seen").exists()).await;
    cluster.stop(0).await;
    cluster.start_each(&[0, 1]).await;
    within(async { while !cluster.waive(1, None).await.unwrap_err().to_string().ends_with(NEEDS_NEWER_FOLDER) {} })
        .await;
    cluster.start(2).await;
    for n in ALL {
        cluster.until_all_refuse(&ALL, "gateways have seen").await;
        until(|| ALL.iter().all(|&n| cluster.data(n).join("seen").exists())).await;
        cluster.stop(n).await;
        cluster.restore(n, "backup");
        cluster.start(n).await;
    }
    cluster.until_all_refuse(&ALL, "gateways have seen").await;
    cluster.go_on_from_the_newest_folder().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_waits_for_the_one_gateway_that_has_kept_a_block_and_no_other_can_answer_for_it() {
    let mut cluster = Cluster::running(3).await;
    let last = cluster.outrun_backups().await;
    ALL.iter().for_each(|&n| cluster.restore(n, "backup"));
    cluster.set_patience(Duration::from_secs(3_600));
    cluster.start_each(&ALL).await;
    for _ in 0..5 {
        for n in ALL {
            cluster.answer(n, 1..GATEWAYS + 5, None).await;
            let Some(question) = cluster.question(n).await else { continue };
            let mut forged = LastBlock::sign(&cluster.genesis.chain(), &key(1), question, None, 0);
            forged.gateway = key(0).public();
            assert!(cluster.client.answer_question(n, forged).await.is_err());
            let replayed = LastBlock::sign(&cluster.genesis.chain(), &key(0), Question(question.0 ^ 1), None, 0);
            cluster.client.answer_question(n, replayed).await.ok();
        }
        sleep(SEVERAL_ELECTIONS / 5).await;
    }
    within(async {
        while !ALL.iter().all(|&n| cluster.status(n).waiting_for.unwrap().starts_with("gateways have seen")) {
            for n in ALL {
                cluster.answer(n, 0..1, Some(&last)).await;
                cluster.answer(n, 1..GATEWAYS, None).await;
            }
        }
    })
    .await;
    cluster.until_all_refuse(&ALL, "gateways have seen").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_made_up_block_stops_no_start_and_nor_do_a_few_silent_gateways() {
    let mut cluster = Cluster::running(3).await;
    let last = cluster.outrun_backups().await;
    let mut made_up = SignedBlock::clone(&last);
    made_up.value.height += 1_000;
    let made_up = Arc::new(made_up);
    cluster.set_patience(Duration::from_secs(3_600));
    cluster.start_each(&ALL).await;
    within(async {
        while !ALL.iter().all(|&n| cluster.status(n).ready) {
            for n in ALL {
                assert!(cluster.client.show(n, made_up.clone()).await.is_err());
                cluster.answer(n, 0..1, Some(&made_up)).await;
                cluster.answer_as_level(n, 2..GATEWAYS, &last).await;
            }
        }
    })
    .await;

    // Beside a running leader, a start waits for no gateway.
    for n in ALL {
        cluster.stop(n).await;
        cluster.start(n).await;
        cluster.all_ready().await;
    }
    cluster.settle().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archives_mark_stops_restored_replicas_and_a_second_founding() {
    let (dir, mut cluster) = (tempfile::tempdir().unwrap(), Cluster::plan(3, 1, |_| {}));
    cluster.set_archives(&[folder(dir.path())], u64::MAX);
    let mut cluster = cluster.started().await;
    cluster.outrun_backups().await;
    cluster.set_patience(SEVERAL_ELECTIONS);
    // The others have to tell this one.
    cluster.nodes[2].config.settings.archives.clear();
    ALL.iter().for_each(|&n| cluster.restore(n, "backup"));
    cluster.start_each(&ALL).await;
    cluster.until_all_refuse(&ALL, "an archive has").await;

    cluster.stop_each(&ALL).await;
    for Node { config, disk, .. } in &cluster.nodes {
        fs::remove_dir_all(&config.dir).unwrap();
        Replica::init(&config.genesis, config.key.public(), &config.dir, disk.clone()).unwrap();
    }
    cluster.start_each(&ALL).await;
    cluster.until_all_refuse(&ALL, "an archive has").await;
    cluster.go_on_from_the_newest_folder().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_ends_in_another_block_of_the_shown_height_is_refused() {
    // Each of two foundings makes its first block at once, and no second.
    let mut cluster = Cluster::plan(1, 101, |genesis| genesis.block_ms = 200_000);
    copy(&cluster.data(0), &cluster.data(0).with_extension("founded"));
    let mut blocks = Vec::new();
    for name in ["served", "other"] {
        cluster.restore(0, "founded");
        cluster.start(0).await;
        until(|| cluster.status(0).height == 1).await;
        blocks.push(unless_starved(Duration::from_secs(10), async || cluster.client.block(1).await).await.unwrap());
        cluster.stop(0).await;
        copy(&cluster.data(0), &cluster.data(0).with_extension(name));
    }
    cluster.set_patience(Duration::from_secs(3_600));
    for (name, is_refused) in [("other", true), ("served", false)] {
        cluster.restore(0, name);
        cluster.start(0).await;
        let has_refused = || cluster.status(0).waiting_for.is_some_and(|why| why.contains("another block 1"));
        within(async {
            while !has_refused() && cluster.status(0).term == 0 {
                cluster.answer(0, 0..GATEWAYS, Some(&blocks[0])).await;
            }
        })
        .await;
        assert_eq!(has_refused(), is_refused);
        cluster.stop(0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn with_its_own_patience_a_ledger_is_founded_and_starts_again_though_no_gateway_answers() {
    let mut cluster = Cluster::plan(3, 1, |_| {});
    cluster.set_patience(Settings::default().start_patience);
    let mut cluster = cluster.started().await;
    cluster.settle().await;
    cluster.stop_each(&ALL).await;
    let mut cluster = cluster.started().await;
    cluster.settle().await;
    cluster.check().await;
}
