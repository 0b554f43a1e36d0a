//! What the lab observes of a simulated cluster during measured time, at the moments at which it would in a real run.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_node::Role;
use tidewater_rules::{SLOT_MS, Slot};

use super::{
    Simulation,
    host::{Counts, Event},
};
use crate::{
    check::View,
    cluster::{Node, Usage},
    observe::{Cost, DUTY_MARGIN_US, Effort, Efforts, Lags, Metrics, Sample, Scrape},
    report::Findings,
    run::GLANCE_US,
    site::Site,
};

/// A question costs nothing here, so each of many followers gets enough to time its catching up.
const POLLS_PER_S: f64 = 10.0;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Look {
    Start,
    End,
    DutyBegins,
    DutyEnds,
    Efforts,
    /// At the last settled entry of the reader with this number.
    Glance(usize),
}

/// The nodes' metrics and the machines' counts at one moment.
#[derive(Default)]
struct Reading {
    metrics: Scrape,
    counts: Vec<Counts>,
}

pub struct Watch<'a> {
    simulation: &'a Simulation,
    agenda: BTreeSet<(u64, Look)>,
    first: Reading,
    last: Reading,
    /// When the present slot was first looked at, and how many datagrams each node had handled by then.
    duty_began: (u64, BTreeMap<&'a str, u64>),
    duty_packets_per_s: BTreeMap<Slot, f64>,
    pub views: Vec<Result<View, String>>,
    pub efforts: Efforts,
}

