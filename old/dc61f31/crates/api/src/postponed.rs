//! The repeats on a stream that wait for room.
//!
//! A repeat must not be refused, and clients take a stream's `unknown` to mean that it has expired. So it is only delayed.

use std::{collections::VecDeque, sync::Arc};

use tidewater_rules::Transaction;

use crate::{buffer::Charge, quota::Quota};

/// A stream is not read while this much waits.
const FULL_BYTES: usize = 128 * 1024;

/// A submission that has no number yet.
pub(crate) struct Offer {
    pub tag: u64,
    pub transaction: Transaction,
    /// How many sweeps it has waited through.
    pub sweeps: u8,
}

impl Offer {
    fn bytes(&self) -> usize {
        size_of::<Offer>() + self.transaction.bytes().len()
    }
}

pub(crate) struct Postponed {
    queue: VecDeque<Offer>,
    bytes: usize,
    charge: Charge,
}

impl Postponed {
    pub fn new(quota: &Arc<Quota>) -> Postponed {
        Postponed { queue: VecDeque::new(), bytes: 0, charge: Charge::new(quota) }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES
    }

    /// False if the client's buffers have no room for it.
    pub fn push(&mut self, offer: Offer) -> bool {
        let has_room = self.charge.resize(self.bytes + offer.bytes());
        if has_room {
            self.bytes += offer.bytes();
            self.queue.push_back(offer);
        }
        has_room
    }

    pub fn pop_if(&mut self, is_taken: impl FnOnce(&Offer) -> bool) -> Option<Offer> {
        let offer = self.queue.pop_front_if(|offer| is_taken(offer))?;
        self.bytes -= offer.bytes();
        self.charge.resize(self.bytes);
        Some(offer)
    }

    pub fn sweep(&mut self) {
        self.queue.iter_mut().for_each(|offer| offer.sweeps += 1);
        self.queue.shrink_to_fit();
    }
}
