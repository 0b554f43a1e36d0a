//! The two halves of the rule on restarts.
//!
//! A gateway signs nothing in a slot before a quorum has synced a wish for that slot or a later one. So enough peers' highest
//! wishes bound everything that it may have forgotten.

use std::collections::BTreeMap;

use tidewater_rules::{Board, Epoch, GatewayId, MAX_LIARS, Schedule, Slot};

use crate::Core;

/// A slot that a quorum wishes to reach. Arming and sealing take one.
#[derive(Clone, Copy, Debug)]
pub struct Agreed(Slot);

/// What an epoch's members have `said`, highest first. Both are in order of id, so no member counts twice.
pub fn ranked<T: Ord>(epoch: &Epoch, said: impl Iterator<Item = (GatewayId, T)>) -> Vec<T> {
    let (mut members, mut values) = (epoch.members.iter().peekable(), Vec::with_capacity(epoch.members.len()));
    for (id, value) in said {
        while members.next_if(|member| member.id < id).is_some() {}
        values.extend(members.next_if(|member| member.id == id).map(|_| value));
    }
    values.sort_unstable_by(|a, b| b.cmp(a));
    values
}

impl Agreed {
    /// The highest slot that a quorum of each set, from the running slot's to its own, wishes to reach. `wishes` are in order
    /// of id.
    pub fn among(
        schedule: &Schedule,
        running: Slot,
        wishes: impl Iterator<Item = (GatewayId, Slot)> + Clone,
    ) -> Option<Agreed> {
        let (mut agreed, mut epoch) = (Slot::MAX, schedule.epoch(running).ok()?);
        loop {
            agreed = agreed.min(*ranked(epoch, wishes.clone()).get(epoch.quorum() - 1)?);
            if agreed < epoch.end_slot {
                return (agreed > running).then_some(Agreed(agreed));
            }
            epoch = schedule.epoch(epoch.end_slot).ok()?;
        }
    }

    /// The ledger announces a takeover once a quorum has sealed for it, and each of those has seen a quorum's wishes.
    pub fn on(board: &Board) -> Option<Agreed> {
        board.announced.map(Agreed)
    }

    pub fn slot(self) -> Slot {
        self.0
    }
}

/// The last slot in which a gateway that has just started may have signed, by the highest wish that each peer has answered with.
/// With it comes the rank among the answers of the one that gave it.
pub fn horizon(core: &Core, running: Slot, answers: &BTreeMap<GatewayId, Slot>) -> Option<(Slot, usize)> {
    horizon_despite(MAX_LIARS, core, running, answers)
}

/// The same for a gateway that has no record to stand against false answers. Its own may have come from the folder that it gave up.
///
/// A slot's leader may deny that slot beside two liars, so this allows for three.
pub fn horizon_without_record(core: &Core, running: Slot, mut answers: BTreeMap<GatewayId, Slot>) -> Option<Slot> {
    answers.retain(|id, _| Some(*id) != core.me);
    horizon_despite(MAX_LIARS + 1, core, running, &answers).map(|(horizon, _)| horizon)
}

fn horizon_despite(
    liars: usize,
    core: &Core,
    running: Slot,
    answers: &BTreeMap<GatewayId, Slot>,
) -> Option<(Slot, usize)> {
    let mut lowest = running;
    loop {
        let epoch = core.schedule.epoch(lowest).ok()?;
        let wishes = ranked(epoch, answers.iter().map(|(id, wish)| (*id, *wish)));
        // At least this many of the answers come from honest members of any quorum that has wished.
        let rank = (wishes.len() + epoch.quorum()).checked_sub(epoch.members.len() + liars)?;
        let horizon = wishes[rank.checked_sub(1)?];
        if horizon < epoch.end_slot {
            // Its own answer does not count here, since its disk may be out of date.
            let own = core.me.filter(|me| answers.contains_key(me) && epoch.member(*me).is_some());
            return (rank > usize::from(own.is_some())).then_some((horizon.max(lowest), rank));
        }
        lowest = epoch.end_slot;
    }
}
