//! Old files move to archives, which may fail in any way.

mod buckets;
mod recovery;

use std::{
    fs,
    net::{TcpListener, TcpStream},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

use borsh::BorshDeserialize;
use futures_util::future::join_all;
use tidewater_inbox::Query;
use tidewater_ledger::Location;
use tidewater_ledger_client::{
    Cursor,
    link::MAX_RESPONSE,
    wire::{ArchiveStatus, Hello, HistoryStatus, Request, Response},
};
use tidewater_rules::encode;

use crate::common::*;

pub fn folder(path: &Path) -> Location {
    fs::write(path.join("tidewater-archive"), "").unwrap();
    Location { folder: Some(path.into()), redundant: true, ..Location::default() }
}

/// Of an archive or a replica. A pack comes once for each that it has.
fn pieces(dir: &Path) -> Vec<PathBuf> {
    stored(dir, "pieces").into_iter().map(|piece| piece.path).collect()
}

async fn with_archives(replicas: u32, archives: &[Location], keep_bytes: u64) -> Cluster {
    let mut cluster = Cluster::plan(replicas, 1, |_| {});
    cluster.set_archives(archives, keep_bytes);
    let mut cluster = cluster.started().await;
    for _ in 0..3 {
        cluster.settle().await;
    }
    cluster
}

impl Cluster {
    pub fn set_archives(&mut self, archives: &[Location], keep_bytes: u64) {
        for node in &mut self.nodes {
            (node.config.settings.archives, node.config.settings.keep_bytes) = (archives.into(), keep_bytes);
        }
    }

    async fn restart(&mut self, n: usize) {
        self.stop(n).await;
        self.start(n).await;
        self.all_ready().await;
    }

    async fn replace(&mut self, n: usize) {
        self.stop(n).await;
        fs::remove_dir_all(self.data(n)).unwrap();
        self.start(n).await;
        self.all_ready().await;
    }

    fn objects(&self, archive: &Path) -> PathBuf {
        archive.join(self.genesis.chain().hash.to_string())
    }

    async fn until_all(&self, holds: impl Fn(&HistoryStatus) -> bool) {
        let running = || self.nodes.iter().filter_map(|node| node.replica.as_ref()?.status().history);
        until(|| running().all(|history| holds(&history))).await;
    }

    async fn until_archives(&self, holds: impl Fn(&ArchiveStatus) -> bool) {
        self.until_all(|history| history.archives.iter().all(&holds)).await;
    }

    fn top(&self) -> u64 {
        (0..self.nodes.len()).map(|n| self.status(n).height).max().unwrap()
    }

    /// Waits until no replica has any piece.
    async fn pruned(&self) {
        let height = self.top();
        self.until_all(|history| history.pruned_height >= height).await;
        until(|| (0..self.nodes.len()).all(|n| pieces(&self.data(n)).is_empty())).await;
    }

    /// `switch` takes the archive away, and then brings it back.
    async fn outlive_an_outage_and_new_disks(&mut self, mut switch: impl AsyncFnMut(bool)) {
        self.pruned().await;
        switch(false).await;
        self.until_archives(|archive| archive.fault.is_some()).await;
        for _ in 0..3 {
            self.settle().await;
        }
        let height = self.top();
        until(|| (0..3).all(|n| self.status(n).whole_height > height + 10)).await;
        assert!((0..3).all(|n| pieces(&self.data(n)).len() == 3));
        self.restart(0).await;
        for n in 0..3 {
            self.replace(n).await;
            assert_eq!(pieces(&self.data(n)).len(), 3);
        }
        switch(true).await;
        self.until_archives(|archive| archive.fault.is_none() && archive.lacking_files == 0).await;
        for n in 0..3 {
            self.replace(n).await;
            self.settle().await;
        }
        self.pruned().await;
        self.check().await;
    }
}

/// An unmounted folder takes writes, and gives them back.
#[tokio::test(flavor = "multi_thread")]
async fn the_whole_log_outlives_a_folder_that_is_unmounted_and_every_replicas_disk() {
    let dir = tempfile::tempdir().unwrap();
    let [point, link, volume, beneath] = ["point", "link", "volume", "beneath"].map(|name| dir.path().join(name));
    let mount = async |is_mounted| {
        let target = if is_mounted { &volume } else { &beneath };
        fs::create_dir_all(target).unwrap();
        std::os::unix::fs::symlink(target, &link).and_then(|()| fs::rename(&link, &point)).unwrap();
    };
    mount(true).await;
    with_archives(3, &[folder(&point)], 0).await.outlive_an_outage_and_new_disks(mount).await;
}

/// The replica has every file, so it could fill the empty folder as it would a new archive.
#[tokio::test(flavor = "multi_thread")]
async fn the_folder_beneath_an_unmounted_archive_is_not_filled_as_a_new_one() {
    let beneath = tempfile::tempdir().unwrap();
    let unmounted = Location { folder: Some(beneath.path().into()), ..Location::default() };
    let cluster = with_archives(1, &[unmounted], 0).await;
    cluster.until_archives(|archive| archive.fault.is_some() || archive.height > 0).await;
    assert_eq!((beneath.path().read_dir().unwrap().count(), pieces(&cluster.data(0)).len()), (0, 3));
}

/// That is what is left of an archive which was emptied just before a mark was written.
#[tokio::test(flavor = "multi_thread")]
async fn a_folder_with_a_mark_and_nothing_else_does_not_pass_for_the_archive() {
    let [volume, beneath] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut cluster = with_archives(1, &[folder(volume.path())], 0).await;
    cluster.pruned().await;
    cluster.stop(0).await;
    let [from, to] = [&volume, &beneath].map(|dir| cluster.objects(dir.path()).join("marks"));
    fs::create_dir_all(&to).and_then(|()| fs::copy(from.join("0"), to.join("0"))).unwrap();
    cluster.set_archives(&[folder(beneath.path())], 0);
    // The scrub gets through one block at most, so only a copier that begins again at block 1 finds three missing.
    cluster.nodes[0].config.settings.scrub_bytes_per_s = 1;
    cluster.start(0).await;
    cluster.settle().await;
    cluster.until_archives(|archive| archive.lacking_files >= 3 && archive.height == 0).await;
    cluster.pruned().await;
    assert_eq!(pieces(&cluster.objects(beneath.path())).len(), 1);
}

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs MinIO's server on the PATH, and .ci/run runs it"]
async fn the_whole_log_outlives_a_bucket_that_is_down_and_every_replicas_disk() {
    let (dir, secret) = (tempfile::tempdir().unwrap(), format!("{:032x}", rand::random::<u128>()));
    let (data, credentials) = (dir.path().join("data"), dir.path().join("credentials"));
    fs::create_dir_all(data.join("history")).unwrap();
    fs::write(&credentials, format!("tester\n{secret}\n")).unwrap();
    // Below the ports that clusters claim, since those may run meanwhile.
    let address = (12_000..16_000).find_map(|port| TcpListener::bind(("127.0.0.1", port)).ok()?.local_addr().ok());
    let (address, mut server) = (address.unwrap(), None);
    let mut switch = async |is_up: bool| {
        let mut minio = Command::new("minio");
        minio.args(["server", "--quiet", "--address", &address.to_string()]).arg(&data).stdout(Stdio::null());
        minio.envs(["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"].map(|name| (name, "off")));
        minio.envs([("MINIO_ROOT_USER", "tester"), ("MINIO_ROOT_PASSWORD", &secret)]).env("HOME", dir.path());
        drop(std::mem::replace(&mut server, is_up.then(|| Server(minio.spawn().expect("cannot start minio")))));
        until(|| TcpStream::connect(address).is_ok() == is_up).await;
    };
    switch(true).await;
    let bucket = Some(format!("http://{address}/history/some/path"));
    let location = Location { bucket, credentials: Some(credentials.clone()), redundant: true, ..Location::default() };
    let mut cluster = with_archives(3, &[location], 0).await;
    cluster.outlive_an_outage_and_new_disks(&mut switch).await;
    fs::write(&credentials, "tester wrong").unwrap();
    cluster.restart(0).await;
    until(|| cluster.status(0).history.unwrap().archives[0].fault.as_ref().is_some_and(|why| why.contains("403")))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_stays_while_the_archive_takes_none_and_is_read_back_before_it_leaves() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = with_archives(1, &[folder(dir.path())], u64::MAX).await;
    let (height, objects) = (cluster.top(), cluster.objects(dir.path()));
    cluster.until_archives(|archive| archive.height >= height).await;
    cluster.stop(0).await;
    fs::remove_dir_all(objects.join("pieces")).and_then(|()| fs::write(objects.join("pieces"), [])).unwrap();
    cluster.set_archives(&[folder(dir.path())], 0);
    cluster.nodes[0].config.settings.scrub_bytes_per_s = 1;
    cluster.start(0).await;
    cluster.until_archives(|archive| archive.fault.is_some()).await;
    assert_eq!(pieces(&cluster.data(0)).len(), 3);
    fs::remove_file(objects.join("pieces")).unwrap();
    cluster.pruned().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_scrub_finds_what_an_archive_has_lost_or_swapped_and_mends_it_from_another() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let both = dirs.each_ref().map(|dir| folder(dir.path()));
    let mut cluster = with_archives(1, &both[..1], 0).await;
    cluster.pruned().await;
    // One that is added later gets all history.
    cluster.set_archives(&both, 0);
    cluster.restart(0).await;
    cluster.pruned().await;
    // Pruning does not wait for that.
    let height = cluster.top();
    cluster.until_archives(|archive| archive.height >= height).await;
    assert_eq!(pieces(&cluster.objects(dirs[1].path())).len(), 3);
    let paths = pieces(&cluster.objects(dirs[0].path()));
    let contents = || Vec::from_iter(paths.iter().map(|path| fs::read(path).ok()));
    let sound = contents();
    fs::rename(&paths[1], &paths[0]).and_then(|()| fs::write(&paths[2], "TWLG")).unwrap();
    cluster.set_archives(&both[..1], 0);
    cluster.restart(0).await;
    cluster.until_archives(|archive| archive.lacking_files == 3).await;
    let refusal = cluster.client.clone().with_timeout(Duration::ZERO).promise(0).await.unwrap_err();
    assert!(refusal.to_string().contains("it lacks pieces/"), "{refusal}");
    cluster.set_archives(&both, 0);
    cluster.restart(0).await;
    until(|| contents() == sound).await;
    cluster.until_archives(|archive| archive.lacking_files == 0).await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_keeps_the_stated_bytes_and_a_new_one_fetches_just_what_the_others_keep() {
    let (dir, keep_bytes) = (tempfile::tempdir().unwrap(), 6 << 20);
    let mut cluster = with_archives(3, &[folder(dir.path())], keep_bytes).await;
    for _ in 0..6 {
        let entries = [(); 10].map(|()| cluster.chain.entries(4, 50_000));
        let large = cluster.chain.extend(cluster.chain.now(), entries);
        cluster.chain.post(&cluster.client, &large).await;
        cluster.settled().await;
    }
    let height = cluster.top();
    cluster.until_archives(|archive| archive.height > height + 10).await;
    cluster.until_all(|history| (keep_bytes / 2..=keep_bytes).contains(&history.kept_bytes)).await;
    assert!((0..3).all(|n| pieces(&cluster.data(n)).len() <= 3));
    cluster.nodes[1].config.settings.keep_bytes = u64::MAX;
    cluster.replace(1).await;
    // The others go on pruning, so they are counted last.
    let [new, others @ ..] = [1, 0, 2].map(|n| pieces(&cluster.data(n)).len());
    assert!(new <= 3 && others.iter().all(|kept| *kept <= new));
    // One that is left with no archive takes all back.
    cluster.nodes[2].config.settings.archives.clear();
    cluster.restart(2).await;
    assert_eq!(pieces(&cluster.data(2)).len(), 9);
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_ledger_with_the_same_genesis_changes_nothing_in_the_firsts_archive() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = with_archives(1, &[folder(dir.path())], 0).await;
    cluster.pruned().await;
    let (height, first) = (cluster.top(), cluster.objects(dir.path()).join("blocks/0/1"));
    cluster.stop(0).await;
    let (block, node) = (fs::read(&first).unwrap(), &cluster.nodes[0]);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    tidewater_ledger::Replica::init(&cluster.genesis, node.config.key.public(), &node.config.dir, node.disk.clone())
        .unwrap();
    // The archive's mark would stop the founding.
    let (marker, aside) = (dir.path().join("tidewater-archive"), dir.path().join("aside"));
    let marks = cluster.objects(dir.path()).join("marks");
    fs::remove_file(&marker).and_then(|()| fs::rename(&marks, &aside)).unwrap();
    cluster.start(0).await;
    until(|| cluster.top() > 0).await;
    fs::rename(&aside, &marks).and_then(|()| fs::write(&marker, "")).unwrap();
    until(|| cluster.top() > height + 5).await;
    cluster.until_archives(|archive| archive.fault.as_ref().is_some_and(|why| why.contains("second ledger"))).await;
    assert_eq!((cluster.status(0).history.unwrap().pruned_height, fs::read(&first).unwrap()), (0, block));
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_of_an_archive_that_hangs_hold_up_no_other_request() {
    let (dir, wait) = (tempfile::tempdir().unwrap(), Duration::from_secs(30));
    let mut cluster = with_archives(1, &[folder(dir.path())], 0).await;
    cluster.pruned().await;
    cluster.set_archives(&[folder(dir.path())], u64::MAX);
    cluster.restart(0).await;
    let recent = cluster.settle().await.fragments[0].header().first_index;
    let first = &pieces(&cluster.objects(dir.path()))[0];
    fs::remove_file(first).unwrap();
    assert!(Command::new("mkfifo").arg(first).status().unwrap().success());
    let ask = async |request: Request| {
        let mut link = cluster.dial(0).link(wait).await.unwrap();
        for head in [encode(&Hello::new(&cluster.genesis.chain(), None)), encode(&request)] {
            link.send(&head, &[]).await.unwrap();
        }
        link
    };
    let _hung = join_all((0..40).map(|_| ask(Request::Read(Cursor::Index(0))))).await;
    for request in [Request::Query(Query::account(key(0).public())), Request::Read(Cursor::Index(recent))] {
        let answer = Response::try_from_slice(&ask(request).await.receive(wait, MAX_RESPONSE).await.unwrap().0);
        assert!(matches!(answer, Ok(Response::Page(_) | Response::Answer(..))), "{answer:?}");
    }
    cluster.settle().await;
}
