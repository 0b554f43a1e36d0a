//! A binary stream that routes each answer to its caller.

use std::{collections::VecDeque, io, time::Duration};

use tidewater_rules::{Hash, Level};
use tokio::{
    sync::oneshot,
    time::{Instant, Interval, MissedTickBehavior, interval},
};

use super::{Offer, Verdict};
use crate::{
    Error, Rpc,
    connections::DOUBT,
    files::invalid,
    rpc::{IDLE_TIME, upload_time},
    stream::{Answer, Receiver, Sender},
    wire::{Cause, RpcError},
};

const MAX_UNWRITTEN_BYTES: usize = 256 << 10;
/// A gateway answers within 90 s. Ending the stream after that bounds what it remembers.
const MAX_AGE: Duration = Duration::from_secs(100);
/// A stream outlasts a stall of the chain, or all its transactions would be sent again. A new connection shows sooner if it is dead.
const SILENCE: Duration = Duration::from_secs(20);
const REVIEW: Duration = Duration::from_millis(500);

/// It stays when its caller has gone, since its id is needed to check the answers of its neighbours.
struct Pending {
    id: Hash,
    sent_at: Instant,
    /// How long the stream may be silent while this is the oldest.
    silence: Duration,
    caller: Option<oneshot::Sender<Verdict>>,
}

pub(super) struct SharedStream {
    node: Rpc,
    sender: Sender,
    receiver: Receiver,
    /// By tag, from `first_tag` on. The first is never `None`.
    pending: VecDeque<Option<Pending>>,
    first_tag: u64,
    quiet_since: Instant,
    doubted_at: Option<Instant>,
    review: Interval,
}

impl SharedStream {
    pub fn new((sender, receiver): (Sender, Receiver), node: Rpc) -> SharedStream {
        let (mut review, pending) = (interval(REVIEW), VecDeque::new());
        review.set_missed_tick_behavior(MissedTickBehavior::Delay);
        SharedStream {
            node,
            sender,
            receiver,
            pending,
            first_tag: 0,
            quiet_since: Instant::now(),
            doubted_at: None,
            review,
        }
    }

    pub fn doubt(&mut self) {
        self.doubted_at.take_if(|at| *at < self.quiet_since);
        self.doubted_at.get_or_insert_with(Instant::now);
    }

    pub fn has_room(&self) -> bool {
        self.sender.unwritten_bytes() < MAX_UNWRITTEN_BYTES
    }

    pub fn push(&mut self, Offer { transaction, wait, caller }: Offer) {
        let (sent_at, silence) = (Instant::now(), wait.max(SILENCE) + upload_time(transaction.bytes().len()));
        if self.pending.is_empty() {
            self.quiet_since = sent_at;
        }
        self.sender.push(self.first_tag + self.pending.len() as u64, transaction.bytes());
        self.pending.push_back(Some(Pending { id: transaction.id(), sent_at, silence, caller: Some(caller) }));
    }

    /// Writes, reads or checks the time, whichever is due first. An error ends the stream. Safe to cancel.
    pub async fn advance(&mut self) -> io::Result<()> {
        tokio::select! {
            biased;
            written = self.sender.flush(), if self.sender.needs_flush() => written,
            answer = self.receiver.next() => self.route(answer?.ok_or_else(|| invalid("it has closed the stream"))?),
            _ = self.review.tick() => self.check_time(),
        }
    }

    pub fn fail(&mut self, why: &io::Error) {
        for caller in self.pending.drain(..).filter_map(|pending| pending?.caller) {
            _ = caller.send(Err(self.node.no_answer(why)));
        }
    }

    fn check_time(&self) -> io::Result<()> {
        let is_over = match self.pending.front() {
            Some(Some(oldest)) => self.quiet_since.elapsed() > oldest.silence || oldest.sent_at.elapsed() > MAX_AGE,
            _ => self.quiet_since.elapsed() > IDLE_TIME,
        };
        let is_outrun = self.doubted_at.is_some_and(|at| at > self.quiet_since && at.elapsed() > DOUBT);
        if is_over || is_outrun { Err(invalid("its stream gives no answer")) } else { Ok(()) }
    }

    fn place(&self, tag: u64) -> Option<usize> {
        tag.checked_sub(self.first_tag)?.try_into().ok()
    }

    fn route(&mut self, answer: Answer) -> io::Result<()> {
        let (tag, error) = match answer {
            Answer::Placed(placed) => {
                let id_of = |tag| Some(self.pending.get(self.place(tag)?)?.as_ref()?.id);
                for (tag, promise) in placed.promises(id_of).map_err(io::Error::other)? {
                    self.conclude(tag, Ok(promise), placed.level() > Level::Signed);
                }
                return Ok(());
            }
            Answer::Refused { tag, refusal } => (tag, Error::Refused(refusal)),
            Answer::NotAdmitted { tag, reason } => (tag, RpcError::not_admitted(&reason).into()),
            Answer::Unknown { tag } => {
                let mut error = RpcError::new(Cause::Unknown, "it has expired, and may have been ordered before");
                error.data.retry_after_ms = None;
                (tag, error.into())
            }
        };
        self.conclude(tag, Err(error), true).ok_or_else(|| invalid("an answer names a tag that was not sent"))
    }

    fn conclude(&mut self, tag: u64, verdict: Verdict, is_last: bool) -> Option<()> {
        let pending = self.pending.get_mut(self.place(tag)?)?;
        if let Some(caller) = pending.as_mut()?.caller.take() {
            self.quiet_since = Instant::now();
            _ = caller.send(verdict);
        }
        pending.take_if(|_| is_last);
        while self.pending.pop_front_if(|first| first.is_none()).is_some() {
            self.first_tag += 1;
        }
        Some(())
    }
}
