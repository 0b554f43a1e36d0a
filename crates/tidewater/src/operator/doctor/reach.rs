//! Whether this machine reaches the other nodes, and whether they and users can reach the node.

use std::{io, sync::Arc, time::Duration};

use futures_util::future::join_all;
use tidewater_client::{Rpc, keys, wire::Status};
use tidewater_names::Names;
use tidewater_net::{Network, UdpSocket};
use tidewater_node::Role;
use tidewater_rules::Member;
use tokio::time::{sleep, timeout};

use super::{Check, Finding, Ledger, Patient, Process, chain, finding::listed};

/// A handshake is tried several times in this time.
const PATIENCE: Duration = Duration::from_secs(5);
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
            let others = async {
                let id = member?.id;
                let views = chain::ask_others(patient, ledger).await;
                let seen = views.iter().flat_map(|status| &status.peers).filter(|peer| peer.id == id);
                seen.map(|peer| !peer.is_silent()).max()
            };
            let (answers, is_heard, mut findings) = tokio::join!(answers, others, join_all(member.map(public_api)));
            findings.push(judge_inbound(address, step, answers, is_heard));
            findings
        }
        // To listen in its place would keep it from starting.
        Process::Stopped => untried("the node is not running"),
        Process::Silent | Process::Other(_) => untried("the node does not answer"),
    }
}

/// A call from this machine passes no firewall further out. So it also counts whether any other gateway hears the node, if one has said.
/// That they do excuses nothing, since they also hear a node with a wrong address once it has called them.
fn judge_inbound(address: &str, step: String, answers: bool, is_heard: Option<bool>) -> Finding {
    match (answers, is_heard) {
        (true, Some(false)) => Check::Inbound
            .wrong(format!("it answers this machine at {address}, but no gateway that was asked hears it"), step),
        (true, _) => Check::Inbound.ok(format!("it answers a new caller at {address}, from this machine")),
        (false, _) => Check::Inbound.wrong(format!("it answers no call from here to {address}"), step),
    }
}

/// What shows that a process has the key of a node that does not run on this folder.
pub async fn sign_of_life(patient: &Patient, ledger: &Ledger) -> Option<String> {
    let Patient { genesis, key, .. } = patient;
    if let Some(place) = genesis.ledger.iter().position(|replica| replica.key == *key) {
        return ledger.replicas[place].as_ref().map(|_| format!("it answers at {}", genesis.ledger[place].address));
    }
    let scheduled = || ledger.gateways().iter().find(|gateway| gateway.key == *key);
    let member = ledger.entry(key).map(|entry| &entry.member).or_else(scheduled)?;
    if unreachable(patient, &[member]).await.ok()?.is_empty() {
        return Some(format!("it answers at {}", member.address));
    }
    // It may call from another address. By now the others no longer count one that had only just stopped.
    let hears_it = |status: &Status| status.peers.iter().any(|peer| peer.id == member.id && !peer.is_silent());
    let witness = chain::ask_others(patient, ledger).await.into_iter().find(hears_it)?;
    Some(format!("{} hears it", witness.name))
}

async fn public_api(Member { api, key, .. }: &Member) -> Finding {
    let step = "Check api.listen, the firewall and any proxy. If the URL is wrong, run `tidewater gateway update`.";
    match async { Rpc::new(api)?.status().await }.await {
        Ok(status) if status.key == *key => Check::Api.ok(format!("it answers at {api}")),
        Ok(status) => Check::Api.wrong(format!("{} answers at {api} in its place", status.name), step),
        Err(error) => Check::Api.wrong(error.to_string(), step),
    }
}

#[cfg(test)]
mod tests {
    use super::{super::Verdict, *};

    fn verdict(answers: bool, is_heard: bool) -> Verdict {
        judge_inbound("", String::new(), answers, Some(is_heard)).verdict
    }

    #[test]
    fn the_other_gateways_word_shows_an_outer_firewall() {
        assert_eq!([verdict(true, true), verdict(true, false)], [Verdict::Ok, Verdict::Wrong]);
    }

    /// A NAT that turns no call back looks the same, and so gets a false fault.
    #[test]
    fn a_wrong_address_is_a_fault_though_the_gateways_hear_the_node() {
        assert_eq!(verdict(false, true), Verdict::Wrong);
    }

    /// Expected to fail. The node's own calls open such a firewall to the gateways, and a call from its machine does not pass it.
    #[test]
    #[should_panic = "it is missed"]
    fn an_outer_firewall_that_stops_only_new_callers_is_found() {
        assert_ne!(verdict(true, true), Verdict::Ok, "it is missed");
    }
}
