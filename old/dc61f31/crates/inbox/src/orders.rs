//! Orders with an id, each of which gets one verdict however often, and under whichever nonces, it is sent.
//!
//! A nonce alone cannot do that. Two equal orders look like one, and after a lost answer nobody can tell whose order
//! used the nonce.

use std::{collections::VecDeque, fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{GatewayId, Hash, PublicKey};

use crate::{
    Order, Rejection,
    accounts::Accounts,
    rejection::{ensure, valid},
};

/// How many verdicts the ledger keeps, of about 100 bytes each. It is a rule of the ledger, so replay needs it unchanged.
pub const MAX_VERDICTS: usize = 16_384;

/// Tells one order of an account from its others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct OrderId {
    /// The account's nonce when the id was made. The order runs under this one or a later one.
    pub since: u64,
    pub random: u64,
}

impl OrderId {
    /// The text of [`Rejection::Invalid`] for an id whose verdict is on another action. It does not say which verdict.
    pub const TAKEN: &str = "that id belongs to another order";
    /// The same for an id with a nonce that its account has yet to reach. That is no verdict either.
    pub const EARLY: &str = "the id is not one of this account's";
}

impl fmt::Display for OrderId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.since, self.random)
    }
}

impl FromStr for OrderId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<OrderId, &'static str> {
        let parts = text.split_once('-').filter(|(_, random)| random.len() == 16);
        let parse = |(since, random): (&str, &str)| {
            Some(OrderId { since: since.parse().ok()?, random: u64::from_str_radix(random, 16).ok()? })
        };
        parts.and_then(parse).ok_or("expected a number, a dash and 16 hex digits")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NamedOrder {
    pub id: OrderId,
    pub order: Order,
}

impl NamedOrder {
    pub fn hash(&self) -> Hash {
        Hash::tagged("named order", self)
    }

    fn action_hash(&self) -> Hash {
        Hash::tagged("action", &self.order.action)
    }
}

pub(crate) type Verdict = Result<Effect, Rejection>;

/// What an order that was carried out has been given.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Effect {
    Nothing,
    Gateway(GatewayId),
    Message(u64),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Record {
    signer: PublicKey,
    id: OrderId,
    nonce: u64,
    action: Hash,
    verdict: Verdict,
}

/// The latest verdicts, refusals too: a copy that was held up on its way must not run after its order was refused.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Verdicts {
    oldest_first: VecDeque<Record>,
    /// Above the nonce of every order that ran and whose verdict was dropped.
    forgotten_below: u64,
}

impl Verdicts {
    /// The order's earlier verdict, or `None` if it is to run now. An error leaves it undecided.
    pub fn of(&self, named: &NamedOrder, accounts: &Accounts) -> Result<Option<Verdict>, Rejection> {
        let NamedOrder { id, order } = named;
        let (account, floors) = (accounts.get(&order.signer), accounts.floors(&order.signer));
        let own = || self.oldest_first.iter().filter(|record| record.signer == order.signer);
        if let Some(record) = own().find(|record| record.id == *id) {
            valid(record.action == named.action_hash(), OrderId::TAKEN)?;
            return Ok(Some(record.verdict.clone()));
        }
        // Verdicts are dropped oldest first, so one from that time vouches for all later ones.
        let is_remembered = id.since >= self.forgotten_below
            || account.is_some_and(|account| account.nonce <= id.since)
            || own().any(|record| record.nonce <= id.since);
        ensure(is_remembered && id.since >= floors.forgotten, Rejection::Forgotten)?;
        // This verdict takes no room, so a key without money cannot push out the others'.
        if id.since < floors.opened {
            return Ok(Some(Err(Rejection::NoAccount)));
        }
        let expected = account.ok_or(Rejection::NoAccount)?.nonce;
        valid(id.since <= expected, OrderId::EARLY)?;
        ensure(order.nonce == expected, Rejection::WrongNonce { expected }).map(|()| None)
    }

    pub fn keep(&mut self, named: &NamedOrder, verdict: Verdict, accounts: &mut Accounts) {
        let (Order { signer, nonce, .. }, records) = (named.order.clone(), &mut self.oldest_first);
        match (records.len() == MAX_VERDICTS).then(|| records.pop_front()).flatten() {
            Some(Record { nonce, verdict: Ok(_), .. }) => self.forgotten_below = self.forgotten_below.max(nonce + 1),
            Some(Record { signer, nonce, .. }) => accounts.note_dropped_refusal(signer, nonce),
            None => {}
        }
        records.push_back(Record { signer, id: named.id, nonce, action: named.action_hash(), verdict });
    }
}
