//! What every part of a node shares: identity, schedule, time, and the way out.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::{Deref, DerefMut, Range},
    sync::Arc,
};

use tidewater_rules::{Duty, Errand, GatewayId, PublicKey, Schedule, SecretKey, SignedBlock, Slot};
use tidewater_safety::{Core, Effect, Statement, Unsynced};

use crate::{Delivery, Event, LedgerWord, Loss, Message, Moment, Now, Output, Span, distance::Distance, line::Line};

pub(crate) use crate::time::MS;

/// A gateway runs many times a second, so a gap of this length is a pause.
const PAUSE: Span = Span::from_ms(500);

/// A statement that waits for the disk, where it then goes if it is for peers, and when it began to wait.
struct Deferred {
    statement: Unsynced,
    to: Vec<GatewayId>,
    delivery: Delivery,
    began: Moment,
}

pub(crate) struct Context {
    /// The node's identity, schedule and time are read through this.
    pub core: Core,
    pub unix_ms: u64,
    /// When it last did not run. What it reads soon after may have waited since then.
    pub pause: Range<Moment>,
    outputs: Vec<Output>,
    /// Messages to itself.
    pub loopback: VecDeque<Message>,
    pub loss: Loss,
    pub distance: Distance,
    pub line: Line,
    /// The highest wish that is on disk.
    pub synced_wish: Slot,
    /// Where the record that is on disk begins, once the gateway votes.
    pub synced_record_from: Option<Slot>,
    pub disk_has_stalled: bool,
    /// The last one, and when it came.
    pub ledger: (LedgerWord, Moment),
    /// The ledger's latest.
    pub block: Option<Arc<SignedBlock>>,
    deferred: VecDeque<Deferred>,
    random: u64,
}

impl Deref for Context {
    type Target = Core;

    fn deref(&self) -> &Core {
        &self.core
    }
}

impl DerefMut for Context {
    fn deref_mut(&mut self) -> &mut Core {
        &mut self.core
    }
}

impl From<Effect> for Output {
    fn from(effect: Effect) -> Output {
        Output::Event(match effect {
            Effect::Store(record) => return Output::Store(record),
            Effect::Keep(notes) => return Output::Errand(Errand::Keep(notes)),
            Effect::Handoff { slot, leader, takeover, skipped, adopted } => {
                Event::Handoff { slot, leader, takeover, skipped, adopted }
            }
            Effect::Sealed { slot } => Event::Sealed { slot },
            Effect::Rewound { index } => Event::Rewound { index },
            Effect::Diverged { position } => Event::Diverged { position },
        })
    }
}

impl Context {
    pub fn new(key: SecretKey, schedule: Schedule, seed: u64, now: Now) -> Context {
        let (outputs, loopback, deferred) = Default::default();
        let (now, unix_ms) = (now.at, now.unix_ms);
        Context {
            core: Core::new(key, schedule, now),
            unix_ms,
            pause: now..now,
            outputs,
            loopback,
            loss: Loss::default(),
            distance: Distance::default(),
            line: Line::default(),
            synced_wish: Slot(0),
            synced_record_from: None,
            disk_has_stalled: false,
            ledger: (LedgerWord::default(), now),
            block: None,
            deferred,
            random: seed,
        }
    }

    pub fn set_time(&mut self, now: Now) {
        if now.at.since(self.now) >= PAUSE {
            self.pause = self.now..now.at;
        }
        (self.now, self.unix_ms) = (now.at.max(self.now), now.unix_ms);
    }

    pub fn since(&self, then: Moment) -> Span {
        self.now.since(then)
    }

