//! Claims: the evidence that a promise lost, and what became of a promise.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{
    Backing, Batch, Block, GatewayId, Hash, Invalid, Level, Promise, PublicKey, Schedule, Slot, Transaction,
};

use crate::{
    ClaimRecord, Rejection, Slashing,
    rejection::{ensure, valid},
};

pub const MAX_CLAIMS_PER_REQUEST: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Claim {
    /// The promise that lost.
    pub promise: Promise,
    /// Its transaction, whose sender is paid.
    #[serde(with = "hex")]
    pub transaction: Vec<u8>,
    /// A settled promise of the same index. `None` if the settled log has left the slot without reaching that index.
    pub winner: Option<Promise>,
}

/// What a checked claim shows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Loss {
    pub id: Hash,
    pub slot: Slot,
    pub index: u64,
    pub sender: PublicKey,
    pub saved: bool,
    /// Another transaction has settled at the index.
    pub displaced: bool,
    /// The gateways that answer for the promise, in the order in which their stakes are tried.
    pub liable: Vec<GatewayId>,
}

/// The promise's leader, and then those who vouched for it.
fn liable(schedule: &Schedule, promise: &Promise) -> Result<Vec<GatewayId>, Invalid> {
    let mut liable = vec![schedule.duty(promise.fragment.slot)?.leader];
    if let Backing::Certificate { certificate, .. } = &promise.backing {
        liable.extend(certificate.signatures.iter().map(|(signer, _)| *signer));
    }
    Ok(liable)
}

/// Verifies promises, paying once for the signatures that those of one fragment share.
struct Promises<'a> {
    schedule: &'a Schedule,
    verdicts: BTreeMap<Hash, Result<(), Invalid>>,
}

impl Promises<'_> {
    fn verify(&mut self, promise: &Promise) -> Result<(), Invalid> {
        promise.check_inclusion()?;
        let verify = || {
            let mut batch = Batch::default();
            promise.backing.collect(&promise.fragment, self.schedule, &mut batch)?;
            batch.verify(self.schedule.chain())
        };
        let shared = Hash::tagged("backing", &(&promise.fragment, &promise.backing));
        self.verdicts.entry(shared).or_insert_with(verify).clone()
    }

    /// Checks all of a claim but its transaction's signature.
    fn loss(&mut self, claim: &Claim) -> Result<(Loss, Transaction), Rejection> {
        let Claim { promise, transaction, winner } = claim;
        let transaction = Transaction::parse(transaction.clone().into()).ok().filter(|t| t.id() == promise.id);
        let transaction = transaction.ok_or(Rejection::Invalid("the promise is for another transaction".into()))?;
        ensure(promise.level() < Level::Settled, Rejection::NotLost)?;
        self.verify(promise)?;
        if let Some(winner) = winner {
            valid(winner.level() == Level::Settled, "the winner is not shown to be settled")?;
            ensure(winner.index == promise.index && winner.id != promise.id, Rejection::NotLost)?;
            self.verify(winner)?;
        }
        let loss = Loss {
            id: promise.id,
            slot: promise.fragment.slot,
            index: promise.index,
            sender: transaction.fields().sender(),
            saved: promise.level() >= Level::Saved,
            displaced: winner.is_some(),
            liable: liable(self.schedule, promise)?,
        };
        Ok((loss, transaction))
    }
}

pub(crate) fn check(schedule: &Schedule, claims: &[Claim]) -> Result<Vec<Result<Loss, Rejection>>, Rejection> {
    ensure(claims.len() <= MAX_CLAIMS_PER_REQUEST, Rejection::TooMany("claims in one request".into()))?;
    let mut promises = Promises { schedule, verdicts: BTreeMap::new() };
    let losses: Vec<_> = claims.iter().map(|claim| promises.loss(claim)).collect();
    let transactions: Vec<_> = losses.iter().flatten().map(|(_, transaction)| transaction.clone()).collect();
    let mut verdicts = Transaction::check_each(schedule.chain(), &transactions).into_iter();
    let mut signed = |(loss, _): (Loss, Transaction)| {
        let verdict = verdicts.next().expect("one verdict for each transaction");
        verdict.map(|()| loss).map_err(|refusal| Rejection::Invalid(refusal.to_string()))
    };
    Ok(losses.into_iter().map(|loss| loss.and_then(&mut signed)).collect())
}

/// Whether the settled log has moved past `slot` and is still too short to have entry `index`.
pub(crate) fn left_vacant(block: &Block, slot: Slot, index: u64) -> bool {
    block.tip.position.slot > slot && block.settled <= index
}

/// What became of a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "fate", rename_all = "snake_case")]
pub enum Fate {
    /// Its position has not settled yet.
    Pending,
    /// It was kept.
    Settled,
    /// It lost, and no stake is open to a claim: no signer has been slashed, or the window has closed.
    Lost,
    /// It lost, and can be claimed until the block at `closes_height`, which is unknown until the window starts to run.
    Claimable {
        gateway: GatewayId,
        closes_height: Option<u64>,
    },
    /// It has been claimed, and the block at `closes_height` pays.
    Claimed {
        gateway: GatewayId,
        closes_height: Option<u64>,
    },
    Paid {
        gateway: GatewayId,
        amount: u64,
    },
}

impl Fate {
    /// Judges a verified promise as of `block`, from the id of the settled entry at its index (`None` if there is none),
    /// the ledger's slashings, and its record under [`crate::Query::claim`].
    pub fn of(
        schedule: &Schedule,
        promise: &Promise,
        block: &Block,
        settled_id: Option<Hash>,
        slashings: &[Slashing],
        record: Option<&ClaimRecord>,
    ) -> Result<Fate, Invalid> {
        let slashing = |id: GatewayId| slashings.iter().find(|slashing| slashing.gateway == id);
        if let Some(&ClaimRecord { gateway, paid, .. }) = record {
            let closes_height = slashing(gateway).and_then(|slashing| slashing.closes_height);
            return Ok(paid.map_or(Fate::Claimed { gateway, closes_height }, |amount| Fate::Paid { gateway, amount }));
        }
        match settled_id {
            Some(id) if id == promise.id => return Ok(Fate::Settled),
            None if !left_vacant(block, promise.fragment.slot, promise.index) => return Ok(Fate::Pending),
            _ => {}
        }
        let open = liable(schedule, promise)?.into_iter().filter_map(slashing).find(|slashing| !slashing.closed);
        Ok(open.map_or(Fate::Lost, |open| Fate::Claimable { gateway: open.gateway, closes_height: open.closes_height }))
    }
}
