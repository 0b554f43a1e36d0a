//! How a gateway that has just started learns where it may vote again.
//!
//! It cannot tell from its disk whether the disk is current. But it signed nothing in a slot before a quorum had synced
//! a wish for that slot or a later one, so enough peers' highest wishes bound everything that it may have forgotten.

use std::collections::BTreeMap;

use tidewater_rules::{GatewayId, Slot};

use crate::{
    Delivery, Message,
    context::{Context, Every, MS},
};

/// The number of lying or forgetful peers that the answer must bear.
const LIARS: usize = 2;
/// How long it waits for enough answers to outvote liars that overstate.
const WAIT_FOR_MORE: u64 = 300 * MS;

pub(super) struct Rejoin {
    nonce: u64,
    /// From each peer, its own highest wish and the highest that it has seen from this gateway.
    answers: BTreeMap<GatewayId, (Slot, Slot)>,
    enough_since: Option<u64>,
    ask: Every,
}

impl Rejoin {
    pub fn new(nonce: u64) -> Rejoin {
        Rejoin { nonce, answers: BTreeMap::new(), enough_since: None, ask: Every::default() }
    }

    pub fn answer(&mut self, from: GatewayId, nonce: u64, wished: Slot, seen: Slot) {
        if nonce == self.nonce {
            self.answers.insert(from, (wished, seen));
        }
    }

    /// Whether more peers than can lie have seen a wish above `wished` from this gateway.
    pub fn exposes(&self, wished: Slot) -> bool {
        self.answers.values().filter(|(_, seen)| *seen > wished).count() > LIARS
    }

    /// Once it is known, the last slot in which the gateway may have signed anything.
    pub fn poll(&mut self, ctx: &mut Context, audience: &[GatewayId], running: Slot) -> Option<Slot> {
        let horizon = self.horizon(ctx, running);
        if self.ask.due(ctx.now, 100 * MS) {
            // An answer that cannot be used may be out of date, so all are asked again now and then.
            let again = horizon.is_none() && ctx.random().is_multiple_of(8);
            let silent = audience.iter().copied().filter(|id| again || !self.answers.contains_key(id));
            ctx.send_keys(ctx.keys(silent), Delivery::Gossip, Message::Restarted { nonce: self.nonce });
        }
        let (horizon, rank) = horizon?;
        let waited = ctx.since(*self.enough_since.get_or_insert(ctx.now)) >= WAIT_FOR_MORE;
        (waited || rank > LIARS).then_some(horizon)
    }

    /// The horizon, and the rank among the answers of the one that gave it.
    fn horizon(&self, ctx: &Context, running: Slot) -> Option<(Slot, usize)> {
        let mut lowest = running;
        loop {
            let epoch = ctx.schedule.epoch(lowest).ok()?;
            let members = self.answers.iter().filter(|(id, _)| epoch.member(**id).is_some());
            let mut wishes: Vec<Slot> = members.map(|(_, (wished, _))| *wished).collect();
            wishes.sort_unstable_by(|a, b| b.cmp(a));
            // At least this many of the answers come from honest members of any quorum that has wished.
            let rank = (wishes.len() + epoch.quorum()).checked_sub(epoch.members.len() + LIARS)?;
            let horizon = wishes[rank.checked_sub(1)?];
            if horizon < epoch.end_slot {
                return Some((horizon.max(lowest), rank));
            }
            lowest = epoch.end_slot;
        }
    }
}
