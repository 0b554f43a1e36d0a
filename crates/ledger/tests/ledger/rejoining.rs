//! Starts at which a replica is silent, or a journal cannot be read.

use std::fs;

use tokio::time::sleep;

use crate::{
    common::*,
    faults::{SEVERAL_ELECTIONS, copy, mended},
    network::{Harm, Network},
};

#[tokio::test(flavor = "multi_thread")]
async fn four_of_five_can_restart_and_lose_their_disks_in_turn_while_one_is_dead() {
    let mut cluster = Cluster::running(5).await;
    let ranks = cluster.by_rank().await;
    cluster.stop(ranks[0]).await;
    for &n in &ranks[1..] {
        cluster.stop(n).await;
        if n % 2 == 0 {
            fs::remove_dir_all(cluster.data(n)).unwrap();
        }
        cluster.start(n).await;
        mended(&cluster, n).await;
        cluster.settle().await;
        cluster.check().await;
    }
    cluster.start(ranks[0]).await;
    mended(&cluster, ranks[0]).await;
    cluster.check().await;
}

/// They share the wait for the silence.
#[tokio::test(flavor = "multi_thread")]
async fn a_bare_majority_votes_the_silent_out_and_can_restart_until_they_are_back() {
    tokio::join!(vote_out_and_in(3), vote_out_and_in(5));
}

