//! Which part of a gateway each message goes to, and who may send it.

use std::sync::Arc;

use tidewater_rules::{Certificate, GatewayId, PublicKey};

use super::{Gateway, Standing, intake::Piece, voter::Voter};
use crate::{Delivery, Message, Presence, chain::Chain, context::Context, node::Base};

impl Gateway {
    pub fn receive(&mut self, base: &mut Base, from: &PublicKey, message: Message) {
        let Base { ctx, chain, .. } = base;
        let Some(from) = ctx.schedule.id_of(from).filter(|_| ctx.me.is_some()) else { return self.follow_chain(base) };
        let mut certificate = None;
        let of_a_leader = matches!(
            message,
            Message::Propose { .. } | Message::Outline(_) | Message::Certified { .. } | Message::Working { .. }
        );
        if of_a_leader && ctx.leader(chain.running()) == Some(from) {
            self.standby.hear_leader(ctx);
        }
        match message {
            Message::Forward { slot, stream, from: start, to, entries, relies_on, signed, copied }
                if slot >= chain.running() && ctx.leads(slot) =>
            {
                if start < to {
                    self.intake.add(from, slot, stream, (start, to), Piece { entries, relies_on, copied }, signed);
                } else {
                    for (start, to) in self.intake.gaps(from, slot, stream, to) {
                        ctx.send([from], Delivery::Urgent, Message::Gap { slot, from: start, to });
                    }
                }
            }
            Message::Forward { slot, entries, copied: true, .. } if slot >= chain.running() && ctx.witnesses(slot) => {
                self.copies.add(from, slot, entries);
            }
            Message::Outline(outline)
                if ctx.leader(outline.header.slot) == Some(from) && ctx.witnesses(outline.header.slot) =>
            {
                self.copies.expect(ctx, chain.running(), outline)
            }
            Message::Lacking { position, from: gateway }
                if ctx.duty(position.slot).is_some_and(|duty| duty.involves(from)) =>
            {
                self.leader.iter_mut().for_each(|leader| leader.outliner.lacking(ctx, from, position, gateway));
            }
            Message::Gap { slot, from: start, to } if ctx.leader(slot) == Some(from) => {
                self.outbox.fill_gap(ctx, slot, start, to);
            }
            Message::Placed { header, .. } if ctx.duty(header.slot).is_some_and(|duty| duty.involves(from)) => {
                let receipts = message.placed_certificate();
                self.outbox.placed(ctx, &message, receipts.clone());
                receipts.into_iter().for_each(|receipts| chain.certify(ctx, receipts));
            }
            Message::Propose { fragment, origins } if ctx.leader(fragment.header().slot) == Some(from) => {
                let header = fragment.header();
                certificate = self.tally.header(&ctx.schedule, header);
                if header.closing {
                    (self.candidate.closing, self.stirred) = (Some(header.header), true);
                }
                if let Some(own) = origins.iter().find(|origin| Some(origin.gateway) == ctx.me) {
                    self.outbox.taken(ctx, header.slot, own.taken);
                }
                self.witness.propose(ctx, fragment.id(), &origins);
                self.collector.propose(ctx, fragment, origins);
            }
            Message::Vote(vote) => {
                self.leader.iter_mut().for_each(|leader| leader.routes.hear(ctx, &vote));
                certificate = self.tally.vote(&ctx.schedule, &vote);
            }
            Message::Working { slot } if ctx.leader(slot) == Some(from) => {
                self.pacemaker.hear_working(ctx, slot, self.voter().map_or(0, Voter::bound));
            }
            Message::Tail { tip } => {
                self.standby.hear_tail(ctx, from, tip);
                self.stirred = true;
            }
            Message::Certified { certificate, vote } => {
                if Some(from) == ctx.me {
                    self.pulse.shown(ctx);
                }
                if let Standing::Voting(voter) = &mut self.standing
                    && vote
                    && ctx.leader(certificate.header.slot) == Some(from)
                {
                    voter.ask_checkpoint(certificate.header.id());
                }
            }
            Message::Presence(presence) => {
                let news = self.roster.hear(ctx, from, presence);
                self.stirred |= news && presence.wish > chain.running();
            }
            Message::Arm(vote) => {
                self.candidate.vote(ctx, vote);
                self.stirred = true;
            }
            Message::Armed { slot } if ctx.leader(slot) == Some(from) => {
                if let Some(leader) = self.leader.as_mut().filter(|leader| leader.slot < slot) {
                    leader.hand_over_to(slot, ctx.now);
                }
            }
            Message::Seal(seal) if seal.signer == from => {
                self.candidate.seal(ctx, seal);
                self.stirred = true;
            }
            Message::Log(_) => self.stirred |= self.candidate.is_due(chain.running()),
            Message::Restarted { nonce } => {
                self.roster.hear_restart(from);
                self.tell_horizon(ctx, chain, from, nonce);
            }
            Message::Horizon { nonce, wished, seen, .. } => {
                if let Standing::Rejoining { rejoin, .. } = &mut self.standing {
                    rejoin.answer(from, nonce, wished, seen);
                }
            }
            _ => {}
        }
        if let Some(certificate) = certificate {
            self.formed(base, certificate);
        }
        self.follow_chain(base);
    }

    /// Acts on a certificate that this gateway has put together.
    pub(super) fn formed(&mut self, Base { ctx, chain, .. }: &mut Base, certificate: Arc<Certificate>) {
        if certificate.is_checkpoint() {
            let message = Message::Certified { certificate: certificate.clone(), vote: false };
            ctx.send_keys(ctx.keys(self.roster.audience.iter().copied()), Delivery::Urgent, message);
        }
        self.stirred |= certificate.header.closing;
        self.collector.certified(ctx, &certificate);
        chain.certify(ctx, certificate);
    }

    fn tell_horizon(&self, ctx: &mut Context, chain: &Chain, to: GatewayId, nonce: u64) {
        let wished = match &self.standing {
            Standing::Voting(voter) => Some(voter.votes.wished),
            Standing::Rejoining { rejoin, votes, signed_off_below } => {
                let believed = votes.as_ref().map(|votes| votes.wished).filter(|wished| !rejoin.exposes(*wished));
                believed.max(signed_off_below.checked_sub(1))
            }
        };
        if let Some(wished) = wished {
            let (seen, floor) = (self.roster.highest_wish(to), chain.best.clone());
            ctx.send([to], Delivery::Gossip, Message::Horizon { nonce, wished, seen, floor });
        }
        if self.voter().is_some() && Some(to) != ctx.me {
            // It takes no transactions until it has heard a quorum.
            ctx.send(
                [to],
                Delivery::Gossip,
                Message::Presence(Presence { unix_ms: ctx.unix_ms, ..self.pacemaker.said() }),
            );
        }
    }
}
