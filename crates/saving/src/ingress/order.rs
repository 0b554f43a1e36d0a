//! Submissions that wait at their gateway for their predecessors, or behind one that does.
//!
//! A leader skips a transaction whose predecessor it lacks, and that must not pass for censorship. So a successor joins its
//! client's queue only behind its predecessor, or once that is saved. Until then it waits here, and what its connection
//! sends later waits in line behind it. Nothing here has been forwarded, so all of it can be refused.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_rules::{Fragment, Predecessor, Transaction};

use crate::{Client, Submission, fees::Funded};
use tidewater_time::{Moment, Span};

/// The room for all.
const ROOM_BYTES: usize = 8 << 20;
/// A successor takes at least this much of it, so a review has at most 4,096 to look at.
const LEAST_SUCCESSOR_BYTES: usize = 2 << 10;
/// Any other transaction takes at least what keeping it costs.
const LEAST_BYTES: usize = 256;
/// Limits are checked this often.
const REVIEW_EVERY: Span = Span::from_ms(50);
/// A longer ring of connections that wait for each other is not found. Its submissions are refused once they are overdue.
const LONGEST_RING: usize = 8;
/// A search among ancestors takes this many steps, and the next one goes on from there.
const ANCESTORS_AT_ONCE: usize = 8;

/// A submission's place in the order of arrival.
pub(crate) type Number = u64;
type Connection = (Client, u64);

pub(crate) struct Waiting {
    pub came_at: Moment,
    pub submission: Funded,
    /// Where the last search among its ancestors ended.
    furthest_ancestor: Option<Number>,
}

fn connection_of(submission: &Submission) -> Connection {
    (submission.client, submission.connection)
}

fn cost(transaction: &Transaction) -> usize {
    let least = if transaction.fields().after().is_some() { LEAST_SUCCESSOR_BYTES } else { LEAST_BYTES };
    transaction.bytes().len().max(least)
}

/// The numbers that `set` has for `key`, lowest first.
fn numbers<K: Ord + Copy>(set: &BTreeSet<(K, Number)>, key: K) -> impl Iterator<Item = Number> {
    set.range((key, 0)..=(key, Number::MAX)).map(|(_, number)| *number)
}

#[derive(Default)]
pub(crate) struct Successors {
    waiting: BTreeMap<Number, Waiting>,
    arrivals: Number,
    /// Each by the name that its own successors would give it.
    names: BTreeSet<(Predecessor, Number)>,
    /// All but those that have stepped out of their lines.
    lines: BTreeSet<(Connection, Number)>,
    /// Those with nobody ahead of them are either asleep, under their predecessors' names, or woken.
    asleep: BTreeMap<Predecessor, BTreeSet<(Client, Number)>>,
    woken: BTreeSet<Number>,
    /// What they take of the room, in all and by client.
    bytes: usize,
    bytes_of: BTreeMap<Client, usize>,
    reviewed_at: Moment,
    /// How long the saved log was at the last review.
    saved_len: u64,
}

impl Successors {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn holds(&self, name: Predecessor) -> bool {
        numbers(&self.names, name).next().is_some()
    }

    pub fn has_line_for(&self, submission: &Submission) -> bool {
        !self.lines.is_empty() && numbers(&self.lines, connection_of(submission)).next().is_some()
    }

    /// No client gets more of the room than stays free.
    pub fn has_room_for(&self, Submission { client, transaction, .. }: &Submission) -> bool {
        self.bytes + self.bytes_of.get(client).unwrap_or(&0) + cost(transaction) <= ROOM_BYTES
    }

    pub fn add(&mut self, came_at: Moment, submission: Funded) {
        self.arrivals += 1;
        let (number, name) = (self.arrivals, Predecessor::from(&submission.transaction));
        if !self.holds(name) {
            // It may close a ring.
            self.wake(&submission.transaction);
        }
        self.woken.extend((!self.has_line_for(&submission)).then_some(number));
        self.names.insert((name, number));
        self.lines.insert((connection_of(&submission), number));
        self.bytes += cost(&submission.transaction);
        *self.bytes_of.entry(submission.client).or_default() += cost(&submission.transaction);
        self.waiting.insert(number, Waiting { came_at, submission, furthest_ancestor: None });
    }

    /// Takes one out, and wakes the next in its line if it was the first.
    pub fn take(&mut self, number: Number) -> Funded {
        let submission = self.waiting.remove(&number).expect("it waits").submission;
        let (connection, Submission { client, transaction, .. }) = (connection_of(&submission), &*submission);
        self.names.remove(&(transaction.into(), number));
        self.woken.remove(&number);
        if let Some(sleepers) = transaction.fields().after().and_then(|after| self.asleep.get_mut(&after)) {
            sleepers.remove(&(*client, number));
        }
        self.leave_line(connection, number);
        self.bytes -= cost(transaction);
        let left = self.bytes_of.remove(client).unwrap_or(0) - cost(transaction);
        self.bytes_of.extend((left > 0).then_some((*client, left)));
        submission
    }

