//! Before version 5 of the rules, a second sign-off gives up a tail that the first has kept. Its operators must know that.

use std::fmt;

use anyhow::Result;
use tidewater_ledger_client::Client as Ledger;
use tidewater_rules::{Board, EVIDENCE_RULES, Position, Schedule, Slot, walk::passes_tails_on};

/// Entries with no certificate, for whose sake the gateways wait for newer rules if no witness can report them.
pub struct KeptTail {
    pub end: Position,
    /// The lowest slot that a further order can name.
    next_slot: Slot,
}

impl KeptTail {
    pub async fn on(ledger: &Ledger, board: &Board) -> Result<Option<KeptTail>> {
        if board.kept.is_empty() || ledger.adoption().await?.terms.rules >= EVIDENCE_RULES {
            return Ok(None);
        }
        let mut schedule = Schedule::new(ledger.genesis().clone());
        let is_kept = |at: Position| board.sign_offs.iter().filter(|sign_off| sign_off.drops(at)).count() == 1;
        for id in board.fragments.iter().rev().filter(|id| is_kept(id.position)) {
            let slot = id.position.slot;
            if schedule.epoch(slot).is_err()
                && let Some(epoch) = ledger.epoch_at(slot).await?
            {
                schedule.insert(epoch.value.clone());
            }
            // A replica that lacks the fragment cannot show it to be empty.
            if !passes_tails_on(&schedule, slot)?
                && ledger.posted(vec![id.hash]).await?.first().is_none_or(|fragment| fragment.header().count > 0)
            {
                return Ok(Some(KeptTail { end: id.position, next_slot: board.signed_off_below() }));
            }
        }
        Ok(None)
    }
}

impl fmt::Display for KeptTail {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let KeptTail { end: Position { slot, sequence }, next_slot } = self;
        writeln!(
            out,
            "The last sign-off has kept entries that this chain's rules lose if no witness with its record is left."
        )?;
        writeln!(
            out,
            "To keep them, have a quorum run `tidewater rules adopt --version {EVIDENCE_RULES}`, and order nothing more until that is published."
        )?;
        write!(
            out,
            "Only if it cannot be adopted, a quorum must sign off slot {next_slot} or a later one with --give-up {slot}.{sequence}"
        )
    }
}
