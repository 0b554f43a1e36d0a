//! Reading the state with proofs.
//!
//! A block's `state_root` commits to a list of items in order of key. An answer is a run of that list which includes
//! the neighbours of what was asked for, so it proves absence as well as presence.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{Block, GatewayId, Hash, Invalid, PublicKey, Slot, merkle::Tree};

use crate::{Account, ClaimRecord, Gateway, Slashing};

/// The most items in one answer.
pub const MAX_ANSWER_ITEMS: usize = 4096;

/// Where all the money is. `supply` never changes, and is the sum of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Totals {
    pub supply: u64,
    pub balances: u64,
    pub stakes: u64,
    pub pools: u64,
    pub burnt: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Item {
    Totals(Totals),
    Gateway(Box<Gateway>),
    Slashing(Box<Slashing>),
    Account(Account),
    Claim(ClaimRecord),
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Key {
    Totals,
    Gateway(GatewayId),
    Slashing(GatewayId),
    Account(PublicKey),
    Claim(Hash, Slot),
}

impl Item {
    pub fn key(&self) -> Key {
        match self {
            Item::Totals(_) => Key::Totals,
            Item::Gateway(gateway) => Key::Gateway(gateway.member.id),
            Item::Slashing(slashing) => Key::Slashing(slashing.gateway),
            Item::Account(account) => Key::Account(account.key),
            Item::Claim(claim) => Key::Claim(claim.id, claim.slot),
        }
    }
}

fn leaves(items: &[Item]) -> Vec<Hash> {
    items.iter().map(|item| Hash::tagged("item", item)).collect()
}

fn state_root(count: u64, tree: &Tree) -> Hash {
    Hash::tagged("state", &(count, tree.root()))
}

/// The items with keys from `first` through `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Query {
    pub first: Key,
    pub last: Key,
}

impl Query {
    /// The totals, the registry and the slashings.
    pub const OVERVIEW: Query = Query { first: Key::Totals, last: Key::Slashing(GatewayId::MAX) };
    pub const GATEWAYS: Query = Query { first: Key::Gateway(0), last: Key::Gateway(GatewayId::MAX) };
    pub const SLASHINGS: Query = Query { first: Key::Slashing(0), last: Key::Slashing(GatewayId::MAX) };
    pub const ACCOUNTS: Query =
        Query { first: Key::Account(PublicKey([0; 32])), last: Key::Account(PublicKey([255; 32])) };
    pub const CLAIMS: Query = Query { first: Key::Claim(Hash::ZERO, 0), last: Key::Claim(Hash([255; 32]), Slot::MAX) };

    pub fn account(key: PublicKey) -> Query {
        Query { first: Key::Account(key), last: Key::Account(key) }
    }

    /// The claim for the promise that transaction `id` got in `slot`.
    pub fn claim(id: Hash, slot: Slot) -> Query {
        Query { first: Key::Claim(id, slot), last: Key::Claim(id, slot) }
    }
}

/// A run of the state's items after the block at `height`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Answer {
    pub height: u64,
    /// How many items the state has.
    pub count: u64,
    /// The place of the run's first item.
    pub offset: u64,
    pub items: Vec<Item>,
    pub path: Vec<Hash>,
}

/// The items that a query asked for, by kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub totals: Option<Totals>,
    pub gateways: Vec<Gateway>,
    pub slashings: Vec<Slashing>,
    pub accounts: Vec<Account>,
    pub claims: Vec<ClaimRecord>,
    /// Asks for the rest, if they did not all fit.
    pub next: Option<Query>,
}

impl Answer {
    /// Checks the answer against a block that the caller has verified.
    pub fn verify(self, query: &Query, block: &Block) -> Result<Page, Invalid> {
        let wrong = Invalid::Malformed("the answer does not match the block's state root");
        let (count, offset) = (self.count as usize, self.offset as usize);
        let tree = Tree::from_run(count, offset, &leaves(&self.items), &self.path);
        if self.height != block.height || tree.is_none_or(|tree| state_root(self.count, &tree) != block.state_root) {
            return Err(wrong);
        }
        let (lowest, highest) = (self.items[0].key(), self.items[self.items.len() - 1].key());
        let complete = highest >= query.last || offset + self.items.len() == count;
        if (offset > 0 && lowest > query.first) || !(complete || self.items.len() >= MAX_ANSWER_ITEMS) {
            return Err(Invalid::Malformed("the answer leaves out items"));
        }
        if !complete && highest <= query.first {
            return Err(Invalid::Malformed("the answer is for another query"));
        }
        let mut page = Page { next: (!complete).then_some(Query { first: highest, ..*query }), ..Page::default() };
        let wanted = |key: Key| (query.first..=query.last).contains(&key) && (complete || key < highest);
        for item in self.items.into_iter().filter(|item| wanted(item.key())) {
            match item {
                Item::Totals(totals) => page.totals = Some(totals),
                Item::Gateway(gateway) => page.gateways.push(*gateway),
                Item::Slashing(slashing) => page.slashings.push(*slashing),
                Item::Account(account) => page.accounts.push(account),
                Item::Claim(claim) => page.claims.push(claim),
            }
        }
        Ok(page)
    }
}

/// The items as one block left them.
#[derive(Clone, Debug)]
pub(crate) struct View {
    items: Vec<Item>,
    tree: Tree,
}

impl View {
    pub fn new(items: Vec<Item>) -> View {
        View { tree: Tree::new(&leaves(&items)), items }
    }

    pub fn root(&self) -> Hash {
        state_root(self.items.len() as u64, &self.tree)
    }

    pub fn answer(&self, query: &Query, height: u64) -> Answer {
        let start = self.items.partition_point(|item| item.key() <= query.first).saturating_sub(1);
        let end = self.items.partition_point(|item| item.key() < query.last) + 1;
        let run = start..end.clamp(start + 1, start + MAX_ANSWER_ITEMS).min(self.items.len());
        let (count, offset) = (self.items.len() as u64, start as u64);
        Answer { height, count, offset, items: self.items[run.clone()].to_vec(), path: self.tree.path(run) }
    }
}

impl BorshSerialize for View {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.items, writer)
    }
}

impl BorshDeserialize for View {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<View> {
        Vec::deserialize_reader(reader).map(View::new)
    }
}
