//! Agrees with the other gateways on when a slot is over, and on which one runs next.
//!
//! Each gateway says in its presence what it wishes for, which binds it to nothing. It arms or seals a slot only when
//! a quorum wishes for that slot or a later one. So no single timer or clock can end a slot, and a gateway that has lost
//! its memory can learn from the others' wishes how far it may have voted.
//!
//! | Part | Says |
//! | --- | --- |
//! | `detector` | whether the running slot has failed |
//! | `isolation` | whether it is rather this gateway that is cut off |
//! | `liveness_round` | who is up |
//! | `listing` | whether a takeover is still waiting for the ledger |
//! | `ahead` | how far wrong clocks have put the chain ahead |
//! | `next_slot` | which slot to wish for |
//! | `benching` | which witnesses to do without |
//! | this file | that wish to the others, and when to vote |

mod benching;

use tidewater_rules::Slot;
use tidewater_safety::{Agreed, Voter};

use self::benching::Benching;
use super::{
    ahead::{self, HeadStart},
    detector::{Detector, Health},
    isolation::Isolation,
    lagging,
    listing::LedgerWait,
    liveness_round::{LivenessRound, STAGGER_MS},
    next_slot::{Succession, Wishes},
    peers::{ALIVE_FOR, PRESENCE_EVERY, PeerTable},
    voter::VoteSender,
};
use crate::{
    Delivery, Event, Message, Moment, Presence, Span, UnreadyReason, context::Context, node::Base, recovery::stall,
};
use tidewater_time::{Every, MS};

/// The next slot is armed about this long before the running one ends.
const ARMING_LEAD_MS: u64 = 450;
/// The last gateway wishes for it this long before the end.
const LAST_WISH_LEAD_MS: u64 = 410;
/// What a gateway says this long before the end reaches the others before any of them wishes.
const SETTLED_LEAD_MS: u64 = LAST_WISH_LEAD_MS + STAGGER_MS + 50;
/// Lost turns are looked for this far back. The whole chain has stood still through a longer gap, which can last years.
const REPORTED_SLOTS: u64 = 64;

#[derive(Default)]
pub(crate) struct Pacemaker {
    pub detector: Detector,
    pub benching: Benching,
    pub isolation: Isolation,
    pub ledger_wait: LedgerWait,
    liveness_round: LivenessRound,
    head_start: HeadStart,
    running: Slot,
    /// When it began to vote.
    started_at: Option<Moment>,
    /// It has given up on the running slot.
    failed: bool,
    has_spoken_since_failure: bool,
    /// That slot saves nothing more, so to seal it costs nothing.
    pub is_dead: bool,
    /// The running slot has a saved closing.
    closed: bool,
    /// Its leader has declined. That stands, or a liar could have all gateways change their wishes again and again.
    declined: bool,
    said: Presence,
    speak: Every,
}

/// How long before a slot ends this gateway wishes for the next.
fn own_lead_ms(ctx: &Context) -> u64 {
    LAST_WISH_LEAD_MS + u64::from(ctx.me.unwrap_or(0)) * 47 % STAGGER_MS
}

impl Pacemaker {
    /// What it last told the others.
    pub fn said(&self) -> Presence {
        self.said
    }

    /// Whether the next slot's choice is yet to begin. A change of mind during it could split the votes.
    pub fn is_before_choice(&self, ctx: &Context, peers: &PeerTable) -> bool {
        self.said.wish <= self.running && peers.left_ms(ctx, self.running) > SETTLED_LEAD_MS
    }

    /// When it next needs to look at anything, or `None` while a handoff is under way. News of wishes comes on top.
    pub fn calm_until(&self, Base { ctx, chain, .. }: &Base, peers: &PeerTable) -> Option<Moment> {
        let is_calm = !self.failed
            && !self.liveness_round.is_under_way()
            && self.said.wish <= self.running
            && chain.running() == self.running
            && !chain.best().header.closing;
        let until_wish_ms = peers.left_ms(ctx, self.running).saturating_sub(own_lead_ms(ctx));
        let wish_at = (is_calm && until_wish_ms > 0).then_some(ctx.now + until_wish_ms * MS)?;
        Some(wish_at.min(self.detector.deadline()).min(self.speak.next(PRESENCE_EVERY)))
    }

    /// A gateway that has been heard from since this time is surely up.
    pub fn fresh_since(&self, ctx: &Context) -> Moment {
        self.liveness_round.fresh_since(ctx, self.detector.patience())
    }

