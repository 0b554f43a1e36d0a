//! `tidewater demo`: transactions are saved, outlive their leader, and settle where they were promised.

use std::{collections::BTreeMap, time::Instant};

use anyhow::{Context, Result, ensure};
use tidewater_client::{Client, Level, Promise, Update, keys, read_genesis};
use tidewater_node::Role;
use tidewater_rules::{Schedule, SecretKey};

use crate::{
    devnet::{Args, Devnet},
    supervisor::until_interrupted,
};

/// How many transactions are sent before the leader is killed, and again after.
const ROUND: u64 = 5;
const SETTLE_WAIT: std::time::Duration = std::time::Duration::from_secs(90);

struct User {
    client: Client,
    key: SecretKey,
    schedule: Schedule,
    promises: Vec<Promise>,
}

impl User {
    /// Sends a round of transactions one after the other, and returns the leader that ordered the last.
    async fn pay(&mut self) -> Result<String> {
        let mut leader = String::new();
        for _ in 0..ROUND {
            let (nonce, started) = (self.promises.len() as u64, Instant::now());
            let payload = format!("payment {nonce}");
            let (_, promise) = self.client.send(&self.key, nonce, payload.as_bytes(), Level::Saved).await?;
            let (took, slot) = (started.elapsed().as_secs_f64() * 1e3, promise.fragment.slot);
            let member = self.schedule.member(self.schedule.duty(slot)?.leader);
            leader = member.context("the leader is not in the genesis")?.name.clone();
            println!("  {payload}: saved at index {} in {took:.1} ms (slot {slot}, led by {leader})", promise.index);
            self.promises.push(promise);
        }
        Ok(leader)
    }

    /// Reads the settled log from `reader` until it has passed every promise.
    async fn audit(&self, reader: &Client) -> Result<()> {
        let mut open: BTreeMap<_, _> = self.promises.iter().map(|promise| (promise.index, promise.id)).collect();
        ensure!(open.len() == self.promises.len(), "two transactions were promised one index");
        let mut log = reader.subscribe(0, Level::Settled);
        while !open.is_empty() {
            let Update::Entries(entries) = log.next().await? else { anyhow::bail!("the settled log changed") };
            for entry in entries {
                let promised = open.remove(&entry.index);
                ensure!(promised == Some(entry.transaction.id()), "index {} settled against its promise", entry.index);
                let payload = String::from_utf8_lossy(entry.transaction.fields().payload());
                println!("  {payload}: settled at index {}, as promised", entry.index);
            }
        }
        Ok(())
    }
}

async fn show(args: &Args) -> Result<()> {
    println!("Starting 10 gateways, a follower and 3 ledger replicas.");
    let mut devnet = Devnet::start(args).await?;
    let genesis = read_genesis(&devnet.cluster.genesis)?;
    let client = |role| Client::new(genesis.clone(), devnet.cluster.with_role(role).map(|node| &node.api));
    let (client, reader) = (client(Role::Gateway)?, client(Role::Follower)?);
    let mut user = User { client, key: keys::generate(), schedule: Schedule::new(genesis), promises: Vec::new() };

    println!("Sending transactions. Each answer carries five witnesses' receipts, verified from the genesis file.");
    let leader = user.pay().await?;
    devnet.supervisor.kill(&leader)?;
    println!("Killed the leader, {leader}, with SIGKILL. Sending more.");
    ensure!(user.pay().await? != leader, "the dead leader's slot went on");

    println!("Waiting for the base ledger's next block, and reading the settled log from the follower.");
    tokio::time::timeout(SETTLE_WAIT, user.audit(&reader)).await.context("the transactions did not settle")??;
    println!("All {} promises were kept.", user.promises.len());
    Ok(())
}

pub async fn run() -> Result<()> {
    let folder = tempfile::Builder::new().prefix("tidewater-demo-").tempdir()?;
    let args = Args { dir: folder.path().into(), gateways: Some(10), followers: Some(1), ..Args::default() };
    let outcome = until_interrupted(show(&args)).await;
    outcome
        .with_context(|| format!("the demo failed; its logs are in {}", folder.keep().display()))?
        .context("interrupted")
}
