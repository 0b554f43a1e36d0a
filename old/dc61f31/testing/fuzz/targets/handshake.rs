//! The transport's handshake: a true hello or welcome with edits.
//!
//! The modules are private to their crate, so they are compiled in here.
#![no_main]
#![allow(dead_code)]

#[path = "../../../crates/net/src/cipher.rs"]
mod cipher;
#[path = "../../../crates/erasure/src/lib.rs"]
mod code;
#[path = "../../../crates/net/src/handshake.rs"]
mod handshake;
#[path = "../../../crates/net/src/message.rs"]
mod message;
#[path = "../../../crates/net/src/version.rs"]
mod version;
#[path = "../../../crates/net/src/wire.rs"]
mod wire;

use std::sync::LazyLock;

use handshake::{Entropy, Handshake, Identity, NO_COOKIE, replace_cookie};
use message::Class;
use tidewater_rules::{ChainId, Hash, SecretKey};

type Micros = u64;
const MS: Micros = 1_000;
const SECOND: Micros = 1_000_000;

static PAIR: LazyLock<[Identity; 2]> = LazyLock::new(|| {
    [0, 1].map(|n| Identity::new(&SecretKey::from_seed([n; 32]), ChainId::new(Hash::ZERO), Entropy::system()))
});

/// Each edit is a place, a length and a byte to fill them with.
fn edited(mut message: Handshake, edits: &[u8]) -> Handshake {
    for &[place, length, byte] in edits.as_chunks().0 {
        message[wire::PREFIX_BYTES..].iter_mut().skip(place.into()).take(length.into()).for_each(|old| *old = byte);
    }
    message
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let ([caller, called], Some((split, edits))) = (&*PAIR, input.split_first()) else { return };
    let (first, second) = edits.split_at(edits.len().min(usize::from(split % 8) * 3));
    let (mut state, hello) = caller.hello(1, &called.key, false).unwrap();
    let Some((keys, welcome)) = called.welcome(1, &edited(hello, first)) else { return };
    assert_eq!(keys.peer, caller.key);
    // The cookie is no part of the key exchange.
    let mut received = edited(hello, first);
    replace_cookie(&mut received, NO_COOKIE);
    let intact = received == hello && edited(welcome, second) == welcome;
    assert_eq!(caller.finish(&mut state, &edited(welcome, second)).map(|keys| keys.peer), intact.then_some(called.key));
});
