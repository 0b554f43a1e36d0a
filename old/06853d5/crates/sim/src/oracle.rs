//! Sees everything that is signed, sent and answered, and holds it against the promises.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use foldhash::{HashMap, HashSet};
use tidewater_protocol::{Message, Ticket};
use tidewater_rules::{Fragment, FragmentId, GatewayId, Hash, Position, RECEIPTS, Refusal, Schedule, Slot, VoteKind};

use crate::Outcome;

pub enum Answer {
    /// The index, and the slot of the fragment if the answer named it.
    Saved(u64, Option<Slot>),
    Refused(Refusal),
}

pub struct Submission {
    pub id: Hash,
    /// The host and its life: one connection.
    pub connection: (usize, u32),
    pub at: u64,
    pub answer: Option<Answer>,
}

#[derive(Default)]
pub struct Oracle {
    pub outcome: Outcome,
    /// By ticket.
    pub submissions: Vec<Submission>,
    /// Gateways that have been made to lie.
    pub liars: BTreeSet<GatewayId>,
    /// Who has sent a receipt for each fragment, whether or not anyone got it.
    receipts: BTreeMap<FragmentId, Vec<GatewayId>>,
    /// The longest final log that any node has had.
    final_log: Vec<Hash>,
    last_saved_at: Option<u64>,
    /// The highest fragment with five receipts.
    pub highest_saved: Position,
    /// Slots whose saved fragments the operators have given up.
    pub signed_off_below: Slot,
}

impl Oracle {
    pub fn violation(&mut self, text: String) {
        self.outcome.violations.push(text);
    }

    pub fn count(&mut self, name: &'static str) {
        *self.outcome.counts.entry(name).or_default() += 1;
    }

    pub fn sent(&mut self, time: u64, message: &Message) {
        let Message::Vote(vote) = message else { return };
        if vote.kind != VoteKind::Receipt {
            return;
        }
        let signers = self.receipts.entry(vote.fragment).or_default();
        if !signers.contains(&vote.signer) {
            signers.push(vote.signer);
            if signers.len() == RECEIPTS {
                self.highest_saved = self.highest_saved.max(vote.fragment.position);
                let gap = time - self.last_saved_at.replace(time).unwrap_or(time);
                self.outcome.longest_gap_ms = self.outcome.longest_gap_ms.max(gap / 1_000);
            }
        }
    }

    pub fn answer(&mut self, ticket: Ticket, answer: Answer) {
        if self.submissions[ticket as usize].answer.replace(answer).is_some() {
            self.violation(format!("submission {ticket} was answered twice"));
        }
    }

    /// A node's final log has grown from `start` fragments to `log`.
    pub fn finalized(&mut self, host: usize, log: &[Arc<Fragment>], start: usize) {
        for (place, fragment) in log.iter().enumerate().skip(start) {
            match self.final_log.get(place) {
                None => self.final_log.push(fragment.id().hash),
                Some(hash) if *hash == fragment.id().hash => {}
                Some(_) => return self.violation(format!("node {host} has another final log at {:?}", fragment.id())),
            }
        }
    }

    /// The checks that need the whole settled log. Whatever was saved up to `due` must be in it.
    pub fn judge(&mut self, schedule: &Schedule, settled: &[Arc<Fragment>], due: Position) {
        self.finalized(usize::MAX, settled, 0);
        self.outcome.digest = Some(Hash::tagged("digest", &(&self.final_log, self.submissions.len() as u64)));
        let lies = |slot: Slot| schedule.duty(slot).is_ok_and(|duty| self.liars.contains(&duty.leader));
        let mut found = Vec::new();

        let at: HashMap<Position, Hash> = settled.iter().map(|f| (f.id().position, f.id().hash)).collect();
        let saved = self.receipts.iter().filter(|(id, signers)| signers.len() >= RECEIPTS && id.position <= due);
        for (id, _) in saved.filter(|(id, _)| id.position.slot >= self.signed_off_below) {
            // A different fragment at the same position is a conflict that its signer signed, which the promise exempts.
            if !at.get(&id.position).is_some_and(|hash| *hash == id.hash || lies(id.position.slot)) {
                found.push(format!("saved fragment {id:?} did not settle"));
            }
        }

        let mut places: HashMap<Hash, (u64, Slot)> = HashMap::default();
        for fragment in settled {
            let slot = fragment.header().slot;
            for ((id, transaction), index) in fragment.entries().iter().zip(fragment.header().first_index..) {
                if places.insert(*id, (index, slot)).is_some() || !transaction.is_valid_in(slot) {
                    found.push(format!("entry {index} is a repeat or has expired"));
                }
            }
        }

        let mut sent = HashSet::default();
        let repeated: HashSet<Hash> = self.submissions.iter().map(|s| s.id).filter(|id| !sent.insert(*id)).collect();
        let end = settled.last().map_or(0, |last| last.header().end_index());
        let mut last_index: HashMap<(usize, u32), u64> = HashMap::default();
        for (ticket, Submission { id, connection, answer, .. }) in self.submissions.iter().enumerate() {
            let place = places.get(id).copied();
            match answer {
                Some(Answer::Saved(index, slot)) if *index < end && place.is_none_or(|(at, _)| at != *index) => {
                    let excused =
                        slot.map_or(!self.liars.is_empty(), |slot| lies(slot) || slot < self.signed_off_below);
                    if !excused {
                        found.push(format!("submission {ticket} was promised index {index} and settled at {place:?}"));
                    }
                }
                Some(Answer::Refused(refusal)) if place.is_some() && !repeated.contains(id) => {
                    found.push(format!("submission {ticket} was refused ({refusal}) and ordered"));
                }
                _ => {}
            }
            if let Some((index, _)) = place.filter(|_| !repeated.contains(id) && self.liars.is_empty())
                && last_index.insert(*connection, index).is_some_and(|last| last > index)
            {
                found.push(format!("submission {ticket} overtook an earlier one of its connection"));
            }
        }
        self.outcome.violations.extend(found);
        *self.outcome.counts.entry("transactions settled").or_default() += end;
    }
}
