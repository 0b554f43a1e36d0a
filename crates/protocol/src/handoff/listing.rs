//! When a leader needs the ledger for want of a wide quorum.

use tidewater_rules::{FragmentId, Narrow, Opening, Slot};

use super::peers::PeerTable;
use crate::{Span, context::Context};

/// The votes of a wide quorum seldom come this long after those of a quorum. They still count if they do.
pub(crate) const WIDE_WAIT: Span = Span::from_ms(50);

/// What the chain waits for meanwhile.
pub(crate) const AWAITED: &str = "the ledger, or two thirds of the gateways";

/// Checks that enough witnesses can sign for a valid opening.
pub(crate) fn check(ctx: &Context, opening: &Opening, slot: Slot, parent: FragmentId) -> Result<(), Narrow> {
    let (list, schedule) = (ctx.armed_slots(), &ctx.schedule);
    if list.signers(slot, &opening.votes, schedule)?.len() < schedule.duty(slot)?.rule.receipts {
        return Err(Narrow::Unlisted);
    }
    list.allows(opening, slot, parent, schedule)
}

/// Whether too few gateways that have a record of `slot` are up to do without the ledger.
pub(crate) fn is_narrow(ctx: &Context, peers: &PeerTable, slot: Slot) -> bool {
    ctx.schedule.epoch(slot).is_ok_and(|epoch| {
        let up = peers.alive(ctx.now).filter(|(id, said)| said.covers_from <= slot && epoch.member(*id).is_some());
        (epoch.quorum()..epoch.wide_quorum(ctx.schedule.genesis())).contains(&up.count())
    })
}
