//! Judges liars by the signed messages that honest nodes got, and their punishment by the ledger's state.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use foldhash::HashSet;
use tidewater_liars::{Deed, Lie, Signed};
use tidewater_protocol::Message;
use tidewater_rules::{FragmentId, GatewayId, Offence, SLOT_MS, Schedule, Signature, SignedHeader, Slot};

use crate::{
    Action,
    world::{SECOND, World},
};

const PROOF_WITHIN: u64 = SLOT_MS * 1_000;

/// A header of a suspect's slot, with the honest host that got it first, and when.
#[derive(Clone, Copy)]
struct Sighting {
    header: SignedHeader,
    host: usize,
    at: u64,
}

#[derive(Default)]
pub struct Justice {
    /// The gateways that have been made to do something that a proof may convict them of.
    pub suspects: BTreeSet<GatewayId>,
    /// The gateways whose receipts and seals are not to be relied on.
    pub false_witnesses: BTreeSet<GatewayId>,
    /// Each host that has been made to lie, with the lie and when it began.
    pub liars: Vec<(usize, Action, u64)>,
    /// When each lie was on.
    pub lies: Vec<(Action, Range<u64>)>,
    sighted: HashSet<Signature>,
    sightings: BTreeMap<Slot, Vec<Sighting>>,
    /// The first two conflicting headers of each equivocator.
    conflicts: BTreeMap<GatewayId, [Sighting; 2]>,
    /// When each host first had a proof against each gateway.
    proofs: BTreeMap<(usize, GatewayId), u64>,
    /// Fragments that were saved before their leader pushed a longer branch, and when it did.
    baits: Vec<(FragmentId, u64)>,
}

impl Justice {
    /// An honest host has taken in a message.
    pub fn delivered(&mut self, schedule: &Schedule, host: usize, at: u64, message: &Message) {
        if self.suspects.is_empty() {
            return;
        }
        let mut sight = |header: &SignedHeader| self.sight(schedule, Sighting { header: *header, host, at });
        match message {
            Message::Propose { fragment, .. } => sight(fragment.header()),
            Message::Placed { header, .. } => sight(header),
            Message::Outline(outline) => sight(&outline.header),
            Message::Log(segment) => segment.fragments.iter().for_each(|fragment| sight(fragment.header())),
            _ => {}
        }
    }

    fn sight(&mut self, schedule: &Schedule, new: Sighting) {
        let Ok(leader) = schedule.duty(new.header.slot).map(|duty| duty.leader) else { return };
        let is_open = self.suspects.contains(&leader) && !self.conflicts.contains_key(&leader);
        if is_open && self.sighted.insert(new.header.signature) {
            let earlier = self.sightings.entry(new.header.slot).or_default();
            if let Some(rival) = earlier.iter().find(|old| old.header.conflicts_with(&new.header)) {
                self.conflicts.insert(leader, [*rival, new]);
            }
            earlier.push(new);
        }
    }

    pub fn proved(&mut self, host: usize, offender: GatewayId, at: u64) {
        self.proofs.entry((host, offender)).or_insert(at);
    }

    /// Whether any host had a proof against a gateway before that time, though it has not equivocated.
    pub fn was_proved_before(&self, gateway: GatewayId, time: u64) -> bool {
        !self.conflicts.contains_key(&gateway)
            && self.proofs.iter().any(|((_, offender), at)| *offender == gateway && *at < time)
    }
}

