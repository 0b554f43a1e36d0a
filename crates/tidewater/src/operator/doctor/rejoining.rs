//! Whether this node is a replica whose start waits for silent ones.

use tidewater_ledger::WAITS_FOR_SILENT;

use super::{Check, Finding, Ledger, Patient};

pub fn examine(patient: &Patient, ledger: &Ledger) -> Option<Finding> {
    let place = patient.genesis.ledger.iter().position(|replica| replica.key == patient.key)?;
    let why = ledger.replicas[place].as_ref()?.waiting_for.as_deref()?;
    let silent = why.strip_prefix(WAITS_FOR_SILENT)?.strip_prefix(": ")?;
    let step = format!(
        "Have {silent} started, or brought back in reach. If that cannot be done, {} checks whether this replica can go on \
         without, and says what that risks.",
        patient.command("rejoin")
    );
    Some(Check::Ledger.wrong(format!("this replica has started, and waits to hear from {silent}"), step))
}
