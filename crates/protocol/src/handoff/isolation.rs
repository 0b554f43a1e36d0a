//! Tells a gateway that is cut off from one whose leader has failed.
//!
//! Both see the log stop. But a failed leader makes every gateway speak up, so only one that is cut off hears no quorum. A wrong verdict
//! costs its users one resend, and ends as soon as the log grows or a quorum is heard.

use super::peers::{ALIVE_FOR, PeerTable};
use crate::{Event, Moment, Span, node::Base};

#[derive(Default)]
pub(crate) struct Isolation {
    stall: Option<Stall>,
    pub is_cut_off: bool,
}

struct Stall {
    /// When the log last grew before it.
    began_at: Moment,
    noticed_at: Moment,
}

impl Isolation {
    /// The failure detector says whether the running slot `is_dead`, and how much `patience` the others deserve beyond their distance.
    pub fn poll(&mut self, Base { ctx, chain, .. }: &mut Base, peers: &PeerTable, is_dead: bool, patience: Span) {
        let new = Stall { began_at: chain.progress_at, noticed_at: ctx.now };
        self.stall = is_dead.then(|| self.stall.take().unwrap_or(new));
        let is_cut_off =
            self.stall.as_ref().zip(ctx.schedule.epoch(chain.running()).ok()).is_some_and(|(stall, set)| {
                let since = stall.began_at.max(ctx.now.saturating_sub(ALIVE_FOR));
                let heard = peers.heard_since(since).filter(|(id, _)| set.member(*id).is_some());
                heard.count() < set.quorum() && ctx.since(stall.noticed_at) > patience + peers.lag_of_quorum(set)
            });
        if !std::mem::replace(&mut self.is_cut_off, is_cut_off) && is_cut_off {
            ctx.event(Event::CutOff);
        }
    }
}
