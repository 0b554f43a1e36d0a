//! The cases in which the chain may stop or lose a saved fragment, told from what really happened.

use std::collections::BTreeSet;

use tidewater_protocol::Message;
use tidewater_rules::{Basis, FragmentId, GatewayId, Seal, Slot};

use crate::{
    Action,
    host::Host,
    world::{SECOND, World},
};

/// How long liars keep up an impasse.
const IMPASSE_FOR: u64 = 3 * SECOND;

/// What gateways have said about handoffs.
#[derive(Default)]
pub struct Handoffs {
    pub highest_wish: Slot,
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

struct Takeover<'a> {
    seals: Vec<&'a Seal>,
    opened_at: u64,
}

impl World<'_> {
    /// A gateway says that it votes from slot `from` on, and with `blank` that it has no record of earlier slots.
    pub fn note_rejoin(&mut self, index: usize, from: Slot, blank: bool) {
        let host = &mut self.hosts[index];
        host.restarted_below = from.min(self.oracle.handoffs.highest_wish.saturating_add(1));
        if blank || host.forgot_below == Slot::MAX {
            host.forgot_below = host.restarted_below;
        }
        // A liar's disk rightly looks old beside the wishes that it made up.
        let has_lost = host.troubles.iter().any(|(action, _)| matches!(action, Action::Wipe | Action::Rollback));
        if blank && !has_lost && !host.lied {
            self.oracle.violation(format!("node {index} gave up the record on a sound disk"));
        }
    }

    /// A liar hides its seals until its slot is over. If that slot cannot end without them, the lie is a fault still in
    /// force, and one liar gives it up. In any other stall they stay hidden, and the chain must do without.
    pub fn end_impasse(&mut self) {
        if self.oracle.stall(self.time) >= IMPASSE_FOR
            && let Some(liar) = self.hosts.iter().position(Host::hides_seals)
            && self.takeover_is_impossible()
        {
            self.trace(format_args!("node {liar} stops hiding its seals"));
            self.hosts[liar].process.iter_mut().for_each(|process| process.machine.repent());
            self.oracle.count("takeover needed a liar's seal");
            self.oracle.judge_stall(self.time);
            self.oracle.disturbed_at = self.time;
        }
    }

    /// Whether some slot that is not handed over has no quorum to speak for it, or is armed and has too few witnesses.
    fn takeover_is_impossible(&self) -> bool {
        let (schedule, handoffs) = (&self.ledger.schedule, &self.oracle.handoffs);
        let running = self.oracle.highest_saved.slot;
        (running..=handoffs.highest_wish.min(schedule.end_slot() - 1)).any(|slot| {
            let (Ok(epoch), Ok(duty)) = (schedule.epoch(slot), schedule.duty(slot)) else { return false };
            let speaker = |id: GatewayId| Some(&self.hosts[self.host_of(id)]).filter(|host| host.can_speak_for(slot));
            let witnesses = || duty.witnesses.into_iter().filter_map(speaker);
            let no_quorum = epoch.members.iter().filter_map(|member| speaker(member.id)).count() < epoch.quorum();
            let voters = epoch.members.iter().filter(|m| handoffs.armed_by.contains(&(slot, self.host_of(m.id))));
            let is_armed = slot == running || voters.count() >= epoch.quorum();
            is_armed && (no_quorum || witnesses().count() < duty.rule.seals)
        })
    }

    /// The takeover by which the log left `slot` behind.
    fn takeover_after(&self, slot: Slot) -> Option<Takeover<'_>> {
        let next = self.ledger.log.iter().find(|next| next.header().slot > slot)?;
        let Basis::Takeover { seals, .. } = &next.opening()?.basis else { return None };
        let (seals, opened_at) = (seals.iter().map(|signed| &signed.seal).collect(), self.witnessed_at(&next.id()));
        Some(Takeover { seals, opened_at })
    }

    /// Whether each holder of a fragment has since lied or lost its disk, or had a fault and is not in the takeover.
    pub fn holders_missed_sign_off(&self, id: &FragmentId, holders: &[GatewayId], signed_at: u64) -> bool {
        let Some(Takeover { seals, opened_at }) = self.takeover_after(id.position.slot) else { return false };
        holders.iter().all(|id| {
            let (host, span) = (&self.hosts[self.host_of(*id)], signed_at..opened_at);
            let is_absent = !host.is_sound_in(span.clone()) && seals.iter().all(|seal| seal.signer != *id);
            host.lied || host.was_wiped_in(span) || is_absent
        })
    }

    /// Whether a saved fragment may lose to another at its position. Its leader must have lied, and one of its witnesses
    /// or of the leaders that followed must have lied or had a fault.
    pub fn rival_could_win(&self, id: &FragmentId, signed_at: u64) -> bool {
        let (schedule, slot) = (&self.ledger.schedule, id.position.slot);
        let (Ok(duty), Some(next)) = (schedule.duty(slot), self.ledger.log.iter().find(|f| f.header().slot > slot))
        else {
            return false;
        };
        let leaders = (slot + 1..=next.header().slot).filter_map(|slot| Some(schedule.duty(slot).ok()?.leader));
        let is_sound = |id| self.hosts[self.host_of(id)].is_sound_in(signed_at..self.witnessed_at(&next.id()));
        self.justice.suspects.contains(&duty.leader) && !duty.witnesses.into_iter().chain(leaders).all(is_sound)
    }
}
