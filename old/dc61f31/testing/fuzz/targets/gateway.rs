//! A gateway's whole logic, given real traffic with edits that its senders have signed.
#![no_main]

use tidewater_fuzz::{edits, tape};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((number, input)) = input.split_first() else { return };
    let tape = tape(*number);
    let edits: Vec<_> = edits(input, tape.messages.len()).collect();
    tape.replay(|number, bytes| {
        edits.iter().filter(|(edited, _)| *edited == number).for_each(|(_, edit)| edit.apply(bytes));
    });
});
