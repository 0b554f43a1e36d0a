//! What one gateway's answers show: whether it works through a client's offers, and how fast.

use std::time::Duration;

use super::Offer;
use crate::rpc::upload_time;

/// A gateway that may be down gets one second offer in this time, until it answers.
const PROBE_TIME: Duration = Duration::from_millis(500);
/// Patience grows with the usual wait, to this many times its setting.
const MOST_PATIENCE: u32 = 4;
/// A gateway that answers nothing at all is silent after this share of the patience, and this many usual waits.
const SILENT_SHARE: u32 = 4;
const SILENT_WAITS: u32 = 4;

#[derive(Clone, Copy)]
struct Failure {
    at: Duration,
    is_silence: bool,
    /// Nothing but this silence speaks against it.
    is_first: bool,
}

#[derive(Clone, Default)]
pub(super) struct Health {
    /// The time up to which its answers account for the wait of the offers behind them.
    served_until: Duration,
    /// When the latest offer that it has answered was made, and the latest that it has saved well within the patience.
    last_answered: Option<Duration>,
    last_prompt: Option<Duration>,
    heard_at: Duration,
    /// Smoothed as TCP does a round trip.
    pub usual_wait: Option<Duration>,
    /// Since its last answer.
    failure: Option<Failure>,
    next_probe: Duration,
}

impl Health {
    /// When an offer's turn begins, and how long it lasts. The time behind the client's own earlier offers does not count.
    pub fn turn(&self, offer: &Offer, patience: Duration) -> (Duration, Duration) {
        let since = if self.has_passed_over(offer) { offer.at } else { offer.at.max(self.served_until) };
        (since, (2 * self.usual_wait.unwrap_or_default()).clamp(patience, MOST_PATIENCE * patience))
    }

    /// When it will have been silent for too long, if it answers nothing more. An offer that it has passed over shows no silence.
    pub fn silent_at(&self, offer: &Offer, patience: Duration, usual_wait: Duration) -> Option<Duration> {
        let silence = (patience / SILENT_SHARE).max(SILENT_WAITS * usual_wait) + upload_time(2 * offer.bytes);
        (!self.has_passed_over(offer)).then_some(offer.at.max(self.heard_at) + silence)
    }

    pub fn has_passed_over(&self, offer: &Offer) -> bool {
        self.last_answered > Some(offer.at)
    }

    pub fn has_been_prompt_since(&self, time: Duration) -> bool {
        self.failure.is_none() && self.last_prompt > Some(time)
    }

    pub fn failed_at(&self) -> Option<Duration> {
        self.failure.map(|failure| failure.at)
    }

    pub fn is_silent(&self) -> bool {
        self.failure.is_some_and(|failure| failure.is_silence)
    }

    pub fn may_probe(&self, now: Duration) -> bool {
        now >= self.next_probe
    }

    /// Takes the next probe, if that is due.
    pub fn probe(&mut self, now: Duration) -> bool {
        let is_due = self.may_probe(now);
        if is_due {
            self.next_probe = now + PROBE_TIME;
        }
        is_due
    }

    pub fn note_refusal(&mut self, now: Duration, offer: &Offer) {
        // An answer accounts for no more time than the slowest line needs, so a gateway that trickles still becomes late.
        self.served_until = now.min(self.served_until.max(offer.at) + upload_time(2 * offer.bytes));
        self.heard_at = now;
        self.last_answered = self.last_answered.max(Some(offer.at));
        self.forgive();
    }

    /// Returns whether it was left only for a silence that has now ended.
    pub fn note_promise(&mut self, now: Duration, offer: &Offer, patience: Duration) -> bool {
        let (wait, is_cleared) = (now - offer.at, self.failure.is_some_and(|failure| failure.is_first));
        self.note_refusal(now, offer);
        self.usual_wait = Some((7 * self.usual_wait.unwrap_or(wait) + wait) / 8);
        self.last_prompt = self.last_prompt.max((wait < patience).then_some(offer.at));
        is_cleared
    }

    pub fn note_silence(&mut self, now: Duration, is_resting: bool) {
        let is_first = self.failure.map_or(!is_resting, |failure| failure.is_first);
        self.failure = Some(Failure { at: now, is_silence: true, is_first });
    }

    pub fn note_fault(&mut self, now: Duration) {
        self.failure = Some(Failure { at: now, is_silence: false, is_first: false });
    }

    pub fn forgive(&mut self) {
        self.failure = None;
    }
}
