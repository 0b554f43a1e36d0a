//! Decides when a slot is over or has failed, and which one runs next.
//!
//! Each gateway says in its presence what it wishes for, which binds it to nothing. It arms or seals a slot only when
//! a quorum wishes for that slot or a later one. So no single timer or clock can end a slot, and a gateway that has lost
//! its memory can learn from the others' wishes how far it may have voted.

use tidewater_rules::{GatewayId, RECEIPTS, Slot};

use super::{
    roster::{ALIVE_FOR, PRESENCE_EVERY, Roster},
    voter::Voter,
};
use crate::{
    Delivery, Event, Message, Presence,
    context::{Context, Every, MS},
    node::Base,
};

/// The next slot is armed this long before the running one ends.
const ARMING_LEAD_MS: u64 = 250;
/// A slot that has not handed over this long after a successor was found, beyond its patience, is taken over.
const OVERTIME: u64 = (ARMING_LEAD_MS + 100) * MS;
/// How long saving may pause. A leader shows a new saved fragment every 25 ms.
const PATIENCE: u64 = 80 * MS;
/// How long a gateway's own transactions may go unordered, beyond its patience.
const STARVATION: u64 = 200 * MS;
/// Half of what the first leader gets for a takeover.
const ATTEMPT: u64 = 125 * MS;
/// Each takeover doubles the timeouts, up to this many times, and each slot without one halves the count.
const MAX_BACKOFF: u32 = 5;
/// A slot may start this many slots early, after a clean handoff and after a failure. Its leader then keeps the log for
/// that much longer, and a transaction must expire later than that to be ordered.
const EARLY_SLOTS: [Slot; 2] = [6, 16];

#[derive(Default)]
pub(super) struct Pacemaker {
    running: Slot,
    running_since: u64,
    backoff: u32,
    /// The slot that it has sealed for while `running` ran, and when.
    attempt: Option<(Slot, u64)>,
    /// It has given up on this slot's takeover too.
    passed: Slot,
    failed: bool,
    /// Since when it has wished for a successor.
    ending_since: Option<u64>,
    /// Since when it, or enough others to block a quorum, have been giving up.
    alert_since: Option<u64>,
    /// Since when a quorum has.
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

impl Pacemaker {
    fn patience(&self) -> u64 {
        PATIENCE << self.backoff
    }

    pub fn poll(&mut self, base: &mut Base, roster: &mut Roster, voter: &mut Voter, health: Health) {
        let running = base.chain.running();
        if running != self.running {
            if self.attempt.take().is_none() {
                self.backoff /= 2;
            }
            (self.running, self.running_since) = (running, base.ctx.now);
            (self.ending_since, self.alert_since, self.quorum_since) = (None, None, None);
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
        if ctx.since(chain.progress_at) >= self.patience() {
            Some("saving has stopped")
        } else if ctx.leader(self.running).is_some_and(|leader| accuser.is_convicted(leader)) {
            Some("its leader is convicted")
        } else if health.starved_for.min(age) > STARVATION + self.patience() {
            Some("transactions are not being ordered")
        } else {
            self.ending_since
                .is_some_and(|since| ctx.since(since) > OVERTIME + self.patience())
                .then_some("its time is over")
        }
    }

    /// The slot that it wants next, and the one that it would seal for. `None` while it cannot reach a quorum.
    fn wishes(&mut self, base: &mut Base, roster: &Roster, voter: &Voter, health: &Health) -> Option<(Slot, Slot)> {
        let clock_ms = roster.clock_ms(&base.ctx);
        let failure = self.failure(base, health);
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
        self.alert_since = (self.failed || at_least(blocking)).then(|| self.alert_since.unwrap_or(ctx.now));
        self.quorum_since = at_least(quorum).then(|| self.quorum_since.unwrap_or(ctx.now));
        giving_up.get(quorum - 1)?;

        if let Some((slot, since)) = self.attempt {
            // No leader can take over before the grace period ends if too few can speak for the running slot.
            let can_speak = |id: GatewayId| roster.is_fit(id, self.running, self.fresh_since(ctx));
            let prompt = ctx.duty(self.running)?.witnesses.into_iter().filter(|id| can_speak(*id)).count() >= RECEIPTS
                && epoch.members.iter().filter(|member| can_speak(member.id)).count() >= quorum;
            let grace = if prompt || chain.best.header.closing { 0 } else { ctx.schedule.genesis().grace_ms * MS };
            if ctx.since(since) > (ATTEMPT << self.backoff) + grace {
                self.passed = slot;
            }
        }
        let due = ctx.schedule.genesis().slot_at(clock_ms + ARMING_LEAD_MS);
        let (bound, sealed) = (voter.bound(), voter.votes.sealed);
        let ending = due > self.running || chain.best.header.closing;
        if !self.failed && (!ending || bound > self.running.max(due.saturating_sub(1))) {
            return Some((bound, sealed));
        }
        // Nothing below a slot that a blocking set is bound to can gather a quorum any more.
        let joined = roster.ranked(ctx, epoch, |presence| presence.bound).get(blocking - 1).copied().unwrap_or(0);
        let first = [self.running + 1, due, self.passed + 1, bound, joined].into_iter().max()?;
        // Every live gateway speaks up in an alert, so once they have had the time, silence means death.
        let had_time = self.quorum_since.is_some_and(|since| ctx.since(since) > 20 * MS + self.patience() / 8);
        let since = if had_time { self.fresh_since(ctx) } else { ctx.now.saturating_sub(ALIVE_FOR) };
        let honest = |slot: Slot| ctx.leader(slot).is_some_and(|leader| !accuser.is_convicted(leader));
        let last = (due + EARLY_SLOTS[usize::from(self.failed)]).max(bound).max(joined);
        let Some(wish) = (first..=last).find(|slot| honest(*slot) && roster.can_run(ctx, *slot, since)) else {
            // With no slot to turn to, the running leader carries on if it can. Otherwise sealing starts the grace period.
            let next = (self.running + 1).max(bound).max(joined);
            return Some(if self.failed && next < ctx.schedule.end_slot() { (next, next) } else { (bound, sealed) });
        };
        Some((wish, if self.failed { wish } else { sealed }))
    }

    fn presence_period(&self, ctx: &Context) -> u64 {
        self.alert_since.map_or(PRESENCE_EVERY, |since| (ctx.since(since) / 4).clamp(40 * MS, PRESENCE_EVERY))
    }

    /// A gateway that has not been heard from since this time is taken for dead.
    fn fresh_since(&self, ctx: &Context) -> u64 {
        let window = (2 * self.presence_period(ctx) + self.patience()).min(ALIVE_FOR);
        ctx.now.saturating_sub(window).max(self.alert_since.map_or(0, |since| since.saturating_sub(30 * MS)))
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
            fit_from: if fit { voter.fit_from } else { Slot::MAX },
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
            roster.set_clock(ctx);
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
            && roster.can_run(ctx, slot, self.fresh_since(ctx))
        {
            voter.arm(ctx, slot);
        }
    }
}
