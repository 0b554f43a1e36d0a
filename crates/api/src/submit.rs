//! `tw_submit`, and the steps that it shares with the binary stream.

use std::{sync::Arc, time::Duration};

use tidewater_client::wire::{At, Cause, RpcError, fits_a_claim};
use tidewater_protocol::{Submission, Ticket, URGENT_BYTES_PER_S, Vouch};
use tidewater_rules::{Level, Promise, Refusal, Transaction};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};

use crate::{
    admission::{Verdict, act_on},
    answers::{Reply, Session, Sink},
    jsonrpc::{Message, Work, to_json},
    listener::Peer,
    methods::Call,
    novelty::turn_away,
    reads::{MAX_WAIT_MS, wait_time},
    server::Server,
};

/// An arrival up to this size is checked where it was read, which holds that thread for under a millisecond.
const INLINE_COUNT: usize = 32;
const INLINE_BYTES: usize = 256 * 1024;
/// An arrival of a few cancels may be urgent, whatever else its connection brings. A proxy's brings many users'.
const BRIEF_BYTES: usize = 2_048;
/// A bad signature costs as much to find as this many good ones do to check.
const BAD_SIGNATURE_COST: u64 = 16;

fn is_small(transactions: &[Transaction]) -> bool {
    transactions.len() <= INLINE_COUNT && size(transactions) <= INLINE_BYTES
}

fn size(transactions: &[Transaction]) -> usize {
    transactions.iter().map(|transaction| transaction.bytes().len()).sum()
}

fn take_out<T>(items: &mut Vec<T>, refused: &[(usize, Refusal)]) -> impl Iterator<Item = T> {
    let (mut refused, mut places) = (refused.iter().peekable(), 0..);
    items.extract_if(.., move |_| {
        let place = places.next();
        refused.next_if(|(refused, _)| Some(*refused) == place).is_some()
    })
}

impl Server {
    /// Hands the transactions that passed their check to the node, and gives the place and fault of each other one.
    pub fn hand_over<'a>(
        &self,
        peer_at: impl Fn(usize) -> &'a Peer,
        checked: impl ExactSizeIterator<Item = (Ticket, (Transaction, Result<(), Refusal>))>,
    ) -> Vec<(usize, Refusal)> {
        let (count, mut refused) = (checked.len(), Vec::new());
        let mut passed = Vec::with_capacity(count);
        for (place, (ticket, (transaction, verdict))) in checked.enumerate() {
            match verdict {
                Ok(()) => {
                    let peer = peer_at(place);
                    passed.push(Submission {
                        ticket,
                        client: peer.client(),
                        connection: peer.number,
                        vouch: Vouch::None,
                        transaction,
                    });
                }
                Err(refusal) => refused.push((place, refusal)),
            }
        }
        for (place, _) in refused.iter().filter(|(_, refusal)| *refusal == Refusal::BadSignature) {
            peer_at(*place).quota.requests.spend(BAD_SIGNATURE_COST);
        }
        self.metrics.submitted(passed.len());
        self.answers.recent.received(&passed);
        if !passed.is_empty() {
            self.submit(passed);
        }
        refused
    }

    fn submit(&self, submissions: Vec<Submission>) {
        let (backend, answers) = (&*self.backend, &self.answers);
        if let Some(admission) = &self.admission {
            if let Err(refusal) = admission.offer(submissions.clone()) {
                let unjudged = submissions.into_iter().map(|submission| (submission, Verdict::Refused(refusal)));
                act_on(unjudged.collect(), backend, answers);
            }
        } else if let Err(refusal) = backend.submit(submissions.clone()) {
            turn_away(&submissions, refusal, backend, answers);
        }
    }

    /// Takes out those of one client's submissions that the node has no room for, before anything is spent on them.
    pub fn screen<T>(
        &self,
        peer: &Peer,
        has_waiting: impl FnOnce() -> bool,
        owners: &mut Vec<T>,
        transactions: &mut Vec<Transaction>,
    ) -> Vec<(T, Refusal)> {
        if transactions.is_empty() || !self.answers.is_pressed() || self.answers.recent.gap.is_open() {
            return Vec::new();
        }
        // Only the admission service can tell whether one is urgent, and so has room where others have none.
        let may_be_urgent = |bytes| bytes <= BRIEF_BYTES || (bytes as u64 <= URGENT_BYTES_PER_S && !has_waiting());
        if self.admission.is_some() && may_be_urgent(size(transactions)) {
            return Vec::new();
        }
        let refused = self.backend.screen(peer.client(), transactions);
        if !refused.is_empty() {
            self.answers.note_pressure();
        }
        take_out(transactions, &refused).for_each(drop);
        take_out(owners, &refused).zip(refused.iter().map(|(_, refusal)| *refusal)).collect()
    }

    /// Reads a submission.
    pub fn parse(&self, bytes: bytes::Bytes) -> Result<Transaction, Refusal> {
        if self.identity.gateway { Transaction::parse(bytes) } else { Err(Refusal::NotAGateway) }
    }
}

