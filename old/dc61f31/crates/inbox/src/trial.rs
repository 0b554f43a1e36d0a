//! A trial draw, which shows how a set would fare before it is published.

use tidewater_rules::{Draw, Duty, Epoch, GatewayId, Hash, Member, Slot, WitnessRule};

/// A trial has at least this many slots, and gives every member the same number of turns.
const TRIAL_SLOTS: usize = 128;

pub(crate) struct Trial(Vec<Duty>);

impl Trial {
    /// The seed is fixed, so that a newcomer gains nothing by being tried again in each epoch.
    pub fn of(rules: u32, members: Vec<Member>) -> Trial {
        let end_slot = Slot(TRIAL_SLOTS.next_multiple_of(members.len()) as u64);
        let draw = Draw::under(
            rules,
            Epoch { number: 0, first_slot: Slot(0), end_slot, seed: Hash::ZERO, members, terms: None },
        );
        Trial(Slot(0).until(end_slot).map(|slot| *draw.duty(slot)).collect())
    }

    pub fn slots(&self) -> usize {
        self.0.len()
    }

    pub fn rule(&self) -> WitnessRule {
        self.0[0].rule
    }

    pub fn duties_of(&self, id: GatewayId) -> usize {
        self.0.iter().filter(|duty| duty.involves(id)).count()
    }

    /// How many of its slots the gateways that are up can run.
    pub fn runs(&self, is_up: impl Fn(GatewayId) -> bool) -> usize {
        let can_run = |duty: &&Duty| {
            is_up(duty.leader) && duty.witnesses.iter().filter(|id| is_up(**id)).count() >= duty.rule.receipts
        };
        self.0.iter().filter(can_run).count()
    }
}
