//! Holds an opening that lacks a wide quorum to the ledger's list of [`ArmedSlots`].

use tidewater_rules::{ArmedSlots, Fragment, Hash, Narrow, WIDE_RULES};

use crate::{Chain, Core};

impl Core {
    /// The newest list that it has read.
    pub fn armed_slots(&self) -> &ArmedSlots {
        &self.armed_slots
    }

    /// Says whether the list is news, since a replica can be behind another.
    pub fn read_armed_slots(&mut self, list: &ArmedSlots) -> bool {
        let is_news = list.is_newer_than(&self.armed_slots);
        if is_news {
            self.armed_slots.clone_from(list);
        }
        is_news
    }

    /// Checks the openings up to the valid fragment `tip`, down to one that an honest witness has checked.
    pub fn allows_openings(&self, chain: &Chain, tip: &Hash) -> Result<(), Narrow> {
        let is_vouched_for = |fragment: &Fragment| {
            let id = fragment.id();
            // A leader has no choice about the tails that a sign-off has kept.
            chain.has_receipts(&id.hash) || (self.board.drops(id.position) && self.board.fragments.contains(&id))
        };
        let unchecked =
            chain.ancestry(tip).map(|link| &*link.fragment).take_while(|fragment| !is_vouched_for(fragment));
        for (slot, opening) in unchecked.filter_map(|first| Some((first.header().slot, first.opening()?))) {
            if self.schedule.rules(slot)? >= WIDE_RULES {
                self.armed_slots.allows(opening, slot, opening.parent(slot, &self.schedule)?, &self.schedule)?;
            }
        }
        Ok(())
    }

    /// Whether a fragment is an opening for which this gateway needs the ledger to list it.
    pub(crate) fn awaits_listing(&self, first: &Fragment) -> bool {
        first.opening().is_some_and(|opening| {
            let signers = self.armed_slots.signers(first.header().slot, &opening.votes, &self.schedule);
            !signers.is_ok_and(|signers| self.me.is_some_and(|me| signers.contains(&me)))
        })
    }
}

#[cfg(test)]
mod tests;
