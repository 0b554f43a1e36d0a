//! What a node fetches for those who read old entries from it.

use std::collections::HashSet;

use tidewater_ledger_client::{Client, Cursor, PageCache};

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
