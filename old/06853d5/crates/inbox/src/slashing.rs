//! What happens to a liar's stake.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{Block, GatewayId, Hash, Offence, PublicKey, Slot};

use crate::{Gateway, Loss, Rejection, Standing, accounts::Accounts, claim::left_vacant, rejection::ensure};

/// The reporter gets one part in this many of the stake.
const REWARD_PARTS: u64 = 20;
/// One part in this many is burnt at once, so a liar that reports and compensates itself still loses that.
const BURN_PARTS: u64 = 2;
/// A saved promise is worth one part in this many of the stake, if the pool suffices.
const SAVED_PARTS: u64 = 100;
/// The same for a promise that was only signed.
const SIGNED_PARTS: u64 = 10_000;
/// The most claims of each of the two kinds against one stake: three slots at peak.
const MAX_CLAIMS: u64 = 250_000;
/// How long a paid slashing and its claims can be looked up: a day of 12 s blocks.
const KEPT_BLOCKS: u64 = 7_200;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Slashing {
    pub gateway: GatewayId,
    pub name: String,
    /// [`Offence::kind`] of the proof.
    pub offence: String,
    /// The hash of the proof.
    pub proof: Hash,
    /// The block that records it.
    pub height: u64,
    /// The claim window starts to run once the settled log has passed this slot, as only then can victims know.
    pub slot: Slot,
    pub reporter: PublicKey,
    /// Always `reward + burnt + pool + paid`.
    pub stake: u64,
    pub reward: u64,
    pub burnt: u64,
    /// What is held for claims.
    pub pool: u64,
    pub paid: u64,
    pub saved_claims: u64,
    pub signed_claims: u64,
    /// The block that closes the window and pays.
    pub closes_height: Option<u64>,
    pub closed: bool,
}

impl Slashing {
    fn claims(&mut self, saved: bool) -> &mut u64 {
        if saved { &mut self.saved_claims } else { &mut self.signed_claims }
    }

    /// Takes from the pool for `claims` equal claims of up to one part in `parts`, and gives the amount for each.
    fn share_out(&mut self, claims: u64, parts: u64) -> u64 {
        let each = (self.stake / parts).min(self.pool / claims.max(1));
        self.pool -= each * claims;
        self.paid += each * claims;
        each
    }
}

/// An accepted claim. There is at most one for each transaction and slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ClaimRecord {
    pub id: Hash,
    pub slot: Slot,
    pub sender: PublicKey,
    pub saved: bool,
    /// Whose stake pays.
    pub gateway: GatewayId,
    pub paid: Option<u64>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Slashings {
    pub by_gateway: BTreeMap<GatewayId, Slashing>,
    pub proofs: BTreeMap<GatewayId, Arc<Offence>>,
    pub claims: BTreeMap<(Hash, Slot), ClaimRecord>,
    pub burnt: u64,
}

impl Slashings {
    /// Takes the gateway's whole stake in slot `now`, for the block at `height`. Gives the reporter's reward.
    pub fn slash(
        &mut self,
        gateway: &mut Gateway,
        offence: Arc<Offence>,
        reporter: PublicKey,
        now: Slot,
        height: u64,
    ) -> Result<u64, Rejection> {
        ensure(gateway.standing != Standing::Slashed, Rejection::Slashed)?;
        // A key can register again, and what it signed under its earlier id is over and done with.
        ensure(gateway.first_slot.is_some_and(|first| first <= offence.slot()), Rejection::NotRegistered)?;
        gateway.standing = Standing::Slashed;
        let (id, stake) = (gateway.member.id, std::mem::take(&mut gateway.stake));
        let (reward, burnt) = (stake / REWARD_PARTS, stake.div_ceil(BURN_PARTS));
        let slashing = Slashing {
            gateway: id,
            name: gateway.member.name.clone(),
            offence: offence.kind().into(),
            proof: Hash::tagged("offence", &offence),
            height,
            slot: now.max(offence.slot()),
            reporter,
            stake,
            reward,
            burnt,
            pool: stake - reward - burnt,
            paid: 0,
            saved_claims: 0,
            signed_claims: 0,
            closes_height: None,
            closed: false,
        };
        self.burnt += burnt;
        self.by_gateway.insert(id, slashing);
        self.proofs.insert(id, offence);
        Ok(reward)
    }

    /// Records a claim, or raises one from signed to saved. `block` is the last one sealed.
    pub fn claim(&mut self, loss: &Loss, block: Option<&Block>) -> Result<GatewayId, Rejection> {
        let Loss { id, slot, index, sender, saved, .. } = *loss;
        let block = block.ok_or(Rejection::NotSettled)?;
        let unshown = if index < block.settled { Rejection::NotLost } else { Rejection::NotSettled };
        ensure(loss.displaced || left_vacant(block, slot, index), unshown)?;
        let earlier = self.claims.get(&(id, slot)).copied();
        ensure(earlier.is_none_or(|e| saved && !e.saved && e.paid.is_none()), Rejection::AlreadyClaimed)?;

        let mut slashed = loss.liable.iter().filter_map(|id| self.by_gateway.get(id)).peekable();
        ensure(slashed.peek().is_some(), Rejection::NobodySlashed)?;
        let gateway = slashed.find(|slashing| !slashing.closed).ok_or(Rejection::WindowClosed)?.gateway;
        let count = self.by_gateway.get_mut(&gateway).expect("found above").claims(saved);
        ensure(*count < MAX_CLAIMS, Rejection::TooMany("claims against this stake".into()))?;
        *count += 1;
        if let Some(earlier) = earlier {
            self.by_gateway.entry(earlier.gateway).and_modify(|slashing| slashing.signed_claims -= 1);
        }
        self.claims.insert((id, slot), ClaimRecord { id, slot, sender, saved, gateway, paid: None });
        Ok(gateway)
    }

    /// Starts and closes windows for the block at `height`, which settles the log up to slot `settled`.
    pub fn advance(&mut self, accounts: &mut Accounts, settled: Slot, height: u64, claim_blocks: u64) {
        for slashing in self.by_gateway.values_mut().filter(|slashing| !slashing.closed && settled > slashing.slot) {
            if height < *slashing.closes_height.get_or_insert(height + claim_blocks) {
                continue;
            }
            let for_saved = slashing.share_out(slashing.saved_claims, SAVED_PARTS);
            let for_signed = slashing.share_out(slashing.signed_claims, SIGNED_PARTS);
            for claim in self.claims.values_mut().filter(|claim| claim.gateway == slashing.gateway) {
                accounts.credit(claim.sender, *claim.paid.insert(if claim.saved { for_saved } else { for_signed }));
            }
            let unclaimed = std::mem::take(&mut slashing.pool);
            slashing.burnt += unclaimed;
            self.burnt += unclaimed;
            slashing.closed = true;
        }
    }

    /// Forgets the slashings that were paid long ago and whose gateway is `gone`, and gives their gateways.
    pub fn forget_old(&mut self, height: u64, gone: impl Fn(GatewayId) -> bool) -> Vec<GatewayId> {
        let old = |s: &&Slashing| s.closes_height.is_some_and(|closed| closed + KEPT_BLOCKS <= height);
        let ids: Vec<_> = self.by_gateway.values().filter(old).map(|s| s.gateway).filter(|id| gone(*id)).collect();
        for id in &ids {
            self.by_gateway.remove(id);
            self.proofs.remove(id);
            self.claims.retain(|_, claim| claim.gateway != *id);
        }
        ids
    }
}
