//! When a leader needs the ledger for want of a wide quorum, and how long the others allow it for that.

use tidewater_rules::{Epoch, FragmentId, MAX_LIARS, Narrow, Opening, Slot};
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
    has_waited: bool,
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
            (self.answers, self.has_waited) = (0, false);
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
        self.has_waited |= is_waiting;
        is_waiting
    }

    /// Whether that takeover has had no word from the ledger, and the gateways that have since come back sit its slot out.
    /// They make a wide quorum only for a later one.
    pub fn is_in_vain(&self, ctx: &Context, peers: &PeerTable, slot: Slot) -> bool {
        let lacks_votes = |epoch: &Epoch| {
            let voters = peers.ranked(ctx, epoch, |said| said.arms_from).into_iter().filter(|first| *first <= slot);
            voters.count() < epoch.wide_quorum(ctx.schedule.genesis())
        };
        self.has_waited && self.answers == 0 && ctx.schedule.epoch(slot).is_ok_and(lacks_votes)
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
