//! Nodes with real stores, tied to real replicas. The protocol's part is played by appending what arrives.

#[path = "../../ledger/tests/common/mod.rs"]
mod common;

use std::{path::Path, sync::Arc};

use common::*;
use parking_lot::Mutex;
use tidewater_inbox::{Query, Standing};
use tidewater_ledger_client::system_clock;
use tidewater_rules::{Genesis, Level, Offence, Record, Segment, Slot, VALIDITY_SLOTS, Verify};
use tidewater_settle::{Config, Settings, Settler, Update};
use tidewater_store::{Log, Options, OsDisk, Store, Writer};
use tokio::{sync::mpsc, task::JoinSet};

#[derive(Default)]
struct Seen {
    starts: Vec<Slot>,
    offences: Vec<Arc<Offence>>,
}

struct Node {
    settler: Settler,
    writer: Arc<Writer>,
    log: Log,
    seen: Arc<Mutex<Seen>>,
    _tasks: JoinSet<()>,
}

fn append(writer: &Writer, segment: &Segment) {
    segment.fragments.iter().for_each(|fragment| writer.append(Record::Fragment(fragment.clone())));
    segment.certificates.iter().for_each(|certificate| writer.append(Record::Certificate(certificate.clone())));
}

fn settler(cluster: &Cluster, n: u32, dir: &Path, settings: Settings) -> Settler {
    let (disk, clock) = (Arc::new(OsDisk), system_clock());
    let config = Config { key: key(n), gateway: n < GATEWAYS, dir: dir.into(), disk, clock, settings };
    Settler::open(config, cluster.client.clone())
}

fn node(cluster: &Cluster, n: u32, settings: Settings) -> Node {
    let (dir, chain) = (cluster.dir.path().join(format!("node-{n}")), cluster.genesis.chain());
    Store::init(&dir, &chain, Arc::new(OsDisk)).unwrap();
    let (writer, log, _) = Store::open(&dir, &chain, Options::default(), Arc::new(OsDisk)).unwrap();
    let (settler, (sender, mut updates)) = (settler(cluster, n, &dir, settings), mpsc::channel(1));
    let (writer, seen, mut tasks) = (Arc::new(writer), Arc::<Mutex<Seen>>::default(), JoinSet::new());
    let (mut schedule, store, notes) = (settler.schedule(), writer.clone(), seen.clone());
    tasks.spawn(settler.clone().run(log.clone(), sender));
    tasks.spawn(async move {
        while let Some(update) = updates.recv().await {
            match update {
                Update::Schedule(newer) => schedule = newer,
                Update::Segment(segment) => segment.verify(&schedule).map(|()| append(&store, &segment)).unwrap(),
                Update::StartFrom(checkpoint) => {
                    checkpoint.verify(&schedule).unwrap();
                    notes.lock().starts.push(checkpoint.position().slot);
                    store.start_from(checkpoint).unwrap();
                }
                Update::Offence(offence) => notes.lock().offences.push(offence),
            }
        }
    });
    Node { settler, writer, log, seen, _tasks: tasks }
}

