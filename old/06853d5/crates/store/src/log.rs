//! The readers' view of the log.

use std::{ops::Range, sync::Arc};

use tidewater_rules::{Certificate, Fragment, Hash, Level, Position, Segment};
use tokio::sync::watch;

use crate::{
    Lengths, ReadError,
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
}

impl Log {
    pub(crate) fn new(journal: Arc<Journal>) -> Log {
        Log { journal }
    }

    /// Runs a read again if the chain was replaced under it.
    pub(crate) fn reading<T>(&self, read: impl Fn(&mut Cursor) -> Result<T, Fault>) -> Result<T, ReadError> {
        loop {
            let mut cursor = Cursor::new(&self.journal);
            let outcome = read(&mut cursor);
            if cursor.is_current() {
                return Ok(outcome?);
            }
        }
    }

    pub fn lengths(&self) -> Lengths {
        self.journal.state.lock().view.lengths()
    }

    pub fn watch(&self) -> watch::Receiver<Lengths> {
        self.journal.lengths.subscribe()
    }

    /// The first entry taken back since [`Lengths::rewinds`] had this value, or an earlier one if that is long ago.
    pub fn rewound_since(&self, rewinds: u64) -> Option<u64> {
        self.journal.state.lock().view.rewound_since(rewinds)
    }

    /// No entry below this index is held.
    pub fn first_index(&self) -> u64 {
        self.journal.state.lock().view.oldest_span().from.header.end_index()
    }

    /// The size of what is saved but not settled.
    pub fn backlog_bytes(&self) -> u64 {
        let view = &self.journal.state.lock().view;
        view.saved.bytes - view.settled.bytes
    }

    pub fn checkpoint(&self) -> Arc<Certificate> {
        self.journal.state.lock().view.checkpoint.clone()
    }

    pub fn settled_position(&self) -> Position {
        self.journal.state.lock().view.settled.header.position()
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
        self.reading(|cursor| {
            let (mut addresses, mut certified) = (Vec::new(), 0);
            let (mut meter, mut extra) = (Meter::default(), 0);
            for number in cursor.seek(|header| header.position() > after)?..cursor.finalized.rows {
                let row = cursor.row(number)?;
                extra += row.receipts.map_or(0, |_| RECEIPTS_BYTES) + row.checkpoint.map_or(0, |_| CHECKPOINT_BYTES);
                let budget = if certified > 0 { max_bytes } else { max_bytes.saturating_mul(2) };
                if meter.through(cursor, &row)? + extra > budget as u64 && !addresses.is_empty() {
                    break;
                }
                addresses.extend([Some(row.fragment), row.receipts, row.checkpoint].into_iter().flatten());
                if row.receipts.or(row.checkpoint).is_some() {
                    certified = addresses.len();
                }
            }
            if certified > 0 {
                addresses.truncate(certified);
            }
            cursor.segment(addresses)
        })
    }

    /// The saved fragment that holds an entry.
    pub fn fragment_at(&self, index: u64) -> Result<Arc<Fragment>, ReadError> {
        self.reading(|cursor| Ok(holder(cursor, index)?.1))
    }

    /// The index of a saved transaction, searching all that is held. [`ReadError::NotHeld`] if it was not found but
    /// some part could not be searched.
    pub fn find(&self, id: &Hash) -> Result<Option<u64>, ReadError> {
        self.reading(|cursor| find(cursor, id))
    }

    /// The final fragments of the last `VALIDITY_SLOTS + 1` slots up to the checkpoint, oldest first.
    pub fn replay(&self) -> impl Iterator<Item = Result<Arc<Fragment>, ReadError>> + Send + use<> {
        let mut cursor = Cursor::new(&self.journal);
        let (numbers, failure) = match cursor.seek_replay() {
            Ok(first) => (first..cursor.finalized.rows, None),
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
    let mut certificates: Vec<(Address, Option<u64>)> = Vec::new();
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
