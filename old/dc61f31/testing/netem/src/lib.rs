//! A [`Socket`] that makes the network worse, by the rules of [`model`], and blocks peers.
//!
//! Conditions apply to what the socket sends, so each node of a test wraps its own. A batch stays whole: its lost
//! datagrams are cut out and the rest share one delay, so it still costs one system call.

mod delay;
mod lines;
mod mailbox;
pub mod model;
pub mod quic;

use std::{
    collections::{HashMap, HashSet},
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Mutex, RwLock};
use tidewater_net::{Arrival, Route, Socket};
use tidewater_runtime::Watch;

use crate::{delay::DelayLine, mailbox::Mailbox, model::Link};
pub use crate::{lines::Lines, model::Conditions};

/// Links are forgotten when there are more than this many.
const MAX_LINKS: usize = 1 << 16;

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
    lines: Arc<Lines>,
    delayed: DelayLine,
    mailbox: Option<Mailbox>,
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
            delayed: DelayLine::start(Arc::downgrade(&inner))?,
            lines: Arc::default(),
            mailbox: None,
            inner,
            conditions,
            one_way: Box::new(one_way),
            links: Mutex::new((fastrand::Rng::with_seed(conditions.seed), HashMap::new())),
            outgoing: RwLock::default(),
            incoming: RwLock::default(),
        })
    }

    /// Lets a real socket at `address` hold what arrives, which a limited incoming line needs.
    ///
    /// On 127.0.0.1 it also makes delays of some milliseconds cheaper. Every peer there that has a delay must do the same.
    pub fn with_mailbox(self, address: SocketAddr) -> io::Result<Self> {
        Ok(Self { mailbox: Some(Mailbox::open(address)?), ..self })
    }

    /// Puts the socket behind a node's line.
    pub fn with_lines(self, lines: Arc<Lines>) -> Self {
        Self { lines, ..self }
    }

    /// From now on, drops what is sent to these addresses. Datagrams already on their way still arrive.
    pub fn block_outgoing(&self, blocked: Blocked) {
        *self.outgoing.write() = blocked;
    }

    /// From now on, drops what arrives from these addresses.
    pub fn block_incoming(&self, blocked: Blocked) {
        *self.incoming.write() = blocked;
    }

    fn unless_blocked(&self, mut each: impl FnMut(Arrival, &mut [u8], usize)) -> impl FnMut(Arrival, &mut [u8], usize) {
        move |arrival, batch, segment| {
            if !self.incoming.read().covers(&arrival.route.remote) {
                each(arrival, batch, segment);
            }
        }
    }
}

impl Socket for Netem {
    /// Links and blocks go by a node's listening address, so all leaves from there: a spare port would get around them.
    fn send(&self, Route { remote: to, .. }: Route, batch: &[u8], segment: usize) -> io::Result<()> {
        if self.outgoing.read().covers(&to) {
            return Ok(());
        }
        let (now, one_way) = (lines::now(), (self.one_way)(to));
        let model::Carried { bytes, wait } = self.lines.outgoing.lock().send(now, batch.len(), segment);
        let batch = &batch[..bytes];
        if batch.is_empty() {
            return Ok(());
        }
        if (one_way + wait).is_zero() && self.conditions.is_harmless() {
            return self.inner.send(to.into(), batch, segment);
        }
        let parts = {
            let (seeds, links) = &mut *self.links.lock();
            if links.len() > MAX_LINKS {
                links.clear();
            }
            let link = links.entry(to).or_insert_with(|| Link::new(seeds.u64(..)));
            link.carry(now + wait, &self.conditions, batch, segment)
        };
        for (extra, part) in parts {
            match one_way + wait + extra {
                Duration::ZERO => self.inner.send(to.into(), &part, segment)?,
                delay => match self
                    .mailbox
                    .as_ref()
                    .filter(|mailbox| mailbox.takes_post() && !one_way.is_zero())
                    .and_then(|_| Mailbox::post(&*self.inner, to, &part, segment, delay))
                {
                    Some(posted) => posted?,
                    None => self.delayed.send_at(Instant::now() + delay, to, part, segment),
                },
            }
        }
        Ok(())
    }

    fn receive(&self, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> io::Result<()> {
        let each = &mut self.unless_blocked(each);
        match &self.mailbox {
            Some(mailbox) => mailbox.receive(&*self.inner, &self.lines.incoming, each),
            None => self.inner.receive(each),
        }
    }

    fn receive_prompt(&self, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> io::Result<()> {
        let each = &mut self.unless_blocked(each);
        match &self.mailbox {
            Some(mailbox) => mailbox.receive_prompt(&*self.inner, &self.lines.incoming, each),
            None => self.inner.receive_prompt(each),
        }
    }

    fn watch_prompt(&self, watch: &mut Watch) {
        self.inner.watch_prompt(watch);
        self.mailbox.iter().for_each(|mailbox| mailbox.watch_prompt(watch));
    }

    fn overflows(&self) -> u32 {
        self.inner.overflows().wrapping_add(self.mailbox.as_ref().map_or(0, Mailbox::overflows))
    }

    fn close(&self) {
        self.inner.close();
        self.mailbox.iter().for_each(Mailbox::close);
    }
}
