//! From a record to figures, in a form that hosts can add up.

mod histogram;
mod samples;
mod spans;
pub mod turns;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

pub use histogram::Histogram;
use rayon::prelude::*;
#[cfg(test)]
pub use samples::Saved;
pub use samples::{Samples, Wait};
use serde::{Deserialize, Serialize};
use spans::Milliseconds;
use tidewater_rules::Slot;
pub use turns::{Turn, Turns, turns};

use crate::{
    check::Log,
    load::BUSIEST_SENDERS,
    record::{PATIENCE_US, Record, Sent},
    scenario::Scenario,
};

const HANDOFF_WINDOW_US: u64 = 50_000;
/// The end of a gap this long is a recovery.
const OUTAGE_MS: u64 = 50;
/// A quarter of a second is slow if its p99 is over `SLOW_US`.
const QUARTER_US: u64 = 250_000;
const SLOW_US: u64 = 100_000;

/// How a count of entries grew: the time at which it was first seen at each length, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Growth(#[serde(with = "crate::packed")] pub Vec<(u64, u64)>);

impl Growth {
    /// From sightings of time and length in any order. Keeps at most one in each `stride_us`.
    pub fn new(mut sightings: Vec<(u64, u64)>, stride_us: u64) -> Growth {
        sightings.sort_unstable();
        sightings.dedup_by(|next, kept| next.1 <= kept.1 || next.0 < kept.0 + stride_us);
        Growth(sightings)
    }

    /// When the entry at `index` was first there.
    pub fn time_of(&self, index: u64) -> Option<u64> {
        self.0.get(self.0.partition_point(|(_, length)| *length <= index)).map(|(at_us, _)| *at_us)
    }

    pub fn length_at(&self, at_us: u64) -> u64 {
        self.0[..self.0.partition_point(|(seen_us, _)| *seen_us <= at_us)].last().map_or(0, |(_, length)| *length)
    }

    pub fn growth(&self, time: &Range<u64>) -> u64 {
        self.length_at(time.end) - self.length_at(time.start)
    }
}

/// What became of the valid transactions of measured time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub handoff: Histogram,
    pub by_gateway: BTreeMap<u16, Histogram>,
    pub by_second: BTreeMap<u64, SecondTally>,
    /// Of those due in the second after each recovery, by the second of run time in which that came.
    pub recoveries: BTreeMap<u64, Histogram>,
    /// By the slot that ordered them.
    pub by_slot: BTreeMap<Slot, SlotTally>,
    by_quarter: BTreeMap<u64, QuarterTally>,
    pub samples: Samples,
    /// The size of all transactions that were saved in measured time, whenever they were due.
    pub saved_bytes: u64,
    /// For each hog, the size of those that were saved while it sent.
    pub hog_bytes: BTreeMap<u8, u64>,
    pub settled: u64,
    pub refused: u64,
    pub retried: u64,
    /// How many were refused at least once, by the last reason.
    pub refusals: BTreeMap<String, u64>,
    waiting: Milliseconds,
    answered: Milliseconds,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SlotTally {
    pub waits: Histogram,
    pub first_answer_us: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct QuarterTally {
    waits: u64,
    slow: u64,
}

/// Of those that were due in one second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SecondTally {
    pub waits: Histogram,
    pub small_senders: Histogram,
    pub settling: Histogram,
    pub ever_refused: u64,
}

impl SecondTally {
    fn merge(&mut self, other: &SecondTally) {
        self.waits.merge(&other.waits);
        self.small_senders.merge(&other.small_senders);
        self.settling.merge(&other.settling);
        self.ever_refused += other.ever_refused;
    }
}

impl Tally {
    pub fn new(record: &Record, log: &Log, settlement: &Growth, scenario: &Scenario) -> Tally {
        let (handoffs, measured) = (handoffs(record), &scenario.measured());
        if let Ok(p) = std::env::var("TKW") { std::fs::write(p, record.sent.iter().filter(|s| s.offer.is_timed()).flat_map(|s| [s.offer.due_us as u32, s.wait_us().unwrap_or(10_000_000) as u32, s.offer.gateway as u32]).flat_map(u32::to_le_bytes).collect::<Vec<u8>>()).unwrap(); tidewater_protocol::tk::flush(); if std::env::var("TKQ").is_ok() { std::process::exit(0) } } // TK
        let tally_group = |group: &[Sent]| {
            let mut tally = Tally::default();
            group.iter().for_each(|sent| tally.weigh(sent, scenario));
            for sent in group.iter().filter(|sent| sent.offer.is_timed()) {
                let (due_us, wait_us) = (sent.offer.due_us, sent.wait_us());
                let end_ms = (due_us + wait_us.unwrap_or(PATIENCE_US)) / 1000;
                tally.waiting.insert(due_us / 1000..end_ms);
                if let Some((at_us, _)) = sent.saved {
                    tally.answered.insert(at_us / 1000..at_us / 1000 + 1);
                }
                if measured.contains(&due_us) {
                    let next = handoffs.get(handoffs.partition_point(|at| at + HANDOFF_WINDOW_US < due_us));
                    if next.is_some_and(|at| at.abs_diff(due_us) <= HANDOFF_WINDOW_US) {
                        tally.handoff.add_wait(wait_us);
                    }
                    tally.count(sent, due_us - measured.start, log, settlement);
                }
            }
            tally
        };
        let mut tally =
            record.sent.par_chunks(1 << 16).map(tally_group).reduce(Tally::default, |sum, part| sum.merged(&part));
        tally.count_recoveries(record, measured);
        tally.samples = Samples::new(record, log, scenario);
        tally
    }

