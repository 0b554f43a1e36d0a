//! The lab as its users run it, on small clusters of real processes.

use std::{
    fs,
    path::Path,
    process::{Command, Output, Stdio},
    sync::{Condvar, Mutex},
    time::SystemTime,
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

/// With fewer, clusters would starve each other.
const CORES_PER_CLUSTER: usize = 8;
static TAKEN_CORES: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

/// A test's share of the machine.
struct Cores(usize);

impl Cores {
    /// Waits for so many, or for all that there are.
    fn take(wanted: usize) -> Cores {
        let all = std::thread::available_parallelism().map_or(1, usize::from);
        let (count, (taken, freed)) = (wanted.min(all), &TAKEN_CORES);
        *freed.wait_while(taken.lock().unwrap(), |taken| *taken + count > all).unwrap() += count;
        Cores(count)
    }
}

impl Drop for Cores {
    fn drop(&mut self) {
        *TAKEN_CORES.0.lock().unwrap() -= self.0;
        TAKEN_CORES.1.notify_all();
    }
}

const SMALL: &str = "duration_s = 4\nwarmup_s = 1\n\
    cluster = { gateways = 8, followers = 2 }\n\
    genesis = { block_ms = 1000, claim_blocks = 3 }\n\
    network = { zone_rtt_ms = 4, loss_percent = 1 }\n\
    traffic = { rate = [[0, 100]], resend_percent = 5, invalid_percent = 5 }\n";

/// Those of `report.json` that scripts rely on.
const FIELDS: &str = "violations stalled offered saved settled refused unanswered saved_ms handoff_p99_ms \
    worst_gateway_p99_ms longest_gap_ms settle_p99_s follower_lag_p99_ms proof_max_ms faults_fired takeovers slashed \
    compensated floor_ms slow_spell_s turns_kept_percent needless_takeovers duty_packets_per_s hog_saved_mbit_s \
    follower_wire_ratio cpu_s_per_million max_rss_mb timeline";

fn lab(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater-lab"));
    command.current_dir(dir).args(arguments.split(' ')).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn printed(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stderr[..], &output.stdout[..]].concat()).into_owned()
}

fn with_faults(faults: &str) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("s.toml"), format!("{SMALL}fault = [{faults}]")).unwrap();
    dir
}

/// Runs a command that writes a report into `out`.
fn report(dir: &Path, arguments: &str, exit_code: i32) -> Value {
    let output = lab(dir, arguments).output().unwrap();
    assert_eq!(output.status.code(), Some(exit_code), "{}", printed(&output));
    serde_json::from_slice(&fs::read(dir.join("out/report.json")).unwrap()).unwrap()
}

fn assert_all_settled(report: &Value) {
    assert_eq!(report["violations"], json!([]));
    assert!(report["offered"].as_u64().unwrap() > 300);
    assert_eq!((&report["saved"], &report["settled"]), (&report["offered"], &report["offered"]));
}

#[test]
fn a_leader_loses_power_and_everything_settles() {
    let _cores = Cores::take(CORES_PER_CLUSTER);
    let dir = with_faults("{ at_s = 0, offset_ms = 1000, target = 'leader', action = 'power-loss', for_s = 1 }");
    let report = report(dir.path(), "run s.toml --out out", 0);
    assert_all_settled(&report);
    assert!(report["faults_fired"] == 1 && report["takeovers"].as_u64() > Some(0));
    assert!(report["follower_lag_p99_ms"].is_number() && report["proof_max_ms"].is_null());
    assert_eq!(report["timeline"].as_array().unwrap().len(), 4);
    assert_eq!(Vec::from_iter(FIELDS.split_whitespace().filter(|field| report.get(field).is_none())), [""; 0]);
    let node = dir.path().join("out/nodes/gateway-0");
    assert!(node.join("node.log").exists() && !node.join("data").exists());
}

