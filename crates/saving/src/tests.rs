//! Edges that a simulated run would reach only by luck, and peers' messages that are well formed but absurd.

mod abuses;
mod appeals;
mod clients;
mod coded;
mod copies;
mod dropping;
mod fees;
mod fixtures;
mod hubs;
mod inlining;
mod links;
mod streams;
mod successors;
mod takeovers;
mod unfinal;
mod windows;

use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut},
    sync::Arc,
};

use tidewater_messages::{CompactFragment, Event, Message, Origin, Presence, Share};
use tidewater_rules::{
    Basis, Certificate, Fragment, GatewayId, Genesis, Header, Opening, PublicKey, Refusal, Schedule, Signature,
    Transaction, VoteKind, Votes,
};
use tidewater_safety::{Authority, Core, Permit, Signer, Voter};
use tidewater_time::Span;

use self::fixtures::{key, schedule_of};
use super::{
    ingress::pending::WINDOW_BYTES,
    leader::{
        intake::{Batch, Intake},
        proposal_window::ProposalWindow,
        propose::Leader,
    },
    *,
};

const CLIENT: Client = Client::Trusted(0);

/// A context whose whole core a test can reach, to set the time and to grow the log.
struct Open {
    saving: Context,
    authority: Authority,
}

impl Deref for Open {
    type Target = Core;

    fn deref(&self) -> &Core {
        &self.saving
    }
}

impl DerefMut for Open {
    fn deref_mut(&mut self) -> &mut Core {
        self.saving.signer.core(&self.authority)
    }
}

impl Open {
    fn outputs(&mut self) -> &mut Vec<Output> {
        self.saving.outputs()
    }
}

struct Base {
    ctx: Open,
    chain: Chain,
}

/// Every gateway that has spoken stays up.
struct Heard {
    audience: Vec<GatewayId>,
    said: BTreeMap<GatewayId, Presence>,
}

impl Peers for Heard {
    fn audience(&self) -> &[GatewayId] {
        &self.audience
    }

    fn presences(&self, _: Moment) -> Vec<(GatewayId, &Presence)> {
        self.said.iter().map(|(id, said)| (*id, said)).collect()
    }

    fn can_serve(&self, gateway: GatewayId, slot: Slot, _: Moment) -> bool {
        self.said.get(&gateway).is_some_and(|said| said.fit_from <= slot)
    }

    fn is_weak(&self, gateway: GatewayId) -> bool {
        self.said.get(&gateway).is_some_and(|said| said.declines)
    }
}

/// A witness of slot 1, which is coming, one second after the genesis.
struct Rig {
    base: Base,
    saving: Saving,
    voter: Voter,
    peers: Heard,
    view: View,
    me: GatewayId,
    leader: GatewayId,
}

impl Rig {
    fn voting() -> Rig {
        Rig::among(8)
    }

    fn among(gateways: GatewayId) -> Rig {
        Rig::on(schedule_of(gateways))
    }

    fn on(schedule: Schedule) -> Rig {
        let (duty, gateways) = (*schedule.duty(Slot(1)).unwrap(), schedule.genesis().gateways.len() as GatewayId);
        let (me, chain) =
            (duty.witnesses[0], Chain::new(Arc::new(Certificate::genesis(schedule.chain())), Moment::START));
        let (signer, authority) = Signer::new(Core::new(key(me), schedule, Moment::from_ms(1_000)));
        let mut ctx = Open { saving: Context::new(signer, 0), authority };
        ctx.me = Some(me);
        let mut saving = Saving::new(&mut ctx.saving, u64::MAX, Vec::new());
        saving.begin_slot(&ctx.saving, Slot(1));
        let voter = Voter::new(&mut ctx, me, Some(Votes::default()), Slot(0), Slot(0));
        let peers = Heard { audience: (0..gateways).collect(), said: BTreeMap::new() };
        let view = View { clock_ms: 1_000, is_serving: true, is_current: true, ..View::default() };
        Rig { base: Base { ctx, chain }, saving, voter, peers, view, me, leader: duty.leader }
    }

    fn with<T>(&mut self, call: impl FnOnce(&mut Saving, &mut Scope) -> T) -> T {
        let Rig { base: Base { ctx, chain }, saving, voter, peers, view, .. } = self;
        call(
            saving,
            &mut Scope { ctx: &mut ctx.saving, chain, peers, permit: Some(Permit::from(&*voter)), view: *view },
        )
    }

    fn follow_chain(&mut self) {
        self.saving.follow_chain(&mut self.base.ctx.saving, &mut self.base.chain);
    }

    fn admit(&mut self, submissions: Vec<Submission>) {
        self.follow_chain();
        self.with(|saving, scope| saving.admit(scope, submissions));
    }

    fn rebuild_fragments(&mut self) -> Vec<(PublicKey, Message)> {
        self.saving.rebuild_fragments(&mut self.base.ctx.saving, &self.base.chain)
    }

    fn poll(&mut self) {
        self.follow_chain();
        self.with(|saving, scope| {
            saving.begin_turn(scope);
            _ = saving.poll(scope);
        });
    }

    fn hear(&mut self, from: GatewayId, message: Message) {
        if let Message::Presence(presence) = message {
            self.peers.said.insert(from, presence);
        } else if let Some(slot) = message.slot()
            && self.saving.has_slot(&self.base.ctx.saving, &self.base.chain, slot)
        {
            self.with(|saving, scope| saving.receive(scope, from, slot, message));
        }
        self.follow_chain();
    }

    /// What it has sent to anyone, since the draw can make it a slot's leader itself.
    fn sent_to_all(&mut self) -> Vec<Message> {
        let to_itself = std::mem::take(&mut self.base.ctx.saving.loopback);
        self.sent().chain(to_itself).collect()
    }

    /// It becomes the leader of `slot`, and opens that on the end of its log.
    fn lead(&mut self, slot: Slot) -> Leader {
        let (ctx, parent) = (&mut self.base.ctx, self.base.chain.held().header.header);
        let duty = ctx.duty(slot).unwrap();
        (ctx.saving.signer, ctx.authority) = Signer::new(Core::new(key(duty.leader), ctx.schedule.clone(), ctx.now));
        ctx.me = Some(duty.leader);
        let proposer = self.voter.open(ctx, slot, parent, Opening::new(Vec::new(), Basis::Closing(parent))).unwrap();
        let opened = Opened { proposer, is_takeover: false, relayed_until: Default::default() };
        self.with(|_, scope| Leader::new(scope, duty, opened, 16 * MS))
    }

    fn extend(&mut self, leader: &mut Leader, intake: &mut Intake, window: &mut ProposalWindow) {
        self.with(|saving, scope| leader.extend(scope, scope.permit.unwrap(), &mut saving.seen, intake, window));
    }
}
