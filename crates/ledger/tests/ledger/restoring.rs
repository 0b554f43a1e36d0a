//! Replicas that come back on snapshots of their volumes, and the operator's command that ends a wait.

use std::fs;

use tokio::time::sleep;

use crate::{
    common::*,
    faults::{SEVERAL_ELECTIONS, copy, mended},
};

impl Cluster {
    /// A folder that is put aside keeps its files' identities, as a volume's snapshot does. The replica goes on with a copy.
    async fn take_snapshot(&mut self, n: usize) {
        self.stop(n).await;
        let snapshot = self.data(n).with_extension("snapshot");
        fs::rename(self.data(n), &snapshot).unwrap();
        copy(&snapshot, &self.data(n));
        self.start(n).await;
        mended(self, n).await;
    }

    fn restore_snapshot(&self, n: usize) {
        fs::remove_dir_all(self.data(n)).unwrap();
        fs::rename(self.data(n).with_extension("snapshot"), self.data(n)).unwrap();
    }

    fn waits(&self, n: usize) -> bool {
        self.status(n).waiting_for.is_some_and(|why| why.contains("have not answered"))
    }

    /// Stops a minority, and waits until it is voted out. Gives it and the rest.
    async fn leave_a_bare_majority(&mut self) -> (Vec<usize>, Vec<usize>) {
        let mut left = self.by_rank().await;
        let silent = left.split_off(left.len() / 2 + 1);
        for &n in &silent {
            self.stop(n).await;
        }
        until(|| left.iter().all(|&n| self.status(n).voted_out.len() == silent.len())).await;
        (silent, left)
    }

    async fn start_each(&mut self, places: &[usize]) {
        for &n in places {
            self.start(n).await;
        }
    }

    async fn stop_each(&mut self, places: &[usize]) {
        for &n in places {
            self.stop(n).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshots_of_a_bare_majority_undo_no_block_while_the_rest_are_silent() {
    tokio::join!(restore_a_bare_majority(3), restore_a_bare_majority(5));
}

async fn restore_a_bare_majority(replicas: u32) {
    let mut cluster = Cluster::running(replicas).await;
    let (silent, left) = cluster.leave_a_bare_majority().await;
    // Time to note that on their disks, as release 0.5.0 did.
    sleep(SEVERAL_ELECTIONS / 5).await;
    for &n in &left {
        cluster.take_snapshot(n).await;
    }
    cluster.start_each(&silent).await;
    cluster.settle().await;
    cluster.check().await;
    for &n in &silent {
        mended(&cluster, n).await;
    }
    cluster.stop_each(&[&silent[..], &left].concat()).await;
    left.iter().for_each(|&n| cluster.restore_snapshot(n));
    cluster.start_each(&left).await;
    sleep(2 * SEVERAL_ELECTIONS).await;
    if left.iter().any(|&n| cluster.status(n).ready) {
        cluster.check().await;
    }
    assert!(left.iter().all(|&n| cluster.waits(n)));
    cluster.start_each(&silent).await;
    cluster.settle().await;
    cluster.check().await;
}
