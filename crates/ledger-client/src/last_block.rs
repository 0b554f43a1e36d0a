//! Telling a replica of the last block that a node has seen, since the replica may have been restored from an older backup.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{ChainId, Hash, PublicKey, Purpose, SecretKey, Signature, SignedBlock};

use crate::{
    Client,
    client::unexpected,
    wire::{Request, Response},
};

/// A random number, with which a starting replica asks the gateways for their last blocks. It comes as the frame's body beside
/// the answer to a clock report, so a replica has to call nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Question(pub u128);

/// A gateway's answer. The block proves itself, and the signature keeps others from saying that this gateway has no later one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LastBlock {
    pub question: Question,
    pub gateway: PublicKey,
    pub block: Option<Arc<SignedBlock>>,
    /// The height of the last block that reached it as news, or 0. An emptied gateway can have its block from the very replica
    /// that asks, and then knows nothing of what came later.
    pub followed: u64,
    signature: Signature,
}

fn digest(question: Question, block: Option<&SignedBlock>, followed: u64) -> Hash {
    Hash::tagged("last block", &(question, block.map(|block| block.value.height), followed))
}

impl LastBlock {
    pub fn sign(
        chain: &ChainId,
        key: &SecretKey,
        question: Question,
        block: Option<Arc<SignedBlock>>,
        followed: u64,
    ) -> LastBlock {
        let signature = key.sign(Purpose::Ledger, chain, &digest(question, block.as_deref(), followed).0);
        LastBlock { question, gateway: key.public(), block, followed, signature }
    }

    pub fn is_signed(&self, chain: &ChainId) -> bool {
        self.gateway.verify(
            Purpose::Ledger,
            chain,
            &digest(self.question, self.block.as_deref(), self.followed).0,
            &self.signature,
        )
    }
}

impl Client {
    /// Shows a block to the replica at this place, unasked. There is no retry.
    pub async fn show(&self, replica: usize, block: Arc<SignedBlock>) -> io::Result<()> {
        self.tell(replica, &Request::Seen(block)).await
    }

    /// Answers that replica's [`Question`]. There is no retry.
    pub async fn answer_question(&self, replica: usize, answer: LastBlock) -> io::Result<()> {
        self.tell(replica, &Request::LastBlock(answer)).await
    }

    async fn tell(&self, replica: usize, request: &Request) -> io::Result<()> {
        match self.ask_once(replica, self.link(replica).await?, request).await?.0 {
            Response::Ready => Ok(()),
            _ => Err(unexpected()),
        }
    }
}
