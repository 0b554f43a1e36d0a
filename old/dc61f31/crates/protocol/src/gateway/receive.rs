//! Which part of a gateway each message goes to, and who may send it.
//!
//! A message about one slot passes the door to that slot's round, or is dropped.

use std::sync::Arc;

use tidewater_rules::{Certificate, GatewayId, PublicKey, Slot, VoteKind};
use tidewater_safety::{Chain, Voter};

use super::{Gateway, Standing, round::intake::Piece};
use crate::{Delivery, Message, Presence, context::Context, node::Base};

impl Gateway {
    pub fn receive(&mut self, base: &mut Base, from: &PublicKey, message: Message) {
        self.rounds.follow(&base.ctx, base.chain.running());
        if let Some(from) = base.ctx.schedule.id_of(from).filter(|_| base.ctx.me.is_some()) {
            match message.round() {
                Some(slot) if self.is_live(&base.ctx, slot, &message) => {
                    self.receive_in_round(base, from, slot, message)
                }
                Some(_) => {}
                None => self.receive_across_slots(base, from, message),
            }
        }
        self.follow_chain(base);
    }

    /// The door: whether `slot` has a round. A coming slot gets one on an honest gateway's word, never on its leader's.
    fn is_live(&mut self, ctx: &Context, slot: Slot, message: &Message) -> bool {
        if self.rounds.get(slot).is_some() {
            return true;
        }
        let is_own_choice =
            slot == self.pacemaker.said().wish || self.voter().is_some_and(|voter| voter.bound() == slot);
        // A witness has checked the opening on another thread, so the verdict is at hand.
        let shows_arming = || {
            matches!(message, Message::Propose { fragment, .. }
                if fragment.opening().is_some() && ctx.witnesses(slot) && fragment.check_contents(&ctx.schedule).is_ok())
        };
        (is_own_choice || self.roster.is_wanted(ctx, slot) || shows_arming()) && self.rounds.begin(ctx, slot).is_some()
    }

