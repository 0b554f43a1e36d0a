//! Holds what an honest gateway signs against all that it has signed before, whether or not any peer gets both.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_protocol::Message;
use tidewater_rules::{ArmVote, Offence, SignedSeal, Slot, Statement, Vote, VoteKind};

#[derive(Default)]
pub struct Statements {
    /// The highest of each kind in each slot.
    votes: BTreeMap<(Slot, VoteKind), Vote>,
    arms: Vec<ArmVote>,
    /// The first for each slot and life, which has the lowest floor.
    seals: BTreeMap<(Slot, Slot), Arc<SignedSeal>>,
}

fn denial(seal: &Arc<SignedSeal>, denied: Statement) -> Option<Offence> {
    denied.convicts(seal).then(|| Offence::FalseSeal { seal: seal.clone(), denied, loss: None })
}

impl Statements {
    /// Notes a message that the gateway sends, and gives the proof that it makes with an earlier one.
    pub fn add(&mut self, message: &Message) -> Option<Offence> {
        let statement = match message {
            Message::Vote(vote) => {
                let highest = self.votes.entry((vote.fragment.position.slot, vote.kind)).or_insert(*vote);
                let fork = Box::default();
                let pair = Offence::ConflictingReceipts { low: *highest, high: *vote, fork };
                *highest = std::cmp::max_by_key(*highest, *vote, |vote| vote.fragment.position);
                if pair.is_contradiction() {
                    return Some(pair);
                }
                Statement::Vote(*vote)
            }
            Message::Arm(vote) if !self.arms.contains(vote) => {
                self.arms.push(*vote);
                let pairs = self.arms.iter().flat_map(|other| [(*other, *vote), (*vote, *other)]);
                let mut pairs = pairs.map(|(armed, denial)| Offence::ConflictingArms { armed, denial });
                if let Some(pair) = pairs.find(Offence::is_contradiction) {
                    return Some(pair);
                }
                Statement::Arm(*vote)
            }
            Message::Seal(seal) => {
                self.seals.entry((seal.slot, seal.restarted_below)).or_insert_with(|| seal.clone());
                let votes = self.votes.values().copied().map(Statement::Vote);
                return votes.chain(self.arms.iter().copied().map(Statement::Arm)).find_map(|vote| denial(seal, vote));
            }
            _ => return None,
        };
        self.seals.range((statement.slot() + 1, Slot(0))..).find_map(|(_, seal)| denial(seal, statement))
    }
}
