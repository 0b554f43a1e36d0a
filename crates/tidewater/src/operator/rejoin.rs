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
    /// Go on although a majority of the replicas are silent or on copied, old or empty folders. That can fork the ledger.
    #[arg(long)]
    restored: bool,
}

pub async fn run(Args { node, confirm, restored }: Args) -> Result<()> {
    let config = Config::load(&node.config)?;
    ensure!(config.role == Role::Ledger, "the role in {} is not ledger", node.config.display());
    let (genesis, key) = (read_genesis(&config.genesis)?, keys::load(&config.key)?);
    let ask = async |id| {
        let wait = waive(genesis.clone(), key.clone(), config.network.listen, id).await;
        wait.with_context(|| format!("{} cannot be told to go on", config.name))
    };
    let wait = ask(None).await?;
    let awaited = if wait.silent.is_empty() { wait.unheard.join(", ") } else { wait.silent.join(", ") };
    ensure!(
        restored || wait.restored.is_empty(),
        "going on without {awaited} can fork the ledger, since the folders of {} are copies, old or empty. Start {awaited}, or put the \
         newest folders back. If neither can be done, see \"Restore replicas from backups\" in docs/operating/ledger.md",
        wait.restored.join(", ")
    );
    if confirm.is_some() {
        ask(confirm).await?;
        say!("{} goes on from block {} without {awaited}.", config.name, wait.height);
        say!("Each other replica that still waits needs its own operator's word.");
        return Ok(());
    }
    let seen = gateways_word(&wait);
    say!("{} waits for {awaited}. The replicas that answer know the blocks up to {}. {seen}", config.name, wait.height);
    let condition = match &wait.restored[..] {
        [] => {
            format!("{} is no snapshot of the folder with which this replica last took part", config.data_dir.display())
        }
        names => {
            format!("the ledger has accepted nothing since the folders of {} were copied or emptied", names.join(", "))
        }
    };
    say!(
        "\nGoing on is safe only if {condition}. Otherwise the ledger can FORK: settled blocks are replaced, and nodes that have \
         seen them stop for good."
    );
    say!("\nStart {awaited} instead if you can. Otherwise run:");
    let flag = if restored { " --restored" } else { "" };
    say!("  tidewater rejoin --config {}{flag} --confirm {}", shell_word(&node.config), wait.id);
    Ok(())
}

/// The replica itself refuses a later block. Gateways can show that it has forgotten something, but never that it has not.
fn gateways_word(wait: &Wait) -> String {
    match &wait.unheard[..] {
        [] => "Every gateway and archive has answered, and none has a later one.".into(),
        silent => format!("These have not answered, and may have later ones: {}.", silent.join(", ")),
    }
}
