//! The relay in whole clusters, with a fifth of all packets lost. These tests look inside the nodes.

use tidewater_rules::MAX_WITNESSES;

use super::*;
use crate::{
    measure::{Growth, Histogram},
    observe::Lags,
    report::Report,
};

const SCENARIO: &str = "
    duration_s = 4
    warmup_s = 6
    cluster = { gateways = 8, followers = 150 }
    network = { zone_rtt_ms = 12, jitter_ms = 2, loss_percent = 20, throttle_mbit_s = 1, throttle_queue_ms = 300 }
    traffic = { rate = [[0, 2000]] }
    genesis = { block_ms = 1000, claim_blocks = 1 }
";

struct Played {
    simulation: Simulation,
    findings: Findings,
    report: Report,
}

/// `prepare` gets the simulation before its traffic starts.
fn play_with(settings: &[&str], prepare: impl FnOnce(&Simulation)) -> Played {
    let settings: Vec<String> = settings.iter().map(ToString::to_string).collect();
    let scenario = Scenario::parse(SCENARIO, &settings).unwrap();
    let (simulation, draw) = Simulation::start(&scenario).unwrap();
    prepare(&simulation);
    let part = simulation.play(draw).unwrap();
    let report = Report::new(vec![part.clone()]).unwrap();
    assert!(
        report.violations.0.is_empty() && report.warnings.is_empty(),
        "{:?} {:?}",
        report.violations,
        report.warnings
    );
    Played { simulation, findings: part.findings, report }
}

impl Played {
    fn is_sound(&self, node: &str) -> bool {
        self.findings.history.on(node).next().is_none()
    }

    /// A metric of each running node of a role that no fault has hit.
    fn metric(&self, role: Role, name: &str) -> Vec<f64> {
        let sound = self.simulation.layout.with_role(role).filter(|node| self.is_sound(&node.name));
        let value = |node| {
            let text = self.simulation.inspect(node, tidewater_node::Core::metrics).unwrap();
            text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
        };
        sound.map(value).collect()
    }

    fn log_bytes(&self) -> f64 {
        self.simulation.world().replicas.ledger.log.iter().map(|fragment| fragment.size() as f64).sum()
    }

    /// The share of bundles of which too few shards came, in percent.
    fn missed_percent(&self, role: Role) -> f64 {
        let [missed, delivered] = ["tidewater_relay_incomplete_total", "tidewater_relay_delivered_total"]
            .map(|name| self.metric(role, name).into_iter().sum::<f64>());
        100.0 * missed / (missed + delivered)
    }
}

fn most(values: Vec<f64>) -> f64 {
    values.into_iter().fold(0.0, f64::max)
}

/// Near the end a leader equivocates, so the run also checks that a proof gets past the failed followers.
fn a_fifth_of_followers_fail(actions: &[&str]) {
    let count = 30 / actions.len();
    let fault = |action| format!("{{ at_s = 0, target = 'followers', count = {count}, action = '{action}' }},");
    let lie = "{ at_s = 2, offset_ms = 1950, target = 'leader', action = 'equivocate', for_s = 1 }";
    let played = play_with(&[&format!("fault=[{}{lie}]", actions.iter().map(fault).collect::<String>())], |_| {});
    let mut lags = played.findings.lags.clone();
    lags.0.retain(|node, _| played.is_sound(node));
    let lag_ms = lags.behind(&played.findings.saving).quantile_ms(0.99).unwrap();
    assert!(lag_ms <= 250.0, "{lag_ms} ms");
    assert!(played.report.proof_max_ms.is_some());
    let missed = played.missed_percent(Role::Follower);
    assert!(missed < 0.1, "{missed}%");
    let sent = most(played.metric(Role::Follower, "tidewater_relay_sent_bytes_total")) / played.log_bytes();
    assert!(sent <= 3.1, "a follower sent {sent} times the log");
    assert!(most(played.metric(Role::Follower, "tidewater_relay_depth")) > 0.0, "followers must have relayed");
}

#[test]
fn dead_followers_do_not_stall_the_rest() {
    a_fifth_of_followers_fail(&["kill"]);
}

#[test]
fn slow_followers_do_not_stall_the_rest() {
    a_fifth_of_followers_fail(&["throttle"]);
}

#[test]
fn followers_that_spoil_shards_do_not_stall_the_rest() {
    a_fifth_of_followers_fail(&["spoil-shards"]);
}

#[test]
fn followers_that_drop_shards_do_not_stall_the_rest() {
    a_fifth_of_followers_fail(&["drop-shards"]);
}

#[test]
fn followers_that_fail_in_every_way_do_not_stall_the_rest() {
    a_fifth_of_followers_fail(&["kill", "throttle", "spoil-shards", "drop-shards"]);
}

