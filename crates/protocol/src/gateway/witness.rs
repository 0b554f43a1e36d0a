//! Witnessing: checking a leader's fragments, syncing them, and giving receipts.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidewater_rules::{
    Basis, Duty, Fragment, FragmentId, GatewayId, Header, MAX_REPORT_HEADERS, Position, Record, Seal, Slot, Vote,
    VoteKind, walk::walk,
};

use super::{
    roster::{ALIVE_FOR, Roster},
    round::{collector::collectors_of, leader::SUCCESSOR_LEAD_MS},
    seen::{Seen, Validity},
    voter::Voter,
};
use crate::{
    Delivery, Event, Message, Moment, Origin,
    chain::Chain,
    context::{Context, Deferred},
    node::Base,
    repair::{GAP_WAIT, REORDER_WAIT},
};

const MAX_PROPOSALS: usize = 256;
/// The receipt for one fragment in this many goes to all witnesses, so that they learn what is saved without the leader.
/// So does that for the first empty fragment after traffic.
const SHARE_EVERY: u32 = 8;

/// By sequence number, the fragments of one slot that await a receipt, and the collectors that want it.
#[derive(Default)]
pub(super) struct Proposals(BTreeMap<u32, (FragmentId, Vec<GatewayId>)>);

impl Proposals {
    pub fn add(&mut self, ctx: &Context, duty: &Duty, id: FragmentId, origins: &[Origin]) {
        let collectors: Vec<GatewayId> = origins.iter().flat_map(|origin| collectors_of(ctx, duty, origin)).collect();
        let collects = |id: &GatewayId| collectors.contains(id);
        self.0.entry(id.position.sequence).or_insert((id, duty.witnesses.into_iter().filter(collects).collect()));
        if self.0.len() > MAX_PROPOSALS {
            self.0.pop_first();
        }
    }
}

/// What a witness must remember across slots and restarts, so as never to contradict itself.
#[derive(Default)]
pub(super) struct Witness {
    /// The last fragment that it has given a receipt for in each slot.
    pub receipts: BTreeMap<Slot, FragmentId>,
    /// Slots in which its receipts were for a branch that lost, so that any further one would conflict with them.
    lost: BTreeSet<Slot>,
    /// A fragment whose saving it times, and when it signed the receipt.
    timed: Option<(Position, Moment)>,
}

