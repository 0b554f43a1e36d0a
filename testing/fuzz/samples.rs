//! Real traffic for the targets to damage. A fuzzer does not find hashes and signatures that fit by itself.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::Message;
use tidewater_rules::{LATEST_RULES, Segment, encode};
use tidewater_sim::{Action, Lie, Plan, Tape, Target};

/// One gateway's view of an equivocation and the takeover after it.
pub static TAPE: LazyLock<Tape> = LazyLock::new(|| {
    let plan = Plan { version: LATEST_RULES, bursts_per_s: 50, heal_ms: 900, ..Plan::calm(1, 8) };
    Tape::record(&plan.with(400, Target::Leader, Action::Lie(Lie::Equivocate), None), 0)
});

/// Views in which copies are lost, and leaders deal. The first is of a chain with older rules.
static LOSSY_TAPES: LazyLock<[Tape; 3]> = LazyLock::new(|| {
    [(2, LATEST_RULES - 1), (3, LATEST_RULES), (7, LATEST_RULES)].map(|(seed, version)| {
        let plan = Plan { version, bursts_per_s: 50, successors_percent: 30, heal_ms: 900, ..Plan::calm(seed, 8) };
        let plan = Plan { loss: 0.05, thin_lines: 0.5, is_nearby: seed == 7, payload_bytes: 1_000, ..plan };
        Tape::record(&plan.with(400, Target::Leader, Action::Lie(Lie::Equivocate), None), 0)
    })
});

/// The first view in a large set that has both a hub's batches and others' pools.
static HUB_TAPE: LazyLock<Tape> = LazyLock::new(|| {
    let plan = Plan { version: LATEST_RULES, zones: 2, bursts_per_s: 300, heal_ms: 900, ..Plan::calm(1, 20) };
    first_view(
        &plan,
        &[|message| matches!(message, Message::ToHub { .. }), |message| matches!(message, Message::Pool { .. })],
    )
});

/// A gateway that is appealed to, and the leader that it then forwards to.
static APPEAL_TAPES: LazyLock<[Tape; 2]> = LazyLock::new(|| {
    let plan = Plan { bursts_per_s: 50, busiest: Some(0), heal_ms: 1_200, ..Plan::calm(1, 8) };
    let plan = plan.with(300, Target::Leader, Action::Lie(Lie::CensorOneGateway), None);
    [
        first_view(&plan, &[|message| matches!(message, Message::SignedAppeal { .. })]),
        first_view(
            &plan,
            &[|message| matches!(message, Message::Adopted { .. }), |message| matches!(message, Message::Total(_))],
        ),
    ]
});

fn first_view(plan: &Plan, wanted: &[fn(&Message) -> bool]) -> Tape {
    let has_all = |tape: &Tape| wanted.iter().all(|is_wanted| decoded(tape).any(|message| is_wanted(&message)));
    (0..plan.gateways).map(|host| Tape::record(plan, host)).find(has_all).expect("some gateway gets such messages")
}

/// One of all the tapes.
pub fn tape(number: u8) -> &'static Tape {
    match number % 7 {
        3 => &TAPE,
        4 => &HUB_TAPE,
        5 => &APPEAL_TAPES[0],
        6 => &APPEAL_TAPES[1],
        lossy => &LOSSY_TAPES[usize::from(lossy)],
    }
}

fn decoded(tape: &Tape) -> impl Iterator<Item = Message> {
    tape.messages.iter().map(|(_, _, bytes)| borsh::from_slice(bytes).unwrap())
}

pub fn messages() -> impl Iterator<Item = Message> {
    decoded(&TAPE)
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

/// The value as it was, if the edit leaves nothing that decodes.
pub fn edited<T: BorshSerialize + BorshDeserialize>(value: T, edit: &[u8]) -> T {
    let mut bytes = encode(&value);
    edits(edit, 1).for_each(|(_, edit)| edit.apply(&mut bytes));
    borsh::from_slice(&bytes).unwrap_or(value)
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
