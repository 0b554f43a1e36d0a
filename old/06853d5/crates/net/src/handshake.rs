//! One round trip of Noise IX that yields a session's keys.
//!
//! Each process makes a fresh X25519 link key and signs it with its Ed25519 identity. Both handshake messages carry
//! that proof. A hello can be replayed, so the responder trusts a session only once a sealed datagram arrives in it.

use aws_lc_rs::aead::{AES_256_GCM, LessSafeKey, UnboundKey};
use snow::{Builder, HandshakeState};
use tidewater_rules::{ChainId, PublicKey, Purpose, SecretKey, Signature};

use crate::wire::{Kind, PREFIX_BYTES, prefix};

const PATTERN: &str = "Noise_IX_25519_AESGCM_SHA256";
/// An identity and its signature of the link key.
const PROOF_BYTES: usize = 32 + 64;
/// The length of a hello and of a welcome. The hello is padded, so that answering it amplifies nothing.
pub const HANDSHAKE_BYTES: usize = PREFIX_BYTES + 32 + (32 + 16) + (PROOF_BYTES + 16);
const HELLO_PADDING_BYTES: usize = 32;

pub type Handshake = [u8; HANDSHAKE_BYTES];

#[derive(Clone)]
pub struct Identity {
    pub key: PublicKey,
    chain: ChainId,
    link_secret: Vec<u8>,
    proof: Vec<u8>,
}

/// The outcome of a handshake.
pub struct Keys {
    pub peer: PublicKey,
    /// The peer's link key, which tells one of its processes from another.
    pub instance: [u8; 32],
    pub seal: LessSafeKey,
    pub open: LessSafeKey,
}

fn builder<'a>() -> Builder<'a> {
    Builder::new(PATTERN.parse().expect("the pattern is valid"))
}

impl Identity {
    pub fn new(secret: &SecretKey, chain: ChainId) -> Self {
        let link = builder().generate_keypair().expect("the system has randomness");
        let key = secret.public();
        let proof = [&key.0[..], &secret.sign(Purpose::Link, &chain, &link.public).0].concat();
        Self { key, chain, link_secret: link.private, proof }
    }

    fn state(&self, session: u32, responder: &PublicKey, initiator: bool) -> Option<HandshakeState> {
        let prologue = [&self.chain.hash.0[..], &prefix(Kind::Hello, session), &responder.0].concat();
        let builder = builder().local_private_key(&self.link_secret).ok()?.prologue(&prologue).ok()?;
        if initiator { builder.build_initiator().ok() } else { builder.build_responder().ok() }
    }

    /// Starts a handshake with `peer`.
    pub fn hello(&self, session: u32, peer: &PublicKey) -> Option<(HandshakeState, Handshake)> {
        let mut state = self.state(session, peer, true)?;
        let hello = write(&mut state, Kind::Hello, session, &[&self.proof[..], &[0; HELLO_PADDING_BYTES]].concat())?;
        Some((state, hello))
    }

    /// Answers a hello.
    pub fn welcome(&self, session: u32, hello: &Handshake) -> Option<(Keys, Handshake)> {
        let mut state = self.state(session, &self.key, false)?;
        let peer = self.read(&mut state, hello).filter(|peer| *peer != self.key)?;
        let welcome = write(&mut state, Kind::Welcome, session, &self.proof)?;
        Some((keys(&mut state, peer)?, welcome))
    }

    /// Completes the handshake that `hello` started.
    pub fn finish(&self, state: &mut HandshakeState, welcome: &Handshake) -> Option<Keys> {
        let peer = self.read(state, welcome)?;
        keys(state, peer)
    }

    /// Reads a handshake message, and returns the identity that signed the link key in it.
    fn read(&self, state: &mut HandshakeState, message: &Handshake) -> Option<PublicKey> {
        let mut payload = [0; HANDSHAKE_BYTES];
        state.read_message(&message[PREFIX_BYTES..], &mut payload).ok()?;
        let (key, rest) = payload.split_first_chunk()?;
        let (key, signature) = (PublicKey(*key), Signature(*rest.first_chunk()?));
        let signed = key.verify(Purpose::Link, &self.chain, state.get_remote_static()?, &signature);
        (signed && !key.is_weak()).then_some(key)
    }
}

fn write(state: &mut HandshakeState, kind: Kind, session: u32, payload: &[u8]) -> Option<Handshake> {
    // snow wants room for a tag even where it writes none.
    let mut message = [0; HANDSHAKE_BYTES + 16];
    message[..PREFIX_BYTES].copy_from_slice(&prefix(kind, session));
    state.write_message(payload, &mut message[PREFIX_BYTES..]).ok()?;
    message.first_chunk().copied()
}

fn keys(state: &mut HandshakeState, peer: PublicKey) -> Option<Keys> {
    let (forward, back) = state.dangerously_get_raw_split();
    let (seal, open) = if state.is_initiator() { (forward, back) } else { (back, forward) };
    let key = |bytes: [u8; 32]| UnboundKey::new(&AES_256_GCM, &bytes).ok().map(LessSafeKey::new);
    Some(Keys { peer, instance: state.get_remote_static()?.try_into().ok()?, seal: key(seal)?, open: key(open)? })
}
