//! How long one node may take over a page while it keeps sending.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::time::{Instant, timeout};

const LEAST: Duration = Duration::from_secs(15);
/// A page of 1 MiB at 20 kbit/s.
const MOST: Duration = Duration::from_secs(480);

/// It starts short, so that a node that trickles is soon left, and doubles until a page fits a slow line.
#[derive(Clone)]
pub(crate) struct Allowance(Arc<Mutex<Duration>>);

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance(Arc::new(Mutex::new(LEAST)))
    }
}

impl Allowance {
    /// `None` if the transfer has taken too long. Silence must end it sooner by itself.
    pub async fn spend<T>(&self, transfer: impl Future<Output = T>) -> Option<T> {
        let (began, allowed) = (Instant::now(), *self.0.lock().unwrap());
        let outcome = timeout(allowed, transfer).await.ok();
        let next =
            if outcome.is_some() { (4 * began.elapsed()).max(allowed * 7 / 8).min(allowed) } else { 2 * allowed };
        *self.0.lock().unwrap() = next.clamp(LEAST, MOST);
        outcome
    }
}
