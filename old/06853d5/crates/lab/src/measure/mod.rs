//! From a record to figures, in a form that hosts can add up.

mod histogram;
mod spans;

use std::{collections::BTreeMap, ops::Range};

pub use histogram::Histogram;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use spans::Milliseconds;

use crate::{
    check::Log,
    load::BUSIEST_SENDERS,
    record::{PATIENCE_US, Record, Sent},
};

const HANDOFF_WINDOW_US: u64 = 50_000;

/// How a count of entries grew: the time at which it was first seen at each length, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Growth(pub Vec<(u64, u64)>);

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
}

/// What became of the valid transactions of measured time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub waits: Histogram,
    pub handoff: Histogram,
    pub small_senders: Histogram,
    pub by_gateway: BTreeMap<u16, Histogram>,
    pub by_second: BTreeMap<u64, Histogram>,
    pub settling: Histogram,
    pub settled: u64,
    pub refused: u64,
    pub retried: u64,
    /// How many were refused at least once, by the last reason.
    pub refusals: BTreeMap<String, u64>,
    waiting: Milliseconds,
    answered: Milliseconds,
}

impl Tally {
    pub fn new(record: &Record, log: &Log, settlement: &Growth, measured: &Range<u64>) -> Tally {
        let handoffs = handoffs(record);
        let tally_group = |group: &[Sent]| {
            let mut tally = Tally::default();
            for sent in group.iter().filter(|sent| sent.offer.flaw.is_none()) {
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
                    tally.by_second.entry((due_us - measured.start) / 1_000_000).or_default().add_wait(wait_us);
                    tally.count(sent, log, settlement);
                }
            }
            tally
        };
        record.sent.par_chunks(1 << 16).map(tally_group).reduce(Tally::default, |sum, part| sum.merged(&part))
    }

    fn count(&mut self, sent: &Sent, log: &Log, settlement: &Growth) {
        let (wait_us, index) = (sent.wait_us(), log.find(sent));
        self.waits.add_wait(wait_us);
        self.by_gateway.entry(sent.offer.gateway).or_default().add_wait(wait_us);
        if sent.offer.sender >= BUSIEST_SENDERS {
            self.small_senders.add_wait(wait_us);
        }
        self.settled += u64::from(index.is_some());
        self.refused += u64::from(wait_us.is_none() && sent.refused);
        self.retried += u64::from(sent.sends > 1 + u16::from(sent.offer.copy_to.is_some()));
        if let Some(refusal) = sent.last_refusal {
            *self.refusals.entry(format!("{refusal:?}")).or_default() += 1;
        }
        let settled_us = index.and_then(|index| settlement.time_of(index));
        self.settling.add_wait(settled_us.map(|at_us| at_us.saturating_sub(sent.offer.due_us)));
    }

    pub fn merged(mut self, other: &Tally) -> Tally {
        self.waits.merge(&other.waits);
        self.handoff.merge(&other.handoff);
        self.small_senders.merge(&other.small_senders);
        self.settling.merge(&other.settling);
        other.by_gateway.iter().for_each(|(n, waits)| self.by_gateway.entry(*n).or_default().merge(waits));
        other.by_second.iter().for_each(|(n, waits)| self.by_second.entry(*n).or_default().merge(waits));
        other.refusals.iter().for_each(|(why, count)| *self.refusals.entry(why.clone()).or_default() += count);
        self.settled += other.settled;
        self.refused += other.refused;
        self.retried += other.retried;
        self.waiting.merge(&other.waiting);
        self.answered.merge(&other.answered);
        self
    }

    /// The milliseconds of run time in which some client waited and none got a saved answer.
    pub fn gaps(&self) -> Vec<Range<u64>> {
        self.waiting.without(&self.answered)
    }
}

/// When each handoff happened, as senders meet it: when the last transaction that the old slot saved was due.
fn handoffs(record: &Record) -> Vec<u64> {
    let mut last_due: BTreeMap<u64, u64> = BTreeMap::new();
    for promises in record.promises.iter().filter(|promises| promises.saved) {
        let dues = promises.entries.iter().map(|(sent, _)| record.sent[*sent as usize].offer.due_us);
        let last = last_due.entry(promises.header.slot).or_default();
        *last = dues.fold(*last, u64::max);
    }
    last_due.pop_last();
    let mut times: Vec<u64> = last_due.into_values().collect();
    times.sort_unstable();
    times
}
