//! When a leader needs the ledger for want of a wide quorum, and how long the others allow it for that.

use tidewater_rules::{FragmentId, MAX_LIARS, Narrow, Opening, Slot};
use tidewater_saving::Listing;

use super::peers::PeerTable;
use crate::{Span, context::Context};

/// The votes of a wide quorum seldom come this long after those of a quorum. They still count if they do.
pub(crate) const WIDE_WAIT: Span = Span::from_ms(50);

/// What the chain waits for meanwhile.
pub(crate) const AWAITED: &str = "the ledger, or two thirds of the gateways";

/// A leader makes two calls to the ledger, and then its witnesses one. Each of them may first have to finish an earlier call.
const LISTING_CALLS: u32 = 5;

/// Measures the ledger's share of a takeover in this gateway's own calls, which it makes one after another.
///
/// So the allowance grows with the ledger's distance, lasts through its outage, and owes nothing to the coming leader's word.
#[derive(Default)]
pub(crate) struct LedgerWait {
    slot: Slot,
    answers: u32,
    listing: Listing,
}

impl LedgerWait {
    /// The ledger has sent its list.
    pub fn hear_answer(&mut self) {
        self.answers = self.answers.saturating_add(1);
    }

    /// Whether the takeover by `slot`, which must get past the slots from `unresolved` on, may still be waiting for the ledger.
    pub fn poll(&mut self, ctx: &mut Context, peers: &PeerTable, unresolved: Slot, slot: Slot) -> bool {
        if std::mem::replace(&mut self.slot, slot) != slot {
            self.answers = 0;
        }
        // This gateway may be the only one that cannot reach the ledger.
        let has_honest_peer_moved_on = peers.alive(ctx.now).filter(|(_, said)| said.give_up > slot).count() > MAX_LIARS;
        let is_waiting = self.answers < LISTING_CALLS
            && !has_honest_peer_moved_on
            && [unresolved, slot].into_iter().any(|slot| is_narrow(ctx, peers, slot));
        // The leader's own calls must not queue behind these.
        if is_waiting && !ctx.leads(slot) {
            self.listing.read(&mut ctx.saving);
        }
        is_waiting
    }
}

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
