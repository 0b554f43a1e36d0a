//! What a node needs from its machine: room, quick syncs and large socket buffers.

use std::{
    fs, io,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use tidewater_net::KERNEL_BUFFER_BYTES;
use tidewater_store::{BLOCK_BYTES, Blocks, Disk, Mode, OsDisk, Room};
use tokio::{sync::oneshot, time::timeout};

use super::{Check, Finding, Patient};

const SYNCS: usize = 5;
/// Another program's burst of writes must not pass for a slow disk, so a slow round of syncs is repeated for this long.
const SLOW_SPELL: Duration = Duration::from_secs(5);
/// Users wait for a gateway's sync, and a slower one takes much of their 50 ms.
const SLOW_SYNC: Duration = Duration::from_millis(20);
const HUNG: Duration = Duration::from_secs(20);
/// The peak load fills this in under a minute.
const LEAST_FREE_BYTES: u64 = 512 << 20;
/// A replica whose files are still loose takes these in two hours.
const LEAST_FREE_INODES: u64 = 10_000;

pub async fn disk(patient: &Patient) -> Vec<Finding> {
    let (dir, (report, outcome)) = (patient.config.data_dir.clone(), oneshot::channel());
    // A thread that hangs on the disk must not keep the command from ending.
    thread::spawn(move || {
        // Where the folder is or would be made.
        let dir = dir.ancestors().find(|dir| dir.exists()).unwrap_or(&dir);
        report.send((Room::of(dir).ok(), time_sync(dir)))
    });
    judge_disk(timeout(HUNG, outcome).await.ok().and_then(Result::ok), patient.is_gateway())
}

/// `found` has the room and the time of a sync, unless the disk hangs. A lack of inodes makes writes fail for lack of space.
fn judge_disk(found: Option<(Option<Room>, io::Result<Duration>)>, is_gateway: bool) -> Vec<Finding> {
    let make_room = "Free some space, but delete nothing in the data folder.";
    let (found, step) = match found {
        Some((Some(Room { free_inodes: Some(free), .. }), _)) if free < LEAST_FREE_INODES => {
            let step = "Delete other programs' files, or move the data folder to a file system with more inodes.";
            (format!("only {free} inodes are free"), step)
        }
        Some((room, Ok(sync))) => {
            let free_bytes = room.map_or(0, |room| room.free_bytes);
            let room = format!("{:.1} GiB free", free_bytes as f64 / f64::from(1 << 30));
            let room =
                if free_bytes < LEAST_FREE_BYTES { Check::Disk.wrong(room, make_room) } else { Check::Disk.ok(room) };
            return vec![room, judge_sync(sync, is_gateway)];
        }
        Some((_, Err(error))) => (
            format!("it takes no synced write: {error}"),
            match error.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => make_room,
                io::ErrorKind::InvalidInput => "Put data_dir on a file system with direct I/O, such as ext4 or XFS.",
                io::ErrorKind::PermissionDenied => "Run this as the node's user, and give that user the data folder.",
                _ => "Check data_dir, its mount and the kernel's log. Keep the folder, even if it is damaged.",
            },
        ),
        None => {
            (format!("a few syncs took over {} s", HUNG.as_secs()), "Check the kernel's log for a disk that hangs.")
        }
    };
    vec![Check::Disk.wrong(found, step)]
}

/// The median time of a synced write.
fn time_sync(dir: &Path) -> io::Result<Duration> {
    let (name, mut block) = (tempfile::NamedTempFile::with_prefix_in("doctor-", dir)?, Blocks::default());
    let file = OsDisk.open(name.path(), Mode::WriteDirect)?;
    name.close()?;
    block.resize(BLOCK_BYTES);
    let write = |_| {
        let began = Instant::now();
        file.write_at(0, &block).and_then(|()| file.sync()).map(|()| began.elapsed())
    };
    let began = Instant::now();
    loop {
        let mut times = (0..SYNCS).map(write).collect::<io::Result<Vec<_>>>()?;
        times.sort();
        if times[SYNCS / 2] <= SLOW_SYNC || began.elapsed() > SLOW_SPELL {
            return Ok(times[SYNCS / 2]);
        }
    }
}

fn judge_sync(sync: Duration, is_gateway: bool) -> Finding {
    let found = format!("a sync takes {:.1} ms", sync.as_secs_f64() * 1e3);
    if is_gateway && sync > SLOW_SYNC {
        return Check::Syncs.wrong(
            found,
            "Give the gateway a faster disk, or one of its own, by way of \
                `tidewater move --config FILE`.",
        );
    }
    Check::Syncs.ok(found)
}

pub fn buffers() -> Finding {
    let read = |name| fs::read_to_string(format!("/proc/sys/net/core/{name}")).ok()?.trim().parse().ok();
    judge_buffers(read("rmem_max").min(read("wmem_max")))
}

fn judge_buffers(most_bytes: Option<usize>) -> Finding {
    let wanted = KERNEL_BUFFER_BYTES;
    let step = format!(
        "Run `sysctl -w net.core.rmem_max={wanted} net.core.wmem_max={wanted}` on the host, keep that in /etc/sysctl.d, \
         and restart the node."
    );
    match most_bytes {
        Some(bytes) if bytes >= wanted => Check::Buffers.ok(format!("a socket may have {} KiB", bytes >> 10)),
        Some(bytes) => {
            Check::Buffers.wrong(format!("a socket may have {} KiB, so bursts are dropped", bytes >> 10), step)
        }
        None => Check::Buffers.note("the kernel does not show their limit here; a node logs it if that is too low"),
    }
}

#[cfg(test)]
mod tests {
    use super::{super::Verdict, *};

    #[test]
    fn a_lack_of_inodes_is_named_before_and_after_writes_fail() {
        let judge =
            |free_inodes, sync| judge_disk(Some((Some(Room { free_bytes: 1 << 40, free_inodes }), sync)), false);
        for sync in [Ok(Duration::ZERO), Err(io::ErrorKind::StorageFull.into())] {
            let finding = judge(Some(34), sync).remove(0);
            assert!(finding.verdict == Verdict::Wrong && finding.found.contains("inodes"));
        }
        assert_eq!([None, Some(1 << 20)].map(|free| judge(free, Ok(Duration::ZERO))[0].verdict), [Verdict::Ok; 2]);
    }

    #[test]
    fn linuxs_default_buffers_and_a_gateways_slow_disk_are_faults() {
        assert_eq!([212_992, 4 << 20].map(|bytes| judge_buffers(Some(bytes)).verdict), [Verdict::Wrong, Verdict::Ok]);
        let verdict = |ms, is_gateway| judge_sync(Duration::from_millis(ms), is_gateway).verdict;
        assert_eq!(
            [verdict(30, true), verdict(2, true), verdict(30, false)],
            [Verdict::Wrong, Verdict::Ok, Verdict::Ok]
        );
    }
}
