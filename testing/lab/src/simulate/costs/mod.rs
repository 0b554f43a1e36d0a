//! What each kind of work costs a simulated machine. `tidewater-lab costs` measures the figures in `quiet.toml`.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{LazyLock, OnceLock},
};

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, seq::IndexedRandom};
use serde::{Deserialize, Serialize};

use super::{Nanos, socket::Batch};
use crate::scenario::Machines;

macro_rules! units {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Something that takes processor time.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Unit { $($(#[$doc])* $name,)* }

        impl Unit {
            pub const ALL: &[Unit] = &[$(Unit::$name,)*];
        }
    };
}

units! {
    /// Any step of a thread, however little it does.
    Step,
    /// A turn of the protocol, and each input that it takes.
    Turn,
    Input,
    /// A user's transaction at its gateway, from reading it to answering it.
    Submission,
    /// An entry of a fragment that a gateway adds to its log.
    Entry,
    DecodedByte,
    ShardByte,
    PublishedByte,
    /// The transport's work to send: coding, sealing and keeping track.
    SealedDatagram,
    SealedByte,
    /// Its work to receive.
    OpenedDatagram,
    OpenedByte,
    Handshake,
    Signing,
    /// A check of signatures by gateways alone, whose keys have tables, and each signature in it.
    MembersCheck,
    MembersSignature,
    /// A check of several signatures, with users' among them.
    UsersCheck,
    UsersSignature,
    LoneUsersSignature,
    SignedByte,
    /// The kernel's work to send a batch.
    SendCall,
    SentByte,
    /// Its work to hand over what has arrived, and each batch of that.
    ReceiveCall,
    ReceivedBatch,
    ReceivedByte,
    /// The work that a batch makes outside the process, on its way in or out: interrupts, drivers and tunnels.
    StackBatch,
    StackByte,
    /// A read or a write on a TCP stream.
    StreamCall,
    StreamByte,
    /// Waking another thread.
    Wake,
    /// Falling asleep and coming back.
    Sleep,
    SetAlarm,
    /// Writing the journal.
    SyncCall,
    StoredByte,
}

/// Waits that take no processor time, in microseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Delays {
    /// From one machine's socket to another's in the same place. It comes on top of a scenario's delays.
    pub wire_us: f64,
    /// Equally likely times that a send takes on top of that.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub wire_extra_us: Vec<f64>,
    /// From being woken to running, on a free core.
    pub wake_us: f64,
    /// How late an alarm rings, and how late a sleep ends.
    pub alarm_late_us: f64,
    pub sleep_late_us: f64,
    /// The middles of equally likely ranges of a small sync's time.
    pub sync_us: Vec<f64>,
    pub sync_us_per_mib: f64,
}

/// Processor time that grows with a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchCost {
    pub send_ns: f64,
    datagram_ns: f64,
    byte_ns: f64,
}

impl BatchCost {
    pub fn time_for(&self, batch: &Batch) -> Nanos {
        let sends = self.send_ns * batch.calls() as f64;
        (sends + self.datagram_ns * batch.datagrams() as f64 + self.byte_ns * batch.bytes.len() as f64) as Nanos
    }
}

/// The work of a [tunnel](super::tunnel)'s threads, beyond sleeping and waking.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TunnelCosts {
    pub forwarding: BatchCost,
    pub incoming: BatchCost,
    pub outgoing: BatchCost,
    /// It drops what is sent while so many wait.
    pub outgoing_datagrams: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Costs {
    /// Each machine draws one of these, and its processor takes that many times as long. Without any, all are alike.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub slowness: Vec<f64>,
    /// Each machine draws one of these too, and stands still for that share of the time.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stolen: Vec<f64>,
    pub processor_ns: BTreeMap<Unit, f64>,
    pub delays: Delays,
    pub tunnel: Option<TunnelCosts>,
    /// `processor_ns`, by a unit's number.
    #[serde(skip)]
    picoseconds: Vec<u64>,
}

static LOADED: OnceLock<Costs> = OnceLock::new();
static QUIET: LazyLock<Costs> = LazyLock::new(|| Costs::parse(include_str!("quiet.toml")).expect("a test reads it"));
static TUNNELLED: LazyLock<Costs> =
    LazyLock::new(|| Costs::parse(include_str!("tunnelled.toml")).expect("a test reads it"));
