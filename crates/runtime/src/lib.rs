//! All that a node's core knows of threads and time.
//!
//! A thread is a function that takes one step and says when it wants the next. The system runs each on a thread of its
//! own. A [`Simulator`] runs the same functions on imaginary cores, so it needs no copy of the node's wiring.
//!
//! A simulator runs a step all at once, and lets its time pass afterwards. Code that has worked for a while and then
//! touches what other threads share puts that part in [`Runtime::then`], so that they see it at the right time.

mod allowance;
mod priority;
mod system;
mod watch;

use std::{io, sync::Arc, time::Instant};

pub use allowance::Allowance;
use bytes::Bytes;
pub use priority::Priority;
pub use watch::{Source, Watch};

/// A span of time, or the time since the node started.
pub type Micros = u64;

/// When a thread wants its next step. [`Thread::wake`] brings it forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    Now,
    At(Micros),
    WhenWoken,
    Never,
}

pub type Step = Box<dyn FnMut() -> Next + Send>;

pub trait Thread: Send + Sync {
    /// Ends the thread's sleep, or its next one if it is not sleeping.
    fn wake(&self);
    /// Waits until it has asked for [`Next::Never`]. A thread does not wait for itself.
    fn join(&self);
}

/// A thread's timer, which others can move. It has no slack.
pub trait Alarm: Send + Sync {
    /// Replaces the time at which it rings, without waking the thread.
    fn set(&self, at: Micros);
    /// Lets these descriptors end the next sleep too. Only the thread itself calls it.
    fn watch(&self, watch: Watch);
}

/// Work that a simulator cannot see from outside, and has to charge for. Its amount is in bytes, but for a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// A turn of the protocol, by the number of its inputs.
    Turn,
    /// Decoding a message or a bundle, which hashes the transactions in it.
    Decode,
    /// Hashing a shard of the relay, and putting its bundle together.
    Shard,
    /// Cutting a bundle into shards.
    Publish,
}

/// Stands in for the operating system. Each call is about the simulated thread that is taking a step.
pub trait Simulator: Sync {
    fn micros(&self) -> Micros;
    fn cores(&self) -> usize;
    fn spawn(&self, name: &str, priority: Priority, step: Step) -> Arc<dyn Thread>;
    fn spawn_on_alarm(&self, name: &str, step: Step) -> Arc<dyn Alarm>;
    fn then(&self, rest: Box<dyn FnOnce() + Send>);
    fn in_background(&self) -> bool;
    fn waited_for_core(&self) -> Micros;
    fn stolen(&self) -> Micros;
    fn intern(&self, bytes: Bytes) -> Bytes;
    fn note(&self, work: Work, amount: usize);
}

#[derive(Clone, Copy)]
pub enum Runtime {
    System { started: Instant },
    Simulated(&'static dyn Simulator),
}

impl Runtime {
    pub fn system() -> Runtime {
        Runtime::System { started: Instant::now() }
    }

    pub fn micros(self) -> Micros {
        match self {
            Runtime::System { started } => system::micros(started),
            Runtime::Simulated(simulator) => simulator.micros(),
        }
    }

    pub fn cores(self) -> usize {
        match self {
            Runtime::System { .. } => std::thread::available_parallelism().map_or(1, usize::from),
            Runtime::Simulated(simulator) => simulator.cores(),
        }
    }

    /// Starts a thread, whose first step is due at once.
    pub fn spawn(
        self,
        name: &str,
        priority: Priority,
        step: impl FnMut() -> Next + Send + 'static,
    ) -> io::Result<Arc<dyn Thread>> {
        match self {
            Runtime::System { started } => system::spawn(started, name, priority, step),
            Runtime::Simulated(simulator) => Ok(simulator.spawn(name, priority, Box::new(step))),
        }
    }

    /// Starts a thread that only its alarm wakes. Its first step comes when that first rings.
    pub fn spawn_on_alarm(self, name: &str, step: impl FnMut() -> Next + Send + 'static) -> io::Result<Arc<dyn Alarm>> {
        match self {
            Runtime::System { started } => system::spawn_on_alarm(started, name, step),
            Runtime::Simulated(simulator) => Ok(simulator.spawn_on_alarm(name, Box::new(step))),
        }
    }

    /// Runs `rest` on this thread once its work so far has taken its time, which on a real machine is now.
    #[inline]
    pub fn then(self, rest: impl FnOnce() + Send + 'static) {
        match self {
            Runtime::System { .. } => rest(),
            Runtime::Simulated(simulator) => simulator.then(Box::new(rest)),
        }
    }

    /// Whether this thread may be kept waiting for the processor, so that it must not take on urgent work.
    pub fn in_background(self) -> bool {
        match self {
            Runtime::System { .. } => priority::in_background(),
            Runtime::Simulated(simulator) => simulator.in_background(),
        }
    }

    /// How long this thread has waited for a core in all, if the kernel keeps count.
    pub fn waited_for_core(self) -> Option<Micros> {
        match self {
            Runtime::System { .. } => system::waited_for_core(),
            Runtime::Simulated(simulator) => Some(simulator.waited_for_core()),
        }
    }

    /// How long a hypervisor has kept the machine's mean core from running in all, if the kernel keeps count.
    pub fn stolen(self) -> Option<Micros> {
        match self {
            Runtime::System { .. } => system::stolen(),
            Runtime::Simulated(simulator) => Some(simulator.stolen()),
        }
    }

    /// Returns equal bytes. Thousands of simulated nodes that keep the same ones then keep one copy.
    #[inline]
    pub fn intern(self, bytes: Bytes) -> Bytes {
        match self {
            Runtime::System { .. } => bytes,
            Runtime::Simulated(simulator) => simulator.intern(bytes),
        }
    }

    #[inline]
    pub fn note(self, work: Work, amount: usize) {
        if let Runtime::Simulated(simulator) = self {
            simulator.note(work, amount);
        }
    }
}
