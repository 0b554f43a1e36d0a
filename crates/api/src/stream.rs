//! One binary stream, which three parties serve.
//!
//! The [gatherer](crate::gather) reads it. The thread that brings an answer writes it, which saves a wake-up. The
//! stream's own task does what takes longer: answers that were left to it, look-ups, and waiting for a slow reader.

use std::{
    collections::{BTreeSet, VecDeque},
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, TcpStream},
    os::fd::AsFd,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::{Buf, Bytes, BytesMut};
use rustc_hash::FxHashMap;
use tidewater_client::{
    stream::{Answer, Placed, Run, Submission, encode_answer},
    wire::Cause,
};
use tidewater_protocol::Ticket;
use tidewater_rules::{Backing, Hash, Level, Promise, Refusal, Slot, Transaction};
use tokio::{
    io::{Interest, unix::AsyncFd},
    sync::Notify,
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval_at, sleep, sleep_until},
};

use crate::{
    answers::{Placement, Reply, Session, Sink},
    buffer::{Charge, FREE_BYTES},
    http_socket::PROBE_EVERY,
    listener::Peer,
    novelty::{Novelty, novelty},
    postponed::{Offer, Postponed},
    quota::{Lease, Quota},
    repeats::{Found, MAX_REPEATS, Repeat},
    server::Server,
    stream_input::Input,
};

/// While this much of the answers is unwritten, the stream takes neither transactions nor replies.
const MAX_UNWRITTEN_BYTES: usize = 256 * 1024;
/// Submissions that may be looked for one by one at once.
const MAX_LOOKUPS: usize = 8;
const SWEEP: Duration = Duration::from_secs(15);
/// A submission is given up as unknown after 75 to 90 s, by which time it has expired.
const MAX_SWEEPS: u8 = 6;
/// Postponed repeats are tried this often, and so many at once.
const RESUME_EVERY: Duration = Duration::from_millis(20);
const MAX_RESUMED: usize = 512;

pub(crate) struct Stream {
    pub peer: Peer,
    socket: TcpStream,
    session: Session,
    input: Mutex<Input>,
    /// Apart from `state`, so that posting a reply never waits for a write. Tickets are limited, and so are these.
    replies: Mutex<VecDeque<Reply>>,
    state: Mutex<State>,
    /// Wakes the stream's task.
    chores: Notify,
}

struct Pending {
    expiry: Slot,
    tag: u64,
    id: Hash,
    bytes: u32,
    sweeps: u8,
    /// It was found at an index that does not hold it. The gateway has it ordered again, and each sweep looks for it.
    is_astray: bool,
}

/// How a submission that may be in the log already is looked for.
#[derive(Clone, Copy)]
enum Search {
    At(u64),
    Astray,
    Expired,
}

/// `None` if it is not in the log, but may yet be.
type Searched = Result<Option<Promise>, Cause>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Flow {
    Reading,
    /// Until the client has read its answers, has not been refused too often, and has few enough repeats postponed.
    Paused,
    /// The client has sent all that it will.
    Ended,
    Broken(ErrorKind),
}

struct State {
    server: Arc<Server>,
    lease: Lease,
    flow: Flow,
    pending: FxHashMap<u32, Pending>,
    next: u32,
    postponed: Postponed,
    repeats: BTreeSet<Repeat>,
    searches: VecDeque<(u32, Search)>,
    output: BytesMut,
    /// For `output`, while the socket is full.
    unread: Charge,
    /// Since when the socket has taken nothing of `output`.
    blocked_at: Option<Instant>,
}

/// Closes the stream when its task ends, however that comes.
struct Closer(Arc<Stream>);

impl Drop for Closer {
    fn drop(&mut self) {
        self.0.peer.server.gatherer.unwatch(&self.0);
        _ = self.0.socket.shutdown(Shutdown::Both);
    }
}

