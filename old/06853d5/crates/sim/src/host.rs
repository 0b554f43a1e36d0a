//! One simulated machine: its process, if one is running, its disk, and what is wrong with it.

use tidewater_protocol::{Config, Input, Machine, Node, Now};
use tidewater_relay::Relay;
use tidewater_rules::{Schedule, SecretKey};

use crate::{Action, disk::Disk, world::Happening};

/// The wall clock at the start of a run.
pub const EPOCH_MS: u64 = 1_800_000_000_000;

pub struct Process {
    pub machine: Box<dyn Machine>,
    pub relay: Relay,
    /// When its next timer is set for.
    pub wake_at: u64,
    pub told_relay_at: u64,
}

pub struct Host {
    pub key: SecretKey,
    pub gateway: bool,
    pub zone: usize,
    pub disk: Disk,
    pub process: Option<Process>,
    /// Counts its starts, so that nothing meant for one process reaches the next.
    pub life: u32,
    pub skew_ms: i64,
    /// The faults in force, each as often as it is.
    pub faults: Vec<Action>,
    /// What has come for it while it is paused, and the syncs that a full disk holds up.
    pub held_up: Vec<Happening>,
    /// The schedule as it last got it from the ledger.
    pub schedule: Schedule,
}

impl Host {
    pub fn has(&self, action: Action) -> bool {
        self.faults.contains(&action)
    }

    pub fn now(&self, time: u64) -> Now {
        let jump = if self.has(Action::ClockJump) { 3_600_000 } else { 0 };
        Now { micros: time, unix_ms: (EPOCH_MS + time / 1_000 + jump).saturating_add_signed(self.skew_ms) }
    }

    /// Whether it is running and can reach the ledger.
    pub fn is_online(&self) -> bool {
        self.process.is_some()
            && ![Action::Pause, Action::Isolate, Action::Mute, Action::Deafen].iter().any(|a| self.has(*a))
    }

    pub fn start(&mut self, time: u64, seed: u64) {
        let now = self.now(time);
        let config = Config { key: self.key.clone(), gateway: self.gateway, seed, max_backlog_bytes: u64::MAX };
        let mut machine = Box::new(Node::new(config, self.schedule.clone(), self.disk.recover(), now));
        for fragment in &self.disk.log {
            machine.handle(now, Input::Replay(fragment.clone()));
        }
        let relay = Relay::new(tidewater_relay::Config::new(self.key.clone(), seed), self.schedule.clone(), now);
        self.life += 1;
        self.process = Some(Process { machine, relay, wake_at: u64::MAX, told_relay_at: 0 });
    }
}
