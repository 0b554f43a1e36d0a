//! What nodes tell each other only so that operators get right answers. The protocol sees none of it.

pub mod calling;
pub mod hearing;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_rules::{GatewayId, MAX_GATEWAYS, PublicKey, encode};

use crate::shared::Shared;

/// The first byte of a [`Note`].
const CHANNEL: u8 = 0x3f;

#[derive(BorshSerialize, BorshDeserialize)]
enum Note {
    /// Gateway to gateways: those that it does not hear.
    Misses(Vec<GatewayId>),
    /// Anyone to a gateway: try this gateway's or replica's published address as a new caller.
    Call(PublicKey),
    /// The answer to a repeat of that, once it has tried.
    Called { node: PublicKey, has_answered: bool },
}

impl Note {
    fn encode(&self) -> Bytes {
        encode(&(CHANNEL, self)).into()
    }

    fn decode(bytes: &[u8]) -> Option<Note> {
        borsh::from_slice(bytes.strip_prefix(&[CHANNEL])?).ok()
    }
}

/// Whether a message claims to be a [`Note`], and is short enough for one.
pub fn is_note(bytes: &[u8]) -> bool {
    bytes.first() == Some(&CHANNEL) && bytes.len() <= 8 + MAX_GATEWAYS * size_of::<GatewayId>()
}

pub fn hear(shared: &Shared, from: PublicKey, bytes: &[u8]) {
    match Note::decode(bytes).filter(|_| shared.gateway) {
        Some(Note::Misses(missed)) => hearing::hear(shared, from, missed),
        Some(Note::Call(node)) => calling::hear(shared, from, node),
        Some(Note::Called { .. }) | None => shared.metrics.dropped("malformed"),
    }
}
