//! Metrics, in Prometheus's text format.

mod attendance;
mod money;
mod programs;
mod repairs;

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use prometheus::{
    Counter, Gauge, Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, IntGauge, Opts, Registry,
    TextEncoder, core::Collector, proto::MetricFamily,
};
use rustix::time::{ClockId, clock_gettime};
use tidewater_client::wire::Registration;
use tidewater_ledger_client::ClockOffsets;
use tidewater_names::Names;
use tidewater_protocol::Event;
use tidewater_rules::Member;
use tidewater_settle::Settler;
use tidewater_store::Log;

use self::repairs::Repairs;
use crate::{Role, connectivity::Trouble, logging, shared::Shared};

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

    pub fn level(&mut self, name: &str, help: &str, value: f64) {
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

    /// Adds what a node of any role knows of its surroundings.
    pub fn surroundings(&mut self, names: &Names, clock: ClockOffsets) {
        for (name, help, offset_ms) in [
            ("ledger", "How far the wall clock is ahead of ledger time", clock.ledger_ms),
            ("gateways", "How far the wall clock is ahead of the gateways' median", clock.gateways_ms),
        ] {
            let seconds = offset_ms.map_or(f64::NAN, |ms| ms as f64 / 1e3);
            self.level(&format!("tidewater_clock_ahead_of_{name}_seconds"), help, seconds);
        }
        self.counter("dropped_log_lines", "Log lines that standard error did not take", logging::dropped_lines());
        self.gauge("failing_names", "Host names that cannot be looked up", names.failing().len() as u64);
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
    invalid: IntCounterVec,
    overflowed: IntCounterVec,
    lost_turns: IntCounterVec,
    takeovers: IntCounter,
    skipped_slots: IntCounter,
    pub repairs: Repairs,
    pub offences: IntCounter,
    pub served_bytes: IntCounter,
    pub fetched_bytes: IntCounter,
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
        let invalid = Opts::new("peer_invalid_messages_total", "Messages of a gateway that no honest one sends");
        let overflowed = counters("queue_overflows_total", "Work dropped because its queue was full", "queue");
        // A family with no series is not exported, and an alert on it could not be told from a misspelt one.
        overflowed.with_label_values(&["protocol"]);
        Metrics {
            stages: enrol(&registry, stages),
            turns: enrol(&registry, turns),
            events: counters("events_total", "Events of the protocol", "event"),
            dropped: counters("dropped_messages_total", "Peers' messages that were not used", "reason"),
            invalid: enrol(&registry, IntCounterVec::new(invalid, &["peer", "peer_id"])),
            overflowed,
            lost_turns: counters("lost_turns_total", "Turns that this gateway did not lead to their end", "reason"),
            takeovers: counter("takeovers_total", "Slots that began without a clean handoff"),
            skipped_slots: counter("skipped_slots_total", "Slots that stayed empty"),
            repairs: Repairs::new(&registry),
            offences: counter("offences_total", "Proofs of lying that the node has come to hold"),
            served_bytes: counter("served_bytes_total", "Bytes of the log read from disk for peers"),
            fetched_bytes: counter(
                "fetched_bytes_total",
                "Bytes of the log that came from peers, and not by the relay",
            ),
            disk_stalled: enrol(&registry, IntGauge::new("disk_stalled", "1 while writes to the journal fail")),
            registry,
        }
    }

    pub fn dropped(&self, reason: &str) {
        self.dropped.with_label_values(&[reason]).inc();
    }

    /// Counts one, and returns how many that gateway has sent.
    pub fn invalid_from(&self, gateway: &Member) -> u64 {
        let counter = self.invalid.with_label_values(&[&gateway.name, &gateway.id.to_string()]);
        counter.inc();
        counter.get()
    }

    pub fn overflowed(&self, queue: &str) {
        self.overflowed_by(queue, 1);
    }

    pub fn overflowed_by(&self, queue: &str, items: usize) {
        self.overflows_of(queue).inc_by(items as u64);
    }

    pub fn overflows_of(&self, queue: &str) -> IntCounter {
        self.overflowed.with_label_values(&[queue])
    }

    pub fn turned(&self, took: Duration) {
        self.turns.observe(took.as_secs_f64());
    }

    pub fn event(&self, event: &Event) {
        let name = match *event {
            Event::Stage { stage, took } => {
                return self.stages.with_label_values(&[stage]).observe(took.micros() as f64 / 1e6);
            }
            Event::Handoff { takeover, skipped, .. } => {
                self.takeovers.inc_by(takeover.into());
                self.skipped_slots.inc_by(skipped);
                "handoff"
            }
            Event::Opened { .. } => "opened",
            Event::GaveUp { .. } => "gave_up",
            Event::CutOff => "cut_off",
            Event::Declining { .. } => "declining",
            Event::Recovered => "recovered",
            Event::LostTurn { reason, .. } => {
                self.lost_turns.with_label_values(&[reason]).inc();
                "lost_turn"
            }
            Event::Sealed { .. } => "sealed",
            Event::SignedOff { .. } => "signed_off",
            Event::SetAside { .. } => "set_aside",
            Event::Rejected { .. } => "rejected",
            Event::Rejoined { .. } => "rejoined",
            Event::Renumbered { .. } => "renumbered",
            Event::Rewound { .. } => "rewound",
            Event::Diverged { .. } => "diverged",
        };
        self.events.with_label_values(&[name]).inc();
    }
}

