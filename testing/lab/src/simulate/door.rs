//! Stands in for a gateway's client API: it gathers submissions, screens and checks them, and writes the answers.
//!
//! It keeps the API's pace and its limits on a client. It has no HTTP, and no reads.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::{Arc, Mutex},
    task::Waker,
    time::Duration,
};

use bytes::Bytes;
use tidewater_api::Limits;
use tidewater_client::stream::{Answer, Placed, Run};
use tidewater_net::Bucket;
use tidewater_node::{Audience, Core};
use tidewater_protocol::{Client, Event, Output, Submission, Ticket};
use tidewater_rules::{Backing, ChainId, Hash, Offence, Refusal, SignedHeader, Slot, Transaction, merkle::Tree};
use tidewater_runtime::{Micros, Source, Watch};

use super::{
    clients::{Answers, Caller, Submissions},
    costs::Unit,
    processor::CORES,
    promises::Promises,
    step::{Effect, Outward, RUNTIME, cause, charge},
    storage::Storage,
};

/// As in the API: what one round reads of a stream, and how many transactions make another thread join their check.
const ROUND_BYTES: usize = 256 << 10;
const SHARE: usize = 128;
/// For this long after a refusal for lack of room, submissions are screened before they are checked.
const PRESSURE: Micros = 3_000_000;
/// How long the evidence for a repeat is waited for.
const LOOKUP_PATIENCE: Micros = 10_000_000;

type Verdicts = Vec<Result<Transaction, Refusal>>;

#[derive(Clone, Copy, Default)]
struct Load {
    transactions: u64,
    bytes: u64,
}

/// What an untrusted client may still send.
struct Rates {
    requests: Bucket,
    bytes: Bucket,
}

struct Session {
    caller: Caller,
    unread: VecDeque<(u64, Bytes)>,
    last_ticket: Ticket,
    in_flight: Load,
    rates: Option<Rates>,
    unwritten: Vec<Answer>,
}

impl Session {
    fn client(&self) -> Client {
        let number = self.caller.stream.into();
        if self.caller.is_hog { Client::Address(number) } else { Client::Trusted(number) }
    }
}

struct Pending {
    tag: u64,
    id: Hash,
    expiry: Slot,
    bytes: u64,
}

/// Submissions whose signatures are being checked, share by share.
struct Round {
    submissions: Vec<(Ticket, Transaction)>,
    verdicts: Vec<Option<Verdicts>>,
}

#[derive(Default)]
struct State {
    /// By the high half of their tickets, which is their stream's number.
    sessions: BTreeMap<u32, Session>,
    pending: HashMap<Ticket, Pending>,
    in_flight: Load,
    round: Option<Round>,
    /// Repeats that wait for their evidence, each with its index and when it is given up.
    lookups: Vec<(Ticket, u64, Micros)>,
    gathering: Micros,
    next_round_at: Micros,
    pressed_until: Micros,
    is_open: bool,
    /// As the API counts them: those that have passed.
    submissions_checked: u64,
    /// The node's loop, while it waits for something to read or for a check.
    watcher: Option<Waker>,
}

pub struct Door {
    state: Mutex<State>,
    limits: Limits,
    chain: ChainId,
    storage: Arc<Mutex<Storage>>,
}

struct Streams(Arc<Door>, Core);

impl Source for Streams {
    fn read(&mut self) {
        let (Streams(door, core), now) = (&self, RUNTIME.micros());
        let state = &mut *door.state.lock().unwrap();
        state.watcher = None;
        if state.round.is_none() && now >= state.next_round_at && state.has_unread() {
            let submissions = state.read(core, &door.limits, now);
            let more = submissions.len() >= SHARE || submissions.is_empty();
            state.next_round_at = now + if more { 0 } else { state.gathering };
            state.round = Some(door.check(submissions));
        }
        if let Some(round) = state.round.take_if(|round| round.verdicts.iter().all(Option::is_some)) {
            state.submit(core, round);
        }
        state.write();
    }

    fn watch(&mut self, watch: &mut Watch) {
        let (state, now) = (&mut *self.0.state.lock().unwrap(), RUNTIME.micros());
        match &state.round {
            Some(round) if round.verdicts.iter().all(Option::is_some) => watch.at_most(Duration::ZERO),
            None if now < state.next_round_at || state.has_unread() => {
                watch.at_most(Duration::from_micros(state.next_round_at.saturating_sub(now)))
            }
            _ => state.watcher = Some(watch.waker().clone()),
        }
    }
}

impl Door {
    pub fn new(limits: Limits, chain: ChainId, storage: Arc<Mutex<Storage>>) -> Arc<Door> {
        Arc::new(Door { state: Mutex::default(), limits, chain, storage })
    }

