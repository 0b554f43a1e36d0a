//! Routes the protocol's answers to the connections that wait for them.
//!
//! A ticket is a session's number followed by a number within the session, so the protocol's thread does one look-up
//! and one send for each session in a fragment, and nothing for each transaction beyond sorting.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use rustc_hash::FxHashMap;
use tidewater_client::wire::{Conviction, LostTurn};
use tidewater_protocol::{Event, Output, Ticket};
use tidewater_rules::{
    Backing, Hash, MAX_GATEWAYS, Offence, Promise, Refusal, Schedule, SignedHeader, Transaction, merkle::Tree,
};
use tokio::sync::mpsc;

use crate::{recent::Recent, status::name, stream::Stream};

/// Longer than any refusal tells a client to wait.
const PRESSURE_MICROS: u64 = 3_000_000;
const MAX_EVENTS: usize = 64;
/// Up to this much, writing a fragment's answers holds the node's loop for under half a millisecond.
const AT_ONCE_SESSIONS: usize = 32;
const AT_ONCE_TICKETS: usize = 1_024;

/// A fragment, what stands behind it, and the tree that proves the answered offsets.
pub(crate) struct Placement {
    pub fragment: SignedHeader,
    pub backing: Backing,
    pub tree: Arc<Tree>,
}

impl Placement {
    pub fn promise(&self, id: Hash, offset: u32) -> Promise {
        let path = self.tree.path(offset as usize..offset as usize + 1);
        let index = self.fragment.first_index + u64::from(offset);
        Promise { id, index, fragment: self.fragment, path, backing: self.backing.clone() }
    }
}

/// An answer, by the submissions' numbers within their session.
pub(crate) enum Reply {
    /// Each number with its offset in the fragment, in order of offset.
    Placed(Arc<Placement>, Vec<(u32, u32)>),
    Found(u32, u64),
    Refused(u32, Refusal),
    /// With the application's reason.
    NotAdmitted(u32, String),
    /// It was not taken, but the node has the same bytes from an earlier submission.
    NoRoom(u32, Transaction),
    /// It was not taken, but an earlier process may have answered the same bytes as saved.
    NotCaughtUp,
    /// For all that the session waits for. The gateway cannot reach the chain, and what it has forwarded may still be ordered.
    CutOff,
}

/// Where a session's replies go.
#[derive(Clone)]
pub(crate) enum Sink {
    /// Unbounded in type only: a call has one ticket, which gets a few replies.
    Call(mpsc::UnboundedSender<Reply>),
    Stream(Weak<Stream>),
}

impl Sink {
    /// The routes must not be locked, since this may drop a stream and its session.
    fn post(&self, reply: Reply, at_once: bool) {
        match self {
            Sink::Call(replies) => _ = replies.send(reply),
            Sink::Stream(stream) => {
                if let Some(stream) = stream.upgrade() {
                    stream.post(reply, at_once);
                }
            }
        }
    }
}

struct Route {
    sink: Sink,
    wants_signed: bool,
}

#[derive(Default)]
struct Routes {
    by_session: FxHashMap<u32, Route>,
    last: u32,
    /// How many sessions want signed notices.
    wanting_signed: usize,
}

#[derive(Default)]
pub(crate) struct History {
    /// Each with its time in Unix milliseconds.
    pub events: VecDeque<(u64, Event)>,
    /// The last one, which outlasts the events.
    pub lost_turn: Option<LostTurn>,
    /// By their time in Unix microseconds, each with its offender's name. They outlast the epochs that these come from.
    pub offences: BTreeMap<u64, (Conviction, String)>,
}

/// The handle through which a node's runtime answers the API. Its methods never block, and clones share everything.
#[derive(Clone, Default)]
pub struct Answers {
    routes: Arc<Mutex<Routes>>,
    gather_micros: Arc<AtomicU64>,
    /// When the node last had no room, in Unix microseconds.
    pressed_at: Arc<AtomicU64>,
    pub(crate) history: Arc<Mutex<History>>,
    pub(crate) recent: Arc<Recent>,
}

pub(crate) fn unix_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
}

fn session_of(ticket: Ticket) -> u32 {
    (ticket >> 32) as u32
}

impl Answers {
    /// For a gateway, which does not know at its start what it has answered before.
    pub fn of_gateway() -> Answers {
        Answers { recent: Arc::new(Recent::at_start()), ..Answers::default() }
    }

    /// Takes `Saved`, `Signed`, `Found`, `Refused` and `NoRoom`, and ignores other outputs.
    pub fn deliver(&self, output: Output) {
        match output {
            Output::Saved { tickets, header: fragment, backing, tree } => {
                self.place(tickets, Placement { fragment, backing, tree });
            }
            Output::Signed { tickets, header, tree } => {
                self.place(tickets, Placement { fragment: header, backing: Backing::None, tree });
            }
            Output::Found { ticket, index } => self.dismiss(ticket, Reply::Found(ticket as u32, index)),
            Output::Refused { ticket, refusal: Refusal::Unavailable } if self.recent.gap.is_open() => {
                self.dismiss(ticket, Reply::NotCaughtUp);
            }
            Output::Refused { ticket, refusal } => {
                if refusal.retry_after_ms().is_some() {
                    self.note_pressure();
                }
                self.dismiss(ticket, Reply::Refused(ticket as u32, refusal));
            }
            Output::NoRoom { tickets, transaction, is_cut_off } => {
                for ticket in tickets {
                    let no_room = || Reply::NoRoom(ticket as u32, transaction.clone());
                    self.dismiss(ticket, if is_cut_off { Reply::CutOff } else { no_room() });
                }
            }
            _ => {}
        }
    }

