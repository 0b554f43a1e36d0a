//! What each kind of work costs a simulated machine. `tidewater-lab costs` measures the figures in `costs.toml`.

use std::{collections::BTreeMap, sync::LazyLock};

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

pub static COSTS: LazyLock<Costs> =
    LazyLock::new(|| toml::from_str(include_str!("costs.toml")).expect("a test reads the costs"));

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
    fn every_unit_has_a_cost_and_time_always_passes() {
        assert!(COSTS.processor_ns.keys().eq(Unit::ALL));
        assert!(Unit::Step.time_for(1) > 0 && nanos(COSTS.delays.wire_us) > 0);
    }
}
