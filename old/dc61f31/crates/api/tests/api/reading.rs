//! Ranges and subscriptions.

use std::time::Duration;

use futures_util::future::join_all;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::json;
use tidewater_api::Limits;
use tidewater_client::{Client, Subscription, Update};
use tidewater_faultdisk::FaultDisk;
use tidewater_rules::{Hash, Level, Promise, Record, Slot, Transaction, VoteKind};
use tidewater_store::{Options, Owner, Store, Writer};
use tokio::time::timeout;

use crate::{
    calls::Socket,
    damage::call,
    limits::await_metrics,
    node::{Node, client},
    world::{World, gateway_key, open_store},
};

async fn read_all(client: &Client, mut from: u64, level: Level) -> Vec<Hash> {
    let mut ids = Vec::new();
    while let Some(page) = client.read(from, level).await.unwrap() {
        ids.extend(page.entries(from).map(|entry| entry.transaction.id()));
        from = page.end_index();
    }
    ids
}

fn stored(world: &World) -> Vec<Hash> {
    (0..world.log.lengths().saved).map(|index| world.log.promise(index, Level::Saved).unwrap().id).collect()
}

/// Applies updates to `seen` until it equals the world's log from `from` on. Gives the rewinds.
async fn catch_up(subscription: &mut Subscription, from: u64, seen: &mut Vec<Hash>, world: &World) -> Vec<u64> {
    let (wanted, mut rewinds) = (stored(world).split_off(from as usize), Vec::new());
    while *seen != wanted {
        match subscription.next().await.unwrap() {
            Update::Rewind { index } => {
                seen.truncate((index - from) as usize);
                rewinds.push(index);
            }
            Update::Entries(entries) => {
                assert_eq!(entries[0].index, from + seen.len() as u64);
                seen.extend(entries.iter().map(|entry| entry.transaction.id()));
                assert!(seen.len() <= wanted.len());
            }
        }
    }
    rewinds
}

#[tokio::test]
async fn ranges_are_whole_at_every_level_from_every_index() {
    let world = World::new();
    world.save(&world.transactions(3, 100_000));
    world.leave_genesis_epoch();
    (0..3).for_each(|_| drop(world.save(&world.transactions(4, 120_000))));
    world.settle();
    world.save(&world.transactions(2, 0));
    world.save_in(Slot(9), &[]);
    world.save(&world.transactions(2, 0));
    world.finalize();
    world.save(&world.transactions(1, 0));
    world.save_in(Slot(10), &world.transactions(2, 0));
    world.save(&[]);
    let (node, log) = (Node::start(&world), stored(&world));
    let client = client(&[&node]);
    for (level, end) in [(Level::Saved, 22), (Level::Final, 19), (Level::Settled, 15)] {
        for from in 0..=end {
            assert_eq!(read_all(&client, from as u64, level).await, log[from..end], "{level:?} from {from}");
        }
    }
    assert!(client.read(u64::MAX, Level::Saved).await.unwrap().is_none());
}

#[tokio::test]
async fn what_a_node_has_pruned_comes_from_the_ledger() {
    let world = World::new();
    (0..3).for_each(|_| drop(world.save(&world.transactions(2, 0))));
    world.settle();
    let (writer, log, _folder) = open_store(&world.chain);
    writer.start_from(world.finalize()).unwrap();
    let (fragment, receipts) = world.save(&world.transactions(2, 0));
    [Record::Fragment(fragment), Record::Certificate(receipts)].into_iter().for_each(|record| writer.append(record));
    assert_eq!(log.first_index(), 6);
    let node = Node::with(&world, log, Limits::default());
    let client = client(&[&node]);
    assert_eq!(read_all(&client, 1, Level::Saved).await, stored(&world)[1..]);
    assert_eq!(client.promise_at(3, Level::Settled, Default::default()).await.unwrap().unwrap().id, stored(&world)[3]);
    catch_up(&mut client.subscribe(1, Level::Saved), 1, &mut Vec::new(), &world).await;
}

#[tokio::test]
async fn held_entries_are_served_without_the_ledger_though_their_block_is_not_all_held() {
    let world = World::new();
    world.save(&world.transactions(2, 0));
    let (writer, log, _folder) = open_store(&world.chain);
    writer.start_from(world.finalize()).unwrap();
    let (fragment, _) = world.save(&world.transactions(2, 0));
    [Record::Fragment(fragment), Record::Certificate(world.finalize())].into_iter().for_each(|r| writer.append(r));
    log.settle((*world.settle()).clone()).unwrap();
    assert_eq!((log.first_index(), log.lengths().settled), (2, 4));

    let with_ledger = Node::with(&world, log.clone(), Limits::default());
    let promise = client(&[&with_ledger]).lookup(stored(&world)[3]).await.unwrap().unwrap();
    assert_eq!(promise.level(), Level::Settled);
    // The ledger of another world has none of it.
    let without = Node::with(&World::new(), log, Limits::default());
    let client = client(&[&without]);
    for level in [Level::Saved, Level::Final] {
        assert_eq!(read_all(&client, 2, level).await, stored(&world)[2..]);
    }
    assert_eq!(client.lookup(stored(&world)[3]).await.unwrap().unwrap().level(), Level::Final);
}

