//! Messages that are queued on the ledger, and how long the log takes to bring them in.

use tidewater_inbox::Action;

use crate::{host::EPOCH_MS, world::World};

impl World<'_> {
    /// The first spare gateway's operator pays for one.
    pub fn enqueue(&mut self) {
        self.order(self.plan.gateways, Action::Enqueue { amount: 1, payload: Vec::new() });
    }

    pub fn time_messages(&mut self) {
        let mut queue = None;
        for block in self.ledger.blocks().filter(|block| std::mem::replace(&mut queue, block.queue) != block.queue) {
            let opening = self.ledger.log.iter().find(|fragment| fragment.header().ledger_height >= block.height);
            let signed = opening.and_then(|opening| self.oracle.fragments.get(&opening.id().hash));
            let wait_ms = signed.map_or(u64::MAX, |(_, at)| (EPOCH_MS + at / 1_000).saturating_sub(block.time_ms));
            self.oracle.outcome.message_waits_ms.push(wait_ms);
        }
    }
}
