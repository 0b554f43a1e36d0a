//! Whether the chain runs, and if it waits, what this operator can safely do about it.

use std::cmp::Ordering;

use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tidewater_client::{
    Rpc,
    wire::{Margin, PeerState, PeerStatus, Remedy, Status},
};
use tidewater_rules::{GatewayId, Member, Slot};

use super::{Check, Finding, Ledger, Patient, Process, finding::listed};

/// How many other gateways are asked for their view.
const ASKED: usize = 12;
/// A takeover takes less.
const STILL_MS: u64 = 3_000;

/// No step that can lose anything rests on it.
pub struct View {
    /// The node's own, or else the best news of another gateway.
    pub status: Status,
    /// Those of the further gateways that have answered.
    others: Vec<Status>,
}

pub async fn view(patient: &Patient, process: &Process, ledger: &Ledger) -> Option<View> {
    let own = process.status().filter(|status| hears_peers(status)).cloned();
    let mut others = Vec::from_iter(own.into_iter().chain(ask_others(patient, ledger).await));
    others.sort_by_key(|status| {
        let own_tells = status.key == patient.key && (status.margin.is_some() || status.waiting_for.is_some());
        (!own_tells, status.waiting_for.is_some(), status.idle_ms >= STILL_MS, status.margin.is_none(), !status.ready)
    });
    (!others.is_empty()).then(|| View { status: others.remove(0), others })
}

pub fn examine(patient: &Patient, ledger: &Ledger, view: Option<&View>) -> Finding {
    let Some(View { status, others }) = view else {
        return Check::Chain.note("unknown, since no gateway gives its status");
    };
    let is_own = status.key == patient.key;
    let whose = if is_own { String::new() } else { format!(", says {}", status.name) };
    let Some(what) = &status.waiting_for else {
        if status.idle_ms >= STILL_MS {
            let found = format!("the log has not grown for {} s{whose}", status.idle_ms / 1_000);
            return Check::Chain.wrong(found, "Stop no gateway, and ask again in ten seconds.");
        }
        let state = format!("it is in slot {}", status.slot);
        let id_of = |other: &Status| {
            ledger.gateways().iter().find(|gateway| gateway.key == other.key).map(|gateway| gateway.id)
        };
        let apart = out_of_touch(&status.peers, others.iter().filter_map(|other| Some((id_of(other)?, &*other.peers))));
        let margin = status.margin.map(|margin| Margin { up: margin.up.saturating_sub(apart.len()), ..margin });
        let remark = match &apart[..] {
            [] => whose,
            _ => format!("{whose}; not counted, as out of touch with some of the others: {}", listed(&apart)),
        };
        return judge_margin(&state, margin, &remark, !others.is_empty());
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

/// The names of the fewest that it finds among those up in `peers` without which the rest all hear each other, going by the `views`
/// of some of them. A gateway that says it hears nobody costs only itself.
fn out_of_touch<'a>(
    peers: &'a [PeerStatus],
    views: impl Iterator<Item = (GatewayId, &'a [PeerStatus])>,
) -> Vec<&'a str> {
    let up = Vec::from_iter(peers.iter().filter(|peer| matches!(peer.state, PeerState::Up | PeerState::Declining)));
    let silences =
        views.flat_map(|(id, seen)| seen.iter().filter(|peer| peer.is_silent()).map(move |peer| [id, peer.id]));
    let mut broken = Vec::from_iter(silences.filter(|pair| pair.iter().all(|id| up.iter().any(|peer| peer.id == *id))));
    let mut apart = Vec::new();
    while !broken.is_empty()
        && let Some(worst) = up.iter().max_by_key(|peer| broken.iter().filter(|pair| pair.contains(&peer.id)).count())
    {
        broken.retain(|pair| !pair.contains(&worst.id));
        apart.push(&*worst.name);
    }
    apart
}

/// `is_compared` if the count rests on the views of several gateways.
fn judge_margin(state: &str, margin: Option<Margin>, whose: &str, is_compared: bool) -> Finding {
    let Some(Margin { up, quorum, from_slot }) = margin else {
        return Check::Chain
            .note(format!("{state}{whose}; how many gateways it can spare is unknown, since none that was asked says"))
            .then("Before you stop one, see that `tidewater status` shows the others as up.");
    };
    let set = from_slot.map_or(String::new(), |slot| format!(" in the set that begins at slot {slot}"));
    let found = format!("{state}, with {up} gateways up where a quorum is {quorum}{set}{whose}");
    let step = "Stop no gateway that is up. `tidewater status` shows which are not: have their operators mend them.";
    match up.cmp(&quorum) {
        Ordering::Greater if is_compared => Check::Chain.ok(found),
        Ordering::Greater => Check::Chain
            .note(format!("{found}; whether they hear each other is unknown, since no other gives its status"))
            .then("Before you stop one, see that another gateway's `tidewater status` shows as many as up."),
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
            "Have a quorum run `tidewater rules adopt --version 6`, and wait for that to begin. That loses nothing."
                .into()
        }
        Some(Remedy::Gateways) | None => bring_back.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::{super::Verdict, *};

    #[test]
    fn the_chain_is_ok_only_with_a_gateway_to_spare() {
        let verdict = |up: Option<usize>| {
            judge_margin("", up.map(|up| Margin { up, quorum: 6, from_slot: None }), "", true).verdict
        };
        assert_eq!(
            [Some(7), Some(6), Some(5), None].map(verdict),
            [Verdict::Ok, Verdict::Note, Verdict::Wrong, Verdict::Note]
        );
    }

    #[test]
    fn only_gateways_that_hear_each_other_are_counted() {
        let apart = |hears: fn(GatewayId, GatewayId) -> bool| {
            let peer = |own, id| PeerStatus {
                id,
                name: id.to_string(),
                zone: String::new(),
                state: if id != 6 && hears(own, id) { PeerState::Up } else { PeerState::Down },
                missing: false,
                silent_ms: 0,
                round_trip_ms: None,
                loss: None,
            };
            let view = |own| Vec::from_iter((0..8).filter(|id| *id != own).map(|id| peer(own, id)));
            let (own, others) = (view(0), [1, 2, 3, 4, 5, 7].map(|id| (id, view(id))));
            out_of_touch(&own, others.iter().map(|(id, seen)| (*id, &**seen))).join(" ")
        };
        assert_eq!(apart(|_, _| true), "");
        assert_eq!(apart(|own, id| id != 7 || own == 0), "7");
        assert_eq!(apart(|own, id| own != 3 || id == 0), "3");
        assert_eq!(apart(|own, id| own == 0 || id == 0 || (own < 3) == (id < 3)), "2 1");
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
