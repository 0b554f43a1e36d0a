//! A whole cluster in one thread: the shipped gateways, followers, relay and inbox under seeded time, network and disks.
//!
//! A seed gives a [`Plan`]: a cluster, traffic and faults. A run plays the faults, heals the cluster, demands progress,
//! and holds everything that was signed and answered against the settled log.

mod absences;
mod adoption;
mod agenda;
mod board;
mod budgets;
mod campaign;
mod claimants;
mod claims;
mod denials;
mod disk;
mod faults;
mod fees;
mod folders;
#[cfg(test)]
mod health;
mod host;
mod intrigue;
mod justice;
mod ledger;
mod letter;
mod limits;
mod messages;
mod oracle;
mod plan;
mod receipts;
mod rounds;
mod scenes;
mod scheme;
mod second_chance;
mod service;
mod settled;
mod spells;
mod statements;
mod streams;
mod successors;
mod tape;
mod tickets;
mod world;

use std::collections::BTreeMap;

pub use agenda::Agenda;
pub use campaign::Campaign;
pub use disk::Disk;
pub use ledger::Ledger;
pub use plan::{Action, Fault, Mix, Plan, Target};
pub use scheme::Checksum;
pub use spells::FIRST_SPELL_SEED;
pub use tape::{Credulous, Tape};
pub use tidewater_liars::Lie;
use tidewater_rules::{Hash, Schedule};

/// What one run showed.
#[derive(Debug, Default)]
pub struct Outcome {
    pub violations: Vec<String>,
    /// How often each path of interest ran, and how many faults and transactions there were.
    pub counts: BTreeMap<&'static str, u64>,
    /// The longest time in which no fragment was saved, in milliseconds.
    pub longest_gap_ms: u64,
    /// How long the ledger has waited between a quorum's orders and its sign-offs.
    pub grace_ms: u64,
    /// The longest time from two conflicting headers reaching honest nodes to a connected node holding a proof.
    pub slowest_proof_ms: u64,
    /// The longest time from a submission to its being answered as saved.
    pub slowest_answer_ms: u64,
    /// The most slots that an honest seal has listed as armed, and the most headers that one has reported.
    pub most_armed: usize,
    pub most_reported: usize,
    /// The most fragments that the log has of one slot.
    pub most_fragments: u32,
    /// The slots that leaders have opened, in order of time.
    pub opened: Vec<u64>,
    /// The schedule at the end.
    pub schedule: Option<Schedule>,
    /// For each block that has queued messages, the time until a slot brought them into the log.
    pub message_waits_ms: Vec<u64>,
    /// Two runs of one plan have the same digest.
    pub digest: Option<Hash>,
}

/// Plays a plan. With `trace`, it prints each fault and each node's events.
pub fn run(plan: &Plan, trace: bool) -> Outcome {
    world::World::new(plan, trace).run()
}

/// The schedule that a plan starts with. Its gateways' ids are the numbers of their hosts.
pub fn first_schedule(plan: &Plan) -> Schedule {
    world::World::new(plan, false).ledger.schedule
}

/// Plays a plan's faults as far as the first violations, and gives those.
pub fn first_violations(plan: &Plan) -> Vec<String> {
    let mut world = world::World::new(plan, false);
    world.play_faults_until(|world| !world.oracle.outcome.violations.is_empty());
    world.oracle.outcome.violations
}

/// Gives a simulated chain the id that it had under version 7 of the rules, for which the tests' seeds were found.
pub fn keep_draws(genesis: &mut tidewater_rules::Genesis) {
    genesis.version_in_id = Some(genesis.version.min(7));
}
