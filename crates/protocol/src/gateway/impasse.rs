//! Works out whether the chain waits for gateways that may never return, and which slot operators would sign off.
//!
//! It goes by the presences alone, so every gateway can say so, and not only the leader whose takeover is stuck.

use std::collections::BTreeSet;

use tidewater_rules::{
    RECEIPTS, Slot,
    walk::{LATE_WITNESSES, Unresolved},
};

use super::{roster::Roster, voter::Voter};
use crate::{
    context::Context,
    node::{BEHIND, Base},
};

/// For each gateway that is up, the last slot up to `top` of which it has no record.
fn last_forgotten(ctx: &Context, roster: &Roster, top: Slot) -> impl Iterator<Item = Slot> {
    roster.alive(ctx.now).map(move |(_, presence)| presence.covers_from.saturating_sub(1).min(top))
}

/// The slot to sign off if no gateway that is up holds the last saved fragment. Its holders then came back on old disks, and
/// may still look able to speak. Those that sign off must be a quorum for every later slot by themselves.
pub(super) fn unheld(Base { ctx, chain, repair, .. }: &Base, roster: &Roster, top: Slot) -> Option<Slot> {
    let is_held = roster.alive(ctx.now).any(|(_, presence)| presence.held >= chain.best.position());
    (repair.lag(ctx) > 3 * BEHIND && !is_held)
        .then(|| last_forgotten(ctx, roster, top).fold(chain.running(), Slot::max))
}

/// The highest slot up to `top` that no takeover can get past with the gateways that are up.
pub(super) fn find(Base { ctx, chain, .. }: &Base, roster: &Roster, voter: &Voter, top: Slot) -> Option<Unresolved> {
    let running = chain.running();
    let lowest = running + Slot::from(chain.best.header.closing);
    // With no record of its own, it must take the next slot for armed too.
    let forgotten = (running..voter.votes.covers_from).take(2);
    let armed: BTreeSet<Slot> = voter.votes.armed.iter().copied().chain(forgotten).chain([running]).collect();
    let suspects: BTreeSet<Slot> = last_forgotten(ctx, roster, top).chain(armed.iter().copied()).collect();
    suspects.range(lowest..).rev().find_map(|&slot| {
        let (epoch, duty) = (ctx.schedule.epoch(slot).ok()?, ctx.duty(slot)?);
        let speakers =
            || roster.alive(ctx.now).filter(|(id, said)| said.covers_from <= slot && epoch.member(*id).is_some());
        let witnesses = || speakers().filter(|(id, _)| duty.witnesses.contains(id));
        let steady = witnesses().filter(|(_, said)| said.arms_from <= slot).count();
        if speakers().count() < epoch.quorum() {
            Some(Unresolved::Quorum(slot))
        } else {
            let too_few = witnesses().count() < RECEIPTS && steady < LATE_WITNESSES;
            (too_few && armed.contains(&slot)).then_some(Unresolved::Witnesses(slot))
        }
    })
}