/// Checks the submissions among `messages` together, and hands them to the node in order.
pub(crate) async fn start(peer: &Peer, messages: &mut [Message]) {
    let (server, mut started, mut transactions) = (&peer.server, Vec::new(), Vec::new());
    let has_waiting = Arc::strong_count(&peer.connection.submitting) > 1;
    for request in messages.iter_mut().flat_map(|message| &mut message.requests) {
        let Work::Call(Call::Submit(submit)) = &request.work else { continue };
        let default_ms = if submit.wait == Level::Settled { 60_000 } else { 10_000 };
        let wait = wait_time(submit.timeout_ms.unwrap_or(default_ms));
        let wait = wait.and_then(|wait| peer.quota.admit_submission(submit.transaction.0.len()).and(Ok(wait)));
        match wait.and_then(|wait| Ok((wait, server.parse(submit.transaction.0.clone())?))) {
            Ok((wait, transaction)) => {
                let (level, (sender, replies)) = (submit.wait, mpsc::unbounded_channel());
                let session = server.answers.open(Sink::Call(sender), level == Level::Signed);
                let ticket = session.ticket(0);
                transactions.push(transaction.clone());
                request.work = Work::Waiting(Waiting {
                    _held: (session, peer.connection.submitting.clone()),
                    replies,
                    transaction,
                    level,
                    wait,
                });
                started.push((ticket, request));
            }
            Err(error) => request.work = Work::Failed(error),
        }
    }
    for ((_, request), refusal) in server.screen(peer, || has_waiting, &mut started, &mut transactions) {
        request.work = Work::Failed(refusal.into());
    }
    let verdicts;
    if is_small(&transactions) {
        verdicts = Transaction::check_each(&server.chain, &transactions);
    } else {
        (transactions, verdicts) = server.check_aside(transactions).await;
    }
    let checked = started.iter().map(|(ticket, _)| *ticket).zip(transactions.into_iter().zip(verdicts));
    for (place, refusal) in server.hand_over(|_| peer, checked) {
        started[place].1.work = Work::Failed(refusal.into());
    }
}

pub(crate) struct Waiting {
    _held: (Session, Arc<()>),
    replies: mpsc::UnboundedReceiver<Reply>,
    transaction: Transaction,
    level: Level,
    wait: Duration,
}

pub(crate) fn unknown(why: impl std::fmt::Display) -> RpcError {
    RpcError::new(Cause::Unknown, format!("outcome unknown: {why}; ask for its outcome, or send the same bytes again"))
}

pub(crate) fn not_caught_up() -> RpcError {
    try_another("has not caught up since its start")
}

fn try_another(why: &str) -> RpcError {
    let mut error = RpcError::new(Cause::Unknown, format!("outcome unknown: the gateway {why}; try another"));
    error.data.retry_after_ms = Refusal::Unavailable.retry_after_ms();
    error
}

impl Waiting {
    /// The promise as JSON.
    pub async fn finish(mut self, peer: &Peer) -> Result<Vec<u8>, RpcError> {
        let Waiting { replies, transaction, level, wait, .. } = &mut self;
        let promise = timeout_at(Instant::now() + *wait, async {
            let reply = replies.recv().await;
            tokio::select! {
                biased;
                promise = peer.promise_from(reply, transaction, *level) => promise,
                () = await_cut(replies) => Err(cut_off()),
            }
        });
        let promise = promise.await.map_err(|_| unknown("the wait has timed out"))??;
        Ok(to_json(&promise))
    }
}

async fn await_cut(replies: &mut mpsc::UnboundedReceiver<Reply>) {
    while !matches!(replies.recv().await, Some(Reply::CutOff) | None) {}
}

fn cut_off() -> RpcError {
    try_another("is cut off from the chain")
}

impl Peer {
    /// A repeat can come after the gateway has told those who waited of a cut.
    fn expect_to_reach(&self, index: u64, level: Level) -> Result<(), RpcError> {
        if self.lengths().at(level) <= index && self.backend.status().is_cut_off { Err(cut_off()) } else { Ok(()) }
    }

    /// Goes from the protocol's reply to a promise of `level`.
    async fn promise_from(
        &self,
        reply: Option<Reply>,
        transaction: &Transaction,
        level: Level,
    ) -> Result<Promise, RpcError> {
        let id = transaction.id();
        let promise = match reply {
            Some(Reply::Placed(placement, offsets)) => placement.promise(id, offsets[0].1),
            Some(Reply::Found(_, index)) => {
                self.expect_to_reach(index, level)?;
                Box::pin(self.find_repeat(id, index)).await?
            }
            Some(Reply::Refused(_, Refusal::Expired)) => {
                let found = Box::pin(self.find_expired(id, transaction.fields().last_slot())).await?;
                self.expect_to_reach(found.index, level).map(|()| found)?
            }
            Some(Reply::Refused(_, refusal)) => return Err(refusal.into()),
            Some(Reply::NotAdmitted(_, reason)) => return Err(RpcError::not_admitted(&reason)),
            Some(Reply::NoRoom(..)) => return Err(unknown("the gateway has no room for this repeat")),
            Some(Reply::NotCaughtUp) => return Err(not_caught_up()),
            Some(Reply::CutOff) => return Err(cut_off()),
            None => return Err(unknown("the node is stopping")),
        };
        if promise.level() >= level {
            return Ok(promise);
        }
        let at = At { index: promise.index, level, timeout_ms: MAX_WAIT_MS };
        let mut winner = Box::pin(self.await_promise(at)).await;
        if matches!(&winner, Ok(Some(winner)) if !fits_a_claim(winner)) {
            winner = Box::pin(self.await_promise(At { level: Level::Settled, ..at })).await;
        }
        match winner {
            Ok(Some(winner)) if winner.id == id => Ok(winner),
            Ok(Some(_)) => Err(unknown("another entry has taken its position, and it may be ordered again")),
            _ => Err(unknown("it was saved, but the evidence for more is not at hand")),
        }
    }
}
