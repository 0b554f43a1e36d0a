//! The ledger's slashings and charges, and the claims against them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{Block, GatewayId, Genesis, Hash, Offence, PublicKey, Slot, Terms};

use crate::{
    Charge, Gateway, Loss, Payer, Rejection, Share, Slashing, Standing, Window,
    accounts::Accounts,
    history::TermsHistory,
    payment::{Advances, Rates, Split, day_blocks, has_late_window},
    places::Places,
    registry::Registry,
    rejection::ensure,
    replacement::RETIRING_RULES,
    stall::Stall,
};

/// The most claims of each of the two kinds against one pool, beside those in gateways' own places: three slots at peak.
pub(crate) const MAX_CLAIMS: u64 = 250_000;
/// How long a pool and its claims can be looked up after its last payment, at the least: a day of 12 s blocks.
pub(crate) const KEPT_BLOCKS: u64 = 7_200;
/// The first version of the rules under which a charge goes by no higher stake than its witnesses have put up.
const OWN_STAKE_RULES: u32 = 6;

/// An accepted claim. There is at most one for each transaction and slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ClaimRecord {
    pub id: Hash,
    pub slot: Slot,
    pub sender: PublicKey,
    pub saved: bool,
    /// Whose stake pays. If that gateway is not slashed, it pays together with the others in the slot's [`Charge`].
    pub gateway: GatewayId,
    pub paid: Option<u64>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Penalties {
    pub slashings: BTreeMap<GatewayId, Slashing>,
    pub proofs: BTreeMap<GatewayId, Arc<Offence>>,
    pub claims: BTreeMap<(Hash, Slot), ClaimRecord>,
    pub burnt: u64,
    /// A snapshot has this at its end.
    #[borsh(skip)]
    pub v2: Version2,
    /// And this.
    #[borsh(skip)]
    pub advances: Advances,
    /// And this.
    #[borsh(skip)]
    pub v6: Version6,
}

/// What version 6 of the snapshot has added.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Version6 {
    /// The first proof of each charge for a hidden slot. With it a signer that has the opening can convict those who hid it.
    pub hidden: BTreeMap<Slot, Arc<Offence>>,
    /// For each slashing, those of its open window.
    places: BTreeMap<GatewayId, Places>,
    /// Those who have lied in a hidden slot, and had been slashed for another already.
    pub repeaters: BTreeSet<(Slot, GatewayId)>,
}

/// Which earlier claims for a signed promise a claim for the saved one replaces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Raising {
    Unpaid,
    Any,
}

/// What version 2 of the snapshot has added.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Version2 {
    pub charges: BTreeMap<Slot, Charge>,
    /// What each gateway has paid for charges since it registered.
    pub charged: BTreeMap<GatewayId, u64>,
    /// The rates of the first payment of each slashing that is in its late window.
    first_rates: BTreeMap<GatewayId, Rates>,
}

/// A verified proof, as the ledger took it in.
pub(crate) struct Report {
    pub offence: Arc<Offence>,
    /// The ledger's slot at that time.
    pub slot: Slot,
    /// The block that will record it.
    pub height: u64,
}

impl Report {
    fn proof(&self) -> Hash {
        Hash::tagged("offence", &self.offence)
    }
}

/// A key can register again, and what it signed under its earlier id is over and done with.
pub(crate) fn concerns(offence: &Offence, gateway: &Gateway) -> bool {
    gateway.first_slot.is_some_and(|first| first <= offence.slot())
}

pub(crate) fn require_slashable(registry: &Registry, id: GatewayId, offence: &Offence) -> Result<(), Rejection> {
    let gateway = registry.gateways.get(&id).ok_or(Rejection::NotRegistered)?.unslashed()?;
    let was_replaced = registry.staker(id) != id && gateway.end_slot <= offence.slot();
    ensure(concerns(offence, gateway) && !was_replaced, Rejection::NotRegistered)
}

/// The block that is being sealed.
#[derive(Clone, Copy)]
pub(crate) struct Sealing<'a> {
    pub genesis: &'a Genesis,
    pub history: &'a TermsHistory,
    pub height: u64,
    /// The slot in which its settled log ends.
    pub settled: Slot,
}

