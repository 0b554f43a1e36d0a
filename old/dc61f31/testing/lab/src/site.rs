//! Where a scenario is played: on real processes, or in the simulator. The faults' player, the claimant and the judge
//! work on either.

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::Result;
use tidewater_client::Verifier;
use tidewater_inbox::{Action as Order, Outcome, Page, Query, Request};
use tidewater_rules::{Block, Header, Offence, Promise, Schedule, Slot};

use crate::{
    chain::Sighting,
    check::Stretch,
    cluster::{Node, Wanted},
    load::{self, Offer},
    scenario::Action,
    wrapped::Note,
};

/// How long nodes get to learn of the last block.
pub const CATCH_UP: Duration = Duration::from_secs(15);

/// Waits for the outcome of something that is under way.
pub type Pending<'a> = Box<dyn FnOnce() -> Result<()> + 'a>;
/// The settled promises of a run of entries, by index.
pub type SettledRun = Box<dyn Fn(u64) -> Option<Promise>>;
/// A node's word on a settled entry, if it has one: the header of its fragment, or what was wrong with the evidence.
pub type Word = Option<Result<Header, String>>;

/// Times are run time. Only this host's nodes are acted on.
pub trait Site: Sync {
    fn now_us(&self) -> u64;
    fn sleep_until(&self, run_us: u64);

    fn set(&self, node: &str, wanted: Wanted);
    /// Loses or damages the data of a node that has been told to be down.
    fn harm(&self, node: &str, action: Action, seed: u64);
    /// A kill is coming that must leave the unsynced writes.
    fn write_through(&self, node: &str);
    fn snapshot(&self, node: &str);
    /// The faults that could not be carried out.
    fn errors(&self) -> Vec<String>;
    /// The processes that have ended by themselves.
    fn deaths(&self) -> Vec<String>;

    /// What these nodes, and the ledger's replicas if `ask_ledger`, say within `time`.
    fn look(&self, nodes: &[&Node], ask_ledger: bool, time: Duration) -> Sighting;
    /// For each gateway that answers and is not well: its name, its slot, and what it waits for if it says.
    fn troubles(&self) -> Vec<(String, Slot, Option<String>)>;
    fn notes(&self, node: &Node) -> Vec<Note>;
    /// Sends a transaction, and tries until it is saved or given up.
    fn send_one(&self, offer: Offer) -> Vec<load::Outcome>;
    /// Gives a gateway a proof of lying, without waiting.
    fn hand_in(&self, gateway: &Node, offence: Arc<Offence>);
    /// Each node's word on the settled entry at `index`, if it comes to have one within [`CATCH_UP`].
    fn ask_for_settled(&self, nodes: &[&Node], index: u64) -> Vec<Word>;
    /// The headers of each verified page of a node's settled log that covers `entries`.
    fn read_node(&self, node: &Node, entries: Range<u64>) -> Result<Vec<Vec<Header>>>;

    /// It knows the epochs of all blocks so far.
    fn verifier(&self) -> &Verifier;
    /// The ledger's blocks, each with the time at which it arrived.
    fn blocks(&self) -> Vec<(u64, Block)>;
    fn latest(&self) -> Option<Block>;
    /// One answer to a query, proved against the latest block.
    fn ask_ledger(&self, query: Query) -> Result<(Block, Page)>;
    fn submit(&self, request: Request) -> Result<Outcome>;
    fn order(&self, node: &Node, order: Order) -> Pending<'_>;
    /// Settled entries from `index` on.
    fn settled_from(&self, index: u64) -> Result<SettledRun>;
    /// The settled log after `parent`, up to the end of `block`.
    fn read_ledger(&self, parent: Header, block: &Block) -> Result<Vec<Stretch>>;

    fn schedule(&self) -> Arc<Schedule> {
        self.verifier().schedule()
    }

    /// All that a query covers.
    fn query(&self, query: Query) -> Result<(Block, Page)> {
        let (block, mut all) = self.ask_ledger(query)?;
        while let Some(rest) = all.next.take() {
            let (_, page) = self.ask_ledger(rest)?;
            all.gateways.extend(page.gateways);
            all.slashings.extend(page.slashings);
            all.charges.extend(page.charges);
            all.accounts.extend(page.accounts);
            all.claims.extend(page.claims);
            all.next = page.next;
        }
        Ok((block, all))
    }
}
