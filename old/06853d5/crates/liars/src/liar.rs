//! Passes each input and output of the honest node through the lies that are on.

use fastrand::Rng;
use tidewater_protocol::{Config, Input, Machine, Message, Node, Now, Output, Status};
use tidewater_rules::{GatewayId, Offence, PublicKey, Schedule};

use crate::{Deed, Lie, intake::Intake, junk::Junk, leader::Leader, stage::Stage, witness::Witness};

pub struct Liar {
    node: Node,
    stage: Stage,
    intake: Intake,
    leader: Leader,
    witness: Witness,
    junk: Junk,
    /// From its first lie on, it passes on no proof against itself.
    has_lied: bool,
}

impl Liar {
    /// With no lie on, it is the honest node.
    pub fn new(node: Node, config: &Config, schedule: &Schedule) -> Liar {
        let stage = Stage {
            key: config.key.clone(),
            schedule: schedule.clone(),
            lies: Default::default(),
            rng: Rng::with_seed(config.seed),
            now: Now { micros: 0, unix_ms: 0 },
            running: 0,
            alive: Vec::new(),
            followers: Default::default(),
            outputs: Vec::new(),
            deeds: Default::default(),
            reported: Default::default(),
        };
        let (intake, leader, witness, junk) = Default::default();
        Liar { node, stage, intake, leader, witness, junk, has_lied: false }
    }

    /// Replaces the lies that are on. A second branch that has been begun is kept up until its slot ends.
    pub fn set(&mut self, lies: impl IntoIterator<Item = Lie>) {
        self.stage.lies = lies.into_iter().collect();
        self.has_lied |= !self.stage.lies.is_empty();
    }

    /// Adds followers to those that it has met by itself. The driver must be able to reach them.
    pub fn introduce(&mut self, followers: impl IntoIterator<Item = PublicKey>) {
        followers.into_iter().for_each(|key| self.stage.meet(key));
    }

    /// The lies that have fired since the last call.
    pub fn take_deeds(&mut self) -> Vec<Deed> {
        self.stage.deeds.drain(..).collect()
    }

    /// Under [`Lie::Junk`], damaged encodings of messages, for the driver to send as they are.
    pub fn take_malformed(&mut self) -> Vec<(PublicKey, Vec<u8>)> {
        self.junk.malformed.drain(..).collect()
    }

    fn is_against_itself(&self, offence: &Offence) -> bool {
        offence.offender(&self.stage.schedule).ok() == self.stage.me()
    }
}

impl Machine for Liar {
    fn handle(&mut self, now: Now, input: Input) {
        let stage = &mut self.stage;
        stage.now = now;
        match &input {
            Input::Schedule(schedule) => stage.schedule = schedule.clone(),
            Input::Peers(peers) => peers.iter().for_each(|peer| stage.meet(*peer)),
            Input::Message(checked) => {
                self.leader.hear(stage, checked.message());
                self.witness.hear(stage, checked.message());
                self.junk.hear(stage, checked.message());
            }
            _ => {}
        }
        if let Some(input) = self.intake.admit(stage, input) {
            self.node.handle(now, input);
        }
    }

    fn poll(&mut self, now: Now) -> Vec<Output> {
        if !self.has_lied {
            return self.node.poll(now);
        }
        (self.stage.now, self.stage.running, self.stage.alive) = (now, self.status(now).slot, self.alive(now));
        for input in self.intake.release(&self.stage) {
            self.node.handle(now, input);
        }
        for output in self.node.poll(now) {
            if let Output::Offence(offence) | Output::Send { message: Message::Offence(offence), .. } = &output
                && self.is_against_itself(offence)
            {
                continue;
            }
            if let Some(output) = self.witness.rewrite(&mut self.stage, output) {
                self.leader.rewrite(&mut self.stage, output);
            }
        }
        self.leader.poll(&mut self.stage);
        self.junk.poll(&mut self.stage);
        std::mem::take(&mut self.stage.outputs)
    }

    /// The honest node ticks often enough for the lies' own timers.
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
