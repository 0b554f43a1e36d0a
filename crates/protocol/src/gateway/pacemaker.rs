//! Decides when a slot is over or has failed, and which one runs next.
//!
//! Each gateway says in its presence what it wishes for, which binds it to nothing. It arms or seals a slot only when
//! a quorum wishes for that slot or a later one. So no single timer or clock can end a slot, and a gateway that has lost
//! its memory can learn from the others' wishes how far it may have voted.

use std::ops::Range;

use tidewater_rules::{MAX_EARLY_SLOTS, Slot};

use super::{
    candidate::SIGN_OFF_WAIT,
    impasse,
    roster::{ALIVE_FOR, PRESENCE_EVERY, Roster},
    voter::Voter,
};
use crate::{
    Delivery, Event, Message, Presence,
    chain::Chain,
    context::{Context, Every, MS},
    node::Base,
};

/// The next slot is armed at least this long before the running one ends.
const ARMING_LEAD_MS: u64 = 450;
/// The last gateway wishes for it this long before the end.
const LAST_WISH_LEAD_MS: u64 = 410;
/// The others do at times spread over this long before that. Each wish goes to all, so a dense round holds up saving.
const STAGGER_MS: u64 = 300;
/// A slot that has not handed over this long after a successor was found, beyond its patience, is taken over.
const OVERTIME: u64 = (ARMING_LEAD_MS + 300) * MS;
/// How long a leader may be silent. It shows a new saved fragment every 25 ms, or says that it is working.
const PATIENCE: u64 = 80 * MS;
/// What a leader that is heard working gets on top of each timeout.
const FORBEARANCE: u64 = 600 * MS;
/// A log that grows by this many entries while a gateway's own wait is crowded, and its leader is not holding them back.
const CROWD: u64 = 512;
/// A gateway that has not run for this long may have unread news, and listens for `WAKING` before it blames the leader.
const DOZE: u64 = 75 * MS;
const WAKING: u64 = 30 * MS;
/// How long a gateway's own transactions may go unordered, beyond its patience.
const STARVATION: u64 = 200 * MS;
/// The wishes of one round arrive up to this long before enough of them have for the round to be noticed.
const ROUND_SPREAD: u64 = 45 * MS;
/// Outside an alert, a third of the wishes are still to come after a quorum's, and some gateways are only busy.
const CALM_SLACK: u64 = (STAGGER_MS / 3 + 90) * MS;
/// Half of what the first leader gets for a takeover.
const ATTEMPT: u64 = 125 * MS;
/// Each takeover doubles the timeouts, up to this many times, and each slot without one halves the count.
const MAX_BACKOFF: u32 = 4;
/// The patience with silence grows by half only after a leader was wrongly taken for dead, and at most this many times.
/// Load and distance hardly delay a sign of life, so a leader that dies in bad times is still replaced soon.
const MAX_FALSE_ALARMS: u32 = 6;
/// A slot may start this many slots early, after a clean handoff and after a failure. Its leader then keeps the log for
/// that much longer, and a transaction must expire later than that to be ordered.
const EARLY_SLOTS: [Slot; 2] = [6, MAX_EARLY_SLOTS];

#[derive(Default)]
pub(super) struct Pacemaker {
    running: Slot,
    running_since: u64,
    /// When it began to vote.
    started_at: Option<u64>,
    backoff: u32,
    false_alarms: u32,
    /// When the leaders of the running slot and of the next last said that they are working.
    working: [(Slot, u64); 2],
    /// When the running leader last showed a saved fragment.
    shown_at: u64,
    polled_at: u64,
    woke_at: u64,
    /// The length of the log when its own transactions were last seen to move.
    fed_at_length: u64,
    /// The slot that it has sealed for while `running` ran, and when.
    attempt: Option<(Slot, u64)>,
    /// It has given up on this slot's takeover too.
    passed: Slot,
    failed: bool,
    /// The running slot has a saved closing.
    closed: bool,
    /// Since when it has wished for a successor.
    ending_since: Option<u64>,
    /// Since when enough gateways to block a quorum have been giving up.
    alert_since: Option<u64>,
    /// Since when it has taken part in the present round of wishes, and since when a quorum has.
    round_since: Option<u64>,
    quorum_since: Option<u64>,
    said: Presence,
    speak: Every,
}

