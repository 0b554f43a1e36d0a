//! The feed: every reader ends with the same events, wherever it began and whatever its nodes do.

use std::{sync::Arc, time::Duration};

use axum::{Router, extract::RawQuery, routing};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tidewater_api::Limits;
use tidewater_client::{
    Client, Cursor, Error, Event, Feed, FeedOptions, Rpc,
    wire::{Cause, FeedPage, RpcError},
};
use tidewater_inbox::{Action, Request};
use tidewater_rules::*;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::timeout,
};

use crate::{
    node::Node,
    world::{Quirks, World, gateway_key, genesis, open_store, user},
};

type Events = Vec<(Cursor, Event)>;

const PATIENCE: Duration = Duration::from_secs(30);

struct Chain {
    world: Arc<World>,
    node: Node,
    queued: u64,
    block: Option<Arc<SignedBlock>>,
}

impl Chain {
    fn new() -> Chain {
        let world = World::of(Genesis { version: 5, grace_ms: 0, lookahead_slots: 400, ..genesis() });
        Chain { node: Node::start(&world), world, queued: 0, block: None }
    }

    fn client(&self, urls: &[&str]) -> Client {
        Client::new(self.world.schedule().genesis().clone(), urls).unwrap()
    }

    fn feed(&self, after: Option<Cursor>) -> Feed {
        self.client(&[&self.node.url]).feed(FeedOptions { after, ..FeedOptions::default() })
    }

    /// An opening names the latest block.
    fn sign(&self, parent: &Header, slot: u64, count: u64, closing: bool) -> Arc<Fragment> {
        let (world, slot) = (&self.world, Slot(slot));
        let block = self.block.clone().filter(|block| block.value.height > parent.ledger_height);
        let opening = (slot > parent.slot)
            .then(|| (slot, Opening { block, ..Opening::new(Vec::new(), Basis::Closing(*parent)) }));
        let (leader, entries) =
            (gateway_key(world.schedule().duty(slot).unwrap().leader), world.transactions(count, 1));
        let time_ms = parent.time_ms + 10;
        Arc::new(Fragment::sign_at(&world.chain, &leader, parent, opening, entries.iter().collect(), closing, time_ms))
    }

    fn save(&self, slot: u64, count: u64) -> Header {
        self.world.save_signed(self.sign(&self.world.tip(), slot, count, false)).0.header().header
    }

    fn close(&self) {
        self.world.save_signed(self.sign(&self.world.tip(), self.world.tip().slot.0, 0, true));
    }

    /// A takeover in `slot` builds on `parent`, and becomes final.
    fn take_over(&self, parent: &Header, slot: u64) {
        self.world.drop_after(parent);
        self.save(slot, 1);
        self.world.finalize();
    }

    /// Makes a block that settles the log and queues so many messages.
    fn settle(&mut self, messages: u64) {
        for _ in 0..messages {
            let action = Action::Enqueue { amount: self.queued, payload: vec![7; 3] };
            self.world.apply(Request::order(&self.world.chain, &user(), self.queued, action)).unwrap();
            self.queued += 1;
        }
        self.block = Some(self.world.settle());
    }

    /// A slot that closes, one that is taken over, and one that brings the messages of several blocks.
    fn usual() -> Chain {
        let mut chain = Chain::new();
        chain.save(1, 2);
        chain.close();
        chain.settle(2);
        chain.save(2, 1);
        [1, 0, 0, 2, 0].into_iter().for_each(|messages| chain.settle(messages));
        chain.save(5, 0);
        chain.world.finalize();
        chain.save(5, 3);
        chain.close();
        chain
    }

    /// What a reader gets that begins now, and stops at the log's end.
    async fn read(&self, urls: &[&str], after: Option<Cursor>, level: Level) -> Events {
        let until = Some(self.client(&[&self.node.url]).feed_end(level).await.unwrap());
        let (mut feed, mut events) = (self.client(urls).feed(FeedOptions { after, level, until }), Vec::new());
        while let Some(next) = timeout(PATIENCE, feed.next()).await.unwrap() {
            events.push(next.unwrap());
        }
        events
    }

    async fn history(&self) -> Events {
        standing(&self.read(&[&self.node.url], None, Level::Saved).await)
    }

