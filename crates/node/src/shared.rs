//! What all threads of a gateway or follower have in common.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use anyhow::Error;
use parking_lot::{Mutex, MutexGuard, RwLock};
use tidewater_names::Names;
use tidewater_net::{Class, Links, Network};
use tidewater_protocol::{Input, Message, Moment, Status, UnreadyReason, check};
use tidewater_relay::Bulletin;
use tidewater_rules::{FragmentId, Position, PublicKey, Schedule, Slot};
use tidewater_runtime::Runtime;
use tokio::sync::{mpsc, watch};

use crate::{
    blame,
    checkup::{calling::Calls, hearing::Hearing},
    connectivity::{Connectivity, Trouble},
    driver::{Command, Driver},
    environment::Clocks,
    event_loop::EventLoop,
    metrics::Metrics,
    outlets::StoredLog,
    peers::Peers,
    relaying::{Relayer, Unrelayed},
    wire,
};

pub struct Shared {
    pub me: PublicKey,
    pub gateway: bool,
    pub runtime: Runtime,
    pub clocks: Clocks,
    pub schedule: RwLock<Arc<Schedule>>,
    pub peers: Peers,
    pub names: Names,
    pub network: OnceLock<Arc<Network>>,
    pub links: OnceLock<Mutex<Links>>,
    pub protocol: Arc<EventLoop<Driver>>,
    pub relay: Arc<EventLoop<Relayer>>,
    pub log: Arc<dyn StoredLog>,
    pub metrics: Metrics,
    pub connectivity: Mutex<Connectivity>,
    pub hearing: Hearing,
    pub calls: Calls,
    /// About how many microseconds late a follower reads its datagrams, for want of a core.
    pub read_delay: AtomicU64,
    /// The slot of the last saved fragment that the node holds.
    pub held_slot: AtomicU64,
    pub unread: Mutex<crate::unread::Unread>,
    pub unrelayed_records: Mutex<Unrelayed>,
    /// See [`Input::Assembling`].
    pub assembling_since: Mutex<Option<Moment>>,
    /// See [`tidewater_protocol::NetEstimate`].
    pub unrelayed_bytes: AtomicUsize,
    /// The latest that the relay has had.
    pub bulletin: watch::Sender<Option<Arc<Bulletin>>>,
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

    /// Only for the loop, and for a thread that takes a turn in its place.
    pub fn links(&self) -> MutexGuard<'_, Links> {
        self.links.wait().lock()
    }

    /// Not ready while the protocol has not started, or waits for the disk.
    pub fn status(&self) -> Status {
        let status = self.protocol.inspect(|driver| driver.status(self.clocks.now())).unwrap_or_default();
        if self.log.is_outrun() {
            // The protocol hears nobody meanwhile, so it would blame its peers.
            return Status { ready: false, hindrance: Some(UnreadyReason::DiskStuck), waiting_for: None, ..status };
        }
        if status.ready && self.connectivity.lock().trouble() == Some(Trouble::NoParents) {
            return Status { ready: false, hindrance: Some(UnreadyReason::NoParents), ..status };
        }
        status
    }

    /// What is wrong with this node's links to the others, if anything.
    pub fn network_warning(&self) -> Option<String> {
        let trouble = self.connectivity.lock().trouble().map(Trouble::words);
        [trouble, self.network().version_mismatch()].into_iter().flatten().reduce(|one, other| one + "; " + &other)
    }

    /// Stops the node. The first cause is the one reported.
    pub fn fail(&self, cause: Error) {
        _ = self.failures.try_send(cause);
    }

    /// Checks messages of `bytes` in all on the calling thread, and gives the protocol those that pass.
    pub fn admit(&self, messages: Vec<(PublicKey, Message)>, bytes: usize) {
        self.offer(self.check(messages), bytes);
    }

    /// The messages that pass their check, which runs on the calling thread.
    pub fn check(&self, mut messages: Vec<(PublicKey, Message)>) -> Vec<Input> {
        let held_slot = Slot(self.held_slot.load(Relaxed));
        messages
            .extract_if(.., |(_, message)| message.is_stale_batch(held_slot))
            .for_each(|_| self.metrics.dropped("stale"));
        let mut inputs = Vec::with_capacity(messages.len());
        let senders: Vec<PublicKey> = messages.iter().map(|(sender, _)| *sender).collect();
        for (sender, outcome) in senders.iter().zip(check(&self.schedule(), &self.me, messages)) {
            match outcome {
                Ok(checked) if self.repairs_the_log(checked.message()) => {}
                Ok(checked) => inputs.push(Input::Message(checked)),
                Err(error) => blame::note_invalid(self, sender, &error),
            }
        }
        inputs
    }

    /// Asks for a fragment that the disk has damaged.
    pub fn ask_for_copy(&self, FragmentId { position, hash }: FragmentId, peer: PublicKey) {
        let after = match position.sequence.checked_sub(1) {
            Some(sequence) => Position { sequence, ..position },
            None => Position { slot: position.slot.saturating_sub(1), sequence: u32::MAX },
        };
        self.network().send(&[peer], Class::Bulk, wire::encode(&Message::Fetch { after, tip: Some(hash) }));
    }

    /// Gives the store the answer to that, and says whether this was one. The protocol has not asked for it.
    fn repairs_the_log(&self, message: &Message) -> bool {
        let Message::Log(answer) = message else { return false };
        matches!(&answer.fragments[..], [copy] if self.log.offer_copy(copy))
    }

    /// Gives the protocol inputs of about `bytes`, and returns whether it had room.
    pub fn offer(&self, inputs: impl IntoIterator<Item = Input>, bytes: usize) -> bool {
        let taken = self.protocol.offer(inputs.into_iter().map(Command::Input).collect(), bytes + size_of::<Command>());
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
