//! The thread that writes index files and repairs, prunes, records the ledger blocks that had to wait, and sees that the files are there.

use std::{io, sync::Arc, time::Instant};

use crate::{
    Error, Log, Notice,
    folder::optional,
    frame::Address,
    index::{self, Row, Span},
    journal::Journal,
    presence::Presence,
    repair,
    view::{FreshRow, View},
};

pub fn run(journal: Arc<Journal>) {
    let (log, mut failed) = (Log::new(journal.clone()), false);
    let mut presence = Presence::new();
    loop {
        let mut state = journal.state.lock();
        journal.wake_upkeep.wait_while_until(&mut state, |state| !state.upkeep_due && !state.closing, presence.due);
        state.upkeep_due = false;
        let closing = state.closing;
        drop(state);
        if closing || Instant::now() >= presence.due {
            match presence.find_loss(&journal) {
                Ok(None) => {}
                Ok(Some(loss)) => return journal.fail(loss),
                Err(error) => tracing::warn!(%error, "cannot check the journal's files"),
            }
        }
        if let Err(Error::Diverged(position)) = log.record_blocks() {
            journal.notify(Notice::Diverged(position));
        }
        repair::write_copies(&journal);
        let outcome = write_indexes(&journal).and(prune(&journal));
        if let (Err(error), false) = (&outcome, failed) {
            tracing::warn!(%error, "cannot index or prune the journal");
        }
        failed = outcome.is_err();
        if closing {
            return;
        }
    }
}

fn write_indexes(journal: &Journal) -> io::Result<()> {
    loop {
        let state = journal.state.lock();
        // Recovery goes on from the start that follows the last index, so that has to be on disk first.
        let ready = state.view.unindexed.front().filter(|span| state.synced > Address::start_of(span.segment + 1));
        let Some((span, name)) = ready.map(|span| (span.clone(), state.segments[&span.segment])) else { return Ok(()) };
        drop(state);
        let Some(fresh) = copy_rows(journal, &span) else { continue };
        let rows: Vec<Row> = fresh.iter().map(|fresh| fresh.row).collect();
        let bytes = index::build(name, &span, &rows, fresh.iter().flat_map(|fresh| fresh.prints.iter().copied()));
        journal.folder.trim(name, span.length)?;
        journal.folder.disk.replace(&journal.folder.index(name), &bytes)?;

        let mut state = journal.state.lock();
        let view = &mut state.view;
        if is_next(view, &span) {
            let rest = view.rows.split_off(rows.len());
            let indexed_rows = std::mem::replace(&mut view.rows, rest);
            view.base = span.to;
            view.unindexed.pop_front();
            view.indexed.push_back(span);
            drop(state);
            drop(indexed_rows);
        }
    }
}

/// False once the log has started afresh.
fn is_next(view: &View, span: &Span) -> bool {
    view.unindexed.front().is_some_and(|next| next.segment == span.segment)
}

/// Takes the lock for a few rows at a time, so that appends do not wait.
fn copy_rows(journal: &Journal, span: &Span) -> Option<Vec<FreshRow>> {
    let count = (span.to.rows - span.from.rows) as usize;
    let mut rows = Vec::with_capacity(count);
    while rows.len() < count {
        let state = journal.state.lock();
        is_next(&state.view, span).then_some(())?;
        rows.extend(state.view.rows.range(rows.len()..count).take(256).cloned());
    }
    Some(rows)
}

fn prune(journal: &Journal) -> io::Result<()> {
    let folder = &journal.folder;
    let mut state = journal.state.lock();
    let (needed, stalled) = (state.expire(journal.options.retain_bytes), state.health.is_stalled());
    let needless: Vec<_> = state.segments.range(..needed).map(|(_, name)| *name).collect();
    drop(state);
    for name in needless {
        // Overwriting a file needs no new blocks, which makes its syncs faster. This replaces any earlier spare.
        folder.remove_index(name)?;
        optional(folder.disk.rename(&folder.segment(name), &folder.spare()))?;
        journal.state.lock().segments.remove(&name.number);
    }
    if stalled {
        // The segment being written may need its room.
        optional(folder.disk.remove(&folder.spare()))?;
    }
    Ok(())
}
