//! The transport behind its encryption: the bodies of datagrams, reassembly and erasure decoding.
//!
//! The modules are private to their crate, so they are compiled in here.
#![no_main]
#![allow(dead_code)]

#[path = "../../../crates/net/src/assembly.rs"]
mod assembly;
#[path = "../../../crates/erasure/src/lib.rs"]
mod code;
#[path = "../../../crates/net/src/inbound.rs"]
mod inbound;
#[path = "../../../crates/net/src/limits.rs"]
mod limits;
#[path = "../../../crates/net/src/message.rs"]
mod message;
#[path = "../../../crates/net/src/wire.rs"]
mod wire;

use message::Class;

type Micros = u64;
const MS: Micros = 1_000;
const SECOND: Micros = 1_000_000;
const NEVER: Micros = Micros::MAX;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut inbound, mut rest, mut now) = (inbound::Inbound::new(&Default::default()), input, 0);
    // Each datagram is a length, an amount of padding and that many bytes. The padding stands for a shard's data.
    while let [length, padding, tail @ ..] = rest
        && let Some((head, tail)) = tail.split_at_checked(usize::from(*length))
    {
        let datagram = [head, &vec![7; 32 * usize::from(padding % 40)]].concat();
        (rest, now) = (tail, now + u64::from(padding / 40) * SECOND);
        wire::read_prefix(&datagram);
        let Some(body) = wire::Body::decode(&datagram) else { continue };
        _ = body.report.map(|report| report.encode());
        for shard in body.shards {
            if let Some(message) = inbound.accept(now, &shard, padding % 2 == 0) {
                assert_eq!(message.len(), shard.header.message_bytes as usize);
            }
        }
        inbound.sweep(now);
        assert!(inbound.progress().holes.len() <= wire::MAX_HOLES);
    }
});
