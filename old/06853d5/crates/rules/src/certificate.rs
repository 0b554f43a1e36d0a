//! Receipts and checkpoint votes, and the certificates that they add up to.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Batch, ChainId, FragmentId, GatewayId, Header, Invalid, Position, Purpose, RECEIPTS, Schedule, SecretKey,
    Signature, SignedHeader, Slot, Verify, encode,
    error::{require, require_count},
};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum VoteKind {
    /// A witness has synced the fragment and its ancestors.
    Receipt,
    /// A gateway has synced the log up to a saved fragment, and has not sealed its slot.
    Checkpoint,
}

impl VoteKind {
    fn purpose(self) -> Purpose {
        match self {
            VoteKind::Receipt => Purpose::Receipt,
            VoteKind::Checkpoint => Purpose::Checkpoint,
        }
    }

    /// How many votes make a certificate in `slot`.
    pub fn needed(self, schedule: &Schedule, slot: Slot) -> Result<usize, Invalid> {
        Ok(match self {
            VoteKind::Receipt => RECEIPTS,
            VoteKind::Checkpoint => schedule.epoch(slot)?.quorum(),
        })
    }

    fn check_signer(self, schedule: &Schedule, slot: Slot, signer: GatewayId) -> Result<(), Invalid> {
        let entitled = match self {
            VoteKind::Receipt => schedule.duty(slot)?.witnesses.contains(&signer),
            VoteKind::Checkpoint => schedule.epoch(slot)?.member(signer).is_some(),
        };
        if entitled { Ok(()) } else { Err(Invalid::WrongSigner(signer)) }
    }
}

/// One receipt or checkpoint vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Vote {
    pub kind: VoteKind,
    pub fragment: FragmentId,
    pub signer: GatewayId,
    pub signature: Signature,
}

impl Vote {
    pub fn sign(chain: &ChainId, key: &SecretKey, signer: GatewayId, kind: VoteKind, fragment: FragmentId) -> Vote {
        Vote { kind, fragment, signer, signature: key.sign(kind.purpose(), chain, &encode(&fragment)) }
    }
}

impl Verify for Vote {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        self.kind.check_signer(schedule, self.fragment.position.slot, self.signer)?;
        batch.push(self.kind.purpose(), schedule.key(self.signer)?, encode(&self.fragment), self.signature);
        Ok(())
    }
}

/// Five receipts, which make a fragment saved, or a quorum of checkpoint votes, which make it final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Certificate {
    pub kind: VoteKind,
    pub header: SignedHeader,
    /// In order of signer.
    pub signatures: Vec<(GatewayId, Signature)>,
}

impl Certificate {
    /// The checkpoint that every chain starts from. It needs no signatures.
    pub fn genesis(chain: &ChainId) -> Certificate {
        let header = SignedHeader { header: Header::genesis(chain), signature: Signature([0; 64]) };
        Certificate { kind: VoteKind::Checkpoint, header, signatures: Vec::new() }
    }

    pub fn position(&self) -> Position {
        self.header.position()
    }

    pub fn is_checkpoint(&self) -> bool {
        self.kind == VoteKind::Checkpoint
    }

    /// Whether it makes `ancestor`, which lies on its chain, saved. Receipts vouch only for their own slot: a tail
    /// adopted in a takeover has to wait for a checkpoint.
    pub fn covers(&self, ancestor: &Header) -> bool {
        ancestor.position() <= self.position() && (self.is_checkpoint() || ancestor.slot == self.header.slot)
    }

    pub fn votes(&self) -> impl Iterator<Item = Vote> {
        let (kind, fragment) = (self.kind, self.header.id());
        self.signatures.iter().map(move |&(signer, signature)| Vote { kind, fragment, signer, signature })
    }
}

impl Verify for Certificate {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        let slot = self.header.slot;
        if slot == 0 {
            return require(*self == Certificate::genesis(schedule.chain()), "the genesis is another chain's");
        }
        self.header.collect(schedule, batch)?;
        require(self.signatures.is_sorted_by(|a, b| a.0 < b.0), "signers must be distinct and ascending")?;
        require_count(self.signatures.len(), self.kind.needed(schedule, slot)?)?;
        let message = Bytes::from(encode(&self.header.id()));
        for &(signer, signature) in &self.signatures {
            self.kind.check_signer(schedule, slot, signer)?;
            batch.push(self.kind.purpose(), schedule.key(signer)?, message.clone(), signature);
        }
        Ok(())
    }
}
