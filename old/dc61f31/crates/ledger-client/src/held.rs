//! Staying on one ledger. Replicas that were founded a second time sign other blocks with the same keys.

use std::io;

use tidewater_rules::{Block, LedgerStatement, SignedBlock, Verify};

use crate::{Client, link::invalid};

#[derive(Default)]
pub(crate) struct Held {
    block: Option<Block>,
    /// A replica has contradicted `block`, so whatever cannot be compared with it exactly may be of that other ledger.
    in_doubt: bool,
    /// The last refusal that nobody has asked for yet.
    contradiction: Option<String>,
}

/// Whether nothing in the two shows that they are of different ledgers.
fn agree(one: &Block, other: &Block) -> bool {
    let (low, high) = if one.height <= other.height { (one, other) } else { (other, one) };
    let grows = low.tip == high.tip || (low.tip.position < high.tip.position && low.settled <= high.settled);
    match high.height - low.height {
        0 => low == high,
        1 => high.parent == low.hash(),
        _ => low.time_ms < high.time_ms && grows,
    }
}

impl Client {
    /// From now on, a replica that answers with a block which contradicts this one is passed over.
    pub fn hold(&self, block: Block) {
        let mut held = self.shared.held.lock();
        (held.block, held.in_doubt) = (held.block.filter(|held| held.height > block.height).or(Some(block)), false);
    }

    /// Says how a replica has contradicted the held block, if one has since the last call.
    pub fn take_contradiction(&self) -> Option<String> {
        self.shared.held.lock().contradiction.take()
    }

    pub(crate) fn check_block(&self, block: &SignedBlock) -> io::Result<()> {
        self.check_next_block(block)?;
        let is_far_ahead = self.shared.held.lock().block.is_some_and(|own| block.value.height > own.height + 1);
        if is_far_ahead { self.require_no_doubt() } else { Ok(()) }
    }

    /// For a block that its caller follows the ledger by, and ties to the held one before it [holds](Client::hold) it.
    pub(crate) fn check_next_block(&self, block: &SignedBlock) -> io::Result<()> {
        block.verify(&self.shared.base)?;
        let mut held = self.shared.held.lock();
        let Some(own) = held.block.filter(|own| !agree(own, &block.value)) else { return Ok(()) };
        let why = format!("its block {} contradicts block {}, which this node holds", block.value.height, own.height);
        held.in_doubt = true;
        Err(invalid(held.contradiction.insert(why).clone()))
    }

    pub(crate) fn require_no_doubt(&self) -> io::Result<()> {
        let in_doubt = self.shared.held.lock().in_doubt;
        if in_doubt { Err(invalid("it may be of the ledger that has contradicted this node's block")) } else { Ok(()) }
    }
}
