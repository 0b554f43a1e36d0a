//! From counts of lost datagrams to the number of shards to send.
//!
//! A link is modelled as a two-state chain: a share `rate` of datagrams is lost, and one loss is followed by another
//! with chance `stay`. Independent loss is the case `stay == rate`.

use std::sync::OnceLock;

use tidewater_rules::knob;

use crate::{
    Class, Micros, SECOND,
    code::{MAX_DATA_SHARDS, MAX_SHARDS},
    transmissions::SPACING,
};

/// Estimates are rounded up to these steps, which adds a margin and lets all links share a few tables.
const RATES: [f32; 21] = [
    0.001, 0.002, 0.005, 0.008, 0.0115, 0.015, 0.02, 0.027, 0.035, 0.055, 0.08, 0.105, 0.13, 0.155, 0.185, 0.215, 0.25,
    0.29, 0.34, 0.41, 0.5,
];
const STAY_STEPS: usize = 38;
const STAY_STEP: f32 = 0.025;
/// A block that is spread over sends takes at most this many times its own size, apart from spare room.
const MAX_FACTOR: usize = 4;
/// Nor is more than this sent extra for each byte that is lost, since a narrow line has better uses than rare bursts.
const MAX_EXTRA_PER_LOST: f32 = 50.0;
/// The most sends that a whole message is in, if there is room to spare.
const MAX_SENDS: usize = 16;
/// A block of this many shards would seldom arrive whole, so its first send has enough parity for independent loss.
const CODED_AT_ONCE: usize = 4;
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

    fn plus(self, other: Self) -> Self {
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

/// How the shards of a block are spread over sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// How many must arrive, how many are sent in all, and how many in the first send and in each later one.
    pub needed: usize,
    pub shards: usize,
    pub first_send: usize,
    pub later_send: usize,
    /// Each gap between sends is this much longer than the last.
    pub widening: Micros,
    /// For how long a whole message also fills the room that datagrams have to spare.
    pub linger: Micros,
    /// What is left after the first send only rides with other messages, and is not worth a send of its own.
    pub only_rides: bool,
}

impl Plan {
    pub fn at_once(needed: usize, shards: usize) -> Self {
        Self { needed, shards, first_send: shards, later_send: needed, widening: 0, linger: 0, only_rides: false }
    }

    /// With only a share of the redundancy.
    pub fn thinned(self, share: f32) -> Self {
        let shards = self.needed + ((self.shards - self.needed) as f32 * share).round() as usize;
        Self { shards, linger: (self.linger as f32 * share) as Micros, ..self }
    }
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

    /// Plans a block that is not urgent. It goes at once, since each send wakes the receiver. But where heavy loss comes
    /// in runs, one of which could take all of it, it goes in four sends of which any two will do.
    pub fn plan_unhurried(self, class: Class, needed: usize) -> Plan {
        let shards = self.shards(class, needed);
        if needed < CODED_AT_ONCE || self.rate < HEAVY_RATE || self.is_by_datagram {
            return Plan::at_once(needed, shards);
        }
        let half = needed.div_ceil(2);
        let widening = self.spread(Class::Urgent, 1, false).widening;
        Plan { first_send: half, later_send: half, widening, ..Plan::at_once(needed, 4 * half) }
    }

