//! A gateway that does its duties, and besides sends correctly signed messages meant to spoil other leaders' slots.
//!
//! None of them contradicts another, so no proof can punish it.

use std::sync::Arc;

use tidewater_protocol::{Message, Moment, Origin, Span};
use tidewater_rules::{
    Entries, Fragment, Header, MAX_EARLY_SLOTS, MAX_FRAGMENT_BYTES, MAX_PAYLOAD_BYTES, Slot, Transaction,
};

use crate::{Lie, stage::Stage};

/// How many fragments it signs for a far slot. Each flood is meant to overflow a table of a few hundred or thousand.
const PROPOSALS: usize = 300;
const HEADERS: usize = 2_500;
/// Headers go round in this time, which is less than a checkpoint takes to gather.
const HEADERS_ROUND: Span = Span::from_ms(120);
/// The closing must be the last that a successor has heard when the true one comes, and just after.
const CLOSING_EVERY: Span = Span::from_ms(1);
/// Its own stream to the leader replaces the piece, so that is repeated.
const PIECE_EVERY: Span = Span::from_ms(100);
/// It never comes to lead so far a slot while it lies, and so never signs a second branch of it.
pub const FAR_SLOTS: u64 = 4 * MAX_EARLY_SLOTS;

#[derive(Default)]
pub struct Nuisance {
    /// Empty fragments of a far slot of its own, in one chain that ends with a closing.
    chain: Vec<Arc<Fragment>>,
    /// The running slot whose witnesses and successors have had the proposals.
    proposed_in: Slot,
    next_header: usize,
    headers_at: Moment,
    closing_at: Moment,
    piece_at: Moment,
}

impl Nuisance {
    pub fn poll(&mut self, stage: &mut Stage) {
        if stage.is_on(Lie::Oversize) && stage.now.at >= self.piece_at {
            self.piece_at = stage.now.at + PIECE_EVERY;
            send_oversized_piece(stage);
        }
        if ![Lie::FloodProposals, Lie::FloodHeaders, Lie::FloodClosings].into_iter().any(|lie| stage.is_on(lie)) {
            return;
        }
        if self.chain.is_empty() {
            self.chain = far_chain(stage);
        }
        let Some(closing) = self.chain.last().cloned() else { return };
        if stage.is_on(Lie::FloodProposals) && self.proposed_in < stage.running {
            self.proposed_in = stage.running;
            self.flood_collectors(stage);
        }
        if stage.is_on(Lie::FloodHeaders) {
            self.flood_leader(stage);
        }
        if stage.is_on(Lie::FloodClosings) && stage.now.at >= self.closing_at {
            self.closing_at = stage.now.at + CLOSING_EVERY;
            let successor = stage.keys(stage.duty(stage.running + 1).map(|duty| duty.leader));
            stage.send(successor, Message::Propose { fragment: closing, origins: Vec::new() });
            stage.report(Lie::FloodClosings, stage.running, Vec::new());
        }
    }

    /// When it next has something to send.
    pub fn deadline(&self, stage: &Stage) -> Moment {
        let floods = stage.is_on(Lie::FloodClosings) && !self.chain.is_empty();
        if floods { self.closing_at } else { Moment::NEVER }
    }

    /// Names each gateway on duty as the collector for fragments that will not be saved for minutes.
    fn flood_collectors(&self, stage: &mut Stage) {
        let (Some(me), Some(duty)) = (stage.me(), stage.duty(stage.running)) else { return };
        for collector in duty.witnesses.into_iter().chain([duty.leader]) {
            let origins = vec![Origin { gateway: me, first: 0, count: 0, taken: 0, collector }];
            for fragment in &self.chain[..PROPOSALS] {
                let message = Message::Propose { fragment: fragment.clone(), origins: origins.clone() };
                stage.send(stage.keys([collector]), message);
            }
        }
        stage.report(Lie::FloodProposals, stage.running, Vec::new());
    }

    /// Shows the running leader header after header.
    fn flood_leader(&mut self, stage: &mut Stage) {
        let elapsed = stage.now.at - std::mem::replace(&mut self.headers_at, stage.now.at);
        let leader = stage.keys(stage.duty(stage.running).map(|duty| duty.leader));
        for _ in 0..(elapsed.min(HEADERS_ROUND) * HEADERS as u64).micros().div_ceil(HEADERS_ROUND.micros()) {
            self.next_header = (self.next_header + 1) % HEADERS;
            let fragment = self.chain[self.next_header].clone();
            stage.send(leader.clone(), Message::Propose { fragment, origins: Vec::new() });
        }
        stage.report(Lie::FloodHeaders, stage.running, Vec::new());
    }
}

/// The fragments for its last slot in the schedule, or none if that is not far.
fn far_chain(stage: &Stage) -> Vec<Arc<Fragment>> {
    let far = (stage.running + FAR_SLOTS).until(stage.schedule.end_slot());
    let Some(slot) = far.rev().find(|slot| stage.leads(*slot)) else { return Vec::new() };
    let mut parent = Header { slot, closing: false, ..Header::genesis(stage.chain()) };
    let sign = |number| {
        let fragment = Fragment::sign(stage.chain(), &stage.key, &parent, None, Entries::default(), number == HEADERS);
        parent = fragment.header().header;
        Arc::new(fragment)
    };
    (0..=HEADERS).map(sign).collect()
}

/// Forwards valid transactions in one piece that is over half of what a fragment may hold.
fn send_oversized_piece(stage: &mut Stage) {
    let (slot, count) = (stage.running, MAX_FRAGMENT_BYTES / 2 / MAX_PAYLOAD_BYTES);
    let payload = vec![0; MAX_PAYLOAD_BYTES];
    let sign = |nonce| Transaction::sign(stage.chain(), &stage.key, nonce as u64, slot + 1, &payload).ok();
    let transactions: Vec<Transaction> = (0..count).filter_map(sign).collect();
    let piece = Message::Forward {
        slot,
        stream: 0,
        from: 0,
        to: count as u64,
        entries: transactions.iter().collect(),
        relies_on: Vec::new(),
        signed: false,
        copied: false,
    };
    stage.send(stage.keys(stage.duty(slot).map(|duty| duty.leader)), piece);
    stage.report(Lie::Oversize, slot, Vec::new());
}
