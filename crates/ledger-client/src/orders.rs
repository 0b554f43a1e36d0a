//! Orders, which end as carried out, refused for good, or unknown.

use std::time::Duration;

use tidewater_inbox::{Action, OrderId, Outcome, Rejection, Request};
use tidewater_rules::{PublicKey, SecretKey};

use crate::{Client, Error};

/// How many other orders of its key one may give way to.
const MAX_RACES: u64 = 1_000;

impl Client {
    /// Makes a new order. After [`Error::Unavailable`] its outcome is unknown, so an action that must not run twice needs
    /// [`Client::order_as`].
    pub async fn order(&self, key: &SecretKey, action: Action) -> Result<Outcome, Error> {
        self.order_as(self.new_order_id(key.public()).await?, key, action).await
    }

    pub async fn new_order_id(&self, key: PublicKey) -> Result<OrderId, Error> {
        Ok(OrderId { since: self.nonce(key).await?, random: rand::random() })
    }

    /// Has the order with this id carried out, unless it has been. [`Error::Rejected`] is for good. After
    /// [`Error::Unavailable`] the outcome is unknown, and the same call is safe at any later time.
    pub async fn order_as(&self, id: OrderId, key: &SecretKey, action: Action) -> Result<Outcome, Error> {
        let mut nonce = id.since;
        for races in 0..MAX_RACES {
            match self.submit(&Request::named_order(self.shared.base.chain(), key, id, nonce, action.clone())).await {
                // The ledger looks for the id before it looks at the nonce, so another order has used that.
                Err(Error::Rejected(Rejection::WrongNonce { expected })) => nonce = expected,
                // These are no verdicts: the order has run or not, or may yet.
                Err(Error::Rejected(open @ (Rejection::Forgotten | Rejection::NoAccount | Rejection::TooMany(_)))) => {
                    return Err(Error::Unavailable(open.to_string()));
                }
                Err(Error::Rejected(Rejection::Invalid(why))) if why == OrderId::EARLY => {
                    return Err(Error::Unavailable(why));
                }
                Ok(Outcome::Refused(rejection)) => return Err(rejection.into()),
                other => return other,
            }
            if races > 0 && rand::random() {
                tokio::time::sleep(Duration::from_millis(rand::random_range(0..=5 * races.min(20)))).await;
            }
        }
        Err(Error::Unavailable("other orders of the key keep taking its nonce".into()))
    }
}
