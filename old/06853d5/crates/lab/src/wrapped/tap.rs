//! Switches a node's lies on and off, and notes, outside its data, which headers leave it and which proofs it gets.

use std::{collections::VecDeque, fs::File, io::Write, path::Path, sync::Arc};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewater_liars::{Deed, Liar, Lie};
use tidewater_net::Class;
use tidewater_node::Role;
use tidewater_protocol::{Input, Machine, Message, Now, Output, Status};
use tidewater_rules::{GatewayId, Offence, Signature, SignedHeader};
use tokio::sync::watch;

use super::{Rig, Switches};
use crate::clock::unix_micros;

const FILE: &str = "notes.jsonl";
/// A header that is sent again among this many is noted once.
const REMEMBERED: usize = 256;
/// The first bytes by which nodes route messages to their decoders.
const CHANNELS: [u8; 5] = [0x10, 0x11, 0x12, 0x13, 0x52];

/// Each with the true Unix microseconds.
#[derive(Debug, Serialize, Deserialize)]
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

#[derive(Clone)]
pub struct Notes(Arc<File>);

impl Notes {
    pub fn open(config_file: &Path) -> Result<Notes> {
        Ok(Notes(Arc::new(File::options().create(true).append(true).open(config_file.with_file_name(FILE))?)))
    }

    fn write(&self, note: &Note) {
        let line = serde_json::to_string(note).expect("a note is JSON") + "\n";
        (&*self.0).write_all(line.as_bytes()).expect("the lab's folder is writable");
    }
}

pub struct Tap {
    node: Liar,
    rig: Arc<Rig>,
    switches: watch::Receiver<Switches>,
    lying: bool,
    notes: Notes,
    recent: VecDeque<Signature>,
}

impl Tap {
    pub(super) fn new(node: Liar, rig: Arc<Rig>, notes: Notes) -> Tap {
        let mut switches = rig.switches.subscribe();
        switches.mark_changed();
        Tap { node, rig, switches, lying: false, notes, recent: VecDeque::new() }
    }

    fn follow_switches(&mut self) {
        let Some(network) = self.rig.network.get().filter(|_| self.switches.has_changed().unwrap_or(false)) else {
            return;
        };
        let lies: Vec<Lie> =
            self.switches.borrow_and_update().actions.iter().filter_map(|action| action.lie()).collect();
        if !self.lying && !lies.is_empty() {
            self.lying = true;
            // An honest node knows only a few followers. A liar is given them all.
            let followers = || self.rig.surroundings.peers.iter().filter(|peer| peer.role == Role::Follower);
            followers().for_each(|peer| network.set_address(peer.key, peer.address));
            self.node.introduce(followers().map(|peer| peer.key));
        }
        self.node.set(lies);
    }

    fn send_malformed(&mut self) {
        for (peer, bytes) in self.node.take_malformed() {
            let channel = CHANNELS[bytes.len() % CHANNELS.len()];
            if let Some(network) = self.rig.network.get() {
                network.send(&[peer], Class::Urgent, [&[channel], &bytes[..]].concat().into());
            }
        }
    }

    fn sent(&mut self, header: &SignedHeader) {
        if !self.recent.contains(&header.signature) {
            self.recent.truncate(REMEMBERED);
            self.recent.push_front(header.signature);
            self.notes.write(&Note::Sent(unix_micros(), Box::new(*header)));
        }
    }

    fn note(&mut self, output: &Output) {
        match output {
            Output::Offence(offence) => self.notes.write(&Note::Proof(unix_micros(), offence.clone())),
            Output::Send { message: Message::Propose { fragment, .. }, .. } => self.sent(fragment.header()),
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
        self.node.take_deeds().into_iter().for_each(|deed| self.notes.write(&Note::Deed(unix_micros(), deed)));
        outputs.iter().for_each(|output| self.note(output));
        outputs
    }

    fn deadline(&self) -> u64 {
        self.node.deadline()
    }

    fn status(&self, now: Now) -> Status {
        self.node.status(now)
    }

    fn alive(&self, now: Now) -> Vec<GatewayId> {
        self.node.alive(now)
    }
}
