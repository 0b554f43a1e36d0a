//! The stream's frames.
//!
//! To the gateway: the transaction's length (4 bytes), a tag (8), the transaction. From it: a length (4) and an
//! [`Answer`] in Borsh. Integers are little-endian.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use tidewater_rules::{Backing, Hash, Invalid, Level, MAX_PAYLOAD_BYTES, Promise, Refusal, SignedHeader, merkle::Tree};

use crate::files::invalid;

/// The value of the `Upgrade` header, which names the frames' version.
pub const PROTOCOL: &str = "tidewater-stream/1";

const SUBMISSION_HEAD_BYTES: usize = 12;
/// A longer submission is skipped unread. The slack leaves the exact limit to the transaction's parser.
const MAX_SUBMISSION_BYTES: usize = MAX_PAYLOAD_BYTES + 1024;
const MAX_ANSWER_BYTES: usize = 16 * 1024 * 1024;

/// What a gateway says. Each submission gets one last answer, which is any but a [`Placed`] at the signed level.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "the large variant is the usual one")]
pub enum Answer {
    Placed(Placed),
    Refused {
        tag: u64,
        refusal: Refusal,
    },
    /// The gateway has stopped following the transaction, which may or may not be in the log.
    Unknown {
        tag: u64,
    },
    /// The gateway's application has refused this submission.
    NotAdmitted {
        tag: u64,
        reason: String,
    },
}

/// The positions of a connection's transactions in one fragment, under one copy of the evidence.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placed {
    pub fragment: SignedHeader,
    pub backing: Backing,
    pub runs: Vec<Run>,
}

/// Transactions that lie side by side in a fragment, and so share a Merkle path. The sender knows their ids.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    /// The first one's place in the fragment.
    pub offset: u32,
    pub tags: Vec<u64>,
    pub path: Vec<Hash>,
}

impl Run {
    /// Groups tags, given in order of their offsets in a fragment whose tree proves those.
    pub fn group(tags_and_offsets: impl Iterator<Item = (u64, u32)>, tree: &Tree) -> Vec<Run> {
        let mut runs: Vec<Run> = Vec::new();
        for (tag, offset) in tags_and_offsets {
            match runs.last_mut() {
                Some(run) if run.offset + run.tags.len() as u32 == offset => run.tags.push(tag),
                _ => runs.push(Run { offset, tags: vec![tag], path: Vec::new() }),
            }
        }
        for run in &mut runs {
            run.path = tree.path(run.offset as usize..run.offset as usize + run.tags.len());
        }
        runs
    }
}

impl Placed {
    /// The answer that carries one promise.
    pub fn single(tag: u64, promise: Promise) -> Placed {
        let Promise { index, fragment, path, backing, .. } = promise;
        let offset = index.saturating_sub(fragment.first_index) as u32;
        Placed { fragment, backing, runs: vec![Run { offset, tags: vec![tag], path }] }
    }

    pub fn level(&self) -> Level {
        self.backing.level()
    }

    /// Each tag with the log index that it is said to have.
    pub fn positions(&self) -> impl Iterator<Item = (u64, u64)> {
        self.runs.iter().flat_map(move |run| {
            let offsets = u64::from(run.offset)..;
            run.tags.iter().zip(offsets).map(move |(tag, at)| (*tag, self.fragment.first_index.saturating_add(at)))
        })
    }

    /// Checks that the fragment holds the run's transactions there, and gives their ids and tree.
    pub(crate) fn check_run(
        &self,
        run: &Run,
        id_of: &impl Fn(u64) -> Option<Hash>,
    ) -> Result<(Vec<Hash>, Tree), Invalid> {
        let ids: Option<Vec<Hash>> = run.tags.iter().map(|tag| id_of(*tag)).collect();
        let ids = ids.ok_or(Invalid::Malformed("an answer names a tag that was not sent"))?;
        let tree = Tree::from_run(self.fragment.count as usize, run.offset as usize, &ids, &run.path);
        let tree = tree.filter(|tree| tree.root() == self.fragment.entries_root);
        Ok((ids, tree.ok_or(Invalid::Malformed("the fragment does not hold the transactions at those places"))?))
    }

