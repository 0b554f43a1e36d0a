//! A leader's signature on the fragments of its slot.
//!
//! They leave without a sync. That is safe because a [`Voter`] opens a slot once, and sits out every slot that an earlier run
//! may have opened.

use std::sync::Arc;

use tidewater_rules::{Fragment, Header, Opening, Slot};

use crate::{Chain, Core, Draft, Seen, Voter};

/// The one branch that a leader signs. Only [`Voter::open`] makes one.
pub struct Proposer {
    slot: Slot,
    tip: Header,
    /// Goes into the first fragment.
    opening: Option<Opening>,
}

impl Proposer {
    pub(crate) fn new(slot: Slot, parent: Header, opening: Opening) -> Proposer {
        Proposer { slot, tip: parent, opening: Some(opening) }
    }

    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// The last fragment that it has signed, or else the opening's parent.
    pub fn tip(&self) -> &Header {
        &self.tip
    }

    /// Whether its next fragment is the slot's first.
    pub fn is_opening(&self) -> bool {
        self.opening.is_some()
    }

    pub fn is_closed(&self) -> bool {
        !self.is_opening() && self.tip.closing
    }

    /// Begins the entries of the next fragment. The tip must be connected.
    pub fn draft<'a>(&self, core: &Core, chain: &Chain, seen: &'a mut Seen) -> Draft<'a> {
        seen.move_to(chain, &self.tip.hash());
        Draft::new(core, seen, self.slot)
    }

    /// Signs and stores the next fragment, unless the slot is closed or sealed. `clock_ms` is the gateways' agreed time.
    pub fn extend(
        &mut self,
        core: &mut Core,
        chain: &mut Chain,
        voter: &Voter,
        draft: &Draft,
        closing: bool,
        clock_ms: u64,
    ) -> Option<Arc<Fragment>> {
        if self.is_closed() || !voter.may_sign_in(self.slot) {
            return None;
        }
        let (opening, entries) =
            (self.opening.take().map(|opening| (self.slot, opening)), draft.entries().iter().collect());
        let time_ms = core.schedule.fragment_time_ms(self.slot, &self.tip, clock_ms);
        let fragment = Arc::new(Fragment::sign_at(
            core.schedule.chain(),
            &core.key,
            &self.tip,
            opening,
            entries,
            closing,
            time_ms,
        ));
        chain.insert(core, fragment.clone(), false);
        chain.store(core, &fragment.id().hash);
        self.tip = fragment.header().header;
        Some(fragment)
    }
}
