//! Uploads that are slow, cut short, or made by a liar.

use std::{sync::Arc, time::Duration};

use tidewater_inbox::Posting;
use tidewater_ledger_client::{
    Client, Upload,
    link::MAX_RESPONSE,
    wire::{Hello, Request, Response},
};
use tidewater_rules::{Entries, Fragment, Segment, Slot, encode};

use crate::common::*;

/// Some of a batch's fragments, with its checkpoint if they end it.
fn piece(batch: &Segment, range: std::ops::Range<usize>) -> Segment {
    let certificates = if range.end == batch.fragments.len() { batch.certificates.clone() } else { Vec::new() };
    Segment { fragments: batch.fragments[range].to_vec(), certificates }
}

/// An upload by the leader of the slot that `choose` makes of the present one.
async fn begin<'a>(client: &'a Client, chain: &Chain, batch: &Segment, choose: impl Fn(Slot) -> Slot) -> Upload<'a> {
    within(async {
        loop {
            let slot = choose(chain.now());
            let posting =
                Posting::sign(chain.schedule.chain(), &chain.leader(slot), slot, batch.certificates[0].clone());
            match client.upload(&posting).await {
                Ok(upload) => return upload,
                Err(_) => pause().await,
            }
        }
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_next_poster_goes_on_from_an_upload_that_broke_off_whatever_a_liar_adds() {
    let mut cluster = Cluster::running(3).await;
    let (client, chain) = (cluster.client.clone(), &mut cluster.chain);
    let batch = chain.small(chain.tip.slot);
    let (first, honest) = (batch.fragments[0].header().header, chain.now() + 1);
    begin(&client, chain, &batch, |now| now.max(honest)).await.send(&piece(&batch, 0..1)).await.unwrap();

    let fork =
        Fragment::sign(chain.schedule.chain(), &chain.leader(first.slot), &first, None, chain.entries(1, 1), false);
    let lie = Segment { fragments: vec![Arc::new(fork)], certificates: Vec::new() };
    let mut liar = begin(&client, chain, &batch, |now| now).await;
    liar.send(&lie).await.unwrap();
    assert!(client.upload_starts().await.unwrap().contains(lie.fragments[0].header()));

    let mut next = begin(&client, chain, &batch, |now| now + 1).await;
    next.send(&piece(&batch, 1..3)).await.unwrap();
    next.finish().await.unwrap();
    assert_eq!(client.upload_starts().await.unwrap(), [chain.tip]);
    cluster.settled().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_counts_though_the_turn_ends_while_it_is_sent_and_though_its_upload_goes_no_further() {
    let mut cluster = Cluster::plan(1, 4, |_| {}).started().await;
    let (client, chain) = (cluster.client.clone(), &mut cluster.chain);
    let batch = chain.small(Slot(1));
    let mut further = Chain { schedule: chain.schedule.clone(), tip: chain.tip, headers: Vec::new() };
    let later = further.extend(Slot(1), [Entries::default()]);
    let mut upload = begin(&client, chain, &later, |now| now - 2).await;
    let over_ms = cluster.genesis.slot_start_ms(chain.now() + 1);
    within(async {
        while client.latest().await.unwrap().is_none_or(|head| head.block.value.time_ms < over_ms) {
            pause().await;
        }
    })
    .await;
    let refusal = upload.send(&batch).await.unwrap_err();
    assert!(refusal.to_string().contains("but the ledger is in slot"), "{refusal}");
    cluster.settled().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_whose_holder_was_wiped_is_stored_again_before_its_batch_is_accepted() {
    // No block comes, so no replica fetches the piece for one.
    let mut cluster = Cluster::plan(3, 1, |genesis| genesis.block_ms = 200_000).started().await;
    let (client, ranks) = (cluster.client.clone(), cluster.by_rank().await);
    let (holder, absent) = (ranks[1], ranks[2]);
    let batch = cluster.chain.small(Slot(1));
    let holds_first = |cluster: &Cluster, n| {
        let files = std::fs::read_dir(cluster.data(n).join("pieces/0/0")).into_iter().flatten();
        files.flatten().any(|file| file.file_name().to_string_lossy().starts_with("1-0-"))
    };
    cluster.stop(absent).await;
    let mut upload = begin(&client, &cluster.chain, &batch, |now| now + 1).await;
    upload.send(&piece(&batch, 0..1)).await.unwrap();
    // It has no checkpoint, and is refused only once it is stored.
    assert!(upload.finish().await.unwrap_err().to_string().contains("lacks the batch's checkpoint"));
    cluster.stop(holder).await;
    std::fs::remove_dir_all(cluster.data(holder).join("pieces")).unwrap();
    cluster.start(holder).await;
    cluster.start(absent).await;
    cluster.all_ready().await;

    let rest = async |from| {
        let mut upload = begin(&client, &cluster.chain, &batch, |now| now + 1).await;
        upload.send(&piece(&batch, from..3)).await?;
        upload.finish().await
    };
    // Another replica may lead by now, and may not have restored the stage yet.
    if rest(1).await.is_err() {
        cluster.chain.post(&client, &batch).await;
    }
    assert!((0..3).filter(|&n| holds_first(&cluster, n)).count() >= 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_goes_on_from_where_it_was_though_no_leader_lasts_for_more_than_a_piece() {
    let mut cluster = Cluster::running(3).await;
    let client = cluster.client.clone().with_timeout(Duration::from_secs(60));
    let batch = cluster.chain.small(cluster.chain.tip.slot);
    for n in 0..3 {
        let send = async || {
            let mut upload = begin(&client, &cluster.chain, &batch, |now| now + 1).await;
            upload.send(&piece(&batch, n..n + 1)).await?;
            upload.finish().await
        };
        // A piece without the checkpoint is refused only once it is stored.
        within(async {
            while send()
                .await
                .is_err_and(|error| !["lacks the", "already"].iter().any(|end| error.to_string().contains(end)))
            {
                pause().await;
            }
        })
        .await;
        for replica in 0..3 {
            cluster.stop(replica).await;
        }
        for replica in 0..3 {
            cluster.start(replica).await;
        }
        let end = batch.fragments[n].header();
        within(async {
            while !client.upload_starts().await.unwrap().contains(end) {
                pause().await;
            }
        })
        .await;
    }
    cluster.settled().await;
    cluster.check().await;
}

/// Each of its uploads is refused at its first piece, and never ended. They are more than the ledger checks at once.
#[tokio::test(flavor = "multi_thread")]
async fn a_liar_has_one_place_however_many_uploads_it_leaves_open() {
    let mut cluster = Cluster::running(1).await;
    let batch = cluster.chain.small(cluster.chain.tip.slot);
    let (chain, wait, mut links) = (&cluster.chain, Duration::from_secs(30), Vec::new());
    while links.len() < 40 {
        let mut link = cluster.dial(0).link(wait).await.unwrap();
        link.send(&encode(&Hello::new(chain.schedule.chain(), None)), &[]).await.unwrap();
        link.send(&encode(&Request::Post(chain.posting(&batch))), &[]).await.unwrap();
        match borsh::from_slice(&link.receive(wait, MAX_RESPONSE).await.unwrap().0).unwrap() {
            Response::Ready => link.send(&encode(&Request::Piece), b"x").await.unwrap(),
            // Turns have passed, and those of earlier slots are a crowd.
            Response::Rejected(_) => continue,
            other => panic!("after {} uploads: {other:?}", links.len()),
        }
        links.push(link);
    }
    cluster.chain.post(&cluster.client, &batch).await;
    cluster.settled().await;
}

/// The followers' disks answer only after a piece's call would have been made three times.
#[tokio::test(flavor = "multi_thread")]
async fn a_piece_is_kept_however_long_the_disks_take() {
    let mut cluster = Cluster::plan(3, 1, |genesis| genesis.block_ms = 200_000).started().await;
    let (client, followers) = (cluster.client.clone(), cluster.by_rank().await.split_off(1));
    let batch = cluster.chain.small(Slot(1));
    followers.iter().for_each(|&n| cluster.nodes[n].disk.set_hung(true));
    begin(&client, &cluster.chain, &batch, |now| now + 1).await.send(&batch).await.unwrap();
    tokio::time::sleep(Duration::from_secs(100)).await;
    followers.iter().for_each(|&n| cluster.nodes[n].disk.set_hung(false));
    until(|| (0..3).all(|n| cluster.status(n).posted == cluster.chain.tip.end_index())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn before_the_genesis_time_the_leader_of_a_checkpoints_slot_may_post_it() {
    let mut cluster = Cluster::plan(1, 0, |genesis| genesis.time_ms += 3_600_000).started().await;
    let end = cluster.chain.schedule.end_slot();
    let batch = cluster.chain.small(end - 20);
    let post = async |slot| {
        let (chain, checkpoint) = (&cluster.chain, batch.certificates[0].clone());
        let posting = Posting::sign(chain.schedule.chain(), &chain.leader(slot), slot, checkpoint);
        cluster.client.post(&posting, &batch.fragments).await
    };
    assert!(post(end - 30).await.unwrap_err().to_string().contains("but the ledger is in slot"));
    post(end - 20).await.unwrap();
    assert_eq!(cluster.epoch(1).await.value.first_slot, end);
}
