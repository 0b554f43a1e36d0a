//! What users get from honest leaders when nothing is wrong but nuisances: no takeover, no waiting, and steady finality.
//!
//! Times are judged in legs, so that the limits fit any delay of the network.

use std::collections::BTreeMap;

use foldhash::HashMap;
use tidewater_rules::{Basis, FragmentId, Hash, SLOT_MS, Slot};

use crate::{
    Action, Lie, Plan,
    oracle::Answer,
    world::{SECOND, World},
};

const MS: u64 = SECOND / 1_000;
/// What a step may take beyond its legs: a sync, and a wait for the next flush or cut.
const SLACK: u64 = 8 * MS;
/// Half a second, and the time until the gateway next looks.
const PREDECESSOR_WAIT: u64 = 550 * MS;
/// Checkpoints come once a second, and their votes are spread over a third of that.
const FINAL_WITHIN: u64 = 2 * SECOND;
/// An idle leader signs 80. One that has stopped batching signs thousands.
const MAX_EMPTY_FRAGMENTS: usize = 400;
/// Gateways find each other and agree on the time during the first slot.
const FIRST_JUDGED_SLOT: Slot = Slot(2);

/// Moves that break no rule, and must cost honest leaders and their users nothing.
pub const NUISANCES: [Action; 6] = [
    Action::SendExpired,
    Action::Lie(Lie::FloodProposals),
    Action::Lie(Lie::FloodHeaders),
    Action::Lie(Lie::FloodClosings),
    Action::Lie(Lie::Oversize),
    Action::Lie(Lie::FalseAppeals),
];

impl Plan {
    pub(crate) fn has_only_nuisances(&self) -> bool {
        self.loss == 0.0 && self.faults.iter().all(|fault| NUISANCES.contains(&fault.action))
    }

    /// The longest time from one node's sending a message to another's acting on it.
    pub(crate) fn leg(&self) -> u64 {
        self.delay_us.max(50) + self.jitter_us / 2 + self.turn_us
    }
}

impl World<'_> {
    pub fn judge_service(&mut self) {
        if self.plan.has_only_nuisances() {
            let found = [self.spoilt_handoffs(), self.slow_answers(), self.late_checkpoints(), self.lost_batching()];
            self.oracle.outcome.violations.extend(found.concat());
            self.oracle.count("runs with nuisances alone");
        }
    }

    fn is_judged(&self, slot: Slot) -> bool {
        let is_honest = |id| !self.hosts[self.host_of(id)].lied;
        slot >= FIRST_JUDGED_SLOT && self.ledger.schedule.duty(slot).is_ok_and(|duty| is_honest(duty.leader))
    }

    /// A successor opens as soon as it has the closing, so its opening is saved one leg after that.
    fn spoilt_handoffs(&self) -> Vec<String> {
        let mut found = Vec::new();
        for pair in self.ledger.log.windows(2) {
            let (Some(opening), [last, first]) = (pair[1].opening(), [pair[0].id(), pair[1].id()]) else { continue };
            let (ended, begun) = (last.position.slot, first.position.slot);
            let saved_at = |id: &FragmentId| self.oracle.receipts.saved_at(id).unwrap_or(0);
            let gap = saved_at(&first).saturating_sub(saved_at(&last));
            if let Some(skipped) = (ended + 1).until(begun).find(|slot| self.is_judged(*slot)) {
                found.push(format!("the honest leader of slot {skipped} was skipped"));
            } else if self.is_judged(ended) && matches!(opening.basis, Basis::Takeover { .. }) {
                found.push(format!("the honest leader of slot {ended} was deposed"));
            } else if self.is_judged(ended) && self.is_judged(begun) && gap > self.plan.leg() * 5 / 4 + SLACK {
                found.push(format!("the handoff to slot {begun} stopped saving for {} ms", gap / MS));
            }
        }
        found
    }

    /// An answer takes two legs from the last receipt, by way of a collector. Before that come two legs to the witnesses,
    /// two batches, and perhaps a handoff.
    fn slow_answers(&self) -> Vec<String> {
        let log = self.ledger.log.iter();
        let fragment_of: HashMap<Hash, FragmentId> =
            log.flat_map(|fragment| fragment.entries().ids().iter().map(|id| (*id, fragment.id()))).collect();
        let mut sent: HashMap<Hash, usize> = HashMap::default();
        self.oracle.submissions.iter().for_each(|each| *sent.entry(each.transaction.id()).or_default() += 1);
        let (mut found, may_have_waited) = (Vec::new(), self.may_have_waited());
        // A successor that waits for its predecessor holds up its connection until it is answered, and no longer than its wait.
        let mut held_up_until: HashMap<(usize, u32), u64> = HashMap::default();
        for (ticket, submission) in self.oracle.submissions.iter().enumerate() {
            let id = submission.transaction.id();
            let free_at = held_up_until.entry(submission.connection).or_default();
            if may_have_waited.contains(&id) && submission.answer.is_some() {
                *free_at = submission.answered_at.min(submission.at + PREDECESSOR_WAIT).max(*free_at);
            }
            let (Some(Answer::Saved(..)), Some(fragment)) = (&submission.answer, fragment_of.get(&id)) else {
                continue;
            };
            let slots = [Slot(submission.at / MS / SLOT_MS), fragment.position.slot];
            if may_have_waited.contains(&id) {
                continue;
            }
            // A repeat may be answered from the log.
            if sent[&id] > 1 || self.hosts[submission.connection.0].lied || !slots.iter().all(|s| self.is_judged(*s)) {
                continue;
            }
            let saved_at = self.oracle.receipts.saved_at(fragment).unwrap_or(submission.answered_at);
            let to_save = saved_at.saturating_sub(submission.at.max(*free_at));
            let to_answer = submission.answered_at.saturating_sub(saved_at);
            if to_save > 6 * self.plan.leg() + 4 * SLACK || to_answer > 2 * self.plan.leg() + SLACK {
                let (to_save_ms, to_answer_ms) = (to_save / MS, to_answer / MS);
                found.push(format!(
                    "submission {ticket} in {:?} waited {to_save_ms} ms to be saved, and {to_answer_ms} ms more",
                    fragment.position
                ));
            }
        }
        found
    }

    fn late_checkpoints(&self) -> Vec<String> {
        let times: Vec<u64> = self.oracle.finalized_at.iter().copied().chain([self.time]).collect();
        let is_late = |pair: &&[u64]| pair[1] - pair[0] > FINAL_WITHIN && self.is_judged(Slot(pair[1] / MS / SLOT_MS));
        let describe = |pair: &[u64]| format!("nothing became final from {} to {} ms", pair[0] / MS, pair[1] / MS);
        times.windows(2).filter(is_late).map(describe).collect()
    }

    fn lost_batching(&self) -> Vec<String> {
        let mut empty: BTreeMap<Slot, usize> = BTreeMap::new();
        for header in self.ledger.log.iter().map(|fragment| fragment.header()).filter(|header| header.count == 0) {
            *empty.entry(header.slot).or_default() += 1;
        }
        empty.retain(|slot, count| *count > MAX_EMPTY_FRAGMENTS && self.is_judged(*slot));
        empty.iter().map(|(slot, count)| format!("the leader of slot {slot} signed {count} empty fragments")).collect()
    }
}
