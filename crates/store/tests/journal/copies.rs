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
    options: Options,
}

impl Site {
    fn new() -> Site {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let data = dir.path().join("data");
        Store::init(&data, &owner(), Arc::new(OsDisk)).unwrap();
        Site { dir, data, options: Options::default() }
    }

    fn with_a_note() -> Site {
        let site = Site::new();
        Site { options: Options { runs_note: Some(site.dir.path().join("key.runs")), ..Options::default() }, ..site }
    }

    fn sh(&self, script: &str) {
        assert!(Command::new("sh").args(["-c", script]).current_dir(&self.dir).status().unwrap().success(), "{script}");
    }

    /// Starts the node, and has it wish for a slot.
    fn run(&self, slot: u64) -> Rig {
        let (rig, _) = Rig::open(&self.data, &self.options);
        rig.disk.set_volatile(false);
        wish(&rig, slot);
        rig
    }

    /// Has it give a receipt in that slot too.
    fn witness(&self, slot: u64) -> Rig {
        let rig = self.run(slot);
        rig.writer.append(receipt(slot));
        wish(&rig, slot);
        rig
    }

    fn vouch(&self) -> bool {
        Store::vouch_for(&self.data, &owner(), &self.options, Arc::new(OsDisk)).unwrap()
    }

    fn relocate(&self) {
        self.sh(&format!("cp -a data copy && {}", WAYS_BACK[0]));
    }

    fn votes(&self) -> Option<Votes> {
        Rig::open(&self.data, &self.options).1.votes
    }

    /// Starts the node and has it arm `slot`, as a gateway does. It gives up the votes that it finds if it `doubts` them.
    fn arm(&self, slot: u64, doubts: bool) -> Rig {
        let (rig, recovered) = Rig::open(&self.data, &self.options);
        rig.disk.set_volatile(false);
        let blank = Votes { covers_from: Slot(slot), ..Votes::default() };
        let mut votes = recovered.votes.filter(|_| !doubts).unwrap_or(blank);
        votes.armed.push(Slot(slot));
        rig.writer.append(Record::Votes(votes));
        rig.writer.append(receipt(slot));
        rig.writer.sync(slot);
        assert_eq!(rig.notice(), Notice::Synced(slot));
        rig
    }

    /// The slot that a start finds wished for, and whether it takes the folder for a copy.
    fn found(&self) -> (Option<u64>, bool) {
        let (_, recovered) = Rig::open(&self.data, &self.options);
        (recovered.votes.map(|votes| votes.wished.0), recovered.copied)
    }
}

fn wish(rig: &Rig, slot: u64) {
    rig.writer.append(Record::Votes(Votes { wished: Slot(slot), ..Votes::default() }));
    rig.writer.sync(slot);
    assert_eq!(rig.notice(), Notice::Synced(slot));
}

