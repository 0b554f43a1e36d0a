//! A scenario's faults, and when they fire.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_liars::Lie;
use tidewater_node::Role;
use tidewater_rules::SLOT_MS;

use super::{MAX_SECONDS, Scenario, micros, within};

/// How long after its restart a ledger replica is taken to be still refilling its disk.
const REFILL_US: u64 = 10_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    #[serde(default)]
    pub offset_ms: f64,
    pub target: Target,
    #[serde(default = "one")]
    pub count: usize,
    pub action: Action,
    pub for_s: Option<f64>,
    pub every_s: Option<f64>,
}

fn one() -> usize {
    1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Target {
    Leader,
    Successors,
    Witnesses,
    Gateways,
    Followers,
    Ledger,
    BusiestGateway,
    LedgerLeader,
    Zone,
    All,
    GatewaysInTurn,
    Spares,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Kill,
    PowerLoss,
    Wipe,
    Rollback,
    Pause,
    Isolate,
    Mute,
    SlowDisk,
    FullDisk,
    Corrupt,
    ClockJump,
    Twin,
    Dawdle,
    Equivocate,
    EquivocateSaved,
    Withhold,
    Fork,
    Lie,
    Censor,
    Junk,
    Stop,
    Join,
    Leave,
}

impl Target {
    pub fn can_be(self, role: Role) -> bool {
        match self {
            Target::Zone | Target::All => true,
            Target::Ledger | Target::LedgerLeader => role == Role::Ledger,
            Target::Followers => role == Role::Follower,
            _ => role == Role::Gateway,
        }
    }
}

impl Action {
    /// The process is gone until the fault ends.
    pub fn ends_process(self) -> bool {
        self.harms_disk() || matches!(self, Action::Kill | Action::PowerLoss | Action::Stop)
    }

    /// Synced data is lost.
    pub fn harms_disk(self) -> bool {
        matches!(self, Action::Wipe | Action::Rollback | Action::Corrupt)
    }

    /// The node cannot take part until the fault ends.
    pub fn silences(self) -> bool {
        self.ends_process() || matches!(self, Action::Pause | Action::Isolate | Action::Mute | Action::FullDisk)
    }

    /// What it makes the node's logic do.
    pub fn lie(self) -> Option<Lie> {
        Some(match self {
            Action::Dawdle => Lie::Dawdle,
            Action::Equivocate => Lie::Equivocate,
            Action::EquivocateSaved => Lie::EquivocateSaved,
            Action::Withhold => Lie::Withhold,
            Action::Fork => Lie::Fork,
            Action::Lie => Lie::Lie,
            Action::Censor => Lie::Censor,
            Action::Junk => Lie::Junk,
            _ => return None,
        })
    }

    /// The node no longer counts as honest.
    pub fn is_lie(self) -> bool {
        self == Action::Twin || self.lie().is_some()
    }

    pub fn changes_the_set(self) -> bool {
        matches!(self, Action::Join | Action::Leave)
    }

    pub fn needs_injection(self) -> bool {
        use Action::*;
        self.is_lie() || matches!(self, PowerLoss | Isolate | Mute | SlowDisk | FullDisk | ClockJump)
    }
}

macro_rules! display_as_in_the_file {
    ($($name:ty),*) => {$(
        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.serialize(f)
            }
        }
    )*};
}
display_as_in_the_file!(Action, Target, crate::check::Kind);

/// One firing of a fault, in microseconds of run time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Firing {
    pub at_us: u64,
    pub until_us: Option<u64>,
    /// The fault's place in the scenario.
    pub fault: usize,
    /// How many times it has fired before.
    pub round: usize,
}

impl Fault {
    pub(super) fn validate(&self) -> Result<()> {
        within("at_s", self.at_s, 0.0, MAX_SECONDS)?;
        within("offset_ms", self.offset_ms, 0.0, MAX_SECONDS * 1e3)?;
        within("for_s", self.for_s.unwrap_or(0.0), 0.0, MAX_SECONDS)?;
        within("every_s", self.every_s.unwrap_or(1.0), 0.01, MAX_SECONDS)?;
        ensure!(self.count > 0, "count must be above 0");
        let membership = self.action.changes_the_set();
        ensure!(!membership || self.for_s.is_none(), "{} cannot be undone, so it takes no for_s", self.action);
        ensure!(self.action != Action::Join || self.target == Target::Spares, "the target of join must be spares");
        Ok(())
    }

