//! Stands in for a node's link to the ledger, which is asynchronous code on QUIC. It does what that does, at the same
//! times and over the same line: it follows blocks, posts batches, hands in proofs and votes, and fetches what the node lacks.

use std::{ops::Range, sync::Arc};

use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use tidewater_inbox::{Action as Order, Request, StallRequest, Standing};
use tidewater_ledger_client::Direction;
use tidewater_node::Role;
use tidewater_rules::{ArmedSlots, Offence, Position, Post, Segment, Slot};
use tidewater_settle::Update;

use super::{
    MS, Nanos,
    commons::private_copy,
    costs::Unit,
    hosts::Hosts,
    replicas::{Replicas, in_touch, unix_ms},
    step::{Charged, charge},
};

/// A follower within this many slots of the settled log leaves catching up to its peers, while its log grows.
const NEAR_SLOTS: u64 = 16;
/// How long a node has to take in a batch.
const PATIENCE: Nanos = 5_000 * MS;

/// Bytes on their way from one host to another.
struct Transfer {
    from: usize,
    to: usize,
    /// What each end's stream will have carried when they are through.
    sent_at: u64,
    received_at: u64,
}

impl Transfer {
    fn start(hosts: &mut Hosts, from: usize, to: usize, bytes: usize) -> Transfer {
        let now = hosts.now();
        // What the network loses is sent again.
        let arriving = (1.0 - hosts.atlas.surroundings.network.loss_percent / 100.0).max(1e-6);
        let sent_at = hosts[from].lines.stream(now, Direction::Out, (bytes as f64 / arriving) as u64);
        Transfer { from, to, sent_at, received_at: hosts[to].lines.stream(now, Direction::In, bytes as u64) }
    }

    fn is_broken(&self, hosts: &Hosts) -> bool {
        !in_touch(&hosts[self.from], &hosts[self.to])
    }

    fn is_through(&self, hosts: &Hosts) -> bool {
        hosts[self.from].lines.streamed(Direction::Out) >= self.sent_at
            && hosts[self.to].lines.streamed(Direction::In) >= self.received_at
    }
}

struct Upload {
    slot: Slot,
    batch: Segment,
    transfer: Transfer,
}

#[derive(Default)]
enum CatchUp {
    #[default]
    Idle,
    /// The node lacks settled fragments, and gives its peers until then. It had so many entries when it began to wait.
    Waiting {
        until: Nanos,
        entries: Option<u64>,
    },
    Fetching(Segment, Transfer),
    /// The node has been given a batch that ends here.
    Storing {
        end: Position,
        until: Nanos,
    },
}

/// One process's link.
pub struct Settling {
    host: usize,
    pub life: u32,
    height: u64,
    slashings_told: usize,
    /// Each with the time at which it is handed in.
    reports: Vec<(Nanos, Arc<Offence>)>,
    /// It takes a round to come back.
    listed: Option<ArmedSlots>,
    upload: Option<Upload>,
    catch_up: CatchUp,
    rng: Xoshiro256PlusPlus,
}

impl Settling {
    pub fn new(host: usize, life: u32, rng: Xoshiro256PlusPlus) -> Settling {
        let (reports, listed, upload, catch_up) = Default::default();
        Settling { host, life, height: 0, slashings_told: 0, reports, listed, upload, catch_up, rng }
    }

    fn scattered(&mut self, now: Nanos, ms: Range<u64>) -> Nanos {
        now + self.rng.random_range(ms) * MS
    }

    pub fn tend(&mut self, hosts: &mut Hosts, replicas: &mut Replicas) {
        let (now, gateway) = (hosts.now(), hosts[self.host].role() == Role::Gateway);
        for offence in std::mem::take(&mut hosts[self.host].offences) {
            let at = self.scattered(now, if gateway { 0..1_000 } else { 2_000..10_000 });
            self.reports.push((at, offence));
        }
        if let Some(list) = self.listed.take() {
            hosts[self.host].tell(now, |core| core.hear_ledger(Update::Listed(list)));
        }
        let unlisted = hosts[self.host].unlisted.take();
        self.upload.take_if(|upload| upload.transfer.is_broken(hosts));
        // Reads go to any replica, and nodes spread over them.
        let in_turn = replicas.hosts.clone().cycle().skip(self.host % replicas.hosts.len()).take(replicas.hosts.len());
        let Some(source) = in_turn.into_iter().find(|replica| in_touch(&hosts[self.host], &hosts[*replica])) else {
            return;
        };
        self.follow(hosts, replicas);
        self.catch_up(hosts, replicas, source);
        if let Some(leader) = replicas.leader().filter(|leader| in_touch(&hosts[self.host], &hosts[*leader])) {
            let reporter = hosts[self.host].installation.key.public();
            for (_, offence) in self.reports.extract_if(.., |(at, _)| *at <= now) {
                // All but the first are refused.
                _ = replicas.submit(Request::Report { offence, reporter }, now);
            }
            if let Some(votes) = unlisted {
                _ = replicas.submit(Request::Stall(StallRequest::Post(Post::Armed(votes))), now);
                self.listed = replicas.ledger.state.board(None).and_then(|board| board.armed);
            }
            if gateway {
                self.post(hosts, replicas, leader);
            }
        }
    }

