//! A node that sends its peers rubbish beside its honest work.

use std::{collections::VecDeque, sync::Arc};

use fastrand::Rng;
use tidewater_protocol::{Message, Moment, Origin, Span};
use tidewater_rules::{
    ArmVote, Certificate, Fragment, FragmentId, Hash, Header, MAX_FRAGMENT_BYTES, MAX_PAYLOAD_BYTES, Offence, Position,
    PublicKey, SecretKey, Segment, SignedHeader, Slot, Transaction, Vote, VoteKind, encode,
};

use crate::{Lie, stage::Stage};

const PERIOD: Span = Span::from_ms(10);
/// How many peers get each piece.
const FANOUT: usize = 4;
const KEPT: usize = 64;
/// One oversized message in this many is over half a megabyte.
const HUGE_ONE_IN: u32 = 12;

#[derive(Default)]
pub struct Junk {
    heard: Vec<Message>,
    next_at: Moment,
    pub malformed: VecDeque<(PublicKey, Vec<u8>)>,
}

/// Changes an encoding in one of the ways that trip decoders up.
pub fn damage(rng: &mut Rng, bytes: &mut Vec<u8>) {
    // Tags, lengths and numbers gather at the front.
    let reach = if rng.bool() { bytes.len().min(160) } else { bytes.len() };
    let at = rng.usize(..=reach);
    let width = [1, 4, 8][rng.usize(..3)].min(bytes.len() - at);
    match rng.u32(..7) {
        0 => bytes.truncate(at),
        1 => bytes.insert(at, rng.u8(..)),
        2 => drop(bytes.drain(at..at + width)),
        3 => bytes[at..at + width].fill(0xff),
        4 => bytes[at..at + width].fill(0),
        5 => rng.fill(&mut bytes[at..at + width]),
        _ => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << rng.u32(..8)),
    }
}

impl Junk {
    pub fn hear(&mut self, stage: &mut Stage, message: &Message) {
        // These two speak for their sender, so repeating another node's would be a lie and not a replay.
        if !stage.is_on(Lie::Junk) || matches!(message, Message::Presence(_) | Message::Horizon { .. }) {
            return;
        }
        if self.heard.len() < KEPT {
            self.heard.push(message.clone());
        } else if stage.rng.u32(..8) == 0 {
            self.heard[stage.rng.usize(..KEPT)] = message.clone();
        }
    }

    pub fn poll(&mut self, stage: &mut Stage) {
        if !stage.is_on(Lie::Junk) || stage.now.at < self.next_at {
            return;
        }
        self.next_at = stage.now.at + PERIOD;
        let replayed = stage.rng.choice(&self.heard).cloned();
        let message = match replayed.filter(|_| stage.rng.bool()) {
            Some(replayed) => replayed,
            None if stage.rng.u32(..8) == 0 => oversized(stage),
            None => forged(stage),
        };
        let peers = stage.peers();
        let mut to = stage.rng.choose_multiple(peers, FANOUT);
        if let Message::Forward { slot, .. } = message {
            to.extend(stage.keys(stage.duty(slot).map(|duty| duty.leader)));
        }
        if let Some(peer) = to.first().filter(|_| self.malformed.len() < KEPT) {
            let mut bytes = encode(&message);
            damage(&mut stage.rng, &mut bytes);
            self.malformed.push_back((*peer, bytes));
        }
        stage.send(to, message);
        stage.report(Lie::Junk, stage.running, Vec::new());
    }
}

/// Forgeries are not signed with its own key, or damage to the signer's number could turn one into a true statement.
fn stranger() -> SecretKey {
    SecretKey::from_seed([7; 32])
}

pub fn forged_transaction(stage: &Stage, nonce: u64, expiry: Slot, payload: usize) -> Option<Transaction> {
    let signed = Transaction::sign(stage.chain(), &stage.key, nonce, expiry, &vec![0; payload]).ok()?;
    let mut bytes = signed.bytes().to_vec();
    bytes[signed.bytes().len() - 64] ^= 1;
    Transaction::parse(bytes.into()).ok()
}

/// A fragment of the running slot under a signature that is not its leader's, with a transaction under none.
fn forged_fragment(stage: &mut Stage, payloads: &[usize]) -> Fragment {
    let (slot, nonce) = (stage.running, stage.rng.u64(..));
    let forge = |payload: &usize| forged_transaction(stage, nonce, slot + 5, *payload);
    let transactions: Vec<_> = payloads.iter().filter_map(forge).collect();
    let parent = Header { slot, sequence: stage.rng.u32(..200), closing: false, ..Header::genesis(stage.chain()) };
    Fragment::sign(stage.chain(), &stranger(), &parent, None, transactions.iter().collect(), false)
}

fn forged(stage: &mut Stage) -> Message {
    let (slot, fragment) = (stage.running, Arc::new(forged_fragment(stage, &[48])));
    let header: SignedHeader = *fragment.header();
    let witnesses = stage.duty(slot).map(|duty| duty.witnesses).unwrap_or_default();
    let victim = witnesses.into_iter().find(|id| Some(*id) != stage.me()).unwrap_or_default();
    let id = FragmentId { position: Position { slot, sequence: stage.rng.u32(..) }, hash: Hash::ZERO };
    match stage.rng.u32(..7) {
        0 => Message::Forward {
            slot,
            stream: 0,
            from: 0,
            to: 1,
            entries: fragment.entries().clone(),
            relies_on: Vec::new(),
            signed: true,
            copied: true,
        },
        1 => Message::Propose { fragment, origins: Vec::new() },
        2 => Message::Vote(Vote::sign(stage.chain(), &stranger(), victim, VoteKind::Receipt, id)),
        3 => Message::Arm(ArmVote::sign(stage.chain(), &stranger(), victim, slot + 1, Slot(0))),
        4 => Message::Offence(Arc::new(Offence::ConflictingHeaders(
            header,
            SignedHeader { header: Header { closing: true, ..header.header }, ..header },
        ))),
        5 => Message::Log(Segment { fragments: vec![fragment], certificates: Vec::new() }),
        _ => {
            let mut signatures: Vec<_> = witnesses.iter().map(|id| (*id, header.signature)).collect();
            signatures.sort_unstable();
            let certificate = Arc::new(Certificate { kind: VoteKind::Receipt, header, signatures });
            Message::Certified { certificate, vote: true }
        }
    }
}

fn oversized(stage: &mut Stage) -> Message {
    if stage.rng.u32(..HUGE_ONE_IN) == 0 {
        let payloads = [MAX_PAYLOAD_BYTES; MAX_FRAGMENT_BYTES / MAX_PAYLOAD_BYTES + 1];
        let entries = forged_fragment(stage, &payloads).entries().clone();
        return Message::Forward {
            slot: stage.running,
            stream: 0,
            from: 0,
            to: u64::MAX,
            entries,
            relies_on: Vec::new(),
            signed: true,
            copied: true,
        };
    }
    let fragment = Arc::new(forged_fragment(stage, &[]));
    if stage.rng.bool() {
        Message::Headers(vec![*fragment.header(); 500])
    } else {
        let origin = Origin { gateway: 0, first: u32::MAX, count: u32::MAX, taken: u64::MAX, collector: 0 };
        Message::Propose { fragment, origins: vec![origin; 1_000] }
    }
}