#[test]
fn a_follower_that_no_fault_has_hit_must_end_with_the_settled_log() {
    let _cores = Cores::take(CORES_PER_CLUSTER);
    let dir = with_faults("");
    let mut running = lab(dir.path(), "run s.toml --out out").spawn().unwrap();
    let cluster = dir.path().join("out/cluster.json");
    while !cluster.exists() && running.try_wait().unwrap().is_none() {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    let cluster: Value = serde_json::from_slice(&fs::read(cluster).unwrap()).unwrap();
    let follower = cluster["nodes"].as_array().unwrap().iter().find(|node| node["name"] == "follower-1").unwrap();
    kill_process(Pid::from_raw(follower["pid"].as_i64().unwrap() as i32).unwrap(), Signal::STOP).unwrap();
    let output = running.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{}", printed(&output));
    let report: Value = serde_json::from_slice(&fs::read(dir.path().join("out/report.json")).unwrap()).unwrap();
    let [violation] = &report["violations"].as_array().unwrap()[..] else { panic!("{}", report["violations"]) };
    assert_eq!((&violation["kind"], &violation["count"]), (&json!("follower_behind"), &json!(1)));
    assert!(violation["evidence"][0].as_str().unwrap().starts_with("follower-1"));
}

/// It runs the `tidewater` beside the lab, which `cargo test --workspace` builds.
#[test]
fn plain_nodes_give_the_stages_of_a_wait() {
    let _cores = Cores::take(CORES_PER_CLUSTER);
    let dir = with_faults("");
    let report = report(dir.path(), "run s.toml --out out --set network.zone_rtt_ms=0 --set network.loss_percent=0", 0);
    assert_all_settled(&report);
    let cluster: Value = serde_json::from_slice(&fs::read(dir.path().join("out/cluster.json")).unwrap()).unwrap();
    assert!(cluster["nodes"][3]["command"][0].as_str().unwrap().ends_with("/tidewater"), "{cluster}");
    let stages = &report["typical"]["stage_percent"];
    assert!(["admission", "cut", "spread", "sync", "answer"].iter().all(|stage| stages[stage].is_number()), "{stages}");
}

#[test]
fn a_run_in_stretches_accounts_for_every_transaction() {
    let _cores = Cores::take(CORES_PER_CLUSTER);
    let dir = with_faults("");
    let report = report(dir.path(), "run s.toml --out out --set duration=7 --set traffic.stretch_s=3", 0);
    assert_all_settled(&report);
    for second in report["timeline"].as_array().unwrap() {
        assert!(second["saved"].as_u64() > Some(50) && second["settle_p99_s"].is_number(), "{second}");
        assert!(second["rss_mb"]["gateway"].as_f64() > Some(1.0), "{second}");
    }
}

#[test]
fn an_equivocator_is_proved_and_slashed() {
    let _cores = Cores::take(CORES_PER_CLUSTER);
    let dir = with_faults("{ at_s = 0, offset_ms = 500, target = 'leader', action = 'equivocate', for_s = 2 }");
    let report = report(dir.path(), "run s.toml --out out --set gateways=10", 0);
    assert_all_settled(&report);
    assert_eq!(report["slashed"], report["faults"][0]["nodes"]);
    assert!(report["proof_max_ms"].is_number());
}

#[test]
fn a_hog_and_a_stutter_on_narrow_lines_show_in_the_report() {
    let _cores = Cores::take(CORES_PER_CLUSTER);
    let dir = with_faults("{ at_s = 0, target = 'leader', action = 'stutter', for_s = 4 }");
    let hog = "--set hog=[{at_s=1,for_s=2,rate=20,payload_bytes=10000}] --set hog.fresh_keys=true";
    let network = "--set network.line_mbit_s=100 --set network.loss_spell_ms=3";
    let play = |how| report(dir.path(), &format!("{how} s.toml --out out {hog} {network} --set duration=6"), 0);
    // A busy machine may save nothing in the hog's two seconds, so only virtual time holds it to a rate.
    assert!(play("simulate")["hog_saved_mbit_s"].as_f64().is_some_and(|rate| rate > 0.0 && rate <= 1.62));
    let report = play("run");
    assert_all_settled(&report);
    let figure = |pointer: &str| report.pointer(pointer).and_then(Value::as_f64).expect(pointer);
    // The hog's transactions are in the log, and not among those that are timed.
    assert!(figure("/entries_checked") >= figure("/offered") + 40.0 && figure("/offered") < 700.0);
    assert!(figure("/hog_saved_mbit_s") <= 1.62);
    // Three legs of 2 ms, of which one may be inside a zone.
    assert!(figure("/floor_ms/p50") >= 4.0 && figure("/floor_ms/beside/p50") >= 4.0);
    assert!(figure("/follower_wire_ratio") >= 1.0 && figure("/duty_packets_per_s") > 100.0);
    assert!(figure("/slowest/stage_percent/answer") > 0.0 && figure("/hosts/0/busy_percent") > 0.0);
    assert!(report["turns_kept_percent"].is_number() && report["slow_spell_s"].is_number());
    assert_eq!(report["slots"][0]["leader"], report["faults"][0]["nodes"][0]);
    let ordered = report["slots"].as_array().unwrap().iter().map(|slot| slot["ordered"].as_f64().unwrap());
    assert_eq!(ordered.sum::<f64>(), figure("/offered"));
}

/// In virtual time, since the second partition is long.
#[test]
fn saved_promises_survive_partitions_that_liars_straddle() {
    let _cores = Cores::take(CORES_PER_CLUSTER);
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("s.toml"), include_str!("../../../scenarios/straddled-partition.toml")).unwrap();
    let report = report(dir.path(), "simulate s.toml --out out --set rate=300", 0);
    assert_eq!((&report["violations"], &report["stalled"]), (&json!([]), &json!(false)));
    for partition in report["faults"].as_array().unwrap().chunks(3) {
        let [inside, liars] = [1, 2].map(|fault| partition[fault]["nodes"].as_array().unwrap());
        assert!(liars.iter().all(|liar| !inside.contains(liar)));
        // Five seconds in, the side that is cut off still saves, on the liars' receipts. So there were promises to lose.
        let second = &report["timeline"][partition[0]["at_s"].as_f64().unwrap() as usize + 5];
        assert!(second["p50"].as_f64().is_some_and(|ms| ms < 1000.0), "{second}");
    }
}

