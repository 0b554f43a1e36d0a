//! Users who keep their promises, and judge whether those that lose are paid for.
//!
//! A user claims by itself only if neither its gateway nor a holder of its fragment can be expected to.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    sync::Arc,
};

use tidewater_inbox::{Claim, ClaimRecord, Outcome, Rejection, Request, Slashing};
use tidewater_protocol::Ticket;
use tidewater_rules::{
    Backing, Fragment, FragmentId, GatewayId, Hash, Level, Promise, SLOT_MS, SignedHeader, Slot, merkle::Tree,
};

use crate::{claimants::Claimants, host::Host, world::World};

/// A lie about a slot to come opens its claim window only then. A run waits this many slots beyond its faults for that.
const WAIT_SLOTS: u64 = 8;

#[derive(Default)]
pub struct Claims {
    pub gateways: Claimants,
    /// The witnesses that have pooled a receipt for each lost fragment.
    pub pooled: BTreeMap<FragmentId, Vec<GatewayId>>,
    /// Promises that have been neither kept nor claimed for.
    open: Vec<(Ticket, Promise)>,
    /// The first of those that a gateway should have claimed for by now.
    overdue: Option<Ticket>,
    /// Submissions that got a promise from a slashed leader whose first window was running or over.
    promised_late: BTreeSet<Ticket>,
    /// Submissions with a promise that lost, each with that promise's slot.
    pub lost: BTreeSet<(Ticket, Slot)>,
    /// The transaction and slot of each promise that lost.
    payable: BTreeSet<(Hash, Slot)>,
    /// What claims for signed promises were paid. One that is then raised to a saved promise keeps that, and waits for the rest.
    paid_as_signed: BTreeMap<(Hash, Slot), u64>,
}

