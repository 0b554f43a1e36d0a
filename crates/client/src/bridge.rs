//! Money's way in and out of the chain: queued messages with their deposits, and withdrawals.

use std::time::Duration;

use tidewater_inbox::{Action, Bridge, OrderId, Payout, Query, Rejection, Request};
use tidewater_rules::{Block, PublicKey, QueuedMessage, SecretKey, WithdrawalProof, encode};
use tokio::time::Instant;

use crate::{
    Client, Error, Rpc,
    claims::{LEDGER_TIME, POLL},
    client::poll,
    wire::{Cause, Enqueue, Enqueued, Hex, MessagesFrom, RpcError, Withdraw},
};

/// How many other orders of its key a message gives way to at one node.
const MAX_RACES: usize = 16;

/// Names one message, which the ledger queues at most once however often it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub id: OrderId,
    /// How many messages there were when it was made. A node cannot pass an equal one of those off as this one.
    pub queued: u64,
}

fn refusal(rejection: Rejection) -> Error {
    RpcError::new(Cause::LedgerRejected, rejection).into()
}

impl Client {
    /// The attesters and their results, as of the block that is returned with them. `None` if the chain has no attesters.
    pub async fn bridge(&self) -> Result<(Block, Option<Bridge>), Error> {
        self.ledger(Query::BRIDGE).await.map(|(block, page)| (block, page.bridge))
    }

    /// Whether the ledger's latest block has paid the withdrawal with this number.
    pub async fn is_withdrawn(&self, number: u64) -> Result<bool, Error> {
        Ok(self.ledger(Query::paid(number)).await?.1.paid.iter().any(|page| page.has(number)))
    }

    /// A ticket for a new message from `sender`, which needs an account on the ledger.
    pub async fn ticket(&self, sender: PublicKey) -> Result<Ticket, Error> {
        let (block, page) = self.ledger(Query::account(sender)).await?;
        let since = page.accounts.first().ok_or_else(|| refusal(Rejection::NoAccount))?.nonce;
        Ok(Ticket { id: OrderId { since, random: rand::random() }, queued: block.queue.map_or(0, |queue| queue.count) })
    }

    /// Queues a message with a deposit of `amount`, and gives its number once a block proves it.
    ///
    /// An error is only the nodes' word. So try again with the same ticket, which cannot deposit twice.
    pub async fn enqueue(&self, key: &SecretKey, ticket: Ticket, amount: u64, payload: &[u8]) -> Result<u64, Error> {
        let action = Action::Enqueue { amount, payload: payload.to_vec() };
        let message = |number| QueuedMessage { number, sender: key.public(), amount, payload: payload.to_vec() };
        let is_queued = async |number| {
            let shown = async |node: Rpc| {
                let asked = MessagesFrom { number, height: u64::MAX, direct: true };
                let Some(queued) = node.messages(asked).await? else { return Ok(false) };
                self.verify(&queued).await?;
                Ok(number >= ticket.queued && queued.messages.contains(&message(number)))
            };
            self.ask(shown).await
        };
        self.relay(|node| self.offer_message(node, key, ticket.id, &action), is_queued).await
    }

    /// The ledger looks for the id before it looks at the nonce, so signing again under another nonce is safe.
    async fn offer_message(&self, node: Rpc, key: &SecretKey, id: OrderId, action: &Action) -> Result<u64, Error> {
        let mut nonce = id.since;
        for _ in 0..MAX_RACES {
            let request = Request::named_order(self.verifier().chain(), key, id, nonce, action.clone());
            let Request::NamedOrder { order, signature } = request else { unreachable!("it has just been made") };
            let params = Enqueue { order: Hex(encode(&order).into()), signature };
            match node.call_within("tw_enqueue", params, LEDGER_TIME).await? {
                Enqueued::Number(number) => return Ok(number),
                Enqueued::Nonce(expected) => nonce = expected,
            }
        }
        Err(node.no_answer("other orders of the key keep taking its nonce"))
    }

    /// Has a withdrawal paid, and returns once a block proves that. It refuses one that an earlier block has paid.
    pub async fn withdraw(&self, proof: &WithdrawalProof) -> Result<(), Error> {
        let (payout, number) = (Payout::of(proof).map_err(refusal)?, proof.withdrawal.number);
        if self.is_withdrawn(number).await? {
            return Err(refusal(Rejection::AlreadyPaid(number)));
        }
        // The ledger records only the number, so this alone shows that the payment has the proof's receiver and amount.
        payout.check_against(self.bridge().await?.1.as_ref()).map_err(refusal)?;
        let params = &Withdraw { proof: Hex(encode(proof).into()) };
        let offer = async |node: Rpc| node.call_within::<bool>("tw_withdraw", params, LEDGER_TIME).await;
        self.relay(offer, |_| self.is_withdrawn(number)).await.map(drop)
    }

    /// Offers something to the ledger through node after node, until a block proves a node's answer or all refuse it.
    async fn relay<T: Copy, F, G>(&self, offer: impl Fn(Rpc) -> F, is_proved: impl Fn(T) -> G) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
        G: Future<Output = Result<bool, Error>>,
    {
        let block_time = Duration::from_millis(self.verifier().genesis().block_ms);
        let round = || async {
            match self.ask(&offer).await {
                Ok(answer) if is_proved(answer).await? => Ok(Some(Ok(answer))),
                Ok(_) => {
                    // A node may drop what it says that it has passed on.
                    self.move_on();
                    Ok(None)
                }
                Err(Error::Rpc(error)) if error.cause() == Cause::LedgerRejected => Ok(Some(Err(error.into()))),
                Err(error) => Err(error),
            }
        };
        let deadline = Instant::now() + self.timeout + 2 * block_time;
        poll(deadline, POLL.max(block_time / 6), "no block shows it yet", round).await?
    }
}
