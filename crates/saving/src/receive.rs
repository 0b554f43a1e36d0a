//! Which part of a slot's state each message goes to, and who may send it.

use std::sync::Arc;

use tidewater_fees::Pledge;
use tidewater_messages::{Delivery, Message, PooledBatch};
use tidewater_rules::{Certificate, GatewayId, Slot, VoteKind};
use tidewater_safety::{Chain, Permit};

use crate::{Context, Saving, Scope, leader::intake::Batch};

impl Saving {
    /// Whether it takes messages about `slot`: that runs, ran last, or has begun as a coming one.
    pub fn has_slot(&mut self, ctx: &Context, chain: &Chain, slot: Slot) -> bool {
        self.slots.follow(ctx, chain.running());
        self.slots.get(slot).is_some()
    }

    /// Takes messages about a slot that the caller knows to be coming. False if that is past or not scheduled.
    pub fn begin_slot(&mut self, ctx: &Context, slot: Slot) -> bool {
        self.slots.begin(ctx, slot).is_some()
    }

    /// Takes a checked message about a slot. Says whether it shows a closing, which bears on the handoff.
    pub fn receive(&mut self, scope: &mut Scope, from: GatewayId, slot: Slot, message: Message) -> bool {
        let Scope { ctx, chain, permit, .. } = scope;
        let Some(state) = self.slots.get_mut(slot) else { return false };
        let from_leader = from == state.duty.leader;
        let is_open = slot >= chain.running();
        // The relay passes a witness by, so it needs its slot's last fragments even once the next slot runs.
        let is_filling = slot >= chain.held().header.slot && ctx.witnesses(slot);
        let (mut certificate, mut is_closing) = (None, false);
        match message {
            Message::Forward { stream, from: start, to, entries, relies_on, signed, copied, .. }
                if is_open && ctx.leads(slot) =>
            {
                if start < to {
                    let batch = Batch { entries, relies_on, copied_by: copied.then_some(from), pledges: Vec::new() };
                    state.intake.add(from, stream, (start, to), batch, signed);
                } else {
                    for (start, to) in state.intake.gaps(from, stream, to) {
                        ctx.send([from], Delivery::Urgent, Message::Gap { slot, from: start, to });
                    }
                }
            }
            Message::Adopted { batch, pledges, .. } if is_open && ctx.leads(slot) && batch.from < batch.to => {
                let PooledBatch { stream, from: start, to, entries, relies_on, signed, .. } = batch;
                state.intake.add(
                    from,
                    stream,
                    (start, to),
                    Batch { entries, relies_on, copied_by: None, pledges },
                    signed,
                );
            }
            Message::Forward { from: start, to, entries, copied: true, .. } if is_filling => {
                state.copies.add(from, from, start..to, entries);
            }
            Message::ToHub { batch, spare_for, .. } if is_open && ctx.witnesses(slot) && batch.origin == from => {
                state.hub.add(ctx, batch, spare_for);
            }
            Message::Pool { batches, copied, .. } if is_open && ctx.leads(slot) => {
                for batch in batches {
                    if ctx.secret_with(batch.origin).is_some_and(|secret| batch.is_authentic(&secret, slot)) {
                        state.intake.add_pooled(batch, copied.then_some(from));
                    }
                }
            }
            Message::Pool { batches, copied: true, .. } if is_filling && state.duty.involves(from) => {
                state.hub.hear_pool(&batches);
                for batch in batches {
                    state.copies.add(from, batch.origin, batch.from..batch.to, batch.entries);
                }
            }
            Message::Compact(compact) if is_filling && from_leader => state.copies.expect(ctx, compact),
            Message::Lacking { position, shares } if state.duty.involves(from) => {
                if let Some(leader) = &mut state.leader {
                    leader.compactor.lacking(ctx, &state.duty, from, position, &shares);
                }
            }
            Message::Supply { position, shares, entries } if from_leader => {
                state.copies.supply(position.sequence, &shares, &entries);
            }
            Message::Shard { list, shard, .. } if is_filling && from_leader => {
                state.reassembly.coded(ctx, &state.duty, slot, list, shard)
            }
            Message::PeerShard { shard, .. } if is_filling => state.reassembly.passed(ctx, &state.duty, from, shard),
            Message::Gap { from: start, to, .. } if from_leader => self.outbox.fill_gap(ctx, slot, start, to),
            Message::Query { stream, .. } => {
                if let Some(leader) = &state.leader {
                    let answer =
                        Message::Taken { header: *leader.proposer.tip(), taken: state.intake.taken(from, stream) };
                    ctx.send([from], Delivery::LatestOnly, answer);
                }
            }
            Message::Taken { header, taken } if from_leader => self.outbox.taken(ctx, &header, taken),
            Message::Behind { .. } if ctx.leads(slot) => state.proposal_window.hear_behind(ctx, &state.duty, from),
            Message::Appeal { entries, .. } if slot == chain.running() => self.hear_appeal(scope, from, &entries, None),
            Message::SignedAppeal { signed, entries } if slot == chain.running() && signed.total.gateway == from => {
                self.hear_appeal(scope, from, &entries, Some(Pledge::new(signed, &entries)))
            }
            Message::Placed { .. } if state.duty.involves(from) => {
                self.outbox.placed(ctx, &message, from_leader);
                if let Some(receipts) = message.placed_certificate() {
                    ctx.signer.certify(chain, receipts);
                }
            }
            Message::Propose { fragment, origins } if from_leader => {
                ctx.signer.insert(chain, fragment.clone());
                let header = fragment.header();
                certificate = state.receipts.header(header);
                if header.closing {
                    state.closing = Some(header.header);
                    is_closing = true;
                }
                if let Some(own) = origins.iter().find(|origin| Some(origin.gateway) == ctx.me) {
                    self.outbox.taken(ctx, header, own.taken);
                }
                if ctx.witnesses(slot) {
                    state.proposals.add(ctx, &state.duty, fragment.id(), &origins);
                }
                state.aggregator.propose(ctx, &state.duty, fragment, origins);
            }
            // A witness passes its slot's last fragments on to those of the next.
            Message::Propose { fragment, .. } if state.duty.involves(from) => ctx.signer.insert(chain, fragment),
            // Anyone else could replay a signer's old votes to crowd out its new ones.
            Message::Vote(vote) if vote.signer == from => {
                if let Some(leader) = &mut state.leader {
                    leader.routes.hear(ctx, &vote);
                }
                state.hub.hear_receipt(ctx, from);
                certificate = state.tally(vote.kind).vote(&vote);
            }
            Message::Certified { certificate: shown, vote: true } if from_leader => {
                state.checkpoint_requests.add(shown.header.id());
                certificate = state.checkpoint_votes.header(&shown.header);
            }
            Message::Armed { .. } if from_leader => {
                if let Some(leader) = self.slots.leader_mut() {
                    leader.hand_over_to(slot, permit.map_or(Slot(0), Permit::bound), ctx.now);
                }
            }
            _ => {}
        }
        if let Some(certificate) = certificate {
            is_closing |= certificate.header.closing;
            self.formed(scope, certificate);
        }
        is_closing
    }

    /// Acts on a certificate that this gateway has put together.
    pub(crate) fn formed(&mut self, Scope { ctx, chain, peers, .. }: &mut Scope, certificate: Arc<Certificate>) {
        match (certificate.kind, self.slots.get_mut(certificate.header.slot)) {
            (VoteKind::Checkpoint, _) => {
                let message = Message::Certified { certificate: certificate.clone(), vote: false };
                ctx.send_keys(ctx.keys(peers.audience().iter().copied()), Delivery::Urgent, message);
            }
            (VoteKind::Receipt, Some(state)) => state.aggregator.certified(ctx, &state.duty, chain, &certificate),
            (VoteKind::Receipt, None) => {}
        }
        ctx.signer.certify(chain, certificate);
    }
}
