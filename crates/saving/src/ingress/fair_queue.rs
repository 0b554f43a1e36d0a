//! How a gateway's clients share its send window, and how much each may have waiting for it.
//!
//! What the send window does not cover is held here, in a queue for each client, and the queues are served evenly by bytes
//! (start-time fair queueing). A client within its even share is never held, so it does not wait behind another's bytes.
//! Past what the network can carry, a quick refusal is better than a late answer, so a queue has room for what it serves by the
//! [deadline](super::deadline).

use std::{
    collections::{BTreeSet, VecDeque, hash_map::Entry},
    hash::Hash,
};

use foldhash::HashMap;
use tidewater_fees::SharedBucket;
use tidewater_rules::{MAX_PAYLOAD_BYTES, Predecessor, PublicKey, Transaction};

use super::{
    allowance::{ADDRESS_BYTES_PER_S, Allowances},
    deadline::{Drain, Pace, longest_hold},
};
use crate::{Client, Submission, fees::Funded};
use tidewater_time::{MS, Moment, Span};

const MAX_WAITING: usize = 100_000;
const MAX_WAITING_BYTES: usize = 48 << 20;
/// Finding what is overdue takes a look at every client, so it is not done more often.
const SWEEP_EVERY: Span = Span::from_ms(20);
/// A sender with fewer than this waiting is small.
const SMALL: usize = 16;

/// How much may pass the queues as urgent, and for how long that is saved up. It is about 700 cancels a second.
pub const URGENT_BYTES_PER_S: u64 = 128 << 10;
const URGENT_BURST: Span = Span::from_ms(500);

/// An address's window is its rate for a trip, and for this long at least.
const LEAST_TRIP: Span = Span::from_ms(25);

/// How many bytes may be in flight.
#[derive(Clone, Copy)]
pub(crate) struct Windows {
    all_bytes: usize,
    address_bytes: usize,
}

impl Windows {
    pub fn new(send_window_bytes: usize, trip: Span) -> Windows {
        let address_bytes = (ADDRESS_BYTES_PER_S * trip.max(LEAST_TRIP) / (1_000 * MS)) as usize;
        Windows { all_bytes: send_window_bytes, address_bytes }
    }

    fn of(&self, client: Client) -> usize {
        match client {
            Client::Trusted(_) => usize::MAX,
            Client::Address(_) | Client::Gateway(_) => self.address_bytes,
        }
    }
}

/// The most that is in flight with this much send window, when clients within their shares come on top of a full window.
///
/// Nothing follows a transaction that dwarfs a narrow send window. That uses up its stream's share of a turn, and what is still held
/// can be refused.
fn most_in_flight(send_window_bytes: usize) -> usize {
    2 * send_window_bytes + if send_window_bytes < MAX_PAYLOAD_BYTES / 4 { 0 } else { MAX_PAYLOAD_BYTES }
}

fn is_appeal(client: Client) -> bool {
    matches!(client, Client::Gateway(_))
}

#[derive(Clone, Copy, Default)]
struct Amount {
    count: usize,
    bytes: usize,
}

impl Amount {
    fn add(&mut self, transaction: &Transaction) {
        self.count += 1;
        self.bytes += transaction.bytes().len();
    }

    fn remove(&mut self, transaction: &Transaction) {
        self.count -= 1;
        self.bytes -= transaction.bytes().len();
    }
}

/// How many there are of each kind.
struct Counts<K>(HashMap<K, usize>);

impl<K> Default for Counts<K> {
    fn default() -> Self {
        Counts(HashMap::default())
    }
}

impl<K: Eq + Hash> Counts<K> {
    fn add(&mut self, kind: K) {
        *self.0.entry(kind).or_default() += 1;
    }

