//! Handshakes whose messages are damaged on the way.

use tidewater_rules::{ChainId, Hash, SecretKey};

use crate::{
    handshake::{Entropy, HANDSHAKE_BYTES, Handshake, Identity, NO_COOKIE, replace_cookie},
    wire::PREFIX_BYTES,
};

fn identity(seed: u8) -> Identity {
    Identity::new(&SecretKey::from_seed([seed; 32]), ChainId::new(Hash([7; 32])), Entropy::system())
}

/// Changes a bit or a run of bytes behind the prefix. Runs of zeros give points of small order.
fn damaged(random: &mut fastrand::Rng, message: &Handshake, other: &Handshake) -> Handshake {
    let mut copy = *message;
    while copy == *message {
        let field = PREFIX_BYTES + 32 * random.usize(..6);
        let start = if random.bool() { field } else { random.usize(PREFIX_BYTES..HANDSHAKE_BYTES) };
        let run = start..HANDSHAKE_BYTES.min(start + 32 * random.usize(1..4));
        match random.u8(..5) {
            0 => copy[start] ^= 1 << random.u8(..8),
            1 => copy[run].fill(0),
            2 => copy[run].fill(0xff),
            3 => random.fill(&mut copy[run]),
            _ => copy[run.clone()].copy_from_slice(&other[run]),
        }
    }
    copy
}

#[test]
fn a_damaged_hello_names_nobody_else_and_opens_no_session() {
    let (caller, called, stranger, mut random) = (identity(0), identity(1), identity(2), fastrand::Rng::with_seed(1));
    let mut answered = 0;
    for session in 0..600 {
        let (mut state, hello) = caller.hello(session, &called.key, false).unwrap();
        let other = stranger.hello(session, &called.key, false).unwrap().1;
        // The cookie is no part of the key exchange, so a change there alone is no damage.
        let without_cookie = |mut hello| (replace_cookie(&mut hello, NO_COOKIE), hello).1;
        let mut copies = std::iter::repeat_with(|| damaged(&mut random, &hello, &other));
        let hello = copies.find(|copy| without_cookie(*copy) != hello).unwrap();
        // A hello is in the clear, so damage beside the proof shows only when the caller reads the answer.
        if let Some((keys, welcome)) = called.welcome(session, &hello) {
            answered += 1;
            assert_eq!(keys.peer, caller.key);
            assert!(caller.finish(&mut state, &welcome).is_none());
        }
    }
    assert!((50..550).contains(&answered), "{answered}");
}

#[test]
fn a_damaged_welcome_is_refused_and_the_true_one_still_counts() {
    let (caller, called, mut random) = (identity(0), identity(1), fastrand::Rng::with_seed(2));
    for session in 0..100 {
        let (mut state, hello) = caller.hello(session, &called.key, false).unwrap();
        let [welcome, other] = [(); 2].map(|()| called.welcome(session, &hello).unwrap().1);
        for _ in 0..8 {
            assert!(caller.finish(&mut state, &damaged(&mut random, &welcome, &other)).is_none());
        }
        assert_eq!(caller.finish(&mut state, &welcome).map(|keys| keys.peer), Some(called.key));
    }
}
