//! Where fees meet the saving path. Their logic is in [`tidewater_fees`].

use std::sync::Arc;

use tidewater_fees::{Funds, fees_of};
use tidewater_messages::{Delivery, Message, Output};
use tidewater_rules::{Entries, Slot};

use crate::{Client, Context, Submission, Vouch};

impl Context {
    pub fn hear_funds(&mut self, funds: Arc<Funds>) {
        if let Some(me) = self.me {
            self.budget.hear_funds(&funds, me);
        }
        self.collector.hear_funds(funds);
    }

    /// Takes a submission's bytes out of the budget, if that covers them.
    pub(crate) fn affords(&mut self, Submission { client, vouch, transaction, .. }: &Submission) -> bool {
        let is_vouched = *vouch != Vouch::None || matches!(client, Client::Trusted(_));
        self.budget.take(self.signer.now, *client, transaction.bytes().len() as u64, is_vouched)
    }

    pub(crate) fn appeal(&self, slot: Slot, entries: Entries) -> Message {
        match (self.me, &self.meter, fees_of(&self.schedule, slot)) {
            (Some(me), Some(meter), Some(_)) if !crate::context::tw(4) => {
                Message::SignedAppeal { signed: meter.sign_appeal(&self.schedule, me, slot, &entries), entries }
            }
            _ => Message::Appeal { slot, entries },
        }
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
