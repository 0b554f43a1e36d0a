//! What Raft replicates: the inbox's state, and the blocks on their way from being sealed to being signed.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_inbox::{Outcome, Rejection, Sealed};
use tidewater_ledger_client::{Head, wire::Response};
use tidewater_rules::{
    ChainId, GatewayId, Genesis, Hash, LedgerSigned, LedgerStatement, PublicKey, Purpose, SecretKey, Signature,
    SignedEpoch,
};

use crate::{
    files::{Piece, Record},
    raft::replay::Mismatch,
};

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

/// What a newly signed block adds to the files.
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

    /// The pieces that have been accepted, and are in no signed block yet.
    pub fn pending_pieces(&self) -> impl Iterator<Item = &Piece> {
        self.unsigned.iter().flat_map(|unsigned| &unsigned.pieces).chain(&self.pieces)
    }

    pub fn apply(&mut self, command: Command) -> Result<(Response, Option<Published>), Mismatch> {
        Ok(match command {
            Command::Inbox { command, time_ms, pieces } => {
                let outcome = self.execute(*command, time_ms, pieces);
                // Before the block can be endorsed.
                self.check_rules()?;
                (outcome.map_or_else(Response::Rejected, |outcome| self.respond(outcome)), None)
            }
            Command::Publish { height, endorsements } => (Response::Ready, self.publish(height, &endorsements)?),
        })
    }

    /// Releases differ in their entries and blocks only from the block that publishes new rules on.
    pub fn check_rules(&self) -> Result<(), Mismatch> {
        self.inbox.schedule().lacked_rules().map_or(Ok(()), |(_, version)| Err(Mismatch::Rules(version)))
    }

    fn execute(
        &mut self,
        command: tidewater_inbox::Command,
        time_ms: u64,
        pieces: Vec<Piece>,
    ) -> Result<Outcome, Rejection> {
        // Pieces are pages, so they must not overlap.
        let tip = self.inbox.tip().id();
        if matches!(&command, tidewater_inbox::Command::Batch(batch) if batch.parent != tip.hash && batch.tip.position() > tip.position)
        {
            return Err(Rejection::Disconnected { tip });
        }
        let outcome = self.inbox.apply(command, time_ms)?;
        self.pieces.extend(pieces);
        Ok(outcome)
    }

    fn respond(&mut self, outcome: Outcome) -> Response {
        let Outcome::Sealed(sealed) = outcome else { return Response::Outcome(outcome) };
        self.unsigned.push_back(Arc::new(Unsigned {
            sealed: *sealed,
            pieces: std::mem::take(&mut self.pieces),
            epoch: self.inbox.schedule().epochs().next_back().map_or(0, |epoch| epoch.number),
            slashed: self.inbox.slashings().map(|slashing| slashing.gateway).collect(),
        }));
        Response::Ready
    }

    fn publish(&mut self, height: u64, endorsements: &[Endorsement]) -> Result<Option<Published>, Mismatch> {
        // A leader that does not know what became of its proposal makes it again.
        if self.latest.as_ref().is_some_and(|latest| height <= latest.block().height) {
            return Ok(None);
        }
        let (genesis, chain) = (self.inbox.genesis(), self.inbox.schedule().chain());
        let fits = |unsigned: &mut Arc<Unsigned>| {
            let signed = |(replica, signatures): &Endorsement| {
                let replica = genesis.ledger.get(*replica as usize);
                replica.is_some_and(|replica| unsigned.is_endorsed(chain, &replica.key, signatures))
            };
            unsigned.sealed.block.height == height && endorsements.iter().all(signed)
        };
        let unsigned = self.unsigned.pop_front_if(fits);
        let unsigned =
            unsigned.ok_or_else(|| Mismatch::Replay(format!("block {height} does not fit its stored signatures")))?;
        let Unsigned { sealed, pieces, epoch, slashed } = Arc::unwrap_or_clone(unsigned);
        let signatures =
            |n: usize| endorsements.iter().map(|(replica, signatures)| (*replica, signatures[n])).collect();
        let block = Arc::new(LedgerSigned { value: sealed.block, signatures: signatures(0) });
        let epochs =
            sealed.epochs.into_iter().zip(1..).map(|(value, n)| LedgerSigned { value, signatures: signatures(n) });
        let record = Arc::new(Record { head: Head { block, epoch, slashed }, pieces, messages: sealed.messages });
        self.latest = Some(record.clone());
        Ok(Some(Published { record, leaves: sealed.fragments, epochs: epochs.collect() }))
    }
}

#[cfg(test)]
pub mod tests {
    use tidewater_inbox::{Action, Order, Readiness, Release};
    use tidewater_rules::{LATEST_RULES, Member, Replica, Terms};

    use super::*;

    fn key(n: u32) -> PublicKey {
        SecretKey::from_seed([n as u8; 32]).public()
    }

    pub fn genesis() -> Genesis {
        let text = String::new;
        let member = |id| Member { id, name: text(), key: key(id), zone: text(), address: text(), api: text() };
        let replica = Replica { name: text(), key: key(8), address: text() };
        Genesis::new("test", 0, vec![replica], (0..8).map(member).collect())
    }

    /// What a replica makes of a later release's adoption, if it has gone back to this one after saying that it was ready.
    pub fn outdated() -> (State, Mismatch) {
        use tidewater_inbox::Command as Entry;
        let (genesis, rules) = (genesis(), LATEST_RULES + 1);
        let mut state = State::new(genesis.clone());
        let mut apply = |command, blocks: u64| {
            let (command, time_ms) = (Box::new(command), blocks * genesis.block_ms);
            state.apply(Command::Inbox { command, time_ms, pieces: Vec::new() }).map(drop)
        };
        let (action, seal) = (Action::Adopt(Terms { rules, ..genesis.terms() }), Entry::Seal { entropy: Hash::ZERO });
        let votes = (0..8).map(|n| Entry::Order(Order { signer: key(n), nonce: 0, action: action.clone() }));
        let word = |n| Entry::Readiness(Readiness { key: key(n), rules, height: 1, release: Release::own() });
        votes.chain([seal.clone()]).chain((0..9).map(word)).for_each(|entry| apply(entry, 1).unwrap());
        let mismatch = (2..100).find_map(|blocks| apply(seal.clone(), blocks).err()).expect("it stops");
        (state, mismatch)
    }

    #[test]
    fn a_replica_endorses_no_block_that_publishes_rules_which_it_lacks() {
        let (state, mismatch) = outdated();
        assert_eq!(mismatch, Mismatch::Rules(LATEST_RULES + 1));
        assert_eq!(state.unsigned.back().unwrap().sealed.block.height, state.inbox.height() - 1);
    }
}
