//! What a node takes from its surroundings. A test rig replaces parts of it.

use std::{io, sync::Arc};

use bytes::Bytes;
use tidewater_ledger_client::{Clock, Gate, system_clock};
use tidewater_net::{Network, Socket};
use tidewater_protocol::{self as protocol, Machine, Moment, Node, Now};
use tidewater_rules::Schedule;
use tidewater_runtime::Runtime;
use tidewater_store::{Disk, OsDisk};

pub type WrapSocket = Box<dyn FnOnce(Arc<dyn Socket>) -> io::Result<Arc<dyn Socket>> + Send>;
pub type WrapMachine = Box<dyn Fn(Node, &protocol::Config, &Schedule) -> Box<dyn Machine> + Send + Sync>;
pub type WrapRelayed = Box<dyn Fn(Bytes) -> Option<Bytes> + Send + Sync>;

pub struct Environment {
    /// Gets the bound UDP socket of a gateway or follower.
    pub socket: WrapSocket,
    /// Gets the network once it runs on that socket.
    pub network: Box<dyn FnOnce(Arc<Network>) + Send>,
    pub disk: Arc<dyn Disk>,
    /// The wall clock, in Unix milliseconds.
    pub clock: Clock,
    /// Sees each frame to or from a ledger replica.
    pub ledger_gate: Option<Arc<dyn Gate>>,
    /// Gets each new state machine before its first input.
    pub machine: WrapMachine,
    /// Gets each message of the relay before it is sent.
    pub relayed: WrapRelayed,
}

impl Default for Environment {
    fn default() -> Environment {
        Environment {
            socket: Box::new(Ok),
            network: Box::new(drop),
            disk: Arc::new(OsDisk),
            clock: system_clock(),
            ledger_gate: None,
            machine: Box::new(|node, _, _| Box::new(node)),
            relayed: Box::new(Some),
        }
    }
}

/// The protocol's two clocks.
#[derive(Clone)]
pub(crate) struct Clocks {
    runtime: Runtime,
    wall: Clock,
}

impl Clocks {
    pub fn new(runtime: Runtime, wall: Clock) -> Clocks {
        Clocks { runtime, wall }
    }

    pub fn micros(&self) -> u64 {
        self.runtime.micros()
    }

    pub fn now(&self) -> Now {
        Now { at: Moment::from_micros(self.micros()), unix_ms: (self.wall)() }
    }
}
