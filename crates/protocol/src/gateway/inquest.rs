//! Finds the armed slots in which nothing can have been saved, so that a gateway may leave them out of its seals.
//!
//! A chain that fails takeover after takeover arms a slot for each, and a seal lists them all. So in a long stall the
//! gateways tell each other the last slot that they have witnessed. A slot is *void* once as many of its witnesses as a
//! takeover needs have sealed it with no receipt. A takeover would pass it on just that word.
//!
//! A witness that is not heard may have a report of such a slot, and cover nothing below it. So a slot is void only for as long
//! as no witness names it, and is forgotten only once all have spoken.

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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Finding {
    Open,
    /// By the witnesses that are heard just now.
    Void,
    VoidForGood,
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
        if sealed.since(running) <= LONG_STALL_SLOTS {
            return voter.leave_out(|_| Finding::Open);
        }
        if !self.speak.due(ctx.now, PRESENCE_EVERY) {
            return;
        }
        let witnessed = receipts.keys().next_back().map_or(running, |last| running.max(*last));
        let testimony = Testimony { from: voter.votes.covers_from.max(running + 1), sealed, witnessed };
        ctx.after_sync(Deferred::Send(audience.to_vec(), Delivery::Gossip, Message::Testimony(testimony)));
        self.heard.retain(|_, (at, _)| ctx.since(*at) <= ALIVE_FOR);
        voter.leave_out(
            |slot| if (witnessed + 1..sealed).contains(&slot) { self.find(ctx, slot) } else { Finding::Open },
        );
    }

    /// One witness keeps the last slot that it has witnessed, since its seal can rely on the walk's stopping there. It keeps no
    /// earlier one, which such a walk does not reach. So a liar keeps only one slot at a time.
    fn find(&self, ctx: &Context, slot: Slot) -> Finding {
        let Some(duty) = ctx.duty(slot) else { return Finding::Open };
        let heard = || duty.witnesses.iter().filter_map(|id| self.heard.get(id)).map(|(_, said)| said);
        let denies = |said: &&Testimony| said.witnessed < slot && (said.from..said.sealed).contains(&slot);
        let is_void = heard().all(|said| said.witnessed != slot) && heard().filter(denies).count() >= duty.rule.seals;
        match is_void {
            false => Finding::Open,
            true if heard().filter(|said| slot < said.sealed).count() == duty.witnesses.len() => Finding::VoidForGood,
            true => Finding::Void,
        }
    }
}
