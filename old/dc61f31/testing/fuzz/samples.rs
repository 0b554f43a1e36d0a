//! Real traffic for the targets to damage. A fuzzer does not find hashes and signatures that fit by itself.

use std::sync::LazyLock;

use tidewater_protocol::Message;
use tidewater_rules::{LATEST_RULES, Segment};
use tidewater_sim::{Action, Lie, Plan, Tape, Target};

/// One gateway's view of an equivocation and the takeover after it.
pub static TAPE: LazyLock<Tape> = LazyLock::new(|| {
    let plan = Plan { version: LATEST_RULES, bursts_per_s: 50, heal_ms: 900, ..Plan::calm(1, 8) };
    Tape::record(&plan.with(400, Target::Leader, Action::Lie(Lie::Equivocate), None), 0)
});

/// Views in which copies are lost, and leaders deal. The first is of a chain with older rules.
static LOSSY_TAPES: LazyLock<[Tape; 3]> = LazyLock::new(|| {
    [(2, 3), (3, LATEST_RULES), (7, LATEST_RULES)].map(|(seed, version)| {
        let plan = Plan { version, bursts_per_s: 50, successors_percent: 30, heal_ms: 900, ..Plan::calm(seed, 8) };
        let plan = Plan { loss: 0.05, thin_lines: 0.5, is_nearby: seed == 7, payload_bytes: 1_000, ..plan };
        Tape::record(&plan.with(400, Target::Leader, Action::Lie(Lie::Equivocate), None), 0)
    })
});

/// One of all the tapes.
pub fn tape(number: u8) -> &'static Tape {
    LOSSY_TAPES.get(usize::from(number % 4)).unwrap_or(&TAPE)
}

pub fn messages() -> impl Iterator<Item = Message> {
    TAPE.messages.iter().map(|(_, _, bytes)| borsh::from_slice(bytes).unwrap())
}

/// The saved fragments and certificates among them.
pub fn segments() -> Vec<Segment> {
    let segment = |message| if let Message::Log(segment) = message { Some(segment) } else { None };
    messages().filter_map(segment).filter(|segment| !segment.certificates.is_empty()).collect()
}

/// Reads the input as edits, each with the number of one of `count` samples.
pub fn edits(input: &[u8], count: usize) -> impl Iterator<Item = (usize, Edit)> {
    let edit = move |bytes: &[u8; 13]| {
        let (sample, at) = (u16::from_le_bytes([bytes[0], bytes[1]]), u16::from_le_bytes([bytes[2], bytes[3]]));
        (usize::from(sample) % count, Edit { at: at.into(), kind: bytes[4], value: *bytes.last_chunk().unwrap() })
    };
    input.as_chunks().0.iter().map(edit)
}

pub struct Edit {
    at: usize,
    kind: u8,
    value: [u8; 8],
}

impl Edit {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let (at, value) = (self.at % (bytes.len() + 1), &self.value[..usize::from(self.kind % 9)]);
        let replaced = match self.kind >> 6 {
            3 => at..at,
            _ if value.is_empty() => at..bytes.len(),
            _ => at..bytes.len().min(at + value.len()),
        };
        bytes.splice(replaced, value.iter().copied());
    }
}
