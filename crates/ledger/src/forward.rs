//! Carrying a connection on to the leader, for a client that reaches this replica and not that one.
//!
//! A replica that cannot call the leader either passes the connection to one that can, and that one to no third.

use std::{io, net::IpAddr};

use borsh::BorshDeserialize;
use tidewater_ledger_client::{
    PATIENCE,
    link::{Link, MAX_REQUEST, invalid},
    wire::{Hello, Request, Response},
};
use tidewater_rules::{Hash, PublicKey, Purpose, Signature, encode};

use crate::{
    replica::Shared,
    serve::{Caller, IDLE_TIMEOUT},
};

/// Joins `client` to the replica at place `leader` until either hangs up, or says why it cannot.
pub async fn forward(shared: &Shared, mut client: Link, caller: &Caller, leader: u32) -> io::Result<()> {
    // The second connection takes a descriptor too.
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
    let (replica, client) = (&shared.base.genesis().ledger[next], caller.address);
    let mut link = Link::connect(&shared.peers.names, &replica.address, PATIENCE).await?;
    link.set_gate(shared.gate.clone(), Some(replica.key));
    let chain = shared.base.chain();
    let signature = shared.key.sign(Purpose::Ledger, chain, &digest(client, replica.key).0);
    link.send(&encode(&Hello::new(chain, Some(shared.key.public()), None)), &encode(&(client, signature))).await?;
    if next == leader as usize {
        return Ok(link);
    }
    link.send(&encode(&Request::Forward(leader)), &[]).await?;
    match Response::try_from_slice(&link.receive(PATIENCE, MAX_REQUEST).await?.0)? {
        Response::Ready => Ok(link),
        _ => Err(io::Error::other(format!("nor can {}", replica.name))),
    }
}

fn digest(client: IpAddr, next: PublicKey) -> Hash {
    Hash::tagged("forwarded-client", &(client, next))
}

/// The client's address, from the body of a hello. Without it all of a replica's clients would have one share.
pub fn forwarded_address(shared: &Shared, hello: &Hello, body: &[u8]) -> io::Result<IpAddr> {
    let (client, signature) = <(IpAddr, Signature)>::try_from_slice(body)?;
    let signed = digest(client, shared.key.public());
    match hello.from.filter(|key| shared.is_replica(key) && hello.exchange.is_none()) {
        Some(key) if key.verify(Purpose::Ledger, shared.base.chain(), &signed.0, &signature) => Ok(client),
        _ => Err(invalid("no replica forwards this client")),
    }
}
