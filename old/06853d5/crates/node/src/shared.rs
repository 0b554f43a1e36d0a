//! What all threads of a gateway or follower have in common.

use std::sync::{Arc, OnceLock};

use anyhow::Error;
use parking_lot::RwLock;
use tidewater_net::Network;
use tidewater_protocol::{Input, Message, Status, check};
use tidewater_rules::{Invalid, PublicKey, Schedule};
use tidewater_store::Log;
use tokio::sync::mpsc;

use crate::{
    driver::{Command, Driver},
    environment::Clocks,
    metrics::Metrics,
    peers::Peers,
    pump::Pump,
    relaying::Relayer,
};

pub struct Shared {
    pub me: PublicKey,
    pub gateway: bool,
    pub clocks: Clocks,
    pub schedule: RwLock<Arc<Schedule>>,
    pub peers: Peers,
    pub network: OnceLock<Arc<Network>>,
    pub protocol: Arc<Pump<Driver>>,
    pub relay: Arc<Pump<Relayer>>,
    pub log: Log,
    pub metrics: Metrics,
    pub failures: mpsc::Sender<Error>,
}

impl Shared {
    pub fn schedule(&self) -> Arc<Schedule> {
        self.schedule.read().clone()
    }

    /// The network's own thread can get here a moment before the network is in place.
    pub fn network(&self) -> &Network {
        self.network.wait()
    }

    /// Not ready while the protocol has not started.
    pub fn status(&self) -> Status {
        self.protocol.inspect(|driver| driver.machine().status(self.clocks.now())).unwrap_or_default()
    }

    /// Stops the node. The first cause is the one reported.
    pub fn fail(&self, cause: Error) {
        _ = self.failures.try_send(cause);
    }

    /// Checks messages of `bytes` in all on the calling thread, and gives the protocol those that pass.
    pub fn admit(&self, messages: Vec<(PublicKey, Message)>, bytes: usize) {
        let mut inputs = Vec::with_capacity(messages.len());
        for outcome in check(&self.schedule(), &self.me, messages) {
            match outcome {
                Ok(checked) => inputs.push(Input::Message(checked)),
                Err(Invalid::UnknownSlot(_)) => self.metrics.dropped("unknown_slot"),
                Err(error) => {
                    tracing::debug!(%error, "dropped an invalid message");
                    self.metrics.dropped("invalid");
                }
            }
        }
        self.offer(inputs, bytes);
    }

    /// Gives the protocol inputs of about `bytes`, and returns whether it had room.
    pub fn offer(&self, inputs: impl IntoIterator<Item = Input>, bytes: usize) -> bool {
        let taken = self.protocol.offer(inputs.into_iter().map(Command::Input), bytes + size_of::<Command>());
        if !taken {
            self.metrics.overflowed("protocol");
        }
        taken
    }

    /// Gives the protocol an input that must not be lost, and whose source limits how many there are.
    pub fn give(&self, input: Input) {
        self.protocol.give(Command::Input(input));
    }

    /// Like [`Shared::admit`], for what the relay, the ledger or a client has brought.
    pub fn admit_own(&self, message: Message, bytes: usize) {
        self.admit(vec![(self.me, message)], bytes);
    }
}
