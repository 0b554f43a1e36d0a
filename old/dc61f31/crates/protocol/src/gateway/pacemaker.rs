//! Agrees with the other gateways on when a slot is over, and on which one runs next.
//!
//! Each gateway says in its presence what it wishes for, which binds it to nothing. It arms or seals a slot only when
//! a quorum wishes for that slot or a later one. So no single timer or clock can end a slot, and a gateway that has lost
//! its memory can learn from the others' wishes how far it may have voted.
//!
//! | Part | Says |
//! | --- | --- |
//! | `detector` | whether the running slot has failed |
//! | `roll_call` | who is up |
//! | `ahead` | how far wrong clocks have put the chain ahead |
//! | `succession` | which slot to wish for |
//! | `benching` | which witnesses to do without |
//! | this file | that wish to the others, and when to vote |

mod benching;

use tidewater_rules::{BENCH_RULES, Slot};
use tidewater_safety::{Agreed, Voter};

use self::benching::Benching;
use super::{
    ahead::{self, HeadStart},
    detector::{Detector, Health},
    impasse, lagging,
    roll_call::{RollCall, STAGGER_MS},
    roster::{ALIVE_FOR, PRESENCE_EVERY, Roster},
    succession::{Succession, Wishes},
    voter::VoteSender,
};
use crate::{
    Delivery, Event, Hindrance, Message, Moment, Presence, Span,
    context::{Context, Every, MS},
    node::Base,
};

/// The next slot is armed about this long before the running one ends.
const ARMING_LEAD_MS: u64 = 450;
/// The last gateway wishes for it this long before the end.
const LAST_WISH_LEAD_MS: u64 = 410;
/// What a gateway says this long before the end reaches the others before any of them wishes.
const SETTLED_LEAD_MS: u64 = LAST_WISH_LEAD_MS + STAGGER_MS + 50;
/// Lost turns are looked for this far back. The whole chain has stood still through a longer gap, which can last years.
const REPORTED_SLOTS: u64 = 64;

#[derive(Default)]
pub(super) struct Pacemaker {
    pub detector: Detector,
    pub benching: Benching,
    roll_call: RollCall,
    head_start: HeadStart,
    running: Slot,
    /// When it began to vote.
    started_at: Option<Moment>,
    /// It has given up on the running slot.
    failed: bool,
    /// That slot saves nothing more, so to seal it costs nothing.
    is_dead: bool,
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
    pub fn is_before_choice(&self, ctx: &Context, roster: &Roster) -> bool {
        self.said.wish <= self.running && roster.left_ms(ctx, self.running) > SETTLED_LEAD_MS
    }

    /// When it next needs to look at anything, or `None` while a handoff is under way. News of wishes comes on top.
    pub fn calm_until(&self, Base { ctx, chain, .. }: &Base, roster: &Roster) -> Option<Moment> {
        let is_calm = !self.failed
            && !self.roll_call.is_under_way()
            && self.said.wish <= self.running
            && chain.running() == self.running
            && !chain.best().header.closing;
        let until_wish_ms = roster.left_ms(ctx, self.running).saturating_sub(own_lead_ms(ctx));
        let wish_at = (is_calm && until_wish_ms > 0).then_some(ctx.now + until_wish_ms * MS)?;
        Some(wish_at.min(self.detector.deadline()).min(self.speak.next(PRESENCE_EVERY)))
    }

    /// A gateway that has been heard from since this time is surely up.
    pub fn fresh_since(&self, ctx: &Context) -> Moment {
        self.roll_call.fresh_since(ctx, self.detector.patience())
    }

    pub fn poll(&mut self, base: &mut Base, roster: &mut Roster, voter: &mut VoteSender, health: Health) {
        if base.chain.running() != self.running {
            self.report_lost_turns(base, roster, voter, &health);
            (self.running, self.roll_call) = (base.chain.running(), RollCall::default());
            self.declined = false;
        }
        self.declined |= roster.leader_declines(&base.ctx, self.running);
        self.closed = base.chain.best().header.closing;
        self.detect(base, roster, voter, &health);
        let own = self.choose(base, roster, voter).unwrap_or_default();
        let wishes = lagging::wishes(base, roster).filter(|_| self.failed).unwrap_or(own);
        voter.is_left_behind = lagging::is_left_behind(base, roster);
        voter.wish(&mut base.ctx, wishes.wish);
        if wishes.wish > self.running && roster.left_ms(&base.ctx, self.running) == 0 {
            self.detector.expect_closing(&base.ctx);
        }
        self.announce(base, roster, voter, wishes, &health);
        voter.announced = voter.announced.max(self.said.wish);
        self.vote(base, roster, voter, wishes.wish);
        base.ctx.line.is_in_doubt = self.detector.is_struggling();
    }

