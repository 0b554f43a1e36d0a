//! The readers' view of the log.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use tidewater_rules::{Certificate, Fragment, Hash, Header, Level, Position, Segment, SignedHeader, Slot};
use tokio::sync::watch;

use crate::{
    Lengths, ReadError, WritePause,
    cursor::{Cursor, Fault},
    frame::Address,
    index::{Row, fingerprint},
    journal::Journal,
};

/// About what certificates add to a segment, with 64 gateways.
const RECEIPTS_BYTES: u64 = 540;
const CHECKPOINT_BYTES: u64 = 2_500;

/// The log as the journal has it, including records that are not on disk yet. A read of old data blocks on the disk.
#[derive(Clone)]
pub struct Log {
    pub(crate) journal: Arc<Journal>,
    /// See [`Cursor::missed`].
    missed: Option<Arc<AtomicBool>>,
}

impl Log {
    pub(crate) fn new(journal: Arc<Journal>) -> Log {
        Log { journal, missed: None }
    }

    /// Runs `read` on a log that never waits for the disk. `None` if it has asked for anything that is only there.
    pub fn in_memory<T>(&self, read: impl FnOnce(&Log) -> T) -> Option<T> {
        let missed = Arc::new(AtomicBool::new(false));
        let outcome = read(&Log { journal: self.journal.clone(), missed: Some(missed.clone()) });
        (!missed.load(Relaxed)).then_some(outcome)
    }

    /// Runs a read again if the chain was replaced under it.
    pub(crate) fn reading<T>(&self, read: impl Fn(&mut Cursor) -> Result<T, Fault>) -> Result<T, ReadError> {
        loop {
            let mut cursor = Cursor::new(&self.journal);
            cursor.missed = self.missed.clone();
            let outcome = read(&mut cursor);
            if cursor.is_current() {
                return Ok(outcome?);
            }
        }
    }

    pub fn lengths(&self) -> Lengths {
        self.journal.current().view.lengths()
    }

    /// Whether more than [`crate::Options::max_unsynced_bytes`] wait for a disk that works. It takes no lock that another thread has.
    pub fn is_outrun(&self) -> bool {
        self.journal.was_outrun()
    }

    /// Whether a write or sync has failed or hangs.
    pub fn is_stalled(&self) -> bool {
        self.journal.current().health.is_stalled()
    }

    /// Returns once [`Log::is_outrun`] is false.
    pub fn wait_for_disk(&self) {
        self.journal.wait_for_disk();
    }

    /// For one who has to store something elsewhere before the journal's next records.
    pub fn pause_writes(&self) -> WritePause {
        WritePause::begin(self.journal.clone())
    }

    pub fn watch(&self) -> watch::Receiver<Lengths> {
        self.journal.lengths.subscribe()
    }

    /// The first entry taken back since [`Lengths::rewinds`] had this value, or an earlier one if that is long ago.
    pub fn rewound_since(&self, rewinds: u64) -> Option<u64> {
        self.journal.current().view.rewound_since(rewinds)
    }

    /// The fragment just before the oldest that is held.
    pub fn last_unheld(&self) -> Header {
        self.journal.current().view.oldest_span().from.header
    }

    /// No entry below this index is held.
    pub fn first_index(&self) -> u64 {
        self.last_unheld().end_index()
    }

    /// The size of what is saved but not settled.
    pub fn backlog_bytes(&self) -> u64 {
        self.journal.current().backlog_bytes()
    }

    /// The same, or the room that it takes on disk if that is more. It takes no lock, and so may lack the last few records.
    pub fn recent_backlog_bytes(&self) -> u64 {
        self.journal.backlog_bytes.load(Relaxed)
    }

    /// Whether so much waits for the disk that a writer who can wait should.
    pub fn disk_lags(&self) -> bool {
        self.journal.current().unsynced_bytes > self.journal.options.max_unsynced_bytes / 4
    }

    pub fn checkpoint(&self) -> Arc<Certificate> {
        self.journal.current().view.checkpoint.clone()
    }