    fn receive_in_round(&mut self, base: &mut Base, from: GatewayId, slot: Slot, message: Message) {
        let Base { ctx, chain, .. } = base;
        let armed = self.voter().map_or(Slot(0), Voter::bound);
        let Some(round) = self.rounds.get_mut(slot) else { return };
        let from_leader = from == round.duty.leader;
        let is_open = slot >= chain.running();
        // The relay passes a witness by, so it needs its slot's last fragments even once the next slot runs.
        let is_filling = slot >= chain.held().header.slot && ctx.witnesses(slot);
        let is_sign_of_life = matches!(
            message,
            Message::Propose { .. } | Message::Outline(_) | Message::Certified { .. } | Message::Working { .. }
        );
        if is_sign_of_life && from_leader && slot == chain.running() {
            self.standby.hear_leader(ctx);
        }
        let mut certificate = None;
        match message {
            Message::Forward { stream, from: start, to, entries, relies_on, signed, copied, .. }
                if is_open && ctx.leads(slot) =>
            {
                if start < to {
                    round.intake.add(from, stream, (start, to), Piece { entries, relies_on, copied }, signed);
                } else {
                    for (start, to) in round.intake.gaps(from, stream, to) {
                        ctx.send([from], Delivery::Urgent, Message::Gap { slot, from: start, to });
                    }
                }
            }
            Message::Forward { from: start, to, entries, copied: true, .. } if is_filling => {
                round.copies.add(from, start..to, entries);
            }
            Message::Outline(outline) if is_filling && from_leader => round.copies.expect(ctx, outline),
            Message::Lacking { position, shares } if round.duty.involves(from) => {
                if let Some(leader) = &mut round.leader {
                    leader.outliner.lacking(ctx, &round.duty, from, position, &shares);
                }
            }
            Message::Supply { position, shares, entries } if from_leader => {
                round.copies.supply(position.sequence, &shares, &entries);
            }
            Message::Deal { list, shard, .. } if is_filling && from_leader => {
                round.gathering.dealt(ctx, &round.duty, slot, list, shard)
            }
            Message::Pass { shard, .. } if is_filling => round.gathering.passed(ctx, &round.duty, from, shard),
            Message::Gap { from: start, to, .. } if from_leader => self.outbox.fill_gap(ctx, slot, start, to),
            Message::Query { stream, .. } => {
                if let Some(leader) = &round.leader {
                    let answer =
                        Message::Taken { header: *leader.proposer.tip(), taken: round.intake.taken(from, stream) };
                    ctx.send([from], Delivery::Fleeting, answer);
                }
            }
            Message::Taken { header, taken } if from_leader => self.outbox.taken(ctx, &header, taken),
            Message::Behind { .. } if ctx.leads(slot) => round.grant.hear_behind(ctx, &round.duty, from),
            Message::Appeal { entries, .. } if slot == chain.running() => {
                return self.hear_appeal(base, from, &entries);
            }
            Message::Placed { .. } if round.duty.involves(from) => {
                self.outbox.placed(ctx, &message, from_leader);
                if let Some(receipts) = message.placed_certificate() {
                    chain.certify(ctx, receipts);
                }
            }
            Message::Propose { fragment, origins } if from_leader => {
                chain.insert(ctx, fragment.clone(), false);
                let header = fragment.header();
                certificate = round.receipts.header(header);
                if header.closing {
                    round.closing = Some(header.header);
                    self.stirred = true;
                }
                if let Some(own) = origins.iter().find(|origin| Some(origin.gateway) == ctx.me) {
                    self.outbox.taken(ctx, header, own.taken);
                }
                if ctx.witnesses(slot) {
                    round.proposals.add(ctx, &round.duty, fragment.id(), &origins);
                }
                round.collector.propose(ctx, &round.duty, fragment, origins);
            }
            // A witness passes its slot's last fragments on to those of the next.
            Message::Propose { fragment, .. } if round.duty.involves(from) => chain.insert(ctx, fragment, false),
            // Anyone else could replay a signer's old votes to crowd out its new ones.
            Message::Vote(vote) if vote.signer == from => {
                if let Some(leader) = &mut round.leader {
                    leader.routes.hear(ctx, &vote);
                }
                certificate = round.tally(vote.kind).vote(&vote);
            }
            Message::Working { .. } if from_leader => self.pacemaker.detector.hear(ctx, slot, armed),
            Message::Certified { certificate: shown, vote } if from_leader => {
                if Some(from) == ctx.me {
                    self.pulse.shown(ctx);
                }
                self.pacemaker.detector.hear(ctx, slot, armed);
                if vote {
                    round.checkpoint_requests.add(shown.header.id());
                    certificate = round.checkpoint_votes.header(&shown.header);
                }
            }
            Message::Armed { .. } if from_leader => {
                if let Some(leader) = self.rounds.leader_mut() {
                    leader.hand_over_to(slot, armed, ctx.now);
                }
            }
            _ => {}
        }
        if let Some(certificate) = certificate {
            self.formed(base, certificate);
        }
    }

    /// Handoffs and restarts. Each sender has one place in what they keep, which only its own next message replaces.
    fn receive_across_slots(&mut self, Base { ctx, chain, .. }: &mut Base, from: GatewayId, message: Message) {
        match message {
            Message::Tail { tip } => {
                self.standby.hear_tail(ctx, from, tip);
                self.stirred = true;
            }
            Message::Ping { sent_us, .. } => ctx.send([from], Delivery::Fleeting, Message::Echo { sent_us }),
            Message::Echo { sent_us } => self.strain.probe.hear_echo(ctx, from, sent_us),
            Message::Presence(presence) => {
                if self.voter().is_some() {
                    self.peer_answers.keep_or_ask(ctx, from, chain.running());
                }
                let news = self.roster.hear(ctx, from, presence);
                ctx.note_wish(from, presence.arms_from, presence.wish.min(chain.running() + 1));
                self.stirred |= news && (presence.wish > chain.running() || presence.declines);
            }
            Message::Missed(gateways) => self.pacemaker.benching.hear(ctx, from, gateways),
            Message::Arm(vote) => {
                self.candidate.vote(ctx, vote);
                self.stirred = true;
            }
            Message::Seal(seal) if seal.signer == from => {
                self.candidate.seal(ctx, seal);
                self.stirred = true;
            }
            Message::Testimony(testimony) => self.inquest.hear(ctx, from, testimony),
            Message::Log(_) => self.stirred |= self.candidate.is_due(chain.running()),
            Message::Restarted { nonce } => {
                self.roster.hear_restart(ctx, from);
                self.tell_horizon(ctx, chain, from, nonce);
            }
            Message::Starting(start) => self.roster.hear_start(ctx, from, start),
            Message::Horizon { nonce, wished, seen, noted, generation, .. } => {
                self.peer_answers.hear(from, nonce, wished);
                if let Standing::Rejoining { rejoin, .. } = &mut self.standing {
                    rejoin.answer(from, nonce, wished, seen.max(noted));
                    rejoin.has_any_stayed_up |= seen > Slot(0);
                    let own = generation.filter(|generation| generation.key == ctx.public_key());
                    rejoin.announcement.shown = rejoin.announcement.shown.max(own.map_or(0, |own| own.number));
                }
            }
            Message::Generation(generation) => self.register.hear(ctx, from, generation),
            Message::Noted { number } => {
                if let Standing::Rejoining { rejoin, .. } = &mut self.standing {
                    rejoin.announcement.hear_noted(from, number);
                }
            }
            _ => {}
        }
    }

