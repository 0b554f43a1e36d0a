//! Messages of one class that wait for a session, for room in its window, or for their pace.

use std::{collections::VecDeque, sync::Arc};

use crate::{
    Class, Micros, SECOND,
    limits::{Account, Pool},
    message::Outgoing,
    outbound::Block,
};

/// Charged for each message on top of its bytes.
const ENTRY_BYTES: usize = 256;
/// What is kept for a peer that is down, so that the newest messages greet it when it returns.
const DOWN_BYTES: usize = 64 << 10;

struct Waiting {
    message: Arc<Outgoing>,
    /// When it was queued or last made progress.
    since: Micros,
    /// The session that carried its first blocks, and its id there.
    begun: Option<(u32, u32)>,
    next_block: usize,
}

pub struct Queue {
    /// Messages of one block, then longer ones, which would otherwise hold the short ones up.
    lines: [VecDeque<Waiting>; 2],
    account: Account,
    patience: Micros,
}

impl Queue {
    pub fn new(class: Class, pool: &Pool) -> Self {
        let (bytes, patience) = match class {
            Class::Urgent => (16 << 20, SECOND),
            Class::Bulk => (32 << 20, 5 * SECOND),
            Class::Gossip => (5 << 20, SECOND),
        };
        Self { lines: Default::default(), account: Account::new(bytes, pool), patience }
    }

    pub fn is_empty(&self) -> bool {
        self.lines.iter().all(VecDeque::is_empty)
    }

    /// Returns false if the queue is full.
    pub fn push(&mut self, now: Micros, message: &Arc<Outgoing>, priority: bool) -> bool {
        let fits = self.account.take(message.shape.message_bytes + ENTRY_BYTES, priority);
        if fits {
            let waiting = Waiting { message: message.clone(), since: now, begun: None, next_block: 0 };
            self.lines[usize::from(message.shape.blocks() > 1)].push_back(waiting);
        }
        fits
    }

    /// The next block to send, as block `sequence` of `session`.
    pub fn pop(&mut self, now: Micros, session: u32, sequence: u32) -> Option<Block> {
        let line = self.lines.iter().position(|line| !line.is_empty())?;
        let waiting = self.lines[line].front_mut()?;
        let id = match waiting.begun {
            Some((carrier, id)) if carrier == session => id,
            // An earlier session never had the last block, so starting over cannot deliver the message twice.
            _ => {
                (waiting.begun, waiting.next_block) = (Some((session, sequence)), 0);
                sequence
            }
        };
        let block = Block { message: waiting.message.clone(), id, at: waiting.next_block };
        (waiting.next_block, waiting.since) = (block.at + 1, now);
        if waiting.next_block == block.message.shape.blocks() {
            self.remove_first(line);
        }
        Some(block)
    }

    fn remove_first(&mut self, line: usize) {
        if let Some(waiting) = self.lines[line].pop_front() {
            self.account.give(waiting.message.shape.message_bytes + ENTRY_BYTES);
        }
    }

    /// Drops what has waited too long, and nearly everything if the peer is `down`. Returns how many.
    pub fn expire(&mut self, now: Micros, down: bool) -> usize {
        let (patience, room) = if down { (SECOND / 2, DOWN_BYTES) } else { (self.patience, usize::MAX) };
        let mut count = 0;
        for line in [1, 0] {
            while self.lines[line]
                .front()
                .is_some_and(|first| now > first.since + patience || self.account.used() > room)
            {
                self.remove_first(line);
                count += 1;
            }
        }
        count
    }
}
