//! Who owns a gateway, and owners' orders.

use tidewater_inbox::{Outcome, OwnerOrder, Ownership, Rejection};
use tidewater_rules::{GatewayId, Signature};

use crate::{
    Client, Error,
    client::{Route, unexpected},
    wire::{Request, Response},
};

impl Client {
    /// The id that has this gateway's stake, and who decides about that, on the word of the ledger's leader. It covers every
    /// order that has been accepted, so an id that the latest block lists can be [`Rejection::NotRegistered`].
    pub async fn ownership(&self, gateway: GatewayId) -> Result<(GatewayId, Ownership), Error> {
        let accept = |response| match response {
            Response::Ownership(staker, ownership) => Ok((staker, ownership)),
            _ => Err(unexpected()),
        };
        self.call(Route::Leader, Request::Ownership(gateway), accept).await
    }

    /// Has a signed order carried out, unless it has been. The ledger remembers only a gateway's last, so an earlier one is
    /// [`Rejection::Forgotten`]. Any other refusal means that it has not run.
    pub async fn owner_order(&self, order: OwnerOrder, signature: Signature) -> Result<Outcome, Error> {
        let (gateway, number) = (order.gateway, order.number);
        let answer = self.submit(&tidewater_inbox::Request::OwnerOrder { order, signature }).await;
        let Err(Error::Rejected(_)) = answer else { return answer };
        match self.ownership(gateway).await {
            Ok((_, Ownership { owner: Some(_), orders, .. })) if orders.saturating_sub(1) <= number => answer,
            Ok(_) | Err(Error::Rejected(_)) => Err(Rejection::Forgotten.into()),
            Err(unknown) => Err(unknown),
        }
    }
}
