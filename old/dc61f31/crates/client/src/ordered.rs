//! Transactions that keep their order, whichever gateways take them and whoever lies.

mod window;

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tidewater_rules::{MAX_PAYLOAD_BYTES, Predecessor, Promise, Refusal, SUCCESSOR_RULES, SecretKey, Transaction};
use tokio::sync::{Semaphore, mpsc, oneshot};

use self::window::{Unsaved, Window};
use crate::{Client, Error, Outcome, clock::TOLERANCE_SLOTS, send::EXPIRY_SLOTS};

/// How much a sender may have signed and not saved. A gateway takes a tenth of a second to save that for one address.
const ROOM_BYTES: u32 = 512 << 10;
/// What a successor has besides its payload.
const WRAPPER_BYTES: usize = 165;

impl Client {
    /// Signs a transaction that is ordered behind `after`, or not at all.
    ///
    /// A successor is valid no longer than its predecessor. If that would leave it under 20 s, or the chain's rules have no
    /// successors, this waits until the predecessor is final and signs a plain transaction. If the predecessor is proved never
    /// to be ordered, the error is [`Refusal::PredecessorMissing`].
    pub async fn sign_after(
        &self,
        key: &SecretKey,
        nonce: u64,
        after: Predecessor,
        payload: &[u8],
    ) -> Result<Transaction, Error> {
        let slot = self.current_slot().await?;
        if after.expiry >= slot + EXPIRY_SLOTS / 2 && self.has_successors().await? {
            let (chain, expiry) = (*self.verifier().chain(), slot + EXPIRY_SLOTS);
            return Transaction::sign_after(&chain, key, nonce, expiry, Some(after), payload).map_err(Error::Refused);
        }
        match self.outcome_of(after.id, after.expiry).await? {
            Outcome::Ordered(_) => self.sign(key, nonce, payload).await,
            Outcome::NeverOrdered => Err(Error::Refused(Refusal::PredecessorMissing)),
        }
    }

    /// Whether the chain's rules have them, also for a gateway that trails.
    async fn has_successors(&self) -> Result<bool, Error> {
        if self.verifier().genesis().version >= SUCCESSOR_RULES {
            return Ok(true);
        }
        let slot = self.current_slot().await?.saturating_sub(TOLERANCE_SLOTS);
        Ok(self.checked(|verifier| verifier.schedule().rules(slot)).await? >= SUCCESSOR_RULES)
    }

    pub fn ordered(&self, key: SecretKey) -> OrderedSender {
        let room = Arc::new(Semaphore::new(ROOM_BYTES as usize));
        OrderedSender { client: self.clone(), key, room, window: None, last: None, has_failed: Arc::default() }
    }
}

/// Sends transactions without waiting for each. The log has them in their order, and none without those before it.
///
/// On a chain whose rules have no successors it sends each once the one before is saved, so the order is as safe as that promise.
pub struct OrderedSender {
    client: Client,
    key: SecretKey,
    room: Arc<Semaphore>,
    /// Starts with the first transaction.
    window: Option<mpsc::UnboundedSender<Unsaved>>,
    last: Option<Predecessor>,
    has_failed: Arc<AtomicBool>,
}

/// A transaction on its way. Dropping this does not stop it.
pub struct Sent {
    pub transaction: Transaction,
    delivery: oneshot::Receiver<Result<Promise, Error>>,
}

impl Sent {
    /// Its saved promise, or an error as from [`Client::submit_new`].
    pub async fn promise(self) -> Result<Promise, Error> {
        self.delivery.await.map_err(std::io::Error::other)?
    }
}

impl OrderedSender {
    /// Waits for room, signs the next transaction, and starts to submit it. After an error, or if cancelled, it has sent nothing.
    ///
    /// Once one has failed to be saved, all further ones are refused as [`Refusal::PredecessorMissing`].
    pub async fn send(&mut self, nonce: u64, payload: &[u8]) -> Result<Sent, Error> {
        let is_pipelined = self.client.has_successors().await?;
        let bytes =
            if is_pipelined { (payload.len().min(MAX_PAYLOAD_BYTES) + WRAPPER_BYTES) as u32 } else { ROOM_BYTES };
        let room = self.room.clone().acquire_many_owned(bytes).await.expect("the semaphore is never closed");
        if self.has_failed.load(Relaxed) {
            return Err(Error::Refused(Refusal::PredecessorMissing));
        }
        let transaction = match self.last.filter(|_| is_pipelined) {
            Some(after) => self.client.sign_after(&self.key, nonce, after, payload).await?,
            None => self.client.sign(&self.key, nonce, payload).await?,
        };
        self.last = Some((&transaction).into());
        let (caller, delivery) = oneshot::channel();
        self.window.take_if(|window| window.is_closed());
        let window = self.window.get_or_insert_with(|| Window::start(self.client.clone(), self.has_failed.clone()));
        _ = window.send(Unsaved { transaction: transaction.clone(), caller, has_left: false, _room: room });
        Ok(Sent { transaction, delivery })
    }
}
