//! Which nodes a fault hits.

use rand::{Rng, seq::SliceRandom};
use tidewater_node::Role;
use tidewater_rules::{GatewayId, RECEIPTS, Schedule, Slot};

use super::History;
use crate::{
    chain::Sighting,
    cluster::{Layout, Node},
    scenario::{Action, Fault, Target},
};

/// This early in a slot, a log that is still in an earlier one is taken to be handing over.
const HANDOFF_MS: u64 = 250;

/// The cluster at the moment a fault fires.
pub struct Scene<'a> {
    layout: &'a Layout,
    schedule: &'a Schedule,
    history: &'a History,
    sighting: Sighting,
    busiest: usize,
    /// The slot that extends the log.
    pub slot: Slot,
}

impl<'a> Scene<'a> {
    pub fn new(
        layout: &'a Layout,
        schedule: &'a Schedule,
        history: &'a History,
        sighting: Sighting,
        unix_ms: u64,
        busiest: usize,
    ) -> Scene<'a> {
        let (clock_slot, seen) = (layout.genesis.slot_at(unix_ms), sighting.slot);
        let handing_over = unix_ms - layout.genesis.slot_start_ms(clock_slot) < HANDOFF_MS;
        let mut scene = Scene { layout, schedule, history, sighting, busiest, slot: clock_slot };
        let expected = scene.able_slots(clock_slot).next();
        scene.slot = seen.filter(|seen| *seen >= clock_slot || !handing_over).or(expected).unwrap_or(clock_slot);
        scene
    }

    fn name(&self, id: GatewayId) -> Option<&'a str> {
        self.schedule.member(id).map(|member| member.name.as_str())
    }

    fn is_up(&self, id: GatewayId) -> bool {
        self.name(id).is_some_and(|name| !self.history.is_silent(name))
    }

    /// The slots from `first` on that have a leader and enough witnesses to run.
    fn able_slots(&self, first: Slot) -> impl Iterator<Item = Slot> {
        let duties = (first..).map_while(|slot| Some((slot, self.schedule.duty(slot).ok()?)));
        let able = duties.filter(|(_, duty)| {
            let leads = self.is_up(duty.leader) && !self.sighting.convicted.contains(&duty.leader);
            leads && duty.witnesses.iter().filter(|witness| self.is_up(**witness)).count() >= RECEIPTS
        });
        able.map(|(slot, _)| slot)
    }

    fn leader(&self, slot: Slot) -> Option<&'a str> {
        self.name(self.schedule.duty(slot).ok()?.leader)
    }

    fn names(&self, matches: impl Fn(&Node) -> bool) -> Vec<&'a str> {
        self.layout.nodes.iter().filter(|node| matches(node)).map(|node| node.name.as_str()).collect()
    }

    fn has_done(&self, node: &Node, action: Action) -> bool {
        self.history.on(&node.name).any(|fired| fired.action == action)
    }

    pub fn choose(&self, fault: &Fault, round: usize, rng: &mut impl Rng) -> Vec<String> {
        // Nodes that are up come first, so that a fault is not spent on one that is already down.
        let mut some_of = |mut names: Vec<&'a str>| {
            names.shuffle(rng);
            names.sort_by_key(|name| self.history.is_silent(name));
            names.into_iter().take(fault.count).collect()
        };
        let gateways =
            self.names(|node| node.role == Role::Gateway && !node.spare && !self.has_done(node, Action::Leave));
        let chosen: Vec<&str> = match fault.target {
            Target::Leader => self.leader(self.slot).into_iter().collect(),
            Target::Successors => {
                let mut next = Vec::new();
                for name in self.able_slots(self.slot + 1).filter_map(|slot| self.leader(slot)) {
                    if next.len() < fault.count && !next.contains(&name) {
                        next.push(name);
                    }
                }
                next
            }
            Target::Witnesses => {
                let witnesses = self.schedule.duty(self.slot).into_iter().flat_map(|duty| duty.witnesses);
                some_of(witnesses.filter_map(|id| self.name(id)).collect())
            }
            Target::Gateways => some_of(gateways),
            Target::GatewaysInTurn => {
                let count = fault.count.min(gateways.len());
                gateways.into_iter().cycle().skip(round * count).take(count).collect()
            }
            Target::Spares => {
                let joined = |node: &Node| fault.action == Action::Join && self.has_done(node, Action::Join);
                self.names(|node| node.spare && !joined(node)).into_iter().take(fault.count).collect()
            }
            Target::Followers => some_of(self.names(|node| node.role == Role::Follower)),
            Target::Ledger => some_of(self.names(|node| node.role == Role::Ledger)),
            Target::BusiestGateway => {
                self.layout.gateways().nth(self.busiest).map(|node| &*node.name).into_iter().collect()
            }
            Target::LedgerLeader => match self.sighting.ledger_leader {
                Some(replica) => vec![&self.layout.genesis.ledger[replica].name],
                None => Vec::new(),
            },
            Target::Zone => {
                let mut zones: Vec<usize> = (0..self.layout.zones.len()).collect();
                zones.shuffle(rng);
                zones.truncate(fault.count);
                self.names(|node| zones.contains(&node.zone))
            }
            Target::All => self.names(|_| true),
        };
        chosen.into_iter().map(String::from).collect()
    }
}
