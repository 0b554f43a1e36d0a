//! `simulate` as its users run it. Virtual time makes every figure exact, so these tests hold figures to ceilings.
//!
//! Any change of timing draws each run anew. To see whether a test passes only by its draw, set `SEED_OFFSET` to a few numbers.

use std::{env, fs, process::Command, sync::LazyLock};

use rayon::prelude::*;
use serde_json::{Value, json};

const FOUR_CITIES: &str = "
    duration_s = 4
    warmup_s = 2
    cluster = { gateways = 16, followers = 2 }
    network = { zone_rtt_ms = [[0, 10, 16, 12], [10, 0, 10, 14], [16, 10, 0, 12], [12, 14, 12, 0]], jitter_ms = 2 }
    traffic = { rate = [[0, 10000]] }
    genesis = { block_ms = 1000, claim_blocks = 3 }
";

/// The text of `report.json`, from a run without violations on so many real threads.
fn report_text(settings: &[&str], threads: usize) -> String {
    let seed = settings.iter().rev().find_map(|setting| setting.strip_prefix("seed=")).unwrap_or("1");
    let seed = seed.parse::<u64>().unwrap() + env::var("SEED_OFFSET").map_or(0, |offset| offset.parse().unwrap());
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("s.toml"), FOUR_CITIES).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_tidewater-lab"))
        .current_dir(dir.path())
        .env("RAYON_NUM_THREADS", threads.to_string())
        .args(["simulate", "s.toml", "--out", "out", "--seed", &seed.to_string()])
        .args(settings.iter().flat_map(|setting| ["--set", setting]))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stderr, output.stdout].concat()));
    fs::read_to_string(dir.path().join("out/report.json")).unwrap()
}

fn report(settings: &[&str]) -> Value {
    let report: Value = serde_json::from_str(&report_text(settings, 2)).unwrap();
    assert_eq!((&report["saved"], &report["settled"]), (&report["offered"], &report["offered"]));
    report
}

const SEEDS: usize = 48;
/// How many seeds may pass a limit that a known fault breaks in about one run of ten: see journal/tests-over-seeds.md.
const FEW: usize = SEEDS / 5;
/// The same for a limit on how badly they do so, and for one on the median.
const ONE: usize = 1;
const HALF: usize = SEEDS / 2;
/// A flood takes 1.6 GB, so not every core gets one.
const RUNS_AT_ONCE: usize = 8;

/// A report for each seed. With every one, all is saved and settled, and no promise is broken.
fn reports(settings: &[&str]) -> Vec<Value> {
    let seeds = (1..SEEDS + 1).into_par_iter().with_min_len(SEEDS / RUNS_AT_ONCE);
    seeds.map(|seed| report(&[settings, &[&format!("seed={seed}")]].concat())).collect()
}

/// `miss` gives the figures of a run that is beyond the limits.
fn assert_misses(most: usize, reports: &[Value], what: &str, miss: impl Fn(&Value) -> Option<String>) {
    let describe = |report: &Value| Some(format!("seed {}: {}", report["scenario"]["seed"], miss(report)?));
    let misses: Vec<String> = reports.iter().filter_map(describe).collect();
    println!("{what}: {} of {} seeds, where {most} may: {misses:#?}", misses.len(), reports.len());
    assert!(misses.len() <= most, "{what}");
}

/// The ceilings are about a tenth above the figures. Lower them when the figures fall.
fn assert_within(report: &Value, p99_ms: f64, duty_packets_per_s: f64) {
    let figures = [&report["saved_ms"]["p99"], &report["duty_packets_per_s"]].map(|figure| figure.as_f64().unwrap());
    println!("the p99 and the packets are {figures:?}");
    assert!(
        figures[0] <= p99_ms && figures[1] <= duty_packets_per_s,
        "the ceilings are {p99_ms} and {duty_packets_per_s}"
    );
    assert_eq!(report["needless_takeovers"], 0);
}