pub fn scrape(shared: &Shared, log: &Log, settler: &Settler, registration: Option<Registration>) -> String {
    let mut sheet = Sheet::new();
    let role = if shared.gateway { Role::Gateway } else { Role::Follower };
    sheet.programs(role, &shared.schedule(), settler.adoption().as_ref());
    add_progress(&mut sheet, shared, log);
    sheet.surroundings(&shared.names, settler.clock_offsets());
    add_link(&mut sheet, settler.status());
    sheet.counter("ledger_calls", "Attempts to call a replica of the ledger", settler.requests());
    if shared.gateway {
        sheet.registration(registration);
        let (accounts, schedule) = (settler.accounts(), shared.schedule());
        sheet.fees(&accounts, &schedule, schedule.id_of(&shared.me));
        accounts.bridge.iter().for_each(|bridge| sheet.bridge(bridge, settler.status().settled_slot));
    }
    add_core(&mut sheet, shared);
    sheet.finish()
}

pub fn scrape_core(shared: &Shared) -> String {
    let mut sheet = Sheet(Vec::new());
    add_core(&mut sheet, shared);
    sheet.finish()
}

fn add_core(sheet: &mut Sheet, shared: &Shared) {
    sheet.0.extend(shared.metrics.registry.gather());
    for (name, value) in shared.network.get().iter().flat_map(|network| network.stats().fields()) {
        sheet.counter(&format!("net_{name}"), &format!("Network: {}", name.replace('_', " ")), value);
    }
    if let Some(stats) = shared.relay.inspect(|relayer| relayer.stats()) {
        if !shared.gateway {
            let help = "Parents that a follower lacks to get all of the log from the relay";
            sheet.gauge("relay_missing_parents", help, stats.parents_missing as u64);
        }
        add_relay(sheet, stats);
    }
}

fn add_progress(sheet: &mut Sheet, shared: &Shared, log: &Log) {
    let (status, schedule) = (shared.status(), shared.schedule());
    let (lengths, genesis, now_ms) = (log.lengths(), schedule.genesis(), shared.clocks.now().unix_ms);
    let is_cut_off = shared.connectivity.lock().trouble() == Some(Trouble::CutOff);
    sheet.gauge("cut_off", "1 if no other node has been heard for 5 s", is_cut_off);
    sheet.gauge("slot", "The slot now extending the log", status.slot.0);
    sheet.gauge("saved_entries", "Length of the saved log", lengths.saved);
    sheet.gauge("final_entries", "Length of the final log", lengths.finalized);
    sheet.gauge("settled_entries", "Length of the settled log", lengths.settled);
    sheet.gauge("first_index", "The oldest entry on this node's disk", log.first_index());
    sheet.gauge("lag_entries", "Saved entries heard of and not held yet", status.known.saturating_sub(status.held));
    sheet.gauge("backlog_bytes", "Bytes that are saved and not settled", log.recent_backlog_bytes());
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
        // The set does not speak to an outsider, whose count would say nothing of it.
        if let Some(margin) = crate::checkup::hearing::margin(shared, &status) {
            sheet.gauge("gateways_alive", "Gateways of the running set that can vote", status.gateways_alive as u64);
            sheet.level(
                "tidewater_gateways_to_spare",
                "How many gateways may stop, whichever they are",
                margin.spare as f64,
            );
            let help = "Gateways that can vote, but are out of touch with some of the others";
            sheet.gauge("gateways_apart", help, margin.apart.len() as u64);
            let help = "Gateways that are counted, though they have not said whom they hear";
            sheet.gauge("gateways_unchecked", help, margin.unchecked.len() as u64);
        }
        sheet.gauge("gateways_declining", "Gateways that decline to lead", status.declining.len() as u64);
        sheet.gauge(
            "declining",
            "1 while it declines to lead",
            status.id.is_some_and(|id| status.declining.contains(&id)),
        );
        sheet.gauge("quorum", "Gateways that a handoff needs", quorum as u64);
        sheet.peers(&crate::attendance::peers(shared, &status));
    } else {
        sheet.gauge("callable", "1 if other nodes have reached this one unasked", shared.network().is_callable());
        let ms = shared.read_delay.load(Relaxed) / 1_000;
        sheet.seconds("read_delay", "About how late datagrams are read, for want of a core", ms);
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
    sheet.counter("relay_top_ups_asked", "Requests for the rest of a parcel sent", stats.top_ups_asked);
    sheet.counter("relay_repairs_asked", "Requests for missing shards sent", stats.repairs_asked);
    sheet.counter("relay_repairs_served", "Requests for missing shards answered", stats.repairs_served);
    sheet.counter("relay_junk", "Malformed or forged relay messages", stats.junk);
    sheet.counter("relay_unknown", "Relay messages of a kind that only a later release knows", stats.unknown);
    sheet.counter("relay_refused", "Shards dropped for their slot or their leader's rate", stats.refused);
    sheet.counter("relay_borrowed_bytes", "Bytes of the log that came from others than a parent", stats.bytes_borrowed);
    sheet.counter("relay_lent_bytes", "Bytes of the log sent to others than a child", stats.bytes_lent);
    sheet.counter("relay_repeated_bytes", "Bytes of the chunks that brought nothing new", stats.bytes_repeated);
    sheet.counter("relay_loans_asked", "Requests for a loan sent", stats.loans_asked);
    sheet.counter("relay_parent_changes", "Times that the node moved in a tree", stats.parent_changes);
    sheet.gauge("relay_parents", "Nodes that feed this one", stats.parents as u64);
    sheet.gauge("relay_children", "Nodes that this one feeds", stats.children as u64);
    sheet.gauge("relay_depth", "Followers between a gateway and this node", stats.depth as u64);
    sheet.gauge("relay_home_depth", "Hops from a gateway in the stripe that it relays", stats.home_depth as u64);
}
