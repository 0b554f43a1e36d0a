//! `tidewater-lab rewinds`: a node whose feed keeps running onto branches that lose, for testing an engine.
//!
//! A real branch loses only after a lie that costs its leader's stake, and then only with bad luck. So this stands in front of a
//! devnet's node, and signs the branch itself with the devnet's keys. The chain never sees it, and a reader cannot tell it from a real one.

use std::{collections::BTreeMap, net::SocketAddr, path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use axum::{Router, extract::Query, http::StatusCode, routing};
use serde_json::{Value, json};
use tidewater_client::{
    Client, Error, Rpc, keys, read_genesis,
    wire::{Cause, FeedRead, Page, PageFragment, RpcError},
};
use tidewater_node::{Role, cluster::Cluster};
use tidewater_rules::{
    Backing, Certificate, Entries, GatewayId, Header, Level, PublicKey, SecretKey, SignedHeader, Transaction, Vote,
    VoteKind, encode, merkle,
};

#[derive(clap::Args)]
pub struct Args {
    /// The `cluster.json` of a running devnet.
    #[arg(value_name = "FILE")]
    cluster: PathBuf,
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Branch off in one slot of so many.
    #[arg(long, value_name = "SLOTS", default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    every: u64,
}

struct Forger {
    node: Rpc,
    client: Client,
    keys: BTreeMap<PublicKey, SecretKey>,
    every: u64,
}

/// Prints the URL to read from, and runs until it is ended.
#[tokio::main(worker_threads = 2)]
pub async fn run(args: Args) -> Result<()> {
    let cluster = Cluster::read(&args.cluster)?;
    let node = cluster.with_role(Role::Follower).chain(cluster.with_role(Role::Gateway)).next();
    let url = &node.context("the cluster has no gateway")?.api;
    let load = |node: &tidewater_node::cluster::NodeEntry| {
        Ok((node.key, keys::load(&node.config.with_file_name("node.key"))?))
    };
    let keys = cluster.with_role(Role::Gateway).map(load).collect::<Result<_>>()?;
    let client = Client::new(read_genesis(&cluster.genesis)?, [url])?;
    client.status().await?;
    let forger = Arc::new(Forger { node: Rpc::new(url)?, client, keys, every: args.every });
    let for_calls = forger.clone();
    let router = Router::new()
        .route(
            "/feed",
            routing::get(async move |Query(read): Query<FeedRead>| forger.read(read).await.map_err(failure)),
        )
        .route("/", routing::post(async move |body: String| for_calls.call(&body).await.map_err(failure)));
    let listener = tokio::net::TcpListener::bind(args.listen).await?;
    println!("http://{}", listener.local_addr()?);
    Ok(axum::serve(listener, router).await?)
}

fn failure(error: anyhow::Error) -> (StatusCode, String) {
    let error = match error.downcast_ref() {
        Some(Error::Rpc(error)) => error.clone(),
        _ => RpcError::new(Cause::Unknown, error),
    };
    (StatusCode::SERVICE_UNAVAILABLE, json!({ "jsonrpc": "2.0", "id": null, "error": error }).to_string())
}

impl Forger {
    async fn call(&self, body: &str) -> Result<String> {
        let call: Value = serde_json::from_str(body)?;
        let result: Value =
            self.node.call(call["method"].as_str().context("expected one call")?, &call["params"]).await?;
        Ok(json!({ "jsonrpc": "2.0", "id": call["id"], "result": result }).to_string())
    }

    async fn read(&self, read: FeedRead) -> Result<Vec<u8>> {
        let mut answer = self.node.feed(read).await?;
        if let Some(page) = answer.page.as_mut().filter(|page| page.level() == Level::Saved)
            && let Some(first) = page.fragments.iter().position(|part| part.fragment.count > 0 || part.fragment.closing)
            && let slot = page.fragments[first].fragment.slot
            && slot.0.is_multiple_of(self.every)
        {
            self.client.learn_slot(slot).await?;
            self.branch(page, first)?;
        }
        Ok(encode(&answer))
    }

    /// Ends the page with a rival of its fragment at `place`: an entry of the leader's own, and then the others backwards. In
    /// every other such slot the rival closes it.
    fn branch(&self, page: &mut Page, place: usize) -> Result<()> {
        let (schedule, PageFragment { fragment: real, transactions }) =
            (self.client.verifier().schedule(), &page.fragments[place]);
        let (chain, duty) = (schedule.chain(), schedule.duty(real.slot)?);
        let key = |id: GatewayId| self.keys.get(&schedule.key(id)?).context("a gateway on duty is not of this devnet");
        let own = Transaction::sign(chain, key(duty.leader)?, real.first_index, real.slot, b"")?;
        let free = transactions.transactions().filter(|transaction| transaction.fields().after().is_none());
        let transactions: Entries = Vec::from_iter(free.chain([own])).iter().rev().collect();
        let (count, entries_root) = (transactions.len() as u32, merkle::root(transactions.ids()));
        let closing = (real.slot.0 / self.every).is_multiple_of(2);
        let header =
            SignedHeader::sign(chain, key(duty.leader)?, Header { count, entries_root, closing, ..real.header });
        let receipt =
            |id: &GatewayId| Ok((*id, Vote::sign(chain, key(*id)?, *id, VoteKind::Receipt, header.id()).signature));
        let receipts = duty.witnesses[..duty.rule.receipts].iter().map(receipt).collect::<Result<BTreeMap<_, _>>>()?;
        let certificate = Certificate { kind: VoteKind::Receipt, header, signatures: Vec::from_iter(receipts) };
        page.fragments.splice(place.., [PageFragment { fragment: header, transactions }]);
        page.backing = Backing::Certificate { links: Vec::new(), certificate: certificate.into() };
        Ok(())
    }
}