impl Sealing<'_> {
    /// A charge has the terms of its slot. A slashing has those of the slot in which it was reported, since it answers for the
    /// promises up to there.
    fn terms(self, slot: Slot) -> Terms {
        self.history.at(self.genesis, slot)
    }

    /// The open `window`, if this block ends it. The first window is started once the log has passed `slot`.
    fn ends(
        self,
        terms: &Terms,
        window: Option<Window>,
        slot: Slot,
        first_closes_height: &mut Option<u64>,
    ) -> Option<Window> {
        if self.settled > slot {
            first_closes_height.get_or_insert(self.height + terms.claim_blocks);
        }
        window.filter(|window| {
            window.closes_height(self.genesis, *first_closes_height).is_some_and(|closes| closes <= self.height)
        })
    }
}

impl Version2 {
    /// How a gateway's stake would be split. What it has paid for charges counts as paid from its pool already, so a
    /// liar cannot save any of the burnt half by first paying itself through a charge.
    fn split(&self, gateway: &Gateway) -> Split {
        let charged = self.charged.get(&gateway.member.id).copied().unwrap_or(0);
        let whole = Split::of(gateway.stake + charged);
        Split { pool: whole.pool - charged, ..whole }
    }

    /// The stake that answers for a gateway, before any charge.
    fn staked(&self, registry: &Registry, id: GatewayId) -> u64 {
        let staker = registry.staker(id);
        registry.gateways.get(&staker).map_or(0, |gateway| gateway.stake) + self.charged.get(&staker).unwrap_or(&0)
    }

    /// What a gateway can still pay for charges.
    fn means(&self, registry: &Registry, id: GatewayId) -> u64 {
        let gateway =
            registry.gateways.get(&registry.staker(id)).filter(|gateway| gateway.standing != Standing::Slashed);
        gateway.map_or(0, |gateway| self.split(gateway).pool)
    }
}

impl Penalties {
    /// What a stake has paid for charges goes with it.
    pub fn move_stake(&mut self, registry: &mut Registry, from: GatewayId, to: GatewayId) {
        registry.move_stake(from, to);
        if let Some(charged) = self.v2.charged.remove(&from) {
            self.v2.charged.insert(to, charged);
        }
    }

    /// Takes the whole stake that answers for a gateway. Gives the reporter's reward.
    pub fn slash(
        &mut self,
        registry: &mut Registry,
        id: GatewayId,
        report: Report,
        reporter: PublicKey,
    ) -> Result<u64, Rejection> {
        require_slashable(registry, id, &report.offence)?;
        self.move_stake(registry, registry.staker(id), id);
        let gateway = registry.gateways.get_mut(&id).expect("it is slashable");
        let Split { reward, burnt, pool } = self.v2.split(gateway);
        gateway.standing = Standing::Slashed;
        let slashing = Slashing {
            gateway: id,
            name: gateway.member.name.clone(),
            offence: report.offence.kind().into(),
            proof: report.proof(),
            height: report.height,
            slot: report.slot.max(report.offence.slot()),
            reporter,
            stake: std::mem::take(&mut gateway.stake),
            reward,
            burnt,
            pool,
            paid: 0,
            saved_claims: self.take_over_claims(id, id),
            signed_claims: 0,
            closes_height: None,
            closed: false,
        };
        self.burnt += burnt;
        self.slashings.insert(id, slashing);
        self.proofs.insert(id, report.offence);
        registry.backed_by(id).into_iter().for_each(|other| self.slash_along(registry, other, id));
        Ok(reward)
    }

