//! Tests what nodes say of their health by acting on it, as an operator or a load balancer would.

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_protocol::{Condition, Input, Machine, Status};
use tidewater_rules::{LATEST_RULES, Margin, Slot};

use crate::{Action::*, Fault, Plan, Target::*, world::World};

static HOSTS: [usize; 20] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19];

impl World<'_> {
    fn status_of(&self, index: usize) -> Status {
        let host = &self.hosts[index];
        host.process.as_ref().unwrap().machine.status(host.now(self.time))
    }

    /// As a node works it out, from its own status and the other gateways' word.
    fn margin_of(&self, index: usize) -> Option<Margin> {
        let misses = |id| {
            let peers = self.status_of(id as usize).attendance.peers.into_iter();
            peers
                .filter(|peer| matches!(peer.condition, Condition::Down | Condition::Unheard))
                .map(|peer| peer.id)
                .collect()
        };
        let status = self.status_of(index);
        let voters = status.attendance.voters?.into_iter().map(|id| (id, Some(misses(id)))).collect();
        Margin::of(&self.hosts[index].schedule, status.slot, &voters, status.attendance.has_ledger)
    }

    /// Runs for `ms`, or until `done` holds after any happening, which it says.
    fn run_for(&mut self, ms: u64, mut done: impl FnMut(&World) -> bool) -> bool {
        let deadline = self.time + ms * 1_000;
        while let Some((time, happening)) = self.agenda.next_by(deadline) {
            self.time = time;
            self.happen(happening);
            if done(self) {
                return true;
            }
        }
        false
    }
}

fn world_at(plan: &Plan, ms: u64) -> World<'_> {
    let mut world = World::new(plan, false);
    world.play_faults_until(|world| world.time >= ms * 1_000);
    world
}

/// As many gateways are out of order as the set can spare, or one fewer. Gateway 0 is sound.
fn troubled(seed: u64) -> Plan {
    let rng = &mut Rng::with_seed(seed);
    let gateways = rng.choice([8, 8, 9, 10, 11, 14]).unwrap();
    let mut plan = Plan {
        version: LATEST_RULES,
        spares: 1,
        epoch_slots: 2,
        lookahead_slots: 12,
        bursts_per_s: 1,
        heal_ms: 90_000,
        ..Plan::calm(seed, gateways)
    };
    let spare = gateways - tidewater_rules::quorum(gateways);
    for host in 1..=spare - rng.usize(..2) {
        let (at_ms, target) = (1_000 + 2_500 * host as u64, Hosts(&HOSTS[host..=host]));
        match rng.choice([PowerLoss, FullDisk, FullDisk, Wipe, Isolate, Partition, Mute, Deafen, Deafen]).unwrap() {
            Wipe => plan.add(at_ms, target, Wipe, Some(15_500 - at_ms)),
            action => plan.add(at_ms, target, action, None),
        }
    }
    match rng.u32(..3) {
        0 => plan.with(500, Hosts(&[7]), Leave, None),
        1 => plan.with(500, All, Join, None).with(12_000, Hosts(&HOSTS[gateways..=gateways]), PowerLoss, None),
        _ => plan,
    }
}

/// `None` if the status allows no stop. Otherwise, whether the log still becomes final after it, in the last set published.
fn bears_a_stop(plan: &Plan) -> Option<bool> {
    let mut world = world_at(plan, 16_000);
    let status = world.status_of(0);
    world.margin_of(0).filter(|margin| margin.spare > 0 && status.waiting_for.is_none())?;
    let (now, last_slot) = (world.hosts[0].now(world.time), world.ledger.schedule.end_slot());
    world.hosts[0].process.as_mut().unwrap().machine.handle(now, Input::Drain);
    world.run_for(10_000, |world| world.status_of(0).safe_to_stop);
    world.inflict(Fault { at_ms: 0, target: Hosts(&[0]), action: BackUp, for_ms: None });
    let is_past = |world: &World| world.hosts.iter().any(|host| host.disk.checkpoint().position().slot >= last_slot);
    Some(world.run_for(50_000, is_past))
}

