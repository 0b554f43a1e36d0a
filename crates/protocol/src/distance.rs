//! How long pieces and fragments are gathered. It follows from the distance between gateways alone, so a wait cannot feed itself.
//!
//! Each piece and each fragment costs the same messages whatever it holds, so gathering may add a fixed share to the trip.

use crate::Span;

const PIECE_PERIODS: (Span, Span) = (Span::from_micros(500), Span::from_ms(10));
const CUT_PERIODS: (Span, Span) = (Span::from_micros(750), Span::from_ms(25));
/// Within this round trip, a further leg costs less than the messages that would save it.
const NEARBY: Span = Span::from_ms(3);

/// The least round trip on a typical link between gateways.
#[derive(Clone, Copy)]
pub(crate) struct Distance(pub Span);

impl Default for Distance {
    /// Between cities.
    fn default() -> Distance {
        Distance(Span::from_ms(12))
    }
}

impl Distance {
    /// The least time between a gateway's pieces.
    pub fn piece_period(self) -> Span {
        (self.0 / 3).clamp(PIECE_PERIODS.0, PIECE_PERIODS.1)
    }

    /// The least time between a leader's fragments.
    pub fn cut_period(self) -> Span {
        (self.0 / 4).clamp(CUT_PERIODS.0, CUT_PERIODS.1)
    }

    /// Whether the leader had better carry all pieces and collect all receipts.
    pub fn is_short(self) -> bool {
        self.0 < NEARBY
    }
}
