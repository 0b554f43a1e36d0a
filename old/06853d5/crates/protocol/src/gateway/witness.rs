//! Witnessing: checking a leader's fragments, syncing them, and giving receipts.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidewater_rules::{
    Basis, Fragment, FragmentId, GatewayId, MAX_REPORT_HEADERS, Position, Record, Seal, Slot, Vote, VoteKind,
    walk::walk,
};

use super::{
    seen::{Seen, Validity},
    voter::Voter,
};
use crate::{
    Event, Message,
    chain::Chain,
    context::{Context, Deferred},
    node::Base,
};

const MAX_PROPOSALS_PER_SLOT: usize = 256;

#[derive(Default)]
pub(super) struct Witness {
    /// The last fragment that it has given a receipt for in each slot.
    pub receipts: BTreeMap<Slot, FragmentId>,
    /// Slots in which its receipts were for a branch that lost, so that any further one would conflict with them.
    lost: BTreeSet<Slot>,
    /// By slot and sequence number, the fragments that await a receipt, and the gateways whose users are in them.
    proposals: BTreeMap<Slot, BTreeMap<u32, (FragmentId, Vec<GatewayId>)>>,
}

impl Witness {
    pub fn new(witnessed: Vec<FragmentId>) -> Witness {
        Witness { receipts: witnessed.into_iter().map(|id| (id.position.slot, id)).collect(), ..Witness::default() }
    }

    pub fn propose(&mut self, ctx: &Context, id: FragmentId, origins: Vec<GatewayId>) {
        let Position { slot, sequence } = id.position;
        if ctx.duty(slot).zip(ctx.me).is_some_and(|(duty, me)| duty.witnesses.contains(&me)) {
            let proposals = self.proposals.entry(slot).or_default();
            proposals.entry(sequence).or_insert((id, origins));
            if proposals.len() > MAX_PROPOSALS_PER_SLOT {
                proposals.pop_first();
            }
        }
    }

    pub fn finalize(&mut self, fragments: &[Arc<Fragment>]) {
        let (Some(first), Some(last)) = (fragments.first(), fragments.last()) else { return };
        let root = last.id().position;
        for (slot, tip) in &self.receipts {
            let passed = (first.id().position..=root).contains(&tip.position);
            if passed && fragments.binary_search_by_key(tip, |fragment| fragment.id()).is_err() {
                self.lost.insert(*slot);
            }
        }
        self.receipts = self.receipts.split_off(&root.slot);
        self.lost = self.lost.split_off(&root.slot);
    }

    pub fn poll(&mut self, base: &mut Base, seen: &mut Seen, voter: &Voter, audience: &[GatewayId]) {
        for (slot, mut proposals) in std::mem::take(&mut self.proposals) {
            if !voter.may_sign_in(slot) || slot < base.chain.running() || self.lost.contains(&slot) {
                continue;
            }
            while let Some(first) = proposals.first_entry() {
                let id = first.get().0;
                match self.judge(base, seen, &id) {
                    Validity::Valid => self.give_receipt(base, id, first.remove().1, audience),
                    Validity::Invalid(reason) => {
                        first.remove();
                        if !reason.is_empty() {
                            base.ctx.event(Event::Rejected { position: id.position, reason });
                        }
                    }
                    Validity::NotYet => {
                        if let Some(missing) = base.chain.missing(&id.hash) {
                            base.repair.want(&base.ctx, missing, base.ctx.leader(slot));
                        }
                        self.proposals.insert(slot, proposals);
                        break;
                    }
                }
            }
        }
    }

    fn judge(&self, Base { ctx, chain, .. }: &mut Base, seen: &mut Seen, id: &FragmentId) -> Validity {
        let Position { slot, sequence } = id.position;
        let (last, root) = (self.receipts.get(&slot), chain.root().position);
        if id.position <= root {
            return Validity::Invalid(String::new());
        }
        if let Some(last) = last.filter(|last| last.position >= id.position) {
            // The leader repeats a fragment when it lacks the receipt.
            return if chain.descends(&last.hash, id) {
                Validity::Valid
            } else {
                Validity::Invalid("it conflicts".into())
            };
        }
        let held = &chain.held.header;
        let unsaved =
            if held.slot == slot { sequence.saturating_sub(held.sequence) } else { sequence.saturating_add(1) };
        if chain.connected(&id.hash).is_none() || unsaved as usize > MAX_REPORT_HEADERS {
            return Validity::NotYet;
        }
        if last.is_some_and(|last| last.position > root && !chain.descends(&id.hash, last)) {
            return Validity::Invalid("it conflicts".into());
        }
        match seen.validate(ctx, chain, &id.hash) {
            Validity::Valid if last.is_none() && drops_saved(ctx, chain, id) => {
                Validity::Invalid("its takeover passes over a saved fragment".into())
            }
            validity => validity,
        }
    }

    fn give_receipt(&mut self, base: &mut Base, id: FragmentId, mut to: Vec<GatewayId>, audience: &[GatewayId]) {
        let (Base { ctx, chain, .. }, slot) = (base, id.position.slot);
        let (Some(me), Some(duty)) = (ctx.me, ctx.duty(slot)) else { return };
        if self.receipts.get(&slot).is_none_or(|last| last.position < id.position) {
            chain.store(ctx, &id.hash);
            ctx.store(Record::Witnessed(id));
            self.receipts.insert(slot, id);
        }
        to.push(duty.leader);
        to.extend(duty.witnesses);
        if chain.connected(&id.hash).is_some_and(|header| header.closing) {
            to.extend(audience);
        }
        let vote = Vote::sign(ctx.schedule.chain(), &ctx.key, me, VoteKind::Receipt, id);
        ctx.after_sync(Deferred::Send(to, Message::Vote(vote)));
    }
}

/// Whether the opening below `tip` is a takeover that would have come out otherwise with the receipts known here.
/// That takes a leader that signed two branches: the saved one should win.
fn drops_saved(ctx: &Context, chain: &Chain, tip: &FragmentId) -> bool {
    let slot = tip.position.slot;
    if chain.running() >= slot {
        return false;
    }
    let first = chain.ancestry(&tip.hash).map(|link| &link.fragment).find(|fragment| fragment.header().sequence == 0);
    let Some((first, Basis::Takeover { floor, seals })) = first.and_then(|f| Some((f, &f.opening()?.basis))) else {
        return false;
    };
    let seals: Vec<&Seal> = seals.iter().map(|signed| &signed.seal).collect();
    let signed_off = seals.iter().filter(|seal| chain.running() < seal.signed_off_below).count() * 2 > seals.len();
    let known = if signed_off { &chain.held } else { &chain.best };
    known.position() > floor.position()
        && walk(&ctx.schedule, slot, &known.header, &seals)
            .is_ok_and(|outcome| outcome.parent.hash != first.header().parent)
}
