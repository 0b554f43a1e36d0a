//! Keeps a sign-off from giving up a tail that a witness has brought to the ledger.
//!
//! Every seal that names a sign-off carries its floor. But the leader chooses the seals, and above the floor only a holder's own
//! seal shows its tail. So nobody builds on an opening that leaves out a holder, for as long as the board lists that one.

use tidewater_rules::{Basis, Fragment, Hash, MAX_LIARS, Opening, Position, Seal, Slot, Vote, walk::walk};

use crate::{Chain, Core, Seen, Validity};

/// What stands in the way of an opening.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// Its seals name a sign-off that this node has not read.
    Unread,
    LeavesOutHolder,
}

impl Objection {
    /// What a leader waits for.
    pub fn awaited(self) -> &'static str {
        match self {
            Objection::Unread => "the ledger to show the sign-off that the seals name",
            Objection::LeavesOutHolder => "the seal of a witness that has brought its tail to the ledger",
        }
    }
}

impl Core {
    /// The witnesses' last receipts that an opening must not leave out.
    pub fn holders(&self) -> &[Vote] {
        &self.holders
    }

    /// Takes them from the board. A liar can give a receipt for anything, so one whose tail is invalid does not count.
    pub fn weigh_holders(&mut self, chain: &mut Chain, seen: &mut Seen) {
        let may_be_valid = |tail: &&Vote| {
            chain.connected(&tail.fragment.hash).is_none()
                || matches!(seen.validate(self, chain, &tail.fragment.hash), Validity::Valid)
        };
        self.holders = self.board.holders().filter(may_be_valid).copied().collect();
    }

    /// The first objection to an opening among the unsaved fragments up to `tip`.
    pub fn objection_below(&self, chain: &Chain, tip: &Hash) -> Option<Objection> {
        let fragments = chain.ancestry(tip).map(|link| &*link.fragment);
        let mut unsaved = fragments.take_while(|fragment| fragment.id().position > chain.best.position());
        unsaved.find_map(|first: &Fragment| self.objection_to(first.header().slot, first.opening()?))
    }

    pub fn objection_to(&self, slot: Slot, opening: &Opening) -> Option<Objection> {
        let Basis::Takeover { floor, seals } = &opening.basis else { return None };
        let seals: Vec<&Seal> = seals.iter().map(|signed| &signed.seal).collect();
        let mut named = Vec::from_iter(seals.iter().map(|seal| seal.signed_off_below));
        named.sort_unstable();
        let below = named.into_iter().nth_back(MAX_LIARS)?;
        if seals.iter().map(|seal| &seal.floor).chain([floor]).any(|floor| floor.header.slot >= below) {
            return None;
        }
        if self.board.signed_off_below() < below {
            return Some(Objection::Unread);
        }
        let outcome = walk(&self.schedule, slot, &floor.header, &seals).ok().filter(|outcome| outcome.signed_off)?;
        let mut tails = self.holders.iter().filter(|holder| seals.iter().all(|seal| seal.signer != holder.signer));
        let is_dropped = |tail: Position| tail.slot < below && tail > outcome.parent.position;
        tails.any(|holder| is_dropped(holder.fragment.position)).then_some(Objection::LeavesOutHolder)
    }
}
