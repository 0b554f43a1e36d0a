//! An operator can see who is down, and is asked before a sign-off.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    process::Output,
    time::Duration,
};

use rustix::{
    process::Signal,
    pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt},
};
use tidewater_client::{Rpc, read_genesis, wire::PeerState};
use tidewater_inbox::Standing;
use tidewater_node::{Config, cluster::Ports};

use crate::{doctor::diagnosed, harness::*};

/// Runs `tidewater LINE` with a terminal as its input, on which `answer` is typed.
fn at_a_terminal(dir: &Path, line: &str, answer: &str) -> Output {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let mut keyboard = File::from(openpt(flags).unwrap());
    unlockpt(&keyboard).unwrap();
    let terminal = ioctl_tiocgptpeer(&keyboard, flags).unwrap();
    writeln!(keyboard, "{answer}").unwrap();
    command(dir, line).stdin(terminal).output().unwrap()
}

#[tokio::test]
async fn two_gateways_that_do_not_hear_each_other_count_as_one_everywhere() {
    let (mut bench, spare) = (Bench::planned(8, 0, |_| {}), Ports::claim(2).unwrap());
    // Neither is where it is published, so each hears only those that it can call.
    for (name, port) in ["gateway-6", "gateway-7"].into_iter().zip(spare.list()) {
        let mut config = Config::load(&bench.node(name).config).unwrap();
        config.network.listen.set_port(*port);
        fs::write(&bench.node(name).config, config.to_toml().unwrap()).unwrap();
    }
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    let own = bench.node("gateway-0");
    let shows_it = async || {
        let status = ready(&own.api).await;
        let margin = status.margin.filter(|margin| margin.apart == [7] && margin.unchecked.is_empty())?;
        ((status.gateways_alive, margin.up, margin.spare) == (8, 7, 1)).then_some(())
    };
    eventually("the status shows it", shows_it).await;
    let shows_it = async || {
        let metrics = get(&own.api, "/metrics").await?;
        let has = |line| metrics.contains(&format!("tidewater_gateways_{line}\n"));
        ["alive 8", "to_spare 1", "apart 1", "unchecked 0"].into_iter().all(has).then_some(())
    };
    eventually("the metrics show it", shows_it).await;
    diagnosed(&own.config, &[], "chain", "gateway-7; it can spare 1").await;
}

#[tokio::test]
async fn five_paused_witnesses_are_named_everywhere_and_a_sign_off_asks_first() {
    let bench = Bench::start(16, 0).await;
    let dir = bench.folder.path();
    let running = bench.pause_five_witnesses().await;
    let mut paused = running.witnesses[..5].to_vec();
    // It has no duty in the slot, so the chain does not wait for it.
    let is_idle = |name: &String| !running.witnesses.contains(name) && running.leader.as_ref() != Some(name);
    let bystander = (0..16).map(|n| format!("gateway-{n}")).find(is_idle).unwrap();
    bench.signal(&bystander, Signal::STOP);
    paused.sort();

    let own = &running.witnesses[5];
    let (api, folder) = (&bench.node(own).api, dir.join("nodes").join(own));
    let rpc = Rpc::new(api).unwrap();
    let has_stood = async || rpc.status().await.ok().filter(|status| status.idle_ms > 5_000);
    // The log can have stopped growing some time before the last signal.
    tokio::time::sleep(Duration::from_secs(5)).await;
    let mut status = eventually("the chain has stood for 5 s", has_stood).await;
    status.missing.sort();
    assert_eq!(status.missing, paused);
    assert_eq!(status.peers.len(), 15);
    for peer in &status.peers {
        if paused.contains(&peer.name) || peer.name == bystander {
            assert!(peer.state == PeerState::Down && peer.silent_ms > 4_000 && peer.loss.is_none(), "{peer:?}");
        } else {
            assert!(!peer.is_silent() && peer.round_trip_ms.is_some() && peer.loss.is_some(), "{peer:?}");
        }
    }
    let registration = eventually("it knows its stake", async || rpc.status().await.ok()?.registration).await;
    let stake = read_genesis(&bench.cluster.genesis).unwrap().stake;
    assert_eq!((registration.stake, registration.standing), (stake, Standing::Active));

    let sign_off = format!("sign-off --config config.toml --slot {}", running.slot);
    let refused = at_a_terminal(&folder, &sign_off, "no");
    let asked = String::from_utf8(refused.stderr).unwrap();
    assert!(!refused.status.success() && asked.contains("cannot be taken back"), "{asked}");
    succeeds(&folder, &format!("{sign_off} --dry-run"));
    let log = || fs::read_to_string(folder.join("node.log")).unwrap();
    let printed = succeeds(dir, &format!("status --node {api}"));
    let (readiness, metrics) = (get(api, "/readyz").await.unwrap(), get(api, "/metrics").await.unwrap());
    let names_it = |text: &str, name: &str, with: &str| text.lines().any(|l| l.contains(name) && l.contains(with));
    for name in &paused {
        assert!(names_it(&asked, &format!("missing: {name} "), "silent for"), "{asked}");
        assert!(names_it(&printed, &format!("{name} "), "the chain waits for it"), "{printed}");
        assert!(readiness.contains(&format!("{name} (silent for")), "{readiness}");
        assert!(names_it(&metrics, &format!("tidewater_peer_missing{{peer=\"{name}\""), "} 1"), "{metrics}");
        eventually("the log names it", async || names_it(&log(), &format!("{name} ("), "waits").then_some(())).await;
    }
    assert!(metrics.contains(&format!("tidewater_stake {stake}\n")), "{metrics}");

    // Neither the refusal nor the dry run has left an order.
    let ordered = at_a_terminal(&folder, &sign_off, "yes");
    assert!(String::from_utf8(ordered.stdout).unwrap().contains("with this one: 1. The ledger waits for a quorum"));

    paused.iter().chain([&bystander]).for_each(|name| bench.signal(name, Signal::CONT));
    let has_resumed = async || Some(ready(api).await).filter(|now| now.slot > running.slot && now.missing.is_empty());
    let resumed = eventually("the chain goes on", has_resumed).await;
    fails(&folder, &format!("sign-off --config config.toml --slot {}", resumed.slot + 10), "is not waiting");
    assert!(!log().contains("signed a slot off"), "{}", log());

    let late = at_a_terminal(&folder, &sign_off, "yes");
    let said = String::from_utf8(late.stdout).unwrap();
    assert!(late.status.success() && (said.contains("has passed it") || said.contains("with this one: 1")), "{said}");
}