    fn remove(&mut self, kind: K) {
        if let Entry::Occupied(mut count) = self.0.entry(kind) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    fn of(&self, kind: K) -> usize {
        self.0.get(&kind).copied().unwrap_or(0)
    }
}

/// Some transactions, in all and by sender.
#[derive(Default)]
pub(crate) struct Usage {
    total: Amount,
    by_sender: Counts<PublicKey>,
}

impl Usage {
    pub fn add(&mut self, transaction: &Transaction) {
        self.total.add(transaction);
        self.by_sender.add(transaction.fields().sender());
    }

    fn remove(&mut self, transaction: &Transaction) {
        self.total.remove(transaction);
        self.by_sender.remove(transaction.fields().sender());
    }

    fn of_sender(&self, transaction: &Transaction) -> usize {
        self.by_sender.of(transaction.fields().sender())
    }
}

/// A client that has something held or in flight.
#[derive(Default)]
struct Account {
    /// Each with the time at which it came.
    held: VecDeque<(Moment, Funded)>,
    /// What is held and what is in flight, together.
    waiting: Amount,
    in_flight_bytes: usize,
    /// Its place among the queues, which each byte that leaves its own moves back.
    turn: u64,
    /// `None` unless its queue has begun and has not been served to its end. Refusing what is overdue does not serve it.
    drain: Option<Drain>,
}

#[derive(Default)]
pub(crate) struct Clients {
    accounts: HashMap<Client, Account>,
    /// The clients that have something held, by their turns. One whose own window is full is out until it has room.
    turns: BTreeSet<(u64, Client)>,
    /// How often each transaction is held, in all and by each client.
    names: Counts<Predecessor>,
    clients_names: Counts<(Predecessor, Client)>,
    /// How many are held for each connection.
    connections: Counts<(Client, u64)>,
    urgent: SharedBucket<Client>,
    /// The clients that must send nothing now, since it would overtake an orphan of theirs.
    held_up: BTreeSet<Client>,
    /// The turn that was served last.
    turn: u64,
    /// How many clients have something held.
    holding: usize,
    /// Nothing that is held came before this.
    oldest_at: Moment,
    waiting: Usage,
    in_flight_bytes: usize,
    /// The part of that which other gateways have appealed.
    adopted_bytes: usize,
    allowances: Allowances,
}

impl Clients {
    /// Gives their turns back to the addresses that have waited for their rate.
    pub fn follow_time(&mut self, now: Moment) {
        for client in self.allowances.advance(now) {
            self.give_turn(client);
        }
    }

    fn give_turn(&mut self, client: Client) {
        if let Some(account) = self.accounts.get(&client).filter(|account| !account.held.is_empty()) {
            self.turns.insert((account.turn, client));
        }
    }

    /// Stops the queues of these clients, and lets all others go on.
    pub fn hold_up(&mut self, clients: BTreeSet<Client>) {
        std::mem::replace(&mut self.held_up, clients).into_iter().for_each(|client| self.give_turn(client));
    }

    pub fn holds(&self, name: Predecessor) -> bool {
        self.names.of(name) > 0
    }

    pub fn holds_for(&self, client: Client, name: Predecessor) -> bool {
        self.clients_names.of((name, client)) > 0
    }

    pub fn deadline(&self) -> Moment {
        self.allowances.deadline()
    }

    /// How many transactions are held or in flight.
    pub fn waiting(&self) -> usize {
        self.waiting.total.count
    }

    pub fn in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    /// Here and below, `ahead` is what the client will add first.
    pub fn is_small(&self, transaction: &Transaction, ahead: &Usage) -> bool {
        self.waiting.of_sender(transaction) + ahead.of_sender(transaction) < SMALL
    }

