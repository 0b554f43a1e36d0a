//! The simulated cluster, as a [`Site`]. Sleeping is what moves its time.

use std::{
    ops::Range,
    sync::{Arc, MutexGuard},
    time::Duration,
};

use anyhow::{Result, ensure};
use rayon::prelude::*;
use tidewater_client::Verifier;
use tidewater_inbox::{Action as Order, Outcome, Page, Query, Request};
use tidewater_node::Core;
use tidewater_rules::{Block, Header, Offence, Segment, Slot};

use super::{MS, Nanos, Simulation, world::World};
use crate::{
    chain::Sighting,
    check::{Stretch, after},
    cluster::{Node, Wanted},
    load::{self, Offer},
    record::PATIENCE_US,
    scenario::Action,
    site::{CATCH_UP, Pending, SettledRun, Site, Word},
    wrapped::Note,
};

const POLL: Nanos = 100 * MS;

impl Simulation {
    pub(super) fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock().unwrap()
    }

    pub(super) fn host_of(&self, node: &Node) -> usize {
        self.atlas.host_at(node.address).expect("every node has a host")
    }

    /// `None` if the node is down.
    pub(super) fn inspect<R>(&self, node: &Node, look: impl FnOnce(&Core) -> R) -> Option<R> {
        let hosts = &mut self.world().hosts;
        let now = hosts.now();
        hosts[self.host_of(node)].inspect(now, look)
    }
}

impl World {
    /// Runs until `done` holds, or for `patience`.
    fn wait_for(&mut self, patience: Nanos, mut done: impl FnMut(&mut World) -> bool) {
        let deadline = self.now().saturating_add(patience);
        while !done(self) && self.now() < deadline {
            self.run_until(self.now() + POLL);
        }
    }

    /// The headers of the fragments that hold `entries`, as far as a node has them as settled.
    pub(super) fn settled_headers(&self, host: usize, entries: Range<u64>) -> Vec<Header> {
        let storage = self.hosts[host].installation.storage.lock().unwrap();
        let log = &storage.disk.log;
        let headers = log[log.partition_point(|fragment| fragment.header().end_index() <= entries.start)..].iter();
        let wanted = |header: &Header| header.first_index < entries.end && header.position() <= storage.settled;
        headers.map(|fragment| fragment.header().header).take_while(wanted).collect()
    }
}

impl Site for Simulation {
    fn now_us(&self) -> u64 {
        self.world().now().saturating_sub(self.origin) / 1_000
    }

    fn sleep_until(&self, run_us: u64) {
        self.world().run_until(self.origin + run_us * 1_000);
    }

    fn set(&self, node: &str, wanted: Wanted) {
        self.world().set(self.atlas.host_named(node), wanted);
    }

    fn harm(&self, node: &str, action: Action, _: u64) {
        self.world().harm(self.atlas.host_named(node), action);
    }

    /// A simulated disk knows a kill from a loss of power.
    fn write_through(&self, _: &str) {}

    fn snapshot(&self, node: &str) {
        self.world().snapshot(self.atlas.host_named(node));
    }

    fn errors(&self) -> Vec<String> {
        Vec::new()
    }

    fn deaths(&self) -> Vec<String> {
        self.world().deaths.clone()
    }

    fn look(&self, nodes: &[&Node], ask_ledger: bool, _: Duration) -> Sighting {
        let world = &mut *self.world();
        let (now, schedule) = (world.now(), &world.replicas.ledger.schedule);
        let mut sighting =
            Sighting { ledger_leader: world.replicas.leader().filter(|_| ask_ledger), ..Sighting::default() };
        for node in nodes {
            let host = &mut world.hosts[self.host_of(node)];
            sighting.slot = sighting.slot.max(host.inspect(now, |core| core.status().slot));
            for note in &host.installation.diary.lock().unwrap().notes {
                if let Note::Proof(_, offence) = note {
                    sighting.convicted.extend(offence.offender(schedule));
                }
            }
        }
        sighting
    }

