//! Whether the chain runs, and if it waits, what this operator can safely do about it.

use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tidewater_client::{
    Rpc,
    wire::{PeerStatus, Status},
};
use tidewater_rules::{Member, quorum};

use super::{Check, Finding, Ledger, Patient, Process, finding::listed};

/// How many other gateways are asked, if this node has no view of its own.
const ASKED: usize = 12;

pub async fn examine(patient: &Patient, process: &Process, ledger: &Ledger) -> Finding {
    let own = process.status().filter(|status| hears_peers(status));
    let (status, whose) = match own {
        Some(status) => (status.clone(), String::new()),
        None => match ask_others(patient, ledger).await {
            Some((name, status)) => (status, format!(", says {name}")),
            None => return Check::Chain.note("unknown, since no gateway gives its status"),
        },
    };
    let Some(what) = &status.waiting_for else {
        let (slot, up, needed) = (status.slot, status.gateways_alive, quorum(ledger.gateways().len()));
        return Check::Chain
            .ok(format!("it is in slot {slot}, with {up} gateways up where a quorum is {needed}{whose}"));
    };
    let missing =
        if status.missing.is_empty() { String::new() } else { format!("; missing: {}", listed(&status.missing)) };
    let name = ledger.entry(&patient.key).map_or(&patient.config.name, |entry| &entry.member.name);
    let step = if own.is_some() {
        step_while_waiting(what, &|slot| patient.command(&format!("sign-off --dry-run --slot {slot}")))
    } else if patient.is_gateway() && status.missing.contains(name) {
        "The chain waits for this gateway. Bring it back on the folder that it last ran on, and do not empty that."
            .into()
    } else {
        "Keep this node running, with its folder: it may hold the end of the log. The gateways' operators have to act."
            .into()
    };
    Check::Chain.wrong(format!("it waits for {what}{missing}{whose}"), step)
}

/// The best news of any gateway that is not cut off itself. No step that can lose anything rests on it.
async fn ask_others<'a>(patient: &Patient, ledger: &'a Ledger) -> Option<(&'a str, Status)> {
    let ask = async |gateway: &'a Member| {
        let status = Rpc::new(&gateway.api).ok()?.status().await.ok()?;
        (status.key == gateway.key && hears_peers(&status)).then_some((&*gateway.name, status))
    };
    let others = ledger.gateways().iter().filter(|gateway| gateway.key != patient.key);
    let answers = join_all(others.sample(&mut rand::rng(), ASKED).into_iter().map(ask)).await;
    answers.into_iter().flatten().min_by_key(|(_, status)| status.waiting_for.is_some())
}

fn hears_peers(status: &Status) -> bool {
    !status.peers.iter().all(PeerStatus::is_silent)
}

/// `what` ends on a slot only if a sign-off of that slot would help.
fn step_while_waiting(what: &str, dry_run: &dyn Fn(u64) -> String) -> String {
    let bring_back =
        "Keep this gateway running, and have the missing ones started on their own folders. That loses nothing.";
    match what.rsplit_once("slot ").and_then(|(_, slot)| slot.parse().ok()) {
        Some(slot) => {
            format!("{bring_back} Only if they are gone for good, see what a sign-off would lose: {}.", dry_run(slot))
        }
        None if what.starts_with("the clock") => "Wait, and keep this gateway running.".into(),
        None if what.starts_with("the ledger") => {
            "Keep this gateway running, and see that it reaches the ledger.".into()
        }
        None if what.starts_with("a program") => "Restart this gateway on a release that has those rules.".into(),
        None => bring_back.into(),
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{Slot, walk::Unresolved};

    use super::*;

    #[test]
    fn a_sign_off_is_named_only_where_it_would_help() {
        let step = |what: &str| step_while_waiting(what, &|slot| format!("sign-off {slot}"));
        for stuck in [Unresolved::Quorum(Slot(13)), Unresolved::Witnesses(Slot(13))] {
            assert!(step(&stuck.to_string()).ends_with("sign-off 13."));
        }
        for what in ["the clock to pass the slots that were signed off, in 9 s", "the last seals of a takeover"] {
            assert!(!step(what).contains("sign-off"));
        }
    }
}
