//! Host names, looked up in the background, with their last known addresses.
//!
//! The system's resolver blocks for as long as its servers are silent, and cannot be cancelled. So each lookup gets a
//! thread of its own, where it holds up no other name and takes no thread from the pool that disk reads use. A name has
//! at most one lookup under way, and keeps its addresses until a lookup finds others.

#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    thread,
    time::Duration,
};

use tokio::{sync::watch, time::Instant};

/// How old an answer may get before [`Names::refresh`] asks again.
const REFRESH_AFTER: Duration = Duration::from_secs(60);
/// The same for a name that has failed, or that someone is about to connect to.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A lookup that has taken this long counts as failing, though it goes on.
const OVERDUE_AFTER: Duration = Duration::from_secs(3);

/// Addresses by `host:port`.
pub type Book = BTreeMap<String, Vec<SocketAddr>>;

type Lookup = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct Entry {
    addresses: Vec<SocketAddr>,
    /// When the lookup that is under way began.
    asked_at: Option<Instant>,
    answered_at: Option<Instant>,
    /// Why the last lookup failed, if it did.
    failure: Option<String>,
}

impl Entry {
    fn is_due(&self, max_age: Duration) -> bool {
        let max_age = if self.failure.is_some() { RETRY_AFTER } else { max_age };
        self.asked_at.is_none() && self.answered_at.is_none_or(|at| at.elapsed() >= max_age)
    }

    /// Takes in the outcome of a lookup, and says whether anyone may be waiting for it.
    fn finish(&mut self, outcome: io::Result<Vec<SocketAddr>>) -> bool {
        self.asked_at = None;
        self.answered_at = Some(Instant::now());
        self.failure = outcome.as_ref().err().map(ToString::to_string);
        // Name servers rotate their answers, which is no change.
        let is_known = |found: &Vec<SocketAddr>| {
            found.len() == self.addresses.len() && found.iter().all(|address| self.addresses.contains(address))
        };
        match outcome {
            Ok(found) if !found.is_empty() && !is_known(&found) => {
                self.addresses = found;
                true
            }
            _ => self.addresses.is_empty(),
        }
    }
}

/// The names that a process uses. Clones share them.
#[derive(Clone)]
pub struct Names {
    lookup: Arc<Lookup>,
    entries: watch::Sender<BTreeMap<String, Entry>>,
}

impl Default for Names {
    /// Asks the system's resolver.
    fn default() -> Names {
        Names::with_lookup(|name| Ok(name.to_socket_addrs()?.collect()))
    }
}

impl Names {
    pub fn with_lookup(lookup: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Names {
        Names { lookup: Arc::new(lookup), entries: watch::Sender::default() }
    }

    /// Starts from what an earlier run knew. Each of these names is still looked up at its first use.
    pub fn remember(&self, book: Book) {
        let entries = book.into_iter().map(|(name, addresses)| (name, Entry { addresses, ..Entry::default() }));
        self.entries.send_modify(|known| known.extend(entries));
    }

    /// Every name that has an address.
    pub fn book(&self) -> Book {
        let entries = self.entries.borrow();
        let known = entries.iter().filter(|(_, entry)| !entry.addresses.is_empty());
        known.map(|(name, entry)| (name.clone(), entry.addresses.clone())).collect()
    }

    /// The last known addresses of `host:port`, at once. A new name has none until [`Names::changes`] reports them.
    pub fn known(&self, name: &str) -> Vec<SocketAddr> {
        self.known_within(name, REFRESH_AFTER)
    }

    /// The addresses to connect to. It waits only for a name that has never had one.
    pub async fn resolve(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        // The last connection may have broken because the host has moved, so the next attempt gets a fresh answer.
        let known = self.known_within(name, RETRY_AFTER);
        if !known.is_empty() {
            return Ok(known);
        }
        let mut entries = self.entries.subscribe();
        let answered = entries.wait_for(|entries| entries.get(name).is_none_or(|entry| entry.asked_at.is_none()));
        match answered.await.map_err(io::Error::other)?.get(name) {
            Some(entry) if !entry.addresses.is_empty() => Ok(entry.addresses.clone()),
            entry => {
                let cause = entry.and_then(|entry| entry.failure.as_deref()).unwrap_or("it has no address");
                Err(io::Error::other(format!("cannot look up {name}: {cause}")))
            }
        }
    }

    /// Starts the lookups that are due. A long-lived process calls this about once a second.
    pub fn refresh(&self) {
        let names: Vec<String> = self.entries.borrow().keys().cloned().collect();
        for name in names {
            self.known(&name);
        }
    }

    /// Forgets the names that are no longer `wanted`.
    pub fn retain(&self, wanted: impl Fn(&str) -> bool) {
        self.entries.send_if_modified(|entries| {
            let before = entries.len();
            entries.retain(|name, _| wanted(name));
            entries.len() < before
        });
    }

    /// The names whose last lookup failed or is overdue, each with the cause.
    pub fn failing(&self) -> Vec<(String, String)> {
        let cause = |entry: &Entry| {
            let overdue = entry.asked_at.is_some_and(|at| at.elapsed() >= OVERDUE_AFTER);
            entry.failure.clone().or_else(|| overdue.then(|| "no name server answers".into()))
        };
        self.entries.borrow().iter().filter_map(|(name, entry)| Some((name.clone(), cause(entry)?))).collect()
    }

    pub fn changes(&self) -> Changes {
        Changes(self.entries.subscribe())
    }

    fn known_within(&self, name: &str, max_age: Duration) -> Vec<SocketAddr> {
        if let Ok(literal) = name.parse() {
            return vec![literal];
        }
        let mut addresses = Vec::new();
        self.entries.send_if_modified(|entries| {
            let entry = entries.entry(name.into()).or_default();
            addresses.clone_from(&entry.addresses);
            if entry.is_due(max_age) {
                entry.asked_at = Some(Instant::now());
                if let Err(error) = self.start_lookup(name.into()) {
                    return entry.finish(Err(error));
                }
            }
            false
        });
        addresses
    }

    fn start_lookup(&self, name: String) -> io::Result<()> {
        let names = self.clone();
        let look_up = move || {
            let outcome = (names.lookup)(&name);
            names.entries.send_if_modified(|entries| entries.get_mut(&name).is_some_and(|entry| entry.finish(outcome)));
        };
        thread::Builder::new().name("lookup".into()).spawn(look_up).map(drop)
    }
}

/// Reports when a name may have got other addresses.
pub struct Changes(watch::Receiver<BTreeMap<String, Entry>>);

impl Changes {
    pub async fn next(&mut self) {
        if self.0.changed().await.is_err() {
            std::future::pending().await
        }
    }
}
