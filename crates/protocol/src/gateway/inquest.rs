//! Finds the armed slots in which nothing can have been saved, so that a gateway may forget them.
//!
//! A chain that fails takeover after takeover arms a slot for each, and a seal lists them all. So in a long stall the
//! gateways tell each other the last slot that they have witnessed. A slot is *void* once as many of its witnesses as a
//! takeover needs have sealed it with no receipt. A takeover would pass it on just that word.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{FragmentId, GatewayId, Slot};

use super::{
    roster::{ALIVE_FOR, PRESENCE_EVERY},
    voter::Voter,
};
use crate::{
    Delivery, Message, Moment,
    context::{Context, Deferred, Every},
    node::Base,
};

/// A stall is long once a gateway has sealed this many slots above the running one.
const LONG_STALL_SLOTS: u64 = 64;

/// What a gateway has witnessed in the slots that it has sealed. The link vouches for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    /// It has a record of the slots from this one on.
    pub from: Slot,
    /// It gives no more receipts below this slot.
    pub sealed: Slot,
    /// It has given none above this slot.
    pub witnessed: Slot,
}

#[derive(Default)]
pub(super) struct Inquest {
    heard: BTreeMap<GatewayId, (Moment, Testimony)>,
    speak: Every,
}

impl Inquest {
    pub fn hear(&mut self, ctx: &Context, from: GatewayId, testimony: Testimony) {
        self.heard.insert(from, (ctx.now, testimony));
    }

    /// `receipts` is the last fragment that the gateway has given a receipt for in each slot.
    pub fn poll(
        &mut self,
        Base { ctx, chain, .. }: &mut Base,
        audience: &[GatewayId],
        voter: &mut Voter,
        receipts: &BTreeMap<Slot, FragmentId>,
    ) {
        let (running, sealed) = (chain.running(), voter.votes.sealed);
        if sealed.since(running) <= LONG_STALL_SLOTS || !self.speak.due(ctx.now, PRESENCE_EVERY) {
            return;
        }
        let witnessed = receipts.keys().next_back().map_or(running, |last| running.max(*last));
        let testimony = Testimony { from: voter.votes.covers_from.max(running + 1), sealed, witnessed };
        ctx.after_sync(Deferred::Send(audience.to_vec(), Delivery::Gossip, Message::Testimony(testimony)));
        self.heard.retain(|_, (at, _)| ctx.since(*at) <= ALIVE_FOR);
        voter.forget_armed(|slot| (witnessed + 1..sealed).contains(&slot) && self.is_void(ctx, slot));
    }

    /// One witness that may have given a receipt is enough to keep a slot, since its seal can rely on the walk's stopping there.
    fn is_void(&self, ctx: &Context, slot: Slot) -> bool {
        ctx.duty(slot).is_some_and(|duty| {
            let heard = || duty.witnesses.iter().filter_map(|id| self.heard.get(id)).map(|(_, said)| said);
            heard().all(|said| said.witnessed < slot)
                && heard().filter(|said| (said.from..said.sealed).contains(&slot)).count() >= duty.rule.seals
        })
    }
}