    /// Reads on until the reader has all that a new one gets.
    async fn catch_up(&self, feed: &mut Feed, events: &mut Events) {
        let history = self.history().await;
        while standing(events).last() != history.last() {
            events.push(next(feed).await.unwrap());
        }
        assert_eq!(standing(events), history);
    }
}

async fn next(feed: &mut Feed) -> Result<(Cursor, Event), Error> {
    timeout(PATIENCE, feed.next()).await.unwrap().unwrap()
}

/// What an engine is left with. Each event about another must name one that it has.
fn standing(events: &[(Cursor, Event)]) -> Events {
    let mut kept = Events::new();
    for (cursor, event) in events {
        let (Event::Final { length } | Event::Settled { length } | Event::Rewind { length }) = event else {
            assert!(kept.last().is_none_or(|(last, _)| last < cursor));
            kept.push((*cursor, event.clone()));
            continue;
        };
        let reached = kept.iter().position(|(other, _)| other == cursor).map_or(0, |place| place + 1);
        assert!(reached > 0 || cursor.position() == Position::default(), "{event:?} names no event");
        let count =
            |(_, event): &(_, Event)| if let Event::Fragment { entries, .. } = event { entries.len() } else { 0 };
        assert_eq!(kept[..reached].iter().map(count).sum::<usize>() as u64, *length);
        if matches!(event, Event::Rewind { .. }) {
            kept.truncate(reached);
        }
    }
    kept
}

fn words(events: &[(Cursor, Event)]) -> String {
    let word = |(_, event): &(Cursor, Event)| match event {
        Event::Slot { slot, time_ms, ledger_height } => format!("[{slot}@{time_ms}^{ledger_height}"),
        Event::Message(message) => format!("m{}", message.number),
        Event::Fragment { entries, .. } => format!("+{}", entries.len()),
        Event::SlotClosed { slot } => format!("{slot}]"),
        Event::Final { length } => format!("final:{length}"),
        Event::Settled { length } => format!("settled:{length}"),
        Event::Rewind { length } => format!("rewind:{length}"),
    };
    Vec::from_iter(events.iter().map(word)).join(" ")
}

async fn expect(feed: &mut Feed, expected: &str) -> Events {
    let mut events = Vec::new();
    for _ in expected.split(' ') {
        events.push(next(feed).await.unwrap());
    }
    assert_eq!(words(&events), expected);
    events
}