    pub fn settled_position(&self) -> Position {
        self.journal.current().view.settled.header.position()
    }

    /// The fragments from the one that holds `from_index` on, with just the certificates needed to cover them all.
    /// Empty if the log has no such entry at `level` yet.
    ///
    /// It ends on the last certificate within `max_bytes`, or else on the first one beyond. For final and settled
    /// reads only checkpoints count, and the first one may lie past the settled length.
    pub fn read(&self, from_index: u64, max_bytes: usize, level: Level) -> Result<Segment, ReadError> {
        self.reading(|cursor| {
            let (wanted, end) = match level {
                Level::Signed | Level::Saved => (cursor.saved, cursor.saved),
                Level::Final => (cursor.finalized, cursor.finalized),
                Level::Settled => (cursor.settled, cursor.finalized),
            };
            if from_index >= wanted.header.end_index() {
                return Ok(Segment::default());
            }
            let first = cursor.seek_entry(from_index)?;
            covered(cursor, first..end.rows, wanted.rows, max_bytes, level < Level::Final)
        })
    }

    /// The final fragments above `after`, ending on a checkpoint, which is the only certificate. It passes
    /// `max_bytes` only if no checkpoint lies within.
    pub fn batch_after(&self, after: Position, max_bytes: usize) -> Result<Segment, ReadError> {
        self.reading(|cursor| {
            let (first, end) = (cursor.seek(|header| header.position() > after)?, cursor.finalized.rows);
            covered(cursor, first..end, end, max_bytes, false)
        })
    }

    /// About `max_bytes` of the final fragments above `after`, with all their certificates. It ends on a certificate
    /// unless that takes more than twice as much.
    pub fn read_after(&self, after: Position, max_bytes: usize) -> Result<Segment, ReadError> {
        self.reading(|cursor| rows_after(cursor, after, max_bytes).and_then(|rows| cursor.segment(frames_of(&rows))))
    }

    /// Like [`Log::read_after`], but it stops short of a damaged fragment, and leaves a damaged certificate out, since a later
    /// one covers the same. So nodes that each have other damage can still serve and upload the whole log between them.
    pub fn intact_after(&self, after: Position, max_bytes: usize) -> Result<Segment, ReadError> {
        self.reading(|cursor| {
            let rows = rows_after(cursor, after, max_bytes)?;
            let mut addresses = frames_of(&rows);
            let mut segment = loop {
                let bad = match cursor.segment(addresses.clone()) {
                    Err(Fault::BadFrame(bad)) if bad != addresses[0] => bad,
                    outcome => break outcome?,
                };
                if rows.iter().any(|row| row.fragment == bad) {
                    addresses.truncate(addresses.iter().take_while(|address| **address != bad).count());
                } else {
                    addresses.retain(|address| *address != bad);
                }
            };
            if let Some(last) = segment.certificates.last() {
                segment.fragments.retain(|fragment| fragment.id().position <= last.position());
            }
            Ok(segment)
        })
    }

    /// The saved fragment that holds an entry.
    pub fn fragment_at(&self, index: u64) -> Result<Arc<Fragment>, ReadError> {
        self.reading(|cursor| Ok(holder(cursor, index)?.1))
    }

    /// The empty fragments above the checkpoint that lead up to the one that holds an entry, or the last `most` of them.
    pub fn empty_before(&self, index: u64, most: u64) -> Result<Vec<SignedHeader>, ReadError> {
        self.reading(|cursor| {
            let (end, mut headers) = (cursor.seek_entry(index)?, Vec::new());
            for number in (cursor.finalized.rows.max(end.saturating_sub(most))..end).rev() {
                let row = cursor.row(number)?;
                if row.header.count > 0 {
                    break;
                }
                headers.push(*cursor.fragment(row.fragment)?.header());
            }
            headers.reverse();
            Ok(headers)
        })
    }

    /// The index of a saved transaction, searching all that is held. [`ReadError::NotHeld`] if it was not found but
    /// some part could not be searched.
    pub fn find(&self, id: &Hash) -> Result<Option<u64>, ReadError> {
        self.reading(|cursor| find(cursor, id))
    }

