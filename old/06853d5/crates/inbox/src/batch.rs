//! The inbox: batches of final fragments, and the log that they add up to.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{
    Basis, Batch, Certificate, ChainId, Fragment, GatewayId, Hash, Header, Invalid, Purpose, Schedule, SecretKey,
    Segment, Signature, Slot, Verify,
};

use crate::{
    Rejection,
    rejection::{ensure, valid},
};

/// The largest batch, by [`Segment::size`].
pub const MAX_BATCH_BYTES: u64 = 512 * 1024 * 1024;
/// How many slots a poster's clock may run ahead of the ledger's.
const EARLY_SLOTS: Slot = 1;
/// How many slots after its own a small batch may arrive.
const LATE_SLOTS: Slot = 2;
/// A batch gets one more slot for each so many bytes: an upload at 32 Mbit/s is in time.
const BYTES_PER_LATE_SLOT: u64 = 8_000_000;

/// "As leader of `slot`, I post the log up to this checkpoint." The checkpoint commits to all of the batch's data.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Posting {
    pub slot: Slot,
    pub checkpoint: Arc<Certificate>,
    pub signature: Signature,
}

impl Posting {
    pub fn sign(chain: &ChainId, key: &SecretKey, slot: Slot, checkpoint: Arc<Certificate>) -> Posting {
        Posting { slot, signature: key.sign(Purpose::Ledger, chain, &digest(slot, &checkpoint).0), checkpoint }
    }
}

fn digest(slot: Slot, checkpoint: &Certificate) -> Hash {
    Hash::tagged("posting", &(slot, checkpoint.header.id()))
}

impl Verify for Posting {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        if !self.checkpoint.is_checkpoint() {
            return Err(Invalid::Malformed("a batch must end on a checkpoint"));
        }
        let leader = schedule.key(schedule.duty(self.slot)?.leader)?;
        batch.push(Purpose::Ledger, leader, digest(self.slot, &self.checkpoint).0.to_vec(), self.signature);
        self.checkpoint.collect(schedule, batch)
    }
}

/// All that the state needs to know of a checked batch: 32 bytes for each fragment, and a little more.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BatchSummary {
    /// The slot whose leader posted it.
    pub slot: Slot,
    pub bytes: u64,
    /// The parent of its first fragment.
    pub parent: Hash,
    pub fragments: Vec<Hash>,
    /// Its last fragment.
    pub tip: Header,
    /// The slots that open in it.
    pub opened: Vec<Slot>,
    /// The gateways whose signatures it holds.
    pub signers: BTreeSet<GatewayId>,
}

/// Checks a batch piece by piece, keeping only its summary.
///
/// Users' signatures and openings are not checked again: a quorum has signed a checkpoint that commits to them.
#[derive(Clone, Debug)]
pub struct BatchCheck {
    summary: BatchSummary,
    last: Option<Header>,
}

impl BatchCheck {
    pub fn new(schedule: &Schedule, posting: &Posting) -> Result<BatchCheck, Rejection> {
        posting.verify(schedule)?;
        let voters = posting.checkpoint.signatures.iter().map(|(signer, _)| *signer);
        let summary = BatchSummary {
            slot: posting.slot,
            bytes: 0,
            parent: Hash::ZERO,
            fragments: Vec::new(),
            tip: posting.checkpoint.header.header,
            opened: Vec::new(),
            signers: voters.chain([schedule.duty(posting.slot)?.leader]).collect(),
        };
        Ok(BatchCheck { summary, last: None })
    }

