//! How many shards of a block are sent, and in which sends.
//!
//! A send costs far more than a datagram. So where datagrams are lost one by one, even in runs, a block's redundancy leaves with
//! it. Only where a loss takes a whole send does the block go again in later ones.

use crate::{
    Class, Micros,
    redundancy::{Aim, HEAVY_RATE, Loss, MAX_FACTOR},
    transmissions::SPACING,
};

/// No more than this is sent extra for each byte that is lost, since a narrow line has better uses than rare bursts.
const MAX_EXTRA_PER_LOST: f32 = 50.0;
/// A block of this many shards would seldom arrive whole.
const CODED_AT_ONCE: usize = 4;
/// One send holds at most three times an `Urgent` block and this many shards, which outlast a run of losses.
const RUN_SHARDS: usize = 7;

/// How the shards of a block are spread over sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// How many must arrive, how many are sent in all, and how many in the first send and in each later one.
    pub needed: usize,
    pub shards: usize,
    pub first_send: usize,
    pub later_send: usize,
    /// Each gap between sends is this much longer than the last.
    pub widening: Micros,
    /// For how long a whole message also fills the room that datagrams have to spare.
    pub linger: Micros,
    /// What is left after this many sends only rides with other messages, and is not worth a send of its own.
    pub own_sends: u64,
}

impl Plan {
    pub fn at_once(needed: usize, shards: usize) -> Self {
        Self { needed, shards, first_send: shards, later_send: needed, widening: 0, linger: 0, own_sends: u64::MAX }
    }

    /// With only a share of the redundancy.
    pub fn thinned(self, share: f32) -> Self {
        let shards = self.needed + ((self.shards - self.needed) as f32 * share).round() as usize;
        Self { shards, linger: (self.linger as f32 * share) as Micros, ..self }
    }
}

fn aim_of(class: Class) -> Aim {
    match class {
        Class::Bulk => Aim::Cheap,
        Class::Gossip => Aim::Likely,
        Class::Urgent => Aim::Sure,
    }
}

impl Loss {
    /// Plans a block that is not urgent. It goes at once, unless heavy loss takes whole sends. Then it goes in four, of
    /// which any two will do.
    pub fn plan_unhurried(self, class: Class, needed: usize) -> Plan {
        if needed < CODED_AT_ONCE || self.rate < HEAVY_RATE || self.is_by_datagram {
            return Plan::at_once(needed, self.shards(aim_of(class), needed));
        }
        let half = needed.div_ceil(2);
        let widening = self.apart(Class::Urgent, 1, false).widening;
        Plan { first_send: half, later_send: half, widening, ..Plan::at_once(needed, 4 * half) }
    }

    /// Plans a block that somebody waits for, which may be a message that `is_whole` in one datagram.
    pub fn plan_prompt(self, class: Class, needed: usize, is_whole: bool) -> Plan {
        if self.is_by_datagram { self.together(class, needed) } else { self.apart(class, needed, is_whole) }
    }

    fn most_shards(self, needed: usize) -> usize {
        needed + (needed as f32 * self.rate * MAX_EXTRA_PER_LOST).ceil() as usize
    }

    fn together(self, class: Class, needed: usize) -> Plan {
        let shards = self.shards(aim_of(class), needed).min(self.most_shards(needed));
        if class == Class::Urgent {
            return Plan::at_once(needed, shards.min(3 * needed + RUN_SHARDS));
        }
        let first_send = self.shards(Aim::Likely, needed).clamp(needed + 1, needed + needed.div_ceil(2) + 2);
        Plan { first_send, own_sends: 1, ..Plan::at_once(needed, shards.min(MAX_FACTOR * needed)) }
    }

    /// Each send would do by itself. Where a run of losses outlasts the sends that may be paid for, the gaps between them
    /// widen to span it.
    fn apart(self, class: Class, needed: usize, is_whole: bool) -> Plan {
        let wanted = Self { stay: self.send_stay, ..self }.shards(aim_of(class), 1);
        let shards = (wanted.min(MAX_FACTOR) * needed).min(self.most_shards(needed));
        let in_sends = Plan { first_send: needed, ..Plan::at_once(needed, shards) };
        let sends = if self.most_shards(1) > MAX_FACTOR { wanted } else { wanted.min(self.most_shards(1)) };
        let unpaid = sends.saturating_sub(MAX_FACTOR) as Micros * SPACING;
        let widening = unpaid / (0..MAX_FACTOR as Micros - 1).sum::<Micros>();
        Plan {
            widening,
            linger: if is_whole && unpaid > 0 { (sends as Micros - 1) * SPACING + SPACING / 2 } else { 0 },
            ..in_sends
        }
    }
}
