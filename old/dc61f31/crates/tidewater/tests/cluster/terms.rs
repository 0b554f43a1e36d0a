//! `tidewater rules adopt` with other settings, and who runs what.

use tidewater_client::read_genesis;
use tidewater_ledger_client::Client;
use tidewater_node::{Role, cluster::NodeEntry};
use tidewater_rules::{LATEST_RULES, Slot};

use crate::{harness::*, joining::says};

#[tokio::test]
async fn nodes_follow_a_lookahead_that_has_grown_beyond_the_chains_age() {
    let mut bench = Bench::planned(8, 0, |plan| {
        (plan.genesis.epoch_slots, plan.genesis.lookahead_slots) = (2, 6);
        plan.genesis.time_ms -= 200_000;
    });
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    for node in bench.cluster.with_role(Role::Gateway) {
        ready(&node.api).await;
    }
    let client = gateways(&bench.cluster);
    let reaches = async |end: Slot| client.status().await.ok().filter(|status| status.schedule_end > end);
    // With the next epochs after this, the nodes forget the genesis's.
    assert_settles(&client, &[save(&client, "first").await]).await;
    let end = client.status().await.unwrap().schedule_end;
    eventually("the schedule grows", async || reaches(end + 4).await).await;

    for node in bench.cluster.with_role(Role::Gateway).take(6) {
        succeeds(bench.folder.path(), &format!("rules adopt --lookahead-slots 300 --config {}", node.config.display()));
    }
    eventually("the schedule reaches the new lookahead", async || reaches(end + 300).await).await;
}

#[tokio::test]
async fn replicas_and_gateways_show_who_runs_what() {
    let mut bench = Bench::planned(9, 0, |_| {});
    let start = |node: &NodeEntry| (node.name != "gateway-8").then(|| Process::of(node));
    bench.processes = bench.cluster.nodes.iter().map(start).collect();
    let (dir, release) = (bench.folder.path(), env!("CARGO_PKG_VERSION"));
    for name in ["ledger-1", "gateway-0"] {
        let (api, counted) = (&bench.node(name).api, format!("tidewater_nodes_running{{release=\"{release}\"}} 11\n"));
        eventually("all have spoken", async || get(api, "/metrics").await.filter(|text| text.contains(&counted))).await;
        let shown = succeeds(dir, &format!("status --node {api}"));
        let runs = format!("{release} with rules up to {LATEST_RULES}: ledger-0, ledger-1, ledger-2, gateway-0,");
        assert!(shown.contains(&runs) && shown.contains("unknown: gateway-8"), "{shown}");
    }
}

#[tokio::test]
async fn a_second_vote_keeps_what_the_first_has_ordered() {
    for version in [5, LATEST_RULES] {
        // No epoch is published during the test, so each order stays one.
        let mut bench =
            Bench::planned(8, 0, |plan| (plan.genesis.version, plan.genesis.epoch_slots) = (version, 1_000));
        let start = |node: &NodeEntry| (node.role == Role::Ledger).then(|| Process::of(node));
        bench.processes = bench.cluster.nodes.iter().map(start).collect();
        let ledger = Client::new(read_genesis(&bench.cluster.genesis).unwrap());
        let mut ordered = None;
        for change in ["--stake 7000000", "--claim-blocks 9"] {
            for node in bench.cluster.with_role(Role::Gateway).take(6) {
                says(&bench, &format!("rules adopt {change} --config {}", node.config.display()), "Voted").await;
            }
            let next = async || ledger.adoption().await.ok()?.ordered.filter(|now| Some(now) != ordered.as_ref());
            ordered = Some(eventually("it is ordered", next).await);
        }
        assert_eq!(ordered.map(|ordered| (ordered.terms.stake, ordered.terms.claim_blocks)), Some((7_000_000, 9)));
    }
}