    /// Whether any session waits for `Signed`.
    pub fn wants_signed(&self) -> bool {
        self.routes.lock().unwrap().wanting_signed > 0
    }

    /// Says how long transactions may be gathered after a submission, since the node would hold them that long anyway.
    pub fn gather_for(&self, micros: u64) {
        self.gather_micros.store(micros, Relaxed);
    }

    pub(crate) fn gathering(&self) -> Duration {
        Duration::from_micros(self.gather_micros.load(Relaxed))
    }

    pub(crate) fn note_pressure(&self) {
        self.pressed_at.store(unix_us(), Relaxed);
    }

    /// Whether the node has had no room lately, so that it pays to ask before checking signatures.
    pub(crate) fn is_pressed(&self) -> bool {
        unix_us().abs_diff(self.pressed_at.load(Relaxed)) < PRESSURE_MICROS
    }

    /// Keeps an event for the status. If the gateway is cut off, it ends the waits that have begun. Later ones are turned away
    /// as they come.
    pub fn event(&self, event: &Event) {
        if matches!(event, Event::CutOff) {
            self.end_waits();
        }
        if !matches!(event, Event::Stage { .. }) {
            let History { events, lost_turn, .. } = &mut *self.history.lock().unwrap();
            let unix_ms = unix_us() / 1000;
            if let Event::LostTurn { slot, reason, .. } = *event {
                *lost_turn = Some(LostTurn { slot, reason: reason.into(), unix_ms });
            }
            events.drain(..events.len().saturating_sub(MAX_EVENTS - 1));
            events.push_back((unix_ms, event.clone()));
        }
    }

    /// The protocol has forgotten all submissions, as in a restart. So their waits end, and the gateway again does not know what
    /// it has answered.
    pub fn start_anew(&self) {
        self.recent.gap.reopen();
        self.end_waits();
    }

    fn end_waits(&self) {
        let sinks = Vec::from_iter(self.routes.lock().unwrap().by_session.values().map(|route| route.sink.clone()));
        sinks.iter().for_each(|sink| sink.post(Reply::CutOff, false));
    }

    /// Keeps a proof for the status and for `tw_offences`.
    pub fn offence(&self, offence: Arc<Offence>, schedule: &Schedule) {
        let Ok(offender) = offence.offender(schedule) else { return };
        let offences = &mut self.history.lock().unwrap().offences;
        let after_last = offences.last_key_value().map_or(0, |(time, _)| time + 1);
        offences.insert(unix_us().max(after_last), (Conviction { offender, offence }, name(schedule, offender)));
        if offences.len() > MAX_GATEWAYS {
            offences.pop_first();
        }
    }

    fn place(&self, mut tickets: Vec<(Ticket, u32)>, placement: Placement) {
        tickets.sort_unstable_by_key(|&(ticket, offset)| (session_of(ticket), offset));
        let (signed_only, placement) = (placement.backing == Backing::None, Arc::new(placement));
        self.recent.placed(&tickets, &placement);
        let groups = tickets.chunk_by(|a, b| session_of(a.0) == session_of(b.0));
        let at_once = tickets.len() <= AT_ONCE_TICKETS && groups.clone().count() <= AT_ONCE_SESSIONS;
        for group in groups {
            if let Some(sink) = self.sink(group[0].0, signed_only) {
                let numbers = group.iter().map(|&(ticket, offset)| (ticket as u32, offset)).collect();
                sink.post(Reply::Placed(placement.clone(), numbers), at_once);
            }
        }
    }

    /// Answers a submission that the protocol has not taken.
    pub(crate) fn dismiss(&self, ticket: Ticket, reply: Reply) {
        self.recent.dismissed([ticket]);
        if let Some(sink) = self.sink(ticket, false) {
            sink.post(reply, false);
        }
    }

    fn sink(&self, ticket: Ticket, signed_only: bool) -> Option<Sink> {
        let routes = self.routes.lock().unwrap();
        let route = routes.by_session.get(&session_of(ticket))?;
        (route.wants_signed || !signed_only).then(|| route.sink.clone())
    }

    pub(crate) fn open(&self, sink: Sink, wants_signed: bool) -> Session {
        let routes = &mut *self.routes.lock().unwrap();
        let mut candidates = (1..).map(|step| routes.last.wrapping_add(step));
        let number = candidates.find(|n| !routes.by_session.contains_key(n)).expect("sessions are limited");
        routes.last = number;
        routes.wanting_signed += usize::from(wants_signed);
        routes.by_session.insert(number, Route { sink, wants_signed });
        Session { routes: self.routes.clone(), number }
    }
}

/// The route of the answers to one stream or one call, for as long as it is kept.
pub(crate) struct Session {
    routes: Arc<Mutex<Routes>>,
    number: u32,
}

impl Session {
    pub fn ticket(&self, number: u32) -> Ticket {
        u64::from(self.number) << 32 | u64::from(number)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let routes = &mut *self.routes.lock().unwrap();
        let wanted_signed = routes.by_session.remove(&self.number).is_some_and(|route| route.wants_signed);
        routes.wanting_signed -= usize::from(wanted_signed);
    }
}
