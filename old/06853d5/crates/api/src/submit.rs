//! `tw_submit`, and the steps that it shares with the binary stream.

use std::time::Duration;

use tidewater_client::wire::{At, Cause, RpcError};
use tidewater_protocol::Ticket;
use tidewater_rules::{Hash, Level, Promise, Refusal, Transaction};
use tokio::time::{Instant, timeout_at};

use crate::{
    answers::{Reply, Session},
    jsonrpc::{Message, Work, to_json},
    listener::Peer,
    methods::Call,
    quota::{HEAVY_CALL_BYTES, Leased, Quota},
    reads::{MAX_WAIT_MS, wait_time},
    server::Server,
};

/// An arrival up to this size is checked where it was read, which holds that thread for under a millisecond.
const INLINE_COUNT: usize = 128;
const INLINE_BYTES: usize = 256 * 1024;
/// A bad signature costs as much to find as this many good ones do to check.
const BAD_SIGNATURE_COST: u64 = 16;

pub(crate) fn is_small(transactions: &[Transaction]) -> bool {
    transactions.len() <= INLINE_COUNT && transactions.iter().map(|t| t.bytes().len()).sum::<usize>() <= INLINE_BYTES
}

impl Server {
    /// Hands the transactions that passed their check to the node, and gives the place and cause of each refusal.
    pub fn hand_over(
        &self,
        quota: &Quota,
        checked: impl ExactSizeIterator<Item = (Ticket, (Transaction, Result<(), Refusal>))>,
    ) -> Vec<(usize, Refusal)> {
        let (count, mut refused) = (checked.len(), Vec::new());
        let mut passed = Vec::with_capacity(count);
        for (place, (ticket, (transaction, verdict))) in checked.enumerate() {
            match verdict {
                Ok(()) => passed.push((ticket, transaction)),
                Err(refusal) => refused.push((place, refusal)),
            }
        }
        let forged = refused.iter().filter(|(_, refusal)| *refusal == Refusal::BadSignature).count();
        quota.requests.spend(forged as u64 * BAD_SIGNATURE_COST);
        self.metrics.submitted(passed.len());
        if !passed.is_empty()
            && let Err(refusal) = self.backend.submit(passed)
        {
            let own =
                |place| refused.binary_search_by_key(&place, |(place, _)| *place).map_or(refusal, |at| refused[at].1);
            return (0..count).map(|place| (place, own(place))).collect();
        }
        refused
    }

    /// Reads a submission.
    pub fn parse(&self, bytes: bytes::Bytes) -> Result<Transaction, Refusal> {
        if self.identity.gateway { Transaction::parse(bytes) } else { Err(Refusal::NotAGateway) }
    }

    /// The evidence for a repeated submission. The protocol knows its `index` unless it has expired since.
    pub async fn find_repeat(&self, quota: &Quota, id: Hash, index: Option<u64>) -> Result<Promise, RpcError> {
        let found = match index {
            Some(index) => self.await_promise(At { index, level: Level::Saved, timeout_ms: 10_000 }).await,
            None if quota.admit_read(HEAVY_CALL_BYTES).is_err() => return Err(Refusal::Overloaded.into()),
            None => match self.lookup(id).await {
                Ok(None) => return Err(Refusal::Expired.into()),
                found => found,
            },
        };
        found.ok().flatten().filter(|promise| promise.id == id).ok_or_else(|| unknown("the evidence is not at hand"))
    }
}

/// Checks the submissions among `messages` together, and hands them to the node in order.
pub(crate) async fn start(peer: &Peer, messages: &mut [Message]) {
    let (server, mut started, mut tickets, mut transactions) = (&peer.server, Vec::new(), Vec::new(), Vec::new());
    for request in messages.iter_mut().flat_map(|message| &mut message.requests) {
        let Work::Call(Call::Submit(submit)) = &request.work else { continue };
        let default_ms = if submit.wait == Level::Settled { 60_000 } else { 10_000 };
        let wait = wait_time(submit.timeout_ms.unwrap_or(default_ms));
        match wait.and_then(|wait| Ok((wait, server.parse(submit.transaction.0.clone())?))) {
            Ok((wait, transaction)) => {
                let (level, session) = (submit.wait, server.answers.open(submit.wait == Level::Signed));
                tickets.push(session.ticket(0));
                transactions.push(transaction.clone());
                request.work = Work::Waiting(Waiting { session, transaction, level, wait });
                started.push(request);
            }
            Err(error) => request.work = Work::Failed(error),
        }
    }
    let verdicts;
    if is_small(&transactions) {
        verdicts = Transaction::check_each(&server.chain, &transactions);
    } else {
        (transactions, verdicts) = server.check_aside(transactions).await;
    }
    let checked = tickets.into_iter().zip(transactions.into_iter().zip(verdicts));
    for (place, refusal) in server.hand_over(&peer.quota, checked) {
        started[place].work = Work::Failed(refusal.into());
    }
}

pub(crate) struct Waiting {
    session: Session,
    transaction: Transaction,
    level: Level,
    wait: Duration,
}

fn unknown(why: &str) -> RpcError {
    RpcError::new(Cause::Unknown, format!("outcome unknown: {why}; look the transaction up or send it again"))
}

impl Waiting {
    pub async fn finish(mut self, peer: &Peer) -> Result<Leased, RpcError> {
        let promise = timeout_at(Instant::now() + self.wait, self.promise(peer)).await;
        let promise = promise.map_err(|_| unknown("the wait has timed out"))??;
        Leased::new(&peer.quota, to_json(&promise)).map_err(|_| unknown("too many answers are unread"))
    }

    async fn promise(&mut self, Peer { server, quota, .. }: &Peer) -> Result<Promise, RpcError> {
        let id = self.transaction.id();
        let promise = match self.session.replies.recv().await {
            Some(Reply::Placed(placement, offsets)) => placement.promise(id, offsets[0].1),
            Some(Reply::Found(_, index)) => Box::pin(server.find_repeat(quota, id, Some(index))).await?,
            Some(Reply::Refused(_, Refusal::Expired)) => Box::pin(server.find_repeat(quota, id, None)).await?,
            Some(Reply::Refused(_, refusal)) => return Err(refusal.into()),
            None => return Err(unknown("the node is stopping")),
        };
        if promise.level() >= self.level {
            return Ok(promise);
        }
        let at = At { index: promise.index, level: self.level, timeout_ms: MAX_WAIT_MS };
        match Box::pin(server.await_promise(at)).await {
            Ok(Some(winner)) if winner.id == id => Ok(winner),
            Ok(Some(_)) => Err(unknown("its leader signed a conflicting fragment, which has won")),
            _ => Err(unknown("it was saved, but the evidence for more is not at hand")),
        }
    }
}
