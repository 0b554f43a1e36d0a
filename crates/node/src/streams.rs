//! PROTOTYPE of journal/followers-streams.md, for `simulate` only. Settings come from `STREAMS_*` in the environment.
//!
//! It leaves out rival branches, restarts, nodes of 0.5.0, the ledger's blocks and all limits on strangers.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Bound::{Excluded, Included},
    sync::{Arc, LazyLock, atomic::Ordering::Relaxed},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_net::{Class, Effort};
use tidewater_protocol::{Input, Message};
use tidewater_relay::{CHANNEL, Relay, setting};
use tidewater_rules::{Certificate, Fragment, Position, PublicKey, Record, Segment, Slot};
use tidewater_runtime::Work;

use crate::{DecodeBundle, WrapRelayed, shared::Shared};

const STRIPES: u8 = 5;
const MS: u64 = 1_000;
const END: Position = Position { slot: Slot::MAX, sequence: u32::MAX };

struct Settings {
    chunk: u32,
    window: usize,
    home_windows: usize,
    /// 0 is `Bulk`, 1 `Urgent`, 2 light links and 3 sure links.
    way: u64,
    /// Zero never asks another.
    wait: u64,
    loan: u64,
    silence: u64,
    /// The percentage of its lag that a follower adds to its waits.
    patience: u64,
    /// It does so only for a second after a read delay of this much.
    starved: u64,
    /// Children all get the stream at the pace of the slowest, as from one queue.
    lockstep: bool,
}

static SETTINGS: LazyLock<Settings> = LazyLock::new(|| Settings {
    chunk: setting("CHUNK", 4) as u32,
    window: setting("WINDOW_KIB", 1024) as usize * 1024,
    home_windows: setting("HOME_WINDOWS", 2) as usize,
    way: setting("WAY", 0),
    wait: setting("WAIT_MS", 50) * MS,
    loan: setting("LOAN_MS", 0) * MS,
    silence: setting("SILENCE_MS", 150) * MS,
    patience: setting("PATIENCE", 100),
    starved: setting("STARVED_MS", 50) * MS,
    lockstep: setting("LOCKSTEP", 0) == 1,
});

