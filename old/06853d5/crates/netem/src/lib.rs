//! A [`Socket`] that makes the network worse: delay, jitter, bursts of loss, duplicates, reordering and blocked peers.
//!
//! Conditions apply to what the socket sends, so each node of a test wraps its own. A batch stays whole: its lost
//! datagrams are cut out and the rest share one delay, so it still costs one system call.

mod line;
mod link;

use std::{
    collections::{HashMap, HashSet},
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Mutex, RwLock};
use tidewater_net::Socket;

use crate::{line::DelayLine, link::Link};

/// Links are forgotten when there are more than this many.
const MAX_LINKS: usize = 1 << 16;

/// What happens to datagrams on every link. The default is a perfect network.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Conditions {
    /// A random extra of up to this much on the round trip, so up to half of it each way.
    pub jitter: Duration,
    pub loss_percent: f64,
    /// The mean number of datagrams lost in a row. Independent loss has runs too, so that is the least: 1 gives it.
    pub loss_burst: f64,
    pub duplicate_percent: f64,
    /// The share of datagrams that are held for 1 to 3 ms more, so that later ones pass them.
    pub reorder_percent: f64,
    /// Give each node its own. The nth link that a socket uses meets the same fates for the same seed.
    pub seed: u64,
}

/// The addresses that are cut off in one direction.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Blocked {
    #[default]
    Nobody,
    Only(HashSet<SocketAddr>),
    /// With an empty set, everybody.
    AllBut(HashSet<SocketAddr>),
}

impl Blocked {
    fn covers(&self, address: &SocketAddr) -> bool {
        match self {
            Self::Nobody => false,
            Self::Only(blocked) => blocked.contains(address),
            Self::AllBut(open) => !open.contains(address),
        }
    }
}

/// Wraps a socket in [`Conditions`].
pub struct Netem {
    inner: Arc<dyn Socket>,
    conditions: Conditions,
    one_way: Box<dyn Fn(SocketAddr) -> Duration + Send + Sync>,
    links: Mutex<(fastrand::Rng, HashMap<SocketAddr, Link>)>,
    line: DelayLine,
    outgoing: RwLock<Blocked>,
    incoming: RwLock<Blocked>,
}

impl Netem {
    /// `one_way` gives the delay to an address, and is asked for every batch.
    pub fn new(
        inner: Arc<dyn Socket>,
        conditions: Conditions,
        one_way: impl Fn(SocketAddr) -> Duration + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let percentages = [conditions.loss_percent, conditions.duplicate_percent, conditions.reorder_percent];
        if !percentages.iter().all(|percent| (0.0..=100.0).contains(percent)) || !conditions.loss_burst.is_finite() {
            let problem = "percentages must be from 0 to 100, and loss_burst a finite number";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
        }
        Ok(Self {
            line: DelayLine::start(Arc::downgrade(&inner))?,
            inner,
            conditions,
            one_way: Box::new(one_way),
            links: Mutex::new((fastrand::Rng::with_seed(conditions.seed), HashMap::new())),
            outgoing: RwLock::default(),
            incoming: RwLock::default(),
        })
    }

    /// From now on, drops what is sent to these addresses. Datagrams already on their way still arrive.
    pub fn block_outgoing(&self, blocked: Blocked) {
        *self.outgoing.write() = blocked;
    }

    /// From now on, drops what arrives from these addresses.
    pub fn block_incoming(&self, blocked: Blocked) {
        *self.incoming.write() = blocked;
    }
}

impl Socket for Netem {
    fn send(&self, to: SocketAddr, batch: &[u8], segment: usize) -> io::Result<()> {
        if self.outgoing.read().covers(&to) {
            return Ok(());
        }
        let (now, one_way) = (Instant::now(), (self.one_way)(to));
        if one_way.is_zero() && link::is_harmless(&self.conditions) {
            return self.inner.send(to, batch, segment);
        }
        let parts = {
            let (seeds, links) = &mut *self.links.lock();
            if links.len() > MAX_LINKS {
                links.clear();
            }
            links.entry(to).or_insert_with(|| Link::new(seeds.fork())).carry(&self.conditions, batch, segment)
        };
        for (extra, part) in parts.into_iter().filter(|(_, part)| !part.is_empty()) {
            match one_way + extra {
                Duration::ZERO => self.inner.send(to, &part, segment)?,
                delay => self.line.send_at(now + delay, to, part, segment),
            }
        }
        Ok(())
    }

    fn receive(&self, each: &mut dyn FnMut(SocketAddr, &mut [u8], usize)) -> io::Result<()> {
        self.inner.receive(&mut |from, batch, segment| {
            if !self.incoming.read().covers(&from) {
                each(from, batch, segment);
            }
        })
    }

    fn close(&self) {
        self.inner.close();
    }
}
