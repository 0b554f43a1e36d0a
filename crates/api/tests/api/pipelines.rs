//! Many sends of one client, directly and through proxies.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use futures_util::future::join_all;
use tidewater_client::{Client, Error, Outcome, Verifier, stream};
use tidewater_rules::{Level, Promise, Refusal, Slot};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::sleep,
};

use crate::{
    node::{Conduct, Node, own_address},
    world::{World, genesis, user},
};

/// Keeps what each connection has sent, and passes it on without `strip`.
struct Proxy {
    address: String,
    sent: Arc<Mutex<Vec<String>>>,
}

impl Proxy {
    async fn before(node: &Node, strip: &'static [&str]) -> Proxy {
        let (listener, far) = (TcpListener::bind(own_address()).await.unwrap(), node.address().to_owned());
        let proxy = Proxy { address: listener.local_addr().unwrap().to_string(), sent: Arc::default() };
        let sent = proxy.sent.clone();
        tokio::spawn(async move {
            while let (Ok((near, _)), Ok(far)) = (listener.accept().await, TcpStream::connect(&far).await) {
                tokio::spawn(relay(near, far, strip, sent.clone()));
            }
        });
        proxy
    }

    fn count(&self, text: &str) -> usize {
        self.sent.lock().unwrap().iter().map(|sent| sent.matches(text).count()).sum()
    }

    fn streamed_bytes(&self) -> usize {
        let sent = self.sent.lock().unwrap();
        sent.iter().filter_map(|sent| Some(sent.strip_prefix("GET /stream")?.split_once("\r\n\r\n")?.1.len())).sum()
    }

    async fn open_stream(&self, client: &Client, level: Level) {
        while self.streamed_bytes() == 0 {
            send_many(client, 2, level).await;
        }
    }
}

async fn relay(mut near: TcpStream, mut far: TcpStream, strip: &[&str], sent: Arc<Mutex<Vec<String>>>) {
    let ((mut from_near, mut to_near), (mut from_far, mut to_far)) = (near.split(), far.split());
    let place = {
        let mut sent = sent.lock().unwrap();
        sent.push(String::new());
        sent.len() - 1
    };
    let forward = async {
        let mut bytes = Vec::with_capacity(1 << 16);
        while from_near.read_buf(&mut bytes).await? > 0 {
            let text = String::from_iter(bytes.drain(..).map(char::from));
            sent.lock().unwrap()[place] += &text;
            let text = strip.iter().fold(text, |text, part| text.replace(part, ""));
            to_far.write_all(&Vec::from_iter(text.chars().map(|char| char as u8))).await?;
        }
        std::io::Result::Ok(())
    };
    tokio::select! {
        _ = forward => {}
        _ = tokio::io::copy(&mut from_far, &mut to_near) => {}
    }
}

async fn send_many(client: &Client, count: usize, level: Level) -> Vec<Promise> {
    let key = user();
    let sends = join_all((0..count).map(|_| client.send(&key, rand::random(), b"many", level))).await;
    let own = |(transaction, promise): (tidewater_rules::Transaction, Promise)| {
        assert!(promise.id == transaction.id() && promise.level() >= level);
        promise
    };
    sends.into_iter().map(|sent| own(sent.unwrap())).collect()
}

fn assert_kept(promises: &[Promise], world: &World) {
    let stranger = Verifier::starting_from(world.schedule());
    for promise in promises {
        stranger.promise(promise).unwrap();
        assert_eq!(world.log.find(&promise.id).unwrap(), Some(promise.index));
    }
}

const UPGRADES: &[&str] = &["Upgrade: tidewater-stream/1\r\n", "Upgrade: websocket\r\n"];

#[tokio::test]
async fn sends_share_a_few_connections_a_reading_of_the_slot_and_an_epoch() {
    for strip in [&[], UPGRADES] {
        let world = World::new();
        world.save(&world.transactions(1, 0));
        world.leave_genesis_epoch();
        let node = Node::start(&world);
        let proxy = Proxy::before(&node, strip).await;
        let client = Client::new(genesis(), [&proxy.address]).unwrap().with_patience(Duration::from_secs(20));
        assert_kept(&send_many(&client, 3000, Level::Saved).await, &world);
        assert_eq!((proxy.streamed_bytes() > 0, proxy.count("tw_epoch")), (strip.is_empty(), 1));
        assert!(proxy.count("tw_status") < 5 && proxy.sent.lock().unwrap().len() < 15);
    }
}