    /// The opening of a slot that the final log has left out, if this node has synced one. It reads the journal from before the
    /// fragment that precedes the slot up to the checkpoint that has passed it.
    pub fn skipped_opening(&self, slot: Slot) -> Result<Option<Arc<Fragment>>, ReadError> {
        self.reading(|cursor| {
            let mut number = cursor.seek(|header| header.slot >= slot)?;
            let mut next = cursor.row(number)?;
            if next.header.slot == slot {
                return Ok(None);
            }
            let before = number.checked_sub(1).and_then(|before| cursor.row(before).ok());
            let first = before.map_or(next.fragment, |row| row.fragment).segment.saturating_sub(1);
            while next.checkpoint.is_none() && number + 1 < cursor.saved.rows {
                number += 1;
                next = cursor.row(number)?;
            }
            let last = next.checkpoint.unwrap_or(next.fragment).segment.max(first);
            cursor.search(first..=last, |fragment| fragment.header().slot == slot && fragment.opening().is_some())
        })
    }

    /// A share of the final fragments of the last `VALIDITY_SLOTS + 1` slots up to the checkpoint, oldest first. The shares
    /// make up the whole only while nothing is appended.
    pub fn replay(&self, share: Share) -> impl Iterator<Item = Result<Arc<Fragment>, ReadError>> + Send + use<> {
        let mut cursor = Cursor::cached(&self.journal);
        let (numbers, failure) = match cursor.seek_replay() {
            Ok(first) => (share.of_range(first..cursor.finalized.rows), None),
            Err(fault) => (0..0, Some(Err(fault.into()))),
        };
        failure.into_iter().chain(numbers.map(move |number| {
            let address = cursor.row(number)?.fragment;
            let fragment = cursor.fragment(address)?;
            if fragment.id().position > cursor.finalized.header.position() {
                return Err(ReadError::NotHeld);
            }
            Ok(fragment)
        }))
    }
}

/// One of several equal parts, counted from 0.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub number: usize,
    pub of: usize,
}

impl Share {
    pub fn of_range(self, whole: Range<u64>) -> Range<u64> {
        let start =
            |number: usize| whole.start + whole.end.saturating_sub(whole.start) * number as u64 / self.of as u64;
        start(self.number)..start(self.number + 1)
    }
}

/// Measures a run of rows.
#[derive(Default)]
struct Meter {
    before: Option<u64>,
}

impl Meter {
    /// The size of the fragments from the first row that it was given through this one.
    fn through(&mut self, cursor: &mut Cursor, row: &Row) -> Result<u64, Fault> {
        let before = match self.before {
            Some(before) => before,
            None => row.bytes.saturating_sub(cursor.fragment(row.fragment)?.size() as u64),
        };
        Ok(row.bytes.saturating_sub(*self.before.insert(before)))
    }
}

/// The rows of about `max_bytes` of the final fragments above `after`, as far as the index can be read.
fn rows_after(cursor: &mut Cursor, after: Position, max_bytes: usize) -> Result<Vec<Row>, Fault> {
    let (mut rows, mut certified) = (Vec::new(), 0);
    let (mut meter, mut extra) = (Meter::default(), 0);
    for number in cursor.seek(|header| header.position() > after)?..cursor.finalized.rows {
        let row = match cursor.row(number) {
            Err(_) if !rows.is_empty() => break,
            row => row?,
        };
        extra += row.receipts.map_or(0, |_| RECEIPTS_BYTES) + row.checkpoint.map_or(0, |_| CHECKPOINT_BYTES);
        let budget = if certified > 0 { max_bytes } else { max_bytes.saturating_mul(2) };
        if meter.through(cursor, &row)? + extra > budget as u64 && !rows.is_empty() {
            break;
        }
        rows.push(row);
        if row.receipts.or(row.checkpoint).is_some() {
            certified = rows.len();
        }
    }
    if certified > 0 {
        rows.truncate(certified);
    }
    Ok(rows)
}

