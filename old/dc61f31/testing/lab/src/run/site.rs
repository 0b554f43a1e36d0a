//! A run's real processes and ledger, as a [`Site`].

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use tidewater_client::{Verifier, wire::Evidence};
use tidewater_inbox::{Action as Order, Outcome, Page, Query, Request};
use tidewater_ledger_client::Cursor;
use tidewater_rules::{Block, Header, Offence, Slot};
use tokio::time::timeout;

use super::{Run, readers};
use crate::{
    chain::Sighting,
    check::Stretch,
    cluster::{Node, Wanted},
    load::{self, Lane, Offer, Streams},
    scenario::Action,
    site::{Pending, SettledRun, Site, Word},
    wrapped::{Note, read_notes},
};

impl Site for Run {
    fn now_us(&self) -> u64 {
        self.clock.now_us()
    }

    fn sleep_until(&self, run_us: u64) {
        self.clock.sleep_until(run_us);
    }

    fn set(&self, node: &str, wanted: Wanted) {
        self.keepers.set(node, wanted);
    }

    fn harm(&self, node: &str, action: Action, seed: u64) {
        self.keepers.harm(node, action, seed);
    }

    fn write_through(&self, node: &str) {
        self.keepers.write_through(node);
    }

    fn snapshot(&self, node: &str) {
        self.keepers.snapshot(node);
    }

    fn errors(&self) -> Vec<String> {
        self.keepers.errors()
    }

    fn deaths(&self) -> Vec<String> {
        self.keepers.deaths()
    }

    fn look(&self, nodes: &[&Node], ask_ledger: bool, time: Duration) -> Sighting {
        self.chain.look(nodes, if ask_ledger { self.layout.genesis.ledger.len() } else { 0 }, time)
    }

    fn troubles(&self) -> Vec<(String, Slot, Option<String>)> {
        let ask = async |node: &Node| {
            let status = timeout(Duration::from_secs(1), node.rpc.status()).await.ok()?.ok()?;
            (!status.ready || status.waiting_for.is_some())
                .then(|| (node.name.clone(), status.slot, status.waiting_for))
        };
        self.chain.runtime.block_on(join_all(self.layout.gateways().map(ask))).into_iter().flatten().collect()
    }

    fn notes(&self, node: &Node) -> Vec<Note> {
        node.entry.iter().flat_map(|entry| read_notes(&entry.config)).collect()
    }

    fn send_one(&self, offer: Offer) -> Vec<load::Outcome> {
        let signed = self.signer.sign(&self.layout.genesis, self.clock.unix_ms(0), vec![offer]);
        load::run(vec![Lane::new(&self.setting(None), Arc::new(signed), Streams::new())], self.clock)
    }

    fn hand_in(&self, gateway: &Node, offence: Arc<Offence>) {
        let rpc = gateway.rpc.clone();
        self.chain.runtime.spawn(async move { rpc.report(Evidence::Offence(offence)).await });
    }

    fn ask_for_settled(&self, nodes: &[&Node], index: u64) -> Vec<Word> {
        readers::ask_for_settled(nodes, &self.chain, index)
    }

    fn read_node(&self, node: &Node, entries: Range<u64>) -> Result<Vec<Vec<Header>>> {
        readers::read_node(node, &self.chain, entries, |each| each.fragment.header)
    }

    fn verifier(&self) -> &Verifier {
        &self.chain.verifier
    }

    fn blocks(&self) -> Vec<(u64, Block)> {
        self.chain.blocks().into_iter().map(|(unix_us, block)| (self.clock.run_us(unix_us), block)).collect()
    }

    fn latest(&self) -> Option<Block> {
        self.chain.latest()
    }

    fn ask_ledger(&self, query: Query) -> Result<(Block, Page)> {
        let answer = self.chain.runtime.block_on(self.chain.ledger.query(query))?;
        answer.map(|(block, page)| (block.value, page)).context("the ledger has no block yet")
    }

    fn submit(&self, request: Request) -> Result<Outcome> {
        Ok(self.chain.runtime.block_on(self.chain.ledger.submit(&request))?)
    }

    fn order(&self, node: &Node, order: Order) -> Pending<'_> {
        let (ledger, key) = (self.chain.ledger.clone(), node.key.clone());
        let task = self.chain.runtime.spawn(async move { ledger.order(&key, order).await.map(drop) });
        Box::new(|| Ok(self.chain.runtime.block_on(task)??))
    }

    fn settled_from(&self, index: u64) -> Result<SettledRun> {
        let page = self.chain.runtime.block_on(self.chain.ledger.read(Cursor::Index(index)))?;
        let page = page.context("the ledger lacks a settled entry")?;
        Ok(Box::new(move |index| page.promise(index)))
    }

    fn read_ledger(&self, parent: Header, block: &Block) -> Result<Vec<Stretch>> {
        self.read_shared(parent, block)
    }
}
