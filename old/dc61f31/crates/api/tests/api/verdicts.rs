//! A submission ends as proved done, proved impossible or unknown, whatever the nodes say.

use std::{sync::Arc, time::Duration};

use tidewater_api::Limits;
use tidewater_client::{
    Client, Error, Outcome,
    wire::{Cause, Hex, Submit},
};
use tidewater_rules::{ChainId, Hash, Level, Promise, Refusal, Slot, Transaction};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use crate::{
    node::{Conduct, Node, client, own_address},
    world::{World, genesis, open_store, user},
};

const SHORT: Duration = Duration::from_millis(100);
const AMPLE: Duration = Duration::from_secs(30);
const REFUSALS: [Refusal; 6] = [
    Refusal::Overloaded,
    Refusal::Unavailable,
    Refusal::ExpiryTooFar,
    Refusal::BadSignature,
    Refusal::NotAGateway,
    Refusal::Expired,
];

#[tokio::test]
async fn no_word_of_a_gateway_makes_a_refusal() {
    let world = World::new();
    let (_writer, empty, _folder) = open_store(&world.chain);
    let liar = Node::with(&world, empty, Limits::default());
    for refusal in REFUSALS {
        liar.set_conduct(Conduct::Denying(refusal));
        let sent = client(&[&liar]).with_timeout(3 * SHORT).send(&user(), 1, b"pay", Level::Saved).await;
        assert!(matches!(sent, Err(Error::Unknown { .. })), "{refusal:?} gave {sent:?}");
    }
}

#[tokio::test]
async fn a_refusal_after_another_gateways_silence_leaves_the_outcome_unknown() {
    let world = World::new();
    let [ignoring, refusing] =
        [Conduct::Ignoring, Conduct::Refusing(Refusal::ExpiryTooFar)].map(|c| Node::start(&world).acting(c));
    let both = client(&[&ignoring, &refusing]).with_patience(SHORT).with_timeout(4 * SHORT);
    let sent = both.submit(&world.transactions(1, 0)[0], Level::Saved).await;
    assert!(matches!(sent, Err(Error::Unknown { .. })), "{sent:?}");
}

#[tokio::test]
async fn a_promise_that_any_node_holds_ends_a_submission() {
    let world = World::new();
    let (_writer, empty, _folder) = open_store(&world.chain);
    let liar = Node::with(&world, empty, Limits::default()).acting(Conduct::Denying(Refusal::BadSignature));
    let follower = Node::start(&world).acting(Conduct::Refusing(Refusal::NotAGateway));
    let (client, transaction) = (client(&[&liar, &follower]).with_patience(AMPLE), &world.transactions(1, 0)[0]);
    assert_eq!(client.submit(transaction, Level::Saved).await.unwrap().index, 0);
    assert_eq!(client.lookup(transaction.id()).await.unwrap().unwrap().index, 0, "a null means: ask the next");

    follower.set_conduct(Conduct::Refusing(Refusal::Expired));
    let expired = crate::node::client(&[&follower]).submit(transaction, Level::Saved).await;
    assert_eq!(expired.unwrap().index, 0, "expired, but ordered");
}

#[tokio::test]
async fn a_failure_is_certain_only_if_the_client_can_see_why() {
    let world = World::new();
    let node = Node::start(&world);
    let foreign = Transaction::sign(&ChainId::new(Hash::ZERO), &user(), 1, Slot(30), b"").unwrap();
    let client = client(&[&node]);
    assert!(matches!(client.submit(&foreign, Level::Saved).await, Err(Error::Refused(Refusal::WrongChain))));

    let (sent_before, _) = client.send(&user(), 1, b"", Level::Saved).await.unwrap();
    let client = crate::node::client(&[&node]);
    drop(node);
    assert!(matches!(client.send(&user(), 2, b"", Level::Saved).await, Err(Error::Unreachable { .. })));
    assert!(matches!(client.submit(&sent_before, Level::Saved).await, Err(Error::Unknown { .. })));
}