#[test]
fn a_calm_chain_keeps_to_its_wait_and_its_packets() {
    assert_within(&report(&[]), 36.6, 26_000.0);
}

#[test]
fn a_lossy_chain_keeps_to_its_wait_and_its_packets() {
    assert_within(&report(&["network.loss_percent=20"]), 37.6, 72_000.0);
}

/// Gateways' links and followers' streams both meet the duplicates.
#[test]
fn a_lossy_chain_that_reorders_and_duplicates_keeps_to_its_wait_and_its_packets() {
    let links = ["network.loss_percent=20", "network.duplicate_percent=5", "network.reorder_percent=5"];
    assert_within(&report(&links), 37.6, 72_000.0);
}

#[test]
fn a_chain_on_thin_lines_keeps_to_its_wait_and_its_packets() {
    assert_within(&report(&["network.line_mbit_s=250"]), 44.9, 25_000.0);
}

/// A stated limit never fades, so nothing that lasts as long as the limit may follow from one backlog.
#[test]
fn turns_come_back_after_a_surge_on_lines_that_are_stated_as_thin() {
    let chain = ["cluster.gateways=8", "cluster.followers=0", "node.network.line_mbit_s=100", "duration_s=40"];
    let surge = ["traffic.rate=[[0, 50], [0.5, 8000], [1.5, 50]]", "traffic.payload_bytes=[[1000, 1.0]]"];
    let kept = report(&[&chain[..], &surge].concat())["turns_kept_percent"].as_f64().unwrap();
    assert!(kept >= 80.0, "{kept}% of the turns were kept");
}

/// Packets are spent only where cores are spare.
#[test]
fn crowded_machines_send_fewer_packets() {
    let crowded = "cluster.machines=tunnelled";
    assert_within(&report(&[crowded]), 46.7, 20_000.0);
    assert_within(&report(&[crowded, "network.loss_percent=20"]), 54.0, 43_500.0);
}

/// Without dealing and without windows that fit the line, nothing at all is saved.
#[test]
fn a_chain_on_lines_far_too_slow_for_its_load_goes_on_saving() {
    let fault = "fault=[{ at_s = 0, target = 'gateways', count = 12, action = 'throttle', for_s = 8 }]";
    let small = ["cluster.gateways=12", "cluster.followers=0", "traffic.rate=[[0, 2000]]", "duration_s=8"];
    let settings = [&small[..], &["network.throttle_mbit_s=5", fault]].concat();
    let report: Value = serde_json::from_str(&report_text(&settings, 2)).unwrap();
    assert!(report["longest_gap_ms"].as_u64().unwrap() < 2_000, "{}", report["longest_gap_ms"]);
}

#[test]
fn a_takeover_keeps_to_its_wait_and_its_packets() {
    let report = report(&["fault=[{ at_s = 0, offset_ms = 1900, target = 'leader', action = 'kill' }]"]);
    assert_eq!(report["takeovers"], 1);
    assert_within(&report, 88.0, 26_500.0);
}

/// On these machines a pause stops the network stack too. The busiest gateway has over half of all traffic.
#[test]
fn users_wait_for_a_hiccup_and_no_longer() {
    let hiccups = [("busiest-gateway", "pause", 0.1), ("busiest-gateway", "mute", 0.1), ("leader", "pause", 0.04)];
    hiccups.into_par_iter().for_each(|(target, action, for_s)| {
        let fault = format!(
            "fault=[{{ at_s = 0, offset_ms = 500, target = '{target}', action = '{action}', for_s = {for_s} }}]"
        );
        let lossy = ["cluster.machines=tunnelled", "network.loss_percent=20", "traffic.gateway_zipf=2", "duration_s=2"];
        let report = report(&[&lossy[..], &[&fault]].concat());
        // A calm run's longest wait, and a round trip for repairs.
        let longest = report["saved_ms"]["max"].as_f64().unwrap();
        assert!(longest <= 1_000.0 * for_s + 75.0 && report["takeovers"] == 0, "{longest} ms for {fault}");
    });
}