fn frames_of(rows: &[Row]) -> Vec<Address> {
    rows.iter().flat_map(|row| [Some(row.fragment), row.receipts, row.checkpoint]).flatten().collect()
}

/// A prefix of `numbers` that certificates cover. It passes `wanted_end` or `max_bytes` only to reach the first one.
fn covered(
    cursor: &mut Cursor,
    numbers: Range<u64>,
    wanted_end: u64,
    max_bytes: usize,
    use_receipts: bool,
) -> Result<Segment, Fault> {
    let (mut fragments, mut meter, mut count) = (Vec::new(), Meter::default(), 0);
    // The certificates so far, each with the slot that it is limited to.
    let mut certificates: Vec<(Address, Option<Slot>)> = Vec::new();
    let mut uncovered_slot = None;
    for number in numbers {
        let row = cursor.row(number)?;
        if (meter.through(cursor, &row)? > max_bytes as u64 || number >= wanted_end) && count > 0 {
            break;
        }
        fragments.push(row.fragment);
        let slot = row.header.slot;
        let receipts_suffice = *uncovered_slot.get_or_insert(slot) == slot && use_receipts;
        if let Some(checkpoint) = row.checkpoint {
            certificates = vec![(checkpoint, None)];
        } else if let Some(receipts) = row.receipts.filter(|_| receipts_suffice) {
            certificates.pop_if(|(_, covers)| *covers == Some(slot));
            certificates.push((receipts, Some(slot)));
        } else {
            continue;
        }
        (count, uncovered_slot) = (fragments.len(), None);
    }
    fragments.truncate(count);
    fragments.extend(certificates.iter().map(|(address, _)| address));
    cursor.segment(fragments)
}

/// The saved fragment that holds an entry, and the number of its row.
pub(crate) fn holder(cursor: &mut Cursor, index: u64) -> Result<(u64, Arc<Fragment>), Fault> {
    let number = cursor.seek_entry(index)?;
    let address = cursor.row(number)?.fragment;
    Ok((number, cursor.fragment(address)?))
}

fn find(cursor: &mut Cursor, id: &Hash) -> Result<Option<u64>, Fault> {
    let (journal, print) = (cursor.journal.clone(), fingerprint(id));
    let confirm = |cursor: &mut Cursor, candidates: Vec<u64>| {
        for index in candidates {
            let (_, fragment) = holder(cursor, index)?;
            let offset = index.wrapping_sub(fragment.header().first_index) as usize;
            if fragment.entries().ids().get(offset) == Some(id) {
                return Ok(Some(index));
            }
        }
        Ok(None)
    };

    // Newest first, and a few rows at a time so that appends do not wait.
    let (mut end, mut outcome) = (cursor.saved.rows, Ok(None));
    let (spans, base) = loop {
        let mut candidates = Vec::new();
        {
            let view = &journal.state.lock().view;
            if end <= view.base.rows {
                break (view.indexed.clone(), view.base);
            }
            let start = end.saturating_sub(128).max(view.base.rows);
            for fresh in (start..end).filter_map(|number| view.rows.get(view.place(number))) {
                if fresh.prints.contains(&print) {
                    let indexes = (fresh.row.header.first_index..).zip(fresh.prints.iter());
                    candidates.extend(indexes.filter(|(_, other)| **other == print).map(|(index, _)| index));
                }
            }
            end = start;
        }
        match confirm(cursor, candidates) {
            Ok(None) => {}
            Ok(found) => return Ok(found),
            Err(fault) => outcome = Err(fault),
        }
    };
    let mut searched_from = base.rows;
    for span in spans.iter().rev() {
        if std::mem::replace(&mut searched_from, span.from.rows) != span.to.rows {
            outcome = Err(Fault::Missing);
        }
        let candidates =
            cursor.index(span).and_then(|index| index.candidates(print)?.ok_or(Fault::BadIndex(span.segment)));
        match candidates.and_then(|candidates| confirm(cursor, candidates)) {
            Ok(None) | Err(Fault::NotYet) => {}
            Ok(found) => return Ok(found),
            Err(fault) => outcome = Err(fault),
        }
    }
    outcome
}
