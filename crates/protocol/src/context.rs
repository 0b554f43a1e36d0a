//! What every part of a node shares: identity, schedule, time, and the way out.

use std::{
    ops::{Deref, DerefMut, Range},
    sync::Arc,
};

use tidewater_rules::{Errand, GatewayId, OLDEST_RUNNING_RULES, PublicKey, Schedule, SecretKey, SignedBlock, Slot};
use tidewater_safety::{Authority, Core, Signer, Statement, Unsynced};
use tidewater_saving::Deferred;
use tidewater_time::MS;

use crate::{Delivery, Event, LedgerWord, Message, Moment, Now, Output, Span};

/// A gateway runs many times a second, so a gap of this length is a pause.
const PAUSE: Span = Span::from_ms(500);

/// No peer is excused for longer on account of unread input, or a flood could shield a dead leader.
const MAX_READ_DELAY: Span = Span::from_ms(250);
/// Any turn comes about this long after the last reading. To count that would put every verdict off by a tick.
const USUAL_READ_DELAY: Span = Span::from_ms(3);

/// A ledger that works brings a block at most this much after its time.
const BLOCK_SLACK: Span = Span::from_ms(3_000);
/// A sound disk has ended a sync by then.
const SLOW_SYNC: Span = Span::from_ms(20);

pub(crate) struct Context {
    /// The part that the saving path gets. Only `authority` opens the whole safety core in it.
    pub saving: tidewater_saving::Context,
    authority: Authority,
    pub unix_ms: u64,
    /// When it last did not run. What it reads soon after may have waited since then.
    pub pause: Range<Moment>,
    /// See [`crate::Input::ReadDelay`].
    pub read_delay: Span,
    /// The highest wish that is on disk.
    pub synced_wish: Slot,
    /// Where the record that is on disk begins, once the gateway votes.
    pub synced_record_from: Option<Slot>,
    pub disk_has_stalled: bool,
    /// The last one, and when it came.
    pub ledger: (LedgerWord, Moment),
    /// The ledger's latest, and when it came.
    pub block: Option<Arc<SignedBlock>>,
    pub block_at: Moment,
}

impl Deref for Context {
    type Target = Core;

    fn deref(&self) -> &Core {
        &self.saving
    }
}

impl DerefMut for Context {
    fn deref_mut(&mut self) -> &mut Core {
        self.saving.signer.core(&self.authority)
    }
}

impl Context {
    pub fn new(key: SecretKey, schedule: Schedule, seed: u64, now: Now) -> Context {
        let (now, unix_ms) = (now.at, now.unix_ms);
        let (signer, authority) = Signer::new(Core::new(key, schedule, now));
        Context {
            saving: tidewater_saving::Context::new(signer, seed),
            authority,
            unix_ms,
            pause: now..now,
            read_delay: Span::ZERO,
            synced_wish: Slot(0),
            synced_record_from: None,
            disk_has_stalled: false,
            ledger: (LedgerWord::default(), now),
            block: None,
            block_at: now,
        }
    }

    pub fn set_time(&mut self, now: Now) {
        if now.at.since(self.now) >= PAUSE {
            self.pause = self.now..now.at;
        }
        (self.now, self.unix_ms) = (now.at.max(self.now), now.unix_ms);
    }

    pub fn set_read_delay(&mut self, delay: Span) {
        self.read_delay = if delay > USUAL_READ_DELAY { delay.min(MAX_READ_DELAY) } else { Span::ZERO };
    }

    /// How long it is known to have heard nothing since `moment`. A peer's word may be among what waits unread.
    pub fn listened_since(&self, moment: Moment) -> Span {
        self.since(moment).saturating_sub(self.read_delay)
    }

    pub fn pick<T: Copy>(&mut self, among: &[T]) -> Option<T> {
        let random = self.saving.random() as usize;
        among.get(random.checked_rem(among.len())?).copied()
    }

    /// The version of the rules that this program lacks, once the next slot to be chosen may have it.
    pub fn needed_rules(&self, running: Slot, clock_ms: u64) -> Option<u32> {
        let (first, version) = self.schedule.lacked_rules()?;
        ((running + 1).max(self.schedule.genesis().slot_at(clock_ms)) >= first).then_some(version)
    }

