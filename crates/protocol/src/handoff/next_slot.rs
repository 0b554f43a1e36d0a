//! Chooses the slot that a gateway wishes to run next. It only reads, and has no timer of its own.

use tidewater_rules::{MAX_EARLY_SLOTS, Slot};
use tidewater_safety::Voter;

use super::{
    ahead,
    liveness_round::blocking,
    peers::{PeerTable, has_witnesses},
};
use crate::{Moment, Span, node::Base, recovery::stall};

/// A slot may start this many slots early after a clean handoff. Its leader then keeps the log for that much longer, and a
/// transaction must expire later than that to be ordered.
const CLEAN_EARLY_SLOTS: u64 = 6;
/// So many leaders in a row are passed over for declining, and no more, since a long turn is a censor's chance.
const MAX_DECLINED_SLOTS: u64 = 3;
/// A gateway that has only just started cannot tell the dead from those that are starting too.
const STARTING_EARLY_SLOTS: u64 = 2;
/// A slot that opens long after its time is the last in which much of the backlog is valid. Windows need a few trips to open.
const LEAST_LATE_TURN: Span = Span::from_ms(500);

/// What a gateway asks of the others.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wishes {
    /// The slot that it wants next.
    pub wish: Slot,
    /// The slot that it would seal for.
    pub give_up: Slot,
}

/// All that the choice depends on.
pub(crate) struct Succession<'a> {
    pub base: &'a Base,
    pub peers: &'a PeerTable,
    pub voter: &'a Voter,
    /// The slot whose time has come, or is about to.
    pub due: Slot,
    /// How long the running slot has run, as far as this gateway has seen.
    pub age: Span,
    /// How far wrong clocks have put the chain ahead of that.
    pub head_start_slots: u64,
    /// It has given up on the running slot.
    pub failed: bool,
    /// That slot saves nothing more.
    pub is_dead: bool,
    /// The takeover that it has sealed for needs more from the ledger's board.
    pub awaits_board: bool,
    /// The running slot's leader has asked to be relieved.
    pub is_declined: bool,
    /// The slot whose takeover it has last sealed for, and the last one whose takeover has had its time.
    pub attempted: Option<Slot>,
    pub passed: Slot,
    pub is_starting: bool,
    /// For gateways whose word comes so much late: those not heard from since the time that this gives are dead.
    pub dead_before: &'a dyn Fn(Span) -> Moment,
}

