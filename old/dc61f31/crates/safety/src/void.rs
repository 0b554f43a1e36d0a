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
use tidewater_rules::{GatewayId, Slot};

use crate::Core;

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
pub(crate) enum Finding {
    Open,
    /// By the witnesses that are heard just now.
    Void,
    VoidForGood,
}

/// One witness keeps the last slot that it has witnessed, since its seal can rely on the walk's stopping there. It keeps no
/// earlier one, which such a walk does not reach. So a liar keeps only one slot at a time.
pub(crate) fn find(core: &Core, heard: &BTreeMap<GatewayId, Testimony>, slot: Slot) -> Finding {
    let Some(duty) = core.duty(slot) else { return Finding::Open };
    let heard = || duty.witnesses.iter().filter_map(|id| heard.get(id));
    let denies = |said: &&Testimony| said.witnessed < slot && (said.from..said.sealed).contains(&slot);
    let is_void = heard().all(|said| said.witnessed != slot) && heard().filter(denies).count() >= duty.rule.seals;
    match is_void {
        false => Finding::Open,
        true if heard().filter(|said| slot < said.sealed).count() == duty.witnesses.len() => Finding::VoidForGood,
        true => Finding::Void,
    }
}
