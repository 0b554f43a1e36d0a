//! The cases in which the chain may stop or lose a saved fragment, told from what really happened.

use std::{cmp::Reverse, collections::BTreeSet};

use tidewater_protocol::Message;
use tidewater_rules::{Basis, EVIDENCE_RULES, Fragment, FragmentId, GatewayId, MAX_EARLY_SLOTS, SLOT_MS, Slot};

use crate::{
    Action,
    host::Host,
    receipts::Holders,
    world::{RESUME_WITHIN, SECOND, World},
};

/// How long liars keep up an impasse: long enough for any timer in a takeover to run out.
const IMPASSE_FOR: u64 = 3 * SECOND;

/// What gateways have said about handoffs.
#[derive(Default)]
pub struct Handoffs {
    pub highest_wish: Slot,
    /// Where the schedule ended when a node that had started last asked the ledger.
    pub published_at_a_start: Slot,
    /// That end when operators last looked while a gateway without a record could not be sure how far it had voted.
    pub forgettable_below: Slot,
    /// Each slot with each host that has voted to arm it.
    pub armed_by: BTreeSet<(Slot, usize)>,
}

impl Handoffs {
    pub fn sent(&mut self, message: &Message) {
        if let Message::Presence(presence) = message {
            self.highest_wish = self.highest_wish.max(presence.wish);
        }
    }
}

/// The most that a host's wall clock can have been ahead by so far, apart from its skew.
fn jumped_ahead_ms(host: &Host) -> u64 {
    let ahead_s = |action: Action| if let Action::ClockJump(seconds @ 0..) = action { seconds as u64 } else { 0 };
    1_000 * host.troubles.iter().map(|(action, _)| ahead_s(*action)).sum::<u64>()
}

