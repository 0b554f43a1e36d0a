//! How the ledger lists the node's key.

use tidewater_inbox::{Gateway, OrderKind, Standing};
use tidewater_rules::Block;

use super::{Check, Finding, Ledger, Patient};
use crate::operator::place::{Place, how_to_take_over};

const CHECK: Check = Check::Registration;

/// `None` for a node that is no gateway, and has no gateway's key.
pub fn examine(patient: &Patient, ledger: &Ledger) -> Option<Finding> {
    if !patient.is_gateway() {
        let has_duties = match ledger.entry(&patient.key) {
            Some(entry) => entry.standing != Standing::Slashed && entry.unlock_height.is_none(),
            None => ledger.gateways().iter().any(|member| member.key == patient.key),
        };
        let found = format!("this is a gateway's key, and a {} does none of its duties", patient.config.role.name());
        let step = "Set role = \"gateway\" and restart the node, or give this node a key of its own if that gateway runs elsewhere.";
        return has_duties.then(|| CHECK.wrong(found, step));
    }
    let Some((block, gateways)) = &ledger.registry else {
        return Some(CHECK.note("unknown without a block of the ledger"));
    };
    Some(match Place::of(gateways, &patient.key) {
        Place::Listed(entry) => judge_listed(patient, ledger, block, entry),
        Place::Awaited(Gateway { member, .. }) => {
            let found = format!("the owner of {} has named this key, and no node has agreed yet", member.name);
            if member.name == patient.config.name {
                CHECK.wrong(found, "Have the node running with this configuration, and wait for the next block.")
            } else {
                let step = how_to_take_over(&member.name);
                CHECK.wrong(found, format!("{step} If that gateway is not yours, the order binds you to nothing."))
            }
        }
        Place::Unlisted if ledger.has_retired(&patient.key) => CHECK
            .note("it has left, and the ledger no longer lists this key")
            .then(format!("You may stop it. {}", leftovers(patient, ledger))),
        Place::Unlisted => {
            let step = if gateways.iter().any(|gateway| gateway.member.name == patient.config.name) {
                "Another key has this name. To replace that key, have its owner order `replace-key`, and wait for the \
                 next block. To add a gateway, choose another name, and join as docs/operating/joining.md says."
            } else {
                "To add this gateway, join on this folder as docs/operating/joining.md says. If you just have, or its \
                 key is to replace another, wait for the block with that order."
            };
            CHECK.wrong(format!("block {} does not list this key", block.height), step)
        }
    })
}

fn judge_listed(patient: &Patient, ledger: &Ledger, block: &Block, entry: &Gateway) -> Finding {
    let found = format!("{}, as {}, with a stake of {}", entry.standing.name(), entry.member.name, entry.stake);
    let wait_s = |slot| patient.genesis.slot_start_ms(slot).saturating_sub(block.time_ms) / 1_000;
    match (entry.standing, entry.unlock_height) {
        (Standing::Active, _) => {
            match entry.first_slot.filter(|_| entry.end_slot > block.tip.position.slot).map(wait_s) {
                None => {
                    CHECK.note(format!("{found}; it waits for a place in the set")).then("That needs it to be running.")
                }
                Some(0) => CHECK.ok(found),
                Some(seconds) => CHECK.ok(format!("{found}; its duties begin in about {seconds} s")),
            }
        }
        (Standing::Absent, _) => CHECK.wrong(found, "Keep it running and in reach. It asks to rejoin by itself."),
        (Standing::Slashed, _) => CHECK.wrong(
            found,
            "Keep its folder and log, and find the cause, such as a second process or a restored snapshot. \
             To come back, join with a new key.",
        ),
        (Standing::Leaving, None) => {
            CHECK.note(found).then(format!("Keep it running for its last duties. {}", why_it_leaves(ledger)))
        }
        (Standing::Leaving, Some(height)) => CHECK
            .note(format!("{found}, which unlocks at block {height}; this is block {}", block.height))
            .then(format!("It has no more duties, so you may stop it. {}", leftovers(patient, ledger))),
    }
}

fn why_it_leaves(ledger: &Ledger) -> String {
    let last = ledger.ownership.and_then(|ownership| ownership.last_order);
    match last.filter(|last| matches!(last.kind, OrderKind::Leave | OrderKind::ReplaceKey)) {
        Some(last) => {
            format!(
                "Block {} has the order {}. If you did not order this, a key is stolen.",
                last.height,
                last.kind.name()
            )
        }
        None if ledger.debt > 0 => {
            format!("It owes {} in fees, and the ledger has those leave that owe too much.", ledger.debt)
        }
        None => "Either that was ordered, or it has owed too much in fees. To stay, give the order `rejoin`.".into(),
    }
}

/// No order about the stake moves the money for fees.
fn leftovers(patient: &Patient, ledger: &Ledger) -> String {
    match ledger.balance {
        0 => String::new(),
        balance => format!("Its key still holds {balance}. To take that, run {}.", patient.transfer_out(balance)),
    }
}
