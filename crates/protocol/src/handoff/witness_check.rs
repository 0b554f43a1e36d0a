//! A leader whose log has stopped finds out whether it still reaches enough witnesses.
//!
//! Missing receipts cannot tell a dead witness from a stalled disk, so they get a long time. But a witness answers a ping whatever its
//! disk does. If too few answer, the leader stops its signs of life, and so is replaced almost as soon as a dead one.

use std::collections::BTreeSet;

use tidewater_rules::{GatewayId, Slot};
use tidewater_time::Every;

use super::peers::PeerTable;
use crate::{Delivery, Message, Moment, Span, context::Context, node::Base};

/// A sound leader saves a fragment every 25 ms.
const PING_AFTER: Span = Span::from_ms(30);
const PING_EVERY: Span = Span::from_ms(15);
/// Late echoes bring the signs of life back, so the others' patience with silence comes on top of this.
const ECHO_MARGIN: Span = Span::from_ms(10);

#[derive(Default)]
pub(crate) struct WitnessCheck {
    /// When it first pinged since the log last grew, and who has answered.
    round: Option<(Moment, BTreeSet<GatewayId>)>,
    ping: Every,
    pub has_failed: bool,
}

impl WitnessCheck {
    pub fn hear_echo(&mut self, from: GatewayId, sent_us: u64) {
        if let Some((_, answered)) = self.round.as_mut().filter(|(began_at, _)| began_at.micros() <= sent_us) {
            answered.insert(from);
        }
    }

    /// `leading` is the slot that this gateway extends. On lines in doubt, silence says nothing.
    pub fn poll(&mut self, Base { ctx, chain, .. }: &mut Base, peers: &PeerTable, leading: Option<Slot>) {
        let is_due = leading == Some(chain.running())
            && ctx.since(chain.progress_at) >= PING_AFTER
            && !ctx.saving.uplink.is_in_doubt;
        self.round.take_if(|(began_at, _)| !is_due || *began_at < chain.progress_at);
        self.has_failed = is_due && self.has_too_few_echoes(ctx, peers, chain.running());
    }

    fn has_too_few_echoes(&mut self, ctx: &mut Context, peers: &PeerTable, slot: Slot) -> bool {
        let Some(duty) = ctx.duty(slot) else { return false };
        let (began_at, answered) = self.round.get_or_insert((ctx.now, BTreeSet::new()));
        let silent = Vec::from_iter(duty.witnesses.into_iter().filter(|id| !answered.contains(id)));
        if silent.len() <= duty.rule.spare() {
            return false;
        }
        if self.ping.due(ctx.now, PING_EVERY) {
            ctx.send(silent, Delivery::LatestOnly, Message::Ping { sent_us: ctx.now.micros(), padding: Vec::new() });
        }
        ctx.since(*began_at) > 2 * peers.lag_of_duty(ctx, slot) + ctx.saving.uplink.slack() + ECHO_MARGIN
    }
}