impl World<'_> {
    /// A gateway says that it votes from slot `from` on, and with `blank` that it has no record of earlier slots.
    pub fn note_rejoin(&mut self, index: usize, from: Slot, blank: bool) {
        let host = &mut self.hosts[index];
        if !blank && host.disk.folder.is_superseded && !host.lied {
            self.oracle.violation(format!("node {index} believed a copy after which it had run on another folder"));
        }
        host.disk.folder.is_superseded = false;
        if !blank && host.troubles.iter().any(|(action, _)| *action == Action::Remount) {
            self.oracle.count("left-behind folder believed");
        }
        host.restarted_below = from.min(self.oracle.handoffs.highest_wish.saturating_add(1));
        if blank || host.forgot_below == Slot::MAX {
            host.forgot_below = host.restarted_below;
        }
        // A liar's disk rightly looks old beside the wishes that it made up.
        let has_lost = host.troubles.iter().any(|(action, _)| action.loses_record());
        if blank && !has_lost && !host.lied {
            self.oracle.violation(format!("node {index} gave up the record on a sound disk"));
        }
    }

    /// The limit counts from the slot that is about to be due. Wrong clocks add as much as a third of the gateways have
    /// been ahead by, since so many are the median of a quorum. Slots that had to be signed off count as past.
    pub fn judge_earliness(&mut self) {
        let mut leads_ms: Vec<u64> = self.hosts[..self.plan.gateways].iter().map(jumped_ahead_ms).collect();
        leads_ms.sort_unstable_by_key(|lead_ms| Reverse(*lead_ms));
        let believed_ms = self.unix_ms() + leads_ms[self.plan.gateways / 3];
        let due = self.ledger.schedule.genesis().slot_at(believed_ms).max(self.rightly_signed_off_below());
        let early = self.oracle.highest_saved.slot.since(due);
        if early > MAX_EARLY_SLOTS + 1 {
            self.oracle.violation(format!("the chain is {early} slots ahead of the clock"));
        }
    }

    /// A fault in force excuses a stall only while the gateways without one are too few to go on.
    pub fn excuse_stall(&mut self) {
        if self.time <= self.can_resume_at() || (self.oracle.in_force > 0 && !self.sound_gateways_suffice()) {
            self.oracle.excused_at = self.time;
        }
    }

    fn rightly_signed_off_below(&self) -> Slot {
        self.oracle.signed_off_below.min(self.oracle.handoffs.forgettable_below)
    }

    /// After a sign-off the chain waits only for rules that can keep its tail, or under older rules for the usual time of the next
    /// epoch, if all published slots had to go.
    pub fn can_resume_at(&self) -> u64 {
        let (first, schedule) = (self.rightly_signed_off_below(), &self.ledger.schedule);
        let is_old = schedule.rules(first.saturating_sub(1)).is_ok_and(|rules| rules < EVIDENCE_RULES);
        let published_in = first.saturating_sub(if is_old { self.plan.lookahead_slots } else { u64::MAX });
        (published_in.0 * SLOT_MS * 1_000).max(self.rules_for_tail_begin_at())
    }

    /// Whether a gateway that has yet to begin a new record may lack true answers from a quorum of others.
    fn may_any_be_unsure(&self) -> bool {
        let Ok(set) = self.ledger.schedule.epoch(self.oracle.highest_saved.slot) else { return false };
        let hosts = || set.members.iter().map(|member| &self.hosts[self.host_of(member.id)]);
        let is_in_touch = |host: &Host| host.is_sound_in(self.time.saturating_sub(SECOND)..self.time + 1);
        let has_lost = |host: &Host| host.troubles.iter().any(|(action, _)| action.loses_record());
        let answers = hosts().filter(|host| is_in_touch(host) && !has_lost(host)).count();
        let mut blank = hosts().filter(|host| host.forgot_below == Slot::MAX || host.lied);
        blank.any(|host| answers < set.quorum() || !(host.lied || is_in_touch(host)))
    }

    /// Operators are about to sign off, which must not be what ends a stall that the gateways could have ended.
    pub fn judge_need_for_sign_off(&mut self) {
        if self.may_any_be_unsure() {
            self.oracle.handoffs.forgettable_below = self.oracle.handoffs.published_at_a_start;
        }
        if self.oracle.stall(self.time) > RESUME_WITHIN / 2 && self.sound_gateways_suffice() {
            self.oracle.violation("the chain waited for a sign-off, with a quorum and enough witnesses up".into());
        }
    }

    /// A liar hides its seals until its slot is over. If that slot cannot end without them, the lie is a fault still in
    /// force, and one liar gives it up. In any other stall they stay hidden, and the chain must do without.
    pub fn end_impasse(&mut self) {
        if self.oracle.stall(self.time) >= IMPASSE_FOR
            && let Some(liar) = self.hosts.iter().position(Host::hides_seals)
            && !self.can_take_over(self.oracle.handoffs.highest_wish, Host::can_speak_for)
        {
            self.trace(format_args!("node {liar} stops hiding its seals"));
            self.hosts[liar].process.iter_mut().for_each(|process| process.machine.repent());
            self.oracle.count("takeover needed a liar's seal");
            self.oracle.judge_stall(self.time);
            self.oracle.disturbed_at = self.time;
        }
    }

    /// Whether, for each slot from the running one through `last`, the hosts that speak for it are a quorum, and either
    /// show that it was not armed or include enough of its witnesses.
    fn can_take_over(&self, last: Slot, speaks: impl Fn(&Host, Slot) -> bool) -> bool {
        let (schedule, running) = (&self.ledger.schedule, self.oracle.highest_saved.slot);
        running.through(last.min(schedule.end_slot() - 1)).all(|slot| {
            let (Ok(epoch), Ok(duty)) = (schedule.epoch(slot), schedule.duty(slot)) else { return false };
            let is_speaker = |index: &usize| speaks(&self.hosts[*index], slot);
            let speakers = || epoch.members.iter().map(|member| self.host_of(member.id)).filter(is_speaker);
            let witnesses = duty.witnesses.iter().map(|id| self.host_of(*id)).filter(is_speaker);
            let unarmed = speakers().filter(|index| !self.oracle.handoffs.armed_by.contains(&(slot, *index)));
            speakers().count() >= epoch.quorum()
                && (witnesses.count() >= duty.rule.seals || (slot > running && unarmed.count() >= epoch.quorum()))
        })
    }

    /// Whether the gateways that are under no fault can take over, and can run one of the slots that may start by now.
    fn sound_gateways_suffice(&self) -> bool {
        let schedule = &self.ledger.schedule;
        let is_sound = |host: &Host| host.faults.is_empty() && host.process.is_some() && !host.awaits_ledger();
        let can_serve = |id: &GatewayId| is_sound(&self.hosts[self.host_of(*id)]);
        let can_run = |slot: &Slot| {
            schedule.duty(*slot).is_ok_and(|duty| {
                can_serve(&duty.leader)
                    && !self.justice.suspects.contains(&duty.leader)
                    && duty.witnesses.iter().filter(|id| can_serve(id)).count() >= duty.rule.receipts
            })
        };
        let now = schedule.genesis().slot_at(self.unix_ms());
        let next = (now.max(self.oracle.highest_saved.slot) + 1).until(now + MAX_EARLY_SLOTS).find(can_run);
        let speaks = |host: &Host, slot| is_sound(host) && host.can_speak_for(slot);
        next.is_some_and(|next| self.can_take_over(next, speaks))
    }

    /// The fragment with which the log left `slot` behind.
    pub fn opening_after(&self, slot: Slot) -> Option<&Fragment> {
        self.ledger.log.iter().find(|next| next.header().slot > slot).map(|next| &**next)
    }

    /// Whether each holder of a fragment has since lied or lost its disk, or had a fault and is not in the takeover.
    /// A fault that left it in reach of the ledger from the order on is no excuse.
    pub fn missed_sign_off(&self, id: &FragmentId, holders: &Holders) -> bool {
        let Some(next) = self.opening_after(id.position.slot) else { return false };
        let Some(Basis::Takeover { seals, .. }) = next.opening().map(|opening| &opening.basis) else { return false };
        // Behind a partition, a leader can go on saving after its slot has been taken over.
        let opened_at = self.witnessed_at(&next.id());
        holders.signers.iter().all(|id| {
            let host = &self.hosts[self.host_of(*id)];
            let span = holders.first_at.min(opened_at)..holders.first_at.max(opened_at);
            let came =
                self.visits.first_ordered_at.is_some_and(|at| host.reached_ledger_through(at..opened_at.max(at + 1)));
            let is_absent = !came && !host.is_sound_in(span.clone()) && seals.iter().all(|seal| seal.signer != *id);
            host.lied || host.was_wiped_in(span) || is_absent
        })
    }

    pub fn leader_is_suspect(&self, id: &FragmentId) -> bool {
        self.ledger.schedule.duty(id.position.slot).is_ok_and(|duty| self.justice.suspects.contains(&duty.leader))
    }

    /// Whether a saved fragment may lose to another at its position. Its leader must have lied. And either too few of
    /// its holders to save it stayed sound, or one of the leaders that followed lied or had a fault.
    pub fn rival_could_win(&self, id: &FragmentId, holders: &Holders) -> bool {
        let (schedule, slot) = (&self.ledger.schedule, id.position.slot);
        let (Ok(duty), Some(next)) = (schedule.duty(slot), self.opening_after(slot)) else { return false };
        let mut leaders =
            (slot + 1).through(next.header().slot).filter_map(|slot| Some(schedule.duty(slot).ok()?.leader));
        let is_sound = |id| self.hosts[self.host_of(id)].is_sound_in(holders.first_at..self.witnessed_at(&next.id()));
        let sound_holders = holders.signers.iter().filter(|id| is_sound(**id)).count();
        self.leader_is_suspect(id) && (sound_holders < duty.rule.receipts || !leaders.all(is_sound))
    }

    /// Counts the kinds of takeover in the log that a campaign must not go without.
    pub fn count_takeovers(&mut self) {
        let mut paths = Vec::new();
        for pair in self.ledger.log.windows(2) {
            let Some(Basis::Takeover { floor, seals }) = pair[1].opening().map(|opening| &opening.basis) else {
                continue;
            };
            let [from, to] = [&pair[0], &pair[1]].map(|fragment| fragment.header().slot);
            let (Ok(duty), Ok(next)) = (self.ledger.schedule.duty(from), self.ledger.schedule.duty(to)) else {
                continue;
            };
            let heard =
                || seals.iter().filter(|seal| seal.covers_from <= from && duty.witnesses.contains(&seal.signer));
            let restarted = || heard().filter(|seal| seal.restarted_below > from);
            let has_old_disk = |id| self.hosts[self.host_of(id)].troubles.iter().any(|(did, _)| did.is_old_disk());
            let plain = Vec::from_iter(seals.iter().map(|signed| &signed.seal));
            let is_short_handed = tidewater_rules::walk::walk(&self.ledger.schedule, to, &floor.header, &plain)
                .is_ok_and(|outcome| outcome.short_handed.is_some());
            paths.extend([
                (duty.witnesses.len() == 7, "takeover from seven witnesses"),
                (duty.witnesses.len() > 7, "takeover from more witnesses"),
                (duty.rule != next.rule, "takeover across a change of size"),
                (heard().count() == duty.rule.seals, "takeover on the fewest seals"),
                (is_short_handed, "takeover without benched witnesses"),
                (
                    !is_short_handed && heard().count() - restarted().count() < duty.rule.seals,
                    "takeover on restarted seals",
                ),
                (restarted().any(|seal| has_old_disk(seal.signer)), "takeover with an old disk's seal"),
            ]);
        }
        paths.into_iter().filter(|(ran, _)| *ran).for_each(|(_, path)| self.oracle.count(path));
    }
}
