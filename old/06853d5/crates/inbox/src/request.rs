//! What clients ask of the ledger, apart from batches.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{ChainId, Hash, Invalid, Offence, PublicKey, Purpose, Schedule, SecretKey, Signature, Verify};

use crate::{
    Claim, Command, Rejection, claim,
    rejection::{ensure, valid},
};

const MAX_LABEL_BYTES: usize = 64;
const MAX_ADDRESS_BYTES: usize = 255;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Makes the signer's key a gateway, and moves `stake` out of its balance.
    Register {
        stake: u64,
        name: String,
        zone: String,
        address: String,
        api: String,
    },
    ChangeAddress {
        address: String,
        api: String,
    },
    /// Asks to be left out of the epochs that are not published yet.
    Leave,
    /// Undoes leaving, or being dropped as absent.
    Rejoin,
    /// Moves an unlocked stake back to the balance, and ends the registration.
    Withdraw,
    Transfer {
        to: PublicKey,
        amount: u64,
    },
}

impl Action {
    fn check(&self) -> Result<(), Rejection> {
        match self {
            Action::Register { name, zone, address, api, .. } => {
                valid(is_label(name), "a name is 1 to 64 letters, digits, dots, dashes and underscores")?;
                valid(is_label(zone), "a zone is 1 to 64 letters, digits, dots, dashes and underscores")?;
                check_addresses(address, api)
            }
            Action::ChangeAddress { address, api } => check_addresses(address, api),
            Action::Transfer { to, amount } => {
                valid(*amount > 0, "the amount is zero")?;
                valid(!to.is_weak(), "the receiving key has small order, so anyone can sign for it")
            }
            Action::Leave | Action::Rejoin | Action::Withdraw => Ok(()),
        }
    }
}

fn is_label(text: &str) -> bool {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    (1..=MAX_LABEL_BYTES).contains(&text.len()) && text.bytes().all(allowed)
}

fn check_addresses(address: &str, api: &str) -> Result<(), Rejection> {
    let plain = |text: &str| text.len() <= MAX_ADDRESS_BYTES && text.bytes().all(|byte| byte.is_ascii_graphic());
    let host_and_port = |(host, port): (&str, &str)| {
        let named = !host.is_empty() && host.bytes().all(|b| b.is_ascii_alphanumeric() || b"._-".contains(&b));
        (named || address.parse::<std::net::SocketAddr>().is_ok()) && port.parse::<u16>().is_ok_and(|port| port > 0)
    };
    valid(plain(address) && address.rsplit_once(':').is_some_and(host_and_port), "the address must be HOST:PORT")?;
    let rest = api.strip_prefix("http://").or(api.strip_prefix("https://"));
    valid(plain(api) && rest.is_some_and(|rest| !rest.is_empty()), "the API must be an http or https URL")
}

/// An action of one account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Order {
    pub signer: PublicKey,
    /// The account's [`crate::Account::nonce`].
    pub nonce: u64,
    pub action: Action,
}

impl Order {
    pub fn hash(&self) -> Hash {
        Hash::tagged("order", self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedOrder {
    pub order: Order,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Order(SignedOrder),
    /// A proof of lying. The first to bring one names the account that is rewarded.
    Report {
        offence: Arc<Offence>,
        reporter: PublicKey,
    },
    /// Anyone may bring a claim, since it is paid to the transaction's sender.
    Claims(Vec<Claim>),
}

impl Request {
    /// Signs an action. Sending the result twice in a row is safe: it is carried out once.
    pub fn order(chain: &ChainId, key: &SecretKey, nonce: u64, action: Action) -> Request {
        let order = Order { signer: key.public(), nonce, action };
        Request::Order(SignedOrder { signature: key.sign(Purpose::Ledger, chain, &order.hash().0), order })
    }

    /// Checks signatures and evidence. This is the costly step, and any thread can do it.
    pub fn check(self, schedule: &Schedule) -> Result<Command, Rejection> {
        match self {
            Request::Order(SignedOrder { order, signature }) => {
                order.action.check()?;
                valid(!order.signer.is_weak(), "the key has small order, so anyone can sign for it")?;
                let signed = order.signer.verify(Purpose::Ledger, schedule.chain(), &order.hash().0, &signature);
                ensure(signed, Invalid::Signature.into())?;
                Ok(Command::Order(order))
            }
            Request::Report { offence, reporter } => {
                offence.verify(schedule)?;
                Ok(Command::Slash { offender: offence.offender(schedule)?, offence, reporter })
            }
            Request::Claims(claims) => Ok(Command::Claims(claim::check(schedule, &claims)?)),
        }
    }
}
