//! A gateway: routes messages and timers to the parts that admit, lead, witness and vote.

mod admission;
mod candidate;
mod collector;
mod copies;
mod impasse;
mod intake;
mod leader;
mod load;
mod outbox;
mod outliner;
mod pacemaker;
mod pulse;
mod rejoin;
mod roster;
mod seen;
mod standby;
mod tally;
#[cfg(test)]
mod tests;
mod voter;
mod witness;

use std::sync::Arc;

use tidewater_rules::{Certificate, FragmentId, GatewayId, PublicKey, RECEIPTS, Refusal, Slot, Votes};

pub use self::rejoin::furthest_wish;
use self::{
    candidate::Candidate,
    collector::Collector,
    copies::Copies,
    intake::{Intake, Piece},
    leader::Leader,
    outbox::Outbox,
    pacemaker::{Health, Pacemaker},
    pulse::Pulse,
    rejoin::{Chase, Rejoin},
    roster::{ALIVE_FOR, Roster},
    seen::Seen,
    standby::Standby,
    tally::Tally,
    voter::Voter,
    witness::Witness,
};
use crate::{
    Config, Delivery, Event, Input, Message, Presence, Status,
    chain::{Chain, Change},
    context::{Context, MS},
    node::{BEHIND, Base},
};

/// The timers that need no precision run this often during a handoff, and otherwise.
const TICK: u64 = 10 * MS;
const CALM_TICK: u64 = 60 * MS;
/// For this long before a slot ends, transactions go to the next leader too, so that it can open with them.
const DOUBLE_FORWARD_MS: u64 = 30;

enum Standing {
    /// Just started, with what its disk says if that can be believed.
    Rejoining {
        rejoin: Rejoin,
        votes: Option<Votes>,
        signed_off_below: Slot,
    },
    Voting(Box<Voter>),
}

