//! The life of a ledger replica, with its health checks, status and metrics.

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, State},
    http::{StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
    routing::{get, post},
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewater_client::wire::{Cause, RpcError};
use tidewater_ledger::{Replica, Status};
use tidewater_rules::{Genesis, SecretKey};

use crate::{
    Config, Environment, Role,
    metrics::Sheet,
    process::{Signals, bind_api},
};

const MAX_REQUEST_BYTES: usize = 4096;

struct Service {
    name: String,
    /// Of all replicas, in the order of the genesis file.
    names: Vec<String>,
    replica: Replica,
}

#[derive(Serialize)]
struct Report {
    name: String,
    role: Role,
    /// The Raft leader's name.
    leader_name: Option<String>,
    #[serde(flatten)]
    status: Status,
}

impl Service {
    fn report(&self) -> Report {
        let status = self.replica.status();
        let leader_name = status.leader.and_then(|leader| self.names.get(leader as usize)).cloned();
        Report { name: self.name.clone(), role: Role::Ledger, leader_name, status }
    }
}

/// A replica syncs before it answers, so it has nothing to finish when it is told to stop.
pub async fn run(
    config: Config,
    genesis: Genesis,
    key: SecretKey,
    environment: Environment,
    mut signals: Signals,
) -> Result<()> {
    let names = genesis.ledger.iter().map(|replica| replica.name.clone()).collect();
    let Environment { disk, clock, ledger_gate: gate, .. } = environment;
    let (dir, listen, settings) = (config.data_dir, config.network.listen, config.ledger);
    let replica = Replica::start(tidewater_ledger::Config { genesis, key, dir, listen, clock, gate, settings }, disk);
    let replica = replica.await.context("cannot start the ledger replica")?;
    let router = Router::new()
        .route("/", post(call))
        .route("/status", get(async |State(service): State<Arc<Service>>| Json(service.report())))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(ready))
        .route("/metrics", get(metrics))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .with_state(Arc::new(Service { name: config.name, names, replica }));
    tokio::spawn(axum::serve(bind_api(config.api.listen)?, router).into_future());
    tracing::info!(peers = %listen, api = %config.api.listen, "listening");
    signals.next().await;
    Ok(())
}

#[derive(Deserialize)]
struct Call {
    #[serde(default)]
    id: Value,
    method: String,
}

async fn call(State(service): State<Arc<Service>>, Json(Call { id, method }): Json<Call>) -> Json<Value> {
    Json(if method == "tw_status" {
        json!({ "jsonrpc": "2.0", "id": id, "result": service.report() })
    } else {
        let error = RpcError::new(
            Cause::MethodNotFound,
            "a ledger replica answers only tw_status; ask a gateway or a follower",
        );
        json!({ "jsonrpc": "2.0", "id": id, "error": error })
    })
}

async fn ready(State(service): State<Arc<Service>>) -> (StatusCode, String) {
    match service.replica.status() {
        Status { ready: true, .. } => (StatusCode::OK, "ready\n".into()),
        Status { waiting_for, .. } => {
            (StatusCode::SERVICE_UNAVAILABLE, waiting_for.unwrap_or("not ready".into()) + "\n")
        }
    }
}

async fn metrics(State(service): State<Arc<Service>>) -> impl IntoResponse {
    let (status, mut sheet) = (service.replica.status(), Sheet::new());
    sheet.gauge("ready", "1 if the node is doing its job", status.ready);
    sheet.gauge("ledger_is_leader", "1 on the Raft leader", status.is_leader);
    sheet.gauge("ledger_term", "The Raft term", status.term);
    sheet.gauge("ledger_height", "Height of the latest signed block", status.height);
    sheet.gauge("ledger_whole_height", "The replica holds all data up to this height", status.whole_height);
    sheet.gauge("ledger_posted_entries", "Length of the log that the next block will settle", status.posted);
    sheet.gauge("settled_entries", "Length of the settled log", status.settled);
    sheet.counter("ledger_healed_files", "Files fetched from other replicas", status.healed);
    ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], sheet.finish())
}