async fn vote_out_and_in(replicas: u32) {
    let mut cluster = Cluster::running(replicas).await;
    let ranks = cluster.by_rank().await;
    let (silent, left) = ranks.split_at(ranks.len() / 2);
    silent.iter().for_each(|&n| cluster.cut(n, true));
    until(|| left.iter().all(|&n| cluster.status(n).voted_out.len() == silent.len())).await;
    let backups = cluster.dir.path().to_owned();
    let backup = |n: usize| backups.join(format!("backup-{n}"));
    for &n in left {
        cluster.settle().await;
        cluster.stop(n).await;
        fs::rename(cluster.data(n), backup(n)).unwrap();
        cluster.start(n).await;
        mended(&cluster, n).await;
        cluster.check().await;
    }

    // Once they are back, they and one more settle a block. That one then returns to the time when they had no vote.
    silent.iter().for_each(|&n| cluster.cut(n, false));
    cluster.all_ready().await;
    until(|| ranks.iter().all(|&n| cluster.status(n).voted_out.is_empty())).await;
    cluster.settle().await;
    let (restored, ignorant) = (left[0], &left[1..]);
    ignorant.iter().for_each(|&n| cluster.cut(n, true));
    cluster.settle().await;
    cluster.check().await;
    for &n in silent.iter().chain([&restored]) {
        cluster.stop(n).await;
    }
    fs::remove_dir_all(cluster.data(restored)).unwrap();
    copy(&backup(restored), &cluster.data(restored));
    ignorant.iter().for_each(|&n| cluster.cut(n, false));
    cluster.start(restored).await;
    // Nor is it enough that all their disks are of that time.
    for all_are_old in [false, true] {
        for &n in ignorant.iter().filter(|_| all_are_old) {
            cluster.stop(n).await;
            fs::remove_dir_all(cluster.data(n)).and_then(|()| fs::rename(backup(n), cluster.data(n))).unwrap();
            cluster.start(n).await;
        }
        sleep(SEVERAL_ELECTIONS).await;
        assert!(cluster.status(restored).waiting_for.unwrap().contains("have not answered"));
    }
    for &n in silent {
        cluster.start(n).await;
    }
    cluster.settle().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bare_majority_restarts_together_only_by_its_operators_word_and_no_snapshot_keeps_that() {
    tokio::join!(restart_together(3), restart_together(5));
}

async fn restart_together(replicas: u32) {
    let mut cluster = Cluster::running(replicas).await;
    let ranks = cluster.by_rank().await;
    let (silent, left) = ranks.split_at(ranks.len() / 2);
    silent.iter().for_each(|&n| cluster.cut(n, true));
    until(|| left.iter().all(|&n| cluster.status(n).voted_out.len() == silent.len())).await;
    // A folder that is put aside keeps its files' identities, as a volume's snapshot does. All but one go on with a copy.
    let (restored, ignorant) = (&left[1..], left[0]);
    for is_first in [true, false] {
        cluster.settle().await;
        cluster.check().await;
        for &n in left {
            cluster.stop(n).await;
        }
        for &n in left {
            cluster.start(n).await;
        }
        until(|| left.iter().all(|&n| cluster.waits(n))).await;
        for &n in left {
            cluster.end_wait(n).await;
        }
        for &n in restored.iter().filter(|_| !is_first) {
            cluster.settle().await;
            cluster.stop(n).await;
            let snapshot = cluster.data(n).with_extension("snapshot");
            fs::rename(cluster.data(n), &snapshot).unwrap();
            copy(&snapshot, &cluster.data(n));
            cluster.start(n).await;
        }
    }

    silent.iter().for_each(|&n| cluster.cut(n, false));
    cluster.all_ready().await;
    until(|| ranks.iter().all(|&n| cluster.status(n).voted_out.is_empty())).await;
    cluster.stop(ignorant).await;
    cluster.settle().await;
    cluster.check().await;
    for &n in silent.iter().chain(restored) {
        cluster.stop(n).await;
    }
    for data in restored.iter().map(|&n| cluster.data(n)) {
        fs::remove_dir_all(&data).and_then(|()| fs::rename(data.with_extension("snapshot"), &data)).unwrap();
    }
    for &n in left {
        cluster.start(n).await;
    }
    until(|| left.iter().all(|&n| cluster.waits(n))).await;
    sleep(SEVERAL_ELECTIONS).await;
    assert!(left.iter().all(|&n| cluster.waits(n)));
    for &n in silent {
        cluster.start(n).await;
    }
    cluster.settle().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_disk_hangs_is_not_bound_while_another_is_away() {
    let mut cluster = Cluster::running(3).await;
    let [_, hung, away] = cluster.by_rank().await[..] else { unreachable!() };
    cluster.nodes[hung].disk.set_hung(true);
    cluster.cut(away, true);
    sleep(std::time::Duration::from_secs(33)).await;
    cluster.cut(away, false);
    cluster.settle().await;
    cluster.nodes[hung].disk.set_hung(false);
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_calls_but_takes_no_calls_holds_up_no_restart() {
    let restart = async |in_order: bool| {
        let (network, mut cluster) = Network::with_cluster(3).await;
        let [leader, restarted, closed] = cluster.by_rank().await[..] else { unreachable!() };
        network.set([leader, restarted].map(|from| (from, closed, Harm::PortClosed)));
        if in_order {
            cluster.stop_in_order(restarted).await;
        } else {
            until(|| cluster.status(leader).voted_out == [closed as u32]).await;
            cluster.stop(restarted).await;
        }
        sleep(SEVERAL_ELECTIONS).await;
        cluster.start(restarted).await;
        cluster.settle().await;
        cluster.check().await;
    };
    tokio::join!(restart(false), restart(true));
}

#[tokio::test(flavor = "multi_thread")]
async fn two_followers_that_cannot_reach_each_other_rejoin_through_their_leader() {
    let (network, mut cluster) = Network::with_cluster(3).await;
    let [_, a, b] = cluster.by_rank().await[..] else { unreachable!() };
    network.set([(a, b, Harm::Cut), (b, a, Harm::Cut)]);
    for n in [a, b] {
        cluster.stop(n).await;
        fs::remove_dir_all(cluster.data(n)).unwrap();
        cluster.start(n).await;
        mended(&cluster, n).await;
        cluster.settle().await;
    }
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_cannot_reach_the_leader_rejoins_through_another_and_can_then_stand_in() {
    let (network, mut cluster) = Network::with_cluster(3).await;
    let [leader, _, restarted] = cluster.by_rank().await[..] else { unreachable!() };
    cluster.stop(restarted).await;
    fs::remove_dir_all(cluster.data(restarted)).unwrap();
    network.set([(leader, restarted, Harm::Cut), (restarted, leader, Harm::Cut)]);
    cluster.settle().await;
    cluster.check().await;
    cluster.start(restarted).await;
    until(|| cluster.status(restarted).term > 0).await;
    cluster.stop(leader).await;
    cluster.settle().await;
    cluster.check().await;
}

impl Cluster {
    async fn stop_in_order(&mut self, n: usize) {
        within(self.nodes[n].replica.as_ref().unwrap().hand_over()).await;
        self.stop(n).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bare_majority_that_stops_in_order_can_restart_on_any_disk_as_soon_as_the_rest_are_silent() {
    for replicas in [3, 5] {
        let mut cluster = Cluster::running(replicas).await;
        let ranks = cluster.by_rank().await;
        let (left, silent) = ranks.split_at(ranks.len() / 2 + 1);
        silent.iter().for_each(|&n| cluster.cut(n, true));
        for &n in left {
            cluster.stop_in_order(n).await;
            fs::remove_dir_all(cluster.data(n)).unwrap();
            cluster.start(n).await;
            mended(&cluster, n).await;
        }
        cluster.settle().await;
        cluster.check().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_voted_out_stands_in_for_one_that_has_stopped_in_order() {
    let stand_in = async |replicas| {
        let mut cluster = Cluster::running(replicas).await;
        let ranks = cluster.by_rank().await;
        let (left, silent) = ranks.split_at(ranks.len() / 2 + 1);
        silent.iter().for_each(|&n| cluster.cut(n, true));
        until(|| left.iter().all(|&n| cluster.status(n).voted_out.len() == silent.len())).await;
        cluster.stop_in_order(left[0]).await;
        cluster.cut(silent[0], false);
        cluster.settle().await;
        cluster.check().await;
    };
    tokio::join!(stand_in(3), stand_in(5));
}

/// An operator who restarts the replicas in turn waits for each to be ready, and no longer.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_voted_out_stands_in_as_soon_as_it_is_ready() {
    let mut cluster = Cluster::running(3).await;
    for _ in 0..3 {
        let [leader, next, away] = cluster.by_rank().await[..] else { unreachable!() };
        cluster.stop(away).await;
        until(|| cluster.status(leader).voted_out == [away as u32]).await;
        cluster.start(away).await;
        until(|| cluster.status(away).ready).await;
        cluster.stop(next).await;
        cluster.settle().await;
        cluster.start(next).await;
        cluster.all_ready().await;
    }
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_orderly_stop_waits_until_a_replica_that_has_just_returned_has_its_vote() {
    let stop_after = async |delay_ms| {
        let mut cluster = Cluster::running(3).await;
        let [leader, next, away] = cluster.by_rank().await[..] else { unreachable!() };
        cluster.stop(away).await;
        until(|| cluster.status(leader).voted_out == [away as u32]).await;
        // The entry that gives it back its vote then takes a while.
        cluster.nodes[next].disk.set_slow(true);
        cluster.start(away).await;
        until(|| cluster.status(away).leader.is_some()).await;
        sleep(std::time::Duration::from_millis(delay_ms)).await;
        cluster.stop_in_order(next).await;
        cluster.settle().await;
        cluster.check().await;
    };
    futures_util::future::join_all((0..4).map(|step| stop_after(100 * step))).await;
}

/// A known issue: the price of letting the two restart while the third is dead.
#[tokio::test(flavor = "multi_thread")]
#[should_panic = "it does not stand in"]
async fn a_replica_that_was_voted_out_stands_in_for_one_that_has_crashed() {
    let mut cluster = Cluster::running(3).await;
    let [leader, crashed, silent] = cluster.by_rank().await[..] else { unreachable!() };
    cluster.cut(silent, true);
    until(|| [leader, crashed].iter().all(|&n| !cluster.status(n).voted_out.is_empty())).await;
    cluster.stop(crashed).await;
    cluster.cut(silent, false);
    let height = cluster.status(leader).height;
    sleep(2 * SEVERAL_ELECTIONS).await;
    assert!(cluster.status(leader).height > height + 5, "it does not stand in");
}

/// A block is on three of five. One of those falls silent and two forget it, so the four that answer know nothing of it.
#[tokio::test(flavor = "multi_thread")]
async fn two_old_disks_of_five_undo_no_block_while_its_third_holder_is_silent() {
    let mut cluster = Cluster::running(5).await;
    let [knowing, restored, wiped, a, b] = cluster.by_rank().await[..] else { unreachable!() };
    let backup = cluster.dir.path().join("backup");
    cluster.stop(restored).await;
    copy(&cluster.data(restored), &backup);
    cluster.start(restored).await;
    cluster.all_ready().await;
    [a, b].into_iter().for_each(|n| cluster.cut(n, true));
    cluster.settle().await;
    cluster.check().await;
    for n in [knowing, restored, wiped] {
        cluster.stop(n).await;
    }
    [restored, wiped].into_iter().for_each(|n| fs::remove_dir_all(cluster.data(n)).unwrap());
    copy(&backup, &cluster.data(restored));
    [a, b].into_iter().for_each(|n| cluster.cut(n, false));
    for n in [restored, wiped] {
        cluster.start(n).await;
    }
    sleep(SEVERAL_ELECTIONS).await;
    for n in [restored, wiped] {
        assert!(cluster.status(n).waiting_for.unwrap().contains("have not answered"));
    }
    assert_eq!([a, b].map(|n| cluster.status(n).leader), [None, None]);
    cluster.start(knowing).await;
    cluster.settle().await;
    mended(&cluster, restored).await;
    mended(&cluster, wiped).await;
    cluster.check().await;
}

/// A majority answers and has a leader, but one of its disks takes nothing.
#[tokio::test(flavor = "multi_thread")]
async fn one_of_five_waits_for_all_the_others_unless_they_commit_without_it() {
    let mut cluster = Cluster::plan(5, 1, |genesis| genesis.block_ms = 200_000).started().await;
    let [_, hung, _, dead, starting] = cluster.by_rank().await[..] else { unreachable!() };
    cluster.stop(dead).await;
    cluster.stop(starting).await;
    cluster.nodes[hung].disk.set_hung(true);
    cluster.start(starting).await;
    sleep(SEVERAL_ELECTIONS).await;
    let why = cluster.status(starting).waiting_for;
    cluster.nodes[hung].disk.set_hung(false);
    assert!(why.unwrap().contains("have not answered"));
    mended(&cluster, starting).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_five_restarts_beside_a_dead_one_and_a_full_disk() {
    let mut cluster = Cluster::running(5).await;
    let [leader, crashing, _, full, dead] = cluster.by_rank().await[..] else { unreachable!() };
    cluster.stop(dead).await;
    cluster.nodes[full].disk.set_full(true);
    until(|| cluster.status(leader).voted_out.len() == 2).await;
    cluster.stop(crashing).await;
    cluster.start(crashing).await;
    cluster.settle().await;
    cluster.nodes[full].disk.set_full(false);
    mended(&cluster, full).await;
    cluster.check().await;
}

/// The entry that the leader is asked for cannot be committed, since two disks take nothing.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_has_asked_for_an_entry_rejoins_once_all_have_answered() {
    let mut cluster = Cluster::plan(5, 1, |genesis| genesis.block_ms = 200_000).started().await;
    let [_, hung, also_hung, late, starting] = cluster.by_rank().await[..] else { unreachable!() };
    cluster.stop(late).await;
    cluster.stop(starting).await;
    [hung, also_hung].into_iter().for_each(|n| cluster.nodes[n].disk.set_hung(true));
    cluster.start(starting).await;
    let waits =
        |cluster: &Cluster| cluster.status(starting).waiting_for.is_some_and(|why| why.contains("not answered"));
    until(|| waits(&cluster)).await;
    cluster.start(late).await;
    let rejoined = tokio::time::timeout(10 * SEVERAL_ELECTIONS, until(|| !waits(&cluster))).await;
    [hung, also_hung].into_iter().for_each(|n| cluster.nodes[n].disk.set_hung(false));
    rejoined.unwrap();
    cluster.all_ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_error_in_every_journal_stops_the_ledger_only_while_it_lasts() {
    for restarts_meanwhile in [false, true] {
        let mut cluster = Cluster::running(3).await;
        for n in 0..3 {
            cluster.stop(n).await;
        }
        for n in 0..3 {
            cluster.nodes[n].disk.set_unreadable(&cluster.data(n).join("raft"), 0..512);
            cluster.start(n).await;
        }
        until(|| (0..3).all(|n| cluster.status(n).waiting_for.is_some_and(|why| why.contains("would fork")))).await;
        for n in 0..3 {
            if restarts_meanwhile {
                cluster.stop(n).await;
            }
            cluster.nodes[n].disk.set_unreadable(&cluster.data(n).join("raft.unreadable"), 0..0);
            if restarts_meanwhile {
                cluster.start(n).await;
            }
        }
        cluster.settle().await;
        cluster.check().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_that_waits_for_its_own_disk_does_not_blame_a_replica_that_has_answered() {
    let mut cluster = Cluster::running(3).await;
    let says = |cluster: &Cluster, what| cluster.status(0).waiting_for.is_some_and(|why| why.contains(what));
    cluster.stop(0).await;
    cluster.stop(1).await;
    cluster.start(0).await;
    until(|| says(&cluster, "have not answered")).await;
    cluster.nodes[0].disk.set_hung(true);
    cluster.start(1).await;
    until(|| cluster.status(1).leader.is_some()).await;
    let told = tokio::time::timeout(
        std::time::Duration::from_secs(60),
        until(|| says(&cluster, "writing its Raft journal") || says(&cluster, "disk does not answer")),
    )
    .await;
    cluster.nodes[0].disk.set_hung(false);
    told.unwrap();
    cluster.all_ready().await;
}
