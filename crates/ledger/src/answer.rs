//! What a replica answers to a client's request, apart from pieces.

use std::{io, time::Duration};

use bytes::Bytes;
use openraft::{LinearizerOption, ReadPolicy};
use tidewater_inbox::{Outcome, Query, Rejection};
use tidewater_ledger_client::{
    SignedBoard,
    wire::{LONG_POLL, Request, Response},
};
use tidewater_rules::encode;
use tokio::time::timeout;

use crate::{history::is_lost, replica::Shared, state::Command};

/// How long a request waits for its turn, or for the leader to confirm its majority.
pub const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub enum Failure {
    Rejected(Rejection),
    /// This replica cannot answer, and another may.
    Unavailable(String),
    /// The answer lies in history that each of its archives has said that it lacks.
    Lost(String),
}

impl From<Rejection> for Failure {
    fn from(rejection: Rejection) -> Failure {
        Failure::Rejected(rejection)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        if is_lost(&error) { Failure::Lost(error.to_string()) } else { Failure::Unavailable(error.to_string()) }
    }
}

pub fn unavailable(why: &str) -> Failure {
    Failure::Unavailable(why.into())
}

type Reply = (Response, Bytes);

impl Shared {
    /// Ledger time, if this replica leads.
    pub fn leading(&self) -> Result<u64, Failure> {
        let status = self.status();
        match status.waiting_for {
            Some(why) => Err(Failure::Unavailable(why)),
            None if status.is_leader => self.now().ok_or_else(|| unavailable("it does not know the time yet")),
            None => Err(unavailable("it does not lead")),
        }
    }

    /// Makes sure that this replica leads and has applied everything committed so far. Every read that safety relies on
    /// calls it last, since [`Shared::leading`] stays true for a while after another leader has been elected.
    pub async fn confirm(&self) -> Result<(), Failure> {
        self.leading()?;
        let raft = self.raft().ok_or_else(|| unavailable("it does not lead"))?;
        let limit = QUEUE_TIMEOUT + self.peers.longest_repair_time();
        let policy = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(limit);
        let confirmed = timeout(limit, raft.ensure_linearizable(policy)).await;
        confirmed.ok().and_then(Result::ok).map(drop).ok_or_else(|| unavailable("it has lost its majority"))
    }

    pub async fn answer(&self, request: &Request) -> Result<Reply, Failure> {
        let response = match *request {
            Request::Status => Some(Response::Status(self.report())),
            Request::Time(None) => Some(Response::Time(self.times())),
            Request::Time(Some(report)) => {
                self.hear_clock(&report);
                let question = self.seen.question().map(|question| encode(&question));
                return Ok((Response::Time(self.times()), question.unwrap_or_default().into()));
            }
            Request::LastBlock(ref answer) => self.note_last_block(answer).map(|()| Some(Response::Ready))?,
            Request::Seen(ref block) => self.note_seen(block).map(|()| Some(Response::Ready))?,
            Request::BlockAbove(height) => self.block_above(height).await?,
            Request::Proof(gateway) => {
                self.why_stale().map_or(Ok(()), |why| Err(Failure::Unavailable(why)))?;
                self.views.state.borrow().inbox.proof(gateway).cloned().map(Response::Proof)
            }
            Request::Adoption => {
                self.why_stale().map_or(Ok(()), |why| Err(Failure::Unavailable(why)))?;
                Some(Response::Adoption(self.views.state.borrow().inbox.adoption().into()))
            }
            Request::HiddenSlot(slot) => {
                self.views.state.borrow().inbox.hidden_slot(slot).cloned().map(Response::Proof)
            }
            Request::Latest => {
                self.confirm().await?;
                self.head().map(|record| Response::Block(record.head.clone()))
            }
            Request::Nonce(key) => {
                self.confirm().await?;
                Some(Response::Nonce(self.views.state.borrow().inbox.account(&key).ok_or(Rejection::NoAccount)?.nonce))
            }
            Request::Ownership(gateway) => {
                self.confirm().await?;
                let inbox = &self.views.state.borrow().inbox;
                if !inbox.knows_gateway(gateway) {
                    return Err(Rejection::NotRegistered.into());
                }
                let (staker, ownership) = inbox.ownership(gateway);
                Some(Response::Ownership(staker, ownership))
            }
            Request::Tip => {
                self.leading()?;
                self.await_posted().await;
                self.confirm().await?;
                Some(Response::Tip(*self.views.state.borrow().inbox.tip()))
            }
            Request::Staged => {
                self.leading()?;
                Some(Response::Staged(self.staged().await))
            }
            Request::Post(ref posting) => self.admit_posting(posting).await.map(|()| Some(Response::Ready))?,
            Request::Board { after, with_seals } => self.board(after, with_seals).await?,
            Request::Posted(ref wanted) => Some(Response::Posted(self.views.state.borrow().inbox.posted(wanted))),
            Request::Query(query) => self.query(&query).await?,
            _ => {
                if let Some(reply) = self.filed(request).await? {
                    return Ok(reply);
                }
                self.confirm().await?;
                return Ok(self.filed(request).await?.unwrap_or((Response::Missing, Bytes::new())));
            }
        };
        Ok((response.unwrap_or(Response::Missing), Bytes::new()))
    }

