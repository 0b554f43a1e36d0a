//! JSON-RPC calls and HTTP queries with edits, sent to a real server on loopback, and pages of the log with edits.
#![no_main]

use std::sync::{LazyLock, Mutex};

use damage::{Calls, Pages};
use tidewater_fuzz::edits;

#[path = "../../../crates/api/tests/api/damage.rs"]
mod damage;
#[allow(dead_code)]
#[path = "../../../crates/api/tests/api/node.rs"]
mod node;
#[allow(dead_code)]
#[path = "../../../crates/api/tests/api/world.rs"]
mod world;

static CALLS: LazyLock<Mutex<Calls>> = LazyLock::new(|| Mutex::new(Calls::start()));
static PAGES: LazyLock<Pages> = LazyLock::new(Pages::load);

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [kind, sample, rest @ ..] = input else { return };
    // More edits than a few leave nothing that parses.
    let damage = |bytes: &mut Vec<u8>| match kind / 2 % 8 {
        0 => *bytes = rest.to_vec(),
        most => edits(rest, 1).take(most.into()).for_each(|(_, edit)| edit.apply(bytes)),
    };
    match kind % 2 {
        0 => CALLS.lock().unwrap().check((*sample).into(), damage),
        _ => PAGES.check((*sample).into(), damage),
    };
});
