//! A gateway: holds the parts that admit, lead, witness and vote, and gives each its turn.

mod admission;
mod ahead;
mod allowance;
pub mod attendance;
mod board;
mod candidate;
mod carriage;
mod clients;
mod clock;
mod contest;
mod credit;
mod detector;
mod fitness;
mod forgotten;
mod generations;
mod impasse;
mod inquest;
mod lagging;
mod listing;
mod outbox;
mod overdue;
mod pacemaker;
mod probe;
mod pulse;
mod receive;
mod refused;
mod rejoin;
mod roll_call;
mod roster;
mod round;
mod standby;
mod status;
mod strain;
mod succession;
mod successors;
#[cfg(test)]
mod tests;
mod voter;
mod witness;

use tidewater_rules::{FragmentId, GatewayId, MAX_LIARS, PublicKey, Slot, Votes};
use tidewater_safety::{Chain, Change, Losses, Seen, Voter};

use self::{
    candidate::Candidate,
    detector::Health,
    forgotten::PeerAnswers,
    inquest::Inquest,
    outbox::Outbox,
    pacemaker::Pacemaker,
    pulse::Pulse,
    refused::Refused,
    rejoin::{Chase, Rejoin},
    roster::Roster,
    round::{
        Rounds,
        grant::{Arrears, Grant},
        leader::Leader,
    },
    standby::Standby,
    strain::Strain,
    successors::Successors,
    voter::VoteSender,
    witness::ReceiptSender,
};
use crate::{
    Config, Event, Input, Message, Moment, Output, Span,
    context::{Context, MS},
    node::Base,
    pace::Fading,
};

/// The timers that need no precision run this often during a handoff, and otherwise.
const TICK: Span = Span::from_ms(10);
const CALM_TICK: Span = Span::from_ms(60);
/// For this long before a slot ends, transactions go to the next leader too, so that it can open with them.
const DOUBLE_FORWARD_MS: u64 = 30;
/// A slot that this gateway has sealed may still go on without it. One that has saved nothing for this long does not.
const ABANDONED_AFTER: Span = Span::from_ms(500);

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

pub(crate) struct Gateway {
    standing: Standing,
    peer_answers: PeerAnswers,
    roster: Roster,
    pacemaker: Pacemaker,
    pulse: Pulse,
    standby: Standby,
    strain: Strain,
    rounds: Rounds,
    seen: Seen,
    successors: Successors,
    receipts: ReceiptSender,
    candidate: Candidate,
    inquest: Inquest,
    register: generations::Register,
    /// The bytes that the log has taken, under any leader.
    logged: Fading,
    arrears: Arrears,
    refused: Refused,
    outbox: Outbox,
    max_backlog_bytes: u64,
    backlog_bytes: u64,
    draining_since: Option<Moment>,
    hears_quorum: bool,
    /// When it last saw the whole log stand still.
    stalled_at: Moment,
    turn: overdue::Turn,
    /// The running leader has passed over one of its transactions.
    passed_over: bool,
    /// It takes no duty and no transaction until this is over.
    chase: Option<Chase>,
    ticked_at: Moment,
    /// When its final log last grew.
    final_at: Moment,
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
        let mut gateway = Gateway {
            standing: Standing::Rejoining { rejoin, votes, signed_off_below: Slot(0) },
            peer_answers,
            roster: Roster::default(),
            pacemaker: Pacemaker::default(),
            pulse: Pulse::default(),
            standby: Standby::default(),
            strain: Strain::default(),
            rounds: Rounds::default(),
            seen: Seen::default(),
            successors: Successors::default(),
            receipts: ReceiptSender::new(witnessed),
            candidate: Candidate::default(),
            inquest: Inquest::default(),
            register: generations::Register::default(),
            logged: Fading::default(),
            arrears: Arrears::default(),
            refused: Refused::default(),
            outbox: Outbox::new(ctx.random()),
            max_backlog_bytes: config.max_backlog_bytes,
            backlog_bytes: 0,
            draining_since: None,
            hears_quorum: false,
            stalled_at: Moment::START,
            turn: overdue::Turn::default(),
            passed_over: false,
            chase: None,
            ticked_at: Moment::START,
            final_at: ctx.now,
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
        self.roster.follow_schedule(ctx, chain.root().position.slot);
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
        self.rounds.highest().max(self.voter().map_or(Slot(0), |voter| voter.votes().wished))
    }

