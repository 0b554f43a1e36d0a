//! Looks for transactions among the final entries of the slots in which they were valid.
//!
//! That is a minute of the log, so calls for one expiry share the reading.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use tidewater_rules::{Hash, Level, Promise, Slot, first_valid_slot};
use tokio::sync::oneshot;

use crate::{Client, Error, outcome::held};

/// A call's index, if it has one, or why the reading has failed.
type Caller = oneshot::Sender<Result<Option<u64>, String>>;

/// The calls for one expiry.
#[derive(Default)]
struct Search {
    /// Those that the next reading serves.
    waiting: Mutex<Vec<(Hash, Caller)>>,
    turn: tokio::sync::Mutex<()>,
}

#[derive(Default)]
pub(crate) struct Searches(Mutex<HashMap<Slot, Weak<Search>>>);

impl Searches {
    fn join(&self, expiry: Slot) -> Arc<Search> {
        let mut searches = self.0.lock().unwrap();
        searches.retain(|_, search| search.strong_count() > 0);
        let search = searches.get(&expiry).and_then(Weak::upgrade).unwrap_or_default();
        searches.insert(expiry, Arc::downgrade(&search));
        search
    }
}

impl Client {
    /// The transaction's index. The log must be final up to `end`, and past the expiry there.
    pub(crate) async fn search(&self, id: Hash, expiry: Slot, end: u64) -> Result<Option<u64>, Error> {
        let search = self.searches.join(expiry);
        let _turn = loop {
            let (caller, answer) = oneshot::channel();
            search.waiting.lock().unwrap().push((id, caller));
            tokio::select! {
                biased;
                // Without an answer, the call that was reading has been dropped.
                answer = answer => if let Ok(answer) = answer { return answer.map_err(Error::timed_out) },
                turn = search.turn.lock() => break turn,
            }
        };
        let callers = std::mem::take(&mut *search.waiting.lock().unwrap());
        let mut indexes = callers.iter().map(|(id, _)| *id).chain([id]).map(|id| (id, None)).collect();
        let read = self.find_indexes(&mut indexes, expiry, end).await;
        for (id, caller) in callers {
            _ = caller.send(read.as_ref().map(|()| indexes[&id]).map_err(Error::to_string));
        }
        read.map(|()| indexes[&id])
    }

    async fn find_indexes(
        &self,
        indexes: &mut HashMap<Hash, Option<u64>>,
        expiry: Slot,
        end: u64,
    ) -> Result<(), Error> {
        let (mut next, mut missing) = (self.first_entry_from(first_valid_slot(expiry), 0..end).await?, indexes.len());
        while next < end {
            let page =
                self.persist(|node| async move { held(&node, self.page_from(&node, next, Level::Final).await?) });
            let page = page.await?;
            for entry in page.entries(next) {
                if let Some(index @ None) = indexes.get_mut(&entry.transaction.id()) {
                    (*index, missing) = (Some(entry.index), missing - 1);
                }
                if missing == 0 || entry.slot > expiry {
                    return Ok(());
                }
            }
            next = page.end_index();
        }
        Ok(())
    }

    /// The first of these final entries that lies in `slot` or later, or else their end. Slots never fall along the log.
    /// It works back in steps that double, since only the ledger may have the middle of the log.
    async fn first_entry_from(&self, slot: Slot, mut indexes: Range<u64>) -> Result<u64, Error> {
        let length = indexes.end;
        while !indexes.is_empty() {
            let back = (indexes.end - 1).saturating_sub(length - indexes.end);
            let fragment = self.final_promise(indexes.start.midpoint(indexes.end).max(back)).await?.fragment;
            if fragment.slot < slot {
                indexes.start = fragment.end_index();
            } else {
                indexes.end = fragment.first_index;
            }
        }
        Ok(indexes.end)
    }

    pub(crate) async fn final_promise(&self, index: u64) -> Result<Promise, Error> {
        self.persist(
            |node| async move { held(&node, self.promise_from(&node, index, Level::Final, Duration::ZERO).await?) },
        )
        .await
    }
}