/// What the rest of the gateway tells the pacemaker.
pub(super) struct Health {
    /// How long its transactions have gone without one being saved.
    pub starved_for: u64,
    /// It could lead or witness.
    pub fit: bool,
}

/// How long before a slot ends this gateway wishes for the next.
fn own_lead_ms(ctx: &Context) -> u64 {
    LAST_WISH_LEAD_MS + u64::from(ctx.me.unwrap_or(0)) * 47 % STAGGER_MS
}

impl Pacemaker {
    fn patience(&self) -> u64 {
        PATIENCE << self.backoff
    }

    fn silence(&self) -> u64 {
        PATIENCE + u64::from(self.false_alarms) * PATIENCE / 2
    }

    /// The leader of `slot` says that it is working. Only the running slot and the one that comes next matter.
    pub fn hear_working(&mut self, ctx: &Context, slot: Slot, next: Slot) {
        if slot == self.running || slot == next {
            self.working[usize::from(slot > self.running)] = (slot, ctx.now);
        }
    }

    /// The running leader has shown a saved fragment. A witness may have known it first, so it need not be progress.
    pub fn hear_shown(&mut self, ctx: &Context) {
        self.shown_at = ctx.now;
    }

    /// When the leader of one of these slots last said that it is working.
    fn worked_at(&self, slots: Range<Slot>) -> u64 {
        self.working.iter().filter(|(of, _)| slots.contains(of)).map(|(_, at)| *at).max().unwrap_or(0)
    }

    /// When the running slot counts as stopped, unless something more is heard.
    fn stopped_at(&self, chain: &Chain) -> u64 {
        // A successor that waits for a closing says nothing about the leader that owes it.
        let closed = chain.best.header.closing;
        let worked_at =
            self.worked_at(if closed { self.running + 1..Slot::MAX } else { self.running..self.running + 1 });
        let heard_at =
            worked_at.max(self.shown_at).clamp(chain.progress_at, chain.progress_at + FORBEARANCE + self.patience());
        (heard_at + self.silence()).max(self.woke_at + WAKING)
    }

    /// What it last told the others.
    pub fn said(&self) -> Presence {
        self.said
    }

    /// When it next needs to look at anything, or `None` while a handoff is under way. News of wishes comes on top.
    pub fn calm_until(&self, Base { ctx, chain, .. }: &Base, roster: &Roster) -> Option<u64> {
        let running = chain.running();
        let quiet =
            !self.failed && self.round_since.is_none() && self.said.wish <= running && !chain.best.header.closing;
        let end_ms = ctx.schedule.genesis().slot_start_ms(running + 1);
        let left_ms = end_ms
            .checked_sub(roster.clock_ms(ctx) + own_lead_ms(ctx) + 1)
            .filter(|_| quiet && running == self.running)?;
        Some((ctx.now + (left_ms + 1) * MS).min(self.stopped_at(chain)).min(self.speak.next(PRESENCE_EVERY)))
    }

