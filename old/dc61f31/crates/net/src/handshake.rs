//! One round trip of Noise IX that yields a session's keys.
//!
//! Each process makes a fresh X25519 link key and signs it with its Ed25519 identity. Both handshake messages carry
//! that proof. A hello can be replayed, so the responder trusts a session only once a sealed datagram arrives in it.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use aws_lc_rs::hmac;
use snow::{
    Builder, HandshakeState,
    params::{CipherChoice, DHChoice, HashChoice},
    resolvers::{CryptoResolver, DefaultResolver},
    types,
};
use tidewater_rules::{ChainId, PublicKey, Purpose, SecretKey, Signature};

use crate::{
    Micros, SECOND,
    cipher::Cipher,
    version::Versions,
    wire::{Kind, PREFIX_BYTES, prefix},
};

const PATTERN: &str = "Noise_IX_25519_AESGCM_SHA256";
/// An identity and its signature of the link key.
const PROOF_BYTES: usize = 32 + 64;
/// The oldest and the newest wire version, and flags. Those that are not known are ignored.
const TERMS_BYTES: usize = 3;
const COLD: u8 = 1;
/// The length of a hello and of a welcome. The hello is padded, so that answering it amplifies nothing.
pub const HANDSHAKE_BYTES: usize = PREFIX_BYTES + 32 + (32 + 16) + (PROOF_BYTES + TERMS_BYTES + 16);
const HELLO_PADDING_BYTES: usize = 32 - COOKIE_BYTES;
const COOKIE_BYTES: usize = 16;
/// Cookies change this often, so that one is of no lasting use to whoever has seen it.
const COOKIE_PERIOD: Micros = 120 * SECOND;

/// The end of a hello, behind its Noise message. It shows that the sender hears what is sent to its address.
pub type Cookie = [u8; COOKIE_BYTES];
pub const NO_COOKIE: Cookie = [0; COOKIE_BYTES];

pub type Handshake = [u8; HANDSHAKE_BYTES];

/// Whether a datagram looks like the first of a handshake.
pub fn is_hello(datagram: &[u8]) -> bool {
    datagram.len() == HANDSHAKE_BYTES && datagram[0] == Kind::Hello as u8
}

/// Puts `cookie` into a hello, and returns the one that was there.
pub fn replace_cookie(hello: &mut Handshake, mut cookie: Cookie) -> Cookie {
    hello[HANDSHAKE_BYTES - COOKIE_BYTES..].swap_with_slice(&mut cookie);
    cookie
}

/// The source of link keys, ephemeral keys and session ids.
#[derive(Clone)]
pub struct Entropy(Arc<Fill>);

type Fill = dyn Fn(&mut [u8]) + Send + Sync;

impl Entropy {
    pub fn system() -> Entropy {
        // The generator of `aws_lc_rs` spends 25 ms of processor time on its first use.
        Entropy::new(|bytes| getrandom::fill(bytes).expect("the system has randomness"))
    }

    /// Sessions are only as secret as what `fill` writes.
    pub fn new(fill: impl Fn(&mut [u8]) + Send + Sync + 'static) -> Entropy {
        Entropy(Arc::new(fill))
    }

    pub fn u64(&self) -> u64 {
        let mut bytes = [0; 8];
        (self.0)(&mut bytes);
        u64::from_le_bytes(bytes)
    }

    fn builder<'a>(&self) -> Builder<'a> {
        Builder::with_resolver(PATTERN.parse().expect("the pattern is valid"), Box::new(self.clone()))
    }
}

impl types::Random for Entropy {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), snow::Error> {
        (self.0)(bytes);
        Ok(())
    }
}

