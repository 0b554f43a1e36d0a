//! Who owns a gateway.

use tidewater_inbox::Ownership;
use tidewater_rules::GatewayId;

use crate::{
    Client, Error,
    client::{Route, unexpected},
    wire::{Request, Response},
};

impl Client {
    /// The id that has this gateway's stake, and who decides about that, on the word of the ledger's leader. It covers every
    /// order that has been accepted.
    pub async fn ownership(&self, gateway: GatewayId) -> Result<(GatewayId, Ownership), Error> {
        let accept = |response| match response {
            Response::Ownership(staker, ownership) => Ok((staker, ownership)),
            _ => Err(unexpected()),
        };
        self.call(Route::Leader, Request::Ownership(gateway), accept).await
    }
}
