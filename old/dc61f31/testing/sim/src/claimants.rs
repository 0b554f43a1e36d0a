//! The gateways' shipped claiming logic, with a model of its files and a direct line to the inbox.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_claimant::{Book, Claimant, Given, Unavailable};
use tidewater_inbox::{Outcome, Page, Query, Rejection, Request};
use tidewater_protocol::{Dropped, Machine, Message, Promised};
use tidewater_rules::{
    ArmVote, Backing, Epoch, Fragment, FragmentId, Offence, Position, Promise, PublicKey, SignedBlock, Slot, Vote,
};

use crate::{host::Host, ledger::Ledger, world::World};

/// What one host's claiming threads hold.
pub struct Claiming {
    book: Book,
    claimant: Claimant,
    /// The slots that it has files for.
    slots: Vec<Slot>,
    life: u32,
    /// The promises that the host gave in earlier lives than this one may be forgotten.
    pub remembers_from: u32,
}

#[derive(Default)]
pub struct Claimants(pub BTreeMap<usize, Claiming>);

impl Claiming {
    fn new(host: &Host) -> Claiming {
        let claimant = Claimant::new(host.schedule.clone(), host.key.clone());
        Claiming { book: Book::new(usize::MAX), claimant, slots: Vec::new(), life: host.life, remembers_from: 0 }
    }

    fn hold(&mut self, given: Given) {
        if !self.slots.contains(&given.slot()) {
            self.slots.push(given.slot());
        }
        self.book.hold(Arc::new(given));
    }

    /// After a restart, goes on from what the files have. A promise is synced before it is given out.
    fn follow(&mut self, host: &Host) {
        if self.life == host.life {
            return;
        }
        let old = std::mem::replace(self, Claiming::new(host));
        let has_other_disk = host.troubles.iter().any(|(action, _)| action.loses_record());
        self.remembers_from = if has_other_disk { host.life } else { old.remembers_from };
        for slot in old.slots.into_iter().filter(|_| !has_other_disk) {
            self.book.restore(slot, &old.book.stored(slot));
            self.slots.push(slot);
        }
    }
}

struct Line<'a> {
    ledger: &'a mut Ledger,
    host: &'a Host,
    book: &'a Book,
    unix_ms: u64,
    /// The ledger's answers to what the gateway has submitted.
    outcomes: Vec<Outcome>,
    /// The receipts that it has shared, and with whom.
    shared: Vec<(Vec<PublicKey>, Vec<Vote>)>,
}

fn required<T>(answer: Option<T>) -> Result<T, Unavailable> {
    answer.ok_or_else(|| Unavailable("the ledger lacks it".into()))
}

impl tidewater_claimant::Ledger for Line<'_> {
    fn query(&mut self, query: Query) -> Result<(Arc<SignedBlock>, Page), Unavailable> {
        let block = required(self.ledger.latest())?;
        let answer = required(self.ledger.state.answer(&query))?;
        let page = answer.verify(&query, &block.value).expect("the inbox's answers verify");
        Ok((block, page))
    }

    fn epoch(&mut self, slot: Slot) -> Result<Epoch, Unavailable> {
        required(self.ledger.schedule.epoch(slot).ok().cloned())
    }

    fn settled_promise(&mut self, index: u64) -> Result<Promise, Unavailable> {
        required(self.ledger.settled_promise(index))
    }

    fn settled_from(&mut self, position: Position) -> Result<(Arc<Fragment>, Backing), Unavailable> {
        required(self.ledger.settled_fragment(|header| header.position() >= position))
    }

    fn dropped_arms(&mut self, slot: Slot) -> Vec<ArmVote> {
        let in_memory = || self.host.process.as_ref().map(|process| process.machine.dropped_arms(slot));
        self.book.arms(slot).map(<[ArmVote]>::to_vec).or_else(in_memory).unwrap_or_default()
    }

    fn hidden_slot(&mut self, slot: Slot) -> Result<Option<Arc<Offence>>, Unavailable> {
        Ok(self.ledger.state.hidden_slot(slot).cloned())
    }

    fn share_receipts(&mut self, witnesses: Vec<PublicKey>, receipts: Vec<Vote>) {
        self.shared.push((witnesses, receipts));
    }

    fn receipts(&mut self, fragment: &FragmentId) -> Vec<Vote> {
        self.book.receipts(fragment)
    }

    fn submit(&mut self, request: Request) -> Result<Result<Outcome, Rejection>, Unavailable> {
        let outcome = self.ledger.request(request, self.unix_ms);
        self.outcomes.extend(outcome.clone());
        Ok(outcome)
    }
}