    /// The most ledger replicas that one firing can hit.
    fn replicas(&self, scenario: &Scenario) -> usize {
        let replicas = scenario.cluster.ledger_replicas;
        match self.target {
            Target::Ledger => self.count.min(replicas),
            Target::LedgerLeader => 1,
            Target::Zone => replicas.div_ceil(scenario.cluster.zones) * self.count,
            Target::All => replicas,
            _ => 0,
        }
    }
}

impl Scenario {
    /// Every firing, in order of time. Measured time starts where a slot does.
    pub fn timetable(&self) -> Vec<Firing> {
        let mut firings: Vec<Firing> = Vec::new();
        for (n, fault) in self.faults.iter().enumerate() {
            let seconds = (0..).map_while(|k| if k == 0 { Some(0.0) } else { Some(fault.every_s? * f64::from(k)) });
            let seconds = seconds.map(|later| fault.at_s + later).take_while(|second| *second < self.duration_s);
            let mut slots: Vec<u64> = seconds.map(|second| micros(second).next_multiple_of(SLOT_MS * 1000)).collect();
            slots.dedup();
            for (round, slot_us) in slots.into_iter().enumerate() {
                let at_us = self.measured().start + slot_us + micros(fault.offset_ms / 1e3);
                if round == 0 || at_us < self.measured().end {
                    firings.push(Firing { at_us, until_us: fault.for_s.map(|s| at_us + micros(s)), fault: n, round });
                }
            }
        }
        firings.sort_by_key(|firing| firing.at_us);
        firings
    }
}

/// Refuses a scenario in which most of the ledger's replicas may be without their data at once.
pub(super) fn spare_the_ledger(scenario: &Scenario) -> Result<()> {
    let mut harmful = scenario.timetable();
    harmful.retain(|firing| scenario.faults[firing.fault].action.harms_disk());
    for firing in &harmful {
        let lasts = |other: &&Firing| other.until_us.is_none_or(|until| firing.at_us < until + REFILL_US);
        let overlapping = harmful.iter().filter(|other| other.at_us <= firing.at_us).filter(lasts);
        let lost: usize = overlapping.map(|other| scenario.faults[other.fault].replicas(scenario)).sum();
        ensure!(
            2 * lost <= scenario.cluster.ledger_replicas,
            "fault {} would destroy most of the ledger's disks, which nothing can survive",
            firing.fault + 1
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use crate::scenario::tests::small;

    #[test]
    fn a_fault_fires_in_the_first_slot_at_or_after_its_second() {
        let fault = "fault=[{at_s=2.5, offset_ms=1900, every_s=3, for_s=0.5, target='leader', action='kill'}]";
        let timetable = small("", &[fault, "warmup_s=1"]).unwrap().timetable();
        let times: Vec<_> = timetable.iter().map(|firing| (firing.at_us, firing.until_us.unwrap())).collect();
        assert_eq!(times, [(6_900_000, 7_400_000), (8_900_000, 9_400_000)]);
    }

    #[test]
    fn most_of_the_ledgers_disks_may_not_be_destroyed() {
        let refused = |faults: &str| small("", &[&format!("fault=[{faults}]"), "duration=100"]).is_err();
        let wipe = |at: u32| format!("{{at_s={at}, for_s=2, target='ledger', action='wipe'}}");
        assert!(refused("{at_s=1, target='all', action='rollback'}"));
        assert!(refused("{at_s=1, target='ledger', count=2, action='corrupt'}"));
        assert!(refused(&format!("{}, {}", wipe(2), wipe(6))));
        assert!(!refused(&format!("{}, {}", wipe(2), wipe(40))));
        assert!(!refused("{at_s=1, target='all', action='power-loss'}, {at_s=1, target='zone', action='wipe'}"));
    }
}