    /// A promise for each tag, which stands alone. This checks inclusion, but no signature.
    pub fn promises(&self, id_of: impl Fn(u64) -> Option<Hash>) -> Result<Vec<(u64, Promise)>, Invalid> {
        let mut promises = Vec::new();
        for run in &self.runs {
            let (ids, tree) = self.check_run(run, &id_of)?;
            for ((&tag, id), at) in run.tags.iter().zip(ids).zip(run.offset as usize..) {
                let (index, path) = (self.fragment.first_index.saturating_add(at as u64), tree.path(at..at + 1));
                promises
                    .push((tag, Promise { id, index, fragment: self.fragment, path, backing: self.backing.clone() }));
            }
        }
        Ok(promises)
    }
}

pub fn encode_submission(out: &mut impl BufMut, tag: u64, transaction: &[u8]) {
    out.put_u32_le(u32::try_from(transaction.len()).expect("a transaction is shorter than 4 GiB"));
    out.put_u64_le(tag);
    out.put_slice(transaction);
}

/// One frame from a sender.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Submission {
    pub tag: u64,
    pub transaction: Result<Bytes, Refusal>,
}

/// Cuts a sender's bytes into submissions. Any bytes are some sequence of frames, so it cannot fail.
#[derive(Default)]
pub struct SubmissionDecoder {
    /// What is left of an oversized frame.
    skip: usize,
}

impl SubmissionDecoder {
    /// Takes the first whole frame out of `input`.
    pub fn decode(&mut self, input: &mut BytesMut) -> Option<Submission> {
        let skipped = self.skip.min(input.len());
        input.advance(skipped);
        self.skip -= skipped;
        let mut head = input.get(..SUBMISSION_HEAD_BYTES)?;
        let (length, tag) = (head.get_u32_le() as usize, head.get_u64_le());
        if length > MAX_SUBMISSION_BYTES {
            input.advance(SUBMISSION_HEAD_BYTES);
            self.skip = length;
            return Some(Submission { tag, transaction: Err(Refusal::PayloadTooLarge) });
        }
        // A copy, so that one waiting transaction cannot pin a whole read buffer.
        let transaction = Bytes::copy_from_slice(input.get(SUBMISSION_HEAD_BYTES..SUBMISSION_HEAD_BYTES + length)?);
        input.advance(SUBMISSION_HEAD_BYTES + length);
        Some(Submission { tag, transaction: Ok(transaction) })
    }

    /// Gives up the unfinished frame that [`decode`](Self::decode) has left in `input`, and returns its tag. The rest of
    /// it is skipped as it comes. A frame whose head has not all arrived stays.
    pub fn abandon(&mut self, input: &mut BytesMut) -> Option<u64> {
        let mut head = input.get(..SUBMISSION_HEAD_BYTES)?;
        let (length, tag) = (head.get_u32_le() as usize, head.get_u64_le());
        self.skip = SUBMISSION_HEAD_BYTES + length - input.len();
        *input = BytesMut::new();
        Some(tag)
    }
}

pub fn encode_answer(out: &mut BytesMut, answer: &Answer) {
    let start = out.len();
    out.put_u32_le(0);
    answer.serialize(&mut out.writer()).expect("writing to memory cannot fail");
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// Takes the first whole answer out of `input`.
pub fn decode_answer(input: &mut BytesMut) -> io::Result<Option<Answer>> {
    let Some(length) = input.first_chunk().map(|head| u32::from_le_bytes(*head) as usize) else { return Ok(None) };
    if length > MAX_ANSWER_BYTES {
        return Err(invalid("an answer is larger than 16 MiB"));
    }
    let Some(body) = input.get(4..4 + length) else { return Ok(None) };
    let answer = borsh::from_slice(body)?;
    input.advance(4 + length);
    Ok(Some(answer))
}
