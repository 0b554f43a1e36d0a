//! Since when messages from gateways have been waiting, on their way from the socket to the protocol.

use std::collections::VecDeque;

use tidewater_runtime::Micros;

/// A peer's silence means nothing from the time that this gives.
#[derive(Default)]
pub struct Unread {
    /// All that came to the links' socket before this has been read.
    pub socket_read_until: Micros,
    /// The rounds in the lane of votes: when each was put there, and how many of its messages are left. The lane bounds them.
    rounds: VecDeque<(Micros, usize)>,
}

impl Unread {
    pub fn queue(&mut self, now: Micros, count: usize) {
        self.rounds.push_back((now, count));
    }

    /// So many of the oldest have gone to the protocol, or have been dropped.
    pub fn finish(&mut self, mut count: usize) {
        while let Some((_, left)) = self.rounds.pop_front_if(|(_, left)| *left <= count) {
            count -= left;
        }
        if let Some((_, left)) = self.rounds.front_mut() {
            *left -= count;
        }
    }

    pub fn since(&self) -> Micros {
        self.rounds.front().map_or(Micros::MAX, |(at, _)| *at).min(self.socket_read_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_is_unread_until_its_last_message_is_done() {
        let mut unread = Unread { socket_read_until: 30, ..Unread::default() };
        [(10, 3), (20, 2)].into_iter().for_each(|(at, count)| unread.queue(at, count));
        let since_after = |count| {
            unread.finish(count);
            unread.since()
        };
        assert_eq!([2, 2, 1].map(since_after), [10, 20, 30]);
    }
}
