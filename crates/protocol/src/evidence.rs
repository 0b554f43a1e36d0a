//! Compares headers with peers, and spreads the proofs that result.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidewater_rules::{Basis, GatewayId, Offence, PublicKey, Record, Recovered, Schedule, Slot, Verify};
use tidewater_safety::Watch;

use crate::{Delivery, Message, Moment, Output, Span, context::Context};
use tidewater_time::Every;

/// For a follower, one whose log stands still, and a gateway. The relay shows a follower the saved branch anyway.
const COMPARE_EVERY: [Span; 3] = [Span::from_ms(400), Span::from_ms(200), Span::from_ms(100)];
/// A log that has not grown for this long has stalled. That leaves a follower several comparisons within a slot.
pub(crate) const STALL: Span = Span::from_ms(700);
/// For this long a proof also goes with each comparison, to reach nodes that the flood missed.
const FRESH_FOR: Span = Span::from_ms(10_000);
/// After that it goes at most this often, to reach those that were down or cut off.
const REMIND_EVERY: Span = Span::from_ms(400);
/// And less often if such reminders would take more than this.
const REMINDER_BYTES_PER_MS: usize = 32;
/// It goes to this many of the nodes that compare with this one, since some are in nobody's sample.
const MAX_CALLERS: usize = 4;

/// A liar can pad what it signs, and so choose the size of a proof against itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Size {
    Small,
    /// It is flooded once, and then repeated only as a reminder.
    Large,
    /// Twice the largest seal that a leader takes. It goes only to the ledger.
    Huge,
}

impl Size {
    fn of(offence: &Offence) -> Size {
        match borsh::object_length(offence).map(|bytes| bytes.div_ceil(1_024)) {
            Ok(..=16) => Size::Small,
            Ok(..=128) => Size::Large,
            _ => Size::Huge,
        }
    }
}

#[derive(Default)]
pub(crate) struct EquivocationDetector {
    watch: Watch,
    /// The first proof of the least size against each gateway, and when it came.
    convicted: BTreeMap<GatewayId, (Arc<Offence>, Moment, Size)>,
    /// Those that the ledger has slashed, whether or not this node has or can check the proof.
    slashed: BTreeSet<GatewayId>,
    unsent: Vec<Arc<Offence>>,
    /// Contradictions within the journal, until the first poll.
    recalled: Vec<Offence>,
    compare: Every,
    remind_at: Option<Moment>,
    /// Nodes that have sent headers since proofs were last due.
    callers: Vec<PublicKey>,
    /// Those of them that have called since the last poll.
    new_callers: Vec<PublicKey>,
}

/// Whether the set of `slot` is known to lack the gateway. A lie about such a slot harms nobody. The ledger refuses the proof of one
/// by a newcomer or a replaced key, so that must not take the place of a proof that it would accept.
fn is_outside(schedule: &Schedule, slot: Slot, gateway: GatewayId) -> bool {
    schedule.epoch(slot).is_ok_and(|epoch| epoch.member(gateway).is_none())
}

/// Whether a peer can check the proof, and may still need it. One that lacks the ledger hears of no slashing.
fn is_of_use(schedule: &Schedule, final_slot: Slot, offender: GatewayId, offence: &Offence) -> bool {
    let has_duties = schedule.epochs().any(|epoch| epoch.end_slot > final_slot && epoch.member(offender).is_some());
    (has_duties || !schedule.slashed().contains(&offender)) && schedule.epoch(offence.slot()).is_ok()
}

fn is_fresh(ctx: &Context, since: Moment, size: Size) -> bool {
    size == Size::Small && ctx.since(since) < FRESH_FOR
}

impl EquivocationDetector {
    /// It has seen what the journal holds, which may be the only copy of a lie.
    pub fn new(recovered: &Recovered) -> EquivocationDetector {
        let mut watch = Watch::default();
        let mut recalled = watch.certificate(&recovered.checkpoint);
        for record in &recovered.records {
            match record {
                Record::Fragment(fragment) => recalled.extend(watch.header(fragment.header())),
                Record::Certificate(certificate) => recalled.extend(watch.certificate(certificate)),
                _ => {}
            }
        }
        EquivocationDetector { watch, recalled, ..EquivocationDetector::default() }
    }

    pub fn is_convicted(&self, gateway: GatewayId) -> bool {
        self.convicted.contains_key(&gateway) || self.slashed.contains(&gateway)
    }

