//! Moves a silent or convicted leader's last fragments to the next slot's gateways while the others still wait for it.
//!
//! A takeover cannot open without them, and fetching them only once the seals name them adds round trips to the gap.

use std::collections::BTreeMap;

use tidewater_rules::{FragmentId, GatewayId, Hash, Slot};
use tidewater_safety::Voter;

use super::peers::{ALIVE_FOR, PeerTable};
use crate::{Delivery, Message, Moment, Span, context::Context, node::Base};

/// A witness hears from a live leader at least every 35 ms.
const SILENCE: Span = Span::from_ms(48);
/// So many witnesses must have named a tip. One alone has more likely stalled itself, and would have to serve everyone.
const LEAST_TELLERS: usize = 3;
/// How far ahead it looks for a slot that can run.
const LOOK_AHEAD: u64 = 16;
/// A tip is asked for during this long, and a higher one replaces it only after a trip's time.
const ASK_FOR: Span = Span::from_ms(100);
const SWITCH_AFTER: Span = Span::from_ms(25);

#[derive(Default)]
pub(crate) struct TailPrefetch {
    /// When the leader that it witnesses last sent a fragment or a sign of life.
    leader_heard_at: Moment,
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
    /// A slot that `is_dead` is about to be sealed, even if its leader is heard.
    pub fn tell(&mut self, base: &mut Base, peers: &PeerTable, tip: FragmentId, wish: Slot, is_dead: bool) {
        let Base { ctx, chain, repair, .. } = base;
        if !(is_dead || ctx.since(self.leader_heard_at) >= SILENCE) || chain.best().header.closing {
            return;
        }
        let (first, since) = (wish.max(tip.position.slot + 1), ctx.now.saturating_sub(ALIVE_FOR));
        let Some(next) = first.until(first + LOOK_AHEAD).find(|slot| peers.can_run(ctx, *slot, since)) else {
            return;
        };
        if self.told.replace((next, tip)) != Some((next, tip)) {
            repair.successor = next;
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
        self.tips.retain(|_, (_, at)| ctx.since(*at) < ASK_FOR);
        self.fetching.take_if(|(tip, _, since)| !is_open(tip) || ctx.since(*since) >= SWITCH_AFTER);
        if self.fetching.is_none() && self.tips.len() >= LEAST_TELLERS {
            // A holder nearby is quickest, and a hash spreads the askers over those.
            let zone = |id| ctx.schedule.member(id).map(|member| member.whole_zone());
            let rank = |id| (zone(id) == ctx.me.and_then(zone), Hash::tagged("tail holder", &(ctx.me, id)));
            let open = self.tips.iter().filter(|(_, (tip, _))| is_open(tip));
            let best = open.max_by_key(|(id, (tip, _))| (tip.position, rank(**id)));
            self.fetching = best.map(|(holder, (tip, _))| (*tip, *holder, ctx.now));
        }
        if let Some((tip, holder, _)) = self.fetching
            && let Some(missing) = chain.missing(&tip.hash)
        {
            repair.want(ctx, missing, [holder], Span::ZERO);
        }
    }
}
