//! Times the journal as a witness uses it.
//!
//! Usage: `journal_bench DIR NODES ENTRIES_PER_FRAGMENT INTERVAL_MICROS SECONDS`

use std::{
    io,
    path::Path,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use rand::RngExt;
use tidewater_rules::{
    Certificate, ChainId, Entries, Fragment, Hash, Header, Level, Record, SecretKey, Transaction, VoteKind,
};
use tidewater_store::{Disk, Notice, Options, OsDisk, Store};

/// Fragments of 200-byte entries with random ids.
fn fragments(chain: &ChainId, count: usize, entries: usize) -> Vec<Arc<Fragment>> {
    let (key, mut parent) = (SecretKey::from_seed([1; 32]), Header::genesis(chain));
    let transaction = |_| {
        let mut bytes = vec![0; 200];
        rand::rng().fill(&mut bytes[..]);
        bytes[0] = 1;
        bytes[57..61].copy_from_slice(&75u32.to_le_bytes());
        Transaction::parse(bytes.into()).expect("it is well-formed")
    };
    let next = |_| {
        let entries: Entries = (0..entries).map(transaction).collect::<Vec<_>>().iter().collect();
        let fragment = Fragment::sign(chain, &key, &parent, None, entries, false);
        parent = fragment.header().header;
        Arc::new(fragment)
    };
    (0..count).map(next).collect()
}

fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |share: f64| times[((times.len() - 1) as f64 * share) as usize].as_micros();
    format!("p50 {} p99 {} max {} us", at(0.5), at(0.99), at(1.0))
}

fn timed(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}

/// Returns the times of appends, and those from each request for a sync to its notice.
fn witness(
    dir: &Path,
    chain: &ChainId,
    disk: Arc<dyn Disk>,
    log: &[Arc<Fragment>],
    gap: Duration,
) -> [Vec<Duration>; 2] {
    let (writer, _, _) = Store::open(dir, chain, Options::default(), disk).expect("cannot open the store");
    let synced = Arc::new(Mutex::new(Vec::new()));
    let notices = synced.clone();
    writer.on_notice(move |notice| match notice {
        Notice::Synced(number) => notices.lock().unwrap().resize(number as usize + 1, Instant::now()),
        other => panic!("{other:?}"),
    });
    std::thread::sleep(Duration::from_millis(1200));
    let (start, mut asked, mut appends) = (Instant::now(), Vec::new(), Vec::new());
    for (fragment, number) in log.iter().zip(0..) {
        std::thread::sleep((start + gap * number).saturating_duration_since(Instant::now()));
        let kind = if number % 500 == 499 { VoteKind::Checkpoint } else { VoteKind::Receipt };
        let certificate = Arc::new(Certificate { kind, header: *fragment.header(), signatures: Vec::new() });
        asked.push(Instant::now());
        appends.push(timed(|| {
            writer.append(Record::Fragment(fragment.clone()));
            writer.append(Record::Witnessed(fragment.id()));
            writer.append(Record::Certificate(certificate));
            writer.sync(number.into());
        }));
    }
    drop(writer);
    let syncs = synced.lock().unwrap().iter().zip(asked).map(|(synced, asked)| *synced - asked).collect();
    [appends, syncs]
}

fn main() -> io::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let numbers: Vec<usize> =
        arguments.iter().skip(1).filter_map(|text| text.parse().ok()).filter(|n| *n > 0).collect();
    let [nodes, entries, micros, seconds] = numbers[..] else {
        return Err(io::Error::other("usage: DIR NODES ENTRIES_PER_FRAGMENT INTERVAL_MICROS SECONDS"));
    };
    let disk: Arc<dyn Disk> = Arc::new(OsDisk);
    let (root, chain) = (tempfile::tempdir_in(&arguments[0])?, ChainId::new(Hash::ZERO));
    let (log, gap) = (fragments(&chain, seconds * 1_000_000 / micros, entries), Duration::from_micros(micros as u64));
    let (mut appends, mut syncs) = (Vec::new(), Vec::new());
    std::thread::scope(|scope| {
        let run = |node: usize| witness(&root.path().join(node.to_string()), &chain, disk.clone(), &log, gap);
        let threads: Vec<_> = (0..nodes).map(|node| scope.spawn(move || run(node))).collect();
        for [append, sync] in threads.into_iter().map(|thread| thread.join().expect("a node failed")) {
            appends.extend(append);
            syncs.extend(sync);
        }
    });
    println!("sync {}; append {}", percentiles(syncs), percentiles(appends));

    let start = Instant::now();
    let (_writer, stored, _) =
        Store::open(&root.path().join("0"), &chain, Options::default(), disk).map_err(io::Error::other)?;
    let (restart, sample) = (start.elapsed(), || log.iter().step_by(log.len().div_ceil(100)));
    let finds =
        sample().map(|f| timed(|| assert_eq!(stored.find(&f.entries().ids()[0]), Ok(Some(f.header().first_index)))));
    let promises = sample().map(|f| timed(|| assert!(stored.promise(f.header().first_index, Level::Saved).is_ok())));
    println!(
        "restart {restart:.0?}; find {}; promise {}",
        percentiles(finds.collect()),
        percentiles(promises.collect())
    );
    Ok(())
}
