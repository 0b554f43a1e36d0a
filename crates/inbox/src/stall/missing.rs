//! What a sign-off has evidence of and lacks. No timer gives that up, but only a quorum of operators who name it.

use tidewater_rules::{
    Certificate, EVIDENCE_RULES, Epoch, FragmentId, GatewayId, Header, Missing, Position, PublicKey, Schedule, Slot,
};

use super::Stall;
use crate::{
    Rejection,
    rejection::{ensure, valid},
};

/// Whether a sign-off of `slot` works that way.
pub(super) fn waits_for_evidence(schedule: &Schedule, slot: Slot) -> bool {
    schedule.rules(slot).is_ok_and(|rules| rules >= EVIDENCE_RULES)
}

impl Stall {
    pub(super) fn missing(&self, schedule: &Schedule, tip: &Header) -> Option<Missing> {
        let ordered = self.ordered.filter(|slot| waits_for_evidence(schedule, *slot))?;
        let (tails, sets) = (&self.tails, self.sets_up_to(ordered, schedule, tip));
        let (floor, whole) = (tails.floor(tip), tails.above(tip.id()));
        let kept = tails.fragments.get(&floor.hash).map_or(tip, |floor| &floor.header().header).end_index();
        let lacks = |id: &FragmentId| id.position > floor.position && !whole.contains(&id.hash);
        // The receipts for a leader's last empty fragments often outlive them, and promise nothing.
        let matters = |id: &FragmentId, shown: &Certificate| {
            shown.is_checkpoint() || shown.header.end_index() != kept || tails.noticed.contains(id)
        };
        let certified = || tails.certificates.iter().filter(|((id, _), shown)| lacks(id) && matters(id, shown));
        // A user may have been told that a witness's tail is saved.
        let witnessed = tails.receipts.values().map(|receipt| receipt.fragment);
        let witnessed = witnessed.filter(|id| lacks(id) && id.position.slot <= ordered);
        let ends = Vec::from_iter(certified().map(|((id, _), _)| *id).chain(witnessed));
        let end = ends.iter().max()?.position;
        let length = |counts: fn(&Certificate) -> bool| {
            certified()
                .filter(|(_, shown)| counts(shown))
                .map(|(_, shown)| shown.header.end_index())
                .fold(kept, u64::max)
        };
        let decides = |id: GatewayId| sets.iter().any(|set| set.member(id).is_some());
        let given_up = self.given_up.iter().flatten().filter(|(id, through)| **through >= end && decides(**id));
        Some(Missing {
            end,
            kept,
            finalized: length(Certificate::is_checkpoint),
            saved: length(|_| true),
            is_offered: ends.iter().any(|id| tails.noticed.contains(id)),
            given_up_by: given_up.map(|(id, _)| *id).collect(),
        })
    }

    pub(super) fn awaits_missing(&self, ordered: Slot, schedule: &Schedule, tip: &Header) -> bool {
        let Some(Missing { given_up_by, .. }) = self.missing(schedule, tip) else { return false };
        let lacks = |set: &&Epoch| given_up_by.iter().filter(|id| set.member(**id).is_some()).count() < set.quorum();
        self.sets_up_to(ordered, schedule, tip).iter().any(lacks)
    }

    /// `through` may lie beyond what is missing so far, or a liar could force a new round of orders with each receipt that it shows.
    pub(super) fn take_give_up(
        &mut self,
        key: PublicKey,
        through: Position,
        schedule: &Schedule,
        tip: &Header,
    ) -> Result<(), Rejection> {
        let (Some(ordered), Some(Missing { end, .. })) = (self.ordered, self.missing(schedule, tip)) else {
            return Err(Rejection::Invalid("no sign-off waits for a part of the log".into()));
        };
        valid(through >= end, "more is missing than the order gives up")?;
        valid(through.slot <= ordered.max(end.slot), "nothing can be missing in so late a slot")?;
        let id = self.operator(key, ordered, schedule, tip)?;
        let earlier = self.given_up.as_ref().and_then(|given_up| given_up.get(&id));
        ensure(earlier < Some(&through), Rejection::NothingNew)?;
        self.given_up.get_or_insert_default().insert(id, through);
        Ok(())
    }
}
