//! Uploads that are slow, cut short, or made by a liar.

use std::{io, pin::Pin, sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use tidewater_inbox::{Posting, Rejection};
use tidewater_ledger_client::{
    Direction, Error, Gate, MAX_ARRIVING_PIECES, Offer,
    link::{BULK_PATIENCE, Link, MAX_RESPONSE},
    wire::{Hello, Request, Response},
};
use tidewater_rules::{Fragment, PublicKey, Segment, Slot, encode};
use tokio::time::timeout;

use crate::common::*;

/// Some of a batch's fragments, with its checkpoint if they end it.
fn piece(batch: &Segment, range: std::ops::Range<usize>) -> Segment {
    let certificates = if range.end == batch.fragments.len() { batch.certificates.clone() } else { Vec::new() };
    Segment { fragments: batch.fragments[range].to_vec(), certificates }
}

impl Cluster {
    /// Uploads a piece as this gateway, through any change of leader.
    async fn upload(&self, gateway: u32, piece: &Segment) {
        within(async {
            while let Err(error) = self.chain.upload(&self.client, &key(gateway), piece).await {
                assert!(matches!(error, Error::Unavailable(_)), "{error}");
            }
        })
        .await
    }

    /// Posts a batch's checkpoint, and uploads nothing, until the inbox has it.
    async fn post_alone(&self, batch: &Segment) {
        within(async {
            while self.client.post(&self.chain.posting(batch)).await != Err(Rejection::AlreadySettled.into()) {
                pause().await;
            }
        })
        .await
    }

    /// How many replicas have a piece that begins with this fragment of slot 1.
    fn holders(&self, sequence: u32) -> usize {
        let start = format!("pieces/0/0/1-{sequence}-");
        let holds = |n: &usize| stored(&self.data(*n), "pieces").iter().any(|piece| piece.name.starts_with(&start));
        (0..self.nodes.len()).filter(holds).count()
    }

    /// Offers a piece as gateway 0, and sends all but its last byte.
    async fn begin(&self, piece: &Segment) -> Link {
        self.try_to_begin(piece).await.unwrap()
    }

    async fn try_to_begin(&self, piece: &Segment) -> io::Result<Link> {
        let (mut link, chain) = (self.dial(0).link(WAIT).await?, self.chain.schedule.chain());
        link.send(&encode(&Hello::new(chain, None)), &[]).await?;
        let (head, body) = (encode(&Request::Piece(Offer::sign(chain, &key(0), piece).unwrap())), encode(piece));
        let frame = [&encode(&(head.len() as u32, body.len() as u32))[..], &head, &body[..body.len() - 1]].concat();
        link.halves().1.write_all(&frame).await?;
        Ok(link)
    }

    async fn until_arriving(&self, count: usize) {
        within(async {
            while self.client.staged().await.unwrap().arriving.len() != count {
                pause().await;
            }
        })
        .await
    }
}

const WAIT: Duration = Duration::from_secs(30);

async fn answer(link: &mut Link) -> Response {
    borsh::from_slice(&link.receive(WAIT, MAX_RESPONSE).await.unwrap().0).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn pieces_come_from_any_gateway_in_any_order_and_settle_once_posted_whatever_a_liar_adds() {
    let mut cluster = Cluster::plan(3, 1, |_| {}).started().await;
    let (before, batch) = (cluster.chain.tip, cluster.chain.small(Slot(1)));
    let (chain, first) = (&cluster.chain, batch.fragments[0].header().header);
    let fork = Fragment::sign(chain.schedule.chain(), &chain.leader(Slot(1)), &first, None, chain.entries(1, 1), false);
    cluster.upload(3, &Segment { fragments: vec![Arc::new(fork)], certificates: Vec::new() }).await;
    for n in (0..3).rev() {
        cluster.upload(n as u32, &piece(&batch, n..n + 1)).await;
    }
    until(|| (0..3).all(|n| cluster.holders(n) == 3)).await;
    let staged = cluster.client.staged().await.unwrap();
    assert_eq!((cluster.client.tip().await.unwrap(), staged.arrived.len()), (before, 4));
    cluster.post_alone(&batch).await;
    cluster.settled().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_counts_though_the_turn_ends_while_it_is_sent_but_not_one_that_begins_later() {
    let mut cluster = Cluster::plan(1, 4, |_| {}).started().await;
    let (batch, later) = (cluster.chain.small(Slot(1)), cluster.chain.small(Slot(1)));
    let (chain, mut link) = (&cluster.chain, cluster.begin(&batch).await);
    cluster.until_arriving(1).await;
    let slot = chain.now() - 1;
    let posting = Posting::sign(chain.schedule.chain(), &chain.leader(slot), slot, later.certificates[0].clone());
    cluster.client.post(&posting).await.unwrap();
    within(async {
        while cluster.client.post(&posting).await.is_ok() {
            pause().await;
        }
    })
    .await;
    cluster.upload(1, &later).await;
    link.halves().1.write_all(encode(&batch).last_chunk::<1>().unwrap()).await.unwrap();
    assert!(matches!(answer(&mut link).await, Response::Ready));
    until(|| cluster.status(0).posted > 0).await;
    assert_eq!(cluster.client.tip().await.unwrap(), batch.certificates[0].header.header);
    cluster.post_alone(&later).await;
    cluster.settled().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_whose_holder_was_wiped_is_stored_again_before_its_batch_is_accepted() {
    // No block comes, so no replica fetches the piece for one.
    let mut cluster = Cluster::plan(3, 1, |genesis| genesis.block_ms = 200_000).started().await;
    let ranks = cluster.by_rank().await;
    let (holder, absent, batch) = (ranks[1], ranks[2], cluster.chain.small(Slot(1)));
    cluster.stop(absent).await;
    cluster.upload(0, &piece(&batch, 0..1)).await;
    until(|| cluster.holders(0) == 2).await;
    cluster.stop(holder).await;
    std::fs::remove_dir_all(cluster.data(holder).join("pieces")).unwrap();
    cluster.start(holder).await;
    cluster.start(absent).await;
    cluster.all_ready().await;
    // If the holder stopped before it answered, the piece is lost.
    if cluster.client.staged().await.unwrap().arrived.is_empty() {
        cluster.upload(0, &piece(&batch, 0..1)).await;
    }
    cluster.upload(1, &piece(&batch, 1..3)).await;
    cluster.post_alone(&batch).await;
    assert!(cluster.holders(0) >= 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_goes_on_from_where_it_was_though_no_leader_lasts_for_more_than_a_piece() {
    let mut cluster = Cluster::plan(3, 1, |_| {}).started().await;
    let batch = cluster.chain.small(Slot(1));
    for n in [1, 2, 0] {
        cluster.upload(0, &piece(&batch, n..n + 1)).await;
        until(|| cluster.holders(n as u32) >= 2).await;
        for replica in 0..3 {
            cluster.stop(replica).await;
        }
        for replica in 0..3 {
            cluster.start(replica).await;
        }
    }
    cluster.post_alone(&batch).await;
    cluster.settled().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_liar_fills_only_its_own_places_however_many_uploads_it_leaves_open() {
    let mut cluster = Cluster::running(1).await;
    let batch = cluster.chain.small(cluster.chain.tip.slot);
    // An upload that stands still loses its place after `BULK_PATIENCE`, so all are begun at once.
    let begin = |count| try_join_all((0..count).map(|_| cluster.try_to_begin(&batch)));
    let fill = async || {
        cluster.until_arriving(0).await;
        let links = timeout(BULK_PATIENCE, async {
            let open = begin(MAX_ARRIVING_PIECES).await?;
            cluster.until_arriving(MAX_ARRIVING_PIECES).await;
            let mut refused = begin(40 - MAX_ARRIVING_PIECES).await?;
            for link in &mut refused {
                let answer = borsh::from_slice(&link.receive(WAIT, MAX_RESPONSE).await?.0)?;
                assert!(matches!(answer, Response::Rejected(Rejection::TooMany(_))));
            }
            io::Result::Ok((open, refused))
        });
        links.await?
    };
    let _links = unless_starved(HELLO_TIMEOUT, fill).await;
    cluster.upload(1, &batch).await;
    cluster.post_alone(&batch).await;
    cluster.until_arriving(0).await;
    cluster.settled().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_cannot_fill_the_disks_and_its_unposted_pieces_go_when_the_log_has_passed_them() {
    let mut cluster = Cluster::plan(3, 1, |_| {});
    cluster.nodes.iter_mut().for_each(|node| node.config.settings.unposted_bytes = 1 << 20);
    let mut cluster = cluster.started().await;
    let batch = cluster.chain.extend(Slot(1), vec![cluster.chain.entries(1, 100); 12]);
    // The smallest piece counts as 64 KiB, and those beyond a gap get half of the quota.
    for n in 1..=8 {
        cluster.upload(7, &piece(&batch, n..n + 1)).await;
    }
    let refusal = cluster.chain.upload(&cluster.client, &key(7), &piece(&batch, 9..10)).await;
    assert!(matches!(refusal, Err(Error::Rejected(Rejection::TooMany(_)))), "{refusal:?}");
    until(|| (1..=8).all(|n| cluster.holders(n) == 3)).await;
    assert_eq!(cluster.holders(9), 0);
    cluster.upload(0, &batch).await;
    cluster.post_alone(&batch).await;
    until(|| (1..=8).all(|n| cluster.holders(n) == 0)).await;
    let next = cluster.chain.small(Slot(1));
    cluster.upload(7, &piece(&next, 1..3)).await;
}

/// The followers' disks answer only after a piece's call would have been made three times.
#[tokio::test(flavor = "multi_thread")]
async fn a_piece_is_kept_however_long_the_disks_take_and_is_not_accepted_before() {
    let mut cluster = Cluster::plan(3, 1, |genesis| genesis.block_ms = 200_000).started().await;
    let (followers, batch) = (cluster.by_rank().await.split_off(1), cluster.chain.small(Slot(1)));
    followers.iter().for_each(|&n| cluster.nodes[n].disk.set_hung(true));
    cluster.client.post(&cluster.chain.posting(&batch)).await.unwrap();
    cluster.upload(0, &batch).await;
    tokio::time::sleep(Duration::from_secs(100)).await;
    let posted = (0..3).map(|n| cluster.status(n).posted).max();
    followers.iter().for_each(|&n| cluster.nodes[n].disk.set_hung(false));
    assert_eq!(posted, Some(0));
    let is_accepted = || (0..3).all(|n| cluster.status(n).posted == cluster.chain.tip.end_index());
    until(|| is_accepted() || followers.iter().any(|&n| cluster.status(n).is_leader)).await;
    // Only the old leader has the posting, so another needs it again. The piece is never sent again.
    if !is_accepted() {
        cluster.post_alone(&batch).await;
    }
    until(is_accepted).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn before_the_genesis_time_the_leader_of_a_checkpoints_slot_may_post_it() {
    let mut cluster = Cluster::plan(1, 0, |genesis| genesis.time_ms += 3_600_000).started().await;
    let end = cluster.chain.schedule.end_slot();
    let batch = cluster.chain.small(end - 20);
    let post = async |slot| {
        let (chain, checkpoint) = (&cluster.chain, batch.certificates[0].clone());
        cluster.client.post(&Posting::sign(chain.schedule.chain(), &chain.leader(slot), slot, checkpoint)).await
    };
    assert!(post(end - 30).await.unwrap_err().to_string().contains("but the ledger is in slot"));
    post(end - 20).await.unwrap();
    cluster.upload(0, &batch).await;
    assert_eq!(cluster.epoch(1).await.value.first_slot, end);
}

#[tokio::test(flavor = "multi_thread")]
async fn postings_for_slots_ahead_of_the_clock_do_not_keep_out_the_clocks_own() {
    let mut cluster = Cluster::plan(1, 0, |genesis| genesis.time_ms += 3_600_000).started().await;
    for slot in (10..20).map(Slot) {
        let (batch, chain) = (cluster.chain.small(slot), &cluster.chain);
        let posting = Posting::sign(chain.schedule.chain(), &chain.leader(slot), slot, batch.certificates[0].clone());
        cluster.upload(0, &batch).await;
        cluster.client.post(&posting).await.unwrap();
        until(|| cluster.status(0).posted == chain.tip.end_index()).await;
    }
    let batch = cluster.chain.small(Slot(20));
    cluster.upload(0, &batch).await;
    cluster.post_alone(&batch).await;
}

/// Each link brings 200 kB a second.
struct ThinLine;

impl Gate for ThinLine {
    fn pass(&self, _: Option<PublicKey>, _: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async {})
    }

    fn carry(
        &self,
        _: Option<PublicKey>,
        way: Direction,
        bytes: usize,
    ) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(tokio::time::sleep(Duration::from_micros(if way == Direction::In { 5 * bytes as u64 } else { 0 })))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_does_not_fetch_a_piece_that_the_leader_is_still_sending() {
    let mut cluster = Cluster::plan(3, 1, |_| {}).started().await;
    let [_, _, thin] = cluster.by_rank().await[..] else { unreachable!() };
    cluster.stop(thin).await;
    cluster.nodes[thin].config.gate = Some(Arc::new(ThinLine));
    cluster.start(thin).await;
    cluster.all_ready().await;
    let before = cluster.status(thin).healed;
    for _ in 0..3 {
        let batch = cluster.chain.extend(cluster.chain.now(), vec![cluster.chain.entries(4, 50_000); 4]);
        cluster.chain.post(&cluster.client, &batch).await;
        cluster.settled().await;
        crate::faults::mended(&cluster, thin).await;
    }
    // On a starved machine the leader may give one up.
    assert!(cluster.status(thin).healed - before < 3);
}
