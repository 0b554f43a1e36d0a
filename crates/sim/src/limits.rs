//! The two cases in which liars may stop the chain or cost it a saved fragment, told from what really happened.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::Message;
use tidewater_rules::{
    Basis, FragmentId, GatewayId, RECEIPTS, Seal, Slot,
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

    /// Whether all five holders of a fragment failed at once: the takeover that passed it was late and rested on a lying
    /// holder's seal, and each honest holder had lost its disk or was out of reach of each honest sealer through that
    /// sealer's grace period.
    pub fn all_holders_failed(&self, id: &FragmentId, holders: &[GatewayId], signed_at: u64) -> bool {
        let (schedule, slot) = (&self.ledger.schedule, id.position.slot);
        let Some(next) = self.ledger.log.iter().find(|next| next.header().slot > slot) else { return false };
        let Some(Basis::Takeover { floor, seals }) = next.opening().map(|opening| &opening.basis) else { return false };
        let mut seals: Vec<&Seal> = seals.iter().map(|signed| &signed.seal).collect();
        let late = walk(schedule, next.header().slot, &floor.header, &seals).is_ok_and(|outcome| outcome.late);
        seals.retain(|seal| seal.covers_from <= slot);

        let opened_at = self.oracle.first_receipt_at(&next.id()).unwrap_or(self.time);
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
