//! All that a gateway keeps for one slot, and which slots it keeps anything for.
//!
//! A slot's leader and witnesses can fill only that slot's [`Round`], so a liar spoils no slot but its own. A message
//! about a slot with no round is dropped at one door, in `receive.rs`.
//!
//! | Round | Begins | Ends |
//! | --- | --- | --- |
//! | coming | when an honest gateway wants the slot to run, or its opening shows it armed | when it runs or is passed |
//! | running | with the slot's first saved fragment | with a later slot's |
//! | previous | then, for the last fragments, receipts and checkpoint votes | with the next handoff |

pub(super) mod collector;
pub(super) mod copies;
pub(super) mod grant;
pub(super) mod intake;
pub(super) mod leader;
mod outliner;
mod pieces;
mod publisher;
mod waiting;

use std::{collections::BTreeMap, sync::Arc};

use tidewater_rules::{Duty, Fragment, FragmentId, Header, Position, Slot, VoteKind};
use tidewater_safety::Tally;

use self::{collector::Collector, copies::Copies, grant::Grant, intake::Intake, leader::Leader};
use super::{voter::CheckpointRequests, witness::Proposals};
use crate::{Moment, context::Context, dealing::Gathering};

/// Gateways that disagree on who is up wish for a few different slots at once.
const MAX_COMING: usize = 4;

pub(super) struct Round {
    pub duty: Duty,
    /// As its leader: what gateways have forwarded, how much of it may be ordered, and the signer once the slot is open.
    pub intake: Intake,
    pub grant: Grant,
    pub leader: Option<Leader>,
    /// As a witness: the gateways' copies, and the fragments that await a receipt.
    pub copies: Copies,
    pub gathering: Gathering,
    pub proposals: Proposals,
    /// As either: the receipts, and the answers that wait for them.
    pub receipts: Tally,
    pub collector: Collector,
    /// As any gateway: the checkpoints that its leader has asked for, the votes on them, and its closing.
    pub checkpoint_requests: CheckpointRequests,
    pub checkpoint_votes: Tally,
    pub closing: Option<Header>,
}

impl Round {
    fn new(duty: Duty, quorum: usize) -> Round {
        Round {
            duty,
            intake: Intake::default(),
            grant: Grant::new(0),
            leader: None,
            copies: Copies::default(),
            gathering: Gathering::default(),
            proposals: Proposals::default(),
            receipts: Tally::new(VoteKind::Receipt, duty.rule.receipts),
            collector: Collector::default(),
            checkpoint_requests: CheckpointRequests::default(),
            checkpoint_votes: Tally::new(VoteKind::Checkpoint, quorum),
            closing: None,
        }
    }

    pub fn tally(&mut self, kind: VoteKind) -> &mut Tally {
        match kind {
            VoteKind::Receipt => &mut self.receipts,
            VoteKind::Checkpoint => &mut self.checkpoint_votes,
        }
    }

    fn deadline(&self) -> Moment {
        self.copies.deadline().min(self.leader.as_ref().map_or(Moment::NEVER, Leader::deadline))
    }
}

#[derive(Default)]
pub(super) struct Rounds {
    live: BTreeMap<Slot, Round>,
    running: Slot,
}

impl Rounds {
    /// Makes `running` the running round. The one that ran before stays, but orders nothing more.
    pub fn follow(&mut self, ctx: &Context, running: Slot) {
        if running != self.running {
            let previous = self.live.remove_entry(&self.running);
            self.live = self.live.split_off(&running);
            if let Some((slot, round)) = previous {
                let (intake, proposals) = Default::default();
                self.live.insert(slot, Round { intake, proposals, ..round });
            }
            self.running = running;
        }
        self.begin(ctx, running);
    }

    /// The round of a slot that runs or that the caller knows to be coming. `None` if it is past or not scheduled.
    pub fn begin(&mut self, ctx: &Context, slot: Slot) -> Option<&mut Round> {
        if slot >= self.running && !self.live.contains_key(&slot) {
            let round = Round::new(ctx.duty(slot)?, ctx.schedule.epoch(slot).ok()?.quorum());
            self.live.insert(slot, round);
            let mut coming = self.live.range(self.running + 1..).map(|(slot, _)| *slot);
            if let Some(overtaken) = coming.nth_back(MAX_COMING) {
                self.live.remove(&overtaken);
            }
        }
        self.live.get_mut(&slot)
    }

    pub fn get(&self, slot: Slot) -> Option<&Round> {
        self.live.get(&slot)
    }

    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut Round> {
        self.live.get_mut(&slot)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Slot, &mut Round)> {
        self.live.iter_mut().map(|(slot, round)| (*slot, round))
    }

    pub fn highest(&self) -> Slot {
        self.live.last_key_value().map_or(Slot(0), |(slot, _)| *slot)
    }

    /// The slot that this gateway has opened and not yet left.
    pub fn leader(&self) -> Option<&Leader> {
        self.live.values().find_map(|round| round.leader.as_ref())
    }

    pub fn leader_mut(&mut self) -> Option<&mut Leader> {
        self.live.values_mut().find_map(|round| round.leader.as_mut())
    }

    pub fn take_leader(&mut self) -> Option<Leader> {
        self.live.values_mut().find_map(|round| round.leader.take())
    }

    pub fn saved(&mut self, fragments: &[Arc<Fragment>]) {
        for fragment in fragments {
            self.live.entry(fragment.header().slot).and_modify(|round| round.gathering.saved(fragment.size()));
        }
    }

    pub fn forget_through(&mut self, root: Position) {
        let is_open = |id: &FragmentId| id.position > root;
        for round in self.live.values_mut() {
            round.collector.retain(is_open);
            round.receipts.retain(is_open);
            round.checkpoint_votes.retain(is_open);
        }
    }

    pub fn deadline(&self) -> Moment {
        self.live.values().map(Round::deadline).min().unwrap_or(Moment::NEVER)
    }
}
