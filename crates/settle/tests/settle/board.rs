//! When a follower looks at the ledger's board.

use std::sync::atomic::AtomicBool;

use tidewater_inbox::{Request, StallRequest};
use tidewater_rules::{Anchor, Board, Errand, Fragment, Holdings, Post};
use tidewater_settle::FolderNotices;

use super::*;

/// Its final log keeps growing here, so only its start can be the reason.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_reads_the_board_as_it_starts() {
    let mut cluster = Cluster::plan(1, 1, |_| {}).started().await;
    let follower = node(&cluster, 20, Settings::default());
    until(|| {
        append(&follower.writer, &cluster.chain.small(Slot(1)));
        follower.seen.lock().boards > 0
    })
    .await;
}

/// A line on which no large request ever ends. It notes that one has begun.
#[derive(Default)]
struct Clogged(AtomicBool);

impl Gate for Clogged {
    fn pass(&self, _: Option<PublicKey>, _: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async {})
    }

    fn carry(
        &self,
        _: Option<PublicKey>,
        way: Direction,
        bytes: usize,
    ) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async move {
            if matches!(way, Direction::Out) && bytes > 2_000 {
                self.0.store(true, Relaxed);
                std::future::pending().await
            }
        })
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_reads_the_board_and_gives_notice_while_an_upload_is_under_way() {
    let mut cluster = Cluster::plan(1, 1, |_| {}).started().await;
    let line = Arc::new(Clogged::default());
    let client = Client::new(cluster.genesis.clone()).with_gate(key(20).public(), Some(line.clone()));
    let follower = node_with(&cluster, 20, |dir| settler_on(client, 20, dir, Settings::default(), Arc::new(OsDisk)));
    let Segment { fragments, certificates } = cluster.chain.extend(Slot(1), vec![cluster.chain.entries(1, 50_000)]);
    let anchor = Anchor::Certificate(certificates[0].clone());
    follower.settler.speak_for(move |_| Holdings { certificates: certificates.clone(), ..Holdings::default() });
    follower.settler.run_errand(Errand::Post(vec![Post::Tail { anchor, fragments }]));
    until(|| line.0.load(Relaxed)).await;

    let order = StallRequest::sign_off(&cluster.genesis.chain(), &key(0), Slot(1), 0);
    cluster.client.submit(&Request::Stall(order)).await.unwrap();
    let readings = follower.seen.lock().boards;
    until(|| follower.seen.lock().boards > readings).await;
    until_noticed(&cluster).await;
}

async fn until_noticed(cluster: &Cluster) -> Board {
    within(async {
        loop {
            match cluster.client.board().await {
                Ok(board) if !board.noticed.is_empty() => return board,
                _ => pause().await,
            }
        }
    })
    .await
}

/// A chain whose operator 0 has ordered a sign-off of a slot beyond the genesis's epoch, and a witness of that slot with its tail.
async fn ordered_in_a_later_epoch() -> (Cluster, u32, Arc<Fragment>) {
    let mut cluster = Cluster::plan(1, 400, |_| {}).started().await;
    let epoch = cluster.epoch(1).await.value.clone();
    let slot = epoch.first_slot;
    cluster.chain.schedule.insert(epoch);
    let order = Request::Stall(StallRequest::sign_off(&cluster.genesis.chain(), &key(0), slot, 0));
    cluster.client.submit(&order).await.unwrap();
    let (witness, tail) = (cluster.chain.schedule.duty(slot).unwrap().witnesses[0], cluster.chain.small(slot));
    (cluster, witness, tail.fragments[0].clone())
}

/// Its node takes no update at all, and so learns no epoch.
#[tokio::test(flavor = "multi_thread")]
async fn a_notice_waits_for_no_turn_of_the_node() {
    let (cluster, witness, tail) = ordered_in_a_later_epoch().await;
    let (dir, owner) =
        (folder(&cluster, witness), Owner { chain: cluster.genesis.chain(), key: key(witness).public() });
    let (_writer, log, _) = Store::open(&dir, &owner, Options::default(), Arc::new(OsDisk)).unwrap();
    let (settler, (sender, _updates)) = (settler(&cluster, witness, &dir, Settings::default()), mpsc::channel(1));
    sender.try_send(Update::Posted(Vec::new())).unwrap();
    let (id, mut tasks) = (tail.id(), JoinSet::new());
    settler.speak_for(move |_| Holdings { receipts: vec![id], ..Holdings::default() });
    tasks.spawn(settler.run(log, sender));
    assert_eq!(until_noticed(&cluster).await.noticed, [id].into());
}

