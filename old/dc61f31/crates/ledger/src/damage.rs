//! What must hold when a replica reads damaged bytes. Seeded tests and the fuzzer both choose the damage.

use std::{
    collections::BTreeSet,
    path::Path,
    sync::{Arc, LazyLock},
    time::Instant,
};

use borsh::{BorshDeserialize, BorshSerialize};
use openraft::{
    EntryPayload, Membership,
    raft::{AppendEntriesRequest, StreamAppendError, VoteRequest, VoteResponse},
};
use serde::{Serialize, de::DeserializeOwned};
use tidewater_ledger_client::Times;
use tidewater_rules::{Genesis, Hash, Member, Position, SecretKey, encode};
use tidewater_store::OsDisk;

use crate::{
    clock::LedgerClock,
    files::{Key, PieceId, Record},
    frame,
    peer::{Message, Pulse},
    raft::{
        Encoded, Entry, LogId, SnapshotMeta, Types, Vote,
        image::{Change, Image},
        journal::{Journal, Marks, SALT_BYTES, replay},
        rejoin::Standing,
    },
    state::{Command, State},
};

/// Each edit is a place in two bytes, a length that is cut out there, a length that is put in, and a byte to fill it with.
fn edited(bytes: &[u8], edits: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for &[low, high, cut, put, byte] in edits.as_chunks().0 {
        let at = usize::from(u16::from_le_bytes([low, high])) % (bytes.len() + 1);
        // Most edits keep the length, or else little after them would be read as it was meant.
        let (cut, put) = match cut {
            0..192 => (usize::from(cut % 12), usize::from(cut % 12)),
            192..240 => (usize::from(cut % 12), usize::from(put % 12)),
            _ => (bytes.len(), 0),
        };
        bytes.splice(at..bytes.len().min(at + cut), vec![byte; put]);
    }
    bytes
}