    pub fn poll(&mut self, base: &mut Base, roster: &mut Roster, voter: &mut Voter, health: Health) {
        let running = base.chain.running();
        if running != self.running {
            if let Some((_, sealed_at)) = self.attempt.take() {
                let leader = base.ctx.leader(self.running).filter(|_| !self.closed);
                let alive =
                    roster.heard_since(sealed_at.saturating_sub(ROUND_SPREAD)).any(|(id, _)| Some(id) == leader);
                self.false_alarms = (self.false_alarms + u32::from(alive)).min(MAX_FALSE_ALARMS);
            } else {
                (self.backoff, self.false_alarms) = (self.backoff / 2, self.false_alarms / 2);
            }
            (self.running, self.running_since) = (running, base.ctx.now);
            (self.ending_since, self.alert_since, self.round_since, self.quorum_since) = Default::default();
        }
        self.closed = base.chain.best.header.closing;
        // A stop that was already seen stays one, so a gateway that only ever runs in fits still gives up.
        if base.ctx.since(std::mem::replace(&mut self.polled_at, base.ctx.now)) > DOZE
            && base.ctx.since(base.chain.progress_at) < FORBEARANCE
            && !self.failed
        {
            self.woke_at = base.ctx.now;
        }
        if health.starved_for < PATIENCE {
            self.fed_at_length = base.chain.best.header.end_index();
        }
        let (wish, give_up) = self.wishes(base, roster, voter, &health).unwrap_or_default();
        voter.wish(&mut base.ctx, wish);
        if wish > running
            && roster.clock_ms(&base.ctx) + ARMING_LEAD_MS >= base.ctx.schedule.genesis().slot_start_ms(running + 1)
        {
            self.ending_since.get_or_insert(base.ctx.now);
        }
        self.announce(base, roster, voter, (wish, give_up), health.fit);
        self.act(base, roster, voter);
    }

