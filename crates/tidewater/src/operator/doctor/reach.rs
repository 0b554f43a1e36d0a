//! Whether this machine reaches the other nodes, and whether they and users can reach the node.

use std::{io, sync::Arc, time::Duration};

use futures_util::future::join_all;
use tidewater_client::{Rpc, keys};
use tidewater_names::Names;
use tidewater_net::{Network, UdpSocket};
use tidewater_node::Role;
use tidewater_rules::Member;
use tokio::time::{sleep, timeout};

use super::{Check, Finding, Ledger, Patient, Process, finding::listed};

/// Nodes call one that is down several times in this time.
const PATIENCE: Duration = Duration::from_secs(5);
const QUIC_LONG_HEADER: u8 = 0x80;
const POLL: Duration = Duration::from_millis(20);

/// The names of those that complete no handshake. It calls under a throwaway key, so the node's own sessions are not disturbed.
async fn unreachable<'a>(patient: &Patient, gateways: &[&'a Member]) -> io::Result<Vec<&'a str>> {
    let config = tidewater_net::Config::new(&keys::generate(), patient.genesis.chain());
    let socket = UdpSocket::bind((patient.config.network.listen.ip(), 0).into())?;
    let (network, names) = (Network::start(config, Arc::new(socket), |_| {})?, Names::default());
    let call = async |gateway: &&'a Member| {
        let shake_hands = async {
            network.set_addresses(gateway.key, &names.resolve(&gateway.address).await?);
            network.set_priority(gateway.key, true);
            while !network.link_stats(&gateway.key).is_some_and(|link| link.up) {
                sleep(POLL).await;
            }
            io::Result::Ok(())
        };
        (!matches!(timeout(PATIENCE, shake_hands).await, Ok(Ok(())))).then_some(&*gateway.name)
    };
    Ok(join_all(gateways.iter().map(call)).await.into_iter().flatten().collect())
}

pub async fn outbound(patient: &Patient, process: &Process, ledger: &Ledger) -> Finding {
    let others = Vec::from_iter(ledger.gateways().iter().filter(|gateway| gateway.key != patient.key));
    let step = "Let UDP leave this machine from any port, let the answers in, and check its name servers.";
    let silent = match unreachable(patient, &others).await {
        Ok(silent) if silent.len() == others.len() => return Check::Outbound.wrong("no gateway answers", step),
        Ok(silent) => silent,
        Err(error) => {
            return Check::Outbound.wrong(format!("it cannot open a socket: {error}"), "Check network.listen.");
        }
    };
    let found = format!("{} of {} gateways answer", others.len() - silent.len(), others.len());
    match process.status().and_then(|status| status.network_warning.as_ref()) {
        Some(warning) => Check::Outbound.wrong(format!("{found} this command, but the node says that {warning}"), step),
        None if silent.is_empty() => Check::Outbound.ok(found),
        None => Check::Outbound.note(format!("{found}; not {}", listed(&silent))),
    }
}

pub async fn inbound(patient: &Patient, process: &Process, ledger: &Ledger) -> Vec<Finding> {
    let Patient { config, genesis, key, .. } = patient;
    let untried = |why: &str| vec![Check::Inbound.note(format!("not tried, since {why}"))];
    let place = genesis.ledger.iter().position(|replica| replica.key == *key);
    let member = ledger.gateways().iter().find(|gateway| gateway.key == *key);
    let address = match (place, member) {
        _ if config.role == Role::Follower => return vec![Check::Inbound.ok("a follower needs no calls")],
        (Some(place), _) => &genesis.ledger[place].address,
        (_, Some(member)) => &member.address,
        _ => return untried("the newest epoch does not have this gateway"),
    };
    if let Some((member, entry)) = member.zip(ledger.entry(key))
        && (&member.address, &member.api) != (&entry.member.address, &entry.member.api)
    {
        return untried("no epoch has its new addresses yet");
    }
    let listen = config.network.listen;
    let step = format!("Make sure that UDP to {address} arrives at {listen}, through any firewall and NAT.");
    match process {
        Process::Running { .. } => {
            let answers = async {
                match member {
                    Some(member) => unreachable(patient, &[member]).await.is_ok_and(|silent| silent.is_empty()),
                    None => place.is_some_and(|place| ledger.replicas[place].is_some()),
                }
            };
            let (answers, mut findings) = tokio::join!(answers, join_all(member.map(public_api)));
            findings.push(match answers {
                true => Check::Inbound.ok(format!("it answers a new caller at {address}")),
                false => Check::Inbound.wrong(format!("it answers no call from here to {address}"), step),
            });
            findings
        }
        Process::Stopped => vec![match is_called(patient).await {
            Ok(true) => Check::Inbound.ok(format!("other nodes' calls arrive at {listen}")),
            Ok(false) => {
                Check::Inbound.wrong(format!("no call arrives at {listen}, as it would from any peer that runs"), step)
            }
            Err(error) => Check::Process.wrong(
                format!("it cannot listen on {listen}: {error}"),
                "Give this node another network.listen, or stop what has that port.",
            ),
        }],
        Process::Silent | Process::Other(_) => untried("the node does not answer"),
    }
}

/// The others keep calling a node that is down. This takes its place for a moment, and answers nobody.
async fn is_called(patient: &Patient) -> io::Result<bool> {
    let socket = tokio::net::UdpSocket::bind(patient.config.network.listen).await?;
    // Sessions that the node itself has opened pass any firewall, so only the start of a new one counts.
    let is_call = |datagram: &[u8]| match patient.config.role {
        Role::Ledger => datagram.first().is_some_and(|first| first & QUIC_LONG_HEADER != 0),
        _ => tidewater_net::is_hello(datagram),
    };
    let mut buffer = [0; 1500];
    let call = async { while !socket.recv(&mut buffer).await.is_ok_and(|length| is_call(&buffer[..length])) {} };
    Ok(timeout(PATIENCE, call).await.is_ok())
}

async fn public_api(Member { api, key, .. }: &Member) -> Finding {
    let step = "Check api.listen, the firewall and any proxy. If the URL is wrong, run `tidewater gateway update`.";
    match async { Rpc::new(api)?.status().await }.await {
        Ok(status) if status.key == *key => Check::Api.ok(format!("it answers at {api}")),
        Ok(status) => Check::Api.wrong(format!("{} answers at {api} in its place", status.name), step),
        Err(error) => Check::Api.wrong(error.to_string(), step),
    }
}