/// The witnesses' disks stall, so MiBs wait for their receipts, and then the leader dies.
fn take_over_a_long_tail(network: &str) {
    let faults = "fault=[
        { at_s = 0, offset_ms = 500, target = 'witnesses', count = 10, action = 'slow-disk', for_s = 1 },
        { at_s = 0, offset_ms = 1300, target = 'leader', action = 'kill', for_s = 2 },
    ]";
    let load = ["rate=[[0, 2000]]", "traffic.payload_bytes=[[2000, 1.0]]", "duration_s=3", "warmup_s=2"];
    let played = play_with(&[&load[..], &["gateways=20", "followers=20", network, faults]].concat(), |_| {});
    assert_eq!(played.report.takeovers, 1);
    let fetched = played.metric(Role::Follower, "tidewater_fetched_bytes_total");
    let fetchers = fetched.iter().filter(|bytes| **bytes > 100_000.0).count();
    assert!(fetchers <= 2, "{fetched:?}");
}

#[test]
fn followers_get_a_long_adopted_tail_from_the_relay() {
    take_over_a_long_tail("network.zone_rtt_ms=12");
}

/// Among near gateways the opening is final within a beat or two.
#[test]
fn a_checkpoint_does_not_cut_the_relaying_of_an_adopted_tail_short() {
    take_over_a_long_tail("network.zone_rtt_ms=2");
}

/// The lag of running gateways behind the first that the relay serves. The leader and its witnesses are further on.
fn gateways_lag(played: &Played) -> Histogram {
    let (simulation, world) = (&played.simulation, played.simulation.world());
    let polls =
        |node| world.hosts[simulation.host_of(node)].polls.iter().map(|(at, held)| (at - simulation.origin, *held));
    let all: Vec<Vec<(Nanos, u64)>> = simulation.layout.gateways().map(|node| polls(node).collect()).collect();
    let growth = (0..all[0].len()).map(|poll| {
        let mut held: Vec<u64> = all.iter().map(|polls| polls[poll].1).collect();
        held.sort_unstable();
        (all[0][poll].0 / 1_000, held[held.len() - 1 - (1 + MAX_WITNESSES)])
    });
    let samples = |node| polls(node).map(|(at, held)| ((at / MS) as u32, held, 0)).collect();
    let lags = Lags(simulation.layout.gateways().map(|node| (node.name.clone(), samples(node))).collect());
    lags.while_running(&played.findings.history).behind(&Growth::new(growth.collect(), 0))
}

/// The seed decides who dies, and the warm-up in which `slot`. With many, the dead include most witnesses of a slot, and the chain rightly waits.
fn kill_25_of_64_gateways([seed, warmup]: [&str; 2], slot: u64, takeovers: u64, max_lag_ms: f64) {
    for rate in ["rate=[[0, 150]]", "rate=[[0, 2000]]"] {
        let settings = [
            seed,
            // The version is part of the chain's id, from which the duties of the chosen dead are drawn.
            "genesis.version=3",
            "gateways=64",
            "followers=0",
            warmup,
            rate,
            "fault=[{ at_s = 0, offset_ms = 100, target = 'gateways', count = 25, action = 'kill' }]",
        ];
        let played = play_with(&settings, |simulation| {
            for at_us in simulation.layout.scenario.measured().step_by(5_000) {
                for host in &simulation.atlas.gateways {
                    simulation.world().hosts[*host].schedule(simulation.origin + at_us * 1_000, host::Event::Poll);
                }
            }
        });

        assert_eq!(played.report.faults[0].slot.0, slot, "with {seed} the cluster gets ready in another slot");
        assert_eq!(played.report.takeovers, takeovers, "{seed} now draws other gateways");
        let (missed, lag_ms) = (played.missed_percent(Role::Gateway), gateways_lag(&played).quantile_ms(0.99).unwrap());
        assert!(missed < 0.1 && lag_ms <= max_lag_ms, "{missed}% were missed, and the lag is {lag_ms} ms");
    }
}

#[test]
fn gateways_keep_up_while_25_of_64_die() {
    kill_25_of_64_gateways(["seed=1", "warmup_s=6"], 5, 0, 90.0);
    kill_25_of_64_gateways(["seed=7", "warmup_s=4"], 4, 0, 90.0);
}

#[test]
fn gateways_catch_up_when_the_25_that_die_force_a_takeover() {
    kill_25_of_64_gateways(["seed=2", "warmup_s=2"], 3, 1, 170.0);
}

#[test]
fn a_thin_stream_is_not_held_back() {
    for rate in ["rate=[[0, 20]]", "rate=[[0, 1000]]"] {
        let network = "network={ zone_rtt_ms = 0, jitter_ms = 0, loss_percent = 0 }";
        let played = play_with(&[network, "followers=6", "warmup_s=1", rate], |_| {});
        let lag_ms = played.findings.lags.behind(&played.findings.saving).quantile_ms(0.5).unwrap();
        assert!(lag_ms <= 15.0, "{lag_ms} ms with {rate}");
    }
}
