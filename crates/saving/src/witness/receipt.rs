//! A witness's traffic: the fragments that await its receipt, and who gets that. The [`Witness`] decides whether it is given.

use std::collections::BTreeMap;

use tidewater_rules::{Duty, FragmentId, GatewayId, Header, Position, Slot};
use tidewater_safety::{Permit, Seen, Unsynced, Verdict, Witness};

use crate::{
    Context, GAP_WAIT, Listing, REORDER_WAIT, Scope, Want, aggregate::aggregators_of,
    leader::propose::SUCCESSOR_LEAD_MS,
};
use tidewater_messages::{Delivery, Event, Message, Origin};
use tidewater_time::{Moment, Span};

const MAX_PROPOSALS: usize = 256;
/// The receipt for one fragment in this many goes to all witnesses, so that they learn what is saved without the leader.
/// So does that for the first empty fragment after traffic.
const SHARE_EVERY: u32 = 8;

/// By sequence number, the fragments of one slot that await a receipt, and the aggregators that want it.
#[derive(Default)]
pub(crate) struct Proposals(BTreeMap<u32, (FragmentId, Vec<GatewayId>)>);

impl Proposals {
    pub fn add(&mut self, ctx: &Context, duty: &Duty, id: FragmentId, origins: &[Origin]) {
        let aggregators: Vec<GatewayId> = origins.iter().flat_map(|origin| aggregators_of(ctx, duty, origin)).collect();
        let collects = |id: &GatewayId| aggregators.contains(id);
        self.0.entry(id.position.sequence).or_insert((id, duty.witnesses.into_iter().filter(collects).collect()));
        if self.0.len() > MAX_PROPOSALS {
            self.0.pop_first();
        }
    }
}

#[derive(Default)]
pub(crate) struct ReceiptSender {
    /// A fragment whose saving it times, and when it signed the receipt.
    timed: Option<(Position, Moment)>,
    /// One for each slot, so that a liar's opening holds up no other.
    listings: BTreeMap<Slot, Listing>,
}

impl ReceiptSender {
    /// Reports how long the witnesses take to save a fragment, which shows the others' disks to a gateway without users.
    pub fn time_saving(&mut self, Scope { ctx, chain, .. }: &mut Scope) {
        let saved = chain.held().position();
        if let Some((position, signed_at)) = self.timed.take_if(|(position, _)| *position <= saved)
            && position.slot == saved.slot
        {
            ctx.stage("witness", signed_at);
        }
    }

    /// Gives a receipt for each of the proposals of `slot` that has become valid, up to one for which it lacks the log.
    pub fn poll(
        &mut self,
        scope: &mut Scope,
        permit: Permit,
        witness: &mut Witness,
        seen: &mut Seen,
        slot: Slot,
        proposals: &mut Proposals,
    ) -> Option<Want> {
        if !permit.may_witness(witness, scope.chain, slot) {
            proposals.0.clear();
            return None;
        }
        while let Some(first) = proposals.0.first_entry() {
            let id = first.get().0;
            if id.position <= scope.chain.root().position {
                first.remove();
                continue;
            }
            match scope.ctx.signer.witness(scope.chain, permit, witness, seen, id) {
                Verdict::Receipt { receipt, is_new } => {
                    if is_new {
                        pass_on(scope, &id, permit.bound());
                        let is_unsaved = id.position > scope.chain.held().position();
                        self.timed = self.timed.or(is_unsaved.then_some((id.position, scope.ctx.now)));
                    }
                    send_receipt(scope, id, receipt, first.remove().1, permit.bound());
                }
                Verdict::Refused(reason) => {
                    first.remove();
                    scope.ctx.event(Event::Rejected { position: id.position, reason });
                }
                Verdict::Narrow(first) => {
                    self.listings.retain(|slot, _| permit.may_witness(witness, scope.chain, *slot));
                    let votes = first.opening().map_or(&[][..], |opening| &opening.votes);
                    self.listings.entry(slot).or_default().need(scope.ctx, votes, Span::ZERO);
                    return None;
                }
                Verdict::NotYet => {
                    let tip = scope.chain.missing(&id.hash)?;
                    // The leader has sent this witness every fragment of its slot, and short ones overtake long ones.
                    let is_overtaken = scope.chain.ancestry(&id.hash).last().is_some_and(|link| {
                        let lowest = link.fragment.id().position;
                        lowest.slot == slot && lowest.sequence > 0
                    });
                    let wait = if is_overtaken { REORDER_WAIT } else { 2 * GAP_WAIT };
                    // What a takeover has adopted is not on its way.
                    let is_coming = is_overtaken || permit.sealed() < slot;
                    let wait = if is_coming { wait + scope.ctx.uplink.slack() } else { wait };
                    // Where lines are narrow, ten answers would take the leader's for longer than a takeover may last.
                    let duty = scope.ctx.duty(slot).filter(|_| scope.ctx.uplink.is_narrow());
                    let holders = duty.into_iter().flat_map(|duty| duty.witnesses).chain(scope.ctx.leader(slot));
                    return Some(Want { tip, holders: holders.collect(), wait });
                }
            }
        }
        None
    }
}

fn send_receipt(scope: &mut Scope, id: FragmentId, receipt: Unsynced, mut to: Vec<GatewayId>, next: Slot) {
    let Scope { ctx, chain, peers, .. } = scope;
    let Some(duty) = ctx.duty(id.position.slot) else { return };
    to.push(duty.leader);
    let ends_traffic =
        |header: &Header| header.count == 0 && chain.connected(&header.parent).is_none_or(|parent| parent.count > 0);
    match chain.connected(&id.hash) {
        Some(header) if header.closing => {
            // The next slot saves nothing until its witnesses have these receipts.
            to.splice(..0, ctx.duty(next).into_iter().flat_map(|next| next.witnesses));
            to.extend(peers.audience());
        }
        Some(header) if ends_traffic(header) || header.sequence.is_multiple_of(SHARE_EVERY) => {
            to.extend(duty.witnesses)
        }
        _ => {}
    }
    // The next receipt vouches for this fragment too, unless there is none.
    let is_last = chain.connected(&id.hash).is_some_and(|header| header.closing);
    let delivery = if is_last { Delivery::Urgent } else { Delivery::Redundant };
    ctx.send_when_synced(to, delivery, receipt);
}

/// Sends one of a slot's last fragments to this witness's share of the witnesses of `next`, since a copy for each would
/// overflow the leader's link. The leader sends them only the closing, and they fetch what does not come.
pub(crate) fn pass_on(Scope { ctx, chain, peers, view, .. }: &mut Scope, id: &FragmentId, next: Slot) {
    let slot = id.position.slot;
    if next <= slot || view.clock_ms + SUCCESSOR_LEAD_MS < ctx.schedule.genesis().slot_start_ms(slot + 1) {
        return;
    }
    let link = chain.link(&id.hash).filter(|link| !link.fragment.header().closing);
    let (Some(duty), Some(next), Some(link)) = (ctx.duty(slot), ctx.duty(next), link) else { return };
    let senders = duty
        .witnesses
        .into_iter()
        .filter(|witness| peers.can_serve(*witness, slot, ctx.now) && !peers.is_weak(*witness));
    let pairs = next.witnesses.into_iter().filter(|witness| !duty.involves(*witness)).zip(senders.cycle());
    let to: Vec<GatewayId> = pairs.filter(|(_, sender)| Some(*sender) == ctx.me).map(|(to, _)| to).collect();
    ctx.send(to, Delivery::Urgent, Message::Propose { fragment: link.fragment.clone(), origins: Vec::new() });
}