#[tokio::test]
async fn a_final_promise_that_is_larger_than_a_request_has_a_fate() {
    let world = World::new();
    world.save(&world.transactions(1, 0));
    (0..5_000).for_each(|_| world.store(&world.fragment(&world.tip(), Slot(1), &[])));
    world.settle();
    let node = Node::start(&world);
    let client = client(&[&node]);
    let promise = client.promise_at(0, Level::Final, Default::default()).await.unwrap().unwrap();
    assert!(serde_json::to_vec(&promise).unwrap().len() > 1 << 20);
    assert_eq!(client.fate(&promise).await.unwrap(), tidewater_inbox::Fate::Settled);
}

#[tokio::test]
async fn a_subscription_that_starts_ahead_of_the_log_waits_for_its_index() {
    let world = World::new();
    world.save(&world.transactions(2, 0));
    let (doomed, node) = (Node::start(&world), Node::start(&world));
    let client = client(&[&doomed, &node]);
    let mut subscriptions = [Level::Saved, Level::Settled].map(|level| client.subscribe(7, level));
    // Long enough for an idle notice.
    let mut stay_silent = async || {
        let [saved, settled] =
            subscriptions.each_mut().map(|subscription| timeout(Duration::from_millis(1200), subscription.next()));
        assert!(matches!(tokio::join!(saved, settled), (Err(_), Err(_))));
    };
    stay_silent().await;
    let (parent, _) = world.save(&world.transactions(2, 0));
    world.save(&world.transactions(3, 0));
    drop(doomed);
    stay_silent().await;
    world.fork(parent.header(), &world.transactions(6, 0));
    world.save_in(Slot(2), &world.transactions(1, 0));
    world.settle();
    for subscription in &mut subscriptions {
        assert!(catch_up(subscription, 7, &mut Vec::new(), &world).await.is_empty());
    }
}

#[tokio::test]
async fn a_subscription_loses_nothing_when_its_node_skips_to_a_checkpoint() {
    let world = World::new();
    let (writer, log, _folder) = open_store(&world.chain);
    let copy = |(fragment, receipts)| {
        [Record::Fragment(fragment), Record::Certificate(receipts)]
            .into_iter()
            .for_each(|record| writer.append(record));
    };
    copy(world.save(&world.transactions(2, 0)));
    let node = Node::with(&world, log.clone(), Limits::default());
    let (mut subscription, mut seen) = (client(&[&node]).subscribe(0, Level::Saved), Vec::new());
    catch_up(&mut subscription, 0, &mut seen, &world).await;
    (0..3).for_each(|_| drop(world.save(&world.transactions(2, 0))));
    world.settle();
    writer.start_from(world.finalize()).unwrap();
    copy(world.save(&world.transactions(2, 0)));
    assert_eq!(log.first_index(), 8);
    assert!(catch_up(&mut subscription, 0, &mut seen, &world).await.is_empty());
}

#[tokio::test]
async fn a_node_that_skips_ahead_takes_back_only_what_was_replaced() {
    for (kept, rewinds) in [(3, vec![]), (2, vec![4]), (1, vec![2])] {
        let world = World::new();
        let (writer, log, _folder) = open_store(&world.chain);
        let saved = [(); 3].map(|()| world.save(&world.transactions(2, 0)));
        for (fragment, receipts) in saved.clone() {
            [Record::Fragment(fragment), Record::Certificate(receipts)].into_iter().for_each(|r| writer.append(r));
        }
        let node = Node::with(&world, log, Limits::default());
        let mut socket = Socket::open(&node).await;
        socket.send(&call("tw_subscribe", json!([0]))).await;
        while socket.next().await["params"]["result"]["page"].is_null() {}

        world.fork(saved[kept - 1].0.header(), &world.transactions(9, 0));
        world.settle();
        writer.start_from(world.finalize()).unwrap();
        let mut announced = Vec::new();
        let first_index = loop {
            let notice = socket.next().await["params"]["result"].take();
            announced.extend(notice["rewind"].as_u64());
            if let Some(index) = notice["page"]["fragments"][0]["fragment"]["header"]["first_index"].as_u64() {
                break index;
            }
        };
        assert_eq!((announced, first_index), (rewinds, 2 * kept as u64));
    }
}

