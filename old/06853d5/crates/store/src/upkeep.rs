//! The thread that writes index files, prunes, and records the ledger blocks that had to wait.

use std::{io, sync::Arc, time::Duration};

use tidewater_rules::VALIDITY_SLOTS;

use crate::{
    Log,
    folder::optional,
    frame::Address,
    index::{self, Row, Span},
    journal::Journal,
    view::{FreshRow, View},
};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub fn run(journal: Arc<Journal>) {
    let (log, mut failed) = (Log::new(journal.clone()), false);
    loop {
        let mut state = journal.state.lock();
        if failed && !state.closing {
            journal.wake_upkeep.wait_for(&mut state, RETRY_INTERVAL);
        } else {
            journal.wake_upkeep.wait_while(&mut state, |state| !state.upkeep_due && !state.closing);
        }
        state.upkeep_due = false;
        let closing = state.closing;
        drop(state);
        if let Err(error) = log.record_blocks() {
            tracing::error!(%error, "a ledger block was dropped");
        }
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

/// How many of the oldest spans can go. It judges by the newest index, which a crash cannot take back.
fn expired(view: &View, retain_bytes: u64) -> usize {
    let Some(newest) = view.indexed.back() else { return 0 };
    let settled = || view.indexed.iter().take_while(|span| span.to.rows <= newest.settled.rows);
    let mut kept: u64 = settled().map(|span| u64::from(span.length)).sum();
    let is_spare = |span: &&Arc<Span>| {
        kept -= u64::from(span.length);
        kept >= retain_bytes && span.to.header.slot.saturating_add(VALIDITY_SLOTS) < newest.to.header.slot
    };
    settled().take_while(is_spare).count()
}

fn prune(journal: &Journal) -> io::Result<()> {
    let folder = &journal.folder;
    let mut state = journal.state.lock();
    if state.synced <= Address::start_of(state.view.origin.segment) {
        return Ok(());
    }
    let count = expired(&state.view, journal.options.retain_bytes);
    state.view.indexed.drain(..count);
    let needless: Vec<_> = state.segments.range(..state.view.oldest_span().resume).map(|(_, name)| *name).collect();
    drop(state);
    for name in needless {
        // Overwriting a file needs no new blocks, which makes its syncs faster. This replaces any earlier spare.
        folder.remove_index(name)?;
        optional(folder.disk.rename(&folder.segment(name), &folder.spare()))?;
        journal.state.lock().segments.remove(&name.number);
    }
    Ok(())
}