    /// Acts on a certificate that this gateway has put together.
    pub(super) fn formed(&mut self, Base { ctx, chain, .. }: &mut Base, certificate: Arc<Certificate>) {
        match (certificate.kind, self.rounds.get_mut(certificate.header.slot)) {
            (VoteKind::Checkpoint, _) => {
                let message = Message::Certified { certificate: certificate.clone(), vote: false };
                ctx.send_keys(ctx.keys(self.roster.audience.iter().copied()), Delivery::Urgent, message);
            }
            (VoteKind::Receipt, Some(round)) => round.collector.certified(ctx, &round.duty, chain, &certificate),
            (VoteKind::Receipt, None) => {}
        }
        self.stirred |= certificate.header.closing;
        chain.certify(ctx, certificate);
    }

    fn tell_horizon(&self, ctx: &mut Context, chain: &Chain, to: GatewayId, nonce: u64) {
        let (wished, is_idle) = match &self.standing {
            Standing::Voting(voter) => (Some(voter.announced.max(voter.bound())), false),
            Standing::Rejoining { rejoin, votes, signed_off_below } => {
                let believed = rejoin.believed(ctx, votes.as_ref());
                match believed.or_else(|| rejoin.stand_in(ctx, &self.roster, *signed_off_below)) {
                    Some(wished) => (Some(wished).max(signed_off_below.checked_sub(1)), false),
                    None => (rejoin.idle_horizon(), true),
                }
            }
        };
        if chain.checkpoint().votes().any(|vote| vote.signer == to) {
            // It refutes an old disk even if no peer has stayed up to remember a wish.
            ctx.send(
                [to],
                Delivery::Gossip,
                Message::Certified { certificate: chain.checkpoint().clone(), vote: false },
            );
        }
        // One that has lost its disk has lost the order for a sign-off too.
        if let Some(wished) = wished.map(|wished| wished.max(ctx.ordered_below().saturating_sub(1))) {
            let (nonce, wished) = self.peer_answers.answer(ctx, to, nonce, wished, is_idle);
            let (seen, floor) = (self.roster.highest_wish(to), chain.best().clone());
            let generation = ctx.schedule.member(to).and_then(|asker| ctx.generation(&asker.key));
            ctx.send(
                [to],
                Delivery::Gossip,
                Message::Horizon { nonce, wished, seen, noted: ctx.noted_wish(to), generation, floor },
            );
        }
        if self.voter().is_some() && Some(to) != ctx.me {
            if let Some(own) = ctx.generation(&ctx.public_key()) {
                ctx.send([to], Delivery::Urgent, Message::Generation(own));
            }
            // It takes no transactions until it has heard a quorum.
            ctx.send(
                [to],
                Delivery::Gossip,
                Message::Presence(Presence {
                    unix_ms: ctx.unix_ms,
                    chain_ms: self.clock_ms(ctx),
                    ..self.pacemaker.said()
                }),
            );
        }
    }
}