#[test]
fn the_chain_bears_every_stop_that_the_status_allows() {
    let outcomes: Vec<_> = (0..40).into_par_iter().map(|seed| (seed, bears_a_stop(&troubled(seed)))).collect();
    let seeds = |outcome| Vec::from_iter(outcomes.iter().filter(|(_, found)| *found == outcome).map(|(seed, _)| *seed));
    assert_eq!(seeds(Some(false)), [0; 0]);
    assert!(seeds(Some(true)).len() >= 10 && seeds(None).len() >= 10, "{outcomes:?}");
}

/// A set that is large enough for the ledger to matter, with some gateways down or starting. In half of them the ledger is down too.
fn weakened(seed: u64) -> Plan {
    let rng = &mut Rng::with_seed(seed);
    let gateways = rng.usize(16..=20);
    let mut plan = Plan { lookahead_slots: 60, bursts_per_s: 1, heal_ms: 90_000, ..Plan::calm(seed, gateways) };
    for host in 1..=rng.usize(2..=gateways / 3) {
        let (at_ms, target) = (1_000 + 1_500 * host as u64, Hosts(&HOSTS[host..=host]));
        plan.add(at_ms, target, PowerLoss, rng.choice([None, None, None, Some(15_900 - at_ms)]).unwrap());
    }
    if seed.is_multiple_of(2) { plan.with(10_000, All, LedgerDown, None) } else { plan }
}

/// Stops as many gateways as gateway 0 says that the chain can spare, each once it says that it is safe to stop. Gives their number,
/// and whether later slots still become final.
fn stop_all_spare(plan: &Plan) -> (usize, bool) {
    let mut world = world_at(plan, 16_000);
    let mut up = Vec::from_iter((0..plan.gateways).filter(|host| world.hosts[*host].process.is_some()));
    assert!(up.iter().all(|host| !world.status_of(*host).safe_to_stop), "none is stopping in seed {}", plan.seed);
    let spare = world.margin_of(0).map_or(0, |margin| margin.spare.max(0) as usize);
    Rng::with_seed(plan.seed).shuffle(&mut up);
    for &host in &up[..spare] {
        let now = world.hosts[host].now(world.time);
        world.hosts[host].process.as_mut().unwrap().machine.handle(now, Input::Drain);
        world.run_for(10_000, |world| world.status_of(host).safe_to_stop);
        world.inflict(Fault { at_ms: 0, target: Hosts(&HOSTS[host..=host]), action: BackUp, for_ms: None });
    }
    let later = world.oracle.highest_saved.slot + 2;
    let is_past = |world: &World| world.hosts.iter().any(|host| host.disk.checkpoint().position().slot >= later);
    (spare, spare == 0 || world.run_for(50_000, is_past))
}

#[test]
fn the_chain_goes_on_without_all_that_it_can_spare_whether_or_not_the_ledger_is_up() {
    let outcomes: Vec<_> = (0..24).into_par_iter().map(|seed| stop_all_spare(&weakened(seed))).collect();
    assert!(outcomes.iter().all(|(_, goes_on)| *goes_on), "{outcomes:?}");
    for first in 0..2 {
        assert!(outcomes[first..].iter().step_by(2).filter(|(stops, _)| *stops > 0).count() >= 4, "{outcomes:?}");
    }
}

/// The next leaders are paused for a moment, so a later one starts early.
#[test]
fn a_leader_that_stops_hands_a_long_turn_over_at_once() {
    let hand_over = |seed| {
        let plan = Plan { heal_ms: 30_000, ..Plan::calm(seed, 24) }.with(2_500, Successors(6), Pause, Some(2_000));
        let mut world = world_at(&plan, 6_000);
        let slot = world.oracle.highest_saved.slot;
        let leader = world.host_of(world.ledger.schedule.duty(slot).unwrap().leader);
        let takeovers = world.oracle.outcome.counts.get("takeover").copied();
        (slot >= Slot(8)).then(|| {
            let now = world.hosts[leader].now(world.time);
            world.hosts[leader].process.as_mut().unwrap().machine.handle(now, Input::Drain);
            let is_done = world.run_for(2_000, |world| world.status_of(leader).safe_to_stop);
            is_done && world.oracle.outcome.counts.get("takeover").copied() == takeovers
        })
    };
    let outcomes: Vec<bool> = (0..8).into_par_iter().filter_map(hand_over).collect();
    assert!(outcomes.len() >= 3 && outcomes.iter().all(|is_clean| *is_clean), "{outcomes:?}");
}