    fn troubles(&self) -> Vec<(String, Slot, Option<String>)> {
        let trouble = |node: &Node| {
            let status = self.inspect(node, Core::status)?;
            (!status.ready || status.waiting_for.is_some())
                .then(|| (node.name.clone(), status.slot, status.waiting_for))
        };
        self.layout.gateways().filter_map(trouble).collect()
    }

    fn notes(&self, node: &Node) -> Vec<Note> {
        let (world, host) = (self.world(), self.host_of(node));
        let hosts = [host, self.atlas.twin_of(host)].into_iter().filter(|host| *host < self.atlas.hosts);
        hosts.flat_map(|host| world.hosts[host].installation.diary.lock().unwrap().notes.clone()).collect()
    }

    fn send_one(&self, offer: Offer) -> Vec<load::Outcome> {
        let host = self.add_lane(&self.setting(false), vec![offer]);
        let mut world = self.world();
        world.wait_for(Nanos::MAX, |world| world.hosts[host].clients.are_done());
        world.hosts[host].clients.take_outcomes().collect()
    }

    fn hand_in(&self, gateway: &Node, offence: Arc<Offence>) {
        let hosts = &mut self.world().hosts;
        let now = hosts.now();
        hosts[self.host_of(gateway)].tell(now, |core| core.report_offence(offence));
    }

    fn ask_for_settled(&self, nodes: &[&Node], index: u64) -> Vec<Word> {
        let word = |world: &World, node| world.settled_headers(self.host_of(node), index..index + 1).pop().map(Ok);
        let mut world = self.world();
        world.wait_for(CATCH_UP.as_nanos() as Nanos, |world| nodes.iter().all(|node| word(world, node).is_some()));
        nodes.iter().map(|node| word(&world, node)).collect()
    }

    fn read_node(&self, node: &Node, entries: Range<u64>) -> Result<Vec<Vec<Header>>> {
        let headers = self.world().settled_headers(self.host_of(node), entries.clone());
        ensure!(headers.last().is_some_and(|last| last.end_index() >= entries.end), "it lacks settled entries");
        Ok(vec![headers])
    }

    fn verifier(&self) -> &Verifier {
        &self.verifier
    }

    fn blocks(&self) -> Vec<(u64, Block)> {
        self.world()
            .replicas
            .blocks
            .iter()
            .map(|(at, block)| (at.saturating_sub(self.origin) / 1_000, *block))
            .collect()
    }

    fn latest(&self) -> Option<Block> {
        self.world().replicas.latest().copied()
    }

    fn ask_ledger(&self, query: Query) -> Result<(Block, Page)> {
        self.world().replicas.query(query)
    }

    fn submit(&self, request: Request) -> Result<Outcome> {
        let world = &mut *self.world();
        world.replicas.submit(request, world.hosts.now())
    }

    fn order(&self, node: &Node, order: Order) -> Pending<'_> {
        let key = node.key.clone();
        let attempt = move |world: &mut World| world.replicas.order(&key, order.clone(), world.hosts.now()).map(drop);
        let mut world = self.world();
        let outcome = world.replicas.leader().map(|_| attempt(&mut world));
        // An order that finds the ledger down is given again when its outcome is asked for.
        Box::new(move || {
            outcome.unwrap_or_else(|| {
                let mut world = self.world();
                world.wait_for(PATIENCE_US * 1_000, |world| world.replicas.leader().is_some());
                attempt(&mut world)
            })
        })
    }

    fn settled_from(&self, index: u64) -> Result<SettledRun> {
        let promise = self.world().replicas.ledger.settled_promise(index);
        ensure!(promise.is_some(), "the ledger lacks a settled entry");
        Ok(Box::new(move |wanted| promise.as_ref().filter(|_| wanted == index).cloned()))
    }

    fn read_ledger(&self, parent: Header, block: &Block) -> Result<Vec<Stretch>> {
        let mut positions = after(parent.position())..after(block.tip.position);
        let mut batches: Vec<Segment> = Vec::new();
        while let Some(batch) = self.world().replicas.batch_from(positions.start).filter(|_| !positions.is_empty()) {
            positions.start = after(batch.certificates[0].position());
            batches.push(batch);
        }
        let schedule = self.schedule();
        Ok(batches.par_iter().map(|batch| Stretch::new(batch, &schedule)).collect())
    }
}