fn receipt(slot: u64) -> Record {
    Record::Witnessed(fragment(&mut StdRng::seed_from_u64(0), &Model::new().origin, Slot(slot), 0).id())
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
fn a_start_or_vouch_syncs_every_file_of_a_copy_and_not_of_the_nodes_own_folder() {
    const FILES: u64 = 20;
    for (change, vouches, is_synced) in [
        ("true", false, false),
        ("cp -a data copy && rm -r data && mv copy data", false, true),
        ("cp -a data copy && rm -r data && mv copy data", true, true),
        ("truncate -s 12 data/synced", false, true),
        ("rm data/synced", false, true),
    ] {
        let (site, disk) = (Site::new(), Arc::new(tidewater_faultdisk::CountingDisk::default()));
        site.sh(&format!("mkdir data/promises && for n in $(seq {FILES}); do : > data/$n; : > data/promises/$n; done"));
        site.sh(change);
        if vouches {
            Store::vouch_for(&site.data, &owner(), &site.options, disk.clone()).unwrap();
        } else {
            Store::open(&site.data, &owner(), Options::default(), disk.clone()).unwrap();
        }
        assert_eq!(disk.counts().syncs / FILES, 2 * u64::from(is_synced), "{change}, {vouches}");
    }
}

#[test]
fn a_copy_opens_between_folders_that_take_no_sync() {
    for errno in [libc::EINVAL, libc::EROFS, libc::ENOTSUP] {
        let site = Site::new();
        site.sh("mkdir data/.snapshot");
        site.relocate();
        let own = site.data.clone();
        let disk = tidewater_faultdisk::CountingDisk::before_dir_sync(move |dir| {
            if dir == own { Ok(()) } else { Err(std::io::Error::from_raw_os_error(errno)) }
        });
        assert!(Store::open(&site.data, &owner(), Options::default(), Arc::new(disk)).unwrap().2.copied);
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
        site.relocate();
        let (rig, _) = Rig::open(&site.data, &Options::default());
        since.iter().for_each(|since| rig.writer.append(Record::Votes(since.clone())));
        drop(rig);
        assert!(site.vouch() && !site.vouch());
        let expected = since.map_or(votes(5, 2), |_| Votes { armed: vec![Slot(5), Slot(9)], ..votes(9, 2) });
        assert_eq!(Rig::open(&site.data, &Options::default()).1.votes, Some(expected));
    }
}

/// Whatever a start or `vouch` had done when the power went, the next one carries on from there.
fn cut_short(site: &Site, changes: u64, vouches: bool) {
    let disk = tidewater_faultdisk::FaultDisk::new();
    disk.set_volatile(true);
    disk.cut_power_after(changes);
    if vouches {
        _ = Store::vouch_for(&site.data, &owner(), &site.options, disk.clone());
    } else {
        _ = Store::open(&site.data, &owner(), site.options.clone(), disk.clone());
    }
    disk.cut_power(changes).unwrap();
}

#[test]
fn vouching_gives_back_all_votes_after_any_moves_starts_and_power_cuts() {
    for seed in seeds().start..seeds().end * 2 {
        let (site, mut rng, mut armed) = (Site::with_a_note(), StdRng::seed_from_u64(seed), Vec::new());
        for slot in 1..12 {
            match rng.random_range(0..7) {
                0 | 1 => site.relocate(),
                2 => drop(site.votes()),
                3 => cut_short(&site, rng.random_range(0..24), rng.random()),
                _ => {
                    // Only a copy is ever doubted.
                    let rig = site.arm(slot, site.found().1 && rng.random_bool(0.7));
                    if rng.random() {
                        kill(rig)
                    } else {
                        drop(rig)
                    }
                    armed.push(Slot(slot));
                }
            }
        }
        cut_short(&site, seed % 24, true);
        site.vouch();
        assert_eq!(site.votes(), Some(Votes { armed, ..Votes::default() }), "seed {seed}");
        assert!(!site.vouch());
    }
}

#[test]
fn vouching_gives_back_nothing_once_votes_are_given_up_for_another_reason() {
    for doubts_the_copy in [false, true] {
        let site = Site::new();
        drop(site.arm(1, false));
        site.relocate();
        drop(site.arm(2, doubts_the_copy));
        drop(site.arm(3, true));
        assert!(!site.vouch());
        assert_eq!(site.votes().unwrap().covers_from, Slot(3));
    }
}

#[test]
fn a_folder_from_an_earlier_run_gives_no_votes_though_the_node_had_stopped() {
    let left_behind = ("mv data copy && cp -a copy data", WAYS_BACK[0]);
    for (back_up, way) in WAYS_BACK.map(|way| ("cp -a data copy", way)).into_iter().chain([left_behind]) {
        let site = Site::with_a_note();
        drop(site.witness(1));
        site.sh(back_up);
        kill(site.witness(2));
        // Written over the folder, a backup leaves the segment of the later run, which is then no loss.
        site.sh(&format!("rm data/0000000003-* && {way}"));
        assert_eq!([site.found(), site.found()], [(None, false); 2], "{back_up}, {way}");
        drop(site.witness(3));
        assert_eq!(site.found(), (Some(3), false), "{back_up}, {way}");
    }
}

#[test]
fn a_backup_of_hard_links_that_was_made_after_a_crash_gives_no_votes() {
    let site = Site::with_a_note();
    kill(site.witness(1));
    site.sh("cp -al data copy");
    kill(site.witness(2));
    site.sh(WAYS_BACK[0]);
    assert_eq!(site.found(), (None, false));
}

#[test]
fn a_folder_keeps_its_votes_after_a_run_on_another_that_only_waited() {
    let site = Site::with_a_note();
    drop(site.witness(1));
    site.sh("mv data own");
    let rig = site.run(2);
    let waiting = Votes { wished: Slot(3), armed: vec![Slot(3)], sealed: Slot(3), ..Votes::default() };
    rig.writer.append(Record::Votes(waiting));
    rig.writer.sync(3);
    assert_eq!(rig.notice(), Notice::Synced(3));
    drop(rig);
    site.sh("rm -r data && mv own data");
    assert_eq!(site.found(), (Some(1), false));
}

/// Has a run arm `slot`, and hear of no fragment there.
fn only_arm(site: &Site, slot: u64) -> Rig {
    let rig = site.run(slot);
    rig.writer.append(Record::Votes(Votes { wished: Slot(slot), armed: vec![Slot(slot)], ..Votes::default() }));
    rig.writer.sync(slot + 1);
    assert_eq!(rig.notice(), Notice::Synced(slot + 1));
    rig
}

#[test]
fn a_backup_gives_no_votes_after_a_run_that_only_armed_and_a_move_keeps_them() {
    let site = Site::with_a_note();
    drop(only_arm(&site, 1));
    site.relocate();
    assert_eq!(site.found(), (Some(1), true));
    site.sh("cp -a data copy");
    kill(only_arm(&site, 2));
    site.sh(WAYS_BACK[0]);
    assert_eq!(site.found(), (None, false));
    assert!(site.vouch() && site.found() == (Some(1), false));
}

#[test]
fn a_moved_folder_keeps_its_votes_after_runs_that_only_armed_on_an_empty_one() {
    let site = Site::with_a_note();
    drop(site.witness(1));
    site.sh("mv data volume");
    for slot in [3, 4] {
        let (rig, _) = Rig::open(&site.data, &site.options);
        let begun = Votes { wished: Slot(slot - 1), covers_from: Slot(3), ..Votes::default() };
        rig.writer.append(Record::Votes(begun.clone()));
        rig.writer.append(Record::Votes(Votes { wished: Slot(slot), armed: vec![Slot(slot)], ..begun }));
    }
    site.sh("rm -r data && cp -a volume data");
    assert_eq!(site.found(), (Some(1), true));
}

#[test]
fn a_run_that_only_armed_leaves_the_note_of_the_run_before() {
    let site = Site::with_a_note();
    drop(site.witness(1));
    site.sh("mv data old && cp -a old data");
    drop(site.witness(2));
    drop(only_arm(&site, 3));
    site.sh("rm -r data && mv old data");
    assert_eq!(site.found(), (None, false));
}

#[test]
fn a_note_that_could_not_be_written_is_written_later() {
    let site = Site::with_a_note();
    drop(site.witness(1));
    site.sh("cp -a data copy && mkdir key.runs.tmp");
    let read_note = || fs::read(site.dir.path().join("key.runs")).unwrap();
    let before = read_note();
    let rig = site.witness(2);
    site.sh("rmdir key.runs.tmp");
    for slot in (3..1000).take_while(|_| read_note() == before) {
        std::thread::sleep(std::time::Duration::from_millis(20));
        wish(&rig, slot);
    }
    kill(rig);
    site.sh(WAYS_BACK[0]);
    assert_eq!(site.found(), (None, false));
}

#[test]
fn a_run_on_another_chain_leaves_the_note_of_this_one() {
    for other_is_first in [false, true] {
        let site = Site::with_a_note();
        let run_on_the_other = |slot| {
            let mut other = owner();
            other.chain.hash = tidewater_rules::Hash::of(b"another chain");
            let (dir, options) = (site.dir.path().join("other"), site.options.clone());
            Store::open(&dir, &other, options, Arc::new(OsDisk)).unwrap().0.append(receipt(slot));
        };
        if other_is_first {
            run_on_the_other(1);
        }
        drop(site.witness(1));
        site.sh("cp -a data copy");
        drop(site.witness(2));
        run_on_the_other(9);
        site.sh(WAYS_BACK[0]);
        assert_eq!(site.found(), (None, false), "{other_is_first}");
        assert!(site.vouch() && site.found() == (Some(1), false));
    }
}

#[test]
fn a_note_from_before_arming_was_noted_still_counts() {
    let site = Site::with_a_note();
    drop(site.witness(1));
    let path = site.dir.path().join("key.runs");
    let mut note = [&fs::read(&path).unwrap()[..32], &2u64.to_le_bytes()].concat();
    note.extend(crc32fast::hash(&note).to_le_bytes());
    fs::write(path, note).unwrap();
    assert_eq!(site.found(), (None, false));
}

#[test]
fn a_folder_that_was_begun_on_another_machine_keeps_its_votes_on_the_first() {
    let site = Site::with_a_note();
    (1..4).for_each(|slot| drop(site.witness(slot)));
    site.sh("rm -r data && mv key.runs first");
    drop(site.arm(4, false));
    site.sh("mv first key.runs");
    assert_eq!(site.votes().map(|votes| votes.armed), Some(vec![Slot(4)]));
}

#[test]
fn an_operator_can_overrule_the_note_before_or_after_a_start() {
    for starts in [false, true] {
        let site = Site::with_a_note();
        drop(site.witness(1));
        site.sh("mv data old && cp -a old data");
        drop(site.witness(2));
        site.sh("rm -r data && mv old data");
        assert!(!starts || site.found() == (None, false));
        assert!(site.vouch() && !site.vouch());
        assert_eq!(site.found(), (Some(1), false));
    }
}

#[test]
fn a_note_that_is_old_missing_or_out_of_reach_costs_no_votes() {
    for harm in ["cp old key.runs", "rm key.runs", "rm key.runs && mkdir key.runs"] {
        let site = Site::with_a_note();
        drop(site.witness(1));
        site.sh("cp key.runs old");
        drop(site.witness(2));
        site.sh(harm);
        assert_eq!(site.found(), (Some(2), false), "{harm}");
        drop(site.witness(3));
        assert_eq!(site.found(), (Some(3), false), "{harm}");
    }
}

#[test]
fn a_power_cut_while_a_run_is_noted_costs_no_votes() {
    for changes in 0..30 {
        let site = Site::with_a_note();
        drop(site.witness(1));
        let (rig, _) = Rig::open(&site.data, &site.options);
        rig.disk.cut_power_after(changes);
        rig.writer.append(receipt(2));
        rig.writer.sync(1);
        rig.notice();
        rig.disk.cut_power(changes).unwrap();
        drop(rig);
        assert_eq!(site.found(), (Some(1), false), "{changes}");
    }
}

#[test]
fn a_copy_that_skips_ahead_still_says_that_it_is_one() {
    let site = Site::new();
    drop(site.run(1));
    site.relocate();
    let (rig, _) = Rig::open(&site.data, &Options::default());
    let far = fragment(&mut StdRng::seed_from_u64(0), &Model::new().origin, Slot(1000), 1);
    assert!(rig.writer.start_from(certificate(VoteKind::Checkpoint, &far)).unwrap().copied);
    drop(rig);
    assert_eq!(site.found(), (Some(1), true));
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
        site.relocate();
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
