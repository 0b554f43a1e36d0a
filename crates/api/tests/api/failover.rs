//! The client against gateways that fail, stall and lie.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tidewater_client::{Client, Fate, Preconfirmation, Verifier, unix_ms};
use tidewater_rules::{Backing, Genesis, Level, Promise, Refusal, Slot};
use tokio::net::{TcpListener, TcpStream};

use crate::{
    node::{Conduct, Node, client, own_address},
    world::{World, genesis, user},
};

const SHORT: Duration = Duration::from_millis(100);

#[tokio::test]
async fn a_client_moves_past_every_kind_of_bad_gateway() {
    let world = World::new();
    world.save(&world.transactions(1, 0));
    world.leave_genesis_epoch();
    let conducts = [Conduct::Honest, Conduct::Ignoring, Conduct::Swapping, Conduct::Refusing(Refusal::BadSignature)];
    let [dead, ignoring, swapping, refusing] = conducts.map(|conduct| Node::start(&world).acting(conduct));
    let honest = Node::start(&world);
    let client = client(&[&dead, &ignoring, &swapping, &refusing, &honest]).with_patience(SHORT);
    drop(dead);
    let (transaction, promise) = client.send(&user(), 1, b"hello", Level::Saved).await.unwrap();
    assert_eq!((promise.id, promise.index, promise.level()), (transaction.id(), 1, Level::Saved));
    assert_eq!(client.submit(&transaction, Level::Saved).await.unwrap(), promise, "a repeat gets the same position");

    let printed = serde_json::to_string(&client.preconfirmation(promise, Some(&transaction)).await.unwrap()).unwrap();
    Preconfirmation::from_json(&printed).unwrap().verify(&Verifier::new(genesis())).unwrap();
}

#[tokio::test]
async fn one_wrong_clock_does_not_choose_the_expiry() {
    let world = World::new();
    let nodes = [(); 3].map(|()| Node::start(&world));
    // This machine's clock is years from the chain's, so only the nodes can agree.
    for wrong_slot in [115, 80, 5_000] {
        for (node, slot) in nodes.iter().zip([wrong_slot, 100, 100]) {
            *node.backend.clock_ms.lock().unwrap() = Some(genesis().slot_start_ms(Slot(slot)));
        }
        let transaction = client(&nodes.each_ref()).sign(&user(), 1, b"").await.unwrap();
        assert_eq!(transaction.fields().expiry(), Slot(120), "with a clock at slot {wrong_slot}");
    }
}

#[tokio::test]
async fn a_wait_for_settlement_outlives_the_gateway_and_a_lost_position() {
    let world = World::new();
    let (first, _) = world.save(&world.transactions(1, 0));
    let (doomed, other) = (Node::start(&world), Node::start(&world));
    let (client, transaction) = (client(&[&doomed, &other]), &world.transactions(1, 0)[0]);
    let upsets = async {
        world.log.watch().wait_for(|now| now.saved == 2).await.unwrap();
        drop(doomed);
        world.fork(first.header(), &world.transactions(1, 0));
        world.settle();
        world.log.watch().wait_for(|now| now.saved == 3).await.unwrap();
        world.settle();
    };
    let promise = tokio::join!(client.submit(transaction, Level::Settled), upsets).0.unwrap();
    assert_eq!((promise.id, promise.index, promise.level()), (transaction.id(), 2, Level::Settled));
    assert_eq!(client.lookup(transaction.id()).await.unwrap(), Some(promise));
}

#[tokio::test]
async fn a_promise_shown_to_one_client_alone_convicts_and_is_paid() {
    let world = World::new();
    let (node, victim) = (Node::start(&world), world.transactions(1, 0));
    let (first, _) = world.save(&world.transactions(1, 0));
    let hidden = world.fragment(first.header(), Slot(1), &victim);
    let lost =
        Promise { id: victim[0].id(), index: 1, fragment: *hidden.header(), path: Vec::new(), backing: Backing::None };
    let (kept, client) = (world.transactions(1, 0), client(&[&node]));
    let kept_promise = client.submit(&kept[0], Level::Saved).await.unwrap();
    world.settle();
    assert_eq!(client.fate(&lost).await.unwrap(), Fate::Lost);
    assert!(client.report(&kept_promise).await.unwrap().is_none());
    assert_eq!(client.claim(&kept_promise, &kept[0]).await.unwrap(), Fate::Settled);
    assert!(client.payment(&kept_promise).await.unwrap_err().to_string().contains("was kept"));

    let before = client.balance(user().public()).await.unwrap().1;
    let gateway = world.schedule().duty(Slot(1)).unwrap().leader;
    let block_after_the_claim = async {
        while world.claims() == 0 {
            tokio::time::sleep(SHORT).await;
        }
        world.settle();
    };
    let fate = tokio::join!(client.claim(&lost, &victim[0]), block_after_the_claim).0.unwrap();
    assert_eq!(fate, Fate::Claimed { gateway, closes_height: None });
    world.save_in(Slot(5), &[]);
    (0..3).for_each(|_| drop(world.settle()));
    let amount = client.payment(&lost).await.unwrap();
    assert!(amount > 0);
    assert_eq!(client.balance(user().public()).await.unwrap().1, before + amount);
    assert_eq!(client.claim(&lost, &victim[0]).await.unwrap(), Fate::Paid { gateway, amount });
    assert_eq!(client.offences().await.unwrap()[0].offender, gateway);
}