pub(crate) struct Gateway {
    standing: Standing,
    roster: Roster,
    pacemaker: Pacemaker,
    pulse: Pulse,
    standby: Standby,
    tally: Tally,
    seen: Seen,
    witness: Witness,
    collector: Collector,
    candidate: Candidate,
    intake: Intake,
    copies: Copies,
    leader: Option<Leader>,
    outbox: Outbox,
    max_backlog_bytes: u64,
    backlog_bytes: u64,
    draining_since: Option<u64>,
    hears_quorum: bool,
    /// It takes no duty and no transaction until this is over.
    chase: Option<Chase>,
    ticked_at: u64,
    /// When its final log last grew.
    final_at: u64,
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
        let mut gateway = Gateway {
            standing: Standing::Rejoining { rejoin: Rejoin::new(ctx.random()), votes, signed_off_below: 0 },
            roster: Roster::default(),
            pacemaker: Pacemaker::default(),
            pulse: Pulse::default(),
            standby: Standby::default(),
            tally: Tally::default(),
            seen: Seen::default(),
            witness: Witness::new(witnessed),
            collector: Collector::default(),
            candidate: Candidate::default(),
            intake: Intake::default(),
            copies: Copies::default(),
            leader: None,
            outbox: Outbox::new(ctx.random(), config.direct_bytes),
            max_backlog_bytes: config.max_backlog_bytes,
            backlog_bytes: 0,
            draining_since: None,
            hears_quorum: false,
            chase: None,
            ticked_at: 0,
            final_at: ctx.now,
            stirred: false,
        };
        gateway.follow_schedule(ctx, chain);
        gateway
    }

    pub fn follow_schedule(&mut self, ctx: &mut Context, chain: &Chain) {
        ctx.me = ctx.me.or(ctx.schedule.id_of(&ctx.key.public()));
        self.roster.follow_schedule(ctx, chain.root().position.slot);
    }

    pub fn audience(&self) -> &[GatewayId] {
        &self.roster.audience
    }

    pub fn clock_ms(&self, ctx: &Context) -> u64 {
        self.roster.clock_ms(ctx)
    }

    pub fn gather_micros(&self) -> u64 {
        self.outbox.flush_interval()
    }

    pub fn alive(&self, now: u64) -> Vec<GatewayId> {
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
        let ahead = alive().filter(|(_, presence)| presence.held > chain.held.position()).map(|(id, _)| id);
        if self.chase.is_some() && chain.held.header.slot + 1 < chain.running() {
            // Many have what it lacks, and users wait for those on duty.
            let on_duty = |id: &GatewayId| ctx.duty(chain.running()).is_some_and(|duty| duty.involves(*id));
            let spare = ctx.keys(ahead.clone().filter(|id| !on_duty(id)));
            if spare.len() >= RECEIPTS {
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
            (Input::Replay(fragment), _) => self.seen.finalize(&[fragment]),
            (Input::WantSigned(wanted), _) => self.outbox.wants_signed = wanted,
            (Input::Backlog(bytes), _) => self.backlog_bytes = bytes,
            (Input::Drain, _) => self.draining_since = self.draining_since.or(Some(base.ctx.now)),
            (Input::SignOff(slot), Standing::Voting(voter)) => voter.sign_off(&mut base.ctx, slot.saturating_add(1)),
            (Input::SignOff(slot), Standing::Rejoining { signed_off_below, .. }) => {
                *signed_off_below = slot.saturating_add(1)
            }
            (Input::Message(_) | Input::Synced(_) | Input::Schedule(_) | Input::Peers(_), _) => {}
        }
    }

    /// Whether its log is near enough to the others' to answer from.
    fn is_current(&self, base: &Base) -> bool {
        self.hears_quorum && self.chase.is_none() && base.repair.lag(&base.ctx) < BEHIND
    }

    /// Why no new transaction is taken now.
    fn closed(&self, base: &Base) -> Option<Refusal> {
        let Base { ctx, chain, .. } = base;
        // Its transactions get nowhere while the log grows: the others cannot hear it.
        let unheard = self.outbox.starved_for(ctx) > 3 * BEHIND && ctx.since(chain.progress_at) < BEHIND;
        if self.voter().is_none() || self.draining_since.is_some() || !self.is_current(base) || unheard {
            Some(Refusal::Unavailable)
        } else if ctx.schedule.genesis().slot_at(self.clock_ms(ctx)) >= ctx.schedule.end_slot() {
            Some(Refusal::ScheduleEnded)
        } else {
            (self.backlog_bytes > self.max_backlog_bytes).then_some(Refusal::BacklogFull)
        }
    }

    pub fn receive(&mut self, base: &mut Base, from: &PublicKey, message: Message) {
        let Base { ctx, chain, .. } = base;
        let Some(from) = ctx.schedule.id_of(from).filter(|_| ctx.me.is_some()) else { return self.follow_chain(base) };
        let mut certificate = None;
        let of_a_leader = matches!(
            message,
            Message::Propose { .. } | Message::Outline(_) | Message::Certified { .. } | Message::Working { .. }
        );
        if of_a_leader && ctx.leader(chain.running()) == Some(from) {
            self.standby.hear_leader(ctx);
        }
        match message {
            Message::Forward { slot, stream, from: start, to, entries, relies_on, signed, copied }
                if slot >= chain.running() && ctx.leads(slot) =>
            {
                if start < to {
                    self.intake.add(from, slot, stream, (start, to), Piece { entries, relies_on, copied }, signed);
                } else {
                    for (start, to) in self.intake.gaps(from, slot, stream, to) {
                        ctx.send([from], Delivery::Urgent, Message::Gap { slot, from: start, to });
                    }
                }
            }
            Message::Forward { slot, entries, copied: true, .. } if slot >= chain.running() && ctx.witnesses(slot) => {
                self.copies.add(from, slot, entries);
            }
            Message::Outline(outline)
                if ctx.leader(outline.header.slot) == Some(from) && ctx.witnesses(outline.header.slot) =>
            {
                self.copies.expect(ctx, chain.running(), outline)
            }
            Message::Lacking { position, from: gateway }
                if ctx.duty(position.slot).is_some_and(|duty| duty.involves(from)) =>
            {
                self.leader.iter_mut().for_each(|leader| leader.outliner.lacking(ctx, from, position, gateway));
            }
            Message::Gap { slot, from: start, to } if ctx.leader(slot) == Some(from) => {
                self.outbox.fill_gap(ctx, slot, start, to);
            }
            Message::Placed { header, .. } if ctx.duty(header.slot).is_some_and(|duty| duty.involves(from)) => {
                let receipts = message.placed_certificate();
                self.outbox.placed(ctx, &message, receipts.clone());
                receipts.into_iter().for_each(|receipts| chain.certify(ctx, receipts));
            }
            Message::Propose { fragment, origins } if ctx.leader(fragment.header().slot) == Some(from) => {
                let header = fragment.header();
                certificate = self.tally.header(&ctx.schedule, header);
                if header.closing {
                    (self.candidate.closing, self.stirred) = (Some(header.header), true);
                }
                if let Some(own) = origins.iter().find(|origin| Some(origin.gateway) == ctx.me) {
                    self.outbox.taken(ctx, header.slot, own.taken);
                }
                self.witness.propose(ctx, fragment.id(), &origins);
                self.collector.propose(ctx, fragment, origins);
            }
            Message::Vote(vote) => {
                self.leader.iter_mut().for_each(|leader| leader.routes.hear(ctx, &vote));
                certificate = self.tally.vote(&ctx.schedule, &vote);
            }
            Message::Working { slot } if ctx.leader(slot) == Some(from) => {
                self.pacemaker.hear_working(ctx, slot, self.voter().map_or(0, Voter::bound));
            }
            Message::Tail { tip } => {
                self.standby.hear_tail(ctx, from, tip);
                self.stirred = true;
            }
            Message::Certified { certificate, vote } => {
                if Some(from) == ctx.me {
                    self.pulse.shown(ctx);
                }
                if let Standing::Voting(voter) = &mut self.standing
                    && vote
                    && ctx.leader(certificate.header.slot) == Some(from)
                {
                    voter.ask_checkpoint(certificate.header.id());
                }
            }
            Message::Presence(presence) => {
                let news = self.roster.hear(ctx, from, presence);
                self.stirred |= news && presence.wish > chain.running();
            }
            Message::Arm(vote) => {
                self.candidate.vote(ctx, vote);
                self.stirred = true;
            }
            Message::Armed { slot } if ctx.leader(slot) == Some(from) => {
                if let Some(leader) = self.leader.as_mut().filter(|leader| leader.slot < slot) {
                    leader.hand_over_to(slot, ctx.now);
                }
            }
            Message::Seal(seal) if seal.signer == from => {
                if let Standing::Voting(voter) = &mut self.standing {
                    voter.hear_seal(ctx, chain, &seal);
                }
                self.candidate.seal(ctx, seal);
                self.stirred = true;
            }
            Message::Log(_) => self.stirred |= self.candidate.is_due(chain.running()),
            Message::Restarted { nonce } => {
                self.roster.hear_restart(from);
                self.tell_horizon(ctx, chain, from, nonce);
            }
            Message::Horizon { nonce, wished, seen, .. } => {
                if let Standing::Rejoining { rejoin, .. } = &mut self.standing {
                    rejoin.answer(from, nonce, wished, seen);
                }
            }
            _ => {}
        }
        if let Some(certificate) = certificate {
            self.formed(base, certificate);
        }
        self.follow_chain(base);
    }

    /// Acts on a certificate that this gateway has put together.
    fn formed(&mut self, Base { ctx, chain, .. }: &mut Base, certificate: Arc<Certificate>) {
        if certificate.is_checkpoint() {
            let message = Message::Certified { certificate: certificate.clone(), vote: false };
            ctx.send_keys(ctx.keys(self.roster.audience.iter().copied()), Delivery::Urgent, message);
        }
        self.stirred |= certificate.header.closing;
        self.collector.certified(ctx, &certificate);
        chain.certify(ctx, certificate);
    }

    fn tell_horizon(&self, ctx: &mut Context, chain: &Chain, to: GatewayId, nonce: u64) {
        let wished = match &self.standing {
            Standing::Voting(voter) => Some(voter.votes.wished),
            Standing::Rejoining { rejoin, votes, signed_off_below } => {
                let believed = votes.as_ref().map(|votes| votes.wished).filter(|wished| !rejoin.exposes(*wished));
                believed.max(signed_off_below.checked_sub(1))
            }
        };
        if let Some(wished) = wished {
            let (seen, floor) = (self.roster.highest_wish(to), chain.best.clone());
            ctx.send([to], Delivery::Gossip, Message::Horizon { nonce, wished, seen, floor });
        }
        if self.voter().is_some() && Some(to) != ctx.me {
            // It takes no transactions until it has heard a quorum.
            ctx.send(
                [to],
                Delivery::Gossip,
                Message::Presence(Presence { unix_ms: ctx.unix_ms, ..self.pacemaker.said() }),
            );
        }
    }

    /// Passes the log's changes on to the parts that depend on them.
    fn follow_chain(&mut self, Base { ctx, chain, .. }: &mut Base) {
        let mut finalized = false;
        for change in std::mem::take(&mut chain.changes) {
            match change {
                Change::Saved(fragments, certificate) => self.outbox.logged(ctx, &fragments, &certificate),
                Change::Final(fragments) => {
                    self.final_at = ctx.now;
                    self.seen.finalize(&fragments);
                    self.witness.finalize(&fragments);
                    self.collector.forget_through(chain.root());
                    self.tally.forget_through(chain.root().position);
                    finalized = true;
                    if fragments.iter().any(|fragment| fragment.opening().is_some()) {
                        self.roster.follow_schedule(ctx, chain.root().position.slot);
                    }
                }
            }
        }
        self.seen.include_log(chain);
        self.outbox.recover(ctx, chain, &self.seen);
        if finalized {
            self.outbox.finalize(ctx, chain.root().position);
        }
    }

    fn rejoin(&mut self, Base { ctx, chain, .. }: &mut Base) {
        let (Standing::Rejoining { rejoin, votes, signed_off_below }, Some(me)) = (&mut self.standing, ctx.me) else {
            return;
        };
        let Some(horizon) = rejoin.poll(ctx, &self.roster.audience, chain.running()) else { return };
        let stale = votes.as_ref().is_some_and(|votes| rejoin.exposes(votes.wished));
        let votes = votes.take().filter(|_| !stale);
        let blank = votes.is_none();
        let voter = Voter::new(ctx, me, votes, horizon, *signed_off_below);
        ctx.event(Event::Rejoined { from: voter.fit_from, blank, stale });
        (self.standing, self.chase) = (Standing::Voting(Box::new(voter)), Some(Chase::new(ctx, chain)));
    }

    /// The outlines that have become whole, as the proposals that their leaders would have sent.
    pub fn fill_outlines(&mut self, Base { ctx, chain, .. }: &mut Base) -> Vec<(PublicKey, Message)> {
        let filled = self.copies.poll(ctx, chain).into_iter();
        filled.filter_map(|(leader, proposal)| Some((ctx.schedule.key(leader).ok()?, proposal))).collect()
    }

    pub fn poll(&mut self, base: &mut Base) {
        self.follow_chain(base);
        let ticked = base.ctx.now >= self.next_tick(base);
        if ticked {
            self.ticked_at = base.ctx.now;
            self.rejoin(base);
            self.chase.take_if(|chase| chase.is_over(&base.ctx, &base.chain));
            self.intake.forget_before(base.chain.running());
            self.copies.forget_before(base.chain.running());
            let epoch = base.ctx.schedule.epoch(base.chain.running());
            self.hears_quorum = epoch.is_ok_and(|epoch| self.roster.alive(base.ctx.now).count() >= epoch.quorum());
        }
        let Standing::Voting(voter) = &mut self.standing else { return };
        if std::mem::take(&mut self.stirred) || ticked {
            let Base { ctx, chain, repair, .. } = &*base;
            // After a sign-off, what it lacks may be gone for good.
            let caught_up =
                (repair.lag(ctx) < BEHIND && self.chase.is_none()) || chain.running() < voter.votes.signed_off_below;
            let fit = self.draining_since.is_none() && caught_up && !ctx.disk_is_stuck();
            let health = Health { starved_for: self.outbox.starved_for(ctx), fit };
            self.pacemaker.poll(base, &mut self.roster, voter, health);
            if let Some(tip) = self.witness.receipts.get(&base.chain.running()) {
                self.standby.tell(base, &self.roster, *tip, self.pacemaker.said().wish);
            }
            self.standby.fetch(base, voter);
            voter.poll(base, &mut self.seen, &self.witness.receipts, &self.roster.audience);
            if let Some((slot, parent, opening)) = self.candidate.poll(base, &mut self.seen, voter)
                && let Some(duty) = base.ctx.duty(slot)
            {
                if let Some(previous) = &mut self.leader {
                    previous.show(&mut base.ctx, &base.chain, &self.roster.audience, true);
                }
                let leader = self.leader.insert(Leader::new(base, slot, duty, parent, opening, self.outbox.save_time));
                let since = self.pacemaker.fresh_since(&base.ctx);
                leader.routes.pass_over(|id| !self.roster.is_fit(id, slot, since));
            }
        }
        voter.vote_checkpoint(base);
        self.witness.poll(base, &mut self.seen, voter, &self.roster);

        let (running, clock_ms) = (base.chain.running(), self.roster.clock_ms(&base.ctx));
        let closed = base.chain.best.header.closing || voter.votes.sealed > running;
        let left_ms = base.ctx.schedule.genesis().slot_start_ms(running + 1).saturating_sub(clock_ms);
        let (ending, leaving) = (left_ms <= DOUBLE_FORWARD_MS, closed || left_ms <= DOUBLE_FORWARD_MS / 2);
        let next = Some(voter.bound()).filter(|next| *next > running && (closed || ending));
        self.outbox.forward(&mut base.ctx, (!base.chain.best.header.closing).then_some(running), next, leaving);

        if let Some(leader) = &mut self.leader {
            let over = running > leader.slot || !voter.may_sign_in(leader.slot);
            leader.show(&mut base.ctx, &base.chain, &self.roster.audience, over);
            if over {
                self.leader = None;
            } else if base.ctx.loopback.is_empty() {
                leader.extend(base, &mut self.seen, &mut self.intake, clock_ms);
                leader.resend(&mut base.ctx, &self.tally);
            }
        }
        let working = self.working_on(base, clock_ms);
        self.pulse.poll(&mut base.ctx, working, &self.roster.audience);
    }

    /// The slot that it is extending or is about to open. Waiting for lost witnesses would only put off the grace period.
    fn working_on(&self, Base { ctx, chain, .. }: &Base, clock_ms: u64) -> Option<Slot> {
        let running = chain.running();
        let closing_due = clock_ms >= ctx.schedule.genesis().slot_start_ms(running + 1)
            && self.voter().is_some_and(|voter| voter.votes.sealed <= running);
        let unfinished = |slot: &Slot| *slot > running || !chain.best.header.closing;
        self.leader
            .as_ref()
            .filter(|leader| !leader.routes.are_too_few())
            .map(|leader| leader.slot)
            .filter(unfinished)
            .or(self.candidate.fetching_for(running, closing_due))
    }

    fn next_tick(&self, base: &Base) -> u64 {
        let calm_until = self.voter().and_then(|_| self.pacemaker.calm_until(base, &self.roster));
        let witnessing = self.witness.receipts.contains_key(&base.chain.running());
        let calm_until =
            calm_until.map(|at| if witnessing { at.min(self.standby.deadline(self.ticked_at)) } else { at });
        calm_until.unwrap_or(0).clamp(self.ticked_at + TICK, self.ticked_at + CALM_TICK)
    }

    pub fn deadline(&self, base: &Base) -> u64 {
        let leader = self.leader.as_ref().map_or(u64::MAX, Leader::deadline);
        self.next_tick(base)
            .min(leader)
            .min(self.pulse.deadline())
            .min(self.outbox.deadline())
            .min(self.copies.deadline())
    }

    /// The last slot in which, as far as it has heard, any gateway can have signed.
    fn highest_wish(&self, ctx: &Context) -> Slot {
        let (own, wishes) = match &self.standing {
            Standing::Voting(voter) => {
                (voter.votes.wished, self.roster.audience.iter().map(|id| self.roster.reach(*id)).collect())
            }
            Standing::Rejoining { rejoin, votes, .. } => (votes.as_ref().map_or(0, |v| v.wished), rejoin.wishes()),
        };
        // Operators sign this slot off for good, and nothing runs up to it, so no liar may put it far ahead.
        let credible = rejoin::credible(ctx, wishes.clone());
        wishes.into_iter().filter(|wish| *wish <= credible).fold(own, Slot::max)
    }

    /// What a chain that has stopped waits for, if no takeover can succeed without it.
    fn impasse(&self, base: &Base) -> Option<String> {
        let top = self.highest_wish(&base.ctx).max(base.chain.running());
        match self.voter().filter(|_| self.hears_quorum) {
            Some(voter) => impasse::find(base, &self.roster, voter, top).map(|unresolved| unresolved.to_string()),
            None => Some(format!("a quorum of gateways with their disks, to speak for slot {top}")),
        }
    }

    pub fn describe(&self, base: &Base, status: &mut Status) {
        let (ctx, running) = (&base.ctx, base.chain.running());
        status.ready &= self.closed(base) != Some(Refusal::Unavailable);
        status.next_slot = self.voter().map(Voter::bound).filter(|next| *next > running);
        status.pending = self.outbox.waiting();
        status.gateways_alive = self.roster.alive(ctx.now).count();
        // A leader and five witnesses go on saving though no quorum is left to end their slot.
        let stopped = ctx.since(base.chain.progress_at) > BEHIND || ctx.since(self.final_at) > 3 * BEHIND;
        let impasse = stopped.then(|| self.impasse(base)).flatten();
        status.waiting_for = impasse.or_else(|| self.candidate.waiting_for.clone());
        let can_do_without = |slot: Slot| {
            let Some((duty, me)) = ctx.duty(slot).zip(ctx.me).filter(|(duty, me)| duty.involves(*me)) else {
                return true;
            };
            let others = duty.witnesses.into_iter().filter(|id| *id != me);
            let since = ctx.now.saturating_sub(ALIVE_FOR);
            duty.leader != me && others.filter(|id| self.roster.is_fit(*id, slot, since)).count() >= RECEIPTS
        };
        let known_to_all = self.draining_since.is_some_and(|since| ctx.since(since) > 100 * MS);
        let free = self.leader.is_none() && [running].into_iter().chain(status.next_slot).all(can_do_without);
        status.safe_to_stop = self.voter().is_none() || (known_to_all && free && status.pending == 0);
    }
}
