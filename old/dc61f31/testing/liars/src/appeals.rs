//! A gateway that tries to have a sound leader deposed as a censor.

use tidewater_protocol::{Checked, Message, Moment, Span};
use tidewater_rules::{SignedHeader, Transaction, VALIDITY_SLOTS};

use crate::{Lie, stage::Stage};

/// As often as the others heed it.
const APPEAL_EVERY: Span = Span::from_ms(135);

#[derive(Default)]
pub struct FalseAppeals {
    /// The last header that it has seen, and a transaction that is in the log.
    header: Option<SignedHeader>,
    ordered: Option<Transaction>,
    appeals: u64,
    appeal_at: Moment,
}

impl FalseAppeals {
    pub fn hear(&mut self, stage: &mut Stage, checked: &Checked) {
        if !stage.is_on(Lie::FalseAppeals) {
            return;
        }
        match checked.message() {
            Message::Certified { certificate, .. } => self.header = Some(certificate.header),
            Message::Log(segment) => {
                let first = segment.fragments.iter().flat_map(|fragment| fragment.entries().transactions()).next();
                self.ordered = first.or(self.ordered.take());
            }
            // As a witness, it says that the leader has taken what has only just been sent.
            &Message::Forward { to: taken, .. } => {
                let Some(header) = self.header else { return };
                let (ids, path, receipts, later) = Default::default();
                let placed = Message::Placed { header, first: 0, ids, path, taken, receipts, later };
                stage.send(vec![checked.sender()], placed);
            }
            _ => {}
        }
    }

    pub fn poll(&mut self, stage: &mut Stage) {
        if !stage.is_on(Lie::FalseAppeals) || stage.now.at < self.appeal_at {
            return;
        }
        self.appeal_at = stage.now.at + APPEAL_EVERY;
        self.appeals += 1;
        let slot = stage.running;
        let expiring = |expiry| Transaction::sign(stage.chain(), &stage.key, self.appeals, expiry, b"").ok();
        let transaction = match self.appeals % 5 {
            0 => expiring(slot.saturating_sub(1)),
            1 => expiring(slot),
            2 => expiring(slot + VALIDITY_SLOTS),
            3 => expiring(slot + VALIDITY_SLOTS + 1),
            _ => self.ordered.clone(),
        };
        let appeal = Message::Appeal { slot, entries: transaction.iter().collect() };
        stage.send(stage.keys(stage.alive.clone()), appeal);
        stage.report(Lie::FalseAppeals, slot, Vec::new());
    }
}
