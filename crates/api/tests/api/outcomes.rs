//! "Did my payment go through?", put to nodes that hold all, part or none of the log.

use std::{sync::Arc, time::Duration};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_api::Limits;
use tidewater_client::{
    Client, Error, Outcome, Rpc, stream,
    wire::{Cause, Finding, Hex, OutcomeOf, Progress, Stage, Submit},
};
use tidewater_protocol::{Event, Output, Submission};
use tidewater_rules::{Level, Promise, Record, Refusal, Slot, Transaction};
use tidewater_store::Writer;

use crate::{
    node::{Conduct, Node, client},
    world::{World, open_store, user},
};

const SHORT: Duration = Duration::from_millis(300);
/// The first slot in which a transaction with this expiry is valid is 8.
const EXPIRY: Slot = Slot(40);
const EXPIRED: Conduct = Conduct::Refusing(Refusal::Expired);

fn payment(world: &World, nonce: u64, expiry: Slot) -> Transaction {
    Transaction::sign(&world.chain, &user(), nonce, expiry, b"pay").unwrap()
}

/// Runs the chain up to `end`, with `entries` of each slot in it, and settles all.
fn run_to(world: &World, end: Slot, entries: impl Fn(Slot) -> Vec<Transaction>) {
    for slot in (world.tip().slot + 1).through(end) {
        world.save_in(slot, &entries(slot));
        world.settle();
    }
}

/// A gateway whose log starts at the world's present checkpoint.
struct Latecomer {
    node: Node,
    writer: Writer,
    _folder: TempDir,
}

impl Latecomer {
    fn start(world: &Arc<World>) -> Latecomer {
        let (writer, log, _folder) = open_store(&world.chain);
        writer.start_from(world.finalize()).unwrap();
        Latecomer { node: Node::with(world, log, Limits::trusting_loopback()).acting(EXPIRED), writer, _folder }
    }

    fn catch_up(&self, world: &World) {
        let after = self.node.log().checkpoint().position();
        let segment = world.log.batch_after(after, usize::MAX).unwrap();
        segment.fragments.into_iter().for_each(|fragment| self.writer.append(Record::Fragment(fragment)));
        segment.certificates.into_iter().for_each(|certificate| self.writer.append(Record::Certificate(certificate)));
    }
}

async fn progress(rpc: &Rpc, transaction: &Transaction) -> Progress {
    let asked = OutcomeOf { id: transaction.id(), expiry: Some(transaction.fields().expiry()) };
    rpc.call("tw_outcome", asked).await.unwrap()
}

async fn offer(rpc: &Rpc, transaction: &Transaction, timeout_ms: u64) -> Result<Promise, Error> {
    let transaction = Hex(transaction.bytes().clone());
    rpc.call("tw_submit", Submit { transaction, wait: Level::Saved, timeout_ms: Some(timeout_ms) }).await
}

async fn ordered_at(client: &Client, transaction: &Transaction) -> Option<u64> {
    match client.outcome(transaction).await.unwrap() {
        Outcome::Ordered(promise) => {
            assert!(promise.id == transaction.id() && promise.level() >= Level::Final);
            Some(promise.index)
        }
        Outcome::NeverOrdered => None,
    }
}

#[tokio::test]
async fn a_gateway_that_lacks_the_stretch_cannot_tell_and_the_client_settles_it_from_the_ledger() {
    let world = World::new();
    let [first, last, unsent] = [1, 2, 3].map(|nonce| payment(&world, nonce, EXPIRY));
    run_to(&world, EXPIRY + 3, |slot| match slot {
        Slot(8) => vec![first.clone(), payment(&world, 100, slot)],
        EXPIRY => vec![payment(&world, 100, slot), last.clone()],
        _ => vec![payment(&world, 100, slot)],
    });
    let wiped = Latecomer::start(&world);
    let (rpc, client) = (wiped.node.rpc(), client(&[&wiped.node]));
    for transaction in [&first, &last, &unsent] {
        assert!(matches!(progress(&rpc, transaction).await.finding, Finding::Unknown { .. }));
        let Err(Error::Rpc(error)) = offer(&rpc, transaction, 5_000).await else { panic!("it claims to know") };
        assert_eq!((error.cause(), error.data.retry_after_ms), (Cause::Unknown, None));
        let (mut sender, mut answers) = stream::connect(&wiped.node.url, false).await.unwrap();
        sender.push(7, transaction.bytes());
        sender.flush().await.unwrap();
        assert!(matches!(answers.next().await.unwrap(), Some(stream::Answer::Unknown { tag: 7 })));
    }
    assert_eq!(ordered_at(&client, &first).await, Some(7));
    assert_eq!(ordered_at(&client, &last).await, Some(41));
    assert_eq!(ordered_at(&client, &unsent).await, None);
    assert_eq!(client.submit(&last, Level::Settled).await.unwrap().index, 41);
    assert!(matches!(client.submit(&unsent, Level::Saved).await, Err(Error::Refused(Refusal::Expired))));
}

