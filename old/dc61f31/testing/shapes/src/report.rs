//! What a node writes after each run, and the table that is merged from it.

use crate::util::{MS, SECOND, clock, now};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Counts of times, by tenths of a millisecond, rounded up.
#[derive(Default, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub fn record(&mut self, time: u64) {
        *self.0.entry(time.div_ceil(MS / 10)).or_default() += 1;
    }

    /// A quantile in ms, of histograms that each come with a total. What one lacks of its total is infinite.
    fn quantile<'a>(parts: impl Iterator<Item = (&'a Histogram, u64)>, share: f64) -> f64 {
        let (mut bins, mut total, mut seen) = (BTreeMap::<u64, u64>::new(), 0, 0);
        for (part, count) in parts {
            part.0.iter().for_each(|(&bin, count)| *bins.entry(bin).or_default() += count);
            total += count;
        }
        let reached = bins.into_iter().find(|(_, count)| {
            seen += count;
            seen as f64 >= share * total as f64
        });
        reached.map_or(f64::INFINITY, |(bin, _)| bin as f64 / 10.0)
    }
}

/// Sends, datagrams and bytes, with the headers of IP and UDP.
#[derive(Default)]
pub struct Flow(u64, u64, u64);

impl Flow {
    pub fn add(&mut self, sends: u32, datagrams: u32, length: usize) {
        *self =
            Flow(self.0 + sends as u64, self.1 + datagrams as u64, self.2 + datagrams as u64 * (length as u64 + 28));
    }
}

/// `sent` is counted before the injected loss, and `received` after it.
#[derive(Default)]
pub struct Traffic {
    pub sent: Flow,
    pub received: Flow,
    pub failed_sends: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Usage(BTreeMap<String, u64>);

impl Usage {
    pub fn sample(Traffic { sent, received, .. }: &Traffic) -> Usage {
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let mut fields = stat.split_whitespace().skip(1).map(|field| field.parse::<u64>().unwrap_or(0));
        let [user, nice, system, idle, iowait, irq, softirq, steal] =
            std::array::from_fn(|_| fields.next().unwrap_or(0));
        let busy = user + nice + system + irq + softirq;
        let counters = [
            &[("sends_out", sent.0), ("datagrams_out", sent.1), ("bytes_out", sent.2)][..],
            &[("sends_in", received.0), ("datagrams_in", received.1), ("bytes_in", received.2)],
            &[("busy_ticks", busy), ("steal_ticks", steal), ("ticks", busy + idle + iowait + steal)],
            &[("ns", now()), ("cpu_ns", clock(libc::CLOCK_PROCESS_CPUTIME_ID))],
        ];
        Usage(counters.concat().into_iter().map(|(name, value)| (name.into(), value)).collect())
    }

    pub fn since(&self, earlier: &Usage) -> Usage {
        Usage(self.0.iter().map(|(name, value)| (name.clone(), value.saturating_sub(earlier.0[name]))).collect())
    }
}

#[derive(Serialize, Deserialize)]
pub struct SlotReport {
    pub leader: bool,
    pub on_duty: bool,
    /// Transactions that were due here. Those not in `waits` went unanswered.
    pub due: u64,
    pub waits: Histogram,
    pub usage: Usage,
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    pub number: usize,
    pub name: String,
    pub node: usize,
    pub failed_sends: u64,
    pub syncs: Histogram,
    pub slots: Vec<SlotReport>,
}

/// A run's cells: the heading, the value and its decimals.
fn row(reports: &[Report]) -> Vec<(&'static str, f64, usize)> {
    let slots = || reports.iter().flat_map(|report| &report.slots);
    let wait = |share| Histogram::quantile(slots().map(|slot| (&slot.waits, slot.due)), share);
    let slot_p99 = |i| {
        Histogram::quantile(reports.iter().filter_map(|r| r.slots.get(i)).map(|s: &SlotReport| (&s.waits, s.due)), 0.99)
    };
    let mut p99s: Vec<_> = (0..reports[0].slots.len()).map(slot_p99).collect();
    p99s.sort_by(f64::total_cmp);
    type Group = fn(&&SlotReport) -> bool;
    let (duty, leader, off): (Group, Group, Group) = (|slot| slot.on_duty, |slot| slot.leader, |slot| !slot.on_duty);
    let sum = |group: Group, name: &str| slots().filter(group).map(|slot| slot.usage.0[name] as f64).sum::<f64>();
    let rate = |group, name| sum(group, name) / sum(group, "ns") * SECOND as f64;
    let percent = |group, name| 100.0 * sum(group, name) / sum(group, "ticks");
    let sync = |share| Histogram::quantile(reports.iter().map(|r| (&r.syncs, r.syncs.0.values().sum())), share);
    vec![
        ("nodes", reports.len() as f64, 0),
        ("p50", wait(0.5), 1),
        ("p99", wait(0.99), 1),
        ("p99.9", wait(0.999), 1),
        ("unansw", slots().map(|slot| slot.due - slot.waits.0.values().sum::<u64>()).sum::<u64>() as f64, 0),
        ("slot99", p99s[p99s.len() / 2], 1),
        ("snd-in", rate(duty, "sends_in"), 0),
        ("snd-out", rate(duty, "sends_out"), 0),
        ("dg-in", rate(duty, "datagrams_in"), 0),
        ("dg-out", rate(duty, "datagrams_out"), 0),
        ("Mb-out", rate(duty, "bytes_out") * 8e-6, 0),
        ("cpu%", rate(duty, "cpu_ns") * 1e-7, 0),
        ("busy%", percent(duty, "busy_ticks"), 0),
        ("steal%", percent(duty, "steal_ticks"), 1),
        ("L-sndin", rate(leader, "sends_in"), 0),
        ("L-Mbout", rate(leader, "bytes_out") * 8e-6, 0),
        ("offbusy", percent(off, "busy_ticks"), 0),
        ("sync50", sync(0.5), 1),
        ("sync99", sync(0.99), 1),
        ("lost%", 100.0 - 100.0 * sum(|_| true, "datagrams_in") / sum(|_| true, "datagrams_out"), 1),
        ("snd-err", reports.iter().map(|report| report.failed_sends as f64).sum(), 0),
    ]
}

pub fn merge(files: &[std::path::PathBuf]) -> Result<()> {
    let mut runs = BTreeMap::<_, Vec<Report>>::new();
    for file in files {
        for line in std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?.lines() {
            let report: Report = serde_json::from_str(line).with_context(|| format!("bad file {}", file.display()))?;
            runs.entry((report.number, report.name.clone())).or_default().push(report);
        }
    }
    let width = runs.keys().map(|(_, name)| name.len()).max().context("no run has finished")?.max(3);
    for (i, ((_, name), reports)) in runs.iter().enumerate() {
        let cells = row(reports);
        if i == 0 {
            println!(
                "{:width$}{}",
                "run",
                String::from_iter(cells.iter().map(|(heading, ..)| format!(" {heading:>7}")))
            );
        }
        println!(
            "{name:width$}{}",
            String::from_iter(cells.iter().map(|&(_, value, places)| format!(" {value:7.places$}")))
        );
    }
    println!(
        "\nTimes are ms. slot99 is the median slot's p99. snd-in to steal% are means over nodes on duty, a second. L: leader."
    );
    Ok(())
}
