//! How versions before 0.2.0 counted seals, by which the openings that they stored are still judged.
//!
//! After a grace period their gateways sealed *late* and passed on others' reports, and with a quorum of late seals three
//! witnesses were enough. A restarted seal counted only then. No node signs a late seal any more, so no new opening can
//! have that quorum. Without it, this is today's rule on fewer of the seals, which any leader is free to choose.

use super::{Counted, Heard};
use crate::{Duty, Epoch, Report, Seal, Slot};

const LATE_WITNESSES: usize = 3;

/// Whether the grace period of `slot` counts as over.
fn is_late(epoch: &Epoch, slot: Slot, counted: &Counted) -> bool {
    counted.signed_off || counted.seals.iter().filter(|seal| slot < seal.late_below).count() >= epoch.quorum()
}

/// Narrows what counts today to what counted then.
pub(super) fn narrow(epoch: &Epoch, slot: Slot, counted: &mut Counted) {
    if !is_late(epoch, slot, counted) {
        counted.seals.retain(|seal| slot >= seal.restarted_below);
    }
}

/// Adds the reports that were passed on, where they counted. Says whether the late rule found the witnesses enough.
pub(super) fn widen<'a>(
    epoch: &Epoch,
    duty: &Duty,
    counted: &Counted,
    seals: &[&'a Seal],
    heard: &mut Heard<'a>,
) -> bool {
    let slot = heard.slot;
    let not_restarted = heard.witnesses.iter().filter(|seal| slot >= seal.restarted_below).count();
    if not_restarted < duty.rule.seals {
        let members = seals.iter().filter(|seal| epoch.member(seal.signer).is_some());
        let is_of_slot = |report: &&Report| report.tip.slot == slot;
        heard.passed_on.extend(members.flat_map(|seal| &seal.passed_on).filter(is_of_slot));
    }
    is_late(epoch, slot, counted) && not_restarted >= LATE_WITNESSES
}