impl Succession<'_> {
    /// `None` while the gateway cannot reach a quorum.
    pub fn wishes(&self) -> Option<Wishes> {
        let Succession { base: Base { ctx, chain, .. }, peers, voter, due, failed, .. } = *self;
        let (running, bound) = (chain.running(), voter.bound());
        let epoch = ctx.schedule.epoch(running).ok()?;
        let given_up = *peers.ranked(ctx, epoch, |presence| presence.give_up).get(epoch.quorum() - 1)?;
        let content = Wishes { wish: bound, give_up: voter.votes().sealed };
        let clears_backlog = due > running + 1 && self.age < LEAST_LATE_TURN;
        let is_over = failed || (due > running && !clears_backlog) || chain.best().header.closing;
        let is_agreed = !failed && bound > running.max(due.saturating_sub(1));
        if is_agreed || !(is_over || self.is_declined) {
            return Some(content);
        }
        // Nothing below a slot that a blocking set is bound to can gather a quorum any more.
        let joined = peers.ranked(ctx, epoch, |presence| presence.bound).get(blocking(epoch) - 1).copied();
        let committed = bound.max(joined.unwrap_or(Slot(0)));
        let first = committed.max(running + 1).max(self.passed + 1);
        let last = self.last_slot().min(peers.end_slot(ctx) - 1).max(committed);
        let slots = first.max(due).through(last);
        let is_blocked = failed && self.is_blocked();
        let can_follow = |slot: &Slot| !is_blocked && self.can_follow(*slot);
        // An attempt gets its whole time, though the clock moves on.
        let attempted = self.attempted.filter(|slot| (first..due).contains(slot) && can_follow(slot));
        let willing = || self.willing(slots.clone(), committed).find(can_follow);
        // A leader that declines is better than none, but not better than a running one that declines too.
        let any = || slots.clone().filter(|_| is_over || self.is_leaving()).find(can_follow);
        if let Some(wish) = attempted.or_else(willing).or_else(any) {
            return Some(Wishes { wish, give_up: if failed { wish } else { content.give_up } });
        }
        // With no slot to turn to, the running leader carries on if it can. Otherwise the gateway seals, and waits.
        // It follows a quorum that has moved on, since a coming set may have none without it.
        let next = committed.max(running + 1).max(if is_blocked { given_up } else { Slot(0) });
        // That slot would run, so it waits for the clock like any other.
        let is_in_time = next <= committed.max(given_up).max(due + self.head_start_slots + MAX_EARLY_SLOTS);
        let seals = (self.is_dead || is_blocked) && is_in_time && next < peers.end_slot(ctx);
        Some(if seals { Wishes { wish: next, give_up: next } } else { content })
    }

    /// Whether the running slot's leader has asked to be relieved and is unfit, as when it is stopping. A takeover would soon
    /// follow, so any slot that could follow that will do.
    fn is_leaving(&self) -> bool {
        let Base { ctx, chain, .. } = self.base;
        let said = ctx.leader(chain.running()).and_then(|leader| self.peers.last_heard(leader));
        self.is_declined && said.is_some_and(|(_, said)| said.fit_from == Slot::MAX)
    }

    /// The near slots whose leaders have not declined. It is too late for that once votes are `committed` to a slot.
    fn willing(&self, slots: impl Iterator<Item = Slot>, committed: Slot) -> impl Iterator<Item = Slot> {
        let near = slots.take_while(|slot| *slot <= self.due + MAX_DECLINED_SLOTS);
        near.filter(move |slot| *slot == committed || !self.peers.leader_declines(&self.base.ctx, *slot))
    }

    /// The last slot that may start now.
    fn last_slot(&self) -> Slot {
        let (ctx, running) = (&self.base.ctx, self.base.chain.running());
        if ahead::is_leap_to_dead_end(ctx, self.peers, running, self.age, self.due) {
            return running;
        }
        // A slot that falls further behind the clock could soon order nothing that is signed by the clock.
        let is_overdue = self.due > running + CLEAN_EARLY_SLOTS + 1;
        let early = match (self.is_starting, self.failed || is_overdue || self.is_leaving()) {
            (true, _) => (self.slots_sat_out() + STARTING_EARLY_SLOTS).min(MAX_EARLY_SLOTS),
            (false, true) => MAX_EARLY_SLOTS,
            (false, false) => CLEAN_EARLY_SLOTS,
        };
        self.due + self.head_start_slots + early
    }

    /// How many coming slots a takeover must pass because restarted gateways sit them out. No wait brings those back.
    fn slots_sat_out(&self) -> u64 {
        let first = self.peers.first_armable(&self.base.ctx, self.base.chain.running()).filter(|_| self.failed);
        first.map_or(0, |first| first.0.saturating_sub((self.due + self.head_start_slots).0))
    }

    /// No leader gets past a slot with too few witnesses, or with a saved fragment that nobody holds. Trying each in turn
    /// would use up the slots that can run.
    fn is_blocked(&self) -> bool {
        let Base { ctx, chain, .. } = self.base;
        let running = chain.running();
        let mut heard = ctx.board.speakers(running, running);
        heard.extend(self.peers.heard_since(self.dead_before_for(running)).map(|(id, _)| id));
        let has_too_few = !has_witnesses(ctx, running, &heard, self.voter.bench(running));
        let needs_witnesses = !chain.best().header.closing && running >= self.voter.votes().signed_off_below;
        self.awaits_board || stall::is_bereft(self.base, self.peers) || (has_too_few && needs_witnesses)
    }

    fn dead_before_for(&self, slot: Slot) -> Moment {
        (self.dead_before)(self.peers.lag_of_duty(&self.base.ctx, slot))
    }

    fn can_follow(&self, slot: Slot) -> bool {
        let Base { ctx, chain, evidence, .. } = self.base;
        ctx.leader(slot).is_some_and(|leader| !evidence.is_convicted(leader))
            && self.peers.can_run(ctx, slot, self.dead_before_for(slot))
            && self.peers.can_arm(ctx, chain.running(), slot)
            && !(self.failed && self.is_overshot(slot))
    }

    /// Whether a takeover by `target` would need seals from gateways that are bound to a later slot.
    fn is_overshot(&self, target: Slot) -> bool {
        let (Base { ctx, chain, .. }, votes) = (self.base, self.voter.votes());
        let unresolved = stall::first_unresolved(chain, self.voter);
        let mut armed = votes.armed.iter().copied().chain([chain.running()]).filter(|armed| *armed >= unresolved);
        armed.any(|slot| self.peers.is_overshot(ctx, slot, true, target))
            || self.peers.is_overshot(ctx, unresolved, false, target)
    }
}
