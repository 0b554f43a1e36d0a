//! The leader's round: seal a block when one is due, and have a majority sign it.

use std::{io, sync::Arc, time::Duration};

use futures_util::StreamExt;
use tidewater_rules::{Hash, Signature};
use tokio::time::sleep;

use crate::{
    peer::Message,
    replica::Shared,
    state::{Command, Unsigned},
};

/// The longest sleep, after which a replica looks again whether it leads.
const POLL_MS: u64 = 50;

pub async fn run(shared: Arc<Shared>) {
    let genesis = shared.base.genesis();
    loop {
        match step(&shared).await {
            Ok(true) => continue,
            Ok(false) => {}
            Err(error) => tracing::warn!(%error, "a block is delayed"),
        }
        let into_block = shared.now().map_or(0, |now| now.saturating_sub(genesis.time_ms) % genesis.block_ms);
        sleep(Duration::from_millis(POLL_MS.min(genesis.block_ms - into_block))).await;
    }
}

/// Says whether there was anything to do.
async fn step(shared: &Shared) -> io::Result<bool> {
    let status = shared.status();
    let Some(time_ms) = shared.now().filter(|_| status.is_leader && status.ready) else { return Ok(false) };
    let (unsigned, due) = {
        let state = shared.views.state.borrow();
        (state.unsigned.front().cloned(), state.inbox.block_due(time_ms))
    };
    let command = match unsigned {
        Some(unsigned) => endorse(shared, &unsigned).await?,
        None if due => {
            let command = tidewater_inbox::Command::Seal { entropy: Hash(rand::random()) };
            Command::Inbox { command: command.into(), time_ms, pieces: Vec::new() }
        }
        None => return Ok(false),
    };
    shared.propose(&command).await.map(|_| true)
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