#[tokio::test]
async fn a_recent_outcome_needs_no_ledger_though_the_node_lacks_most_of_the_log() {
    let world = World::new();
    let [sent, unsent] = [1, 2].map(|nonce| payment(&world, nonce, EXPIRY));
    run_to(&world, Slot(1), |_| world.transactions(200, 0));
    let pruned = Latecomer::start(&world);
    run_to(&world, Slot(7), |_| world.transactions(8, 0));
    run_to(&world, EXPIRY + 1, |slot| vec![if slot == Slot(8) { sent.clone() } else { payment(&world, 100, slot) }]);
    pruned.catch_up(&world);
    let _outage = world.outage.write().await;
    let client = client(&[&pruned.node]).with_timeout(Duration::from_secs(20));
    assert_eq!([ordered_at(&client, &sent).await, ordered_at(&client, &unsent).await], [Some(248), None]);
}

#[tokio::test]
async fn a_node_says_never_only_past_the_expiry_and_with_every_slot_in_hand() {
    let world = World::new();
    let (unsent, filler) = (payment(&world, 1, EXPIRY), |slot| vec![payment(&world, 100, slot)]);
    run_to(&world, Slot(7), filler);
    let holds_all = Latecomer::start(&world);
    run_to(&world, Slot(8), filler);
    let lacks_one = Latecomer::start(&world);
    let findings = async || {
        [&holds_all, &lacks_one].iter().for_each(|latecomer| latecomer.catch_up(&world));
        [progress(&holds_all.node.rpc(), &unsent).await.finding, progress(&lacks_one.node.rpc(), &unsent).await.finding]
    };
    run_to(&world, EXPIRY, filler);
    assert!(matches!(findings().await, [Finding::Unknown { .. }, Finding::Unknown { .. }]));
    run_to(&world, EXPIRY + 1, |_| Vec::new());
    assert!(matches!(findings().await, [Finding::NeverOrdered, Finding::Unknown { .. }]));
    assert!(matches!(offer(&holds_all.node.rpc(), &unsent, 5_000).await, Err(Error::Refused(Refusal::Expired))));
    let by_id: Value =
        holds_all.node.rpc().call("tw_outcome", json!([payment(&world, 2, Slot(1)).id()])).await.unwrap();
    assert_eq!(by_id["outcome"], "unknown", "an id does not say where to look");
}

#[tokio::test]
async fn the_client_waits_for_finality_or_expiry_and_believes_no_early_refusal() {
    let world = World::new();
    let [saved, unsent] = [1, 2].map(|nonce| payment(&world, nonce, Slot(3)));
    world.save(std::slice::from_ref(&saved));
    let node = Node::start(&world).acting(EXPIRED);
    let hasty = client(&[&node]).with_timeout(SHORT);
    for transaction in [&saved, &unsent] {
        assert!(matches!(hasty.outcome(transaction).await, Err(Error::Unknown { .. })));
    }
    assert!(matches!(hasty.submit(&unsent, Level::Saved).await, Err(Error::Unknown { .. })));

    let patient = client(&[&node]);
    let chain_goes_on = async {
        tokio::time::sleep(SHORT).await;
        run_to(&world, Slot(4), |_| Vec::new());
    };
    let (found, absent, ()) = tokio::join!(ordered_at(&patient, &saved), ordered_at(&patient, &unsent), chain_goes_on);
    assert_eq!((found, absent), (Some(0), None));
}

