//! A follower's requests for the gaps above its lowest.
//!
//! An overloaded relay leaves gaps faster than one in a round trip. So while answers come, other peers are asked for one each.

use std::collections::VecDeque;

use tidewater_rules::{Hash, Position, PublicKey};

use crate::{Delivery, Message, Moment, context::Context};

/// How many gaps are fetched at once.
pub(super) const AT_ONCE: usize = 6;
const REMEMBERED: usize = 2 * AT_ONCE;

struct Request {
    peer: PublicKey,
    tip: Hash,
    overdue_at: Moment,
}

/// The requests that have no answer, oldest first.
#[derive(Default)]
pub(super) struct Gaps(VecDeque<Request>);

impl Gaps {
    /// Until when an answer is expected for the gap below `tip`.
    pub fn awaited_until(&self, now: Moment, tip: Hash) -> Option<Moment> {
        self.0.iter().rfind(|request| request.tip == tip).map(|request| request.overdue_at).filter(|at| *at > now)
    }

    /// An answer does not name its request, so a peer gets one at a time.
    pub fn is_busy(&self, now: Moment, peer: &PublicKey) -> bool {
        self.0.iter().any(|request| request.peer == *peer && request.overdue_at > now)
    }

    pub fn ask(&mut self, ctx: &mut Context, (after, tip): (Position, Hash), peers: &[PublicKey], overdue_at: Moment) {
        let idle = Vec::from_iter(peers.iter().copied().filter(|peer| !self.is_busy(ctx.now, peer)));
        if self.awaited_until(ctx.now, tip).is_none()
            && let Some(peer) = ctx.pick(&idle)
        {
            self.end(&peer);
            self.0.drain(..self.0.len().saturating_sub(REMEMBERED - 1));
            self.0.push_back(Request { peer, tip, overdue_at });
            ctx.send_keys(vec![peer], Delivery::Urgent, Message::Fetch { after, tip: Some(tip) });
        }
    }

    /// Forgets the request to a peer, and says whether there was one.
    pub fn end(&mut self, peer: &PublicKey) -> bool {
        self.0.iter().position(|request| request.peer == *peer).map(|at| self.0.remove(at)).is_some()
    }
}
