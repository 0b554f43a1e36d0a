//! A gateway's whole logic, given real traffic with edits that its senders have signed.
#![no_main]

use tidewater_fuzz::{TAPE, edits};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let edits: Vec<_> = edits(input, TAPE.messages.len()).collect();
    TAPE.replay(|number, bytes| {
        edits.iter().filter(|(edited, _)| *edited == number).for_each(|(_, edit)| edit.apply(bytes));
    });
});