/// `socket` must not block, and `early` is what has been read from it already.
pub(crate) async fn run(socket: TcpStream, early: Bytes, peer: Peer, wants_signed: bool) -> io::Result<()> {
    let (server, lease) = (peer.server.clone(), Lease::new(&peer.quota));
    let (pending, repeats, searches, output) = Default::default();
    let unread = Charge::new(&peer.quota);
    let state = State {
        server,
        lease,
        flow: Flow::Reading,
        pending,
        next: 0,
        postponed: Postponed::new(&peer.quota),
        repeats,
        searches,
        output,
        unread,
        blocked_at: None,
    };
    let Closer(stream) = &Closer(Arc::new_cyclic(|me| Stream {
        session: peer.server.answers.open(Sink::Stream(me.clone()), wants_signed),
        input: Mutex::new(Input::new(&peer, early)),
        peer,
        socket,
        replies: Mutex::default(),
        state: Mutex::new(state),
        chores: Notify::new(),
    }));
    stream.peer.server.gatherer.watch(stream)?;
    let (mut lookups, mut reads) = (JoinSet::new(), JoinSet::new());
    let mut sweep = interval_at(Instant::now() + SWEEP, SWEEP);
    sweep.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut resume = interval_at(Instant::now(), RESUME_EVERY);
    resume.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let mut rest = None;
        let frame_due = stream.abandon_late_frame();
        let (blocked_at, has_postponed) = {
            let state = &mut *stream.state.lock().unwrap();
            stream.answer(state);
            match state.flow {
                Flow::Broken(kind) => return Err(kind.into()),
                Flow::Ended if state.pending.is_empty() && state.postponed.is_empty() && state.output.is_empty() => {
                    return Ok(());
                }
                Flow::Paused if state.takes_more() => {
                    rest = stream.peer.quota.refusals.delay();
                    if rest.is_none() {
                        state.flow = Flow::Reading;
                        stream.peer.server.gatherer.watch(stream)?;
                    }
                }
                _ => {}
            }
            stream.start_read(state, &mut reads);
            stream.start_lookups(state, &mut lookups);
            (state.blocked_at, !state.postponed.is_empty())
        };
        tokio::select! {
            biased;
            _ = sweep.tick() => stream.state.lock().unwrap().sweep(),
            Some(Ok((number, outcome))) = lookups.join_next() => stream.state.lock().unwrap().searched(number, outcome),
            Some(Ok(found)) = reads.join_next() => stream.take_found(found),
            _ = resume.tick(), if has_postponed && blocked_at.is_none() => stream.resume().await,
            room = stream.room(blocked_at) => room?,
            () = async { sleep(rest.unwrap_or_default()).await }, if rest.is_some() => {}
            () = async { sleep_until(frame_due.unwrap_or_else(Instant::now)).await }, if frame_due.is_some() => {}
            // A blocked stream has nothing to do before there is room.
            () = stream.chores.notified(), if blocked_at.is_none() => {}
        }
        tokio::task::coop::consume_budget().await;
    }
}

