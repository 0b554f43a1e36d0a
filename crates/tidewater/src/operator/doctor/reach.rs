//! Whether this machine reaches the other nodes, and whether they and users can reach the node.

use std::{io, time::Duration};

use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tidewater_client::{Error, Rpc, keys, wire::Status};
use tidewater_node::{Caller, Role};
use tidewater_rules::Member;

use super::{Check, Finding, Ledger, Patient, Process, chain, finding::listed};

/// A handshake is tried several times in this time.
const PATIENCE: Duration = Duration::from_secs(5);
/// A gateway first ends the round of calls that it has begun for others.
const CALL_BACK_PATIENCE: Duration = Duration::from_secs(9);
/// How many other gateways are asked to call the node.
const HELPERS: usize = 8;

fn caller(patient: &Patient) -> io::Result<Caller> {
    Caller::open(&keys::generate(), patient.genesis.chain(), patient.config.network.listen.ip())
}

/// The names of those that complete no handshake.
async fn unreachable<'a>(patient: &Patient, gateways: &[&'a Member]) -> io::Result<Vec<&'a str>> {
    let caller = caller(patient)?;
    let call = async |gateway: &&'a Member| (!caller.reaches(gateway, PATIENCE).await).then_some(&*gateway.name);
    Ok(join_all(gateways.iter().map(call)).await.into_iter().flatten().collect())
}

/// Some gateways, by name, with whether each has reached the node as a new caller. Those of its own `zone`, which only a gateway
/// has, may be behind its firewall.
async fn calls_from_outside<'a>(patient: &Patient, ledger: &'a Ledger, zone: Option<&str>) -> Vec<(&'a str, bool)> {
    let Ok(caller) = caller(patient) else { return Vec::new() };
    let is_outside = |other: &Member| Some(other.whole_zone()) != zone;
    let is_one_zone = !ledger.gateways().iter().any(is_outside);
    let others =
        ledger.gateways().iter().filter(|other| other.key != patient.key && (is_one_zone || is_outside(other)));
    let ask = async |helper: &'a Member| {
        Some((&*helper.name, caller.ask_to_call(helper, patient.key, CALL_BACK_PATIENCE).await?))
    };
    join_all(others.sample(&mut rand::rng(), HELPERS).into_iter().map(ask)).await.into_iter().flatten().collect()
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
            let outside = calls_from_outside(patient, ledger, member.map(Member::whole_zone));
            let api = join_all(member.map(async |own| (own, async { Rpc::new(&own.api)?.status().await }.await)));
            let (answers, is_heard, outside, api) = tokio::join!(answers, others, outside, api);
            let is_hidden = !answers && outside.iter().any(|(_, has_reached)| *has_reached);
            let api = api.into_iter().map(|(own, status)| judge_api(own, status, is_hidden));
            api.chain([judge_inbound(address, step, answers, is_heard, &outside)]).collect()
        }
        // To listen in its place would keep it from starting.
        Process::Stopped => untried("the node is not running"),
        Process::Silent | Process::Other(_) => untried("the node does not answer"),
    }
}

/// Calls from `outside` decide. Without any, it goes by whether the node `answers` this machine, and whether another gateway hears it.
/// That they do excuses nothing, since they also hear a node with a wrong address once it has called them.
fn judge_inbound(
    address: &str,
    step: String,
    answers: bool,
    is_heard: Option<bool>,
    outside: &[(&str, bool)],
) -> Finding {
    let failed = Vec::from_iter(outside.iter().filter(|(_, has_reached)| !has_reached).map(|(name, _)| name));
    let reached = outside.len() - failed.len();
    if !outside.is_empty() {
        let found = format!("{reached} of {} other gateways reach it as new callers at {address}", outside.len());
        return match failed.len() {
            0 => Check::Inbound.ok(found),
            // The fault may be theirs.
            few if few <= reached => Check::Inbound.note(format!("{found}; not {}", listed(&failed))).then(step),
            _ => Check::Inbound.wrong(format!("{found}; it answers no call from {}", listed(&failed)), step),
        };
    }
    match (answers, is_heard) {
        (true, Some(false)) => Check::Inbound
            .wrong(format!("it answers this machine at {address}, but no gateway that was asked hears it"), step),
        (true, _) => Check::Inbound
            .note(format!("it answers this machine at {address}; whether it answers callers from outside is unknown"))
            .then("The doctor of a node elsewhere shows that."),
        (false, _) => Check::Inbound.wrong(
            format!("it answers no call from here to {address}, and none was made from outside"),
            format!("{step} If the doctor of a node elsewhere reaches it, your NAT only turns no call back."),
        ),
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

/// The node `is_hidden` from its own machine if it answers only callers from outside.
fn judge_api(Member { api, key, .. }: &Member, status: Result<Status, Error>, is_hidden: bool) -> Finding {
    let step = "Check api.listen, the firewall and any proxy. If the URL is wrong, publish another, as \
                \"Move a node\" in docs/operating/failures.md says.";
    match status {
        Ok(status) if status.key == *key => Check::Api.ok(format!("it answers at {api}")),
        Ok(status) => Check::Api.wrong(format!("{} answers at {api} in its place", status.name), step),
        Err(Error::Unreachable { .. } | Error::NoAnswer { .. }) if is_hidden => Check::Api
            .note(format!(
                "whether it answers at {api} is unknown, since this machine cannot call its own public address"
            ))
            .then(format!("Run `tidewater status --node {api}` elsewhere.")),
        Err(error) => Check::Api.wrong(error.to_string(), step),
    }
}

#[cfg(test)]
mod tests {
    use super::{super::Verdict, *};

    fn verdict(answers: bool, is_heard: bool) -> Verdict {
        judge_inbound("", String::new(), answers, Some(is_heard), &[]).verdict
    }

    fn called(answers: bool, outside: [bool; 3]) -> Verdict {
        judge_inbound("", String::new(), answers, Some(true), &outside.map(|has_reached| ("", has_reached))).verdict
    }

    #[test]
    fn the_other_gateways_word_shows_an_outer_firewall() {
        assert_eq!([verdict(true, true), verdict(true, false)], [Verdict::Note, Verdict::Wrong]);
    }

    #[test]
    fn a_wrong_address_is_a_fault_though_the_gateways_hear_the_node() {
        assert_eq!([verdict(false, true), called(false, [false; 3])], [Verdict::Wrong; 2]);
    }

    #[test]
    fn an_outer_firewall_that_stops_only_new_callers_is_found() {
        assert_ne!(verdict(true, true), Verdict::Ok, "it is missed");
        assert_eq!(called(true, [false; 3]), Verdict::Wrong);
    }

    #[test]
    fn one_gateways_word_neither_hides_a_fault_nor_makes_one() {
        let verdicts = [[true; 3], [true, true, false], [true, false, false]].map(|outside| called(false, outside));
        assert_eq!(verdicts, [Verdict::Ok, Verdict::Note, Verdict::Wrong]);
    }
}
