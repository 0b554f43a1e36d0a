//! How a gateway that has just started learns where it may vote again.
//!
//! It cannot tell from its disk whether the disk is current. But it signed nothing in a slot before a quorum had synced
//! a wish for that slot or a later one, so enough peers' highest wishes bound everything that it may have forgotten.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_rules::{Epoch, GatewayId, Genesis, MAX_EARLY_SLOTS, MAX_LIARS, Position, Slot, Votes};
use tidewater_safety::{Chain, horizon, horizon_without_record};

use super::{
    forgotten::unsure,
    generations::Announcement,
    roll_call::blocking,
    roster::{ALIVE_FOR, Roster},
};
use crate::{
    Delivery, Message, Moment, Span,
    context::{Context, Every, MS},
    message::Start,
};

/// How long it waits for enough answers to outvote liars that overstate, and honest peers that wish to skip slots.
const WAIT_FOR_MORE: Span = Span::from_ms(300);
/// How long it waits for the ledger if no peer has stayed up.
const WAIT_FOR_LEDGER: Span = Span::from_ms(1_000);
/// The relay takes about this long, so a log that trails the others' by no more has caught up.
const SHORT_LAP: Span = Span::from_ms(200);

/// The highest slot that a gateway whose clock shows `unix_ms` can wish for of its own accord.
pub fn furthest_wish(genesis: &Genesis, unix_ms: u64) -> Slot {
    genesis.slot_at(unix_ms) + 1 + MAX_EARLY_SLOTS
}

/// The highest wish that an honest peer can have made: by the clock, or on the word of more peers than can lie.
/// That word gives the time too, since this gateway's clock may be slow.
pub(super) fn credible(ctx: &Context, roster: &Roster, mut wishes: Vec<Slot>) -> Slot {
    wishes.sort_unstable();
    let unix_ms = roster.times_ms(ctx).get(MAX_LIARS).copied().unwrap_or(0).max(ctx.unix_ms);
    let by_the_clock = furthest_wish(ctx.schedule.genesis(), unix_ms);
    let vouched = wishes.into_iter().nth_back(MAX_LIARS).unwrap_or(Slot(0));
    // A chain that is ahead of the clock counts its early slots from where it is.
    if vouched > by_the_clock { vouched.saturating_add(1 + MAX_EARLY_SLOTS) } else { by_the_clock }
}

/// A gateway without a record knows its horizon, and has not begun to vote.
struct Idle {
    horizon: Slot,
    /// When that was first so, and the highest saved fragment then.
    since: Moment,
    best: Position,
}

pub(super) struct Rejoin {
    nonce: u64,
    started_at: Moment,
    /// From each peer, its own highest wish and the highest that it has seen from this gateway.
    answers: BTreeMap<GatewayId, (Slot, Slot)>,
    /// The peers among those that may have [forgotten](super::forgotten) a wish on which this gateway voted.
    unsure: BTreeSet<GatewayId>,
    /// Some peer has heard this gateway's last run, and has not restarted since.
    pub has_any_stayed_up: bool,
    /// Lower answers come from disks that are out of date.
    least_answer: Slot,
    enough_since: Option<Moment>,
    idle: Option<Idle>,
    pub announcement: Announcement,
    ask: Every,
    ask_all: Every,
    speak: Every,
}

impl Rejoin {
    pub fn new(ctx: &Context, nonce: u64) -> Rejoin {
        Rejoin {
            nonce,
            started_at: ctx.now,
            answers: BTreeMap::new(),
            unsure: BTreeSet::new(),
            has_any_stayed_up: false,
            least_answer: Slot(0),
            enough_since: None,
            idle: None,
            announcement: Announcement::default(),
            ask: Every::default(),
            ask_all: Every::default(),
            speak: Every::default(),
        }
    }

    pub fn answer(&mut self, from: GatewayId, nonce: u64, wished: Slot, seen: Slot) {
        if [self.nonce, unsure(self.nonce)].contains(&nonce) && wished >= self.least_answer {
            self.answers.insert(from, (wished, seen));
            self.unsure.remove(&from);
            self.unsure.extend((nonce != self.nonce).then_some(from));
        }
    }

    /// Whether its disk is refuted or of an earlier generation, or more peers than can lie have seen a wish above `wished` from it.
    pub fn exposes(&self, ctx: &Context, wished: Slot) -> bool {
        ctx.disk().is_stale()
            || self.announcement.shown > ctx.own_generation()
            || self.answers.values().filter(|(_, seen)| *seen > wished).count() > MAX_LIARS
    }

