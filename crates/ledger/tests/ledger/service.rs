//! What a healthy ledger does, and what it refuses.

use std::{io, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_inbox::{Action, Outcome, Posting, Query, Rejection};
use tidewater_ledger::Replica;
use tidewater_ledger_client::{
    Client, ClockReport, Cursor, Error, Offer, PATIENCE,
    link::{MAX_REQUEST, MAX_RESPONSE},
    wire::{Hello, Request, Response},
};
use tidewater_rules::{Level, Position, Segment, Slot, Verify, encode};

use crate::common::*;

const WAIT: Duration = Duration::from_secs(30);

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_rebuilds_the_log_and_proves_any_entry() {
    let mut cluster = Cluster::running(3).await;
    let (client, chain) = (cluster.client.clone(), &mut cluster.chain);
    let large = chain.extend(chain.now() + 1, vec![chain.entries(3, 128 << 10); 14]);
    chain.post(&client, &large).await;
    let small = chain.small(chain.tip.slot + 1);
    chain.post(&client, &small).await;
    cluster.settled().await;
    cluster.check().await;

    let length = cluster.chain.tip.end_index();
    for index in 0..length {
        let promise = client.promise(index).await.unwrap().unwrap();
        assert_eq!((promise.index, promise.level()), (index, Level::Settled));
        promise.verify(&cluster.chain.schedule).unwrap();
    }
    for pair in cluster.chain.headers.windows(2) {
        assert_eq!(*client.read(Cursor::after(pair[0].position())).await.unwrap().unwrap().first(), pair[1]);
    }
    let page = client.read(Cursor::At(large.fragments[0].id().position)).await.unwrap().unwrap();
    assert!(page.segment.fragments.len() < large.fragments.len() && page.checkpoint().is_none());
    assert!(client.read(Cursor::Index(length)).await.unwrap().is_none());
    assert!(client.read(Cursor::after(Position { slot: Slot::MAX, sequence: u32::MAX })).await.unwrap().is_none());
    assert!(client.block(0).await.unwrap().is_none() && client.block(u64::MAX).await.unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_share_one_rate_of_reading_and_hold_up_nobody_else() {
    let mut cluster = Cluster::plan(1, 1, |_| {});
    cluster.nodes[0].config.settings.follower_read_bytes_per_s = 1;
    let mut cluster = cluster.started().await;
    cluster.settle().await;
    let client = |n: u32| Client::new(cluster.genesis.clone()).with_gate(key(n).public(), None);
    let read = async |client: Client| client.read(Cursor::Index(0)).await.unwrap().unwrap();
    within(read(client(20))).await;
    // That page has used up minutes.
    assert!(tokio::time::timeout(Duration::from_secs(1), read(client(21))).await.is_err());
    // A gateway's name, or none, earns nothing until the gateway has signed from this address.
    let unproved = async {
        tokio::select! { _ = read(client(0)) => {}, _ = read(cluster.client.clone()) => {} }
    };
    assert!(tokio::time::timeout(Duration::from_secs(1), unproved).await.is_err());
    let report = || Some(ClockReport::sign(&cluster.genesis.chain(), &key(0), 1));
    within(async { while client(0).times(0, report).await.is_err() {} }).await;
    let gateway = client(0);
    within(read(gateway.clone())).await;
    assert!(tokio::time::timeout(Duration::from_secs(1), read(gateway.clone().for_users())).await.is_err());
    within(read(gateway)).await;
    assert!(client(21).latest().await.unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn epochs_orders_and_proofs_are_served_signed() {
    let edit = |genesis: &mut tidewater_rules::Genesis| {
        (genesis.epoch_slots, genesis.lookahead_slots) = (2, 9);
        genesis.balances.push((key(20).public(), genesis.stake));
    };
    let cluster = Cluster::plan(1, 12, edit).started().await;
    let client = &cluster.client;
    let third = cluster.epoch(3).await;
    for slot in third.value.first_slot.until(third.value.end_slot) {
        assert_eq!(client.epoch_at(slot).await.unwrap().as_ref(), Some(&third));
    }
    assert_eq!((client.epoch_at(Slot(0)).await, client.epoch_at(Slot::MAX).await), (Ok(None), Ok(None)));

    let transfer = Action::Transfer { to: key(21).public(), amount: cluster.genesis.stake };
    assert_eq!(client.order(&key(20), transfer).await, Ok(Outcome::Done { gateway: None }));
    assert_eq!(client.order(&key(22), Action::Leave).await, Err(Rejection::NoAccount.into()));
    let (offence, liar) = (cluster.chain.offence(Slot(1)), cluster.chain.schedule.duty(Slot(1)).unwrap().leader);
    let report = tidewater_inbox::Request::Report { offence: offence.clone(), reporter: key(20).public() };
    assert_eq!(client.submit(&report).await, Ok(Outcome::Slashed(liar)));
    assert_eq!(client.submit(&report).await, Err(Rejection::Slashed.into()));
    assert_eq!(client.proof(liar).await, Ok(Some(offence)));

    let height = client.latest().await.unwrap().unwrap().block.value.height;
    assert_eq!(client.wait_above(height + 1).await.unwrap().slashed, [liar]);
    let (_, page) = client.query(Query::account(key(21).public())).await.unwrap().unwrap();
    assert_eq!(page.accounts[0].balance, cluster.genesis.stake);
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_batches_are_refused_and_leave_nothing_behind() {
    let mut cluster = Cluster::running(1).await;
    let (client, chain) = (cluster.client.clone(), &mut cluster.chain);
    let (first, second) = (chain.small(chain.tip.slot), chain.small(chain.tip.slot));
    let refusal =
        |outcome| if let Err(Error::Rejected(rejection)) = outcome { rejection } else { panic!("{outcome:?}") };
    let signed = |key, slot| Posting::sign(chain.schedule.chain(), &key, slot, first.certificates[0].clone());
    assert!(matches!(refusal(client.post(&signed(key(30), chain.now())).await), Rejection::Invalid(_)));
    assert!(matches!(
        refusal(client.post(&signed(chain.leader(Slot(99)), Slot(99))).await),
        Rejection::OutOfTurn { .. }
    ));
    let piece =
        |fragments: &[_], of: &Segment| Segment { fragments: fragments.into(), certificates: of.certificates.clone() };
    let offer = Offer::sign(chain.schedule.chain(), &key(0), &first).unwrap();
    for outcome in [
        chain.upload(&client, &key(30), &first).await,
        client.upload(Offer { gateway: key(1).public(), ..offer.clone() }, &first).await,
        client.upload(offer.clone(), &second).await,
        client.upload(offer, &piece(&[], &first)).await,
        chain.upload(&client, &key(0), &piece(&first.fragments[..2], &first)).await,
    ] {
        assert!(matches!(refusal(outcome), Rejection::Invalid(_)));
    }
    // It leaves a gap, so it makes no batch.
    let (before, apart) = (client.tip().await.unwrap(), piece(&second.fragments[1..], &second));
    chain.try_post(&client, &chain.posting(&second), &apart).await.unwrap_err();
    assert_eq!(client.tip().await.unwrap(), before);
    chain.post(&client, &first).await;
    assert_eq!(refusal(client.post(&chain.posting(&first)).await), Rejection::AlreadySettled);
    let overlapping = piece(&[&first.fragments[1..], &second.fragments].concat(), &second);
    assert_eq!(refusal(chain.upload(&client, &key(0), &overlapping).await), Rejection::AlreadySettled);
    chain.post(&client, &second).await;
    cluster.settled().await;
    cluster.check().await;
    let height = cluster.status(0).height;
    until(|| cluster.status(0).whole_height >= height).await;
    assert_eq!(stored(&cluster.data(0), "pieces").len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn junk_gets_a_refusal_and_harms_nobody() {
    let mut cluster = Cluster::running(1).await;
    let (dial, chain) = (cluster.dial(0), cluster.genesis.chain());
    let try_to_send = async |hello: Hello, head: &[u8], body: &[u8]| {
        let mut link = dial.link(WAIT).await?;
        link.send(&encode(&hello), &[]).await?;
        match link.send(head, body).await {
            // The replica may have refused already. Its reason is still to be read, as the client does.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {}
            sent => sent?,
        }
        Response::try_from_slice(&link.receive(WAIT, MAX_RESPONSE).await?.0)
    };
    let send = async |hello: Hello, head: &[u8], body: &[u8]| {
        unless_starved(HELLO_TIMEOUT, async || try_to_send(hello.clone(), head, body).await).await
    };
    let hello = Hello::new(&chain, None);
    let says = |response, text: &str| matches!(response, Response::Unavailable { why, .. } if why.contains(text));
    assert!(says(send(Hello { version: 2, ..hello.clone() }, &[0], &[]).await, "version 1"));
    assert!(says(send(hello.clone(), &vec![0; MAX_REQUEST.head + 1], &[]).await, "too long"));
    assert!(says(send(hello.clone(), &[200], &[]).await, "malformed"));
    assert!(
        try_to_send(Hello { is_peer: true, ..Hello::new(&chain, Some(key(50).public())) }, &[0], &[]).await.is_err()
    );
    let mut other = cluster.genesis.clone();
    other.name.push('2');
    let stranger = Client::new(other).with_timeout(Duration::ZERO);
    let is_refused = async || match stranger.latest().await {
        Err(Error::Unavailable(why)) if why.contains("another chain") => Ok(()),
        Err(Error::Unavailable(why)) => Err(why),
        answer => panic!("{answer:?}"),
    };
    unless_starved(PATIENCE, is_refused).await;

    let mut rng = StdRng::seed_from_u64(1);
    let report =
        tidewater_inbox::Request::Report { offence: cluster.chain.offence(Slot(1)), reporter: key(0).public() };
    for _ in 0..300 {
        let mut body = encode(&report);
        let at = rng.random_range(0..body.len() - 32);
        body[at] ^= 1 << rng.random_range(0..8);
        assert!(matches!(send(hello.clone(), &encode(&Request::Submit), &body).await, Response::Rejected(_)));
    }
    cluster.settle().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_does_not_start_without_direct_io() {
    let node = &Cluster::plan(1, 0, |_| {}).nodes[0];
    node.disk.set_no_direct_io(true);
    let refusal = Replica::start(node.config.clone(), node.disk.clone()).await.err().unwrap();
    assert!(refusal.to_string().contains("without direct I/O"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_data_folder_serves_one_replica_of_one_chain() {
    let mut cluster = Cluster::running(1).await;
    let (mut config, disk) = (cluster.nodes[0].config.clone(), Arc::new(tidewater_store::OsDisk));
    assert!(Replica::start(config.clone(), disk.clone()).await.err().unwrap().to_string().contains("cannot lock"));
    cluster.stop(0).await;
    config.genesis.name.push('2');
    assert!(Replica::start(config, disk).await.err().unwrap().to_string().contains("another chain"));
}