    async fn filed(&self, request: &Request) -> io::Result<Option<Reply>> {
        let response = match *request {
            Request::Block(height) => self.block(height).await?.map(|record| Response::Block(record.head.clone())),
            Request::Messages(height) => {
                self.block(height).await?.map(|record| Response::Messages(record.messages.clone()))
            }
            Request::BlockFor(cursor) => {
                self.block_for(cursor).await?.map(|record| Response::Block(record.head.clone()))
            }
            Request::Epoch(number) => self.epoch(number).await?.map(Response::Epoch),
            Request::EpochAt(slot) => self.epoch_at(slot).await?.map(Response::Epoch),
            Request::Read(cursor) => {
                return Ok(self.page(cursor).await?.map(|(head, body)| (Response::Page(head), body)));
            }
            _ => None,
        };
        Ok(response.map(|response| (response, Bytes::new())))
    }

    /// A replica that falls out of touch or behind sends its waiting clients elsewhere.
    async fn block_above(&self, height: u64) -> Result<Option<Response>, Failure> {
        let mut heads = self.views.head.subscribe();
        for _ in 0..LONG_POLL.as_secs() {
            if let Some(head) = heads.borrow_and_update().as_ref().filter(|head| head.block().height > height) {
                return Ok(Some(Response::Block(head.head.clone())));
            }
            if let Some(why) = self.why_stale() {
                return Err(Failure::Unavailable(why));
            }
            timeout(Duration::from_secs(1), heads.changed()).await.ok();
        }
        Ok(None)
    }

    async fn board(&self, after: Option<u64>, with_seals: bool) -> Result<Option<Response>, Failure> {
        match after {
            Some(_) => self.why_stale().map_or(Ok(()), |why| Err(Failure::Unavailable(why)))?,
            None => self.confirm().await?,
        }
        let Some(mut board) = self.views.state.borrow().inbox.board(after) else { return Ok(None) };
        board.seals.retain(|_| with_seals);
        Ok(Some(Response::Board(SignedBoard::sign(self.base.chain(), &self.key, self.me as u32, board).into())))
    }

    async fn query(&self, query: &Query) -> Result<Option<Response>, Failure> {
        self.confirm().await?;
        let mut state = self.views.state.subscribe();
        let limit = QUEUE_TIMEOUT + self.peers.longest_repair_time();
        let signed = timeout(limit, state.wait_for(|state| state.unsigned.is_empty())).await;
        let state =
            signed.ok().and_then(Result::ok).ok_or_else(|| unavailable("the latest block is not signed yet"))?;
        let block = state.latest.as_ref().map(|record| record.head.block.clone());
        Ok(block.zip(state.inbox.answer(query)).map(|(block, answer)| Response::Answer(block, answer)))
    }

    pub async fn submit(&self, body: Bytes) -> Result<Response, Failure> {
        use tidewater_inbox::Command::{
            Attest, Charge, Claims, Consent, GatewayClaims, NamedOrder, Order, Readiness, Slash, Stall, Totals,
            Withdraw,
        };
        self.leading()?;
        let command = self.check_request(body).await?;
        if let NamedOrder(named) = &command {
            // Its sender takes the answer as final, so the state must not be a deposed leader's.
            self.confirm().await?;
            if let Some(earlier) = self.views.state.borrow().inbox.screen_order(named)? {
                return Ok(Response::Outcome(earlier));
            }
        }
        if let tidewater_inbox::Command::OwnerOrder(order) = &command {
            self.confirm().await?;
            let time_ms = self.leading()?;
            if let Some(earlier) = self.views.state.borrow().inbox.screen_owner_order(order, time_ms)? {
                return Ok(Response::Outcome(earlier));
            }
        }
        if let tidewater_inbox::Command::Incarnation(request) = &command {
            self.confirm().await?;
            if let Some(current) = self.views.state.borrow().inbox.screen_incarnation(request)? {
                return Ok(Response::Outcome(Outcome::Incarnation(current)));
            }
        }
        self.views.state.borrow().inbox.screen_outdated(&command)?;
        // What anyone can send for free, and is bound to fail, stays out of the Raft log.
        let failed = match (&command, &self.views.state.borrow().inbox) {
            (Slash { offender, offence, .. } | Charge { leader: offender, offence }, state) => {
                state.screen_proof(*offender, offence).map(|()| None)?
            }
            (Readiness(word), state) if !state.screen_readiness(word)? => {
                return Ok(Response::Outcome(Outcome::Done { gateway: None }));
            }
            (Consent(consent), state) => state.screen_consent(consent).map(|()| None)?,
            (Attest(attestation), state) => state.screen_attestation(attestation).map(|()| None)?,
            (Withdraw(payout), state) => state.screen_payout(payout).map(|()| None)?,
            (Totals(totals), state) => state.screen_totals(totals).map(|()| None)?,
            (Stall(request), state) => state.screen_stall(request).map(|()| None)?,
            (Order(order), state) if state.account(&order.signer).is_none() => return Err(Rejection::NoAccount.into()),
            (Claims(losses) | GatewayClaims { losses, .. }, _) => {
                losses.iter().map(|loss| loss.clone().err().map(Err)).collect::<Option<Vec<_>>>()
            }
            _ => None,
        };
        match failed {
            Some(verdicts) => Ok(Response::Outcome(Outcome::Claims(verdicts))),
            None => Ok(self
                .propose(&Command::Inbox { command: command.into(), time_ms: self.leading()?, pieces: Vec::new() })
                .await?),
        }
    }
}
