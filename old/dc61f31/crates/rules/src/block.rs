//! What the base ledger signs: blocks and epochs.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, ChainId, Epoch, FragmentId, Hash, Invalid, Purpose, Queue, Schedule, SecretKey, Signature, Slot, Verify,
    error::{require, require_count},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// The first block has height 1, and the chain id as its parent.
    pub height: u64,
    pub time_ms: u64,
    pub parent: Hash,
    /// The last fragment settled, by this block or an earlier one.
    pub tip: FragmentId,
    /// The length of the settled log.
    pub settled: u64,
    /// How many fragments this block settles.
    pub fragment_count: u32,
    /// The Merkle root of their headers' hashes.
    pub fragments_root: Hash,
    /// Commits to the registry, the balances and the slashings after this block.
    pub state_root: Hash,
    /// Absent until the first message is queued.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queue: Option<Queue>,
}

impl Block {
    /// Whether the settled log has moved past `slot` and is still too short to have entry `index`.
    pub fn leaves_vacant(&self, slot: Slot, index: u64) -> bool {
        self.tip.position.slot > slot && self.settled <= index
    }
}

/// Something that a majority of the ledger's replicas sign once it is committed.
pub trait LedgerStatement: BorshSerialize + Sized {
    const TAG: &str;
    const PURPOSE: Purpose;

    fn hash(&self) -> Hash {
        Hash::tagged(Self::TAG, self)
    }

    fn sign(&self, chain: &ChainId, key: &SecretKey) -> Signature {
        key.sign(Self::PURPOSE, chain, &self.hash().0)
    }

    fn check(&self) -> Result<(), Invalid> {
        Ok(())
    }
}

impl LedgerStatement for Block {
    const TAG: &str = "block";
    const PURPOSE: Purpose = Purpose::Block;
}

impl LedgerStatement for Epoch {
    const TAG: &str = "epoch";
    const PURPOSE: Purpose = Purpose::Epoch;

    fn check(&self) -> Result<(), Invalid> {
        self.validate()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LedgerSigned<T> {
    pub value: T,
    /// Each with its replica's place in the genesis file, in ascending order.
    pub signatures: Vec<(u32, Signature)>,
}

pub type SignedBlock = LedgerSigned<Block>;
pub type SignedEpoch = LedgerSigned<Epoch>;

impl<T: LedgerStatement> Verify for LedgerSigned<T> {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        let (genesis, digest) = (schedule.genesis(), self.value.hash());
        require(self.signatures.is_sorted_by(|a, b| a.0 < b.0), "replicas must be distinct and ascending")?;
        require_count(self.signatures.len(), genesis.ledger_majority())?;
        for &(replica, signature) in &self.signatures {
            let replica = genesis.ledger.get(replica as usize).ok_or(Invalid::Malformed("no such ledger replica"))?;
            batch.push(T::PURPOSE, replica.key, digest.0.to_vec(), signature);
        }
        self.value.check()
    }
}
