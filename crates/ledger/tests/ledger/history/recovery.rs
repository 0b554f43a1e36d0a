//! Lost, unreadable and hanging files cost no other file, and stop no job.

use tempfile::TempDir;

use super::*;

/// After these Raft's log no longer has the first block, so a replay does not write that again.
const SNAPSHOT_BLOCKS: u64 = 30;

fn folders<const N: usize>() -> ([TempDir; N], [Location; N]) {
    let dirs = [(); N].map(|()| tempfile::tempdir().unwrap());
    let archives = dirs.each_ref().map(|dir| folder(dir.path()));
    (dirs, archives)
}

impl Cluster {
    fn history(&self, n: usize) -> HistoryStatus {
        self.status(n).history.unwrap()
    }

    /// A lone replica that has stopped with three pieces, which its archives have too.
    async fn stopped_before_pruning(archives: &[Location]) -> Cluster {
        let mut cluster = with_archives(1, archives, u64::MAX).await;
        let height = cluster.top();
        cluster.until_archives(|archive| archive.height > height + SNAPSHOT_BLOCKS).await;
        cluster.stop(0).await;
        cluster
    }
}

/// With no first block and no floor it skips to the mark, as after a long absence.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_skips_ahead_gives_the_archive_its_last_copies() {
    let ([dir], archives) = folders();
    let mut cluster = Cluster::stopped_before_pruning(&archives).await;
    let (data, objects) = (cluster.data(0), cluster.objects(dir.path()));
    fs::remove_dir_all(objects.join("pieces")).unwrap();
    stored_block(&data, 1).remove();
    fs::write(data.join("floor"), "TWLG").unwrap();
    cluster.nodes[0].config.settings.scrub_bytes_per_s = 1;
    cluster.start(0).await;
    until(|| pieces(&data).is_empty()).await;
    assert_eq!(pieces(&objects).len(), 3);
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_skips_nothing_that_one_archive_has_never_had() {
    let ([_first, second], archives) = folders();
    fs::remove_file(second.path().join("tidewater-archive")).unwrap();
    let mut cluster = with_archives(3, &archives, 0).await;
    let height = cluster.top();
    cluster.until_all(|history| history.archives[0].height > height + SNAPSHOT_BLOCKS).await;
    cluster.replace(2).await;
    assert_eq!((pieces(&cluster.data(2)).len(), cluster.history(2).pruned_height), (3, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_is_pruned() {
    let (_dirs, archives) = folders::<1>();
    let mut cluster = Cluster::stopped_before_pruning(&archives).await;
    cluster.set_archives(&archives, 0);
    cluster.nodes[0].disk.set_full(true);
    cluster.start(0).await;
    until(|| pieces(&cluster.data(0)).is_empty()).await;
    // The floor was never written.
    cluster.stop(0).await;
    cluster.nodes[0].disk.set_full(false);
    cluster.start(0).await;
    cluster.settle().await;
    cluster.pruned().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn archiving_goes_on_past_a_gap_which_stays_reported_across_a_restart() {
    let ([dir, away], [archive, _]) = folders();
    let mut cluster = with_archives(3, &[archive], 0).await;
    cluster.pruned().await;
    fs::rename(cluster.objects(dir.path()), away.path().join("lost")).unwrap();
    cluster.settle().await;
    cluster.pruned().await;
    cluster.until_archives(|archive| archive.lacking_files >= 3 && archive.fault.is_none()).await;
    // The file can be there with an empty list, from a gap that was mended a moment earlier.
    let archive = dir.path().to_str().unwrap();
    let names_it = |saved: Vec<u8>| String::from_utf8_lossy(&saved).contains(archive);
    until(|| fs::read(cluster.data(1).join("lacking")).is_ok_and(names_it)).await;
    cluster.stop(1).await;
    cluster.start(1).await;
    let ArchiveStatus { height, lacking_files, .. } = cluster.history(1).archives[0];
    assert!(height == 0 && lacking_files > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_is_not_called_whole_before_it_has_been_read() {
    let (_dirs, archives) = folders::<1>();
    let mut cluster = Cluster::stopped_before_pruning(&archives).await;
    cluster.set_archives(&archives, 0);
    cluster.nodes[0].config.settings.scrub_bytes_per_s = 1;
    cluster.start(0).await;
    cluster.pruned().await;
    assert!(cluster.history(0).archives[0].height <= 1);
}

/// A link to itself cannot be opened and can be replaced, like a file on a bad sector.
#[tokio::test(flavor = "multi_thread")]
async fn an_unreadable_piece_or_mark_is_written_again() {
    let ([dir], archives) = folders();
    let mut cluster = Cluster::stopped_before_pruning(&archives).await;
    let objects = cluster.objects(dir.path());
    let victims = [pieces(&objects).remove(0), objects.join("marks/1")];
    for victim in &victims {
        fs::remove_file(victim).and_then(|()| std::os::unix::fs::symlink(victim, victim)).unwrap();
    }
    cluster.set_archives(&archives, 0);
    cluster.start(0).await;
    cluster.pruned().await;
    until(|| victims.iter().all(|victim| victim.is_file())).await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_has_missed_a_file_which_is_lost_for_good_becomes_ready() {
    let ([dir], archives) = folders();
    let mut cluster = with_archives(3, &archives, 0).await;
    cluster.pruned().await;
    cluster.stop(2).await;
    let (objects, older) = (cluster.objects(dir.path()), pieces(&cluster.objects(dir.path())));
    cluster.settle().await;
    cluster.pruned().await;
    pieces(&objects).iter().filter(|piece| !older.contains(piece)).for_each(|piece| fs::remove_file(piece).unwrap());
    cluster.nodes[2].config.settings.keep_bytes = u64::MAX;
    cluster.start(2).await;
    cluster.all_ready().await;
    cluster.until_archives(|archive| archive.lacking_files == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_is_served_from_one_archive_while_the_other_hangs() {
    let (dirs, archives) = folders::<2>();
    let mut cluster = with_archives(1, &archives, 0).await;
    cluster.pruned().await;
    let [first, second] = dirs.each_ref().map(|dir| pieces(&cluster.objects(dir.path())));
    for piece in [&first[0], &second[1], &first[2]] {
        fs::remove_file(piece).unwrap();
        assert!(Command::new("mkfifo").arg(piece).status().unwrap().success());
    }
    cluster.check().await;
}

/// Below its floor a replica mends nothing, and release 0.4.0 deletes all.
#[tokio::test(flavor = "multi_thread")]
async fn the_floor_stays_below_a_piece_that_no_archive_takes() {
    let ([dir], archives) = folders();
    let mut cluster = Cluster::stopped_before_pruning(&archives).await;
    let lost = cluster.objects(dir.path()).join("pieces");
    fs::remove_dir_all(&lost).and_then(|()| fs::write(&lost, [])).unwrap();
    cluster.set_archives(&archives, 0);
    cluster.start(0).await;
    let height = cluster.top();
    cluster.until_archives(|archive| archive.fault.is_some() && archive.copied_height > height + 10).await;
    let first = cluster.client.block_for(Cursor::Index(0)).await.unwrap().unwrap();
    assert!(cluster.history(0).pruned_height < first.value.height);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_blocks_hide_no_entry_of_another_and_are_not_passed_over() {
    let ([dir], archives) = folders();
    let mut cluster = with_archives(1, &archives, u64::MAX).await;
    let (client, mut blocks) = (cluster.client.clone().with_timeout(Duration::from_secs(60)), Vec::new());
    // Two more, each after some empty blocks.
    for _ in 0..2 {
        let height = cluster.top();
        until(|| cluster.top() > height + 2).await;
        cluster.settle().await;
    }
    for index in [10, 15, 20] {
        blocks.push(client.block_for(Cursor::Index(index)).await.unwrap().unwrap().value);
    }
    let [before, lost, after] = blocks[..] else { unreachable!() };
    cluster.set_archives(&archives, 0);
    cluster.restart(0).await;
    cluster.until_all(|history| history.pruned_height > after.height + SNAPSHOT_BLOCKS).await;
    let mut lose = async |heights: Vec<u64>| {
        cluster.stop(0).await;
        let folder = cluster.objects(dir.path()).join("blocks/0");
        heights.iter().for_each(|height| fs::remove_file(folder.join(height.to_string())).unwrap());
        cluster.start(0).await;
        cluster.all_ready().await;
    };
    let height_for = async |cursor| client.block_for(cursor).await.unwrap().unwrap().value.height;
    lose(vec![lost.height - 1, after.height - 1]).await;
    assert_eq!(height_for(Cursor::after(before.tip.position)).await, lost.height);
    lose(vec![lost.height]).await;
    assert_eq!(
        (height_for(Cursor::Index(14)).await, height_for(Cursor::Index(20)).await),
        (before.height, after.height)
    );
    lose((lost.height + 1..after.height - 1).collect()).await;
    assert_eq!(height_for(Cursor::Index(20)).await, after.height);
    for cursor in [Cursor::Index(19), Cursor::after(before.tip.position)] {
        assert!(client.clone().with_timeout(Duration::ZERO).block_for(cursor).await.is_err());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_is_told_that_a_missing_or_damaged_piece_is_lost_and_not_that_an_unreadable_one_is() {
    let ([dir], archives) = folders();
    let cluster = with_archives(1, &archives, 0).await;
    cluster.pruned().await;
    let pieces = pieces(&cluster.objects(dir.path()));
    fs::remove_file(&pieces[0]).and_then(|()| fs::write(&pieces[1], "TWLG")).unwrap();
    fs::remove_file(&pieces[2]).and_then(|()| std::os::unix::fs::symlink(&pieces[2], &pieces[2])).unwrap();
    let client = cluster.client.clone().with_timeout(Duration::ZERO);
    for (index, is_lost) in [(0, true), (5, true), (10, false)] {
        let error = client.promise(index).await.unwrap_err();
        assert_eq!(matches!(error, tidewater_ledger_client::Error::Lost(_)), is_lost, "{error}");
        // That is how nodes of release 0.5.0 tell.
        assert_eq!(error.to_string().ends_with("; it is lost from every archive"), is_lost, "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_the_archive_has_lost_is_not_called_lost_while_a_replica_fails_to_read_its_own_copy() {
    let ([dir], archives) = folders();
    let cluster = with_archives(3, &archives, 0).await;
    cluster.pruned().await;
    let piece = stored(&cluster.objects(dir.path()), "pieces").remove(0);
    let copy = cluster.data(0).join(&piece.name);
    fs::remove_file(&piece.path).unwrap();
    fs::create_dir_all(copy.with_file_name("")).and_then(|()| std::os::unix::fs::symlink(&copy, &copy)).unwrap();
    // It asks each replica several times, and keeps any one's word of a loss.
    let client = cluster.client.clone().with_timeout(Duration::from_secs(2));
    let is_lost = async || matches!(client.promise(0).await.unwrap_err(), tidewater_ledger_client::Error::Lost(_));
    assert!(!is_lost().await);
    fs::remove_file(&copy).unwrap();
    within(async { while !is_lost().await {} }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_pruned_to_one_plain_folder_however_often_it_is_named() {
    let ([dir, other], [first, second]) = folders();
    let link = other.path().join("link");
    std::os::unix::fs::symlink(dir.path(), &link).unwrap();
    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    let [first, second, link, memory] = [first, second, folder(&link), folder(elsewhere.path())]
        .map(|it| Location { folder: it.folder, ..Location::default() });
    let mut cluster = with_archives(1, std::slice::from_ref(&first), 0).await;
    for others in [vec![], vec![first.clone(), link], vec![second], vec![memory]] {
        let archives = [vec![first.clone()], others].concat();
        cluster.set_archives(&archives, 0);
        cluster.restart(0).await;
        let height = cluster.top();
        cluster.until_archives(|archive| archive.height > height + 10).await;
        assert_eq!((pieces(&cluster.data(0)).len(), cluster.history(0).pruned_height), (3, 0));
        assert!(cluster.history(0).not_pruning.is_some());
    }
    cluster.set_archives(&[Location { redundant: true, ..first }], 0);
    cluster.restart(0).await;
    cluster.pruned().await;
}
