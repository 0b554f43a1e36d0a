//! A link behind its encryption: headers, lists of holes, the sliding-window decoder and reassembly.
//!
//! The modules are private to their crate, so they are compiled in here.
#![no_main]
#![allow(dead_code)]

#[path = "../../../crates/erasure/src/lib.rs"]
mod code;
#[path = "../../../crates/net/src/links/format.rs"]
mod format;
#[path = "../../../crates/net/src/message.rs"]
mod message;
#[path = "../../../crates/net/src/links/reassembly.rs"]
mod reassembly;
#[path = "../../../crates/net/src/wire.rs"]
mod wire;

use code::sliding::{Decoder, WINDOW_SYMBOLS};
use format::{Content, Header, decode_holes, encode_holes};
use message::{Class, MAX_MESSAGE_BYTES};

type Micros = u64;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut decoder, mut reassembly, mut rest) = (Decoder::default(), reassembly::Reassembly::default(), input);
    // Each datagram is a length, an amount of padding and that many bytes. The padding stands for a message's data.
    while let [length, padding, tail @ ..] = rest
        && let Some((head, tail)) = tail.split_at_checked(usize::from(*length))
    {
        rest = tail;
        let datagram = [head, &vec![7; 32 * usize::from(padding % 40)]].concat();
        let mut payload = &datagram[..];
        let Some(Header { floor, content, acknowledgement, .. }) = Header::decode(&mut payload) else { continue };
        if floor > decoder.known() {
            decoder.skip_to(floor);
            reassembly.skip_to(floor);
        }
        let mut check = |message: bytes::Bytes| assert!((1..=MAX_MESSAGE_BYTES).contains(&message.len()));
        let mut each = |symbol: &[u8]| reassembly.take(symbol, &mut check);
        match content {
            Content::Holes => {
                assert!(decode_holes(acknowledgement.known, payload).is_sorted_by(|a, b| a.end <= b.start))
            }
            Content::Symbol(index) => decoder.add_symbol(index, payload, &mut each),
            Content::Parity(span) => decoder.add_parity(rest.len() as u32, span, payload, &mut each),
            Content::Loose { .. } => each(payload),
        }
        let (known, mut holes) = (decoder.known(), Vec::new());
        assert!(decoder.end() - known <= WINDOW_SYMBOLS);
        encode_holes(known, decoder.missing(0..u32::MAX), &mut holes);
        assert!(decode_holes(known, &holes).flatten().zip(decoder.missing(0..u32::MAX)).all(|(told, is)| told == is));
        // A decoder that is stuck must have something to ask for.
        assert_eq!(holes.is_empty(), known == decoder.end());
    }
});
