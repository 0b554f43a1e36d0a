//! Notes, outside the node's data, which signed headers leave it and which proofs it gets.

use std::{collections::VecDeque, fs::File, io::Write, path::Path, sync::Arc};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{Config, Input, Machine, Message, Node, Now, Output, Status};
use tidewater_rules::{GatewayId, Offence, Schedule, Signature, SignedHeader};
use tokio::sync::watch;

use super::Switches;
use crate::clock::unix_micros;

const FILE: &str = "notes.jsonl";
/// A header that is sent again among this many is noted once.
const REMEMBERED: usize = 256;

/// Each with the true Unix microseconds.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    Sent(u64, Box<SignedHeader>),
    Proof(u64, Arc<Offence>),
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
    node: Node,
    switches: watch::Receiver<Switches>,
    notes: Notes,
    recent: VecDeque<Signature>,
}

impl Tap {
    pub fn new(node: Node, _: &Config, _: &Schedule, switches: watch::Receiver<Switches>, notes: Notes) -> Tap {
        Tap { node, switches, notes, recent: VecDeque::new() }
    }

    fn sent(&mut self, header: &SignedHeader) {
        if !self.recent.contains(&header.signature) {
            self.recent.truncate(REMEMBERED);
            self.recent.push_front(header.signature);
            self.notes.write(&Note::Sent(unix_micros(), Box::new(*header)));
        }
    }

    fn note(&mut self, output: &Output) {
        let lying = || self.switches.borrow().actions.iter().any(|action| action.is_lie());
        match output {
            Output::Offence(offence) => self.notes.write(&Note::Proof(unix_micros(), offence.clone())),
            Output::Send { message: Message::Propose { fragment, .. }, .. } => self.sent(fragment.header()),
            Output::Send { message: Message::Placed { header, .. }, .. } => self.sent(header),
            Output::Send { message: Message::Log(segment), .. } if lying() => {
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
        self.node.handle(now, input);
    }

    fn poll(&mut self, now: Now) -> Vec<Output> {
        let outputs = self.node.poll(now);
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
