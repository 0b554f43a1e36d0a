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
    pub fn next_bytes(&mut self, now: Moment, to: PublicKey) -> usize {
        let last = self.0.iter().position(|(asker, ..)| *asker == to).and_then(|at| self.0.remove(at));
        let last_bytes = last.filter(|(_, at, _)| now.since(*at) < PROMPT).map_or(0, |(.., bytes)| bytes);
        let bytes = MAX_PAGE_BYTES.min(last_bytes + SEGMENT_BYTES);
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED - 1));
        self.0.push_back((to, now, bytes));
        bytes
    }
}
