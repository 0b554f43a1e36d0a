//! How receipts reach the users' gateways.
//!
//! Seven witnesses that each wrote to every gateway in a fragment would send hundreds of messages for it. So each
//! gateway is given a collector in its own zone, which gathers the receipts and passes five on in one message.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_rules::{Certificate, Duty, Fragment, FragmentId, GatewayId, Vote, VoteKind};

use crate::{
    Delivery, Message, Origin,
    context::{Context, MS},
};

/// Where a fragment is saved this fast, a further leg costs less than the messages that it saves.
const NEARBY: u64 = 4 * MS;
/// A witness whose receipts trail the others' by this long is not made a collector.
const TRAILING: u64 = 40 * MS;
const MAX_PENDING: usize = 256;

/// The leader's choice of collectors.
pub(super) struct Routes {
    leader: GatewayId,
    /// Each witness, and when its last receipt came.
    witnesses: Vec<(GatewayId, u64)>,
}

impl Routes {
    pub fn new(ctx: &Context, duty: Duty) -> Routes {
        Routes { leader: duty.leader, witnesses: duty.witnesses.map(|id| (id, ctx.now)).to_vec() }
    }

    pub fn hear(&mut self, ctx: &Context, vote: &Vote) {
        let signer = self.witnesses.iter_mut().find(|(id, _)| *id == vote.signer && vote.kind == VoteKind::Receipt);
        signer.into_iter().for_each(|(_, heard_at)| *heard_at = ctx.now);
    }

    pub fn collector(&self, ctx: &Context, gateway: GatewayId, save_time: u64) -> GatewayId {
        let zone = |id: GatewayId| ctx.schedule.member(id).map(|member| &member.zone);
        let latest = self.witnesses.iter().map(|(_, heard_at)| *heard_at).max().unwrap_or(0);
        let working = || self.witnesses.iter().filter(|(_, heard_at)| heard_at + TRAILING > latest).map(|(id, _)| *id);
        if save_time < NEARBY || gateway == self.leader {
            return self.leader;
        }
        let near = working().find(|id| *id == gateway).or_else(|| working().find(|id| zone(*id) == zone(gateway)));
        near.unwrap_or(self.leader)
    }
}

/// The fragments for whose origins this node collects.
#[derive(Default)]
pub(super) struct Collector {
    pending: BTreeMap<FragmentId, (Arc<Fragment>, Vec<Origin>)>,
}

impl Collector {
    pub fn propose(&mut self, ctx: &Context, fragment: Arc<Fragment>, mut origins: Vec<Origin>) {
        origins.retain(|origin| Some(origin.collector) == ctx.me && Some(origin.gateway) != ctx.me);
        if !origins.is_empty() {
            self.pending.insert(fragment.id(), (fragment, origins));
        }
        if self.pending.len() > MAX_PENDING {
            self.pending.pop_first();
        }
    }

    pub fn certified(&mut self, ctx: &mut Context, certificate: &Certificate) {
        if certificate.is_checkpoint() {
            return;
        }
        let Some((fragment, origins)) = self.pending.remove(&certificate.header.id()) else { return };
        for origin in origins {
            if let Some(placed) = Message::placed(&fragment, &origin, certificate.signatures.clone()) {
                ctx.send([origin.gateway], Delivery::Urgent, placed);
            }
        }
    }

    pub fn forget_through(&mut self, root: FragmentId) {
        self.pending.retain(|id, _| id.position > root.position);
    }
}