#[tokio::test]
async fn a_restarted_gateway_denies_and_refuses_nothing_until_it_has_caught_up() {
    let world = World::new();
    let [answered, unsent] = [1, 2].map(|nonce| payment(&world, nonce, Slot(30)));
    offer(&Node::start(&world).rpc(), &answered, 20_000).await.unwrap();
    let (_writer, log, _folder) = open_store(&world.chain);
    let node = Node::restarted(&world, log, None);
    let rpc = node.rpc();
    let lookup = async |sought: &Transaction| rpc.call::<Option<Promise>>("tw_lookup", [sought.id()]).await;
    for answer in [lookup(&answered).await, offer(&rpc, &answered, 20_000).await.map(Some)] {
        let Err(Error::Rpc(error)) = answer else { panic!("it claims to know: {answer:?}") };
        assert_eq!((error.cause(), error.data.retry_after_ms), (Cause::Unknown, Some(250)));
    }
    let (mut sender, mut answers) = stream::connect(&node.url, false).await.unwrap();
    sender.push(7, answered.bytes());
    sender.flush().await.unwrap();
    assert!(!matches!(answers.next().await, Ok(Some(_))), "the stream ends with no verdict");

    for conduct in [Conduct::Honest, Conduct::Refusing(Refusal::Unavailable)] {
        node.set_conduct(conduct);
        assert_eq!(lookup(&unsent).await.unwrap(), None);
    }
    assert!(matches!(offer(&rpc, &unsent, 20_000).await, Err(Error::Refused(Refusal::Unavailable))));
}

