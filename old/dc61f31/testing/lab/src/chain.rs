//! The lab's own view of the chain: the ledger's blocks as they come, the schedule, and who leads.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures_util::future::{join, join_all};
use tidewater_client::Verifier;
use tidewater_ledger_client::Client;
use tidewater_rules::{Block, GatewayId, Genesis, Slot};
use tokio::{runtime::Handle, task::JoinHandle, time::timeout};

use crate::{clock::unix_micros, cluster::Node};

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

    pub fn latest(&self) -> Option<Block> {
        self.blocks.lock().unwrap().last().map(|(_, block)| *block)
    }

    pub fn blocks(&self) -> Vec<(u64, Block)> {
        self.blocks.lock().unwrap().clone()
    }

    /// Asks `nodes` and so many of the ledger's replicas, and takes the answers that come within `time`.
    pub fn look(&self, nodes: &[&Node], replicas: usize, time: Duration) -> Sighting {
        let (statuses, replicas) = self.runtime.block_on(async {
            let statuses = nodes.iter().map(|node| timeout(time, node.rpc.status()));
            join(join_all(statuses), join_all((0..replicas).map(|n| timeout(time, self.ledger.status(n))))).await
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
