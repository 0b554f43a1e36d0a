//! Times ways to make a vote's records durable, without the store.
//!
//! Usage: `sync_bench DIR WRITERS KIB INTERVAL_MICROS ROUNDS`. The ways take turns, so that they meet the same noise.

use std::{
    fs::{File, OpenOptions},
    io,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, OpenOptionsExt},
    },
    path::Path,
    sync::Barrier,
    time::{Duration, Instant},
};

use io_uring::{IoUring, opcode, types::Fd};
use rustix::time::{ClockId, clock_gettime};
use tidewater_store::{BLOCK_BYTES, Blocks};

const SYNCS_PER_TURN: usize = 100;
const DISTANCE: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    /// The floor. It cannot tell a torn write from a damaged one.
    Once,
    /// A second sync of one block.
    Confirmed,
    /// One block far away, under the same flush.
    SmallProof,
    /// Both copies in one write.
    Adjacent,
    TwiceInTurn,
    TwiceByUring,
    /// The sync writes both copies out together.
    TwiceBuffered,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Room {
    Prewritten,
    Growing,
    /// A sync that lacks room adds this many KiB of zeros.
    Zeros(usize),
}

#[derive(Default)]
struct Tally {
    times: Vec<Duration>,
    processor: Duration,
    bytes: usize,
    flushes: usize,
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn write_together(ring: &mut IoUring, file: &File, writes: &[(usize, &[u8])]) -> io::Result<()> {
    for (at, bytes) in writes {
        let write = opcode::Write::new(Fd(file.as_raw_fd()), bytes.as_ptr(), bytes.len() as u32).offset(*at as u64);
        // SAFETY: the file and the bytes outlive the wait below.
        unsafe { ring.submission().push(&write.build()) }.map_err(io::Error::other)?;
    }
    ring.submit_and_wait(writes.len())?;
    let failure = ring.completion().map(|done| done.result()).min().filter(|result| *result < 0);
    failure.map_or(Ok(()), |result| Err(io::Error::from_raw_os_error(-result)))
}

fn turn(dir: &Path, (way, room): (Way, Room), size: usize, gap: Duration, all: &Barrier) -> io::Result<Tally> {
    let named = tempfile::NamedTempFile::new_in(dir)?;
    let open = |flags| OpenOptions::new().write(true).custom_flags(flags).open(named.path());
    let (mut data, mut ring, mut tally, mut length) = (Blocks::default(), IoUring::new(4)?, Tally::default(), 0);
    data.resize(SYNCS_PER_TURN * size + 8 * DISTANCE);
    data.fill(7);
    if room == Room::Prewritten {
        open(libc::O_DIRECT)?.write_all_at(&data, 0)?;
    }
    let file = open(if way == Way::TwiceBuffered { 0 } else { libc::O_DIRECT })?;
    file.sync_all()?;
    all.wait();
    let (start, spent) = (Instant::now(), processor_time());
    for number in 0..SYNCS_PER_TURN {
        std::thread::sleep((start + gap * number as u32).saturating_duration_since(Instant::now()));
        let (began, at) = (Instant::now(), number * (size + if way == Way::Confirmed { BLOCK_BYTES } else { 0 }));
        let mut places = match way {
            Way::Once => vec![(at, size)],
            Way::Confirmed => vec![(at, size), (at + size, BLOCK_BYTES)],
            Way::SmallProof => vec![(at, size), (at + DISTANCE, BLOCK_BYTES)],
            Way::Adjacent => vec![(at, 2 * size)],
            _ => vec![(at, size), (at + DISTANCE, size)],
        };
        if let (Room::Zeros(kib), Some((at, size))) = (room, places.iter_mut().rfind(|(at, size)| at + size > length)) {
            *size += kib << 10;
            length = *at + *size;
        }
        let writes = Vec::from_iter(places.iter().map(|(at, size)| (*at, &data[..*size])));
        for flush in writes.chunks(if way == Way::Confirmed { 1 } else { 2 }) {
            if way == Way::TwiceByUring {
                write_together(&mut ring, &file, flush)?;
            } else {
                flush.iter().try_for_each(|(at, bytes)| file.write_all_at(bytes, *at as u64))?;
            }
            file.sync_data()?;
            tally.flushes += 1;
        }
        tally.bytes += places.iter().map(|(_, size)| size).sum::<usize>();
        tally.times.push(began.elapsed());
    }
    tally.processor = processor_time() - spent;
    all.wait();
    Ok(tally)
}

fn main() -> io::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let numbers = Vec::from_iter(arguments.iter().skip(1).filter_map(|text| text.parse().ok()).filter(|n| *n > 0));
    let [writers, kib, micros, rounds]: [usize; 4] =
        numbers.try_into().map_err(|_| io::Error::other("usage: DIR WRITERS KIB INTERVAL_MICROS ROUNDS"))?;
    use Way::*;
    let prewritten = [Once, Confirmed, SmallProof, Adjacent, TwiceInTurn, TwiceByUring, TwiceBuffered];
    let mut designs = Vec::from(prewritten.map(|way| (way, Room::Prewritten)));
    for room in [Room::Growing, Room::Zeros(64), Room::Zeros(256), Room::Zeros(1024)] {
        designs.extend([Confirmed, TwiceInTurn, TwiceByUring].map(|way| (way, room)));
    }
    let (dir, gap, all) = (Path::new(&arguments[0]), Duration::from_micros(micros as u64), Barrier::new(writers));
    let mut sums = Vec::from_iter(designs.iter().map(|_| Tally::default()));
    for _ in 0..rounds {
        for (design, sum) in designs.iter().zip(&mut sums) {
            let tallies: io::Result<Vec<_>> = std::thread::scope(|scope| {
                let threads =
                    Vec::from_iter((0..writers).map(|_| scope.spawn(|| turn(dir, *design, kib << 10, gap, &all))));
                threads.into_iter().map(|thread| thread.join().expect("a writer failed")).collect()
            });
            for tally in tallies? {
                sum.times.extend(tally.times);
                sum.processor += tally.processor;
                (sum.bytes, sum.flushes) = (sum.bytes + tally.bytes, sum.flushes + tally.flushes);
            }
        }
    }
    println!("| Way | Room | KiB | Flushes | Mean, us | p50 | p99 | Processor, us |");
    for ((way, room), Tally { mut times, processor, bytes, flushes }) in designs.into_iter().zip(sums) {
        times.sort();
        let count = times.len();
        let (mean, processor) = (times.iter().sum::<Duration>() / count as u32, processor / count as u32);
        let [mean, p50, p99, processor] =
            [mean, times[count / 2], times[count * 99 / 100], processor].map(|time| time.as_micros());
        println!(
            "| {way:?} | {room:?} | {} | {} | {mean} | {p50} | {p99} | {processor} |",
            (bytes / count) >> 10,
            flushes / count
        );
    }
    Ok(())
}