impl Witness {
    pub fn new(witnessed: Vec<FragmentId>) -> Witness {
        Witness { receipts: witnessed.into_iter().map(|id| (id.position.slot, id)).collect(), ..Witness::default() }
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

    /// Reports how long the witnesses take to save a fragment, which shows the others' disks to a gateway without users.
    pub fn time_saving(&mut self, Base { ctx, chain, .. }: &mut Base) {
        let saved = chain.held.position();
        if let Some((position, signed_at)) = self.timed.take_if(|(position, _)| *position <= saved)
            && position.slot == saved.slot
        {
            ctx.stage("witness", signed_at);
        }
    }

    /// Gives a receipt for each of the proposals of `slot` that has become valid.
    pub fn poll(
        &mut self,
        base: &mut Base,
        seen: &mut Seen,
        voter: &Voter,
        roster: &Roster,
        slot: Slot,
        proposals: &mut Proposals,
    ) {
        if !voter.may_sign_in(slot) || slot < base.chain.running() || self.lost.contains(&slot) {
            return proposals.0.clear();
        }
        while let Some(first) = proposals.0.first_entry() {
            let id = first.get().0;
            if id.position <= base.chain.root().position {
                first.remove();
                continue;
            }
            match self.judge(base, seen, &id) {
                Validity::Valid => {
                    if self.receipts.get(&slot).is_none_or(|last| last.position < id.position) {
                        pass_on(base, roster, &id, voter.bound());
                    }
                    self.give_receipt(base, id, first.remove().1, &roster.audience);
                }
                Validity::Invalid(reason) => {
                    first.remove();
                    base.ctx.event(Event::Rejected { position: id.position, reason });
                }
                Validity::NotYet => {
                    if let Some(missing) = base.chain.missing(&id.hash) {
                        let wait = if self.receipts.contains_key(&slot) { REORDER_WAIT } else { 2 * GAP_WAIT };
                        // What a takeover has adopted is not on its way.
                        let is_coming = self.receipts.contains_key(&slot) || voter.votes.sealed < slot;
                        let wait = if is_coming { wait + base.ctx.line.slack() } else { wait };
                        // Where lines are narrow, ten answers would take the leader's for longer than a takeover may last.
                        let duty = base.ctx.duty(slot).filter(|_| base.ctx.line.is_narrow());
                        let sources = duty.into_iter().flat_map(|duty| duty.witnesses).chain(base.ctx.leader(slot));
                        base.repair.want(&base.ctx, missing, sources, wait);
                    }
                    return;
                }
            }
        }
    }

    fn judge(&self, Base { ctx, chain, .. }: &mut Base, seen: &mut Seen, id: &FragmentId) -> Validity {
        let Position { slot, sequence } = id.position;
        let (last, root) = (self.receipts.get(&slot), chain.root().position);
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
        let is_handoff = |header: &Header| header.count == 0 && (header.sequence == 0 || header.closing);
        if !chain.has_room_for(unsaved as usize) && !chain.connected(&id.hash).is_some_and(is_handoff) {
            return Validity::NotYet;
        }
        if last.is_some_and(|last| last.position > root && !chain.descends(&id.hash, last)) {
            return Validity::Invalid("it conflicts".into());
        }
        match seen.validate(ctx, chain, &id.hash) {
            Validity::Valid if last.is_none() && drops_saved(ctx, chain, id) => {
                Validity::Invalid("its takeover passes over a saved fragment".into())
            }
            // A holder that fails to seal is taken off the board, so this can still change.
            Validity::Valid if last.is_none() && ctx.objection_below(chain, &id.hash).is_some() => Validity::NotYet,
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
            self.timed = self.timed.or((id.position > chain.held.position()).then_some((id.position, ctx.now)));
        }
        to.push(duty.leader);
        let ends_traffic = |header: &Header| {
            header.count == 0 && chain.connected(&header.parent).is_none_or(|parent| parent.count > 0)
        };
        match chain.connected(&id.hash) {
            Some(header) if header.closing => to.extend(audience),
            Some(header) if ends_traffic(header) || header.sequence.is_multiple_of(SHARE_EVERY) => {
                to.extend(duty.witnesses)
            }
            _ => {}
        }
        // The next receipt vouches for this fragment too, unless there is none.
        let is_last = chain.connected(&id.hash).is_some_and(|header| header.closing);
        let delivery = if is_last { Delivery::Urgent } else { Delivery::Fleeting };
        let vote = Vote::sign(ctx.schedule.chain(), &ctx.key, me, VoteKind::Receipt, id);
        ctx.after_sync(Deferred::Send(to, delivery, Message::Vote(vote)));
    }
}

/// Sends one of a slot's last fragments to this witness's share of the witnesses of `next`, since a copy for each would
/// overflow the leader's link. The leader sends them only the closing, and they fetch what does not come.
pub(super) fn pass_on(Base { ctx, chain, .. }: &mut Base, roster: &Roster, id: &FragmentId, next: Slot) {
    let slot = id.position.slot;
    if next <= slot || roster.clock_ms(ctx) + SUCCESSOR_LEAD_MS < ctx.schedule.genesis().slot_start_ms(slot + 1) {
        return;
    }
    let link = chain.link(&id.hash).filter(|link| !link.fragment.header().closing);
    let (Some(duty), Some(next), Some(link)) = (ctx.duty(slot), ctx.duty(next), link) else { return };
    let since = ctx.now.saturating_sub(ALIVE_FOR);
    let senders =
        duty.witnesses.into_iter().filter(|witness| roster.is_fit(*witness, slot, since) && !roster.declines(*witness));
    let pairs = next.witnesses.into_iter().filter(|witness| !duty.involves(*witness)).zip(senders.cycle());
    let to: Vec<GatewayId> = pairs.filter(|(_, sender)| Some(*sender) == ctx.me).map(|(to, _)| to).collect();
    ctx.send(to, Delivery::Urgent, Message::Propose { fragment: link.fragment.clone(), origins: Vec::new() });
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
    let known = &chain.best;
    !ctx.board.drops(known.position())
        && known.position() > floor.position()
        && walk(&ctx.schedule, slot, &known.header, &seals)
            .is_ok_and(|outcome| outcome.parent.hash != first.header().parent)
}
