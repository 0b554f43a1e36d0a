//! Whether a gateway copies its pieces to the witnesses itself, or lets the leader carry them there.
//!
//! A message costs a machine as much as ten thousand bytes, and most gateways send short pieces. So the leader carries the
//! quietest gateways' pieces inside the messages that it sends anyway, as far as its line allows, and only the busiest copy.
//! Each gateway works that out from the rates in everyone's presence. No delay enters into it, and where two disagree it only
//! costs bytes.

use tidewater_rules::{GatewayId, MAX_LIARS, Slot};

use super::roster::Roster;
use crate::{Moment, Span, context::Context, distance::FEW_GATEWAYS, pace::Fading};

/// What is assumed of a line while nobody has met a limit.
const ASSUMED_BYTES_PER_S: u64 = 125_000_000;
/// A gateway that exceeds its allowance by this much of it, or by a few transactions, copies until the surge is over.
const BURST: Span = Span::from_ms(30);
const BURST_BYTES: u64 = 4 << 10;
const SURGE_LASTS: Span = Span::from_ms(250);

/// What is carried and the relay may take this share of a leader's line together. With more, each stall of the leader takes long to
/// clear. Nearby gateways get the second share, since they send pieces far more often.
const LINE_PERCENTS: (u64, u64) = (25, 55);

/// Eleven copies of this take a quarter of a gigabit.
const BUSY_BYTES_PER_S: u32 = 2_800_000;
/// At most one gateway in this many is spared the relay for that, so the others' shares hardly grow.
const BUSIEST_ONE_IN: usize = 20;

#[derive(Default)]
pub(super) struct Carriage {
    /// What its users send.
    forwarded: Fading,
    /// The running slot, and the rate up to which its leader carries this gateway's pieces. The next leader carries none,
    /// since it begins with a backlog.
    allowance: Option<(Slot, u64)>,
    /// When what was carried so far will be within the allowance.
    paid_at: Moment,
    surge_until: Moment,
}

impl Carriage {
    pub fn note(&mut self, now: Moment, bytes: usize) {
        self.forwarded.add(now, bytes);
    }

    pub fn bytes_per_s(&self, now: Moment) -> u32 {
        self.forwarded.within(now, Span::from_ms(1_000)).try_into().unwrap_or(u32::MAX)
    }

    /// Works out its allowance for the running `slot`.
    pub fn plan(&mut self, ctx: &Context, roster: &Roster, slot: Slot) {
        let saves_messages = roster.audience.len() > FEW_GATEWAYS || ctx.distance.is_short();
        // Loss in runs calls for more parity than the leader's line has room for.
        let is_worthwhile = saves_messages && !ctx.loss.is_heavy_in_runs();
        self.allowance = is_worthwhile.then(|| Some((slot, allowance(ctx, roster, slot)?))).flatten();
    }

    /// Whether the leader of `slot` is to carry a piece of this size.
    pub fn is_carried(&mut self, now: Moment, slot: Slot, bytes: usize) -> bool {
        let Some((_, bytes_per_s)) = self.allowance.filter(|(of, _)| *of == slot) else { return false };
        let time_for = |bytes: u64| Span::from_micros(bytes * 1_000_000 / bytes_per_s.max(1));
        let paid_at = self.paid_at.max(now) + time_for(bytes as u64);
        if paid_at > now + BURST + time_for(BURST_BYTES) {
            self.surge_until = now + SURGE_LASTS;
        } else {
            self.paid_at = paid_at;
        }
        now >= self.surge_until
    }
}

/// The few gateways whose copies take so much of their lines that the relay would not fit beside them.
pub(super) fn busiest(ctx: &Context, roster: &Roster) -> Vec<GatewayId> {
    let mut rates = Vec::from_iter(roster.alive(ctx.now).map(|(id, presence)| (presence.forwarded_bytes_per_s, id)));
    rates.sort_unstable();
    let few = rates.iter().rev().take(rates.len() / BUSIEST_ONE_IN);
    few.filter(|(rate, _)| *rate >= BUSY_BYTES_PER_S).map(|(_, id)| *id).collect()
}

/// The rate of the leader's line. One that has not met a limit is taken to be like those that have, if liars alone cannot say so.
fn line_of(ctx: &Context, roster: &Roster, leader: GatewayId) -> u64 {
    let known = || roster.alive(ctx.now).filter(|(_, presence)| presence.line_bytes_per_s > 0);
    let mut rates = Vec::from_iter(known().map(|(_, presence)| presence.line_bytes_per_s));
    rates.sort_unstable();
    let own = known().find(|(id, _)| *id == leader).map(|(_, presence)| presence.line_bytes_per_s);
    own.or(rates.get(MAX_LIARS).map(|rate| ASSUMED_BYTES_PER_S.min(*rate))).unwrap_or(ASSUMED_BYTES_PER_S)
}

/// `None` if the leader cannot carry this gateway along with all the quieter ones.
fn allowance(ctx: &Context, roster: &Roster, slot: Slot) -> Option<u64> {
    let (me, duty) = (ctx.me?, ctx.duty(slot)?);
    let percent = if ctx.distance.is_short() { LINE_PERCENTS.1 } else { LINE_PERCENTS.0 };
    let share = line_of(ctx, roster, duty.leader) / 100 * percent;
    // Loss at most doubles what the leader sends, and the relay takes half as much again as the log.
    let payload = (share as f32 / (1.0 + (50.0 * ctx.loss.datagrams).min(1.0))) as u64;
    let budget = payload.saturating_sub(ctx.line.log_bytes_per_s * 3 / 2) / duty.witnesses.len() as u64;
    let rates = || roster.alive(ctx.now).map(|(id, presence)| (u64::from(presence.forwarded_bytes_per_s), id));
    let own = rates().find(|(_, id)| *id == me)?;
    let with_quieter: u64 = rates().filter(|other| *other <= own).map(|(rate, _)| rate).sum();
    (with_quieter <= budget).then(|| own.0 + own.0 / 2 + budget / (4 * rates().count() as u64))
}
