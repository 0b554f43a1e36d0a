//! Playing a scenario's faults.
//!
//! Every host works out the whole timetable and the same targets, and acts on its own nodes.

mod history;
mod progress;
mod stutter;
mod target;

use std::{collections::BTreeSet, sync::Mutex, time::Duration};

use anyhow::Context;
#[cfg(test)]
pub use history::tests;
pub use history::{Fired, History};
pub use progress::too_few_nodes;
use rand::Rng;
pub use stutter::Stutter;
use target::Scene;
use tidewater_inbox::Action as Order;
use tidewater_node::Role;
use tidewater_rules::{LATEST_RULES, Terms};

use crate::{
    clock::Clock,
    cluster::{Layout, Node},
    load::seeded,
    scenario::{Action, Firing, Target},
    site::{Pending, Site},
};

/// Targets are chosen this long before their fault fires.
const AIM_US: u64 = 60_000;
/// How many nodes are asked which slot is running.
const LOOKOUTS: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Undo(usize, usize),
    Snapshot,
    Aim(u64),
    Fire,
}

pub struct Player<'a> {
    pub layout: &'a Layout,
    pub site: &'a dyn Site,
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
    pub fn play(&self, mut sleep_until: impl FnMut(u64)) -> Vec<String> {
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
        let mut orders = Vec::new();
        for (at_us, step) in steps {
            sleep_until(at_us);
            match step {
                Step::Snapshot => self.snapshot(),
                Step::Aim(fire_us) => aimed.extend(self.aim(&timetable, fire_us, &mut failures)),
                Step::Fire => {
                    for fired in self.fire(aimed.extract_if(.., |fired| fired.at_us == at_us).collect()) {
                        let nodes = self.local(&fired).filter(|_| fired.action.is_order());
                        orders.extend(nodes.map(|node| self.order(node, fired.action)));
                    }
                }
                Step::Undo(fault, round) => self.undo(fault, round),
            }
        }
        failures.extend(orders.into_iter().filter_map(|outcome| outcome().err()).map(|error| format!("{error:#}")));
        failures
    }

    /// A few healthy nodes, this host's first.
    fn lookouts(&self, history: &History) -> Vec<&Node> {
        let liars = history.liars();
        let healthy = |node: &&Node| !node.spare && !history.is_silent(&node.name) && !liars.contains(&*node.name);
        let mut nodes: Vec<&Node> = self.layout.readers().filter(healthy).collect();
        if nodes.is_empty() {
            nodes = self.layout.gateways().filter(healthy).collect();
        }
        nodes.sort_by_key(|node| (history.on(&node.name).count(), node.role != Role::Gateway));
        nodes.truncate(LOOKOUTS);
        nodes
    }

    fn local(&self, fired: &Fired) -> impl Iterator<Item = &Node> {
        let nodes = fired.nodes.clone();
        self.layout.nodes.iter().filter(move |node| node.is_local() && nodes.contains(&node.name))
    }

    fn snapshot(&self) {
        let rollbacks = || self.layout.scenario.faults.iter().filter(|fault| fault.action == Action::Rollback);
        for node in self.layout.nodes.iter().filter(|node| rollbacks().any(|fault| fault.target.can_be(node.role))) {
            self.site.snapshot(&node.name);
        }
    }

    /// Chooses the targets of all that fire at `at_us`, from one look at the cluster.
    fn aim(&self, timetable: &[Firing], at_us: u64, failures: &mut Vec<String>) -> Vec<Fired> {
        let (scenario, history) = (&self.layout.scenario, self.history.lock().unwrap().clone());
        let firings: Vec<&Firing> = timetable.iter().filter(|firing| firing.at_us == at_us).collect();
        let wants_ledger = firings.iter().any(|firing| scenario.faults[firing.fault].target == Target::LedgerLeader);
        let time = Duration::from_micros(AIM_US * 2 / 3);
        let sighting = self.site.look(&self.lookouts(&history), wants_ledger, time);
        let schedule = self.site.schedule();
        let scene = Scene::new(self.layout, &schedule, &history, sighting, self.clock.unix_ms(at_us), self.busiest);
        let mut aimed = Vec::new();
        for &Firing { fault: n, round, .. } in firings {
            let fault = &scenario.faults[n];
            let nodes =
                scene.choose(fault, round, &aimed, &mut seeded(scenario.seed, "lab targets", (n << 32 | round) as u64));
            if nodes.is_empty() {
                // An upgrade repeats until it has reached all.
                if round == 0 || !fault.action.replaces_program() {
                    failures.push(format!("fault {} found no {} to {}", n + 1, fault.target, fault.action));
                }
                continue;
            }
            if fault.action.ends_process()
                && fault.action != Action::PowerLoss
                && scenario.has_action(Action::PowerLoss)
            {
                nodes.iter().for_each(|node| self.site.write_through(node));
            }
            let (action, target, slot) = (fault.action, fault.target, scene.slot);
            aimed.push(Fired { fault: n, round, action, target, nodes, slot, at_us, ended_us: None });
        }
        aimed
    }

    fn fire(&self, mut faults: Vec<Fired>) -> Vec<Fired> {
        for fired in &mut faults {
            fired.at_us = self.site.now_us();
            fired.ended_us = fired.action.is_order().then_some(fired.at_us);
        }
        self.history.lock().unwrap().0.extend(faults.iter().cloned());
        faults.iter().for_each(|fired| self.apply(fired));
        for fired in &faults {
            let mut rng = seeded(self.layout.scenario.seed, "lab damage", (fired.fault << 32 | fired.round) as u64);
            for node in fired.nodes.iter().filter(|_| fired.action.harms_disk()) {
                self.site.harm(node, fired.action, rng.next_u64());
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
        fired.ended_us = Some(self.site.now_us());
        let fired = fired.clone();
        drop(history);
        self.apply(&fired);
        (self.changed)(&fired);
    }

    /// Tells the nodes that a fault's start or end concerns what is now in force on them.
    fn apply(&self, fired: &Fired) {
        let history = self.history.lock().unwrap();
        let moves_the_cut = matches!(fired.action, Action::Isolate | Action::Straddle);
        let others = history.under(Action::Isolate).into_iter().filter(|_| moves_the_cut);
        for node in fired.nodes.iter().map(String::as_str).chain(others) {
            self.site.set(node, history.wanted(node));
        }
    }

    fn order(&self, node: &Node, action: Action) -> Pending<'_> {
        let order = match action {
            Action::Join => Order::Register {
                stake: self.layout.genesis.stake,
                name: node.name.clone(),
                zone: self.layout.zones[node.zone].clone(),
                address: node.address.to_string(),
                api: node.rpc.url(),
            },
            Action::Adopt => Order::Adopt(Terms { rules: LATEST_RULES, ..self.layout.genesis.terms() }),
            _ => Order::Leave,
        };
        let name = node.name.clone();
        if node.role != Role::Gateway {
            return Box::new(move || anyhow::bail!("{name} is not a gateway, and cannot {action}"));
        }
        let outcome = self.site.order(node, order);
        Box::new(move || outcome().with_context(|| format!("{name} could not {action}")))
    }
}
