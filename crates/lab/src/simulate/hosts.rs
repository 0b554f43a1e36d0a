//! All simulated machines, run side by side on the real machine's cores.
//!
//! Nothing gets from one host to another in less than a known delay, so within a window of that length no host depends
//! on another. Zones are further apart, and have longer windows around those of their hosts. Parcels change hands
//! between windows, in the order of their senders. So a run does not depend on how many real threads there are.

use std::{
    ops::{Index, IndexMut},
    sync::Arc,
};

use rayon::prelude::*;

use super::{
    MS, NEVER, Nanos,
    atlas::Atlas,
    host::{Host, Parcel},
};

/// Zones that are nearer to each other than this are run as one.
const LEAST_ZONE_WINDOW: Nanos = MS;
/// Fewer hosts than this have less to do in a window than it costs to share them out.
const PARALLEL_HOSTS: usize = 16;

#[derive(Clone, Copy)]
struct Place {
    group: usize,
    host: usize,
}

/// The hosts of a zone, or of all zones.
#[derive(Default)]
struct Group {
    hosts: Vec<Host>,
    /// For other groups.
    outbox: Vec<Parcel>,
}

pub struct Hosts {
    pub atlas: Arc<Atlas>,
    groups: Vec<Group>,
    places: Vec<Place>,
    group_window: Nanos,
    now: Nanos,
}

impl Hosts {
    pub fn new(atlas: Arc<Atlas>, hosts: impl Iterator<Item = Host>) -> Hosts {
        let zone_window = atlas.least_delay_between_zones().filter(|delay| *delay >= LEAST_ZONE_WINDOW);
        let (mut groups, mut places) = (Vec::<Group>::new(), Vec::new());
        for host in hosts {
            let group = zone_window.map_or(0, |_| atlas.zone(host.number));
            groups.resize_with(groups.len().max(group + 1), Group::default);
            places.push(Place { group, host: groups[group].hosts.len() });
            groups[group].hosts.push(host);
        }
        Hosts { atlas, groups, places, group_window: zone_window.unwrap_or(NEVER), now: 0 }
    }

    pub fn now(&self) -> Nanos {
        self.now
    }

    pub fn numbers(&self) -> std::ops::Range<usize> {
        0..self.places.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Host> {
        self.numbers().map(|number| &self[number])
    }

    pub fn run_until(&mut self, end: Nanos) {
        // The lab may have made hosts send something since the last window.
        let sent = self.groups.iter_mut().flat_map(|group| &mut group.hosts).flat_map(|host| host.outbox.drain(..));
        let mut parcels: Vec<Parcel> = sent.collect();
        loop {
            parcels.drain(..).for_each(|Parcel { to, at, event }| self[to].schedule(at, event));
            if self.now >= end {
                return;
            }
            self.now = end.min(self.now.saturating_add(self.group_window));
            let groups = self.groups.par_iter_mut().with_max_len(1).enumerate();
            groups.for_each(|(number, group)| group.run_until(self.now, number, &self.places));
            self.groups.iter_mut().for_each(|group| parcels.append(&mut group.outbox));
        }
    }
}

impl Group {
    fn run_until(&mut self, end: Nanos, number: usize, places: &[Place]) {
        let (mut due_at, mut parcels): (Vec<Nanos>, _) = (self.hosts.iter().map(Host::due_at).collect(), Vec::new());
        while let Some(first) = due_at.iter().copied().min().filter(|first| *first < end) {
            let window_end = end.min(first + Atlas::least_delay());
            let hosts = self.hosts.iter_mut().zip(&mut due_at);
            let mut due: Vec<_> = hosts.filter(|(_, due_at)| **due_at < window_end).collect();
            let run = |(host, due_at): &mut (&mut Host, &mut Nanos)| **due_at = host.run_until(window_end);
            if due.len() < PARALLEL_HOSTS {
                due.iter_mut().for_each(run);
            } else {
                due.par_iter_mut().with_min_len(PARALLEL_HOSTS / 4).for_each(run);
            }
            due.into_iter().for_each(|(host, _)| parcels.append(&mut host.outbox));
            for parcel in parcels.drain(..) {
                match places[parcel.to] {
                    Place { group, host } if group == number => {
                        due_at[host] = due_at[host].min(parcel.at);
                        self.hosts[host].schedule(parcel.at, parcel.event);
                    }
                    _ => self.outbox.push(parcel),
                }
            }
        }
    }
}

impl Index<usize> for Hosts {
    type Output = Host;

    fn index(&self, number: usize) -> &Host {
        let Place { group, host } = self.places[number];
        &self.groups[group].hosts[host]
    }
}

impl IndexMut<usize> for Hosts {
    fn index_mut(&mut self, number: usize) -> &mut Host {
        let Place { group, host } = self.places[number];
        &mut self.groups[group].hosts[host]
    }
}
