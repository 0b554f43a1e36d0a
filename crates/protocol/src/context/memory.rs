//! Looks for signs that the disk on which a gateway has started lacks some of its votes.
//!
//! A snapshot of a whole disk looks like the disk itself, but a certificate may have a signature that it does not show.
//! The copy of a stopped gateway's folder is complete unless the gateway ran again. It then signed only in later slots
//! than any that the copy has voted in, so the copy is believed while the log has not reached such a slot. After that,
//! peers must bear out that no run has begun. Their silence would not do, since a witness gives receipts without a word to them.

use std::collections::BTreeMap;

use tidewater_rules::{Certificate, FragmentId, Position, Record, Slot, VoteKind, Votes};

use crate::{chain::Chain, context::Context};

/// What the disk showed at the start.
pub(crate) struct Memory {
    covers_from: Slot,
    /// The first slot of this run, once that is known.
    until: Option<Slot>,
    /// The ends of the final log and of the saved log.
    root: Position,
    held: Position,
    receipts: BTreeMap<Slot, Position>,
    /// If the disk is a copy, until the gateway votes again.
    copy: Option<Copied>,
}

struct Copied {
    /// The last slot that it has voted in.
    voted_in: Slot,
    /// The log is known to have come this far.
    reached: Slot,
}

#[derive(Default)]
pub(crate) enum Disk {
    /// There is nothing to find out: it is a follower's, or has no votes.
    #[default]
    Blank,
    Unrefuted(Memory),
    Stale,
}

impl Disk {
    /// Takes away `votes` that an earlier run has found to be out of date.
    pub fn recall(votes: &mut Option<Votes>, copied: bool, chain: &Chain, witnessed: &[FragmentId]) -> Disk {
        votes.take_if(|votes| votes.covers_from == Slot::MAX);
        let Some(votes) = votes else { return Disk::Blank };
        let receipts = BTreeMap::from_iter(witnessed.iter().map(|id| (id.position.slot, id.position)));
        let voted_in = votes.armed.iter().chain(receipts.keys()).copied().fold(votes.sealed, Slot::max);
        Disk::Unrefuted(Memory {
            covers_from: votes.covers_from,
            until: None,
            root: chain.root().position,
            held: chain.held.position(),
            receipts,
            copy: copied.then_some(Copied { voted_in, reached: Slot(0) }),
        })
    }

    pub fn is_stale(&self) -> bool {
        matches!(self, Disk::Stale)
    }

    fn copy(&self) -> Option<&Copied> {
        if let Disk::Unrefuted(memory) = self { memory.copy.as_ref() } else { None }
    }

    pub fn is_copy(&self) -> bool {
        self.copy().is_some()
    }

    /// If it is a copy, the last slot that it has voted in.
    pub fn copied_in(&self) -> Option<Slot> {
        self.copy().map(|copy| copy.voted_in)
    }

    /// If it is a copy that the log has passed, the last slot that it has voted in.
    pub fn doubted_above(&self) -> Option<Slot> {
        self.copy().filter(|copy| copy.reached > copy.voted_in).map(|copy| copy.voted_in)
    }

    pub fn is_doubted(&self) -> bool {
        self.doubted_above().is_some()
    }

    /// No run has begun since the copy was made.
    pub fn bear_out(&mut self) {
        if let Disk::Unrefuted(memory) = self {
            memory.copy = None;
        }
    }

    /// The gateway votes from `slot` on.
    pub fn begin_run(&mut self, slot: Slot) {
        if let Disk::Unrefuted(memory) = self {
            (memory.until, memory.copy) = (memory.until.or(Some(slot)), None);
        }
    }
}

impl Context {
    /// The log has reached `slot`.
    pub fn check_copy(&mut self, slot: Slot) {
        if let Disk::Unrefuted(Memory { copy: Some(copy), .. }) = &mut self.disk {
            copy.reached = copy.reached.max(slot);
        }
    }

    /// Each vote follows the sync of its record, so the gateway's signature on anything beyond those refutes the disk.
    pub fn check_disk(&mut self, certificate: &Certificate) {
        let at = certificate.position();
        self.check_copy(at.slot);
        let Disk::Unrefuted(memory) = &self.disk else { return };
        let recorded = match certificate.kind {
            VoteKind::Checkpoint => memory.held,
            VoteKind::Receipt => memory.receipts.get(&at.slot).map_or(memory.root, |last| memory.root.max(*last)),
        };
        if (memory.covers_from..memory.until.unwrap_or(Slot::MAX)).contains(&at.slot)
            && at > recorded
            && certificate.votes().any(|vote| Some(vote.signer) == self.me)
        {
            self.refute_disk();
        }
    }

    /// It is written down at once, since the log that the gateway goes on to fetch would hide the signs from its next start.
    pub fn refute_disk(&mut self) {
        if matches!(std::mem::replace(&mut self.disk, Disk::Stale), Disk::Unrefuted(Memory { until: None, .. })) {
            self.store(Record::Votes(Votes { covers_from: Slot::MAX, ..Votes::default() }));
        }
    }
}
