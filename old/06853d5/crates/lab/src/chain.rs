//! The lab's own view of the chain: the ledger's blocks as they come, the schedule, and who leads.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::future::{join, join_all};
use tidewater_client::Verifier;
use tidewater_inbox::{Action, Page, Query};
use tidewater_ledger_client::Client;
use tidewater_node::Role;
use tidewater_rules::{Block, GatewayId, Genesis, Hash, LedgerStatement, Schedule, SecretKey, Slot};
use tokio::{runtime::Handle, task::JoinHandle, time::timeout};

use crate::{
    clock::{Clock, unix_micros},
    cluster::{Layout, Node},
    faults::History,
    measure::Growth,
};

/// How many nodes are asked which slot is running.
const LOOKOUTS: usize = 4;

/// What nodes say just before a fault fires.
#[derive(Debug, Default)]
pub struct Sighting {
    pub slot: Option<Slot>,
    pub convicted: BTreeSet<GatewayId>,
    pub ledger_leader: Option<usize>,
}

/// Verified blocks, each with the Unix microseconds at which it arrived.
type Blocks = Arc<Mutex<Vec<(u64, Block)>>>;

pub struct Chain {
    pub runtime: Handle,
    pub ledger: Client,
    pub verifier: Arc<Verifier>,
    blocks: Blocks,
    watcher: JoinHandle<()>,
}

impl Chain {
    pub fn watch(runtime: &Handle, genesis: &Genesis) -> Chain {
        let (ledger, verifier) = (Client::new(genesis.clone()), Arc::new(Verifier::new(genesis.clone())));
        let blocks = Blocks::default();
        let watcher = runtime.spawn(follow(ledger.clone(), verifier.clone(), blocks.clone()));
        Chain { runtime: runtime.clone(), ledger, verifier, blocks, watcher }
    }

    pub fn schedule(&self) -> Arc<Schedule> {
        self.verifier.schedule()
    }

    pub fn latest(&self) -> Option<Block> {
        self.blocks.lock().unwrap().last().map(|(_, block)| *block)
    }

    pub fn block_hashes(&self) -> BTreeMap<u64, Hash> {
        self.blocks.lock().unwrap().iter().map(|(_, block)| (block.height, block.hash())).collect()
    }

    pub fn settlement(&self, clock: Clock) -> Growth {
        let blocks = self.blocks.lock().unwrap();
        Growth::new(blocks.iter().map(|(unix_us, block)| (clock.run_us(*unix_us), block.settled)).collect(), 0)
    }

    /// Asks a few healthy nodes, this host's first, and takes the answers that come within `time`.
    pub fn look(&self, layout: &Layout, history: &History, ask_ledger: bool, time: Duration) -> Sighting {
        let liars = history.liars();
        let healthy = |node: &&Node| !node.spare && !history.is_silent(&node.name) && !liars.contains(&*node.name);
        let mut nodes: Vec<&Node> = layout.readers().filter(healthy).collect();
        if nodes.is_empty() {
            nodes = layout.gateways().filter(healthy).collect();
        }
        nodes.sort_by_key(|node| (history.on(&node.name).count(), node.role != Role::Gateway));
        let (statuses, replicas) = self.runtime.block_on(async {
            let statuses = nodes.iter().take(LOOKOUTS).map(|node| timeout(time, node.rpc.status()));
            let replicas = 0..if ask_ledger { layout.genesis.ledger.len() } else { 0 };
            join(join_all(statuses), join_all(replicas.map(|n| timeout(time, self.ledger.status(n))))).await
        });
        let statuses: Vec<_> = statuses.into_iter().flatten().flatten().collect();
        let replicas = replicas.into_iter().enumerate().filter_map(|(n, status)| Some((n, status.ok()?.ok()?)));
        let leader = replicas.max_by_key(|(_, status)| (status.term, status.is_leader));
        Sighting {
            slot: statuses.iter().map(|status| status.slot).max(),
            convicted: statuses.iter().flat_map(|status| &status.offences).map(|known| known.offender).collect(),
            ledger_leader: leader.map(|(n, status)| status.leader.map_or(n, |leader| leader as usize)),
        }
    }

    pub fn order(&self, key: &SecretKey, action: Action) -> Result<()> {
        self.runtime.block_on(self.ledger.order(key, action))?;
        Ok(())
    }

    /// All that a query covers, proved against the latest block.
    pub fn query(&self, query: Query) -> Result<(Block, Page)> {
        let ask = |query| self.runtime.block_on(self.ledger.query(query))?.context("the ledger has no block yet");
        let (block, mut all) = ask(query)?;
        while let Some(rest) = all.next.take() {
            let (_, page) = ask(rest)?;
            all.gateways.extend(page.gateways);
            all.slashings.extend(page.slashings);
            all.accounts.extend(page.accounts);
            all.claims.extend(page.claims);
            all.next = page.next;
        }
        Ok((block.value, all))
    }
}

impl Drop for Chain {
    fn drop(&mut self) {
        self.watcher.abort();
    }
}

async fn follow(ledger: Client, verifier: Arc<Verifier>, blocks: Blocks) {
    let (mut height, mut epoch) = (0, 0);
    loop {
        let Ok(head) = ledger.wait_above(height).await else {
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        let arrived_us = unix_micros();
        while epoch < head.epoch
            && let Ok(Some(next)) = ledger.epoch(epoch + 1).await
            && verifier.add_epoch(next).is_ok()
        {
            epoch += 1;
        }
        height = head.block.value.height;
        blocks.lock().unwrap().push((arrived_us, head.block.value));
    }
}
