//! The submissions that wait for the application. Clients take turns, so one that floods delays only itself.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tidewater_protocol::{Client, Submission};

pub(super) const ROOM_BYTES: usize = 32 << 20;
/// A transaction takes at least this much of the room.
pub(super) const LEAST_BYTES: usize = 1 << 10;
/// So a batch has at most 1,000 transactions.
const BATCH_BYTES: usize = 1000 * LEAST_BYTES;

fn cost(submission: &Submission) -> usize {
    submission.transaction.bytes().len().max(LEAST_BYTES)
}

#[derive(Default)]
struct Waiting {
    submissions: VecDeque<Submission>,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct Queue {
    clients: FxHashMap<Client, Waiting>,
    /// Each of those clients once.
    turns: VecDeque<Client>,
    bytes: usize,
}

impl Queue {
    /// No client gets more of the room than stays free.
    pub fn push(&mut self, submission: Submission) -> Result<(), Submission> {
        let (client, cost) = (submission.client, cost(&submission));
        if self.bytes + self.clients.get(&client).map_or(0, |waiting| waiting.bytes) + cost > ROOM_BYTES {
            return Err(submission);
        }
        let waiting = self.clients.entry(client).or_default();
        self.turns.extend(waiting.submissions.is_empty().then_some(client));
        waiting.submissions.push_back(submission);
        waiting.bytes += cost;
        self.bytes += cost;
        Ok(())
    }

    pub fn take_batch(&mut self) -> Vec<Submission> {
        let floor = self.bytes.saturating_sub(BATCH_BYTES);
        std::iter::from_fn(|| if self.bytes > floor { self.pop() } else { None }).collect()
    }

    fn pop(&mut self) -> Option<Submission> {
        let client = self.turns.pop_front()?;
        let waiting = self.clients.get_mut(&client)?;
        let submission = waiting.submissions.pop_front()?;
        waiting.bytes -= cost(&submission);
        self.bytes -= cost(&submission);
        if waiting.submissions.is_empty() {
            self.clients.remove(&client);
        } else {
            self.turns.push_back(client);
        }
        Some(submission)
    }

    pub fn into_all(self) -> impl Iterator<Item = Submission> {
        self.clients.into_values().flat_map(|waiting| waiting.submissions)
    }
}