    pub fn audience(&self) -> &[GatewayId] {
        &self.roster.audience
    }

    pub fn clock_ms(&self, ctx: &Context) -> u64 {
        self.roster.clock_ms(ctx)
    }

    pub fn is_past_schedule(&self, ctx: &Context, chain: &Chain) -> bool {
        self.roster.is_past_schedule(ctx, chain.running())
    }

    pub fn alive(&self, now: Moment) -> Vec<GatewayId> {
        self.roster.alive(now).map(|(id, _)| id).collect()
    }

    /// The gateways that should hold more of the log than this one.
    pub fn sources(&self, ctx: &Context, chain: &Chain) -> Vec<PublicKey> {
        if !self.hears_quorum {
            // The few that it hears may be as far behind as it is.
            return ctx.keys(self.roster.audience.iter().copied());
        }
        let witnesses = ctx.duty(chain.running()).map(|duty| duty.witnesses).into_iter().flatten();
        let alive = || self.roster.alive(ctx.now);
        let ahead = alive().filter(|(_, presence)| presence.held > chain.held().position()).map(|(id, _)| id);
        let has_duty = ctx.me.is_some_and(|me| {
            [chain.running(), self.rounds.highest()]
                .into_iter()
                .filter_map(|slot| ctx.duty(slot))
                .any(|duty| duty.involves(me))
        });
        if !has_duty || (self.chase.is_some() && chain.held().header.slot + 1 < chain.running()) {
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
        if let Standing::Voting(voter) = &self.standing { Some(voter) } else { None }
    }

    pub fn handle(&mut self, base: &mut Base, input: Input) {
        match (input, &mut self.standing) {
            (Input::Submit(submissions), _) => self.admit(base, submissions),
            (Input::Replay(ids), _) => self.seen = (*ids).into(),
            (Input::Resume(promised), _) => self.resume(base, promised),
            (Input::WantSigned(wanted), _) => self.outbox.wants_signed = wanted,
            (Input::Block(block), _) => base.ctx.block = Some(block),
            (Input::Backlog(bytes), _) => self.backlog_bytes = bytes,
            (Input::Line { bytes_per_s, limit_bytes_per_s }, _) => {
                (base.ctx.line.bytes_per_s, base.ctx.line.limit_bytes_per_s) = (bytes_per_s, limit_bytes_per_s);
            }
            (Input::Unrelayed(bytes), _) => base.ctx.line.unrelayed_bytes = bytes,
            (Input::Loss(loss), _) => {
                base.ctx.loss = loss;
                base.ctx.distance.follow_loss(loss, self.roster.audience.len());
            }
            (Input::Distance(round_trip), _) => base.ctx.distance.round_trip = round_trip,
            (Input::PresentRoundTrip(round_trip), _) => base.ctx.distance.present_round_trip = round_trip,
            (Input::ShortestTick(tick), _) => base.ctx.distance.shortest_tick = tick,
            // A leader's loop also waits for a core behind its users' work, which says nothing about its machine.
            (Input::Stalled(_), _) if self.rounds.leader().is_some() => {}
            (Input::Stalled(stalled), _) => self.strain.woken(base.ctx.now, stalled),
            (Input::Drain, _) => self.draining_since = self.draining_since.or(Some(base.ctx.now)),
            (Input::Kept(generations), _) => self.register.written(&mut base.ctx, generations),
            (Input::Witnessed(ids), _) => self.recall_receipts(base, ids),
            (Input::Listed(list), _) => self.stirred |= base.ctx.read_armed_slots(&list),
            (Input::Posted(fragments), _) => {
                fragments.into_iter().for_each(|fragment| base.chain.insert(&mut base.ctx, fragment, false));
                self.obey_board(base);
            }
            (Input::Message(_) | Input::Settled(_) | Input::Synced(_) | Input::Schedule(_) | Input::Board(_), _) => {}
            (Input::DiskStalled(_) | Input::Peers(_) | Input::ReadDelay(_) | Input::Assembling(_), _) => {}
        }
    }

    /// Passes the log's changes on to the parts that depend on them.
    fn follow_chain(&mut self, Base { ctx, chain, .. }: &mut Base) {
        self.rounds.follow(ctx, chain.running());
        self.outbox.follow_slot(chain.running());
        let (mut finalized, mut lost) = (false, Vec::new());
        for change in std::mem::take(&mut chain.changes) {
            match change {
                Change::Saved(fragments, certificate) => {
                    self.logged.add(ctx.now, fragments.iter().map(|fragment| fragment.size()).sum());
                    for logged in fragments.iter().flat_map(|fragment| self.successors.take_logged(fragment)) {
                        self.outbox.join_or_push(ctx, logged);
                    }
                    self.outbox.logged(ctx, &fragments, &certificate);
                    for fragment in &fragments {
                        let sizes = fragment.entries().iter().map(|(_, transaction)| transaction.bytes().len());
                        ctx.line.meet(ctx.now, fragment.size(), sizes);
                    }
                    self.outbox.widen_ignored_streams();
                    self.rounds.saved(&fragments);
                    let openings = fragments.iter().filter_map(|fragment| fragment.opening());
                    ctx.outputs().extend(openings.map(|opening| Output::Arms(opening.votes.clone())));
                }
                Change::Final(fragments, losers) => {
                    let Losses { dropped, arms } = self.receipts.witness.finalize(ctx, &fragments, &losers);
                    let dropped = (!dropped.is_empty()).then_some(Output::Dropped(dropped));
                    // Ahead of the checkpoint's record, after which no restart would find them.
                    ctx.outputs().splice(..0, arms.into_iter().map(Output::Arms).chain(dropped));
                    self.final_at = ctx.now;
                    self.seen.finalize(&fragments);
                    self.rounds.forget_through(chain.root().position);
                    finalized = true;
                    lost.extend(losers);
                    if fragments.iter().any(|fragment| fragment.opening().is_some()) {
                        self.roster.follow_schedule(ctx, chain.root().position.slot);
                    }
                }
            }
        }
        self.seen.include_log(chain);
        self.outbox.recover(ctx, chain, &self.seen);
        self.outbox.review_orphans(ctx, chain, &self.seen);
        if finalized {
            self.outbox.rescue_predecessors(ctx, chain, &self.seen, &lost);
            self.outbox.finalize(ctx, chain.root().position);
        }
    }

    fn rejoin(&mut self, Base { ctx, chain, .. }: &mut Base) {
        let (Standing::Rejoining { rejoin, votes, signed_off_below }, Some(me)) = (&mut self.standing, ctx.me) else {
            return;
        };
        rejoin.weigh_disks(ctx, votes.as_ref().map(|votes| votes.wished));
        rejoin.speak(ctx, &self.roster, chain.running(), votes.as_ref());
        let Some(horizon) = rejoin.poll(ctx, &self.roster, chain.running()) else { return };
        let stale = votes.as_ref().is_some_and(|votes| rejoin.exposes(ctx, votes.wished));
        if stale {
            ctx.refute_disk();
        }
        let is_signed_off = *signed_off_below > chain.running();
        let blank = stale || votes.is_none();
        let horizon = if !blank {
            Some(horizon)
        } else if let Some(signed_off) = rejoin.stand_in(ctx, &self.roster, *signed_off_below) {
            Some(horizon.max(signed_off))
        } else {
            rejoin.horizon_without_record(ctx, &self.roster, chain.running())
        };
        let Some(horizon) = horizon else { return };
        let is_idle = blank && !is_signed_off && rejoin.stays_idle(ctx, &self.roster, chain, horizon);
        if is_idle || (blank && !rejoin.announce(ctx, &self.roster, horizon, is_signed_off)) {
            return;
        }
        let votes = votes.take().filter(|_| !stale);
        let voter = VoteSender::new(ctx, me, votes, horizon, *signed_off_below);
        ctx.event(Event::Rejoined { from: voter.fit_from(), blank, stale });
        (self.standing, self.chase) = (Standing::Voting(Box::new(voter)), Some(Chase::new(ctx, chain)));
    }

    /// The outlines that have become whole, as the proposals that their leaders would have sent.
    pub fn fill_outlines(&mut self, Base { ctx, chain, .. }: &mut Base) -> Vec<(PublicKey, Message)> {
        let filled =
            Vec::from_iter(self.rounds.iter_mut().flat_map(|(_, round)| round.copies.poll(ctx, chain, &round.duty)))
                .into_iter();
        filled.filter_map(|(leader, proposal)| Some((ctx.schedule.key(leader).ok()?, proposal))).collect()
    }

    pub fn poll(&mut self, base: &mut Base) {
        self.follow_chain(base);
        self.receipts.time_saving(base);
        self.pacemaker.detector.observe(&base.ctx, &base.chain);
        self.release_held(base);
        let ticked = base.ctx.now >= self.next_tick(base);
        self.watch_itself(base, ticked);
        if ticked {
            self.ticked_at = base.ctx.now;
            self.rejoin(base);
            self.chase.take_if(|chase| chase.is_over(&base.ctx, &base.chain));
            let epoch = base.ctx.schedule.epoch(base.chain.running());
            self.hears_quorum =
                epoch.is_ok_and(|epoch| self.roster.members_alive(base.ctx.now, epoch) >= epoch.quorum());
        }
        self.arrears.report(&mut base.ctx, &base.chain, self.outbox.credit.base_trip());
        let growing_for = base.ctx.since(self.stalled_at);
        let passed_over = self.outbox.watch_leader(&mut base.ctx, &base.chain, &self.roster.audience, growing_for);
        self.stirred |= passed_over != std::mem::replace(&mut self.passed_over, passed_over);
        let is_due = self.stirred || ticked;
        let unfit = is_due.then(|| self.why_unfit(base)).flatten();
        let Standing::Voting(voter) = &mut self.standing else { return };
        if is_due {
            self.stirred = false;
            let ctx = &base.ctx;
            let health = Health {
                starved_for: self.outbox.neglected_for(ctx),
                passed_over,
                unfit,
                declines: self.strain.reason(),
                lateness: self.strain.lateness(),
                forwarded_bytes_per_s: self.outbox.carriage.bytes_per_s(ctx.now),
                line_bytes_per_s: ctx.line.bytes_per_s,
            };
            self.pacemaker.poll(base, &mut self.roster, voter, health);
            base.ctx.line.log_bytes_per_s = self.logged.within(base.ctx.now, 1_000 * MS) as u64;
            self.outbox.carriage.plan(&base.ctx, &self.roster, base.chain.running());
            if let Some(tip) = self.receipts.witness.receipts().get(&base.chain.running()) {
                self.standby.tell(base, &self.roster, *tip, self.pacemaker.said().wish);
            }
            self.standby.fetch(base, voter);
            self.inquest.poll(base, &self.roster.audience, voter, &self.receipts.witness);
            voter.poll(base, &self.receipts.witness);
            let since = self.pacemaker.fresh_since(&base.ctx);
            let in_reach = self.roster.alive(base.ctx.now).map(|(id, _)| id);
            let closing = self.rounds.get(base.chain.running()).and_then(|round| round.closing);
            if let Some((slot, parent, opening)) = self.candidate.poll(base, &mut self.seen, voter, in_reach, closing) {
                if let Some(mut previous) = self.rounds.take_leader() {
                    previous.show(&mut base.ctx, &base.chain, &self.roster.audience, true);
                }
                if let Some(round) = self.rounds.begin(&base.ctx, slot)
                    && let Some(mut leader) = Leader::open(base, voter, slot, parent, opening, self.outbox.save_time)
                {
                    round.grant = Grant::for_new_slot(&base.ctx, &self.logged);
                    leader.routes.pass_over(|id| !self.roster.is_fit(id, slot, since));
                    round.leader = Some(leader);
                }
            }
        }
        for (slot, round) in self.rounds.iter_mut() {
            voter.vote_checkpoint(base, &mut round.checkpoint_requests);
            self.receipts.poll(base, &mut self.seen, voter, &self.roster, slot, &mut round.proposals);
        }

        let (running, clock_ms) = (base.chain.running(), self.roster.clock_ms(&base.ctx));
        let closed = base.chain.best().header.closing || voter.votes().sealed > running;
        let left_ms = self.roster.left_ms(&base.ctx, running);
        let ending = left_ms <= DOUBLE_FORWARD_MS || self.roster.leader_declines(&base.ctx, running);
        let leaving = closed || left_ms <= DOUBLE_FORWARD_MS / 2;
        // On a line in doubt, a takeover's votes and opening must not wait behind what its leader may never order.
        let holds_back = base.ctx.line.is_in_doubt && voter.votes().sealed > running;
        let next = Some(voter.bound()).filter(|next| *next > running && (closed || ending) && !holds_back);
        let is_abandoned = holds_back && base.ctx.since(base.chain.progress_at) > ABANDONED_AFTER;
        let is_open = !(base.chain.best().header.closing || is_abandoned);
        self.outbox.forward(&mut base.ctx, is_open.then_some(running), next, leaving);

        for (slot, round) in self.rounds.iter_mut() {
            let Some(leader) = &mut round.leader else { continue };
            leader.routes.weak = round.duty.witnesses.into_iter().filter(|id| self.roster.declines(*id)).collect();
            let over = running > slot || !voter.may_sign_in(slot);
            leader.show(&mut base.ctx, &base.chain, &self.roster.audience, over);
            if over {
                round.leader = None;
            } else if base.ctx.loopback.is_empty() {
                // A leader that declines is at the end of its turn, and closes as soon as it has a successor.
                let declines = self.strain.reason().is_some() && voter.bound() > slot;
                (leader.clock_ms, leader.declines) = (clock_ms, declines);
                leader.extend(base, voter, &mut self.seen, &mut round.intake, &mut round.grant);
                leader.resend(&mut base.ctx, &round.receipts);
            }
        }
        let working = self.working_on(base);
        self.pulse.poll(&mut base.ctx, working, is_abandoned, &self.roster.audience);
    }

    /// Judges whether it is strong enough to lead.
    fn watch_itself(&mut self, Base { ctx, chain, .. }: &mut Base, ticked: bool) {
        if ticked || ctx.now >= self.strain.probe.deadline() {
            let log_bytes_per_s = self.logged.within(ctx.now, 1_000 * MS) as u64;
            let (age, base_trip) = (self.pacemaker.detector.age(ctx), self.outbox.credit.base_trip());
            let outlook = probe::Outlook { roster: &self.roster, running: chain.running(), age, base_trip };
            self.strain.try_line(ctx, &outlook, log_bytes_per_s);
        }
        if ticked && self.pacemaker.is_before_choice(ctx, &self.roster) {
            let log_bytes_per_s = self.logged.within(ctx.now, 1_000 * MS) as u64;
            self.strain.judge(ctx, self.roster.usual_lateness(ctx.now), log_bytes_per_s);
        }
    }

    /// The slot that it is extending or is about to open. One that has lost too many witnesses does not put off its takeover.
    fn working_on(&self, Base { ctx, chain, .. }: &Base) -> Option<Slot> {
        let running = chain.running();
        let is_ending = self.roster.left_ms(ctx, running) <= pulse::LEAD_MS
            || self.roster.leader_declines(ctx, running)
            || chain.best().header.closing;
        let closing_due = is_ending && self.voter().is_some_and(|voter| voter.votes().sealed <= running);
        let unfinished = |slot: &Slot| *slot > running || !chain.best().header.closing;
        self.rounds
            .leader()
            .filter(|leader| !leader.lacks_witnesses(ctx, self.roster.lag_of_duty(ctx, leader.slot)))
            .map(|leader| leader.slot)
            .filter(unfinished)
            .or(self.candidate.fetching_for(running, closing_due))
    }

    fn next_tick(&self, base: &Base) -> Moment {
        let calm_until = self.voter().and_then(|_| self.pacemaker.calm_until(base, &self.roster));
        let witnessing = self.receipts.witness.receipts().contains_key(&base.chain.running());
        let calm_until =
            calm_until.map(|at| if witnessing { at.min(self.standby.deadline(self.ticked_at)) } else { at });
        calm_until.unwrap_or(Moment::START).clamp(self.ticked_at + TICK, self.ticked_at + CALM_TICK)
    }

    pub fn deadline(&self, base: &Base) -> Moment {
        self.next_tick(base)
            .min(self.rounds.deadline())
            .min(self.pulse.deadline())
            .min(self.strain.probe.deadline())
            .min(self.outbox.deadline())
    }
}