#[test]
fn a_gateway_calls_no_other_silent_before_or_as_it_enters_the_set() {
    let plan = Plan { spares: 1, epoch_slots: 2, lookahead_slots: 4, heal_ms: 40_000, ..Plan::calm(0, 8) };
    let plan = plan.with(10_000, All, Join, None);
    let mut world = world_at(&plan, 100);
    let accuses = |world: &World| {
        let peers = world.status_of(8).attendance.peers;
        peers.iter().any(|peer| matches!(peer.condition, Condition::Down | Condition::Unheard))
    };
    assert!(!world.run_for(20_000, accuses));
    assert_eq!(world.status_of(8).attendance.peers.len(), 8);
}

/// The leader and all its witnesses are cut off, with the followers. They go on saving, and nothing becomes final.
#[test]
fn a_follower_is_not_ready_on_a_branch_that_does_not_become_final() {
    let plan = Plan { followers: 1, heal_ms: 30_000, ..Plan::calm(0, 20) };
    let plan = plan.with(4_500, Bystanders(20), Isolate, Some(20_000));
    let mut world = world_at(&plan, 4_400);
    assert!(world.status_of(20).ready);
    world.run_for(4_000, |_| false);
    assert!(!world.run_for(12_000, |world| world.status_of(20).ready));
    assert!(world.status_of(20).idle_ms < 1_000, "its log must still grow");
}

#[test]
fn a_node_that_goes_on_after_a_pause_is_not_ready_with_an_old_log() {
    for paused in [8, 2] {
        let plan = Plan { followers: 1, heal_ms: 30_000, ..Plan::calm(1, 8) };
        let plan = plan.with(4_500, Hosts(&HOSTS[paused..=paused]), Pause, Some(10_000));
        let mut world = world_at(&plan, 9_000);
        let old = world.status_of(0).held;
        let is_wrong = |world: &World| Some(world.status_of(paused)).is_some_and(|now| now.ready && now.held < old);
        assert!(!world.run_for(10_000, is_wrong), "node {paused}");
        assert!(world.status_of(paused).ready && world.status_of(paused).slot > Slot(7));
    }
}

#[test]
fn wrong_clocks_leave_a_follower_ready() {
    let (follower, gateways) = (Hosts(&[8]), Hosts(&HOSTS[..8]));
    [(follower, 60), (gateways, -20)].into_par_iter().for_each(|(target, seconds)| {
        let plan = Plan { followers: 1, bursts_per_s: 1, heal_ms: 90_000, ..Plan::calm(1, 8) };
        let plan = plan.with(4_500, target, ClockJump(seconds), None);
        let mut world = world_at(&plan, 6_000);
        for _ in 0..70 {
            world.run_for(1_000, |_| false);
            assert_eq!(world.status_of(8).hindrance, None, "{seconds} s, at {}", world.time);
        }
    });
}

#[test]
fn sound_nodes_are_ready_again_after_most_gateways_restart_on_slow_clocks() {
    let plan = Plan { followers: 1, bursts_per_s: 1, heal_ms: 90_000, ..Plan::calm(1, 8) };
    let restarted = Hosts(&HOSTS[1..8]);
    let plan = plan.with(4_500, restarted, BackUp, Some(10_000)).with(5_000, restarted, ClockJump(-8), None);
    let mut world = world_at(&plan, 30_000);
    for _ in 0..10 {
        world.run_for(1_000, |_| false);
        assert_eq!([0, 8].map(|node| world.status_of(node).hindrance), [None; 2]);
    }
}
