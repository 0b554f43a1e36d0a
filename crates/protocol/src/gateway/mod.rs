//! A gateway: holds the saving path and the parts that hand over and recover, and gives each its turn.

pub mod attendance;
mod health;
mod receive;
mod sign_off;
mod status;
#[cfg(test)]
mod tests;

use tidewater_fees::Meter;
use tidewater_rules::{
    Basis, FragmentId, GatewayId, Header, MAX_LIARS, Opening, PublicKey, Refusal, Slot, Transaction, Votes,
};
use tidewater_safety::{Chain, Change, Permit, Voter};
use tidewater_saving::{BEHIND, Opened, Progress, Saving, Scope, View};

use crate::{
    Client, Config, Event, Input, Moment, Span,
    context::Context,
    handoff::{
        decline::SelfCheck,
        detector::Health,
        heartbeat::{self, Heartbeat},
        pacemaker::Pacemaker,
        peers::PeerTable,
        probe,
        tail_prefetch::TailPrefetch,
        takeover::{Candidate, with_block},
        voter::VoteSender,
    },
    node::Base,
    recovery::{
        forgotten::PeerAnswers,
        generations,
        rejoin::{CatchUp, Rejoin},
        void_slots::VoidSlotReports,
    },
};

/// The timers that need no precision run this often during a handoff, and otherwise.
const TICK: Span = Span::from_ms(10);
const CALM_TICK: Span = Span::from_ms(60);
#[expect(clippy::large_enum_variant, reason = "a gateway has only one")]
enum Standing {
    /// Just started, with what its disk says if that can be believed.
    Rejoining {
        rejoin: Rejoin,
        votes: Option<Votes>,
        signed_off_below: Slot,
    },
    Voting(Box<VoteSender>),
}

impl Standing {
    fn voter(&self) -> Option<&Voter> {
        if let Standing::Voting(voter) = self { Some(voter) } else { None }
    }
}

pub(crate) struct Gateway {
    pub saving: Saving,
    standing: Standing,
    peer_answers: PeerAnswers,
    peers: PeerTable,
    pacemaker: Pacemaker,
    heartbeat: Heartbeat,
    tail_prefetch: TailPrefetch,
    self_check: SelfCheck,
    candidate: Candidate,
    void_slots: VoidSlotReports,
    register: generations::Register,
    draining_since: Option<Moment>,
    hears_quorum: bool,
    /// The running leader has passed over one of its transactions.
    passed_over: bool,
    /// It takes no duty and no transaction until this is over.
    catch_up: Option<CatchUp>,
    ticked_at: Moment,
    /// When it last found that no running or coming set has it.
    outside_at: Option<Moment>,
    /// Something has happened that bears on the next handoff, so its logic should not wait for the tick.
    pub stirred: bool,
}

impl Gateway {
    pub fn new(
        ctx: &mut Context,
        chain: &Chain,
        config: &Config,
        votes: Option<Votes>,
        witnessed: Vec<FragmentId>,
    ) -> Self {
        let peer_answers = PeerAnswers::new(ctx);
        let rejoin = Rejoin::new(ctx, peer_answers.nonce);
        ctx.saving.meter = Some(Meter::new(config.key.clone()));
        let mut gateway = Gateway {
            saving: Saving::new(&mut ctx.saving, config.max_backlog_bytes, witnessed),
            standing: Standing::Rejoining { rejoin, votes, signed_off_below: Slot(0) },
            peer_answers,
            peers: PeerTable::default(),
            pacemaker: Pacemaker::default(),
            heartbeat: Heartbeat::default(),
            tail_prefetch: TailPrefetch::default(),
            self_check: SelfCheck::default(),
            candidate: Candidate::default(),
            void_slots: VoidSlotReports::default(),
            register: generations::Register::default(),
            draining_since: None,
            hears_quorum: false,
            passed_over: false,
            catch_up: None,
            ticked_at: Moment::START,
            outside_at: None,
            stirred: false,
        };
        gateway.follow_schedule(ctx, chain);
        gateway
    }

