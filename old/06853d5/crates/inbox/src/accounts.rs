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
    /// Orders carried out, by anyone. An account opens with this nonce, which is above any that its key used before,
    /// so that empty accounts can be forgotten.
    orders: u64,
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

    fn open(&mut self, key: PublicKey) -> &mut Account {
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

    pub fn note_done(&mut self, order: &Order) {
        self.orders += 1;
        let account = self.open(order.signer);
        (account.nonce, account.last_order) = (order.nonce + 1, order.hash());
    }

    pub fn forget_empty(&mut self, keep: impl Fn(&PublicKey) -> bool) {
        self.by_key.retain(|key, account| account.balance > 0 || keep(key));
    }
}
