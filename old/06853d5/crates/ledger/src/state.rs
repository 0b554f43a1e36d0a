//! What Raft replicates: the inbox's state, and the blocks on their way from being sealed to being signed.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_inbox::{Outcome, Rejection, Sealed};
use tidewater_ledger_client::{Head, wire::Response};
use tidewater_rules::{
    ChainId, GatewayId, Genesis, Hash, LedgerSigned, LedgerStatement, PublicKey, Purpose, SecretKey, Signature,
    SignedEpoch,
};

use crate::archive::{Piece, Record};

/// A replica's place in the genesis file, and its signatures on a block and then on each of the block's epochs.
pub type Endorsement = (u32, Vec<Signature>);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// `pieces` are a batch's, and a majority has synced them.
    Inbox { command: Box<tidewater_inbox::Command>, time_ms: u64, pieces: Vec<Piece> },
    /// A majority's endorsements, in ascending order of replica.
    Publish { height: u64, endorsements: Vec<Endorsement> },
}

/// A committed block that is not signed yet.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Unsigned {
    pub sealed: Sealed,
    pieces: Vec<Piece>,
    epoch: u64,
    slashed: Vec<GatewayId>,
}

impl Unsigned {
    pub fn endorse(&self, chain: &ChainId, key: &SecretKey) -> Vec<Signature> {
        let epochs = self.sealed.epochs.iter().map(|epoch| epoch.sign(chain, key));
        [self.sealed.block.sign(chain, key)].into_iter().chain(epochs).collect()
    }

    pub fn is_endorsed(&self, chain: &ChainId, key: &PublicKey, signatures: &[Signature]) -> bool {
        let epochs = self.sealed.epochs.iter().map(|epoch| (Purpose::Epoch, epoch.hash()));
        let mut signed = [(Purpose::Block, self.sealed.block.hash())].into_iter().chain(epochs).zip(signatures);
        signatures.len() == 1 + self.sealed.epochs.len()
            && signed.all(|((purpose, hash), signature)| key.verify(purpose, chain, &hash.0, signature))
    }
}

/// What a newly signed block adds to the archive.
pub struct Published {
    pub record: Arc<Record>,
    pub leaves: Vec<Hash>,
    pub epochs: Vec<SignedEpoch>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct State {
    pub inbox: tidewater_inbox::State,
    /// The pieces that the next block will settle.
    pieces: Vec<Piece>,
    pub unsigned: VecDeque<Arc<Unsigned>>,
    /// The latest signed block.
    pub latest: Option<Arc<Record>>,
}

impl State {
    pub fn new(genesis: Genesis) -> State {
        State {
            inbox: tidewater_inbox::State::new(genesis),
            pieces: Vec::new(),
            unsigned: VecDeque::new(),
            latest: None,
        }
    }

    pub fn apply(&mut self, command: Command) -> (Response, Option<Published>) {
        match command {
            Command::Inbox { command, time_ms, pieces } => {
                (self.execute(*command, time_ms, pieces).unwrap_or_else(Response::Rejected), None)
            }
            Command::Publish { height, endorsements } => (Response::Ready, self.publish(height, &endorsements)),
        }
    }

    fn execute(
        &mut self,
        command: tidewater_inbox::Command,
        time_ms: u64,
        pieces: Vec<Piece>,
    ) -> Result<Response, Rejection> {
        // Pieces are pages, so they must not overlap.
        let tip = self.inbox.tip().id();
        if matches!(&command, tidewater_inbox::Command::Batch(batch) if batch.parent != tip.hash && batch.tip.position() > tip.position)
        {
            return Err(Rejection::Disconnected { tip });
        }
        let outcome = self.inbox.apply(command, time_ms)?;
        self.pieces.extend(pieces);
        let Outcome::Sealed(sealed) = outcome else { return Ok(Response::Outcome(outcome)) };
        self.unsigned.push_back(Arc::new(Unsigned {
            sealed: *sealed,
            pieces: std::mem::take(&mut self.pieces),
            epoch: self.inbox.schedule().epochs().next_back().map_or(0, |epoch| epoch.number),
            slashed: self.inbox.slashings().map(|slashing| slashing.gateway).collect(),
        }));
        Ok(Response::Ready)
    }

    fn publish(&mut self, height: u64, endorsements: &[Endorsement]) -> Option<Published> {
        let unsigned = self.unsigned.pop_front_if(|unsigned| unsigned.sealed.block.height == height)?;
        let Unsigned { sealed, pieces, epoch, slashed } = Arc::unwrap_or_clone(unsigned);
        let signatures =
            |n: usize| endorsements.iter().map(|(replica, signatures)| (*replica, signatures[n])).collect();
        let block = Arc::new(LedgerSigned { value: sealed.block, signatures: signatures(0) });
        let epochs =
            sealed.epochs.into_iter().zip(1..).map(|(value, n)| LedgerSigned { value, signatures: signatures(n) });
        let record = Arc::new(Record { head: Head { block, epoch, slashed }, pieces });
        self.latest = Some(record.clone());
        Some(Published { record, leaves: sealed.fragments, epochs: epochs.collect() })
    }
}
