//! In a long stall, gateways tell each other what they have witnessed, so that their seals can leave void slots out.

use std::collections::BTreeMap;

use tidewater_rules::GatewayId;
use tidewater_safety::{Testimony, Voter, Witness};

use super::roster::{ALIVE_FOR, PRESENCE_EVERY};
use crate::{
    Delivery, Moment,
    context::{Context, Every},
    node::Base,
};

/// A stall is long once a gateway has sealed this many slots above the running one.
const LONG_STALL_SLOTS: u64 = 64;

#[derive(Default)]
pub(super) struct Inquest {
    heard: BTreeMap<GatewayId, (Moment, Testimony)>,
    speak: Every,
}

impl Inquest {
    pub fn hear(&mut self, ctx: &Context, from: GatewayId, testimony: Testimony) {
        self.heard.insert(from, (ctx.now, testimony));
    }

    pub fn poll(
        &mut self,
        Base { ctx, chain, .. }: &mut Base,
        audience: &[GatewayId],
        voter: &mut Voter,
        witness: &Witness,
    ) {
        let (running, sealed) = (chain.running(), voter.votes().sealed);
        if sealed.since(running) <= LONG_STALL_SLOTS {
            return voter.list_void_slots();
        }
        if !self.speak.due(ctx.now, PRESENCE_EVERY) {
            return;
        }
        self.heard.retain(|_, (at, _)| ctx.since(*at) <= ALIVE_FOR);
        let heard = self.heard.iter().map(|(id, (_, said))| (*id, *said)).collect();
        let testimony = voter.testify(ctx, chain, witness, &heard);
        ctx.send_when_synced(audience.to_vec(), Delivery::Gossip, testimony);
    }
}
