//! Reading the log by position, empty fragments included.

use std::sync::Arc;

use tidewater_rules::{Backing, Fragment, Level, Position, SignedBlock};
use tokio::sync::watch;

use crate::{
    Log, ReadError,
    cursor::{Cursor, Fault},
    evidence::{backing, block_of},
    view::View,
};

/// Where the log ends at each level. Unlike its lengths, these move on an idle chain too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ends {
    pub saved: Position,
    pub finalized: Position,
    pub settled: Position,
}

impl Ends {
    pub(crate) fn of(view: &View) -> Ends {
        let [saved, finalized, settled] =
            [&view.saved, &view.finalized, &view.settled].map(|end| end.header.position());
        Ends { saved, finalized, settled }
    }

    pub fn at(&self, level: Level) -> Position {
        match level {
            Level::Signed | Level::Saved => self.saved,
            Level::Final => self.finalized,
            Level::Settled => self.settled,
        }
    }
}

/// Consecutive fragments, at least one, and evidence for the last that covers them all.
#[derive(Clone, Debug)]
pub struct Stretch {
    pub fragments: Vec<Arc<Fragment>>,
    pub backing: Backing,
}

impl Log {
    pub fn watch_ends(&self) -> watch::Receiver<Ends> {
        self.journal.ends.subscribe()
    }

    /// About `max_bytes` from the first fragment at or after `from`, at the highest level that this one has reached.
    /// [`ReadError::NotYet`] if that is below `least`.
    pub fn stretch(&self, from: Position, max_bytes: usize, least: Level) -> Result<Stretch, ReadError> {
        self.reading(|cursor| {
            let (first, mut outcome) = (cursor.seek(|header| header.position() >= from)?, Err(Fault::NotYet));
            let ends =
                [(Level::Settled, cursor.settled), (Level::Final, cursor.finalized), (Level::Saved, cursor.saved)];
            // A block's evidence takes all of that block's fragments, and the first of those may be pruned.
            for (level, end) in ends.into_iter().filter(|(level, end)| *level >= least && first < end.rows) {
                outcome = stretch(cursor, first..end.rows, max_bytes, level);
                if !matches!(outcome, Err(Fault::Missing)) {
                    break;
                }
            }
            outcome
        })
    }

    /// The first block above `height` that an opening in the final log carries, beyond the settled log's end.
    pub fn opening_block_above(&self, height: u64) -> Result<Option<Arc<SignedBlock>>, ReadError> {
        self.reading(|cursor| {
            let height = height.max(cursor.settled.header.ledger_height);
            let number = cursor.seek(|header| header.ledger_height > height)?;
            if number >= cursor.finalized.rows {
                return Ok(None);
            }
            let row = cursor.row(number)?;
            Ok(cursor.fragment(row.fragment)?.opening().and_then(|opening| opening.block.clone()))
        })
    }

    /// The block that the settled log ends with.
    pub fn last_block(&self) -> Result<Arc<SignedBlock>, ReadError> {
        self.reading(|cursor| Ok(block_of(cursor, cursor.settled.rows.saturating_sub(1))?.1))
    }
}

fn stretch(cursor: &mut Cursor, rows: std::ops::Range<u64>, max_bytes: usize, level: Level) -> Result<Stretch, Fault> {
    let (mut fragments, mut bytes, mut last) = (Vec::<Arc<Fragment>>::new(), 0, rows.start);
    for number in rows {
        let row = cursor.row(number)?;
        // Receipts vouch for their own slot only.
        let is_uncovered = |first: &Arc<Fragment>| level == Level::Saved && first.header().slot != row.header.slot;
        if fragments.first().is_some_and(|first| bytes >= max_bytes || is_uncovered(first)) {
            break;
        }
        let fragment = cursor.fragment(row.fragment)?;
        (bytes, last) = (bytes + fragment.size(), number);
        fragments.push(fragment);
    }
    Ok(Stretch { fragments, backing: backing(cursor, last, level)? })
}
