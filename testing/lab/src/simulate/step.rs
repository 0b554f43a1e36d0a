//! What a simulated thread does in one step. The node's code runs at once, and leaves a list of costs and effects that
//! the [processor](super::processor) then plays out in virtual time.

use std::{
    cell::RefCell,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use bytes::Bytes;
use tidewater_rules::{ArmVote, Hash, Offence, Purpose, Scheme, SecretKey, Signature, SignatureCheck};
use tidewater_runtime::{Alarm, Micros, Next, Priority, Runtime, Simulator, Step, Thread, Watch, Work};
use tidewater_sim::Checksum;

use super::{
    EPOCH_MS, Nanos,
    clients::Answers,
    costs::{Hardware, Unit},
    interner::intern,
    processor::CORES,
    socket::Batch,
};

pub const RUNTIME: Runtime = Runtime::Simulated(&Imagined);

pub type Job = Box<dyn FnOnce() + Send>;

/// Names a thread within its process.
#[derive(Clone, Copy)]
pub struct Handle(pub usize);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Plain,
    /// Only its alarm wakes it.
    OnAlarm,
    /// It shares the node's cores, but its time is not the node's.
    Outside,
}

pub enum Effect {
    /// Keep a core busy.
    Work(Nanos),
    /// Wait, as for a disk.
    Block(Nanos),
    AwaitDatagrams,
    Then(Job),
    Spawn {
        handle: Handle,
        priority: Priority,
        kind: Kind,
        step: Step,
    },
    /// Have a thread of a pool do this.
    Delegate(Job),
    Wake(Handle),
    /// Threads set an alarm under a lock, so the last `call` counts, whichever step ends last.
    SetAlarm {
        handle: Handle,
        at: Nanos,
        call: u64,
    },
    Outward(Outward),
}

/// What leaves the process.
pub enum Outward {
    /// The node's socket has sent them.
    Datagrams(Batch),
    /// They have come out of the machine's tunnel.
    ToTheLine(Batch),
    ToTheSocket(Batch),
    Answers(Answers),
    Offence(Arc<Offence>),
    List(Vec<ArmVote>),
    Total(tidewater_inbox::SignedTotal),
}

/// What a step may ask about its thread and process.
#[derive(Clone, Copy, Default)]
pub struct Circumstances {
    pub hardware: Hardware,
    pub now: Nanos,
    pub process_started_at: Nanos,
    pub clock_error_ms: i64,
    /// `None` for code that no thread of the node runs.
    pub priority: Option<Priority>,
    pub waited_for_core: Nanos,
    pub stolen: Nanos,
    /// How many threads the process has started.
    pub threads: usize,
}

struct Recording {
    circumstances: Circumstances,
    /// Since the last effect.
    worked: Nanos,
    effects: Vec<Effect>,
    /// Of this step.
    counts: Counts,
    /// The steps so far, while the costs are being measured.
    laps: Option<Vec<Lap>>,
}

/// How much of each unit.
type Counts = [u32; Unit::ALL.len()];

/// What a thread's step did, and how long that really took.
pub struct Lap {
    pub counts: Counts,
    pub nanos: f64,
}

thread_local!(static RECORDING: RefCell<Recording> = RefCell::new(Recording {
    circumstances: Circumstances::default(),
    worked: 0,
    effects: Vec::new(),
    counts: [0; _],
    laps: None,
}));

/// Times the steps that `simulation` takes on the calling thread.
pub fn with_stopwatch<R>(simulation: impl FnOnce() -> R) -> (R, Vec<Lap>) {
    RECORDING.with_borrow_mut(|recording| recording.laps = Some(Vec::new()));
    (simulation(), RECORDING.with_borrow_mut(|recording| recording.laps.take()).unwrap_or_default())
}

/// Runs `code`, brings `circumstances` up to date, and adds its effects to `stack`, the first on top.
pub fn record<R>(circumstances: &mut Circumstances, stack: &mut Vec<Effect>, code: impl FnOnce() -> R) -> R {
    let started = RECORDING.with_borrow_mut(|recording| {
        recording.circumstances = *circumstances;
        recording.counts = [0; _];
        (recording.laps.is_some() && circumstances.priority.is_some()).then(Instant::now)
    });
    charge(Unit::Step, 1);
    let result = code();
    RECORDING.with_borrow_mut(|recording| {
        if let Some((laps, started)) = recording.laps.as_mut().zip(started) {
            laps.push(Lap { counts: recording.counts, nanos: started.elapsed().as_nanos() as f64 });
        }
        *circumstances = recording.circumstances;
        recording.close_work();
        stack.extend(recording.effects.drain(..).rev());
    });
    result
}

impl Recording {
    fn work(&mut self, time: Nanos) {
        self.worked += time;
        self.circumstances.now += time;
    }

    fn close_work(&mut self) {
        if self.worked > 0 {
            self.effects.push(Effect::Work(std::mem::take(&mut self.worked)));
        }
    }
}

pub fn charge(unit: Unit, count: usize) {
    RECORDING.with_borrow_mut(|recording| {
        recording.work(recording.circumstances.hardware.time_for(unit, count));
        recording.counts[unit as usize] = recording.counts[unit as usize].wrapping_add(count as u32);
    });
}

