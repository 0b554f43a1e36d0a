//! The node, as its client API sees it.

use std::sync::Arc;

use tidewater_api::{Backend, Ledger};
use tidewater_protocol::{Input, Message, Status, Ticket};
use tidewater_rules::{Offence, Refusal, Schedule, SignedEpoch, SignedHeader, Slot, Transaction};
use tidewater_settle::Settler;
use tidewater_store::Log;

use crate::{metrics, shared::Shared};

pub struct NodeBackend {
    pub shared: Arc<Shared>,
    pub settler: Settler,
    pub ledger: tidewater_ledger_client::Client,
}

impl Backend for NodeBackend {
    fn submit(&self, transactions: Vec<(Ticket, Transaction)>) -> Result<(), Refusal> {
        let bytes = transactions.iter().map(|(_, transaction)| transaction.bytes().len()).sum();
        if self.shared.offer([Input::Submit(transactions)], bytes) { Ok(()) } else { Err(Refusal::Overloaded) }
    }

    fn status(&self) -> Status {
        self.shared.status()
    }

    fn schedule(&self) -> Schedule {
        (*self.shared.schedule()).clone()
    }

    fn signed_epoch(&self, slot: Slot) -> Option<Arc<SignedEpoch>> {
        self.settler.signed_epoch(slot)
    }

    fn log(&self) -> &Log {
        &self.shared.log
    }

    fn ledger(&self) -> &dyn Ledger {
        &self.ledger
    }

    fn report_header(&self, header: SignedHeader) {
        self.shared.admit_own(Message::Headers(vec![header]), size_of_val(&header));
    }

    fn report_offence(&self, offence: Arc<Offence>) {
        let bytes = borsh::object_length(&offence).unwrap_or(0);
        self.shared.admit_own(Message::Offence(offence), bytes);
    }

    fn sign_off(&self, slot: Slot) {
        tracing::warn!(slot, "the operator has signed off the missing witnesses");
        self.shared.give(Input::SignOff(slot));
    }

    fn metrics(&self) -> String {
        metrics::scrape(&self.shared, self.settler.status())
    }

    fn unix_ms(&self) -> u64 {
        self.shared.clocks.now().unix_ms
    }
}
