//! Whether the machines on duty have cores to spare.
//!
//! Short batches and copies straight to the witnesses save about 7 ms, for three times the messages. Where threads must wait
//! for a core, those messages cost far more than that. So gateways spare messages until leaders have shown that they need not.
//!
//! A leader has the most to do either way, so only a turn as leader shows room, while any duty can show a lack of it. A verdict
//! stands for a minute, so the choice cannot swing faster.

use borsh::{BorshDeserialize, BorshSerialize};

use super::roster::Roster;
use crate::{Moment, Span, context::Context};

/// A machine is crowded if its receiving thread waits for a core for this share of the time. A wrong verdict of crowded
/// is much the cheaper mistake.
const CROWDED_PERCENT: u8 = 2;
/// With headroom, batches shrink to about this. Shorter ones gain under a millisecond.
pub(super) const SHORT_BATCH: Span = Span::from_micros(1_500);
const VERDICT_STANDS: Span = Span::from_ms(60_000);

/// What a gateway has found of its own machine on duty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Headroom {
    #[default]
    Unknown,
    Crowded,
    /// It has led a log that grew at this rate, with cores to spare.
    Ample {
        bytes_per_s: u64,
    },
}

#[derive(Default)]
pub(super) struct Verdict {
    found: Headroom,
    until: Moment,
}

impl Verdict {
    pub fn get(&self, now: Moment) -> Headroom {
        if now < self.until { self.found } else { Headroom::Unknown }
    }

    /// Takes a reading from a time on duty. `led_bytes_per_s` is the log's rate, if it was leading.
    pub fn note(&mut self, now: Moment, waited_percent: u8, led_bytes_per_s: Option<u64>) {
        self.found = match led_bytes_per_s {
            _ if waited_percent >= CROWDED_PERCENT => Headroom::Crowded,
            Some(bytes_per_s) if self.get(now) != Headroom::Crowded => Headroom::Ample { bytes_per_s },
            _ => return,
        };
        self.until = now + VERDICT_STANDS;
    }
}

/// Whether more gateways have had room at about this rate than have been crowded.
pub(super) fn is_ample(ctx: &Context, roster: &Roster, log_bytes_per_s: u64) -> bool {
    let weigh = |headroom| match headroom {
        Headroom::Ample { bytes_per_s } if bytes_per_s >= log_bytes_per_s / 2 => 1,
        Headroom::Crowded => -1,
        _ => 0,
    };
    roster.alive(ctx.now).map(|(_, presence)| weigh(presence.headroom)).sum::<i32>() > 0
}
