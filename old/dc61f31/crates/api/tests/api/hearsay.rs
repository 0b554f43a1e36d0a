//! One node that is behind, cut off or lying decides nothing for a client.

use std::{io::ErrorKind, sync::Arc, time::Duration};

use serde_json::{Value, json};
use tidewater_api::Limits;
use tidewater_client::{
    Client, Error, Fate, Preconfirmation, Update, stream, unix_ms,
    wire::{Finding, Hex, Submit},
};
use tidewater_inbox::{Action, Request};
use tidewater_rules::{Backing, Genesis, Level, Promise, Refusal, SLOT_MS, Slot, Transaction};
use tokio::{io::AsyncWriteExt, net::TcpListener, time::timeout};

use crate::{
    calls::http,
    node::{Conduct, Node, client},
    world::{World, gateway_key, genesis, open_store, user},
};

#[tokio::test]
async fn a_promise_at_any_node_outranks_the_word_of_the_first() {
    let world = World::new();
    let (_writer, empty, _folder) = open_store(&world.chain);
    let (cut_off, sound) =
        (Node::with(&world, empty, Limits::default()).acting(Conduct::Ignoring), Node::start(&world));
    let transaction = &world.transactions(1, 0)[0];
    let submit = Submit { transaction: Hex(transaction.bytes().clone()), wait: Level::Saved, timeout_ms: Some(1) };
    cut_off.rpc().call::<Promise>("tw_submit", submit).await.unwrap_err();
    world.save(std::slice::from_ref(transaction));
    world.settle();
    let progress = client(&[&cut_off, &sound]).progress(transaction.id()).await.unwrap();
    assert!(matches!(&progress.finding, Finding::Ordered { promise } if promise.level() == Level::Settled));
    assert_eq!(progress.stages.len(), 1, "only the first has its stages");
}

#[tokio::test]
async fn a_balance_comes_from_the_newest_block_and_never_goes_back() {
    let [old, new] = [World::new(), World::new()];
    let before = [&old, &new].map(|world| world.settle()).map(|block| block.value.height);
    let transfer = Action::Transfer { to: gateway_key(0).public(), amount: 1_000_000_000 };
    let id = tidewater_inbox::OrderId { since: 0, random: 0 };
    new.apply(Request::named_order(&new.chain, &user(), id, 0, transfer)).unwrap();
    new.settle();
    let (stale, sound) = (Node::start(&old), Node::start(&new));
    let client = client(&[&stale, &sound]);
    let (block, balance) = client.balance(user().public()).await.unwrap();
    assert_eq!((block.height, balance), (before[1] + 1, 4_000_000_000));
    drop(sound);
    assert!(client.balance(user().public()).await.is_err());
}

/// A signed promise of a leader that was then cut off, and its transaction.
fn lost_without_a_lie(world: &World) -> (Promise, Transaction) {
    let ((first, _), victim) = (world.save(&world.transactions(1, 0)), world.transactions(1, 0));
    let fragment = *world.fragment(first.header(), Slot(1), &victim).header();
    world.save_in(Slot(2), &world.transactions(1, 0));
    world.settle();
    (Promise { id: victim[0].id(), index: 1, fragment, path: Vec::new(), backing: Backing::None }, victim[0].clone())
}

#[tokio::test]
async fn a_claim_ends_as_lost_once_most_nodes_have_tried_it_and_blocks_show_no_stake() {
    let world = World::new();
    let (promise, transaction) = lost_without_a_lie(&world);
    let [one, other, dead] = [(); 3].map(|()| Node::start(&world));
    let (most, half) = (client(&[&dead, &one, &other]), client(&[&one, &dead]).with_timeout(Duration::ZERO));
    drop(dead);
    let blocks = async {
        loop {
            tokio::time::sleep(Duration::from_millis(300)).await;
            world.settle();
        }
    };
    let claims = async { tokio::join!(most.claim(&promise, &transaction), half.claim(&promise, &transaction)) };
    let (most, half) = tokio::select! { fates = claims => fates, () = blocks => unreachable!() };
    assert!(matches!((&most, &half), (Ok(Fate::Lost), Err(_))), "{most:?}, {half:?}");
}

#[tokio::test]
async fn each_step_of_a_claim_outlasts_a_node_that_is_down() {
    let world = World::new();
    let (promise, transaction) = lost_without_a_lie(&world);
    let node = Node::start(&world);
    let client = client(&[&node]);
    drop(node);
    // It gives up only at its timeout, a minute later.
    let steps = async {
        tokio::select! {
            ended = client.claim(&promise, &transaction) => format!("claim: {ended:?}"),
            ended = client.is_late(Some(1)) => format!("is_late: {ended:?}"),
            ended = client.payment(&promise) => format!("payment: {ended:?}"),
        }
    };
    assert_eq!(timeout(Duration::from_secs(1), steps).await.ok(), None);
}

/// A chain at `slot`, whose time this machine's clock puts at `own_slot`.
fn chain_at(slot: u64, own_slot: u64) -> (Arc<World>, Node, Client) {
    let genesis = Genesis { time_ms: unix_ms() - own_slot * SLOT_MS, ..genesis() };
    let world = World::of(genesis.clone());
    for slot in 1..=slot {
        world.save_in(Slot(slot), &[]);
        world.settle();
    }
    let node = Node::start(&world);
    let client = Client::new(genesis, [&node.url]).unwrap().with_patience(Duration::from_secs(30));
    (world, node, client)
}

