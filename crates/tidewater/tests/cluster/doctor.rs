//! `tidewater doctor`.

use std::{
    collections::HashMap,
    fs,
    net::{IpAddr, SocketAddr, UdpSocket},
    path::Path,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use rustix::process::Signal;
use serde_json::Value;
use tidewater_client::read_genesis;
use tidewater_inbox::{IncarnationRequest, Outcome, Request};
use tidewater_node::{Config, cluster::Ports};

use crate::harness::*;

pub struct Report(Vec<Value>);

impl Report {
    pub fn of(config: &Path) -> Report {
        Report::with("--no-owner", config)
    }

    pub fn with(flags: &str, config: &Path) -> Report {
        let output =
            command(Path::new("/"), &format!("doctor --json {flags} --config {}", config.display())).output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        let findings = report["findings"].as_array().unwrap().clone();
        let first_fault = findings.iter().find(|finding| finding["verdict"] == "wrong");
        assert_eq!(output.status.success(), first_fault.is_none());
        assert_eq!(&report["next_step"], first_fault.map_or(&Value::Null, |fault| &fault["step"]));
        println!("{report}");
        Report(findings)
    }

    /// Without those of the machine that the tests run on.
    pub fn faults(&self) -> Vec<&str> {
        let wrong = self.0.iter().filter(|finding| finding["verdict"] == "wrong");
        let checks = wrong.map(|finding| finding["check"].as_str().unwrap());
        checks.filter(|check| !["disk", "syncs", "buffers"].contains(check)).collect()
    }

    pub fn says(&self, check: &str, words: &str) -> bool {
        self.0.iter().any(|finding| finding["check"] == check && finding.to_string().contains(words))
    }
}

pub async fn diagnosed(config: &Path, faults: &[&str], check: &str, words: &str) {
    let fits = |report: Report| (report.faults() == faults && report.says(check, words)).then_some(());
    eventually(&format!("the doctor finds {faults:?} and says {words:?}"), async || fits(Report::of(config))).await;
}

fn contents(dir: &Path) -> Vec<u8> {
    Command::new("tar").args(["-c", "--sort=name", "--mtime=@0", "."]).current_dir(dir).output().unwrap().stdout
}

#[tokio::test]
async fn the_doctor_passes_sound_nodes_and_guides_operators_through_a_stopped_chain() {
    let mut bench = Bench::start(8, 1).await;
    for name in ["gateway-0", "ledger-0", "follower-0"] {
        diagnosed(&bench.node(name).config, &[], "clock", "differs").await;
    }
    let stopped = ["gateway-4", "gateway-5", "gateway-6", "gateway-7"];
    for name in stopped {
        bench.stop(name, Signal::KILL).await;
    }
    diagnosed(&bench.node("gateway-0").config, &["chain", "ready"], "chain", "sign-off --dry-run --slot").await;
    diagnosed(&bench.node("gateway-4").config, &["process", "chain"], "chain", "waits for this gateway").await;
    stopped.iter().for_each(|name| bench.restart(name));
    diagnosed(&bench.node("gateway-4").config, &[], "registration", "active").await;
}

#[tokio::test]
async fn the_doctor_judges_a_stopped_nodes_folder_and_port_and_changes_nothing() {
    let (mut bench, spare) = (Bench::start(9, 0).await, Ports::claim(1).unwrap());
    diagnosed(&bench.node("gateway-0").config, &[], "ledger", "all 3 replicas").await;
    for name in ["gateway-0", "ledger-0"] {
        bench.stop(name, Signal::KILL).await;
    }
    let edited = |name: &str, edit: &dyn Fn(&mut Config)| {
        let (mut config, file) =
            (Config::load(&bench.node(name).config).unwrap(), bench.folder.path().join("edited.toml"));
        edit(&mut config);
        fs::write(&file, config.to_toml().unwrap()).unwrap();
        file
    };
    let on_folder = |name, dir: &Path| Report::of(&edited(name, &|config| config.data_dir = dir.into()));
    let (node, copy) = (bench.node("gateway-0"), bench.folder.path().join("copy"));
    assert!(Command::new("cp").arg("-a").args([&node.data_dir, &copy]).status().unwrap().success());
    let before = contents(&copy);

    diagnosed(&node.config, &["process"], "folder", "holds this node's journal").await;
    // The node could start at any moment, so the doctor must never ask for its port.
    let port = UdpSocket::bind(Config::load(&node.config).unwrap().network.listen).unwrap();
    let report = Report::of(&node.config);
    assert!(report.says("inbound", "not tried") && !report.says("process", "cannot listen"));
    drop(port);
    assert!(on_folder("gateway-0", &copy).says("folder", "gives up the gateway's votes"));
    assert!(on_folder("gateway-0", &copy.join("none")).says("process", "Do not run `init`"));
    let foreign = Folder::new();
    fs::copy(bench.node("ledger-1").data_dir.join("raft"), foreign.path().join("raft")).unwrap();
    assert!(on_folder("ledger-0", foreign.path()).says("folder", "another replica"));
    assert!(contents(&copy) == before && contents(&node.data_dir) == before);

    // A node that is to replace a key must not be told to pay a second stake.
    succeeds(bench.folder.path(), "key new new.key");
    let successor = edited("gateway-0", &|config| config.key = "new.key".into());
    let is_advised = async || Report::of(&successor).says("registration", "replace-key").then_some(());
    eventually("the doctor names the owner's order", is_advised).await;

    // It calls the others and so becomes ready, but no follower could find it.
    let moved = edited("gateway-0", &|config| config.network.listen.set_port(spare.list()[0]));
    let _process = Process::start(bench.folder.path(), "run --config edited.toml");
    diagnosed(&moved, &["inbound"], "inbound", "answers no call").await;

    // Second folders for keys that run: at another address than the published one, at that one, and a replica's.
    for (name, sign) in [("gateway-0", "hears it"), ("gateway-1", "it answers at"), ("ledger-1", "it answers at")] {
        let second = edited(name, &|config| {
            config.data_dir = copy.join("none");
            config.api.listen.set_port(spare.list()[0]);
        });
        diagnosed(&second, &["process"], "process", sign).await;
    }
}

/// Passes UDP from `public` to `private` for the callers that it `admits`, and the answers back.
async fn forward(public: SocketAddr, private: SocketAddr, admits: impl Fn(IpAddr) -> bool) {
    use tokio::net::UdpSocket;
    let (outer, mut flows, mut buffer) = (Arc::new(UdpSocket::bind(public).await.unwrap()), HashMap::new(), [0; 2048]);
    while let Ok((length, caller)) = outer.recv_from(&mut buffer).await {
        if !flows.contains_key(&caller) && admits(caller.ip()) {
            let (inner, outer) = (Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap()), outer.clone());
            flows.insert(caller, inner.clone());
            tokio::spawn(async move {
                while let Ok(length) = inner.recv(&mut buffer).await {
                    _ = outer.send_to(&buffer[..length], caller).await;
                }
            });
        }
        if let Some(inner) = flows.get(&caller) {
            _ = inner.send_to(&buffer[..length], private).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_doctor_tells_an_outer_firewall_from_a_nat_that_turns_no_call_back() {
    let mut bench = Bench::planned(8, 0, |_| {});
    let file = bench.node("gateway-0").config.clone();
    let (mut config, inside) = (Config::load(&file).unwrap(), IpAddr::from([127, 0, 0, 2]));
    let (public, is_firewall) = (config.network.listen, Arc::new(AtomicBool::new(false)));
    config.network.listen.set_ip(inside);
    fs::write(&file, config.to_toml().unwrap()).unwrap();
    let is_shut = is_firewall.clone();
    tokio::spawn(forward(public, config.network.listen, move |caller| (caller == inside) == is_shut.load(Relaxed)));
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    ready(&bench.node("gateway-0").api).await;
    diagnosed(&file, &[], "inbound", "6 of 6 other gateways reach it").await;
    diagnosed(&bench.node("ledger-0").config, &[], "inbound", "8 of 8 other gateways reach it").await;
    is_firewall.store(true, Relaxed);
    diagnosed(&file, &["inbound"], "inbound", "0 of 6 other gateways reach it").await;
}

#[tokio::test]
async fn the_doctor_passes_no_folder_that_the_ledger_or_the_peers_would_refute() {
    let mut bench = Bench::start(8, 0).await;
    let (config, dir) = (bench.node("gateway-0").config.clone(), bench.node("gateway-0").data_dir.clone());
    let key = ready(&bench.node("gateway-0").api).await.key;
    bench.stop("gateway-0", Signal::KILL).await;
    fs::remove_dir_all(&dir).unwrap();
    bench.restart("gateway-0");
    let ledger = tidewater_ledger_client::Client::new(read_genesis(&bench.cluster.genesis).unwrap());
    let question = Request::Incarnation(IncarnationRequest { key, raise: None });
    let is_taken = async || matches!(ledger.submit(&question).await, Ok(Outcome::Incarnation(now)) if now.number > 0);
    eventually("the ledger takes the new folder", async || is_taken().await.then_some(())).await;
    bench.stop("gateway-0", Signal::KILL).await;

    let aside = bench.folder.path().join("aside");
    for file in ["incarnation", "notes"] {
        fs::rename(dir.join(file), &aside).unwrap();
        let is_named = async || Report::of(&config).says("folder", &format!("`{file}`")).then_some(());
        eventually("the doctor names the file", is_named).await;
        fs::rename(&aside, dir.join(file)).unwrap();
    }
    diagnosed(&config, &["process"], "folder", "holds this node's journal").await;
}

#[tokio::test]
async fn the_doctor_finds_a_failed_archive_behind_a_ready_replica() {
    let mut bench = Bench::planned(8, 0, |_| {});
    let file = bench.node("ledger-0").config.clone();
    let mut config = Config::load(&file).unwrap();
    config.ledger.archives.push_mut(Default::default()).folder = Some(bench.folder.path().join("unmounted"));
    fs::write(&file, config.to_toml().unwrap()).unwrap();
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    diagnosed(&file, &["archive"], "archive", "unmounted").await;
    let folder = bench.folder.path().join("unmounted");
    fs::create_dir(&folder).and_then(|()| fs::write(folder.join("tidewater-archive"), "")).unwrap();
    diagnosed(&file, &[], "archive", "nothing is pruned").await;
    let bucket = config.ledger.archives.push_mut(Default::default());
    (bucket.bucket, bucket.credentials) = (Some("http://127.0.0.1:1/old".into()), Some(folder.join("s3.key")));
    fs::write(&file, config.to_toml().unwrap()).unwrap();
    diagnosed(&file, &["files"], "files", "s3.key").await;
}

#[tokio::test]
async fn the_doctor_advises_newer_rules_without_calling_the_old_ones_a_fault() {
    let mut bench = Bench::planned(8, 0, |plan| plan.genesis.version = 6);
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    diagnosed(&bench.node("gateway-0").config, &[], "rules", "adopt --version").await;
    diagnosed(&bench.node("gateway-0").config, &[], "settling", "the settled log ends in slot").await;
}

#[tokio::test]
async fn every_command_says_what_to_do_about_rules_that_no_longer_run() {
    let mut bench = Bench::planned(8, 0, |plan| plan.genesis.version = 5);
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    let (dir, config) = (bench.folder.path(), &bench.node("gateway-0").config);
    // Gateways can be up before the ledger is, and without it the doctor cannot know whether newer rules are ordered.
    let knows = |report: &Report| report.says("chain", "adopt version 6") && !report.says("rules", "has not answered");
    let said = async || Some(Report::of(config)).filter(knows);
    let report = eventually("the chain asks for newer rules", said).await;
    assert!(report.faults().contains(&"rules") && report.says("rules", "version 5 of the rules"));
    let checked = outcome(dir, &format!("config check {}", config.display()));
    assert!(checked.status.success() && String::from_utf8_lossy(&checked.stderr).contains("`adopt --version 6` first"));
    fails(dir, &format!("sign-off --slot 1 --config {}", config.display()), "Adopt newer ones first");
    let log = config.with_file_name("node.log");
    let has_logged = async || fs::read_to_string(&log).ok().filter(|text| text.contains("orders nothing"));
    eventually("the node logs it", has_logged).await;
}

#[tokio::test]
async fn the_doctor_passes_on_the_running_nodes_settings_and_the_replicas_refusal() {
    let bench = Bench::start(8, 0).await;
    let (file, edited) = (&bench.node("gateway-0").config, bench.folder.path().join("edited.toml"));
    let mut config = Config::load(file).unwrap();
    fs::write(&edited, config.to_toml().unwrap()).unwrap();
    diagnosed(&edited, &[], "ready", "it is ready").await;
    config.gateway.sponsored_bytes_per_s += 1;
    fs::write(&edited, config.to_toml().unwrap()).unwrap();
    diagnosed(&edited, &["settings"], "settings", "Restart the node").await;

    let mut genesis = read_genesis(&config.genesis).unwrap();
    (genesis.block_ms, config.genesis) = (12_000, bench.folder.path().join("unedited.json"));
    tidewater_node::write_json(&config.genesis, &genesis).unwrap();
    fs::write(&edited, config.to_toml().unwrap()).unwrap();
    diagnosed(&edited, &["files"], "files", "serve another chain").await;
}
