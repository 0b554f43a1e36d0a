//! Brings a plan's faults about, and undoes them.

use tidewater_inbox::Request;
use tidewater_liars::Lie;
use tidewater_protocol::{Machine, Status};
use tidewater_rules::{Duty, GatewayId, SLOT_MS, Slot};

use crate::{
    Action, Fault, Target,
    host::Host,
    world::{Happening, World, member},
};

impl World<'_> {
    pub fn host_of(&self, id: GatewayId) -> usize {
        self.by_key[&self.ledger.schedule.key(id).expect("the ledger knows its members")]
    }

    fn duty(&self, slot: Slot) -> Duty {
        *self.ledger.schedule.duty(slot.min(self.ledger.schedule.end_slot() - 1)).expect("epochs are contiguous")
    }

    fn choose(&mut self, target: Target) -> Vec<usize> {
        let running = self.oracle.highest_saved.slot;
        let duty = self.duty(running);
        let (leader, witnesses) =
            (self.host_of(duty.leader), Vec::from_iter(duty.witnesses.iter().map(|id| self.host_of(*id))));
        let (hosts, gateways) = (0..self.plan.gateways + self.plan.spares + self.plan.followers, self.plan.gateways);
        match target {
            Target::Leader => vec![leader],
            Target::Successors(count) => {
                (1..=count as u64).map(|n| self.host_of(self.duty(running + n).leader)).collect()
            }
            Target::Witnesses(count) => self.rng.choose_multiple(witnesses, count),
            Target::LeaderAndWitnesses(count) => [self.rng.choose_multiple(witnesses, count), vec![leader]].concat(),
            Target::Holders(count) => {
                let holders = self.oracle.receipts.last_holders().iter().map(|id| self.host_of(*id));
                let is_honest_and_up = |host: &usize| !self.hosts[*host].lied && self.hosts[*host].process.is_some();
                let honest: Vec<usize> = holders.filter(is_honest_and_up).collect();
                self.rng.choose_multiple(honest, count)
            }
            Target::Savers => {
                let honest: Vec<usize> =
                    witnesses.iter().copied().filter(|host| !self.hosts[*host].is_two_faced()).collect();
                let count = duty.rule.receipts.saturating_sub(witnesses.len() - honest.len());
                [self.rng.choose_multiple(honest, count), vec![leader]].concat()
            }
            Target::Bystanders(count) => self
                .rng
                .choose_multiple((0..gateways).filter(|host| *host != leader && !witnesses.contains(host)), count),
            Target::UntouchedBystanders(count) => {
                let untouched = (0..gateways).filter(|host| self.hosts[*host].faults.is_empty());
                self.rng.choose_multiple(untouched.filter(|host| *host != leader && !witnesses.contains(host)), count)
            }
            Target::Dispensable => self.dispensable(running),
            Target::Untouched => hosts.filter(|host| self.hosts[*host].faults.is_empty()).collect(),
            Target::Hosts(hosts) => hosts.to_vec(),
            Target::Gateways(count) => self.rng.choose_multiple(0..gateways, count),
            Target::Followers(count) => self.rng.choose_multiple(hosts.skip(gateways + self.plan.spares), count),
            Target::Zone => hosts.filter(|host| self.hosts[*host].zone == self.hosts[leader].zone).collect(),
            Target::All => hosts.collect(),
        }
    }

    fn dispensable(&mut self, running: Slot) -> Vec<usize> {
        let set = self.ledger.schedule.epoch(running).expect("the slot has run");
        let (mut members, spare) =
            (Vec::from_iter(set.members.iter().map(|member| member.id)), set.members.len() - set.quorum());
        let (duties, mut chosen) = ([self.duty(running), self.duty(running + 1)], Vec::new());
        self.rng.shuffle(&mut members);
        for id in members {
            let can_spare = |duty: &Duty| {
                let others = duty.witnesses.iter().filter(|witness| **witness != id && !chosen.contains(*witness));
                duty.leader != id && others.count() >= duty.rule.receipts
            };
            if chosen.len() < spare && duties.iter().all(can_spare) {
                chosen.push(id);
            }
        }
        chosen.into_iter().map(|id| self.host_of(id)).collect()
    }

    pub fn inflict(&mut self, Fault { target, action, for_ms, .. }: Fault) {
        let mut hosts = self.choose(target);
        let action = match action {
            Action::SignOffIfHigher if self.names_higher_slot(&hosts) => Action::SignOffHighest,
            Action::SignOffIfHigher => return,
            other => other,
        };
        if action == Action::Lie(Lie::ClaimNoSignOff) {
            hosts.retain(|host| self.hosts[*host].has(Action::Lie(Lie::Lie)));
        }
        if let Action::ExpectReady(ready) = action {
            return hosts.into_iter().for_each(|host| self.expect_ready(host, ready));
        }
        self.oracle.count("faults");
        if matches!(action, Action::SignOff | Action::SignOffAsTold | Action::SignOffHighest) {
            self.judge_need_for_sign_off();
        }
        self.oracle.judge_stall(self.time);
        (self.oracle.disturbed_at, self.oracle.in_force) = (self.time, self.oracle.in_force + for_ms.iter().len());
        self.trace(format_args!("{action:?} of {target:?} {hosts:?} for {for_ms:?} ms"));
        match action {
            Action::SendExpired => self.send_expired(&hosts),
            Action::LedgerDown => self.ledger.outages += 1,
            Action::LedgerCut => hosts.iter().for_each(|host| self.hosts[*host].is_cut_from_ledger = true),
            Action::Leave => self.order(hosts[0], tidewater_inbox::Action::Leave),
            Action::Enqueue => self.enqueue(),
            Action::Adopt => self.vote_for_rules(&hosts),
            Action::OldProgram => hosts.iter().for_each(|host| {
                self.strike(*host, action, for_ms);
                self.change_program(*host);
            }),
            Action::Join => {
                self.register(self.plan.gateways + self.joined);
                self.joined += 1;
            }
            Action::RegisterAgain => {
                self.order(hosts[0], tidewater_inbox::Action::Withdraw);
                self.register(hosts[0]);
            }
            Action::SignOff => {
                let slot = self.oracle.highest_saved.slot + 1;
                hosts.iter().for_each(|host| self.order_sign_off(*host, Some(slot)));
            }
            Action::SignOffSlot(slot) => hosts.iter().for_each(|host| self.order_sign_off(*host, Some(Slot(slot)))),
            Action::SignOffAsTold => hosts.iter().for_each(|host| self.order_sign_off(*host, self.named_slot(*host))),
            Action::SignOffHighest => {
                let highest = hosts.iter().filter_map(|host| self.named_slot(*host)).max();
                hosts.iter().for_each(|host| self.order_sign_off(*host, highest));
            }
            Action::Lie(_) | Action::Twin => {
                self.justice.lies.push((action, self.time..for_ms.map_or(u64::MAX / 2, |ms| self.time + ms * 1_000)));
                hosts.iter().for_each(|host| self.corrupt(*host, action));
            }
            Action::Deny => hosts.iter().for_each(|host| {
                self.strike(*host, action, for_ms);
                self.hosts[*host].disk.erase_from(self.oracle.highest_saved.slot);
                self.hosts[*host].lied = true;
                let id = self.ledger.schedule.id_of(&self.hosts[*host].key.public());
                self.justice.suspects.extend(id);
                self.justice.false_witnesses.extend(id);
                self.oracle.count("slot denied");
            }),
            _ => hosts.iter().for_each(|host| self.strike(*host, action, for_ms)),
        }
        if let Some(for_ms) = for_ms {
            self.at(self.time + for_ms * 1_000, Happening::Undo(hosts, action));
        }
    }

    /// Schedules the plan's faults for a change of the rules or the number of witnesses at `slot`, if there is one and they fit in.
    pub fn meet_resize(&mut self, slot: Slot) {
        let rules = |slot| (self.ledger.schedule.rules(slot), self.duty(slot).rule);
        if rules(slot - 1) == rules(slot) {
            return;
        }
        for fault in &self.plan.faults_at_resize {
            let at_ms = (slot - 1).0 * SLOT_MS + fault.at_ms;
            if at_ms * 1_000 > self.time && at_ms < self.plan.heal_ms {
                let for_ms = fault.for_ms.map(|for_ms| for_ms.min(self.plan.heal_ms - at_ms));
                self.expect(Fault { at_ms, for_ms, ..*fault });
            }
        }
    }

    /// Puts a fault on the agenda, with traffic around it.
    pub fn expect(&mut self, fault: Fault) {
        self.at(fault.at_ms * 1_000, Happening::Fault(fault));
        // An expired transaction does its harm on a quiet chain.
        for _ in 0..if fault.action == Action::SendExpired { 0 } else { 12 } {
            let near = (fault.at_ms * 1_000 + self.rng.u64(..40_000)).saturating_sub(35_000);
            // A lie needs transactions to be about, and a crash needs them to be under way.
            let after = if matches!(fault.action, Action::Lie(_)) { self.rng.u64(..80_000) } else { 0 };
            self.at(self.time.max(near + after), Happening::Burst);
        }
    }

    fn expect_ready(&mut self, index: usize, ready: bool) {
        let host = &self.hosts[index];
        let status = host.process.as_ref().map(|process| process.machine.status(host.now(self.time)));
        if let Some(Status { hindrance, .. }) = status.filter(|status| status.ready != ready) {
            self.oracle.violation(format!("at {} ms node {index} has the hindrance {hindrance:?}", self.time / 1_000));
        }
    }

    pub fn named_slot(&self, index: usize) -> Option<Slot> {
        let host = &self.hosts[index];
        let told = host.process.as_ref().and_then(|process| process.machine.status(host.now(self.time)).waiting_for);
        self.trace(format_args!("node {index} waits for {told:?}"));
        told.and_then(|text| text.split_once("slot ")?.1.split(' ').next()?.parse().ok())
    }

    fn register(&mut self, host: usize) {
        let stake = self.ledger.schedule.genesis().stake;
        let tidewater_rules::Member { name, zone, address, api, .. } = member(host, &self.hosts[host].key, self.plan);
        self.order(host, tidewater_inbox::Action::Register { stake, name, zone, address, api });
    }

    pub fn order(&mut self, host: usize, action: tidewater_inbox::Action) {
        let key = &self.hosts[host].key;
        let nonce = self.ledger.state.account(&key.public()).map_or(0, |account| account.nonce);
        let id = tidewater_inbox::OrderId { since: nonce, random: self.time };
        let outcome = self
            .ledger
            .request(Request::named_order(self.ledger.schedule.chain(), key, id, nonce, action), self.unix_ms());
        self.trace(format_args!("order of {host}: {outcome:?}"));
    }

    fn corrupt(&mut self, index: usize, action: Action) {
        let followers: Vec<_> = self.hosts.iter().filter(|host| !host.gateway).map(|host| host.key.public()).collect();
        let (next, host) = (self.hosts.len(), &mut self.hosts[index]);
        host.faults.push(action);
        host.lied = true;
        host.switch_lies();
        host.process.iter_mut().for_each(|process| process.machine.introduce(followers.iter().copied()));
        let id = self.ledger.state.gateway_of(&host.key.public()).map(|gateway| gateway.member.id);
        let as_witness = matches!(action, Action::Twin | Action::Lie(Lie::Lie | Lie::Wild));
        let provable = as_witness
            || matches!(
                action,
                Action::Lie(
                    Lie::Equivocate
                        | Lie::EquivocateOnce
                        | Lie::EquivocateSaved
                        | Lie::CloseEarly
                        | Lie::Fork
                        | Lie::Misorder
                )
            );
        self.justice.suspects.extend(id.filter(|_| provable));
        self.justice.false_witnesses.extend(id.filter(|_| as_witness));
        self.justice.liars.push((index, action, self.time));
        if action == Action::Twin && host.twin.is_none() {
            host.twin = Some(next);
            let (zone, disk) = (self.rng.usize(..self.plan.zones), host.disk.clone());
            let mut twin = Host::new(host.key.clone(), host.gateway, zone, 0, disk, host.schedule.clone());
            twin.lied = true;
            twin.start(self.time, self.rng.u64(..));
            self.hosts.push(twin);
            self.at(self.time, Happening::Wake(next));
            self.oracle.count("twin");
        }
    }

    fn strike(&mut self, host: usize, action: Action, for_ms: Option<u64>) {
        let host = &mut self.hosts[host];
        host.faults.push(action);
        host.troubles.push((action, self.time..for_ms.map_or(u64::MAX / 2, |ms| self.time + ms * 1_000)));
        if matches!(action, Action::Wipe | Action::RestoreBackup | Action::Copy | Action::Unmount) {
            host.forgot_below = Slot::MAX;
        }
        if action.is_old_disk() {
            self.justice.false_witnesses.extend(self.ledger.schedule.id_of(&host.key.public()));
        }
        if action.is_crash() {
            host.process = None;
            host.held_up.clear();
            match action {
                Action::Unmount => host.unmounted = Some(host.disk.clone()),
                Action::Remount => {
                    (host.disk, host.forgot_below) = (host.unmounted.take().expect("it was unmounted"), Slot(0))
                }
                _ => {}
            }
            let as_of = self.time.saturating_sub(match action {
                Action::Rollback(most_ms) => self.rng.u64(..most_ms * 1_000),
                Action::Restore(ms) => ms * 1_000,
                _ => 0,
            });
            let kept = match action {
                Action::Wipe | Action::Unmount => 0,
                Action::Rollback(_) | Action::Restore(_) => host.disk.len_at(as_of),
                Action::BackUp | Action::Move | Action::Copy => host.disk.len(),
                Action::RestoreBackup => host.disk.backed_up,
                _ if self.rng.bool() => host.disk.synced(),
                _ => self.rng.usize(host.disk.synced()..=host.disk.len()),
            };
            let lost_votes = host.disk.has_votes_from(kept);
            host.disk.truncate(kept);
            host.disk.change_folder(action, self.time, as_of, lost_votes);
        }
    }

    pub fn undo(&mut self, hosts: Vec<usize>, action: Action) {
        self.trace(format_args!("end of {action:?} {hosts:?}"));
        self.oracle.judge_stall(self.time);
        (self.oracle.disturbed_at, self.oracle.in_force) = (self.time, self.oracle.in_force - 1);
        if action == Action::LedgerDown {
            self.ledger.outages -= 1;
            return;
        }
        for index in hosts {
            let host = &mut self.hosts[index];
            if action == Action::LedgerCut {
                (host.is_cut_from_ledger, host.reached_ledger_at) = (false, self.time);
                continue;
            }
            let place = host.faults.iter().position(|fault| *fault == action).expect("it was struck");
            host.faults.swap_remove(place);
            if host.process.is_none() && !host.faults.iter().any(|fault| fault.is_crash()) {
                host.start(self.time, self.rng.u64(..));
            }
            host.switch_lies();
            let (held_up, twin) = (std::mem::take(&mut host.held_up), host.twin.take_if(|_| action == Action::Twin));
            twin.into_iter().for_each(|twin| self.hosts[twin].process = None);
            held_up.into_iter().for_each(|happening| self.at(self.time, happening));
            if action == Action::OldProgram {
                self.change_program(index);
            }
            self.at(self.time, Happening::Wake(index));
        }
    }
}