    pub fn has_room_for(&self, now: Moment, client: Client, new: &Transaction, ahead: &Usage) -> bool {
        let account = self.accounts.get(&client);
        let own = account.map(|account| account.waiting).unwrap_or_default();
        // No client gets more of the memory than stays free, so many get equal shares, and one such share is left.
        let fits = |part: fn(&Amount) -> usize, limit: usize| {
            part(&own) + part(&self.waiting.total) + 2 * part(&ahead.total) < limit
        };
        if !fits(|amount| amount.count, MAX_WAITING) || !fits(|amount| amount.bytes, MAX_WAITING_BYTES) {
            return false;
        }
        // An address that is beyond its rate waits for no trouble that will pass, so it gets half the room.
        let allowed = Pace { bytes: ADDRESS_BYTES_PER_S as usize / 2, time: 1_000 * MS };
        let allowed = matches!(client, Client::Address(_)).then_some(allowed);
        let measured = account.and_then(|account| account.drain?.pace(now));
        let held_bytes = own.bytes - self.in_flight_of(client) + ahead.total.bytes;
        let longest_hold = longest_hold(self.is_small(new, ahead));
        measured.into_iter().chain(allowed).all(|pace| pace.serves(held_bytes, longest_hold))
    }

    /// Whether an urgent submission may pass the queues. It passes nothing of its own connection.
    pub fn hurries(
        &mut self,
        now: Moment,
        &Submission { client, connection, ref transaction, .. }: &Submission,
    ) -> bool {
        self.connections.of((client, connection)) == 0
            && !self.held_up.contains(&client)
            && self.urgent.take(now, client, transaction.bytes().len() as u64, URGENT_BYTES_PER_S, URGENT_BURST)
    }

    /// How much of the send window is taken, for `client`. Appeals get what its own clients leave, and take nothing from them.
    fn used_bytes(&self, client: Client) -> usize {
        self.in_flight_bytes - if is_appeal(client) { 0 } else { self.adopted_bytes }
    }

    fn in_flight_of(&self, client: Client) -> usize {
        self.accounts.get(&client).map_or(0, |account| account.in_flight_bytes)
    }

    /// The last transaction may overhang, or the largest ones would use only half of the window.
    fn has_own_room(&self, client: Client, windows: Windows) -> bool {
        self.in_flight_of(client) < windows.of(client)
            && self.allowances.allows(client)
            && !self.held_up.contains(&client)
    }

    fn fits_common_window(&self, client: Client, bytes: usize, windows: Windows) -> bool {
        let has_turn = self.turns.first().is_none_or(|(_, first)| *first == client);
        let is_within_share = (self.in_flight_of(client) + bytes) * (self.holding + 1) <= windows.all_bytes;
        let used_bytes = self.used_bytes(client);
        (has_turn && used_bytes < windows.all_bytes)
            || (is_within_share && used_bytes < most_in_flight(windows.all_bytes))
    }

    /// Whether a transaction may be sent now.
    pub fn covers(&self, client: Client, transaction: &Transaction, windows: Windows) -> bool {
        let bytes = transaction.bytes().len();
        self.has_own_room(client, windows) && self.fits_common_window(client, bytes, windows)
    }

    /// Holds a submission, or gives it back if it may be sent at once.
    pub fn hold_unless_covered(&mut self, now: Moment, submission: Funded, windows: Windows) -> Option<Funded> {
        self.follow_time(now);
        let client = submission.client;
        let is_first = self.accounts.get(&client).is_none_or(|account| account.held.is_empty());
        if is_first && self.covers(client, &submission.transaction, windows) {
            self.allowances.spend(client, submission.transaction.bytes().len());
            self.accounts.entry(client).and_modify(|account| account.drain = None);
            return Some(submission);
        }
        let account = self.accounts.entry(client).or_default();
        account.drain.get_or_insert(Drain::new(now)).forget_old(now);
        if is_first {
            account.turn = account.turn.max(self.turn);
            self.turns.insert((account.turn, client));
            self.holding += 1;
        }
        account.waiting.add(&submission.transaction);
        self.waiting.add(&submission.transaction);
        let name = Predecessor::from(&submission.transaction);
        self.names.add(name);
        self.clients_names.add((name, client));
        self.connections.add((client, submission.connection));
        account.held.push_back((now, submission));
        None
    }

