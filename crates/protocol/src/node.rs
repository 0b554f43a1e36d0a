//! A node: what every node does, and the gateway's part if it is one.

use std::sync::Arc;

use tidewater_fees::Budget;
use tidewater_rules::{
    ArmVote, Board, Fragment, FragmentId, GatewayId, Hash, Holdings, Predecessor, PublicKey, Record, Recovered,
    Refusal, Schedule, Slot, Transaction,
};
use tidewater_safety::Chain;
use tidewater_saving::BEHIND;

use crate::{
    Client, Config, Input, LedgerWord, Machine, Message, Moment, Now, Output, Span, Status, Submission, UnreadyReason,
    context::Context,
    evidence::EquivocationDetector,
    gateway::Gateway,
    sync::{epochs::Epochs, recency::Recency, repair::Repair},
};

const FOLLOWER_TICK: Span = Span::from_ms(400);
const MAX_SAMPLE: usize = 32;

/// The state that followers and gateways have in common.
pub(crate) struct Base {
    pub ctx: Context,
    pub chain: Chain,
    pub repair: Repair,
    pub evidence: EquivocationDetector,
    pub recency: Recency,
}

impl Base {
    /// A running chain makes a checkpoint every second.
    pub fn lacks_finality(&self, now: Moment) -> bool {
        now.since(self.chain.final_at) > 3 * BEHIND
    }
}

pub struct Node {
    base: Base,
    gateway: Option<Gateway>,
    sample: Vec<PublicKey>,
    epochs: Epochs,
    /// The last slot that it has followed as it ran: in time by the clock, or by the relay.
    live_slot: Slot,
}

impl Node {
    pub fn new(config: Config, schedule: Schedule, recovered: Recovered, now: Now) -> Node {
        let mut ctx = Context::new(config.key.clone(), schedule, config.seed, now);
        let mut evidence = EquivocationDetector::new(&recovered);
        let mut chain = Chain::new(recovered.checkpoint, ctx.now);
        let mut witnessed = Vec::new();
        for record in recovered.records {
            match record {
                Record::Fragment(fragment) => chain.insert(&mut ctx, fragment, true),
                Record::Certificate(certificate) => chain.certify(&mut ctx, certificate),
                Record::Witnessed(id) => witnessed.push(id),
                Record::Votes(_) => {}
            }
        }
        ctx.outputs().clear();
        let mut votes = recovered.votes.filter(|_| config.gateway);
        ctx.recall_notes(recovered.notes);
        ctx.recall_disk(&mut votes, recovered.ticket.is_some(), &chain, &witnessed);
        let gateway = config.gateway.then(|| Gateway::new(&mut ctx, &chain, &config, votes, witnessed));
        evidence.follow_schedule(&ctx.schedule);
        let base = Base { ctx, chain, repair: Repair::default(), evidence, recency: Recency::default() };
        Node { base, gateway, sample: Vec::new(), epochs: Epochs::default(), live_slot: Slot(0) }
    }

    /// A fragment above the last checkpoint.
    pub fn fragment(&self, hash: &Hash) -> Option<Arc<Fragment>> {
        self.base.chain.link(hash).map(|link| link.fragment.clone())
    }

    /// Its own account of its fees.
    pub fn budget(&self) -> &Budget<Client> {
        &self.base.ctx.saving.budget
    }

    /// The time by a source that does not come the way of the log, and so is not late with it.
    fn wall_ms(&self, now: Now) -> u64 {
        let (word, heard_at) = self.base.ctx.ledger;
        // The chain runs by the gateways' clocks, even where the ledger disagrees.
        let ledger_ms = word.unix_ms.filter(|_| self.gateway.is_none());
        ledger_ms.map_or(now.unix_ms, |ms| ms.saturating_add(now.at.since(heard_at).ms()))
    }

