//! What each kind of work costs a simulated machine. `tidewater-lab costs` measures the figures in `costs.toml`.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{LazyLock, OnceLock},
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::Nanos;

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
    /// From being woken to running, on a free core.
    pub wake_us: f64,
    /// How late an alarm rings, and how late a sleep ends.
    pub alarm_late_us: f64,
    pub sleep_late_us: f64,
    /// The middles of equally likely ranges of a small sync's time.
    pub sync_us: Vec<f64>,
    pub sync_us_per_mib: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Costs {
    pub processor_ns: BTreeMap<Unit, f64>,
    pub delays: Delays,
}

static CHOSEN: OnceLock<Costs> = OnceLock::new();

pub static COSTS: LazyLock<&Costs> =
    LazyLock::new(|| CHOSEN.get_or_init(|| Costs::parse(include_str!("costs.toml")).expect("a test reads the costs")));

impl Costs {
    fn parse(text: &str) -> Result<Costs> {
        let costs: Costs = toml::from_str(text)?;
        if let Some(unit) = Unit::ALL.iter().find(|unit| !costs.processor_ns.contains_key(unit)) {
            bail!("processor_ns has no cost for {unit:?}");
        }
        ensure!(costs.processor_ns[&Unit::Step] >= 1.0, "processor_ns.step must be at least 1, or no time would pass");
        ensure!(costs.delays.wire_us >= 1.0, "delays.wire_us must be at least 1");
        ensure!(!costs.delays.sync_us.is_empty(), "delays.sync_us must not be empty");
        Ok(costs)
    }
}

/// Replaces the built-in costs, before the first simulation.
pub fn load_costs(file: &Path) -> Result<()> {
    let costs =
        Costs::parse(&tidewater_node::read_text(file)?).with_context(|| format!("bad costs {}", file.display()))?;
    CHOSEN.set(costs).ok().context("the costs are in use already")
}

static PICOSECONDS: LazyLock<Vec<u64>> =
    LazyLock::new(|| Unit::ALL.iter().map(|unit| (COSTS.processor_ns[unit] * 1e3) as u64).collect());

impl Unit {
    pub fn time_for(self, count: usize) -> Nanos {
        PICOSECONDS[self as usize] * count as u64 / 1_000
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
        let built_in = include_str!("costs.toml");
        assert!(Costs::parse(built_in).is_ok());
        for (from, to, cause) in [("\nturn =", "\n#", "Turn"), ("\nstep =", "\nstep = 0 #", "step")] {
            assert!(Costs::parse(&built_in.replace(from, to)).unwrap_err().to_string().contains(cause));
        }
    }
}
