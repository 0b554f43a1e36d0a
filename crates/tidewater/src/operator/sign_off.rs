//! `tidewater sign-off`: shows who is missing and what may be lost, and gives the ledger this operator's order.

mod order;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_client::{
    Rpc, keys, read_genesis,
    wire::{PeerStatus, Status},
};
use tidewater_inbox::{Rejection, Request, StallRequest};
use tidewater_ledger_client::{Client as Ledger, Error};
use tidewater_rules::{Board, Missing, Position, SecretKey, Slot};

use self::order::{Desk, Glance, is_past};
use super::{NodeArgs, confirm::confirm};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// The slot that the chain is waiting for. Earlier slots are signed off with it.
    #[arg(long)]
    slot: Slot,
    /// Only show who is missing and what may be lost.
    #[arg(long)]
    dry_run: bool,
    /// Go on without what the ledger knows of and lacks, up to this fragment. The command names it once a sign-off waits for that.
    #[arg(long, value_name = "SLOT.SEQUENCE", value_parser = position)]
    give_up: Option<Position>,
}

fn position(text: &str) -> Result<Position> {
    let (slot, sequence) = text.split_once('.').context("a fragment is named like 12.345")?;
    Ok(Position { slot: slot.parse()?, sequence: sequence.parse()? })
}

pub async fn run(Args { node, slot, dry_run, give_up }: Args) -> Result<()> {
    let config = node.gateway()?;
    let (genesis, key) = (read_genesis(&config.genesis)?, keys::load(&config.key)?);
    // The old rules would give up an upload by a timer.
    ensure!(
        !super::check::cached_schedule(&config)?.is_retired(slot),
        "slot {slot} has rules that this program no longer runs, so nothing was ordered. \
         Adopt newer ones first, and sign off the slot that `tidewater status --node URL` then names"
    );
    let rpc = Rpc::new(&config.api.local_url())?;
    let status = rpc.status().await?;
    remark!("{}\n\n{}\n", situation(&status), consequences(slot));
    let (chain, ledger) = (genesis.chain(), Ledger::new(genesis));
    if dry_run {
        match ledger.board().await {
            Ok(board) => board.missing.iter().for_each(|missing| say!("{}", choice(&board, missing))),
            Err(error) => remark!("The ledger cannot say what a sign-off lacks: {error}"),
        }
        return Ok(());
    }
    if let Some(through) = give_up {
        let board = ledger.board().await.context("a sign-off needs the ledger, so nothing was given up")?;
        if is_past(&board, slot) {
            say!("{}", progress(&board, slot));
            return Ok(());
        }
        let missing = board.missing.as_ref().filter(|_| board.ordered >= Some(slot));
        let missing =
            missing.with_context(|| format!("no sign-off of slot {slot} lacks anything, so nothing was given up"))?;
        ensure!(
            through >= missing.end,
            "more is missing than that, so nothing was given up.\n{}",
            choice(&board, missing)
        );
        let beyond = if through > missing.end { ", and whatever else is missing up to that fragment" } else { "" };
        remark!("This gives up {missing}{beyond}.");
        ensure!(confirm("Lose that for good?")?, "nothing was given up");
        let order = StallRequest::give_up(&chain, &key, through, board.round);
        say!("{}", progress(&submit(&ledger, order, slot).await?, slot));
        return Ok(());
    }
    ensure!(confirm(&format!("Sign off slot {slot}?"))?, "nothing was ordered");
    order::give(&Operator { rpc, ledger: &ledger, key }, slot).await?;
    match ledger.board().await {
        Ok(board) => say!("{}", progress(&board, slot)),
        Err(error) => say!("The ledger has the order, and cannot say now how many others it has: {error}"),
    }
    Ok(())
}

struct Operator<'a> {
    rpc: Rpc,
    ledger: &'a Ledger,
    key: SecretKey,
}

impl Desk for Operator<'_> {
    async fn glance(&self) -> Result<Glance> {
        let Status { name, slot, idle_ms, waiting_for, .. } = self.rpc.status().await?;
        Ok(Glance { name, slot, idle_ms, is_waiting: waiting_for.is_some() })
    }

    async fn pause(&self) {
        tokio::time::sleep(Duration::from_millis(500)).await;
    }

    async fn board(&self) -> Result<Board, Error> {
        self.ledger.board().await
    }

    async fn submit(&self, slot: Slot, round: u64) -> Result<(), Error> {
        let order = StallRequest::sign_off(&self.ledger.genesis().chain(), &self.key, slot, round);
        self.ledger.submit(&Request::Stall(order)).await.map(drop)
    }
}

/// Gives the board as it is afterwards.
async fn submit(ledger: &Ledger, order: StallRequest, slot: Slot) -> Result<Board> {
    let outcome = ledger.submit(&Request::Stall(order)).await;
    let board = ledger.board().await.context("the order may not have arrived, so run the command again")?;
    if !is_past(&board, slot) && outcome != Err(Error::Rejected(Rejection::NothingNew)) {
        outcome?;
    }
    Ok(board)
}

/// What a sign-off lacks, and what operators can do about it.
fn choice(board: &Board, missing: &Missing) -> String {
    let (Position { slot, sequence }, orders) = (missing.end, missing.given_up_by.len());
    let outlook = if missing.is_offered {
        let count = board.fragments.len();
        format!(
            "A node has offered to bring it. The ledger has {count} fragments so far, and more come while that node uploads."
        )
    } else {
        "No node has offered to bring it. Start every node that may hold it.".into()
    };
    [
        format!("The sign-off waits for {missing}. {outlook}"),
        format!("Orders to give it up: {orders}."),
        format!("Only if it will never come, a quorum must run this command again with --give-up {slot}.{sequence}"),
    ]
    .join("\n")
}

fn progress(board: &Board, slot: Slot) -> String {
    if is_past(board, slot) {
        return format!("Slot {slot} is signed off already, or the chain has passed it.");
    }
    let orders = board.orders.iter().filter(|(_, ordered)| *ordered >= slot).count();
    let next = if board.ordered >= Some(slot) {
        "That is a quorum. The ledger signs it off once a quorum of gateways has brought it what they hold."
    } else {
        "The ledger waits for a quorum."
    };
    let lacking = board.missing.as_ref().map(|missing| format!("\n{}", choice(board, missing))).unwrap_or_default();
    format!("Orders to sign off slot {slot}, with this one: {orders}. {next}{lacking}")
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

fn consequences(slot: Slot) -> String {
    [
        &format!("A sign-off cannot be taken back. Once a quorum has ordered it for slot {slot}:"),
        "  - Whatever a node that reaches the ledger holds is kept, also if its peers cannot hear it.",
        "  - Transactions that only other nodes hold are lost, though their users may have been told \"saved\".",
        "  - The missing witnesses pay for each saved promise that is lost, out of their stakes.",
    ]
    .join("\n")
}
