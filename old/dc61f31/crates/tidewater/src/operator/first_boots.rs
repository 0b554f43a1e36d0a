//! The guards of `init`, for every command that marks a first boot.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use anyhow::{Result, ensure};
use tidewater_inbox::Gateway;
use tidewater_ledger_client::Client;
use tidewater_node::{Config, FirstBoot, Role, cluster::NodeEntry};
use tidewater_rules::{Genesis, Slot};
use tokio::{task::JoinSet, time::timeout};

use super::membership;

/// How long to look for a ledger that is running already.
const LEDGER_WAIT: Duration = Duration::from_secs(1);

/// Marks the first boot of all these nodes. If a guard refuses one, none is marked.
pub async fn mark(configs: &[Config]) -> Result<()> {
    let boots = configs.iter().map(FirstBoot::check).collect::<Result<Vec<_>>>()?;
    // A key restored on a new machine comes without the note of its first boot, but the ledger may know of it.
    let mut ledgers = BTreeMap::new();
    for boot in boots.iter().filter(|boot| boot.config.role == Role::Gateway) {
        let ledger = match ledgers.entry(boot.genesis.chain().hash) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => unknown.insert(running_ledger(&boot.genesis).await),
        };
        // A ledger that has run must answer, even if it has to elect a leader first.
        if let Some(ledger) = ledger
            && let Some((gateway, settled)) = membership::registered(ledger, boot.key).await?
        {
            let name = &boot.config.name;
            ensure!(
                !has_had_duties(&gateway, settled),
                "{name}: the chain has run with this gateway in its set; run it without init and it recovers"
            );
        }
    }
    FirstBoot::mark_all(boots)
}

pub fn has_had_duties(gateway: &Gateway, settled: Slot) -> bool {
    settled > Slot(0) && gateway.first_slot.is_some_and(|first| first <= settled)
}

/// [`mark`], for nodes of a `cluster.json`.
pub async fn mark_nodes(nodes: &[NodeEntry]) -> Result<()> {
    mark(&nodes.iter().map(|node| Config::load(&node.config)).collect::<Result<Vec<_>>>()?).await
}

/// The ledger, if any replica says that it has made a block.
async fn running_ledger(genesis: &Genesis) -> Option<Client> {
    let ledger = Client::new(genesis.clone());
    let ask = |replica| {
        let ledger = ledger.clone();
        async move { matches!(timeout(LEDGER_WAIT, ledger.status(replica)).await, Ok(Ok(status)) if status.height > 0) }
    };
    let answers = JoinSet::from_iter((0..genesis.ledger.len()).map(ask)).join_all().await;
    answers.contains(&true).then_some(ledger)
}
