//! The operators' orders to sign off, and when they are enough.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Epoch, GatewayId, Header, PublicKey, Schedule, Slot};

use super::{MAX_CREDIT_TICKS, Stall, reached_by_quorum, reached_in};
use crate::{
    Rejection,
    quorums::{asks_every_set, deciding_sets},
    rejection::ensure,
};

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Order {
    pub slot: Slot,
    /// A checkpoint of a later slot shows that the chain has gone on by itself.
    pub lapses_after: Slot,
}

impl Stall {
    /// The sets that decide on a sign-off of `slot`, which covers all earlier ones that the log has not passed.
    pub(super) fn sets_up_to<'a>(&self, slot: Slot, schedule: &'a Schedule, tip: &Header) -> Vec<&'a Epoch> {
        deciding_sets(schedule, tip.slot.max(self.signed_off_below()), slot).collect()
    }

    /// The id of an operator's gateway in those sets.
    pub(super) fn operator(
        &self,
        key: PublicKey,
        slot: Slot,
        schedule: &Schedule,
        tip: &Header,
    ) -> Result<GatewayId, Rejection> {
        schedule.epoch(slot)?;
        let members = self.sets_up_to(slot, schedule, tip).into_iter().flat_map(|set| &set.members);
        let member = members.rev().find(|member| member.key == key);
        Ok(member.ok_or(Rejection::Invalid(format!("the gateway is not in the set of slot {slot}")))?.id)
    }

    pub(super) fn take_order(
        &mut self,
        key: PublicKey,
        order: Order,
        schedule: &Schedule,
        tip: &Header,
    ) -> Result<(), Rejection> {
        ensure(order.slot >= tip.slot.max(self.signed_off_below()), Rejection::NothingNew)?;
        let id = self.operator(key, order.slot, schedule, tip)?;
        ensure(self.orders.get(&id).is_none_or(|old| old.slot < order.slot), Rejection::NothingNew)?;
        self.orders.insert(id, order);
        self.count_orders(schedule, tip);
        Ok(())
    }

    pub(super) fn count_orders(&mut self, schedule: &Schedule, tip: &Header) {
        let named = BTreeMap::from_iter(self.orders.iter().map(|(id, order)| (*id, order.slot)));
        let mut ordered = None;
        if asks_every_set(schedule) {
            for set in self.sets_up_to(schedule.end_slot() - 1, schedule, tip) {
                let reached = reached_in(set, &named);
                ordered = ordered.max(reached);
                if reached != Some(set.end_slot - 1) {
                    break;
                }
            }
        } else {
            ordered = reached_by_quorum(schedule, &named);
        }
        if ordered > self.ordered {
            (self.ordered, self.quiet_ticks, self.credit_ticks) = (ordered, 0, MAX_CREDIT_TICKS);
            self.halted.clear();
        }
    }
}
