//! A ledger replica's Raft journal, and what replicas send each other. The checks are those of the crate's seeded tests.
//!
//! The modules are private to their crate, so they are compiled in here.
#![no_main]
#![allow(dead_code)]

#[path = "../../../crates/ledger/src/admission/mod.rs"]
mod admission;
#[path = "../../../crates/ledger/src/answer.rs"]
mod answer;
#[path = "../../../crates/ledger/src/clock.rs"]
mod clock;
#[path = "../../../crates/ledger/src/copied.rs"]
mod copied;
#[path = "../../../crates/ledger/src/damage.rs"]
mod damage;
#[path = "../../../crates/ledger/src/evidence.rs"]
mod evidence;
#[path = "../../../crates/ledger/src/files/mod.rs"]
mod files;
#[path = "../../../crates/ledger/src/forward.rs"]
mod forward;
#[path = "../../../crates/ledger/src/frame.rs"]
mod frame;
#[path = "../../../crates/ledger/src/gateway_clocks.rs"]
mod gateway_clocks;
#[path = "../../../crates/ledger/src/heal/mod.rs"]
mod heal;
#[path = "../../../crates/ledger/src/history/mod.rs"]
mod history;
#[path = "../../../crates/ledger/src/lead.rs"]
mod lead;
#[path = "../../../crates/ledger/src/lookup.rs"]
mod lookup;
#[path = "../../../crates/ledger/src/members.rs"]
mod members;
#[path = "../../../crates/ledger/src/peer.rs"]
mod peer;
#[path = "../../../crates/ledger/src/port.rs"]
mod port;
#[path = "../../../crates/ledger/src/raft/mod.rs"]
mod raft;
#[path = "../../../crates/ledger/src/replica.rs"]
mod replica;
#[path = "../../../crates/ledger/src/serve.rs"]
mod serve;
#[path = "../../../crates/ledger/src/state.rs"]
mod state;
#[path = "../../../crates/ledger/src/underway.rs"]
mod underway;
#[path = "../../../crates/ledger/src/unfinished.rs"]
mod unfinished;
#[path = "../../../crates/ledger/src/upload/mod.rs"]
mod upload;

libfuzzer_sys::fuzz_target!(|input: &[u8]| match input {
    [0..64, edits @ ..] => _ = damage::journal(edits),
    [64..128, edits @ ..] => _ = damage::journal_behind_checksums(edits),
    [kind, edits @ ..] => _ = damage::message(usize::from(*kind), edits),
    [] => {}
});
