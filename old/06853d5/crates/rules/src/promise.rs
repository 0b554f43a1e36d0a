//! Preconfirmations: the evidence that a transaction has a position.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, Certificate, Hash, Header, Invalid, Schedule, SignedBlock, SignedHeader, Verify, error::require, merkle,
};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    /// The leader promised a position.
    Signed,
    /// Five witnesses have synced it, or a checkpoint covers it.
    Saved,
    /// A quorum holds it, and no handoff can drop it.
    Final,
    /// It is on the base ledger.
    Settled,
}

/// What stands behind a fragment, beyond its leader's signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Backing {
    None,
    /// A certificate on the fragment or on a descendant, with the headers strictly between the two, oldest first.
    Certificate {
        links: Vec<Header>,
        certificate: Arc<Certificate>,
    },
    /// The block that settled the fragment, and the Merkle path of the fragment's hash from place `offset`.
    Block {
        block: Arc<SignedBlock>,
        offset: u32,
        path: Vec<Hash>,
    },
}

impl Backing {
    /// The level that it shows, if it verifies.
    pub fn level(&self) -> Level {
        match self {
            Backing::None => Level::Signed,
            Backing::Certificate { certificate, .. } if certificate.is_checkpoint() => Level::Final,
            Backing::Certificate { .. } => Level::Saved,
            Backing::Block { .. } => Level::Settled,
        }
    }

    /// Checks that it backs `fragment`, whose own signature is added to `batch` as well.
    pub fn collect(&self, fragment: &SignedHeader, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        match self {
            Backing::None => {}
            Backing::Certificate { links, certificate } if certificate.header == *fragment && links.is_empty() => {
                return certificate.collect(schedule, batch);
            }
            Backing::Certificate { links, certificate } => {
                let chain = [&fragment.header].into_iter().chain(links).chain([&certificate.header.header]);
                require(chain.is_sorted_by(|parent, child| child.follows(parent)), "the links are not consecutive")?;
                require(certificate.covers(fragment), "receipts of a later slot do not save a fragment")?;
                certificate.collect(schedule, batch)?;
            }
            Backing::Block { block, offset, path } => {
                let (root, count) = (&block.value.fragments_root, block.value.fragment_count as usize);
                let included = merkle::includes(root, count, *offset as usize, &fragment.hash(), path);
                require(included, "the block does not settle the fragment")?;
                block.collect(schedule, batch)?;
            }
        }
        fragment.collect(schedule, batch)
    }
}

/// "Transaction `id` is entry `index` of the log."
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Promise {
    pub id: Hash,
    pub index: u64,
    pub fragment: SignedHeader,
    /// The Merkle path from `id` to the fragment's entries root.
    pub path: Vec<Hash>,
    pub backing: Backing,
}

impl Promise {
    pub fn level(&self) -> Level {
        self.backing.level()
    }

    /// The part of verification that differs between two promises from one fragment.
    pub fn check_inclusion(&self) -> Result<(), Invalid> {
        let (root, count) = (&self.fragment.entries_root, self.fragment.count as usize);
        let offset = self.index.checked_sub(self.fragment.first_index).and_then(|offset| usize::try_from(offset).ok());
        let included = offset.is_some_and(|offset| merkle::includes(root, count, offset, &self.id, &self.path));
        require(included, "the fragment does not hold the transaction at that index")
    }
}

impl Verify for Promise {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        self.check_inclusion()?;
        self.backing.collect(&self.fragment, schedule, batch)
    }
}
