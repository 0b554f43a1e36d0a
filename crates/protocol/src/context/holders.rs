//! Keeps a sign-off from giving up what a witness in reach still holds.
//!
//! Such a takeover is valid with no witness's seal, and its leader chooses the seals. So while the chain waits, a witness
//! tells all gateways of its last receipt, and they refuse a takeover that goes on from below that without its seal.
//! A liar could tell of a receipt and never seal, so they do this only for the first attempts.

use std::collections::BTreeMap;

use tidewater_rules::{Basis, Fragment, FragmentId, GatewayId, Hash, MAX_LIARS, Seal, Slot, walk::walk};

use crate::{
    Delivery, Message, Moment, Span,
    chain::Chain,
    context::{Context, Every},
};

/// No operator signs off before the log has stood still for this long.
const WAITING_AFTER: Span = Span::from_ms(1_000);
const TELL_EVERY: Span = Span::from_ms(500);
const IN_REACH_FOR: Span = Span::from_ms(2_400);
/// How many takeovers after a sign-off are refused.
const ATTEMPTS: usize = MAX_LIARS + 1;

#[derive(Default)]
pub(crate) struct Holders {
    /// What each witness has last told of, and when.
    tips: BTreeMap<GatewayId, (FragmentId, Moment)>,
    tell: Every,
}

impl Context {
    /// As a gateway that has sealed the running slot, and whose last receipt was for `tip`.
    pub fn tell_of_holding(&mut self, chain: &Chain, tip: FragmentId) {
        if tip.position > chain.root().position
            && self.since(chain.progress_at) > WAITING_AFTER
            && self.holders.tell.due(self.now, TELL_EVERY)
        {
            let members = self.schedule.epochs().filter(|epoch| epoch.end_slot > tip.position.slot);
            let to = Vec::from_iter(members.flat_map(|epoch| &epoch.members).map(|member| member.id));
            self.send(to, Delivery::Gossip, Message::Holding { tip });
        }
    }

    pub fn hear_of_holding(&mut self, from: GatewayId, tip: FragmentId) {
        if self.duty(tip.position.slot).is_some_and(|duty| duty.witnesses.contains(&from)) {
            self.holders.tips.retain(|_, (_, at)| self.now.since(*at) <= IN_REACH_FOR);
            self.holders.tips.insert(from, (tip, self.now));
        }
    }

    /// Whether the unsaved fragments up to `tip` have such a takeover. `armed` are the slots that this gateway has armed,
    /// and `slot` is the one that is being opened.
    pub fn passes_over_holder(&self, chain: &Chain, tip: &Hash, armed: &[Slot], slot: Slot) -> bool {
        let attempts_from = |first: Slot| armed.iter().filter(|armed| (first..slot).contains(armed)).count();
        let fragments = chain.ancestry(tip).map(|link| &link.fragment);
        let mut unsaved = fragments.take_while(|fragment| fragment.id().position > chain.best.position());
        unsaved.any(|first| self.left_out_of(first).is_some_and(|first_free| attempts_from(first_free) < ATTEMPTS))
    }

    /// Whether the opening below `tip` shows that a quorum has signed its own slot off. A later takeover would pass that
    /// slot without its witnesses, so even those who have not signed must save nothing there.
    pub fn is_signed_off(&self, chain: &Chain, tip: &FragmentId) -> bool {
        let (slot, mut fragments) = (tip.position.slot, chain.ancestry(&tip.hash).map(|link| &link.fragment));
        let (Ok(epoch), Some(opening)) = (self.schedule.epoch(slot), fragments.find_map(|first| first.opening()))
        else {
            return false;
        };
        let signers =
            opening.seals().filter(|seal| slot < seal.signed_off_below && epoch.member(seal.signer).is_some());
        signers.count() >= epoch.quorum()
    }

    /// If `first` opens its slot by a sign-off and without a holder's seal, the first slot that is not signed off.
    fn left_out_of(&self, first: &Fragment) -> Option<Slot> {
        let Basis::Takeover { floor, seals } = &first.opening()?.basis else { return None };
        let seals: Vec<&Seal> = seals.iter().map(|signed| &signed.seal).collect();
        let mut bounds = Vec::from_iter(seals.iter().map(|seal| seal.signed_off_below));
        bounds.sort_unstable();
        let first_free = bounds.into_iter().nth_back(MAX_LIARS)?;
        let unheard = self.holders.tips.iter().filter(|(holder, (tip, at))| {
            tip.position.slot < first_free
                && self.since(*at) <= IN_REACH_FOR
                && seals.iter().all(|seal| seal.signer != **holder)
        });
        let highest = unheard.map(|(_, (tip, _))| tip.position).max()?;
        let outcome = walk(&self.schedule, first.header().slot, &floor.header, &seals).ok()?;
        (outcome.signed_off && outcome.parent.position < highest).then_some(first_free)
    }
}
