//! What the API needs from the node around it.

use std::sync::Arc;

use tidewater_protocol::{Status, Ticket};
use tidewater_rules::{Offence, PublicKey, Refusal, Schedule, SignedEpoch, SignedHeader, Slot, Transaction};
use tidewater_store::Log;

use crate::Ledger;

#[derive(Clone, Debug)]
pub struct Identity {
    pub name: String,
    /// The node's own key, which also signs its operator's commands.
    pub key: PublicKey,
    pub gateway: bool,
}

/// The API calls these on its async threads, so none may block.
pub trait Backend: Send + Sync + 'static {
    /// Queues transactions whose chain and signature have been checked, in order. An error refuses them all.
    fn submit(&self, transactions: Vec<(Ticket, Transaction)>) -> Result<(), Refusal>;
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
    fn sign_off(&self, slot: Slot);
    /// The node's metrics as Prometheus text, without an end marker.
    fn metrics(&self) -> String;

    fn unix_ms(&self) -> u64 {
        tidewater_client::unix_ms()
    }
}