    /// Tells the operator of its own turns that the log has just passed over or cut short.
    fn report_lost_turns(&self, base: &mut Base, roster: &Roster, voter: &Voter, health: &Health) {
        let Base { ctx, chain, accuser, .. } = base;
        let recent = chain.running().saturating_sub(REPORTED_SLOTS);
        for slot in self.running.max(voter.fit_from()).max(recent).until(chain.running()) {
            let was_cut_short = slot > self.running || roster.left_ms(ctx, slot) > ARMING_LEAD_MS;
            let was_taken_over = voter.votes().sealed > slot && !(slot == self.running && self.closed);
            let reason = match health.declines.or(health.unfit.map(Hindrance::words)) {
                _ if !ctx.leads(slot) || !(was_cut_short || was_taken_over) => continue,
                _ if ctx.me.is_some_and(|me| accuser.is_convicted(me)) => "it is convicted",
                Some(reason) => reason,
                None if was_taken_over => "the others gave up on it",
                None => "the others did not hear it or its witnesses",
            };
            ctx.event(Event::LostTurn { slot, reason, declined: health.declines.is_some() });
        }
    }

    fn detect(&mut self, base: &mut Base, roster: &Roster, voter: &Voter, health: &Health) {
        self.detector.wake(&base.ctx, self.is_dead);
        let is_sat_out = ahead::is_sat_out(&base.ctx, roster, self.running, self.detector.age(&base.ctx));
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
    }

    fn choose(&mut self, base: &Base, roster: &Roster, voter: &Voter) -> Option<Wishes> {
        let ctx = &base.ctx;
        let started_at = *self.started_at.get_or_insert(ctx.now);
        let epoch = ctx.schedule.epoch(self.running).ok()?;
        self.roll_call.update(ctx, roster, epoch, self.running);
        let lead_ms = if self.failed { ARMING_LEAD_MS } else { own_lead_ms(ctx) };
        let due = roster.due(ctx, self.running, lead_ms);
        let is_pending = ctx.ordered_below() > voter.votes().signed_off_below;
        self.head_start.ordered_below = if is_pending { ctx.ordered_below() } else { Slot(0) };
        self.head_start.own_wish = voter.votes().wished;
        self.head_start.update(ctx, roster, epoch, self.running, due);
        let lag = self.detector.attempted().map_or(Span::ZERO, |slot| roster.lag_of_duty(ctx, slot));
        let awaits_board = self.failed && impasse::awaits_board(base, roster, voter);
        if awaits_board {
            self.detector.hold_attempt(ctx);
        }
        let succession = Succession {
            base,
            roster,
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
            dead_before: &|lag| self.roll_call.dead_before(ctx, self.detector.patience(), lag),
        };
        succession.wishes()
    }

    fn announce(&mut self, base: &mut Base, roster: &mut Roster, voter: &Voter, wishes: Wishes, health: &Health) {
        let ctx = &mut base.ctx;
        // A wish may not be heard before it is on disk.
        let is_synced = wishes.wish <= ctx.synced_wish;
        let presence = Presence {
            serial: if self.said.serial == 0 { ctx.unix_ms.saturating_mul(1_000) + 1 } else { self.said.serial + 1 },
            unix_ms: ctx.unix_ms,
            chain_ms: roster.clock_ms(ctx),
            fit_from: if health.unfit.is_none() { voter.first_usable() } else { Slot::MAX },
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
        let is_called = self.said.wish > self.running && self.roll_call.is_unanswered_by(self.speak.next(Span::ZERO));
        let is_news = open(&presence) != open(&self.said) || has_met_limit || is_called;
        // A gateway hears its own presence, which can change its mind again. Speaking once in an instant ends any such loop.
        let period = if is_news { Span::INSTANT } else { self.roll_call.presence_period(ctx) };
        if self.speak.due(ctx.now, period) {
            self.said = presence;
            roster.set_clock(ctx, self.running);
            let delivery = if is_news { Delivery::Urgent } else { Delivery::Gossip };
            ctx.send(roster.audience.iter().copied(), delivery, Message::Presence(presence));
        }
    }

    /// What a quorum of the live gateways says in that field.
    fn agreed(&self, ctx: &Context, roster: &Roster, field: fn(&Presence) -> Slot) -> Option<Agreed> {
        Agreed::among(&ctx.schedule, self.running, roster.alive(ctx.now).map(|(id, said)| (id, field(said))))
    }

    /// Gives the binding votes that a quorum's wishes allow.
    fn vote(&mut self, base: &mut Base, roster: &Roster, voter: &mut VoteSender, own_wish: Slot) {
        let Base { ctx, chain, accuser, .. } = base;
        let sealed = voter.votes().sealed;
        if sealed > self.running && ctx.schedule.rules(sealed).is_ok_and(|rules| rules >= BENCH_RULES) {
            self.benching.tell(ctx, roster, ctx.since(chain.progress_at));
        }
        if let Some(agreed) = self.agreed(ctx, roster, |presence| presence.wish.min(presence.give_up)) {
            voter.seal(ctx, agreed);
            self.detector.begin_attempt(ctx, agreed.slot());
        }
        // Its wish for a later slot may be part of a quorum already. To arm the declined one too could leave both without.
        let has_passed_over = |slot: Slot| own_wish > slot && roster.leader_declines(ctx, slot);
        if let Some(agreed) = self.agreed(ctx, roster, |presence| presence.wish)
            && let slot = agreed.slot()
            && !has_passed_over(slot)
            && ctx.leader(slot).is_some_and(|leader| !accuser.is_convicted(leader))
            && roster.can_run(ctx, slot, self.fresh_since(ctx))
        {
            let bench = self.benching.choose(ctx, roster, slot);
            voter.arm(ctx, agreed, bench);
        }
    }
}
