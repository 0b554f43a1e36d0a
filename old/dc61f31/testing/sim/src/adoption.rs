//! A change of the rules in mid-run, nodes that lack the new ones, and the times that those rules bring.

use fastrand::Rng;
use tidewater_inbox::Request;
use tidewater_protocol::{Input, Machine};
use tidewater_rules::{LATEST_RULES, SLOT_MS, STAMPED_RULES, Terms};

use crate::{
    Action::{self, *},
    Fault, Mix, Plan,
    Target::*,
    plan::{pick, random_fault},
    world::{Happening, World},
};

/// How far an honest leader's time may be from the true one, beyond the skew of the clocks. A gateway keeps its own reading
/// while that is within a quarter of a slot of the others', each of which is late by its trip.
const TIME_SLACK_MS: u64 = SLOT_MS / 2;

/// Has half of the plans with older rules adopt the newest, with faults where the two meet.
pub fn add(mut plan: Plan, mix: Mix) -> Plan {
    let rng = &mut Rng::with_seed(plan.seed ^ 0x6164_6f70_7400_0000);
    if plan.version == LATEST_RULES || plan.has_only_nuisances() || rng.bool() {
        return plan;
    }
    plan.add(rng.u64(..1_500), All, Adopt, None);
    (plan.epoch_slots, plan.lookahead_slots) = (plan.epoch_slots.min(2), plan.lookahead_slots.min(rng.u64(2..=3)));
    // That mix has one loss, and judges all that follows by it.
    if mix != Mix::Losses {
        let at_ms = SLOT_MS + 30 - pick(rng, [0, 30, 100, 400, 1_000]) - rng.u64(..40);
        let action = pick(rng, [PowerLoss, PowerLoss, Isolate, Pause]);
        let takeover = Fault { at_ms, target: Leader, action, for_ms: Some(pick(rng, [600, 2_500])) };
        let other_ms = at_ms + pick(rng, [0, 100, 130]);
        plan.faults_at_resize = vec![takeover, random_fault(rng, other_ms, plan.gateways, &mut 0)];
    }
    plan
}

impl World<'_> {
    /// The operators of these hosts vote for the newest rules.
    pub fn vote_for_rules(&mut self, hosts: &[usize]) {
        let terms = Terms { rules: LATEST_RULES, ..self.ledger.schedule.newest_terms() };
        hosts.iter().for_each(|host| self.order(*host, tidewater_inbox::Action::Adopt(terms.clone())));
    }

    /// The highest version that a host's program runs.
    pub fn rules_of(&self, index: usize) -> u32 {
        if self.hosts[index].has(Action::OldProgram) { self.plan.version } else { LATEST_RULES }
    }

    /// Each node that reaches the ledger says which rules it runs, once a change is ordered, and gets the latest block.
    pub fn follow_rules(&mut self) {
        let (status, unix_ms) = (self.ledger.state.adoption(), self.unix_ms());
        let is_changing = status.ordered.is_some() || status.terms.rules > self.plan.version;
        let online = Vec::from_iter((0..self.hosts.len()).filter(|index| self.hosts[*index].is_online()));
        let gateways = online.iter().map(|index| (self.hosts[*index].key.clone(), self.rules_of(*index)));
        let replicas = self.ledger.keys.iter().map(|key| (key.clone(), LATEST_RULES));
        let nodes = Vec::from_iter(gateways.chain(replicas).filter(|_| is_changing));
        for (key, rules) in nodes.iter().filter(|(key, rules)| status.awaits_word(&key.public(), *rules)) {
            let word = Request::readiness(self.ledger.schedule.chain(), key, *rules, status.height);
            self.ledger.request(word, unix_ms).expect("the ledger awaits it");
        }
        let Some(block) = self.ledger.latest() else { return };
        for index in online {
            let now = self.hosts[index].now(self.time);
            self.hosts[index]
                .process
                .iter_mut()
                .for_each(|process| process.machine.handle(now, Input::Block(block.clone())));
        }
    }

    /// Gives a host the schedule as its present program sees it.
    pub fn change_program(&mut self, index: usize) {
        self.hosts[index].schedule = self.hosts[index].schedule.clone().knowing(self.rules_of(index));
        self.at(self.time, Happening::Schedule(index));
    }

    /// An honest leader gives the true time, unless the log has a later one already or its slot is over.
    pub fn judge_times(&mut self) {
        let (schedule, mut paths) = (&self.ledger.schedule, Vec::new());
        let clocks_are_right =
            !self.hosts.iter().flat_map(|host| &host.troubles).any(|(did, _)| matches!(did, ClockJump(_)));
        for pair in self.ledger.log.windows(2) {
            let (parent, header) = (pair[0].header(), pair[1].header());
            let [before, rules] = [parent, header].map(|header| schedule.rules(header.slot).unwrap_or(0));
            let is_takeover = pair[1].opening().is_some_and(|opening| opening.seals().next().is_some());
            paths.extend((before < rules).then_some("change of rules"));
            paths.extend((before < rules && is_takeover).then_some("takeover across a change of rules"));
            paths.extend((header.ledger_height > parent.ledger_height).then_some("ledger height raised"));
            let is_honest = schedule.duty(header.slot).is_ok_and(|duty| !self.hosts[self.host_of(duty.leader)].lied);
            let signed_at =
                self.oracle.fragments.get(&pair[1].id().hash).map(|(_, at)| crate::host::EPOCH_MS + at / 1_000);
            let Some(true_ms) = signed_at.filter(|_| rules >= STAMPED_RULES && is_honest && clocks_are_right) else {
                continue;
            };
            let due_ms = true_ms.min(schedule.genesis().slot_start_ms(header.slot + 1)).max(parent.time_ms);
            if header.time_ms.abs_diff(due_ms) > self.plan.skew_ms + TIME_SLACK_MS {
                let (position, time_ms) = (header.position(), header.time_ms);
                self.oracle.violation(format!("{position:?} has the time {time_ms}, and not {due_ms}"));
                break;
            }
        }
        paths.into_iter().for_each(|path| self.oracle.count(path));
    }
}
