//! From counts of lost datagrams to the number of shards that get a block through.
//!
//! A link is modelled as a two-state chain: a share `rate` of datagrams is lost, and one loss is followed by another
//! with chance `stay`. Independent loss is the case `stay == rate`.

use std::sync::OnceLock;

use crate::{
    Micros, SECOND,
    code::{MAX_DATA_SHARDS, MAX_SHARDS},
};

/// Estimates are rounded up to these steps, which adds a margin and lets all links share a few tables.
const RATES: [f32; 21] = [
    0.001, 0.002, 0.005, 0.008, 0.0115, 0.015, 0.02, 0.027, 0.035, 0.055, 0.08, 0.105, 0.13, 0.155, 0.185, 0.215, 0.25,
    0.29, 0.34, 0.41, 0.5,
];
const STAY_STEPS: usize = 38;
const STAY_STEP: f32 = 0.025;
/// A long block takes at most this many times its own size.
pub const MAX_FACTOR: usize = 4;
/// The most copies of a whole message.
const MAX_COPIES: usize = 16;
/// An urgent block is worth sending once more if that lowers its chance of failing by this much. A fixed aim would spend
/// as much on 1% of loss in bursts as on 20%.
const WORTHWHILE_GAIN: f64 = 0.003;
pub const HEAVY_RATE: f32 = 0.05;
/// Losses spare parts of sends if their runs end inside one at least this share as often as chance would have it.
const SPARING_SHARE: f32 = 0.5;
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
    /// About how many sends the lost datagrams made up.
    pub lost_sends: f32,
    /// The runs that ended inside a send, and how many would have if losses took no notice of sends.
    pub ended_inside: f32,
    pub inside_by_chance: f32,
    pub at: Micros,
}

impl Tally {
    fn scaled(self, factor: f32) -> Self {
        Self {
            datagrams: self.datagrams * factor,
            lost: self.lost * factor,
            bursts: self.bursts * factor,
            lost_sends: self.lost_sends * factor,
            ended_inside: self.ended_inside * factor,
            inside_by_chance: self.inside_by_chance * factor,
            ..self
        }
    }

    pub fn at_most(self, datagrams: f32) -> Self {
        if self.datagrams > datagrams { self.scaled(datagrams / self.datagrams) } else { self }
    }

    pub fn aged(self, now: Micros) -> Self {
        let half_lives = now.saturating_sub(self.at) as f32 / HALF_LIFE as f32;
        Self { at: self.at.max(now), ..self.scaled((-half_lives).exp2()) }
    }

    pub fn plus(self, other: Self) -> Self {
        let (datagrams, lost) = (self.datagrams + other.datagrams, self.lost + other.lost);
        Self {
            datagrams,
            lost,
            bursts: self.bursts + other.bursts,
            lost_sends: self.lost_sends + other.lost_sends,
            ended_inside: self.ended_inside + other.ended_inside,
            inside_by_chance: self.inside_by_chance + other.inside_by_chance,
            ..self
        }
    }

    pub fn add(&mut self, new: Self) {
        *self = self.aged(new.at).plus(new).at_most(MEMORY_DATAGRAMS);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Loss {
    pub rate: f32,
    pub stay: f32,
    /// The same for whole sends: the chance that a run of losses reaches into the next.
    pub send_stay: f32,
    /// Whether datagrams are lost one by one, so that copies may as well leave together. If not, a loss takes a whole send.
    pub is_by_datagram: bool,
}

/// How rarely a block should fail to arrive.
#[derive(Clone, Copy)]
pub enum Aim {
    /// As rarely as is worth the bytes.
    Sure,
    /// Once in 50.
    Likely,
    /// Once in 20.
    Cheap,
    /// Once in 100, and three times in 100, for the symbols of a stream. Its later sends mend most of the rest.
    FirstSend,
    LightFirstSend,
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
        let send_stay = 1.0 - all.bursts / all.lost_sends;
        let is_by_datagram = all.ended_inside > SPARING_SHARE * all.inside_by_chance;
        Self { rate, stay: stay.clamp(rate, 0.95), send_stay: send_stay.clamp(rate, 0.95), is_by_datagram }
    }

    /// With no more than this rate, and runs that are shorter to match.
    pub fn at_most(self, rate: f32) -> Self {
        let share = if rate < self.rate { rate / self.rate } else { 1.0 };
        Self { rate: self.rate * share, stay: self.stay * share, send_stay: self.send_stay * share, ..self }
    }

    /// How many shards to send so that `needed` of them, at most `MAX_DATA_SHARDS`, are likely to arrive.
    pub fn shards(self, aim: Aim, needed: usize) -> usize {
        type Table = OnceLock<Box<[u16; MAX_DATA_SHARDS + 1]>>;
        static TABLES: [[[Table; 5]; STAY_STEPS + 1]; RATES.len()] =
            [const { [const { [const { OnceLock::new() }; _] }; _] }; _];

        if self.rate < 0.0002 {
            return needed;
        }
        let rate = RATES.partition_point(|step| *step < self.rate).min(RATES.len() - 1);
        let stay = ((self.stay / STAY_STEP).ceil() as usize).min(STAY_STEPS);
        let table = TABLES[rate][stay][aim as usize]
            .get_or_init(|| Box::new(Self { rate: RATES[rate], stay: stay as f32 * STAY_STEP, ..self }.table(aim)));
        table[needed].into()
    }

    fn table(self, aim: Aim) -> [u16; MAX_DATA_SHARDS + 1] {
        let failures = self.failures();
        std::array::from_fn(|needed| {
            let failure = |sent: usize| failures[sent][needed];
            let within = |chance: f64, most| (needed..most).find(|sent| failure(*sent) <= chance).unwrap_or(most);
            let cost = |sent: &usize| failure(*sent) + WORTHWHILE_GAIN * *sent as f64 / needed.max(1) as f64;
            let sent = match aim {
                Aim::Sure => (needed..=(MAX_FACTOR * needed).max(MAX_COPIES))
                    .min_by(|one, other| cost(one).total_cmp(&cost(other)))
                    .unwrap_or(needed),
                Aim::Likely => within(1.0 / 50.0, 2 * needed + 2),
                Aim::Cheap => within(1.0 / 20.0, 2 * needed + 2),
                Aim::FirstSend => within(0.01, 3 * needed + 9),
                Aim::LightFirstSend => within(0.03, 3 * needed + 5),
            };
            sent as u16
        })
    }

    /// For each number sent and each number needed, the chance that too few arrive. It steps the chain one datagram at a
    /// time, keeping the chance of each number of arrivals.
    fn failures(self) -> Vec<[f64; MAX_DATA_SHARDS + 1]> {
        let (rate, stay) = (f64::from(self.rate), f64::from(self.stay.max(self.rate)));
        let enter = rate * (1.0 - stay) / (1.0 - rate);
        let mut failures = vec![[0.0; MAX_DATA_SHARDS + 1]; MAX_SHARDS + 1];
        // For each number of arrivals so far, the chance of it with the last datagram (received, lost).
        let mut chance = [(0.0, 0.0); MAX_DATA_SHARDS];
        chance[0] = (1.0 - rate, rate);
        for row in &mut failures[1..] {
            let mut arriving = 0.0;
            for (arrived, cell) in chance.iter_mut().enumerate() {
                let (good, bad) = *cell;
                *cell = (arriving, good * enter + bad * stay);
                arriving = good * (1.0 - enter) + bad * (1.0 - stay);
                row[arrived + 1] = row[arrived] + cell.0 + cell.1;
            }
        }
        failures
    }
}
