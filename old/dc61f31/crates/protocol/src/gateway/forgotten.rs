//! Keeps a wish that was lost with a disk from deceiving the next gateway that loses its own.
//!
//! A peer may have counted that wish into a quorum, and voted on it. The peer stops counting it when it hears this gateway's question,
//! and its answer covers all its votes until then. So this gateway gives that answer back if the peer ever asks in turn. To a peer
//! that has not answered, it says that it is unsure.

use std::collections::BTreeMap;

use tidewater_rules::{GatewayId, Slot};

use crate::{Delivery, Message, context::Context};

/// The top bits of the nonce of a gateway that understands an unsure answer. Release 0.4.0 does not, and would ignore a new kind of
/// question.
const MARK: u64 = 0x0074_6964;
const RANDOM_BITS: u32 = 40;

/// What an unsure answer has in place of the question's nonce.
pub(super) fn unsure(nonce: u64) -> u64 {
    !nonce
}

/// The number for a new record: above `highest`, and at least twice the `end` of the published schedule. So it rises even if all who
/// knew the last one are gone, and it tells later runs how far wishes may be forgotten.
pub(super) fn next_generation(highest: u64, end: Slot) -> u64 {
    highest.saturating_add(1).max(end.0.saturating_mul(2))
}

/// By the number of its record, it has forgotten no wish for this slot or a later one.
pub(super) fn forgotten_below(ctx: &Context) -> Slot {
    Slot(ctx.own_generation() / 2)
}

/// This run's question, and the highest slot that each peer has answered it with.
pub(super) struct PeerAnswers {
    pub nonce: u64,
    highest: BTreeMap<GatewayId, Slot>,
}

impl PeerAnswers {
    pub fn new(ctx: &mut Context) -> PeerAnswers {
        PeerAnswers { nonce: MARK << RANDOM_BITS | ctx.random() >> (u64::BITS - RANDOM_BITS), highest: BTreeMap::new() }
    }

    /// An unsure answer covers its sender's own votes like any other.
    pub fn hear(&mut self, from: GatewayId, nonce: u64, wished: Slot) {
        if [self.nonce, unsure(self.nonce)].contains(&nonce) {
            let highest = self.highest.entry(from).or_default();
            *highest = wished.max(*highest);
        }
    }

    /// Puts a voting peer's answer on disk, or asks for it again. Without it, that peer could wait for minutes if it lost its own disk.
    pub fn keep_or_ask(&self, ctx: &mut Context, peer: GatewayId, running: Slot) {
        if running + 1 < forgotten_below(ctx) && Some(peer) != ctx.me && ctx.noted_answer(peer).is_none() {
            match self.highest.get(&peer) {
                Some(slot) => ctx.note_answer(peer, *slot),
                None => ctx.send([peer], Delivery::Gossip, Message::Restarted { nonce: self.nonce }),
            }
        }
    }

    /// The nonce and the slot of its answer, if it knows of wishes up to `wished`. While it `is_idle`, it has yet to begin a record,
    /// so its notes are those of a lost one.
    pub fn answer(&self, ctx: &Context, to: GatewayId, nonce: u64, wished: Slot, is_idle: bool) -> (u64, Slot) {
        let noted = ctx.noted_answer(to).filter(|_| !is_idle);
        match noted.or(self.highest.get(&to).copied()) {
            _ if !is_idle && wished >= forgotten_below(ctx).saturating_sub(1) => (nonce, wished),
            Some(voted) => (nonce, wished.max(voted)),
            None if nonce >> RANDOM_BITS == MARK => (unsure(nonce), wished),
            None => (nonce, wished),
        }
    }
}
