//! Which part of a gateway each message goes to, and who may send it.
//!
//! A message about one slot passes the door to that slot's state, or is dropped.

use tidewater_rules::{GatewayId, PublicKey, Slot};
use tidewater_safety::{Chain, Voter};

use super::{Gateway, Standing};
use crate::{Delivery, Message, Presence, context::Context, node::Base};

impl Gateway {
    pub fn receive(&mut self, base: &mut Base, from: &PublicKey, message: Message) {
        if let Some(from) = base.ctx.schedule.id_of(from).filter(|_| base.ctx.me.is_some()) {
            match message.slot() {
                Some(slot) if self.is_live(base, slot, &message) => self.receive_in_slot(base, from, slot, message),
                Some(_) => {}
                None => self.receive_across_slots(base, from, message),
            }
        }
        self.follow_chain(base);
    }

    /// The door: whether `slot` has a state. A coming slot gets one on an honest gateway's word, never on its leader's.
    fn is_live(&mut self, Base { ctx, chain, .. }: &Base, slot: Slot, message: &Message) -> bool {
        if self.saving.has_slot(&ctx.saving, chain, slot) {
            return true;
        }
        let is_own_choice =
            slot == self.pacemaker.said().wish || self.voter().is_some_and(|voter| voter.bound() == slot);
        // A witness has checked the opening on another thread, so the verdict is at hand.
        let shows_arming = || {
            matches!(message, Message::Propose { fragment, .. }
                if fragment.opening().is_some() && ctx.witnesses(slot) && fragment.check_contents(&ctx.schedule).is_ok())
        };
        (is_own_choice || self.peers.is_wanted(ctx, slot) || shows_arming())
            && self.saving.begin_slot(&ctx.saving, slot)
    }

    fn receive_in_slot(&mut self, base: &mut Base, from: GatewayId, slot: Slot, message: Message) {
        if base.ctx.leader(slot) == Some(from) {
            self.hear_leader(base, slot, &message);
        }
        if matches!(message, Message::Appeal { .. } | Message::SignedAppeal { .. }) && slot == base.chain.running() {
            self.follow_chain(base);
        }
        let (saving, mut scope) = self.saving(base);
        self.stirred |= saving.receive(&mut scope, from, slot, message);
    }

    /// Takes a message from the leader of `slot` as a sign of life, if it is one.
    fn hear_leader(&mut self, Base { ctx, chain, .. }: &Base, slot: Slot, message: &Message) {
        let is_for_all = matches!(message, Message::Certified { .. } | Message::Working { .. });
        // A new leader's witnesses hear it for a round trip or more before its slot runs.
        let is_proposal = matches!(message, Message::Propose { .. } | Message::Compact(_));
        let is_new = slot > chain.running() && (is_proposal || self.saving.witness.receipts().contains_key(&slot));
        if (slot == chain.running() || is_new) && (is_for_all || is_proposal) {
            self.tail_prefetch.hear_leader(ctx);
        }
        if ctx.leads(slot) && matches!(message, Message::Certified { .. }) {
            self.heartbeat.shown(ctx);
        }
        if is_for_all {
            self.pacemaker.detector.hear(ctx, slot, self.voter().map_or(Slot(0), Voter::bound));
        }
    }

    /// Handoffs and restarts. Each sender has one place in what they keep, which only its own next message replaces.
    fn receive_across_slots(&mut self, Base { ctx, chain, .. }: &mut Base, from: GatewayId, message: Message) {
        match message {
            Message::Tail { tip } => {
                self.tail_prefetch.hear_tail(ctx, from, tip);
                self.stirred = true;
            }
            Message::Ping { sent_us, .. } => ctx.send([from], Delivery::LatestOnly, Message::Echo { sent_us }),
            Message::Echo { sent_us } => self.self_check.probe.hear_echo(ctx, from, sent_us),
            Message::Presence(presence) => {
                if self.voter().is_some() {
                    self.peer_answers.keep_or_ask(ctx, from, chain.running());
                }
                let news = self.peers.hear(ctx, from, presence);
                ctx.note_wish(from, presence.arms_from, presence.wish.min(chain.running() + 1));
                self.stirred |= news && (presence.wish > chain.running() || presence.declines);
            }
            Message::Total(signed) if signed.total.gateway == from => ctx.saving.collector.hear(signed),
            Message::Missed(gateways) => self.pacemaker.benching.hear(ctx, from, gateways),
            Message::Arm(vote) => {
                self.candidate.vote(ctx, vote);
                self.stirred = true;
            }
            Message::Seal(seal) if seal.signer == from => {
                self.candidate.seal(ctx, seal);
                self.stirred = true;
            }
            Message::VoidSlotReport(void_slot_report) => self.void_slots.hear(ctx, from, void_slot_report),
            Message::Log(_) => self.stirred |= self.candidate.is_due(chain.running()),
            Message::Restarted { nonce } => {
                self.peers.hear_restart(ctx, from);
                self.tell_horizon(ctx, chain, from, nonce);
            }
            Message::Starting(start) => self.peers.hear_start(ctx, from, start),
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

    fn tell_horizon(&self, ctx: &mut Context, chain: &Chain, to: GatewayId, nonce: u64) {
        let (wished, is_idle) = match &self.standing {
            Standing::Voting(voter) => (Some(voter.announced.max(voter.bound())), false),
            Standing::Rejoining { rejoin, votes, signed_off_below } => {
                let believed = rejoin.believed(ctx, votes.as_ref());
                match believed.or_else(|| rejoin.stand_in(ctx, &self.peers, *signed_off_below)) {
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
            let (seen, floor) = (self.peers.highest_wish(to), chain.best().clone());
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