async fn settles(cluster: &Cluster, node: &Node) {
    until(|| node.log.settled_position() == cluster.chain.tip.position()).await;
    for index in node.log.first_index()..cluster.chain.tip.end_index() {
        node.log.promise(index, Level::Settled).unwrap().verify(&cluster.chain.schedule).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn leaders_post_what_is_final_and_drain_a_backlog() {
    let mut cluster = Cluster::plan(3, 1, |_| {}).started().await;
    let settings = Settings { batch_bytes: 8 << 10, ..Settings::default() };
    let gateways: Vec<Node> = (0..GATEWAYS).map(|n| node(&cluster, n, settings.clone())).collect();
    let finalize = |cluster: &mut Cluster| {
        let batch = cluster.chain.small(cluster.chain.now());
        gateways.iter().for_each(|gateway| append(&gateway.writer, &batch));
    };
    finalize(&mut cluster);
    settles(&cluster, &gateways[0]).await;
    cluster.stop(0).await;
    cluster.stop(1).await;
    (0..20).for_each(|_| finalize(&mut cluster));
    until(|| gateways.iter().any(|gateway| gateway.settler.status().failed_posts > 0)).await;
    cluster.start(0).await;
    cluster.start(1).await;
    for gateway in &gateways {
        settles(&cluster, gateway).await;
    }
    cluster.check().await;
    let (batches, fetched) =
        (|n: &Node| n.settler.status().posted_batches, |n: &Node| n.settler.status().fetched_bytes);
    assert!(gateways.iter().map(batches).sum::<u64>() > 2);
    assert_eq!(gateways.iter().map(fetched).sum::<u64>(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_catches_up_or_skips_ahead_and_restarts_without_the_ledger() {
    let short = |genesis: &mut Genesis| (genesis.epoch_slots, genesis.lookahead_slots) = (4, 8);
    let mut cluster = Cluster::plan(1, 120, short).started().await;
    for number in 1..=3 {
        cluster.chain.schedule.insert(within(cluster.client.wait_epoch(number)).await.unwrap().value.clone());
    }
    for slot in (5..=120).step_by(5) {
        let batch = cluster.chain.small(slot);
        cluster.chain.post(&cluster.client, &batch).await;
        cluster.settled().await;
    }
    let patient = node(&cluster, 20, Settings::default());
    let hasty = node(&cluster, 21, Settings { max_catch_up_slots: 50, ..Settings::default() });
    settles(&cluster, &patient).await;
    settles(&cluster, &hasty).await;
    assert_eq!((patient.log.first_index(), patient.seen.lock().starts.len()), (0, 0));
    let starts = hasty.seen.lock().starts.clone();
    assert!(matches!(starts[..], [start] if (80..=120 - VALIDITY_SLOTS - 2).contains(&start)), "{starts:?}");

    cluster.stop(0).await;
    let dir = cluster.dir.path().join("node-21");
    let restarted = settler(&cluster, 21, &dir, Settings::default());
    assert_eq!(restarted.schedule().duty(125), cluster.chain.schedule.duty(125));
    restarted.signed_epoch(125).unwrap().verify(&cluster.chain.schedule).unwrap();
    assert!(restarted.signed_epoch(10_000).is_none());

    let whole = std::fs::read(dir.join("epochs")).unwrap();
    for at in (0..whole.len()).step_by(13) {
        let mut damaged = whole.clone();
        damaged[at] ^= 1 << (at % 8);
        std::fs::write(dir.join("epochs"), damaged).unwrap();
        let schedule = settler(&cluster, 21, &dir, Settings::default()).schedule();
        assert!(schedule.epochs().all(|epoch| restarted.schedule().epoch(epoch.first_slot) == Ok(epoch)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proof_outlasts_a_stopped_ledger_and_reaches_every_node() {
    let mut cluster = Cluster::running(1).await;
    let (reporter, bystander) = (node(&cluster, 0, Settings::default()), node(&cluster, 20, Settings::default()));
    cluster.stop(0).await;
    let offence = cluster.chain.offence(1);
    reporter.settler.report(offence.clone());
    // Longer than a gateway waits before its first attempt.
    tokio::time::sleep(std::time::Duration::from_millis(1_200)).await;
    cluster.start(0).await;
    until(|| !bystander.seen.lock().offences.is_empty()).await;
    assert_eq!(bystander.seen.lock().offences, [offence]);
    let (_, page) = cluster.client.query(Query::GATEWAYS).await.unwrap().unwrap();
    let slashed = page.gateways.iter().filter(|gateway| gateway.standing == Standing::Slashed);
    let liar = cluster.chain.schedule.duty(1).unwrap().leader;
    assert_eq!(slashed.map(|gateway| gateway.member.id).collect::<Vec<_>>(), [liar]);
}
