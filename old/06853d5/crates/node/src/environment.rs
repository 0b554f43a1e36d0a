//! What a node takes from its surroundings. A test rig replaces parts of it.

use std::{io, sync::Arc, time::Instant};

use tidewater_ledger_client::{Clock, Gate, system_clock};
use tidewater_net::{Network, Socket};
use tidewater_protocol::{self as protocol, Machine, Node, Now};
use tidewater_rules::Schedule;
use tidewater_store::{Disk, OsDisk};

pub type WrapSocket = Box<dyn FnOnce(Arc<dyn Socket>) -> io::Result<Arc<dyn Socket>> + Send>;
pub type WrapMachine = Box<dyn Fn(Node, &protocol::Config, &Schedule) -> Box<dyn Machine> + Send + Sync>;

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
        }
    }
}

/// The protocol's two clocks.
#[derive(Clone)]
pub(crate) struct Clocks {
    started: Instant,
    wall: Clock,
}

impl Clocks {
    pub fn new(wall: Clock) -> Clocks {
        Clocks { started: Instant::now(), wall }
    }

    pub fn micros(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }

    pub fn now(&self) -> Now {
        Now { micros: self.micros(), unix_ms: (self.wall)() }
    }
}
