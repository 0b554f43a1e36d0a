//! `tidewater rejoin`: ends a replica's wait for others that are gone.

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use tidewater_client::{Rpc, keys, read_genesis};
use tidewater_ledger::{Wait, waive};
use tidewater_node::{Config, Role};

use super::{NodeArgs, shell_word};

/// So many gateways must have seen a later block, since two may lie.
const WITNESSES: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// End the wait with this id, which the command prints when it is run without.
    #[arg(long, value_name = "ID")]
    confirm: Option<String>,
}

pub async fn run(Args { node, confirm }: Args) -> Result<()> {
    let config = Config::load(&node.config)?;
    ensure!(config.role == Role::Ledger, "the role in {} is not ledger", node.config.display());
    let (genesis, key) = (read_genesis(&config.genesis)?, keys::load(&config.key)?);
    let ask = async |id| {
        let wait = waive(genesis.clone(), key.clone(), config.network.listen, id).await;
        wait.with_context(|| format!("{} cannot be told to go on", config.name))
    };
    let wait = ask(None).await?;
    let height_at = async |url: &String| {
        let status = Rpc::new(url).ok()?.status().await.ok()?;
        status.ledger_height.filter(|_| status.chain == genesis.chain().hash)
    };
    let heights = Vec::from_iter(join_all(wait.gateways.iter().map(height_at)).await.into_iter().flatten());
    let (seen, silent) = (judge(&wait, &heights)?, wait.silent.join(", "));
    if confirm.is_some() {
        ask(confirm).await?;
        say!("{} goes on from block {} without {silent}.", config.name, wait.height);
        say!("Each other replica that still waits needs its own operator's word.");
        return Ok(());
    }
    say!("{} waits for {silent}. The replicas that answer know the blocks up to {}. {seen}", config.name, wait.height);
    say!(
        "\nGoing on is safe if {} is the very folder with which this replica last took part. If it is a snapshot, a backup or an \
         earlier machine's, the ledger can FORK: settled blocks are replaced, and nodes that have seen them stop for good.",
        config.data_dir.display()
    );
    say!("\nStart {silent} instead if you can. Otherwise run:");
    say!("  tidewater rejoin --config {} --confirm {}", shell_word(&node.config), wait.id);
    Ok(())
}

/// What the gateways' latest blocks say. They can show that the replicas have forgotten something, but never that they have not.
fn judge(wait: &Wait, heights: &[u64]) -> Result<String> {
    let ahead = heights.iter().filter(|height| **height > wait.height).count();
    ensure!(
        ahead < WITNESSES,
        "{ahead} gateways have seen a block after {}, the last that the replicas in reach know, so going on would fork \
         the ledger. Find a newer folder, or start {} if that ran until the ledger stopped",
        wait.height,
        wait.silent.join(", ")
    );
    Ok(match (heights.len(), ahead) {
        (0, _) => "No gateway answers, so nothing shows whether there are later ones.".into(),
        (all, 0) => format!("None of the {all} gateways that answer has seen a later one."),
        (all, _) => format!("WARNING: {ahead} of the {all} gateways that answer claim to have seen a later one."),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_gateways_than_may_lie_stop_the_command_and_fewer_warn() {
        let wait = Wait { id: String::new(), silent: vec!["c".into()], height: 7, gateways: Vec::new() };
        assert!(judge(&wait, &[7, 8, 9, 8]).is_err());
        assert!(judge(&wait, &[7, 8, 9, 7]).unwrap().starts_with("WARNING"));
        assert!(judge(&wait, &[7, 6, 7]).unwrap().starts_with("None"));
        assert!(judge(&wait, &[]).unwrap().starts_with("No gateway"));
    }
}