/// Stands in front of a node, and changes its pages and its answers to calls.
async fn liar(node: &Node, twist_page: fn(&mut FeedPage), twist_result: fn(&mut Value)) -> String {
    let (address, rpc) = (node.address().to_owned(), Rpc::new(&node.url).unwrap());
    let page = async move |RawQuery(query): RawQuery| {
        let (mut socket, mut response) = (TcpStream::connect(address).await.unwrap(), Vec::new());
        socket.write_all(format!("GET /feed?{} HTTP/1.0\r\n\r\n", query.unwrap()).as_bytes()).await.unwrap();
        socket.read_to_end(&mut response).await.unwrap();
        let body = response.windows(4).position(|four| four == b"\r\n\r\n").unwrap() + 4;
        let mut page = borsh::from_slice(&response[body..]).unwrap();
        twist_page(&mut page);
        encode(&page)
    };
    let call = async move |body: String| {
        let call: Value = serde_json::from_str(&body).unwrap();
        let mut result: Value = rpc.call(call["method"].as_str().unwrap(), &call["params"]).await.unwrap();
        twist_result(&mut result);
        json!({ "result": result }).to_string()
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = Router::new().route("/feed", routing::get(page)).route("/", routing::post(call));
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[tokio::test]
async fn a_live_reader_hears_of_each_step_with_no_further_entry() {
    let mut chain = Chain::new();
    let mut feed = chain.feed(None);
    chain.save(1, 1);
    expect(&mut feed, "[1@10^0 +1").await;
    chain.close();
    let closed = expect(&mut feed, "+0 1]").await[1].0;
    chain.world.finalize();
    assert_eq!(expect(&mut feed, "final:1").await[0].0, closed);
    chain.settle(1);
    assert_eq!(expect(&mut feed, "settled:1").await[0].0, closed);
    chain.save(2, 0);
    expect(&mut feed, "[2@30^1 m0 +0").await;
    chain.save(4, 0);
    expect(&mut feed, "2] [4@40^1 +0").await;
}

#[tokio::test]
async fn a_reader_resumes_after_any_event_from_a_store_or_from_the_ledger() {
    let mut chain = Chain::usual();
    let history = chain.history().await;
    assert_eq!(words(&history), "[1@10^0 +2 +0 1] [2@30^1 m0 m1 +1 2] [5@40^6 m2 m3 m4 +0 +3 +0 5]");
    for (level, length) in [(Level::Final, 14), (Level::Settled, 8)] {
        assert_eq!(standing(&chain.read(&[&chain.node.url], None, level).await), history[..length]);
    }
    let (writer, log, _folder) = open_store(&chain.world.chain);
    let newcomer = Node::with(&chain.world, log, Limits::default());
    for url in [chain.node.url.clone(), newcomer.url.clone()] {
        for (place, (cursor, _)) in history.iter().enumerate() {
            let rest = chain.read(&[&url], Some(cursor.to_string().parse().unwrap()), Level::Saved).await;
            assert_eq!(standing(&[&history[..=place], &rest].concat()), history);
        }
        chain.settle(0);
        _ = writer.start_from(chain.world.log.checkpoint());
    }
    assert_eq!(newcomer.log().first_index(), 6);
}

#[tokio::test]
async fn a_rewind_keeps_what_is_final_and_reopens_the_slot() {
    let chain = Chain::new();
    let mut feed = chain.feed(None);
    let kept = chain.save(1, 2);
    chain.save(1, 3);
    chain.close();
    let given = expect(&mut feed, "[1@10^0 +2 +3 +0 1]").await;
    chain.world.store(&chain.sign(&kept, 1, 4, false));
    chain.take_over(&chain.world.tip(), 2);
    let events = expect(&mut feed, "final:2 rewind:2 +4 1] [2@30^0 +1 final:7").await;
    assert_eq!(events[1].0, given[1].0);
}

#[tokio::test]
async fn a_cursor_that_has_lost_meanwhile_rewinds_to_the_block_before_or_is_refused() {
    let mut chain = Chain::usual();
    let before = chain.world.tip();
    chain.settle(1);
    chain.save(70, 2);
    chain.save(71, 1);
    let lost = chain.history().await;
    chain.take_over(&before, 72);

    let events = expect(&mut chain.feed(Some(lost[lost.len() - 4].0)), "rewind:6 [72@70^7 m5 +1 final:7").await;
    assert_eq!(standing(&[&lost[..], &events].concat()), chain.history().await);
    let mut too_deep = chain.feed(Some(lost[lost.len() - 1].0));
    assert!(matches!(next(&mut too_deep).await, Err(Error::LostCursor)));
    assert!(too_deep.next().await.is_none());
}

#[tokio::test]
async fn a_running_reader_is_told_that_a_sign_off_has_replaced_what_was_final() {
    for has_saved_tail in [false, true] {
        let (old, new) = (Chain::new(), Chain::new());
        old.take_over(&old.world.tip(), 1);
        let mut feed = old.client(&[&old.node.url, &new.node.url]).feed(FeedOptions::default());
        expect(&mut feed, "[1@10^0 +1 final:1").await;
        if has_saved_tail {
            old.save(1, 1);
            expect(&mut feed, "+1").await;
        }
        new.take_over(&new.world.tip(), 3);
        assert!(matches!(next(&mut feed).await, Err(Error::LostCursor)));
    }
}

#[tokio::test]
async fn a_node_on_a_branch_that_has_lost_holds_no_reader_and_cannot_bring_that_branch_back() {
    let chain = Chain::new();
    let (writer, log, _folder) = open_store(&chain.world.chain);
    let (start, stale) = (chain.world.tip(), Node::with(&chain.world, log, Limits::default()));
    let (fragment, receipts) = chain.world.save_signed(chain.sign(&start, 1, 5, false));
    writer.append(Record::Fragment(fragment));
    writer.append(Record::Certificate(receipts));
    chain.take_over(&start, 2);
    let mut feed = chain.client(&[&stale.url, &chain.node.url]).feed(FeedOptions::default());
    expect(&mut feed, "[1@10^0 +5 rewind:0 [2@10^0 +1 final:1").await;
    assert!(timeout(Duration::from_millis(2_500), feed.next()).await.is_err());
}

#[tokio::test]
async fn a_lying_node_changes_nothing_that_a_reader_gets() {
    let chain = Chain::usual();
    let history = chain.history().await;
    fn fragments(answer: &mut FeedPage) -> impl Iterator<Item = &mut Vec<tidewater_client::wire::PageFragment>> {
        answer.page.iter_mut().map(|page| &mut page.fragments)
    }
    let pages: [fn(&mut FeedPage); 7] = [
        |answer| answer.raises.clear(),
        |answer| answer.raises.iter_mut().for_each(|block| Arc::make_mut(block).value.queue = None),
        |answer| fragments(answer).for_each(|all| drop(all.remove(0))),
        |answer| fragments(answer).for_each(|all| drop(all.remove(1))),
        |answer| fragments(answer).for_each(|all| all[0].transactions = Entries::default()),
        |answer| fragments(answer).for_each(|all| all[0].fragment.header.time_ms -= 1),
        |answer| answer.page.iter_mut().for_each(|page| page.backing = Backing::None),
    ];
    let results: [fn(&mut Value); 4] = [
        |result| result["messages"][0]["amount"] = json!(1_000),
        |result| drop(result["messages"].as_array_mut().unwrap().remove(0)),
        |result| result["messages"].as_array_mut().unwrap().reverse(),
        |result| *result = Value::Null,
    ];
    let mut liars = Vec::new();
    for twist in pages {
        liars.push(liar(&chain.node, twist, |_| {}).await);
    }
    for twist in results {
        liars.push(liar(&chain.node, |_| {}, twist).await);
    }
    for liar in liars {
        let (mut alone, mut events) = (chain.client(&[&liar]).feed(FeedOptions::default()), Vec::new());
        while let Ok(event) = next(&mut alone).await {
            events.push(event);
            assert!(history.starts_with(&standing(&events)));
        }
        assert_eq!(standing(&chain.read(&[&liar, &chain.node.url], None, Level::Saved).await), history);
    }
}

#[tokio::test]
async fn a_node_that_trickles_is_left() {
    let chain = Chain::new();
    let (writer, log, _folder) = open_store(&chain.world.chain);
    let slow = Node::with(&chain.world, log, Limits::default());
    let all = Vec::from_iter((0..300).map(|_| chain.world.save_signed(chain.sign(&chain.world.tip(), 1, 1, false))));
    chain.world.finalize();
    let trickle = async {
        for (fragment, receipts) in all {
            writer.append(Record::Fragment(fragment));
            writer.append(Record::Certificate(receipts));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let urls = [&slow.url[..], &chain.node.url];
    tokio::select! {
        events = chain.read(&urls, None, Level::Saved) => assert!(words(&events).ends_with("+1 final:300")),
        () = trickle => panic!("the reader has stayed"),
    }
}

#[tokio::test]
async fn readers_that_stay_and_readers_that_restart_agree_through_random_forks() {
    let mut rewinds = 0;
    for seed in 0..6 {
        let (mut chain, mut random) = (Chain::new(), StdRng::seed_from_u64(seed));
        let (mut feed, mut live, mut restarted) = (chain.feed(None), Events::new(), Events::new());
        chain.save(1, 1);
        for _ in 0..30 {
            let tip = chain.world.tip();
            let later = tip.slot.0 + random.random_range(1..4);
            chain.save(if tip.closing || random.random() { later } else { tip.slot.0 }, random.random_range(0..3));
            if random.random_ratio(1, 3) {
                chain.close();
            }
            chain.catch_up(&mut feed, &mut live).await;
            let after = standing(&restarted).last().map(|(cursor, _)| *cursor);
            chain.catch_up(&mut chain.feed(after), &mut restarted).await;
            match random.random_range(0..5) {
                0 => chain.take_over(&tip, later + 1),
                1 => chain.settle(random.random_range(0..3)),
                2 => drop(chain.world.finalize()),
                _ => {}
            }
        }
        let marks = live.iter().filter(|(_, event)| matches!(event, Event::Final { .. } | Event::Rewind { .. }));
        assert!(marks.is_sorted_by_key(|(cursor, _)| cursor), "a rewind has undone what was final");
        rewinds += words(&live).matches("rewind").count().min(words(&restarted).matches("rewind").count());
    }
    assert!(rewinds > 20, "{rewinds}");
}

#[tokio::test]
async fn a_node_that_starts_late_finds_a_message_from_a_height_beyond_the_last_block() {
    let chain = Chain::usual();
    let late = Node::start(&chain.world);
    let ask = async |number: u64| late.rpc().call::<Value>("tw_messages", json!([number, 1_000])).await.unwrap();
    assert_eq!(ask(0).await["messages"][0]["number"], 0);
    assert_eq!(ask(chain.queued).await, Value::Null);
}

#[tokio::test]
async fn a_message_is_found_though_the_ledger_passes_the_height_during_the_search() {
    let chain = Chain::usual();
    for (number, found) in [(2, json!(2)), (3, Value::Null)] {
        chain.world.quirks.lock().unwrap().unsealed = Some(2);
        let answer: Value = chain.node.rpc().call("tw_messages", json!([number, 2])).await.unwrap();
        assert_eq!(answer["block"]["value"]["height"], found);
    }
}

#[tokio::test]
async fn lost_blocks_hide_no_message_of_another() {
    let mut chain = Chain::new();
    (1..=40).for_each(|height| chain.settle(u64::from(height % 10 == 0)));
    chain.world.quirks.lock().unwrap().lost_blocks = (2..35).filter(|height| ![10, 11].contains(height)).collect();
    let late = Node::start(&chain.world);
    let ask = async |number: u64| late.rpc().call::<Value>("tw_messages", json!([number, 33])).await;
    assert_eq!(ask(0).await.unwrap()["block"]["value"]["height"], 10);
    assert!(ask(1).await.is_err() && ask(2).await.is_err());
    assert_eq!(ask(3).await.unwrap(), Value::Null);
}

#[tokio::test]
async fn an_entry_that_neither_the_node_nor_the_ledger_can_read_is_not_called_absent() {
    let chain = Chain::new();
    chain.save(1, 2);
    let (writer, log, _folder) = open_store(&chain.world.chain);
    writer.start_from(chain.world.finalize()).unwrap();
    let node = Node::with(&chain.world, log, Limits::default());
    for method in ["tw_read", "tw_promise"] {
        let ask = async |index: u64| node.rpc().call::<Value>(method, json!({ "index": index })).await;
        assert!(ask(1).await.is_err() && ask(2).await.unwrap().is_null(), "{method}");
    }
}

#[tokio::test]
async fn old_messages_that_were_just_fetched_are_kept_beside_many_newer_ones() {
    let mut chain = Chain::new();
    (0..70).for_each(|_| chain.settle(1));
    let ask = async |number: u64| chain.node.rpc().call::<Value>("tw_messages", json!([number, 70])).await.unwrap();
    for number in (0..70).rev() {
        ask(number).await;
    }
    chain.world.quirks.lock().unwrap().gives_no_block = true;
    assert_eq!(ask(0).await["messages"][0]["number"], 0);
}

/// A gateway that knows no `direct`, and gives the answers of `node` after `change`.
async fn older_gateway(node: &Node, change: fn(&mut Value)) -> String {
    let (listener, node) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), node.rpc());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let answer = async move |body: String| {
        let params = serde_json::from_str::<Value>(&body).unwrap()["params"].take();
        if params.get("direct").is_some() {
            return json!({ "id": 1, "error": RpcError::new(Cause::InvalidParams, "unknown field") }).to_string();
        }
        let mut result = node.call("tw_messages", params).await.unwrap();
        change(&mut result);
        json!({ "id": 1, "result": result }).to_string()
    };
    tokio::spawn(axum::serve(listener, Router::new().route("/", routing::post(answer))).into_future());
    url
}

#[tokio::test]
async fn a_node_without_the_ledger_has_the_whole_feed_from_an_honest_gateway_among_liars() {
    let (chain, apart) = (Chain::usual(), Chain::new());
    let node = Node::with(&apart.world, chain.world.log.clone(), Limits::default());
    let gateway_apis = vec![
        older_gateway(&chain.node, |found| *found = Value::Null).await,
        older_gateway(&chain.node, |found| found["messages"][0]["amount"] = 99.into()).await,
        // It has no ledger either.
        apart.node.url.clone(),
        older_gateway(&chain.node, |_| {}).await,
    ];
    *apart.world.quirks.lock().unwrap() = Quirks { gives_no_block: true, gateway_apis, ..Quirks::default() };

    let (mut feed, mut events) = (chain.client(&[&node.url]).feed(FeedOptions::default()), Events::new());
    let history = chain.history().await;
    let read_all = async {
        while standing(&events).last() != history.last() {
            // On a loaded machine, a search can outlast the call that began it.
            events.extend(next(&mut feed).await);
        }
    };
    timeout(PATIENCE, read_all).await.expect("the feed has stopped");
    assert_eq!(standing(&events), history);
    assert!(node.rpc().call::<Value>("tw_messages", json!([chain.queued, 1_000])).await.is_err());
}

/// A line to `node` that needs six seconds for a block's messages.
async fn slow_line(node: &Node) -> String {
    let (listener, address) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), node.address().to_owned());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let carry = async |near: TcpStream, far: TcpStream| {
        let ((mut calls, mut to_client), (mut answers, mut to_node)) = (near.into_split(), far.into_split());
        tokio::spawn(async move { tokio::io::copy(&mut calls, &mut to_node).await });
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = answers.read(&mut buffer).await? {
            let is_slow = String::from_utf8_lossy(&buffer[..length]).contains("\"messages\"");
            let (most, rest) = buffer[..length].split_at(if is_slow { length - 6 } else { length });
            to_client.write_all(most).await?;
            for byte in rest {
                tokio::time::sleep(Duration::from_secs(1)).await;
                to_client.write_u8(*byte).await?;
            }
        }
        std::io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(carry(near, TcpStream::connect(&address).await.unwrap()));
        }
    });
    url
}