fn stripe_at(at: Position) -> u8 {
    ((at.slot.0 + u64::from(at.sequence / SETTINGS.chunk)) % u64::from(STRIPES)) as u8
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Head {
    /// The log is whole up to `held`, and the stripe up to `have`. A loan has an end.
    Cursor { stripe: u8, held: Position, have: Position, window: u32, until: Position, is_loan: bool },
    /// The tail has all of the stripe above `after`, up to its last fragment.
    Chunk { stripe: u8, after: Position },
}

fn encode(head: &Head, segment: Option<&Segment>) -> Bytes {
    let mut bytes = Vec::with_capacity(100 + segment.map_or(0, |segment| borsh::object_length(segment).unwrap()));
    bytes.extend([CHANNEL, 4]);
    borsh::to_writer(&mut bytes, head).unwrap();
    segment.into_iter().for_each(|segment| borsh::to_writer(&mut bytes, segment).unwrap());
    bytes.into()
}

/// What one peer has asked of this node.
struct Order {
    sent: Position,
    /// Nothing of the stripe lies between `sent` and here.
    scanned: Position,
    until: Position,
    checkpoint: Position,
    window: usize,
    unacknowledged: VecDeque<(Position, usize)>,
    expires: u64,
}

impl Order {
    fn is_open(&self) -> bool {
        self.unacknowledged.iter().map(|(_, bytes)| bytes).sum::<usize>() < self.window
    }
}

#[derive(Default)]
struct Feed {
    have: Position,
    early: Vec<(Position, Position)>,
    parent: Option<PublicKey>,
    delivered_at: u64,
    told_at: u64,
    /// What has come since the parent was last told.
    untold: VecDeque<(Position, usize)>,
    ask_at: u64,
    asks: usize,
    helper: usize,
}

#[derive(Default)]
pub struct Streams {
    fragments: BTreeMap<Position, Arc<Fragment>>,
    certificates: BTreeMap<(Position, bool), Arc<Certificate>>,
    /// All up to here is on the disk alone.
    floor: Position,
    checkpoints: VecDeque<Arc<Certificate>>,
    held: Position,
    offered_at: u64,
    starved_until: u64,
    /// The highest position that has come, over time.
    tops: VecDeque<(u64, Position)>,
    feeds: [Feed; STRIPES as usize],
    orders: BTreeMap<(u8, bool, PublicKey), Order>,
    linked: BTreeSet<PublicKey>,
    pub sample: Vec<PublicKey>,
    inputs: Vec<Input>,
    input_bytes: usize,
}

impl Streams {
    pub fn is_for_it(bytes: &[u8]) -> bool {
        bytes.starts_with(&[CHANNEL, 4])
    }

    pub fn receive(&mut self, shared: &Shared, relay: &mut Relay, decode: &DecodeBundle, from: PublicKey, bytes: Bytes) {
        let (now, mut rest) = (shared.clocks.micros(), &bytes[2..]);
        match Head::deserialize(&mut rest).unwrap() {
            Head::Cursor { stripe, held, have, window, until, is_loan } => {
                let loans = self.orders.keys().filter(|(_, is_loan, peer)| *is_loan && *peer != from).count();
                if is_loan && loans >= if shared.gateway { 1 } else { 6 } {
                    return;
                }
                let order = self.orders.entry((stripe, is_loan, from)).or_insert(Order {
                    sent: have,
                    scanned: have,
                    until,
                    checkpoint: held,
                    window: 0,
                    unacknowledged: VecDeque::new(),
                    expires: 0,
                });
                order.expires = now + if is_loan { SETTINGS.loan.max(100 * MS) } else { 1_500 * MS };
                (order.sent, order.until, order.window) = (order.sent.max(have), until, window as usize);
                while order.unacknowledged.pop_front_if(|(end, _)| *end <= held).is_some() {}
            }
            Head::Chunk { stripe, after } => {
                relay.heard(&from);
                shared.runtime.note(Work::Decode, rest.len());
                let Some(segment) = decode(&bytes.slice_ref(rest)) else { return };
                let Some(input) = shared.check(vec![(shared.me, Message::Log(segment.clone()))]).pop() else { return };
                let (feed, through) = (&mut self.feeds[usize::from(stripe)], segment.fragments.last().unwrap().id().position);
                let is_news = through > self.held && !self.fragments.contains_key(&through);
                if feed.parent == Some(from) {
                    feed.untold.push_back((through, bytes.len()));
                } else {
                    shared.metrics.fetched_bytes.inc_by(bytes.len() as u64);
                }
                if is_news {
                    relay.score(stripe, feed.parent == Some(from));
                    feed.asks = 0;
                    if feed.parent == Some(from) {
                        feed.delivered_at = now;
                    } else {
                        // The helper is asked first next time.
                        feed.helper = feed.helper.wrapping_sub(1);
                        feed.ask_at = now + SETTINGS.loan / 2;
                    }
                }
                feed.early.push((after, through));
                if self.tops.back().is_none_or(|(_, top)| *top < through) {
                    self.tops.push_back((now, through));
                }
                segment.fragments.into_iter().for_each(|fragment| self.keep(Record::Fragment(fragment)));
                segment.certificates.into_iter().for_each(|certificate| self.keep(Record::Certificate(certificate)));
                self.inputs.push(input);
                self.input_bytes += bytes.len();
            }
        }
    }

    fn keep(&mut self, record: Record) {
        match record {
            Record::Fragment(fragment) if fragment.id().position > self.floor => {
                self.fragments.insert(fragment.id().position, fragment);
            }
            Record::Certificate(certificate) if certificate.position() > self.floor => {
                self.certificates.insert((certificate.position(), certificate.is_checkpoint()), certificate);
            }
            _ => {}
        }
    }

    fn take_stored(&mut self, shared: &Shared, now: u64) {
        for record in std::mem::take(&mut *shared.stored.lock()) {
            if let Record::Certificate(certificate) = &record {
                self.held = self.held.max(certificate.position());
                self.checkpoints.extend(certificate.is_checkpoint().then(|| certificate.clone()));
            }
            self.keep(record);
        }
        while self.checkpoints.len() > 2 {
            self.floor = self.checkpoints.pop_front().unwrap().position();
            while self.fragments.first_key_value().is_some_and(|(at, _)| *at <= self.floor) {
                self.fragments.pop_first();
            }
            self.certificates.retain(|(at, _), _| *at > self.floor);
        }
        // A witness's log grows by each fragment, and it passes that on no more often than the leader would.
        if shared.gateway && (now < self.offered_at + 15 * MS || self.feeds[0].have == self.held) {
            return;
        }
        self.offered_at = now;
        for feed in &mut self.feeds {
            feed.have = feed.have.max(self.held);
            feed.early.sort_unstable();
            feed.early.retain(|(after, through)| {
                let adjoins = *after <= feed.have;
                feed.have = if adjoins { feed.have.max(*through) } else { feed.have };
                !adjoins
            });
        }
    }

    /// Returns when to call again.
    pub fn turn(&mut self, shared: &Shared, relay: &mut Relay, wrap: &WrapRelayed) -> u64 {
        let now = shared.clocks.micros();
        self.take_stored(shared, now);
        let children = relay.children_by_stripe();
        self.orders.retain(|(stripe, is_loan, peer), order| {
            order.expires > now && (*is_loan || children.contains(&(*stripe, *peer)))
        });
        if SETTINGS.way >= 2 {
            let linked: BTreeSet<_> = children.iter().map(|(_, key)| *key).chain(relay.parents()).collect();
            for key in linked.symmetric_difference(&self.linked) {
                shared.network().set_priority(*key, linked.contains(key));
            }
            self.linked = linked;
        }
        self.serve(shared, wrap);
        if !self.inputs.is_empty() {
            shared.offer(std::mem::take(&mut self.inputs), std::mem::take(&mut self.input_bytes));
            self.take_stored(shared, now);
        }
        let mut due = if self.orders.is_empty() { u64::MAX } else { now + 5 * MS };
        if !shared.gateway {
            due = (0..STRIPES).map(|stripe| self.ask(shared, relay, stripe, now)).min().unwrap();
        }
        if SETTINGS.way >= 2 { due.min(shared.links().flush()) } else { due }
    }

    fn serve(&mut self, shared: &Shared, wrap: &WrapRelayed) {
        let mut orders = std::mem::take(&mut self.orders);
        let mut pages: BTreeMap<Position, Segment> = BTreeMap::new();
        loop {
            // Children that are level share a message.
            let mut messages: BTreeMap<(u8, Position, Position, usize), (Bytes, Vec<PublicKey>)> = BTreeMap::new();
            let is_held_up = SETTINGS.lockstep && orders.iter().any(|((_, is_loan, _), of)| !is_loan && !of.is_open());
            for ((stripe, _, peer), order) in orders.iter_mut().filter(|(_, order)| order.is_open() && !is_held_up) {
                let Some(segment) = self.next_chunk(shared, *stripe, order, &mut pages) else { continue };
                let (after, through) = (order.sent, segment.fragments.last().unwrap().id().position);
                let (bytes, to) = messages.entry((*stripe, after, through, segment.certificates.len())).or_insert_with(|| {
                    (shared.runtime.intern(encode(&Head::Chunk { stripe: *stripe, after }, Some(&segment))), Vec::new())
                });
                to.push(*peer);
                order.sent = through;
                order.unacknowledged.push_back((through, bytes.len()));
            }
            if messages.is_empty() {
                break;
            }
            for (bytes, to) in messages.into_values().filter_map(|(bytes, to)| Some((wrap(bytes)?, to))) {
                match SETTINGS.way {
                    0 => shared.network().send(&to, Class::Bulk, bytes),
                    1 => shared.network().send(&to, Class::Urgent, bytes),
                    2 => shared.links().send(&to, Effort::Light, bytes),
                    _ => shared.links().send(&to, Effort::Sure, bytes),
                }
            }
        }
        self.orders = orders;
        if SETTINGS.way >= 2 {
            shared.links().flush();
        }
    }

    fn next_chunk(
        &self,
        shared: &Shared,
        stripe: u8,
        order: &mut Order,
        pages: &mut BTreeMap<Position, Segment>,
    ) -> Option<Segment> {
        fn run<'a>(stripe: u8, all: impl Iterator<Item = &'a Arc<Fragment>>) -> Vec<Arc<Fragment>> {
            let (is_own, mut last) = (move |fragment: &&Arc<Fragment>| stripe_at(fragment.id().position) == stripe, None);
            let run = all.skip_while(|fragment| !is_own(fragment)).take_while(is_own);
            run.take_while(|next| last.replace(next.id().hash).is_none_or(|hash| hash == next.header().parent)).cloned().collect()
        }
        let limit = self.feeds[usize::from(stripe)].have.min(order.until);
        let (fragments, mut certificates): (_, Vec<Arc<Certificate>>) = loop {
            let after = order.sent.max(order.scanned);
            if after >= limit {
                return None;
            }
            if after >= self.floor {
                let fragments = run(stripe, self.fragments.range((Excluded(after), Included(limit))).map(|(_, it)| it));
                let [first, last] = [fragments.first()?, fragments.last()?].map(|fragment| fragment.id().position);
                break (fragments, self.certificates.range((first, false)..=(last, true)).map(|(_, it)| it.clone()).collect());
            }
            // It reads all stripes, where the store could pass over four.
            let page = pages.entry(after).or_insert_with(|| shared.log.read_after(after, 512 << 10).unwrap_or_default());
            let fragments = run(stripe, page.fragments.iter());
            let Some((first, last)) = fragments.first().zip(fragments.last()) else {
                order.scanned = page.fragments.last()?.id().position;
                continue;
            };
            let within = |it: &&Arc<Certificate>| (first.id().position..=last.id().position).contains(&it.position());
            let certificates = page.certificates.iter().filter(within).cloned().collect();
            break (fragments, certificates);
        };
        let last_receipts = certificates.iter().rfind(|it| !it.is_checkpoint()).map(|it| it.position());
        certificates.retain(|it| it.is_checkpoint() || Some(it.position()) == last_receipts);
        // A checkpoint is made after its fragment has left, and rides on a later chunk of that stripe.
        let all = self.certificates.range((order.checkpoint.min(order.sent), true)..=(order.sent, true)).map(|(_, it)| it);
        let is_due = |it: &&Arc<Certificate>| {
            it.is_checkpoint() && it.position() > order.checkpoint && stripe_at(it.position()) == stripe
        };
        certificates.splice(..0, all.rev().find(is_due).cloned());
        let checkpoints = certificates.iter().filter(|it| it.is_checkpoint()).map(|it| it.position());
        order.checkpoint = checkpoints.fold(order.checkpoint, Position::max);
        Some(Segment { fragments, certificates })
    }

    /// Whether the stripe must have a fragment below `top` that has not come.
    fn lacks(&self, stripe: u8, top: Position) -> bool {
        let have = self.feeds[usize::from(stripe)].have;
        let first = if have.slot == top.slot { have.sequence + 1 } else { 0 };
        let mut in_slot = (first..top.sequence).map(|sequence| Position { sequence, ..top });
        let whole = || {
            let mut end = self.held;
            for (at, fragment) in self.fragments.range(self.held..) {
                if *at == self.held || *at == (Position { sequence: end.sequence + 1, ..end }) {
                    end = *at;
                    if fragment.header().closing {
                        return Position { slot: end.slot + 1, sequence: 0 };
                    }
                }
            }
            Position { sequence: end.sequence + 1, ..end }
        };
        have < top && (in_slot.any(|at| stripe_at(at) == stripe) || (self.held.slot < top.slot && have < whole() && stripe_at(whole()) == stripe))
    }

    /// Tells the parent how far this node is, and asks another for what is overdue.
    fn ask(&mut self, shared: &Shared, relay: &mut Relay, stripe: u8, now: u64) -> u64 {
        // One that is far behind gains nothing by a few milliseconds, and may be behind for want of a core.
        let end_ms = self.fragments.last_key_value().map_or(u64::MAX, |(_, last)| last.header().time_ms);
        let behind = shared.clocks.now().unix_ms.saturating_sub(end_ms).saturating_sub(now.saturating_sub(self.tops.back().map_or(0, |top| top.0)) / MS);
        let patience = (behind.saturating_sub(200) * MS * SETTINGS.patience / 100).min(1_500 * MS);
        if shared.read_delay.load(Relaxed) >= SETTINGS.starved {
            self.starved_until = now + 1_000 * MS;
        }
        let patience = if now < self.starved_until { patience } else { 0 };
        let (held, wait) = (self.held, SETTINGS.wait + patience + shared.read_delay.load(Relaxed));
        while self.tops.get(1).is_some_and(|(at, _)| at + 8 * wait.max(50 * MS) < now) {
            self.tops.pop_front();
        }
        let top_before = |age: u64| self.tops.iter().rfind(|(at, _)| at + age <= now).map(|(_, top)| *top);
        let (last_at, last_top) = self.tops.back().copied().unwrap_or_default();
        let is_moving = now < self.feeds[usize::from(stripe)].delivered_at + wait;
        let overdue = top_before(if is_moving { 4 * wait } else { wait }).filter(|top| self.lacks(stripe, *top));
        let silent_at = last_at + SETTINGS.silence + wait - SETTINGS.wait;
        let is_silent = now >= silent_at && last_at > 0;
        let has_gap = self.lacks(stripe, last_top);
        let parents = Vec::from_iter((0..STRIPES).filter(|other| *other != stripe).filter_map(|other| relay.parent(other)));
        let (feed, parent) = (&mut self.feeds[usize::from(stripe)], relay.parent(stripe));
        let window = SETTINGS.window * if relay.home_stripe() == stripe { SETTINGS.home_windows } else { 1 };
        let cursor = |window: usize, until, is_loan| {
            encode(&Head::Cursor { stripe, held, have: feed.have, window: window as u32, until, is_loan }, None)
        };
        let taken: usize = feed.untold.iter().filter(|(end, _)| *end <= held).map(|(_, bytes)| bytes).sum();
        let is_new = std::mem::replace(&mut feed.parent, parent) != parent;
        if let Some(parent) = parent.filter(|_| is_new || taken >= SETTINGS.window / 4 || now >= feed.told_at + 400 * MS) {
            let is_urgent = is_new || now < feed.told_at + 60 * MS || has_gap && overdue.is_some();
            shared.network().send(&[parent], if is_urgent { Class::Urgent } else { Class::Gossip }, cursor(window, END, false));
            feed.untold.retain(|(end, _)| *end > held);
            feed.told_at = now;
        }
        if SETTINGS.wait > 0 && (overdue.is_some() || is_silent) && now >= feed.ask_at {
            (feed.asks, feed.helper) = (feed.asks + 1, feed.helper.wrapping_add(1));
            let helpers = if feed.asks % 5 == 0 || parents.is_empty() { &self.sample } else { &parents };
            let until = if SETTINGS.loan > 0 || is_silent { END } else { last_top };
            if let Some(helper) = helpers.get(feed.helper % helpers.len().max(1)) {
                shared.network().send(&[*helper], Class::Urgent, cursor(SETTINGS.window / 2, until, true));
            }
            if feed.asks >= 2 || is_silent {
                relay.complain(stripe);
            }
            feed.ask_at = now + (wait << (feed.asks / 4).min(3)).max(wait) * 2 / 3;
        }
        let soon = if has_gap || is_silent || last_top > held { now + 15 * MS } else { silent_at };
        if last_at == 0 { now + 100 * MS } else { soon.max(now + MS) }
    }
}
