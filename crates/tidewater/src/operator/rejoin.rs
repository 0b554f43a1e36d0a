//! `tidewater rejoin`: ends a replica's wait for others that are gone.

use anyhow::{Context, Result, ensure};
use tidewater_client::{keys, read_genesis};
use tidewater_ledger::{Wait, waive};
use tidewater_node::{Config, Role};

use super::{NodeArgs, shell_word};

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
    let (seen, silent) = (gateways_word(&wait), wait.silent.join(", "));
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

/// The replica itself refuses a later block. Gateways can show that it has forgotten something, but never that it has not.
fn gateways_word(wait: &Wait) -> String {
    match &wait.gateways[..] {
        [] => "Every gateway has answered, and none has a later one.".into(),
        silent => format!("These gateways have not answered, and may have later ones: {}.", silent.join(", ")),
    }
}
