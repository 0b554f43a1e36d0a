//! Replicas that come back on snapshots of their volumes, and the operator's command that ends a wait.

use std::{fs, io, time::Duration};

use tidewater_ledger::{Config, Wait, waive};
use tidewater_ledger_client::{link::MAX_REQUEST, quic::Dial, wire::Hello};
use tidewater_rules::encode;
use tokio::time::sleep;

use crate::{
    common::*,
    faults::{SEVERAL_ELECTIONS, copy, mended},
};

impl Cluster {
    /// A folder that is put aside keeps its files' identities, as a volume's snapshot does. The replica goes on with a copy.
    pub async fn take_snapshot(&mut self, n: usize) {
        self.stop(n).await;
        let snapshot = self.data(n).with_extension("snapshot");
        fs::rename(self.data(n), &snapshot).unwrap();
        copy(&snapshot, &self.data(n));
        self.start(n).await;
        mended(self, n).await;
    }

    pub fn restore_snapshot(&self, n: usize) {
        fs::remove_dir_all(self.data(n)).unwrap();
        fs::rename(self.data(n).with_extension("snapshot"), self.data(n)).unwrap();
    }

    /// Has a replica describe its wait, or end the one that it has described.
    pub async fn waive(&self, n: usize, wait: Option<&Wait>) -> io::Result<Wait> {
        let Config { genesis, key, listen, .. } = self.nodes[n].config.clone();
        waive(genesis, key, listen, wait.map(|wait| wait.id.clone())).await
    }

    /// Another that has gone on before may have vouched for it meanwhile.
    pub async fn end_wait(&self, n: usize) {
        if let Err(error) = async { self.waive(n, Some(&self.waive(n, None).await?)).await }.await {
            assert_eq!(error.to_string(), "it waits for no other replica");
        }
    }

    /// Sends replica `n` the word, as a peer that has proved the key of replica `caller`.
    async fn waive_as(&self, caller: usize, n: usize, wait: &Wait) -> io::Result<Wait> {
        /// The place of `Waive` among the messages between replicas.
        const WAIVE: u8 = 13;
        let (key, patience) = (self.nodes[caller].config.key.clone(), Duration::from_secs(60));
        let hello = Hello { is_peer: true, ..Hello::new(&self.genesis.chain(), Some(key.public())) };
        let mut link = Dial { key: Some(key), ..self.dial(n) }.link(patience).await?;
        link.send(&encode(&hello), &[]).await?;
        link.send(&postcard::to_stdvec(&(WAIVE, Some(&wait.id))).unwrap(), &[]).await?;
        let (head, _) = link.receive(patience, MAX_REQUEST).await?;
        postcard::from_bytes::<Result<Wait, String>>(&head).unwrap().map_err(io::Error::other)
    }

    pub fn waits(&self, n: usize) -> bool {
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

    pub async fn start_each(&mut self, places: &[usize]) {
        for &n in places {
            self.start(n).await;
        }
    }

    pub async fn stop_each(&mut self, places: &[usize]) {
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

#[tokio::test(flavor = "multi_thread")]
async fn an_operators_word_ends_one_wait_and_is_refused_where_it_is_plainly_wrong() {
    let mut cluster = Cluster::running(3).await;
    let refuses = |outcome: io::Result<Wait>, why| assert!(outcome.unwrap_err().to_string().contains(why));
    refuses(cluster.waive(0, None).await, "waits for no other");
    let height = cluster.status(0).height;
    cluster.stop_each(&[2, 1, 0]).await;
    cluster.start(0).await;
    refuses(cluster.waive(0, None).await, "needs a majority");

    let aside = cluster.data(1).with_extension("snapshot");
    fs::rename(cluster.data(1), aside).unwrap();
    cluster.start(1).await;
    refuses(cluster.waive(0, None).await, "needs a majority");
    refuses(cluster.waive(1, None).await, "journal is missing");
    cluster.stop(1).await;
    cluster.restore_snapshot(1);
    cluster.start(1).await;

    let earlier = cluster.waive(0, None).await.unwrap();
    assert!(earlier.silent == ["ledger-2"] && earlier.height >= height && earlier.unheard.len() == GATEWAYS as usize);
    cluster.stop(0).await;
    cluster.start(0).await;
    refuses(cluster.waive(0, Some(&earlier)).await, "another wait");

    // Another replica's key, which takes the caller as far as any can come.
    let wait = cluster.waive(0, None).await.unwrap();
    refuses(cluster.waive_as(1, 0, &wait).await, "own key");
    assert!(cluster.waits(0) && cluster.waits(1));

    // The silent one may have entries that a copy lacks.
    assert!(wait.restored.is_empty());
    cluster.stop(1).await;
    let [data, original] = [cluster.data(1), cluster.data(1).with_extension("snapshot")];
    fs::rename(&data, &original).unwrap();
    copy(&original, &data);
    cluster.start(1).await;
    assert_eq!(cluster.waive(0, None).await.unwrap().restored, ["ledger-1"]);
    refuses(cluster.waive(0, Some(&wait)).await, "another wait");
    cluster.stop(1).await;
    cluster.restore_snapshot(1);
    cluster.start(1).await;

    cluster.waive(0, Some(&wait)).await.unwrap();
    cluster.end_wait(1).await;
    cluster.settle().await;
    cluster.check().await;
}