#[test]
fn hosts_that_never_talk_make_one_report() {
    let _cores = Cores::take(CORES_PER_CLUSTER);
    let dir = with_faults("{ at_s = 0, offset_ms = 500, target = 'gateways', action = 'mute', for_s = 1 }");
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let hosts = [2, 3, 4].map(|n| format!("127.{high}.{low}.{n}"));
    let list = format!(
        "{} east ledger*3 gateway*4\n{} west gateway*4 follower\n{} west follower\n",
        hosts[0], hosts[1], hosts[2]
    );
    fs::write(dir.path().join("hosts"), list).unwrap();
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let command = |host| format!("host s.toml --hosts hosts --me {host} --start {start} --out {host} --set duration=6");
    let mut running = hosts.each_ref().map(|host| lab(dir.path(), &command(host)).spawn().unwrap());
    let parts = hosts.map(|host| format!("{host}/part.json"));
    while !parts.iter().all(|part| dir.path().join(part).exists()) {
        if running.iter_mut().any(|host| host.try_wait().unwrap().is_some()) {
            break;
        }
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    for mut host in running {
        _ = host.kill();
        println!("{}", printed(&host.wait_with_output().unwrap()));
    }
    let whole = report(dir.path(), &format!("merge {} --out out", parts.join(" ")), 0);
    assert_all_settled(&whole);
    assert!(whole["faults_fired"] == 1 && whole["follower_lag_p99_ms"].is_number());
    assert_eq!(whole["warnings"], json!([]));
    // Two hosts have clients, and each has the whole log. The ledger gave it about once.
    let [checked, fetched] = ["entries_checked", "entries_from_ledger"].map(|name| whole[name].as_u64().unwrap());
    assert!((checked..checked * 5 / 4).contains(&fetched), "{fetched} of {checked}");
    assert!(whole["floor_ms"]["beside"]["p50"].is_number() && whole["hosts"].as_array().unwrap().len() == 3);
    let half = report(dir.path(), &format!("merge {} --out out", parts[0]), 1);
    assert_eq!(half["violations"][0]["kind"], "host_missing");
}

#[test]
fn a_bad_scenario_is_refused_by_name() {
    let dir = with_faults("{ at_s = 0, target = 'all', action = 'wipe' }");
    for (arguments, cause) in [("", "most of the ledger's disks"), (" --set traffic.rte=5", "rte")] {
        let output = lab(dir.path(), &format!("run s.toml --out out{arguments}")).output().unwrap();
        assert!(output.status.code() == Some(2) && printed(&output).contains(cause), "{}", printed(&output));
    }
}

/// A paused node gets SIGHUP and SIGCONT when its process group is orphaned, and a build replaces the lab's file.
#[test]
fn no_node_goes_missing_without_a_word() {
    let _cores = Cores::take(CORES_PER_CLUSTER);
    let dir = with_faults("{ at_s = 0, offset_ms = 500, target = 'leader', action = 'power-loss', for_s = 0.5 }");
    let (program, printed) = (dir.path().join("lab"), dir.path().join("printed"));
    // If this process wrote the file, another test's child could inherit it open, and it could not be run.
    let copy = || Command::new("cp").arg(env!("CARGO_BIN_EXE_tidewater-lab")).arg(dir.path().join("new")).status();
    let install = || assert!(copy().unwrap().success());
    let replace = || fs::rename(dir.path().join("new"), &program).unwrap();
    install();
    replace();
    let mut command = Command::new(&program);
    command.current_dir(dir.path()).args("cluster s.toml --out out --linger 30".split(' '));
    let output = fs::File::create(&printed).unwrap();
    let mut lab = command.stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap();
    let mut await_text = |file: &Path, text: &str| {
        while !fs::read_to_string(file).unwrap().contains(text) {
            assert!(lab.try_wait().unwrap().is_none(), "no {text:?}: {}", fs::read_to_string(&printed).unwrap());
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    };
    await_text(&printed, "ready");
    install();
    replace();
    await_text(&printed, "the faults are over");
    let cluster: Value = serde_json::from_slice(&fs::read(dir.path().join("out/cluster.json")).unwrap()).unwrap();
    let nodes = cluster["nodes"].as_array().unwrap();
    assert!(nodes.iter().all(|node| node["pid"].is_number()), "a node was not restarted: {cluster}");

    let follower = nodes.iter().find(|node| node["name"] == "follower-0").unwrap();
    let send = |signal| kill_process(Pid::from_raw(follower["pid"].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
    [Signal::STOP, Signal::HUP, Signal::CONT].into_iter().for_each(send);
    await_text(&dir.path().join("out/nodes/follower-0/node.log"), "SIGHUP is ignored");
    send(Signal::KILL);
    await_text(&printed, "follower-0 has ended (signal: 9 (SIGKILL))");
    kill_process(Pid::from_child(&lab), Signal::INT).unwrap();
    lab.wait().unwrap();
}
