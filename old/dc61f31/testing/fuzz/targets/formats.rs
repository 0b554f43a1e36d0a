//! The Borsh formats, as raw bytes and as damaged messages. Whatever decodes has one encoding, and can be judged.
#![no_main]

#[allow(dead_code)]
#[path = "../../../crates/node/src/wire.rs"]
mod channels;
#[allow(dead_code)]
#[path = "../../../crates/node/src/promises/recent.rs"]
mod recent;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_client::wire::{FeedPage, Messages};
use tidewater_fuzz::{TAPE, edits};
use tidewater_ledger_client::wire;
use tidewater_protocol::Message;
use tidewater_rules::{
    Header, Offence, Opening, Promise, Record, Segment, SignedBlock, SignedEpoch, Slot, Transaction, Verify, encode,
};

fn decode<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes).ok().inspect(|value| assert_eq!(encode(value), bytes))
}

fn verify<T: BorshSerialize + BorshDeserialize + Verify>(bytes: &[u8]) {
    _ = decode::<T>(bytes).map(|value| value.verify(&TAPE.schedule));
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((format, bytes)) = input.split_first() else { return };
    match format % 20 {
        0 => verify::<Message>(bytes),
        1 => verify::<Segment>(bytes),
        2 => verify::<Promise>(bytes),
        3 => verify::<Offence>(bytes),
        4 => verify::<SignedBlock>(bytes),
        5 => verify::<SignedEpoch>(bytes),
        6 => {
            _ = decode::<Opening>(bytes).map(|opening| {
                let first = Header { slot: Slot(2), ..Header::genesis(TAPE.schedule.chain()) };
                opening.collect(&first, &TAPE.schedule, &mut Default::default())
            })
        }
        7 => _ = decode::<Record>(bytes),
        8 => _ = decode::<tidewater_inbox::Request>(bytes).map(|request| request.check(&TAPE.schedule)),
        9 => _ = decode::<wire::Request>(bytes),
        10 => _ = decode::<wire::Response>(bytes),
        11 => {
            let transactions = Vec::from_iter(Transaction::parse(bytes.to_vec().into()));
            Transaction::check_each(TAPE.schedule.chain(), &transactions);
        }
        12 => drop(tidewater_claimant::Book::new(1 << 20).restore(Slot(1), bytes)),
        13 => verify::<FeedPage>(bytes),
        14 => {
            let queued = decode(bytes).map(|(block, before, messages)| Messages { block, before, messages });
            _ = queued.map(|queued| queued.verify(&TAPE.schedule));
        }
        15 => _ = channels::decode(bytes).inspect(|message| assert_eq!(channels::encode(message), bytes)),
        16 => recent::records(bytes).for_each(drop),
        17 => _ = decode::<tidewater_inbox::Command>(bytes),
        18 => _ = decode::<tidewater_inbox::Outcome>(bytes),
        _ => {
            let mut edits = edits(bytes, TAPE.messages.len()).peekable();
            let Some(mut message) = edits.peek().map(|(number, _)| TAPE.messages[*number].2.clone()) else { return };
            edits.for_each(|(_, edit)| edit.apply(&mut message));
            verify::<Message>(&message);
        }
    }
});
