//! Users who keep the promises of suspects, and claim through the inbox for those that lose.

use std::collections::BTreeSet;

use tidewater_inbox::{Claim, Outcome, Rejection, Request, Slashing};
use tidewater_protocol::Ticket;
use tidewater_rules::{Backing, Hash, Promise, SLOT_MS, SignedHeader, Slot, merkle::Tree};

use crate::world::World;

/// A lie about a slot to come opens its claim window only then. A run waits this many slots beyond its faults for that.
const WAIT_SLOTS: Slot = 8;

#[derive(Default)]
pub struct Claims {
    /// Promises whose fate is not known yet, or whose signer has not been slashed.
    open: Vec<(Ticket, Promise)>,
    /// Submissions with a promise that lost, each with that promise's slot.
    pub lost: BTreeSet<(Ticket, Slot)>,
    accepted: BTreeSet<(Hash, Slot)>,
}

impl World<'_> {
    /// Checks the evidence that users get with an answer, and keeps it if its signer may be lying.
    pub fn promised(&mut self, tickets: &[(Ticket, u32)], fragment: SignedHeader, tree: &Tree, backing: Backing) {
        let leader = self.ledger.schedule.duty(fragment.slot).map(|duty| duty.leader);
        // A gateway that was paused can pass a promise on after the claim window, which is short here.
        let closed = |id| self.ledger.state.slashings().any(|slashing| slashing.gateway == id && slashing.closed);
        let worth_keeping = leader.is_ok_and(|leader| self.justice.suspects.contains(&leader) && !closed(leader));

        for &(ticket, offset) in tickets {
            let (id, place) = (self.oracle.submissions[ticket as usize].transaction.id(), offset as usize);
            let (index, path) = (fragment.first_index + u64::from(offset), tree.path(place..place + 1));
            let promise = Promise { id, index, fragment, path, backing: backing.clone() };
            if tidewater_rules::Verify::verify(&promise, &self.ledger.schedule).is_err() {
                self.oracle.violation(format!("the evidence for submission {ticket} is wrong"));
            } else if worth_keeping {
                self.claims.open.push((ticket, promise));
            }
        }
    }

    /// Claims for each promise that has lost and whose signer is slashed.
    pub fn claim(&mut self) {
        let Some(block) = self.ledger.state.block().copied() else { return };
        for (ticket, promise) in std::mem::take(&mut self.claims.open) {
            let (slot, winner) = (promise.fragment.slot, self.ledger.settled_promise(promise.index));
            if winner.as_ref().is_some_and(|winner| winner.id == promise.id) {
                continue;
            }
            let has_lost = winner.is_some() || block.tip.position.slot > slot;
            self.claims.lost.extend(has_lost.then_some((ticket, slot)));
            let leader = self.ledger.schedule.duty(slot).map(|duty| duty.leader);
            let slashing = self.ledger.state.slashings().find(|slashing| Ok(slashing.gateway) == leader);
            // A stake answers for the slots up to its slashing. The ledger need not keep it open for later ones.
            let Some(is_covered) = slashing.map(|slashing| slot <= slashing.slot).filter(|_| has_lost) else {
                self.claims.open.push((ticket, promise));
                continue;
            };
            let (id, transaction) = (promise.id, self.oracle.submissions[ticket as usize].transaction.bytes().to_vec());
            match self.ledger.request(Request::Claims(vec![Claim { promise, transaction, winner }]), self.unix_ms()) {
                Ok(Outcome::Claims(verdicts)) if verdicts[0].is_ok() => _ = self.claims.accepted.insert((id, slot)),
                Ok(Outcome::Claims(verdicts)) if verdicts[0] == Err(Rejection::AlreadyClaimed) || !is_covered => {}
                other => self.oracle.violation(format!("the claim for submission {ticket} failed: {other:?}")),
            }
        }
        let totals = self.ledger.state.totals();
        if totals.balances + totals.stakes + totals.pools + totals.burnt != totals.supply {
            self.oracle.violation(format!("money was not conserved: {totals:?}"));
        }
    }

    /// Whether a user still waits to learn of a loss, or to be paid.
    pub fn is_owed(&self) -> bool {
        let (state, last_slot) = (&self.ledger.state, self.plan.heal_ms / SLOT_MS + WAIT_SLOTS);
        let settled = state.block().map_or(0, |block| block.tip.position.slot);
        let is_open = |s: &Slashing| s.slot >= settled || (!s.closed && s.saved_claims + s.signed_claims > 0);
        state.slashings().any(|slashing| slashing.slot <= last_slot && is_open(slashing))
    }

    /// Users have no money but what claims have paid them.
    pub fn judge_claims(&mut self) {
        let state = &self.ledger.state;
        let paid: Vec<u64> = state.claims().filter_map(|claim| claim.paid).filter(|amount| *amount > 0).collect();
        let balances: u64 = self.users.iter().map(|user| state.balance(&user.public())).sum();
        let (accepted, saved) = (self.claims.accepted.len(), state.claims().filter(|claim| claim.saved).count());
        let open = state.slashings().filter(|slashing| !slashing.closed).map(|s| s.saved_claims + s.signed_claims);
        if paid.len() + open.sum::<u64>() as usize != accepted || paid.iter().sum::<u64>() != balances {
            self.oracle.violation(format!("{accepted} claims were accepted, {paid:?} paid and {balances} received"));
        }
        self.oracle.add("claim paid", paid.len() as u64);
        self.oracle.add("claim paid for a saved promise", saved as u64);
    }
}