/// The folder has no epochs either.
#[tokio::test(flavor = "multi_thread")]
async fn a_folder_on_which_no_node_can_start_gives_notice() {
    let (cluster, witness, tail) = ordered_in_a_later_epoch().await;
    let (dir, owner) =
        (folder(&cluster, witness), Owner { chain: cluster.genesis.chain(), key: key(witness).public() });
    let (writer, ..) = Store::open(&dir, &owner, Options::default(), Arc::new(OsDisk)).unwrap();
    [Record::Fragment(tail.clone()), Record::Witnessed(tail.id())].into_iter().for_each(|record| writer.append(record));
    drop(writer);
    let disk = tidewater_faultdisk::FaultDisk::new();
    disk.set_failing_syncs(true);
    assert!(Store::open(&dir, &owner, Options::default(), disk.clone()).is_err());
    let notices = FolderNotices::new(cluster.client.clone(), key(witness), dir, disk);
    let board = tokio::select! {
        () = notices.give(|| true) => unreachable!("the start has not ended"),
        board = until_noticed(&cluster) => board,
    };
    assert_eq!(Vec::from_iter(board.receipts.iter().map(|vote| (vote.signer, vote.fragment))), [(witness, tail.id())]);
}

/// A gateway has two batches behind a damaged one. The ledger, which it reaches late, has passed the first on another branch.
#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_salvaged_that_the_ledger_has_passed_over() {
    use std::os::unix::fs::FileExt;

    let mut cluster = Cluster::plan(1, 10, |_| {}).started().await;
    let (chain, dir) = (cluster.genesis.chain(), folder(&cluster, 7));
    let common = cluster.chain.small(Slot(1));
    let (fork, dropped) = (cluster.chain.tip, cluster.chain.small(Slot(2)));
    cluster.chain.tip = fork;
    let (settled, last) = (cluster.chain.small(Slot(3)), cluster.chain.small(Slot(4)));
    let order = StallRequest::sign_off(&chain, &key(0), Slot(2), 0);
    cluster.client.submit(&Request::Stall(order)).await.unwrap();
    for batch in [&common, &settled] {
        cluster.chain.post(&cluster.client, batch).await;
    }

    let owner = Owner { chain, key: key(7).public() };
    let open = || Store::open(&dir, &owner, Options::default(), Arc::new(OsDisk)).unwrap();
    let (writer, ..) = open();
    [&common, &dropped, &last].into_iter().for_each(|batch| append(&writer, batch));
    drop(writer);
    let mut paths = std::fs::read_dir(&dir).unwrap().map(|file| file.unwrap().path());
    let path = paths.find(|path| path.extension() == Some("log".as_ref())).unwrap();
    let signature = common.fragments[0].header().signature.0;
    let at = std::fs::read(&path).unwrap().windows(64).position(|bytes| bytes == signature).unwrap();
    std::fs::File::options().write(true).open(path).unwrap().write_all_at(&[!signature[0]], at as u64).unwrap();

    cluster.stop(0).await;
    let ((_writer, log, _), (sender, mut updates), mut tasks) = (open(), mpsc::channel(1), JoinSet::new());
    tasks.spawn(settler(&cluster, 7, &dir, Settings::default()).run(log, sender));
    tokio::time::sleep(Duration::from_millis(1_500)).await;
    cluster.start(0).await;
    within(async {
        loop {
            let Update::Salvaged(run) = updates.recv().await.unwrap() else { continue };
            assert!(run.segment.certificates.iter().all(|found| found.header.slot == Slot(4)), "{run:?}");
            assert!(run.segment.fragments.iter().all(|found| found.header().slot == Slot(4)), "{run:?}");
            if run.segment.fragments.len() == last.fragments.len() {
                break;
            }
        }
    })
    .await;
}
