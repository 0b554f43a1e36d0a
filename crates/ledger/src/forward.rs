//! Carrying a connection on to the leader, for a client that reaches this replica and not that one.

use std::io;

use tidewater_ledger_client::{
    PATIENCE,
    link::Link,
    wire::{Hello, Response},
};
use tidewater_rules::encode;

use crate::{replica::Shared, serve::IDLE_TIMEOUT};

/// Joins `client` to the replica at place `leader` until either hangs up, or says why it cannot.
pub async fn forward(shared: &Shared, mut client: Link, leader: u32) -> io::Result<()> {
    // The second connection takes a descriptor too.
    let permit = shared.limits.clients.try_acquire();
    let onward = match permit {
        Ok(_) => client.busy(dial(shared, leader)).await?,
        Err(_) => Err(io::Error::other("it has too many clients")),
    };
    match onward {
        Ok(onward) => {
            client.send(&encode(&Response::Ready), &[]).await?;
            client.splice(onward, IDLE_TIMEOUT).await
        }
        Err(error) => {
            let why = format!("it cannot forward to the leader: {error}");
            client.send(&encode(&Response::Unavailable { leader: None, why }), &[]).await
        }
    }
}

async fn dial(shared: &Shared, leader: u32) -> io::Result<Link> {
    if shared.status().leader != Some(leader) || leader as usize == shared.me {
        return Err(io::Error::other("it does not follow that replica"));
    }
    let replica = &shared.base.genesis().ledger[leader as usize];
    let mut link = Link::connect(&shared.peers.names, &replica.address, PATIENCE).await?;
    link.set_gate(shared.gate.clone(), Some(replica.key));
    link.send(&encode(&Hello::new(shared.base.chain(), Some(shared.key.public()), None)), &[]).await?;
    Ok(link)
}