#[tokio::test]
async fn a_large_transaction_has_time_to_leave_for_a_gateway_that_answers_and_none_for_a_silent_one() {
    let world = World::new();
    let (node, transaction) = (Node::start(&world), &world.transactions(1, 128 << 10)[0]);
    let [silent, line] =
        [TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap()];
    let urls = [&silent, &line].map(|listener| format!("http://{}", listener.local_addr().unwrap()));
    let (address, uploads) = (node.address().to_owned(), Arc::new(AtomicUsize::new(0)));
    let counted = uploads.clone();
    // An upload is held up for twice the client's patience.
    tokio::spawn(async move {
        while let Ok((mut near, _)) = line.accept().await {
            let (mut far, counted, mut head) = (TcpStream::connect(&address).await.unwrap(), counted.clone(), [0; 512]);
            tokio::spawn(async move {
                let length = near.peek(&mut head).await.unwrap();
                if !String::from_utf8_lossy(&head[..length]).contains("tw_lengths") {
                    counted.fetch_add(1, Relaxed);
                    tokio::time::sleep(Duration::from_secs(4)).await;
                }
                tokio::io::copy_bidirectional(&mut near, &mut far).await.ok();
            });
        }
    });
    let client = Client::new(genesis(), urls).unwrap().with_patience(Duration::from_secs(2));
    client.with_timeout(Duration::from_secs(12)).submit(transaction, Level::Saved).await.unwrap();
    assert_eq!(uploads.load(Relaxed), 1);
}

/// A client whose first node answers one connection, and only after its turn. The second is silent, as all seem to be from afar.
async fn distant_client(node: &Node) -> Client {
    let [link, silent] =
        [TcpListener::bind(own_address()).await.unwrap(), TcpListener::bind(own_address()).await.unwrap()];
    let urls = [&link, &silent].map(|listener| format!("http://{}", listener.local_addr().unwrap()));
    let mut far = TcpStream::connect(node.address()).await.unwrap();
    tokio::spawn(async move {
        let ((mut near, _), _next) = (link.accept().await.unwrap(), silent.accept().await.unwrap());
        tokio::io::copy_bidirectional(&mut near, &mut far).await.ok();
    });
    Client::new(genesis(), urls).unwrap().with_timeout(Duration::from_secs(10))
}

#[tokio::test]
async fn a_signing_takes_a_status_that_comes_after_its_nodes_turn() {
    let node = Node::start(&World::new());
    *node.backend.clock_ms.lock().unwrap() = Some(genesis().slot_start_ms(Slot(100)));
    let transaction = distant_client(&node).await.sign(&user(), 1, b"").await.unwrap();
    assert!((121..=125).contains(&transaction.fields().expiry().0), "slots pass while it waits for the second node");
}

#[tokio::test]
async fn a_signing_on_a_slow_clock_waits_for_silent_nodes_only_once() {
    let genesis = Genesis { time_ms: unix_ms() + 86_400_000, ..genesis() };
    let (world, slot) = (World::of(genesis.clone()), genesis.first_epoch().end_slot + 1);
    world.save_in(Slot(slot.0 - 2), &[]);
    world.settle();
    world.save_in(slot, &[]);
    let (node, silent) = (Node::start(&world), [(); 4].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap()));
    let urls = silent.iter().map(|node| format!("http://{}", node.local_addr().unwrap())).chain([node.url.clone()]);
    let client = Client::new(genesis, urls).unwrap().with_patience(SHORT).with_timeout(Duration::from_secs(10));
    let key = user();
    let signed = tokio::time::timeout(Duration::from_secs(15), client.sign(&key, 1, b"")).await.unwrap().unwrap();
    assert!(signed.fields().expiry() >= slot + 20, "{}", signed.fields().expiry());
}

#[tokio::test]
async fn a_submission_takes_a_promise_that_comes_after_its_gateways_turn() {
    let world = World::new();
    let node = Node::start(&world);
    distant_client(&node).await.submit(&world.transactions(1, 0)[0], Level::Saved).await.unwrap();
}

#[tokio::test]
async fn nothing_is_signed_by_the_local_clock_alone() {
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(crate::world::genesis(), [format!("http://{}", silent.local_addr().unwrap())]).unwrap();
    let signed = client.with_timeout(Duration::from_millis(300)).sign(&user(), 0, b"pay").await;
    assert!(matches!(signed, Err(tidewater_client::Error::NoAnswer { .. })));
}

#[tokio::test]
async fn late_sends_go_through_a_second_gateway_and_the_client_is_back_at_its_first_later() {
    let world = World::new();
    world.save(&world.transactions(1, 0));
    let (first, second) = (Node::start(&world), Node::start(&world));
    // Nothing but a hedge can leave a silent gateway before this is over.
    let client = client(&[&first, &second]).with_patience(Duration::from_secs(50));
    let send = async || {
        let transaction = &world.transactions(1, 0)[0];
        let promise = tokio::time::timeout(Duration::from_secs(20), client.submit(transaction, Level::Saved)).await;
        assert_eq!(promise.expect("it has waited for a silent gateway").unwrap().id, transaction.id());
    };
    send().await;
    let first = first.acting(Conduct::Ignoring);
    for _ in 0..8 {
        send().await;
    }
    let (_first, _second) = (first.acting(Conduct::Honest), second.acting(Conduct::Ignoring));
    tokio::time::sleep(Duration::from_secs(4)).await;
    send().await;
}