    pub fn open(self: &Arc<Self>, core: Core) {
        self.state.lock().unwrap().is_open = true;
        core.attend(Box::new(Streams(self.clone(), core.clone())));
    }

    /// Takes a write into the kernel's buffer. False if there is no such stream.
    pub fn receive(&self, Submissions { caller, opens, transactions }: Submissions) -> bool {
        let state = &mut *self.state.lock().unwrap();
        if opens && state.is_open {
            let rate = |per_s| Bucket::new(per_s, per_s);
            let rates = caller.is_hog.then(|| Rates {
                requests: rate(self.limits.client_requests_per_s),
                bytes: rate(self.limits.client_submit_bytes_per_s),
            });
            let (unread, in_flight, unwritten) = Default::default();
            let last_ticket = u64::from(caller.stream) << 32;
            state.sessions.insert(caller.stream, Session { caller, unread, last_ticket, in_flight, rates, unwritten });
        }
        let Some(session) = state.sessions.get_mut(&caller.stream) else { return false };
        session.unread.extend(transactions);
        state.watcher.take_if(|_| state.round.is_none()).into_iter().for_each(Waker::wake);
        true
    }

    pub fn submissions_checked(&self) -> u64 {
        self.state.lock().unwrap().submissions_checked
    }

    pub fn callers(&self) -> Vec<Caller> {
        self.state.lock().unwrap().sessions.values().map(|session| session.caller).collect()
    }

    /// Checks a small round on this thread, and has others check a large one.
    fn check(self: &Arc<Self>, submissions: Vec<(Ticket, Transaction)>) -> Round {
        let threads = (submissions.len() / SHARE).clamp(1, CORES);
        let shares = submissions.chunks(submissions.len().div_ceil(threads).max(1));
        let mut verdicts = vec![None; shares.len()];
        for (place, share) in shares.enumerate().rev() {
            let share: Vec<Transaction> = share.iter().map(|(_, transaction)| transaction.clone()).collect();
            if submissions.len() <= SHARE {
                verdicts[0] = Some(checked(&self.chain, share));
                continue;
            }
            let door = self.clone();
            cause(Effect::Delegate(Box::new(move || {
                let verdicts = checked(&door.chain, share);
                RUNTIME.then(move || {
                    let mut state = door.state.lock().unwrap();
                    state.round.as_mut().expect("a round waits for all its shares").verdicts[place] = Some(verdicts);
                    state.watcher.take().into_iter().for_each(Waker::wake);
                });
            })));
        }
        Round { submissions, verdicts }
    }
}

/// The very transactions that were checked go on, since they remember it.
fn checked(chain: &ChainId, share: Vec<Transaction>) -> Vec<Result<Transaction, Refusal>> {
    let verdicts = Transaction::check_each(chain, &share);
    share.into_iter().zip(verdicts).map(|(transaction, verdict)| verdict.map(|()| transaction)).collect()
}

impl State {
    fn has_unread(&self) -> bool {
        self.sessions.values().any(|session| !session.unread.is_empty())
    }

    /// Reads every stream once, and returns what is neither refused nor screened out.
    fn read(&mut self, core: &Core, limits: &Limits, now: Micros) -> Vec<(Ticket, Transaction)> {
        let mut admitted = Vec::new();
        for session in self.sessions.values_mut().filter(|session| !session.unread.is_empty()) {
            let (mut tags, mut transactions, mut bytes) = (Vec::new(), Vec::new(), 0);
            while bytes < ROUND_BYTES
                && let Some((tag, transaction)) = session.unread.pop_front()
            {
                bytes += transaction.len();
                let within =
                    |rates: &mut Rates| rates.requests.admit(now, 1) && rates.bytes.admit(now, transaction.len());
                let allowed = if session.rates.as_mut().is_none_or(within) { Ok(()) } else { Err(Refusal::Overloaded) };
                match allowed.and_then(|()| Transaction::parse(transaction)) {
                    Ok(transaction) => {
                        charge(Unit::DecodedByte, transaction.bytes().len());
                        tags.push(tag);
                        transactions.push(transaction);
                    }
                    Err(refusal) => session.unwritten.push(Answer::Refused { tag, refusal }),
                }
            }
            charge(Unit::StreamCall, 1);
            charge(Unit::StreamByte, bytes);
            charge(Unit::Submission, tags.len());
            let screened =
                if now < self.pressed_until { core.screen(session.client(), &transactions) } else { Vec::new() };
            if !screened.is_empty() {
                self.pressed_until = now + PRESSURE;
            }
            let mut screened = screened.into_iter().peekable();
            for (place, (tag, transaction)) in tags.into_iter().zip(transactions).enumerate() {
                let bytes = transaction.bytes().len() as u64;
                let fits = |load: Load, most, most_bytes| load.transactions < most && load.bytes + bytes <= most_bytes;
                let has_room = fits(self.in_flight, limits.in_flight, limits.in_flight_bytes)
                    && (session.rates.is_none()
                        || fits(session.in_flight, limits.client_in_flight, limits.client_in_flight_bytes));
                let refusal = screened.next_if(|(refused, _)| *refused == place).map(|(_, refusal)| refusal);
                if let Some(refusal) = refusal.or((!has_room).then_some(Refusal::Overloaded)) {
                    session.unwritten.push(Answer::Refused { tag, refusal });
                    continue;
                }
                for load in [&mut self.in_flight, &mut session.in_flight] {
                    *load = Load { transactions: load.transactions + 1, bytes: load.bytes + bytes };
                }
                session.last_ticket += 1;
                let pending = Pending { tag, id: transaction.id(), expiry: transaction.fields().expiry(), bytes };
                self.pending.insert(session.last_ticket, pending);
                admitted.push((session.last_ticket, transaction));
            }
        }
        admitted
    }

