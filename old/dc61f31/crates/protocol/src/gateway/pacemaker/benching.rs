//! Chooses the witnesses that an arming vote benches.
//!
//! A gateway benches those that it does not hear. If links are broken, the votes of a bare quorum can bench so many different
//! ones that no slot opens. So while a takeover drags on, gateways tell each other whom they miss, and each admits a witness that
//! an honest peer hears. The dead stay benched, however many attempts it takes. No promise rests on this choice.

use std::collections::BTreeMap;

use tidewater_rules::{Bench, GatewayId, MAX_GATEWAYS, MAX_LIARS, Slot};

use crate::{
    Delivery, Message, Moment, Span,
    context::{Context, Every},
    gateway::roster::{ALIVE_FOR, Roster},
};

/// Most takeovers are over by then, and cost no more messages.
const TELL_AFTER: Span = Span::from_ms(500);

#[derive(Default)]
pub(in crate::gateway) struct Benching {
    /// Whom each peer has last said that it misses, and when.
    missed: BTreeMap<GatewayId, (Vec<GatewayId>, Moment)>,
    tell: Every,
}

impl Benching {
    pub fn hear(&mut self, ctx: &Context, from: GatewayId, missed: Vec<GatewayId>) {
        self.missed.retain(|_, (_, at)| ctx.since(*at) <= ALIVE_FOR / 2);
        self.missed.insert(from, (missed, ctx.now));
    }

    /// A takeover is under way, and the log has stood still for so long.
    pub fn tell(&mut self, ctx: &mut Context, roster: &Roster, stalled_for: Span) {
        if stalled_for > TELL_AFTER && self.tell.due(ctx.now, TELL_AFTER) {
            // With the time for which peers go by this, it vouches for nobody who has been silent for `ALIVE_FOR`.
            let missed = roster.audience.iter().copied().filter(|id| roster.silence(ctx, *id) > ALIVE_FOR / 2);
            let message = Message::Missed(missed.take(MAX_GATEWAYS).collect());
            ctx.send_keys(ctx.keys(roster.audience.iter().copied()), Delivery::Gossip, message);
        }
    }

    pub fn choose(&self, ctx: &Context, roster: &Roster, slot: Slot) -> Option<Bench> {
        let (epoch, duty) = (ctx.schedule.epoch(slot).ok()?, ctx.duty(slot)?);
        let is_heard_by_an_honest_peer = |id: GatewayId| {
            let hearing = self.missed.iter().filter(|(peer, (missed, at))| {
                epoch.member(**peer).is_some() && ctx.since(*at) <= ALIVE_FOR / 2 && !missed.contains(&id)
            });
            hearing.count() > MAX_LIARS
        };
        Bench::of(&duty, |id| roster.silence(ctx, id) > ALIVE_FOR && !is_heard_by_an_honest_peer(id))
    }
}
