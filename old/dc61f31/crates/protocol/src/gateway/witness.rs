//! A witness's traffic: the fragments that await its receipt, and who gets that. The [`Witness`] decides whether it is given.

use std::collections::BTreeMap;

use tidewater_rules::{Duty, FragmentId, GatewayId, Header, Position, Slot};
use tidewater_safety::{Seen, Unsynced, Verdict, Voter, Witness};

use super::{
    listing::Listing,
    roster::{ALIVE_FOR, Roster},
    round::{collector::collectors_of, leader::SUCCESSOR_LEAD_MS},
};
use crate::{
    Delivery, Event, Message, Moment, Origin, Span,
    context::Context,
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

pub(super) struct ReceiptSender {
    pub witness: Witness,
    /// A fragment whose saving it times, and when it signed the receipt.
    timed: Option<(Position, Moment)>,
    /// One for each slot, so that a liar's opening holds up no other.
    listings: BTreeMap<Slot, Listing>,
}

impl ReceiptSender {
    pub fn new(witnessed: Vec<FragmentId>) -> ReceiptSender {
        ReceiptSender { witness: Witness::new(witnessed), timed: None, listings: BTreeMap::new() }
    }

    /// Reports how long the witnesses take to save a fragment, which shows the others' disks to a gateway without users.
    pub fn time_saving(&mut self, Base { ctx, chain, .. }: &mut Base) {
        let saved = chain.held().position();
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
        if !self.witness.is_open(&base.chain, voter, slot) {
            return proposals.0.clear();
        }
        while let Some(first) = proposals.0.first_entry() {
            let id = first.get().0;
            if id.position <= base.chain.root().position {
                first.remove();
                continue;
            }
            match self.witness.witness(&mut base.ctx, &mut base.chain, seen, voter, id) {
                Verdict::Receipt { receipt, is_new } => {
                    if is_new {
                        pass_on(base, roster, &id, voter.bound());
                        let is_unsaved = id.position > base.chain.held().position();
                        self.timed = self.timed.or(is_unsaved.then_some((id.position, base.ctx.now)));
                    }
                    send_receipt(base, id, receipt, first.remove().1, voter.bound(), &roster.audience);
                }
                Verdict::Refused(reason) => {
                    first.remove();
                    base.ctx.event(Event::Rejected { position: id.position, reason });
                }
                Verdict::Narrow(first) => {
                    self.listings.retain(|slot, _| self.witness.is_open(&base.chain, voter, *slot));
                    let votes = first.opening().map_or(&[][..], |opening| &opening.votes);
                    return self.listings.entry(slot).or_default().need(&mut base.ctx, votes, Span::ZERO);
                }
                Verdict::NotYet => {
                    if let Some(missing) = base.chain.missing(&id.hash) {
                        let has_begun = self.witness.receipts().contains_key(&slot);
                        let wait = if has_begun { REORDER_WAIT } else { 2 * GAP_WAIT };
                        // What a takeover has adopted is not on its way.
                        let is_coming = has_begun || voter.votes().sealed < slot;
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
}

fn send_receipt(
    base: &mut Base,
    id: FragmentId,
    receipt: Unsynced,
    mut to: Vec<GatewayId>,
    next: Slot,
    audience: &[GatewayId],
) {
    let Base { ctx, chain, .. } = base;
    let Some(duty) = ctx.duty(id.position.slot) else { return };
    to.push(duty.leader);
    let ends_traffic =
        |header: &Header| header.count == 0 && chain.connected(&header.parent).is_none_or(|parent| parent.count > 0);
    match chain.connected(&id.hash) {
        Some(header) if header.closing => {
            // The next slot saves nothing until its witnesses have these receipts.
            to.splice(..0, ctx.duty(next).into_iter().flat_map(|next| next.witnesses));
            to.extend(audience);
        }
        Some(header) if ends_traffic(header) || header.sequence.is_multiple_of(SHARE_EVERY) => {
            to.extend(duty.witnesses)
        }
        _ => {}
    }
    // The next receipt vouches for this fragment too, unless there is none.
    let is_last = chain.connected(&id.hash).is_some_and(|header| header.closing);
    let delivery = if is_last { Delivery::Urgent } else { Delivery::Seconded };
    ctx.send_when_synced(to, delivery, receipt);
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