    fn hindrance(&self, now: Now) -> Option<UnreadyReason> {
        let (Base { ctx, chain, repair, recency, .. }, gateway) = (&self.base, self.gateway.as_ref());
        let (held, clock_ms) = (chain.held().header.slot, gateway.map_or(now.unix_ms, |gateway| gateway.clock_ms(ctx)));
        if ctx.needed_rules(chain.running(), clock_ms).is_some() {
            return Some(UnreadyReason::LacksRules);
        }
        // A log also grows while its node catches up. So a slot that has outlasted its time must be known to be running.
        let is_running = || gateway.map_or(self.live_slot == held, |gateway| gateway.is_level(&self.base));
        let is_current =
            held + 1 >= ctx.schedule.genesis().slot_at(clock_ms) || (held == chain.running() && is_running());
        let of_the_log = if repair.lag(ctx) >= BEHIND {
            Some(UnreadyReason::CatchingUp)
        } else if now.at.since(chain.progress_at) >= BEHIND || chain.running() == Slot(0) {
            Some(UnreadyReason::StandsStill)
        } else {
            (!is_current || recency.is_late(now.at, self.wall_ms(now))).then_some(UnreadyReason::CatchingUp)
        };
        // A follower can still follow gateways of an earlier release.
        if (gateway.is_some() || of_the_log.is_some()) && ctx.awaited_rules(chain.running(), clock_ms).is_some() {
            return Some(UnreadyReason::RetiredRules);
        }
        let Some(gateway) = gateway else {
            // A leader and its witnesses can go on saving behind a partition, on a branch that the rest have given up.
            let of_the_branch = self.base.lacks_finality(now.at).then_some(UnreadyReason::NothingFinal);
            return ctx.disk_is_stuck().then_some(UnreadyReason::DiskStuck).or(of_the_log).or(of_the_branch);
        };
        let other = of_the_log.or_else(|| gateway.why_users_should_leave(&self.base));
        let other = other.or_else(|| gateway.lacks_voters(&self.base).then_some(UnreadyReason::NoQuorum));
        // In the last slot of its schedule it takes no further duty, but still serves.
        gateway.why_unfit(&self.base).filter(|unfit| *unfit != UnreadyReason::PastSchedule || other.is_some()).or(other)
    }

    pub(crate) fn receive(&mut self, from: PublicKey, message: Message) {
        let Base { ctx, chain, repair, evidence, recency } = &mut self.base;
        evidence.observe(ctx, &from, &message);
        match &message {
            Message::Fetch { after, tip } => repair.serve(ctx, chain, from, *after, *tip),
            Message::Log(segment) => {
                // A leader can sign any number of fragments for a slot that nobody has armed.
                let certified = segment.certificates.iter().map(|certificate| certificate.header.slot);
                let expected = self.gateway.as_ref().map_or(Slot(0), Gateway::highest_slot);
                let by_the_clock = ctx.schedule.genesis().slot_at(ctx.unix_ms);
                let last_slot = certified.chain([chain.running(), expected]).fold(by_the_clock, Slot::max);
                let fragments = || segment.fragments.iter().filter(|fragment| fragment.header().slot <= last_slot);
                let is_new = |id: FragmentId| id.position > chain.root().position && chain.link(&id.hash).is_none();
                let news = fragments().any(|fragment| is_new(fragment.id()));
                fragments().for_each(|fragment| chain.insert(ctx, fragment.clone(), false));
                segment.certificates.iter().for_each(|certificate| chain.certify(ctx, certificate.clone()));
                if from != ctx.public_key() {
                    repair.answered(ctx, chain, from, segment, news);
                } else {
                    repair.relayed(ctx, chain, segment, news);
                    self.live_slot = fragments().map(|relayed| relayed.header().slot).fold(self.live_slot, Slot::max);
                }
            }
            Message::Certified { certificate, .. } | Message::Horizon { floor: certificate, .. } => {
                chain.certify(ctx, certificate.clone());
            }
            Message::WantEpoch { slot } => self.epochs.serve(ctx, from, *slot),
            Message::Epoch(epoch) => Epochs::hear(ctx, epoch),
            Message::WantEnd { sent_ms } => {
                if let Some(gateway) = &self.gateway {
                    recency.answer(ctx, from, *sent_ms, gateway.is_leading());
                }
            }
            Message::End { sent_ms, end, age_ms } if ctx.schedule.id_of(&from).is_some() => {
                recency.hear(ctx.now, *sent_ms, *end, *age_ms);
            }
            Message::Receipts(receipts) if self.gateway.is_some() => {
                let sender = ctx.schedule.id_of(&from);
                if receipts.iter().all(|receipt| Some(receipt.signer) == sender) {
                    ctx.outputs().push(Output::Receipts(receipts.clone()));
                }
            }
            Message::Headers(_) => evidence.called_by(from),
            Message::Seal(seal) => chain.certify(ctx, seal.floor.clone()),
            _ => {}
        }
        match &mut self.gateway {
            Some(gateway) => gateway.receive(&mut self.base, &from, message),
            None => self.base.chain.changes.clear(),
        }
    }
}