impl Stream {
    pub fn key(&self) -> u64 {
        self.session.ticket(0) >> 32
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Waits until a blocked socket may take more. The runtime knows the socket only meanwhile, so nothing else wakes it.
    async fn room(&self, blocked_at: Option<Instant>) -> io::Result<()> {
        let Some(blocked_at) = blocked_at else { return std::future::pending().await };
        // SAFETY: the borrow keeps the descriptor open and unchanged until the registration is dropped.
        let socket = unsafe { AsyncFd::register_with_interest(self.socket.as_fd(), Interest::WRITABLE) }?;
        tokio::select! {
            ready = socket.writable() => ready.map(drop),
            // It takes more long before the kernel calls it writable.
            () = sleep(PROBE_EVERY) => Ok(()),
            () = sleep_until(blocked_at + self.peer.server.stall) => Err(ErrorKind::TimedOut.into()),
        }
    }

    /// Refuses the unfinished frame if its time is up, and else says when it will be.
    fn abandon_late_frame(&self) -> Option<Instant> {
        let input = &mut *self.input.lock().unwrap();
        let deadline = input.deadline(&self.peer)?;
        if Instant::now() < deadline {
            return Some(deadline);
        }
        let tag = input.abandon()?;
        self.state.lock().unwrap().fail(tag, Cause::Refused(Refusal::Overloaded));
        None
    }

    /// Reads once by way of `buffer`, adds the submissions that it admits, and returns how many bytes came.
    pub fn read(&self, buffer: &mut [u8], tickets: &mut Vec<Ticket>, transactions: &mut Vec<Transaction>) -> usize {
        let (length, flow) = match (&self.socket).read(buffer) {
            Ok(0) => (0, Flow::Ended),
            Ok(length) => (length, Flow::Reading),
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => (0, Flow::Reading),
            Err(error) => (0, Flow::Broken(error.kind())),
        };
        if length > 0 {
            self.peer.connection.touch();
        }
        let (quota, input) = (&self.peer.quota, &mut *self.input.lock().unwrap());
        let (server, mut tags, mut parsed, mut refused) = (&self.peer.server, Vec::new(), Vec::new(), Vec::new());
        let mut over_limit = Vec::new();
        // Postponed repeats get the next room, or a client that stays at its limit would never have them answered.
        let must_wait = !self.state.lock().unwrap().postponed.is_empty();
        input.feed(&buffer[..length], |Submission { tag, transaction }| {
            let is_over = transaction.as_ref().is_ok_and(|bytes| must_wait || !is_within_rates(quota, bytes.len()));
            match transaction.and_then(|bytes| server.parse(bytes)) {
                Ok(transaction) if is_over => over_limit.push((tag, transaction)),
                Ok(transaction) => {
                    tags.push(tag);
                    parsed.push(transaction);
                }
                Err(refusal) => refused.push((tag, if is_over { Refusal::Overloaded } else { refusal })),
            }
        });
        let has_waiting = || !self.state.lock().unwrap().pending.is_empty();
        refused.extend(server.screen(&self.peer, has_waiting, &mut tags, &mut parsed));
        let untaken = refused.len() + over_limit.len();
        self.peer.quota.refusals.spend(untaken as u64);
        let pestering = untaken > 0 && self.peer.quota.refusals.delay().is_some();
        let mut state = self.state.lock().unwrap();
        refused.into_iter().for_each(|(tag, refusal)| state.fail(tag, Cause::Refused(refusal)));
        for (tag, transaction) in tags.into_iter().zip(parsed) {
            if state.lease.hold_submission(transaction.bytes().len(), Level::Saved).is_ok() {
                tickets.push(self.session.ticket(state.number(tag, &transaction, 0)));
                transactions.push(transaction);
            } else {
                over_limit.push((tag, transaction));
            }
        }
        drop(state);
        let novelties =
            novelty(over_limit.iter().map(|(_, transaction)| transaction), &*server.backend, &server.answers);
        let state = &mut *self.state.lock().unwrap();
        for ((tag, transaction), novelty) in over_limit.into_iter().zip(novelties) {
            match novelty {
                Novelty::New => state.fail(tag, Cause::Refused(Refusal::Overloaded)),
                Novelty::Repeat => state.postpone(Offer { tag, transaction, sweeps: 0 }),
                Novelty::Uncertain => state.reply(Reply::NotCaughtUp),
            }
        }
        if state.blocked_at.is_some() {
            state.count_unread();
        } else if !state.output.is_empty() {
            // One write for the refusals costs no more than waking the task.
            self.answer(state);
        }
        if state.flow == Flow::Reading {
            state.flow = if flow == Flow::Reading && (pestering || !state.takes_more()) { Flow::Paused } else { flow };
        }
        if state.flow != Flow::Reading {
            self.peer.server.gatherer.unwatch(self);
        }
        if state.needs_task() || input.deadline(&self.peer).is_some() {
            self.chores.notify_one();
        }
        length
    }

    /// Submits the postponed repeats that the client's limits now have room for.
    async fn resume(&self) {
        let resumed = std::iter::from_fn(|| self.state.lock().unwrap().resume_one()).take(MAX_RESUMED);
        let (numbers, transactions): (Vec<u32>, Vec<Transaction>) = resumed.unzip();
        if numbers.is_empty() {
            return;
        }
        let (transactions, verdicts) = self.peer.server.check_aside(transactions).await;
        let tickets = numbers.iter().map(|number| self.session.ticket(*number));
        let checked = tickets.zip(transactions.into_iter().zip(verdicts));
        for (place, refusal) in self.peer.server.hand_over(|_| &self.peer, checked) {
            self.post(Reply::Refused(numbers[place], refusal), false);
        }
    }

    /// Never waits. If `at_once`, the caller has time to write the answer itself.
    pub fn post(&self, reply: Reply, at_once: bool) {
        self.replies.lock().unwrap().push_back(reply);
        if at_once && let Ok(mut state) = self.state.try_lock() {
            self.answer(&mut state);
            if !state.needs_task() {
                return;
            }
        }
        self.chores.notify_one();
    }

    /// Turns the replies into answers, and writes as much as the socket takes.
    fn answer(&self, state: &mut State) {
        while !matches!(state.flow, Flow::Broken(_)) {
            let next = || self.replies.lock().unwrap().pop_front();
            while state.keeps_up()
                && let Some(reply) = next()
            {
                state.reply(reply);
            }
            let more = !state.keeps_up();
            let is_large = state.output.capacity() > FREE_BYTES;
            while !state.output.is_empty() {
                match (&self.socket).write(&state.output) {
                    Ok(length) => {
                        state.output.advance(length);
                        state.blocked_at = None;
                    }
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        if state.blocked_at.is_none() {
                            state.blocked_at = Some(Instant::now());
                            // Frees what has been written.
                            state.output = state.output[..].into();
                        }
                        return state.count_unread();
                    }
                    Err(error) => return state.flow = Flow::Broken(error.kind()),
                }
            }
            if is_large {
                state.output = BytesMut::new();
                state.unread.resize(0);
            }
            if !more {
                return;
            }
        }
    }

