//! Works out whether the chain waits for gateways that may never return, and which slot operators would sign off.
//!
//! It goes by the presences and the ledger's board, so every gateway can say so, and not only the leader whose takeover is stuck.

use std::collections::BTreeSet;

use tidewater_rules::{Slot, Votes, walk::Unresolved};
use tidewater_safety::Voter;

use super::{listing, roster::Roster};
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
    let mut held = roster.alive(ctx.now).map(|(_, presence)| presence.held).chain([chain.held().position()]);
    held.any(|held| held >= chain.best().position())
}

/// Whether nobody has been able to serve the last saved fragment.
pub(super) fn is_bereft(base: &Base, roster: &Roster) -> bool {
    base.repair.lag(&base.ctx) >= BEHIND && !is_held(base, roster)
}

/// Whether the takeover that it has sealed for needs gateways that it does not hear.
pub(super) fn is_stuck(base: &Base, roster: &Roster, voter: &Voter) -> bool {
    is_bereft(base, roster) || unresolved(base, roster, voter, voter.votes().sealed - 1, Slot::MAX, false).is_some()
}

/// Whether that takeover needs seals that may yet come by the board. They take a round trip over the ledger for each slot, so
/// trying the next one would never let them catch up. The ledger drops those who are too slow.
pub(super) fn awaits_board(base: &Base, roster: &Roster, voter: &Voter) -> bool {
    let (ctx, Votes { sealed, signed_off_below, .. }) = (&base.ctx, voter.votes().clone());
    let has_sealed = |id| ctx.board.seal(id, sealed).is_some_and(|seal| seal.signed_off_below >= signed_off_below);
    let awaits_holder = || {
        (base.chain.running() + 1..=sealed).contains(&signed_off_below)
            && ctx.holders().any(|holder| !has_sealed(holder))
    };
    ctx.board.is_in_use()
        && sealed > base.chain.running()
        && (unresolved(base, roster, voter, sealed - 1, sealed, true).is_some() || awaits_holder())
}

/// What is missing, in words that end on the slot to sign off.
pub(super) fn find(base: &Base, roster: &Roster, voter: &Voter, top: Slot) -> Option<String> {
    let Base { ctx, chain, .. } = base;
    let unresolved = unresolved(base, roster, voter, top, Slot(0), false);
    // Holders that came back on old disks look able to speak, so only time shows that they cannot serve it.
    if is_held(base, roster) || (unresolved.is_none() && ctx.since(chain.progress_at) <= 3 * BEHIND) {
        return unresolved.map(|why| why.to_string());
    }
    let slot = unresolved.map_or(chain.running(), |(Unresolved::Quorum(slot) | Unresolved::Witnesses(slot))| slot);
    Some(format!("a gateway that holds the last saved fragment, or a sign-off of slot {slot}"))
}

/// The highest slot up to `top` that no takeover can get past with the gateways that are up, and those that have
/// posted a seal for `posted_from` or later.
///
/// If it `is_hopeful`, it counts those that it has benched itself. That is right for trying another slot, which takes a quorum of the
/// hopeful. It would be wrong for asking the board or the operators, which takes a quorum too.
pub(super) fn unresolved(
    Base { ctx, chain, .. }: &Base,
    roster: &Roster,
    voter: &Voter,
    top: Slot,
    posted_from: Slot,
    is_hopeful: bool,
) -> Option<Unresolved> {
    let running = chain.running();
    let lowest = (running + u64::from(chain.best().header.closing)).max(voter.votes().signed_off_below);
    // With no record of its own, it must take the next slot for armed too.
    let forgotten = running.until(voter.votes().covers_from).take(2);
    let own: BTreeSet<Slot> = voter.votes().armed.iter().copied().chain(forgotten).chain([running]).collect();
    let listed = ctx.armed_slots().slots().filter(|slot| *slot >= lowest && listing::is_narrow(ctx, roster, *slot));
    let armed: BTreeSet<Slot> = listed.chain(own.iter().copied()).collect();
    // Those who remember can be a quorum of one set and not of the set before it.
    let epoch_ends = ctx.schedule.epochs().map(|epoch| epoch.end_slot - 1).filter(|last| *last <= top);
    let suspects: BTreeSet<Slot> =
        last_forgotten(ctx, roster, top).chain(epoch_ends).chain(armed.iter().copied()).collect();
    let lacks = |&slot: &Slot| {
        let benched = if own.contains(&slot) { voter.bench(slot) } else { ctx.armed_slots().bench(slot) };
        let (posted, benched) = (ctx.board.speakers(slot, posted_from), benched.filter(|_| is_hopeful));
        roster.lacks_beside(ctx, slot, armed.contains(&slot), Slot::MAX, posted, benched)
    };
    suspects.range(lowest..).rev().filter(|slot| **slot <= top).find_map(lacks)
}