#[tokio::test]
async fn a_gateway_that_stops_before_its_promise_is_checked_leaves_the_outcome_unknown() {
    let world = World::new();
    world.leave_genesis_epoch();
    let transactions = world.transactions(1, 0);
    world.save(&transactions);
    let body = serde_json::json!({ "result": world.log.promise(0, Level::Saved).unwrap() }).to_string();
    let gateway = TcpListener::bind(own_address()).await.unwrap();
    let client = Client::new(genesis(), [format!("http://{}", gateway.local_addr().unwrap())]).unwrap();
    tokio::spawn(async move {
        let (mut socket, _) = gateway.accept().await.unwrap();
        drop(gateway);
        while socket.read_u8().await.unwrap() != b'}' {}
        let head = format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", body.len());
        socket.write_all((head + &body).as_bytes()).await.unwrap();
        _ = socket.read_to_end(&mut Vec::new()).await;
    });
    let sent = client.with_timeout(10 * SHORT).submit_new(&transactions[0], Level::Saved).await;
    assert!(matches!(sent, Err(Error::Unknown { .. })), "{sent:?}");
}

/// Submits a transaction that expires in slot 3, whose position another takes. The chain goes on to `slot`, and the
/// gateway then answers with `refusal`.
async fn lose_a_position(world: &Arc<World>, slot: Slot, refusal: Refusal) -> (Transaction, Error) {
    let (first, _) = world.save(&world.transactions(1, 0));
    let gateway = Node::start(world);
    let transaction = Transaction::sign(&world.chain, &user(), 1, Slot(3), b"pay").unwrap();
    let client = client(&[&gateway]).with_patience(AMPLE);
    let upsets = async {
        world.log.watch().wait_for(|now| now.saved == 2).await.unwrap();
        gateway.set_conduct(Conduct::Refusing(refusal));
        world.store(&world.fragment(first.header(), slot, &world.transactions(1, 0)));
        world.finalize();
    };
    let error = tokio::join!(client.submit(&transaction, Level::Final), upsets).0.unwrap_err();
    (transaction, error)
}

#[tokio::test]
async fn a_broken_promise_is_a_failure_only_once_its_transaction_has_expired() {
    let world = World::new();
    let (transaction, error) = lose_a_position(&world, Slot(2), Refusal::NotAGateway).await;
    let Error::Unknown { id, expiry, broken: Some(broken), .. } = error else { panic!("{error:?}") };
    assert_eq!((broken.id, broken.index), (transaction.id(), 1));
    world.save(&[transaction]);
    world.finalize();
    let outcome = client(&[&Node::start(&world)]).outcome_of(id, expiry).await.unwrap();
    assert!(matches!(outcome, Outcome::Ordered(promise) if promise.index == 2));

    let (_, error) = lose_a_position(&World::new(), Slot(4), Refusal::Expired).await;
    assert!(matches!(&error, Error::Lost(promise) if promise.index == 1), "{error:?}");
}

#[tokio::test]
async fn a_gateway_that_may_not_search_for_an_expired_repeat_does_not_refuse_it() {
    let world = World::new();
    let transaction = &world.transactions(1, 0)[0];
    world.save(std::slice::from_ref(transaction));
    let limits = Limits { trusted: Vec::new(), client_read_bytes_per_s: 1_000, ..Limits::default() };
    let node = Node::with(&world, world.log.clone(), limits).acting(Conduct::Refusing(Refusal::Expired));
    let submit = Submit { transaction: Hex(transaction.bytes().clone()), wait: Level::Saved, timeout_ms: None };
    let failure = loop {
        if let Err(failure) = node.rpc().call::<Promise>("tw_submit", &submit).await {
            break failure;
        }
    };
    assert!(matches!(&failure, Error::Rpc(error) if error.cause() == Cause::Unknown), "{failure:?}");
}

