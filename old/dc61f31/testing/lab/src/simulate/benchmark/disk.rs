//! Syncs of a real journal, at a witness's pace.

use std::{
    path::Path,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rustix::time::ClockId;
use tidewater_rules::{ChainId, Entries, Fragment, Hash, Header, Record, SecretKey, Slot, Transaction};
use tidewater_store::{Notice, Options, OsDisk, Owner, Store};

use super::{Costs, Linear, Unit, median, processor_nanos};

/// A fragment at peak, and one of the largest.
const SIZES: [usize; 2] = [26_000, 480_000];
const ROUNDS: [usize; 2] = [2_000, 200];
const PAYLOAD_BYTES: usize = 75;
const GAP: Duration = Duration::from_millis(3);
/// The journal confirms each sync with another, and the costs are those of one.
const SYNCS_IN_A_ROW: f64 = 2.0;
/// Into how many equally likely ranges the times of small syncs are cut.
const RANGES: usize = 50;

/// The microseconds of each sync of a fragment of about `bytes`, and the mean processor time of the store's threads.
fn syncs(dir: &Path, bytes: usize, rounds: usize) -> Result<(Vec<f64>, f64)> {
    let (chain, key) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
    let (dir, owner) = (tempfile::tempdir_in(dir)?, Owner { chain, key: key.public() });
    let options = Options { patience: Duration::from_secs(3600), ..Options::default() };
    let (writer, ..) = Store::open(dir.path(), &owner, options, Arc::new(OsDisk))?;
    let (notices, heard) = mpsc::channel();
    writer.on_notice(move |notice| _ = notices.send((notice, Instant::now())));
    let transaction = Transaction::sign(&chain, &key, 0, Slot(0), &[0; PAYLOAD_BYTES])?;
    let entries: Entries = std::iter::repeat_n(&transaction, bytes / transaction.bytes().len()).collect();
    let others = || processor_nanos(ClockId::ProcessCPUTime) - processor_nanos(ClockId::ThreadCPUTime);
    let (before, mut parent, mut times) = (others(), Header::genesis(&chain), Vec::new());
    for number in 0..rounds as u64 {
        let fragment = Fragment::sign(&chain, &key, &parent, None, entries.clone(), false);
        parent = fragment.header().header;
        writer.append(Record::Fragment(Arc::new(fragment)));
        let asked_at = Instant::now();
        writer.sync(number);
        std::thread::sleep(GAP);
        let (notice, at) = heard.recv()?;
        ensure!(notice == Notice::Synced(number), "the journal says {notice:?}");
        times.push((at - asked_at).as_secs_f64() * 1e6);
    }
    Ok((times, (others() - before) / rounds as f64))
}

pub fn measure(costs: &mut Costs, dir: &Path) -> Result<()> {
    let (mut small, small_work) = syncs(dir, SIZES[0], ROUNDS[0])?;
    let (large, large_work) = syncs(dir, SIZES[1], ROUNDS[1])?;
    let work = Linear::through(SIZES, [small_work, large_work]);
    costs.add(Unit::SyncCall, (work.fixed - 2.0 * costs.of(Unit::Sleep)) / SYNCS_IN_A_ROW);
    costs.add(Unit::StoredByte, work.each);

    let waits = [median(small.clone()) - small_work / 1e3, median(large) - large_work / 1e3];
    let byte_us = Linear::through(SIZES, waits).each;
    costs.delays.sync_us_per_mib = byte_us * f64::from(1 << 20);
    let charged_us = small_work / 1e3 + byte_us * SIZES[0] as f64 + costs.delays.wake_us;
    small.sort_by(f64::total_cmp);
    costs.delays.sync_us = small
        .chunks(small.len() / RANGES)
        .map(|range| (range[range.len() / 2] - charged_us) / SYNCS_IN_A_ROW)
        .collect();
    Ok(())
}
