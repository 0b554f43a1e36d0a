//! Folders that were copied, moved or put back, with the usual tools.

use std::{os::unix::fs::MetadataExt, process::Command, time::Duration};

use tidewater_rules::{Hash, Tenure};
use tidewater_store::{Contents, Error, TenureFile};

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

    fn mark_move(&self) -> Result<(), Error> {
        Store::mark_move(&self.data, &owner(), &self.options, Arc::new(OsDisk))
    }

    fn tenure(&self) -> TenureFile {
        TenureFile::in_folder(&self.data, Arc::new(OsDisk))
    }

    fn relocate(&self) {
        self.sh(&format!("cp -a data copy && {}", WAYS_BACK[0]));
    }

    fn votes(&self) -> Option<Votes> {
        Rig::open(&self.data, &self.options).1.votes
    }

    /// Starts the node and has it arm `slot`, as a gateway does.
    fn arm(&self, slot: u64) -> Rig {
        let (rig, recovered) = Rig::open(&self.data, &self.options);
        rig.disk.set_volatile(false);
        let blank = Votes { covers_from: Slot(slot), ..Votes::default() };
        let mut votes = recovered.votes.unwrap_or(blank);
        votes.armed.push(Slot(slot));
        rig.writer.append(Record::Votes(votes));
        rig.writer.append(receipt(slot));
        rig.writer.sync(slot);
        assert_eq!(rig.notice(), Notice::Synced(slot));
        rig
    }

    /// The slot that a start finds wished for, and whether the folder has a ticket.
    fn found(&self) -> (Option<u64>, bool) {
        let (_, recovered) = Rig::open(&self.data, &self.options);
        (recovered.votes.map(|votes| votes.wished.0), recovered.ticket.is_some())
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

/// On a volatile disk, that is a power cut which takes all that was not synced.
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

/// As `restic restore` does by default.
const IN_PLACE: &str = "for file in data/*; do test -e copy/${file#*/} || rm $file; done && cd copy \
    && for file in *; do dd if=$file of=../data/$file conv=notrunc status=none; done \
    && for file in *.log; do truncate -r $file ../data/$file; done";

#[test]
fn a_backup_that_is_written_into_the_existing_files_gives_no_votes_unless_it_has_them_all() {
    for (site, has_voted_since, loses_power) in [Site::new, Site::with_a_note]
        .into_iter()
        .flat_map(|site| [(site(), false, false), (site(), true, false), (site(), true, true)])
    {
        let site =
            Site { options: Options { mark_lifetime: Duration::from_secs(3600), ..site.options.clone() }, ..site };
        let rig = site.witness(1);
        site.sh(BACK_UP);
        rig.disk.set_volatile(loses_power);
        if has_voted_since {
            wish(&rig, 2);
        }
        kill(rig);
        site.sh(IN_PLACE);
        let contents = Store::inspect(&site.data, &owner(), &site.options, Arc::new(OsDisk)).unwrap();
        assert_eq!(contents, if has_voted_since { Contents::Copy } else { Contents::Own });
        assert_eq!([site.found(), site.found()], [((!has_voted_since).then_some(1), false); 2]);
    }
}

#[test]
fn a_backup_of_a_stopped_node_gives_no_votes_after_a_run_or_a_move_though_there_is_no_note() {
    for way in WAYS_BACK.into_iter().chain([IN_PLACE]) {
        for is_moved in [false, true] {
            let site = Site::new();
            drop(site.run(1));
            site.sh("cp -a data copy");
            if is_moved {
                site.mark_move().unwrap();
            } else {
                kill(site.run(2));
                site.sh("rm data/0000000003-*");
            }
            site.sh(way);
            assert_eq!([site.found(), site.found()], [(None, false); 2], "{way}");
        }
    }
}

#[test]
fn a_backup_of_hard_links_gives_no_votes_though_there_is_no_note() {
    for crashes_first in [false, true] {
        let site = Site::new();
        let rig = site.run(1);
        if crashes_first {
            rig.disk.set_volatile(true);
            wish(&rig, 2);
            kill(rig);
        } else {
            drop(rig);
        }
        site.sh("cp -al data copy");
        let (writer, ..) = Store::open(&site.data, &owner(), Options::default(), Arc::new(OsDisk)).unwrap();
        writer.append(Record::Votes(Votes { wished: Slot(3), ..Votes::default() }));
        drop(writer);
        site.sh(WAYS_BACK[0]);
        assert_eq!(site.found(), (None, false), "{crashes_first}");
    }
}

/// A backup can be read from a snapshot of the volume, which the node does not see.
#[test]
fn a_running_node_replaces_its_mark_though_nobody_opens_it() {
    let site = Site { options: Options { mark_lifetime: Duration::ZERO, ..Options::default() }, ..Site::new() };
    let file = || fs::metadata(site.data.join("synced")).map(|found| (found.ino(), found.created().ok())).unwrap();
    let rig = site.run(1);
    let first = file();
    for slot in (2..5_000).take_while(|_| file() == first) {
        std::thread::sleep(Duration::from_millis(20));
        wish(&rig, slot);
    }
    assert_ne!(file(), first);
}

#[test]
fn a_power_cut_after_a_backup_costs_no_votes_and_no_reported_vote_leaves_the_backup_its_own() {
    for (changes, is_restored) in (0..14).flat_map(|changes| [(changes, false), (changes, true)]) {
        let site = Site::new();
        let rig = site.run(1);
        site.sh(BACK_UP);
        rig.disk.set_volatile(true);
        rig.disk.cut_power_after(changes);
        rig.writer.append(Record::Votes(Votes { wished: Slot(2), ..Votes::default() }));
        rig.writer.sync(2);
        let is_reported = rig.notice() == Notice::Synced(2);
        rig.disk.cut_power(changes).unwrap();
        drop(rig);
        if is_restored {
            site.sh(IN_PLACE);
            assert!(!is_reported || site.found().0.is_none(), "{changes}");
        } else {
            assert!(site.found().0 >= Some(1 + u64::from(is_reported)), "{changes}");
        }
    }
}

#[test]
fn after_a_backup_no_sync_is_reported_until_there_is_room_for_a_new_mark() {
    let site = Site::new();
    let rig = site.run(1);
    // So that the journal needs no room.
    site.sh(&format!("{BACK_UP} && truncate -s 4M data/0000000002-*"));
    rig.disk.set_in_place(true);
    rig.disk.set_full(true);
    rig.writer.append(Record::Votes(Votes { wished: Slot(2), ..Votes::default() }));
    rig.writer.sync(2);
    assert!(matches!(rig.notice(), Notice::Stalled(_)));
    rig.disk.set_full(false);
    assert_eq!([rig.notice(), rig.notice()], [Notice::Resumed, Notice::Synced(2)]);
}

/// Such a mark says that it has room reserved, which `cp` frees.
#[test]
fn a_backup_that_release_0_6_0_wrote_is_known_by_its_reserve() {
    for (way, keeps_votes) in [("true", true), (WAYS_BACK[3], false)] {
        let site = Site::new();
        drop(site.run(1));
        let path = site.data.join("synced");
        let mark = fs::read(&path).unwrap();
        let mut rest = [&[0; 33][..], &mark[12 + 33..mark.len() - 5], &[1]].concat();
        rest.extend(crc32fast::hash(&rest).to_le_bytes());
        fs::write(&path, [&mark[..12], &rest].concat()).unwrap();
        site.sh(&format!("fallocate --keep-size --length 128K data/synced && cp -a data copy && {way}"));
        assert_eq!(site.votes().is_some(), keeps_votes);
    }
}

#[test]
fn a_copy_of_a_stopped_node_gives_no_votes_and_cannot_be_marked() {
    // The other ways leave the node its own files, with the same contents.
    for way in &WAYS_BACK[..3] {
        let site = Site::new();
        drop(site.run(1));
        site.sh(&format!("cp -a data copy && {way}"));
        assert!(matches!(site.mark_move(), Err(Error::Copy)), "{way}");
        assert_eq!([site.found(), site.found()], [(None, false); 2], "{way}");
        assert!(matches!(site.mark_move(), Err(Error::NoVotes)), "{way}");
    }
}

#[test]
fn a_marked_folder_and_its_copies_have_a_ticket_until_they_have_new_votes() {
    for (way, stop) in WAYS_BACK.into_iter().chain(["true"]).zip([drop as fn(Rig), kill].into_iter().cycle()) {
        let site = Site::new();
        stop(site.run(1));
        site.mark_move().unwrap();
        site.sh(&format!("cp -a data copy && {way}"));
        assert_eq!([site.found(), site.found()], [(Some(1), true); 2], "{way}");
        let rig = site.run(2);
        rig.disk.cut_power(0).unwrap();
        drop(rig);
        assert_eq!(site.found(), (Some(2), false), "{way}");
    }
}

#[test]
fn inspection_foretells_whether_a_copy_with_a_missing_or_short_file_keeps_its_votes() {
    let site = Site { options: Options { check_replay: true, ..small() }, ..Site::new() };
    let rig = site.run(1);
    rig.grow(&mut Model::new(), &mut StdRng::seed_from_u64(1), 150);
    rig.close();
    site.mark_move().unwrap();
    site.sh("mv data original");
    let names = fs::read_dir(site.dir.path().join("original")).unwrap().map(|entry| entry.unwrap().file_name());
    let harms =
        names.flat_map(|name| ["rm", "truncate -s '<5000'"].map(|harm| format!("{harm} data/{}", name.display())));
    let mut verdicts = Vec::new();
    for harm in harms.chain(["true".into()]) {
        site.sh(&format!("rm -rf data before && cp -a original data && {harm} && cp -a data before"));
        let contents = Store::inspect(&site.data, &owner(), &site.options, Arc::new(OsDisk)).unwrap();
        site.sh("diff -r data before");
        if contents != Contents::NeedsRepair {
            assert_eq!(contents == Contents::Moved, site.votes().is_some(), "{harm}: {contents:?}");
        }
        verdicts.push(contents);
    }
    assert!(verdicts.contains(&Contents::Incomplete) && verdicts.ends_with(&[Contents::Moved]));
}

#[test]
fn a_start_syncs_every_file_of_a_copy_and_not_of_the_nodes_own_folder() {
    const FILES: u64 = 20;
    for (change, is_synced) in [
        ("true", false),
        ("cp -a data copy && rm -r data && mv copy data", true),
        ("truncate -s 12 data/synced", true),
        ("rm data/synced", true),
    ] {
        let (site, disk) = (Site::new(), Arc::new(tidewater_faultdisk::CountingDisk::default()));
        site.sh(&format!("mkdir data/promises && for n in $(seq {FILES}); do : > data/$n; : > data/promises/$n; done"));
        site.sh(change);
        Store::open(&site.data, &owner(), Options::default(), disk.clone()).unwrap();
        assert_eq!(disk.counts().syncs / FILES, 2 * u64::from(is_synced), "{change}");
    }
}

#[test]
fn a_copy_opens_between_folders_that_take_no_sync() {
    for errno in [libc::EINVAL, libc::EROFS, libc::ENOTSUP] {
        let site = Site::new();
        site.sh("mkdir data/.snapshot");
        site.mark_move().unwrap();
        site.relocate();
        let own = site.data.clone();
        let disk = tidewater_faultdisk::CountingDisk::before_dir_sync(move |dir| {
            if dir == own { Ok(()) } else { Err(std::io::Error::from_raw_os_error(errno)) }
        });
        assert!(Store::open(&site.data, &owner(), Options::default(), Arc::new(disk)).unwrap().2.ticket.is_some());
    }
}

#[test]
fn a_folder_that_was_only_initialised_can_be_copied_to_its_machine() {
    let site = Site::new();
    site.mark_move().unwrap();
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
fn a_folder_in_use_or_with_lost_votes_cannot_be_marked() {
    let site = Site::new();
    let rig = site.run(1);
    assert!(matches!(site.mark_move(), Err(Error::Locked(_))));
    kill(rig);
    site.sh("rm data/synced");
    assert!(matches!(site.mark_move(), Err(Error::NoVotes)));
    assert_eq!(site.found(), (None, false));
}

#[test]
fn a_marked_folder_that_was_copied_in_part_gives_no_votes() {
    let site = Site::new();
    drop(site.run(1));
    drop(site.run(2));
    site.mark_move().unwrap();
    site.relocate();
    site.sh("rm data/0000000003-*");
    assert_eq!(site.found(), (None, false));
}

#[test]
fn the_name_drawn_for_a_ticket_survives_a_restart_and_not_a_copy() {
    let site = Site::new();
    site.mark_move().unwrap();
    site.relocate();
    site.found();
    let tried = Tenure::default().at_start(true, Some(Hash::ZERO), Hash([1; 32]));
    site.tenure().write(&tried).unwrap();
    assert_eq!((site.found(), site.tenure().read().unwrap()), ((Some(0), true), tried));
    assert!(matches!(site.mark_move(), Err(Error::Pending)));
    site.relocate();
    assert_eq!((site.found(), site.tenure().read().unwrap()), ((Some(0), true), Tenure::default()));
}

#[test]
fn a_second_move_has_the_name_that_the_first_has_won_as_its_ticket() {
    let site = Site::new();
    let (ticket, won) = (|| Rig::open(&site.data, &site.options).1.ticket, Hash([1; 32]));
    for _ in 0..2 {
        site.mark_move().unwrap();
        site.relocate();
        assert_eq!(ticket(), Some(Hash::ZERO));
    }
    site.tenure().write(&Tenure { folder: won, ticket: Some(Hash::ZERO), is_pending: false }).unwrap();
    site.mark_move().unwrap();
    site.relocate();
    assert_eq!(ticket(), Some(won));
}

/// Whatever a start or `move` had done when the power went, the next one carries on from there.
fn cut_short(site: &Site, changes: u64, marks: bool) {
    let disk = tidewater_faultdisk::FaultDisk::new();
    disk.set_volatile(true);
    disk.cut_power_after(changes);
    if marks {
        _ = Store::mark_move(&site.data, &owner(), &site.options, disk.clone());
    } else {
        _ = Store::open(&site.data, &owner(), site.options.clone(), disk.clone());
    }
    disk.cut_power(changes).unwrap();
}

#[test]
fn a_folder_keeps_all_votes_through_any_moves_starts_and_power_cuts() {
    for seed in seeds().start..seeds().end * 2 {
        let (site, mut rng, mut armed) = (Site::with_a_note(), StdRng::seed_from_u64(seed), Vec::new());
        for slot in 1..12 {
            match rng.random_range(0..7) {
                0 | 1 => {
                    site.mark_move().unwrap();
                    site.relocate();
                    drop(site.votes());
                }
                2 => drop(site.votes()),
                3 => cut_short(&site, rng.random_range(0..24), rng.random()),
                _ => {
                    let rig = site.arm(slot);
                    if rng.random() {
                        kill(rig)
                    } else {
                        drop(rig)
                    }
                    armed.push(Slot(slot));
                }
            }
        }
        assert_eq!(site.votes(), Some(Votes { armed, ..Votes::default() }), "seed {seed}");
    }
}

#[test]
fn a_power_cut_in_the_first_start_on_a_moved_folder_costs_no_votes() {
    for changes in 0..24 {
        let site = Site::new();
        drop(site.run(1));
        site.mark_move().unwrap();
        site.relocate();
        cut_short(&site, changes, false);
        assert_eq!(site.found(), (Some(1), true), "{changes}");
    }
}

/// That release wrote two flags before the file's identity.
#[test]
fn a_folder_of_0_3_0_keeps_its_votes_and_can_be_marked_unless_it_was_a_copy_in_doubt() {
    for (stopped, copied) in [(0, 0), (1, 0), (1, 1)] {
        let site = Site::new();
        drop(site.run(1));
        let path = site.data.join("synced");
        let mark = fs::read(&path).unwrap();
        let mut rest = [&[stopped, copied], &mark[12 + 33..mark.len() - 4]].concat();
        *rest.last_mut().unwrap() = 0; // It has no reserve, which the write frees.
        rest.extend(crc32fast::hash(&rest).to_le_bytes());
        fs::write(&path, [&mark[..12], &rest].concat()).unwrap();
        assert_eq!(site.mark_move().is_ok(), copied == 0);
        site.relocate();
        assert_eq!(site.found(), if copied == 0 { (Some(1), true) } else { (None, false) });
    }
}

#[test]
fn a_folder_from_an_earlier_run_gives_no_votes_though_the_node_had_stopped() {
    let left_behind = ("mv data copy && cp -a copy data", WAYS_BACK[0]);
    for (back_up, way) in WAYS_BACK.map(|way| ("cp -a data copy", way)).into_iter().chain([left_behind]) {
        let site = Site::with_a_note();
        drop(site.witness(1));
        site.mark_move().unwrap();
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
fn a_moved_folder_keeps_its_votes_after_runs_that_only_armed_on_an_empty_one() {
    let site = Site::with_a_note();
    drop(site.witness(1));
    site.mark_move().unwrap();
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
    site.mark_move().unwrap();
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
    site.mark_move().unwrap();
    site.sh("cp -a data copy && mkdir key.runs.tmp");
    let read_note = || fs::read(site.dir.path().join("key.runs")).unwrap();
    let before = read_note();
    let rig = site.witness(2);
    site.sh("rmdir key.runs.tmp");
    for slot in (3..1000).take_while(|_| read_note() == before) {
        std::thread::sleep(Duration::from_millis(20));
        wish(&rig, slot);
    }
    kill(rig);
    site.sh(WAYS_BACK[0]);
    assert_eq!(site.found(), (None, false));
}

#[test]
fn a_snapshot_from_an_earlier_slot_of_the_last_run_gives_no_votes() {
    let site = Site::with_a_note();
    let read_note = || fs::read(site.dir.path().join("key.runs")).unwrap();
    let rig = site.witness(1);
    site.sh(BACK_UP);
    let first = read_note();
    rig.writer.append(receipt(2));
    wish(&rig, 2);
    for _ in (0..5_000).take_while(|_| read_note() == first) {
        std::thread::sleep(Duration::from_millis(20));
    }
    kill(rig);
    // A mark of twelve bytes names no file, so it passes for the original as a snapshot's does.
    site.sh(&format!("truncate -s 12 copy/synced && {}", WAYS_BACK[0]));
    assert_eq!(site.found(), (None, false));
}

#[test]
fn a_node_votes_and_stops_while_the_volume_of_its_note_hangs() {
    let site = Site::with_a_note();
    let options = Options { patience: Duration::from_millis(400), ..site.options.clone() };
    let (writer, ..) = Store::open(&site.data, &owner(), options, Arc::new(OsDisk)).unwrap();
    let (told, notices) = std::sync::mpsc::channel();
    writer.on_notice(move |notice| _ = told.send(notice));
    // A test that fails here must not wait for the store's threads.
    let writer = std::mem::ManuallyDrop::new(writer);
    // Opening it waits for a writer.
    site.sh("mkfifo key.runs");
    for slot in 1..4 {
        writer.append(receipt(slot));
        writer.sync(slot);
        while notices.recv_timeout(Duration::from_secs(60)).expect("it gives no vote") != Notice::Synced(slot) {}
    }
    drop(std::mem::ManuallyDrop::into_inner(writer));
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
        site.mark_move().unwrap();
        site.sh("cp -a data copy");
        drop(site.witness(2));
        run_on_the_other(9);
        site.sh(WAYS_BACK[0]);
        assert_eq!(site.found(), (None, false), "{other_is_first}");
    }
}

#[test]
fn the_notes_of_earlier_releases_still_count() {
    let slot = 2u64.to_le_bytes();
    for noted in [slot.to_vec(), [&[1][..], &slot, &[0]].concat(), [&[1][..], &slot, &[1], &slot, &slot].concat()] {
        let site = Site::with_a_note();
        drop(site.witness(1));
        let path = site.dir.path().join("key.runs");
        let mut note = [&fs::read(&path).unwrap()[..32], &noted].concat();
        note.extend(crc32fast::hash(&note).to_le_bytes());
        fs::write(path, note).unwrap();
        assert_eq!(site.found(), (None, false));
    }
}

#[test]
fn a_folder_that_was_begun_on_another_machine_keeps_its_votes_on_the_first() {
    let site = Site::with_a_note();
    (1..4).for_each(|slot| drop(site.witness(slot)));
    site.sh("rm -r data && mv key.runs first");
    drop(site.arm(4));
    site.sh("mv first key.runs");
    assert_eq!(site.votes().map(|votes| votes.armed), Some(vec![Slot(4)]));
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
fn a_moved_folder_that_skips_ahead_still_has_its_ticket() {
    let site = Site::new();
    drop(site.run(1));
    site.mark_move().unwrap();
    site.relocate();
    let (rig, _) = Rig::open(&site.data, &Options::default());
    let far = fragment(&mut StdRng::seed_from_u64(0), &Model::new().origin, Slot(1000), 1);
    assert!(rig.writer.start_from(certificate(VoteKind::Checkpoint, &far)).unwrap().ticket.is_some());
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
        let disk = tidewater_faultdisk::FaultDisk::new();
        disk.set_in_place(true);
        disk.set_full(true);
        Store::mark_move(&site.data, &owner(), &site.options, disk).unwrap();
        site.relocate();
        assert_eq!(site.found(), (Some(1), true), "{crashes_first}");
    }
}

#[test]
fn a_crashed_node_whose_reserve_a_defragmenter_frees_keeps_its_votes() {
    let site = Site::new();
    kill(site.run(1));
    site.sh("truncate -r data/synced data/synced");
    assert_eq!(site.found(), (Some(1), false));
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
