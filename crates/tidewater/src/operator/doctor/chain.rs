//! Whether the chain runs, and if it waits, what this operator can safely do about it.

use std::cmp::Ordering;

use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tidewater_client::{
    Rpc,
    wire::{Margin, PeerStatus, Status},
};
use tidewater_rules::Member;

use super::{Check, Finding, Ledger, Patient, Process, finding::listed};

/// How many other gateways are asked, if this node has no view of its own.
const ASKED: usize = 12;
/// A takeover takes less.
const STILL_MS: u64 = 3_000;

/// The node's own status, or else the best news of another gateway. No step that can lose anything rests on it.
pub async fn view(patient: &Patient, process: &Process, ledger: &Ledger) -> Option<Status> {
    let own = process.status().filter(|status| hears_peers(status)).cloned();
    if own.as_ref().is_some_and(|own| own.margin.is_some() || own.waiting_for.is_some()) {
        return own;
    }
    let views = own.into_iter().chain(ask_others(patient, ledger).await);
    views.min_by_key(|status| {
        (status.waiting_for.is_some(), status.idle_ms >= STILL_MS, status.margin.is_none(), !status.ready)
    })
}

pub fn examine(patient: &Patient, ledger: &Ledger, view: Option<&Status>) -> Finding {
    let Some(status) = view else { return Check::Chain.note("unknown, since no gateway gives its status") };
    let is_own = status.key == patient.key;
    let whose = if is_own { String::new() } else { format!(", says {}", status.name) };
    let Some(what) = &status.waiting_for else {
        if status.idle_ms >= STILL_MS {
            let found = format!("the log has not grown for {} s{whose}", status.idle_ms / 1_000);
            return Check::Chain.wrong(found, "Stop no gateway, and ask again in ten seconds.");
        }
        return judge_margin(&format!("it is in slot {}", status.slot), status.margin, &whose);
    };
    let missing =
        if status.missing.is_empty() { String::new() } else { format!("; missing: {}", listed(&status.missing)) };
    let name = ledger.entry(&patient.key).map_or(&patient.config.name, |entry| &entry.member.name);
    let step = if is_own {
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

fn judge_margin(state: &str, margin: Option<Margin>, whose: &str) -> Finding {
    let Some(Margin { up, quorum, from_slot }) = margin else {
        return Check::Chain
            .note(format!("{state}{whose}; how many gateways it can spare is unknown, since none that was asked says"))
            .then("Before you stop one, see that `tidewater status` shows the others as up.");
    };
    let set = from_slot.map_or(String::new(), |slot| format!(" in the set that begins at slot {slot}"));
    let found = format!("{state}, with {up} gateways up where a quorum is {quorum}{set}{whose}");
    let step = "Stop no gateway that is up. `tidewater status` shows which are not: have their operators mend them.";
    match up.cmp(&quorum) {
        Ordering::Greater => Check::Chain.ok(found),
        Ordering::Equal => Check::Chain.note(found).then(step),
        Ordering::Less => Check::Chain.wrong(found, step),
    }
}

/// The statuses of some other gateways that are not cut off themselves.
pub async fn ask_others<'a>(patient: &Patient, ledger: &'a Ledger) -> Vec<Status> {
    let ask = async |gateway: &'a Member| {
        let status = Rpc::new(&gateway.api).ok()?.status().await.ok()?;
        (status.key == gateway.key && hears_peers(&status)).then_some(status)
    };
    let others = ledger.gateways().iter().filter(|gateway| gateway.key != patient.key);
    let answers = join_all(others.sample(&mut rand::rng(), ASKED).into_iter().map(ask)).await;
    answers.into_iter().flatten().collect()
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

    use super::{super::Verdict, *};

    #[test]
    fn the_chain_is_ok_only_with_a_gateway_to_spare() {
        let verdict =
            |up: Option<usize>| judge_margin("", up.map(|up| Margin { up, quorum: 6, from_slot: None }), "").verdict;
        assert_eq!(
            [Some(7), Some(6), Some(5), None].map(verdict),
            [Verdict::Ok, Verdict::Note, Verdict::Wrong, Verdict::Note]
        );
    }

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
