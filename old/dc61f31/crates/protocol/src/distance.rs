//! How long pieces and fragments are gathered. It follows from the distance between gateways and from the line.
//!
//! Each piece and each fragment costs the same messages whatever it holds, so gathering may add a fixed share to the trip.
//! In a large set, a wait far beyond what the distance explains lengthens them, so that saturated gateways on duty get fewer messages.

use crate::{Loss, Span};

const PIECE_PERIODS: (Span, Span) = (Span::from_micros(500), Span::from_ms(12));
const CUT_PERIODS: (Span, Span) = (Span::from_micros(750), Span::from_ms(25));
/// Sound gateways save within three and a half round trips, or this.
const LEAST_SOUND_WAIT: Span = Span::from_ms(8);
/// The piece period grows by a third of any longer wait, up to this, and the cut period by a quarter of that.
const MAX_EASING: Span = Span::from_ms(28);
/// Within this round trip, a further leg costs less than the messages that would save it.
const NEARBY: Span = Span::from_ms(3);
/// The fixed timers allow for round trips up to this.
const FAR: Span = Span::from_ms(600);
/// In a set up to this size, the gateways' pieces and their copies are few.
pub(crate) const FEW_GATEWAYS: usize = 16;
/// In a larger one than this, they are most of what those on duty get, even with no loss.
const MANY_GATEWAYS: usize = 48;

#[derive(Clone, Copy)]
pub(crate) struct Distance {
    /// See [`crate::Input::Distance`], [`crate::Input::PresentRoundTrip`] and [`crate::Input::ShortestTick`].
    pub round_trip: Span,
    pub present_round_trip: Span,
    pub shortest_tick: Span,
    /// How long its transactions have lately taken from forwarded to saved.
    pub wait: Span,
    /// A piece is gathered for so many sixths of the round trip.
    piece_sixths: u64,
    has_many_gateways: bool,
}

impl Default for Distance {
    /// Between cities.
    fn default() -> Distance {
        Distance {
            round_trip: Span::from_ms(12),
            present_round_trip: Span::ZERO,
            shortest_tick: Span::ZERO,
            wait: Span::ZERO,
            piece_sixths: 2,
            has_many_gateways: false,
        }
    }
}

impl Distance {
    /// Under loss a short piece takes three datagrams, and in runs a dozen. Those of many gateways would bury the ones on duty.
    pub fn follow_loss(&mut self, loss: Loss, gateways: usize) {
        let for_loss = u64::from(loss.is_heavy()) + 2 * u64::from(loss.is_heavy_in_runs());
        self.has_many_gateways = gateways > MANY_GATEWAYS;
        self.piece_sixths = 2 + u64::from(self.has_many_gateways) + if gateways > FEW_GATEWAYS { for_loss } else { 0 };
    }

    /// The least time between a gateway's pieces.
    pub fn piece_period(self) -> Span {
        (self.round_trip * self.piece_sixths / 6).clamp(PIECE_PERIODS.0, PIECE_PERIODS.1).max(self.shortest_tick)
            + self.easing()
    }

    /// The least time between a leader's fragments.
    pub fn cut_period(self) -> Span {
        (self.round_trip / 4).clamp(CUT_PERIODS.0, CUT_PERIODS.1).max(self.shortest_tick) + self.easing() / 4
    }

    fn easing(self) -> Span {
        let excess = self.wait.saturating_sub(LEAST_SOUND_WAIT.max(self.round_trip * 7 / 2));
        if self.has_many_gateways { MAX_EASING.min(excess / 3) } else { Span::ZERO }
    }

    /// How much longer each round trip takes than the fixed timers allow for.
    pub fn excess(self) -> Span {
        self.round_trip.max(self.present_round_trip).saturating_sub(FAR)
    }

    /// Whether the leader had better carry all pieces and collect all receipts.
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
            let distance = Distance { wait: Span::from_ms(wait_ms), has_many_gateways: true, ..Distance::default() };
            (distance.piece_period().ms(), distance.cut_period().ms())
        };
        assert_eq!([0, 42, 78, 500].map(periods_ms), [(4, 3), (4, 3), (16, 6), (32, 10)]);
    }

    #[test]
    fn the_timers_allow_for_a_long_round_trip_before_it_counts_as_distance() {
        let excess = |ms| Distance { present_round_trip: Span::from_ms(ms), ..Distance::default() }.excess().ms();
        assert_eq!([600, 2_000].map(excess), [0, 1_400]);
    }

    #[test]
    fn only_many_gateways_gather_longer_under_loss() {
        let period_ms = |(datagrams, run, gateways)| {
            let mut distance = Distance::default();
            distance.follow_loss(Loss { datagrams, run }, gateways);
            distance.piece_period().ms()
        };
        assert_eq!(
            [(0.0, 1.0, 24), (0.0, 1.0, 64), (0.2, 1.25, 64), (0.2, 4.0, 64), (0.2, 4.0, 16)].map(period_ms),
            [4, 6, 8, 12, 4]
        );
    }
}
