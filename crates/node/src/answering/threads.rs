//! The threads behind the answers: one writes, one syncs, and one keeps the book while the disk hangs.

use std::{io, sync::Arc};

use tidewater_protocol::{Input, Message, Placed};
use tidewater_runtime::{Micros, Next, Priority};

use super::AnswerQueue;
use crate::{Core, promises::Promises};

/// The pause between two syncs of saved promises.
const BATCH_PAUSE: Micros = 100_000;
const REVIEW_EVERY: Micros = 500_000;

impl AnswerQueue {
    /// Gives a gateway's protocol what an earlier process has left, and keeps its promises from now on.
    pub fn start(self: &Arc<Self>, core: &Core, mut promises: Promises) -> io::Result<()> {
        let (shared, runtime, files) = (core.shared.clone(), self.runtime, promises.files.clone());
        // A promise's record outlives a crash that the journal's copy of its certificate may not.
        let certificates = files.book.lock().certificates_above(self.log.final_end());
        let message = |certificate| (shared.me, Message::Certified { certificate, vote: false });
        shared.check(certificates.into_iter().map(message).collect()).into_iter().for_each(|input| shared.give(input));
        let promised = files.book.lock().transactions().into_iter();
        let promised = promised.map(|(fragment, index, transaction)| Placed { transaction, fragment, index });
        shared.give(Input::Resume(promised.collect()));
        shared.give(Input::Resend(files.forwarded()));

        let (queue, book) = (self.clone(), files.book.clone());
        runtime.spawn("promise-watch", Priority::Inherited, move || {
            queue.hold_in_memory(&book, runtime.micros());
            Next::At(runtime.micros() + REVIEW_EVERY)
        })?;

        let queue = self.clone();
        let writer = runtime.spawn("promise-write", Priority::Inherited, move || {
            queue.write(&files);
            Next::WhenWoken
        })?;
        self.writer.get_or_init(|| writer).wake();

        let (queue, mut review_at, mut warned) = (self.clone(), 0, false);
        let syncer = runtime.spawn("promise-sync", Priority::Inherited, move || {
            let (mut stored, dropped) = queue.store(&mut promises);
            (0..dropped).for_each(|_| shared.metrics.overflowed("promises"));
            if runtime.micros() >= review_at {
                review_at = runtime.micros() + REVIEW_EVERY;
                promises.book.lock().review(queue.log.final_end(), |header| queue.log.keeps(header, true));
                stored = stored.and(promises.tidy());
                warned &= stored.is_err();
            }
            if let Err(error) = stored
                && !std::mem::replace(&mut warned, true)
            {
                tracing::warn!(%error, "cannot store the promises given out, so a restart would leave their claims to users");
            }
            queue.state.lock().storing_since = None;
            Next::At(runtime.micros() + BATCH_PAUSE)
        })?;
        self.syncer.get_or_init(|| syncer).wake();
        Ok(())
    }
}
