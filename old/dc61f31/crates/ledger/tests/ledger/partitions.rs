//! Settlement goes on whenever a majority of replicas reach each other, and the poster reaches one of them.

use std::time::Duration;

use futures_util::future::join_all;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tidewater_ledger_client::{Client, Error, link::MAX_REQUEST, wire::Response};
use tidewater_rules::encode;

use crate::{
    common::*,
    network::{Harm, Harms, Network, POSTER},
};

/// Settles a small batch, by the calls that a gateway makes.
async fn settle(cluster: &mut Cluster) {
    let batch = cluster.chain.small(cluster.chain.tip.slot.max(cluster.chain.now()));
    let posted = cluster.chain.post_however_long(&cluster.client, &batch);
    // This only fails a test that hangs.
    tokio::time::timeout(Duration::from_secs(120), posted).await.expect("it was never posted");
    cluster.settled().await;
}

/// Harms every path at random, but for those within one majority and that from the poster to one of its members.
/// The leader, who comes first, is seldom in it.
fn harms(mut ranks: Vec<usize>, rng: &mut StdRng) -> Harms {
    let spared = usize::from(rng.random_ratio(4, 5));
    ranks[spared..].shuffle(rng);
    let majority = &ranks[ranks.len().div_ceil(2) - 1..];
    let kinds = [Harm::Cut, Harm::LargeLost, Harm::PortClosed, Harm::PortClosedToNew];
    let (mut harms, share) = (Harms::new(), rng.random_range(0.3..0.9));
    for &from in ranks.iter().chain([&POSTER]) {
        for &to in ranks.iter().chain([&POSTER]).filter(|to| **to != from) {
            let ends = [from, to];
            let kept = ends.iter().all(|end| majority.contains(end))
                || [POSTER, majority[0]].iter().all(|end| ends.contains(end));
            if !kept && rng.random_bool(share) {
                harms.insert((from, to, kinds[rng.random_range(0..kinds.len())]));
            }
        }
    }
    harms
}

/// `PARTITION_SEEDS=4..40` runs other seeds.
async fn settles_under_any_harms(replicas: usize) {
    let seeds = std::env::var("PARTITION_SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let run = async |seed: u64| {
        let mut rng = StdRng::seed_from_u64(10 * seed + replicas as u64);
        let (network, mut cluster) = Network::with_cluster(replicas).await;
        for _ in 0..2 {
            let ranks = cluster.by_rank().await;
            let harms = harms(ranks.clone(), &mut rng);
            println!("seed {seed}, leader {}: {harms:?}", ranks[0]);
            network.set(harms);
            // The first may get through before any replica has noticed.
            for _ in 0..2 {
                settle(&mut cluster).await;
            }
            println!("seed {seed} has settled");
        }
        network.set([]);
        cluster.all_ready().await;
        cluster.check().await;
    };
    join_all((first.parse().unwrap()..end.parse().unwrap()).map(run)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_replicas_settle_under_any_harms() {
    settles_under_any_harms(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn four_replicas_settle_under_any_harms() {
    settles_under_any_harms(4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn five_replicas_settle_under_any_harms() {
    settles_under_any_harms(5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_can_only_call_out_gives_way() {
    let run = async |harm| {
        let (network, mut cluster) = Network::with_cluster(3).await;
        let [leader, first, second] = cluster.by_rank().await[..] else { unreachable!() };
        network.set([(first, leader, harm), (second, leader, harm), (POSTER, leader, Harm::PortClosed)]);
        settle(&mut cluster).await;
        until(|| !cluster.status(leader).ready).await;
    };
    join_all([Harm::PortClosed, Harm::PortClosedToNew, Harm::LargeLost].map(run)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_without_a_majority_lets_its_last_follower_vote() {
    let (network, mut cluster) = Network::with_cluster(4).await;
    let [leader, _, second, third] = cluster.by_rank().await[..] else { unreachable!() };
    network.set([second, third].map(|other| (leader, other, Harm::Cut)));
    settle(&mut cluster).await;
}

/// The others may already have elected another, and accepted more.
#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_has_just_been_cut_off_names_no_tip() {
    let (network, cluster) = Network::with_cluster(3).await;
    let [leader, first, second] = cluster.by_rank().await[..] else { unreachable!() };
    assert_eq!(cluster.client.tip().await, Ok(cluster.chain.tip));
    network.set([first, second].into_iter().flat_map(|other| [leader, POSTER].map(|end| (end, other, Harm::Cut))));
    let tip = cluster.client.clone().with_timeout(Duration::ZERO).tip().await;
    assert!(matches!(tip, Err(Error::Unavailable(_))), "{tip:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_poster_reaches_the_leader_through_two_replicas() {
    let (network, mut cluster) = Network::with_cluster(3).await;
    let [leader, middle, far] = cluster.by_rank().await[..] else { unreachable!() };
    network.set([(leader, far, Harm::Cut), (POSTER, leader, Harm::Cut), (POSTER, middle, Harm::Cut)]);
    settle(&mut cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_poster_whose_pieces_do_not_reach_the_leader_goes_round() {
    let (network, mut cluster) = Network::with_cluster(3).await;
    network.set([(POSTER, cluster.by_rank().await[0], Harm::LargeLost)]);
    settle(&mut cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_gets_heartbeats_and_no_entries_sends_its_clients_elsewhere() {
    let (_network, mut cluster) = Network::with_cluster(3).await;
    let [leader, stale, _] = cluster.by_rank().await[..] else { unreachable!() };
    let mut clients = std::iter::repeat_with(|| Client::new(cluster.genesis.clone()));
    let reader = clients.find(|client| client.usual_replica() == stale).unwrap();
    let reader = reader.with_names(cluster.nodes[stale].config.names.clone());
    // Lost packets would end the connection, and the heartbeats with it.
    cluster.nodes[stale].cut.1.set(cluster.genesis.ledger[leader].key).unwrap();
    // Its entry in Raft's log has a hash for each fragment.
    let batch = cluster.chain.extend(cluster.chain.now().max(cluster.chain.tip.slot), vec![Default::default(); 100]);
    cluster.chain.post(&cluster.client, &batch).await;
    until(|| cluster.status(leader).height > cluster.status(stale).height + 1).await;
    let height = cluster.status(leader).height;
    within(async { while reader.wait_above(height).await.is_err() {} }).await;
    until(|| cluster.status(stale).waiting_for.is_some_and(|why| why.contains("newer blocks"))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_gets_past_replicas_that_send_it_round_in_a_circle() {
    let cluster = Cluster::plan(5, 1, |_| {});
    let refusal = |leader| Response::Unavailable { leader, why: "it does not lead".into() };
    let answers = [refusal(None), refusal(Some(0)), refusal(Some(3)), refusal(Some(2)), Response::Nonce(7)];
    for (n, answer) in answers.into_iter().enumerate() {
        cluster.stand_in(n, move |mut link| {
            let answer = encode(&answer);
            async move {
                let _hello = link.receive(link.patience, MAX_REQUEST).await;
                while link.receive(link.patience, MAX_REQUEST).await.is_ok() {
                    link.send(&answer, &[]).await.ok();
                }
            }
        });
    }
    for _ in 0..40 {
        assert_eq!(Client::new(cluster.genesis.clone()).nonce(key(0).public()).await, Ok(7));
    }
}
