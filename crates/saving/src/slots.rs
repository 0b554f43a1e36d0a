//! All that a gateway keeps for one slot, and which slots it keeps anything for.
//!
//! A slot's leader and witnesses can fill only that slot's [`SlotState`], so a liar spoils no slot but its own. A message
//! about a slot with no state is dropped at one door, in `receive.rs`.
//!
//! | Slot | Begins | Ends |
//! | --- | --- | --- |
//! | coming | when an honest gateway wants the slot to run, or its opening shows it armed | when it runs or is passed |
//! | running | with the slot's first saved fragment | with a later slot's |
//! | previous | then, for the last fragments, receipts and checkpoint votes | with the next handoff |

use std::{collections::BTreeMap, sync::Arc};

use tidewater_rules::{Duty, Fragment, FragmentId, Header, Position, Slot, VoteKind};
use tidewater_safety::Tally;

use crate::{
    Context,
    aggregate::Aggregator,
    checkpoint::CheckpointRequests,
    leader::{intake::Intake, proposal_window::ProposalWindow, propose::Leader},
    route::{coded::Reassembly, hub::Hub},
    witness::{rebuild::Copies, receipt::Proposals},
};
use tidewater_time::Moment;

/// Gateways that disagree on who is up wish for a few different slots at once.
const MAX_COMING: usize = 4;

pub(crate) struct SlotState {
    pub duty: Duty,
    /// As its leader: what gateways have forwarded, how much of it may be ordered, and the signer once the slot is open.
    pub intake: Intake,
    pub proposal_window: ProposalWindow,
    pub leader: Option<Leader>,
    /// As a witness: the gateways' copies, and the fragments that await a receipt.
    pub copies: Copies,
    pub reassembly: Reassembly,
    pub proposals: Proposals,
    /// As a witness too: the batches that it pools for its neighbours.
    pub hub: Hub,
    /// As leader or witness: the receipts, and the answers that wait for them.
    pub receipts: Tally,
    pub aggregator: Aggregator,
    /// As any gateway: the checkpoints that its leader has asked for, the votes on them, and its closing.
    pub checkpoint_requests: CheckpointRequests,
    pub checkpoint_votes: Tally,
    pub closing: Option<Header>,
}

impl SlotState {
    fn new(duty: Duty, quorum: usize) -> SlotState {
        SlotState {
            duty,
            intake: Intake::default(),
            proposal_window: ProposalWindow::new(0),
            leader: None,
            copies: Copies::default(),
            reassembly: Reassembly::default(),
            proposals: Proposals::default(),
            hub: Hub::default(),
            receipts: Tally::new(VoteKind::Receipt, duty.rule.receipts),
            aggregator: Aggregator::default(),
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
        self.copies
            .deadline()
            .min(self.hub.deadline())
            .min(self.leader.as_ref().map_or(Moment::NEVER, Leader::deadline))
    }
}

#[derive(Default)]
pub(crate) struct Slots {
    live: BTreeMap<Slot, SlotState>,
    running: Slot,
}

impl Slots {
    /// Makes `running` the running slot. The one that ran before stays, but orders nothing more.
    pub fn follow(&mut self, ctx: &Context, running: Slot) {
        if running != self.running {
            let previous = self.live.remove_entry(&self.running);
            self.live = self.live.split_off(&running);
            if let Some((slot, state)) = previous {
                let (intake, proposals, hub) = Default::default();
                self.live.insert(slot, SlotState { intake, proposals, hub, ..state });
            }
            self.running = running;
        }
        self.begin(ctx, running);
    }

    /// The state of a slot that runs or that the caller knows to be coming. `None` if it is past or not scheduled.
    pub fn begin(&mut self, ctx: &Context, slot: Slot) -> Option<&mut SlotState> {
        if slot >= self.running && !self.live.contains_key(&slot) {
            let state = SlotState::new(ctx.duty(slot)?, ctx.schedule.epoch(slot).ok()?.quorum());
            self.live.insert(slot, state);
            let mut coming = self.live.range(self.running + 1..).map(|(slot, _)| *slot);
            if let Some(overtaken) = coming.nth_back(MAX_COMING) {
                self.live.remove(&overtaken);
            }
        }
        self.live.get_mut(&slot)
    }

    pub fn get(&self, slot: Slot) -> Option<&SlotState> {
        self.live.get(&slot)
    }

    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut SlotState> {
        self.live.get_mut(&slot)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Slot, &mut SlotState)> {
        self.live.iter_mut().map(|(slot, state)| (*slot, state))
    }

    pub fn highest(&self) -> Slot {
        self.live.last_key_value().map_or(Slot(0), |(slot, _)| *slot)
    }

    /// The slot that this gateway has opened and not yet left.
    pub fn leader(&self) -> Option<&Leader> {
        self.live.values().find_map(|state| state.leader.as_ref())
    }

    pub fn leader_mut(&mut self) -> Option<&mut Leader> {
        self.live.values_mut().find_map(|state| state.leader.as_mut())
    }

    pub fn take_leader(&mut self) -> Option<Leader> {
        self.live.values_mut().find_map(|state| state.leader.take())
    }

    pub fn saved(&mut self, fragments: &[Arc<Fragment>]) {
        for fragment in fragments {
            self.live.entry(fragment.header().slot).and_modify(|state| state.reassembly.saved(fragment.size()));
        }
    }

    pub fn forget_through(&mut self, root: Position) {
        let is_open = |id: &FragmentId| id.position > root;
        for state in self.live.values_mut() {
            state.aggregator.retain(is_open);
            state.receipts.retain(is_open);
            state.checkpoint_votes.retain(is_open);
        }
    }

    pub fn deadline(&self) -> Moment {
        self.live.values().map(SlotState::deadline).min().unwrap_or(Moment::NEVER)
    }
}