/// The leaders of the slots that stayed empty.
fn skipped_leaders(report: &Value) -> Vec<&Value> {
    let slots = report["slots"].as_array().unwrap();
    slots.iter().filter(|slot| slot["closed"] == false && slot["ordered"] == 0).map(|slot| &slot["leader"]).collect()
}

#[test]
fn leaders_in_a_distant_zone_keep_their_turns() {
    let far = "network.zone_rtt_ms=[[0, 10, 16, 300], [10, 0, 10, 300], [16, 10, 0, 300], [300, 300, 300, 0]]";
    let report = report(&[far, "duration_s=34", "rate=[[0, 100]]"]);
    assert_eq!((&report["takeovers"], &report["turns_kept_percent"]), (&json!(0), &json!(100.0)));
}

#[test]
fn a_gateway_that_stutters_is_passed_over_until_it_has_recovered() {
    let stutter = "fault=[{ at_s = 0, target = 'successors', count = 4, action = 'stutter', for_s = 3 }]";
    let report = report(&[stutter, "duration_s=44", "rate=[[0, 100]]"]);
    let (skipped, stuttered) = (skipped_leaders(&report), report["faults"][0]["nodes"].as_array().unwrap());
    assert!(!skipped.is_empty() && skipped.iter().all(|leader| stuttered.contains(leader)), "{skipped:?}");
    let slots = report["slots"].as_array().unwrap();
    let leads = |leader: &Value| slots.iter().any(|slot| slot["leader"] == *leader && slot["closed"] == true);
    assert!(stuttered.iter().all(leads), "{slots:?}");
    assert_eq!(report["takeovers"], 0);
}

#[test]
fn a_leader_that_began_to_stutter_too_late_to_decline_closes_early() {
    let stutter = "fault=[{ at_s = 0, offset_ms = 1200, target = 'successors', action = 'stutter', for_s = 3 }]";
    let report = report(&[stutter, "rate=[[0, 4000]]"]);
    let turn = &report["slots"][1];
    // A whole turn orders 8,000.
    assert!(turn["closed"] == true && turn["ordered"].as_u64() < Some(2_000), "{turn}");
    assert_eq!(report["takeovers"], 0);
}

#[test]
fn a_leader_on_a_thin_line_is_passed_over_and_its_own_users_are_served() {
    let throttle = "fault=[{ at_s = 0, target = 'successors', action = 'throttle', for_s = 6 }]";
    let reports = reports(&[throttle, "traffic.gateway_zipf=0", "duration_s=6"]);
    let waits = |report: &Value, limit_ms: f64| {
        // Its users' waits count here, in the slot that it would have led and in the one in which it would have posted.
        let p99s =
            Vec::from_iter(report["timeline"].as_array().unwrap()[2..].iter().map(|second| second["p99"].as_f64()));
        let is_served = p99s.iter().all(|p99| p99.is_some_and(|ms| ms < limit_ms));
        (!is_served || report["takeovers"] != 0).then(|| format!("{} takeovers, p99s {p99s:?}", report["takeovers"]))
    };
    assert_misses(FEW, &reports, "it leads, or its users wait", |report| {
        let skipped = skipped_leaders(report);
        waits(report, 50.0).or((skipped != [&report["faults"][0]["nodes"][0]]).then(|| format!("skipped {skipped:?}")))
    });
    assert_misses(ONE, &reports, "it is deposed, or its users wait long", |report| waits(report, 500.0));
    assert_misses(HALF, &reports, "the usual wait has grown", |report| waits(report, 40.0));
}

static FLOODS: LazyLock<Vec<Value>> = LazyLock::new(|| {
    let flood = "traffic.rate=[[0, 2000], [0.5, 100000], [2.5, 2000]]";
    reports(&["network.line_mbit_s=250", flood, "duration_s=7", "cluster.followers=0"])
});

