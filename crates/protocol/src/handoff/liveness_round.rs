//! Tells which gateways are up just now.
//!
//! Presences come only once a second. But every live gateway speaks up in the round of wishes before a handoff or a
//! takeover, so once they have all had the time, silence means death.

use super::peers::{ALIVE_FOR, PRESENCE_EVERY, PeerTable};
use crate::{Moment, Span, context::Context};
use tidewater_time::MS;

use tidewater_rules::{Epoch, Slot};

/// Gateways wish for the next slot at times spread over this long. Each wish goes to all, so a dense round holds up saving.
pub(crate) const STAGGER_MS: u64 = 300;
/// The wishes of one round arrive up to this long before enough of them have for the round to be noticed.
const SPREAD: Span = Span::from_ms(45);
/// Outside an alert, half of the wishes are still to come after a quorum's, and some gateways are only busy.
const CALM_SLACK: Span = Span::from_ms(STAGGER_MS / 3 + 90);
/// The least that the others get after a quorum has spoken.
const LAST_CALL: Span = Span::from_ms(20);

#[derive(Default)]
pub(crate) struct LivenessRound {
    /// Since when enough gateways to block a quorum have been giving up.
    alert_since: Option<Moment>,
    /// Since when that many have taken part in the present round, and since when a quorum has.
    round_since: Option<Moment>,
    quorum_since: Option<Moment>,
    /// The highest slot that enough to block a quorum have given up for in this alert.
    tried: Slot,
    /// When they last moved on to a later slot, which has every live gateway speak again.
    retried_at: Moment,
}

impl LivenessRound {
    pub fn update(&mut self, ctx: &Context, peers: &PeerTable, epoch: &Epoch, running: Slot) {
        let reach = |ranked: &[Slot], count: usize| ranked.get(count - 1).is_some_and(|slot| *slot > running);
        let giving_up = peers.ranked(ctx, epoch, |presence| presence.give_up);
        let alert = reach(&giving_up, blocking(epoch));
        if alert != self.alert_since.is_some() {
            *self = LivenessRound { alert_since: alert.then_some(ctx.now), ..LivenessRound::default() };
        }
        if let Some(&slot) = giving_up.get(blocking(epoch) - 1).filter(|slot| alert && **slot > self.tried) {
            let is_retry = self.tried > running;
            if is_retry {
                self.retried_at = ctx.now;
            }
            self.tried = slot;
        }
        let spoken = if alert { giving_up } else { peers.ranked(ctx, epoch, |presence| presence.wish) };
        self.round_since = reach(&spoken, blocking(epoch)).then(|| self.round_since.unwrap_or(ctx.now));
        self.quorum_since = reach(&spoken, epoch.quorum()).then(|| self.quorum_since.unwrap_or(ctx.now));
    }

    pub fn is_under_way(&self) -> bool {
        self.round_since.is_some()
    }

    /// Whether a wish from that time is too old to answer the present round. An alert has a further one with each retry.
    pub fn is_unanswered_by(&self, spoke_at: Moment) -> bool {
        match self.alert_since {
            None => self.round_since.is_some_and(|since| spoke_at + CALM_SLACK < since),
            Some(_) => spoke_at + SPREAD / 2 < self.retried_at,
        }
    }

    fn slack(&self) -> Span {
        if self.alert_since.is_some() { Span::ZERO } else { CALM_SLACK }
    }

    /// Gateways speak more often in an alert, and less so as it drags on.
    pub fn presence_period(&self, ctx: &Context) -> Span {
        self.alert_since.map_or(PRESENCE_EVERY, |since| (ctx.since(since) / 4).clamp(70 * MS, PRESENCE_EVERY / 2))
    }

    /// A gateway that has been heard from since this time is surely up. `patience` is the failure detector's.
    ///
    /// Each attempt at a takeover needs fresh word: a slot that is armed after its witnesses have died cannot be passed.
    pub fn fresh_since(&self, ctx: &Context, patience: Span) -> Moment {
        self.answered_since(ctx, patience).max(self.retried_at.saturating_sub(SPREAD))
    }

    /// A gateway that has been heard from since this time has answered the liveness round.
    fn answered_since(&self, ctx: &Context, patience: Span) -> Moment {
        let window = (2 * self.presence_period(ctx) + patience).min(ALIVE_FOR);
        let round = self.round_since.map_or(Moment::START, |since| since.saturating_sub(SPREAD + self.slack()));
        ctx.now.saturating_sub(window).max(round)
    }

    /// A gateway whose word usually comes `lag` late, and that has not been heard from since this time, is taken for dead.
    pub fn dead_before(&self, ctx: &Context, patience: Span, lag: Span) -> Moment {
        let time = LAST_CALL + patience / 12 + self.slack() + lag;
        // A slot that is passed over is used up, and retries come when words are slow. So theirs get half an attempt's time.
        if self.retried_at > Moment::START && ctx.listened_since(self.retried_at) > time.max(patience / 2 + lag) {
            self.fresh_since(ctx, patience)
        } else if self.quorum_since.is_some_and(|since| ctx.listened_since(since) > time) {
            self.answered_since(ctx, patience)
        } else {
            ctx.now.saturating_sub(ALIVE_FOR)
        }
    }
}

/// The fewest members that leave the others short of a quorum.
pub(crate) fn blocking(epoch: &Epoch) -> usize {
    epoch.members.len() - epoch.quorum() + 1
}
