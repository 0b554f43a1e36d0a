//! Who gets the amount of a queued message.
//!
//! Its sender's key is no Ethereum account. So a deposit that names none is held, until the same sender names one.

use std::{collections::BTreeMap, sync::Arc};

use alloy_consensus::transaction::SignerRecoverable;
use alloy_eips::eip4895::Withdrawal;
use alloy_primitives::Address;
use serde::{Deserialize, Serialize};
use tidewater_rules::{PublicKey, QueuedMessage};

use crate::transaction::decode;

/// Earlier blocks credit nothing, so all their deposits are held.
const DEPOSIT_RULES: u32 = 6;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Deposits {
    /// How many messages this has taken.
    pub messages: u64,
    /// It is money that is owed, so none can be dropped. Each entry has cost its sender the ledger's fee.
    held: Arc<BTreeMap<PublicKey, u64>>,
}

impl Deposits {
    /// Ethereum calls a credit from outside a withdrawal, and counts it in gwei.
    pub fn take(&mut self, message: &QueuedMessage, rules: u32, chain_id: u64) -> Option<Withdrawal> {
        let &QueuedMessage { number, sender, amount, ref payload } = message;
        let credit = |address, amount| Withdrawal { index: number, validator_index: 0, address, amount };
        self.messages = number + 1;
        if amount == 0 {
            let address = named(payload).filter(|_| rules >= DEPOSIT_RULES && self.held.contains_key(&sender))?;
            return Arc::make_mut(&mut self.held).remove(&sender).map(|held| credit(address, held));
        }
        let signer = || decode(payload, chain_id).ok()?.recover_signer().ok();
        let address = named(payload).or_else(signer).filter(|_| rules >= DEPOSIT_RULES);
        if address.is_none() {
            // All deposits together are part of the ledger's supply, which has 64 bits.
            *Arc::make_mut(&mut self.held).entry(sender).or_default() += amount;
        }
        address.map(|address| credit(address, amount))
    }
}

/// An address, as text or as its bytes. A note of 20 letters, a wrong checksum or zero would send the money to nobody.
fn named(payload: &[u8]) -> Option<Address> {
    let is_prose = |text: &&str| text.chars().all(|letter| !letter.is_ascii_control() || letter.is_ascii_whitespace());
    let address = match str::from_utf8(payload).ok().filter(is_prose) {
        Some(text) if text == text.to_ascii_lowercase() && text.starts_with("0x") => text.parse().ok(),
        Some(text) => Address::parse_checksummed(text, None).ok(),
        None => Address::try_from(payload).ok(),
    };
    address.filter(|address| !address.is_zero())
}

#[cfg(test)]
mod tests {
    use tidewater_rules::SecretKey;

    use super::*;
    use crate::genesis::{ACCOUNTS, CHAIN_ID};

    #[test]
    fn only_a_sure_address_is_named() {
        let text = ACCOUNTS[0].to_string();
        for payload in [text.as_bytes(), text.to_lowercase().as_bytes(), ACCOUNTS[0].as_slice()] {
            assert_eq!(named(payload), Some(ACCOUNTS[0]));
        }
        let mistyped = text.replace('9', "8");
        for payload in [&b""[..], b"twenty letters, here", &[0; 20], &[0xff; 21], mistyped.as_bytes()] {
            assert_eq!(named(payload), None);
        }
    }

    #[test]
    fn what_cannot_be_credited_is_held_until_its_sender_asks() {
        let (mut deposits, address) = (Deposits::default(), ACCOUNTS[0].to_string());
        let steps = [
            (5, 1, 100, &*address, None),
            (5, 1, 0, &address, None),
            (6, 1, 20, "deposit", None),
            (6, 1, 3, &address, Some(3)),
            (6, 2, 0, &address, None),
            (6, 1, 0, "no address", None),
            (6, 1, 0, &address, Some(120)),
            (6, 1, 0, &address, None),
        ];
        for (number, (rules, key, amount, payload, credited)) in (0..).zip(steps) {
            let sender = SecretKey::from_seed([key; 32]).public();
            let credit =
                deposits.take(&QueuedMessage { number, sender, amount, payload: payload.into() }, rules, CHAIN_ID);
            assert_eq!(credit.map(|credit| credit.amount), credited, "message {number}");
        }
    }
}