    fn outage_ends_us(&self) -> impl Iterator<Item = u64> {
        self.gaps().into_iter().filter(|gap| gap.end - gap.start >= OUTAGE_MS).map(|gap| gap.end * 1000)
    }

    /// The waits in the second after each outage. A gap at one host is none if another's clients got answers in it.
    pub fn recoveries(&self) -> impl Iterator<Item = &Histogram> {
        let seconds: BTreeSet<u64> = self.outage_ends_us().map(|end_us| end_us / 1_000_000).collect();
        seconds.into_iter().filter_map(|second| self.recoveries.get(&second))
    }

    fn count_recoveries(&mut self, record: &Record, measured: &Range<u64>) {
        let ends: Vec<u64> = self.outage_ends_us().filter(|end| measured.contains(end)).collect();
        for sent in record.sent.iter().filter(|sent| sent.offer.is_timed()) {
            let earlier = &ends[..ends.partition_point(|end| *end <= sent.offer.due_us)];
            if let Some(end) = earlier.last().filter(|end| sent.offer.due_us < *end + 1_000_000) {
                self.recoveries.entry(end / 1_000_000).or_default().add_wait(sent.wait_us());
            }
        }
    }

    fn weigh(&mut self, sent: &Sent, scenario: &Scenario) {
        let Some((at_us, _)) = sent.saved.filter(|(at_us, _)| scenario.measured().contains(at_us)) else { return };
        self.saved_bytes += sent.offer.bytes();
        if let Some(hog) = sent.offer.hog.filter(|hog| at_us < scenario.hogs[usize::from(*hog)].step(scenario).to_us) {
            *self.hog_bytes.entry(hog).or_default() += sent.offer.bytes();
        }
    }

    /// `measured_us` is when it was due, in measured time.
    fn count(&mut self, sent: &Sent, measured_us: u64, log: &Log, settlement: &Growth) {
        let (wait_us, index) = (sent.wait_us(), log.find(sent));
        let quarter = self.by_quarter.entry(measured_us / QUARTER_US).or_default();
        quarter.waits += 1;
        quarter.slow += u64::from(wait_us.is_none_or(|wait_us| wait_us > SLOW_US));
        if let Some(header) = index.and_then(|index| log.holding(index)) {
            let slot = self.by_slot.entry(header.slot).or_default();
            slot.waits.add_wait(wait_us);
            // An answer for another index was a lost promise of another slot.
            let answer = sent.saved.filter(|(_, promised)| Some(*promised) == index);
            slot.first_answer_us = answer.map(|(at_us, _)| at_us).into_iter().chain(slot.first_answer_us).min();
        }
        let second = self.by_second.entry(measured_us / 1_000_000).or_default();
        second.waits.add_wait(wait_us);
        second.ever_refused += u64::from(sent.refusals > 0);
        self.by_gateway.entry(sent.offer.gateway).or_default().add_wait(wait_us);
        if sent.offer.sender >= BUSIEST_SENDERS {
            second.small_senders.add_wait(wait_us);
        }
        self.settled += u64::from(index.is_some());
        self.refused += u64::from(sent.saved.is_none() && sent.refused);
        self.retried += u64::from(sent.was_retried());
        if let Some(refusal) = sent.last_refusal {
            *self.refusals.entry(format!("{refusal:?}")).or_default() += 1;
        }
        let settled_us = index.and_then(|index| settlement.time_of(index));
        second.settling.add_wait(settled_us.map(|at_us| at_us.saturating_sub(sent.offer.due_us)));
    }

    pub fn merged(mut self, other: &Tally) -> Tally {
        self.handoff.merge(&other.handoff);
        other.by_gateway.iter().for_each(|(n, waits)| self.by_gateway.entry(*n).or_default().merge(waits));
        other.by_second.iter().for_each(|(n, waits)| self.by_second.entry(*n).or_default().merge(waits));
        other.recoveries.iter().for_each(|(n, waits)| self.recoveries.entry(*n).or_default().merge(waits));
        other.refusals.iter().for_each(|(why, count)| *self.refusals.entry(why.clone()).or_default() += count);
        for (slot, theirs) in &other.by_slot {
            let ours = self.by_slot.entry(*slot).or_default();
            ours.waits.merge(&theirs.waits);
            ours.first_answer_us = ours.first_answer_us.into_iter().chain(theirs.first_answer_us).min();
        }
        for (quarter, theirs) in &other.by_quarter {
            let ours = self.by_quarter.entry(*quarter).or_default();
            ours.waits += theirs.waits;
            ours.slow += theirs.slow;
        }
        other.hog_bytes.iter().for_each(|(hog, bytes)| *self.hog_bytes.entry(*hog).or_default() += bytes);
        self.samples.merge(&other.samples);
        self.saved_bytes += other.saved_bytes;
        self.settled += other.settled;
        self.refused += other.refused;
        self.retried += other.retried;
        self.waiting.merge(&other.waiting);
        self.answered.merge(&other.answered);
        self
    }

