use std::{fs, path::Path};

use rustix::process::Signal;
use tidewater_node::{Role, cluster::Cluster};

use crate::harness::*;

async fn devnet(dir: &Path, flags: &str) -> (Process, Cluster) {
    let process = Process::start(dir, &format!("devnet --dir net {flags}"));
    (process, eventually("the devnet is up", async || Cluster::read(&dir.join("net/cluster.json")).ok()).await)
}

#[test]
fn the_demo_keeps_its_promises() {
    assert!(succeeds(Folder::new().path(), "demo").ends_with("All 10 promises were kept.\n"));
}

#[tokio::test]
async fn a_devnet_stops_and_resumes_its_chain() {
    let folder = Folder::new();
    let dir = folder.path();
    let (process, cluster) = devnet(dir, "--followers 1 --zones 2").await;
    assert_eq!([Role::Gateway, Role::Follower, Role::Ledger].map(|role| cluster.with_role(role).count()), [8, 1, 3]);
    assert!(cluster.nodes.iter().all(|node| node.data_dir.is_absolute() && !node.config.starts_with(&node.data_dir)));
    let genesis = fs::read(&cluster.genesis).unwrap();
    let mut promises = vec![save(&gateways(&cluster), "before").await];
    fails(dir, "devnet --dir net", "another devnet is running");

    assert!(process.stop(Signal::TERM).await.success());
    assert!(cluster.nodes.iter().all(|node| !Path::new(&format!("/proc/{}", node.pid.unwrap())).exists()));
    fails(dir, "devnet --dir net --gateways 9", "was made with --gateways 8");

    let (process, cluster) = devnet(dir, "--zones 2").await;
    assert_eq!(fs::read(&cluster.genesis).unwrap(), genesis);
    promises.push(save(&gateways(&cluster), "after").await);
    let follower = client(&cluster.genesis, cluster.with_role(Role::Follower).map(|node| &node.api));
    assert_settles(&follower, &promises).await;
    assert!(process.stop(Signal::INT).await.success());
}

#[tokio::test]
async fn a_list_of_hosts_becomes_a_cluster() {
    let folder = Folder::new();
    let dir = folder.path();
    // The ports are fixed, so each run takes loopback addresses of its own.
    let subnet = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
    let hosts: Vec<_> = (1..=4).map(|n| format!("{subnet}.{n}")).collect();
    fs::write(dir.join("hosts"), hosts.join("\n")).unwrap();
    succeeds(dir, "cluster new --hosts hosts --out net --followers 1 --datagram-bytes 8000 --data-root data");
    fails(dir, "cluster new --hosts hosts --out net", "exists already");
    fails(dir, "cluster run --cluster net/cluster.json --host elsewhere", "no node on the host elsewhere");

    let start = |host| Process::start(dir, &format!("cluster run --cluster net/cluster.json --init --host {host}"));
    let _hosts: Vec<_> = hosts.iter().map(start).collect();
    let cluster = Cluster::read(&dir.join("net/cluster.json")).unwrap();
    assert_eq!(ready(&cluster.nodes[11].api).await.name, "follower-0");
    assert_eq!(save(&gateways(&cluster), "hello").await.index, 0);
    assert!(dir.join("data/gateway-7").is_dir());
}