    pub fn follow_schedule(&mut self, schedule: &Schedule) {
        self.slashed.clone_from(schedule.slashed());
    }

    /// Holds everything that is signed in a message against what was seen before.
    #[deny(clippy::wildcard_enum_match_arm, reason = "a new kind of message must not go unwatched")]
    pub fn observe(&mut self, ctx: &mut Context, from: &PublicKey, message: &Message) {
        let (watch, mut found) = (&mut self.watch, Vec::new());
        match message {
            Message::Placed { header, .. } => {
                found = message.placed_certificate().map(|receipts| watch.certificate(&receipts)).unwrap_or_default();
                found.extend(watch.header(header));
            }
            Message::Propose { fragment, .. } => {
                found.extend(watch.header(fragment.header()));
                // Only a witness has had the opening's signatures checked.
                let witnesses = ctx.witnesses(fragment.header().slot);
                if let Some(opening) =
                    fragment.opening().filter(|_| witnesses && fragment.check_contents(&ctx.schedule).is_ok())
                {
                    found.extend(opening.votes.iter().filter_map(|vote| watch.arm(vote)));
                    if let Basis::Takeover { seals, .. } = &opening.basis {
                        found.extend(seals.iter().flat_map(|seal| watch.seal(seal)));
                    }
                }
                found.extend(fragment.false_opening());
            }
            Message::Compact(compact) => found.extend(watch.header(&compact.header)),
            Message::Headers(headers) => found.extend(headers.iter().filter_map(|header| watch.header(header))),
            Message::Vote(vote) => found.extend(watch.vote(vote)),
            Message::Certified { certificate, .. } => found = watch.certificate(certificate),
            Message::Arm(vote) => found.extend(watch.arm(vote)),
            Message::Seal(seal) => found = watch.seal(seal),
            Message::Log(segment) => {
                found.extend(segment.fragments.iter().filter_map(|fragment| watch.header(fragment.header())));
                found.extend(segment.certificates.iter().flat_map(|certificate| watch.certificate(certificate)));
            }
            // The node passes itself the ledger's slashings, and under earlier releases a sign-off could be one.
            Message::Offence(offence) if offence.convicts() || *from == ctx.public_key() => {
                return self.convict(ctx, offence.clone());
            }
            // A floor is shown by other messages too, and pooled receipts are for fragments that the final log has passed.
            Message::Horizon { .. } | Message::Receipts(_) | Message::Offence(_) => {}
            // These carry no signed header and no vote.
            Message::Forward { .. }
            | Message::ToHub { .. }
            | Message::Pool { .. }
            | Message::Armed { .. }
            | Message::Fetch { .. }
            | Message::Restarted { .. }
            | Message::Gap { .. }
            | Message::Lacking { .. }
            | Message::Supply { .. }
            | Message::Working { .. }
            | Message::Tail { .. }
            | Message::WantEnd { .. }
            | Message::End { .. }
            | Message::Ping { .. }
            | Message::Echo { .. }
            | Message::Behind { .. }
            | Message::Appeal { .. }
            | Message::SignedAppeal { .. }
            | Message::Adopted { .. }
            | Message::Shard { .. }
            | Message::PeerShard { .. }
            | Message::WantEpoch { .. }
            | Message::Query { .. }
            | Message::Taken { .. }
            | Message::Presence(_)
            | Message::VoidSlotReport(_)
            | Message::Epoch(_)
            | Message::Generation(_)
            | Message::Noted { .. }
            | Message::Missed(_)
            | Message::Total(_)
            | Message::Starting(_) => {}
        }
        self.judge(ctx, found);
    }

    /// The watch only pairs things up. The rule decides, so that no node floods what the others would refuse.
    fn judge(&mut self, ctx: &mut Context, found: Vec<Offence>) {
        for offence in found {
            let is_new = offence.offender(&ctx.schedule).is_ok_and(|offender| self.wants(offender, &offence));
            if is_new && offence.verify(&ctx.schedule).is_ok() {
                self.convict(ctx, Arc::new(offence));
            }
        }
    }

    pub fn called_by(&mut self, peer: PublicKey) {
        if self.callers.len() < MAX_CALLERS && !self.callers.contains(&peer) {
            self.callers.push(peer);
            self.new_callers.push(peer);
        }
    }

    fn wants(&self, offender: GatewayId, offence: &Offence) -> bool {
        self.convicted.get(&offender).is_none_or(|(.., held)| *held > Size::Small && Size::of(offence) < *held)
    }

