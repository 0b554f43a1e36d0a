//! What a healthy ledger does, and what it refuses.

use std::{sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_inbox::{Action, Outcome, Posting, Query, Rejection};
use tidewater_ledger::Replica;
use tidewater_ledger_client::{
    Client, Cursor, Error,
    link::{Link, MAX_REQUEST, MAX_RESPONSE},
    wire::{Hello, Request, Response},
};
use tidewater_rules::{Level, Position, Verify, encode};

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
    assert!(client.read(Cursor::after(Position { slot: u64::MAX, sequence: u32::MAX })).await.unwrap().is_none());
    assert!(client.block(0).await.unwrap().is_none() && client.block(u64::MAX).await.unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn epochs_orders_and_proofs_are_served_signed() {
    let edit = |genesis: &mut tidewater_rules::Genesis| {
        (genesis.epoch_slots, genesis.lookahead_slots) = (2, 9);
        genesis.balances.push((key(20).public(), genesis.stake));
    };
    let cluster = Cluster::plan(1, 12, edit).started().await;
    let client = &cluster.client;
    let third = within(client.wait_epoch(3)).await.unwrap();
    for slot in third.value.first_slot..third.value.end_slot {
        assert_eq!(client.epoch_at(slot).await.unwrap().as_ref(), Some(&third));
    }
    assert_eq!((client.epoch_at(0).await, client.epoch_at(u64::MAX).await), (Ok(None), Ok(None)));

    let transfer = Action::Transfer { to: key(21).public(), amount: cluster.genesis.stake };
    assert_eq!(client.order(&key(20), transfer).await, Ok(Outcome::Done { gateway: None }));
    assert_eq!(client.order(&key(22), Action::Leave).await, Err(Rejection::NoAccount.into()));
    let (offence, liar) = (cluster.chain.offence(1), cluster.chain.schedule.duty(1).unwrap().leader);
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
    let refusal = async |posting: Posting, fragments: &[_]| match client.post(&posting, fragments).await {
        Err(Error::Rejected(rejection)) => rejection,
        other => panic!("{other:?}"),
    };
    let signed = |key, slot| Posting::sign(chain.schedule.chain(), &key, slot, first.certificates[0].clone());
    assert!(matches!(refusal(signed(key(30), chain.now()), &first.fragments).await, Rejection::Invalid(_)));
    assert!(matches!(refusal(signed(chain.leader(99), 99), &first.fragments).await, Rejection::OutOfTurn { .. }));
    assert!(matches!(refusal(chain.posting(&first), &first.fragments[..2]).await, Rejection::Invalid(_)));
    assert!(matches!(refusal(chain.posting(&first), &[]).await, Rejection::Invalid(_)));
    assert!(matches!(refusal(chain.posting(&second), &second.fragments[1..]).await, Rejection::Disconnected { .. }));
    chain.post(&client, &first).await;
    assert_eq!(refusal(chain.posting(&first), &first.fragments).await, Rejection::AlreadySettled);
    let overlapping = [&first.fragments[1..], &second.fragments].concat();
    assert!(matches!(refusal(chain.posting(&second), &overlapping).await, Rejection::Disconnected { .. }));
    chain.post(&client, &second).await;
    cluster.settled().await;
    cluster.check().await;
    let height = cluster.status(0).height;
    until(|| cluster.status(0).whole_height >= height).await;
    assert_eq!(std::fs::read_dir(cluster.data(0).join("pieces/0/0")).unwrap().count(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn junk_gets_a_refusal_and_harms_nobody() {
    let mut cluster = Cluster::running(1).await;
    let (address, chain) = (cluster.genesis.ledger[0].address.clone(), cluster.genesis.chain());
    let send = async |hello: Hello, head: &[u8], body: &[u8]| {
        let mut link = Link::connect(&address, WAIT).await?;
        link.send(&encode(&hello), &[]).await?;
        link.send(head, body).await?;
        Response::try_from_slice(&link.receive(WAIT, MAX_RESPONSE).await?.0)
    };
    let hello = Hello::new(&chain, None, None);
    let says = |response, text: &str| matches!(response, Ok(Response::Unavailable { why, .. }) if why.contains(text));
    assert!(says(send(Hello { version: 2, ..hello.clone() }, &[0], &[]).await, "version 1"));
    assert!(says(send(hello.clone(), &vec![0; MAX_REQUEST.head + 1], &[]).await, "too long"));
    assert!(says(send(hello.clone(), &[200], &[]).await, "malformed"));
    assert!(send(Hello::new(&chain, Some(key(0).public()), Some([9; 32])), &[0], &[]).await.is_err());
    let mut other = cluster.genesis.clone();
    other.name.push('2');
    let stranger = Client::new(other).with_timeout(Duration::ZERO).latest().await;
    assert!(matches!(stranger, Err(Error::Unavailable(why)) if why.contains("another chain")));

    let mut rng = StdRng::seed_from_u64(1);
    let report = tidewater_inbox::Request::Report { offence: cluster.chain.offence(1), reporter: key(0).public() };
    for _ in 0..300 {
        let mut body = encode(&report);
        let at = rng.random_range(0..body.len() - 32);
        body[at] ^= 1 << rng.random_range(0..8);
        assert!(matches!(send(hello.clone(), &encode(&Request::Submit), &body).await, Ok(Response::Rejected(_))));
    }
    cluster.settle().await;
    cluster.check().await;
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