fn plain(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

fn id(term: u64, index: u64) -> LogId {
    LogId::new(Vote::new(term, 1).leader_id, index)
}

fn meta(last: LogId) -> SnapshotMeta {
    SnapshotMeta { last_log_id: Some(last), ..Default::default() }
}

fn entries(term: u64, first: u64) -> Vec<Entry> {
    let members = Membership::new_with_defaults(vec![BTreeSet::from([0, 1, 2])], []);
    // A user's bytes can form a frame.
    let command = Encoded(frame::wrap(b"a user's").into());
    let payloads = [EntryPayload::Membership(members), EntryPayload::Blank, EntryPayload::Normal(command)];
    payloads.into_iter().zip(first..).map(|(payload, index)| Entry { log_id: id(term, index), payload }).collect()
}

struct Written {
    frames: Vec<Vec<u8>>,
    /// What the journal held before each frame, and after the last.
    images: Vec<Image>,
}

/// A journal's frame without its zeros, where most edits would otherwise fall.
fn unpadded(frame: &[u8]) -> Vec<u8> {
    let payload = &frame[frame::HEADER_BYTES..];
    let (_, rest) = postcard::take_from_bytes::<(Marks, Vec<Change>)>(payload).unwrap();
    frame::wrap(&[&payload[..payload.len() - rest.len()], &rest[rest.len() - SALT_BYTES..]].concat())
}

/// A journal with every kind of change.
static WRITTEN: LazyLock<Written> = LazyLock::new(|| {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("raft");
    let journal = Journal::open(Arc::new(OsDisk), path.clone(), ()).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let mut owned = Box::<Image>::default();
    owned.owner = Some(Hash::ZERO);
    let (mut written, mut length) = (Written { frames: Vec::new(), images: vec![Image::default()] }, 0);
    for change in [
        Change::Image(owned),
        Change::Append(entries(1, 0)),
        Change::Snapshot(meta(id(1, 1)), "a state".into()),
        Change::Vote(Vote::new_committed(2, 1)),
        Change::TruncateAfter(Some(id(1, 1))),
        Change::Append(entries(2, 2)),
    ] {
        runtime.block_on(journal.write(|_| change)).unwrap();
        let file = std::fs::read(&path).unwrap();
        written.frames.push(unpadded(&file[std::mem::replace(&mut length, file.len())..]));
        written.images.push(journal.image().clone());
    }
    written
});

fn whole_image() -> Image {
    WRITTEN.images.last().unwrap().clone()
}

/// A journal reads as it was before its first bad frame, or as blank if a good one follows. Says whether it kept anything.
pub fn journal(edits: &[u8]) -> bool {
    let Written { frames, images } = &*WRITTEN;
    let file = edited(&frames.concat(), edits);
    let intact = (0..=frames.len()).rfind(|count| file.starts_with(&frames[..*count].concat())).unwrap();
    let rest = &file[frames[..intact].concat().len()..];
    let read = replay(Path::new("raft"), &file);
    if frame::payload(rest) != Err(frame::Unreadable::Damaged) {
        // A fuzzer can forge a checksum, which a disk does not.
        return false;
    }
    let goes_on = frames.iter().any(|frame| rest.windows(frame.len()).any(|found| found == frame));
    let kept = if goes_on { 0 } else { intact };
    assert_eq!(plain(&read.unwrap()), plain(&images[kept]));
    kept > 0
}

/// Frames with good checksums and any contents give an error or an image. Says which.
pub fn journal_behind_checksums(edits: &[u8]) -> bool {
    let frames = &WRITTEN.frames;
    let chosen = edits.first().map(|number| usize::from(*number) % frames.len());
    let reframe = |(number, frame): (usize, &Vec<u8>)| {
        frame::wrap(&edited(&frame[frame::HEADER_BYTES..], if Some(number) == chosen { &edits[1..] } else { &[] }))
    };
    let file: Vec<u8> = frames.iter().enumerate().flat_map(reframe).collect();
    replay(Path::new("raft"), &file).map(catch_up).is_ok()
}

/// Whichever of two images catches up with the other, it ends with the higher vote.
fn catch_up(image: Image) {
    for (mut own, other) in [(image.clone(), whole_image()), (whole_image(), image)] {
        let votes = [own.vote, other.vote];
        own.catch_up(other);
        assert!(votes.iter().all(|vote| own.vote >= *vote));
    }
}

/// What decodes is passed on unchanged, and no part of it passes for the whole.
fn from_postcard<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let value = postcard::from_bytes(bytes).ok()?;
    let again = plain(&value);
    assert_eq!(plain(&postcard::from_bytes::<T>(&again).unwrap()), again);
    assert!(postcard::from_bytes::<T>(&again[..again.len() - 1]).is_err());
    Some(value)
}

fn from_borsh<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> bool {
    let Ok(value) = T::try_from_slice(bytes) else { return false };
    let again = encode(&value);
    assert_eq!(encode(&T::try_from_slice(&again).unwrap()), again);
    assert!(T::try_from_slice(&again[..again.len() - 1]).is_err());
    true
}

/// True bytes, and how a replica reads them.
type Sample = (Vec<u8>, fn(&[u8]) -> bool);

fn answer<T: Serialize + DeserializeOwned>(value: T) -> Sample {
    (plain(&Ok::<_, String>(value)), |bytes| from_postcard::<Result<T, String>>(bytes).is_some())
}

fn stored<T: BorshSerialize + BorshDeserialize>(value: &T) -> Sample {
    (encode(value), from_borsh::<T>)
}

fn read_pulse(bytes: &[u8]) -> bool {
    let Some(Pulse { wall_ms, ledger_ms, .. }) = from_postcard(bytes) else { return false };
    let now = Instant::now();
    let mut clock = LedgerClock::new(3, now, wall_ms);
    (0..3).for_each(|replica| clock.observe(now, replica, wall_ms, Times { ledger_ms, gateways_ms: None }));
    clock.read(now).is_some()
}