    pub fn follow_schedule(&mut self, ctx: &mut Context, chain: &Chain) {
        if let Some(id) = ctx.schedule.id_of(&ctx.public_key())
            && let Some(former) = ctx.me.replace(id).filter(|former| *former != id)
        {
            ctx.event(Event::Renumbered { former, id });
            self.start_anew(ctx);
        }
        self.peers.follow_schedule(ctx, chain.root().position.slot);
    }

    /// Rejoins as after a restart, which makes a new voter. Its votes, its receipts and the ids in the log belong to its key
    /// and not to its number, so they stay.
    fn start_anew(&mut self, ctx: &mut Context) {
        let (votes, signed_off_below) = match &mut self.standing {
            Standing::Voting(voter) => (Some(voter.votes().clone()), Slot(0)),
            Standing::Rejoining { rejoin, votes, signed_off_below } => {
                (votes.take().filter(|votes| !rejoin.exposes(ctx, votes.wished)), *signed_off_below)
            }
        };
        self.peer_answers = PeerAnswers::new(ctx);
        let rejoin = Rejoin::new(ctx, self.peer_answers.nonce);
        self.standing = Standing::Rejoining { rejoin, votes, signed_off_below };
    }

    /// The highest slot that it expects fragments of.
    pub fn highest_slot(&self) -> Slot {
        self.saving.highest_slot().max(self.voter().map_or(Slot(0), |voter| voter.votes().wished))
    }

    pub fn audience(&self) -> &[GatewayId] {
        &self.peers.audience
    }

    pub fn clock_ms(&self, ctx: &Context) -> u64 {
        self.peers.clock_ms(ctx)
    }

    pub fn is_past_schedule(&self, ctx: &Context, chain: &Chain) -> bool {
        self.peers.is_past_schedule(ctx, chain.running())
    }

    pub fn alive(&self, now: Moment) -> Vec<GatewayId> {
        self.peers.alive(now).map(|(id, _)| id).collect()
    }

    /// The gateways that should hold more of the log than this one.
    pub fn sources(&self, ctx: &Context, chain: &Chain) -> Vec<PublicKey> {
        if !self.hears_quorum {
            // The few that it hears may be as far behind as it is.
            return ctx.keys(self.peers.audience.iter().copied());
        }
        let witnesses = ctx.duty(chain.running()).map(|duty| duty.witnesses).into_iter().flatten();
        let alive = || self.peers.alive(ctx.now);
        let ahead = alive().filter(|(_, presence)| presence.held > chain.held().position()).map(|(id, _)| id);
        let has_duty = ctx.me.is_some_and(|me| {
            [chain.running(), self.saving.highest_slot()]
                .into_iter()
                .filter_map(|slot| ctx.duty(slot))
                .any(|duty| duty.involves(me))
        });
        if !has_duty || (self.catch_up.is_some() && chain.held().header.slot + 1 < chain.running()) {
            // Many have what it lacks, and users wait for those on duty.
            let on_duty = |id: &GatewayId| ctx.duty(chain.running()).is_some_and(|duty| duty.involves(*id));
            let spare = ctx.keys(ahead.clone().filter(|id| !on_duty(id)));
            if spare.len() > 2 * MAX_LIARS {
                return spare;
            }
        }
        ctx.keys(ahead.chain(witnesses.filter(|witness| alive().any(|(id, _)| id == *witness))))
    }

    fn voter(&self) -> Option<&Voter> {
        self.standing.voter()
    }