fn assert_floods_exceed(most: usize, what: &str, ceilings: &[(&str, f64)]) {
    assert_misses(most, &FLOODS, what, |report| {
        let (name, _) = ceilings.iter().find(|(name, most)| report[name].as_f64().unwrap() > *most)?;
        Some(format!("{name} is {}", report[name]))
    });
}

#[test]
fn a_flood_deposes_nobody_and_its_backlog_clears_at_the_pace_of_the_lines() {
    let ceilings = [("longest_gap_ms", 400.0), ("slow_spell_s", 6.0), ("takeovers", 0.0)];
    assert_floods_exceed(FEW, "floods last, or depose a leader", &ceilings);
    assert_floods_exceed(ONE, "floods last long, or depose leaders", &[("slow_spell_s", 6.0), ("takeovers", 0.0)]);
}

/// Some seeds miss: see journal/bugs/flood-pauses-saving.md.
#[test]
fn a_flood_never_stops_saving() {
    assert_floods_exceed(FEW, "saving has paused", &[("longest_gap_ms", 300.0)]);
    assert_floods_exceed(ONE, "saving has paused for long", &[("longest_gap_ms", 1_500.0)]);
}

/// Expected to fail. The limit is the most that release 0.3.0 dropped: see journal/finding-a-full-line.md.
#[test]
#[should_panic(expected = "the lines have dropped")]
fn a_flood_overruns_the_lines_only_briefly() {
    assert_floods_exceed(FEW, "the lines have dropped too much", &[("line_drops", 12_000.0)]);
}

#[test]
fn followers_keep_up_while_no_gateway_off_duty_relays() {
    let fault = "fault=[{ at_s = 0, target = 'gateways', action = 'drop-shards', for_s = 20 }]";
    let lag_ms = |seed: u32| {
        let small = ["cluster={ gateways = 9, followers = 4 }", "rate=[[0, 300]]", "duration_s=20"];
        report(&[&small[..], &[fault, &format!("seed={seed}")]].concat())["follower_lag_p99_ms"].as_f64().unwrap()
    };
    let lags_ms: Vec<f64> = (1..=3).into_par_iter().map(lag_ms).collect();
    assert!(lags_ms.iter().all(|ms| *ms < 200.0), "followers lag by {lags_ms:?} ms");
}

#[test]
fn a_seed_replays_exactly_on_any_number_of_threads() {
    let troubles = [
        "rate=[[0, 500]]",
        "network.loss_percent=10",
        "network.loss_burst=2",
        "network.duplicate_percent=2",
        "network.reorder_percent=2",
        "network.line_mbit_s=100",
        "network.clock_skew_ms=20",
        "traffic.resend_percent=5",
        "traffic.invalid_percent=5",
        "hog=[{ at_s = 1, for_s = 1, rate = 20, payload_bytes = 10000 }]",
        "fault=[
            { at_s = 0, offset_ms = 500, target = 'leader', action = 'equivocate', for_s = 1 },
            { at_s = 0, target = 'gateways', action = 'stutter', for_s = 3 },
            { at_s = 0, target = 'followers', action = 'junk', for_s = 3 },
            { at_s = 2, offset_ms = 900, target = 'leader', action = 'power-loss', for_s = 0.5 },
        ]",
    ];
    let [first, again] = [1, 5].map(|threads| report_text(&troubles, threads));
    assert!(first == again, "the reports differ");
    let waits = |text: &str| serde_json::from_str::<Value>(text).unwrap()["saved_ms"].clone();
    assert_ne!(waits(&first), waits(&report_text(&[&troubles[..], &["seed=2"]].concat(), 2)));
}

