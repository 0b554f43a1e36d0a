//! The frames of a client's WebSocket. How the bytes are cut into reads must change nothing.
//!
//! The module is private to its crate, so it is compiled in here.
#![no_main]
#![allow(dead_code)]

#[path = "../../../crates/api/src/frames.rs"]
mod frames;

use bytes::BytesMut;
use frames::{Close, Decoder, Event};

const MAX_MESSAGE_BYTES: usize = 300;

/// Each event but `Data`, with what had come of the message by then.
fn events(bytes: &[u8], read: usize) -> Vec<(Vec<u8>, Result<Event, Close>)> {
    let mut decoder = Decoder::new(MAX_MESSAGE_BYTES);
    let (mut buffer, mut message, mut all) = (BytesMut::new(), Vec::new(), Vec::new());
    for piece in bytes.chunks(read) {
        buffer.extend_from_slice(piece);
        while let Some(event) = decoder.decode(&mut buffer).transpose() {
            match event {
                Ok(Event::Data(data)) => message.extend(data),
                Ok(Event::End { .. }) => all.push((std::mem::take(&mut message), event)),
                Ok(_) => all.push((message.clone(), event)),
                Err(_) => {
                    all.push((message, event));
                    return all;
                }
            }
            assert!(message.len() <= MAX_MESSAGE_BYTES);
        }
        assert!(buffer.len() < 14 + 125, "no more than part of a control frame waits");
    }
    all
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((read, bytes)) = input.split_first() else { return };
    assert_eq!(events(bytes, usize::from(*read) + 1), events(bytes, usize::MAX));
});