impl CryptoResolver for Entropy {
    fn resolve_rng(&self) -> Option<Box<dyn types::Random>> {
        Some(Box::new(self.clone()))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn types::Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn types::Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn types::Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

#[derive(Clone)]
pub struct Identity {
    pub key: PublicKey,
    pub entropy: Entropy,
    pub versions: Versions,
    chain: ChainId,
    link_secret: Vec<u8>,
    cookie_key: hmac::Key,
    proof: Vec<u8>,
}

/// What a peer says of itself in a handshake.
type Claim = (PublicKey, [u8; TERMS_BYTES]);

/// The outcome of a handshake.
pub struct Keys {
    pub peer: PublicKey,
    /// The peer's link key, which tells one of its processes from another.
    pub instance: [u8; 32],
    /// What the peer speaks, and the newest of those that this node speaks too.
    pub versions: Versions,
    pub version: Option<u8>,
    /// The peer has dialled without having heard from this node lately, so not through a hole that this node had opened.
    pub is_cold: bool,
    pub cipher: Arc<Cipher>,
}

impl Identity {
    pub fn new(secret: &SecretKey, chain: ChainId, entropy: Entropy) -> Self {
        let link = entropy.builder().generate_keypair().expect("the pattern's curve is built in");
        let key = secret.public();
        let proof = [&key.0[..], &secret.sign(Purpose::Link, &chain, &link.public).0].concat();
        let mut cookie_secret = [0; 32];
        (entropy.0)(&mut cookie_secret);
        let cookie_key = hmac::Key::new(hmac::HMAC_SHA256, &cookie_secret);
        Self { key, entropy, versions: Versions::SPOKEN, chain, link_secret: link.private, cookie_key, proof }
    }

    fn state(&self, session: u32, responder: &PublicKey, initiator: bool) -> Option<HandshakeState> {
        let prologue = [&self.chain.hash.0[..], &prefix(Kind::Hello, session), &responder.0].concat();
        let builder = self.entropy.builder().local_private_key(&self.link_secret).ok()?.prologue(&prologue).ok()?;
        if initiator { builder.build_initiator().ok() } else { builder.build_responder().ok() }
    }

    fn payload(&self, flags: u8) -> Vec<u8> {
        [&self.proof[..], &[self.versions.oldest, self.versions.newest, flags]].concat()
    }

    /// Starts a handshake with `peer`.
    pub fn hello(&self, session: u32, peer: &PublicKey, is_cold: bool) -> Option<(HandshakeState, Handshake)> {
        let mut state = self.state(session, peer, true)?;
        let payload = [&self.payload(u8::from(is_cold) * COLD)[..], &[0; HELLO_PADDING_BYTES]].concat();
        let hello = write(&mut state, Kind::Hello, session, &payload)?;
        Some((state, hello))
    }

    /// The cookie that this process gives to an address.
    pub fn cookie(&self, now: Micros, address: SocketAddr) -> Cookie {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let mut tag = hmac::Context::with_key(&self.cookie_key);
        for part in [&(now / COOKIE_PERIOD).to_le_bytes()[..], &ip.octets(), &address.port().to_le_bytes()] {
            tag.update(part);
        }
        *tag.sign().as_ref().first_chunk().expect("a tag is longer than a cookie")
    }

    /// Answers a hello, also if no version is common: only the welcome can tell the peer so in a way that it can trust.
    pub fn welcome(&self, session: u32, hello: &Handshake) -> Option<(Keys, Handshake)> {
        let mut state = self.state(session, &self.key, false)?;
        let peer =
            self.read(&mut state, &hello[..HANDSHAKE_BYTES - COOKIE_BYTES]).filter(|(peer, _)| *peer != self.key)?;
        let welcome = write(&mut state, Kind::Welcome, session, &self.payload(0))?;
        Some((self.keys(&mut state, peer)?, welcome))
    }

    /// Completes the handshake that `hello` started.
    pub fn finish(&self, state: &mut HandshakeState, welcome: &Handshake) -> Option<Keys> {
        let peer = self.read(state, welcome)?;
        self.keys(state, peer)
    }

    /// Reads a handshake message, and returns the identity that signed the link key in it, with its terms.
    fn read(&self, state: &mut HandshakeState, message: &[u8]) -> Option<Claim> {
        let mut payload = [0; HANDSHAKE_BYTES];
        state.read_message(&message[PREFIX_BYTES..], &mut payload).ok()?;
        let (key, rest) = payload.split_first_chunk()?;
        let (signature, rest) = rest.split_first_chunk()?;
        let (key, signature) = (PublicKey(*key), Signature(*signature));
        let signed = key.verify(Purpose::Link, &self.chain, state.get_remote_static()?, &signature);
        (signed && !key.is_weak()).then_some((key, *rest.first_chunk()?))
    }

    fn keys(&self, state: &mut HandshakeState, (peer, [oldest, newest, flags]): Claim) -> Option<Keys> {
        let (forward, back) = state.dangerously_get_raw_split();
        let (seal, open) = if state.is_initiator() { (forward, back) } else { (back, forward) };
        let versions = Versions { oldest, newest };
        Some(Keys {
            peer,
            instance: state.get_remote_static()?.try_into().ok()?,
            versions,
            version: self.versions.agree(versions),
            is_cold: flags & COLD != 0 && !state.is_initiator(),
            cipher: Arc::new(Cipher::new(seal, open)?),
        })
    }
}

fn write(state: &mut HandshakeState, kind: Kind, session: u32, payload: &[u8]) -> Option<Handshake> {
    // snow wants room for a tag even where it writes none.
    let mut message = [0; HANDSHAKE_BYTES + 16];
    message[..PREFIX_BYTES].copy_from_slice(&prefix(kind, session));
    state.write_message(payload, &mut message[PREFIX_BYTES..]).ok()?;
    message.first_chunk().copied()
}