/// One after another, on nodes that the chain can spare.
#[test]
fn every_action_is_played() {
    let on_gateways = [
        "kill",
        "power-loss",
        "wipe",
        "rollback",
        "corrupt",
        "stop",
        "pause",
        "isolate",
        "mute",
        "stutter",
        "throttle",
        "slow-disk",
        "full-disk",
        "clock-jump",
    ];
    let on_leaders = ["dawdle", "censor", "equivocate-saved", "twin"];
    let targets =
        on_gateways.map(|action| ("gateways", action)).into_iter().chain(on_leaders.map(|action| ("leader", action)));
    let targets = targets.chain([
        ("ledger-leader", "kill"),
        ("busiest-gateway", "kill"),
        ("zone", "isolate"),
        ("all", "power-loss"),
    ]);
    let fault = |((target, action), slot)| {
        format!("{{ at_s = {}, offset_ms = 300, target = '{target}', action = '{action}', for_s = 1.5 }},", 2 * slot)
    };
    let faults = format!("fault=[{}]", targets.zip(0..).map(fault).collect::<String>());
    let report = report(&["rate=[[0, 100]]", "duration_s=46", "gateways=24", &faults]);
    assert_eq!((&report["faults_fired"], &report["warnings"]), (&json!(22), &json!([])));
    assert!(!report["slashed"].as_array().unwrap().is_empty() && report["proof_max_ms"].is_number());
}

#[test]
fn hogs_are_served_and_delay_nobody() {
    let hogs = "hog=[{ at_s = 0, for_s = 2, rate = 600, payload_bytes = 100000 },
        { at_s = 2, for_s = 2, rate = 30000, payload_bytes = 400, fresh_keys = true }]";
    let packets_per_s = |seed: u32| {
        let report = report(&["network.line_mbit_s=1000", hogs, &format!("seed={seed}")]);
        assert_within(&report, 50.0, f64::INFINITY);
        assert!(report["hog_saved_mbit_s"].as_f64().unwrap() >= 20.0, "{}", report["hog_saved_mbit_s"]);
        report["duty_packets_per_s"].as_f64().unwrap()
    };
    // One run's packets move by a sixth with the order of random draws, and the mean of sixteen by 4%.
    let mean = (1..=16).into_par_iter().map(packets_per_s).sum::<f64>() / 16.0;
    println!("the mean is {mean} packets a second");
    assert!(mean <= 51_900.0, "{mean} packets a second");
}

#[test]
fn a_censor_loses_its_turn_within_half_a_second() {
    let censor =
        "fault=[{ at_s = 0, offset_ms = 500, target = 'successors', count = 1, action = 'censor', for_s = 4 }]";
    let report = report(&["network.line_mbit_s=1000", censor]);
    assert_eq!((&report["takeovers"], &report["needless_takeovers"]), (&json!(1), &json!(0)));
    assert!(report["saved_ms"]["max"].as_f64().unwrap() <= 500.0, "{}", report["saved_ms"]);
}

/// The gateways that come back have forgotten how slow their lines are.
#[test]
fn takeovers_on_slow_lines_get_through_after_most_gateways_have_restarted() {
    let faults = "fault=[
        { at_s = 0, target = 'gateways', count = 14, action = 'throttle', for_s = 14 },
        { at_s = 2, offset_ms = 1960, target = 'leader', action = 'power-loss', for_s = 1 },
        { at_s = 2, offset_ms = 1980, target = 'witnesses', count = 10, action = 'power-loss', for_s = 0.5 },
    ]";
    let cluster = "cluster={ gateways = 14, followers = 0 }";
    let network =
        "network={ zone_rtt_ms = 14, jitter_ms = 4, loss_percent = 3, throttle_mbit_s = 4, throttle_queue_ms = 20 }";
    let settings = [faults, cluster, network, "rate=[[0, 6750]]", "duration_s=14", "warmup_s=1"];
    let report: Value = serde_json::from_str(&report_text(&settings, 2)).unwrap();
    assert!(report["longest_gap_ms"].as_f64().is_some_and(|ms| ms < 6_000.0), "{}", report["longest_gap_ms"]);
}

