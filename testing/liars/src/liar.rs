//! Passes each input and output of the honest node through the lies that are on.

use fastrand::Rng;
use tidewater_protocol::{
    Client, Config, Input, LedgerWord, Machine, Message, Moment, Node, Now, Output, PooledBatch, Span, Status, check,
};
use tidewater_rules::{
    ArmVote, Board, GatewayId, Holdings, Offence, Predecessor, PublicKey, Refusal, Schedule, Slot, Transaction,
};

use crate::{
    Deed, Lie, appeals::FalseAppeals, hub::Hub, intake::Intake, junk::Junk, leader::Leader, nuisance::Nuisance,
    stage::Stage, wild, witness::Witness,
};

pub struct Liar {
    node: Node,
    stage: Stage,
    hub: Hub,
    intake: Intake,
    leader: Leader,
    witness: Witness,
    junk: Junk,
    nuisance: Nuisance,
    appeals: FalseAppeals,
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
            now: Now { at: Moment::START, unix_ms: 0 },
            running: Slot(0),
            alive: Vec::new(),
            followers: Default::default(),
            outputs: Vec::new(),
            deeds: Default::default(),
            reported: Default::default(),
        };
        let (hub, intake, leader, witness, junk, nuisance, appeals) = Default::default();
        Liar { node, stage, hub, intake, leader, witness, junk, nuisance, appeals, has_lied: false }
    }

    pub fn node(&self) -> &Node {
        &self.node
    }

    pub fn key(&self) -> PublicKey {
        self.stage.key.public()
    }

    /// Replaces the lies that are on. A second branch that has been begun is kept up until its slot ends.
    pub fn set(&mut self, lies: impl IntoIterator<Item = Lie>) {
        self.stage.lies = lies.into_iter().collect();
        self.has_lied |= !self.stage.lies.is_empty();
    }

    pub fn hides_seals(&self) -> bool {
        self.leader.hides_seals()
    }

    /// Gives up a second branch, and with it the hiding of its seals.
    pub fn repent(&mut self) {
        self.leader.drop_plot();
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
        // Lies are told about gateways' batches, whichever way those have come.
        if let Input::Message(checked) = &input
            && let Message::Pool { slot, batches, copied } = checked.message()
            && !stage.lies.is_empty()
        {
            let unpool = |batch: &PooledBatch| {
                Some((stage.schedule.key(batch.origin).ok()?, batch.clone().into_forward(*slot, *copied)))
            };
            let forwards = check(&stage.schedule, &stage.key.public(), batches.iter().filter_map(unpool).collect());
            return forwards.into_iter().flatten().for_each(|forward| self.handle(now, Input::Message(forward)));
        }
        match &input {
            Input::Funds(funds) if stage.is_on(Lie::Freeload) => {
                let mut pretended = (**funds).clone();
                pretended.purses.iter_mut().for_each(|purse| purse.available = u64::MAX);
                return self.node.handle(now, Input::Funds(pretended.into()));
            }
            Input::Schedule(schedule) => stage.schedule = schedule.clone(),
            Input::Peers(peers) => peers.iter().for_each(|peer| stage.meet(*peer)),
            Input::Message(checked) => {
                self.leader.hear(stage, checked.message());
                self.witness.hear(stage, checked.message());
                self.junk.hear(stage, checked.message());
                self.appeals.hear(stage, checked);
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
        let mut outputs = self.node.poll(now);
        outputs = outputs.into_iter().filter_map(|output| self.hub.send(&mut self.stage, output)).collect();
        for mut output in outputs.into_iter().chain(self.hub.release(&self.stage)) {
            // Plots are made of whole fragments.
            if let Output::Send { message, .. } = &mut output
                && let Message::Compact(compact) = message
                && !self.stage.is_on(Lie::Wild)
                && let Some(fragment) = self.node.fragment(&compact.header.hash())
            {
                *message = Message::Propose { fragment, origins: compact.origins() };
            }
            if let Output::Offence(offence) | Output::Send { message: Message::Offence(offence), .. } = &output
                && self.is_against_itself(offence)
            {
                continue;
            }
            if let Output::Total(signed) | Output::Send { message: Message::Total(signed), .. } = &output
                && self.stage.is_on(Lie::Freeload)
                && Some(signed.total.gateway) == self.stage.me()
            {
                continue;
            }
            let output = wild::rewrite(&mut self.stage, output);
            if let Some(output) = output.and_then(|output| self.witness.rewrite(&mut self.stage, output)) {
                self.leader.rewrite(&mut self.stage, output);
            }
        }
        self.leader.poll(&mut self.stage);
        self.junk.poll(&mut self.stage);
        self.nuisance.poll(&mut self.stage);
        self.appeals.poll(&mut self.stage);
        std::mem::take(&mut self.stage.outputs)
    }

    /// The honest node ticks often enough for the timers of most lies.
    fn deadline(&self) -> Moment {
        self.node.deadline().min(self.nuisance.deadline(&self.stage)).min(self.hub.deadline())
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
