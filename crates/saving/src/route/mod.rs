//! The way of a gateway's batches to the leader and the witnesses.
//!
//! A message costs a machine as much as ten thousand bytes, and no one machine should send much of the log ten times over. So
//! [`Route::choose`] goes by how much the gateway sends, and by its neighbours:
//!
//! | Gateway | Way | Messages to those on duty |
//! | --- | --- | --- |
//! | Quiet | The leader inlines its batches, whole or [coded] | One for each batch |
//! | Light, with many neighbours and a witness near it or the leader | That is its [hub], and copies pools of batches | Two for each batch |
//! | Any other | It copies them itself | Eleven for each batch |
//!
//! A gateway also leaves its hubs for a slot in which the leader lacks one of its batches. Where two gateways disagree, it only
//! costs messages.

pub mod coded;
pub mod hub;
pub mod pooling;

use tidewater_messages::{Delivery, Message, PooledBatch, Presence};
use tidewater_rules::{Duty, GatewayId, MAX_LIARS, Slot};
use tidewater_time::{Moment, MovingAverage, RateLimiter, Span};

use self::pooling::{Hubs, Pooling};
use crate::{Context, Peers, distance::FEW_GATEWAYS};

/// From this rate on, a gateway's batches fill datagrams by themselves. A hub would save little, and have much to send.
const HEAVY_BYTES_PER_S: u64 = 300_000;
/// The most that a gateway hands to hubs, while its rate has yet to show that it is heavy.
const POOLED_BYTES_PER_S: u64 = 2 * HEAVY_BYTES_PER_S;
/// A heavy gateway sends more often, as long as each batch has this much.
const FILLED_BYTES: u64 = 2_400;
/// A larger batch has a large transaction, which would hold up the rest of a pool.
const MAX_POOLED_BYTES: usize = 40 << 10;

/// What is assumed of a line while nobody has met a limit.
const ASSUMED_BYTES_PER_S: u64 = 125_000_000;
/// What is inlined and the relay may take this share of a leader's line together. With more, each stall of the leader takes long to
/// clear. Nearby gateways get the second share, since they send batches far more often.
const LINE_PERCENTS: (u64, u64) = (25, 55);
/// A gateway's rate shows a surge late. Meanwhile it gets no more inlined or pooled than twice the limit, and this much of that at once.
const BURST: Span = Span::from_ms(30);

/// Eleven copies of this take a quarter of a gigabit.
const BUSY_BYTES_PER_S: u32 = 2_800_000;
/// At most one gateway in this many is spared the relay for that, so the others' shares hardly grow.
const BUSIEST_ONE_IN: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    Inlined,
    Pooled(Hubs),
    Copied,
}

#[derive(Default)]
pub(crate) struct Route {
    pub pooling: Pooling,
    /// What its users send.
    forwarded: MovingAverage,
    /// The running slot, and the rate up to which its leader inlines a gateway's batches. The next leader inlines none,
    /// since it begins with a backlog.
    allowance: (Slot, u64),
    inlined: RateLimiter,
    pooled: RateLimiter,
    /// It is light and has hubs for the running slot, so its batches cost those on duty little.
    pub has_hubs: bool,
}

impl Route {
    pub fn note(&mut self, now: Moment, bytes: usize) {
        self.forwarded.add(now, bytes);
    }

    pub fn bytes_per_s(&self, now: Moment) -> u32 {
        self.forwarded.within(now, Span::from_ms(1_000)).try_into().unwrap_or(u32::MAX)
    }

    /// Works out its allowance and its hubs, while `slot` runs.
    pub fn plan(&mut self, ctx: &mut Context, peers: &dyn Peers, slot: Slot) {
        let Some(duty) = ctx.duty(slot) else { return };
        let (presences, gateways) = (peers.presences(ctx.now), peers.audience().len());
        self.allowance = (slot, allowance(ctx, &presences, gateways, &duty));
        self.pooling.plan(ctx, if gateways > FEW_GATEWAYS { &presences } else { &[] });
        self.has_hubs = self.hubs(ctx, slot).is_some();
        if self.has_hubs {
            ctx.prepare_secrets(peers.audience());
        }
    }

    fn hubs(&self, ctx: &Context, slot: Slot) -> Option<Hubs> {
        let is_light = u64::from(self.bytes_per_s(ctx.now)) < HEAVY_BYTES_PER_S && self.pooled.debt(ctx.now) < BURST;
        self.pooling.hubs(ctx, slot).filter(|hubs| is_light || hubs.second.is_none())
    }

    /// The least time between its batches.
    pub fn batch_period(&self, ctx: &Context) -> Span {
        let filled_in = Span::from_ms(1_000) * FILLED_BYTES / u64::from(self.bytes_per_s(ctx.now)).max(1);
        let short = ctx.distance.short_batch_period();
        if self.has_hubs { short } else { filled_in.max(short).min(ctx.distance.batch_period()) }
    }