#[tokio::test]
async fn waits_beyond_saved_share_their_calls() {
    for (level, most_calls) in [(Level::Final, 30), (Level::Settled, 100)] {
        let world = World::new();
        let node = Node::start(&world);
        let proxy = Proxy::before(&node, &[]).await;
        let client = Client::new(genesis(), [&proxy.address]).unwrap().with_patience(Duration::from_secs(20));
        let mut sends = JoinSet::new();
        // In 40 fragments at least.
        for round in 1..=40 {
            let client = client.clone();
            sends.spawn(async move { send_many(&client, 10, level).await });
            while world.log.lengths().saved < 10 * round {
                sleep(Duration::from_millis(1)).await;
            }
        }
        // Answers come in order, so all the others are waiting by then.
        send_many(&client, 1, Level::Saved).await;
        let before = proxy.count("tw_promise");
        world.finalize();
        if level == Level::Settled {
            world.settle();
        }
        let promises = sends.join_all().await.concat();
        assert_kept(&promises, &world);
        let calls = proxy.count("tw_promise") - before;
        assert!(calls <= most_calls && proxy.sent.lock().unwrap().len() < 60, "{calls} calls");
    }
}

#[tokio::test]
async fn a_stream_gives_signed_promises_to_those_who_ask_for_no_more() {
    let world = World::new();
    let node = Node::start(&world);
    let proxy = Proxy::before(&node, &[]).await;
    let client = Client::new(genesis(), [&proxy.address]).unwrap();
    proxy.open_stream(&client, Level::Signed).await;
    let calls = proxy.count("tw_submit");
    for _ in 0..3 {
        assert!(send_many(&client, 20, Level::Signed).await.iter().all(|promise| promise.level() == Level::Signed));
    }
    assert_eq!(proxy.count("tw_submit"), calls, "the saved answers that follow do not break the stream");
}

#[tokio::test]
async fn the_sends_on_a_stream_move_past_every_kind_of_bad_gateway() {
    let refusing = Conduct::Refusing(Refusal::Overloaded);
    for conduct in [None, Some(Conduct::Ignoring), Some(Conduct::Swapping), Some(refusing)] {
        let world = World::new();
        let (bad, honest) = (Node::start(&world), Node::start(&world));
        let proxy = Proxy::before(&bad, &[]).await;
        let client = Client::new(genesis(), [&proxy.address, &honest.url]).unwrap();
        proxy.open_stream(&client.clone().with_patience(Duration::from_secs(20)), Level::Saved).await;
        let _bad = conduct.map(|conduct| bad.acting(conduct));
        assert_kept(&send_many(&client, 300, Level::Saved).await, &world);
    }
}

#[tokio::test]
async fn when_an_ordered_sender_fails_all_that_it_has_signed_fail_with_it() {
    let genesis = tidewater_rules::Genesis { version: 5, ..genesis() };
    let node = Node::start(&World::of(genesis.clone())).acting(Conduct::Refusing(Refusal::NotAGateway));
    let (mut sender, mut all) = (Client::new(genesis, [&node.url]).unwrap().ordered(user()), Vec::new());
    let refusal = loop {
        match sender.send(0, b"in order").await {
            Ok(sent) => all.push(sent),
            Err(error) => break error,
        }
    };
    assert!(all.len() > 1 && matches!(refusal, Error::Refused(Refusal::PredecessorMissing)));
    for sent in all {
        let sent_id = sent.transaction.id();
        assert!(matches!(sent.promise().await, Err(Error::Unknown { id, .. }) if id == sent_id));
    }
}

#[tokio::test]
async fn a_urls_credentials_go_with_every_request_and_into_no_message() {
    let world = World::new();
    let node = Node::start(&world);
    let proxy = Proxy::before(&node, &["&key=s3cret"]).await;
    let client = Client::new(genesis(), [format!("http://me:s%40cret@{}/?key=s3cret", proxy.address)]).unwrap();
    proxy.open_stream(&client, Level::Saved).await;
    client.read(0, Level::Saved).await.unwrap().unwrap();
    client.subscribe(0, Level::Saved).next().await.unwrap();
    let counts = [" HTTP/1.1\r\n", "key=s3cret HTTP/1.1\r\n", "Basic bWU6c0BjcmV0\r\n"].map(|text| proxy.count(text));
    assert!(counts == [counts[0]; 3] && proxy.count("websocket") > 0, "{counts:?}");
    drop(node);
    let bad_url = Client::new(genesis(), ["http://me:secret@host:port/?key=secret"]).err().unwrap();
    let messages = format!("{:?} {bad_url}", client.status().await.unwrap_err());
    assert!(!messages.contains("cret"), "{messages}");
}

