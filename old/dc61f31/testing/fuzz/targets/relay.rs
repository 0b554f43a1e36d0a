//! The relay of a gateway and of a follower, given a leader's shards with edits, and raw messages.
#![no_main]

use std::sync::LazyLock;

use tidewater_fuzz::{TAPE, edits};
use tidewater_protocol::{Moment, Now};
use tidewater_relay::{CHANNEL, Config, Output, Relay};
use tidewater_rules::{SecretKey, Slot};

fn at(micros: u64) -> Now {
    Now { at: Moment::from_micros(micros), unix_ms: TAPE.schedule.genesis().time_ms + micros / 1_000 }
}

fn relay(key: &SecretKey) -> Relay {
    Relay::new(Config::new(key.clone(), 1), TAPE.schedule.clone(), at(0))
}

/// What a leader sends for a small and a large bundle, and the start of each other kind of message.
static SAMPLES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let (mut leader, me) = (relay(&TAPE.config.key), TAPE.schedule.id_of(&TAPE.config.key.public()));
    let slot = Slot(1).onwards().find(|slot| TAPE.schedule.duty(*slot).ok().map(|duty| duty.leader) == me).unwrap();
    leader.set_slot(slot);
    leader.set_alive(&Vec::from_iter(0..8));
    [100, 4_000].into_iter().for_each(|size| leader.publish(at(0), slot, vec![1; size].into(), &[]).unwrap());
    let sent = |output| match output {
        Output::Send { message, .. } => vec![message.to_vec()],
        Output::Parcel(parcel) => vec![parcel.message.to_vec(), parcel.code()[0].contents.to_vec()],
        _ => Vec::new(),
    };
    let mut samples: Vec<_> = std::iter::from_fn(|| leader.poll()).flat_map(sent).collect();
    let version = samples[0][1];
    samples.extend(
        (0..11).flat_map(|tag| [0, 1, 4, 5, 33].map(|zeros| [&[CHANNEL, version, tag][..], &vec![0; zeros]].concat())),
    );
    samples
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let strangers = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
    let senders = [TAPE.schedule.key(1).unwrap(), TAPE.schedule.key(2).unwrap(), strangers[1].public()];
    for mut relay in [relay(&TAPE.config.key), relay(&strangers[0])] {
        for (step, (number, edit)) in edits(input, 6 * SAMPLES.len()).enumerate() {
            let (now, mut bytes) = (at(step as u64 * 30_000), SAMPLES[number / 6].clone());
            if number % 2 == 1 {
                edit.apply(&mut bytes);
            }
            relay.receive(now, senders[number % 3], bytes.into(), || Some(([127, 0, 0, 1], 9_000).into()));
            relay.tick(now);
            while relay.poll().is_some() {}
        }
    }
});
