//! A hub that confirms each batch at once, and then passes it on late, twice or never.

use std::collections::BTreeMap;

use tidewater_protocol::{Checked, Input, Message, Moment, Span};
use tidewater_rules::PublicKey;

use crate::{Lie, stage::Stage};

/// Under [`Lie::TricklePools`], the time between one gateway's batches. Its stream never stands still for long.
const TRICKLE: Span = Span::from_ms(30);
/// Under [`Lie::ShufflePools`], the longest that a batch is held.
const SHUFFLE_MS: u64 = 300;
const MAX_HELD: usize = 10_000;

#[derive(Default)]
pub struct Hub {
    /// Each with the time at which the honest node gets it.
    held: Vec<(Moment, Checked)>,
    /// When each gateway's next batch trickles through.
    next_at: BTreeMap<PublicKey, Moment>,
}

impl Hub {
    /// Gives `input` back, unless it is a batch that the hub keeps.
    pub fn admit(&mut self, stage: &mut Stage, input: Input) -> Option<Input> {
        let lie = [Lie::TricklePools, Lie::ShufflePools].into_iter().find(|lie| stage.is_on(*lie));
        let (Some(lie), Input::Message(checked)) = (lie, &input) else { return Some(input) };
        let Message::ToHub { slot, batch } = checked.message() else { return Some(input) };
        stage.report(lie, *slot, Vec::new());
        stage.send(vec![checked.sender()], Message::Pooled { slot: *slot, to: batch.to, is_full: false });
        let now = stage.now.at;
        if lie == Lie::TricklePools {
            let next_at = self.next_at.entry(checked.sender()).or_default();
            *next_at = now.max(*next_at + TRICKLE);
            self.held.push((*next_at, checked.clone()));
        } else {
            for _ in 0..stage.rng.u8(0..3) {
                let late_ms = if stage.rng.bool() { stage.rng.u64(..SHUFFLE_MS) } else { 0 };
                self.held.push((now + Span::from_ms(late_ms), checked.clone()));
            }
        }
        self.held.truncate(MAX_HELD);
        None
    }

    /// The batches that have waited long enough.
    pub fn release(&mut self, stage: &Stage) -> Vec<Input> {
        self.held.extract_if(.., |(at, _)| *at <= stage.now.at).map(|(_, batch)| Input::Message(batch)).collect()
    }

    pub fn deadline(&self) -> Moment {
        self.held.iter().map(|(at, _)| *at).min().unwrap_or(Moment::NEVER)
    }
}