#[tokio::test]
async fn the_server_announces_a_rewind_before_the_new_entries() {
    let world = World::new();
    let (first, _) = world.save(&world.transactions(2, 0));
    world.save(&world.transactions(3, 0));
    let (node, winner) = (Node::start(&world), world.transactions(1, 0));
    let mut socket = Socket::open(&node).await;
    socket.send(&call("tw_subscribe", json!([1]))).await;
    assert_eq!(socket.next().await["result"], 1);
    let mut notice = async || loop {
        match socket.next().await["params"]["result"].take() {
            idle if idle.get("idle").is_some() => {}
            notice => break notice,
        }
    };
    assert_eq!(notice().await["page"]["fragments"].as_array().unwrap().len(), 2);
    world.fork(first.header(), &winner);
    assert_eq!(notice().await, json!({ "rewind": 2 }));
    assert_eq!(notice().await["page"]["fragments"][0]["transactions"], json!([hex::encode(winner[0].bytes())]));
}

#[tokio::test]
async fn a_subscription_follows_the_log_through_crashes_and_forks() {
    for seed in 0..4 {
        let (world, mut random) = (World::new(), StdRng::seed_from_u64(seed));
        world.save(&world.transactions(3, 0));
        let mut nodes: Vec<Node> = (0..6).map(|_| Node::start(&world)).collect();
        let mut subscription = client(&nodes.iter().collect::<Vec<_>>()).subscribe(1, Level::Saved);
        let mut seen = Vec::new();
        for _ in 0..5 {
            let mut save = |least| world.save(&world.transactions(random.random_range(least..4), 0)).0;
            let (parent, _) = (save(0), save(1));
            (0..seed * 8).for_each(|_| drop(save(0)));
            assert!(catch_up(&mut subscription, 1, &mut seen, &world).await.is_empty());
            if random.random() {
                nodes.remove(0);
            }
            let winners: Vec<Transaction> = world.transactions([1, 2, 60][random.random_range(0..3)], 0);
            world.fork(parent.header(), &winners);
            let rewinds = catch_up(&mut subscription, 1, &mut seen, &world).await;
            assert_eq!(rewinds, [parent.header().end_index()], "seed {seed}");
        }
    }
}

#[tokio::test]
async fn a_node_on_the_losing_branch_cannot_rewind_a_subscriber() {
    let world = World::new();
    let (writer, stale_log, _folder) = open_store(&world.chain);
    let (first, _) = world.save(&world.transactions(1, 0));
    let loser = world.fragment(first.header(), Slot(1), &world.transactions(2, 0));
    let receipts = world.certify(VoteKind::Receipt, loser.header());
    [Record::Fragment(first), Record::Fragment(loser), Record::Certificate(receipts)]
        .into_iter()
        .for_each(|r| writer.append(r));
    world.save_in(Slot(2), &world.transactions(1, 0));
    let [doomed, stale, good] =
        [world.log.clone(), stale_log, world.log.clone()].map(|log| Node::with(&world, log, Limits::default()));
    let (mut subscription, mut seen) = (client(&[&doomed, &stale, &good]).subscribe(0, Level::Saved), Vec::new());
    catch_up(&mut subscription, 0, &mut seen, &world).await;
    drop(doomed);
    world.save(&world.transactions(3, 0));
    assert!(catch_up(&mut subscription, 0, &mut seen, &world).await.is_empty());
}

#[tokio::test]
async fn what_memory_holds_is_served_while_reads_of_old_entries_hang_on_the_disk() {
    let (world, disk, folder) = (World::new(), FaultDisk::new(), tempfile::tempdir().unwrap());
    let owner = Owner { chain: world.chain, key: gateway_key(0).public() };
    let open = || Store::open(folder.path(), &owner, Options::default(), disk.clone()).unwrap();
    let save_one = |writer: &Writer| {
        let (fragment, receipts) = world.save(&world.transactions(1, 0));
        [Record::Fragment(fragment), Record::Certificate(receipts)]
            .into_iter()
            .for_each(|record| writer.append(record));
    };
    save_one(&open().0);
    let (writer, log, _) = open();
    save_one(&writer);
    let node = Node::with(&world, log, Limits { trusted: Vec::new(), ..Limits::default() });
    let rpc = node.rpc();
    let promise = |index: u64| rpc.call_within::<Promise>("tw_promise", json!([index]), Duration::from_secs(60));
    disk.set_hung(true);
    let mut old = Box::pin(join_all((0..16).map(|_| promise(0))));
    let newest = async {
        await_metrics(&node, &["in_flight 16"]).await;
        (promise(1).await.is_ok(), rpc.read(1, Level::Saved).await.is_ok_and(|page| page.is_some()))
    };
    let served = tokio::select! { served = newest => Some(served), _ = &mut old => None };
    disk.set_hung(false);
    assert_eq!(served, Some((true, true)));
    assert!(old.await.iter().all(Result::is_ok));
}