    /// Gives another key of the liar's stake a slashing too, so that nodes bar it and its victims claim. They are paid from the
    /// liar's pool. Readers take an empty pool for closed, so that pays this one a unit.
    fn slash_along(&mut self, registry: &mut Registry, other: GatewayId, liar: GatewayId) {
        registry.gateways.entry(other).and_modify(|gateway| gateway.standing = Standing::Slashed);
        let moved = self.take_over_claims(other, liar);
        let whole = self.slashings.get_mut(&liar).expect("the liar is slashed");
        let unit = whole.pool.min(1);
        (whole.paid, whole.pool, whole.saved_claims) =
            (whole.paid + unit, whole.pool - unit, whole.saved_claims + moved);
        let part = Slashing {
            gateway: other,
            stake: unit,
            reward: 0,
            burnt: 0,
            pool: unit,
            paid: 0,
            saved_claims: 0,
            ..whole.clone()
        };
        self.slashings.insert(other, part);
        self.proofs.insert(other, self.proofs[&liar].clone());
    }

    /// Makes a liar answer for the unpaid claims of the charges that list a key of its stake, and says how many those are.
    fn take_over_claims(&mut self, listed: GatewayId, liar: GatewayId) -> u64 {
        let mut moved = 0;
        for charge in self.v2.charges.values_mut().filter(|charge| charge.lists(listed)) {
            for claim in unpaid_of_charge(&mut self.claims, &self.slashings, charge.slot) {
                claim.gateway = liar;
                charge.claims -= 1;
                moved += 1;
            }
        }
        moved
    }

    /// The signers that a proof would add to the charge of its slot. Its `leader` is never one, since claims for promises that
    /// were only signed would then come to a charge.
    pub fn uncharged(
        &self,
        registry: &Registry,
        stall: &Stall,
        offence: &Offence,
        leader: Option<GatewayId>,
    ) -> Result<Vec<GatewayId>, Rejection> {
        let charge = self.v2.charges.get(&offence.slot());
        ensure(charge.is_none_or(|charge| charge.window().is_some()), Rejection::WindowClosed)?;
        let mut witnesses = offence.absent_witnesses();
        witnesses.retain(|id| !stall.excuses(*id, offence));
        witnesses.retain(|id| Some(*id) != leader);
        witnesses.retain(|id| registry.gateways.get(id).is_some_and(|gateway| concerns(offence, gateway)));
        ensure(!witnesses.is_empty(), Rejection::NotRegistered)?;
        witnesses.retain(|id| !self.slashings.contains_key(id) && charge.is_none_or(|charge| !charge.lists(*id)));
        let is_news = matches!(offence, Offence::HiddenSlot(_)) && !self.v6.hidden.contains_key(&offence.slot());
        ensure(!witnesses.is_empty() || (is_news && charge.is_some()), Rejection::Slashed)?;
        Ok(witnesses)
    }

    /// Charges every absent witness that the proof shows, so that its reporter cannot pick one to pay alone.
    pub fn charge(
        &mut self,
        terms: &Terms,
        registry: &Registry,
        stall: &Stall,
        report: Report,
        leader: Option<GatewayId>,
    ) -> Result<Slot, Rejection> {
        let witnesses = self.uncharged(registry, stall, &report.offence, leader)?;
        let slot = report.offence.slot();
        if matches!(*report.offence, Offence::HiddenSlot(_)) {
            self.v6.hidden.entry(slot).or_insert_with(|| report.offence.clone());
        }
        let staked =
            witnesses.iter().filter(|_| terms.rules >= OWN_STAKE_RULES).map(|id| self.v2.staked(registry, *id));
        let stake = staked.fold(terms.stake, u64::min);
        let charge = self.v2.charges.entry(slot).or_insert_with(|| Charge {
            slot,
            proof: report.proof(),
            height: report.height,
            reported_slot: report.slot.max(slot),
            witnesses: Vec::new(),
            pool: Split::of(stake).pool,
            paid: 0,
            claims: 0,
            rate: Rates::full(stake).saved,
            closes_height: None,
            closed: false,
        });
        charge.witnesses.extend(witnesses.into_iter().map(|gateway| Share { gateway, paid: 0 }));
        charge.witnesses.sort_by_key(|share| share.gateway);
        Ok(slot)
    }

    /// Whether a charge may still take from this gateway's stake.
    pub fn locks(&self, gateway: GatewayId) -> bool {
        self.v2.charges.values().any(|charge| charge.window().is_some() && charge.lists(gateway))
    }

