//! Metrics, in Prometheus's text format.

use std::time::Duration;

use prometheus::{
    Counter, Gauge, Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, IntGauge, Opts, Registry,
    TextEncoder, core::Collector, proto::MetricFamily,
};
use rustix::time::{ClockId, clock_gettime};
use tidewater_protocol::Event;

use crate::shared::Shared;

const WELL_NAMED: &str = "metrics have valid and distinct names";

/// The metrics of one scrape, which start with those of the process.
pub struct Sheet(Vec<MetricFamily>);

impl Sheet {
    pub fn new() -> Sheet {
        let (mut sheet, cpu) = (Sheet(Vec::new()), clock_gettime(ClockId::ProcessCPUTime));
        let seconds = cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9;
        sheet.total("process_cpu_seconds_total", "User and system CPU time", seconds);
        if let Some(bytes) = resident_bytes() {
            sheet.level("process_resident_memory_bytes", "Resident memory", bytes as f64);
        }
        sheet
    }

    fn total(&mut self, name: &str, help: &str, value: f64) {
        let counter = Counter::new(name, help).expect(WELL_NAMED);
        counter.inc_by(value);
        self.0.extend(counter.collect());
    }

    fn level(&mut self, name: &str, help: &str, value: f64) {
        let gauge = Gauge::new(name, help).expect(WELL_NAMED);
        gauge.set(value);
        self.0.extend(gauge.collect());
    }

    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.total(&format!("tidewater_{name}_total"), help, value as f64);
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: impl Into<u64>) {
        self.level(&format!("tidewater_{name}"), help, value.into() as f64);
    }

    fn seconds(&mut self, name: &str, help: &str, ms: u64) {
        self.level(&format!("tidewater_{name}_seconds"), help, ms as f64 / 1e3);
    }

    pub fn finish(self) -> String {
        TextEncoder::new().encode_to_string(&self.0).expect(WELL_NAMED)
    }
}

fn resident_bytes() -> Option<u64> {
    let pages: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

/// What a gateway or follower counts as it happens.
pub struct Metrics {
    registry: Registry,
    stages: HistogramVec,
    turns: Histogram,
    events: IntCounterVec,
    dropped: IntCounterVec,
    overflowed: IntCounterVec,
    takeovers: IntCounter,
    skipped_slots: IntCounter,
    pub offences: IntCounter,
    pub served_bytes: IntCounter,
    pub disk_stalled: IntGauge,
}

fn enrol<M: Collector + Clone + 'static>(registry: &Registry, metric: prometheus::Result<M>) -> M {
    let metric = metric.expect(WELL_NAMED);
    registry.register(Box::new(metric.clone())).expect(WELL_NAMED);
    metric
}

impl Metrics {
    pub fn new() -> Metrics {
        let registry = Registry::new_custom(Some("tidewater".into()), None).expect(WELL_NAMED);
        // From 25 µs to 2.3 s, in steps of the square root of two.
        let edges = || (0..34).map(|step| (25.0 * 2f64.powf(f64::from(step) / 2.0)).round() / 1e6).collect();
        let durations = |name, help| HistogramOpts::new(name, help).buckets(edges());
        let counter = |name, help| enrol(&registry, IntCounter::new(name, help));
        let counters = |name, help, label| enrol(&registry, IntCounterVec::new(Opts::new(name, help), &[label]));
        let stages = HistogramVec::new(durations("stage_seconds", "Time taken by each stage of saving"), &["stage"]);
        let turns = Histogram::with_opts(durations("turn_seconds", "Time taken by each turn of the protocol"));
        Metrics {
            stages: enrol(&registry, stages),
            turns: enrol(&registry, turns),
            events: counters("events_total", "Events of the protocol", "event"),
            dropped: counters("dropped_messages_total", "Peers' messages that were not used", "reason"),
            overflowed: counters("queue_overflows_total", "Work dropped because its queue was full", "queue"),
            takeovers: counter("takeovers_total", "Slots that began without a clean handoff"),
            skipped_slots: counter("skipped_slots_total", "Slots that stayed empty"),
            offences: counter("offences_total", "Proofs of lying that the node has come to hold"),
            served_bytes: counter("served_bytes_total", "Bytes of the log read from disk for peers"),
            disk_stalled: enrol(&registry, IntGauge::new("disk_stalled", "1 while writes to the journal fail")),
            registry,
        }
    }

    pub fn dropped(&self, reason: &str) {
        self.dropped.with_label_values(&[reason]).inc();
    }

    pub fn overflowed(&self, queue: &str) {
        self.overflowed.with_label_values(&[queue]).inc();
    }

    pub fn turned(&self, took: Duration) {
        self.turns.observe(took.as_secs_f64());
    }

