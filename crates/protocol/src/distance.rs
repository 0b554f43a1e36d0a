//! How long pieces and fragments are gathered. It follows from the distance between gateways and from the line, so a wait cannot feed itself.
//!
//! Each piece and each fragment costs the same messages whatever it holds, so gathering may add a fixed share to the trip.

use crate::Span;

const PIECE_PERIODS: (Span, Span) = (Span::from_micros(500), Span::from_ms(10));
const CUT_PERIODS: (Span, Span) = (Span::from_micros(750), Span::from_ms(25));
/// Within this round trip, a further leg costs less than the messages that would save it.
const NEARBY: Span = Span::from_ms(3);

#[derive(Clone, Copy)]
pub(crate) struct Distance {
    /// See [`crate::Input::Distance`] and [`crate::Input::ShortestTick`].
    pub round_trip: Span,
    pub shortest_tick: Span,
}

impl Default for Distance {
    /// Between cities.
    fn default() -> Distance {
        Distance { round_trip: Span::from_ms(12), shortest_tick: Span::ZERO }
    }
}

impl Distance {
    /// The least time between a gateway's pieces.
    pub fn piece_period(self) -> Span {
        (self.round_trip / tidewater_rules::knob!("PIECES", 3)).clamp(Span::from_micros(tidewater_rules::knob!("PIECE", PIECE_PERIODS.0.micros())), PIECE_PERIODS.1).max(self.shortest_tick)
    }

    /// The least time between a leader's fragments.
    pub fn cut_period(self) -> Span {
        (self.round_trip / tidewater_rules::knob!("CUTS", 4)).clamp(Span::from_micros(tidewater_rules::knob!("CUT", CUT_PERIODS.0.micros())), CUT_PERIODS.1).max(self.shortest_tick)
    }

    /// Whether the leader had better carry all pieces and collect all receipts.
    pub fn is_short(self) -> bool {
        self.round_trip < NEARBY
    }
}