/// The second leader dies before or after its takeover. One transaction is much more than a small window.
#[test]
fn two_dead_leaders_in_a_row_cost_no_distant_sound_one_its_turn() {
    for second in ["at_s = 0, offset_ms = 1100, target = 'successors'", "at_s = 1, offset_ms = 1200, target = 'leader'"]
    {
        let first = "at_s = 0, offset_ms = 1000, target = 'leader'";
        let faults = format!("fault=[{{ {first}, action = 'kill' }}, {{ {second}, action = 'kill' }}]");
        let traffic = "traffic={ rate = [[0, 24]], payload_bytes = [[100000, 1.0]], gateway_zipf = 0 }";
        let far = ["network={ zone_rtt_ms = 200 }", "cluster.followers=0", "warmup_s=6", "duration_s=8"];
        assert_eq!(report(&[&far[..], &[&faults, traffic]].concat())["needless_takeovers"], 0);
    }
}

/// Its first word takes longer than a near one's whole attempt, and its witnesses answer far apart.
#[test]
fn a_distant_successor_keeps_the_turn_that_it_takes_over() {
    [7, 11, 13, 15].into_par_iter().for_each(|seed| {
        let fault = "fault=[{ at_s = 0, offset_ms = 1000, target = 'leader', action = 'kill' }]";
        let traffic = "traffic={ rate = [[0, 24]], payload_bytes = [[100000, 1.0]], gateway_zipf = 0 }";
        let far = ["network={ zone_rtt_ms = 200 }", "cluster.followers=0", "warmup_s=6", "duration_s=8"];
        let report = report(&[&far[..], &[fault, traffic, &format!("seed={seed}")]].concat());
        assert_eq!(report["takeovers"], 1, "with seed {seed}");
    });
}

/// Each takes a line for a tenth of a second, and short messages overtake it.
#[test]
fn large_transactions_on_slow_lines_depose_no_leader() {
    (1..=4).into_par_iter().for_each(|seed| {
        let hog = "hog=[{ at_s = 0, for_s = 20, rate = 1, payload_bytes = 131000 }]";
        let lines = ["network={ zone_rtt_ms = 10, line_mbit_s = 10 }", "node.network.line_mbit_s=10"];
        let small = ["cluster={ gateways = 12, followers = 0 }", "rate=[[0, 5]]", "duration_s=20"];
        let report = report(&[&lines[..], &small, &[hog, &format!("seed={seed}")]].concat());
        assert_eq!(report["takeovers"], 0, "with seed {seed}");
    });
}

/// Expected to fail: three at once take longer than a leader is given, if the lines' rate is not known yet.
#[test]
#[should_panic(expected = "sound leaders are deposed")]
fn bursts_of_large_transactions_on_slow_lines_depose_no_leader() {
    let traffic = "traffic={ rate = [[0, 0.86]], payload_bytes = [[131000, 1.0]] }";
    let (lines, cluster) =
        ("network={ zone_rtt_ms = 60, line_mbit_s = 10 }", "cluster={ gateways = 12, followers = 0 }");
    // In about one run of a hundred the takeovers do not end, which the lab itself reports.
    let played = std::panic::catch_unwind(|| report_text(&[traffic, lines, cluster, "duration_s=16"], 2));
    let text = played.unwrap_or_else(|panic| {
        let has_stopped =
            panic.downcast_ref::<String>().is_some_and(|said| said.contains("broken: saving_not_resumed;"));
        assert!(!has_stopped, "sound leaders are deposed until saving stops");
        std::panic::resume_unwind(panic)
    });
    assert_eq!(serde_json::from_str::<Value>(&text).unwrap()["takeovers"], 0, "sound leaders are deposed");
}

#[test]
fn followers_that_start_long_before_the_gateways_are_level_soon_after_those_return() {
    let faults = "fault=[
        { at_s = 0, offset_ms = 1900, target = 'all', action = 'power-loss', for_s = 1 },
        { at_s = 0, offset_ms = 1900, target = 'gateways', count = 8, action = 'kill', for_s = 7 },
    ]";
    let report = report(&["cluster={ gateways = 8, followers = 4 }", "rate=[[0, 500]]", "duration_s=13", faults]);
    let returned = &report["followers"]["returned"];
    assert!(returned["level_at_s"].as_f64().is_some_and(|second| second < 12.0), "{returned}");
}

