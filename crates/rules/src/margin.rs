//! How many gateways may stop. The status, the metrics, the alerts and `doctor` only show what is worked out here.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Duty, Epoch, GatewayId, MAX_EARLY_SLOTS, Schedule, Slot, Witnesses};

/// The chain goes on without a pause if one of so many slots in a row can run.
const REACH: u64 = MAX_EARLY_SLOTS + 1;
/// No more slots than this are looked at, in which the largest set leads twice.
const MAX_SLOTS: usize = 512;
/// Up to so many stops, every choice that could matter is tried. Beyond that, the count can be too low.
const EXACT_STOPS: usize = 2;
/// A slot's weight, which each number of witnesses that it can lose divides.
const WHOLE: usize = 12;

/// The gateways that can vote, each with those that it does not hear, if it has said.
pub type Voters = BTreeMap<GatewayId, Option<Vec<GatewayId>>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Margin {
    /// Whichever so many stop in turn, each set keeps a quorum that hears each other, and slots keep their witnesses.
    /// It is negative if that is already not so.
    pub spare: i64,
    /// The voters that hear each other, in the running or a coming set, whichever has the fewest beyond its quorum.
    pub up: usize,
    pub quorum: usize,
    /// Where that set begins, if it has yet to.
    pub from_slot: Option<Slot>,
    /// Voters that are not counted, since they are out of touch with some of the others.
    pub apart: Vec<GatewayId>,
    /// Voters that are counted, though they have not said whom they hear.
    pub unchecked: Vec<GatewayId>,
}

impl Margin {
    /// `None` past the end of the schedule. Unless the chain `has_ledger`, it needs a [wide quorum](Epoch::wide_quorum).
    pub fn of(schedule: &Schedule, running: Slot, voters: &Voters, has_ledger: bool) -> Option<Margin> {
        let quorum = |epoch: &Epoch| if has_ledger { epoch.quorum() } else { epoch.wide_quorum(schedule.genesis()) };
        let apart = out_of_touch(voters);
        let counted = BTreeSet::from_iter(voters.keys().copied().filter(|id| !apart.contains(id)));
        let up = |epoch: &Epoch| epoch.members.iter().filter(|member| counted.contains(&member.id)).count();
        let beyond_quorum = |epoch: &Epoch| up(epoch) as i64 - quorum(epoch) as i64;
        let epoch =
            schedule.epochs().filter(|epoch| epoch.end_slot > running).min_by_key(|epoch| beyond_quorum(epoch))?;

        let slots = running.min(schedule.end_slot().saturating_sub(REACH)).until(schedule.end_slot());
        let duties = Vec::from_iter(slots.take(MAX_SLOTS).filter_map(|slot| schedule.duty(slot).ok()));
        let turns = Vec::from_iter(duties.into_iter().map(|duty| Turn::of(duty, &counted)));
        let mut spare = beyond_quorum(epoch);
        for window in turns.windows(turns.len().clamp(1, REACH as usize)) {
            let window = Vec::from_iter(window.iter().flatten().copied());
            while usize::try_from(spare).is_ok_and(|stops| !bears(&window, stops)) {
                spare -= 1;
            }
        }
        Some(Margin {
            spare,
            up: up(epoch),
            quorum: quorum(epoch),
            from_slot: Some(epoch.first_slot).filter(|first| *first > running),
            apart,
            unchecked: counted.iter().copied().filter(|id| voters[id].is_none()).collect(),
        })
    }
}

/// The fewest that it finds without which the rest all hear each other. A gateway that says it hears nobody costs only itself.
fn out_of_touch(voters: &Voters) -> Vec<GatewayId> {
    let mut broken = BTreeMap::<GatewayId, BTreeSet<GatewayId>>::new();
    for (id, misses) in voters {
        for missed in misses.iter().flatten().filter(|missed| voters.contains_key(missed)) {
            broken.entry(*id).or_default().insert(*missed);
            broken.entry(*missed).or_default().insert(*id);
        }
    }
    let mut apart = Vec::new();
    while let Some((&worst, _)) = broken.iter().max_by_key(|(_, others)| others.len()) {
        broken.retain(|id, others| {
            others.remove(&worst);
            *id != worst && !others.is_empty()
        });
        apart.push(worst);
    }
    apart
}

/// A slot that can run.
#[derive(Clone, Copy)]
struct Turn {
    leader: GatewayId,
    /// Those that are up, and how many of them it can lose.
    witnesses: Witnesses,
    slack: usize,
}

impl Turn {
    fn of(duty: &Duty, up: &BTreeSet<GatewayId>) -> Option<Turn> {
        Turn { leader: duty.leader, witnesses: duty.witnesses, slack: duty.rule.spare() }.among(|id| up.contains(&id))
    }

    fn among(self, is_up: impl Fn(GatewayId) -> bool) -> Option<Turn> {
        let mut witnesses = Witnesses::default();
        self.witnesses.into_iter().filter(|id| is_up(*id)).for_each(|id| witnesses.push(id));
        let slack = self.slack.checked_sub(self.witnesses.len() - witnesses.len())?;
        is_up(self.leader).then_some(Turn { witnesses, slack, ..self })
    }
}

/// Whether one of the `turns` surely still runs after any `stops`.
fn bears(turns: &[Turn], stops: usize) -> bool {
    let Some(weakest) = turns.iter().min_by_key(|turn| turn.slack) else { return false };
    // A stop takes the whole of a slot that the gateway leads, and a share of one that it witnesses.
    let mut weights = BTreeMap::<GatewayId, usize>::new();
    for turn in turns {
        *weights.entry(turn.leader).or_default() += WHOLE;
        turn.witnesses.iter().for_each(|id| *weights.entry(*id).or_default() += WHOLE.div_ceil(turn.slack + 1));
    }
    let mut weights = Vec::from_iter(weights.into_values());
    weights.sort_unstable();
    if weights.iter().rev().take(stops).sum::<usize>() < WHOLE * turns.len() {
        return true;
    }
    // To stop them all, somebody on duty in this one has to stop.
    stops <= EXACT_STOPS
        && weakest.witnesses.into_iter().chain([weakest.leader]).all(|stopped| {
            bears(&Vec::from_iter(turns.iter().filter_map(|turn| turn.among(|id| id != stopped))), stops - 1)
        })
}

#[cfg(test)]
mod tests;
