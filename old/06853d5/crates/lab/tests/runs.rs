//! The lab as its users run it, on small clusters of real processes.

use std::{
    fs,
    path::Path,
    process::{Command, Output, Stdio},
    sync::Mutex,
    time::SystemTime,
};

use serde_json::{Value, json};

/// Two clusters at once would starve each other on a small machine.
static MACHINE: Mutex<()> = Mutex::new(());

const SMALL: &str = "duration_s = 4\nwarmup_s = 1\n\
    cluster = { gateways = 8, followers = 2 }\n\
    genesis = { block_ms = 1000, claim_blocks = 3 }\n\
    network = { zone_rtt_ms = 4, loss_percent = 1 }\n\
    traffic = { rate = [[0, 100]], resend_percent = 5, invalid_percent = 5 }\n";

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
    let _machine = MACHINE.lock();
    let dir = with_faults("{ at_s = 0, offset_ms = 1000, target = 'leader', action = 'power-loss', for_s = 1 }");
    let report = report(dir.path(), "run s.toml --out out", 0);
    assert_all_settled(&report);
    assert!(report["faults_fired"] == 1 && report["takeovers"].as_u64() > Some(0));
    assert!(report["follower_lag_p99_ms"].is_number() && report["proof_max_ms"].is_null());
    assert_eq!(report["timeline"].as_array().unwrap().len(), 4);
    let node = dir.path().join("out/nodes/gateway-0");
    assert!(node.join("node.log").exists() && !node.join("data").exists());
}

#[test]
fn an_equivocator_is_proved_and_slashed() {
    let _machine = MACHINE.lock();
    let dir = with_faults("{ at_s = 0, offset_ms = 500, target = 'leader', action = 'equivocate', for_s = 2 }");
    let report = report(dir.path(), "run s.toml --out out --set gateways=10", 0);
    assert_all_settled(&report);
    assert_eq!(report["slashed"], report["faults"][0]["nodes"]);
    assert!(report["proof_max_ms"].is_number());
}

#[test]
fn hosts_that_never_talk_make_one_report() {
    let _machine = MACHINE.lock();
    let dir = with_faults("{ at_s = 0, offset_ms = 500, target = 'gateways', action = 'mute', for_s = 1 }");
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let hosts = [2, 3].map(|n| format!("127.{high}.{low}.{n}"));
    let list = format!("{} east ledger*3 gateway*4\n{} west gateway*4 follower*2\n", hosts[0], hosts[1]);
    fs::write(dir.path().join("hosts"), list).unwrap();
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let command = |host| format!("host s.toml --hosts hosts --me {host} --start {start} --out {host}");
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