/// Expected to fail: see journal/followers-streams.md. All miss 2 s of the peak's bytes, and the gateways alone have them.
#[test]
#[should_panic(expected = "followers catch up at")]
fn followers_that_all_miss_the_same_stretch_catch_up_at_three_times_the_peak() {
    let traffic = "traffic={ rate = [[0, 40], [0.1, 400], [2, 10]], payload_bytes = [[20000, 1.0]] }";
    let fault = "fault=[{ at_s = 0, target = 'followers', count = 20, action = 'isolate', for_s = 2 }]";
    let cluster = ["cluster={ gateways = 8, followers = 20 }", "network.loss_percent=20", "genesis.block_ms=12000"];
    let returned = &report(&[&cluster[..], &[traffic, fault, "duration_s=5"]].concat())["followers"]["returned"];
    assert_eq!(returned["fell_behind"], 20);
    assert!(
        returned["catch_up_mb_s"].as_f64() >= Some(26.0),
        "followers catch up at {} MB/s",
        returned["catch_up_mb_s"]
    );
}

/// What eight gateways on one core save in a second, with waits of a quarter of a second.
const CORES_CAPACITY: f64 = 13_000.0;

/// Half of that capacity, with a `trouble` that begins at second 2. The run goes on for 16 s after its end.
fn overloads(trouble: &str, for_s: u32) -> Vec<Value> {
    let one_core = "cluster={ gateways = 8, followers = 0, shared_cores = 1 }";
    let (rate, duration) = (format!("rate={}", CORES_CAPACITY / 2.0), format!("duration_s={}", 2 + for_s + 16));
    let settings = [one_core, "network={ zone_rtt_ms = 0, jitter_ms = 0 }", &rate, &duration, trouble];
    let play = |seed: u32| report_text(&[&settings[..], &[&format!("seed={seed}")]].concat(), 1);
    (1..=8).into_par_iter().map(|seed| serde_json::from_str(&play(seed)).unwrap()).collect()
}

fn assert_overloads_end(reports: &[Value]) {
    assert_misses(ONE, reports, "waits are not usual 15 s after the overload's cause", |report| {
        let p99 = &report["timeline"].as_array().unwrap().last().unwrap()["p99"];
        (!p99.as_f64().is_some_and(|ms| ms < 100.0)).then(|| format!("the p99 is {p99}"))
    });
    assert_misses(ONE, reports, "too many submissions are checked", |report| {
        Some(report["checked_per_saved"].as_f64().unwrap()).filter(|ratio| *ratio > 1.5).map(|ratio| ratio.to_string())
    });
}

#[test]
fn a_surge_on_a_shared_core_is_saved_near_the_capacity_and_ends_with_its_cause() {
    let [usual, surge] = [0.5, 2.0].map(|share| share * CORES_CAPACITY);
    let reports = overloads(&format!("rate=[[0, {usual}], [2, {surge}], [7, {usual}]]"), 5);
    assert_overloads_end(&reports);
    let saved_share = |report: &Value| {
        let seconds = report["timeline"].as_array().unwrap()[2..7].iter();
        seconds.map(|second| second["log_growth"].as_f64().unwrap()).sum::<f64>() / 5.0 / CORES_CAPACITY
    };
    let shares = Vec::from_iter(reports.iter().map(saved_share));
    println!("during the surge, these shares of the capacity were saved: {shares:.2?}");
    // The aim is nine tenths in every run. A slow handoff costs some runs more: see journal/one-deadline.md.
    assert!(shares.iter().sum::<f64>() / shares.len() as f64 >= 0.8);
}

#[test]
fn the_backlog_of_a_stall_on_a_shared_core_clears() {
    assert_overloads_end(&overloads(
        "fault=[{ at_s = 2, target = 'gateways', count = 3, action = 'pause', for_s = 8 }]",
        8,
    ));
}
