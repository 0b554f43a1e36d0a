//! Carrying a link on to the leader, for a client that reaches this replica and not that one.
//!
//! A replica that cannot call the leader either passes the link to one that can, and that one to no third.

use std::io;

use borsh::BorshDeserialize;
use tidewater_ledger_client::{
    PATIENCE,
    link::{Link, MAX_REQUEST},
    quic::Dial,
    wire::{Hello, Request, Response},
};
use tidewater_rules::encode;

use crate::{
    replica::Shared,
    serve::{Caller, IDLE_TIMEOUT},
};

/// What the leader may have sent for a client that is slow to take it.
const WINDOW: u32 = 256 << 10;

/// Joins `client` to the replica at place `leader` until either hangs up, or says why it cannot.
pub async fn forward(shared: &Shared, mut client: Link, caller: &Caller, leader: u32) -> io::Result<()> {
    // The second link has a connection and a descriptor of its own, so that no client holds up another.
    let seat = shared.limits.clients.enter(caller.source, &caller.occupant, 1);
    let onward = match seat {
        Some(_) => client.busy(dial(shared, leader, caller)).await?,
        None => Err(io::Error::other("it has too many clients")),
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

async fn dial(shared: &Shared, leader: u32, caller: &Caller) -> io::Result<Link> {
    let way = shared.way_to_leader().filter(|way| way.reign.1 == leader && leader as usize != shared.me);
    let way = way.ok_or_else(|| io::Error::other("it does not follow that replica"))?;
    let is_forwarded = caller.key.is_some_and(|key| shared.is_replica(&key));
    let next = if is_forwarded { leader as usize } else { way.next };
    let dial = Dial { window: WINDOW, ..shared.peers.dial(next).clone() };
    let mut link = dial.link(PATIENCE).await?;
    // Without its address, all of this replica's clients would have one share.
    link.send(&encode(&Hello::new(shared.base.chain(), Some(shared.key.public()))), &encode(&caller.address)).await?;
    if next == leader as usize {
        return Ok(link);
    }
    link.send(&encode(&Request::Forward(leader)), &[]).await?;
    match Response::try_from_slice(&link.receive(PATIENCE, MAX_REQUEST).await?.0)? {
        Response::Ready => Ok(link),
        _ => Err(io::Error::other(format!("nor can {}", dial.replica.name))),
    }
}
