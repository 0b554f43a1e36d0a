//! Whether the chain runs, and if it waits, what this operator can safely do about it.

use std::cmp::Ordering;

use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tidewater_client::{
    Rpc,
    wire::{Margin, PeerStatus, Remedy, Status},
};
use tidewater_rules::{GatewayId, Member, Slot};

use super::{Check, Finding, Ledger, Patient, Process, finding::listed};

/// How many other gateways are asked for their view.
const ASKED: usize = 12;
/// A takeover takes less.
const STILL_MS: u64 = 3_000;

pub const LEDGER_STEP: &str = "Keep every gateway running, and see that the ledger runs and that they reach it.";

/// The node's own status, or else the best news of another gateway. No step that can lose anything rests on it.
pub async fn view(patient: &Patient, process: &Process, ledger: &Ledger) -> Option<Status> {
    let own = process.status().filter(|status| hears_peers(status)).cloned();
    own.into_iter().chain(ask_others(patient, ledger).await).min_by_key(|status| {
        let own_tells = status.key == patient.key && (status.margin.is_some() || status.waiting_for.is_some());
        (!own_tells, status.waiting_for.is_some(), status.idle_ms >= STILL_MS, status.margin.is_none(), !status.ready)
    })
}

pub fn examine(patient: &Patient, ledger: &Ledger, view: Option<&Status>) -> Finding {
    let Some(status) = view else {
        return Check::Chain.note("unknown, since no gateway gives its status");
    };
    let is_own = status.key == patient.key;
    let whose = if is_own { String::new() } else { format!(", says {}", status.name) };
    let Some(what) = &status.waiting_for else {
        // Past its schedule no gateway says whether it is fit, so the margin is unknown.
        if !status.ready && status.slot >= status.schedule_end.saturating_sub(1) {
            let found = format!("its schedule has ended, so it waits for the ledger to publish more{whose}");
            return Check::Chain.wrong(found, LEDGER_STEP);
        }
        if status.idle_ms >= STILL_MS {
            let found = format!("the log has not grown for {} s{whose}", status.idle_ms / 1_000);
            return Check::Chain.wrong(found, "Stop no gateway, and ask again in ten seconds.");
        }
        let state = format!("it is in slot {}", status.slot);
        let name = |id: &GatewayId| ledger.schedule.member(*id).map_or(id.to_string(), |member| member.name.clone());
        return judge_margin(&state, status.margin.clone(), &whose, &|ids| {
            listed(&Vec::from_iter(ids.iter().map(name)))
        });
    };
    let missing =
        if status.missing.is_empty() { String::new() } else { format!("; missing: {}", listed(&status.missing)) };
    let name = ledger.entry(&patient.key).map_or(&patient.config.name, |entry| &entry.member.name);
    let step = if is_own {
        step_while_waiting(status.remedy, &|slot| patient.command(&format!("sign-off --dry-run --slot {slot}")))
    } else if patient.is_gateway() && status.missing.contains(name) {
        "The chain waits for this gateway. Bring it back on the folder that it last ran on, and do not empty that."
            .into()
    } else {
        "Keep this node running, with its folder: it may hold the end of the log. The gateways' operators have to act."
            .into()
    };
    Check::Chain.wrong(format!("it waits for {what}{missing}{whose}"), step)
}

fn judge_margin(state: &str, margin: Option<Margin>, whose: &str, names: &dyn Fn(&[GatewayId]) -> String) -> Finding {
    let Some(Margin { spare, up, quorum, from_slot, apart, unchecked }) = margin else {
        return Check::Chain
            .note(format!("{state}{whose}; how many gateways it can spare is unknown, since none that was asked says"))
            .then("Before you stop one, see that `tidewater status --node GATEWAY_URL` shows the others as up.");
    };
    let set = from_slot.map_or(String::new(), |slot| format!(" in the set that begins at slot {slot}"));
    let mut found = format!("{state}, with {up} gateways up where a quorum is {quorum}{set}{whose}");
    if !apart.is_empty() {
        found += &format!("; not counted, as out of touch with some of the others: {}", names(&apart));
    }
    if !unchecked.is_empty() {
        found += &format!("; whether these hear the others is unknown: {}", names(&unchecked));
    }
    let sure = spare.saturating_sub(unchecked.len() as i64);
    let step = "Stop no gateway that is up. `tidewater status --node GATEWAY_URL` shows which are not: \
        have their operators mend them.";
    match up.cmp(&quorum) {
        Ordering::Less => Check::Chain.wrong(found, step),
        Ordering::Equal => Check::Chain.note(found).then(step),
        _ if spare < 1 => Check::Chain
            .note(format!("{found}; but a stop could leave too few slots with a leader and enough witnesses"))
            .then(step),
        _ if sure > 0 => Check::Chain.ok(format!("{found}; it can spare {sure}")),
        _ => Check::Chain.note(found).then(
            "Before you stop one, have their operators see that `tidewater status --node GATEWAY_URL` \
                shows the others as up.",
        ),
    }
}

