//! What one gateway was given in a run, to be played to a fresh one with damage done to it.
//!
//! On replay every signature counts as good, so each damaged message is one that its signers really sent.

use tidewater_protocol::{Config, Input, Machine, Message, Moment, Node, Now, Output, Status, check};
use tidewater_rules::{
    Hash, PublicKey, Purpose, Recovered, Schedule, Scheme, SecretKey, Signature, SignatureCheck, Votes,
};

use crate::{Plan, world::World};

/// Takes every signature for good.
pub struct Credulous;

impl Scheme for Credulous {
    fn sign(&self, _: &Hash, _: Purpose, _: &SecretKey, _: &[u8]) -> Signature {
        Signature([0; 64])
    }

    fn verify(&self, _: &Hash, _: &[SignatureCheck]) -> bool {
        true
    }
}

pub struct Tape {
    pub config: Config,
    pub schedule: Schedule,
    /// Each with its time and its sender, encoded.
    pub messages: Vec<(Now, PublicKey, Vec<u8>)>,
}

impl Tape {
    /// The messages that reach `host` until the plan's faults are over. No fault may restart it.
    pub fn record(plan: &Plan, host: usize) -> Tape {
        let mut world = World::new(plan, false);
        world.hosts[host].tape = Some(Vec::new());
        world.play_faults();
        let host = world.hosts.swap_remove(host);
        let config = host.process.expect("the host is running").config;
        Tape { config, schedule: host.schedule.with_scheme(&Credulous), messages: host.tape.unwrap_or_default() }
    }

    /// Plays the messages after `edit` has had each with its number, and gives the node's last status.
    pub fn replay(&self, mut edit: impl FnMut(usize, &mut Vec<u8>)) -> Status {
        let recovered = Recovered { votes: Some(Votes::default()), ..Recovered::empty(self.schedule.chain()) };
        let mut now = Now { at: Moment::START, unix_ms: self.schedule.genesis().time_ms };
        let mut node = Node::new(self.config.clone(), self.schedule.clone(), recovered, now);
        for (number, (at, from, bytes)) in self.messages.iter().enumerate() {
            let mut bytes = bytes.clone();
            edit(number, &mut bytes);
            now = *at;
            let messages = borsh::from_slice::<Message>(&bytes).into_iter().map(|message| (*from, message)).collect();
            for checked in check(&self.schedule, &self.config.key.public(), messages).into_iter().flatten() {
                node.handle(now, Input::Message(checked));
            }
            // The second poll lets out what the sync has released.
            for _ in 0..2 {
                for output in node.poll(now) {
                    if let Output::Sync(sync) = output {
                        node.handle(now, Input::Synced(sync));
                    }
                }
            }
        }
        node.status(now)
    }
}