    /// The highest wish in `votes`, if others may rely on that. A vote counts as one, since those who wished for it may forget.
    pub fn believed(&self, ctx: &Context, votes: Option<&Votes>) -> Option<Slot> {
        let votes = votes.filter(|votes| !ctx.disk().awaits_ledger() && !self.exposes(ctx, votes.wished))?;
        Some(votes.wished.max(votes.bound()))
    }

    /// Tells the others what a sign-off needs to know. Only a start that drags on can come to that.
    pub fn speak(&mut self, ctx: &mut Context, roster: &Roster, running: Slot, votes: Option<&Votes>) {
        let has_none = self.believed(ctx, votes).is_none() && !ctx.disk().awaits_ledger();
        // Until they have heard of its loss, their statuses may name too low a slot.
        let period = if has_none { 100 * MS } else { 500 * MS };
        if ctx.since(self.started_at) >= WAIT_FOR_MORE && self.speak.due(ctx.now, period) {
            let forgotten = has_none.then(|| self.forgotten(ctx, roster, running));
            let said = Message::Starting(Start { unix_ms: ctx.unix_ms, forgotten });
            ctx.send_keys(ctx.keys(roster.audience.iter().copied()), Delivery::Gossip, said);
        }
    }

    /// Whether a gateway without a record should wait before it begins one. Its first wish makes every other folder of its own
    /// out of date, and this may be the wrong one. So it waits while its votes cannot help the chain on.
    pub fn stays_idle(&mut self, ctx: &Context, roster: &Roster, chain: &Chain, horizon: Slot) -> bool {
        let idle = self.idle.get_or_insert(Idle { horizon, since: ctx.now, best: chain.best().position() });
        let unresolved = chain.running() + u64::from(chain.best().header.closing);
        let Ok(epoch) = ctx.schedule.epoch(unresolved) else { return false };
        let others = || epoch.members.iter().filter(|member| Some(member.id) != ctx.me);
        let count = |said| others().filter(|member| roster.has_record(ctx, member.id, unresolved) == said).count();
        let (with, without, unheard) = (count(Some(true)), count(Some(false)), count(None));
        // Those that it does not hear may be cut off, and seal on the ledger once a quorum has given up. Or they are starting too.
        let may_help_later =
            ctx.since(idle.since) >= ALIVE_FOR && with + without >= epoch.quorum() && with + unheard >= epoch.quorum();
        !(chain.best().position() > idle.best || horizon < unresolved || with >= epoch.quorum() || may_help_later)
    }

    /// It bounds the wishes that an idle gateway has forgotten, so others can take their horizons from it.
    pub fn idle_horizon(&self) -> Option<Slot> {
        self.idle.as_ref().map(|idle| idle.horizon)
    }

    /// The highest wish that each peer knows of.
    pub fn wishes(&self) -> Vec<Slot> {
        self.answers.values().map(|(wished, seen)| *wished.max(seen)).collect()
    }

    /// It cannot have wished for a later slot before this start, since the ledger had published none. No clock gives such a
    /// bound: a quorum on wrong clocks may have leapt anywhere in the schedule, and left no trace.
    fn furthest(&self, ctx: &Context, roster: &Roster) -> Slot {
        roster.end_as_of(ctx, self.started_at, ctx.ledger.0.published_below.unwrap_or(ctx.schedule.end_slot())) - 1
    }

    /// The last slot in which a gateway without a record may have voted.
    pub fn forgotten(&self, ctx: &Context, roster: &Roster, running: Slot) -> Slot {
        self.horizon_without_record(ctx, roster, running).unwrap_or_else(|| self.furthest(ctx, roster))
    }

    /// The last slot that is signed off, if that bounds all that this gateway can have forgotten. It then stands in for its record,
    /// whoever lies. A lower one shows nothing: a leader and two liars may have hidden a later slot from the operators too.
    pub fn stand_in(&self, ctx: &Context, roster: &Roster, signed_off_below: Slot) -> Option<Slot> {
        let has_asked = ctx.ledger.0.published_below.is_some();
        signed_off_below.checked_sub(1).filter(|slot| has_asked && *slot >= self.furthest(ctx, roster))
    }

    /// Compares the answers with the highest wish on its own disk, and with the ledger.
    pub fn weigh_disks(&mut self, ctx: &mut Context, own: Option<Slot>) {
        // A quorum has wished for each slot that ran. If too many deny that, they are on old disks.
        let Some(posted) = ctx.ledger.0.posted_slot else { return };
        let Ok(epoch) = ctx.schedule.epoch(posted) else { return };
        let denials = self.answers.iter().filter(|(id, (wished, _))| *wished < posted && epoch.member(**id).is_some());
        if denials.count() >= blocking(epoch) + MAX_LIARS {
            self.least_answer = posted;
            self.answers.retain(|_, (wished, _)| *wished >= posted);
            if own.is_some_and(|own| own < posted) {
                ctx.refute_disk();
            }
        }
    }

