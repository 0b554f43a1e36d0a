//! A coming leader gathers arming votes and seals, and works out what it must build on.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_rules::{
    ArmVote, Basis, Bench, Certificate, FragmentId, GatewayId, Hash, Header, Invalid, MAX_OPENING_BYTES,
    MAX_SEAL_BYTES, Narrow, Opening, Schedule, Seal, SignedSeal, Slot,
    walk::{Outcome, Unresolved, walk},
};
use tidewater_safety::{Seen, Validity, Voter};

use super::{
    contest::{self, Loser},
    listing::{self, WIDE_WAIT},
};
use crate::{Delivery, Event, Message, Moment, Remedy, Span, context::Context, node::Base};
use tidewater_saving::{GAP_WAIT, Listing};
use tidewater_time::{Every, MS};

/// How long a reported chain may take to arrive before the seals that report it are set aside.
const FETCH_WAIT: Span = Span::from_ms(120);
/// How long a takeover that needs restarted seals waits for the other gateways in reach: a round trip and a sync, with room
/// for loss. No promise rests on it.
const RESTARTED_WAIT: Span = Span::from_ms(150);
/// The same where the seals show two branches, or a sign-off does without witnesses. Both are rare, so it allows for several lost seals.
pub(crate) const CONTESTED_WAIT: Span = Span::from_ms(500);
/// Where the missing seals can still show that the losing branch was saved, successors wait until the log has stood still for
/// this long. Not for ever, since a witness that has died or lies never seals.
const UNDECIDED_WAIT: Span = Span::from_ms(4_000);

#[derive(Default)]
pub(crate) struct Candidate {
    /// Each gateway's latest vote and seal for a slot that this one leads.
    votes: BTreeMap<GatewayId, ArmVote>,
    seals: BTreeMap<GatewayId, Arc<SignedSeal>>,
    /// The highest slot that a quorum has armed.
    armed: Slot,
    opened: Slot,
    /// Reported tips that have not arrived, and since when they are wanted.
    wanted: BTreeMap<Hash, Moment>,
    /// The slot that it could open but for the seals that it still hopes for, and since when.
    patient_since: Option<(Slot, Moment)>,
    /// The running slot, and when it last grew before this gateway sealed it. Its leader may have kept receipts back, to show later.
    last_grown: (Slot, Moment),
    /// The gateways whose seals it has done without, for which slot, and why.
    set_aside: BTreeMap<GatewayId, (Slot, &'static str)>,
    pub waiting_for: Option<String>,
    pub remedy: Remedy,
    notify: Every,
    listing: Listing,
}

impl Candidate {
    pub fn vote(&mut self, ctx: &Context, vote: ArmVote) {
        if ctx.leads(vote.slot) && self.votes.get(&vote.signer).is_none_or(|old| old.slot < vote.slot) {
            self.votes.insert(vote.signer, vote);
            let Ok(epoch) = ctx.schedule.epoch(vote.slot) else { return };
            let members = self.votes.values().filter(|v| v.slot == vote.slot && epoch.member(v.signer).is_some());
            if members.count() >= epoch.quorum() {
                self.armed = self.armed.max(vote.slot);
            }
        }
    }

    pub fn seal(&mut self, ctx: &mut Context, seal: Arc<SignedSeal>) {
        let progress = |seal: &Seal| (seal.slot, seal.signed_off_below);
        let newer = self.seals.get(&seal.signer).is_none_or(|old| progress(old) <= progress(&seal));
        if !(ctx.leads(seal.slot) && newer) {
            return;
        }
        if seal.size() <= MAX_SEAL_BYTES {
            self.seals.insert(seal.signer, seal);
        } else {
            self.set_aside(ctx, &seal, "it is too large");
        }
    }

    /// Tells the operator, once for each gateway and slot. A liar can seal for any slot, so only a later one is news.
    fn set_aside(&mut self, ctx: &mut Context, &Seal { slot, signer, .. }: &Seal, reason: &'static str) {
        if self.set_aside.get(&signer).is_none_or(|(told, _)| *told < slot) {
            self.set_aside.insert(signer, (slot, reason));
            ctx.event(Event::SetAside { slot, signer, reason });
        }
    }

    /// What it waits for, if `lacking` is what a walk over the `usable` seals lacks. The words end as those of `lacking` do.
    fn wait_for(&mut self, usable: &[Arc<SignedSeal>], lacking: String) {
        let is_unused = |id: &GatewayId| usable.iter().all(|seal| seal.signer != *id);
        let aside = self.set_aside.iter().filter(|(id, (slot, _))| *slot == self.armed && is_unused(id));
        let named = aside.map(|(id, (_, reason))| format!("a seal of gateway {id} that can be used ({reason})"));
        self.waiting_for = Some(Vec::from_iter(named.chain([lacking])).join(", or "));
    }