    pub fn handle(&mut self, base: &mut Base, input: Input) {
        match (input, &mut self.standing) {
            (Input::Submit(submissions), _) => {
                self.follow_chain(base);
                let (saving, mut scope) = self.saving(base);
                saving.admit(&mut scope, submissions);
            }
            (Input::Replay(ids), _) => self.saving.seen = (*ids).into(),
            (Input::Resume(promised), _) => {
                self.follow_chain(base);
                let (saving, mut scope) = self.saving(base);
                saving.resume(&mut scope, promised);
            }
            (Input::WantSigned(wanted), _) => self.saving.want_signed(wanted),
            (Input::Block(block), _) => (base.ctx.block, base.ctx.block_at) = (Some(block), base.ctx.now),
            (Input::Funds(funds), _) => base.ctx.saving.hear_funds(funds),
            (Input::Sponsored(bytes_per_s), _) => base.ctx.saving.budget.sponsored_bytes_per_s = bytes_per_s,
            (Input::Backlog(bytes), _) => self.saving.backlog_bytes = bytes,
            (Input::Net(net), _) => base.ctx.saving.follow_network(net, self.peers.audience.len()),
            (Input::RoundTrips(trips), _) => {
                self.pacemaker.isolation.round_trips = trips.iter().copied().collect();
                base.ctx.saving.follow_round_trips(trips);
            }
            // A leader's loop also waits for a core behind its users' work, which says nothing about its machine.
            (Input::Stalled(_), _) if self.saving.leading().is_some() => {}
            (Input::Stalled(stalled), _) => self.self_check.woken(base.ctx.now, stalled),
            (Input::Drain, _) => self.draining_since = self.draining_since.or(Some(base.ctx.now)),
            (Input::Kept(generations), _) => self.register.written(&mut base.ctx, generations),
            (Input::Witnessed(ids), _) => self.recall_receipts(base, ids),
            (Input::Listed(list), _) => {
                self.pacemaker.ledger_wait.hear_answer();
                self.stirred |= base.ctx.read_armed_slots(&list);
            }
            (Input::Posted(fragments), _) => {
                fragments.into_iter().for_each(|fragment| base.chain.insert(&mut base.ctx, fragment, false));
                self.obey_board(base);
            }
            (Input::Message(_) | Input::Settled(_) | Input::Synced(_) | Input::Schedule(_) | Input::Board(_), _) => {}
            (Input::DiskStalled(_) | Input::Peers(_) | Input::ReadDelay(_) | Input::Assembling(_), _) => {}
        }
    }

    /// What the saving path is told of the rest.
    fn view(&self, base: &Base) -> View {
        let is_in_touch = self.hears_quorum && !self.pacemaker.isolation.is_cut_off;
        let is_in_step = is_in_touch && self.is_scheduled(&base.ctx) && self.catch_up.is_none();
        let is_retired = base.ctx.schedule.is_retired(base.chain.running());
        View {
            clock_ms: self.clock_ms(&base.ctx),
            is_serving: self.voter().is_some() && self.draining_since.is_none() && !is_retired,
            is_current: is_in_step && base.repair.lag(&base.ctx) < BEHIND,
            is_cut_off: self.pacemaker.isolation.is_cut_off,
            may_lack_own_answers: self.may_lack_own_answers(base),
            declines: self.why_it_declines(base).is_some(),
        }
    }