/// The statuses of some other gateways, but for those that are cut off themselves.
pub async fn ask_others(patient: &Patient, ledger: &Ledger) -> Vec<Status> {
    let others = ledger.gateways().iter().filter(|gateway| gateway.key != patient.key);
    let gateways = others.sample(&mut rand::rng(), ASKED).into_iter();
    let ask = async |gateway: &Member| {
        let status = Rpc::new(&gateway.api).ok()?.status().await.ok()?;
        (status.key == gateway.key && hears_peers(&status)).then_some(status)
    };
    join_all(gateways.map(ask)).await.into_iter().flatten().collect()
}

fn hears_peers(status: &Status) -> bool {
    !status.peers.iter().all(PeerStatus::is_silent)
}

fn step_while_waiting(remedy: Option<Remedy>, dry_run: &dyn Fn(Slot) -> String) -> String {
    let bring_back =
        "Keep this gateway running, and have the missing ones started on their own folders. That loses nothing.";
    match remedy {
        Some(Remedy::SignOff(slot)) => {
            format!("{bring_back} Only if they are gone for good, see what a sign-off would lose: {}.", dry_run(slot))
        }
        Some(Remedy::Clock) => "Wait, and keep this gateway running.".into(),
        Some(Remedy::Ledger) => "Keep this gateway running, and see that it reaches the ledger.".into(),
        Some(Remedy::Upgrade) => "Restart this gateway on a release that has those rules.".into(),
        Some(Remedy::Adoption) => {
            "Have a quorum order `adopt --version 6`, keep every gateway up, and wait for that to begin. That loses nothing."
                .into()
        }
        Some(Remedy::Gateways) | None => bring_back.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::{super::Verdict, *};

    fn of_eight(up: usize) -> Margin {
        Margin { spare: up as i64 - 6, up, quorum: 6, from_slot: None, apart: Vec::new(), unchecked: Vec::new() }
    }

    fn verdict(margin: Option<Margin>) -> Verdict {
        judge_margin("", margin, "", &|_| String::new()).verdict
    }

    #[test]
    fn the_chain_is_ok_only_with_a_gateway_to_spare() {
        assert_eq!(
            [Some(7), Some(6), Some(5), None].map(|up| verdict(up.map(of_eight))),
            [Verdict::Ok, Verdict::Note, Verdict::Wrong, Verdict::Note]
        );
        assert_eq!(verdict(Some(Margin { spare: 0, ..of_eight(7) })), Verdict::Note);
    }

    #[test]
    fn a_gateway_that_could_not_be_checked_is_not_the_one_to_spare() {
        let beside_one = |up| verdict(Some(Margin { unchecked: vec![3], ..of_eight(up) }));
        assert_eq!([7, 8].map(beside_one), [Verdict::Note, Verdict::Ok]);
    }

    #[test]
    fn a_sign_off_is_named_only_where_it_would_help() {
        let step = |remedy| step_while_waiting(Some(remedy), &|slot| format!("sign-off {slot}"));
        assert!(step(Remedy::SignOff(Slot(13))).ends_with("sign-off 13."));
        for remedy in [Remedy::Gateways, Remedy::Clock, Remedy::Ledger, Remedy::Upgrade, Remedy::Adoption] {
            assert!(!step(remedy).contains("sign-off"));
        }
    }
}