#[tokio::test]
async fn messages_that_keep_coming_are_waited_for() {
    let mut chain = Chain::new();
    chain.save(1, 1);
    chain.settle(2);
    chain.save(2, 1);
    assert_eq!(
        standing(&chain.read(&[&slow_line(&chain.node).await], None, Level::Saved).await),
        chain.history().await
    );
}

#[tokio::test]
async fn an_end_that_is_named_and_not_shown_is_an_error() {
    let chain = Chain::usual();
    let trailing = liar(&chain.node, |answer| answer.page = None, |_| {}).await;
    chain.client(&[&trailing]).feed_end(Level::Saved).await.unwrap_err();
    let empty = Chain::new();
    assert_eq!(empty.client(&[&empty.node.url]).feed_end(Level::Saved).await.unwrap(), Position::default());
}

impl Chain {
    /// A node at which each large page overdraws a reader's limit.
    fn strict_node(&self) -> Node {
        let limits = Limits { trusted: Vec::new(), client_read_bytes_per_s: 600_000, ..Limits::default() };
        Node::with(&self.world, self.world.log.clone(), limits)
    }

    fn save_large_page(&self) {
        for _ in 0..2 {
            let (world, tip, entries) = (&self.world, self.world.tip(), self.world.transactions(4, 120_000));
            let (leader, entries) =
                (gateway_key(world.schedule().duty(tip.slot).unwrap().leader), entries.iter().collect());
            world.save_signed(Arc::new(Fragment::sign_at(
                &world.chain,
                &leader,
                &tip,
                None,
                entries,
                false,
                tip.time_ms,
            )));
        }
    }
}

#[tokio::test]
async fn a_page_that_overdraws_the_limit_can_still_be_finished() {
    let mut chain = Chain::new();
    chain.save(1, 1);
    chain.settle(1);
    chain.save(2, 1);
    chain.save_large_page();
    let strict = chain.strict_node();
    assert_eq!(standing(&chain.read(&[&strict.url], None, Level::Saved).await), chain.history().await);
}

#[tokio::test]
async fn a_lost_cursor_is_resumed_at_a_node_that_limits_reads() {
    let chain = Chain::new();
    chain.save(1, 1);
    chain.save_large_page();
    let kept = chain.save(2, 1);
    chain.save(2, 1);
    let (lost, _) = *chain.history().await.last().unwrap();
    chain.take_over(&kept, 3);
    let strict = chain.strict_node();
    chain.save_large_page();
    chain.world.finalize();
    let mut feed = chain.client(&[&strict.url]).feed(FeedOptions { after: Some(lost), ..FeedOptions::default() });
    let first_event = async {
        loop {
            if let Ok((_, event)) = feed.next().await.unwrap() {
                return event;
            }
        }
    };
    assert!(matches!(timeout(PATIENCE, first_event).await.unwrap(), Event::Rewind { .. }));
}
