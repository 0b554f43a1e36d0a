//! Playing a scenario's faults.
//!
//! Every host works out the whole timetable and the same targets, and acts on its own nodes.

mod history;
mod progress;
mod target;

use std::{collections::BTreeSet, sync::Mutex, time::Duration};

use anyhow::{Context, Result};
pub use history::{Fired, History};
pub use progress::too_few_nodes;
use rand::Rng;
use target::Scene;
use tidewater_inbox::Action as Order;
use tidewater_node::Role;

use crate::{
    chain::Chain,
    clock::Clock,
    cluster::{Keepers, Layout, Node, Wanted},
    load::seeded,
    scenario::{Action, Firing, Target},
};

/// Targets are chosen this long before their fault fires.
const AIM_US: u64 = 60_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Undo(usize, usize),
    Snapshot,
    Aim(u64),
    Fire,
}

pub struct Player<'a> {
    pub layout: &'a Layout,
    pub keepers: &'a Keepers,
    pub chain: &'a Chain,
    pub clock: Clock,
    /// The gateway with the most traffic.
    pub busiest: usize,
    pub history: &'a Mutex<History>,
    /// Called after each change.
    pub changed: &'a (dyn Fn(&Fired) + Sync),
}

impl Player<'_> {
    /// Fires and undoes faults until measured time is over, and then undoes at once the rest of those that have an end.
    /// Returns why some did not fire.
    pub fn play(&self) -> Vec<String> {
        crate::system::make_thread_punctual();
        let (scenario, timetable) = (&self.layout.scenario, self.layout.scenario.timetable());
        let end_us = timetable.last().map_or(0, |last| last.at_us + 1).max(scenario.measured().end);
        let mut steps = BTreeSet::from([(scenario.measured().start, Step::Snapshot)]);
        for firing in &timetable {
            steps.insert((firing.at_us.saturating_sub(AIM_US), Step::Aim(firing.at_us)));
            steps.insert((firing.at_us, Step::Fire));
            let until_us = firing.until_us.map(|until_us| until_us.clamp(firing.at_us + 1, end_us));
            steps.extend(until_us.map(|until_us| (until_us, Step::Undo(firing.fault, firing.round))));
        }
        let (mut aimed, mut failures) = (Vec::new(), Vec::new());
        for (n, fault) in scenario.faults.iter().enumerate() {
            if fault.at_s >= scenario.duration_s {
                failures.push(format!("fault {} is due after the end of the run", n + 1));
            }
        }
        std::thread::scope(|scope| {
            let mut orders = Vec::new();
            for (at_us, step) in steps {
                self.clock.sleep_until(at_us);
                match step {
                    Step::Snapshot => self.snapshot(),
                    Step::Aim(fire_us) => aimed.extend(self.aim(&timetable, fire_us, &mut failures)),
                    Step::Fire => {
                        for fired in self.fire(aimed.extract_if(.., |fired| fired.at_us == at_us).collect()) {
                            orders.extend(
                                self.local(&fired)
                                    .filter(|_| fired.action.changes_the_set())
                                    .map(|node| scope.spawn(move || self.change_the_set(node, fired.action))),
                            );
                        }
                    }
                    Step::Undo(fault, round) => self.undo(fault, round),
                }
            }
            let errors = orders.into_iter().filter_map(|order| order.join().expect("an order does not panic").err());
            failures.extend(errors.map(|error| format!("{error:#}")));
        });
        failures
    }

    fn local(&self, fired: &Fired) -> impl Iterator<Item = &Node> {
        let nodes = fired.nodes.clone();
        self.layout.nodes.iter().filter(move |node| node.is_local() && nodes.contains(&node.name))
    }

    fn snapshot(&self) {
        let rollbacks = || self.layout.scenario.faults.iter().filter(|fault| fault.action == Action::Rollback);
        for node in self.layout.nodes.iter().filter(|node| rollbacks().any(|fault| fault.target.can_be(node.role))) {
            self.keepers.snapshot(&node.name);
        }
    }

    /// Chooses the targets of all that fire at `at_us`, from one look at the cluster.
    fn aim(&self, timetable: &[Firing], at_us: u64, failures: &mut Vec<String>) -> Vec<Fired> {
        let (scenario, history) = (&self.layout.scenario, self.history.lock().unwrap().clone());
        let firings: Vec<&Firing> = timetable.iter().filter(|firing| firing.at_us == at_us).collect();
        let wants_ledger = firings.iter().any(|firing| scenario.faults[firing.fault].target == Target::LedgerLeader);
        let time = Duration::from_micros(AIM_US * 2 / 3);
        let sighting = self.chain.look(self.layout, &history, wants_ledger, time);
        let schedule = self.chain.schedule();
        let scene = Scene::new(self.layout, &schedule, &history, sighting, self.clock.unix_ms(at_us), self.busiest);
        let mut aimed = Vec::new();
        for &Firing { fault: n, round, .. } in firings {
            let fault = &scenario.faults[n];
            let nodes = scene.choose(fault, round, &mut seeded(scenario.seed, "lab targets", (n << 32 | round) as u64));
            if nodes.is_empty() {
                failures.push(format!("fault {} found no {} to {}", n + 1, fault.target, fault.action));
                continue;
            }
            if fault.action.ends_process()
                && fault.action != Action::PowerLoss
                && scenario.has_action(Action::PowerLoss)
            {
                nodes.iter().for_each(|node| self.keepers.write_through(node));
            }
            let (action, target, slot) = (fault.action, fault.target, scene.slot);
            aimed.push(Fired { fault: n, round, action, target, nodes, slot, at_us, ended_us: None });
        }
        aimed
    }

    fn fire(&self, mut faults: Vec<Fired>) -> Vec<Fired> {
        for fired in &mut faults {
            fired.at_us = self.clock.now_us();
            fired.ended_us = fired.action.changes_the_set().then_some(fired.at_us);
        }
        self.history.lock().unwrap().0.extend(faults.iter().cloned());
        faults.iter().for_each(|fired| self.apply(fired));
        for fired in &faults {
            let mut rng = seeded(self.layout.scenario.seed, "lab damage", (fired.fault << 32 | fired.round) as u64);
            for node in fired.nodes.iter().filter(|_| fired.action.harms_disk()) {
                self.keepers.harm(node, fired.action, rng.next_u64());
            }
            (self.changed)(fired);
        }
        faults
    }

    fn undo(&self, fault: usize, round: usize) {
        let mut history = self.history.lock().unwrap();
        let Some(fired) = history.0.iter_mut().find(|fired| (fired.fault, fired.round) == (fault, round)) else {
            return;
        };
        fired.ended_us = Some(self.clock.now_us());
        let fired = fired.clone();
        drop(history);
        self.apply(&fired);
        (self.changed)(&fired);
    }

    /// Tells the nodes that a fault's start or end concerns what is now in force on them.
    fn apply(&self, fired: &Fired) {
        let history = self.history.lock().unwrap();
        let isolations = history.0.iter().filter(|other| other.action == Action::Isolate && other.ended_us.is_none());
        let isolated: BTreeSet<&String> = isolations.flat_map(|other| &other.nodes).collect();
        let others = isolated.iter().copied().filter(|_| fired.action == Action::Isolate);
        for node in fired.nodes.iter().chain(others) {
            let isolated = isolated.iter().filter(|_| isolated.contains(node)).map(|name| name.to_string()).collect();
            self.keepers.set(node, Wanted { actions: history.active(node), isolated });
        }
    }

    fn change_the_set(&self, node: &Node, action: Action) -> Result<()> {
        let order = match action {
            Action::Join => Order::Register {
                stake: self.layout.genesis.stake,
                name: node.name.clone(),
                zone: self.layout.zones[node.zone].clone(),
                address: node.address.to_string(),
                api: node.rpc.url(),
            },
            _ => Order::Leave,
        };
        anyhow::ensure!(node.role == Role::Gateway, "{} is not a gateway, and cannot {action}", node.name);
        self.chain.order(&node.key, order).with_context(|| format!("{} could not {action}", node.name))
    }
}
