//! Holds back a repeated request for the log while the answer to an earlier one is arriving, or waits to be checked.
//!
//! The protocol repeats a request within a second. On a slow line a page takes longer, and so it does at a node that is short of
//! processor time. Further pages would only add to either. But a peer may trickle or break off on purpose, so an answer has an
//! allowance of time. That doubles when it runs out, and follows the time that the last answer took.

use std::collections::VecDeque;

use tidewater_protocol::{Moment, Span};
use tidewater_rules::PublicKey;

const LEAST_ALLOWANCE: Span = Span::from_ms(500);
const MAX_ALLOWANCE: Span = Span::from_ms(64_000);
/// An answer has this share of its allowance, and at most the least one, to begin arriving. On a fast line it has none.
const TO_BEGIN_ONE_IN: u64 = 4;
const REMEMBERED: usize = 8;

pub struct Fetching {
    /// The requests that have no answer, oldest first.
    asked: VecDeque<(PublicKey, Moment)>,
    allowance: Span,
}

impl Fetching {
    pub fn new() -> Fetching {
        Fetching { asked: VecDeque::new(), allowance: LEAST_ALLOWANCE }
    }

    /// Whether a request may leave. If so, it counts as sent. `has_begun` says whether a peer has sent any of a page since a moment.
    pub fn admits(
        &mut self,
        now: Moment,
        to: PublicKey,
        is_repeat: bool,
        has_begun: impl Fn(&PublicKey, Moment) -> bool,
    ) -> bool {
        if is_repeat {
            let to_begin = ((self.allowance - LEAST_ALLOWANCE) / TO_BEGIN_ONE_IN).min(LEAST_ALLOWANCE);
            self.asked.retain(|(peer, at)| now.since(*at) < to_begin || has_begun(peer, *at));
            if self.asked.iter().any(|(_, at)| now.since(*at) < self.allowance) {
                return false;
            }
            if self.asked.drain(..).count() > 0 {
                self.allowance = (2 * self.allowance).min(MAX_ALLOWANCE);
            }
        }
        self.asked.drain(..self.asked.len().saturating_sub(REMEMBERED - 1));
        self.asked.push_back((to, now));
        true
    }

    /// An answer that `is_empty` declines, and says nothing of the line.
    pub fn answered(&mut self, now: Moment, from: &PublicKey, is_empty: bool) {
        let asked = self.asked.iter().position(|(peer, _)| peer == from).and_then(|at| self.asked.remove(at));
        if let Some((_, at)) = asked.filter(|_| !is_empty) {
            self.allowance = (2 * now.since(at)).clamp(LEAST_ALLOWANCE, MAX_ALLOWANCE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asks a new peer every 100 ms, from `from_ms` until `until_ms`. Gives the times of the requests that leave.
    fn ask(fetching: &mut Fetching, from_ms: u64, until_ms: u64, is_arriving: bool) -> Vec<u64> {
        let leaves = |ms: &u64| fetching.admits(Moment::from_ms(*ms), peer(*ms), *ms > from_ms, |_, _| is_arriving);
        (from_ms..until_ms).step_by(100).filter(leaves).collect()
    }

    fn peer(ms: u64) -> PublicKey {
        PublicKey([(ms / 100) as u8; 32])
    }

    #[test]
    fn a_slow_line_soon_gets_one_page_at_a_time() {
        let mut fetching = Fetching::new();
        assert_eq!(ask(&mut fetching, 0, 7_000, true), [0, 500, 1_500, 3_500]);
        fetching.answered(Moment::from_ms(7_000), &peer(3_500), false);
        assert_eq!(ask(&mut fetching, 7_000, 12_000, true), [7_000]);
    }

    #[test]
    fn an_answer_that_breaks_off_on_a_slow_line_leaves_that_to_the_ledger_for_a_while() {
        let mut fetching = Fetching::new();
        assert_eq!(ask(&mut fetching, 0, 4_500, true), [0, 500, 1_500, 3_500]);
        let leaves =
            |ms: &u64| fetching.admits(Moment::from_ms(*ms), peer(*ms), true, |_, at| at < Moment::from_ms(4_500));
        assert_eq!((4_500..9_000).step_by(100).find(leaves), Some(7_500));
    }

    #[test]
    fn a_silent_peer_holds_nothing_up_and_one_that_trickles_little() {
        let mut fetching = Fetching::new();
        assert_eq!(ask(&mut fetching, 0, 300, false), [0, 100, 200]);
        for from_ms in [1_000, 2_000, 3_000] {
            assert_eq!(ask(&mut fetching, from_ms, from_ms + 600, true), [from_ms, from_ms + 500]);
            fetching.answered(Moment::from_ms(from_ms + 550), &peer(from_ms + 500), false);
        }
    }
}
