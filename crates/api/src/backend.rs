//! What the API needs from the node around it.

use std::sync::Arc;

use tidewater_client::wire::{Margin, PeerStatus, Registration};
use tidewater_protocol::{Client, Status, Submission};
use tidewater_rules::{
    ArmVote, Block, Offence, Predecessor, PublicKey, Refusal, Schedule, SignedEpoch, SignedHeader, Slot, Transaction,
};
use tidewater_runtime::Source;
use tidewater_store::Log;

use crate::Ledger;

#[derive(Clone, Debug)]
pub struct Identity {
    pub name: String,
    /// The node's own key.
    pub key: PublicKey,
    pub gateway: bool,
}

/// The API calls these on its async threads, so none may block for longer than a turn of the protocol.
pub trait Backend: Send + Sync + 'static {
    /// Has the node's loop read the binary streams.
    fn attend(&self, clients: Box<dyn Source>);
    /// Queues transactions whose chain and signature have been checked, in order. An error refuses them all.
    fn submit(&self, transactions: Vec<Submission>) -> Result<(), Refusal>;
    /// The places, in order, of one client's transactions that it is not worth checking, and why they are refused.
    fn screen(&self, client: Client, transactions: &[Transaction]) -> Vec<(usize, Refusal)>;
    /// See [`tidewater_protocol::Machine::knows`].
    fn knows(&self, transactions: &[Transaction]) -> Vec<bool>;
    /// See [`tidewater_protocol::Machine::holds`].
    fn holds(&self, name: Predecessor) -> bool;
    fn status(&self) -> Status;
    fn schedule(&self) -> Schedule;
    /// The epoch of `slot`, if the node holds it. Clients need it even while the ledger is down.
    fn signed_epoch(&self, slot: Slot) -> Option<Arc<SignedEpoch>>;
    fn log(&self) -> &Log;
    fn ledger(&self) -> &dyn Ledger;
    /// A verified header that a client was shown.
    fn report_header(&self, header: SignedHeader);
    /// A verified proof.
    fn report_offence(&self, offence: Arc<Offence>);
    /// See [`tidewater_protocol::Machine::dropped_arms`].
    fn dropped_arms(&self, slot: Slot) -> Vec<ArmVote>;
    /// The node's metrics as Prometheus text, without an end marker.
    fn metrics(&self) -> String;

    /// The gateways of [`Status::attendance`], with their names and links.
    fn peers(&self, _status: &Status) -> Vec<PeerStatus> {
        Vec::new()
    }

    /// How many gateways may stop, if this node can tell.
    fn margin(&self, _status: &Status) -> Option<Margin> {
        None
    }

    /// The latest block of the ledger that the node has heard of.
    fn ledger_head(&self) -> tokio::sync::watch::Receiver<Option<Block>> {
        tokio::sync::watch::channel(None).1
    }

    /// The URLs of the other gateways' APIs, for what the ledger does not give.
    fn gateway_apis(&self) -> Vec<String> {
        Vec::new()
    }

    fn registration(&self) -> Option<Registration> {
        None
    }

    /// Where a change of the rules stands, if the node follows that.
    fn adoption(&self) -> Option<tidewater_inbox::AdoptionStatus> {
        None
    }

    /// What a MiB of the log costs, if the chain has fees.
    fn price(&self) -> Option<u64> {
        None
    }

    /// What is wrong with the node's links to the others, if anything.
    fn network_warning(&self) -> Option<String> {
        None
    }

    /// See [`tidewater_client::wire::Status::settings_hash`].
    fn settings_hash(&self) -> Option<tidewater_rules::Hash> {
        None
    }

    /// How the node's wall clock differs from the others', if it does.
    fn clock_warning(&self) -> Option<String> {
        None
    }

    fn unix_ms(&self) -> u64 {
        tidewater_client::unix_ms()
    }
}
