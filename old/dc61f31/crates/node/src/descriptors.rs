//! Sharing out the process's file descriptors, so that clients cannot take those that the journal and the ledger need.

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{Config, Role};

/// For files, links to replicas, lookups of names, and connections that are being refused or serve health checks.
const RESERVED: u64 = 768;

/// Lets this process open as many files as its hard limit allows.
pub fn allow_many_files() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).context("cannot raise the limit on files")
}

/// Lowers the limit on clients' connections to what the process may open.
pub fn fit_clients(config: &mut Config) {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    // Few nodes need all of the reserve, so under a very low limit clients still get a share.
    let spare = limit.saturating_sub(RESERVED).max(limit / 4);
    let (setting, wanted, fitting) = match config.role {
        Role::Ledger => {
            let wanted = config.ledger.max_clients as u64;
            config.ledger.fit_connections(usize::try_from(spare).unwrap_or(usize::MAX));
            ("ledger.max_clients", wanted, config.ledger.max_clients as u64)
        }
        Role::Gateway | Role::Follower => {
            let wanted = config.api.limits.connections;
            config.api.limits.connections = wanted.min(spare);
            ("api.limits.connections", wanted, config.api.limits.connections)
        }
    };
    if fitting < wanted {
        tracing::warn!(setting, wanted, fitting, limit, "taking fewer clients, to stay within the limit on open files");
    }
}