#[tokio::test]
async fn a_client_leaves_a_gateway_that_is_not_ready() {
    let (world, ready, sole) = chain_at(3, 3);
    let unready = Node::start(&world).acting(Conduct::Ignoring);
    let client = Client::new(sole.verifier().genesis().clone(), [&unready.url, &ready.url]).unwrap();
    expiry(&client.clone().with_patience(Duration::from_secs(30))).await;
    assert!(client.status().await.unwrap().ready);
}

async fn expiry(client: &Client) -> Slot {
    client.sign(&user(), 1, b"").await.unwrap().fields().expiry()
}

#[tokio::test]
async fn a_lone_node_moves_the_expiry_as_far_as_a_signed_schedule_goes() {
    let (_world, _node, client) = chain_at(90, 0);
    assert_eq!(expiry(&client).await, Slot(110));

    let (world, node, client) = chain_at(1, 20);
    node.set_conduct(Conduct::Refusing(Refusal::Unavailable));
    *node.backend.clock_ms.lock().unwrap() = Some(world.schedule().genesis().slot_start_ms(Slot(900_000)));
    assert!(expiry(&client).await < Slot(200));
}

#[tokio::test]
async fn a_running_chain_sets_the_expiry_though_every_clock_has_leapt() {
    let (_world, _node, client) = chain_at(3, 600);
    assert_eq!(expiry(&client).await, Slot(23));
}

#[tokio::test]
async fn an_unlisted_field_is_refused_even_if_it_is_null() {
    let world = World::new();
    let node = Node::start(&world);
    let (client, transaction) = (client(&[&node]), &world.transactions(1, 0)[0]);
    let promise = client.submit(transaction, Level::Saved).await.unwrap();
    let printed = json!(client.preconfirmation(promise, None).await.unwrap());
    let with_null = |at: &str, name: &str| {
        let mut edited = printed.clone();
        edited.pointer_mut(at).unwrap()[name] = Value::Null;
        Preconfirmation::from_json(&edited.to_string())
    };
    for (at, name) in [("", "pays"), ("/evidence", "sender"), ("/evidence/fragment/header", "pays")] {
        assert!(matches!(with_null(at, name), Err(Error::Mismatch(_))), "{name} at {at:?}");
    }
    with_null("", "sender").and(with_null("", "transaction")).unwrap();
}

#[tokio::test]
async fn a_stream_gives_up_on_a_node_that_never_answers_its_handshake() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", silent.local_addr().unwrap());
    let opened = timeout(Duration::from_secs(60), stream::connect(&url, false)).await.expect("it waits for ever");
    assert_eq!(opened.err().map(|error| error.kind()), Some(ErrorKind::TimedOut));
}

#[tokio::test]
async fn a_lookup_does_not_give_the_lost_promise_of_a_node_that_is_cut_off() {
    // The winner takes its index, leaves it vacant, or orders it again.
    for (others, is_ordered_again) in [(1, false), (0, false), (1, true)] {
        let [behind, world] = [World::new(), World::new()];
        let [_, sent] =
            [&behind, &world].map(|world| (world.save(&world.transactions(1, 0)), world.transactions(1, 0)).1);
        behind.save(&sent);
        world.save_in(Slot(2), &world.transactions(others, 0));
        world.finalize();
        if is_ordered_again {
            world.save(&sent);
        }
        let (cut_off, sound) = (Node::start(&behind), Node::start(&world));
        let (id, both) = (sent[0].id(), client(&[&cut_off, &sound]));
        assert_eq!(client(&[&cut_off]).lookup(id).await.unwrap().unwrap().index, 1);
        assert_eq!(both.lookup(id).await.unwrap().map(|promise| promise.index), is_ordered_again.then_some(2));
        assert_eq!(matches!(both.progress(id).await.unwrap().finding, Finding::Ordered { .. }), is_ordered_again);
    }
}

#[tokio::test]
async fn a_subscription_overtakes_a_node_that_trickles_before_it_gives_up_on_it() {
    let world = World::new();
    world.save(&world.transactions(1, 0));
    let (listener, sound) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Node::start(&world));
    let trickling = format!("http://{}", listener.local_addr().unwrap());
    let client = Client::new(genesis(), [&trickling, &sound.url]).unwrap();
    let trickle = async {
        let mut socket = tokio_tungstenite::accept_async(listener.accept().await.unwrap().0).await.unwrap();
        socket.get_mut().write_all(&[0x81, 126, 0xff, 0xff]).await.unwrap();
        while socket.get_mut().write_all(b" ").await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        std::future::pending().await
    };
    let mut subscription = client.subscribe(0, Level::Saved);
    let update = tokio::select! { update = subscription.next() => update, () = trickle => unreachable!() };
    assert!(matches!(update, Ok(Update::Entries(entries)) if entries.len() == 1));
    let metrics = http(&sound, "GET /metrics", b"").await;
    assert!(!metrics.contains("tw_subscribe"), "the page came only after it had left the other node");
}