    fn awaits_ledger(&self, ctx: &Context) -> bool {
        ctx.disk().awaits_ledger()
            || (ctx.ledger.0.is_asking && !self.has_any_stayed_up && ctx.since(self.started_at) < WAIT_FOR_LEDGER)
    }

    fn own_wishes(&self) -> BTreeMap<GatewayId, Slot> {
        self.answers.iter().map(|(id, (wished, _))| (*id, *wished)).collect()
    }

    /// A higher horizon would be safe, but a liar could name one that keeps this gateway out for minutes.
    fn highest_horizon(&self, ctx: &Context, roster: &Roster, running: Slot) -> Slot {
        credible(ctx, roster, self.own_wishes().into_values().map(|wish| wish.max(running)).collect()).max(running)
    }

    /// What a gateway without a record takes in place of the horizon that [`Self::poll`] gives. It has none until it is sure.
    pub fn horizon_without_record(&self, ctx: &Context, roster: &Roster, running: Slot) -> Option<Slot> {
        let mut answers = self.own_wishes();
        answers.retain(|id, _| !self.unsure.contains(id));
        // Otherwise two liars of eight could keep it out for good.
        let is_past_all_votes = ctx.ledger.0.published_below.is_some_and(|end| running + 1 >= end);
        horizon_without_record(ctx, running, answers)
            .filter(|horizon| *horizon <= self.highest_horizon(ctx, roster, running))
            .or(is_past_all_votes.then_some(running))
    }

    /// Whether a quorum has stored the number of its new record.
    pub fn announce(&mut self, ctx: &mut Context, roster: &Roster, horizon: Slot, is_signed_off: bool) -> bool {
        let end = self.furthest(ctx, roster) + 1;
        self.announcement.poll(ctx, roster, end);
        // With a quorum of others, four of them answer any later start: one more than a leader and two liars.
        let has_quorum =
            |set: &Epoch| self.announcement.peers_noted(ctx, set) + usize::from(is_signed_off) >= set.quorum();
        self.announcement.is_on_own_disk(ctx) && ctx.schedule.epoch(horizon).is_ok_and(has_quorum)
    }

    /// Once it is known, the last slot in which the gateway may have signed anything.
    pub fn poll(&mut self, ctx: &mut Context, roster: &Roster, running: Slot) -> Option<Slot> {
        let audience = &roster.audience;
        let highest = self.highest_horizon(ctx, roster, running);
        let horizon = horizon(ctx, running, &self.own_wishes()).filter(|(horizon, _)| *horizon <= highest);
        if self.ask.due(ctx.now, 100 * MS) {
            // An answer may be out of date, so all are asked again now and then. That also shows them that it is up.
            let again = self.ask_all.due(ctx.now, 500 * MS);
            let silent = audience.iter().copied().filter(|id| again || !self.answers.contains_key(id));
            ctx.send_keys(ctx.keys(silent), Delivery::Gossip, Message::Restarted { nonce: self.nonce });
        }
        let (horizon, rank) = horizon.filter(|_| !self.awaits_ledger(ctx) && !ctx.schedule.has_forgotten_slashed())?;
        let enough_for = ctx.since(*self.enough_since.get_or_insert(ctx.now));
        let waited = enough_for >= WAIT_FOR_MORE;
        // Each further answer can only lower the horizon.
        let heard_all = audience.iter().all(|id| ctx.me == Some(*id) || self.answers.contains_key(id));
        let is_enough = heard_all || horizon <= running + 1;
        (waited || rank > MAX_LIARS && is_enough).then_some(horizon)
    }
}

/// Catching up after a start. The others save more while a gateway fetches what it has missed, so that takes several laps.
pub(super) struct Chase {
    /// The highest saved fragment when this lap began, and when that was.
    goal: Position,
    since: Moment,
    last_lap: Span,
}

impl Chase {
    pub fn new(ctx: &Context, chain: &Chain) -> Chase {
        Chase { goal: chain.best().position(), since: ctx.now, last_lap: Span::MAX }
    }

    /// Whether it is as near to the others as it will get.
    pub fn is_over(&mut self, ctx: &Context, chain: &Chain) -> bool {
        if chain.held().position() < self.goal {
            return false;
        }
        let lap = ctx.since(self.since);
        let gaining = lap < self.last_lap / 4 * 3;
        *self = Chase { last_lap: lap, ..Chase::new(ctx, chain) };
        lap <= SHORT_LAP || !gaining || chain.held().position() >= self.goal
    }
}
