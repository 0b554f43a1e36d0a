//! How old the ledger's evidence of life is.
//!
//! A gateway that dies stays live in the registry until it misses a turn, which in a waiting chain it never does. So a change
//! of the set counts only signatures from after the last wait, and needs a quorum from after the change was asked for.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{GatewayId, Genesis, SLOT_MS, Schedule, Slot};

use crate::{BatchSummary, Gateway, Standing, adoption::Lagging};

/// A leader posts after its slot, so the inbox of a running chain is this near to the clock.
pub(crate) const USUAL_LAG_SLOTS: u64 = 3;

type Gateways = BTreeMap<GatewayId, Gateway>;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Doubt {
    /// Those that have signed nothing since the log last stood still.
    gateways: BTreeSet<GatewayId>,
    /// The clock's slot at the last block that had a batch.
    moved_at: Option<Slot>,
    /// Kept from the first [`crate::Command::Seal`] on, so that it does not depend on where a replay began. A snapshot has
    /// it at its end.
    #[borsh(skip)]
    pub dates: Option<Dates>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Dates {
    /// Each gateway has signed something about this slot or a later one.
    signed: BTreeMap<GatewayId, Slot>,
    /// The slot of the first block that found a gateway wanting to enter or to leave.
    asked: BTreeMap<GatewayId, (Standing, Slot)>,
}

/// What a block shows of the log's progress.
pub(crate) struct Progress {
    pub now: Slot,
    /// From the tip of the block before to its own.
    pub slots: RangeInclusive<Slot>,
    pub has_batch: bool,
}

impl Progress {
    fn usual_slots(genesis: &Genesis) -> u64 {
        USUAL_LAG_SLOTS + genesis.block_ms.div_ceil(SLOT_MS)
    }

    fn has_gap(&self, genesis: &Genesis) -> bool {
        self.slots.end().since(*self.slots.start()) > Progress::usual_slots(genesis)
    }
}

impl Doubt {
    /// Takes a batch that continues a log which ended in slot `last`.
    pub fn note_batch(&mut self, schedule: &Schedule, last: Slot, batch: &BatchSummary) {
        self.gateways.retain(|id| !batch.signers.contains(id));
        if let Some(dates) = &mut self.dates {
            // A summary dates only the openings, so other signatures get the batch's first slot. Slot 0 has no fragment.
            let first = batch.opened.first().copied().filter(|_| last == Slot(0)).unwrap_or(last);
            dates.signed.extend(batch.signers.iter().map(|id| (*id, first)));
            let opened = batch.opened.iter().filter(|slot| **slot > first);
            dates.signed.extend(opened.filter_map(|slot| Some((schedule.duty(*slot).ok()?.leader, *slot))));
        }
    }

    /// Takes a block, and says whether the log moves. After a wait, and across the gap that one leaves in the log, batches
    /// can have the last signatures of gateways that have died since.
    pub fn note_block(
        &mut self,
        genesis: &Genesis,
        gateways: &Gateways,
        lagging: &Lagging,
        end_slot: Slot,
        block: &Progress,
    ) -> bool {
        let (dates, now) = (self.dates.get_or_insert_default(), block.now.max(*block.slots.end()));
        dates.signed.retain(|id, _| gateways.contains_key(id));
        dates.note_wishes(gateways, lagging, end_slot, now);
        let allowed = if block.has_batch { Progress::usual_slots(genesis) } else { USUAL_LAG_SLOTS };
        let has_waited = block.now.since(self.moved_at.unwrap_or(Slot(0))) > allowed;
        if has_waited || block.has_gap(genesis) {
            // The time before a late start is no wait for those whom the very first batches show at work.
            let is_first = *block.slots.start() == Slot(0);
            let is_at_work = |id| dates.signed.get(id).is_some_and(|slot| now.since(*slot) <= USUAL_LAG_SLOTS);
            self.gateways = gateways.keys().filter(|id| !(is_first && is_at_work(id))).copied().collect();
        }
        self.moved_at = block.has_batch.then_some(block.now).or(self.moved_at);
        block.has_batch || !has_waited
    }

    pub fn covers(&self, id: GatewayId) -> bool {
        self.gateways.contains(&id)
    }

    /// When this gateway asked to enter or to leave, if it did.
    pub fn asked_at(&self, id: GatewayId) -> Option<Slot> {
        self.dates.as_ref()?.asked.get(&id).map(|(_, slot)| *slot)
    }

    /// Whether this gateway was alive after `slot`, and after the last wait.
    pub fn has_signed_after(&self, id: GatewayId, slot: Slot) -> bool {
        !self.covers(id) && self.last_signed(id) > Some(slot)
    }

    /// The latest slot in which a batch shows this gateway alive.
    pub fn last_signed(&self, id: GatewayId) -> Option<Slot> {
        self.dates.as_ref()?.signed.get(&id).copied()
    }
}

impl Dates {
    /// The newest set ends at `end_slot`.
    fn note_wishes(&mut self, gateways: &Gateways, lagging: &Lagging, end_slot: Slot, now: Slot) {
        let wish = |gateway: &Gateway| {
            let (id, standing) = (gateway.member.id, lagging.treats_as(gateway));
            let change = if gateway.end_slot == end_slot { Standing::Leaving } else { Standing::Active };
            let earlier = self.asked.get(&id).filter(|(asked, _)| *asked == standing);
            // The clock may have been ahead, and set right since.
            (standing == change).then(|| (id, (standing, earlier.map_or(now, |(_, slot)| now.min(*slot)))))
        };
        self.asked = gateways.values().filter_map(wish).collect();
    }
}
