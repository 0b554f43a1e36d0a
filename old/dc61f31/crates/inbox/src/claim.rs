//! Claims: the evidence that a promise lost, and what became of a promise.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{Batch, Block, GatewayId, Hash, Invalid, Level, Promise, PublicKey, Schedule, Slot, Transaction};

use crate::{
    ClaimRecord, Page, Payer, Rejection,
    horizon::is_too_old,
    payer::liable,
    rejection::{ensure, valid},
};

const MAX_CLAIMS_PER_REQUEST: usize = 4096;
/// The first version of the rules whose fates tell of a full pool. Clients of earlier ones refuse any fate but `claimable` there.
const FULL_POOL_RULES: u32 = 5;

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
            liable: liable(self.schedule, promise.fragment.slot, &promise.backing)?,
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

/// What became of a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "fate", rename_all = "snake_case")]
pub enum Fate {
    /// Its position has not settled yet.
    Pending,
    /// It was kept.
    Settled,
    /// It lost, and no stake is open to a claim: no signer is slashed or charged, the last window has closed, the pool
    /// is full, or the promise is too old.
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
    /// the answer to [`crate::Query::PENALTIES`], its record under [`crate::Query::claim`], and the block at
    /// [`crate::horizon_height`].
    pub fn of(
        schedule: &Schedule,
        promise: &Promise,
        block: &Block,
        settled_id: Option<Hash>,
        penalties: &Page,
        record: Option<&ClaimRecord>,
        horizon: Option<&Block>,
    ) -> Result<Fate, Invalid> {
        let slot = promise.fragment.slot;
        match settled_id {
            Some(id) if id == promise.id => return Ok(Fate::Settled),
            None if !block.leaves_vacant(slot, promise.index) => return Ok(Fate::Pending),
            _ => {}
        }
        let (genesis, mut open) = (schedule.genesis(), penalties.payer_for(schedule, slot, &promise.backing)?);
        if open.is_some() && is_too_old(schedule, slot, block, horizon)? {
            open = None;
        }
        if schedule.rules(slot)? >= FULL_POOL_RULES {
            open.take_if(|payer| payer.is_full(promise.level() >= Level::Saved));
        }
        // Anyone may have claimed for it as merely signed, and a stake that is open still owes the rest.
        let owes_more = |record: &ClaimRecord| promise.level() >= Level::Saved && !record.saved && open.is_some();
        if let Some(&ClaimRecord { gateway, paid, .. }) = record.filter(|record| !owes_more(record)) {
            let closes_height = penalties.payer(gateway, slot).and_then(|payer| payer.closes_height(genesis));
            return Ok(paid.map_or(Fate::Claimed { gateway, closes_height }, |amount| Fate::Paid { gateway, amount }));
        }
        let claimable =
            |payer: Payer| Fate::Claimable { gateway: payer.gateway, closes_height: payer.closes_height(genesis) };
        Ok(open.map_or(Fate::Lost, claimable))
    }
}