    /// Whether a slot of its own is armed and has yet to be opened.
    pub fn is_due(&self, running: Slot) -> bool {
        self.armed > self.opened.max(running)
    }

    /// The slot that it could open but for fragments, last seals or the ledger's list. With `closing_due`, the
    /// fragments of a clean handoff count.
    pub fn fetching_for(&self, running: Slot, closing_due: bool) -> Option<Slot> {
        // Most slots are armed by a bare quorum a moment before a wide one, long before anybody listens for their leaders.
        let awaits_list =
            self.listing.is_needed_for(self.armed) && self.seals.values().any(|seal| seal.slot == self.armed);
        let patient = self.patient_since.is_some_and(|(slot, _)| slot == self.armed) || awaits_list;
        (self.is_due(running) && (closing_due || patient || !self.wanted.is_empty())).then_some(self.armed)
    }

    /// The slot to open now, with its parent and the proof. It gives each slot once at most. `in_reach` are the gateways
    /// that have been heard from lately, and `closing` is the running slot's, saved or not.
    pub fn poll(
        &mut self,
        base: &mut Base,
        seen: &mut Seen,
        voter: &Voter,
        in_reach: impl Iterator<Item = GatewayId>,
        closing: Option<Header>,
    ) -> Option<(Slot, Header, Opening)> {
        let (slot, running) = (self.armed, base.chain.running());
        if voter.votes().sealed <= running || self.last_grown.0 != running {
            self.last_grown = (running, base.chain.progress_at);
        }
        if !self.is_due(running) || !voter.may_sign_in(slot) {
            self.waiting_for = None;
            self.wanted.clear();
            return None;
        }
        let counts = |vote: &&ArmVote| vote.slot == slot && has_a_say(&base.ctx, vote.signer, running, slot);
        let votes: Vec<ArmVote> = self.votes.values().filter(counts).copied().collect();
        let (parent, opening, event) = self
            .hand_over(base, voter, closing, &votes)
            .or_else(|| self.take_over(base, seen, votes, in_reach.collect()))?;
        self.opened = slot;
        self.wanted.clear();
        base.ctx.event(event);
        Some((slot, parent, opening))
    }

    fn hand_over(
        &mut self,
        base: &mut Base,
        voter: &Voter,
        closing: Option<Header>,
        votes: &[ArmVote],
    ) -> Option<(Header, Opening, Event)> {
        let Base { ctx, chain, repair, .. } = base;
        let slot = self.armed;
        // It need not wait for the closing's receipts, unless seals may have stopped them.
        let unsaved = closing.filter(|_| voter.votes().sealed < slot);
        let last = unsaved
            .filter(|closing| closing.position() > chain.best().position())
            .unwrap_or(chain.best().header.header);
        // The votes are tried on the last saved fragment as if it were the closing.
        let opening = Opening::new(votes.to_vec(), Basis::Closing(Header { closing: true, ..last }));
        let parent = opening.parent(slot, &ctx.schedule).ok()?;
        if !self.has_backing(ctx, &opening, parent) {
            return None;
        }
        if !last.closing {
            if self.notify.due(ctx.now, 40 * MS) {
                ctx.send(ctx.leader(last.slot), Delivery::Urgent, Message::Armed { slot });
            }
            return None;
        }
        if let Some(missing) = chain.missing(&last.hash()) {
            repair.want(ctx, missing, ctx.duty(last.slot).into_iter().flat_map(|duty| duty.witnesses), GAP_WAIT);
            return None;
        }
        Some((last, opening, Event::Opened { slot, takeover: false, signed_off: false, adopted: false }))
    }

    /// Whether a wide quorum or the ledger stands behind a valid opening. Otherwise it turns to the ledger.
    fn has_backing(&mut self, ctx: &mut Context, opening: &Opening, parent: FragmentId) -> bool {
        let Err(narrow) = listing::check(ctx, opening, self.armed, parent) else { return true };
        (self.waiting_for, self.remedy) = match narrow {
            Narrow::Unlisted => {
                self.listing.need(&mut ctx.saving, &opening.votes, WIDE_WAIT);
                (Some(listing::AWAITED.into()), Remedy::Ledger)
            }
            Narrow::Hides(slot) => (Some(Unresolved::Witnesses(slot).to_string()), Remedy::SignOff(slot)),
        };
        false
    }

