//! A coming leader gathers arming votes and seals, and works out what it must build on.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_rules::{
    ArmVote, Basis, FragmentId, GatewayId, Hash, Header, Opening, Seal, SignedSeal, Slot, walk::walk,
};

use super::{
    seen::{Seen, Validity},
    voter::Voter,
};
use crate::{
    Delivery, Event, Message,
    context::{Context, Every, MS},
    node::Base,
};

/// How long a reported chain may take to arrive before the seals that report it are set aside.
const FETCH_WAIT: u64 = 120 * MS;
/// An honest seal is far smaller, and a quorum of larger ones would not fit in an opening.
const MAX_SEAL_BYTES: usize = 64 * 1024;

#[derive(Default)]
pub(super) struct Candidate {
    /// Each gateway's latest vote and seal for a slot that this one leads.
    votes: BTreeMap<GatewayId, ArmVote>,
    seals: BTreeMap<GatewayId, Arc<SignedSeal>>,
    /// The highest slot that a quorum has armed.
    armed: Slot,
    opened: Slot,
    /// Reported tips that have not arrived, and since when they are wanted.
    wanted: BTreeMap<Hash, u64>,
    pub waiting_for: Option<String>,
    notify: Every,
}

impl Candidate {
    pub fn vote(&mut self, ctx: &Context, vote: ArmVote) {
        if ctx.leads(vote.slot) && self.votes.get(&vote.signer).is_none_or(|old| old.slot < vote.slot) {
            self.votes.insert(vote.signer, vote);
            let Ok(epoch) = ctx.schedule.epoch(vote.slot) else { return };
            let members = self.votes.values().filter(|v| v.slot == vote.slot && epoch.member(v.signer).is_some());
            if members.count() >= epoch.quorum() {
                self.armed = self.armed.max(vote.slot);
            }
        }
    }

    pub fn seal(&mut self, ctx: &Context, seal: Arc<SignedSeal>) {
        let progress = |seal: &Seal| (seal.slot, seal.signed_off_below, seal.late_below);
        let newer = self.seals.get(&seal.signer).is_none_or(|old| progress(old) <= progress(&seal));
        if ctx.leads(seal.slot) && newer && borsh::object_length(&*seal).is_ok_and(|bytes| bytes <= MAX_SEAL_BYTES) {
            self.seals.insert(seal.signer, seal);
        }
    }

    /// Whether a slot of its own is armed and has yet to be opened.
    pub fn is_due(&self, running: Slot) -> bool {
        self.armed > self.opened.max(running)
    }

    /// The slot to open now, with its parent and the proof. It gives each slot once at most.
    pub fn poll(&mut self, base: &mut Base, seen: &mut Seen, voter: &Voter) -> Option<(Slot, Header, Opening)> {
        let (slot, running) = (self.armed, base.chain.running());
        if !self.is_due(running) || !voter.may_sign_in(slot) {
            self.waiting_for = None;
            self.wanted.clear();
            return None;
        }
        let votes: Vec<ArmVote> = self.votes.values().filter(|vote| vote.slot == slot).copied().collect();
        let (parent, opening, event) =
            self.hand_over(base, slot, &votes).or_else(|| self.take_over(base, seen, voter, slot, votes))?;
        self.opened = slot;
        base.ctx.event(event);
        Some((slot, parent, opening))
    }

    fn hand_over(&mut self, base: &mut Base, slot: Slot, votes: &[ArmVote]) -> Option<(Header, Opening, Event)> {
        let Base { ctx, chain, repair, .. } = base;
        let last = chain.best.header.header;
        // The votes are tried on the last saved fragment as if it were the closing.
        let opening = Opening { votes: votes.to_vec(), basis: Basis::Closing(Header { closing: true, ..last }) };
        if !last.closing {
            if self.notify.due(ctx.now, 40 * MS) && opening.parent(slot, &ctx.schedule).is_ok() {
                ctx.send(ctx.leader(last.slot), Delivery::Urgent, Message::Armed { slot });
            }
            return None;
        }
        let parent = opening.parent(slot, &ctx.schedule).ok()?;
        if let Some(missing) = chain.missing(&parent.hash) {
            repair.want(ctx, missing, ctx.duty(last.slot).into_iter().flat_map(|duty| duty.witnesses));
            return None;
        }
        Some((last, opening, Event::Opened { slot, takeover: false, late: false, adopted: false }))
    }

    fn take_over(
        &mut self,
        base: &mut Base,
        seen: &mut Seen,
        voter: &Voter,
        slot: Slot,
        votes: Vec<ArmVote>,
    ) -> Option<(Header, Opening, Event)> {
        let Base { ctx, chain, repair, .. } = base;
        let floor = voter.floor(chain).clone();
        let mut seals: Vec<_> = self.seals.values().filter(|seal| seal.slot == slot).cloned().collect();
        seals.first()?;
        loop {
            let plain: Vec<&Seal> = seals.iter().map(|signed| &signed.seal).collect();
            let outcome = walk(&ctx.schedule, slot, &floor.header, &plain);
            self.waiting_for = Some(outcome.as_ref().map_or_else(ToString::to_string, |_| "fragments".into()));
            let outcome = outcome.ok()?;
            let tip = outcome.parent;
            // The unheard witnesses may show which of two branches was saved.
            if outcome.contested && tip.position.slot >= voter.late_below {
                self.waiting_for = Some("every witness of a slot with two branches".into());
                return None;
            }
            match seen.validate(ctx, chain, &tip.hash) {
                Validity::Valid => {
                    let opening = Opening { votes, basis: Basis::Takeover { floor, seals } };
                    opening.parent(slot, &ctx.schedule).ok()?;
                    let event = Event::Opened { slot, takeover: true, late: outcome.late, adopted: outcome.adopted };
                    return Some((*chain.connected(&tip.hash)?, opening, event));
                }
                Validity::NotYet => {
                    let holders = seals.iter().filter(|seal| vouches_for(seal, &tip)).map(|seal| seal.signer);
                    let signers = floor.signatures.iter().map(|(signer, _)| *signer).filter(|_| !outcome.adopted);
                    let alive = signers.filter(|signer| self.seals.contains_key(signer));
                    if let Some(missing) = chain.missing(&tip.hash) {
                        repair.want(ctx, missing, holders.chain(alive));
                    }
                    if ctx.since(*self.wanted.entry(tip.hash).or_insert(ctx.now)) < FETCH_WAIT {
                        return None;
                    }
                }
                Validity::Invalid(_) => {}
            }
            // A seal counts only with the fragments that it reports.
            let before = seals.len();
            seals.retain(|seal| !vouches_for(seal, &tip));
            if seals.len() == before {
                return None;
            }
        }
    }
}

fn vouches_for(seal: &Seal, tip: &FragmentId) -> bool {
    let mut in_slot = seal.all_reports().filter(|report| report.tip.slot == tip.position.slot);
    in_slot.any(|report| report.at(tip.position.sequence).is_some_and(|header| header.hash() == tip.hash))
}