    /// Checks the next fragments and their certificates. A piece that is refused changes nothing.
    pub fn add(&mut self, schedule: &Schedule, piece: &Segment) -> Result<(), Rejection> {
        let (Some(first), Some(last)) = (piece.fragments.first(), piece.fragments.last()) else {
            return Err(Rejection::Invalid("the piece has no fragment".into()));
        };
        let (first, last) = (first.header().header, last.header().header);
        let bytes = self.summary.bytes + piece.size() as u64;
        ensure(bytes <= MAX_BATCH_BYTES, Rejection::TooMany("bytes in one batch".into()))?;
        valid(self.last.is_none_or(|before| first.follows(&before)), "the piece does not follow the one before")?;
        valid(last.position() <= self.summary.tip.position(), "the batch goes past its checkpoint")?;
        valid(piece.certificates.len() <= 2 * piece.fragments.len(), "the piece has too many certificates")?;
        let on_a_fragment = |certificate: &Arc<Certificate>| {
            let at = piece.fragments.binary_search_by_key(&certificate.position(), |fragment| fragment.id().position);
            at.is_ok_and(|at| piece.fragments[at].header().header == certificate.header.header)
        };
        valid(piece.certificates.iter().all(on_a_fragment), "a certificate is for no fragment of its piece")?;
        piece.verify(schedule)?;

        if self.last.replace(last).is_none() {
            self.summary.parent = first.parent;
        }
        self.summary.bytes = bytes;
        self.summary.signers.extend(piece.certificates.iter().flat_map(|c| &c.signatures).map(|(signer, _)| *signer));
        piece.fragments.iter().try_for_each(|fragment| self.note(schedule, fragment))
    }

    fn note(&mut self, schedule: &Schedule, fragment: &Fragment) -> Result<(), Rejection> {
        let summary = &mut self.summary;
        summary.fragments.push(fragment.id().hash);
        let Some(opening) = fragment.opening() else { return Ok(()) };
        summary.opened.push(fragment.header().slot);
        summary.signers.insert(schedule.duty(fragment.header().slot)?.leader);
        summary.signers.extend(opening.votes.iter().map(|vote| vote.signer));
        if let Basis::Takeover { seals, .. } = &opening.basis {
            summary.signers.extend(seals.iter().map(|seal| seal.signer));
        }
        Ok(())
    }

    /// Whether the pieces have reached the checkpoint.
    pub fn is_complete(&self) -> bool {
        self.last == Some(self.summary.tip)
    }

    pub fn finish(self) -> Result<BatchSummary, Rejection> {
        valid(self.is_complete(), "the batch does not end on its checkpoint")?;
        Ok(self.summary)
    }
}

/// Checks a batch that came in one piece.
pub fn check_batch(schedule: &Schedule, posting: &Posting, batch: &Segment) -> Result<BatchSummary, Rejection> {
    let mut check = BatchCheck::new(schedule, posting)?;
    check.add(schedule, batch)?;
    check.finish()
}

/// The end of the log that the inbox has accepted.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Inbox {
    pub tip: Header,
    /// The fragments that the next block will settle.
    pub unsealed: Vec<Hash>,
}

impl Inbox {
    /// Whether a batch of `bytes` up to `tip`, posted by the leader of `signed`, is wanted in slot `now`.
    pub fn wants(&self, signed: Slot, tip: &Header, bytes: u64, now: Slot) -> Result<(), Rejection> {
        ensure(tip.position() > self.tip.position(), Rejection::AlreadySettled)?;
        let earliest = now.saturating_sub(LATE_SLOTS + bytes / BYTES_PER_LATE_SLOT);
        ensure((earliest..=now + EARLY_SLOTS).contains(&signed), Rejection::OutOfTurn { signed, now })
    }

    /// Gives the number of the batch's fragments that it had already.
    pub fn accept(&mut self, batch: &BatchSummary, now: Slot) -> Result<usize, Rejection> {
        self.wants(batch.slot, &batch.tip, batch.bytes, now)?;
        let tip = self.tip.id();
        let known = [&batch.parent].into_iter().chain(&batch.fragments).position(|hash| *hash == tip.hash);
        let known = known.ok_or(Rejection::Disconnected { tip })?;
        self.unsealed.extend_from_slice(&batch.fragments[known..]);
        self.tip = batch.tip;
        Ok(known)
    }
}
