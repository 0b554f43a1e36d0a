//! From counts of lost datagrams to the number of shards to send.
//!
//! A link is modelled as a two-state chain: a share `rate` of datagrams is lost, and one loss is followed by another
//! with chance `stay`. Independent loss is the case `stay == rate`.

use std::sync::OnceLock;

use crate::{
    Class, Micros, SECOND,
    code::{MAX_DATA_SHARDS, MAX_SHARDS},
};

/// Estimates are rounded up to these steps, which adds a margin and lets all links share a few tables.
const RATES: [f32; 18] = [
    0.001, 0.002, 0.005, 0.01, 0.02, 0.035, 0.055, 0.08, 0.105, 0.13, 0.155, 0.185, 0.215, 0.25, 0.29, 0.34, 0.41, 0.5,
];
const STAY_STEPS: usize = 34;
const STAY_STEP: f32 = 0.025;
/// How many datagrams of its own evidence the node-wide prior is worth to a link.
const PRIOR_WEIGHT: f32 = 1000.0;
const MEMORY_DATAGRAMS: f32 = 4000.0;
const HALF_LIFE: Micros = 4 * SECOND;

/// Counts that fade with time and with newer counts.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub datagrams: f32,
    pub lost: f32,
    pub bursts: f32,
    pub at: Micros,
}

impl Tally {
    fn scaled(self, factor: f32) -> Self {
        Self { datagrams: self.datagrams * factor, lost: self.lost * factor, bursts: self.bursts * factor, ..self }
    }

    pub fn at_most(self, datagrams: f32) -> Self {
        if self.datagrams > datagrams { self.scaled(datagrams / self.datagrams) } else { self }
    }

    pub fn aged(self, now: Micros) -> Self {
        let half_lives = now.saturating_sub(self.at) as f32 / HALF_LIFE as f32;
        Self { at: self.at.max(now), ..self.scaled((-half_lives).exp2()) }
    }

    fn plus(self, other: Self) -> Self {
        let (datagrams, lost) = (self.datagrams + other.datagrams, self.lost + other.lost);
        Self { datagrams, lost, bursts: self.bursts + other.bursts, ..self }
    }

    pub fn add(&mut self, new: Self) {
        *self = self.aged(new.at).plus(new).at_most(MEMORY_DATAGRAMS);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Loss {
    pub rate: f32,
    pub stay: f32,
}

impl Loss {
    /// A link's own counts, pooled with the node's unless they show that this link is different.
    pub fn estimate(own: Tally, node: Tally) -> Self {
        let expected = own.datagrams * node.bursts / node.datagrams.max(1.0);
        let differs = (own.bursts - expected).abs() > 3.0 * expected.sqrt() + 2.0;
        // One or two bursts are an accident, such as a full socket buffer, and say nothing about the next message.
        if own.bursts < 2.5 && (differs || node.bursts < 2.5) {
            return Self::default();
        }
        let all = if differs { own } else { own.plus(node.at_most(PRIOR_WEIGHT)) };
        let (rate, stay) = (all.lost / all.datagrams, 1.0 - all.bursts / all.lost);
        // One standard error on top, which matters only while there is little evidence.
        let rate = (rate * (1.0 + ((1.0 - rate) / all.bursts).sqrt())).min(0.95);
        let stay = stay + (stay.max(0.0) * (1.0 - stay) / all.lost).sqrt();
        Self { rate, stay: stay.clamp(rate, 0.95) }
    }

    /// How many shards to send so that `needed` of them, at most `MAX_DATA_SHARDS`, are likely to arrive.
    pub fn shards(self, class: Class, needed: usize) -> usize {
        type Table = OnceLock<Box<[u16; MAX_DATA_SHARDS + 1]>>;
        static TABLES: [[[Table; 3]; STAY_STEPS + 1]; RATES.len()] =
            [const { [const { [const { OnceLock::new() }; _] }; _] }; _];

        if self.rate < 0.0002 {
            return needed;
        }
        let rate = RATES.partition_point(|step| *step < self.rate).min(RATES.len() - 1);
        let stay = ((self.stay / STAY_STEP).ceil() as usize).min(STAY_STEPS);
        let table = TABLES[rate][stay][class as usize]
            .get_or_init(|| Box::new(Self { rate: RATES[rate], stay: stay as f32 * STAY_STEP }.table(class)));
        table[needed].into()
    }

    /// Steps the chain one datagram at a time, keeping the chance of each number of arrivals.
    fn table(self, class: Class) -> [u16; MAX_DATA_SHARDS + 1] {
        let (target, most): (f64, fn(usize) -> usize) = match class {
            Class::Urgent => (1.0 / 3000.0, |needed| 3 * needed + 24),
            Class::Bulk => (1.0 / 20.0, |needed| 2 * needed + 2),
            Class::Gossip => (1.0 / 50.0, |needed| 2 * needed + 2),
        };
        let (rate, stay) = (f64::from(self.rate), f64::from(self.stay.max(self.rate)));
        let enter = rate * (1.0 - stay) / (1.0 - rate);
        let mut table = [0; MAX_DATA_SHARDS + 1];
        // For each number of arrivals so far, the chance of it with the last datagram (received, lost).
        let mut chance = [(0.0, 0.0); MAX_DATA_SHARDS];
        chance[0] = (1.0 - rate, rate);
        for sent in 1..=MAX_SHARDS {
            let (mut arriving, mut too_few) = (0.0, 0.0);
            for (arrived, cell) in chance.iter_mut().enumerate() {
                let (good, bad) = *cell;
                *cell = (arriving, good * enter + bad * stay);
                arriving = good * (1.0 - enter) + bad * (1.0 - stay);
                too_few += cell.0 + cell.1;
                let needed = arrived + 1;
                if table[needed] == 0 && (too_few <= target || sent == most(needed)) {
                    table[needed] = sent as u16;
                }
            }
        }
        table
    }
}