    /// Takes out the next held submission, if the windows cover it.
    pub fn release(&mut self, windows: Windows) -> Option<Funded> {
        loop {
            let (turn, client) = *self.turns.first()?;
            let bytes = self.accounts.get(&client)?.held.front()?.1.transaction.bytes().len();
            if !self.has_own_room(client, windows) {
                self.turns.pop_first();
                continue;
            }
            if !self.fits_common_window(client, bytes, windows) {
                return None;
            }
            self.turns.pop_first();
            self.turn = self.turn.max(turn);
            let account = self.accounts.get_mut(&client)?;
            let (came_at, submission) = account.held.pop_front()?;
            account.turn = self.turn + bytes as u64;
            account.drain.iter_mut().for_each(|drain| drain.add(came_at, bytes));
            if account.held.is_empty() {
                account.drain = None;
                self.holding -= 1;
            }
            self.end_hold(&submission);
            self.allowances.spend(client, bytes);
            return Some(submission);
        }
    }

    /// Takes out all that came before `moment` and is still held, unless that has just been done.
    pub fn take_held_before(&mut self, moment: Moment) -> Vec<Funded> {
        let mut taken = Vec::new();
        if self.holding == 0 || moment < self.oldest_at + SWEEP_EVERY {
            return taken;
        }
        self.oldest_at = moment;
        for (client, account) in self.accounts.iter_mut().filter(|(_, account)| !account.held.is_empty()) {
            let count = account.held.partition_point(|(came_at, _)| *came_at < moment);
            taken.extend(account.held.drain(..count).map(|(_, submission)| submission));
            if account.held.is_empty() {
                self.turns.remove(&(account.turn, *client));
                self.holding -= 1;
            }
        }
        // The map's order differs from run to run, and the answers' must not.
        taken.sort_by_key(|submission| submission.client);
        taken.iter().for_each(|submission| self.end_hold(submission));
        taken
    }

    fn end_hold(&mut self, Submission { client, connection, transaction, .. }: &Submission) {
        self.connections.remove((*client, *connection));
        self.names.remove(transaction.into());
        self.clients_names.remove((transaction.into(), *client));
        self.end_wait(*client, transaction, 0);
    }

    /// A transaction of `client` is in flight from now on.
    pub fn sent(&mut self, client: Client, transaction: &Transaction) {
        let account = self.accounts.entry(client).or_default();
        account.waiting.add(transaction);
        account.in_flight_bytes += transaction.bytes().len();
        self.in_flight_bytes += transaction.bytes().len();
        self.adopted_bytes += if is_appeal(client) { transaction.bytes().len() } else { 0 };
        self.waiting.add(transaction);
    }

    /// One that was in flight goes to no leader for now. It keeps its room, and takes no send window.
    pub fn parked(&mut self, client: Client, transaction: &Transaction) {
        let bytes = transaction.bytes().len();
        self.accounts.entry(client).and_modify(|account| account.in_flight_bytes -= bytes);
        self.in_flight_bytes -= bytes;
        self.give_turn(client);
    }

    /// One that was parked waits no longer.
    pub fn unparked(&mut self, client: Client, transaction: &Transaction) {
        self.end_wait(client, transaction, 0);
    }

    /// One that was in flight has been saved or refused.
    pub fn resolved(&mut self, client: Client, transaction: &Transaction) {
        self.end_wait(client, transaction, transaction.bytes().len());
    }

    fn end_wait(&mut self, client: Client, transaction: &Transaction, in_flight_bytes: usize) {
        let Entry::Occupied(mut entry) = self.accounts.entry(client) else { return };
        let account = entry.get_mut();
        account.waiting.remove(transaction);
        account.in_flight_bytes -= in_flight_bytes;
        if !account.held.is_empty() {
            self.turns.insert((account.turn, client));
        }
        if account.waiting.count == 0 {
            entry.remove();
        }
        self.in_flight_bytes -= in_flight_bytes;
        self.adopted_bytes -= if is_appeal(client) { in_flight_bytes } else { 0 };
        self.waiting.remove(transaction);
    }
}
