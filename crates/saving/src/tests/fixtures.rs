//! Keys, schedules and fragments for the test rigs of this crate and of `tidewater-protocol`, which includes this file.

use std::sync::Arc;

use tidewater_messages::{Message, Output};
use tidewater_rules::{
    ArmVote, Basis, Certificate, Fragment, GatewayId, Genesis, Header, Member, Opening, Replica, Schedule, SecretKey,
    Signature, Slot, Transaction, VoteKind,
};

use super::Rig;

pub fn key(id: GatewayId) -> SecretKey {
    SecretKey::from_seed([id as u8; 32])
}

pub fn schedule_of(gateways: GatewayId) -> Schedule {
    let text = String::new;
    let member = |id| Member { id, name: text(), key: key(id).public(), zone: text(), address: text(), api: text() };
    let ledger = vec![Replica { name: text(), key: key(99).public(), address: text() }];
    Schedule::new(Genesis::new("rig", 0, ledger, (0..gateways).map(member).collect()))
}

impl Rig {
    pub(super) fn transactions(&self, count: u64, bytes: usize) -> Vec<Transaction> {
        let sign = |nonce| Transaction::sign(self.base.ctx.schedule.chain(), &key(50), nonce, Slot(9), &vec![0; bytes]);
        (0..count).map(|nonce| sign(nonce).unwrap()).collect()
    }

    /// The next fragment of slot 1, and receipts for it. A gateway takes its input as verified.
    pub(super) fn saved(&self, parent: &Header, entries: &[Transaction]) -> (Arc<Fragment>, Arc<Certificate>) {
        let (chain, entries) = (self.base.ctx.schedule.chain(), entries.iter().collect());
        let members = &self.base.ctx.schedule.genesis().gateways;
        let votes = || {
            members.iter().map(|member| ArmVote::sign(chain, &key(member.id), member.id, Slot(1), Slot(0))).collect()
        };
        let opening = (parent.slot == Slot(0)).then(|| (Slot(1), Opening::new(votes(), Basis::Closing(*parent))));
        let fragment = Fragment::sign(chain, &key(self.leader), parent, opening, entries, false);
        let signatures = vec![(0, Signature([0; 64]))];
        let certificate = Certificate { kind: VoteKind::Receipt, header: *fragment.header(), signatures };
        (Arc::new(fragment), Arc::new(certificate))
    }

    pub(super) fn sent(&mut self) -> impl Iterator<Item = Message> {
        let message = |output| if let Output::Send { message, .. } = output { Some(message) } else { None };
        self.base.ctx.outputs().drain(..).filter_map(message)
    }
}
