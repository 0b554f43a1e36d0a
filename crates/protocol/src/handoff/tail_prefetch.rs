//! Moves a silent leader's last fragments to the next slot's gateways while the others still wait for it.
//!
//! A takeover cannot open without them, and fetching them only once the seals name them adds round trips to the gap.

use std::collections::BTreeMap;

use tidewater_rules::{FragmentId, GatewayId, Slot};
use tidewater_safety::Voter;

use super::peers::{ALIVE_FOR, PeerTable};
use crate::{Delivery, Message, Moment, Span, context::Context, node::Base};

/// A witness hears from a live leader at least every 35 ms.
const SILENCE: Span = Span::from_ms(48);
/// How far ahead it looks for a slot that can run.
const LOOK_AHEAD: u64 = 16;
/// A tip is asked for during this long, and a higher one replaces it only after a trip's time.
const ASK_FOR: Span = Span::from_ms(100);
const SWITCH_AFTER: Span = Span::from_ms(25);

#[derive(Default)]
pub(crate) struct TailPrefetch {
    /// When the running leader last sent a fragment or a sign of life.
    leader_heard_at: Moment,
    running: Slot,
    /// The slot whose gateways it has told, and of which tip.
    told: Option<(Slot, FragmentId)>,
    /// The tip that each witness has named, and when.
    tips: BTreeMap<GatewayId, (FragmentId, Moment)>,
    /// The tip that it is fetching, from whom, and since when.
    fetching: Option<(FragmentId, GatewayId, Moment)>,
}

impl TailPrefetch {
    pub fn hear_leader(&mut self, ctx: &Context) {
        self.leader_heard_at = ctx.now;
    }

    pub fn hear_tail(&mut self, ctx: &Context, from: GatewayId, tip: FragmentId) {
        if ctx.duty(tip.position.slot).is_some_and(|duty| duty.witnesses.contains(&from)) {
            self.tips.insert(from, (tip, ctx.now));
        }
    }

    /// When a witness of the running slot should look whether its leader has fallen silent.
    pub fn deadline(&self, looked_at: Moment) -> Moment {
        Some(self.leader_heard_at + SILENCE).filter(|at| *at > looked_at).unwrap_or(Moment::NEVER)
    }

    /// As a witness whose last receipt was for `tip`. `wish` is the slot that it wants next, if that is above it.
    pub fn tell(&mut self, Base { ctx, chain, repair, .. }: &mut Base, peers: &PeerTable, tip: FragmentId, wish: Slot, is_dead: bool) {
        if std::mem::replace(&mut self.running, chain.running()) != self.running && crate::tk::on("reset") {
            self.leader_heard_at = ctx.now;
        }
        if (ctx.since(self.leader_heard_at) < SILENCE && !(is_dead && crate::tk::on("dead"))) || chain.best().header.closing {
            return;
        }
        let (first, since) = (wish.max(tip.position.slot + 1), ctx.now.saturating_sub(ALIVE_FOR));
        let Some(next) = first.until(first + LOOK_AHEAD).find(|slot| peers.can_run(ctx, *slot, since)) else {
            return;
        };
        if self.told.replace((next, tip)) != Some((next, tip)) {
            if crate::tk::on("urgent") { repair.successor = next; }
            let to = ctx.duty(next).into_iter().flat_map(|duty| duty.witnesses.into_iter().chain([duty.leader]));
            ctx.send(to, Delivery::Urgent, Message::Tail { tip });
        }
    }

    /// Fetches the highest tip that it has been told of, from one witness.
    pub fn fetch(&mut self, Base { ctx, chain, repair, .. }: &mut Base, voter: &Voter) {
        let is_open = |tip: &FragmentId| {
            (chain.running()..=chain.running().max(voter.bound())).contains(&tip.position.slot)
                && tip.position > chain.held().position()
                && chain.connected(&tip.hash).is_none()
        };
        self.tips.retain(|_, (tip, at)| { _ = tip; ctx.since(*at) < ASK_FOR });
        self.fetching.take_if(|(tip, _, since)| !is_open(tip) || ctx.since(*since) >= SWITCH_AFTER);
        if self.fetching.is_none() && self.tips.len() >= if crate::tk::on("three") { 3 } else { 1 } {
            // The first to name a tip is the nearest.
            let best = self.tips.iter().filter(|(_, (tip, _))| is_open(tip)).max_by_key(|(id, (tip, at))| {
                let zone = |id| ctx.schedule.member(id).map(|member| member.whole_zone());
                let spread = (zone(**id) == ctx.me.and_then(zone), (**id ^ ctx.me.unwrap_or(0)).wrapping_mul(0x9e37_79b9));
                (tip.position, crate::tk::on("three").then_some(spread), std::cmp::Reverse(*at))
            });
            self.fetching = best.map(|(holder, (tip, _))| (*tip, *holder, ctx.now));
        }
        if let Some((tip, holder, _)) = self.fetching
            && let Some(missing) = chain.missing(&tip.hash)
        {
            repair.want(ctx, missing, [holder], Span::ZERO);
        }
    }
}
