//! Sets what was sent against what the peer reports of it, and tells the path the round trip, the queueing and the loss.

use std::collections::VecDeque;

use tidewater_rules::PublicKey;

use crate::{
    MS, Micros,
    distance::Fate,
    outbound::Departure,
    redundancy::Tally,
    session::Step,
    wire::{LossCounts, Report},
};

/// A report on datagrams older than this says nothing of the queues that there are now.
const STALE_AFTER: Micros = 50 * MS;
const MAX_DEPARTURES: usize = 512;

#[derive(Default)]
pub struct Gauge {
    /// Each with the bytes that had been sent before it.
    departures: VecDeque<(Departure, u32)>,
    /// Since the peer last reported new counts.
    sends: u32,
    datagrams: u32,
    /// With UDP and IP headers: all that was sent, and what of it has arrived or gone missing by the peer's reports.
    sent_bytes: u32,
    reported_bytes: u32,
    missing_bytes: u32,
    reported_counts: LossCounts,
}

impl Gauge {
    /// Notes a send whose first datagram has this `number`.
    pub fn on_send(&mut self, now: Micros, number: u32, datagrams: usize, line_bytes: usize) {
        if self.departures.len() == MAX_DEPARTURES {
            self.departures.pop_front();
        }
        self.departures.push_back((Departure { at: now, number }, self.sent_bytes));
        self.sends = self.sends.saturating_add(1);
        self.datagrams = self.datagrams.saturating_add(datagrams as u32);
        self.sent_bytes = self.sent_bytes.wrapping_add(line_bytes as u32);
    }

    /// The counts that follow those last reported and have these low bits.
    pub fn widen(&self, low: [u16; 4]) -> LossCounts {
        let old = self.reported_counts;
        let next = |old: u32, low: u16| old.saturating_add(low.wrapping_sub(old as u16).into());
        LossCounts {
            datagrams: next(old.datagrams, low[0]),
            lost: next(old.lost, low[1]),
            bursts: next(old.bursts, low[2]),
            ended_inside: next(old.ended_inside, low[3]),
        }
    }

    /// Takes a report that has `waited` in the socket. Returns the newest send that it is the first to cover.
    pub fn on_report(
        &mut self,
        step: &mut Step,
        peer: PublicKey,
        report: &Report,
        waited: Micros,
    ) -> Option<Departure> {
        let arrived = self.departures.partition_point(|(departure, _)| departure.number < report.seen);
        let newest = self.departures.drain(..arrived).next_back();
        if let Some((newest, bytes_before)) = newest {
            let held = Micros::from(report.held);
            if report.held < u32::MAX {
                step.path.on_round_trip(step.now, step.now.saturating_sub(newest.at + held + waited));
            }
            let fate = self.fate(report, bytes_before);
            if held <= STALE_AFTER {
                step.path.on_queueing(step.now, step.shared, peer, report.queueing.into(), fate);
            }
        }
        self.count_losses(step, report);
        newest.map(|(departure, _)| departure)
    }

    fn count_losses(&mut self, step: &mut Step, report: &Report) {
        let (old, new) = (self.reported_counts, report.counts);
        if new.datagrams > old.datagrams && new.datagrams <= report.seen {
            let datagrams = new.datagrams - old.datagrams;
            let lost = new.lost.saturating_sub(old.lost).min(datagrams);
            let bursts = new.bursts.saturating_sub(old.bursts).min(lost);
            let ended_inside = new.ended_inside.saturating_sub(old.ended_inside).min(bursts);
            let [datagrams, lost, bursts, ended_inside] =
                [datagrams, lost, bursts, ended_inside].map(|count| count as f32);
            let sends_per_datagram =
                std::mem::take(&mut self.sends).max(1) as f32 / std::mem::take(&mut self.datagrams).max(1) as f32;
            let lost_sends = (bursts / 2.0).max(lost * sends_per_datagram);
            let inside_by_chance = bursts * (1.0 - sends_per_datagram).max(0.0);
            let tally = Tally { datagrams, lost, bursts, lost_sends, ended_inside, inside_by_chance, at: step.now };
            step.path.on_counts(step.shared, tally);
            self.reported_counts = new;
        }
    }

    /// What a report adds to the earlier ones. The `due_bytes` have left before the newest send that it covers.
    fn fate(&mut self, report: &Report, due_bytes: u32) -> Fate {
        let excess = |more: u32, less: u32| more.wrapping_sub(less).cast_signed().max(0).cast_unsigned();
        let arrived = excess(report.bytes, self.reported_bytes).min(self.sent_bytes.wrapping_sub(self.reported_bytes));
        self.reported_bytes = self.reported_bytes.wrapping_add(arrived);
        let missing = excess(due_bytes, self.reported_bytes.wrapping_add(self.missing_bytes));
        self.missing_bytes = self.missing_bytes.wrapping_add(missing);
        Fate { arrived_bytes: arrived as usize, missing_bytes: missing as usize }
    }
}