#[tokio::test]
async fn a_wait_whose_position_is_taken_blames_nobody() {
    let world = World::new();
    let (first, _) = world.save(&world.transactions(1, 0));
    let (node, transaction) = (Node::start(&world), Hex(world.transactions(1, 0)[0].bytes().clone()));
    let (rpc, submit) = (node.rpc(), Submit { transaction, wait: Level::Final, timeout_ms: Some(30_000) });
    let takeover = async {
        world.log.watch().wait_for(|now| now.saved == 2).await.unwrap();
        world.store(&world.fragment(first.header(), Slot(2), &world.transactions(1, 0)));
        world.finalize();
    };
    let said =
        tokio::join!(rpc.call_within::<Promise>("tw_submit", submit, AMPLE), takeover).0.unwrap_err().to_string();
    assert!(said.contains("taken its position") && !said.contains("leader"), "{said}");
}

#[tokio::test]
async fn an_expiry_that_is_too_far_ahead_is_worth_another_try() {
    let world = World::new();
    let node = Node::start(&world).acting(Conduct::Refusing(Refusal::ExpiryTooFar));
    let call = crate::calls::submit(&world.transactions(1, 0)[0]).to_string();
    let answer = crate::calls::http(&node, "POST /", call.as_bytes()).await;
    assert!(answer.contains(r#"{"cause":"expiry_too_far","retry_after_ms":2000}"#), "{answer}");

    let (client, transaction) = (client(&[&node]).with_patience(AMPLE), &world.transactions(1, 0)[0]);
    let slots_pass = async {
        while !crate::calls::http(&node, "GET /metrics", b"").await.contains(r#"cause="expiry_too_far"} 2"#) {
            tokio::time::sleep(SHORT).await;
        }
        node.set_conduct(Conduct::Honest);
        std::future::pending().await
    };
    tokio::select! { sent = client.submit(transaction, Level::Saved) => drop(sent.unwrap()), () = slots_pass => {} }
}

#[tokio::test]
async fn a_wait_sends_again_what_has_lost_on_a_quiet_chain() {
    let (behind, world) = (World::new(), World::new());
    world.save_in(Slot(2), &[]);
    world.finalize();
    let (doomed, sound) = (Node::start(&behind), Node::start(&world));
    let (client, transaction) = (client(&[&doomed, &sound]).with_patience(AMPLE), &world.transactions(1, 0)[0]);
    let checkpoint = async {
        world.log.watch().wait_for(|now| now.saved == 1).await.unwrap();
        world.finalize();
        std::future::pending().await
    };
    let promise = tokio::select! { sent = client.submit(transaction, Level::Final) => sent.unwrap(), never = checkpoint => never };
    assert_eq!((behind.log.lengths().saved, promise.index, promise.fragment.slot), (1, 0, Slot(2)));
}

#[tokio::test]
async fn a_wait_that_times_out_gives_the_promise_that_it_holds() {
    let world = World::new();
    let (node, transaction) = (Node::start(&world), &world.transactions(1, 0)[0]);
    let mut timeout = SHORT;
    // On a busy machine the time may be up before anything is saved.
    let held = loop {
        match client(&[&node]).with_timeout(timeout).submit(transaction, Level::Final).await {
            Err(Error::Unknown { held, last, .. }) if last.to_string().contains("it was saved") => break held,
            _ => timeout *= 2,
        }
    };
    assert_eq!(held.map(|promise| (promise.id, promise.level())), Some((transaction.id(), Level::Saved)));
}

#[test]
fn a_leaders_promise_does_not_vouch_for_a_forged_sender() {
    let world = World::new();
    let genuine = world.transactions(1, 8).remove(0);
    let mut bytes = genuine.bytes().to_vec();
    *bytes.iter_mut().nth_back(64).unwrap() ^= 1;
    let verifies = |transaction: Transaction| {
        let fragment = *world.fragment(&world.tip(), Slot(1), std::slice::from_ref(&transaction)).header();
        let backing = tidewater_rules::Backing::None;
        let promise = Promise { id: transaction.id(), index: 0, fragment, path: Vec::new(), backing };
        let printed = tidewater_client::Preconfirmation::new(&world.chain, promise, Vec::new(), Some(&transaction));
        printed.verify(&tidewater_client::Verifier::new(genesis())).is_ok()
    };
    assert_eq!([genuine, Transaction::parse(bytes.into()).unwrap()].map(verifies), [true, false]);
}
