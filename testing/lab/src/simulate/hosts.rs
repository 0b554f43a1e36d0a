//! All simulated machines, run side by side on the real machine's cores.
//!
//! Nothing gets from one host to another in less than a known delay, so within a window of that length no host depends
//! on another. Zones are further apart than the hosts of one zone, so each zone goes through several short windows
//! before it has to wait for the others. Parcels change hands between windows, in the order of their senders. So a run
//! does not depend on how many real threads there are.
//!
//! Hosts that share a processor slow each other at once, so those take their steps one by one, on one real thread.

use std::{
    ops::{Deref, DerefMut},
    sync::Arc,
};

use rayon::prelude::*;

use super::{
    NEVER, Nanos,
    atlas::Atlas,
    host::{Host, Parcel},
    processor::Demand,
};

/// Fewer hosts than this have less to do in a window than it costs to share them out.
const PARALLEL_HOSTS: usize = 8;

/// By number.
pub struct Hosts {
    pub atlas: Arc<Atlas>,
    hosts: Vec<Host>,
    /// Each host's place among those of its zone.
    places: Vec<usize>,
    now: Nanos,
}

impl Hosts {
    pub fn new(atlas: Arc<Atlas>, hosts: Vec<Host>) -> Hosts {
        let mut sizes = vec![0; atlas.zones()];
        let place = |host: &Host| {
            let size = &mut sizes[atlas.zone(host.number)];
            *size += 1;
            *size - 1
        };
        Hosts { places: hosts.iter().map(place).collect(), atlas, hosts, now: 0 }
    }

    pub fn now(&self) -> Nanos {
        self.now
    }

    pub fn run_until(&mut self, end: Nanos) {
        if self.atlas.shares_cores {
            self.run_in_turn(end)
        } else {
            self.run_side_by_side(end)
        }
        self.now = end;
    }

    fn run_in_turn(&mut self, end: Nanos) {
        let hosts = &mut self.hosts;
        let mut demands = Vec::from_iter(hosts.iter().map(Host::demand));
        let mut all = demands.iter().fold(Demand::default(), |sum, demand| sum + *demand);
        hosts.iter_mut().for_each(|host| host.share_cores(self.now, all));
        let mut due_at = Vec::from_iter(hosts.iter().map(Host::due_at));
        (0..hosts.len()).for_each(|sender| pass_parcels(hosts, sender, &mut due_at));
        while let Some((now, number)) = due_at.iter().copied().zip(0..).min().filter(|(at, _)| *at < end) {
            hosts[number].share_cores(now, all);
            due_at[number] = hosts[number].run_until(now + 1);
            pass_parcels(hosts, number, &mut due_at);
            let before = std::mem::replace(&mut demands[number], hosts[number].demand());
            if before != demands[number] {
                all = all - before + demands[number];
                for busy in (0..hosts.len()).filter(|busy| demands[*busy] != Demand::default()) {
                    hosts[busy].share_cores(now, all);
                    due_at[busy] = hosts[busy].due_at();
                }
            }
        }
    }

    fn run_side_by_side(&mut self, end: Nanos) {
        let Hosts { atlas, hosts, places, .. } = self;
        let mut zones: Vec<Zone> = (0..atlas.zones()).map(|number| Zone::new(number, atlas, places)).collect();
        hosts.iter_mut().for_each(|host| zones[atlas.zone(host.number)].add(host));
        zones.iter_mut().for_each(Zone::collect_parcels);
        loop {
            for sender in 0..zones.len() {
                for parcel in std::mem::take(&mut zones[sender].abroad) {
                    zones[atlas.zone(parcel.to)].deliver(parcel);
                }
            }
            let first = zones.iter().map(Zone::due_at).min().unwrap_or(NEVER);
            if first >= end {
                break;
            }
            let window_end = end.min(first.saturating_add(atlas.least_delay_between_zones()));
            zones.par_iter_mut().for_each(|zone| zone.run_until(window_end));
        }
    }
}

fn pass_parcels(hosts: &mut [Host], sender: usize, due_at: &mut [Nanos]) {
    for Parcel { to, at, event } in std::mem::take(&mut hosts[sender].outbox) {
        due_at[to] = at.min(due_at[to]);
        hosts[to].schedule(at, event);
    }
}

/// The hosts of one zone, while they run.
struct Zone<'a> {
    number: usize,
    atlas: &'a Atlas,
    places: &'a [usize],
    /// Each with the time at which it next has something to do.
    hosts: Vec<(&'a mut Host, Nanos)>,
    /// Parcels for other zones.
    abroad: Vec<Parcel>,
}

impl<'a> Zone<'a> {
    fn new(number: usize, atlas: &'a Atlas, places: &'a [usize]) -> Zone<'a> {
        Zone { number, atlas, places, hosts: Vec::new(), abroad: Vec::new() }
    }

    fn add(&mut self, host: &'a mut Host) {
        let due_at = host.due_at();
        self.hosts.push((host, due_at));
    }

    fn due_at(&self) -> Nanos {
        self.hosts.iter().map(|(_, due_at)| *due_at).min().unwrap_or(NEVER)
    }

    fn run_until(&mut self, end: Nanos) {
        let has_spare_threads = rayon::current_num_threads() > self.atlas.zones();
        while self.due_at() < end {
            let window_end = end.min(self.due_at() + self.atlas.delay_within(self.number));
            let mut due: Vec<_> = self.hosts.iter_mut().filter(|(_, due_at)| *due_at < window_end).collect();
            let run = |(host, due_at): &mut &mut (&mut Host, Nanos)| *due_at = host.run_until(window_end);
            if has_spare_threads && due.len() >= PARALLEL_HOSTS {
                due.par_iter_mut().for_each(run);
            } else {
                due.iter_mut().for_each(run);
            }
            self.collect_parcels();
        }
    }

    fn collect_parcels(&mut self) {
        for sender in 0..self.hosts.len() {
            let mut outbox = std::mem::take(&mut self.hosts[sender].0.outbox);
            for parcel in outbox.drain(..) {
                if self.atlas.zone(parcel.to) == self.number { self.deliver(parcel) } else { self.abroad.push(parcel) }
            }
            self.hosts[sender].0.outbox = outbox;
        }
    }

    fn deliver(&mut self, Parcel { to, at, event }: Parcel) {
        let (host, due_at) = &mut self.hosts[self.places[to]];
        *due_at = at.min(*due_at);
        host.schedule(at, event);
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
