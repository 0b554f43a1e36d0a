//! How large a page a follower serves to another.

use std::collections::VecDeque;

use tidewater_rules::PublicKey;

use super::SEGMENT_BYTES;
use crate::{Moment, Span};

/// With its last fragment, a page still fits one message.
const MAX_PAGE_BYTES: usize = 3 << 20;
/// A follower that asks again this soon has taken its page in at once.
const PROMPT: Span = Span::from_ms(200);
const REMEMBERED: usize = 8;

/// The latest pages served: to whom, when, and how large.
#[derive(Default)]
pub(super) struct Pages(VecDeque<(PublicKey, Moment, usize)>);

impl Pages {
    /// An asker has one request under way, so the size of its pages sets its speed. They grow while it keeps up.
    ///
    /// Growing pages fill most of a line, so only one asker gets them. Others get a first page, and are then sent on.
    pub fn next_bytes(&mut self, now: Moment, to: PublicKey) -> Option<usize> {
        let last = self.0.iter().position(|(asker, ..)| *asker == to).and_then(|at| self.0.remove(at));
        let last_bytes = last.filter(|(_, at, _)| now.since(*at) < PROMPT).map_or(0, |(.., bytes)| bytes);
        if last_bytes > 0 && self.0.iter().any(|(_, at, bytes)| *bytes > SEGMENT_BYTES && now.since(*at) < PROMPT) {
            return None;
        }
        let bytes = MAX_PAGE_BYTES.min(last_bytes + SEGMENT_BYTES);
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED - 1));
        self.0.push_back((to, now, bytes));
        Some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_grow_for_one_asker_at_a_time_and_nobody_is_shut_out() {
        let mut pages = Pages::default();
        let requests = [(0, 1), (0, 2), (50, 1), (50, 2), (100, 1), (100, 2), (400, 2), (450, 2)];
        let mib = requests.map(|(ms, asker)| {
            pages.next_bytes(Moment::START + Span::from_ms(ms), PublicKey([asker; 32])).map_or(0, |bytes| bytes >> 20)
        });
        assert_eq!(mib, [1, 1, 2, 0, 3, 1, 1, 2]);
    }
}
