//! Balances, and the nonces that keep an order from being replayed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{Hash, PublicKey};

use crate::{Order, Rejection, rejection::ensure};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Account {
    pub key: PublicKey,
    pub balance: u64,
    /// The nonce that its next order must carry.
    pub nonce: u64,
    /// The hash of its last order, by which a repeat is recognised.
    pub last_order: Hash,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Accounts {
    by_key: BTreeMap<PublicKey, Account>,
    /// Rises with each nonce that anyone uses, and with each block. An account opens with this nonce, which is above any
    /// that its key had before, so that empty accounts can be forgotten.
    orders: u64,
    /// Kept from the first [`crate::Command::Seal`] on, so that they do not depend on where a replay began. A snapshot has
    /// them at its end.
    #[borsh(skip)]
    pub floors: Option<BTreeMap<PublicKey, Floors>>,
}

/// What keeps a refused order from running once no verdict does. Both bound [`crate::OrderId::since`].
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Floors {
    /// An id below this is from before the account opened.
    pub opened: u64,
    /// An id below this may have had a refusal that was dropped.
    pub forgotten: u64,
}

impl Accounts {
    pub fn get(&self, key: &PublicKey) -> Option<&Account> {
        self.by_key.get(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Account> {
        self.by_key.values()
    }

    pub fn balance(&self, key: &PublicKey) -> u64 {
        self.get(key).map_or(0, |account| account.balance)
    }

    /// For a key without an account, those that every later account of it will have at least.
    pub fn floors(&self, key: &PublicKey) -> Floors {
        let unopened = Floors { opened: if self.get(key).is_none() { self.orders } else { 0 }, forgotten: 0 };
        self.floors.as_ref().map(|floors| floors.get(key).copied().unwrap_or(unopened)).unwrap_or_default()
    }

    fn open(&mut self, key: PublicKey) -> &mut Account {
        if let Some(floors) = self.floors.as_mut().filter(|_| !self.by_key.contains_key(&key)) {
            floors.insert(key, Floors { opened: self.orders, forgotten: 0 });
        }
        self.by_key.entry(key).or_insert(Account { key, balance: 0, nonce: self.orders, last_order: Hash::ZERO })
    }

    /// Cannot overflow, since a valid genesis holds no more money than fits one balance.
    pub fn credit(&mut self, key: PublicKey, amount: u64) {
        self.open(key).balance += amount;
    }

    fn remainder(&self, key: &PublicKey, need: u64) -> Result<u64, Rejection> {
        let have = self.balance(key);
        have.checked_sub(need).ok_or(Rejection::Funds { have, need })
    }

    pub fn debit(&mut self, key: PublicKey, amount: u64) -> Result<(), Rejection> {
        self.open(key).balance = self.remainder(&key, amount)?;
        Ok(())
    }

    /// Leaves no balance between zero and `least`, which bounds the number of accounts that transfers can open.
    pub fn transfer(&mut self, from: PublicKey, to: PublicKey, amount: u64, least: u64) -> Result<(), Rejection> {
        let left = self.remainder(&from, amount)?;
        let arrives = self.balance(&to).saturating_add(amount);
        ensure((left == 0 || left >= least) && arrives >= least, Rejection::Dust { least })?;
        self.debit(from, amount)?;
        self.credit(to, amount);
        Ok(())
    }

    /// Whether the order is the account's next (true), or a repeat of its last (false).
    pub fn is_new(&self, order: &Order) -> Result<bool, Rejection> {
        let account = self.get(&order.signer).ok_or(Rejection::NoAccount)?;
        let new = order.nonce == account.nonce;
        ensure(new || order.hash() == account.last_order, Rejection::WrongNonce { expected: account.nonce })?;
        Ok(new)
    }

    pub fn note_done(&mut self, order: &Order, hash: Hash) {
        self.orders += 1;
        let account = self.open(order.signer);
        (account.nonce, account.last_order) = (order.nonce + 1, hash);
    }

    /// Takes the place of a refusal under `nonce` that is no longer kept. If that nonce is still unused, it is used up.
    pub fn note_dropped_refusal(&mut self, key: PublicKey, nonce: u64) {
        let Some((floors, account)) = self.floors.as_mut().zip(self.by_key.get_mut(&key)) else { return };
        let floors = floors.entry(key).or_default();
        floors.forgotten = floors.forgotten.max(nonce + 1);
        if account.nonce == nonce {
            account.nonce += 1;
            self.orders += 1;
        }
    }

    /// Follows [`Accounts::forget_empty`].
    pub fn note_block(&mut self) {
        self.orders += 1;
        self.floors.get_or_insert_default().retain(|key, _| self.by_key.contains_key(key));
    }

    pub fn forget_empty(&mut self, keep: impl Fn(&PublicKey) -> bool) {
        self.by_key.retain(|key, account| account.balance > 0 || keep(key));
    }
}