impl World<'_> {
    /// Checks the evidence that users get with an answer, and keeps it.
    pub fn promised(&mut self, tickets: &[(Ticket, u32)], fragment: SignedHeader, tree: &Tree, backing: Backing) {
        let leader = self.ledger.schedule.duty(fragment.slot).map(|duty| duty.leader);
        if self.ledger.state.slashings().any(|s| Ok(s.gateway) == leader && s.closes_height.is_some()) {
            self.claims.promised_late.extend(tickets.iter().map(|(ticket, _)| *ticket));
        }
        for &(ticket, offset) in tickets {
            let (id, place) = (self.oracle.submissions[ticket as usize].transaction.id(), offset as usize);
            let (index, path) = (fragment.first_index + u64::from(offset), tree.path(place..place + 1));
            let promise = Promise { id, index, fragment, path, backing: backing.clone() };
            if tidewater_rules::Verify::verify(&promise, &self.ledger.schedule).is_err() {
                self.oracle.violation(format!("the evidence for submission {ticket} is wrong"));
            } else {
                self.claims.open.push((ticket, promise));
            }
        }
    }

    /// Whether a submission's gateway is honest, still has its promise, and cannot miss the only window of an old chain.
    fn gateway_will_claim(&self, ticket: Ticket) -> bool {
        let submission = &self.oracle.submissions[ticket as usize];
        let (index, life) = submission.connection;
        let host = &self.hosts[index];
        let remembers = self.claims.gateways.0.get(&index).is_some_and(|claiming| claiming.remembers_from <= life);
        let is_gone = self.time > self.plan.heal_ms * 1_000 && !host.is_online();
        let had_ledger = !host.is_cut_from_ledger && host.reached_ledger_at <= submission.at;
        let is_prompt =
            had_ledger && host.is_sound_in(submission.at..self.time) && !self.claims.promised_late.contains(&ticket);
        let has_time = self.plan.version >= 3 || is_prompt;
        !host.lied && remembers && !is_gone && has_time
    }

    /// Whether an honest gateway that has never lost its disk has a saved promise's fragment with receipts for it, or all
    /// its signers are such gateways. An old chain's only window may close before they see the loss, if it is not they who open it.
    fn holders_will_claim(&self, promise: &Promise) -> bool {
        let Backing::Certificate { certificate, .. } = &promise.backing else { return false };
        let is_sound = |host: &Host| {
            let is_gone = self.time > self.plan.heal_ms * 1_000 && !host.is_online();
            !host.lied && !is_gone && !host.troubles.iter().any(|(action, _)| action.loses_record())
        };
        let gateways = || self.hosts[..self.plan.gateways].iter();
        let is_known = gateways().any(|host| is_sound(host) && host.disk.has_receipts(&certificate.header));
        let can_pool = certificate.votes().all(|vote| is_sound(&self.hosts[self.host_of(vote.signer)]));
        let has_time = self.plan.version >= 3 || self.ledger.state.slashings().next().is_none();
        (is_known || can_pool) && has_time
    }

    /// The witnesses that have sent a receipt for this very fragment, or have pooled one.
    pub fn signers_of(&self, fragment: &FragmentId) -> BTreeSet<GatewayId> {
        let sent = self.oracle.receipts.of(fragment).into_iter().flat_map(|holders| &holders.signers);
        sent.chain(self.claims.pooled.get(fragment).into_iter().flatten()).copied().collect()
    }

    /// Whether a claim is for an entry that has lost its index, and enough witnesses have signed for it or a later one in its slot.
    fn is_for_a_lost_saved_entry(&self, claim: &ClaimRecord) -> bool {
        let needed = self.ledger.schedule.duty(claim.slot).map_or(usize::MAX, |duty| duty.rule.receipts);
        let stored = |hash: &Hash| self.oracle.fragments.get(hash).map(|(fragment, _)| fragment);
        let is_in_slot = |fragment: &&Arc<Fragment>| fragment.header().slot == claim.slot;
        let has_lost = |fragment: &Arc<Fragment>| {
            let mut entries = fragment.entries().ids().iter().zip(fragment.header().first_index..);
            entries.any(|(id, index)| *id == claim.id && self.ledger.settled_id(index) != Some(*id))
        };
        let in_slot = self.oracle.fragments.values().map(|(fragment, _)| fragment).filter(is_in_slot);
        in_slot.filter(|fragment| self.signers_of(&fragment.id()).len() >= needed).any(|saved| {
            successors(Some(saved), |child| stored(&child.header().parent)).take_while(is_in_slot).any(has_lost)
        })
    }

    fn has_claim(&self, promise: &Promise) -> bool {
        let record = self.ledger.state.claims().find(|c| c.id == promise.id && c.slot == promise.fragment.slot);
        record.is_some_and(|record| record.saved || record.paid.is_some() || promise.level() < Level::Saved)
    }

    /// Lets the gateways claim, and then the users that have no gateway to rely on.
    pub fn claim(&mut self) {
        let signed = self.ledger.state.claims().filter(|claim| !claim.saved);
        self.claims.paid_as_signed.extend(signed.filter_map(|claim| Some(((claim.id, claim.slot), claim.paid?))));
        self.let_gateways_claim();
        let Some(block) = self.ledger.state.block().copied() else { return };
        self.claims.overdue = None;
        for (ticket, promise) in std::mem::take(&mut self.claims.open) {
            let (slot, settled_id) = (promise.fragment.slot, self.ledger.settled_id(promise.index));
            if settled_id == Some(promise.id) {
                continue;
            }
            if settled_id.is_some() || block.tip.position.slot > slot {
                self.claims.lost.insert((ticket, slot));
                self.claims.payable.insert((promise.id, slot));
                if self.has_claim(&promise) || self.seek_payment(ticket, &promise) {
                    continue;
                }
            }
            self.claims.open.push((ticket, promise));
        }
        let totals = self.ledger.state.totals();
        if totals.balances + totals.stakes + totals.pools + totals.burnt != totals.supply {
            self.oracle.violation(format!("money was not conserved: {totals:?}"));
        }
    }

    /// Looks after a promise that has lost and has no claim. Returns whether its holder has done all that it can.
    fn seek_payment(&mut self, ticket: Ticket, promise: &Promise) -> bool {
        let slot = promise.fragment.slot;
        let leader = self.ledger.schedule.duty(slot).map(|duty| duty.leader);
        let slashing = self.ledger.state.slashings().find(|slashing| Ok(slashing.gateway) == leader);
        let will_be_claimed = self.gateway_will_claim(ticket) || self.holders_will_claim(promise);
        // An old chain's window is short here, and a gateway that was paused can pass a promise on after it.
        if slashing.is_some_and(|slashing| slashing.window().is_none()) && !will_be_claimed {
            return true;
        }
        // On an old chain a stake answers for the slots up to its slashing, and need not stay open for later ones.
        let is_covered = slashing.is_some_and(|slashing| slot <= slashing.slot || self.plan.version >= 3);
        if will_be_claimed {
            // Someone answers for any saved promise, whether or not a proof against them is known.
            if is_covered || promise.level() >= Level::Saved {
                self.claims.overdue.get_or_insert(ticket);
            }
            return false;
        }
        if slashing.is_none() {
            return false;
        }
        let transaction = self.oracle.submissions[ticket as usize].transaction.bytes().to_vec();
        let claim = Claim { promise: promise.clone(), transaction, winner: self.ledger.settled_promise(promise.index) };
        match self.ledger.request(Request::Claims(vec![claim]), self.unix_ms()) {
            Ok(Outcome::Claims(verdicts)) if matches!(verdicts[..], [Ok(_) | Err(Rejection::AlreadyClaimed)]) => {
                self.oracle.count("claim by a user");
            }
            other => self.oracle.violation(format!("the claim for submission {ticket} failed: {other:?}")),
        }
        true
    }

    /// What a user still waits for: to learn of a loss, for its gateway's claim, or for a first window's payment.
    pub fn owed(&self) -> Option<String> {
        let (state, last_slot) = (&self.ledger.state, Slot(self.plan.heal_ms / SLOT_MS) + WAIT_SLOTS);
        let settled = state.block().map_or(Slot(0), |block| block.tip.position.slot);
        let is_open = |s: &Slashing| s.slot >= settled || (!s.closed && s.saved_claims + s.signed_claims > 0);
        let is_unpaid = state.slashings().any(|slashing| slashing.slot <= last_slot && is_open(slashing))
            || state.charges().any(|charge| !charge.closed);
        let undecided = self.claims.open.iter().find(|(_, promise)| {
            promise.fragment.slot < self.oracle.signed_off_below && promise.fragment.slot >= settled
        });
        let overdue = self.claims.overdue.map(|ticket| format!("no gateway has claimed for submission {ticket}"));
        let undecided = undecided.map(|(ticket, _)| format!("the promise for submission {ticket} has not settled"));
        overdue.or(undecided).or(is_unpaid.then(|| "claims are not paid".into()))
    }

    /// Only promises that lost are paid for, and users have no money but what claims have paid them.
    pub fn judge_claims(&mut self) {
        let state = &self.ledger.state;
        let mut found = Vec::new();
        let undue = state.claims().filter(|claim| !self.claims.payable.contains(&(claim.id, claim.slot)));
        let undue = undue.filter(|claim| !self.is_for_a_lost_saved_entry(claim));
        found.extend(undue.map(|claim| format!("no promise has lost for {claim:?}")));
        let got = |claim: &ClaimRecord| claim.paid.or(self.claims.paid_as_signed.get(&(claim.id, claim.slot)).copied());
        for user in self.users.iter().map(|user| user.public()) {
            let paid: u64 = state.claims().filter(|claim| claim.sender == user).filter_map(got).sum();
            if paid != state.balance(&user) {
                found.push(format!("a user was paid {paid} and has {}", state.balance(&user)));
            }
        }
        let payments: Vec<_> = state.claims().filter(|claim| claim.paid.is_some_and(|amount| amount > 0)).collect();
        let received: u64 = state.claims().filter_map(got).sum();
        let spent = state.slashings().map(|s| s.paid).chain(state.charges().map(|charge| charge.paid)).sum::<u64>();
        if spent != received {
            found.push(format!("stakes paid {spent} and claims got {received}"));
        }
        let raised = state.claims().filter(|claim| claim.paid.is_none() && got(claim).is_some()).count();
        self.oracle.add("paid claim raised and waiting", raised as u64);
        let saved = payments.iter().filter(|claim| claim.saved).count();
        let late = state.claims().filter(|claim| claim.paid.is_none()).count();
        let claimed: BTreeSet<_> = state.claims().map(|claim| (claim.id, claim.slot)).collect();
        self.oracle.add("lost promise without a claim", self.claims.payable.difference(&claimed).count() as u64);
        let proofs = state.slashings().filter_map(|slashing| state.proof(slashing.gateway));
        self.oracle
            .add("slashing for a hidden slot", proofs.filter(|proof| proof.kind() == "denied_arm").count() as u64);
        self.oracle.add("claim paid", payments.len() as u64);
        self.oracle.add("claim paid for a saved promise", saved as u64);
        self.oracle.add("claim left waiting", late as u64);
        self.oracle.outcome.violations.extend(found);
    }
}
