//! Small seeded networks, each with a fifth of all datagrams lost.

use tidewater_relay_sim::{Case, Fault, run};

fn small() -> Case {
    Case { gateways: 8, followers: 150, join_ms: 5_000, measured_ms: 3_000, ..Case::default() }
}

#[test]
fn a_fifth_of_followers_failing_does_not_stall_the_rest() {
    for fault in Fault::ALL {
        let report = run(&Case { fault, ..small() });
        assert_eq!(report.wrong_deliveries, 0, "{report:?}");
        assert!(report.follower_lag.missed_percent < 0.1, "{report:?}");
        assert!(report.follower_lag.p99_ms <= 250.0, "{report:?}");
        assert!(report.follower_sent.max <= 3.1, "{report:?}");
        assert!(report.depth > 0, "followers must have relayed: {report:?}");
        assert_eq!(report.flood_unreached, 0, "{report:?}");
    }
}

#[test]
fn gateways_keep_up_while_25_of_64_die() {
    for bundle_bytes in [700, 12_000] {
        let report = run(&Case { gateways: 64, followers: 0, dead_gateways: 25, bundle_bytes, ..small() });
        assert_eq!(report.wrong_deliveries, 0, "{report:?}");
        assert!(report.gateway_lag.missed_percent < 0.1, "{report:?}");
        assert!(report.gateway_lag.p99_ms <= 100.0, "{report:?}");
    }
}

#[test]
fn more_followers_cost_the_leader_nothing() {
    let [few, many] = [100, 400].map(|followers| run(&Case { followers, measured_ms: 500, ..small() }).leader_sent);
    assert!(many <= few * 1.01, "{few} then {many}");
}

#[test]
fn a_seed_gives_one_run() {
    let case = Case { followers: 60, fault: Fault::Mixed, measured_ms: 1_000, ..small() };
    assert_eq!(format!("{:?}", run(&case)), format!("{:?}", run(&case)));
}
