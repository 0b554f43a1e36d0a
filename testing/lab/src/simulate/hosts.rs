//! All simulated machines, run side by side on the real machine's cores.
//!
//! Nothing gets from one host to another in less than a known delay, so within a window of that length no host depends
//! on another. Parcels change hands between windows, in the order of their senders. So a run does not depend on how many
//! real threads there are.

use std::{
    ops::{Deref, DerefMut},
    sync::Arc,
};

use rayon::prelude::*;

use super::{
    Nanos,
    atlas::Atlas,
    host::{Host, Parcel},
};

/// Fewer hosts than this have less to do in a window than it costs to share them out.
const PARALLEL_HOSTS: usize = 4;

/// By number.
pub struct Hosts {
    pub atlas: Arc<Atlas>,
    hosts: Vec<Host>,
    now: Nanos,
}

impl Hosts {
    pub fn new(atlas: Arc<Atlas>, hosts: Vec<Host>) -> Hosts {
        Hosts { atlas, hosts, now: 0 }
    }

    pub fn now(&self) -> Nanos {
        self.now
    }

    pub fn run_until(&mut self, end: Nanos) {
        let mut due_at: Vec<Nanos> = self.hosts.iter().map(Host::due_at).collect();
        loop {
            self.deliver(&mut due_at);
            let Some(first) = due_at.iter().copied().min().filter(|first| *first < end) else { break };
            let window_end = end.min(first + Atlas::least_delay());
            let hosts = self.hosts.iter_mut().zip(&mut due_at);
            let mut due: Vec<_> = hosts.filter(|(_, due_at)| **due_at < window_end).collect();
            let run = |(host, due_at): &mut (&mut Host, &mut Nanos)| **due_at = host.run_until(window_end);
            if due.len() < PARALLEL_HOSTS {
                due.iter_mut().for_each(run);
            } else {
                due.par_iter_mut().for_each(run);
            }
        }
        self.now = end;
    }

    fn deliver(&mut self, due_at: &mut [Nanos]) {
        for sender in 0..self.hosts.len() {
            let mut outbox = std::mem::take(&mut self.hosts[sender].outbox);
            for Parcel { to, at, event } in outbox.drain(..) {
                due_at[to] = due_at[to].min(at);
                self.hosts[to].schedule(at, event);
            }
            self.hosts[sender].outbox = outbox;
        }
    }
}

impl Deref for Hosts {
    type Target = [Host];

    fn deref(&self) -> &[Host] {
        &self.hosts
    }
}

impl DerefMut for Hosts {
    fn deref_mut(&mut self) -> &mut [Host] {
        &mut self.hosts
    }
}