    /// What the chain waits for, if the slot that is due has retired rules.
    pub fn awaited_rules(&self, running: Slot, clock_ms: u64) -> Option<String> {
        let (due, first) = (running.max(self.schedule.genesis().slot_at(clock_ms)), self.schedule.retired_below());
        let old = self.schedule.rules(due).ok().filter(|_| due < first)?;
        let awaited = match self.schedule.rules(first) {
            Ok(new) => format!("version {new} of the rules to begin at {first}"),
            Err(_) => format!("its operators to adopt version {OLDEST_RUNNING_RULES} of the rules or a later one"),
        };
        Some(format!("{awaited}, since this program orders nothing under version {old}"))
    }

    pub fn hear_ledger(&mut self, word: LedgerWord, at: Moment) {
        let (before, _) = std::mem::replace(&mut self.ledger, (word, at));
        match word.is_superseded {
            Some(true) if before.is_superseded != Some(true) => self.refute_disk(),
            Some(false) => self.confirm_disk(),
            _ => {}
        }
    }

    pub fn has_ledger(&self) -> bool {
        !self.ledger.0.is_out_of_reach
            && self.since(self.block_at) <= self.schedule.genesis().block_ms * MS + BLOCK_SLACK
    }

    pub fn keys(&self, gateways: impl IntoIterator<Item = GatewayId>) -> Vec<PublicKey> {
        self.saving.keys(gateways)
    }

    pub fn send(&mut self, to: impl IntoIterator<Item = GatewayId>, delivery: Delivery, message: Message) {
        self.saving.send(to, delivery, message);
    }

    pub fn send_keys(&mut self, to: Vec<PublicKey>, delivery: Delivery, message: Message) {
        self.saving.send_keys(to, delivery, message);
    }

    pub fn outputs(&mut self) -> &mut Vec<Output> {
        self.saving.outputs()
    }

    pub fn event(&mut self, event: Event) {
        self.saving.event(event);
    }

    /// For a statement that is no message to peers.
    pub fn when_synced(&mut self, statement: Unsynced) {
        self.saving.send_when_synced(Vec::new(), Delivery::Urgent, statement);
    }

    /// Asks for one sync for all that was deferred since the last call.
    pub fn request_sync(&mut self) {
        let sync = Core::request_sync(self);
        self.outputs().extend(sync.map(Output::Sync));
    }

    pub fn synced(&mut self, done: u64) {
        Core::synced(self, done);
        let mut oldest = None;
        while let Some(Deferred { statement, to, delivery, began }) = self.saving.deferred.pop_front() {
            match self.release(statement) {
                Ok(Statement::Vote(vote)) => self.send(to, delivery, Message::Vote(vote)),
                Ok(Statement::Arm(vote)) => self.send(to, delivery, Message::Arm(vote)),
                Ok(Statement::Seal(seal)) => self.send(to, delivery, Message::Seal(seal)),
                Ok(Statement::VoidSlotReport(void_slot_report)) => {
                    self.send(to, delivery, Message::VoidSlotReport(void_slot_report))
                }
                Ok(Statement::Generation(generation)) => self.send(to, delivery, Message::Generation(generation)),
                Ok(Statement::Posts(posts)) => self.outputs().push(Output::Errand(Errand::Post(posts))),
                Ok(Statement::RecordFrom(from)) => self.synced_record_from = Some(from),
                Ok(Statement::Wish(slot)) => self.synced_wish = self.synced_wish.max(slot),
                Err(statement) => {
                    self.saving.deferred.push_front(Deferred { statement, to, delivery, began });
                    break;
                }
            }
            oldest.get_or_insert(began);
        }
        if let Some(began) = oldest {
            self.saving.stage("sync", began);
        }
    }

    /// How long its oldest statement has waited for a sync.
    fn sync_wait(&self) -> Span {
        self.saving.deferred.front().map_or(Span::ZERO, |oldest| self.since(oldest.began))
    }

    pub fn disk_is_slow(&self) -> bool {
        self.sync_wait() > SLOW_SYNC
    }

    pub fn disk_is_stuck(&self) -> bool {
        self.disk_has_stalled || self.sync_wait() > 1_000 * MS
    }
}
