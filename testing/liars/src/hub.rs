//! A hub whose pools reach the witnesses at once, so that no second hub steps in, and the leader late, twice or never.

use tidewater_protocol::{Message, Moment, Output, Span};

use crate::{Lie, stage::Stage};

/// Under [`Lie::TricklePools`], the time between pools. No stream stands still for long.
const TRICKLE: Span = Span::from_ms(30);
/// Under [`Lie::ShufflePools`], the longest that a pool is held.
const SHUFFLE_MS: u64 = 300;
const MAX_HELD: usize = 10_000;

#[derive(Default)]
pub struct Hub {
    /// Each with the time at which it leaves.
    held: Vec<(Moment, Output)>,
    /// When the next pool trickles through.
    next_at: Moment,
}

impl Hub {
    /// Gives `output` back, unless it is a pool for the leader that the hub keeps.
    pub fn send(&mut self, stage: &mut Stage, output: Output) -> Option<Output> {
        let lie = [Lie::TricklePools, Lie::ShufflePools].into_iter().find(|lie| stage.is_on(*lie));
        let (Some(lie), Output::Send { to, delivery, message: pool @ Message::Pool { slot, .. } }) = (lie, &output)
        else {
            return Some(output);
        };
        if to.len() > 1 {
            return Some(output);
        }
        stage.report(lie, *slot, Vec::new());
        let (now, send) =
            (stage.now.at, || Output::Send { to: to.clone(), delivery: *delivery, message: pool.clone() });
        if lie == Lie::TricklePools {
            self.next_at = now.max(self.next_at + TRICKLE);
            self.held.push((self.next_at, send()));
        } else {
            for _ in 0..stage.rng.u8(0..3) {
                let late_ms = if stage.rng.bool() { stage.rng.u64(..SHUFFLE_MS) } else { 0 };
                self.held.push((now + Span::from_ms(late_ms), send()));
            }
        }
        self.held.truncate(MAX_HELD);
        None
    }

    /// The pools that have waited long enough.
    pub fn release(&mut self, stage: &Stage) -> Vec<Output> {
        self.held.extract_if(.., |(at, _)| *at <= stage.now.at).map(|(_, pool)| pool).collect()
    }

    pub fn deadline(&self) -> Moment {
        self.held.iter().map(|(at, _)| *at).min().unwrap_or(Moment::NEVER)
    }
}