#[tokio::test]
async fn a_proxy_that_drops_an_upgrade_is_named() {
    let node = Node::start(&World::new());
    let proxy = Proxy::before(&node, UPGRADES).await;
    let client = Client::new(genesis(), [&proxy.address]).unwrap();
    let reading = client.subscribe(0, Level::Saved).next().await.unwrap_err().to_string();
    assert!(reading.contains("a proxy has dropped the WebSocket upgrade"), "{reading}");
    let streaming = stream::connect(&proxy.address, false).await.err().unwrap().to_string();
    assert!(streaming.contains("a proxy has dropped the stream's upgrade"), "{streaming}");
}

#[tokio::test]
async fn sends_that_time_out_together_and_their_lookups_open_few_connections() {
    let world = World::new();
    let node = Node::start(&world).acting(Conduct::Ignoring);
    let proxy = Proxy::before(&node, &[]).await;
    let client = Client::new(genesis(), [&proxy.address]).unwrap().with_timeout(Duration::from_secs(2));
    let sent = world.transactions(500, 0);
    let verdicts = join_all(sent.iter().map(|transaction| client.submit(transaction, Level::Saved))).await;
    assert!(verdicts.iter().all(|verdict| matches!(verdict, Err(Error::Unknown { .. }))));
    assert!(proxy.count("tw_lookup") <= 60, "{} lookups", proxy.count("tw_lookup"));
    join_all(sent.iter().map(|transaction| client.lookup(transaction.id()))).await;
    let connections = proxy.sent.lock().unwrap().len();
    assert!(connections <= 100, "{connections} connections");
}

#[tokio::test]
async fn expired_transactions_share_the_search_of_the_log() {
    let world = World::new();
    let sign = |nonce| tidewater_rules::Transaction::sign(&world.chain, &user(), nonce, Slot(3), b"pay").unwrap();
    let sent = Vec::from_iter((0..200).map(sign));
    world.save(&sent[..1]);
    world.save_in(Slot(5), &[]);
    world.finalize();
    let node = Node::start(&world);
    let proxy = Proxy::before(&node, &[]).await;
    let client = Client::new(genesis(), [&proxy.address]).unwrap();
    let outcomes = join_all(sent.iter().map(|transaction| client.outcome(transaction))).await;
    let is_ordered = outcomes.into_iter().map(|outcome| outcome.unwrap() != Outcome::NeverOrdered);
    assert!(is_ordered.eq((0..200).map(|nonce| nonce == 0)));
    assert!(proxy.count("GET /log") < 100, "{} reads", proxy.count("GET /log"));
}

#[tokio::test]
async fn a_node_that_lacks_what_a_read_asks_for_keeps_its_place_for_sends() {
    let world = World::new();
    let (first, second) = (Node::start(&World::new()), Node::start(&world));
    let proxy = Proxy::before(&first, &[]).await;
    let client = Client::new(genesis(), [&proxy.address, &second.url]).unwrap().with_patience(Duration::from_secs(20));
    let sent = world.transactions(2, 0);
    world.save(&sent[..1]);
    client.lookup(sent[0].id()).await.unwrap().unwrap();
    client.submit(&sent[1], Level::Saved).await.unwrap();
    assert_eq!(proxy.count("tw_submit"), 1);
}

#[tokio::test]
async fn a_feed_that_no_node_brings_further_says_so() {
    let node = Node::start(&World::new());
    let client = Client::new(genesis(), [&node.url]).unwrap().with_timeout(Duration::from_millis(500));
    let mut feed = client.feed(Default::default());
    let stall =
        async { while !feed.next().await.unwrap().is_err_and(|error| error.to_string().contains("any further")) {} };
    tokio::time::timeout(Duration::from_secs(60), stall).await.expect("it waits in silence");
}