    /// One read at a time, of all the repeats that have come meanwhile.
    fn start_read(&self, state: &mut State, reads: &mut JoinSet<Found>) {
        if reads.is_empty() && state.keeps_up() && !state.repeats.is_empty() {
            let repeats = std::iter::from_fn(|| state.repeats.pop_first()).take(MAX_REPEATS).collect();
            let peer = self.peer.clone();
            reads.spawn(async move { peer.find_repeats(repeats).await });
        }
    }

    fn take_found(&self, Found { placed, astray, unheld, later }: Found) {
        let placed = placed.into_iter().map(|(placement, offsets)| Reply::Placed(placement.into(), offsets));
        self.replies.lock().unwrap().extend(placed);
        let state = &mut *self.state.lock().unwrap();
        state.searches.extend(astray.iter().map(|repeat| (repeat.number, Search::Astray)));
        state.searches.extend(unheld.iter().map(|repeat| (repeat.number, Search::At(repeat.index))));
        state.repeats.extend(later);
    }

    fn start_lookups(&self, state: &mut State, lookups: &mut JoinSet<(u32, Searched)>) {
        while lookups.len() < MAX_LOOKUPS
            && state.keeps_up()
            && let Some((number, search)) = state.searches.pop_front()
        {
            if let Some(&Pending { id, expiry, .. }) = state.pending.get(&number) {
                let peer = self.peer.clone();
                lookups.spawn(async move {
                    let found = match search {
                        Search::Expired => peer.find_expired(id, expiry).await.map(Some).map_err(|error| error.cause()),
                        Search::At(index) if let Ok(promise) = peer.find_repeat(id, index).await => Ok(Some(promise)),
                        Search::At(_) | Search::Astray => Ok(peer.lookup(id).await.ok().flatten()),
                    };
                    (number, found)
                });
            }
        }
    }
}

fn is_within_rates(quota: &Quota, bytes: usize) -> bool {
    quota.admit_request().and_then(|()| quota.admit_submission(bytes)).is_ok()
}

impl State {
    fn takes_more(&self) -> bool {
        self.keeps_up() && !self.postponed.is_full()
    }

    fn keeps_up(&self) -> bool {
        self.output.len() < MAX_UNWRITTEN_BYTES
    }

    /// Counts the answers that the socket has not taken, and ends the stream if there is no room for them.
    fn count_unread(&mut self) {
        if !self.unread.resize(self.output.capacity()) {
            self.output = BytesMut::new();
            self.flow = Flow::Broken(ErrorKind::OutOfMemory);
        }
    }

    fn needs_task(&self) -> bool {
        let is_idle = self.postponed.is_empty() && self.repeats.is_empty() && self.searches.is_empty();
        self.flow != Flow::Reading || !self.output.is_empty() || !is_idle
    }

    /// Gives its number to a submission that the lease holds.
    fn number(&mut self, tag: u64, transaction: &Transaction, sweeps: u8) -> u32 {
        let (number, expiry) = (self.next, transaction.fields().last_slot());
        let (id, bytes) = (transaction.id(), transaction.bytes().len() as u32);
        self.pending.insert(number, Pending { expiry, tag, id, bytes, sweeps, is_astray: false });
        self.next = number.wrapping_add(1);
        number
    }

    fn postpone(&mut self, offer: Offer) {
        if !self.postponed.push(offer) {
            self.flow = Flow::Broken(ErrorKind::OutOfMemory);
        }
    }

