//! The opening balance of a chain that one person lays out. Without one, nobody could ever stake and join.

use std::path::Path;

use anyhow::Result;
use tidewater_client::keys;
use tidewater_node::cluster::{Cluster, Plan};
use tidewater_rules::SecretKey;

pub const FUNDED_KEY: &str = "funded.key";
/// How many stakes that key can pay for.
const FUNDED_STAKES: u64 = 1_000;

/// Like [`Plan::write`], with fees, and a funded account whose key goes into `dir` too.
pub fn write_funded(mut plan: Plan, dir: &Path, run_dir: &Path, program: &Path) -> Result<Cluster> {
    let seed = rand::random();
    plan.genesis.balances.push((SecretKey::from_seed(seed).public(), FUNDED_STAKES * plan.genesis.stake));
    plan.charge_fees(plan.genesis.founders_balance());
    let cluster = plan.write(dir, run_dir, program)?;
    keys::create_from_seed(&dir.join(FUNDED_KEY), seed)?;
    Ok(cluster)
}