    /// Records a claim, or raises one from signed to saved. `by` is the gateway that has signed it, and `block` is the last one sealed.
    pub fn claim(
        &mut self,
        registry: &Registry,
        loss: &Loss,
        by: Option<GatewayId>,
        block: Option<&Block>,
        raising: Raising,
    ) -> Result<GatewayId, Rejection> {
        let Loss { id, slot, index, sender, saved, .. } = *loss;
        let block = block.ok_or(Rejection::NotSettled)?;
        let unshown = if index < block.settled { Rejection::NotLost } else { Rejection::NotSettled };
        ensure(loss.displaced || block.leaves_vacant(slot, index), unshown)?;
        let earlier = self.claims.get(&(id, slot)).copied();
        let mut take_place = |pool: GatewayId| {
            by.is_some_and(|by| !saved && self.v6.places.entry(pool).or_default().take(by, (id, slot)))
        };
        if let Some(earlier) = earlier.filter(|earlier| !earlier.saved && earlier.paid.is_none())
            && take_place(earlier.gateway)
        {
            return Ok(earlier.gateway);
        }
        let raises =
            |earlier: ClaimRecord| saved && !earlier.saved && (earlier.paid.is_none() || raising == Raising::Any);
        ensure(earlier.is_none_or(raises), Rejection::AlreadyClaimed)?;

        let charge = self.v2.charges.get(&slot);
        let pools =
            loss.liable.iter().map(|&id| if self.slashings.contains_key(&id) { registry.staker(id) } else { id });
        let mut payers = pools.filter_map(|id| Payer::of(id, self.slashings.get(&id), charge)).peekable();
        ensure(payers.peek().is_some(), Rejection::NobodySlashed)?;
        let gateway = Payer::choose(payers).ok_or(Rejection::WindowClosed)?.gateway;
        let count = match self.slashings.get_mut(&gateway) {
            Some(slashing) => slashing.claims(saved),
            None => &mut self.v2.charges.get_mut(&slot).expect("a payer is slashed or charged").claims,
        };
        ensure(take_place(gateway) || *count < MAX_CLAIMS, Rejection::TooMany("claims against this stake".into()))?;
        *count += 1;
        if let Some(earlier) = earlier {
            self.slashings.entry(earlier.gateway).and_modify(|slashing| slashing.signed_claims -= 1);
            self.advances.extend(earlier.paid.map(|paid| ((id, slot), paid)));
        }
        self.claims.insert((id, slot), ClaimRecord { id, slot, sender, saved, gateway, paid: None });
        Ok(gateway)
    }

    /// Starts and closes the slashings' windows.
    pub fn pay_from_slashings(&mut self, block: Sealing, accounts: &mut Accounts) {
        for slashing in self.slashings.values_mut() {
            let terms = block.terms(slashing.slot);
            let Some(window) = block.ends(&terms, slashing.window(), slashing.slot, &mut slashing.closes_height) else {
                continue;
            };
            let is_due = |claim: &&mut ClaimRecord| claim.gateway == slashing.gateway && claim.paid.is_none();
            let claims = self.claims.values_mut().filter(is_due).collect();
            let rates = self.v2.first_rates.remove(&slashing.gateway).unwrap_or(Rates::full(slashing.stake));
            let places = self.v6.places.remove(&slashing.gateway).unwrap_or_default();
            let payment =
                rates.pay(window.budget(terms.rules, slashing.pool), claims, &places, &mut self.advances, accounts);
            slashing.pool -= payment.total;
            slashing.paid += payment.total;
            slashing.closed = true;
            if window.is_last(terms.rules) {
                let unclaimed = std::mem::take(&mut slashing.pool);
                slashing.burnt += unclaimed;
                self.burnt += unclaimed;
            } else if slashing.window().is_some() {
                self.v2.first_rates.insert(slashing.gateway, payment.rates);
            }
        }
    }

