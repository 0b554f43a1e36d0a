//! How long pieces and fragments are gathered. It follows from the distance between gateways and from the line, so a wait cannot feed itself.
//!
//! Each piece and each fragment costs the same messages whatever it holds, so gathering may add a fixed share to the trip.

use crate::{Loss, Span};

const PIECE_PERIODS: (Span, Span) = (Span::from_micros(500), Span::from_ms(10));
const CUT_PERIODS: (Span, Span) = (Span::from_micros(750), Span::from_ms(25));
/// Within this round trip, a further leg costs less than the messages that would save it.
const NEARBY: Span = Span::from_ms(3);

#[derive(Clone, Copy)]
pub(crate) struct Distance {
    /// See [`crate::Input::Distance`] and [`crate::Input::ShortestTick`].
    pub round_trip: Span,
    pub shortest_tick: Span,
    /// A piece is gathered for so many sixths of the round trip.
    piece_sixths: u64,
}

impl Default for Distance {
    /// Between cities.
    fn default() -> Distance {
        Distance { round_trip: Span::from_ms(12), shortest_tick: Span::ZERO, piece_sixths: 2 }
    }
}

impl Distance {
    /// Under loss a short piece takes three datagrams, and in runs a dozen. Those of many gateways would bury the ones on duty.
    pub fn follow_loss(&mut self, loss: Loss, has_many_gateways: bool) {
        let more = u64::from(loss.is_heavy()) + u64::from(loss.is_heavy_in_runs());
        self.piece_sixths = 2 + if has_many_gateways { more } else { 0 };
    }

    /// The least time between a gateway's pieces.
    pub fn piece_period(self) -> Span {
        if let us @ 1.. = tidewater_time::trial::knob("piece", 0) { return Span::from_micros(us); }
        (self.round_trip * self.piece_sixths / 6).clamp(PIECE_PERIODS.0, PIECE_PERIODS.1).max(self.shortest_tick)
    }

    /// The least time between a leader's fragments.
    pub fn cut_period(self) -> Span {
        if let us @ 1.. = tidewater_time::trial::knob("cut", 0) { return Span::from_micros(us); }
        (self.round_trip / 4).clamp(CUT_PERIODS.0, CUT_PERIODS.1).max(self.shortest_tick)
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
    fn only_many_gateways_gather_longer_under_loss() {
        let period_ms = |(datagrams, run, has_many)| {
            let mut distance = Distance::default();
            distance.follow_loss(Loss { datagrams, run }, has_many);
            distance.piece_period().ms()
        };
        assert_eq!(
            [(0.0, 1.0, true), (0.2, 1.25, true), (0.2, 4.0, true), (0.2, 4.0, false)].map(period_ms),
            [4, 6, 8, 4]
        );
    }
}
