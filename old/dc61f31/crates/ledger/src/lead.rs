//! The leader's round: seal a block when one is due, and have a majority sign it. It also times the board's grace periods.

use std::{io, sync::Arc, time::Duration};

use futures_util::StreamExt;
use tidewater_inbox::StallRequest;
use tidewater_rules::{Hash, Signature};
use tokio::time::{sleep, timeout};

use crate::{
    peer::Message,
    replica::Shared,
    state::{Command, Unsigned},
};

/// The longest sleep, after which the leader looks again whether anything is due.
const POLL: Duration = Duration::from_millis(50);

pub async fn run(shared: Arc<Shared>) {
    let genesis = shared.base.genesis();
    loop {
        shared.until_leading(0).await;
        match step(&shared).await {
            Ok(true) => continue,
            Ok(false) => {}
            Err(error) => tracing::warn!(%error, "a block is delayed"),
        }
        let into_block = shared.now().map_or(0, |now| now.saturating_sub(genesis.time_ms) % genesis.block_ms);
        let next_block = Duration::from_millis(genesis.block_ms - into_block);
        timeout(next_block, shared.next_beat(POLL)).await.ok();
    }
}

/// Says whether there was anything to do.
async fn step(shared: &Shared) -> io::Result<bool> {
    let status = shared.status();
    let Some(time_ms) = shared.now().filter(|_| status.is_leader && status.ready) else { return Ok(false) };
    let (unsigned, due) = {
        let (state, entropy) = (shared.views.state.borrow(), Hash(rand::random()));
        let is_due = state.inbox.block_due(time_ms) || state.inbox.block_due_ahead(time_ms);
        let tick = state.inbox.tick_due(time_ms).then_some(tidewater_inbox::Command::Stall(StallRequest::Tick));
        // On a slow ledger both are always due, and neither may starve.
        let seal = is_due.then_some(tidewater_inbox::Command::Seal { entropy });
        let due = if rand::random() { seal.or(tick) } else { tick.or(seal) };
        (state.unsigned.front().cloned(), due)
    };
    let command = match (unsigned, due) {
        (Some(unsigned), _) => endorse(shared, &unsigned).await?,
        (None, Some(due)) => Command::Inbox { command: due.into(), time_ms, pieces: Vec::new() },
        (None, None) => return Ok(false),
    };
    // On slow disks each further try would seal one more block, and all that is posted would wait behind those.
    let term_is_over = async {
        while shared.status().term == status.term {
            sleep(POLL).await;
        }
    };
    tokio::select! {
        outcome = shared.propose_without_limit(&command) => outcome.map(|_| true),
        () = term_is_over => Err(io::Error::other("its term is over")),
    }
}

async fn endorse(shared: &Shared, unsigned: &Unsigned) -> io::Result<Command> {
    let (genesis, chain, height) = (shared.base.genesis(), shared.base.chain(), unsigned.sealed.block.height);
    let mut endorsements = vec![(shared.me as u32, unsigned.endorse(chain, &shared.key))];
    let message = Message::Endorse(height);
    let mut answers = shared.peers.ask_all::<Vec<Signature>>(&message);
    while endorsements.len() < genesis.ledger_majority() {
        let (replica, signatures) =
            answers.next().await.ok_or_else(|| io::Error::other("no majority has signed it"))?;
        if unsigned.is_endorsed(chain, &genesis.ledger[replica].key, &signatures) {
            endorsements.push((replica as u32, signatures));
        } else {
            tracing::error!(replica, height, "a replica has signed another block for this height");
        }
    }
    endorsements.sort_by_key(|(replica, _)| *replica);
    Ok(Command::Publish { height, endorsements })
}