    /// Starts and closes the charges' windows.
    pub fn pay_from_charges(&mut self, block: Sealing, accounts: &mut Accounts, registry: &mut Registry) {
        let mut charges = std::mem::take(&mut self.v2.charges);
        for charge in charges.values_mut() {
            let terms = block.terms(charge.slot);
            if let Some(window) = block.ends(&terms, charge.window(), charge.reported_slot, &mut charge.closes_height) {
                let means = |id| self.v2.means(registry, id);
                let available = charge.pool.min(charge.witnesses.iter().map(|share| means(share.gateway)).sum());
                let claims = unpaid_of_charge(&mut self.claims, &self.slashings, charge.slot);
                let rates = Rates { saved: charge.rate, signed: 0 };
                let payment = rates.pay(
                    window.budget(terms.rules, available),
                    claims,
                    &Places::default(),
                    &mut self.advances,
                    accounts,
                );
                for debit in charge.divide(payment.total, means) {
                    let staker = registry.staker(debit.gateway);
                    registry.gateways.entry(staker).and_modify(|gateway| gateway.stake -= debit.paid);
                    *self.v2.charged.entry(staker).or_default() += debit.paid;
                }
                charge.closed = true;
                if window.is_last(terms.rules) {
                    charge.pool = 0;
                } else {
                    charge.rate = payment.rates.saved;
                }
            }
            let last_closes_height = Window::last(terms.rules).closes_height(block.genesis, charge.closes_height);
            if let Some(end) = charge.window().and(last_closes_height) {
                let locks_stakers = block.terms(Slot::MAX).rules >= RETIRING_RULES;
                let locked = |share: &Share| if locks_stakers { registry.staker(share.gateway) } else { share.gateway };
                let locked = BTreeSet::from_iter(charge.witnesses.iter().map(locked));
                let listed = registry.gateways.values_mut().filter(|gateway| locked.contains(&gateway.member.id));
                for unlock_height in listed.filter_map(|gateway| gateway.unlock_height.as_mut()) {
                    *unlock_height = end.max(*unlock_height);
                }
            }
        }
        self.v2.charges = charges;
    }

    /// Forgets the pools that made their last payment long ago, with their claims and their slashed gateways.
    ///
    /// A record also keeps its promise from being paid again. So under rules with late windows it stays until the
    /// ledger takes no more evidence about its slot, which holds for those below `oldest_evidence`.
    pub fn forget_old(&mut self, block: Sealing, registry: &mut Registry, oldest_evidence: Slot) {
        let is_late = |slot| has_late_window(block.terms(slot).rules);
        let is_old = |slot, first_closes_height: Option<u64>| {
            let late_blocks = if is_late(slot) { day_blocks(block.genesis) } else { 0 };
            first_closes_height.is_some_and(|closed| closed + late_blocks + KEPT_BLOCKS <= block.height)
        };
        let is_needed = |claim: &ClaimRecord| is_late(claim.slot) && claim.slot >= oldest_evidence;
        self.slashings.retain(|id, slashing| {
            let forget = is_old(slashing.slot, slashing.closes_height)
                && registry.gateways[id].is_unlocked(block.height)
                && !self.claims.values().any(|claim| claim.gateway == *id && is_needed(claim));
            if forget {
                registry.gateways.remove(id);
                self.proofs.remove(id);
                self.claims.retain(|_, claim| claim.gateway != *id);
            }
            !forget
        });
        self.v2.charges.retain(|slot, charge| {
            let forget = is_old(*slot, charge.closes_height) && *slot < oldest_evidence;
            if forget {
                self.v6.hidden.remove(slot);
                self.v6.repeaters.retain(|(hidden, _)| hidden != slot);
                self.claims.retain(|_, claim| claim.slot != *slot || self.slashings.contains_key(&claim.gateway));
            }
            !forget
        });
        self.v2.charged.retain(|id, _| registry.gateways.contains_key(id));
    }
}

fn unpaid_of_charge<'a>(
    claims: &'a mut BTreeMap<(Hash, Slot), ClaimRecord>,
    slashings: &BTreeMap<GatewayId, Slashing>,
    slot: Slot,
) -> Vec<&'a mut ClaimRecord> {
    let unpaid = claims.values_mut().filter(|claim| claim.slot == slot && claim.paid.is_none());
    unpaid.filter(|claim| !slashings.contains_key(&claim.gateway)).collect()
}
