//! Tells a gateway that is cut off from one whose leader has failed.
//!
//! Both see the log stop. But a failed leader makes every gateway speak up, so only one that is cut off hears no quorum. A wrong verdict
//! costs its users one resend, and ends as soon as the log grows or a quorum is heard.
//!
//! One that cannot send sees the log grow without it, and its links get no acknowledgements.

use std::collections::BTreeMap;

use tidewater_rules::{Epoch, GatewayId};

use super::{
    detector::Detector,
    peers::{ALIVE_FOR, PeerTable},
};
use crate::{Event, Moment, Span, node::Base};

#[derive(Default)]
pub(crate) struct Isolation {
    stall: Option<Stall>,
    pub is_cut_off: bool,
    /// As the links have measured them.
    pub round_trips: BTreeMap<GatewayId, Span>,
}

struct Stall {
    /// When the log last grew before it.
    began_at: Moment,
    noticed_at: Moment,
}

impl Isolation {
    /// How much later than a dead leader's neighbour a quorum may miss it, and its word arrive. The peers' clocks do not show that
    /// to a far minority, which keeps time by what it hears.
    fn distance(&self, peers: &PeerTable, set: &Epoch) -> Span {
        let trip = |id| self.round_trips.get(&id).copied().unwrap_or(Span::ZERO);
        let mut trips = Vec::from_iter(set.members.iter().map(|member| trip(member.id)));
        // One more than a quorum, since the leader may be among the nearest.
        let needed = set.quorum().min(trips.len() - 1);
        peers.lag_of_quorum(set).max(*trips.select_nth_unstable(needed).1)
    }

    /// It `is_dead` if the running slot seems to save nothing more.
    pub fn poll(&mut self, Base { ctx, chain, .. }: &mut Base, peers: &PeerTable, detector: &Detector, is_dead: bool) {
        if is_dead {
            self.stall.get_or_insert(Stall { began_at: chain.progress_at, noticed_at: ctx.now });
        } else {
            // Those who are cut off together still fetch old fragments from each other, so the log's growth proves nothing.
            self.stall.take_if(|stall| detector.has_heard_leader_since(stall.noticed_at));
        }
        let misses_quorum = |stall: &Stall, set: &Epoch| {
            let since = stall.began_at.max(ctx.now.saturating_sub(ALIVE_FOR));
            let heard = peers.heard_since(since).filter(|(id, _)| set.member(*id).is_some());
            let has_waited =
                || ctx.listened_since(stall.noticed_at) > detector.answer_time() + self.distance(peers, set);
            heard.count() < set.quorum() && has_waited()
        };
        let stall = self.stall.as_ref().filter(|_| is_dead).zip(ctx.schedule.epoch(chain.running()).ok());
        let is_mute = ctx.saving.uplink.is_unheard && !is_dead && !ctx.saving.uplink.is_in_doubt;
        let is_cut_off = is_mute || stall.is_some_and(|(stall, set)| misses_quorum(stall, set));
        if !std::mem::replace(&mut self.is_cut_off, is_cut_off) && is_cut_off {
            ctx.event(Event::CutOff);
        }
    }
}
