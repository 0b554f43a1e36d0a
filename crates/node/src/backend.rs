//! The node, as its client API sees it.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_api::{Backend, Ledger};
use tidewater_protocol::{Input, Message, Status, Ticket};
use tidewater_rules::{ArmVote, Offence, Refusal, Schedule, SignedEpoch, SignedHeader, Slot, Transaction};
use tidewater_settle::Settler;
use tidewater_store::Log;

use crate::{driver::Driver, metrics, shared::Shared};

/// Taking the status holds up the protocol, so clients get one that is up to this old.
const STATUS_MICROS: u64 = 2_000;

pub struct NodeBackend {
    pub shared: Arc<Shared>,
    pub settler: Settler,
    pub ledger: tidewater_ledger_client::Client,
    /// The last one, and until when it is given out.
    pub status: Mutex<(u64, Status)>,
}

impl Backend for NodeBackend {
    fn submit(&self, transactions: Vec<(Ticket, Transaction)>) -> Result<(), Refusal> {
        let bytes = transactions.iter().map(|(_, transaction)| transaction.bytes().len()).sum();
        if self.shared.offer([Input::Submit(transactions)], bytes) { Ok(()) } else { Err(Refusal::Overloaded) }
    }

    fn screen(&self, transactions: &[Transaction]) -> Vec<(usize, Refusal)> {
        let screen = |driver: &mut Driver| driver.machine().screen(self.shared.clocks.now(), transactions);
        self.shared.protocol.inspect(screen).unwrap_or_default()
    }

    fn status(&self) -> Status {
        let (until, status) = &mut *self.status.lock();
        if self.shared.clocks.micros() >= *until {
            *status = self.shared.status();
            *until = self.shared.clocks.micros() + STATUS_MICROS;
        }
        status.clone()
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

    fn dropped_arms(&self, slot: Slot) -> Vec<ArmVote> {
        self.shared.protocol.inspect(|driver| driver.machine().dropped_arms(slot)).unwrap_or_default()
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
