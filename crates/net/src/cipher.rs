//! Sealing and opening a session's datagrams. Each kind of datagram has its own numbers, and so its own nonces.
//!
//! The cipher is `ring`'s, since AWS-LC uses the wide AES instructions only on processors with AVX-512. See journal/hashes-and-ciphers.md.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::wire::{Kind, PREFIX_BYTES, SEALED_HEADER_BYTES, prefix};

/// A session is replaced after this many datagrams of one kind, well inside the limits of AES-GCM.
pub const REKEY_AFTER: u32 = if cfg!(test) { 1 << 16 } else { 1 << 23 };
/// Numbers are nonces, so nothing is sent once they run out.
pub const LAST_NUMBER: u32 = 1 << 31;

pub struct Cipher {
    seal: LessSafeKey,
    open: LessSafeKey,
}

fn nonce(kind: Kind, number: u32) -> Nonce {
    let mut bytes = [0; 12];
    bytes[0] = u8::from(kind == Kind::Prompt);
    bytes[8..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

pub fn number_of(datagram: &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(*datagram.get(PREFIX_BYTES..)?.first_chunk()?))
}

impl Cipher {
    pub fn new(seal: [u8; 32], open: [u8; 32]) -> Option<Self> {
        let key = |bytes: [u8; 32]| UnboundKey::new(&AES_256_GCM, &bytes).ok().map(LessSafeKey::new);
        Some(Self { seal: key(seal)?, open: key(open)? })
    }

    /// Appends a datagram to `wire`, with the body that `write` appends.
    pub fn seal(&self, kind: Kind, session: u32, number: u32, wire: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let start = wire.len();
        wire.extend_from_slice(&prefix(kind, session));
        wire.extend_from_slice(&number.to_le_bytes());
        write(wire);
        let (header, body) = wire[start..].split_at_mut(SEALED_HEADER_BYTES);
        let tag = self.seal.seal_in_place_separate_tag(nonce(kind, number), Aad::from(header), body);
        wire.extend_from_slice(tag.expect("a datagram is short enough to seal").as_ref());
    }

    /// Decrypts a datagram in place, and returns its body.
    pub fn open<'a>(&self, kind: Kind, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let number = number_of(datagram)?;
        let (header, sealed) = datagram.split_at_mut(SEALED_HEADER_BYTES);
        Some(self.open.open_in_place(nonce(kind, number), Aad::from(header), sealed).ok()?)
    }
}