    /// Whether a takeover that could open now does better to wait for seals that may be about to come. They can show which
    /// of two branches was saved, expose an old disk, or after a sign-off report the only copy that is left.
    fn awaits_last_seals(
        &mut self,
        ctx: &Context,
        floor: &Header,
        seals: &[&Seal],
        outcome: &Outcome,
        in_reach: &[GatewayId],
    ) -> bool {
        let (slot, parent_slot) = (self.armed, outcome.parent.position.slot);
        let is_missing = |id: &GatewayId| {
            self.seals.get(id).is_none_or(|seal| seal.slot != slot) && ctx.board.seal(*id, slot).is_none()
        };
        let rests_on_restarted = || {
            let steady: Vec<&Seal> = seals.iter().copied().filter(|seal| seal.restarted_below <= parent_slot).collect();
            steady.len() < seals.len() && walk(&ctx.schedule, slot, floor, &steady).is_err()
        };
        // Any gateway may have the receipts, since the one that answered the user need not be a witness.
        let (wait, is_in_doubt) = if outcome.contested || outcome.signed_off {
            (CONTESTED_WAIT, true)
        } else {
            (RESTARTED_WAIT, rests_on_restarted())
        };
        // Benches are for the dead. A witness in reach is given time to seal, and later votes to admit it.
        let short_handed = outcome.short_handed.and_then(|slot| ctx.duty(slot));
        let benches_the_living = || {
            let votes = self.votes.values().filter(|vote| vote.slot == slot).copied().collect();
            let bench = Opening::new(votes, Basis::Closing(*floor)).bench(slot, &ctx.schedule).unwrap_or(None);
            ctx.duty(slot).is_some_and(|duty| Bench::witnesses(bench, &duty).any(|id| in_reach.contains(&id)))
        };
        let matters = |id: &&GatewayId| is_in_doubt || short_handed.is_some_and(|duty| duty.witnesses.contains(id));
        let hopes_for_more = in_reach.iter().filter(matters).any(is_missing) || benches_the_living();
        let is_undecided = ctx.since(self.last_grown.1) < UNDECIDED_WAIT
            && Loser::find(&ctx.schedule, floor, seals, &outcome.parent).is_some_and(|loser| loser.can_win(is_missing));
        self.patient_since.take_if(|(of, _)| *of != slot);
        if hopes_for_more || is_undecided {
            self.patient_since.get_or_insert((slot, ctx.now));
        }
        is_undecided || (hopes_for_more && self.patient_since.is_some_and(|(_, since)| ctx.since(since) < wait))
    }

    /// Those that it was sent and those on the board, in order of signer.
    fn seals_for<'a>(&'a self, ctx: &'a Context, slot: Slot) -> impl Iterator<Item = &'a Arc<SignedSeal>> {
        let sent = self.seals.values().map(|seal| (seal, true));
        let posted = ctx.board.seals.iter().map(|seal| (seal, false));
        let mut all = Vec::from_iter(sent.chain(posted).filter(|(seal, _)| seal.slot == slot));
        let below = ctx.board.signed_off_below();
        all.sort_by_key(|(seal, is_sent)| (seal.signed_off_below.min(below), *is_sent));
        BTreeMap::from_iter(all.into_iter().map(|(seal, _)| (seal.signer, seal))).into_values()
    }

