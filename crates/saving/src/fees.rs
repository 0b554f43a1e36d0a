//! Where fees meet the saving path. Their logic is in [`tidewater_fees`].

use std::{ops::Deref, sync::Arc};

use tidewater_fees::{Funds, Payer, fees_of};
use tidewater_messages::{Delivery, Message, Output};
use tidewater_rules::{Entries, Slot};

use crate::{Client, Context, Submission, Vouch};

/// A submission whose bytes are set aside. It ends in the outbox or in [`Context::refund`].
pub(crate) struct Funded {
    pub submission: Submission,
    pub payer: Payer,
}

impl Deref for Funded {
    type Target = Submission;

    fn deref(&self) -> &Submission {
        &self.submission
    }
}

impl Context {
    pub fn hear_funds(&mut self, funds: Arc<Funds>) {
        self.budget.hear_funds(funds.clone());
        self.collector.hear_funds(funds);
    }

    /// Sets a submission's bytes aside, or gives it back if the budget does not cover them.
    pub(crate) fn fund(&mut self, submission: Submission) -> Result<Funded, Submission> {
        let Submission { client, vouch, ref transaction, .. } = submission;
        let is_vouched = vouch != Vouch::None || matches!(client, Client::Trusted(_));
        match self.budget.take(self.signer.now, client, transaction.bytes().len(), is_vouched) {
            Some(payer) => Ok(Funded { submission, payer }),
            None => Err(submission),
        }
    }

    /// For one that is not going to be forwarded.
    pub(crate) fn refund(&mut self, Funded { submission, payer }: Funded) -> Submission {
        self.budget.give_back(submission.client, payer, submission.transaction.bytes().len());
        submission
    }

    /// The leader of `slot` serves it no more, perhaps for want of a total that was lost.
    pub(crate) fn repeat_totals(&mut self, slot: Slot) {
        let Some(meter) = &mut self.meter else { return };
        for signed in meter.take_earlier(&self.signer.schedule, slot) {
            self.send(self.leader(slot), Delivery::Urgent, Message::Total(signed));
        }
    }

    pub(crate) fn appeal(&self, slot: Slot, entries: Entries) -> Message {
        match (self.me, &self.meter, fees_of(&self.schedule, slot)) {
            (Some(me), Some(meter), Some(_)) => {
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
