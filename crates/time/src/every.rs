//! A timer for what is done again and again.

use crate::{Moment, Span};

/// Says when something periodic is due.
#[derive(Default)]
pub struct Every(Option<Moment>);

impl Every {
    /// True at the first call, and then once `period` has passed since it was last true.
    pub fn due(&mut self, now: Moment, period: Span) -> bool {
        let due = self.0.is_none_or(|last| now >= last + period);
        if due {
            self.0 = Some(now);
        }
        due
    }

    pub fn next(&self, period: Span) -> Moment {
        self.0.map_or(Moment::START, |last| last + period)
    }
}
