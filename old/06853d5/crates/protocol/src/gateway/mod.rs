//! A gateway: routes messages and timers to the parts that admit, lead, witness and vote.

mod candidate;
mod intake;
mod leader;
mod outbox;
mod pacemaker;
mod rejoin;
mod roster;
mod seen;
mod tally;
mod voter;
mod witness;

use std::sync::Arc;

use tidewater_rules::{
    Certificate, FragmentId, GatewayId, MAX_EXPIRY_SLOTS, PublicKey, RECEIPTS, Refusal, Slot, Transaction,
    VALIDITY_SLOTS, Votes,
};

use self::{
    candidate::Candidate,
    intake::Intake,
    leader::Leader,
    outbox::Outbox,
    pacemaker::{Health, Pacemaker},
    rejoin::Rejoin,
    roster::{ALIVE_FOR, Roster},
    seen::Seen,
    tally::Tally,
    voter::Voter,
    witness::Witness,
};
use crate::{
    Config, Delivery, Event, Input, Message, Output, Status, Ticket,
    chain::{Chain, Change},
    context::{Context, Every, MS},
    node::{BEHIND, Base},
};

/// The timers that need no precision run this often.
const TICK: u64 = 10 * MS;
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
    tally: Tally,
    seen: Seen,
    witness: Witness,
    candidate: Candidate,
    intake: Intake,
    leader: Option<Leader>,
    outbox: Outbox,
    max_backlog_bytes: u64,
    backlog_bytes: u64,
    draining_since: Option<u64>,
    hears_quorum: bool,
    tick: Every,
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
            tally: Tally::default(),
            seen: Seen::default(),
            witness: Witness::new(witnessed),
            candidate: Candidate::default(),
            intake: Intake::default(),
            leader: None,
            outbox: Outbox::new(ctx.random()),
            max_backlog_bytes: config.max_backlog_bytes,
            backlog_bytes: 0,
            draining_since: None,
            hears_quorum: false,
            tick: Every::default(),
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

    pub fn alive(&self, now: u64) -> Vec<GatewayId> {
        self.roster.alive(now).map(|(id, _)| id).collect()
    }

    /// The gateways that should hold more of the log than this one.
    pub fn sources(&self, ctx: &Context, chain: &Chain) -> Vec<PublicKey> {
        let witnesses = ctx.duty(chain.running()).map(|duty| duty.witnesses).into_iter().flatten();
        let alive = || self.roster.alive(ctx.now);
        let ahead = alive().filter(|(_, presence)| presence.held > chain.held.position()).map(|(id, _)| id);
        ctx.keys(ahead.chain(witnesses.filter(|witness| alive().any(|(id, _)| id == *witness))))
    }

    fn voter(&self) -> Option<&Voter> {
        if let Standing::Voting(voter) = &self.standing { Some(voter) } else { None }
    }

    pub fn handle(&mut self, base: &mut Base, input: Input) {
        match (input, &mut self.standing) {
            (Input::Submit(submissions), _) => self.admit(base, submissions),
            (Input::Replay(fragment), _) => {
                self.seen.add(&fragment);
                self.seen.forget_before(fragment.header().slot);
            }
            (Input::Backlog(bytes), _) => self.backlog_bytes = bytes,
            (Input::Drain, _) => self.draining_since = self.draining_since.or(Some(base.ctx.now)),
            (Input::SignOff(slot), Standing::Voting(voter)) => voter.sign_off(&mut base.ctx, slot.saturating_add(1)),
            (Input::SignOff(slot), Standing::Rejoining { signed_off_below, .. }) => {
                *signed_off_below = slot.saturating_add(1)
            }
            (Input::Message(_) | Input::Synced(_) | Input::Schedule(_) | Input::Peers(_), _) => {}
        }
    }

    /// Why no new transaction is taken now.
    fn closed(&self, Base { ctx, chain, repair, .. }: &Base) -> Option<Refusal> {
        // Its transactions get nowhere while the log grows: the others cannot hear it.
        let unheard = self.outbox.starved_for(ctx) > 3 * BEHIND && ctx.since(chain.progress_at) < BEHIND;
        if self.voter().is_none()
            || self.draining_since.is_some()
            || !self.hears_quorum
            || repair.lag(ctx) > BEHIND
            || unheard
        {
            Some(Refusal::Unavailable)
        } else if ctx.schedule.genesis().slot_at(self.clock_ms(ctx)) >= ctx.schedule.end_slot() {
            Some(Refusal::ScheduleEnded)
        } else {
            (self.backlog_bytes > self.max_backlog_bytes).then_some(Refusal::BacklogFull)
        }
    }

    fn admit(&mut self, base: &mut Base, submissions: Vec<(Ticket, Transaction)>) {
        self.follow_chain(base);
        let closed = self.closed(base);
        let Base { ctx, chain, repair, .. } = base;
        let (running, saved_len) = (chain.running(), chain.saved_len());
        let now_slot = ctx.schedule.genesis().slot_at(self.roster.clock_ms(ctx) + 500).max(running);
        let current = self.hears_quorum && repair.lag(ctx) < BEHIND;
        for (ticket, transaction) in submissions {
            let (id, expiry) = (transaction.id(), transaction.fields().expiry());
            if self.outbox.join(ticket, &id) {
                continue;
            }
            let refusal = match self.seen.index_of(&id, expiry) {
                Some(index) if index < saved_len && current => {
                    ctx.outputs.push(Output::Found { ticket, index });
                    continue;
                }
                // One that expired above the checkpoint may be in a fragment that has not arrived, so it waits.
                _ if expiry < chain.root().position.slot => Some(Refusal::Expired),
                _ if closed.is_some() => closed,
                _ if expiry > now_slot + MAX_EXPIRY_SLOTS => Some(Refusal::ExpiryTooFar),
                _ if expiry > running + VALIDITY_SLOTS => Some(Refusal::Unavailable),
                _ => (!self.outbox.has_room_for(&transaction)).then_some(Refusal::Overloaded),
            };
            match refusal {
                Some(refusal) => ctx.outputs.push(Output::Refused { ticket, refusal }),
                None => self.outbox.push(ctx, Some(ticket), transaction),
            }
        }
    }

    pub fn receive(&mut self, base: &mut Base, from: &PublicKey, message: Message) {
        let Base { ctx, chain, .. } = base;
        let Some(from) = ctx.schedule.id_of(from).filter(|_| ctx.me.is_some()) else { return self.follow_chain(base) };
        let mut certificate = None;
        match message {
            Message::Forward { slot, stream, from: start, to, entries }
                if slot >= chain.running() && ctx.leads(slot) =>
            {
                self.intake.add(from, slot, stream, start, to, entries);
            }
            Message::Placed { header, first, ids, path, received } if ctx.leader(header.slot) == Some(from) => {
                self.outbox.placed(ctx, header, first, ids, &path, received);
                certificate = self.tally.header(&ctx.schedule, &header);
            }
            Message::Propose { fragment, origins } if ctx.leader(fragment.header().slot) == Some(from) => {
                certificate = self.tally.header(&ctx.schedule, fragment.header());
                self.stirred |= fragment.header().closing;
                self.witness.propose(ctx, fragment.id(), origins);
            }
            Message::Vote(vote) => certificate = self.tally.vote(&ctx.schedule, &vote),
            Message::Certified { certificate, vote } => {
                self.outbox.certified(ctx, &certificate);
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
            Message::Restarted { nonce } => self.tell_horizon(ctx, chain, from, nonce),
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
        self.outbox.certified(ctx, &certificate);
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
    }

    /// Passes the log's changes on to the parts that depend on them.
    fn follow_chain(&mut self, Base { ctx, chain, .. }: &mut Base) {
        let mut lost = Vec::new();
        for change in std::mem::take(&mut chain.changes) {
            match change {
                Change::Saved(fragment, certificate) => self.outbox.logged(ctx, &fragment, certificate),
                Change::Final(fragments) => {
                    self.seen.finalize(&fragments);
                    self.witness.finalize(&fragments);
                    lost.extend(self.outbox.finalize(ctx, &fragments));
                    if fragments.iter().any(|fragment| fragment.opening().is_some()) {
                        self.roster.follow_schedule(ctx, chain.root().position.slot);
                    }
                }
            }
        }
        self.seen.include_log(chain);
        for transaction in lost {
            let in_log = self.seen.index_of(&transaction.id(), transaction.fields().expiry());
            if in_log.is_none_or(|index| index >= chain.saved_len()) {
                self.outbox.push_again(ctx, transaction);
            }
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
        self.standing = Standing::Voting(Box::new(voter));
    }

    pub fn poll(&mut self, base: &mut Base) {
        self.follow_chain(base);
        let ticked = self.tick.due(base.ctx.now, TICK);
        if ticked {
            self.rejoin(base);
            self.intake.forget_before(base.chain.running());
            let epoch = base.ctx.schedule.epoch(base.chain.running());
            self.hears_quorum = epoch.is_ok_and(|epoch| self.roster.alive(base.ctx.now).count() >= epoch.quorum());
        }
        let Standing::Voting(voter) = &mut self.standing else { return };
        if std::mem::take(&mut self.stirred) || ticked {
            let Base { ctx, repair, .. } = &*base;
            let fit = self.draining_since.is_none() && repair.lag(ctx) < BEHIND && !ctx.disk_is_stuck();
            let health = Health { starved_for: self.outbox.starved_for(ctx), fit };
            self.pacemaker.poll(base, &mut self.roster, voter, health);
            voter.poll(base, &mut self.seen, &self.witness.receipts, &self.roster.audience);
            if let Some((slot, parent, opening)) = self.candidate.poll(base, &mut self.seen, voter)
                && let Some(duty) = base.ctx.duty(slot)
            {
                if let Some(previous) = &mut self.leader {
                    previous.show(&mut base.ctx, &base.chain, &self.roster.audience, true);
                }
                self.leader = Some(Leader::new(base, slot, duty, parent, opening, self.outbox.save_time));
            }
        }
        voter.vote_checkpoint(base);
        self.witness.poll(base, &mut self.seen, voter, &self.roster.audience);

        let (running, clock_ms) = (base.chain.running(), self.roster.clock_ms(&base.ctx));
        let closed = base.chain.best.header.closing || voter.votes.sealed > running;
        let ending = clock_ms + DOUBLE_FORWARD_MS >= base.ctx.schedule.genesis().slot_start_ms(running + 1);
        let next = Some(voter.bound()).filter(|next| *next > running && (closed || ending));
        self.outbox.forward(&mut base.ctx, (!base.chain.best.header.closing).then_some(running), next);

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
    }

    pub fn deadline(&self) -> u64 {
        let leader = self.leader.as_ref().map_or(u64::MAX, Leader::deadline);
        self.tick.next(TICK).min(leader).min(self.outbox.deadline())
    }

    pub fn describe(&self, base: &Base, status: &mut Status) {
        let (ctx, running) = (&base.ctx, base.chain.running());
        status.ready &= self.closed(base) != Some(Refusal::Unavailable);
        status.next_slot = self.voter().map(Voter::bound).filter(|next| *next > running);
        status.pending = self.outbox.waiting();
        status.gateways_alive = self.roster.alive(ctx.now).count();
        status.waiting_for = self.candidate.waiting_for.clone();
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