/// The commands of a chain's first block, the state after each, and the block's record.
fn first_block() -> Vec<Sample> {
    let (key, text) = (|n: u32| SecretKey::from_seed([n as u8; 32]), String::new);
    let member = |id| Member { id, name: text(), key: key(id).public(), zone: text(), address: text(), api: text() };
    let replica = tidewater_rules::Replica { name: text(), key: key(8).public(), address: text() };
    let mut genesis = Genesis::new("test", 0, vec![replica], (0..8).map(member).collect());
    (genesis.epoch_slots, genesis.lookahead_slots) = (4, 7);
    let (chain, time_ms, mut state) = (genesis.chain(), genesis.block_ms, State::new(genesis));
    let command = tidewater_inbox::Command::Seal { entropy: Hash::ZERO }.into();
    let seal = Command::Inbox { command, time_ms, pieces: Vec::new() };
    state.apply(seal.clone()).unwrap();
    let publish = Command::Publish { height: 1, endorsements: vec![(0, state.unsigned[0].endorse(&chain, &key(8)))] };
    let mut samples = vec![stored(&seal), stored(&state), stored(&publish)];
    let published = state.apply(publish).unwrap().1.unwrap();
    samples.extend([stored(&state), stored::<Record>(&published.record)]);
    samples
}

static SAMPLES: LazyLock<Vec<Sample>> = LazyLock::new(|| {
    let (vote, last) = (Vote::new_committed(2, 1), Some(id(1, 1)));
    let piece = PieceId { first: Position::default(), digest: Hash::ZERO };
    let messages = [
        Message::Append(AppendEntriesRequest { vote, prev_log_id: last, entries: entries(2, 2), leader_commit: last }),
        Message::Vote { request: VoteRequest::new(vote, last), trial: true },
        Message::Snapshot(vote, meta(id(1, 1))),
        Message::Store(piece),
        Message::Fetch(Key::Piece(piece)),
        Message::Endorse(1),
    ];
    let request = |message| -> Sample { (plain(message), |bytes| from_postcard::<Message>(bytes).is_some()) };
    let mut samples: Vec<Sample> = messages.iter().map(request).collect();
    samples.extend([
        answer(Standing {
            vote: Some(vote),
            reach: last,
            height: 1,
            has_journal: true,
            is_in_every_quorum: true,
            ..Standing::default()
        }),
        answer(VoteResponse::<Types>::new(vote, last, true)),
        answer(Err::<Option<LogId>, _>(StreamAppendError::<Types>::HigherVote(vote))),
        answer(vec![tidewater_rules::Signature([7; 64])]),
        (plain(&Pulse { wall_ms: 1 << 40, ledger_ms: Some(1 << 40) }), read_pulse),
        (plain(&whole_image()), |bytes| from_postcard(bytes).map(catch_up).is_some()),
    ]);
    samples.extend(first_block());
    samples
});

/// Reads one of the things that replicas send each other, with edits. Says whether it decoded.
pub fn message(kind: usize, edits: &[u8]) -> bool {
    let (bytes, read) = &SAMPLES[kind % SAMPLES.len()];
    read(&edited(bytes, edits))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// The damage must be light enough for some inputs to be accepted, and heavy enough for some to be refused.
    fn assert_holds(seed: u64, check: impl Fn(&[u8]) -> bool) {
        assert!(check(&[]), "seed {seed}: the true bytes");
        let mut rng = StdRng::seed_from_u64(seed);
        let mut edits = || (0..rng.random_range(6..17)).map(|_| rng.random()).collect::<Vec<u8>>();
        let accepted = (0..1_000).filter(|_| check(&edits())).count();
        assert!((10..990).contains(&accepted), "seed {seed}: {accepted} accepted");
    }

    #[test]
    fn a_damaged_journal_reads_as_its_start_or_as_blank() {
        (0..10).for_each(|seed| assert_holds(seed, journal));
    }

    #[test]
    fn any_contents_of_a_frame_give_an_image_or_an_error() {
        (0..10).for_each(|seed| assert_holds(seed, journal_behind_checksums));
    }

    #[test]
    fn what_replicas_send_decodes_to_one_meaning_or_not_at_all() {
        (0..SAMPLES.len()).for_each(|kind| assert_holds(kind as u64, |edits| message(kind, edits)));
    }
}
