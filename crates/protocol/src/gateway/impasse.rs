//! Works out whether the chain waits for gateways that may never return, and which slot operators would sign off.
//!
//! It goes by the presences alone, so every gateway can say so, and not only the leader whose takeover is stuck.

use std::collections::BTreeSet;

use tidewater_rules::{Position, Slot, walk::Unresolved};

use super::{roster::Roster, voter::Voter};
use crate::{
    context::Context,
    node::{BEHIND, Base},
};

/// For each gateway that is up, the last slot up to `top` of which it has no record.
fn last_forgotten(ctx: &Context, roster: &Roster, top: Slot) -> impl Iterator<Item = Slot> {
    roster.alive(ctx.now).map(move |(_, presence)| presence.covers_from.saturating_sub(1).min(top))
}

/// Whether a gateway that is up holds the last saved fragment.
pub(super) fn is_held(Base { ctx, chain, .. }: &Base, roster: &Roster) -> bool {
    let mut held = roster.alive(ctx.now).map(|(_, presence)| presence.held).chain([chain.held.position()]);
    held.any(|held| held >= chain.best.position())
}

/// The end of its own log, if the saved fragments beyond that are signed off or nobody has been able to serve them.
pub(super) fn remains(base: &Base, roster: &Roster, voter: &Voter) -> Option<Position> {
    let Base { ctx, chain, repair, .. } = base;
    let lost = repair.lag(ctx) >= BEHIND && !is_held(base, roster);
    (lost || chain.running() < voter.votes.signed_off_below).then(|| chain.held.position())
}

/// What is missing, in words that end on the slot to sign off.
pub(super) fn find(base: &Base, roster: &Roster, voter: &Voter, top: Slot) -> Option<String> {
    let Base { ctx, chain, .. } = base;
    let unresolved = unresolved(base, roster, voter, top);
    // Holders that came back on old disks look able to speak, so only time shows that they cannot serve it.
    if is_held(base, roster) || (unresolved.is_none() && ctx.since(chain.progress_at) <= 3 * BEHIND) {
        return unresolved.map(|why| why.to_string());
    }
    // A seal with that fragment as its floor will be set aside. So those who sign off must be a quorum by themselves for
    // every later slot, whichever they are, and may lack the witnesses of any slot that has been tried.
    let lowest = unresolved.map_or(chain.running(), |(Unresolved::Quorum(slot) | Unresolved::Witnesses(slot))| slot);
    let slot = last_forgotten(ctx, roster, top).fold(lowest.max(voter.bound()), Slot::max);
    Some(format!("a gateway that holds the last saved fragment, or a sign-off of slot {slot}"))
}

/// The highest slot up to `top` that no takeover can get past with the gateways that are up.
pub(super) fn unresolved(
    Base { ctx, chain, .. }: &Base,
    roster: &Roster,
    voter: &Voter,
    top: Slot,
) -> Option<Unresolved> {
    let running = chain.running();
    let lowest = running + u64::from(chain.best.header.closing);
    // With no record of its own, it must take the next slot for armed too.
    let forgotten = running.until(voter.votes.covers_from).take(2);
    let armed: BTreeSet<Slot> = voter.votes.armed.iter().copied().chain(forgotten).chain([running]).collect();
    // Those who remember can be a quorum of one set and not of the set before it.
    let epoch_ends = ctx.schedule.epochs().map(|epoch| epoch.end_slot - 1).filter(|last| *last <= top);
    let suspects: BTreeSet<Slot> =
        last_forgotten(ctx, roster, top).chain(epoch_ends).chain(armed.iter().copied()).collect();
    suspects.range(lowest..).rev().find_map(|&slot| roster.lacks(ctx, slot, armed.contains(&slot), Slot::MAX))
}