    fn leave_line(&mut self, connection: Connection, number: Number) {
        if self.lines.remove(&(connection, number)) {
            self.woken.extend(numbers(&self.lines, connection).next().filter(|first| *first > number));
        }
    }

    /// Wakes those that name this transaction.
    pub fn wake(&mut self, predecessor: &Transaction) {
        if let Some(sleepers) = self.asleep.remove(&predecessor.into()) {
            self.woken.extend(sleepers.into_iter().map(|(_, number)| number));
        }
    }

    /// The same for those of its own client.
    pub fn wake_own(&mut self, Submission { client, transaction, .. }: &Submission) {
        if let Some(sleepers) = self.asleep.get_mut(&transaction.into()) {
            let own = sleepers.extract_if((*client, 0)..=(*client, Number::MAX), |_| true);
            self.woken.extend(own.map(|(_, number)| number));
        }
    }

    /// Wakes all if it is time to check their limits, and else those whose predecessors the log has brought.
    pub fn review(&mut self, now: Moment, saved_len: u64, mut has_come: impl FnMut(Predecessor) -> bool) {
        let is_time = now >= self.reviewed_at + REVIEW_EVERY;
        if is_time {
            self.reviewed_at = now;
        }
        if std::mem::replace(&mut self.saved_len, saved_len) != saved_len || is_time {
            let woken = self.asleep.extract_if(.., |after, _| is_time || has_come(*after));
            self.woken.extend(woken.flat_map(|(_, sleepers)| sleepers).map(|(_, number)| number));
        }
    }

    /// The oldest that is woken. It stays so until it is taken out or put to sleep.
    pub fn first_woken(&self) -> Option<(Number, &Waiting)> {
        self.woken.first().map(|number| (*number, &self.waiting[number]))
    }

    /// Lets a woken one wait for its predecessor.
    ///
    /// If that closes a ring, no order can keep both the lines and the names. The ring's latest predecessor came after a descendant,
    /// as one does that is sent again, and a repeat has no place to keep. So that one steps out of its line, and all others stay.
    pub fn put_to_sleep(&mut self, number: Number, after: Predecessor) {
        self.woken.remove(&number);
        self.asleep.entry(after).or_default().insert((self.waiting[&number].submission.client, number));
        if let Some(latest) = self.latest_in_ring(number) {
            self.leave_line(connection_of(&self.waiting[&latest].submission), latest);
            self.woken.insert(latest);
        }
    }

    /// The first of the line in which this one stands further back.
    fn first_ahead_of(&self, number: Number) -> Option<Number> {
        let connection = connection_of(&self.waiting[&number].submission);
        self.lines.get(&(connection, number))?;
        numbers(&self.lines, connection).next().filter(|first| *first != number)
    }

    /// Follows what this one waits for from line to line. If that leads round, gives the last to arrive of the ancestors in the ring.
    fn latest_in_ring(&mut self, mut number: Number) -> Option<Number> {
        let mut met = Vec::new();
        for _ in 0..=LONGEST_RING {
            let ancestor = self.ancestor_in_line(number)?;
            if let Some(start) = met.iter().position(|earlier| *earlier == ancestor) {
                return met.drain(start..).max();
            }
            met.push(ancestor);
            number = self.first_ahead_of(ancestor)?;
        }
        None
    }

    /// The nearest ancestor that stands behind another in a line, if all on the way there are asleep.
    fn ancestor_in_line(&mut self, number: Number) -> Option<Number> {
        let mut reached = number;
        for _ in 0..ANCESTORS_AT_ONCE {
            if self.woken.contains(&reached) {
                return None;
            }
            let Waiting { submission, furthest_ancestor, .. } = &self.waiting[&reached];
            let predecessor = || numbers(&self.names, submission.transaction.fields().after()?).next();
            reached = furthest_ancestor.filter(|known| self.waiting.contains_key(known)).or_else(predecessor)?;
            self.waiting.entry(number).and_modify(|waiting| waiting.furthest_ancestor = Some(reached));
            if self.first_ahead_of(reached).is_some() {
                return Some(reached);
            }
        }
        None
    }

    /// Takes out those that a fragment holds. A review could come too late, since the final log forgets ids as they expire.
    pub fn take_logged(&mut self, fragment: &Fragment) -> Vec<Funded> {
        if self.waiting.is_empty() {
            return Vec::new();
        }
        let names = fragment.entries().iter().map(|(id, entry)| Predecessor { id: *id, expiry: entry.expiry() });
        let logged = Vec::from_iter(names.flat_map(|name| numbers(&self.names, name)));
        logged.into_iter().map(|number| self.take(number)).collect()
    }

    /// Takes out all that came before `moment`.
    pub fn take_before(&mut self, moment: Moment) -> Vec<Funded> {
        let old = self.waiting.iter().take_while(|(_, waiting)| waiting.came_at < moment);
        Vec::from_iter(old.map(|(number, _)| *number)).into_iter().map(|number| self.take(number)).collect()
    }
}
