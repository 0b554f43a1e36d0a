//! The cases in which the chain may stop or lose a saved fragment, told from what really happened.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::Message;
use tidewater_rules::{
    Basis, FragmentId, GatewayId, Header, RECEIPTS, Seal, Slot,
    walk::{LATE_WITNESSES, walk},
};

use crate::{
    Action,
    host::Host,
    world::{SECOND, World},
};

/// A holder that is within reach for this long must be heard: it has to seal, spread its report and serve its fragments.
const TIME_TO_BE_HEARD: u64 = SECOND / 2;
/// How long liars keep up an impasse, so that the grace period ends during it.
const IMPASSE_FOR: u64 = 3 * SECOND;

/// What gateways have said about handoffs.
#[derive(Default)]
pub struct Handoffs {
    pub highest_wish: Slot,
    /// Each slot with each host that has voted to arm it.
    pub armed_by: BTreeSet<(Slot, usize)>,
    /// When each gateway first sent a seal that is late below each slot.
    late_at: BTreeMap<(GatewayId, Slot), u64>,
}

impl Handoffs {
    pub fn sent(&mut self, time: u64, message: &Message) {
        match message {
            Message::Presence(presence) => self.highest_wish = self.highest_wish.max(presence.wish),
            Message::Seal(seal) => _ = self.late_at.entry((seal.signer, seal.late_below)).or_insert(time),
            _ => {}
        }
    }
}

struct Takeover<'a> {
    slot: Slot,
    floor: &'a Header,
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
            let steady = witnesses().filter(|host| host.restarted_below <= slot).count();
            let no_quorum = epoch.members.iter().filter_map(|member| speaker(member.id)).count() < epoch.quorum();
            let voters = epoch.members.iter().filter(|m| handoffs.armed_by.contains(&(slot, self.host_of(m.id))));
            let is_armed = slot == running || voters.count() >= epoch.quorum();
            is_armed && (no_quorum || (witnesses().count() < RECEIPTS && steady < LATE_WITNESSES))
        })
    }

    /// The takeover by which the log left `slot` behind.
    fn takeover_after(&self, slot: Slot) -> Option<Takeover<'_>> {
        let next = self.ledger.log.iter().find(|next| next.header().slot > slot)?;
        let Basis::Takeover { floor, seals } = &next.opening()?.basis else { return None };
        let (seals, opened_at) = (seals.iter().map(|signed| &signed.seal).collect(), self.witnessed_at(&next.id()));
        Some(Takeover { slot: next.header().slot, floor: &floor.header, seals, opened_at })
    }

    /// Whether each holder of a fragment has since lied or lost its disk, or had a fault and is not in the takeover.
    pub fn holders_missed_sign_off(&self, id: &FragmentId, holders: &[GatewayId], signed_at: u64) -> bool {
        let Some(Takeover { seals, opened_at, .. }) = self.takeover_after(id.position.slot) else { return false };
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

    /// Whether all five holders of a fragment failed at once: the takeover that passed it was late and rested on a lying
    /// holder's seal, and each honest holder had lost its disk or was out of reach of each honest sealer through that
    /// sealer's grace period.
    pub fn all_holders_failed(&self, id: &FragmentId, holders: &[GatewayId], signed_at: u64) -> bool {
        let (schedule, slot) = (&self.ledger.schedule, id.position.slot);
        let Some(Takeover { slot: next, floor, mut seals, opened_at }) = self.takeover_after(slot) else {
            return false;
        };
        let late = walk(schedule, next, floor, &seals).is_ok_and(|outcome| outcome.late);
        seals.retain(|seal| seal.covers_from <= slot);

        let lies = |id: &GatewayId| self.justice.false_witnesses.contains(id);
        let (liars, honest): (Vec<GatewayId>, Vec<GatewayId>) = holders.iter().partition(|id| lies(id));
        let denied = seals.iter().any(|seal| liars.contains(&seal.signer));
        let is_unheard = |holder: GatewayId, seal: &Seal| {
            let late_seals = self.oracle.handoffs.late_at.range((seal.signer, slot + 1)..=(seal.signer, Slot::MAX));
            // The new leader need send its own seal to nobody.
            let end = late_seals.map(|(_, at)| *at).fold(opened_at, u64::min);
            let [holder, sealer] = [holder, seal.signer].map(|id| &self.hosts[self.host_of(id)]);
            let grace = end.saturating_sub(schedule.genesis().grace_ms * 1_000)..end;
            holder.was_wiped_in(signed_at..end) || holder.longest_contact(sealer, grace) < TIME_TO_BE_HEARD
        };
        let sealers = || seals.iter().filter(|seal| slot < seal.late_below && !lies(&seal.signer));
        let unheard = honest.into_iter().all(|holder| sealers().all(|seal| is_unheard(holder, seal)));
        late && denied && unheard && !self.justice.lies.is_empty()
    }
}