    /// The saving path, and what it is lent for a call.
    fn saving<'a>(&'a mut self, base: &'a mut Base) -> (&'a mut Saving, Scope<'a>) {
        let (view, permit) = (self.view(base), self.standing.voter().map(Permit::from));
        (
            &mut self.saving,
            Scope { ctx: &mut base.ctx.saving, chain: &mut base.chain, peers: &self.peers, permit, view },
        )
    }

    /// See [`crate::Machine::screen`].
    pub fn screen(&mut self, base: &mut Base, client: Client, transactions: &[Transaction]) -> Vec<(usize, Refusal)> {
        let (saving, scope) = self.saving(base);
        saving.screen(&scope, client, transactions)
    }

    /// Passes the log's changes on to the parts that depend on them.
    fn follow_chain(&mut self, Base { ctx, chain, .. }: &mut Base) {
        for change in &chain.changes {
            let Change::Final(fragments, _) = change else { continue };
            if fragments.iter().any(|fragment| fragment.opening().is_some()) {
                self.peers.follow_schedule(ctx, chain.root().position.slot);
            }
        }
        self.saving.follow_chain(&mut ctx.saving, chain);
    }

    fn rejoin(&mut self, Base { ctx, chain, .. }: &mut Base) {
        let (Standing::Rejoining { rejoin, votes, signed_off_below }, Some(me)) = (&mut self.standing, ctx.me) else {
            return;
        };
        rejoin.weigh_disks(ctx, votes.as_ref().map(|votes| votes.wished));
        rejoin.speak(ctx, &self.peers, chain.running(), votes.as_ref());
        let Some(horizon) = rejoin.poll(ctx, &self.peers, chain.running()) else { return };
        let stale = votes.as_ref().is_some_and(|votes| rejoin.exposes(ctx, votes.wished));
        if stale {
            ctx.refute_disk();
        }
        let is_signed_off = *signed_off_below > chain.running();
        let blank = stale || votes.is_none();
        let horizon = if !blank {
            Some(horizon)
        } else if let Some(signed_off) = rejoin.stand_in(ctx, &self.peers, *signed_off_below) {
            Some(horizon.max(signed_off))
        } else {
            rejoin.horizon_without_record(ctx, &self.peers, chain.running())
        };
        let Some(horizon) = horizon else { return };
        let is_idle = blank && !is_signed_off && rejoin.stays_idle(ctx, &self.peers, chain, horizon);
        if is_idle || (blank && !rejoin.announce(ctx, &self.peers, horizon, is_signed_off)) {
            return;
        }
        let votes = votes.take().filter(|_| !stale);
        let voter = VoteSender::new(ctx, me, votes, horizon, *signed_off_below);
        ctx.event(Event::Rejoined { from: voter.fit_from(), blank, stale });
        (self.standing, self.catch_up) = (Standing::Voting(Box::new(voter)), Some(CatchUp::new(ctx, chain)));
    }

    pub fn poll(&mut self, base: &mut Base) {
        self.follow_chain(base);
        self.pacemaker.detector.observe(&base.ctx, &base.chain);
        let (saving, mut scope) = self.saving(base);
        saving.begin_turn(&mut scope);
        let ticked = base.ctx.now >= self.next_tick(base);
        self.watch_itself(base, ticked);
        if ticked {
            self.ticked_at = base.ctx.now;
            self.outside_at = if self.is_scheduled(&base.ctx) { self.outside_at } else { Some(base.ctx.now) };
            self.rejoin(base);
            self.catch_up.take_if(|catch_up| catch_up.is_over(&base.ctx, &base.chain));
            let epoch = base.ctx.schedule.epoch(base.chain.running());
            self.hears_quorum =
                epoch.is_ok_and(|epoch| self.peers.members_alive(base.ctx.now, epoch) >= epoch.quorum());
        }
        let (saving, mut scope) = self.saving(base);
        let passed_over = saving.watch_leader(&mut scope);
        self.stirred |= passed_over != std::mem::replace(&mut self.passed_over, passed_over);
        if self.voter().is_none() {
            return;
        }
        if std::mem::take(&mut self.stirred) || ticked {
            if let Some((slot, parent, opening)) = self.poll_handoff(base) {
                self.open(base, slot, parent, opening);
            }
            let (saving, mut scope) = self.saving(base);
            saving.plan_route(&mut scope);
        }
        let (saving, mut scope) = self.saving(base);
        let (wants, is_abandoned) = (saving.poll(&mut scope), scope.is_abandoned());
        wants.into_iter().for_each(|want| base.repair.want(&base.ctx, want.tip, want.holders, want.wait));
        let working = self.working_on(base);
        self.heartbeat.poll(&mut base.ctx, working, is_abandoned, &self.peers.audience);
    }

    /// Wishes, arms and seals. Gives a slot of its own that it can open now, with the parent and the opening.
    fn poll_handoff(&mut self, base: &mut Base) -> Option<(Slot, Header, Opening)> {
        let progress = self.saving.progress(&base.ctx.saving, &base.chain);
        let health = Health {
            starved_for: progress.neglected_for,
            passed_over: self.passed_over,
            unfit: self.why_unfit(base),
            declines: self.why_it_declines(base),
            lateness: self.self_check.lateness(),
            forwarded_bytes_per_s: progress.forwarded_bytes_per_s,
            line_bytes_per_s: base.ctx.saving.uplink.bytes_per_s,
        };
        let Standing::Voting(voter) = &mut self.standing else { return None };
        let Saving { seen, witness, .. } = &mut self.saving;
        self.pacemaker.poll(base, &mut self.peers, voter, health);
        if let Some(tip) = witness.receipts().get(&base.chain.running()) {
            self.tail_prefetch.tell(base, &self.peers, *tip, self.pacemaker.said().wish, self.pacemaker.is_dead);
        }
        self.tail_prefetch.fetch(base, voter);
        self.void_slots.poll(base, &self.peers.audience, voter, witness);
        voter.poll(base, witness);
        let in_reach = self.peers.alive(base.ctx.now).map(|(id, _)| id);
        self.candidate.poll(base, seen, voter, in_reach, progress.closing)
    }

    /// Opens a slot, and hands it to the saving path.
    fn open(&mut self, base: &mut Base, slot: Slot, parent: Header, opening: Opening) {
        let (saving, mut scope) = self.saving(base);
        saving.stop_leading(&mut scope);
        let is_takeover = matches!(opening.basis, Basis::Takeover { .. });
        if self.saving.begin_slot(&base.ctx.saving, slot)
            && let Standing::Voting(voter) = &mut self.standing
            && let Some(proposer) = voter.open(&base.ctx, slot, parent, with_block(&base.ctx, &parent, opening))
        {
            let (opened, since) = (
                Opened { proposer, is_takeover, relayed_until: base.repair.relayed_until },
                self.pacemaker.fresh_since(&base.ctx),
            );
            let witnesses = base.ctx.duty(slot).into_iter().flat_map(|duty| duty.witnesses);
            let down = Vec::from_iter(witnesses.filter(|id| !self.peers.is_fit(*id, slot, since)));
            let (saving, mut scope) = self.saving(base);
            saving.lead(&mut scope, opened, &down);
        }
    }

    /// Judges whether it is strong enough to lead.
    fn watch_itself(&mut self, Base { ctx, chain, .. }: &mut Base, ticked: bool) {
        if ticked || ctx.now >= self.self_check.probe.deadline() {
            let Progress { log_bytes_per_s, base_trip, .. } = self.saving.progress(&ctx.saving, chain);
            let age = self.pacemaker.detector.age(ctx);
            let outlook = probe::Outlook { peers: &self.peers, running: chain.running(), age, base_trip };
            self.self_check.try_line(ctx, &outlook, log_bytes_per_s);
        }
        if ticked && self.pacemaker.is_before_choice(ctx, &self.peers) {
            let log_bytes_per_s = self.saving.progress(&ctx.saving, chain).log_bytes_per_s;
            self.self_check.judge(ctx, self.peers.usual_lateness(ctx.now), log_bytes_per_s);
        }
    }

    /// The slot that it is extending or is about to open. One that has lost too many witnesses does not put off its takeover.
    fn working_on(&self, Base { ctx, chain, .. }: &Base) -> Option<Slot> {
        let running = chain.running();
        let is_ending = self.peers.left_ms(ctx, running) <= heartbeat::lead_ms(ctx)
            || self.peers.leader_declines(ctx, running)
            || chain.best().header.closing;
        let closing_due = is_ending && self.voter().is_some_and(|voter| voter.votes().sealed <= running);
        let unfinished = |slot: &Slot| *slot > running || !chain.best().header.closing;
        self.saving
            .leading_soundly(&ctx.saving, |slot| self.peers.lag_of_duty(ctx, slot))
            .filter(unfinished)
            .or(self.candidate.fetching_for(running, closing_due))
    }

    fn next_tick(&self, base: &Base) -> Moment {
        let calm_until = self.voter().and_then(|_| self.pacemaker.calm_until(base, &self.peers));
        let witnessing = self.saving.witness.receipts().contains_key(&base.chain.running());
        let calm_until =
            calm_until.map(|at| if witnessing { at.min(self.tail_prefetch.deadline(self.ticked_at)) } else { at });
        calm_until.unwrap_or(Moment::START).clamp(self.ticked_at + TICK, self.ticked_at + CALM_TICK)
    }

    pub fn deadline(&self, base: &Base) -> Moment {
        self.next_tick(base)
            .min(self.saving.deadline())
            .min(self.heartbeat.deadline())
            .min(self.self_check.probe.deadline())
    }
}