#[tokio::test]
async fn a_gateway_that_is_cut_off_ends_each_wait_with_no_verdict() {
    let world = World::new();
    let (node, sent) = (Node::start(&world).acting(Conduct::Ignoring), payment(&world, 1, Slot(30)));
    let (mut idle_sender, mut idle) = stream::connect(&node.url, false).await.unwrap();
    let (mut sender, mut answers) = stream::connect(&node.url, false).await.unwrap();
    sender.push(7, sent.bytes());
    sender.flush().await.unwrap();
    // Only the waits that have begun are ended, and the test cannot see when these have.
    let cut_off = async {
        loop {
            node.backend.answers.event(&Event::CutOff);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let waits = async {
        let Err(Error::Rpc(error)) = offer(&node.rpc(), &sent, 20_000).await else { panic!("it has a verdict") };
        assert_eq!((error.cause(), error.data.retry_after_ms), (Cause::Unknown, Some(250)));
        assert!(!matches!(answers.next().await, Ok(Some(_))), "the stream ends with no verdict");
    };
    tokio::select! { () = waits => {}, _ = cut_off => {} }

    node.set_conduct(Conduct::Honest);
    idle_sender.push(8, sent.bytes());
    idle_sender.flush().await.unwrap();
    assert!(matches!(idle.next().await.unwrap(), Some(stream::Answer::Placed(_))));
}

#[tokio::test]
async fn a_gateway_at_a_limit_refuses_only_what_is_new() {
    let world = World::new();
    let [saved, new] = [1, 2].map(|nonce| payment(&world, nonce, Slot(30)));
    world.save(std::slice::from_ref(&saved));
    let full = Node::start(&world).acting(Conduct::Refusing(Refusal::Overloaded));
    let Err(Error::Rpc(error)) = offer(&full.rpc(), &saved, 20_000).await else { panic!("the repeat has a verdict") };
    assert_eq!(error.cause(), Cause::Unknown);

    let limits = Limits { client_submit_bytes_per_s: 1, trusted: Vec::new(), ..Limits::default() };
    let limited = Node::with(&world, world.log.clone(), limits);
    for node in [&limited, &full] {
        let (mut sender, mut answers) = stream::connect(&node.url, false).await.unwrap();
        // This uses up the rate.
        sender.push(0, &[0; 10_000]);
        sender.flush().await.unwrap();
        answers.next().await.unwrap();
        sender.push(1, saved.bytes());
        sender.push(2, new.bytes());
        sender.flush().await.unwrap();
        let refused = stream::Answer::Refused { tag: 2, refusal: Refusal::Overloaded };
        assert_eq!(answers.next().await.unwrap(), Some(refused), "the repeat waits for room");
        if node.url == full.url {
            node.set_conduct(Conduct::Honest);
            assert_eq!(placed_tags(answers.next().await.unwrap()), [1]);
        }
    }
}

fn placed_tags(answer: Option<stream::Answer>) -> Vec<u64> {
    let Some(stream::Answer::Placed(placed)) = answer else { panic!("it is not placed: {answer:?}") };
    placed.runs.into_iter().flat_map(|run| run.tags).collect()
}

#[tokio::test]
async fn repeats_over_a_limit_get_their_positions_on_a_stream() {
    let world = World::new();
    // More than may be postponed before the stream is left unread.
    let saved = world.transactions(300, 2_000);
    world.save(&saved);
    let limits = Limits { trusted: Vec::new(), ..Limits::default() };
    for limits in [Limits { client_in_flight: 20, ..limits.clone() }, Limits { client_requests_per_s: 200, ..limits }] {
        let node = Node::with(&world, world.log.clone(), limits);
        let (mut sender, mut answers) = stream::connect(&node.url, false).await.unwrap();
        (0..).zip(&saved).for_each(|(tag, transaction)| sender.push(tag, transaction.bytes()));
        let mut tags = Vec::new();
        let read = async {
            while tags.len() < saved.len() {
                tags.extend(placed_tags(answers.next().await.unwrap()));
            }
        };
        tokio::join!(sender.flush(), read).0.unwrap();
        tags.sort_unstable();
        assert_eq!(tags, Vec::from_iter(0..300));
    }
}

#[tokio::test]
async fn a_slow_clock_does_not_make_a_restarted_gateway_sure_of_its_log() {
    let world = World::new();
    run_to(&world, Slot(40), |_| Vec::new());
    let node = Node::restarted(&world, world.log.clone(), Some(0));
    tokio::time::sleep(SHORT).await;
    let answer = node.rpc().call::<Option<Promise>>("tw_lookup", [payment(&world, 1, Slot(60)).id()]).await;
    let Err(Error::Rpc(error)) = answer else { panic!("it claims to know: {answer:?}") };
    assert_eq!(error.cause(), Cause::Unknown);
}

#[tokio::test]
async fn a_gateway_stands_by_its_own_answer_until_the_final_log_has_passed_it() {
    let world = World::new();
    let (first, _) = world.save(&world.transactions(1, 0));
    let behind = Latecomer::start(&world);
    behind.node.set_conduct(Conduct::Honest);
    let client = client(&[&behind.node]);
    for transaction in world.transactions(2, 0) {
        let promise = client.submit(&transaction, Level::Saved).await.unwrap();
        assert!(behind.node.log().lengths().saved <= promise.index, "its log lacks the fragment");
        assert_eq!(client.lookup(promise.id).await.unwrap(), Some(promise));
    }
    let lost = [1, 2].map(|index| world.log.fragment_at(index).unwrap().entries().ids()[0]);
    // Another entry takes the first one's index, and the final log ends before the second one's.
    world.fork(first.header(), &world.transactions(1, 0));
    behind.catch_up(&world);
    for id in lost {
        assert_eq!(client.lookup(id).await.unwrap(), None);
    }
}

#[tokio::test]
async fn a_repeat_on_a_stream_whose_fragment_has_lost_gets_its_new_position() {
    let world = World::new();
    let [winner, moved, waiting] = [1, 2, 3].map(|nonce| payment(&world, nonce, Slot(30)));
    world.save(&[winner, moved.clone()]);
    let node = Node::start(&world).acting(Conduct::Misplacing);
    let (mut sender, mut answers) = stream::connect(&node.url, false).await.unwrap();
    sender.push(2, waiting.bytes());
    sender.push(1, moved.bytes());
    sender.flush().await.unwrap();
    let mut expect = async |transaction: &Transaction| {
        let Some(stream::Answer::Placed(placed)) = answers.next().await.unwrap() else { panic!("it is not placed") };
        client(&[&node]).verifier().placed(&placed, |_| Some(transaction.id())).unwrap();
    };
    expect(&moved).await;
    world.save(std::slice::from_ref(&waiting));
    expect(&waiting).await;
}

#[tokio::test]
async fn a_gateway_shows_the_stage_of_what_it_has_taken_and_when_each_was_reached() {
    let world = World::new();
    let node = Node::start(&world).acting(Conduct::Refusing(Refusal::Overloaded));
    let (rpc, transaction) = (node.rpc(), payment(&world, 1, Slot(30)));
    let stages = |progress: &Progress| Vec::from_iter(progress.stages.iter().map(|time| time.stage));
    offer(&rpc, &transaction, 5_000).await.unwrap_err();
    assert!(
        matches!(progress(&rpc, &transaction).await.finding, Finding::Unknown { .. }),
        "a refused one is not pending"
    );

    node.set_conduct(Conduct::Ignoring);
    offer(&rpc, &transaction, 20).await.unwrap_err();
    let other = Node::start(&world);
    let pending = client(&[&other, &node]).progress(transaction.id()).await.unwrap();
    assert_eq!((&pending.finding, stages(&pending)), (&Finding::Pending, vec![Stage::Received]));
    assert_eq!(client(&[&node]).lookup(transaction.id()).await.unwrap(), None);

    node.set_conduct(Conduct::Honest);
    offer(&rpc, &transaction, 5_000).await.unwrap();
    world.settle();
    let settled = async {
        loop {
            let now = progress(&rpc, &transaction).await;
            if stages(&now).contains(&Stage::Settled) {
                return now;
            }
        }
    };
    let settled = tokio::time::timeout(Duration::from_secs(30), settled).await.unwrap();
    assert_eq!(stages(&settled), [Stage::Received, Stage::Signed, Stage::Saved, Stage::Final, Stage::Settled]);
    assert!(settled.stages.is_sorted_by_key(|time| time.unix_us));
    assert_eq!(settled.stages[0], pending.stages[0], "the wait counts from the first submission");
}

/// Waits until the node has taken a submission.
async fn taken(node: &Node) -> Submission {
    loop {
        if let Some(submission) = node.backend.held.lock().unwrap().pop() {
            return submission;
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

#[tokio::test]
async fn a_transaction_is_pending_only_while_the_gateway_holds_it() {
    let world = World::new();
    let (node, sent) = (Node::start(&world).acting(Conduct::Ignoring), payment(&world, 1, Slot(30)));
    offer(&node.rpc(), &sent, 20).await.unwrap_err();
    assert_eq!(progress(&node.rpc(), &sent).await.finding, Finding::Pending);
    taken(&node).await;
    assert!(matches!(progress(&node.rpc(), &sent).await.finding, Finding::Unknown { .. }));
}

#[tokio::test]
async fn a_repeat_that_the_protocol_has_no_room_for_ends_a_call_and_waits_on_a_stream() {
    let world = World::new();
    let (node, sent) = (Node::start(&world).acting(Conduct::Ignoring), payment(&world, 1, Slot(30)));
    let turn_away = async |then| {
        let Submission { ticket, transaction, .. } = taken(&node).await;
        node.set_conduct(then);
        node.backend.answers.deliver(Output::NoRoom { tickets: vec![ticket], transaction, is_cut_off: false });
    };
    let rpc = node.rpc();
    let (answer, ()) = tokio::join!(offer(&rpc, &sent, 20_000), turn_away(Conduct::Ignoring));
    assert!(matches!(&answer, Err(Error::Rpc(error)) if error.message.contains("no room")), "{answer:?}");
    let (mut sender, mut answers) = stream::connect(&node.url, false).await.unwrap();
    sender.push(7, sent.bytes());
    sender.flush().await.unwrap();
    turn_away(Conduct::Honest).await;
    assert!(matches!(answers.next().await.unwrap(), Some(stream::Answer::Placed(_))));
}

#[tokio::test]
async fn a_cut_ends_the_wait_of_a_saved_transaction_for_a_higher_level() {
    let world = World::new();
    let node = Node::start(&world);
    for (nonce, wait) in [(0, Level::Final), (1, Level::Settled)] {
        let transaction = Hex(payment(&world, nonce, Slot(30)).bytes().clone());
        let rpc = node.rpc();
        let call = rpc.call::<Promise>("tw_submit", Submit { transaction, wait, timeout_ms: Some(20_000) });
        let cut_off = async {
            node.log().watch().wait_for(|lengths| lengths.entries.saved > nonce).await.unwrap();
            // The stand-in answers while it holds this lock.
            node.set_conduct(Conduct::Honest);
            node.backend.answers.event(&Event::CutOff);
        };
        let (Err(Error::Rpc(error)), ()) = tokio::join!(call, cut_off) else { panic!("it has a verdict") };
        assert!(error.message.contains("cut off"), "{error:?}");
    }
}

#[tokio::test]
async fn a_repeat_that_comes_after_a_cut_waits_for_nothing() {
    let world = World::new();
    let (node, sent) = (Node::start(&world).acting(Conduct::Ignoring), payment(&world, 1, Slot(2)));
    let (mut sender, mut answers) = stream::connect(&node.url, false).await.unwrap();
    sender.push(7, sent.bytes());
    sender.flush().await.unwrap();
    let Submission { ticket, transaction, .. } = taken(&node).await;
    node.backend.answers.deliver(Output::NoRoom { tickets: vec![ticket], transaction, is_cut_off: true });
    assert!(!matches!(answers.next().await, Ok(Some(_))), "the stream ends with no verdict");

    world.save(std::slice::from_ref(&sent));
    node.set_conduct(Conduct::CutOff);
    assert_eq!(offer(&node.rpc(), &sent, 20_000).await.unwrap().index, 0);
    let submit = Submit { transaction: Hex(sent.bytes().clone()), wait: Level::Final, timeout_ms: Some(20_000) };
    for slot in [Slot(2), Slot(3)] {
        world.save_in(slot, &[]);
        let answer = node.rpc().call::<Promise>("tw_submit", &submit).await;
        assert!(matches!(&answer, Err(Error::Rpc(error)) if error.message.contains("cut off")), "{answer:?}");
    }
}

#[tokio::test]
async fn a_skip_ahead_ends_each_wait_and_the_gateway_refuses_nothing_until_it_is_ready_again() {
    let world = World::new();
    let (node, sent) = (Node::restarted(&world, world.log.clone(), None), payment(&world, 1, Slot(30)));
    let rpc = node.rpc();
    node.set_conduct(Conduct::Honest);
    assert_eq!(rpc.call::<Option<Promise>>("tw_lookup", [sent.id()]).await.unwrap(), None);
    node.set_conduct(Conduct::Ignoring);
    let skip = async {
        taken(&node).await;
        node.set_conduct(Conduct::Refusing(Refusal::Unavailable));
        node.backend.answers.start_anew();
    };
    let (waited, ()) = tokio::join!(offer(&rpc, &sent, 20_000), skip);
    for answer in [waited, offer(&rpc, &sent, 20_000).await] {
        let Err(Error::Rpc(error)) = answer else { panic!("it claims to know: {answer:?}") };
        assert_eq!((error.cause(), error.data.retry_after_ms), (Cause::Unknown, Some(250)));
    }
}

#[tokio::test]
async fn stored_payments_that_are_sent_again_past_the_read_limit_get_their_positions() {
    let world = World::new();
    let stored = Vec::from_iter((0..100).map(|nonce| payment(&world, nonce, Slot(1))));
    run_to(&world, Slot(3), |slot| if slot == Slot(1) { stored.clone() } else { Vec::new() });
    // Its burst is 64 searches.
    let limits = Limits { client_read_bytes_per_s: 4 << 20, ..Limits::default() };
    let node = Node::with(&world, world.log.clone(), limits).acting(EXPIRED);
    let (mut sender, mut answers) = stream::connect(&node.url, false).await.unwrap();
    (0..).zip(&stored).for_each(|(tag, payment)| sender.push(tag, payment.bytes()));
    sender.flush().await.unwrap();
    for _ in &stored {
        let answer = answers.next().await.unwrap();
        assert!(matches!(answer, Some(stream::Answer::Placed(_))), "{answer:?}");
    }
}

#[tokio::test]
async fn hex_is_read_in_either_case_with_or_without_a_prefix() {
    let world = World::new();
    let (node, transaction) = (Node::start(&world), payment(&world, 1, Slot(30)));
    let spell = |digits: String| [format!("0x{digits}"), digits.to_uppercase(), digits];
    for (bytes, id) in spell(hex::encode(transaction.bytes())).into_iter().zip(spell(transaction.id().to_string())) {
        let promise: Promise = node.rpc().call("tw_submit", [bytes]).await.unwrap();
        assert_eq!(node.rpc().call::<Promise>("tw_lookup", [id]).await.unwrap(), promise);
    }
}
