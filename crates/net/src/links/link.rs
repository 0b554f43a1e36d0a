//! The link to one peer: what waits for it, and a stream for each of its sessions.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_rules::PublicKey;

use super::{
    Effort,
    backlog::Backlog,
    handover::{Standing, Way},
    receiver::{MAX_ACKNOWLEDGEMENT_DELAY, STREAMING_DELAY},
    stream::{Scratch, Stream},
};
use crate::{
    Class, MS, Micros, NEVER, SECOND,
    cipher::REKEY_AFTER,
    endpoint::{Endpoint, Shared},
    output::Output,
    path::Path,
    session::Step,
};

/// A peer that has had no working session for this long is down, and little is kept for it.
const DOWN_AFTER: Micros = SECOND;
/// A peer that has lost its priority is heard for this long, in which it learns of that.
const GRACE: Micros = 5 * SECOND;
/// Messages that cannot leave are looked at on this grid, to drop the old ones.
const SWEEP_EVERY: Micros = 200 * MS;
/// A session is asked to check on its peer once a symbol has waited this long, and no more often than this.
const SUSPECT_AFTER: Micros = 200 * MS;

pub struct Link {
    pub key: PublicKey,
    pub way: Way,
    way_since: Micros,
    pub backlog: Backlog,
    /// The last flush has left messages waiting.
    is_held_up: bool,
    streams: Vec<Stream>,
    path: Path,
    /// As the sessions have measured it, for a link that has carried nothing yet.
    first_round_trip: Option<Micros>,
    alert_at: Micros,
    /// The throttle lets nothing leave before this.
    free_at: Micros,
    /// Since the last [`Link::take_load`].
    messages: usize,
}

impl Link {
    pub fn new(key: PublicKey, shared: &Shared) -> Self {
        let mut path = Path::new(&shared.config);
        path.priority = true;
        let (way, backlog, streams) = Default::default();
        Self {
            key,
            way,
            way_since: 0,
            backlog,
            is_held_up: false,
            streams,
            path,
            first_round_trip: None,
            alert_at: 0,
            free_at: 0,
            messages: 0,
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = u32> {
        self.streams.iter().map(|stream| stream.lease.id)
    }

    pub fn takes_messages(&self) -> bool {
        matches!(self.way, Way::Stream(_) | Way::Down)
    }

    /// A stream lasts exactly as long as its keys, since its datagrams' numbers are nonces.
    pub fn update(&mut self, now: Micros, Standing { way, mut leases, least_round_trip, throttle }: Standing) {
        let before = self.current().map(|stream| stream.lease.cipher.clone());
        self.streams.retain(|stream| {
            leases.extract_if(.., |lease| Arc::ptr_eq(&lease.cipher, &stream.lease.cipher)).count() > 0
        });
        self.streams.extend(leases.into_iter().map(|lease| Stream::new(now, lease)));
        if std::mem::replace(&mut self.way, way) != way {
            self.way_since = now;
        }
        if !before.zip(self.current()).is_some_and(|(before, after)| Arc::ptr_eq(&before, &after.lease.cipher)) {
            self.backlog.rewind(u32::MAX);
        }
        (self.first_round_trip, self.path.throttle) = (least_round_trip, throttle);
    }

    fn current(&self) -> Option<&Stream> {
        self.streams.iter().find(|stream| self.way == Way::Stream(stream.lease.id))
    }

    pub fn least_round_trip(&self) -> Option<Micros> {
        self.current().and(self.path.least_round_trip().or(self.first_round_trip))
    }

    /// Whether it was throttled in either direction since the last call, and how many messages it was given.
    pub fn take_load(&mut self) -> (bool, usize) {
        let was_throttled = self.streams.iter().any(|stream| stream.was_throttled);
        self.streams.iter_mut().for_each(|stream| stream.was_throttled = false);
        (was_throttled, std::mem::take(&mut self.messages))
    }

    /// Returns false if too much waits.
    pub fn push(&mut self, now: Micros, effort: Effort, message: Bytes) -> bool {
        self.messages += 1;
        self.backlog.push(now, effort, message)
    }

    pub fn is_backed_up(&self, now: Micros) -> bool {
        let since = self.current().and_then(|stream| stream.sender.window.since());
        let patience = self.path.patience(Class::Urgent) + MAX_ACKNOWLEDGEMENT_DELAY + STREAMING_DELAY;
        self.is_held_up || self.way == Way::Down || since.is_some_and(|since| now > since + patience)
    }

    /// Whether the peer has acknowledged nothing for far longer than loss or a queue explains.
    pub fn is_unanswered(&self, now: Micros) -> bool {
        let since = self.current().and_then(|stream| stream.sender.window.since());
        let patience = 2 * self.path.patience(Class::Urgent) + SUSPECT_AFTER;
        self.way == Way::Down || since.is_some_and(|since| now > since + patience)
    }

    /// Returns when to flush again.
    pub fn flush(&mut self, now: Micros, endpoint: &Endpoint, scratch: &mut Scratch, out: &mut Output) -> Micros {
        if now < self.free_at {
            return self.free_at;
        }
        let is_down = self.way == Way::Down && now > self.way_since + DOWN_AFTER;
        endpoint.shared.counters.messages_dropped.add(self.backlog.expire(now, is_down));
        let mut datagrams = 0;
        for stream in &mut self.streams {
            let is_current = self.way == Way::Stream(stream.lease.id);
            let mut step = Step { now, shared: &endpoint.shared, path: &mut self.path, out };
            datagrams += stream.flush(&mut step, is_current.then_some(&mut self.backlog), scratch);

            let is_worn = stream.next_number >= REKEY_AFTER;
            let is_suspect = stream.sender.window.since().is_some_and(|since| now > since + SUSPECT_AFTER);
            if is_current && (is_worn || is_suspect) && now >= self.alert_at {
                self.alert_at = now + SUSPECT_AFTER;
                endpoint.check_session(now, stream.lease.id, is_worn, out);
            }
        }
        self.free_at = self.path.throttle.pay_for_link(now, datagrams);
        self.is_held_up = !self.backlog.is_empty();
        self.deadline(now)
    }

    /// Returns whether messages wait that may now find room.
    pub fn receive<'a>(
        &mut self,
        (now, waited): (Micros, Micros),
        shared: &Shared,
        id: u32,
        datagrams: impl Iterator<Item = &'a mut [u8]>,
        out: &mut Output,
    ) -> bool {
        let is_heard = self.way != Way::Unwanted || now < self.way_since + GRACE;
        let Some(stream) = self.streams.iter_mut().find(|stream| is_heard && stream.lease.id == id) else {
            shared.counters.datagrams_rejected.add(datagrams.count());
            return false;
        };
        let floor = stream.sender.window.span().start;
        stream.receive(&mut Step { now, shared, path: &mut self.path, out }, self.key, datagrams, waited);
        self.is_held_up && stream.sender.window.span().start > floor
    }

    pub fn deadline(&self, now: Micros) -> Micros {
        let sweep_at = match self.backlog.is_empty() {
            true => NEVER,
            false if self.is_held_up && now >= self.free_at => (now + 1).next_multiple_of(SWEEP_EVERY),
            false => now,
        };
        self.streams
            .iter()
            .map(|stream| stream.deadline(self.path.loss_delay()))
            .fold(sweep_at, Micros::min)
            .max(self.free_at)
    }
}
