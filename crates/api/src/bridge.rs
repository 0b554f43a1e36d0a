//! Passing messages and withdrawals on to the ledger, for clients that cannot reach it themselves.

use borsh::BorshDeserialize;
use tidewater_client::wire::{Cause, Enqueue, Enqueued, Hex, RpcError, Withdraw};
use tidewater_inbox::{Action, NamedOrder, Outcome, Rejection, Request};
use tidewater_ledger_client::Error;

use crate::{
    ledger::{failed, rejected},
    listener::Peer,
};

fn decode<T: BorshDeserialize>(what: &str, Hex(bytes): &Hex) -> Result<T, RpcError> {
    let malformed = |why| RpcError::new(Cause::InvalidParams, format!("the {what} is malformed: {why}"));
    T::try_from_slice(bytes).map_err(malformed)
}

impl Peer {
    pub async fn enqueue(&self, Enqueue { order, signature }: Enqueue) -> Result<Enqueued, RpcError> {
        let order: NamedOrder = decode("order", &order)?;
        if !matches!(order.order.action, Action::Enqueue { .. }) {
            return Err(RpcError::new(Cause::InvalidParams, "the order does not queue a message"));
        }
        match self.backend.ledger().request(Request::NamedOrder { order, signature }).await {
            Ok(Outcome::Queued(number)) => Ok(Enqueued::Number(number)),
            Err(Error::Rejected(Rejection::WrongNonce { expected })) => Ok(Enqueued::Nonce(expected)),
            Ok(Outcome::Refused(rejection)) => Err(rejected(rejection)),
            Ok(_) => Err(RpcError::new(Cause::LedgerUnavailable, "the ledger has not said the message's number")),
            Err(error) => Err(failed(error)),
        }
    }

    /// False if the withdrawal's number was paid before.
    pub async fn withdraw(&self, Withdraw { proof }: Withdraw) -> Result<bool, RpcError> {
        match self.backend.ledger().request(Request::Withdraw(decode("proof", &proof)?)).await {
            Err(Error::Rejected(Rejection::AlreadyPaid(_))) => Ok(false),
            outcome => outcome.map(|_| true).map_err(failed),
        }
    }
}