    fn convict(&mut self, ctx: &mut Context, offence: Arc<Offence>) {
        if let Ok(offender) = offence.offender(&ctx.schedule)
            && self.wants(offender, &offence)
            && !is_outside(&ctx.schedule, offence.slot(), offender)
        {
            let size = Size::of(&offence);
            self.convicted.insert(offender, (offence.clone(), ctx.now, size));
            self.unsent.extend((size < Size::Huge).then(|| offence.clone()));
            ctx.outputs().push(Output::Offence(offence));
        }
    }

    /// `sample` is a few random nodes; `gateways` all get each proof at once.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        final_slot: Slot,
        sample: &[PublicKey],
        gateways: &[GatewayId],
        is_stalled: bool,
    ) {
        let recalled = std::mem::take(&mut self.recalled);
        self.judge(ctx, recalled);
        for offence in std::mem::take(&mut self.unsent) {
            let mut to = [&ctx.keys(gateways.iter().copied()), sample].concat();
            to.sort_unstable();
            to.dedup();
            ctx.send_keys(to, Delivery::Urgent, Message::Offence(offence));
        }
        self.answer_callers(ctx);
        let haste = if ctx.me.is_some() { 2 } else { usize::from(is_stalled) };
        if !self.compare.due(ctx.now, COMPARE_EVERY[haste]) {
            return;
        }
        // A takeover can skip many slots at once, while the last one's headers are still under way.
        self.watch.forget_before(final_slot.min(ctx.schedule.genesis().slot_at(ctx.unix_ms)).saturating_sub(4));
        self.convicted.retain(|gateway, _| ctx.schedule.member(*gateway).is_some());
        // A small sample may hold only liars, so a gateway turns to another gateway every other time.
        let gateway = ctx.pick(gateways);
        let peers = Vec::from_iter(ctx.keys(gateway).into_iter().chain(ctx.pick(sample)));
        let Some(peer) = ctx.pick(&peers) else { return };
        let mut headers = self.watch.sample(ctx.saving.random());
        if is_stalled {
            headers.extend(Vec::from_iter(self.watch.loose_ends().filter(|end| !headers.contains(end))));
        }
        if !headers.is_empty() {
            // A growing log shows the saved branch to everyone. In a stall only this exposes a rival, and most peers may be away.
            let others = sample.iter().copied().filter(|other| is_stalled && *other != peer);
            ctx.send_keys(others.chain([peer]).collect(), Delivery::Gossip, Message::Headers(headers));
        }
        self.repeat(ctx, final_slot, peer);
    }

    /// A follower that has just started is in nobody's sample, so the flood misses it. Gateways have had each proof from everyone.
    fn answer_callers(&mut self, ctx: &mut Context) {
        let mut to = std::mem::take(&mut self.new_callers);
        to.retain(|caller| ctx.schedule.id_of(caller).is_none() && *caller != ctx.public_key());
        for (offence, since, size) in self.convicted.values() {
            if !to.is_empty() && is_fresh(ctx, *since, *size) {
                ctx.send_keys(to.clone(), Delivery::Gossip, Message::Offence(offence.clone()));
            }
        }
    }

    fn repeat(&mut self, ctx: &mut Context, final_slot: Slot, peer: PublicKey) {
        let reminds = self.remind_at.is_none_or(|at| ctx.now >= at);
        let (mut due, mut reminder_bytes) = (Vec::new(), 0);
        for (offender, (offence, since, size)) in &self.convicted {
            if is_fresh(ctx, *since, *size) {
                due.push(offence.clone());
            } else if *size < Size::Huge && reminds && is_of_use(&ctx.schedule, final_slot, *offender, offence) {
                due.push(offence.clone());
                reminder_bytes += borsh::object_length(offence).unwrap_or(0);
            }
        }
        if due.is_empty() && !reminds {
            return;
        }
        let mut to = std::mem::take(&mut self.callers);
        to.retain(|caller| *caller != peer && *caller != ctx.public_key());
        to.push(peer);
        if reminder_bytes > 0 {
            let pause = Span::from_ms((reminder_bytes * to.len() / REMINDER_BYTES_PER_MS) as u64);
            self.remind_at = Some(ctx.now + pause.max(REMIND_EVERY));
        }
        due.into_iter().for_each(|offence| ctx.send_keys(to.clone(), Delivery::Gossip, Message::Offence(offence)));
    }
}
