//! How long batches and fragments are gathered. It follows from the distance between gateways and from the line.
//!
//! Each batch and each fragment costs the same messages whatever it holds, so gathering may add a fixed share to the trip.
//! No wait enters into it, since longer batches would then feed on the delay that they cause.

use tidewater_time::Span;

use crate::Loss;

const BATCH_PERIODS: (Span, Span) = (Span::from_micros(500), Span::from_ms(12));
const CUT_PERIODS: (Span, Span) = (Span::from_micros(750), Span::from_ms(25));
/// A busy hub takes this long to answer, however near it is.
const LEAST_HUB_MARGIN: Span = Span::from_ms(3);
/// Within this round trip, a further leg costs less than the messages that would save it.
const NEARBY: Span = Span::from_ms(3);
/// The fixed timers allow for round trips up to this.
const FAR: Span = Span::from_ms(600);
/// In a set up to this size, the gateways' batches and their copies are few.
pub(crate) const FEW_GATEWAYS: usize = 16;
/// In a larger one than this, they are most of what those on duty get, even with no loss.
const MANY_GATEWAYS: usize = 48;

#[derive(Clone, Copy)]
pub struct Distance {
    /// See [`crate::NetEstimate`].
    pub round_trip: Span,
    pub present_round_trip: Span,
    pub shortest_tick: Span,
    pub(crate) loss: Loss,
    pub(crate) gateways: usize,
    /// It has neighbours that pool batches.
    pub(crate) has_hubs: bool,
}

impl Default for Distance {
    /// Between cities.
    fn default() -> Distance {
        let (present_round_trip, shortest_tick, loss, gateways, has_hubs) = Default::default();
        Distance { round_trip: Span::from_ms(12), present_round_trip, shortest_tick, loss, gateways, has_hubs }
    }
}

impl Distance {
    /// So many twelfths of the round trip, within `bounds` and what the line bears.
    fn period(self, twelfths: u64, bounds: (Span, Span)) -> Span {
        (self.round_trip * twelfths / 12).clamp(bounds.0, bounds.1).max(self.shortest_tick)
    }

    /// The least time between a gateway's batches. Under loss a short one takes three datagrams, and in runs a dozen. Without
    /// hubs, those of many gateways would bury the ones on duty.
    pub fn batch_period(self) -> Span {
        let (is_heavy, in_runs) = (u64::from(self.loss.is_heavy()), u64::from(self.loss.is_heavy_in_runs()));
        let twelfths = match self.gateways {
            ..=FEW_GATEWAYS => 4,
            _ if self.has_hubs => 3 + 2 * in_runs,
            gateways => 4 + 2 * u64::from(gateways > MANY_GATEWAYS) + 2 * is_heavy + 4 * in_runs,
        };
        self.period(twelfths, BATCH_PERIODS)
    }

    /// The least time between a hub's pools.
    pub fn pool_period(self) -> Span {
        self.period(if self.loss.is_heavy_in_runs() { 4 } else { 2 }, BATCH_PERIODS)
    }

    /// The least time between a leader's fragments.
    pub fn cut_period(self) -> Span {
        self.period(3, CUT_PERIODS)
    }

    /// How long a hub has to confirm a batch, beyond the round trip to it.
    pub fn hub_patience(self) -> Span {
        self.pool_period() + LEAST_HUB_MARGIN.max(self.round_trip / 3)
    }

    /// Whether a detour by a gateway that is this round `trip` away adds little to a wait.
    pub fn is_near(self, trip: Span) -> bool {
        trip < NEARBY.max(self.round_trip / 3)
    }

    /// How much longer each round trip takes than the fixed timers allow for.
    pub fn excess(self) -> Span {
        self.round_trip.max(self.present_round_trip).saturating_sub(FAR)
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
    fn the_timers_allow_for_a_long_round_trip_before_it_counts_as_distance() {
        let excess = |ms| Distance { present_round_trip: Span::from_ms(ms), ..Distance::default() }.excess().ms();
        assert_eq!([600, 2_000].map(excess), [0, 1_400]);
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