impl<'a> Watch<'a> {
    pub fn new(simulation: &'a Simulation) -> Watch<'a> {
        let (layout, measured) = (&simulation.layout, simulation.layout.scenario.measured());
        let mut agenda = BTreeSet::from([(measured.start, Look::Start), (measured.end, Look::End)]);
        for start_us in measured.clone().step_by(SLOT_MS as usize * 1000) {
            let end_us = measured.end.min(start_us + SLOT_MS * 1000);
            if end_us > start_us + 3 * DUTY_MARGIN_US {
                agenda
                    .extend([(start_us + DUTY_MARGIN_US, Look::DutyBegins), (end_us - DUTY_MARGIN_US, Look::DutyEnds)]);
            }
        }
        let readers = (0..layout.readers().count()).cycle().map(Look::Glance);
        agenda.extend(measured.clone().step_by(GLANCE_US as usize).zip(readers));
        for node in layout.with_role(Role::Follower) {
            let (host, mut at_us) = (&mut simulation.world().hosts[simulation.host_of(node)], measured.start);
            for gap_us in Lags::gaps_us(layout, node, POLLS_PER_S) {
                at_us += gap_us;
                if at_us >= measured.end {
                    break;
                }
                host.schedule(simulation.origin + at_us * 1_000, Event::Poll);
            }
        }
        agenda.extend(Effort::moments(layout).map(|at_us| (at_us, Look::Efforts)));
        let (first, last, duty_began, duty_packets_per_s, views, efforts) = Default::default();
        Watch { simulation, agenda, first, last, duty_began, duty_packets_per_s, views, efforts }
    }

    /// Runs the simulation until `run_us`, stopping for each look.
    pub fn run_until(&mut self, run_us: u64) {
        while let Some((at_us, look)) = self.agenda.first().copied().filter(|(at_us, _)| *at_us <= run_us) {
            self.agenda.pop_first();
            self.simulation.sleep_until(at_us);
            match look {
                Look::Start => self.first = self.read(),
                Look::End => self.last = self.read(),
                Look::DutyBegins => self.duty_began = (at_us, self.datagrams_on_duty(at_us)),
                Look::DutyEnds => self.end_duty(at_us),
                Look::Efforts => self.read_efforts(),
                Look::Glance(reader) => self.glance(reader),
            }
        }
        self.simulation.sleep_until(run_us);
    }

    fn read(&self) -> Reading {
        let metrics = self.simulation.scrape(&Vec::from_iter(self.simulation.layout.readers()));
        Reading { metrics, counts: self.simulation.world().hosts.iter().map(|host| host.counts()).collect() }
    }

    fn read_efforts(&mut self) {
        for node in self.simulation.layout.with_role(Role::Follower) {
            let Counts { busy, runnable, .. } = self.simulation.world().hosts[self.simulation.host_of(node)].counts();
            self.efforts.entry(node.name.clone()).or_default().0.push((busy / 1_000, runnable / 1_000));
        }
    }

    fn slot_at(&self, run_us: u64) -> Slot {
        self.simulation.layout.genesis.slot_at(self.simulation.clock.unix_ms(run_us))
    }

    fn datagrams_on_duty(&self, run_us: u64) -> BTreeMap<&'a str, u64> {
        let schedule = self.simulation.schedule();
        let Ok(duty) = schedule.duty(self.slot_at(run_us)) else { return BTreeMap::new() };
        let on_duty = |node: &&Node| schedule.id_of(&node.key.public()).is_some_and(|id| duty.involves(id));
        let datagrams = |node: &'a Node| {
            let stats = self.simulation.inspect(node, |core| core.network().stats())?;
            Some((node.name.as_str(), stats.datagrams_sent + stats.datagrams_received))
        };
        self.simulation.layout.with_role(Role::Gateway).filter(on_duty).filter_map(datagrams).collect()
    }

    fn end_duty(&mut self, run_us: u64) {
        let (began_us, before) = &self.duty_began;
        // A node that has restarted counts from then.
        let growth = |(node, after): (&str, u64)| Some(after.checked_sub(*before.get(node)?).unwrap_or(after));
        let busiest = self.datagrams_on_duty(run_us).into_iter().filter_map(growth).max();
        let rate = busiest.map(|datagrams| (self.slot_at(run_us), datagrams as f64 * 1e6 / (run_us - began_us) as f64));
        self.duty_packets_per_s.extend(rate);
    }

    fn glance(&mut self, reader: usize) {
        let node = self.simulation.layout.readers().nth(reader).expect("they were counted");
        let world = self.simulation.world();
        let settled = world.replicas.latest().map_or(0, |block| block.settled);
        let headers = world.settled_headers(self.simulation.host_of(node), settled.saturating_sub(1)..settled);
        self.views.push(Ok(View { reader: node.name.clone(), headers }));
    }

    pub fn lags(&self) -> Lags {
        let (simulation, world) = (self.simulation, self.simulation.world());
        let samples = |node: &Node| {
            let polls = world.hosts[simulation.host_of(node)].polls.iter();
            (
                node.name.clone(),
                polls.map(|(at, held)| Sample::new((at - simulation.origin).div_ceil(1_000), *held)).collect(),
            )
        };
        Lags(simulation.layout.with_role(Role::Follower).map(samples).collect())
    }

    /// Adds the counts of measured time to `findings`, and returns its cost. Memory is not simulated.
    pub fn sum_up(&self, findings: &mut Findings) -> Cost {
        let counts = || self.first.counts.iter().zip(&self.last.counts);
        findings.duty_packets_per_s = self.duty_packets_per_s.clone();
        findings.follower_bytes =
            counts().map(|(first, last)| last.bytes_to_followers - first.bytes_to_followers).sum();
        findings.line_drops = counts().map(|(first, last)| last.line_drops - first.line_drops).sum();
        let usage = |(node, (first, last)): (&Node, (&Counts, &Counts))| Usage {
            node: node.name.clone(),
            role: node.role,
            cpu_s: (last.busy - first.busy) as f64 / 1e9,
            max_rss_mb: 0.0,
        };
        let (nodes, mut metrics) =
            (&self.simulation.layout.nodes, Metrics::between(&self.first.metrics, &self.last.metrics));
        metrics.add_submissions_checked(
            counts().map(|(first, last)| last.submissions_checked - first.submissions_checked).sum(),
        );
        for (_, (first, last)) in nodes.iter().zip(counts()).filter(|(node, _)| node.role == Role::Follower) {
            let bytes = last.bytes_from_ledger - first.bytes_from_ledger;
            metrics.add_followers_use_of_ledger(last.ledger_calls - first.ledger_calls, bytes);
        }
        Cost { usage: nodes.iter().zip(counts()).map(usage).collect(), lab_cpu_s: 0.0, metrics }
    }
}