    fn submit(&mut self, core: &Core, Round { submissions, verdicts }: Round) {
        let mut passed = Vec::with_capacity(submissions.len());
        for ((ticket, _), verdict) in submissions.into_iter().zip(verdicts.into_iter().flatten().flatten()) {
            match verdict {
                Ok(transaction) => passed.push(Submission {
                    ticket,
                    client: self.session(ticket).client(),
                    connection: 0,
                    vouch: tidewater_protocol::Vouch::None,
                    transaction,
                }),
                Err(refusal) => self.refuse(ticket, refusal),
            }
        }
        self.submissions_checked += passed.len() as u64;
        let tickets: Vec<Ticket> = passed.iter().map(|submission| submission.ticket).collect();
        if !passed.is_empty()
            && let Err(refusal) = core.submit(passed)
        {
            tickets.into_iter().for_each(|ticket| self.refuse(ticket, refusal));
        }
    }

    fn session(&mut self, ticket: Ticket) -> &mut Session {
        self.sessions.get_mut(&((ticket >> 32) as u32)).expect("sessions last as long as the process")
    }

    /// Ends a submission, and gives its tag.
    fn finish(&mut self, ticket: Ticket) -> Option<u64> {
        let Pending { tag, bytes, .. } = self.pending.remove(&ticket)?;
        let lighten = |load: &mut Load| *load = Load { transactions: load.transactions - 1, bytes: load.bytes - bytes };
        lighten(&mut self.in_flight);
        lighten(&mut self.session(ticket).in_flight);
        Some(tag)
    }

    fn conclude(&mut self, ticket: Ticket, answer: impl FnOnce(u64) -> Answer) {
        let answer = self.finish(ticket).map(answer);
        self.session(ticket).unwritten.extend(answer);
    }

    fn refuse(&mut self, ticket: Ticket, refusal: Refusal) {
        self.conclude(ticket, |tag| Answer::Refused { tag, refusal });
    }

    fn place(&mut self, mut tickets: Vec<(Ticket, u32)>, fragment: SignedHeader, backing: &Backing, tree: &Tree) {
        tickets.sort_unstable_by_key(|(ticket, offset)| (ticket >> 32, *offset));
        for group in tickets.chunk_by(|one, next| one.0 >> 32 == next.0 >> 32) {
            let tag = |(ticket, offset): &(Ticket, u32)| match backing {
                Backing::None => Some((self.pending.get(ticket)?.tag, *offset)),
                _ => Some((self.finish(*ticket)?, *offset)),
            };
            let runs = Run::group(group.iter().filter_map(tag), tree);
            if !runs.is_empty() {
                let placed = Placed { fragment, backing: backing.clone(), runs };
                self.session(group[0].0).unwritten.push(Answer::Placed(placed));
            }
        }
    }

    fn look_up(&mut self, storage: &Storage) {
        for (ticket, index, given_up_at) in std::mem::take(&mut self.lookups) {
            let id = self.pending.get(&ticket).map(|pending| pending.id);
            match storage.promise(index) {
                Some(promise) if Some(promise.id) == id => {
                    self.conclude(ticket, |tag| Answer::Placed(Placed::single(tag, promise)));
                }
                None if RUNTIME.micros() < given_up_at => self.lookups.push((ticket, index, given_up_at)),
                _ => self.conclude(ticket, |tag| Answer::Unknown { tag }),
            }
        }
    }

