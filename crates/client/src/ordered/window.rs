//! An ordered sender's transactions on their way, by go-back-N.
//!
//! All go to one gateway, since a successor elsewhere would wait until its predecessor is saved. If the oldest gets no
//! promise there, it goes round the gateways alone, and the others follow it to the one that took it.

use std::{
    collections::VecDeque,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use tidewater_rules::{Level, Promise, Refusal, Transaction};
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc, oneshot},
    time::{Instant, timeout_at},
};

use crate::{Client, Error, pipeline::Offered, retry::Setback, rpc::upload_time};

/// How many may be offered at first, and after a failure. Each promise adds one, so a gateway that refuses is not flooded with repeats.
const FIRST_SIZE: usize = 32;

pub(super) struct Unsaved {
    pub transaction: Transaction,
    pub caller: oneshot::Sender<Result<Promise, Error>>,
    pub has_left: bool,
    pub _room: OwnedSemaphorePermit,
}

pub(super) struct Window {
    client: Client,
    fresh: mpsc::UnboundedReceiver<Unsaved>,
    unsaved: VecDeque<Unsaved>,
    /// The offers of the first of those, each with the time by which even a slow line brings its answer.
    offers: VecDeque<(Offered, Instant)>,
    offered_bytes: usize,
    size: usize,
    /// The gateway's, among the client's nodes.
    place: usize,
}

impl Window {
    /// The permits bound the channel. `has_failed` is set before any caller hears of a failure.
    pub fn start(client: Client, has_failed: Arc<AtomicBool>) -> mpsc::UnboundedSender<Unsaved> {
        let ((sender, fresh), (unsaved, offers)) = (mpsc::unbounded_channel(), Default::default());
        let window = Window { client, fresh, unsaved, offers, offered_bytes: 0, size: FIRST_SIZE, place: 0 };
        tokio::spawn(window.run(has_failed));
        sender
    }

    async fn run(mut self, has_failed: Arc<AtomicBool>) {
        while let Some(first) = self.fresh.recv().await {
            self.unsaved.push_back(first);
            while !has_failed.load(Relaxed)
                && let Some((oldest, verdict)) = self.deliver_oldest().await
            {
                has_failed.store(verdict.is_err(), Relaxed);
                _ = oldest.caller.send(verdict);
            }
            for Unsaved { transaction, caller, .. } in self.unsaved.drain(..) {
                let (id, expiry) = (transaction.id(), transaction.fields().expiry());
                let last = Error::Refused(Refusal::PredecessorMissing).into();
                _ = caller.send(Err(Error::Unknown { id, expiry, broken: None, held: None, last }));
            }
        }
    }

    fn offer_more(&mut self) {
        if self.offered_bytes == 0 {
            self.place = self.client.best_gateway();
        }
        let (pipeline, patience) = (self.client.pipeline(self.place, Level::Saved), self.client.patience);
        while self.offers.len() < self.size
            && let Some(Unsaved { transaction, .. }) = self.unsaved.get(self.offers.len())
        {
            self.offered_bytes += transaction.bytes().len();
            let due = Instant::now() + patience + upload_time(self.offered_bytes);
            self.offers.push_back((pipeline.offer(transaction, patience), due));
        }
    }

    async fn deliver_oldest(&mut self) -> Option<(Unsaved, Result<Promise, Error>)> {
        self.offer_more();
        let (oldest, (offered, due)) = self.unsaved.pop_front().zip(self.offers.pop_front())?;
        let verdict = match self.await_promise(&oldest.transaction, offered, due).await {
            Ok(promise) => {
                self.size = self.size.saturating_add(1);
                Ok(promise)
            }
            Err(error) => {
                let has_left = oldest.has_left || !matches!(error, Error::Unreachable { .. });
                if Setback::of(&error) != Setback::Verdict {
                    self.client.leave_gateway(self.place);
                }
                self.go_back();
                self.client.deliver(&oldest.transaction, Level::Saved, has_left).await
            }
        };
        Some((oldest, verdict))
    }

    /// Goes on offering meanwhile.
    async fn await_promise(&mut self, oldest: &Transaction, offered: Offered, due: Instant) -> Result<Promise, Error> {
        let turn = self.client.patience + upload_time(oldest.bytes().len());
        let mut answer = pin!(timeout_at(due.min(Instant::now() + turn), offered.answer()));
        let answer = loop {
            tokio::select! {
                biased;
                Some(next) = self.fresh.recv() => self.unsaved.push_back(next),
                answer = &mut answer => break answer,
            }
            self.offer_more();
        };
        self.offered_bytes -= oldest.bytes().len();
        let node = self.client.node(self.place);
        self.client.check_offered(node, answer.map_err(|_| node.silent(turn))??, oldest, Level::Saved).await
    }

    fn go_back(&mut self) {
        self.unsaved.iter_mut().zip(self.offers.drain(..)).for_each(|(unsaved, _)| unsaved.has_left = true);
        (self.offered_bytes, self.size) = (0, FIRST_SIZE);
    }
}
