//! How the adapter is doing, for load balancers and for Prometheus.

use axum::{extract::State, http::StatusCode};

use super::Server;
use crate::{metrics, reader::PATIENCE};

impl Server {
    fn trouble(&self) -> Option<&'static str> {
        if self.methods.reader.heads.clone().current().is_none() {
            return Some("the engine has not caught up with the log\n");
        }
        // Then no call that waits for the log's time to pass this clock can end in time.
        let is_late = self.methods.pool.recency.log_age() > PATIENCE.as_secs_f64();
        is_late.then_some("the log's time is over 8 s behind this machine's clock\n")
    }
}

pub async fn readiness(State(server): State<Server>) -> (StatusCode, &'static str) {
    server.trouble().map_or((StatusCode::OK, "ready\n"), |trouble| (StatusCode::SERVICE_UNAVAILABLE, trouble))
}

pub async fn metrics(State(server): State<Server>) -> String {
    let (pool, is_ready) = (&server.methods.pool, server.trouble().is_none());
    metrics::page([
        ("tidewater_evm_ready", "1 if /readyz passes.", is_ready.into()),
        ("tidewater_evm_pending_transactions", "Those that may run, or are not final.", pool.pending_count() as f64),
        (
            "tidewater_evm_log_age_seconds",
            "How old the last fragment was when it came, by this clock.",
            pool.recency.log_age(),
        ),
    ])
}