    pub fn poll(&mut self, base: &mut Base, peers: &mut PeerTable, voter: &mut VoteSender, health: Health) {
        if base.chain.running() != self.running {
            self.report_lost_turns(base, peers, voter, &health);
            (self.running, self.liveness_round) = (base.chain.running(), LivenessRound::default());
            self.declined = false;
        }
        self.declined |= peers.leader_declines(&base.ctx, self.running);
        self.closed = base.chain.best().header.closing;
        self.detect(base, peers, voter, &health);
        self.isolation.poll(base, peers, &self.detector, self.is_dead);
        self.allow_for_ledger(base, peers, voter);
        let own = self.choose(base, peers, voter).unwrap_or_default();
        let wishes = lagging::wishes(base, peers).filter(|_| self.failed).unwrap_or(own);
        voter.is_left_behind = lagging::is_left_behind(base, peers);
        voter.wish(&mut base.ctx, wishes.wish);
        if wishes.wish > self.running && peers.left_ms(&base.ctx, self.running) == 0 {
            self.detector.expect_closing(&base.ctx);
        }
        self.announce(base, peers, voter, wishes, &health);
        voter.announced = voter.announced.max(self.said.wish);
        self.vote(base, peers, voter, wishes.wish);
        base.ctx.saving.uplink.is_in_doubt = self.detector.is_struggling();
    }

    /// Tells the operator of its own turns that the log has just passed over or cut short.
    fn report_lost_turns(&self, base: &mut Base, peers: &PeerTable, voter: &Voter, health: &Health) {
        let Base { ctx, chain, evidence, .. } = base;
        let recent = chain.running().saturating_sub(REPORTED_SLOTS);
        for slot in self.running.max(voter.fit_from()).max(recent).until(chain.running()) {
            let was_cut_short = slot > self.running || peers.left_ms(ctx, slot) > ARMING_LEAD_MS;
            let was_taken_over = voter.votes().sealed > slot && !(slot == self.running && self.closed);
            let reason = match health.declines.or(health.unfit.map(UnreadyReason::words)) {
                _ if !ctx.leads(slot) || !(was_cut_short || was_taken_over) => continue,
                _ if ctx.me.is_some_and(|me| evidence.is_convicted(me)) => "it is convicted",
                Some(reason) => reason,
                None if was_taken_over => "the others gave up on it",
                None => "the others did not hear it or its witnesses",
            };
            ctx.event(Event::LostTurn { slot, reason, declined: health.declines.is_some() });
        }
    }

    fn detect(&mut self, base: &mut Base, peers: &PeerTable, voter: &Voter, health: &Health) {
        self.detector.wake(&base.ctx, self.is_dead);
        let is_sat_out = ahead::is_sat_out(&base.ctx, peers, self.running, self.detector.age(&base.ctx));
        let death = self.detector.death(base);
        let failure = death
            .or_else(|| self.detector.complaint(&base.ctx, health))
            .or(is_sat_out.then_some("restarted gateways sit it out"));
        if let Some(reason) = failure.filter(|_| !self.failed) {
            base.ctx.event(Event::GaveUp { slot: self.running, reason });
        }
        // A seal cannot be taken back, so news of an old fragment does not count as progress after one.
        self.is_dead = death.is_some() || voter.votes().sealed > self.running;
        self.failed = failure.is_some() || self.is_dead;
        self.has_spoken_since_failure &= self.failed;
    }

    /// A takeover that waits for the ledger has not failed, and the next one would only wait too. A leader that dies meanwhile is
    /// passed over like any that misses the liveness round.
    fn allow_for_ledger(&mut self, Base { ctx, chain, .. }: &mut Base, peers: &PeerTable, voter: &Voter) {
        let Some(slot) = self.detector.attempted_in_earnest() else { return };
        if self.ledger_wait.poll(ctx, peers, stall::first_unresolved(chain, voter), slot) {
            self.detector.hold_attempt(ctx);
        } else if self.ledger_wait.is_in_vain(ctx, peers, slot) {
            self.detector.end_attempt(slot);
        }
    }

    fn choose(&mut self, base: &Base, peers: &PeerTable, voter: &Voter) -> Option<Wishes> {
        let ctx = &base.ctx;
        let started_at = *self.started_at.get_or_insert(ctx.now);
        let epoch = ctx.schedule.epoch(self.running).ok()?;
        self.liveness_round.update(ctx, peers, epoch, self.running);
        let lead_ms = if self.failed { ARMING_LEAD_MS } else { own_lead_ms(ctx) };
        let due = peers.due(ctx, self.running, lead_ms);
        let is_pending = ctx.ordered_below() > voter.votes().signed_off_below;
        self.head_start.ordered_below = if is_pending { ctx.ordered_below() } else { Slot(0) };
        self.head_start.own_wish = voter.votes().wished;
        self.head_start.update(ctx, peers, epoch, self.running, due);
        let lag = self.detector.attempted().map_or(Span::ZERO, |slot| peers.lag_of_duty(ctx, slot));
        let awaits_board = self.failed && stall::awaits_board(base, peers, voter);
        if awaits_board {
            self.detector.hold_attempt(ctx);
        }
        let succession = Succession {
            base,
            peers,
            voter,
            due,
            age: self.detector.age(ctx),
            head_start_slots: self.head_start.slots,
            failed: self.failed,
            is_dead: self.is_dead,
            awaits_board,
            is_declined: self.declined,
            attempted: self.detector.attempted(),
            passed: self.detector.passed(ctx, lag, self.running < voter.votes().signed_off_below),
            is_starting: ctx.since(started_at) <= ALIVE_FOR / 2,
            dead_before: &|lag| self.liveness_round.dead_before(ctx, self.detector.patience(), lag),
        };
        succession.wishes()
    }