    fn resume_one(&mut self) -> Option<(u32, Transaction)> {
        let Offer { tag, transaction, sweeps } = self.postponed.pop_if(|offer| {
            let bytes = offer.transaction.bytes().len();
            // The rates come last, since a try that fails must not use them up.
            if self.lease.hold_submission(bytes, Level::Saved).is_err() {
                return false;
            }
            let is_taken = is_within_rates(self.lease.quota(), bytes);
            if !is_taken {
                self.lease.release(bytes);
            }
            is_taken
        })?;
        Some((self.number(tag, &transaction, sweeps), transaction))
    }

    /// Ends a submission, and gives its tag.
    fn finish(&mut self, number: u32) -> Option<u64> {
        let pending = self.pending.remove(&number)?;
        self.lease.release(pending.bytes as usize);
        Some(pending.tag)
    }

    fn fail(&mut self, tag: u64, cause: Cause) {
        self.server.metrics.error(cause);
        let answer = match cause {
            Cause::Refused(refusal) => Answer::Refused { tag, refusal },
            _ => Answer::Unknown { tag },
        };
        encode_answer(&mut self.output, &answer);
    }

    fn reply(&mut self, reply: Reply) {
        match reply {
            Reply::Placed(placement, offsets) => self.place(&placement, offsets),
            Reply::Found(number, index) => {
                self.repeats.extend(self.pending.get(&number).map(|pending| Repeat { index, number, id: pending.id }));
            }
            Reply::Refused(number, Refusal::Expired) => self.searches.push_back((number, Search::Expired)),
            Reply::Refused(number, refusal) => self.conclude(number, Err(Cause::Refused(refusal))),
            Reply::NoRoom(number, transaction) => {
                let Some(&Pending { tag, sweeps, .. }) = self.pending.get(&number) else { return };
                self.finish(number);
                self.postpone(Offer { tag, transaction, sweeps });
            }
            Reply::CutOff if self.pending.is_empty() && self.postponed.is_empty() => {}
            // Clients take a stream's `unknown` as a reason to stop sending and search the log. A lost connection sends them on.
            Reply::NotCaughtUp | Reply::CutOff => self.flow = Flow::Broken(ErrorKind::ConnectionAborted),
            Reply::NotAdmitted(number, reason) => {
                let Some(tag) = self.finish(number) else { return };
                self.server.metrics.error(Cause::NotAdmitted);
                encode_answer(&mut self.output, &Answer::NotAdmitted { tag, reason });
            }
        }
    }

    fn place(&mut self, Placement { fragment, backing, tree }: &Placement, offsets: Vec<(u32, u32)>) {
        let tag = |(number, offset)| match backing {
            Backing::None => Some((self.pending.get(&number)?.tag, offset)),
            _ => Some((self.finish(number)?, offset)),
        };
        let runs = Run::group(offsets.into_iter().filter_map(tag), tree);
        if !runs.is_empty() {
            let placed = Placed { fragment: *fragment, backing: backing.clone(), runs };
            encode_answer(&mut self.output, &Answer::Placed(placed));
        }
    }

    fn searched(&mut self, number: u32, outcome: Searched) {
        match outcome.transpose() {
            Some(outcome) => self.conclude(number, outcome),
            None => _ = self.pending.entry(number).and_modify(|pending| pending.is_astray = true),
        }
    }

    fn conclude(&mut self, number: u32, outcome: Result<Promise, Cause>) {
        let Some(tag) = self.finish(number) else { return };
        match outcome {
            Ok(promise) => encode_answer(&mut self.output, &Answer::Placed(Placed::single(tag, promise))),
            Err(cause) => self.fail(tag, cause),
        }
    }

    fn sweep(&mut self) {
        self.postponed.sweep();
        while let Some(stale) = self.postponed.pop_if(|offer| offer.sweeps >= MAX_SWEEPS) {
            self.fail(stale.tag, Cause::Unknown);
        }
        self.pending.values_mut().for_each(|pending| pending.sweeps += 1);
        let stale = self.pending.iter().filter(|(_, pending)| pending.sweeps >= MAX_SWEEPS);
        for number in stale.map(|(number, _)| *number).collect::<Vec<_>>() {
            self.conclude(number, Err(Cause::Unknown));
        }
        for (number, pending) in &mut self.pending {
            if std::mem::take(&mut pending.is_astray) {
                self.searches.push_back((*number, Search::Astray));
            }
        }
        self.repeats.retain(|repeat| self.pending.contains_key(&repeat.number));
        self.searches.retain(|(number, _)| self.pending.contains_key(number));
        self.pending.shrink_to(2 * self.pending.len());
    }
}
