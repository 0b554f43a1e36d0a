//! What a node fetches for those who read old entries from it.

use std::{collections::HashSet, time::Duration};

use borsh::BorshDeserialize;
use tidewater_ledger_client::{
    Client, Cursor, Error, PageCache,
    link::{MAX_REQUEST, MAX_RESPONSE},
    wire::{Hello, LOST_BODY, Request, Response},
};
use tidewater_rules::encode;

use crate::common::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_of_single_fragments_fetches_each_piece_once_and_before_it_asks() {
    let (mut cluster, mut bytes) = (Cluster::plan(1, 1, |_| {}).started().await, 0);
    for _ in 0..2 {
        let batch = cluster.chain.extend(cluster.chain.now(), vec![cluster.chain.entries(4, 50_000); 50]);
        cluster.chain.post(&cluster.client, &batch).await;
        cluster.settled().await;
        bytes += batch.size() as u64;
    }
    for by_index in [true, false] {
        let (cache, mut misses) = (PageCache::new(Client::new(cluster.genesis.clone()), 2), HashSet::new());
        let mut after = Cursor::Index(0);
        for header in &cluster.chain.headers {
            let cursor = if by_index { Cursor::Index(header.first_index) } else { after };
            misses.extend((!cache.has(cursor)).then_some(header.first_index));
            let page = cache.read_on(cursor).await.unwrap().unwrap();
            assert_eq!(page.first(), header);
            let last = header.end_index() - 1;
            let promise = cache.read(Cursor::Index(last)).await.unwrap().unwrap().promise(last).unwrap();
            tidewater_rules::Verify::verify(&promise, &cluster.chain.schedule).unwrap();
            after = Cursor::after(header.position());
        }
        assert!(cache.read_on(after).await.unwrap().is_none());
        assert_eq!(misses.len(), 2, "{misses:?}");
        assert!((bytes * 9 / 10..bytes * 11 / 10).contains(&cache.client().carried()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_whose_epoch_is_lost_is_called_lost_and_not_an_outage() {
    let short = |genesis: &mut tidewater_rules::Genesis| (genesis.epoch_slots, genesis.lookahead_slots) = (2, 8);
    let (mut cluster, wait) = (Cluster::plan(1, 20, short).started().await, Duration::from_secs(60));
    let epoch = cluster.epoch(1).await;
    let now = cluster.client.epoch_at(cluster.chain.now()).await.unwrap().unwrap().value.number;
    for number in 1..=now + 1 {
        let epoch = cluster.epoch(number).await;
        cluster.chain.schedule.insert(epoch.value.clone());
    }
    let batch = cluster.chain.small(epoch.value.first_slot);
    cluster.chain.post(&cluster.client, &batch).await;
    cluster.settled().await;
    let mut link = cluster.dial(0).link(wait).await.unwrap();
    for head in [encode(&Hello::new(&cluster.genesis.chain(), None)), encode(&Request::Read(Cursor::Index(0)))] {
        link.send(&head, &[]).await.unwrap();
    }
    let page = link.receive(wait, MAX_RESPONSE).await.unwrap();
    cluster.stop(0).await;
    cluster.stand_in(0, move |mut link| {
        let (page, lost) = (page.clone(), encode(&Response::Unavailable { leader: None, why: "no epoch".into() }));
        async move {
            let _hello = link.receive(wait, MAX_REQUEST).await;
            while let Ok((request, _)) = link.receive(wait, MAX_REQUEST).await {
                let is_read = matches!(Request::try_from_slice(&request), Ok(Request::Read(_)));
                if is_read { link.send(&page.0, &page.1).await } else { link.send(&lost, LOST_BODY).await }.ok();
            }
        }
    });
    let client = Client::new(cluster.genesis.clone()).with_timeout(Duration::ZERO);
    within(async { while !matches!(client.read(Cursor::Index(0)).await, Err(Error::Lost(_))) {} }).await;
}
