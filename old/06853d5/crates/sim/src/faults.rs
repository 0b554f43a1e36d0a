//! Brings a plan's faults about, and undoes them.

use tidewater_inbox::Request;
use tidewater_protocol::Input;
use tidewater_rules::{Duty, GatewayId, Slot};

use crate::{
    Action, Fault, Target,
    world::{Happening, World, member},
};

const CRASHES: [Action; 3] = [Action::PowerLoss, Action::Wipe, Action::Rollback];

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
        let (leader, witnesses) = (self.host_of(duty.leader), duty.witnesses.map(|id| self.host_of(id)));
        let (hosts, gateways) = (0..self.hosts.len(), self.plan.gateways);
        match target {
            Target::Leader => vec![leader],
            Target::Successors(count) => {
                (1..=count as u64).map(|n| self.host_of(self.duty(running + n).leader)).collect()
            }
            Target::Witnesses(count) => self.rng.choose_multiple(witnesses, count),
            Target::LeaderAndWitnesses(count) => [self.rng.choose_multiple(witnesses, count), vec![leader]].concat(),
            Target::Gateways(count) => self.rng.choose_multiple(0..gateways, count),
            Target::Followers(count) => self.rng.choose_multiple(hosts.skip(gateways + self.plan.spares), count),
            Target::Zone => hosts.filter(|host| self.hosts[*host].zone == self.hosts[leader].zone).collect(),
            Target::All => hosts.collect(),
        }
    }

    pub fn inflict(&mut self, Fault { target, action, for_ms, .. }: Fault) {
        let hosts = self.choose(target);
        self.oracle.count("faults");
        self.trace(format_args!("{action:?} of {target:?} {hosts:?} for {for_ms:?} ms"));
        match action {
            Action::LedgerDown => self.ledger.outages += 1,
            Action::Leave => self.order(hosts[0], tidewater_inbox::Action::Leave),
            Action::Join => {
                let host = self.plan.gateways + self.joined;
                self.joined += 1;
                let (stake, new) =
                    (self.ledger.schedule.genesis().stake, member(host, &self.hosts[host].key, self.plan));
                let tidewater_rules::Member { name, zone, address, api, .. } = new;
                self.order(host, tidewater_inbox::Action::Register { stake, name, zone, address, api });
            }
            Action::SignOff => {
                let slot = self.oracle.highest_saved.slot + 1;
                self.oracle.signed_off_below = slot + 1;
                hosts.iter().for_each(|host| self.at(self.time, Happening::Input(*host, Input::SignOff(slot))));
            }
            _ => hosts.iter().for_each(|host| self.strike(*host, action)),
        }
        if let Some(for_ms) = for_ms {
            self.at(self.time + for_ms * 1_000, Happening::Undo(hosts, action));
        }
    }

    fn order(&mut self, host: usize, action: tidewater_inbox::Action) {
        let key = &self.hosts[host].key;
        let nonce = self.ledger.state.account(&key.public()).map_or(0, |account| account.nonce);
        let outcome =
            self.ledger.request(Request::order(self.ledger.schedule.chain(), key, nonce, action), self.unix_ms());
        self.trace(format_args!("order of {host}: {outcome:?}"));
    }

    fn strike(&mut self, host: usize, action: Action) {
        let host = &mut self.hosts[host];
        host.faults.push(action);
        if CRASHES.contains(&action) {
            host.process = None;
            host.held_up.clear();
            let kept = match action {
                Action::Wipe => 0,
                Action::Rollback => host.disk.len_at(self.time.saturating_sub(self.rng.u64(..6_000_000))),
                _ if self.rng.bool() => host.disk.synced(),
                _ => self.rng.usize(host.disk.synced()..=host.disk.len()),
            };
            host.disk.truncate(kept);
        }
    }

    pub fn undo(&mut self, hosts: Vec<usize>, action: Action) {
        self.trace(format_args!("end of {action:?} {hosts:?}"));
        if action == Action::LedgerDown {
            self.ledger.outages -= 1;
            return;
        }
        for index in hosts {
            let host = &mut self.hosts[index];
            let place = host.faults.iter().position(|fault| *fault == action).expect("it was struck");
            host.faults.swap_remove(place);
            if host.process.is_none() && !CRASHES.iter().any(|crash| host.has(*crash)) {
                host.start(self.time, self.rng.u64(..));
            }
            for happening in std::mem::take(&mut host.held_up) {
                self.at(self.time, happening);
            }
            self.at(self.time, Happening::Wake(index));
        }
    }
}