    fn write(&mut self) {
        for session in self.sessions.values_mut().filter(|session| !session.unwritten.is_empty()) {
            charge(Unit::StreamCall, 1);
            let answers = std::mem::take(&mut session.unwritten);
            cause(Effect::Outward(Outward::Answers(Answers { caller: session.caller, answers, broken: false })));
        }
    }
}

impl Door {
    /// Breaks each stream that waits for an answer.
    fn send_away(&self) {
        let state = &mut *self.state.lock().unwrap();
        state.write();
        for session in state.sessions.values().filter(|session| session.in_flight.transactions > 0) {
            cause(Effect::Outward(Outward::Answers(Answers::reset(session.caller))));
        }
    }

    /// Has another thread write, so that the answers of one turn share a write.
    fn write_later(self: &Arc<Self>) {
        let door = self.clone();
        cause(Effect::Delegate(Box::new(move || {
            let mut state = door.state.lock().unwrap();
            state.look_up(&door.storage.lock().unwrap());
            state.write();
        })));
    }

    fn deliver(self: &Arc<Self>, answer: Output) {
        let state = &mut *self.state.lock().unwrap();
        let was_idle = state.lookups.is_empty() && state.sessions.values().all(|session| session.unwritten.is_empty());
        let given_up_at = RUNTIME.micros() + LOOKUP_PATIENCE;
        match answer {
            Output::Saved { tickets, header, backing, tree } => {
                state.place(tickets, header, &backing, &tree);
                if !state.lookups.is_empty() {
                    self.write_later();
                }
                return state.write();
            }
            Output::Signed { tickets, header, tree } => {
                state.place(tickets, header, &Backing::None, &tree);
                return state.write();
            }
            Output::Found { ticket, index } => state.lookups.push((ticket, index, given_up_at)),
            Output::Refused { ticket, refusal } => {
                if refusal.retry_after_ms().is_some() {
                    state.pressed_until = RUNTIME.micros() + PRESSURE;
                }
                // One that has expired may have been ordered before it did.
                let expired = state.pending.get(&ticket).filter(|_| refusal == Refusal::Expired);
                match expired.and_then(|pending| self.storage.lock().unwrap().find(&pending.id, pending.expiry)) {
                    Some(index) => state.lookups.push((ticket, index, given_up_at)),
                    None => state.refuse(ticket, refusal),
                }
            }
            // This door postpones no repeat.
            Output::NoRoom { tickets, .. } => tickets.into_iter().for_each(|t| state.refuse(t, Refusal::Overloaded)),
            _ => return,
        }
        if was_idle {
            self.write_later();
        }
    }
}

/// The door, as the core sees it.
pub struct Inside(Arc<Door>, Arc<Promises>);

impl Inside {
    pub fn new(door: Arc<Door>) -> Inside {
        Inside(door.clone(), Promises::start(door.storage.clone(), move |answer| door.deliver(answer)))
    }
}

impl Audience for Inside {
    fn deliver(&self, answer: Output) {
        match answer {
            Output::NoRoom { is_cut_off: true, .. } => self.0.send_away(),
            Output::Refused { .. } | Output::NoRoom { .. } => self.0.deliver(answer),
            // Only a gateway that has lost its record waits for these writes, so their time is left out.
            Output::Errand(tidewater_rules::Errand::Keep(notes)) if !notes.generations.is_empty() => {
                self.0.storage.lock().unwrap().disk.folder.keep(0, notes)
            }
            Output::Total(total) => cause(Effect::Outward(Outward::Total(total))),
            Output::Errand(tidewater_rules::Errand::List(votes)) => cause(Effect::Outward(Outward::List(votes))),
            _ => self.1.push(answer),
        }
    }

    fn wants_signed(&self) -> bool {
        self.0.state.lock().unwrap().sessions.values().any(|session| session.caller.wants_signed)
    }

    fn gather_for(&self, micros: u64) {
        self.0.state.lock().unwrap().gathering = micros;
    }

    fn event(&self, event: &Event) {
        match event {
            Event::LostTurn { slot, declined: true, .. } => self.0.storage.lock().unwrap().declined = Some(*slot),
            Event::CutOff => self.0.send_away(),
            _ => {}
        }
    }

    fn offence(&self, offence: Arc<Offence>) {
        cause(Effect::Outward(Outward::Offence(offence)));
    }

    /// The modelled ledger hands out whole schedules, so these nodes hold no signed epochs to pass on.
    fn signed_epoch(&self, _: tidewater_rules::Slot) -> Option<Arc<tidewater_rules::SignedEpoch>> {
        None
    }

    fn epoch(&self, _: Arc<tidewater_rules::SignedEpoch>) {}
}