impl Machine for Node {
    fn handle(&mut self, now: Now, input: Input) {
        self.base.ctx.set_time(now);
        match (input, &mut self.gateway) {
            (Input::Message(checked), _) => self.receive(checked.sender(), checked.into_message()),
            (Input::Settled(segment), _) => {
                let Base { ctx, chain, .. } = &mut self.base;
                segment.fragments.iter().for_each(|fragment| chain.insert_settled(ctx, fragment.clone()));
                // It comes like the relay's, but is old.
                let live_slot = self.live_slot;
                self.receive(self.base.ctx.public_key(), Message::Log(segment));
                self.live_slot = live_slot;
            }
            (Input::Synced(sync), Some(gateway)) => {
                let wish = self.base.ctx.synced_wish;
                self.base.ctx.synced(sync);
                gateway.stirred |= self.base.ctx.synced_wish > wish;
            }
            (Input::Board(board), Some(gateway)) => {
                gateway.stirred |= board.armed.as_ref().is_some_and(|list| self.base.ctx.read_armed_slots(list));
                gateway.read_board(&mut self.base, board);
            }
            (Input::Board(board), None) => self.base.read_board_as_follower(board),
            (Input::DiskStalled(stalled), _) => self.base.ctx.disk_has_stalled = stalled,
            (Input::ReadDelay(delay), Some(_)) => self.base.ctx.set_read_delay(delay),
            (Input::ReadDelay(delay), None) => self.base.repair.read_delay = delay,
            (Input::Assembling(since), _) => self.base.repair.assembling_since = since,
            (Input::Peers(sample), _) => self.sample = sample.into_iter().take(MAX_SAMPLE).collect(),
            (Input::Schedule(schedule), gateway) => {
                self.base.evidence.follow_schedule(&schedule);
                self.base.ctx.schedule = schedule;
                if let Some(gateway) = gateway {
                    gateway.follow_schedule(&mut self.base.ctx, &self.base.chain);
                }
            }
            (input, Some(gateway)) => gateway.handle(&mut self.base, input),
            (Input::Submit(submissions), None) => {
                let refuse = |Submission { ticket, .. }| Output::Refused { ticket, refusal: Refusal::NotAGateway };
                self.base.ctx.outputs().extend(submissions.into_iter().map(refuse));
            }
            (_, None) => {}
        }
    }

    fn hear_ledger(&mut self, now: Now, word: LedgerWord) {
        self.base.ctx.hear_ledger(word, now.at);
    }