impl World<'_> {
    fn claiming(&mut self, index: usize) -> &mut Claiming {
        let host = &self.hosts[index];
        let claiming = self.claims.gateways.0.entry(index).or_insert_with(|| Claiming::new(host));
        claiming.follow(host);
        claiming
    }

    pub fn hold_arms(&mut self, index: usize, votes: Vec<ArmVote>) {
        self.claiming(index).book.hold_arms(votes);
    }

    pub fn hold_promises(&mut self, index: usize, promised: Promised) {
        if let Some(given) = Given::new(promised.header, promised.backing, &promised.tree, &promised.transactions) {
            self.claiming(index).hold(given);
        }
    }

    pub fn hold_dropped(&mut self, index: usize, dropped: Vec<Dropped>) {
        for Dropped { fragment, backing, receipt } in dropped {
            self.oracle.count(if receipt.is_some() { "lost fragment in doubt" } else { "lost saved fragment held" });
            if let Some(Vote { fragment, signer, .. }) = receipt {
                self.claims.pooled.entry(fragment).or_default().push(signer);
            }
            let host = &mut self.hosts[index];
            if let Some(receipt) = receipt.filter(|_| !host.lied) {
                let is_stored = host.disk.fragment(&receipt.fragment.hash).is_some();
                if !is_stored || host.statements.add(&Message::Vote(receipt)).is_some() {
                    self.oracle.violation(format!("honest node {index} pooled a false receipt: {receipt:?}"));
                }
            }
            Given::held(&fragment, backing, receipt).into_iter().for_each(|given| self.claiming(index).hold(given));
        }
    }

    pub fn hold_receipts(&mut self, index: usize, receipts: Vec<Vote>) {
        self.claiming(index).book.hold_receipts(&receipts);
    }

    /// Gives each honest gateway that can reach the ledger a round of claiming.
    pub fn let_gateways_claim(&mut self) {
        let unix_ms = self.unix_ms();
        let (mut outcomes, mut shared) = (Vec::new(), Vec::new());
        for (index, claiming) in &mut self.claims.gateways.0 {
            let host = &self.hosts[*index];
            claiming.follow(host);
            if host.lied || !host.is_online() {
                continue;
            }
            let log = &host.disk.log;
            claiming.book.review(host.disk.checkpoint().position(), |header| {
                let place = log.partition_point(|fragment| fragment.id().position < header.position());
                log.get(place).is_some_and(|fragment| fragment.header().header == *header)
            });
            claiming.book.note_settled(self.ledger.state.block().map_or(Slot(0), |block| block.tip.position.slot));
            let suspects = claiming.book.suspects();
            let (ledger, book, mut released) = (&mut self.ledger, &claiming.book, Vec::new());
            let mut line = Line { ledger, host, book, unix_ms, outcomes: Vec::new(), shared: Vec::new() };
            // Only a ledger with no block yet has no answer here.
            _ = claiming.claimant.round(&mut line, &suspects, |given| released.push(given.clone()));
            outcomes.extend(line.outcomes.into_iter().map(|outcome| (*index, outcome)));
            shared.extend(line.shared.into_iter().map(|sent| (*index, sent)));
            released.iter().for_each(|given| claiming.book.release(given));
        }
        for (index, (witnesses, receipts)) in shared {
            self.send(index, &witnesses, Message::Receipts(receipts));
        }
        for (index, outcome) in outcomes {
            self.trace(format_args!("node {index} for its users: {outcome:?}"));
            match outcome {
                Outcome::Slashed(_) => self.oracle.count("slashing"),
                Outcome::Charged(_) => self.oracle.count("charge"),
                Outcome::Claims(verdicts) => {
                    self.oracle.add("claim by a gateway", verdicts.iter().flatten().count() as u64);
                }
                _ => {}
            }
        }
    }
}