    fn failure(&self, base: &Base, health: &Health) -> Option<&'static str> {
        let Base { ctx, chain, accuser, .. } = base;
        let age = ctx.since(self.running_since);
        let crowded = chain.best.header.end_index() >= self.fed_at_length.saturating_add(CROWD);
        let slow = ctx.since(self.worked_at(self.running..Slot::MAX)) < FORBEARANCE;
        let allowance = self.patience() + if crowded || slow { FORBEARANCE } else { 0 };
        if ctx.now >= self.stopped_at(chain) {
            Some("saving has stopped")
        } else if ctx.leader(self.running).is_some_and(|leader| accuser.is_convicted(leader)) {
            Some("its leader is convicted")
        } else if health.starved_for.min(age) > STARVATION + allowance {
            Some("transactions are not being ordered")
        } else {
            self.ending_since.is_some_and(|since| ctx.since(since) > OVERTIME + allowance).then_some("its time is over")
        }
    }

    /// The slot that it wants next, and the one that it would seal for. `None` while it cannot reach a quorum.
    fn wishes(&mut self, base: &mut Base, roster: &Roster, voter: &Voter, health: &Health) -> Option<(Slot, Slot)> {
        let (clock_ms, started_at) = (roster.clock_ms(&base.ctx), *self.started_at.get_or_insert(base.ctx.now));
        let (failure, remains) = (self.failure(base, health), impasse::remains(base, roster, voter));
        let is_held = impasse::is_held(base, roster);
        let Base { ctx, chain, accuser, .. } = base;
        if let Some(reason) = failure.filter(|_| !self.failed) {
            ctx.event(Event::GaveUp { slot: self.running, reason });
        }
        // A seal cannot be taken back, so news of an old fragment does not count as progress after one.
        self.failed = failure.is_some() || voter.votes.sealed > self.running;
        let epoch = ctx.schedule.epoch(self.running).ok()?;
        let giving_up = roster.ranked(ctx, epoch, |presence| presence.give_up);
        let (quorum, blocking) = (epoch.quorum(), epoch.members.len() - epoch.quorum() + 1);
        let at_least = |count: usize| giving_up.get(count - 1).is_some_and(|slot| *slot > self.running);
        let alert = at_least(blocking);
        if alert != self.alert_since.is_some() {
            (self.alert_since, self.round_since, self.quorum_since) = (alert.then_some(ctx.now), None, None);
        }
        let wishing = roster.ranked(ctx, epoch, |presence| if alert { presence.give_up } else { presence.wish });
        let reached = |count: usize| wishing.get(count - 1).is_some_and(|slot| *slot > self.running);
        self.round_since = reached(blocking).then(|| self.round_since.unwrap_or(ctx.now));
        self.quorum_since = reached(quorum).then(|| self.quorum_since.unwrap_or(ctx.now));
        let given_up = *giving_up.get(quorum - 1)?;

        let signed_off = self.running < voter.votes.signed_off_below;
        if let Some((slot, since)) = self.attempt {
            let allowed = (ATTEMPT << self.backoff) + if signed_off { SIGN_OFF_WAIT } else { 0 };
            let working = ctx.since(self.worked_at(slot..Slot::MAX)) < self.patience();
            if ctx.since(since) > allowed + if working { FORBEARANCE } else { 0 } {
                self.passed = slot;
            }
        }
        let due =
            ctx.schedule.genesis().slot_at(clock_ms + if self.failed { ARMING_LEAD_MS } else { own_lead_ms(ctx) });
        let (bound, sealed) = (voter.bound(), voter.votes.sealed);
        let ending = due > self.running || chain.best.header.closing;
        if !self.failed && (!ending || bound > self.running.max(due.saturating_sub(1))) {
            return Some((bound, sealed));
        }
        // Nothing below a slot that a blocking set is bound to can gather a quorum any more.
        let joined = roster.ranked(ctx, epoch, |presence| presence.bound).get(blocking - 1).copied().unwrap_or(0);
        let first = [self.running + 1, self.passed + 1, bound, joined].into_iter().max()?;
        // An attempt gets its whole time, though the clock moves on.
        let attempted = self.attempt.map(|(slot, _)| slot).filter(|slot| (first..due).contains(slot));
        // Every live gateway speaks up in a round of wishes, so once they have had the time, silence means death.
        let had_time =
            self.quorum_since.is_some_and(|since| ctx.since(since) > 20 * MS + self.patience() / 8 + self.slack());
        let since = if had_time { self.fresh_since(ctx) } else { ctx.now.saturating_sub(ALIVE_FOR) };
        let honest = |slot: Slot| ctx.leader(slot).is_some_and(|leader| !accuser.is_convicted(leader));
        // A gateway that has only just started cannot tell the dead from those that are starting too.
        let settled_in = ctx.since(started_at) > ALIVE_FOR / 2;
        let early = if settled_in { EARLY_SLOTS[usize::from(self.failed)] } else { 2 };
        // Only clocks that were wrong can have taken the chain further ahead than that. It must still get past a failure.
        let is_ahead = self.failed && self.running >= due + MAX_EARLY_SLOTS;
        let last = (if is_ahead { self.running } else { due } + early).max(bound).max(joined);
        // No leader gets past a slot with so few witnesses, or with a saved fragment that nobody holds. Trying each in turn
        // would use up the slots that can run.
        let duty = ctx.duty(self.running)?;
        let unheard = !chain.best.header.closing
            && roster.heard_since(since).filter(|(id, _)| duty.witnesses.contains(id)).count() < duty.rule.seals;
        // Only signers' seals will count, and a blank one that rejoins after a slot was tried could not speak for it.
        let needs_signers = signed_off && roster.has_signers(ctx, self.running, last);
        let blocked = self.failed && if signed_off { !is_held && !needs_signers } else { unheard || remains.is_some() };
        let mut slots = attempted.into_iter().chain(first.max(due)..=last).filter(|_| !blocked);
        // The first slot that a takeover needs a quorum to speak for.
        let unresolved = (self.running + Slot::from(chain.best.header.closing)).max(voter.votes.signed_off_below);
        let is_overshot = |target: Slot| {
            let armed = voter.votes.armed.iter().copied().chain([self.running]).filter(|armed| *armed >= unresolved);
            let mut needed = armed.map(|slot| (slot, true)).chain([(unresolved, false)]);
            self.failed && needed.any(|(slot, armed)| roster.is_overshot(ctx, slot, armed, target))
        };
        let can_follow = |slot: &Slot| {
            honest(*slot)
                && roster.can_run(ctx, *slot, since, remains)
                && roster.can_arm(ctx, self.running, *slot)
                && !is_overshot(*slot)
                // Operators who sign at nearly the same time can leave the signers bound to different slots.
                && (!needs_signers || roster.has_signers(ctx, self.running, *slot))
        };
        let Some(wish) = slots.find(can_follow) else {
            // With no slot to turn to, the running leader carries on if it can. Otherwise it seals, and waits.
            // It follows a quorum that has signed off, since a coming set may have none without it.
            let next = (self.running + 1).max(bound).max(joined).max(if blocked { given_up } else { 0 });
            return Some(if self.failed && next < ctx.schedule.end_slot() { (next, next) } else { (bound, sealed) });
        };
        Some((wish, if self.failed { wish } else { sealed }))
    }

    fn slack(&self) -> u64 {
        if self.alert_since.is_some() { 0 } else { CALM_SLACK }
    }

    fn presence_period(&self, ctx: &Context) -> u64 {
        self.alert_since.map_or(PRESENCE_EVERY, |since| (ctx.since(since) / 4).clamp(70 * MS, PRESENCE_EVERY / 2))
    }

    /// A gateway that has not been heard from since this time is taken for dead.
    pub fn fresh_since(&self, ctx: &Context) -> u64 {
        let window = (2 * self.presence_period(ctx) + self.patience()).min(ALIVE_FOR);
        let round = self.round_since.map_or(0, |since| since.saturating_sub(ROUND_SPREAD + self.slack()));
        ctx.now.saturating_sub(window).max(round)
    }

    fn announce(
        &mut self,
        base: &mut Base,
        roster: &mut Roster,
        voter: &Voter,
        (wish, give_up): (Slot, Slot),
        fit: bool,
    ) {
        let ctx = &mut base.ctx;
        // A wish may not be heard before it is on disk.
        let (wish, give_up) =
            if wish > ctx.synced_wish { (self.said.wish, self.said.give_up) } else { (wish, give_up) };
        let presence = Presence {
            serial: if self.said.serial == 0 { ctx.unix_ms.saturating_mul(1_000) + 1 } else { self.said.serial + 1 },
            unix_ms: ctx.unix_ms,
            chain_ms: roster.clock_ms(ctx),
            fit_from: if fit { voter.first_usable() } else { Slot::MAX },
            arms_from: voter.first_usable(),
            covers_from: voter.votes.covers_from,
            wish,
            give_up,
            bound: voter.bound(),
            held: base.chain.held.position(),
        };
        // Wishes for slots that have begun no longer matter, so their going away is no news.
        let open = |presence: &Presence| (presence.wish.max(self.running), presence.give_up.max(self.running));
        let news = open(&presence) != open(&self.said) || presence.fit_from != self.said.fit_from;
        let period = if news { 0 } else { self.presence_period(ctx) };
        if self.speak.due(ctx.now, period) {
            self.said = presence;
            roster.set_clock(ctx, self.running);
            let delivery = if news { Delivery::Urgent } else { Delivery::Gossip };
            ctx.send(roster.audience.iter().copied(), delivery, Message::Presence(presence));
        }
    }

    /// The highest slot that a quorum of each set, from the running slot's to its own, wishes to reach.
    fn agreed(&self, ctx: &Context, roster: &Roster, field: fn(&Presence) -> Slot) -> Option<Slot> {
        let mut agreed = Slot::MAX;
        let mut epoch = ctx.schedule.epoch(self.running).ok()?;
        loop {
            agreed = agreed.min(*roster.ranked(ctx, epoch, field).get(epoch.quorum() - 1)?);
            if agreed < epoch.end_slot {
                return (agreed > self.running).then_some(agreed);
            }
            epoch = ctx.schedule.epoch(epoch.end_slot).ok()?;
        }
    }

    fn act(&mut self, base: &mut Base, roster: &Roster, voter: &mut Voter) {
        let remains = impasse::remains(base, roster, voter);
        let Base { ctx, accuser, .. } = base;
        if let Some(slot) = self.agreed(ctx, roster, |presence| presence.wish.min(presence.give_up)) {
            voter.seal(ctx, slot);
            if self.attempt.is_none_or(|(attempted, _)| attempted < slot) {
                self.attempt = Some((slot, ctx.now));
                self.backoff = (self.backoff + 1).min(MAX_BACKOFF);
            }
        }
        if let Some(slot) = self.agreed(ctx, roster, |presence| presence.wish)
            && ctx.leader(slot).is_some_and(|leader| !accuser.is_convicted(leader))
            && roster.can_run(ctx, slot, self.fresh_since(ctx), remains)
        {
            voter.arm(ctx, slot);
        }
    }
}
