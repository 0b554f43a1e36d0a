//! Replicas that a client cannot reach, or that take its request and give no answer.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tidewater_faultdisk::FaultDisk;
use tidewater_ledger::Replica;
use tidewater_ledger_client::{Client, Direction, Gate, link::MAX_REQUEST};
use tidewater_names::Names;
use tidewater_rules::PublicKey;

use crate::common::*;

/// Holds up a client's traffic with one replica for good.
struct CutFrom(PublicKey);

impl Gate for CutFrom {
    fn pass(&self, peer: Option<PublicKey>, _: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        if peer == Some(self.0) { Box::pin(std::future::pending()) } else { Box::pin(async {}) }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_is_cut_from_the_leader_posts_through_another_replica() {
    let mut cluster = Cluster::running(3).await;
    let leader = cluster.genesis.ledger[cluster.by_rank().await[0]].key;
    cluster.client = Client::new(cluster.genesis.clone()).with_gate(key(0).public(), Some(Arc::new(CutFrom(leader))));
    cluster.settle().await;
    let entries = [(); 12].map(|()| cluster.chain.entries(4, 50_000));
    let large = cluster.chain.extend(cluster.chain.tip.slot, entries);
    cluster.chain.post(&cluster.client, &large).await;
    cluster.settled().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_only_says_that_it_is_working_is_passed_over() {
    let mut cluster = Cluster::running(3).await;
    let hung = cluster.client.usual_replica();
    cluster.stop(hung).await;
    let asked = Arc::new(AtomicUsize::new(0));
    let count = asked.clone();
    cluster.stand_in(hung, move |mut link| {
        let count = count.clone();
        async move {
            for _hello_and_request in 0..2 {
                link.receive(link.patience, MAX_REQUEST).await?;
            }
            count.fetch_add(1, Relaxed);
            link.busy(std::future::pending::<()>()).await
        }
    });
    let client = cluster.client.clone().with_timeout(Duration::from_secs(60));
    assert!(within(client.block(1)).await.unwrap().is_some());
    assert!(asked.load(Relaxed) > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_beyond_a_clients_limit_is_refused_in_its_time() {
    let cluster = Cluster::running(1).await;
    let client = cluster.client.clone().with_timeout(Duration::from_millis(100)).with_max_calls(1);
    tokio::select! {
        biased;
        _ = client.wait_above(u64::MAX) => unreachable!("there is no such block"),
        second = client.block(1) => assert!(second.unwrap_err().to_string().contains("too many calls")),
    }
    assert!(client.block(1).await.unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_disk_hangs_is_replaced() {
    let mut cluster = Cluster::plan(3, 1, |_| {});
    let disks = [(); 3].map(|()| FaultDisk::new());
    for (node, disk) in cluster.nodes.iter_mut().zip(&disks) {
        node.replica = Some(Replica::start(node.config.clone(), disk.clone()).await.unwrap());
    }
    cluster.settle().await;
    let leader = cluster.by_rank().await[0];
    disks[leader].set_hung(true);
    // The disk has to come back even if the test fails, or the runtime could not end.
    let height = cluster.status(leader).height;
    let others_go_on = async {
        while (0..3).all(|n| cluster.status(n).height < height + 10) {
            pause().await;
        }
    };
    let went_on = tokio::time::timeout(Duration::from_secs(60), others_go_on).await.is_ok();
    let status = cluster.status(leader);
    disks[leader].set_hung(false);
    assert!(went_on && !status.ready, "{status:?}");
    cluster.all_ready().await;
    cluster.settle().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_and_clients_find_each_other_while_the_name_servers_are_silent() {
    let mut cluster = Cluster::plan(3, 1, |genesis| {
        genesis.ledger.iter_mut().for_each(|replica| replica.address.insert_str(0, "named-"));
    });
    let silent = Arc::new(AtomicBool::new(false));
    let outage = silent.clone();
    let names = Names::with_lookup(move |name| {
        while outage.load(Relaxed) {
            std::thread::park();
        }
        Ok(vec![name.trim_start_matches("named-").parse().map_err(io::Error::other)?])
    });
    cluster.nodes.iter_mut().for_each(|node| node.config.names = names.clone());
    cluster.client = cluster.client.with_names(names.clone());
    let mut cluster = cluster.started().await;
    cluster.settle().await;
    silent.store(true, Relaxed);
    for n in 0..3 {
        cluster.stop(n).await;
        cluster.start(n).await;
        cluster.all_ready().await;
        cluster.settle().await;
    }
    cluster.check().await;
}
