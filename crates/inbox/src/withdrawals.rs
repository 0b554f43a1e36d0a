//! Paying each of the engine's withdrawals once, out of the deposits.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{Attesters, Hash, Slot, Terms, Withdrawal, WithdrawalProof};

use crate::{
    Attestation, Bridge, DEPOSITS, Item, Rejection,
    accounts::Accounts,
    bridge::Mandate,
    rejection::{ensure, valid},
};

const PAGE_BITS: u64 = 1_024;
/// How many withdrawals below the least balance one block pays. Only those are cheap enough to flood the ledger with, and a
/// cap on the others would let such a flood keep everybody's money in.
const MAX_BLOCK_SMALL_PAYOUTS: u32 = 256;
/// The version of the rules that has [`Version8`], and lets an attester say how far it has checked.
const PAYMENT_RULES: u32 = 8;
/// While so many accounts are below the least balance, no withdrawal opens another. That bounds the accounts.
pub const MAX_SMALL_ACCOUNTS: usize = 16_384;
/// Of so many of the highest numbers, the ledger keeps what it has paid for them, in about 70 bytes each.
pub const MAX_RECENT_PAYMENTS: usize = 16_384;

/// Which withdrawals of 1,024 have been paid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Paid {
    pub page: u64,
    /// One for each number, from the lowest bit of the first byte on.
    #[serde(with = "hex")]
    pub bits: Vec<u8>,
}

impl Paid {
    pub fn page_of(number: u64) -> u64 {
        number / PAGE_BITS
    }

    /// The byte of a number in its page, and its mask there.
    fn place_of(number: u64) -> (usize, u8) {
        ((number % PAGE_BITS / 8) as usize, 1 << (number % 8))
    }

    pub fn has(&self, number: u64) -> bool {
        let (byte, mask) = Paid::place_of(number);
        self.page == Paid::page_of(number) && self.bits.get(byte).is_some_and(|bits| bits & mask != 0)
    }
}

/// A withdrawal, and the root that its proof has led to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Payout {
    pub withdrawal: Withdrawal,
    pub count: u64,
    pub root: Hash,
}

impl Payout {
    /// Refuses what the ledger would refuse in any state.
    pub fn of(proof: &WithdrawalProof) -> Result<Payout, Rejection> {
        proof.withdrawal.check()?;
        Ok(Payout { withdrawal: proof.withdrawal, count: proof.count, root: proof.root()? })
    }