    fn poll(&mut self, now: Now) -> Vec<Output> {
        self.base.ctx.set_time(now);
        loop {
            while let Some(message) = self.base.ctx.saving.loopback.pop_front() {
                self.receive(self.base.ctx.public_key(), message);
            }
            let filled = self
                .gateway
                .as_mut()
                .map(|gateway| gateway.saving.rebuild_fragments(&mut self.base.ctx.saving, &self.base.chain));
            filled.into_iter().flatten().for_each(|(leader, proposal)| self.receive(leader, proposal));
            if let Some(gateway) = &mut self.gateway {
                gateway.poll(&mut self.base);
            }
            if self.base.ctx.saving.loopback.is_empty() {
                break;
            }
        }
        let wall_ms = self.wall_ms(now);
        let Base { ctx, chain, repair, evidence, recency } = &mut self.base;
        recency.follow(ctx.schedule.genesis(), &chain.held().header, ctx.now, wall_ms);
        recency.ask(ctx);
        let (gateway, sample) = (self.gateway.as_ref(), &self.sample);
        let or_others = |ctx: &Context, gateways: Option<Vec<PublicKey>>| {
            let anyone =
                || ctx.keys(ctx.schedule.epochs().next_back().into_iter().flat_map(|e| &e.members).map(|m| m.id));
            gateways.into_iter().chain([sample.clone()]).find(|sources| !sources.is_empty()).unwrap_or_else(anyone)
        };
        repair.poll(ctx, chain, |ctx| or_others(ctx, gateway.map(|gateway| gateway.sources(ctx, chain))));
        let beyond = gateway.map(|gateway| gateway.is_past_schedule(ctx, chain));
        self.epochs
            .poll(ctx, chain, beyond, |ctx| or_others(ctx, gateway.map(|gateway| ctx.keys(gateway.alive(ctx.now)))));
        if chain.held().header.slot + 1 >= ctx.schedule.genesis().slot_at(ctx.unix_ms) {
            self.live_slot = self.live_slot.max(chain.held().header.slot);
        }
        let is_stalled = ctx.since(chain.progress_at) >= crate::evidence::STALL;
        evidence.poll(ctx, chain.root().position.slot, sample, gateway.map_or(&[], Gateway::audience), is_stalled);
        ctx.request_sync();
        std::mem::take(ctx.outputs())
    }

    fn deadline(&self) -> Moment {
        let own =
            self.gateway.as_ref().map_or(self.base.ctx.now + FOLLOWER_TICK, |gateway| gateway.deadline(&self.base));
        own.min(self.base.repair.deadline()).max(self.base.ctx.now + Span::from_micros(1))
    }

    fn status(&self, now: Now) -> Status {
        let Base { ctx, chain, .. } = &self.base;
        let idle = now.at.since(chain.progress_at);
        let hindrance = self.hindrance(now);
        let mut status = Status {
            ready: hindrance.is_none(),
            hindrance,
            id: ctx.me,
            slot: chain.running(),
            known: chain.best().header.end_index(),
            held: chain.held().header.end_index(),
            idle_ms: idle.ms(),
            safe_to_stop: true,
            ..Status::default()
        };
        if let Some(gateway) = &self.gateway {
            gateway.describe(&self.base, &mut status);
        }
        if let Some((slot, version)) =
            ctx.schedule.lacked_rules().filter(|_| hindrance == Some(UnreadyReason::LacksRules))
        {
            status.waiting_for =
                Some(format!("a program that runs version {version} of the rules, which begins at {slot}"));
        }
        status
    }

    fn screen(&mut self, now: Now, client: Client, transactions: &[Transaction]) -> Vec<(usize, Refusal)> {
        self.base.ctx.set_time(now);
        self.gateway.as_mut().map(|gateway| gateway.screen(&mut self.base, client, transactions)).unwrap_or_default()
    }

    fn knows(&self, transactions: &[Transaction]) -> Vec<bool> {
        let knows = |transaction| {
            self.gateway.as_ref().is_some_and(|gateway| gateway.saving.knows(&self.base.chain, transaction))
        };
        transactions.iter().map(knows).collect()
    }

    fn holds(&self, name: Predecessor) -> bool {
        self.gateway.as_ref().is_some_and(|gateway| gateway.saving.holds(name))
    }

    fn gather_period(&self) -> Span {
        self.gateway.as_ref().map_or(Span::ZERO, |gateway| gateway.saving.batch_period(&self.base.ctx.saving))
    }

    fn dropped_arms(&self, slot: Slot) -> Vec<ArmVote> {
        self.base.chain.dropped_arms(slot)
    }

    fn holdings(&self, now: Now, board: &Board) -> Holdings {
        self.base.holdings(now.at, board, self.gateway.as_ref().map(|gateway| &gateway.saving.witness))
    }

    fn alive(&self, now: Now) -> Vec<GatewayId> {
        self.gateway.as_ref().map(|gateway| gateway.alive(now.at)).unwrap_or_default()
    }
}