    fn take_over(
        &mut self,
        base: &mut Base,
        seen: &mut Seen,
        votes: Vec<ArmVote>,
        in_reach: Vec<GatewayId>,
    ) -> Option<(Header, Opening, Event)> {
        let Base { ctx, chain, repair, .. } = base;
        let slot = self.armed;
        let floor = chain.best().clone();
        // After a sign-off, anybody's floor may be the only copy that is left.
        let counts = |seal: &&Arc<SignedSeal>| {
            has_a_say(ctx, seal.signer, floor.header.slot, slot) || seal.floor.position() > floor.position()
        };
        let mut seals: Vec<_> = self.seals_for(ctx, slot).filter(counts).cloned().collect();
        if seals.is_empty() && self.set_aside.values().all(|(of, _)| *of != slot) {
            return None;
        }
        loop {
            let chosen = contest::choose(&ctx.schedule, slot, &floor.header, &seals);
            let plain = contest::plain(&chosen);
            let outcome = walk(&ctx.schedule, slot, &floor.header, &plain);
            let lacking = match &outcome {
                Ok(_) => "the fragments that the seals report".into(),
                Err(Invalid::Takeover(unresolved)) => unresolved.to_string(),
                Err(other) => format!("a valid takeover ({other})"),
            };
            self.wait_for(&seals, lacking);
            self.remedy =
                if let Err(Invalid::Takeover(unresolved)) = outcome { unresolved.into() } else { Remedy::Gateways };
            let outcome = outcome.ok()?;
            let tip = outcome.parent;
            let reason = match seen.validate(ctx, chain, &tip.hash) {
                Validity::Valid if ctx.objection_below(chain, &tip.hash).is_some() => {
                    "it reports a sign-off that leaves out a tail, or that the ledger has not shown"
                }
                Validity::Valid if ctx.allows_openings(chain, &tip.hash).is_err() => {
                    self.listing.need(&mut ctx.saving, &votes, Span::ZERO);
                    "it reports an opening that neither two thirds of the gateways nor the ledger stand behind"
                }
                Validity::Valid => {
                    if self.awaits_last_seals(ctx, &floor.header, &plain, &outcome, &in_reach) {
                        self.waiting_for = Some("the last seals of a takeover".into());
                        return None;
                    }
                    let opening = fitted(&ctx.schedule, slot, votes, floor, chosen, tip);
                    opening.parent(slot, &ctx.schedule).ok().filter(|parent| *parent == tip)?;
                    if let Some(objection) = ctx.objection_to(slot, &opening) {
                        self.waiting_for = Some(objection.awaited().into());
                        if matches!(objection, tidewater_safety::Objection::Unread) {
                            self.remedy = Remedy::Ledger;
                        }
                        return None;
                    }
                    if !self.has_backing(ctx, &opening, tip) {
                        return None;
                    }
                    let Outcome { signed_off, adopted, .. } = outcome;
                    let event = Event::Opened { slot, takeover: true, signed_off, adopted };
                    return Some((*chain.connected(&tip.hash)?, opening, event));
                }
                Validity::NotYet => {
                    let holders = seals.iter().filter(|seal| vouches_for(seal, &tip)).map(|seal| seal.signer);
                    let signers = floor.signatures.iter().map(|(signer, _)| *signer).filter(|_| !outcome.adopted);
                    let alive = signers.filter(|signer| self.seals.contains_key(signer));
                    if let Some(missing) = chain.missing(&tip.hash) {
                        repair.want(ctx, missing, holders.chain(alive), Span::ZERO);
                    }
                    if ctx.since(*self.wanted.entry(tip.hash).or_insert(ctx.now))
                        < FETCH_WAIT + 2 * ctx.saving.distance.excess()
                    {
                        return None;
                    }
                    "its fragments have not arrived"
                }
                Validity::Invalid(_) => "its fragments are invalid",
            };
            // A seal counts only with the fragments that it reports. So does a floor that a sign-off has dropped.
            let given_up = |seal: &Seal| seal.floor.header.id() == tip && ctx.board.drops(tip.position);
            let before = seals.len();
            for seal in Vec::from_iter(seals.extract_if(.., |seal| vouches_for(seal, &tip) || given_up(seal))) {
                self.set_aside(ctx, &seal, reason);
            }
            if seals.len() == before {
                return None;
            }
        }
    }
}

/// The opening with as many of the seals as fit. Liars can make theirs large, so
/// the largest of those that the walk to `parent` can do without are left out.
pub(crate) fn fitted(
    schedule: &Schedule,
    slot: Slot,
    votes: Vec<ArmVote>,
    floor: Arc<Certificate>,
    mut seals: Vec<Arc<SignedSeal>>,
    parent: FragmentId,
) -> Opening {
    let with = |seals: &[Arc<SignedSeal>]| {
        Opening::new(votes.clone(), Basis::Takeover { floor: floor.clone(), seals: seals.to_vec() })
    };
    let mut excess = with(&seals).size().saturating_sub(MAX_OPENING_BYTES);
    let mut spare: Vec<_> =
        seals.iter().filter(|_| excess > 0).map(|s| (s.reports.is_empty(), s.size(), s.signer)).collect();
    spare.sort_unstable();
    while let Some((_, bytes, signer)) = spare.pop().filter(|_| excess > 0) {
        let rest: Vec<&Seal> = seals.iter().map(|signed| &signed.seal).filter(|seal| seal.signer != signer).collect();
        if walk(schedule, slot, &floor.header, &rest).is_ok_and(|outcome| outcome.parent == parent) {
            seals.retain(|seal| seal.signer != signer);
            excess = excess.saturating_sub(bytes);
        }
    }
    with(&seals)
}

/// Whether a gateway is in a set from slot `first` to `last`. Any other's word counts for nothing in an opening, and a witness
/// that does not have its epoch would refuse the whole.
fn has_a_say(ctx: &Context, gateway: GatewayId, first: Slot, last: Slot) -> bool {
    ctx.schedule
        .epochs()
        .any(|epoch| epoch.first_slot <= last && first < epoch.end_slot && epoch.member(gateway).is_some())
}

fn vouches_for(seal: &Seal, tip: &FragmentId) -> bool {
    let reported = seal.report(tip.position.slot).and_then(|report| report.at(tip.position.sequence));
    reported.is_some_and(|header| header.hash() == tip.hash)
}

/// Lets the opening raise the ledger height, which brings the ledger's new messages into the chain.
pub(crate) fn with_block(ctx: &Context, parent: &Header, mut opening: Opening) -> Opening {
    opening.block = ctx.block.clone().filter(|block| block.value.height > parent.ledger_height);
    if opening.block.is_some() && opening.size() > MAX_OPENING_BYTES {
        opening.block = None;
    }
    opening
}