    /// Refuses it unless it is one of the withdrawals that are payable now.
    pub fn check_against(&self, bridge: Option<&Bridge>) -> Result<(), Rejection> {
        let payable = bridge.ok_or_else(no_attesters)?.pays_by()?;
        let is_payable = (self.count, self.root) == (payable.count, payable.withdrawals_root);
        ensure(is_payable, Rejection::WrongProof { count: payable.count })
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Withdrawals {
    mandate: Option<Mandate>,
    /// No result is payable before this block, at which the delays of all earlier mandates have run out.
    earliest_height: u64,
    /// By page. These outlast every mandate.
    paid: BTreeMap<u64, Paid>,
    paid_total: u64,
    /// Since the last block.
    small_payouts: u32,
    /// A snapshot has it at its end.
    #[borsh(skip)]
    pub v8: Option<Version8>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Version8 {
    /// By number, every withdrawal that was paid under it, with the mandate of that time.
    recent: BTreeMap<u64, Vec<(u64, Withdrawal)>>,
    /// The accounts that were below the least balance at the last block.
    small_accounts: u64,
}

fn no_attesters() -> Rejection {
    Rejection::Invalid("the chain has no attesters, so nothing can be withdrawn".into())
}

impl Withdrawals {
    pub fn new(terms: &Terms) -> Withdrawals {
        let mandate = terms.attesters().map(|attesters| Mandate::new(0, attesters));
        Withdrawals { mandate, v8: (terms.rules >= PAYMENT_RULES).then(Version8::default), ..Withdrawals::default() }
    }

    pub fn screen_attestation(&self, attestation: &Attestation, settled: Slot) -> Result<(), Rejection> {
        self.mandate.as_ref().ok_or_else(no_attesters)?.screen(attestation, settled, self.v8.is_some())
    }

    pub fn attest(&mut self, attestation: &Attestation, settled: Slot, height: u64) -> Result<(), Rejection> {
        self.screen_attestation(attestation, settled)?;
        if let Some(mandate) = &mut self.mandate {
            mandate.hear(attestation, self.earliest_height.max(height + mandate.bridge.attesters.delay_blocks));
        }
        Ok(())
    }

    /// Whether the withdrawal's number was paid only to others, by results that a vote has voided since. Attesters that lied
    /// must not cost the true withdrawal its number.
    fn was_displaced(&self, withdrawal: &Withdrawal) -> bool {
        let now = self.mandate.as_ref().map_or(0, |mandate| mandate.bridge.mandate);
        let payments = self.v8.as_ref().and_then(|v8| v8.recent.get(&withdrawal.number));
        payments.is_some_and(|payments| payments.iter().all(|(mandate, paid)| *mandate < now && paid != withdrawal))
    }

    /// `least` is the smallest balance that a transfer may leave.
    pub fn screen_payout(&self, payout: &Payout, accounts: &Accounts, least: u64) -> Result<(), Rejection> {
        let Withdrawal { number, to, amount } = payout.withdrawal;
        let is_paid = self.paid.get(&Paid::page_of(number)).is_some_and(|page| page.has(number));
        ensure(!is_paid || self.was_displaced(&payout.withdrawal), Rejection::AlreadyPaid(number))?;
        payout.check_against(self.mandate.as_ref().map(|mandate| &mandate.bridge))?;
        let deposits = accounts.balance(&DEPOSITS);
        valid(amount <= deposits, &format!("the amount is {amount}, and the deposits are only {deposits}"))?;
        let has_room = amount >= least || self.small_payouts < MAX_BLOCK_SMALL_PAYOUTS;
        ensure(has_room, Rejection::TooMany("small withdrawals in this block; the next has room".into()))?;
        let is_enough = accounts.balance(&to) + amount >= least;
        let takes_less = |v8: &Version8| accounts.balance(&to) > 0 || v8.small_accounts < MAX_SMALL_ACCOUNTS as u64;
        valid(
            is_enough || self.v8.as_ref().is_some_and(takes_less),
            &format!("the receiver would have under {least}; bring the proof again once it has more"),
        )
    }

    pub fn pay(&mut self, payout: &Payout, accounts: &mut Accounts, least: u64) -> Result<(), Rejection> {
        self.screen_payout(payout, accounts, least)?;
        let Withdrawal { number, to, amount } = payout.withdrawal;
        accounts.debit(DEPOSITS, amount)?;
        accounts.credit(to, amount);
        self.paid_total = self.paid_total.saturating_add(amount);
        self.small_payouts += u32::from(amount < least);
        let (page, (byte, mask)) = (Paid::page_of(number), Paid::place_of(number));
        let unpaid = || Paid { page, bits: vec![0; PAGE_BITS as usize / 8] };
        self.paid.entry(page).or_insert_with(unpaid).bits[byte] |= mask;
        if let Some((v8, mandate)) = self.v8.as_mut().zip(self.mandate.as_ref()) {
            v8.recent.entry(number).or_default().push((mandate.bridge.mandate, payout.withdrawal));
            if v8.recent.len() > MAX_RECENT_PAYMENTS {
                v8.recent.pop_first();
            }
        }
        Ok(())
    }

    /// Ends a block. `rules` are those of the newest epoch.
    pub fn count_small_accounts(&mut self, rules: u32, accounts: &Accounts, least: u64) {
        if rules >= PAYMENT_RULES {
            let small = accounts.iter().filter(|account| (1..least).contains(&account.balance));
            self.v8.get_or_insert_default().small_accounts = small.count() as u64;
        }
    }

    /// `newest` are the attesters of the newest epoch, and `coming` those that the chain gets if nobody votes again.
    pub fn note_block(&mut self, height: u64, newest: Option<Attesters>, coming: Option<Attesters>, deposits: u64) {
        let (old, is_ending) = (self.mandate.as_ref().map(|mandate| &mandate.bridge.attesters), newest != coming);
        if old != newest.as_ref() {
            self.earliest_height = self.earliest_height.max(old.map_or(0, |old| height + old.delay_blocks));
            self.mandate = newest.map(|attesters| Mandate::new(height, attesters));
        }
        if let Some(mandate) = &mut self.mandate {
            mandate.note_block(height, is_ending);
            mandate.bridge.deposited = deposits.saturating_add(self.paid_total);
        }
        self.small_payouts = 0;
    }

    /// In order of key.
    pub fn items(&self) -> impl Iterator<Item = Item> {
        let bridge = self.mandate.iter().map(|mandate| Item::Bridge(Box::new(mandate.bridge.clone())));
        bridge.chain(self.paid.values().cloned().map(Item::Paid))
    }
}
