//! What users bring, and who they are.

use tidewater_messages::Ticket;
use tidewater_rules::{FragmentId, GatewayId, Transaction};

/// Who submits. Clients share a gateway evenly, and each one's order is kept. The driver chooses the numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Client {
    /// All connections from one address.
    Address(u64),
    /// One connection from an address that the operator trusts. It may stand for many users.
    Trusted(u64),
    /// Another gateway, which has appealed against the leader. A driver never names one.
    Gateway(GatewayId),
}

/// What the operator's admission service has said of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vouch {
    /// It was not asked.
    None,
    /// The gateway may pay for it.
    Admitted,
    /// It also goes ahead of what other connections have waiting.
    Urgent,
}

/// A transaction whose chain and signature have been checked.
#[derive(Clone, Debug)]
pub struct Submission {
    pub ticket: Ticket,
    pub client: Client,
    /// Which of the client's connections it came on. A successor that waits for its predecessor holds up only that one.
    pub connection: u64,
    pub vouch: Vouch,
    pub transaction: Transaction,
}

/// A transaction, and where it was promised.
#[derive(Clone, Debug)]
pub struct Placed {
    pub transaction: Transaction,
    pub fragment: FragmentId,
    pub index: u64,
}