    /// All seconds together.
    pub fn whole(&self) -> SecondTally {
        let mut whole = SecondTally::default();
        self.by_second.values().for_each(|second| whole.merge(second));
        whole
    }

    /// The longest run of slow quarter seconds.
    pub fn slow_spell_s(&self) -> f64 {
        let slow = self.by_quarter.iter().filter(|(_, quarter)| quarter.slow * 100 > quarter.waits);
        let slow: Vec<u64> = slow.map(|(number, _)| *number).collect();
        let longest = slow.chunk_by(|one, next| one + 1 == *next).map(<[u64]>::len).max().unwrap_or(0);
        (longest as u64 * QUARTER_US) as f64 / 1e6
    }

    /// What the least served hog got saved while it sent.
    pub fn hog_saved_mbit_s(&self, scenario: &Scenario) -> Option<f64> {
        let steps = scenario.hogs.iter().map(|hog| hog.step(scenario)).zip(0..);
        let sending = steps.filter(|(step, _)| step.seconds() * step.rate > 0.0);
        sending
            .map(|(step, hog)| *self.hog_bytes.get(&hog).unwrap_or(&0) as f64 * 8e-6 / step.seconds())
            .reduce(f64::min)
    }

    /// The milliseconds of run time in which some client waited and none got a saved answer.
    pub fn gaps(&self) -> Vec<Range<u64>> {
        self.waiting.without(&self.answered)
    }
}

/// When each handoff happened, as senders meet it: when the last transaction that the old slot saved was due.
fn handoffs(record: &Record) -> Vec<u64> {
    let mut last_due: BTreeMap<Slot, u64> = BTreeMap::new();
    for promises in record.promises.iter().filter(|promises| promises.saved) {
        let offers = promises.entries.iter().map(|(sent, _)| record.sent[*sent as usize].offer);
        let dues = offers.filter(|offer| offer.is_timed()).map(|offer| offer.due_us);
        let last = last_due.entry(promises.header.slot).or_default();
        *last = dues.fold(*last, u64::max);
    }
    last_due.pop_last();
    let mut times: Vec<u64> = last_due.into_values().collect();
    times.sort_unstable();
    times
}

#[cfg(test)]
mod tests {
    use tidewater_rules::Hash;

    use super::*;
    use crate::{load::draw, scenario::tests::small};

    /// The tally of a scenario's traffic, each answered after the milliseconds that `wait_ms` gives for its due time.
    fn tally(scenario: &Scenario, wait_ms: impl Fn(u64) -> u64) -> Tally {
        let offers = draw(scenario, 0..u64::MAX, &[true; 8]).offers.into_iter();
        let sent = offers.map(|offer| {
            let saved = Some((offer.due_us + wait_ms(offer.due_us / 1000) * 1000, 0));
            Sent { saved, ..Sent::new(Hash::ZERO, offer) }
        });
        Tally::new(&Record { sent: sent.collect(), ..Record::default() }, &Log::default(), &Growth::default(), scenario)
    }

    #[test]
    fn a_slow_spell_is_a_run_of_quarters_with_a_slow_p99() {
        let scenario = small("", &["rate=8000", "warmup_s=0"]).unwrap();
        let is_slow = |due_ms| matches!(due_ms, 1_240..1_760 | 2_100 | 2_300..2_310 | 5_000..5_500);
        assert_eq!(tally(&scenario, |due_ms| if is_slow(due_ms) { 101 } else { 100 }).slow_spell_s(), 1.0);
    }

    #[test]
    fn a_gap_at_one_host_alone_is_no_outage() {
        let scenario = small("", &["rate=2000"]).unwrap();
        let stalled = tally(&scenario, |due_ms| if (6_000..6_300).contains(&due_ms) { 6_300 - due_ms } else { 1 });
        assert_eq!(stalled.recoveries().count(), 1);
        assert_eq!(stalled.merged(&tally(&scenario, |_| 1)).recoveries().count(), 0);
    }

    #[test]
    fn a_hog_is_weighed_and_not_timed() {
        let hogs = "hog=[{at_s=1, for_s=2, rate=1000, payload_bytes=875}, {at_s=1, rate=2000, payload_bytes=875}]";
        let scenario = small("", &[hogs, "rate=0"]).unwrap();
        let tally = tally(&scenario, |_| 500);
        assert_eq!((tally.hog_saved_mbit_s(&scenario), tally.whole().waits.count()), (Some(6.0), 0));
    }
}
