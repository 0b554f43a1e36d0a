//! Nodes with real stores, tied to real replicas. The protocol's part is played by appending what arrives.

#[path = "settle/board.rs"]
mod board;
#[path = "settle/bulletins.rs"]
mod bulletins;
#[path = "settle/clocks.rs"]
mod clocks;
#[path = "../../ledger/tests/common/mod.rs"]
mod common;
#[path = "settle/gaps.rs"]
mod gaps;
#[path = "settle/memory.rs"]
mod memory;

use std::{
    path::{Path, PathBuf},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use common::*;
use parking_lot::Mutex;
use tidewater_inbox::{Action, Funds, Query, Standing};
use tidewater_ledger_client::{Client, ClockOffsets, Direction, Gate, system_clock};
use tidewater_rules::{Genesis, Level, Offence, PublicKey, Record, Schedule, Segment, Slot, VALIDITY_SLOTS, Verify};
use tidewater_settle::{Config, Settings, Settler, Update};
use tidewater_store::{Disk, Log, Options, OsDisk, Owner, Store, Writer};
use tokio::{sync::mpsc, task::JoinSet};

#[derive(Default)]
struct Seen {
    starts: Vec<Slot>,
    offences: Vec<Arc<Offence>>,
    schedule: Option<Schedule>,
    boards: usize,
    funds: Option<Arc<Funds>>,
    bulletin: Option<Arc<tidewater_relay::Bulletin>>,
}

struct Node {
    settler: Settler,
    writer: Arc<Writer>,
    log: Log,
    seen: Arc<Mutex<Seen>>,
    tasks: JoinSet<()>,
}

impl Node {
    async fn stop(mut self) {
        self.tasks.shutdown().await;
    }
}

fn append(writer: &Writer, segment: &Segment) {
    segment.fragments.iter().for_each(|fragment| writer.append(Record::Fragment(fragment.clone())));
    segment.certificates.iter().for_each(|certificate| writer.append(Record::Certificate(certificate.clone())));
}

fn settler(cluster: &Cluster, n: u32, dir: &Path, settings: Settings) -> Settler {
    settler_on(cluster.client.clone(), n, dir, settings, Arc::new(OsDisk))
}

fn settler_on(client: Client, n: u32, dir: &Path, settings: Settings, disk: Arc<dyn Disk>) -> Settler {
    let config = Config { key: key(n), gateway: n <= GATEWAYS, dir: dir.into(), disk, clock: system_clock(), settings };
    Settler::open(config, client)
}

fn folder(cluster: &Cluster, n: u32) -> PathBuf {
    cluster.dir.path().join(format!("node-{n}"))
}

fn node(cluster: &Cluster, n: u32, settings: Settings) -> Node {
    node_with(cluster, n, |dir| settler(cluster, n, dir, settings))
}

/// It goes on from what an earlier one has left in its folder.
fn node_with(cluster: &Cluster, n: u32, settler: impl FnOnce(&Path) -> Settler) -> Node {
    node_on(cluster, n, Arc::new(OsDisk), settler)
}

fn node_on(cluster: &Cluster, n: u32, disk: Arc<dyn Disk>, settler: impl FnOnce(&Path) -> Settler) -> Node {
    let (dir, owner) = (folder(cluster, n), Owner { chain: cluster.genesis.chain(), key: key(n).public() });
    if !dir.exists() {
        Store::init(&dir, &owner, Arc::new(OsDisk)).unwrap();
    }
    let (writer, log, _) = Store::open(&dir, &owner, Options::default(), disk).unwrap();
    let (settler, (sender, mut updates)) = (settler(&dir), mpsc::channel(1));
    let (writer, seen, mut tasks) = (Arc::new(writer), Arc::<Mutex<Seen>>::default(), JoinSet::new());
    let (mut schedule, store, notes) = (settler.schedule(), writer.clone(), seen.clone());
    tasks.spawn(settler.clone().run(log.clone(), sender));
    tasks.spawn(async move {
        while let Some(update) = updates.recv().await {
            match update {
                Update::Schedule(newer) => {
                    notes.lock().schedule = Some(newer.clone());
                    schedule = newer;
                }
                Update::Segment(segment) => segment.verify(&schedule).map(|()| append(&store, &segment)).unwrap(),
                Update::StartFrom(checkpoint) => {
                    checkpoint.verify(&schedule).unwrap();
                    notes.lock().starts.push(checkpoint.position().slot);
                    store.start_from(checkpoint).unwrap();
                }
                Update::Board(_) => notes.lock().boards += 1,
                Update::Bulletin(bulletin) => notes.lock().bulletin = Some(bulletin),
                Update::Block(_)
                | Update::Listed(_)
                | Update::Posted(_)
                | Update::Damaged { .. }
                | Update::Salvaged(_) => {}
                Update::Offence(offence) => notes.lock().offences.push(offence),
                Update::Funds(funds) => notes.lock().funds = Some(funds),
                Update::Diverged(position) => panic!("the ledger has another fragment at {position:?}"),
            }
        }
    });
    Node { settler, writer, log, seen, tasks }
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
    // One posting can name the whole backlog, and its answer can be lost. But the backlog has to come in several pieces.
    let (mut pages, mut pieces) = (cluster.client.pages(tidewater_ledger_client::Cursor::Index(0)), 0);
    while pages.next().await.unwrap().is_some() {
        pieces += 1;
    }
    let postings = gateways.iter().map(batches).sum::<u64>();
    assert!(pieces > 2 && postings > 0, "{pieces} pieces in {postings} postings");
    assert_eq!(gateways.iter().map(fetched).sum::<u64>(), 0);
}

/// Seven gateways are down, and the eighth is too weak to lead.
#[tokio::test(flavor = "multi_thread")]
async fn posting_goes_on_though_every_turn_is_missed_or_declined() {
    let mut cluster = Cluster::plan(1, 1, |_| {}).started().await;
    let gateway = node(&cluster, 0, Settings::default());
    let (settler, chain) = (gateway.settler.clone(), Chain::new(&cluster.genesis));
    let decline = async {
        loop {
            let own = |slot: &Slot| chain.schedule.duty(*slot).is_ok_and(|duty| duty.leader == 0);
            chain.now().saturating_sub(2).through(chain.now()).filter(own).for_each(|slot| settler.leave_posting(slot));
            pause().await;
        }
    };
    append(&gateway.writer, &cluster.chain.small(Slot(1)));
    tokio::select! {
        biased;
        _ = decline => {}
        () = settles(&cluster, &gateway) => {}
    }
}

/// One line to the ledger, which all that pass through it share.
struct Line(tokio::sync::Mutex<()>);

impl Gate for Line {
    fn pass(&self, _: Option<PublicKey>, _: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async {})
    }

    fn carry(&self, _: Option<PublicKey>, _: Direction, bytes: usize) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        const BYTES_PER_S: f64 = 400_000.0;
        Box::pin(async move {
            if bytes > 4_096 {
                let _turn = self.0.lock().await;
                tokio::time::sleep(Duration::from_secs_f64(bytes as f64 / BYTES_PER_S)).await;
            }
        })
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stretch_between_checkpoints_settles_on_a_line_that_needs_several_turns_for_it() {
    let mut cluster = Cluster::plan(1, 1, |_| {}).started().await;
    cluster.client = cluster.client.clone().with_gate(key(0).public(), Some(Arc::new(Line(Default::default()))));
    let gateways: Vec<Node> = (0..GATEWAYS).map(|n| node(&cluster, n, Settings::default())).collect();
    let stretch = cluster.chain.extend(Slot(1), vec![cluster.chain.entries(1, 50_000); 60]);
    gateways.iter().for_each(|gateway| append(&gateway.writer, &stretch));
    until(|| gateways[0].log.settled_position() == cluster.chain.tip.position()).await;
    assert!(gateways.iter().filter(|gateway| gateway.settler.status().posted_bytes > 0).count() > 1);
    cluster.client = Client::new(cluster.genesis.clone());
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_catches_up_or_skips_ahead_and_restarts_without_the_ledger() {
    let short = |genesis: &mut Genesis| (genesis.epoch_slots, genesis.lookahead_slots) = (4, 8);
    let mut cluster = Cluster::plan(1, 120, short).started().await;
    for number in 1..=3 {
        let epoch = cluster.epoch(number).await;
        cluster.chain.schedule.insert(epoch.value.clone());
    }
    for slot in (5..=120).step_by(5) {
        let batch = cluster.chain.small(Slot(slot));
        cluster.chain.post(&cluster.client, &batch).await;
        cluster.settled().await;
    }
    let patient = node(&cluster, 20, Settings::default());
    let hasty = node(&cluster, 21, Settings { max_catch_up_slots: 50, ..Settings::default() });
    settles(&cluster, &patient).await;
    settles(&cluster, &hasty).await;
    assert_eq!((patient.log.first_index(), patient.seen.lock().starts.len()), (0, 0));
    let starts = hasty.seen.lock().starts.clone();
    assert!(matches!(starts[..], [start] if (80..=120 - VALIDITY_SLOTS - 2).contains(&start.0)), "{starts:?}");

    cluster.stop(0).await;
    let dir = cluster.dir.path().join("node-21");
    let restarted = settler(&cluster, 21, &dir, Settings::default());
    assert_eq!(restarted.schedule().duty(Slot(125)), cluster.chain.schedule.duty(Slot(125)));
    restarted.signed_epoch(Slot(125)).unwrap().verify(&cluster.chain.schedule).unwrap();
    assert!(restarted.signed_epoch(Slot(10_000)).is_none());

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
async fn a_gateway_that_restarts_without_the_ledger_knows_that_it_has_no_money() {
    let mut cluster = Cluster::plan(1, 1, |genesis| genesis.charge_fees(100_000)).started().await;
    cluster.client.order(&key(0), Action::Transfer { to: key(1).public(), amount: 100_000 }).await.unwrap();
    let balance = |node: &Node| node.seen.lock().funds.as_ref().map(|funds| funds.of(0));
    let (first, dir) = (node(&cluster, 0, Settings::default()), folder(&cluster, 0));
    until(|| balance(&first) == Some(0) && dir.join("funds").exists()).await;
    first.stop().await;
    cluster.stop(0).await;
    let restarted = node(&cluster, 0, Settings::default());
    until(|| balance(&restarted).is_some()).await;
    assert_eq!(balance(&restarted), Some(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_restarts_remembers_what_it_has_yet_to_pay() {
    use tidewater_inbox::{Covers, Total};

    let mut cluster = Cluster::plan(1, 1, |genesis| genesis.charge_fees(100_000)).started().await;
    let balance = |node: &Node| node.seen.lock().funds.as_ref().map(|funds| funds.of(0));
    let (first, dir) = (node(&cluster, 0, Settings::default()), folder(&cluster, 0));
    until(|| dir.join("funds").exists()).await;
    let total =
        Total { gateway: 0, slot: Slot(1), covers: Covers::Fragment(tidewater_rules::Hash::ZERO), bytes: 1 << 40 };
    cluster.stop(0).await;
    first.settler.keep_total(total.sign(first.settler.schedule().chain(), &key(0)));
    until(|| dir.join("totals").exists()).await;
    assert_eq!(balance(&first), Some(100_000));
    first.stop().await;
    let restarted = node(&cluster, 0, Settings::default());
    until(|| balance(&restarted).is_some()).await;
    assert_eq!(balance(&restarted), Some(0));
}

/// Counts the bytes that come from the ledger.
#[derive(Default)]
struct Received(AtomicUsize);

impl Gate for Received {
    fn pass(&self, _: Option<PublicKey>, _: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async {})
    }

    fn carry(
        &self,
        _: Option<PublicKey>,
        way: Direction,
        bytes: usize,
    ) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        self.0.fetch_add(if way == Direction::In { bytes } else { 0 }, Relaxed);
        Box::pin(async {})
    }
}

/// The archives may have lost it.
#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_skips_ahead_without_reading_the_start_of_the_log() {
    let mut cluster = Cluster::plan(1, 120, |_| {}).started().await;
    for (slot, fragments) in [(5, 20), (80, 1), (120, 1)] {
        let batch = cluster.chain.extend(Slot(slot), vec![cluster.chain.entries(1, 50_000); fragments]);
        cluster.chain.post(&cluster.client, &batch).await;
        cluster.settled().await;
    }
    let received = Arc::new(Received::default());
    cluster.client = Client::new(cluster.genesis.clone()).with_gate(key(20).public(), Some(received.clone()));
    let empty = node(&cluster, 20, Settings { max_catch_up_slots: 50, ..Settings::default() });
    settles(&cluster, &empty).await;
    assert!(received.0.load(Relaxed) < 20 * 50_000, "it has read the first page");
}

/// The node compares what it is given with what it holds, so that is how it comes by a proof.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_given_what_has_settled_in_place_of_its_unfinal_fragments_before_it_skips_ahead() {
    let mut cluster = Cluster::plan(1, 120, |_| {}).started().await;
    let rival = Chain::new(&cluster.genesis).extend(Slot(10), [Default::default()]).fragments.remove(0);
    for slot in [5, 10, 15, 20, 80, 120] {
        let batch = cluster.chain.small(Slot(slot));
        cluster.chain.post(&cluster.client, &batch).await;
        cluster.settled().await;
    }
    let (dir, owner) = (folder(&cluster, 20), Owner { chain: cluster.genesis.chain(), key: key(20).public() });
    Store::init(&dir, &owner, Arc::new(OsDisk)).unwrap();
    let (writer, log, _) = Store::open(&dir, &owner, Options::default(), Arc::new(OsDisk)).unwrap();
    writer.append(Record::Fragment(rival));
    let ((sender, mut updates), mut given) = (mpsc::channel(1), Vec::new());
    let hasty = Settings { max_catch_up_slots: 50, ..Settings::default() };
    let running = tokio::spawn(settler(&cluster, 20, &dir, hasty).run(log, sender));
    let start = loop {
        match within(updates.recv()).await.unwrap() {
            Update::Segment(segment) => {
                given.extend(segment.fragments.iter().map(|fragment| fragment.header().slot.0));
                append(&writer, &segment);
            }
            Update::StartFrom(checkpoint) => break checkpoint.position().slot,
            _ => {}
        }
    };
    running.abort();
    given.dedup();
    assert_eq!((given, start), (vec![5, 10, 15], Slot(80)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proof_outlasts_a_stopped_ledger_and_reaches_every_node() {
    let mut cluster = Cluster::running(1).await;
    let (reporter, bystander) = (node(&cluster, 0, Settings::default()), node(&cluster, 20, Settings::default()));
    cluster.stop(0).await;
    let offence = cluster.chain.offence(Slot(1));
    reporter.settler.report(offence.clone());
    // Longer than a gateway waits before its first attempt.
    tokio::time::sleep(Duration::from_millis(1_200)).await;
    cluster.start(0).await;
    until(|| !bystander.seen.lock().offences.is_empty()).await;
    assert_eq!(bystander.seen.lock().offences, [offence]);
    let (_, page) = cluster.client.query(Query::GATEWAYS).await.unwrap().unwrap();
    let slashed = page.gateways.iter().filter(|gateway| gateway.standing == Standing::Slashed);
    let liar = cluster.chain.schedule.duty(Slot(1)).unwrap().leader;
    assert_eq!(slashed.map(|gateway| gateway.member.id).collect::<Vec<_>>(), [liar]);
}

/// Starts every gateway against replicas whose clocks are all `skew_ms` ahead, and has one batch settle.
async fn settles_beside_a_ledger_that_is_ahead_by(skew_ms: i64, age: u64) -> (Cluster, Vec<Node>) {
    let cluster = Cluster::plan(3, age, |_| {});
    cluster.nodes.iter().for_each(|replica| replica.skew_ms.store(skew_ms, Relaxed));
    let gateways: Vec<Node> = (0..GATEWAYS).map(|n| node(&cluster, n, Settings::default())).collect();
    let mut cluster = cluster.started().await;
    let batch = cluster.chain.small(cluster.chain.now());
    gateways.iter().for_each(|gateway| append(&gateway.writer, &batch));
    settles(&cluster, &gateways[0]).await;
    (cluster, gateways)
}

#[tokio::test(flavor = "multi_thread")]
async fn ten_seconds_between_the_clocks_stop_nothing_and_every_node_says_so() {
    let run = async |skew_ms, said_by_replica: &str, said_by_others: &str| {
        let (cluster, gateways) = settles_beside_a_ledger_that_is_ahead_by(skew_ms, 8).await;
        let follower = node(&cluster, 20, Settings::default());
        let says = |offsets: ClockOffsets, text| offsets.warning().is_some_and(|warning| warning.ends_with(text));
        until(|| says(cluster.nodes[0].replica.as_ref().unwrap().clock_offsets(), said_by_replica)).await;
        until(|| says(gateways[0].settler.clock_offsets(), said_by_others)).await;
        until(|| says(follower.settler.clock_offsets(), said_by_others)).await;
    };
    tokio::join!(
        run(
            10_000,
            "ahead of most gateways', and agrees with the ledger's",
            "behind the ledger's, and agrees with most gateways'"
        ),
        run(
            -10_000,
            "behind most gateways', and agrees with the ledger's",
            "ahead of the ledger's, and agrees with most gateways'"
        ),
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_start_a_day_ahead_do_not_publish_a_day_of_schedule() {
    let (cluster, _gateways) = settles_beside_a_ledger_that_is_ahead_by(86_400_000, 1).await;
    let head = cluster.client.latest().await.unwrap().unwrap();
    assert!(head.block.value.time_ms.abs_diff(system_clock()()) < 60_000);
    assert_eq!(head.epoch, 0);
}

/// Expected to fail. Without the gateways' clocks, they cannot tell that from a stop of a day.
#[tokio::test(flavor = "multi_thread")]
#[should_panic = "the set is frozen"]
async fn replicas_that_start_a_day_ahead_with_no_gateway_in_reach_do_not_publish_a_day_of_schedule() {
    let cluster = Cluster::plan(3, 1, |_| {});
    cluster.nodes.iter().for_each(|replica| replica.skew_ms.store(86_400_000, Relaxed));
    let cluster = cluster.started().await;
    let needed = cluster.chain.now() + cluster.genesis.lookahead_slots + 2 * cluster.genesis.epoch_slots;
    let end_slot = cluster.epoch(1).await.value.end_slot;
    assert!(end_slot <= needed, "the set is frozen until slot {end_slot}");
}

/// Its final log ends in slot 3 on a fragment that the settled log does not have.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_final_log_the_ledger_contradicts_is_stopped_and_does_not_skip_ahead() {
    let mut cluster = Cluster::plan(1, 60, |_| {}).started().await;
    let dead_branch = Chain::new(&cluster.genesis).small(Slot(3));
    for slot in [5, 25, 60] {
        let batch = cluster.chain.small(Slot(slot));
        cluster.chain.post(&cluster.client, &batch).await;
        cluster.settled().await;
    }
    let patient = Settings::default();
    for (n, settings) in [(20, patient.clone()), (21, Settings { max_catch_up_slots: 0, ..patient })] {
        let (dir, owner) = (folder(&cluster, n), Owner { chain: cluster.genesis.chain(), key: key(n).public() });
        Store::init(&dir, &owner, Arc::new(OsDisk)).unwrap();
        let (writer, log, _) = Store::open(&dir, &owner, Options::default(), Arc::new(OsDisk)).unwrap();
        append(&writer, &dead_branch);
        let (sender, mut updates) = mpsc::channel(1);
        let running = tokio::spawn(settler(&cluster, n, &dir, settings).run(log, sender));
        let mut update = within(updates.recv()).await;
        while matches!(update, Some(Update::Schedule(_) | Update::Board(_))) {
            update = within(updates.recv()).await;
        }
        assert!(matches!(update, Some(Update::Diverged(at)) if at.slot == Slot(5)), "{update:?}");
        running.abort();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_gets_its_epochs_from_peers_forgets_the_old_ones() {
    let short = |genesis: &mut Genesis| (genesis.epoch_slots, genesis.lookahead_slots) = (4, 8);
    let mut cluster = Cluster::plan(1, 120, short).started().await;
    let mut epochs = Vec::new();
    for number in 1..=3 {
        epochs.push(cluster.epoch(number).await);
        cluster.chain.schedule.insert(epochs[number as usize - 1].value.clone());
    }
    cluster.stop(0).await;
    let cut_off = node(&cluster, 20, Settings::default());
    append(&cut_off.writer, &cluster.chain.small(Slot(120)));
    cut_off.settler.offer_epochs(epochs);
    until(|| cut_off.seen.lock().schedule.is_some()).await;
    let schedule = cut_off.seen.lock().schedule.clone().unwrap();
    assert!(schedule.duty(Slot(120)).is_ok() && schedule.duty(Slot(1)).is_err());
}
