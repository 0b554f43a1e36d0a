//! Fetching messages from the gateways' public APIs, for a node that the ledger does not answer. The ledger has signed them, so
//! no gateway is trusted.

use tidewater_client::{
    Error, Rpc,
    wire::{Cause, Messages, MessagesFrom},
};
use tidewater_rules::{Schedule, Verify};

/// How many gateways one search asks, in turn. The next search goes on where it has ended.
const ASKED: usize = 4;

/// Counts the gateways that have failed it, so that one which has answered is asked first the next time.
#[derive(Default)]
pub(super) struct Peers(usize);

impl Peers {
    /// A gateway's word that there is no such message proves nothing, so `None` means unknown.
    pub async fn fetch(&mut self, schedule: &Schedule, urls: &[String], asked: MessagesFrom) -> Option<Messages> {
        let fits = |found: &Messages| {
            found.from(asked.number).is_some()
                && found.block.value.height <= asked.height
                && found.verify(schedule).is_ok()
        };
        for _ in 0..ASKED.min(urls.len()) {
            match ask(&urls[self.0 % urls.len()], asked).await {
                Ok(Some(found)) if fits(&found) => return Some(found),
                _ => self.0 += 1,
            }
        }
        None
    }
}

async fn ask(url: &str, asked: MessagesFrom) -> Result<Option<Messages>, Error> {
    let gateway = Rpc::new(url)?;
    match gateway.messages(MessagesFrom { direct: true, ..asked }).await {
        // A gateway of 0.4.0 does not know `direct`, and never asks others.
        Err(Error::Rpc(error)) if error.cause() == Cause::InvalidParams => gateway.messages(asked).await,
        answer => answer,
    }
}
