//! What every part of a node shares: identity, schedule, time, and the way out.

use std::collections::VecDeque;

use tidewater_rules::{Duty, GatewayId, PublicKey, Record, Schedule, SecretKey, Slot};

use crate::{Delivery, Event, Message, Now, Output};

/// One millisecond on the clock of [`Now::micros`].
pub(crate) const MS: u64 = 1_000;

/// Something that may leave the node only once the journal is on disk.
#[expect(clippy::large_enum_variant, reason = "nearly all are messages")]
pub(crate) enum Deferred {
    Send(Vec<GatewayId>, Message),
    /// The node may now tell its peers of wishes up to this slot.
    Wish(Slot),
}

pub(crate) struct Context {
    pub key: SecretKey,
    /// Its number, if it runs as a gateway and an epoch has named it.
    pub me: Option<GatewayId>,
    pub schedule: Schedule,
    pub now: u64,
    pub unix_ms: u64,
    pub outputs: Vec<Output>,
    /// Messages to itself.
    pub loopback: VecDeque<Message>,
    /// The highest wish that is on disk.
    pub synced_wish: Slot,
    /// Each with the number of the sync that releases it, and when it began to wait.
    deferred: VecDeque<(u64, u64, Deferred)>,
    syncs: u64,
    random: u64,
}

impl Context {
    pub fn new(key: SecretKey, schedule: Schedule, seed: u64, now: Now) -> Context {
        let (outputs, loopback, deferred) = Default::default();
        let (now, unix_ms) = (now.micros, now.unix_ms);
        Context {
            key,
            me: None,
            schedule,
            now,
            unix_ms,
            outputs,
            loopback,
            synced_wish: 0,
            deferred,
            syncs: 0,
            random: seed,
        }
    }

    pub fn set_time(&mut self, now: Now) {
        (self.now, self.unix_ms) = (now.micros.max(self.now), now.unix_ms);
    }

    pub fn since(&self, then: u64) -> u64 {
        self.now.saturating_sub(then)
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

    pub fn duty(&self, slot: Slot) -> Option<Duty> {
        self.schedule.duty(slot).ok().copied()
    }

    pub fn leader(&self, slot: Slot) -> Option<GatewayId> {
        self.duty(slot).map(|duty| duty.leader)
    }

    pub fn leads(&self, slot: Slot) -> bool {
        self.me.is_some() && self.leader(slot) == self.me
    }

    pub fn keys(&self, gateways: impl IntoIterator<Item = GatewayId>) -> Vec<PublicKey> {
        let others = gateways.into_iter().filter(|id| Some(*id) != self.me);
        others.filter_map(|id| self.schedule.key(id).ok()).collect()
    }

    /// Sends to gateways, among which it may be itself.
    pub fn send(&mut self, to: impl IntoIterator<Item = GatewayId>, delivery: Delivery, message: Message) {
        let mut to: Vec<GatewayId> = to.into_iter().collect();
        to.sort_unstable();
        to.dedup();
        if self.me.is_some_and(|me| to.contains(&me)) {
            self.loopback.push_back(message.clone());
        }
        self.send_keys(self.keys(to), delivery, message);
    }

    pub fn send_keys(&mut self, to: Vec<PublicKey>, delivery: Delivery, message: Message) {
        if !to.is_empty() {
            self.outputs.push(Output::Send { to, delivery, message });
        }
    }

    pub fn store(&mut self, record: Record) {
        self.outputs.push(Output::Store(record));
    }

    pub fn event(&mut self, event: Event) {
        self.outputs.push(Output::Event(event));
    }

    pub fn stage(&mut self, stage: &'static str, began: u64) {
        self.event(Event::Stage { stage, micros: self.since(began) });
    }

    /// Holds `deferred` until everything stored so far is on disk.
    pub fn after_sync(&mut self, deferred: Deferred) {
        // Votes are repeated, so a disk that is stuck for long loses nothing by dropping the oldest.
        if self.deferred.len() == 4_096 {
            self.deferred.remove(1);
        }
        self.deferred.push_back((self.syncs + 1, self.now, deferred));
    }

    /// Asks for one sync for all that was deferred since the last call.
    pub fn request_sync(&mut self) {
        if self.deferred.back().is_some_and(|(sync, ..)| *sync > self.syncs) {
            self.syncs += 1;
            self.outputs.push(Output::Sync(self.syncs));
        }
    }

    pub fn synced(&mut self, done: u64) {
        let mut oldest = None;
        while let Some((_, began, deferred)) = self.deferred.pop_front_if(|(sync, ..)| *sync <= done) {
            oldest.get_or_insert(began);
            match deferred {
                Deferred::Send(to, message) => self.send(to, Delivery::Urgent, message),
                Deferred::Wish(slot) => self.synced_wish = self.synced_wish.max(slot),
            }
        }
        if let Some(began) = oldest {
            self.stage("sync", began);
        }
    }

    pub fn disk_is_stuck(&self) -> bool {
        self.deferred.front().is_some_and(|(_, began, _)| self.since(*began) > 1_000 * MS)
    }
}

/// Says when something periodic is due.
#[derive(Default)]
pub(crate) struct Every(Option<u64>);

impl Every {
    /// True at the first call, and then once `period` has passed since it was last true.
    pub fn due(&mut self, now: u64, period: u64) -> bool {
        let due = self.0.is_none_or(|last| now >= last + period);
        if due {
            self.0 = Some(now);
        }
        due
    }

    pub fn next(&self, period: u64) -> u64 {
        self.0.map_or(0, |last| last + period)
    }
}