impl World<'_> {
    pub fn note_deed(&mut self, host: usize, deed: Deed) {
        self.trace(format_args!("node {host}: {:?} in slot {}", deed.lie, deed.slot));
        self.oracle.count(match (deed.lie, deed.signed.first()) {
            (Lie::Dawdle, _) => "dawdle",
            (Lie::Equivocate, _) => "equivocate",
            (Lie::EquivocateSaved, _) => "equivocate-saved",
            (Lie::EquivocateOnce, _) => "equivocate-once",
            (Lie::Withhold, _) => "withhold",
            (Lie::CloseEarly, _) => "close-early",
            (Lie::Wild, _) => "wild",
            (Lie::Fork, _) => "fork",
            (Lie::Lie, Some(Signed::Seal(_))) => "false seal",
            (Lie::Lie | Lie::ClaimNoSignOff, _) => "false vote",
            (Lie::Censor, _) => "censor",
            (Lie::CensorOneGateway, _) => "censor at one gateway",
            (Lie::Misorder, None) => "successor forwarded alone",
            (Lie::Misorder, Some(_)) => "successor put early",
            (Lie::Overtake, _) => "copy passed off as its own",
            (Lie::OldHeights, _) => "old height",
            (Lie::Junk, _) => "junk",
            (Lie::FloodProposals, _) => "flood of proposals",
            (Lie::FloodHeaders, _) => "flood of headers",
            (Lie::FloodClosings, _) => "flood of closings",
            (Lie::Oversize, _) => "oversized piece",
            (Lie::FalseAppeals, _) => "false appeal",
        });
        self.note_obstacle(host, &deed);
        if let (Lie::EquivocateSaved, Some(Signed::Header(saved))) = (deed.lie, deed.signed.first()) {
            self.justice.baits.push((saved.id(), self.time));
        }
    }

    /// The equivocators that two honest hosts were in a position to expose, and when the second got its header.
    fn exposed(&self) -> impl Iterator<Item = (GatewayId, u64)> {
        let could_tell = |(offender, pair): (&GatewayId, &[Sighting; 2])| {
            let until = pair[1].at + PROOF_WITHIN;
            pair.iter().all(|seen| self.hosts[seen.host].is_sound_in(seen.at..until)).then_some((*offender, pair[1].at))
        };
        self.justice.conflicts.iter().filter_map(could_tell)
    }

    /// Whether operators have signed `slot` off, and a fault or a lie can have kept the gateway out of that.
    fn may_have_been_absent(&self, gateway: GatewayId, slot: Slot) -> bool {
        slot < self.oracle.signed_off_below && !self.hosts[self.host_of(gateway)].is_sound_in(0..self.time)
    }

    /// Only a liar may be, or a gateway whose old disk has lost a saved promise.
    pub fn may_be_convicted(&self, gateway: GatewayId, offence: &Offence) -> bool {
        self.justice.suspects.contains(&gateway)
            || (matches!(offence, Offence::LostBySeal { .. } | Offence::VacatedBySeal { .. })
                && self.justice.false_witnesses.contains(&gateway))
    }

    pub fn judge_liars(&mut self) {
        let (mut found, mut slowest) = (Vec::new(), 0);
        let slashed: BTreeSet<GatewayId> = self.ledger.state.slashings().map(|slashing| slashing.gateway).collect();
        let is_just = |id: GatewayId| self.ledger.state.proof(id).is_some_and(|proof| self.may_be_convicted(id, proof));
        found.extend(slashed.iter().filter(|id| !is_just(**id)).map(|id| format!("honest gateway {id} was slashed")));
        for charge in self.ledger.state.charges().filter(|charge| self.ledger.state.hidden_slot(charge.slot).is_none())
        {
            let sound = charge.witnesses.iter().filter(|share| !self.may_have_been_absent(share.gateway, charge.slot));
            found.extend(sound.map(|share| format!("gateway {} was charged and was never away", share.gateway)));
        }
        for charge in self.ledger.state.charges().filter(|charge| self.ledger.state.hidden_slot(charge.slot).is_some())
        {
            let has_armed = |id: &GatewayId| self.oracle.handoffs.armed_by.contains(&(charge.slot, self.host_of(*id)));
            if !self.justice.false_witnesses.iter().any(has_armed) {
                found.push(format!("signers were charged for slot {}, which nobody hid", charge.slot));
            }
            let in_slot = self.oracle.fragments.values().filter(|(fragment, _)| fragment.header().slot == charge.slot);
            let signers = BTreeSet::from_iter(in_slot.flat_map(|(fragment, _)| self.signers_of(&fragment.id())));
            let others = charge.witnesses.iter().filter(|share| !signers.contains(&share.gateway));
            found.extend(others.map(|share| format!("gateway {} was charged and gave no receipt", share.gateway)));
        }
        for (offender, at) in self.exposed() {
            if !slashed.contains(&offender) {
                found.push(format!("gateway {offender} equivocated and has its stake"));
            }
            let window = at..at + PROOF_WITHIN;
            for (index, _) in self.hosts.iter().enumerate().filter(|(_, host)| host.is_sound_in(window.clone())) {
                match self.justice.proofs.get(&(index, offender)).filter(|held| **held <= window.end) {
                    Some(held) => slowest = slowest.max(held.saturating_sub(at)),
                    None => found.push(format!("node {index} had no proof against {offender} within a slot")),
                }
            }
        }
        let exposed = self.exposed().count() as u64;

        // Alone means with no crash since before the slot was armed, and no other lie, until the takeover is over.
        let is_alone = |at: u64| {
            let overlaps = |span: &Range<u64>| span.start < at + 3 * SECOND && at < span.end + 6 * SECOND;
            let others = self.justice.lies.iter().filter(|(_, span)| overlaps(span)).count() > 1;
            !others && !self.hosts.iter().any(|host| host.troubles.iter().any(|(_, span)| overlaps(span)))
        };
        let alone: Vec<_> = self.justice.baits.iter().filter(|(_, at)| is_alone(*at)).map(|(id, _)| *id).collect();
        let lost = alone.iter().filter(|id| self.ledger.log.binary_search_by_key(*id, |f| f.id()).is_err());
        found.extend(lost.map(|id| format!("{id:?} was saved and lost to a longer branch")));

        self.oracle.add("equivocator exposed", exposed);
        self.oracle.add("saved branch beat a longer one", alone.len() as u64);
        self.oracle.outcome.slowest_proof_ms = slowest / 1_000;
        self.oracle.outcome.violations.extend(found);
    }
}