    pub fn event(&self, event: &Event) {
        let name = match *event {
            Event::Stage { stage, micros } => {
                return self.stages.with_label_values(&[stage]).observe(micros as f64 / 1e6);
            }
            Event::Handoff { takeover, skipped, .. } => {
                self.takeovers.inc_by(takeover.into());
                self.skipped_slots.inc_by(skipped);
                "handoff"
            }
            Event::Opened { .. } => "opened",
            Event::GaveUp { .. } => "gave_up",
            Event::Sealed { .. } => "sealed",
            Event::Rejected { .. } => "rejected",
            Event::Rejoined { .. } => "rejoined",
            Event::Rewound { .. } => "rewound",
            Event::Diverged { .. } => "diverged",
        };
        self.events.with_label_values(&[name]).inc();
    }
}

pub fn scrape(shared: &Shared, link: tidewater_settle::Status) -> String {
    let mut sheet = Sheet::new();
    add_progress(&mut sheet, shared);
    add_link(&mut sheet, link);
    sheet.0.extend(shared.metrics.registry.gather());
    for (name, value) in shared.network.get().iter().flat_map(|network| network.stats().fields()) {
        sheet.counter(&format!("net_{name}"), &format!("Network: {}", name.replace('_', " ")), value);
    }
    if let Some(stats) = shared.relay.inspect(|relayer| relayer.stats()) {
        add_relay(&mut sheet, stats);
    }
    sheet.finish()
}

fn add_progress(sheet: &mut Sheet, shared: &Shared) {
    let (status, log, schedule) = (shared.status(), &shared.log, shared.schedule());
    let (lengths, genesis, now_ms) = (log.lengths(), schedule.genesis(), shared.clocks.now().unix_ms);
    sheet.gauge("ready", "1 if caught up and, on a gateway, taking transactions", status.ready);
    sheet.gauge("slot", "The slot now extending the log", status.slot);
    sheet.gauge("saved_entries", "Length of the saved log", lengths.saved);
    sheet.gauge("final_entries", "Length of the final log", lengths.finalized);
    sheet.gauge("settled_entries", "Length of the settled log", lengths.settled);
    sheet.gauge("first_index", "The oldest entry on this node's disk", log.first_index());
    sheet.gauge("lag_entries", "Saved entries heard of and not held yet", status.known.saturating_sub(status.held));
    sheet.gauge("backlog_bytes", "Bytes that are saved and not settled", log.backlog_bytes());
    let settled_ms = genesis.slot_start_ms(log.settled_position().slot);
    let left_ms = genesis.slot_start_ms(schedule.end_slot()).saturating_sub(now_ms);
    for (name, help, ms) in [
        ("idle", "Time since the log last grew", status.idle_ms),
        ("settlement_lag", "Time since the last settled slot began", now_ms.saturating_sub(settled_ms)),
        ("schedule_left", "Time until the known schedule ends", left_ms),
    ] {
        sheet.seconds(name, help, ms);
    }
    if shared.gateway {
        let quorum = schedule.epoch(status.slot).map_or(0, |epoch| epoch.quorum());
        sheet.gauge("pending_transactions", "Submissions that are not saved yet", status.pending as u64);
        sheet.gauge("gateways_alive", "Gateways heard from lately", status.gateways_alive as u64);
        sheet.gauge("quorum", "Gateways that a handoff needs", quorum as u64);
    }
}

fn add_link(sheet: &mut Sheet, link: tidewater_settle::Status) {
    sheet.gauge("ledger_connected", "1 if the last attempt to follow the ledger worked", link.connected);
    sheet.gauge("ledger_height", "Height of the latest block seen", link.height);
    sheet.counter("ledger_posted_batches", "Batches that this node has posted", link.posted_batches);
    sheet.counter("ledger_posted_bytes", "Bytes that this node has posted", link.posted_bytes);
    sheet.counter("ledger_failed_posts", "Attempts to post that failed", link.failed_posts);
    sheet.counter("ledger_fetched_bytes", "Bytes of the settled log read from the ledger", link.fetched_bytes);
}

fn add_relay(sheet: &mut Sheet, stats: tidewater_relay::Stats) {
    sheet.counter("relay_published", "Bundles sent as leader", stats.published);
    sheet.counter("relay_delivered", "Bundles rebuilt from shards", stats.delivered);
    sheet.counter("relay_incomplete", "Bundles of which too few shards came", stats.incomplete);
    sheet.counter("relay_sent_bytes", "Bytes that the relay has sent", stats.bytes_sent);
    sheet.counter("relay_received_bytes", "Bytes that the relay has received", stats.bytes_received);
    sheet.counter("relay_repairs_asked", "Requests for missing shards sent", stats.repairs_asked);
    sheet.counter("relay_repairs_served", "Requests for missing shards answered", stats.repairs_served);
    sheet.counter("relay_junk", "Malformed or forged relay messages", stats.junk);
    sheet.counter("relay_refused", "Shards dropped for their slot or their leader's rate", stats.refused);
    sheet.counter("relay_parent_changes", "Times that the node moved in a tree", stats.parent_changes);
    sheet.gauge("relay_parents", "Nodes that feed this one", stats.parents as u64);
    sheet.gauge("relay_children", "Nodes that this one feeds", stats.children as u64);
    sheet.gauge("relay_depth", "Followers between a gateway and this node", stats.depth as u64);
}
