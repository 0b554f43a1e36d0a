//! Looks for signs that the disk on which a gateway has started lacks some of its votes.
//!
//! A snapshot of a whole disk looks like the disk itself, but a certificate may have a signature that it does not show.
//! A folder that was marked for a move is believed only once the ledger has taken it, and the ledger can refute any other.

use std::collections::BTreeMap;

use tidewater_rules::{Certificate, FragmentId, Position, Record, Slot, VoteKind, Votes};

use crate::{Chain, Core};

/// What the disk showed at the start.
pub struct Memory {
    covers_from: Slot,
    /// The first slot of this run, once that is known.
    until: Option<Slot>,
    /// The ends of the final log and of the saved log.
    root: Position,
    held: Position,
    receipts: BTreeMap<Slot, Position>,
    /// It has a ticket that the ledger is not known to have taken.
    awaits_ledger: bool,
}

#[derive(Default)]
pub enum Disk {
    /// There is nothing to find out: it is a follower's, or has no votes.
    #[default]
    Blank,
    Unrefuted(Memory),
    Stale,
}

impl Disk {
    fn recall(votes: &mut Option<Votes>, has_ticket: bool, chain: &Chain, witnessed: &[FragmentId]) -> Disk {
        votes.take_if(|votes| votes.covers_from == Slot::MAX);
        let Some(votes) = votes else { return Disk::Blank };
        let receipts = BTreeMap::from_iter(witnessed.iter().map(|id| (id.position.slot, id.position)));
        Disk::Unrefuted(Memory {
            covers_from: votes.covers_from,
            until: None,
            root: chain.root().position,
            held: chain.held.position(),
            receipts,
            awaits_ledger: has_ticket,
        })
    }

    pub fn is_stale(&self) -> bool {
        matches!(self, Disk::Stale)
    }

    pub fn awaits_ledger(&self) -> bool {
        matches!(self, Disk::Unrefuted(Memory { awaits_ledger: true, .. }))
    }

    /// The gateway votes from `slot` on.
    pub(crate) fn begin_run(&mut self, slot: Slot) {
        if let Disk::Unrefuted(memory) = self {
            memory.until.get_or_insert(slot);
        }
    }
}

impl Core {
    /// Notes what the disk shows at the start, and takes away `votes` that an earlier run has found to be out of date.
    pub fn recall_disk(
        &mut self,
        votes: &mut Option<Votes>,
        has_ticket: bool,
        chain: &Chain,
        witnessed: &[FragmentId],
    ) {
        self.disk = Disk::recall(votes, has_ticket, chain, witnessed);
        self.synced_receipt = witnessed.iter().copied().max();
    }

    pub fn disk(&self) -> &Disk {
        &self.disk
    }

    /// The ledger names this folder as the gateway's.
    pub fn confirm_disk(&mut self) {
        if let Disk::Unrefuted(memory) = &mut self.disk {
            memory.awaits_ledger = false;
        }
    }

    /// Each vote follows the sync of its record, so the gateway's signature on anything beyond those refutes the disk.
    pub(crate) fn check_disk(&mut self, certificate: &Certificate) {
        let at = certificate.position();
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