/// Keeps the thread busy with what takes an average machine `time`.
pub fn work(time: Nanos) {
    RECORDING.with_borrow_mut(|recording| recording.work(recording.circumstances.hardware.scale(time)));
}

pub fn cause(effect: Effect) {
    RECORDING.with_borrow_mut(|recording| {
        recording.close_work();
        recording.effects.push(effect);
    });
}

pub fn circumstances() -> Circumstances {
    RECORDING.with_borrow(|recording| recording.circumstances)
}

pub fn hardware() -> Hardware {
    circumstances().hardware
}

/// The true time.
pub fn unix_micros() -> u64 {
    EPOCH_MS * 1_000 + circumstances().now / 1_000
}

/// The machine's wall clock.
pub fn unix_ms() -> u64 {
    (unix_micros() / 1_000).saturating_add_signed(circumstances().clock_error_ms)
}

struct Imagined;

fn spawn(priority: Priority, kind: Kind, step: Step) -> Arc<Handle> {
    let handle = RECORDING.with_borrow_mut(|recording| {
        recording.circumstances.threads += 1;
        Handle(recording.circumstances.threads - 1)
    });
    cause(Effect::Spawn { handle, priority, kind, step });
    Arc::new(handle)
}

/// Starts a thread that belongs to the machine, and not to its node.
pub fn spawn_outside(step: impl FnMut() -> Next + Send + 'static) -> Arc<dyn Thread> {
    spawn(Priority::Inherited, Kind::Outside, Box::new(step))
}

impl Simulator for Imagined {
    fn micros(&self) -> Micros {
        let Circumstances { now, process_started_at, .. } = circumstances();
        (now - process_started_at) / 1_000
    }

    fn cores(&self) -> usize {
        CORES
    }

    fn spawn(&self, _: &str, priority: Priority, step: Step) -> Arc<dyn Thread> {
        spawn(priority, Kind::Plain, step)
    }

    fn spawn_on_alarm(&self, _: &str, step: Step) -> Arc<dyn Alarm> {
        spawn(Priority::Inherited, Kind::OnAlarm, step)
    }

    fn then(&self, rest: Job) {
        cause(Effect::Then(rest));
    }

    fn in_background(&self) -> bool {
        circumstances().priority == Some(Priority::Background)
    }

    fn stolen(&self) -> Micros {
        // Like the kernel's count, which is in hundredths of a second for four cores.
        circumstances().stolen / 2_500_000 * 2_500
    }

    fn waited_for_core(&self) -> Micros {
        circumstances().waited_for_core / 1_000
    }

    fn intern(&self, bytes: Bytes) -> Bytes {
        intern(bytes)
    }

    fn note(&self, work: Work, amount: usize) {
        match work {
            Work::Turn => {
                charge(Unit::Turn, 1);
                charge(Unit::Input, amount);
            }
            Work::Decode => charge(Unit::DecodedByte, amount),
            Work::Shard => charge(Unit::ShardByte, amount),
            Work::Publish => charge(Unit::PublishedByte, amount),
        }
    }
}

impl Thread for Handle {
    fn wake(&self) {
        cause(Effect::Wake(*self));
    }

    /// A simulated process ends all at once.
    fn join(&self) {}
}

impl Alarm for Handle {
    fn set(&self, at: Micros) {
        static CALLS: AtomicU64 = AtomicU64::new(0);
        charge(Unit::SetAlarm, 1);
        let at = at.saturating_mul(1_000).saturating_add(circumstances().process_started_at);
        cause(Effect::SetAlarm { handle: *self, at, call: CALLS.fetch_add(1, Relaxed) });
    }

    /// Simulated sources have no descriptors, and use the waker.
    fn watch(&self, _: Watch) {}
}

/// Signs with checksums, and charges what Ed25519 would have cost.
pub struct Charged;

impl Scheme for Charged {
    /// As with IFMA, whose costs are the ones measured.
    fn checks_per_ms(&self) -> usize {
        300
    }

    fn sign(&self, chain: &Hash, purpose: Purpose, key: &SecretKey, message: &[u8]) -> Signature {
        charge(Unit::Signing, 1);
        Checksum.sign(chain, purpose, key, message)
    }

    fn verify(&self, chain: &Hash, checks: &[SignatureCheck]) -> bool {
        charge_for(checks);
        Checksum.verify(chain, checks)
    }

    fn failures(&self, chain: &Hash, checks: &[SignatureCheck]) -> Vec<usize> {
        let failures = Checksum.failures(chain, checks);
        charge_for(checks);
        // Finding a bad signature costs about as much again as its group.
        failures.iter().for_each(|bad| charge_for(&checks[bad - bad % 64..checks.len().min(bad - bad % 64 + 64)]));
        failures
    }
}

fn charge_for(checks: &[SignatureCheck]) {
    match checks {
        [] => {}
        [check] if check.purpose == Purpose::Link => charge(Unit::Handshake, 1),
        _ if checks.iter().all(|check| check.purpose.is_for_members()) => {
            charge(Unit::MembersCheck, 1);
            charge(Unit::MembersSignature, checks.len());
        }
        [_] => charge(Unit::LoneUsersSignature, 1),
        _ => {
            charge(Unit::UsersCheck, 1);
            charge(Unit::UsersSignature, checks.len());
        }
    }
    charge(Unit::SignedByte, checks.iter().map(|check| check.message.len()).sum());
}
