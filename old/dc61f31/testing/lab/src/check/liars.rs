//! Judges liars by what they signed, and their punishment by the ledger's accounts.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidewater_liars::Lie;
use tidewater_rules::{SLOT_MS, Schedule, SignedHeader, Slot, Verify};

use super::{Kind, Violations};
use crate::{faults::History, scenario::Target};

const PROOF_LIMIT_US: u64 = SLOT_MS * 1000;

/// A leader's first contradiction in one slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    pub signer: String,
    pub slot: Slot,
    /// When the second of the two headers was sent.
    pub at_us: u64,
}

/// A node's first verified proof against a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProofHeld {
    pub node: String,
    pub offender: String,
    pub at_us: u64,
}

/// What the wrapped nodes have noted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Noted {
    pub conflicts: Vec<Conflict>,
    pub proofs: Vec<ProofHeld>,
    /// Who told which lie, and when.
    pub deeds: Vec<(String, Lie, u64)>,
}

impl Noted {
    pub fn merge(&mut self, other: Noted) {
        self.proofs.extend(other.proofs);
        self.deeds.extend(other.deeds);
        self.conflicts.extend(other.conflicts);
        self.conflicts.sort_by_key(|conflict| (conflict.slot, conflict.at_us));
        self.conflicts.dedup_by_key(|conflict| conflict.slot);
    }
}

/// Finds lies that were switched on and never told. Those of nodes that were not due to lead are returned as warnings.
pub fn check_deeds(noted: &Noted, history: &History, violations: &mut Violations) -> Vec<String> {
    let mut warnings = Vec::new();
    for (fired, lie) in history.0.iter().filter_map(|fired| Some((fired, fired.action.lie()?))) {
        let since = |node: &String, at_us: u64| at_us >= fired.at_us && fired.nodes.contains(node);
        let told = match lie {
            Lie::Equivocate | Lie::EquivocateSaved => noted.conflicts.iter().any(|c| since(&c.signer, c.at_us)),
            _ => noted.deeds.iter().any(|(node, told, at_us)| *told == lie && since(node, *at_us)),
        };
        let due = match lie {
            Lie::Lie | Lie::Junk => false,
            Lie::Fork => fired.target == Target::Successors,
            _ => matches!(fired.target, Target::Leader | Target::Successors),
        };
        let evidence =
            || format!("fault {}: {} found no occasion to {}", fired.fault + 1, fired.nodes.join(" "), fired.action);
        match (told, due) {
            (true, _) => {}
            (false, true) => violations.add(Kind::FaultNeverFired, evidence),
            (false, false) => warnings.push(evidence()),
        }
    }
    warnings
}

/// The conflicts among headers, each given with the time at which it was sent.
pub fn find_conflicts(mut headers: Vec<(u64, SignedHeader)>, schedule: &Schedule) -> Vec<Conflict> {
    headers.sort_by_key(|(at_us, header)| (header.slot, *at_us));
    let mut seen = HashSet::new();
    headers.retain(|(_, header)| seen.insert((header.hash(), header.signature)));
    // Junk is full of forged headers, which conflict with everything.
    let headers: Vec<_> = headers.into_par_iter().filter(|(_, header)| header.verify(schedule).is_ok()).collect();
    let first_in_slot = |sent: &[(u64, SignedHeader)]| {
        let contradicts = |n: &usize| sent[..*n].iter().any(|(_, earlier)| earlier.conflicts_with(&sent[*n].1));
        let (at_us, second) = sent[(0..sent.len()).find(contradicts)?];
        let signer = schedule.member(schedule.duty(second.slot).ok()?.leader)?.name.clone();
        Some(Conflict { signer, slot: second.slot, at_us })
    };
    headers.chunk_by(|a, b| a.1.slot == b.1.slot).filter_map(first_in_slot).collect()
}

/// Checks proofs and slashings. `observers` are the gateways and followers. Returns the slowest proof's microseconds.
pub fn check_liars(
    conflicts: &[Conflict],
    proofs: &[ProofHeld],
    slashed: Option<&BTreeSet<String>>,
    observers: &[&str],
    history: &History,
    violations: &mut Violations,
) -> Option<u64> {
    let liars = history.liars();
    for name in slashed.into_iter().flatten().filter(|name| !liars.contains(name.as_str())) {
        violations.add(Kind::HonestGatewaySlashed, || format!("{name} lost its stake, and was never told to lie"));
    }
    let held: BTreeMap<_, _> = proofs.iter().map(|proof| ((&*proof.node, &*proof.offender), proof.at_us)).collect();
    let mut slowest = None;
    for Conflict { signer, slot, at_us } in conflicts {
        if slashed.is_some_and(|slashed| !slashed.contains(signer)) {
            let evidence = || format!("{signer} signed conflicting fragments in slot {slot}, and has its stake");
            violations.add(Kind::EquivocatorNotSlashed, evidence);
        }
        for node in observers.iter().filter(|node| !liars.contains(**node)) {
            let took_us = held.get(&(*node, &**signer)).map(|held_us| held_us.saturating_sub(*at_us));
            if history.is_silenced(node, *at_us..at_us + took_us.unwrap_or(u64::MAX).min(PROOF_LIMIT_US)) {
                continue;
            }
            slowest = slowest.max(took_us);
            if took_us.is_none_or(|took_us| took_us > PROOF_LIMIT_US) {
                let when = took_us.map_or("never".into(), |took_us| format!("after {} ms", took_us / 1000));
                violations
                    .add(Kind::ProofLate, || format!("{node} held a proof against {signer} in slot {slot} {when}"));
            }
        }
    }
    slowest
}
