//! Routes the protocol's answers to the connections that wait for them.
//!
//! A ticket is a session's number followed by a number within the session, so the protocol's thread does one look-up
//! and one send for each session in a fragment, and nothing for each transaction beyond sorting.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex},
    time::{SystemTime, UNIX_EPOCH},
};

use rustc_hash::FxHashMap;
use tidewater_protocol::{Event, Output, Ticket};
use tidewater_rules::{Backing, Hash, MAX_GATEWAYS, Offence, Promise, Refusal, SignedHeader, merkle::Tree};
use tokio::sync::mpsc;

const MAX_EVENTS: usize = 64;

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
}

struct Route {
    /// Unbounded in type only: each ticket gets a few replies, and tickets are limited.
    replies: mpsc::UnboundedSender<Reply>,
    wants_signed: bool,
}

#[derive(Default)]
struct Routes {
    by_session: FxHashMap<u32, Route>,
    last: u32,
}

#[derive(Default)]
pub(crate) struct History {
    /// Each with its time in Unix milliseconds.
    pub events: VecDeque<(u64, Event)>,
    /// By their time in Unix microseconds.
    pub offences: BTreeMap<u64, Arc<Offence>>,
}

/// The handle through which a node's runtime answers the API. Its methods never block, and clones share everything.
#[derive(Clone, Default)]
pub struct Answers {
    routes: Arc<Mutex<Routes>>,
    pub(crate) history: Arc<Mutex<History>>,
}

fn unix_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
}

fn session_of(ticket: Ticket) -> u32 {
    (ticket >> 32) as u32
}

impl Answers {
    /// Takes `Saved`, `Signed`, `Found` and `Refused`, and ignores other outputs.
    pub fn deliver(&self, output: Output) {
        match output {
            Output::Saved { tickets, certificate, tree } => {
                let fragment = certificate.header;
                let backing = Backing::Certificate { links: Vec::new(), certificate };
                self.place(tickets, Placement { fragment, backing, tree });
            }
            Output::Signed { tickets, header, tree } => {
                self.place(tickets, Placement { fragment: header, backing: Backing::None, tree });
            }
            Output::Found { ticket, index } => self.send(ticket, Reply::Found(ticket as u32, index)),
            Output::Refused { ticket, refusal } => self.send(ticket, Reply::Refused(ticket as u32, refusal)),
            _ => {}
        }
    }

    /// Keeps an event for the status.
    pub fn event(&self, event: &Event) {
        if !matches!(event, Event::Stage { .. }) {
            let events = &mut self.history.lock().unwrap().events;
            events.drain(..events.len().saturating_sub(MAX_EVENTS - 1));
            events.push_back((unix_us() / 1000, event.clone()));
        }
    }

    /// Keeps a proof for the status and for `tw_offences`.
    pub fn offence(&self, offence: Arc<Offence>) {
        let offences = &mut self.history.lock().unwrap().offences;
        let after_last = offences.last_key_value().map_or(0, |(time, _)| time + 1);
        offences.insert(unix_us().max(after_last), offence);
        if offences.len() > MAX_GATEWAYS {
            offences.pop_first();
        }
    }

    fn place(&self, mut tickets: Vec<(Ticket, u32)>, placement: Placement) {
        tickets.sort_unstable_by_key(|&(ticket, offset)| (session_of(ticket), offset));
        let (signed_only, placement) = (placement.backing == Backing::None, Arc::new(placement));
        let routes = self.routes.lock().unwrap();
        for group in tickets.chunk_by(|a, b| session_of(a.0) == session_of(b.0)) {
            let route = routes.by_session.get(&session_of(group[0].0));
            if let Some(route) = route.filter(|route| route.wants_signed || !signed_only) {
                let numbers = group.iter().map(|&(ticket, offset)| (ticket as u32, offset)).collect();
                let _ = route.replies.send(Reply::Placed(placement.clone(), numbers));
            }
        }
    }

    fn send(&self, ticket: Ticket, reply: Reply) {
        if let Some(route) = self.routes.lock().unwrap().by_session.get(&session_of(ticket)) {
            let _ = route.replies.send(reply);
        }
    }

    pub(crate) fn open(&self, wants_signed: bool) -> Session {
        let (sender, replies) = mpsc::unbounded_channel();
        let routes = &mut *self.routes.lock().unwrap();
        let mut candidates = (1..).map(|step| routes.last.wrapping_add(step));
        let number = candidates.find(|n| !routes.by_session.contains_key(n)).expect("sessions are limited");
        routes.last = number;
        routes.by_session.insert(number, Route { replies: sender, wants_signed });
        Session { routes: self.routes.clone(), number, replies }
    }
}

/// Where the answers to one stream or one call arrive.
pub(crate) struct Session {
    routes: Arc<Mutex<Routes>>,
    number: u32,
    pub replies: mpsc::UnboundedReceiver<Reply>,
}

impl Session {
    pub fn ticket(&self, number: u32) -> Ticket {
        u64::from(self.number) << 32 | u64::from(number)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.routes.lock().unwrap().by_session.remove(&self.number);
    }
}
