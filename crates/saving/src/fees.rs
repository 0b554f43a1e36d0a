//! Where fees meet the saving path. Their logic is in [`tidewater_fees`].

use std::sync::Arc;

use tidewater_fees::Funds;
use tidewater_messages::{Delivery, Message, Output};

use crate::Context;

impl Context {
    pub fn hear_funds(&mut self, funds: Arc<Funds>) {
        if let Some(me) = self.me {
            self.budget.hear_funds(&funds, me);
        }
        self.collector.hear_funds(funds);
    }

    /// Sends the totals that are due to their slots' leaders. Both ends bring them to the ledger, since either may crash.
    pub(crate) fn pass_totals_on(&mut self, is_stopping: bool) {
        let (Some(me), Some(meter)) = (self.signer.me, &mut self.meter) else { return };
        let mut totals = meter.sign(self.signer.now, &self.signer.schedule, me, is_stopping);
        for &signed in &totals {
            self.send(self.leader(signed.total.slot), Delivery::Redundant, Message::Total(signed));
        }
        totals.append(&mut self.collector.take_collected());
        self.outputs().extend(totals.into_iter().map(Output::Total));
    }
}
