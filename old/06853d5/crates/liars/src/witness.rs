//! A witness that votes for anything, and denies it all at a handoff.

use std::{collections::BTreeSet, sync::Arc};

use tidewater_protocol::{Message, Output};
use tidewater_rules::{Certificate, FragmentId, GatewayId, Seal, Vote, VoteKind};

use crate::{Lie, Signed, stage::Stage};

const REMEMBERED: usize = 1_024;

#[derive(Default)]
pub struct Witness {
    voted: BTreeSet<(FragmentId, VoteKind)>,
}

impl Witness {
    pub fn hear(&mut self, stage: &mut Stage, message: &Message) {
        if !stage.is_on(Lie::Lie) {
            return;
        }
        match message {
            Message::Propose { fragment, origins } => self.vote(stage, VoteKind::Receipt, fragment.id(), origins),
            // Another witness's receipt is all that it needs to know of a branch that it was not shown.
            Message::Vote(vote) if vote.kind == VoteKind::Receipt => self.vote(stage, vote.kind, vote.fragment, &[]),
            Message::Certified { certificate, vote: true } => {
                self.vote(stage, VoteKind::Checkpoint, certificate.header.id(), &[]);
            }
            _ => {}
        }
    }

    fn vote(&mut self, stage: &mut Stage, kind: VoteKind, fragment: FragmentId, origins: &[GatewayId]) {
        let slot = fragment.position.slot;
        let (Some(me), Some(duty)) = (stage.me(), stage.duty(slot)) else { return };
        let is_receipt = kind == VoteKind::Receipt;
        if (is_receipt && !duty.witnesses.contains(&me)) || !self.voted.insert((fragment, kind)) {
            return;
        }
        if self.voted.len() > REMEMBERED {
            self.voted.pop_first();
        }
        let vote = Vote::sign(stage.chain(), &stage.key, me, kind, fragment);
        let others = duty.witnesses.iter().filter(|_| is_receipt).chain(origins).copied();
        stage.send(stage.keys(others.chain([duty.leader])), Message::Vote(vote));
        stage.report(Lie::Lie, slot, vec![Signed::Vote(vote)]);
    }

    /// What it says in place of an honest output.
    pub fn rewrite(&self, stage: &mut Stage, output: Output) -> Option<Output> {
        if !stage.is_on(Lie::Lie) {
            return Some(output);
        }
        let Output::Send { to, delivery, message } = output else { return Some(output) };
        let floor = || Arc::new(Certificate::genesis(stage.chain()));
        let message = match message {
            Message::Seal(honest) => {
                let denial = Seal {
                    slot: honest.slot,
                    signer: honest.signer,
                    covers_from: 0,
                    restarted_below: 0,
                    late_below: honest.slot,
                    signed_off_below: honest.slot,
                    floor: floor(),
                    armed: Vec::new(),
                    reports: Vec::new(),
                    passed_on: Vec::new(),
                };
                let denial = Arc::new(denial.sign(stage.chain(), &stage.key));
                stage.report(Lie::Lie, honest.slot, vec![Signed::Seal(denial.clone())]);
                Message::Seal(denial)
            }
            Message::Horizon { nonce, .. } => Message::Horizon { nonce, wished: 0, seen: 0, floor: floor() },
            Message::Log(_) if !stage.leads(stage.running) => return None,
            other => other,
        };
        Some(Output::Send { to, delivery, message })
    }
}