    fn follow(&mut self, hosts: &mut Hosts, replicas: &mut Replicas) {
        let (now, state) = (hosts.now(), &replicas.ledger.state);
        if std::mem::replace(&mut self.height, state.height()) == state.height() {
            return;
        }
        let (host, schedule) = (&mut hosts[self.host], &replicas.ledger.schedule);
        if host.installation.schedule.end_slot() < schedule.end_slot() {
            host.installation.schedule = schedule.clone();
            let update = Update::Schedule(schedule.clone().with_scheme(&Charged));
            host.tell(now, |core| core.hear_ledger(update));
        }
        if std::mem::replace(&mut self.slashings_told, state.slashings().count()) != self.slashings_told {
            for proof in state.slashings().filter_map(|slashing| state.proof(slashing.gateway)).cloned() {
                host.tell(now, |core| core.hear_ledger(Update::Offence(proof)));
            }
        }
        let mut storage = host.installation.storage.lock().unwrap();
        storage.settled = replicas.settled_position();
        let key = &host.installation.key;
        if state.gateway_of(&key.public()).is_some_and(|gateway| gateway.standing == Standing::Absent)
            && storage.disk.checkpoint().position() >= storage.settled
        {
            // It tries again after the next block.
            _ = replicas.order(key, Order::Rejoin, now);
        }
    }

    fn catch_up(&mut self, hosts: &mut Hosts, replicas: &Replicas, source: usize) {
        let (now, tip, gateway) = (hosts.now(), replicas.settled_position(), hosts[self.host].role() == Role::Gateway);
        let storage = hosts[self.host].installation.storage.clone();
        let storage = storage.lock().unwrap();
        let own = storage.disk.checkpoint().position();
        let fetch = |hosts: &mut Hosts, host| {
            replicas.batch_from(Position { sequence: own.sequence + 1, ..own }).map_or(CatchUp::Idle, |batch| {
                let transfer = Transfer::start(hosts, source, host, batch.size());
                CatchUp::Fetching(batch, transfer)
            })
        };
        self.catch_up = match std::mem::take(&mut self.catch_up) {
            _ if own >= tip => CatchUp::Idle,
            CatchUp::Idle => CatchUp::Waiting { until: self.scattered(now, 200..400), entries: None },
            waiting @ CatchUp::Waiting { until, .. } if now < until => waiting,
            CatchUp::Waiting { entries: None, .. } if !gateway && tip.slot <= own.slot + NEAR_SLOTS => {
                CatchUp::Waiting { until: self.scattered(now, 1_500..2_500), entries: Some(storage.saved_entries()) }
            }
            CatchUp::Waiting { entries: Some(before), .. } if storage.saved_entries() > before => CatchUp::Idle,
            CatchUp::Waiting { .. } => fetch(hosts, self.host),
            CatchUp::Fetching(_, transfer) if transfer.is_broken(hosts) => CatchUp::Idle,
            CatchUp::Fetching(mut batch, transfer) if transfer.is_through(hosts) => {
                let end = batch.certificates[0].position();
                hosts[self.host].tell(now, move |core| {
                    charge(Unit::DecodedByte, batch.size());
                    if gateway {
                        batch.fragments.iter_mut().for_each(|fragment| *fragment = private_copy(fragment));
                    }
                    core.hear_ledger(Update::Segment(batch));
                });
                CatchUp::Storing { end, until: now + PATIENCE }
            }
            CatchUp::Storing { end, .. } if own >= end => fetch(hosts, self.host),
            CatchUp::Storing { until, .. } if now >= until => CatchUp::Idle,
            under_way => under_way,
        };
    }

    /// A gateway posts all through the slot after each of its own that it has not declined, by the ledger's clock.
    fn post(&mut self, hosts: &mut Hosts, replicas: &mut Replicas, leader: usize) {
        let now = hosts.now();
        if let Some(Upload { slot, batch, .. }) = self.upload.take_if(|upload| upload.transfer.is_through(hosts)) {
            let bytes = batch.size();
            if replicas.post(&hosts[self.host].installation.key, slot, batch, now).is_ok() {
                for other in replicas.hosts.clone().filter(|other| *other != leader) {
                    Transfer::start(hosts, leader, other, bytes);
                }
            }
        }
        let (installation, tip) = (&hosts[self.host].installation, replicas.ledger.state.tip().position());
        let schedule = &installation.schedule;
        let slot = schedule.genesis().slot_at(unix_ms(now)).saturating_sub(1);
        let leads = schedule.duty(slot).and_then(|duty| schedule.key(duty.leader)) == Ok(installation.key.public());
        if leads && installation.storage.lock().unwrap().declined != Some(slot) && self.upload.is_none() {
            let batch =
                installation.storage.lock().unwrap().batch_after(tip, installation.config.settlement.batch_bytes);
            if !batch.fragments.is_empty() {
                let transfer = Transfer::start(hosts, self.host, leader, batch.size());
                self.upload = Some(Upload { slot, batch, transfer });
            }
        }
    }
}
