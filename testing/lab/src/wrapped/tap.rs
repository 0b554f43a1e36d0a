//! Switches a node's lies on and off, and notes, outside its data, which headers leave it and which proofs it gets.

use std::{collections::VecDeque, fs::File, io::Write, path::Path, sync::Arc};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewater_liars::{Deed, Liar, Lie};
use tidewater_net::{Class, Network};
use tidewater_node::Role;
use tidewater_protocol::{Client, Input, LedgerWord, Machine, Message, Moment, Now, Output, Span, Status};
use tidewater_rules::{
    ArmVote, Board, GatewayId, Holdings, Offence, Predecessor, Refusal, Signature, SignedHeader, Slot, Transaction,
};
use tokio::sync::watch;

use super::{Peer, Switches};
use crate::scenario::Action;

const FILE: &str = "notes.jsonl";
/// A header that is sent again among this many is noted once.
const REMEMBERED: usize = 256;
const COMPLAIN_EVERY: Span = Span::from_ms(200);
/// The first bytes by which nodes route messages to their decoders.
const CHANNELS: [u8; 6] = [0x30, 0x31, 0x32, 0x33, 0x34, 0x52];

/// Each with the true Unix microseconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    Sent(u64, Box<SignedHeader>),
    Proof(u64, Arc<Offence>),
    Deed(u64, Deed),
}

/// The notes of a node and of its twin. A line that a kill has cut short is left out.
pub fn read_notes(config_file: &Path) -> Vec<Note> {
    let files = [config_file.with_file_name(FILE), config_file.with_file_name("twin").join(FILE)];
    let texts = files.map(|file| std::fs::read_to_string(file).unwrap_or_default());
    texts.iter().flat_map(|text| text.lines()).filter_map(|line| serde_json::from_str(line).ok()).collect()
}

pub struct Notes(File);

impl Notes {
    pub fn open(config_file: &Path) -> Result<Notes> {
        Ok(Notes(File::options().create(true).append(true).open(config_file.with_file_name(FILE))?))
    }

    pub fn write(&self, note: &Note) {
        let line = serde_json::to_string(note).expect("a note is JSON") + "\n";
        (&self.0).write_all(line.as_bytes()).expect("the lab's folder is writable");
    }
}

/// What a [`Tap`] needs from around its node, which may be real or simulated.
pub trait Backstage: Send + Sync {
    fn switches(&self) -> watch::Receiver<Switches>;
    /// `None` until the node listens.
    fn network(&self) -> Option<&Arc<Network>>;
    fn peers(&self) -> &[Peer];
    /// The true time.
    fn unix_micros(&self) -> u64;
    fn note(&self, note: Note);
}

pub struct Tap {
    node: Liar,
    rig: Arc<dyn Backstage>,
    switches: watch::Receiver<Switches>,
    lying: bool,
    recent: VecDeque<Signature>,
    complain_at: Moment,
}

impl Tap {
    pub fn new(node: Liar, rig: Arc<dyn Backstage>) -> Tap {
        let mut switches = rig.switches();
        switches.mark_changed();
        Tap { node, rig, switches, lying: false, recent: VecDeque::new(), complain_at: Moment::from_micros(0) }
    }

    fn follow_switches(&mut self) {
        let Some(network) = self.rig.network().filter(|_| self.switches.has_changed().unwrap_or(false)) else {
            return;
        };
        let lies: Vec<Lie> =
            self.switches.borrow_and_update().actions.iter().filter_map(|action| action.lie()).collect();
        if !self.lying && !lies.is_empty() {
            self.lying = true;
            // An honest node knows only a few followers. A liar is given them all.
            let followers = || self.rig.peers().iter().filter(|peer| peer.role == Role::Follower);
            followers().for_each(|peer| network.set_address(peer.key, peer.address));
            self.node.introduce(followers().map(|peer| peer.key));
        }
        self.node.set(lies);
    }

    fn send_malformed(&mut self) {
        for (peer, bytes) in self.node.take_malformed() {
            let channel = CHANNELS[bytes.len() % CHANNELS.len()];
            if let Some(network) = self.rig.network() {
                network.send(&[peer], Class::Urgent, [&[channel], &bytes[..]].concat().into());
            }
        }
    }

    fn complain(&mut self, now: Now) {
        if now.at >= self.complain_at
            && self.switches.borrow().has(Action::Complain)
            && let Some(network) = self.rig.network()
        {
            self.complain_at = now.at + COMPLAIN_EVERY;
            let gateways = self.rig.peers().iter().filter(|peer| peer.role == Role::Gateway).map(|peer| peer.key);
            network.send(&Vec::from_iter(gateways), Class::Urgent, tidewater_relay::false_complaint(&self.node.key()));
        }
    }

    fn sent(&mut self, header: &SignedHeader) {
        if !self.recent.contains(&header.signature) {
            self.recent.truncate(REMEMBERED);
            self.recent.push_front(header.signature);
            self.rig.note(Note::Sent(self.rig.unix_micros(), Box::new(*header)));
        }
    }

    fn note(&mut self, output: &Output) {
        match output {
            Output::Offence(offence) => self.rig.note(Note::Proof(self.rig.unix_micros(), offence.clone())),
            Output::Send { message: Message::Propose { fragment, .. }, .. } => self.sent(fragment.header()),
            Output::Send { message: Message::Compact(compact), .. } => self.sent(&compact.header),
            Output::Send { message: Message::Placed { header, .. }, .. } => self.sent(header),
            Output::Send { message: Message::Log(segment), .. } if self.lying => {
                segment.fragments.iter().for_each(|fragment| self.sent(fragment.header()));
            }
            Output::Publish { segment, .. } => {
                segment.fragments.iter().for_each(|fragment| self.sent(fragment.header()))
            }
            _ => {}
        }
    }
}

impl Machine for Tap {
    fn handle(&mut self, now: Now, input: Input) {
        self.follow_switches();
        self.node.handle(now, input);
    }

    fn poll(&mut self, now: Now) -> Vec<Output> {
        self.follow_switches();
        let outputs = self.node.poll(now);
        self.send_malformed();
        self.complain(now);
        self.node.take_deeds().into_iter().for_each(|deed| self.rig.note(Note::Deed(self.rig.unix_micros(), deed)));
        outputs.iter().for_each(|output| self.note(output));
        outputs
    }

    fn deadline(&self) -> Moment {
        self.node.deadline()
    }

    fn status(&self, now: Now) -> Status {
        self.node.status(now)
    }

    fn alive(&self, now: Now) -> Vec<GatewayId> {
        self.node.alive(now)
    }

    fn screen(&mut self, now: Now, client: Client, transactions: &[Transaction]) -> Vec<(usize, Refusal)> {
        self.node.screen(now, client, transactions)
    }

    fn knows(&self, transactions: &[Transaction]) -> Vec<bool> {
        self.node.knows(transactions)
    }

    fn holds(&self, name: Predecessor) -> bool {
        self.node.holds(name)
    }

    fn gather_period(&self) -> Span {
        self.node.gather_period()
    }

    fn hear_ledger(&mut self, now: Now, word: LedgerWord) {
        self.node.hear_ledger(now, word);
    }

    fn dropped_arms(&self, slot: Slot) -> Vec<ArmVote> {
        self.node.dropped_arms(slot)
    }

    fn holdings(&self, now: Now, board: &Board) -> Holdings {
        self.node.holdings(now, board)
    }
}