    /// The way of its next batch, which has `bytes`.
    pub fn choose(&mut self, ctx: &Context, slot: Slot, bytes: usize) -> Way {
        let (rate, (planned, allowance)) = (u64::from(self.bytes_per_s(ctx.now)), self.allowance);
        if slot == planned && rate < allowance && self.inlined.debt(ctx.now) < BURST {
            self.inlined.charge(ctx.now, bytes as u64, 2 * allowance);
            return Way::Inlined;
        }
        let Some(hubs) = self.hubs(ctx, slot).filter(|_| bytes <= MAX_POOLED_BYTES) else { return Way::Copied };
        self.pooled.charge(ctx.now, hubs.second.map_or(0, |_| bytes as u64), POOLED_BYTES_PER_S);
        Way::Pooled(hubs)
    }

    /// Sends a new batch that the witnesses will need.
    pub fn send(&mut self, ctx: &mut Context, slot: Slot, batch: PooledBatch) {
        match self.choose(ctx, slot, batch.size()) {
            Way::Inlined => inline(ctx, slot, batch),
            Way::Pooled(hubs) => hubs.hand(ctx, slot, batch),
            Way::Copied => {
                let Some(duty) = ctx.duty(slot) else { return };
                let copy = send_to_duty(ctx, &duty, batch.size(), |copied| batch.into_forward(slot, copied));
                let own = copy.filter(|_| ctx.witnesses(slot));
                ctx.loopback.extend(own);
            }
        }
    }
}

fn inline(ctx: &mut Context, slot: Slot, batch: PooledBatch) {
    ctx.send(ctx.leader(slot), Delivery::Urgent, batch.into_forward(slot, false));
}

/// Sends the leader a batch or a pool of `bytes`, and the other witnesses too if its line affords that. Gives their copy.
///
/// The leader gets it last. Else a sender that stalls between two sends would hold up a whole fragment, and not just its own part.
fn send_to_duty(
    ctx: &mut Context,
    duty: &Duty,
    bytes: usize,
    message: impl FnOnce(bool) -> Message,
) -> Option<Message> {
    let copied = ctx.uplink.affords_batch_copies(ctx.now, bytes * duty.witnesses.len());
    let message = message(copied);
    if copied {
        // A witness needs every gateway's copy. Under loss in runs, some light one would always be missing. A hub's next pool
        // soon mends its last.
        let is_lone = ctx.loss.is_heavy_in_runs() && matches!(message, Message::Forward { .. });
        let delivery = if is_lone { Delivery::Urgent } else { Delivery::Redundant };
        ctx.send_keys(ctx.keys(duty.witnesses), delivery, message.clone());
    }
    ctx.send([duty.leader], Delivery::Urgent, message.clone());
    copied.then_some(message)
}

/// The rate of a gateway's line. One that has not met a limit is taken to be like those that have, if liars alone cannot say so.
fn line_of(presences: &[(GatewayId, &Presence)], gateway: GatewayId) -> u64 {
    let mut known = Vec::from_iter(presences.iter().map(|(id, said)| (said.line_bytes_per_s, *id)));
    known.retain(|(rate, _)| *rate > 0);
    known.sort_unstable();
    let own = known.iter().find(|(_, id)| *id == gateway).map(|(rate, _)| *rate);
    own.unwrap_or(known.get(MAX_LIARS).map_or(u64::MAX, |(rate, _)| *rate).min(ASSUMED_BYTES_PER_S))
}

/// The rate up to which the leader inlines one gateway's batches. It is mostly an even share of what its line can spare.
fn allowance(ctx: &Context, presences: &[(GatewayId, &Presence)], gateways: usize, duty: &Duty) -> u64 {
    let is_short = ctx.distance.is_short();
    // Few gateways' copies are few. Loss in runs calls for more parity than the leader's line has room for.
    if (gateways <= FEW_GATEWAYS && !is_short) || ctx.loss.is_heavy_in_runs() {
        return 0;
    }
    // On a LAN, a faster line gains nothing, since its loop is the limit.
    let line = line_of(presences, duty.leader).min(if is_short { ASSUMED_BYTES_PER_S } else { u64::MAX });
    let whole = ctx.loss.payload_of(line / 100 * LINE_PERCENTS.1) / duty.witnesses.len() as u64;
    if is_short && gateways <= FEW_GATEWAYS && line >= ASSUMED_BYTES_PER_S && ctx.uplink.log_bytes_per_s < whole {
        // With hardly anyone to relay to, it has room for the whole log, and a busy gateway's copies would cost more.
        return whole;
    }
    let share = line / 100 * if is_short { LINE_PERCENTS.1 } else { LINE_PERCENTS.0 };
    // The relay takes half as much again as the log.
    let budget = ctx.loss.payload_of(share).saturating_sub(ctx.uplink.log_bytes_per_s * 3 / 2);
    budget / (duty.witnesses.len() * gateways.max(1)) as u64
}

/// The few gateways whose copies take so much of their lines that the relay would not fit beside them.
pub fn busiest(ctx: &Context, peers: &dyn Peers) -> Vec<GatewayId> {
    let mut rates =
        Vec::from_iter(peers.presences(ctx.now).into_iter().map(|(id, presence)| (presence.forwarded_bytes_per_s, id)));
    rates.sort_unstable();
    let few = rates.iter().rev().take(rates.len() / BUSIEST_ONE_IN);
    few.filter(|(rate, _)| *rate >= BUSY_BYTES_PER_S).map(|(_, id)| *id).collect()
}
