//! What an engine owes on the ledger, and how that is proved.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, Invalid, PublicKey, Slot, error::require, merkle::Tree};

/// An engine's order to pay out of the deposits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Withdrawal {
    /// Its place among all the engine's withdrawals, from 0. The ledger pays each number once.
    pub number: u64,
    pub to: PublicKey,
    pub amount: u64,
}

impl Withdrawal {
    /// Refuses one that the ledger would never pay. An engine calls this before it takes the money from its user.
    pub fn check(&self) -> Result<(), Invalid> {
        require(self.amount > 0, "the amount is zero")?;
        require(!self.to.is_weak(), "the receiving key has small order, so anyone can sign for it")
    }

    fn leaf(&self) -> Hash {
        Hash::tagged("withdrawal", self)
    }
}

/// Where an engine stands after the feed's block of `slot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EngineResult {
    pub slot: Slot,
    /// The engine's own commitment to its state. The ledger only shows it.
    pub state_root: Hash,
    /// How many withdrawals there have been since the chain began, and their Merkle root.
    pub count: u64,
    pub withdrawals_root: Hash,
}

/// Shows a withdrawal among the first `count`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WithdrawalProof {
    pub withdrawal: Withdrawal,
    pub count: u64,
    pub path: Vec<Hash>,
}

impl WithdrawalProof {
    /// The [`EngineResult::withdrawals_root`] that it leads to.
    pub fn root(&self) -> Result<Hash, Invalid> {
        let place = usize::try_from(self.count).ok().zip(usize::try_from(self.withdrawal.number).ok());
        let tree = place.and_then(|(count, at)| Tree::from_run(count, at, &[self.withdrawal.leaf()], &self.path));
        tree.map(|tree| tree.root()).ok_or(Invalid::Malformed("the proof's path does not fit its number and count"))
    }
}

/// All of an engine's withdrawals so far. It gives the root of any prefix, and proofs under that, in logarithmic time.
#[derive(Clone, Debug, Default)]
pub struct WithdrawalList {
    withdrawals: Vec<Withdrawal>,
    /// Level `n` has the roots of the whole subtrees of 2^n leaves.
    levels: Vec<Vec<Hash>>,
}

impl WithdrawalList {
    pub fn count(&self) -> u64 {
        self.withdrawals.len() as u64
    }

    /// Adds all of them, or none.
    pub fn extend(&mut self, next: &[Withdrawal]) -> Result<(), Invalid> {
        let follows = next.iter().zip(self.count()..).all(|(withdrawal, number)| withdrawal.number == number);
        require(follows, "withdrawals must be numbered from 0, with no gap or repeat")?;
        next.iter().for_each(|withdrawal| self.push(*withdrawal));
        Ok(())
    }

    fn push(&mut self, withdrawal: Withdrawal) {
        self.withdrawals.push(withdrawal);
        let mut node = withdrawal.leaf();
        for level in &mut self.levels {
            level.push(node);
            let ([.., left, right], 0) = (&level[..], level.len() % 2) else { return };
            node = crate::merkle::root(&[*left, *right]);
        }
        self.levels.push(vec![node]);
    }

    /// The root of the first `count`, if it has so many.
    pub fn root(&self, count: u64) -> Option<Hash> {
        (count <= self.count()).then(|| self.node(self.levels.len(), 0, count as usize).unwrap_or(Hash::ZERO))
    }

    /// Shows withdrawal `number` among the first `count`.
    pub fn prove(&self, number: u64, count: u64) -> Option<WithdrawalProof> {
        (number < count && count <= self.count()).then(|| {
            let sibling = |level| self.node(level, (number as usize >> level) ^ 1, count as usize);
            let path = (0..self.levels.len()).filter_map(sibling).collect();
            WithdrawalProof { withdrawal: self.withdrawals[number as usize], count, path }
        })
    }

    /// The node at `place` on `level` of the tree over the first `count`, unless it lies beyond those.
    fn node(&self, level: usize, place: usize, count: usize) -> Option<Hash> {
        if place << level >= count {
            return None;
        }
        if (place + 1) << level <= count {
            return Some(self.levels[level][place]);
        }
        let children = [2 * place, 2 * place + 1].into_iter().filter_map(|child| self.node(level - 1, child, count));
        Some(crate::merkle::root(&Vec::from_iter(children)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_gives_the_roots_and_paths_of_the_plain_tree_for_every_prefix() {
        let all = Vec::from_iter((0..35).map(|number| Withdrawal { number, to: PublicKey([7; 32]), amount: number }));
        let (leaves, mut list) = (Vec::from_iter(all.iter().map(Withdrawal::leaf)), WithdrawalList::default());
        for (length, next) in all.iter().enumerate() {
            for count in 0..=length {
                let tree = Tree::new(&leaves[..count]);
                assert_eq!(list.root(count as u64), Some(tree.root()));
                for number in 0..count {
                    let proof = list.prove(number as u64, count as u64).unwrap();
                    assert_eq!((proof.root(), proof.path), (Ok(tree.root()), tree.path(number..number + 1)));
                }
                assert_eq!(list.prove(count as u64, count as u64), None);
            }
            assert_eq!((list.root(next.number + 1), list.prove(0, next.number + 1)), (None, None));
            assert!(list.extend(&[*next, *next]).is_err());
            list.extend(&[*next]).unwrap();
        }
    }
}