/// Fitted to the processor time and the hosts' counters of 64 machines: see journal/rented-machines.md.
static RENTED: LazyLock<Costs> = LazyLock::new(|| Costs {
    slowness: TUNNELLED.slowness.iter().map(|factor| 1.7 * factor).collect(),
    stolen: vec![0.02, 0.03, 0.04, 0.05, 0.06, 0.07, 0.08, 0.1, 0.12, 0.15, 0.3, 0.4],
    ..TUNNELLED.clone()
});

impl Costs {
    /// The built-in ones, unless others have been loaded.
    pub fn of_machines(machines: Machines) -> &'static Costs {
        LOADED.get().unwrap_or_else(|| match machines {
            Machines::Quiet => &QUIET,
            Machines::Tunnelled => &TUNNELLED,
            Machines::Rented => &RENTED,
        })
    }

    fn parse(text: &str) -> Result<Costs> {
        let mut costs: Costs = toml::from_str(text)?;
        if let Some(unit) = Unit::ALL.iter().find(|unit| !costs.processor_ns.contains_key(unit)) {
            bail!("processor_ns has no cost for {unit:?}");
        }
        ensure!(
            costs.processor_ns[&Unit::Step] >= 10.0,
            "processor_ns.step must be at least 10, or no time would pass"
        );
        ensure!(costs.slowness.iter().all(|factor| (0.2..=20.0).contains(factor)), "slowness must be from 0.2 to 20");
        ensure!(costs.stolen.iter().all(|share| (0.001..=0.9).contains(share)), "stolen must be from 0.001 to 0.9");
        ensure!(costs.delays.wire_us >= 1.0, "delays.wire_us must be at least 1");
        ensure!(!costs.delays.sync_us.is_empty(), "delays.sync_us must not be empty");
        costs.picoseconds = Unit::ALL.iter().map(|unit| (costs.processor_ns[unit] * 1e3) as u64).collect();
        Ok(costs)
    }
}

impl Delays {
    /// Draws how much longer than `wire_us` a send takes.
    pub fn wire_extra(&self, rng: &mut impl Rng) -> Nanos {
        self.wire_extra_us.choose(rng).map_or(0, |micros| nanos(*micros))
    }

    /// Draws how long a sync of so many bytes takes.
    pub fn sync_time(&self, bytes: usize, rng: &mut impl Rng) -> Nanos {
        let small_us = self.sync_us.choose(rng).expect("the costs have times for a sync");
        nanos(small_us + self.sync_us_per_mib * bytes as f64 / f64::from(1 << 20))
    }
}

/// Replaces the built-in costs, before the first simulation.
pub fn load_costs(file: &Path) -> Result<()> {
    let costs =
        Costs::parse(&tidewater_node::read_text(file)?).with_context(|| format!("bad costs {}", file.display()))?;
    LOADED.set(costs).ok().context("costs have been loaded already")
}

/// One machine's costs.
#[derive(Clone, Copy)]
pub struct Hardware {
    pub costs: &'static Costs,
    /// Those that the node has, or shares with all others.
    pub cores: f64,
    slowness_percent: u64,
}

impl Hardware {
    pub fn average(costs: &'static Costs) -> Hardware {
        Hardware { costs, cores: super::processor::CORES as f64, slowness_percent: 100 }
    }

    pub fn draw(costs: &'static Costs, cores: f64, rng: &mut impl Rng) -> Hardware {
        let slowness = costs.slowness.choose(rng).unwrap_or(&1.0);
        Hardware { costs, cores, slowness_percent: (slowness * 100.0).round() as u64 }
    }

    /// How long it needs for what takes an average machine `time`.
    pub fn scale(self, time: Nanos) -> Nanos {
        time * self.slowness_percent / 100
    }

    pub fn time_for(self, unit: Unit, count: usize) -> Nanos {
        self.scale(self.costs.picoseconds[unit as usize] * count as u64 / 1_000)
    }

    /// From being woken to running, on a free core.
    pub fn wake_delay(self) -> Nanos {
        nanos(self.costs.delays.wake_us)
    }
}

impl Default for Hardware {
    fn default() -> Hardware {
        Hardware::average(&QUIET)
    }
}

pub fn nanos(micros: f64) -> Nanos {
    (micros * 1e3) as Nanos
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costs_that_are_missing_or_would_stop_time_are_refused() {
        let built_in = include_str!("quiet.toml");
        assert!(QUIET.tunnel.is_none() && TUNNELLED.tunnel.is_some());
        for (from, to, cause) in [("\nturn =", "\n#", "Turn"), ("\nstep =", "\nstep = 0 #", "step")] {
            assert!(Costs::parse(&built_in.replace(from, to)).unwrap_err().to_string().contains(cause));
        }
    }
}
