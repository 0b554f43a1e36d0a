//! The simulated base ledger: the shipped inbox, which works while a majority of its replicas are in touch.
//!
//! Raft does not run, and the replicas' clocks are right. A replica that has lost its disk counts again as soon as it is back.

use std::sync::Arc;

use anyhow::{Context, Result};
use tidewater_client::Verifier;
use tidewater_inbox::{Action as Order, Outcome, Page, Query, Rejection, Request};
use tidewater_node::Role;
use tidewater_rules::{Block, Certificate, Hash, Position, SecretKey, Segment, Slot};
use tidewater_sim::Ledger;

use super::{EPOCH_MS, MS, Nanos, host::Host, hosts::Hosts};
use crate::{cluster::Layout, scenario::Action};

/// From the loss of a leader until another is elected: the mean of Raft's election timeouts.
const ELECTION: Nanos = 750 * MS;

pub struct Replicas {
    pub ledger: Ledger,
    /// Each with the time at which it was sealed.
    pub blocks: Vec<(Nanos, Block)>,
    /// That of each batch.
    pub checkpoints: Vec<Arc<Certificate>>,
    /// The replicas' hosts, which come first in a layout, so that a host's number is its replica's.
    pub hosts: std::ops::Range<usize>,
    leader: Option<usize>,
    /// Since when a majority has been without a leader.
    electing_since: Option<Nanos>,
    seed: u64,
}

/// Whether two hosts can talk.
pub fn in_touch(one: &Host, other: &Host) -> bool {
    let hears = |from: &Host, to: &Host| from.is_responsive() && !from.has(Action::Mute) && from.is_open_to(to.number);
    hears(one, other) && hears(other, one)
}

/// The ledger's clock.
pub fn unix_ms(now: Nanos) -> u64 {
    EPOCH_MS + now / MS
}

impl Replicas {
    pub fn new(layout: &Layout) -> Replicas {
        let keys: Vec<SecretKey> = layout.with_role(Role::Ledger).map(|replica| replica.key.clone()).collect();
        Replicas {
            hosts: 0..keys.len(),
            ledger: Ledger::replicated(layout.genesis.clone(), keys),
            blocks: Vec::new(),
            checkpoints: Vec::new(),
            leader: None,
            electing_since: None,
            seed: layout.scenario.seed,
        }
    }

    pub fn leader(&self) -> Option<usize> {
        self.leader
    }

    pub fn latest(&self) -> Option<&Block> {
        self.ledger.state.block()
    }

    pub fn settled_position(&self) -> Position {
        self.latest().map(|block| block.tip.position).unwrap_or_default()
    }

    /// Keeps or elects a leader, and seals a block if one is due. `verifier` is given its epochs.
    pub fn tend(&mut self, hosts: &Hosts, verifier: &Verifier) {
        let now = hosts.now();
        let stores = |replica: &&Host| replica.is_responsive() && !replica.has(Action::FullDisk);
        let able: Vec<&Host> = self.hosts.clone().map(|replica| &hosts[replica]).filter(stores).collect();
        let can_lead = |replica: &&&Host| {
            let with_it = able.iter().filter(|other| other.number == replica.number || in_touch(replica, other));
            with_it.count() >= self.ledger.schedule.genesis().ledger_majority()
        };
        let candidates: Vec<usize> = able.iter().filter(can_lead).map(|replica| replica.number).collect();
        self.leader.take_if(|leader| !candidates.contains(leader));
        if self.leader.is_some() || candidates.is_empty() {
            self.electing_since = None;
        } else if now >= *self.electing_since.get_or_insert(now) + ELECTION {
            self.leader = Some(candidates[0]);
        }
        let known_slots = self.ledger.schedule.end_slot();
        let entropy = Hash::tagged("simulated entropy", &(self.seed, self.ledger.state.height()));
        if self.leader.is_some() && self.ledger.seal(entropy, unix_ms(now)).is_some() {
            self.blocks.extend(self.latest().map(|block| (now, *block)));
            for epoch in self.ledger.schedule.epochs().filter(|epoch| epoch.first_slot >= known_slots) {
                verifier.add_epoch(self.ledger.sign(epoch.clone())).expect("the replicas have signed it");
            }
        }
    }

    /// Takes a batch that the leader of `slot` has uploaded.
    pub fn post(&mut self, key: &SecretKey, slot: Slot, batch: Segment, now: Nanos) -> Result<(), Rejection> {
        let checkpoint = batch.certificates.last().cloned();
        self.ledger.post_for(slot, key, batch, unix_ms(now))?;
        self.checkpoints.extend(checkpoint);
        Ok(())
    }

    pub fn submit(&mut self, request: Request, now: Nanos) -> Result<Outcome> {
        self.leader.context("the ledger has no leader")?;
        Ok(self.ledger.request(request, unix_ms(now))?)
    }

    pub fn order(&mut self, key: &SecretKey, order: Order, now: Nanos) -> Result<Outcome> {
        let nonce = self.ledger.state.account(&key.public()).map_or(0, |account| account.nonce);
        let id = tidewater_inbox::OrderId { since: nonce, random: unix_ms(now) };
        match self.submit(Request::named_order(self.ledger.schedule.chain(), key, id, nonce, order), now)? {
            Outcome::Refused(rejection) => Err(rejection.into()),
            outcome => Ok(outcome),
        }
    }

    pub fn query(&self, query: Query) -> Result<(Block, Page)> {
        let (block, answer) =
            self.latest().zip(self.ledger.state.answer(&query)).context("the ledger has no block yet")?;
        Ok((*block, answer.verify(&query, block)?))
    }

    /// The settled fragments from `first` to the end of its batch, with that batch's checkpoint.
    pub fn batch_from(&self, first: Position) -> Option<Segment> {
        let checkpoint = self.checkpoints.get(self.checkpoints.partition_point(|known| known.position() < first))?;
        let settled = &self.ledger.log[..self.ledger.settled];
        let start = settled.partition_point(|fragment| fragment.id().position < first);
        let end = settled.partition_point(|fragment| fragment.id().position <= checkpoint.position());
        (start < end)
            .then(|| Segment { fragments: settled[start..end].to_vec(), certificates: vec![checkpoint.clone()] })
    }
}
