//! A node: what every node does, and the gateway's part if it is one.

use tidewater_rules::{GatewayId, PublicKey, Record, Recovered, Refusal, Schedule};

use crate::{
    Config, Input, Machine, Message, Now, Output, Status,
    accuser::Accuser,
    chain::Chain,
    context::{Context, MS},
    gateway::Gateway,
    repair::Repair,
};

/// A node is not ready once it has lacked a saved fragment, or heard of none, for this long.
pub(crate) const BEHIND: u64 = 1_000 * MS;
const FOLLOWER_TICK: u64 = 50 * MS;
const MAX_SAMPLE: usize = 32;

/// The state that followers and gateways have in common.
pub(crate) struct Base {
    pub ctx: Context,
    pub chain: Chain,
    pub repair: Repair,
    pub accuser: Accuser,
}

pub struct Node {
    base: Base,
    gateway: Option<Gateway>,
    sample: Vec<PublicKey>,
}

impl Node {
    pub fn new(config: Config, schedule: Schedule, recovered: Recovered, now: Now) -> Node {
        let mut ctx = Context::new(config.key.clone(), schedule, config.seed, now);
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
        ctx.outputs.clear();
        let gateway = config.gateway.then(|| Gateway::new(&mut ctx, &chain, &config, recovered.votes, witnessed));
        let base = Base { ctx, chain, repair: Repair::default(), accuser: Accuser::default() };
        Node { base, gateway, sample: Vec::new() }
    }

    fn receive(&mut self, from: PublicKey, message: Message) {
        let Base { ctx, chain, repair, accuser } = &mut self.base;
        accuser.observe(ctx, &message);
        match &message {
            Message::Fetch { after, tip } => repair.serve(ctx, chain, from, *after, *tip),
            Message::Log(segment) => {
                let is_new = |id: tidewater_rules::FragmentId| {
                    id.position > chain.root().position && chain.link(&id.hash).is_none()
                };
                let news = segment.fragments.iter().any(|fragment| is_new(fragment.id()));
                segment.fragments.iter().for_each(|fragment| chain.insert(ctx, fragment.clone(), false));
                segment.certificates.iter().for_each(|certificate| chain.certify(ctx, certificate.clone()));
                if let Some(last) = segment.fragments.last().filter(|_| from != ctx.key.public()) {
                    repair.answered(ctx, chain, last, news);
                }
            }
            Message::Propose { fragment, .. } => chain.insert(ctx, fragment.clone(), false),
            Message::Certified { certificate, .. } | Message::Horizon { floor: certificate, .. } => {
                chain.certify(ctx, certificate.clone());
            }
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
            (Input::Message(checked), _) => self.receive(checked.from, checked.message),
            (Input::Synced(sync), Some(gateway)) => {
                let wish = self.base.ctx.synced_wish;
                self.base.ctx.synced(sync);
                gateway.stirred |= self.base.ctx.synced_wish > wish;
            }
            (Input::Peers(sample), _) => self.sample = sample.into_iter().take(MAX_SAMPLE).collect(),
            (Input::Schedule(schedule), gateway) => {
                self.base.ctx.schedule = schedule;
                if let Some(gateway) = gateway {
                    gateway.follow_schedule(&mut self.base.ctx, &self.base.chain);
                }
            }
            (input, Some(gateway)) => gateway.handle(&mut self.base, input),
            (Input::Submit(submissions), None) => {
                let refuse = |(ticket, _)| Output::Refused { ticket, refusal: Refusal::NotAGateway };
                self.base.ctx.outputs.extend(submissions.into_iter().map(refuse));
            }
            (_, None) => {}
        }
    }

    fn poll(&mut self, now: Now) -> Vec<Output> {
        self.base.ctx.set_time(now);
        loop {
            while let Some(message) = self.base.ctx.loopback.pop_front() {
                self.receive(self.base.ctx.key.public(), message);
            }
            if let Some(gateway) = &mut self.gateway {
                gateway.poll(&mut self.base);
            }
            if self.base.ctx.loopback.is_empty() {
                break;
            }
        }
        let Base { ctx, chain, repair, accuser } = &mut self.base;
        let (gateway, sample) = (self.gateway.as_ref(), &self.sample);
        repair.poll(ctx, chain, |ctx| {
            let gateways = gateway.map(|gateway| gateway.sources(ctx, chain)).unwrap_or_default();
            let anyone =
                || ctx.keys(ctx.schedule.epochs().next_back().into_iter().flat_map(|e| &e.members).map(|m| m.id));
            [gateways, sample.clone()].into_iter().find(|sources| !sources.is_empty()).unwrap_or_else(anyone)
        });
        accuser.poll(ctx, chain.root().position.slot, sample, gateway.map_or(&[], Gateway::audience));
        ctx.request_sync();
        std::mem::take(&mut ctx.outputs)
    }

    fn deadline(&self) -> u64 {
        let own = self.gateway.as_ref().map_or(self.base.ctx.now + FOLLOWER_TICK, Gateway::deadline);
        own.min(self.base.repair.deadline()).max(self.base.ctx.now + 1)
    }

    fn status(&self, now: Now) -> Status {
        let Base { ctx, chain, repair, .. } = &self.base;
        let idle = now.micros.saturating_sub(chain.progress_at);
        let clock = self.gateway.as_ref().map_or(now.unix_ms, |gateway| gateway.clock_ms(ctx));
        let current = chain.running() > 0 && chain.held.header.slot + 1 >= ctx.schedule.genesis().slot_at(clock);
        let mut status = Status {
            ready: current && idle < BEHIND && repair.lag(ctx) < BEHIND,
            id: ctx.me,
            slot: chain.running(),
            known: chain.best.header.end_index(),
            held: chain.held.header.end_index(),
            idle_ms: idle / MS,
            safe_to_stop: true,
            ..Status::default()
        };
        if let Some(gateway) = &self.gateway {
            gateway.describe(&self.base, &mut status);
        }
        status
    }

    fn alive(&self, now: Now) -> Vec<GatewayId> {
        self.gateway.as_ref().map(|gateway| gateway.alive(now.micros)).unwrap_or_default()
    }
}
