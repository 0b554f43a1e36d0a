//! How long batches and fragments are gathered. It follows from the distance between gateways and from the line.
//!
//! Each batch and each fragment costs the same messages whatever it holds, so gathering may add a fixed share to the trip.
//! A large set is *strained* while waits exceed what the distance explains. The periods then grow and second paths wait for the
//! first to fail, so that saturated gateways on duty get fewer messages. journal/second-paths-and-periods.md has the figures.

use tidewater_time::Span;

use crate::Loss;

const BATCH_PERIODS: (Span, Span) = (Span::from_micros(500), Span::from_ms(12));
const CUT_PERIODS: (Span, Span) = (Span::from_micros(750), Span::from_ms(25));
/// Sound gateways save within three round trips, or this.
const LEAST_SOUND_WAIT: Span = Span::from_ms(8);
/// The batch period grows by a third of any longer wait, up to this, and the cut period by half as much.
const MAX_EASING: Span = Span::from_ms(28);
/// A busy hub's pool takes this long to reach another, however near that is.
const HUB_MARGIN: Span = Span::from_ms(2);
const CALM_MARGIN: Span = Span::from_ms(25);
/// Within this round trip, a further leg costs less than the messages that would save it.
const NEARBY: Span = Span::from_ms(3);
/// The fixed timers allow for round trips up to this. A clean handoff takes two of them, and is given 725 ms.
const FAR: Span = Span::from_ms(250);
/// In a set up to this size, the gateways' batches and their copies are few.
pub(crate) const FEW_GATEWAYS: usize = 16;
/// In a larger one than this, they are most of what those on duty get, even with no loss.
const MANY_GATEWAYS: usize = 48;

#[derive(Clone, Copy)]
pub struct Distance {
    /// See [`crate::NetEstimate`].
    pub round_trip: Span,
    pub shortest_tick: Span,
    /// How long its transactions have lately taken from forwarded to saved.
    pub(crate) wait: Span,
    pub(crate) loss: Loss,
    pub(crate) gateways: usize,
}

impl Default for Distance {
    /// Between cities.
    fn default() -> Distance {
        let (shortest_tick, wait, loss, gateways) = Default::default();
        Distance { round_trip: Span::from_ms(12), shortest_tick, wait, loss, gateways }
    }
}

impl Distance {
    /// So many twelfths of the round trip, within `bounds` and what the line bears.
    fn period(self, twelfths: u64, bounds: (Span, Span)) -> Span {
        (self.round_trip * twelfths / 12).clamp(bounds.0, bounds.1).max(self.shortest_tick)
    }

    /// The least time between a gateway's batches. Under loss a short one takes three datagrams, and in runs a dozen. Those
    /// of many gateways would bury the ones on duty.
    pub fn batch_period(self) -> Span {
        let (is_heavy, in_runs) = (u64::from(self.loss.is_heavy()), u64::from(self.loss.is_heavy_in_runs()));
        let twelfths = match self.gateways {
            ..=FEW_GATEWAYS => 4,
            gateways => 4 + 2 * u64::from(gateways > MANY_GATEWAYS) + 2 * is_heavy + 4 * in_runs,
        };
        self.period(twelfths, BATCH_PERIODS) + self.easing()
    }

    /// The same where batches are pooled, or are few for their bytes.
    pub(crate) fn short_batch_period(self) -> Span {
        let twelfths = 4 + u64::from(self.gateways > FEW_GATEWAYS && self.loss.is_heavy_in_runs());
        self.period(twelfths, BATCH_PERIODS) + self.easing()
    }

    /// The longest time between a hub's pools. Its next receipt is overdue by then, though syncs vary.
    pub(crate) fn pool_period(self) -> Span {
        self.cut_period() * 7 / 4
    }

    /// The least time between a leader's fragments. Each costs everyone on duty ten sends, and more with many gateways to answer.
    pub fn cut_period(self) -> Span {
        self.period(if self.gateways > MANY_GATEWAYS { 6 } else { 3 }, CUT_PERIODS) + self.easing() / 2
    }

    fn unexplained_wait(self) -> Span {
        self.wait.saturating_sub(LEAST_SOUND_WAIT.max(3 * self.round_trip))
    }

    fn easing(self) -> Span {
        if self.gateways > MANY_GATEWAYS { MAX_EASING.min(self.unexplained_wait() / 3) } else { Span::ZERO }
    }

    pub(crate) fn is_strained(self) -> bool {
        self.gateways > FEW_GATEWAYS && self.unexplained_wait() > Span::ZERO
    }

    /// How long a second hub waits for the first one's pool. Usually the two race, so that a hub which stalls delays nobody.
    pub(crate) fn hub_patience(self) -> Span {
        if self.is_strained() { self.pool_period() + HUB_MARGIN + self.easing() } else { Span::ZERO }
    }

    /// Whether its users' waits are about what the distance explains. Only then does a sudden delay point to one machine, and not
    /// to the load.
    pub fn is_calm(self) -> bool {
        self.wait <= CALM_MARGIN + 3 * self.round_trip
    }

    /// Whether a detour by a gateway that is this round `trip` away adds little to a wait.
    pub fn is_near(self, trip: Span) -> bool {
        trip < NEARBY.max(self.round_trip / 3)
    }

    /// How much longer each round trip takes than the fixed timers allow for.
    pub fn excess(self) -> Span {
        self.round_trip.saturating_sub(FAR)
    }

    /// Whether the leader had better inline all batches and collect all receipts.
    pub fn is_short(self) -> bool {
        self.round_trip < NEARBY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_wait_beyond_the_distance_lengthens_the_periods() {
        let periods_ms = |wait_ms| {
            let distance = Distance { wait: Span::from_ms(wait_ms), gateways: 64, ..Distance::default() };
            (distance.batch_period().ms(), distance.cut_period().ms())
        };
        assert_eq!([0, 36, 72, 500].map(periods_ms), [(6, 6), (6, 6), (18, 12), (34, 20)]);
    }

    #[test]
    fn the_timers_grow_with_a_long_round_trip() {
        let excess = |ms| Distance { round_trip: Span::from_ms(ms), ..Distance::default() }.excess().ms();
        assert_eq!([250, 370, 2_000].map(excess), [0, 120, 1_750]);
    }

    #[test]
    fn only_many_gateways_gather_longer_under_loss() {
        let period_ms = |(datagrams, run, gateways)| {
            Distance { loss: Loss { datagrams, run }, gateways, ..Distance::default() }.batch_period().ms()
        };
        assert_eq!(
            [(0.0, 1.0, 24), (0.0, 1.0, 64), (0.2, 1.25, 64), (0.2, 4.0, 64), (0.2, 4.0, 16)].map(period_ms),
            [4, 6, 8, 12, 4]
        );
    }
}