    /// Spreads a block over sends, each of which would do by itself. Where a run of losses
    /// outlasts the sends that may be paid for, the gaps between them widen to span it.
    ///
    /// Where datagrams are lost independently, later sends would gain nothing, and a send costs far more than a datagram.
    pub fn spread(self, class: Class, needed: usize, is_whole: bool) -> Plan {
        let (extra, sends) =
            if class == Class::Seconded { (knob!("SX", 2), knob!("SS", 3)) } else { (knob!("FX", 2), knob!("FS", 3)) };
        let class = if class == Class::Seconded { Class::Fleeting } else { class };
        let most_for = |needed: usize| needed + (needed as f32 * self.rate * MAX_EXTRA_PER_LOST).ceil() as usize;
        let wanted = Self { stay: self.send_stay, ..self }.shards(class, 1);
        let shards = if self.is_by_datagram { self.shards(class, needed) } else { wanted * needed };
        let shards = shards.min(most_for(needed)).min(MAX_FACTOR * needed);
        if self.is_by_datagram {
            let light = self.shards(Class::Gossip, needed).max(needed + 1);
            let (first_send, shards) = if class == Class::Urgent {
                let most = needed * knob!("UF", 3) as usize + knob!("UX", 7) as usize;
                let all = self.shards(class, needed).min(most_for(needed)).min(most);
                (all, all)
            } else {
                let first = light.min(needed + needed.div_ceil(2) + extra as usize);
                (first, if knob!("RIDE", 1) > 0.0 { shards.max(first) } else { first })
            };
            return Plan { first_send, only_rides: true, ..Plan::at_once(needed, shards) };
        }
        if class == Class::Fleeting && knob!("FS", 3) > 0.0 {
            let shards = shards.min(needed * sends as usize);
            return Plan {
                first_send: needed,
                widening: knob!("FW", 2000) as Micros,
                only_rides: knob!("FR", 0) > 0.0,
                ..Plan::at_once(needed, shards)
            };
        }
        let sends = if most_for(1) > MAX_FACTOR { wanted } else { wanted.min(most_for(1)) };
        let unpaid = sends.saturating_sub(MAX_FACTOR) as Micros * SPACING;
        Plan {
            needed,
            shards,
            first_send: needed,
            later_send: needed,
            widening: unpaid / (0..MAX_FACTOR as Micros - 1).sum::<Micros>(),
            linger: if is_whole && unpaid > 0 { (sends as Micros - 1) * SPACING + SPACING / 2 } else { 0 },
            only_rides: false,
        }
    }

    /// The caller's parity makes up for lost datagrams by itself, but not for a lost send.
    pub fn plan_parity(self, needed: usize) -> Plan {
        let sends = if self.is_by_datagram || self.rate < HEAVY_RATE { 1 } else { knob!("PS", 2) as usize };
        Plan { first_send: needed, widening: knob!("FW", 2000) as Micros, ..Plan::at_once(needed, sends * needed) }
    }

    /// The chance that a `Fleeting` message of one datagram is lost in every copy that leaves at once.
    pub fn fleeting_failure(self) -> f32 {
        let plan = self.spread(Class::Fleeting, 1, true);
        let (copies, stay) = match self.is_by_datagram {
            true => (plan.first_send.min(plan.shards), self.stay),
            false => (plan.shards, self.send_stay),
        };
        if knob!("Q", 0) > 0.0 {
            return knob!("Q", 0) as f32;
        }
        self.rate * stay.powi(copies as i32 - 1)
    }

    /// How many shards to send so that `needed` of them, at most `MAX_DATA_SHARDS`, are likely to arrive.
    pub fn shards(self, class: Class, needed: usize) -> usize {
        type Table = OnceLock<Box<[u16; MAX_DATA_SHARDS + 1]>>;
        static TABLES: [[[Table; Class::ALL.len()]; STAY_STEPS + 1]; RATES.len()] =
            [const { [const { [const { OnceLock::new() }; _] }; _] }; _];

        if self.rate < 0.0002 {
            return needed;
        }
        let rate = RATES.partition_point(|step| *step < self.rate).min(RATES.len() - 1);
        let stay = ((self.stay / STAY_STEP).ceil() as usize).min(STAY_STEPS);
        let table = TABLES[rate][stay][class as usize]
            .get_or_init(|| Box::new(Self { rate: RATES[rate], stay: stay as f32 * STAY_STEP, ..self }.table(class)));
        table[needed].into()
    }

    fn table(self, class: Class) -> [u16; MAX_DATA_SHARDS + 1] {
        let failures = self.failures();
        std::array::from_fn(|needed| {
            let failure = |sent: usize| failures[sent][needed];
            let within =
                |aim: f64| (needed..2 * needed + 2).find(|sent| failure(*sent) <= aim).unwrap_or(2 * needed + 2);
            let cost = |sent: &usize| failure(*sent) + WORTHWHILE_GAIN * *sent as f64 / needed.max(1) as f64;
            let sent = match class {
                Class::Urgent | Class::Fleeting => (needed..=(MAX_FACTOR * needed).max(MAX_SENDS))
                    .min_by(|one, other| cost(one).total_cmp(&cost(other)))
                    .unwrap_or(needed),
                Class::Parity | Class::Seconded => needed,
                Class::Bulk => within(1.0 / 20.0),
                Class::Gossip => within(1.0 / 50.0),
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
