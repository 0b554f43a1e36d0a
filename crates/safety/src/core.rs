//! What all parts of the core share: the key, the schedule, and the way to the journal.

use std::sync::Arc;

use tidewater_rules::{
    ArmVote, ArmedSlots, Board, Duty, FragmentId, GatewayId, Generation, Hash, Notes, Position, Post, PublicKey,
    Record, Report, Schedule, SecretKey, SignedSeal, Slot, Vote, VoteKind,
};
use tidewater_time::{Moment, Span};

use crate::{Disk, VoidSlotReport};

/// What the core leaves to its caller, in order.
#[derive(Debug)]
pub enum Effect {
    /// Append this to the journal.
    Store(Record),
    /// Put these in place of the last, beside the journal.
    Keep(Notes),
    /// The log has moved on to `slot`. `adopted` fragments of an earlier slot were kept without being known as saved.
    Handoff {
        slot: Slot,
        leader: GatewayId,
        takeover: bool,
        skipped: u64,
        adopted: u32,
    },
    Sealed {
        slot: Slot,
    },
    /// Saved entries from `index` on were replaced.
    Rewound {
        index: u64,
    },
    /// A certified chain does not extend the final log.
    Diverged {
        position: Position,
    },
}

/// Something that a gateway must still know after a crash, once anyone else knows it.
#[derive(Debug)]
pub enum Statement {
    /// A receipt or a checkpoint vote.
    Vote(Vote),
    Arm(ArmVote),
    Seal(Arc<SignedSeal>),
    VoidSlotReport(VoidSlotReport),
    Generation(Generation),
    /// For the ledger's board.
    Posts(Vec<Post>),
    /// It wishes for slots up to this one.
    Wish(Slot),
    /// Its record begins at this slot.
    RecordFrom(Slot),
}

/// A statement that only [`Core::release`] can open, once all that was stored before it is on disk.
#[must_use]
pub struct Unsynced {
    statement: Statement,
    sync: u64,
}

impl Unsynced {
    /// Whether the gateway says it again for as long as it matters.
    pub fn is_repeated(&self) -> bool {
        !matches!(self.statement, Statement::Wish(_) | Statement::RecordFrom(_))
    }
}

pub struct Core {
    pub(crate) key: SecretKey,
    /// Its latest number, if it runs as a gateway and an epoch has named it.
    pub me: Option<GatewayId>,
    pub schedule: Schedule,
    /// It only dates the log's progress. No rule reads it.
    pub now: Moment,
    /// The ledger's board, as last read.
    pub board: Arc<Board>,
    /// For each slot, the longest valid tail that the board has kept. `None` while it has yet to fetch those.
    pub(crate) tails: Option<Vec<Report>>,
    pub(crate) armed_slots: ArmedSlots,
    pub(crate) notes: Notes,
    /// The first slot whose wishes are in `notes` and not yet on their way to the disk.
    pub(crate) unkept_wishes: Option<Slot>,
    pub(crate) disk: Disk,
    /// Its highest receipt that is on disk, and so may have left.
    pub(crate) synced_receipt: Option<FragmentId>,
    effects: Vec<Effect>,
    /// The numbers of the last sync that a statement waits for, that was asked for, and that has ended.
    awaited: u64,
    requested: u64,
    synced: u64,
}

impl Core {
    pub fn new(key: SecretKey, schedule: Schedule, now: Moment) -> Core {
        let (board, tails, notes, disk, effects) = Default::default();
        Core {
            key,
            me: None,
            schedule,
            now,
            board,
            tails,
            armed_slots: ArmedSlots::default(),
            notes,
            unkept_wishes: None,
            disk,
            synced_receipt: None,
            effects,
            awaited: 0,
            requested: 0,
            synced: 0,
        }
    }

    pub fn public_key(&self) -> PublicKey {
        self.key.public()
    }

    /// See [`SecretKey::secret_with`]. It signs nothing.
    pub fn secret_with(&self, other: &PublicKey) -> Option<Hash> {
        self.key.secret_with(self.schedule.chain(), other)
    }

    pub fn since(&self, then: Moment) -> Span {
        self.now.since(then)
    }

    pub(crate) fn sign_vote(&self, signer: GatewayId, kind: VoteKind, fragment: FragmentId) -> Vote {
        Vote::sign(self.schedule.chain(), &self.key, signer, kind, fragment)
    }

    /// Its [`Post::Halt`], if the board waits for that. The driver posts it once the order is on disk.
    pub fn halt(&mut self) -> Option<Unsynced> {
        let slot =
            self.board.ordered.filter(|_| self.me.is_some() && !self.board.halted.contains(&self.key.public()))?;
        Some(self.hold(Statement::Posts(vec![Post::halt(self.schedule.chain(), &self.key, slot)])))
    }

    pub fn duty(&self, slot: Slot) -> Option<Duty> {
        self.schedule.duty(slot).ok().copied()
    }

    pub fn leader(&self, slot: Slot) -> Option<GatewayId> {
        self.duty(slot).map(|duty| duty.leader)
    }

    pub fn leads(&self, slot: Slot) -> bool {
        self.me.is_some() && self.leader(slot) == self.me
    }

    pub fn witnesses(&self, slot: Slot) -> bool {
        self.duty(slot).zip(self.me).is_some_and(|(duty, me)| duty.witnesses.contains(&me))
    }

    pub(crate) fn store(&mut self, record: Record) {
        self.effects.push(Effect::Store(record));
    }

    pub(crate) fn tell(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn effects(&mut self) -> impl Iterator<Item = Effect> {
        self.effects.drain(..)
    }

    pub(crate) fn hold(&mut self, statement: Statement) -> Unsynced {
        self.awaited = self.requested + 1;
        Unsynced { statement, sync: self.awaited }
    }

    /// The number of a sync that must follow the effects so far, if any statement has begun to wait since the last call.
    pub fn request_sync(&mut self) -> Option<u64> {
        (std::mem::replace(&mut self.requested, self.awaited) < self.awaited).then_some(self.awaited)
    }

    /// The sync with this number has ended, and so have all earlier ones.
    pub fn synced(&mut self, number: u64) {
        self.synced = number;
    }

    /// Gives `held` back if its sync has yet to end.
    #[expect(clippy::result_large_err, reason = "it is the same statement either way")]
    pub fn release(&mut self, held: Unsynced) -> Result<Statement, Unsynced> {
        if held.sync > self.synced {
            return Err(held);
        }
        if let Statement::Vote(Vote { kind: VoteKind::Receipt, fragment, .. }) = held.statement {
            self.synced_receipt = self.synced_receipt.max(Some(fragment));
        }
        Ok(held.statement)
    }
}
