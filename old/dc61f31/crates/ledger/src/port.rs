//! The UDP port: takes connections, and hands their links to [`converse`].
//!
//! A connection has a stranger's place while it has no link, and each link has a place of its own.

use std::{io, sync::Arc};

use tidewater_ledger_client::quic::{Incoming, Listener};
use tidewater_shares::Occupant;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::JoinSet,
    time::timeout,
};

use crate::{
    replica::Shared,
    serve::{DISPLACED, HELLO_TIMEOUT, TRANSFER_TIMEOUT, converse},
};

/// Handshakes from addresses that may be forged. Further callers must first prove theirs, which takes a round trip.
const UNPROVEN_PLACES: usize = 16;

/// Accepts whoever comes, since the next may be a replica. Room is made by displacing another.
pub async fn accept(shared: &Arc<Shared>, listener: &Listener) {
    let unproven = Arc::new(Semaphore::new(UNPROVEN_PLACES));
    while let Some(incoming) = listener.accept().await {
        match (!incoming.is_address_proven()).then(|| unproven.clone().try_acquire_owned()).transpose() {
            Ok(place) => shared.spawn(attend(shared.clone(), incoming, place)),
            Err(_) => incoming.ask_for_proof(),
        }
    }
}

async fn attend(shared: Arc<Shared>, incoming: Incoming, unproven: Option<OwnedSemaphorePermit>) -> io::Result<()> {
    let (limits, address, occupant) = (&shared.limits, incoming.address(), Occupant::new());
    let enter = || limits.strangers.enter(limits.members.source(address), &occupant, 1);
    let mut seat = if unproven.is_none() { enter() } else { None };
    let Some(connection) = occupant.stay(timeout(HELLO_TIMEOUT, incoming.connect())).await else { return Ok(()) };
    let (connection, mut links) = (connection??, JoinSet::new());
    drop(unproven);
    let replica = connection.proven_key().filter(|key| shared.is_replica(key));
    replica.into_iter().for_each(|key| shared.meet_replica(key, address));
    loop {
        seat = if links.is_empty() && replica.is_none() { seat.or_else(enter) } else { None };
        tokio::select! {
            link = occupant.stay(connection.accept(TRANSFER_TIMEOUT)) => match link {
                Some(Ok(link)) => _ = links.spawn(converse(shared.clone(), link, replica)),
                Some(Err(_)) | None => break,
            },
            Some(_) = links.join_next() => {}
        }
    }
    connection.close(DISPLACED);
    drop(seat);
    while links.join_next().await.is_some() {}
    Ok(())
}
