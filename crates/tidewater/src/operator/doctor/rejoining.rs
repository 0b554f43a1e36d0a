//! Whether this node is a replica whose start waits for silent ones, or for a newer folder.

use tidewater_ledger::{NEEDS_NEWER_FOLDER, WAITS_AFTER_RESTORE, WAITS_FOR_SILENT};

use super::{Check, Finding, Ledger, Patient};

pub fn examine(patient: &Patient, ledger: &Ledger) -> Option<Finding> {
    let place = patient.genesis.ledger.iter().position(|replica| replica.key == patient.key)?;
    let why = ledger.replicas[place].as_ref()?.waiting_for.as_deref()?;
    if why.ends_with(NEEDS_NEWER_FOLDER) {
        let step = "Try each newer folder of any replica. If none has that block, see \"A block that no replica has\" in \
                    docs/operating/ledger.md.";
        return Some(Check::Ledger.wrong(format!("this replica does not start: {why}"), step));
    }
    let silent = why.strip_prefix(WAITS_FOR_SILENT).or(why.strip_prefix(WAITS_AFTER_RESTORE))?.strip_prefix(": ")?;
    let step = format!(
        "Have {silent} started, or brought back in reach. If that cannot be done, {} checks whether this replica can go on \
         without, and says what that risks.",
        patient.command("rejoin")
    );
    Some(Check::Ledger.wrong(format!("this replica has started, and waits to hear from {silent}"), step))
}
