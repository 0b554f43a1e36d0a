//! The parts of the saving path's messages, and the answer that tells a gateway where its transactions are.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Backing, Certificate, Duty, Fragment, GatewayId, Hash, Signature, SignedHeader, VoteKind};

use crate::Message;

/// One gateway's transactions in a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    pub gateway: GatewayId,
    /// The offset of the first in the fragment.
    pub first: u32,
    pub count: u32,
    /// How far the leader has taken the gateway's stream.
    pub taken: u64,
    /// The leader or witness that gathers the receipts for it.
    pub aggregator: GatewayId,
}

/// What a witness needs, besides the shards, to rebuild a message.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ShardList {
    pub message_bytes: u32,
    /// In the order of the slot's witnesses.
    pub hashes: Vec<Hash>,
}

impl ShardList {
    pub fn shard_bytes(&self, duty: &Duty) -> usize {
        (self.message_bytes as usize).div_ceil(duty.rule.receipts)
    }
}

impl Message {
    /// Tells `origin` where its transactions are. `None` if they are not within the fragment.
    pub fn placed(
        fragment: &Fragment,
        origin: &Origin,
        receipts: Vec<(GatewayId, Signature)>,
        later: Vec<SignedHeader>,
    ) -> Option<Message> {
        let Origin { first, count, taken, .. } = *origin;
        let run = first as usize..first as usize + count as usize;
        let ids = fragment.entries().ids().get(run.clone()).filter(|ids| !ids.is_empty())?.to_vec();
        let (header, path) = (*fragment.header(), fragment.tree().path(run));
        Some(Message::Placed { header, first, ids, path, taken, receipts, later })
    }

    /// The certificate in an aggregator's [`Message::Placed`].
    pub fn placed_certificate(&self) -> Option<Arc<Certificate>> {
        let Message::Placed { header, receipts, later, .. } = self else { return None };
        let header = *later.last().unwrap_or(header);
        let certificate = || Certificate { kind: VoteKind::Receipt, header, signatures: receipts.clone() };
        (!receipts.is_empty()).then(|| Arc::new(certificate()))
    }

    /// What stands behind the fragment of a [`Message::Placed`].
    pub fn placed_backing(&self) -> Backing {
        let (Message::Placed { later, .. }, Some(certificate)) = (self, self.placed_certificate()) else {
            return Backing::None;
        };
        let between = &later[..later.len().saturating_sub(1)];
        Backing::Certificate { links: between.iter().map(|link| link.header).collect(), certificate }
    }
}
