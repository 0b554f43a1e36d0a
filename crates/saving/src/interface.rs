//! What the saving path and the rest of a gateway tell each other.

use tidewater_messages::Presence;
use tidewater_rules::{GatewayId, Hash, Header, Position, Slot};
use tidewater_safety::{Chain, Permit, Proposer};
use tidewater_time::{Moment, Span};

use crate::Context;

/// A node is not ready once it has lacked a saved fragment, or heard of none, for this long.
pub const BEHIND: Span = Span::from_ms(1_000);
/// How long a gap is given to close by itself: briefly when a handoff waits for it.
pub const GAP_WAIT: Span = Span::from_ms(4);
/// Within a slot it nearly always does, since fragments are checked side by side and the transport repairs losses.
pub const REORDER_WAIT: Span = Span::from_ms(60);

/// What the saving path is lent for one call.
pub struct Scope<'a> {
    pub ctx: &'a mut Context,
    pub chain: &'a mut Chain,
    pub peers: &'a dyn Peers,
    /// `None` until the gateway votes after its start.
    pub permit: Option<Permit<'a>>,
    pub view: View,
}

/// The gateway's state, as far as saving depends on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct View {
    /// The gateways' agreed time.
    pub clock_ms: u64,
    /// It votes, and is not about to stop.
    pub is_serving: bool,
    /// Its log is near enough to the others' to take transactions.
    pub is_current: bool,
    /// It has told its waiting users that it cannot reach the chain.
    pub is_cut_off: bool,
    /// An earlier process may have called entries saved that its saved log lacks.
    pub may_lack_own_answers: bool,
    /// It cannot keep up as a leader.
    pub declines: bool,
}

/// What the gateway knows of the others.
pub trait Peers {
    /// The members of every epoch that is not over, in order.
    fn audience(&self) -> &[GatewayId];
    /// Those that it has heard lately, with what they last said.
    fn presences(&self, now: Moment) -> Vec<(GatewayId, &Presence)>;
    /// Whether the gateway is one of those, and can take a duty in `slot`.
    fn can_serve(&self, gateway: GatewayId, slot: Slot, now: Moment) -> bool;
    /// Whether it has said that it cannot keep up as a leader.
    fn is_weak(&self, gateway: GatewayId) -> bool;
}

/// A slot that this gateway has just opened.
pub struct Opened {
    pub proposer: Proposer,
    pub is_takeover: bool,
    /// How far the relay has brought it the log.
    pub relayed_until: Position,
}

/// How saving is going, for those who judge the leader and this gateway.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The running slot's last fragment, if its leader has sent that.
    pub closing: Option<Header>,
    /// How long none of its transactions has been saved, or the oldest has been overtaken.
    pub neglected_for: Span,
    /// How much longer they have lately waited than the distance explains.
    pub excess_wait: Span,
    /// How long they take to be saved at best.
    pub base_trip: Span,
    /// What its users send, and what the log takes.
    pub forwarded_bytes_per_s: u32,
    pub log_bytes_per_s: u64,
}

/// A witness needs the fragments up to `tip`, from one of the `holders` unless they come within `wait`.
pub struct Want {
    pub tip: Hash,
    pub holders: Vec<GatewayId>,
    pub wait: Span,
}
