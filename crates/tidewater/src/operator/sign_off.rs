//! `tidewater sign-off`: shows who is missing and what may be lost, and asks before it acts.

use std::{
    io::{IsTerminal, Write, stderr, stdin},
    net::{Ipv4Addr, Ipv6Addr},
    time::Duration,
};

use anyhow::{Result, ensure};
use tidewater_client::{
    Rpc, keys, read_genesis,
    wire::{PeerStatus, Status},
};
use tidewater_ledger_client::Client as Ledger;
use tidewater_rules::Slot;
use tokio::time::timeout;

use super::NodeArgs;

/// How long a replica may take to say whom it hears. A sign-off needs no ledger.
const LEDGER_WAIT: Duration = Duration::from_secs(2);
/// One that died can have reported to the ledger up to about a second after its last word to its peers.
const OUTLIVED_MS: u64 = 2_400;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// The slot that the chain is waiting for. Earlier slots are signed off with it.
    #[arg(long)]
    slot: Slot,
    /// Do not ask, and sign off even if the chain is not waiting, or missing gateways are known to be running.
    #[arg(long)]
    yes: bool,
    /// Only show who is missing and what may be lost.
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
}

pub async fn run(Args { node, slot, yes, dry_run }: Args) -> Result<()> {
    let config = node.gateway()?;
    let mut api = config.api.listen;
    if api.ip().is_unspecified() {
        api.set_ip(if api.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    let (genesis, key) = (read_genesis(&config.genesis)?, keys::load(&config.key)?);
    let rpc = Rpc::new(&format!("http://{api}"))?;
    let status = rpc.status().await?;
    eprintln!("{}\n\n{}\n", situation(&status), consequences(&status, slot));
    let cut_off = only_cut_off(&Ledger::new(genesis.clone()), &status.peers).await.join(", ");
    if !cut_off.is_empty() {
        eprintln!("These are NOT gone. They are running, and the ledger hears them: {cut_off}.\n");
    }
    if dry_run {
        return Ok(());
    }
    ensure!(
        yes || cut_off.is_empty(),
        "missing gateways are only cut off and may hold saved transactions, so nothing was signed off; mend the network, \
         or add --yes to give up what they hold"
    );
    if !yes && stdin().is_terminal() {
        ask(slot)?;
        // Somebody may have brought the missing gateways back while the question stood.
        ensure!(
            stops_a_running_chain(&status, slot) || !has_resumed(&status, &rpc.status().await?),
            "the chain has gone on meanwhile, so nothing was signed off"
        );
    } else if !yes {
        ensure!(
            !stops_a_running_chain(&status, slot),
            "{} is not waiting, so nothing was signed off; add --yes to sign slot {slot} off all the same",
            status.name
        );
    }
    rpc.sign_off(&genesis.chain(), &key, slot).await?;
    println!("{} has signed off slot {slot}. The chain goes on once a quorum of gateways have.", config.name);
    Ok(())
}

/// The names of the gateways that the chain waits for, and that a replica has heard well after they fell silent here.
async fn only_cut_off<'a>(ledger: &Ledger, peers: &'a [PeerStatus]) -> Vec<&'a str> {
    let mut silent = Vec::from_iter(peers.iter().filter(|peer| peer.missing && peer.is_silent()));
    let mut heard = Vec::new();
    for replica in (0..ledger.genesis().ledger.len()).filter(|_| !silent.is_empty()) {
        if let Ok(Ok(gateways)) = timeout(LEDGER_WAIT, ledger.gateways_heard(replica)).await {
            heard.extend(gateways);
        }
    }
    silent.retain(|peer| heard.iter().any(|(id, age_ms)| *id == peer.id && age_ms + OUTLIVED_MS < peer.silent_ms));
    silent.into_iter().map(|peer| peer.name.as_str()).collect()
}

/// The operators who come after the quorum find the chain running again, and their slot behind it.
fn stops_a_running_chain(status: &Status, slot: Slot) -> bool {
    status.waiting_for.is_none() && slot >= status.slot
}

fn has_resumed(before: &Status, now: &Status) -> bool {
    now.waiting_for.is_none() && now.slot > before.slot
}

fn ask(slot: Slot) -> Result<()> {
    eprint!("Sign off slot {slot}? Type yes: ");
    stderr().flush()?;
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(answer.trim().eq_ignore_ascii_case("yes"), "nothing was signed off");
    Ok(())
}

fn situation(status: &Status) -> String {
    let Status { name, slot, .. } = status;
    let Some(what) = &status.waiting_for else {
        return format!("{name} is in slot {slot} and is NOT waiting for anything, so it needs no sign-off.");
    };
    let idle_s = status.idle_ms / 1_000;
    let mut lines =
        vec![format!("{name} is in slot {slot}, and its log last grew {idle_s} s ago. It waits for {what}.")];
    let missing = status.peers.iter().filter(|peer| peer.missing);
    lines.extend(missing.map(|peer| format!("  missing: {} ({}), {}", peer.name, peer.zone, peer.condition())));
    if status.peers.iter().all(PeerStatus::is_silent) {
        lines.push("It hears no other gateway, so it may be the one that is cut off. Check its network first.".into());
    } else if lines.len() > 1 {
        lines.push(
            "If enough of them come back with their disks, the chain goes on by itself and loses nothing.".into(),
        );
    }
    lines.join("\n")
}

fn consequences(status: &Status, slot: Slot) -> String {
    let Status { name, lengths, lag, .. } = status;
    [
        format!("A sign-off cannot be taken back. Once a quorum has signed off slot {slot}:"),
        "  - Transactions that only the missing gateways hold are lost, though their users may have been told \"saved\".".into(),
        format!(
            "  - {name} holds {} entries, of which {} are final. It lacks {lag} saved ones that it has heard of, and there may be more.",
            lengths.saved, lengths.finalized
        ),
        "  - The missing witnesses pay for each saved promise that is lost, out of their stakes.".into(),
    ]
    .join("\n")
}