    /// SplitMix64.
    pub fn random(&mut self) -> u64 {
        self.random = self.random.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.random ^ (self.random >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    pub fn pick<T: Copy>(&mut self, among: &[T]) -> Option<T> {
        let random = self.random() as usize;
        among.get(random.checked_rem(among.len())?).copied()
    }

    /// The version of the rules that this program lacks, once the next slot to be chosen may have it.
    pub fn needed_rules(&self, running: Slot, clock_ms: u64) -> Option<u32> {
        let (first, version) = self.schedule.lacked_rules()?;
        ((running + 1).max(self.schedule.genesis().slot_at(clock_ms)) >= first).then_some(version)
    }

    pub fn hear_ledger(&mut self, word: LedgerWord, at: Moment) {
        let (before, _) = std::mem::replace(&mut self.ledger, (word, at));
        match word.is_superseded {
            Some(true) if before.is_superseded != Some(true) => self.refute_disk(),
            Some(false) => self.confirm_disk(),
            _ => {}
        }
    }

    /// Gateways in one zone are taken to be near each other. That only ever bears on speed.
    pub fn share_a_zone(&self, one: GatewayId, other: GatewayId) -> bool {
        let zone = |id: GatewayId| self.schedule.member(id).map(|member| member.whole_zone());
        zone(one) == zone(other)
    }

    /// The other witnesses of `duty`: those in the zone of `witness` first, and each kind from the one after it on.
    pub fn neighbours(&self, duty: &Duty, witness: GatewayId) -> impl Iterator<Item = GatewayId> {
        let place = duty.witnesses.iter().position(|id| *id == witness);
        let others =
            place.into_iter().flat_map(|place| duty.witnesses[place + 1..].iter().chain(&duty.witnesses[..place]));
        let is_near = move |id: &GatewayId| self.share_a_zone(*id, witness);
        others.clone().copied().filter(is_near).chain(others.copied().filter(move |id| !is_near(id)))
    }

    pub fn keys(&self, gateways: impl IntoIterator<Item = GatewayId>) -> Vec<PublicKey> {
        let others = gateways.into_iter().filter(|id| Some(*id) != self.me);
        others.filter_map(|id| self.schedule.key(id).ok()).collect()
    }

    /// Sends to gateways in this order, among which it may be itself.
    pub fn send(&mut self, to: impl IntoIterator<Item = GatewayId>, delivery: Delivery, message: Message) {
        let mut named = BTreeSet::new();
        let to = Vec::from_iter(to.into_iter().filter(|id| named.insert(*id)));
        if self.me.is_some_and(|me| to.contains(&me)) {
            self.loopback.push_back(message.clone());
        }
        self.send_keys(self.keys(to), delivery, message);
    }

    pub fn send_keys(&mut self, to: Vec<PublicKey>, delivery: Delivery, message: Message) {
        if !to.is_empty() {
            self.outputs().push(Output::Send { to, delivery, message });
        }
    }

    /// All that is to be done so far, in order, with the core's effects in their places.
    pub fn outputs(&mut self) -> &mut Vec<Output> {
        self.outputs.extend(self.core.effects().map(Output::from));
        &mut self.outputs
    }

    pub fn event(&mut self, event: Event) {
        self.outputs().push(Output::Event(event));
    }

    pub fn stage(&mut self, stage: &'static str, began: Moment) {
        self.event(Event::Stage { stage, took: self.since(began) });
    }

    pub fn send_when_synced(&mut self, to: Vec<GatewayId>, delivery: Delivery, statement: Unsynced) {
        // Votes are repeated, so a disk that is stuck for long loses nothing by dropping the oldest.
        if self.deferred.len() == 4_096 {
            self.deferred.remove(1);
        }
        self.deferred.push_back(Deferred { statement, to, delivery, began: self.now });
    }

    /// For a statement that is no message to peers.
    pub fn when_synced(&mut self, statement: Unsynced) {
        self.send_when_synced(Vec::new(), Delivery::Urgent, statement);
    }

    /// Asks for one sync for all that was deferred since the last call.
    pub fn request_sync(&mut self) {
        let sync = self.core.request_sync();
        self.outputs().extend(sync.map(Output::Sync));
    }

    pub fn synced(&mut self, done: u64) {
        self.core.synced(done);
        let mut oldest = None;
        while let Some(Deferred { statement, to, delivery, began }) = self.deferred.pop_front() {
            match self.release(statement) {
                Ok(Statement::Vote(vote)) => self.send(to, delivery, Message::Vote(vote)),
                Ok(Statement::Arm(vote)) => self.send(to, delivery, Message::Arm(vote)),
                Ok(Statement::Seal(seal)) => self.send(to, delivery, Message::Seal(seal)),
                Ok(Statement::Testimony(testimony)) => self.send(to, delivery, Message::Testimony(testimony)),
                Ok(Statement::Generation(generation)) => self.send(to, delivery, Message::Generation(generation)),
                Ok(Statement::Posts(posts)) => self.outputs().push(Output::Errand(Errand::Post(posts))),
                Ok(Statement::RecordFrom(from)) => self.synced_record_from = Some(from),
                Ok(Statement::Wish(slot)) => self.synced_wish = self.synced_wish.max(slot),
                Err(statement) => {
                    self.deferred.push_front(Deferred { statement, to, delivery, began });
                    break;
                }
            }
            oldest.get_or_insert(began);
        }
        if let Some(began) = oldest {
            self.stage("sync", began);
        }
    }

    pub fn disk_is_stuck(&self) -> bool {
        self.disk_has_stalled || self.deferred.front().is_some_and(|oldest| self.since(oldest.began) > 1_000 * MS)
    }
}

/// Says when something periodic is due.
#[derive(Default)]
pub(crate) struct Every(Option<Moment>);

impl Every {
    /// True at the first call, and then once `period` has passed since it was last true.
    pub fn due(&mut self, now: Moment, period: Span) -> bool {
        let due = self.0.is_none_or(|last| now >= last + period);
        if due {
            self.0 = Some(now);
        }
        due
    }

    pub fn next(&self, period: Span) -> Moment {
        self.0.map_or(Moment::START, |last| last + period)
    }
}
