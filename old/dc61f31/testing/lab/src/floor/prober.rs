//! The probes of one host's gateways, with no I/O and no clock.
//!
//! The prober applies the scenario's delay and loss itself: the sender draws a message's fate, and the receiver holds it
//! for its delay. A message is repeated until it is acknowledged. Acknowledgements meet only the real network, so that
//! the probe repeats little but what was lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{Rng, rngs::Xoshiro256PlusPlus};
use tidewater_netem::model::Link;

use super::{Floor, LEAD_US, PATIENCE_US};
use crate::{
    load::seeded,
    scenario::{Network, Scenario},
};

const REPEAT_US: u64 = 2_000;
/// Beside the traffic, a message that has left waits this long for its acknowledgement. Where the machines' own network has the
/// distance, repeats within a round trip would be a third of all that a leader's machine sends and gets.
const UNANSWERED_US: u64 = 50_000;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Probe {
    /// In probe time. No two probes have the same.
    pub due_us: u64,
    pub origin: u16,
    pub leader: u16,
    pub witnesses: Vec<u16>,
    /// How many of them have to answer.
    pub receipts: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Leg {
    Forward,
    Spread,
    Answer,
}

/// One message of one probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Hop {
    due_us: u64,
    leg: Leg,
    from: u16,
    to: u16,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Datagram {
    Message { hop: Hop, probe: Probe, delay_us: u64 },
    Acknowledgement(Hop),
    Synced { witness: u16, probe: Probe },
}

/// What a prober asks of its host.
#[derive(Debug)]
pub enum Task {
    /// Give this to the prober of gateway `to`, with none of the scenario's delay or loss.
    Send { to: u16, datagram: Vec<u8> },
    /// Write and sync on this gateway's disk, and then give `datagram` back to this prober.
    Sync { gateway: u16, datagram: Vec<u8> },
}

enum Timer {
    Repeat(Hop, Probe),
    Arrive(Hop, Probe),
}

pub struct Prober {
    link_seeds: Xoshiro256PlusPlus,
    network: Network,
    /// Of each gateway.
    zones: Vec<usize>,
    /// By time, then by the order in which they were set.
    timers: BTreeMap<(u64, u64), Timer>,
    timers_set: u64,
    /// Each has a link of its own, since other traffic moves a real one to a new state between two probes.
    unacknowledged: BTreeMap<Hop, Link>,
    arrived: BTreeSet<Hop>,
    /// How many answers each open probe of this host still needs.
    open: BTreeMap<u64, u16>,
    tasks: Vec<Task>,
    floor: Floor,
}

fn encode(datagram: &Datagram) -> Vec<u8> {
    borsh::to_vec(datagram).expect("a vector takes any value")
}

impl Prober {
    pub fn new(scenario: &Scenario, zones: Vec<usize>) -> Prober {
        Prober {
            link_seeds: seeded(scenario.seed, "lab probe links", 0),
            network: scenario.network.clone(),
            zones,
            timers: BTreeMap::new(),
            timers_set: 0,
            unacknowledged: BTreeMap::new(),
            arrived: BTreeSet::new(),
            open: BTreeMap::new(),
            tasks: Vec::new(),
            floor: Floor::default(),
        }
    }

    /// Starts a probe whose origin is on this host.
    pub fn start(&mut self, now_us: u64, probe: Probe) {
        self.open.insert(probe.due_us, probe.receipts);
        self.send(now_us, Leg::Forward, probe.origin, probe.leader, probe);
    }

    pub fn receive(&mut self, now_us: u64, datagram: &[u8]) {
        match borsh::from_slice(datagram) {
            Ok(Datagram::Message { hop, probe, delay_us }) => {
                let datagram = encode(&Datagram::Acknowledgement(hop));
                self.tasks.push(Task::Send { to: hop.from, datagram });
                self.set(now_us.saturating_add(delay_us), Timer::Arrive(hop, probe));
            }
            Ok(Datagram::Acknowledgement(hop)) => _ = self.unacknowledged.remove(&hop),
            Ok(Datagram::Synced { witness, probe }) => self.send(now_us, Leg::Answer, witness, probe.origin, probe),
            Err(_) => {}
        }
    }

    /// Fires the timers that are due, and returns what the host has to do.
    pub fn poll(&mut self, now_us: u64) -> Vec<Task> {
        self.give_up_before(now_us.saturating_sub(PATIENCE_US));
        while let Some(timer) = self.timers.first_entry().filter(|timer| timer.key().0 <= now_us) {
            match timer.remove() {
                Timer::Repeat(hop, probe) => self.attempt(now_us, hop, probe),
                Timer::Arrive(hop, probe) if self.arrived.insert(hop) => self.arrive(now_us, hop, probe),
                Timer::Arrive(..) => {}
            }
        }
        std::mem::take(&mut self.tasks)
    }

    /// When to poll next if nothing comes.
    pub fn deadline_us(&self) -> Option<u64> {
        self.timers.first_key_value().map(|((at_us, _), _)| *at_us)
    }

    /// Probes that are still open count as endless.
    pub fn finish(mut self) -> Floor {
        self.give_up_before(u64::MAX);
        self.floor
    }

    fn set(&mut self, at_us: u64, timer: Timer) {
        self.timers_set += 1;
        self.timers.insert((at_us, self.timers_set), timer);
    }

    fn send(&mut self, now_us: u64, leg: Leg, from: u16, to: u16, probe: Probe) {
        let hop = Hop { due_us: probe.due_us, leg, from, to };
        if from == to {
            return self.set(now_us, Timer::Arrive(hop, probe));
        }
        self.unacknowledged.insert(hop, Link::new(self.link_seeds.next_u64() ^ hop.due_us));
        self.attempt(now_us, hop, probe);
    }

    fn attempt(&mut self, now_us: u64, hop: Hop, probe: Probe) {
        let Hop { from, to, .. } = hop;
        let (Some(from_zone), Some(to_zone)) = (self.zones.get(usize::from(from)), self.zones.get(usize::from(to)))
        else {
            return;
        };
        let one_way = self.network.round_trip(*from_zone, *to_zone) / 2;
        let Some(link) = self.unacknowledged.get_mut(&hop) else { return };
        let fate = link.fates(Duration::from_micros(now_us), &self.network.conditions(0)).next();
        let delay = fate.and_then(|fate| fate.delay);
        if let Some(delay) = delay {
            let message =
                Datagram::Message { hop, probe: probe.clone(), delay_us: (one_way + delay).as_micros() as u64 };
            self.tasks.push(Task::Send { to, datagram: encode(&message) });
        }
        let wait_us = if delay.is_some() && hop.due_us >= LEAD_US { UNANSWERED_US } else { REPEAT_US };
        self.set(now_us + wait_us, Timer::Repeat(hop, probe));
    }

    fn arrive(&mut self, now_us: u64, hop: Hop, probe: Probe) {
        match hop.leg {
            Leg::Forward => {
                for witness in &probe.witnesses {
                    self.send(now_us, Leg::Spread, hop.to, *witness, probe.clone());
                }
            }
            Leg::Spread => {
                let datagram = encode(&Datagram::Synced { witness: hop.to, probe });
                self.tasks.push(Task::Sync { gateway: hop.to, datagram });
            }
            Leg::Answer => match self.open.get_mut(&probe.due_us) {
                Some(needed) if *needed > 1 => *needed -= 1,
                Some(_) => self.end(probe.due_us, Some(now_us.saturating_sub(probe.due_us))),
                None => {}
            },
        }
    }

    fn end(&mut self, due_us: u64, wait_us: Option<u64>) {
        self.open.remove(&due_us);
        if due_us < LEAD_US { &mut self.floor.before } else { &mut self.floor.beside }.add_wait(wait_us);
    }

    fn give_up_before(&mut self, due_us: u64) {
        while let Some(oldest) = self.open.keys().next().copied().filter(|oldest| *oldest < due_us) {
            self.end(oldest, None);
        }
        let first_kept = Hop { due_us, leg: Leg::Forward, from: 0, to: 0 };
        self.unacknowledged = self.unacknowledged.split_off(&first_kept);
        self.arrived = self.arrived.split_off(&first_kept);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::small;

    /// Probes among eight gateways in zones of their own, on machines that take no time but 500 µs for a sync.
    fn floor(settings: &[&str]) -> Floor {
        let scenario = small("", &[&["cluster.zones=8", "network.zone_rtt_ms=10"], settings].concat()).unwrap();
        let (mut prober, mut syncs) = (Prober::new(&scenario, (0..8).collect()), Vec::<(u64, Vec<u8>)>::new());
        for now_us in (0..LEAD_US + PATIENCE_US).step_by(500) {
            if now_us % 10_000 == 0 && now_us < LEAD_US {
                let probe = Probe { due_us: now_us, origin: 0, leader: 1, witnesses: (2..8).collect(), receipts: 4 };
                prober.start(now_us, probe);
            }
            syncs.extract_if(.., |sync| sync.0 <= now_us).for_each(|sync| prober.receive(now_us, &sync.1));
            while let tasks = prober.poll(now_us)
                && !tasks.is_empty()
            {
                for task in tasks {
                    match task {
                        Task::Send { datagram, .. } => prober.receive(now_us, &datagram),
                        Task::Sync { datagram, .. } => syncs.push((now_us + 500, datagram)),
                    }
                }
            }
        }
        prober.finish()
    }

    #[test]
    fn a_calm_floor_is_three_legs_and_a_sync() {
        let floor = floor(&[]);
        assert_eq!(
            (floor.before.count(), floor.quantile_ms(0.01), floor.quantile_ms(1.0)),
            (1000, Some(15.5), Some(15.5))
        );
    }

    #[test]
    fn beside_the_traffic_nothing_is_repeated_while_it_crosses_a_real_distance() {
        let mut prober = Prober::new(&small("", &[]).unwrap(), vec![0; 8]);
        prober.start(LEAD_US, Probe { due_us: LEAD_US, origin: 0, leader: 1, witnesses: vec![2], receipts: 1 });
        assert_eq!((0..20).map(|ms| prober.poll(LEAD_US + ms * 1_000).len()).sum::<usize>(), 1);
    }

    #[test]
    fn each_loss_costs_a_repeat() {
        let p99 = |setting| floor(&["network.loss_percent=20", setting]).quantile_ms(0.99).unwrap();
        let (single, bursts) = (p99("network.loss_burst=1"), p99("network.loss_burst=4"));
        assert!((19.5..26.0).contains(&single) && bursts > single + 8.0, "{single} and {bursts}");
        assert_eq!(floor(&["network.loss_percent=100"]).quantile_ms(0.5), None);
    }
}
