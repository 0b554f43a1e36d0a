//! Folders that were copied, moved or put back, with the usual tools.

use std::process::Command;

use super::*;

/// Each puts the folder `copy` in the place of `data`.
const WAYS_BACK: [&str; 5] = [
    "rm -r data && mv copy data",
    "rm -r data && cp -a copy data",
    "tar -C copy -cf - . | tar -C data -xf -",
    "cp -a copy/. data/",
    "cp copy/* data/",
];

struct Site {
    dir: TempDir,
    data: PathBuf,
}

impl Site {
    fn new() -> Site {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let data = dir.path().join("data");
        Store::init(&data, &owner(), Arc::new(OsDisk)).unwrap();
        Site { dir, data }
    }

    fn sh(&self, script: &str) {
        assert!(Command::new("sh").args(["-c", script]).current_dir(&self.dir).status().unwrap().success(), "{script}");
    }

    /// Starts the node, and has it wish for a slot.
    fn run(&self, slot: u64) -> Rig {
        let (rig, _) = Rig::open(&self.data, &Options::default());
        rig.disk.set_volatile(false);
        wish(&rig, slot);
        rig
    }

    fn vouch(&self) -> bool {
        Store::vouch_for(&self.data, &owner(), &Options::default(), Arc::new(OsDisk)).unwrap()
    }

    /// The slot that a start finds wished for, and whether it takes the folder for a copy.
    fn found(&self) -> (Option<u64>, bool) {
        let (_, recovered) = Rig::open(&self.data, &Options::default());
        (recovered.votes.map(|votes| votes.wished.0), recovered.copied)
    }
}

fn wish(rig: &Rig, slot: u64) {
    rig.writer.append(Record::Votes(Votes { wished: Slot(slot), ..Votes::default() }));
    rig.writer.sync(slot);
    assert_eq!(rig.notice(), Notice::Synced(slot));
}

fn kill(rig: Rig) {
    rig.disk.cut_power_after(0);
}

/// The upkeep thread may rename an index meanwhile.
const BACK_UP: &str = "mkdir copy && cp -a data/*.log data/synced copy/";

#[test]
fn a_backup_of_a_running_node_gives_no_votes_however_it_is_put_back() {
    for way in WAYS_BACK {
        let site = Site::new();
        let rig = site.run(1);
        site.sh(BACK_UP);
        wish(&rig, 2);
        kill(rig);
        site.sh(way);
        assert_eq!([site.found(), site.found()], [(None, false); 2], "{way}");
    }
}

#[test]
fn a_copy_of_a_stopped_node_says_so_until_it_has_new_votes() {
    for way in WAYS_BACK {
        let site = Site::new();
        drop(site.run(1));
        site.sh(&format!("cp -a data copy && {way}"));
        assert_eq!([site.found(), site.found()], [(Some(1), true); 2], "{way}");
        let rig = site.run(2);
        rig.disk.cut_power(0).unwrap();
        drop(rig);
        assert_eq!(site.found(), (Some(2), false), "{way}");
    }
}

#[test]
fn a_folder_that_was_only_initialised_can_be_copied_to_its_machine() {
    let site = Site::new();
    site.sh("cp -r data copy && rm -r data && mv copy data");
    assert_eq!(site.found(), (Some(0), true));
}

#[test]
fn a_backup_that_began_before_a_start_is_not_taken_for_a_stopped_nodes() {
    let site = Site::new();
    drop(site.run(1));
    site.sh("cp -a data copy");
    let rig = site.run(2);
    site.sh("cp -a data/*.log copy/");
    wish(&rig, 3);
    kill(rig);
    site.sh(WAYS_BACK[0]);
    assert_eq!(site.found(), (None, false));
}

#[test]
fn a_crashed_nodes_own_files_keep_their_votes_under_another_name_mode_or_time() {
    let site = Site::new();
    kill(site.run(1));
    site.sh("mv data old && mkdir data && mv old/* data/ && chmod -R go-rwx data && touch data/* && cp -al data links");
    assert_eq!(site.found(), (Some(1), false));
}

#[test]
fn an_operator_can_vouch_for_a_copy_but_not_for_lost_votes() {
    let site = Site::new();
    kill(site.run(1));
    site.sh("cp -a data copy && rm -r data && cp -a copy data");
    assert!(site.vouch() && !site.vouch());
    assert_eq!(site.found(), (Some(1), false));
    site.sh(WAYS_BACK[0]);
    assert_eq!(site.found(), (None, false));
    site.sh("rm data/synced");
    assert!(!site.vouch() && site.found() == (None, false));
    assert!(!site.vouch() && site.found() == (None, false));
}

#[test]
fn vouching_gives_back_the_votes_that_a_start_on_the_copy_has_given_up() {
    let votes = |slot, covers_from| Votes {
        wished: Slot(slot),
        armed: vec![Slot(slot)],
        covers_from: Slot(covers_from),
        ..Votes::default()
    };
    for (stop, since) in [(kill as fn(Rig), None), (kill, Some(votes(9, 8))), (drop, Some(votes(9, 8)))] {
        let site = Site::new();
        let rig = site.run(1);
        rig.writer.append(Record::Votes(votes(5, 2)));
        rig.writer.sync(2);
        assert_eq!(rig.notice(), Notice::Synced(2));
        stop(rig);
        site.sh(&format!("cp -a data copy && {}", WAYS_BACK[0]));
        let (rig, _) = Rig::open(&site.data, &Options::default());
        since.iter().for_each(|since| rig.writer.append(Record::Votes(since.clone())));
        drop(rig);
        assert!(site.vouch() && !site.vouch());
        let expected = since.map_or(votes(5, 2), |_| Votes { armed: vec![Slot(5), Slot(9)], ..votes(9, 2) });
        assert_eq!(Rig::open(&site.data, &Options::default()).1.votes, Some(expected));
    }
}

#[test]
fn a_node_that_is_stopped_on_a_full_disk_can_be_moved() {
    for crashes_first in [false, true] {
        let site = Site::new();
        let rig = site.run(1);
        if crashes_first {
            kill(rig);
            let disk = tidewater_faultdisk::FaultDisk::new();
            disk.set_in_place(true);
            disk.set_full(true);
            drop(Store::open(&site.data, &owner(), Options::default(), disk).unwrap());
        } else {
            rig.disk.set_in_place(true);
            rig.disk.set_full(true);
            rig.writer.append(Record::Votes(Votes { armed: (0..100_000).map(Slot).collect(), ..Votes::default() }));
            drop(rig);
        }
        site.sh(&format!("cp -a data copy && {}", WAYS_BACK[0]));
        assert_eq!(site.found(), (Some(1), true), "{crashes_first}");
    }
}

#[test]
fn a_running_node_whose_reserve_a_defragmenter_frees_keeps_its_votes() {
    let site = Site::new();
    let rig = site.run(1);
    site.sh("truncate -r data/synced data/synced");
    wish(&rig, 2);
    kill(rig);
    assert_eq!(site.found(), (Some(2), false));
}