    fn announce(&mut self, base: &mut Base, peers: &mut PeerTable, voter: &Voter, wishes: Wishes, health: &Health) {
        let ctx = &mut base.ctx;
        // A wish may not be heard before it is on disk.
        let is_synced = wishes.wish <= ctx.synced_wish;
        let first_duty = voter.first_usable().max(ctx.schedule.retired_below());
        let presence = Presence {
            serial: if self.said.serial == 0 { ctx.unix_ms.saturating_mul(1_000) + 1 } else { self.said.serial + 1 },
            unix_ms: ctx.unix_ms,
            chain_ms: peers.clock_ms(ctx),
            fit_from: if health.unfit.is_none() { first_duty } else { Slot::MAX },
            arms_from: voter.first_usable(),
            covers_from: voter.votes().covers_from,
            wish: if is_synced { wishes.wish } else { self.said.wish },
            give_up: if is_synced { wishes.give_up } else { self.said.give_up },
            bound: voter.bound(),
            held: base.chain.held().position(),
            declines: health.declines.is_some(),
            lateness_us: u16::try_from(health.lateness.micros()).unwrap_or(u16::MAX),
            forwarded_bytes_per_s: health.forwarded_bytes_per_s,
            line_bytes_per_s: health.line_bytes_per_s.unwrap_or(0),
        };
        // Wishes for slots that have begun no longer matter, so their going away is no news.
        let open = |said: &Presence| {
            Presence { wish: said.wish.max(self.running), give_up: said.give_up.max(self.running), ..*said }.stance()
        };
        // Gateways must learn at once that a leader cannot carry what they took it to.
        let has_met_limit = presence.line_bytes_per_s > 0 && self.said.line_bytes_per_s == 0;
        // One that has sealed by itself has no new wish to speak of, and would be taken for dead.
        let is_called =
            self.said.wish > self.running && self.liveness_round.is_unanswered_by(self.speak.next(Span::ZERO));
        // One whose wish to give up waits for a slow disk speaks without it, or its peers would take themselves for cut off.
        let owes_sign_of_life = self.failed && !is_synced && ctx.disk_is_slow() && !self.has_spoken_since_failure;
        let is_news = open(&presence) != open(&self.said) || has_met_limit || is_called || owes_sign_of_life;
        // A gateway hears its own presence, which can change its mind again. Speaking once in an instant ends any such loop.
        let period = if is_news { Span::INSTANT } else { self.liveness_round.presence_period(ctx) };
        if self.speak.due(ctx.now, period) {
            self.said = presence;
            self.has_spoken_since_failure = self.failed;
            peers.set_clock(ctx, self.running);
            let delivery = if is_news { Delivery::Urgent } else { Delivery::Gossip };
            ctx.send(peers.audience.iter().copied(), delivery, Message::Presence(presence));
        }
    }

    /// What a quorum of the live gateways says in that field.
    fn agreed(&self, ctx: &Context, peers: &PeerTable, field: fn(&Presence) -> Slot) -> Option<Agreed> {
        Agreed::among(&ctx.schedule, self.running, peers.alive(ctx.now).map(|(id, said)| (id, field(said))))
    }

    /// Gives the binding votes that a quorum's wishes allow.
    fn vote(&mut self, base: &mut Base, peers: &PeerTable, voter: &mut VoteSender, own_wish: Slot) {
        let Base { ctx, chain, evidence, .. } = base;
        if voter.votes().sealed > self.running {
            self.benching.tell(ctx, peers, ctx.since(chain.progress_at));
        }
        if let Some(agreed) = self.agreed(ctx, peers, |presence| presence.wish.min(presence.give_up)) {
            voter.seal(ctx, agreed);
            self.detector.begin_attempt(ctx, agreed.slot());
        }
        // Its wish for a later slot may be part of a quorum already. To arm the declined one too could leave both without.
        let has_passed_over = |slot: Slot| own_wish > slot && peers.leader_declines(ctx, slot);
        if let Some(agreed) = self.agreed(ctx, peers, |presence| presence.wish)
            && let slot = agreed.slot()
            && !has_passed_over(slot)
            && ctx.leader(slot).is_some_and(|leader| !evidence.is_convicted(leader))
            && peers.can_run(ctx, slot, self.fresh_since(ctx))
        {
            let bench = self.benching.choose(ctx, peers, slot);
            voter.arm(ctx, agreed, bench);
        }
    }
}
