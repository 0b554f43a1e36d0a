//! The loop around a state machine: it reads all that has come, takes one turn, and sleeps.
//!
//! The loop's thread reads its [`Source`]s itself. Another thread that brings input while no turn is running, such as the one
//! that has ended a sync, takes the turn in its place, which saves a wake-up.

mod stalls;

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, OnceLock, Weak},
    task::{Wake, Waker},
};

use parking_lot::{Mutex, MutexGuard};
use tidewater_runtime::{Alarm, Next, Runtime, Source, Watch};

use self::stalls::Stalls;

/// Inputs that can be refused are, once this much is waiting.
const MAX_WAITING_BYTES: usize = 64 << 20;
/// Strangers' inputs wait apart, up to this many and this much.
const MAX_STRANGERS: (usize, usize) = (4_096, 16 << 20);
/// A turn takes no further batch of theirs once it has this many or this much.
const STRANGERS_EACH_TURN: (usize, usize) = (64, 256 << 10);
/// The timer is not brought forward for less than this, since that takes a system call.
const SLACK_MICROS: u64 = 20;
/// A deadline that has receded by this much moves the timer, so that a lightly loaded node is not woken for nothing.
const RECEDED_MICROS: u64 = 30_000;

pub trait Turns: Send + 'static {
    type Input: Send + 'static;
    /// Users wait for its turns, so a background thread leaves them to the pump's own.
    const URGENT: bool = false;

    /// Handles the inputs and whatever is due. Returns when the next turn is due, in [`Runtime::micros`].
    fn turn(&mut self, inputs: Vec<Self::Input>) -> u64;
}

/// Holds up the turns. Only the pump's own thread waits for it, and under no lock.
pub trait Brake: Send + Sync {
    fn is_on(&self) -> bool;
    fn wait(&self);
}

/// Batches of inputs, each with its size.
struct Strangers<I> {
    batches: VecDeque<(Vec<I>, usize)>,
    count: usize,
    bytes: usize,
}

impl<I> Strangers<I> {
    /// Adds one turn's share to `inputs`.
    fn take(&mut self, inputs: &mut Vec<I>) {
        let (count, bytes) = (self.count, self.bytes);
        while count - self.count < STRANGERS_EACH_TURN.0
            && bytes - self.bytes < STRANGERS_EACH_TURN.1
            && let Some((mut batch, bytes)) = self.batches.pop_front()
        {
            (self.count, self.bytes) = (self.count - batch.len(), self.bytes - bytes);
            inputs.append(&mut batch);
        }
    }
}

struct Waiting<I> {
    inputs: Vec<I>,
    strangers: Strangers<I>,
    bytes: usize,
    /// Some thread is taking a turn, and will look at `inputs` again before it leaves.
    taken: bool,
    /// When the machine wants its next turn, and when the sources want to be read if nothing ends the sleep sooner.
    due: u64,
    read_at: u64,
    /// What the timer is set for, unless it has fired.
    alarm: Option<u64>,
    stalls: Stalls,
}

impl<I> Waiting<I> {
    fn is_empty(&self) -> bool {
        self.inputs.is_empty() && self.strangers.batches.is_empty()
    }
}

/// What the loop's thread does next. A simulator lets time pass between these.
#[derive(Clone, Copy)]
enum Phase {
    Read,
    Turn,
    Rest,
}

struct Rouser<T: Turns>(Weak<Pump<T>>);

impl<T: Turns> Wake for Rouser<T> {
    fn wake(self: Arc<Self>) {
        self.0.upgrade().inspect(|pump| pump.rouse());
    }
}

pub struct Pump<T: Turns> {
    sources: Mutex<Vec<Box<dyn Source>>>,
    waiting: Mutex<Waiting<T::Input>>,
    machine: Mutex<Option<T>>,
    /// Wakes the pump's own thread.
    timer: OnceLock<Arc<dyn Alarm>>,
    brake: OnceLock<Box<dyn Brake>>,
    runtime: Runtime,
}

impl<T: Turns> Pump<T> {
    /// Inputs wait until [`Pump::start`].
    pub fn new(runtime: Runtime) -> Arc<Pump<T>> {
        let strangers = Strangers { batches: VecDeque::new(), count: 0, bytes: 0 };
        let waiting = Waiting {
            inputs: Vec::new(),
            strangers,
            bytes: 0,
            taken: true,
            due: 0,
            read_at: u64::MAX,
            alarm: None,

            stalls: Stalls::default(),
        };
        let (sources, machine, timer, brake) = Default::default();
        Arc::new(Pump { sources, waiting: Mutex::new(waiting), machine, timer, brake, runtime })
    }

    /// Only the first call counts.
    pub fn set_brake(&self, brake: impl Brake + 'static) {
        self.brake.get_or_init(|| Box::new(brake));
    }

    fn applied_brake(&self) -> Option<&dyn Brake> {
        self.brake.get().map(Box::as_ref).filter(|brake| brake.is_on())
    }

    pub fn start(self: &Arc<Self>, name: &str, machine: T) -> io::Result<()> {
        *self.machine.lock() = Some(machine);
        let (pump, waker) = (self.clone(), self.waker());
        let (mut phase, mut has_turn) = (Phase::Read, false);
        let timer = self.runtime.spawn_on_alarm(name, move || pump.step(&mut phase, &mut has_turn, &waker))?;
        self.timer.get_or_init(|| timer);
        self.leave(&mut self.waiting.lock(), 0);
        Ok(())
    }

    /// Has the loop read `source`, which offers what it finds to this pump.
    pub fn attend(&self, source: Box<dyn Source>) {
        self.sources.lock().push(source);
        self.rouse();
    }

    /// Has the loop read its sources.
    pub fn waker(self: &Arc<Self>) -> Waker {
        Waker::from(Arc::new(Rouser(Arc::downgrade(self))))
    }

    fn rouse(&self) {
        let waiting = &mut *self.waiting.lock();
        waiting.read_at = 0;
        self.set_timer(waiting);
    }

    /// By how many microseconds stalls have delayed the loop's wake-ups since the last call.
    pub fn take_stalled(&self) -> u64 {
        self.waiting.lock().stalls.take()
    }

    /// Ends the turns, after the one that is running.
    pub fn stop(&self) -> Option<T> {
        self.machine.lock().take()
    }

    /// Looks at the machine between two turns. No turn follows, so `look` must not make anything due.
    pub fn inspect<R>(&self, look: impl FnOnce(&mut T) -> R) -> Option<R> {
        self.machine.lock().as_mut().map(look)
    }

    /// Adds inputs unless too much is waiting, and takes a turn unless one is running.
    #[must_use]
    pub fn offer(self: &Arc<Self>, inputs: Vec<T::Input>, bytes: usize) -> bool {
        let room = self.waiting.lock().bytes < MAX_WAITING_BYTES;
        if room {
            self.add(inputs, bytes);
        }
        room
    }

    /// Like [`Pump::offer`], for a small batch from nodes that anyone can run. They take no room from other inputs, and a
    /// turn takes only a few, so they cannot make it long.
    #[must_use]
    pub fn offer_strangers(self: &Arc<Self>, inputs: Vec<T::Input>, bytes: usize) -> bool {
        let Strangers { count, bytes: held, .. } = self.waiting.lock().strangers;
        let room = count < MAX_STRANGERS.0 && held < MAX_STRANGERS.1;
        if room && !inputs.is_empty() {
            self.change(move |Waiting { strangers, .. }| {
                (strangers.count, strangers.bytes) = (strangers.count + inputs.len(), strangers.bytes + bytes);
                strangers.batches.push_back((inputs, bytes));
            });
        }
        room
    }

    /// Like [`Pump::offer`], for an input that must not be lost and whose source limits how many there are.
    pub fn give(self: &Arc<Self>, input: T::Input) {
        self.add(vec![input], 0);
    }

    fn add(self: &Arc<Self>, mut inputs: Vec<T::Input>, bytes: usize) {
        self.change(move |waiting| {
            waiting.bytes += bytes;
            if waiting.inputs.is_empty() {
                waiting.inputs = inputs;
            } else {
                waiting.inputs.append(&mut inputs);
            }
        });
    }

    /// Changes what waits, and takes a turn unless one is running.
    fn change(self: &Arc<Self>, change: impl FnOnce(&mut Waiting<T::Input>) + Send + 'static) {
        let pump = self.clone();
        self.runtime.then(move || {
            let mut waiting = pump.waiting.lock();
            change(&mut waiting);
            if waiting.taken || waiting.is_empty() {
                return;
            }
            if (T::URGENT && pump.runtime.in_background()) || pump.applied_brake().is_some() {
                return pump.leave(&mut waiting, 0);
            }
            if let Some(due) = pump.turn(waiting) {
                pump.runtime.then(move || pump.leave(&mut pump.waiting.lock(), due));
            }
        });
    }

    /// Returns when the next turn is due, or `None` after [`Pump::stop`].
    fn turn(&self, mut waiting: MutexGuard<Waiting<T::Input>>) -> Option<u64> {
        waiting.taken = true;
        waiting.bytes = 0;
        let mut inputs = std::mem::take(&mut waiting.inputs);
        waiting.strangers.take(&mut inputs);
        drop(waiting);
        self.machine.lock().as_mut().map(|machine| machine.turn(inputs))
    }

    fn leave(&self, waiting: &mut Waiting<T::Input>, due: u64) {
        (waiting.taken, waiting.due) = (false, due);
        self.set_timer(waiting);
    }

    /// During a turn that is left to the turn's end.
    fn set_timer(&self, waiting: &mut Waiting<T::Input>) {
        let at = if waiting.is_empty() { waiting.due.min(waiting.read_at) } else { 0 };
        // Most deadlines only recede. An early turn now and then costs less than moving the timer after each input.
        if !waiting.taken
            && waiting.alarm.is_none_or(|alarm| {
                at.saturating_add(SLACK_MICROS) < alarm || at > alarm.saturating_add(RECEDED_MICROS)
            })
        {
            waiting.alarm = Some(at);
            waiting.stalls.move_alarm(self.runtime.micros());
            self.timer.wait().set(at);
        }
    }

    /// One step of the loop's thread. It reads even while another thread has the turn, so that it can go back to sleep.
    fn step(&self, phase: &mut Phase, has_turn: &mut bool, waker: &Waker) -> Next {
        let (mut waiting, now) = (self.waiting.lock(), self.runtime.micros());
        *has_turn |= !std::mem::replace(&mut waiting.taken, true);
        match *phase {
            Phase::Read => {
                (*phase, waiting.read_at) = (Phase::Turn, u64::MAX);
                let fired = waiting.alarm.take_if(|at| *at <= now);
                waiting.stalls.wake(now, fired);
                drop(waiting);
                self.sources.lock().iter_mut().for_each(|source| source.read());
            }
            Phase::Turn => {
                *phase = Phase::Rest;
                if *has_turn && (!waiting.is_empty() || now >= waiting.due) {
                    if let Some(brake) = self.applied_brake() {
                        MutexGuard::unlocked(&mut waiting, || brake.wait());
                    }
                    let Some(due) = self.turn(waiting) else { return Next::Never };
                    self.waiting.lock().due = due;
                }
            }
            Phase::Rest => {
                *phase = Phase::Read;
                let mut watch = Watch::new(waker.clone());
                MutexGuard::unlocked(&mut waiting, || {
                    self.sources.lock().iter_mut().for_each(|source| source.watch(&mut watch))
                });
                let limit = watch.take_limit().map_or(u64::MAX, |limit| now + limit.as_micros() as u64);
                waiting.read_at = waiting.read_at.min(limit);
                let has_work = *has_turn && (!waiting.is_empty() || now >= waiting.due);
                if !has_work && now < waiting.read_at {
                    waiting.taken &= !std::mem::take(has_turn);
                    self.set_timer(&mut waiting);
                    waiting.stalls.sleep(self.runtime.micros());
                    self.timer.wait().watch(watch);
                    return Next::WhenWoken;
                }
            }
        }
        Next::Now
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread, time::Duration};

    use super::*;

    /// Reports each input once its time has come.
    struct Alarms {
        runtime: Runtime,
        pending: Vec<(u64, usize)>,
        rung: mpsc::Sender<usize>,
    }

    impl Turns for Alarms {
        type Input = (u64, usize);

        fn turn(&mut self, inputs: Vec<(u64, usize)>) -> u64 {
            let now = self.runtime.micros();
            self.pending.extend(inputs);
            self.pending.extract_if(.., |(due, _)| *due <= now).for_each(|(_, name)| self.rung.send(name).unwrap());
            self.pending.iter().map(|(due, _)| *due).min().unwrap_or(u64::MAX)
        }
    }

    #[test]
    fn no_input_and_no_deadline_is_lost_between_threads() {
        let (runtime, (rung, heard)) = (Runtime::system(), mpsc::channel());
        let pump = Pump::new(runtime);
        pump.give((0, usize::MAX));
        pump.start("test", Alarms { runtime, pending: Vec::new(), rung }).unwrap();
        assert_eq!(heard.recv(), Ok(usize::MAX));
        for round in 0..500 {
            thread::scope(|scope| {
                for name in 0..4 {
                    let (pump, delay) = (&pump, (round * name % 3) as u64 * 100);
                    let due = runtime.micros() + delay;
                    scope.spawn(move || pump.give((due, name)));
                }
            });
            let mut names: Vec<_> = (0..4).map(|_| heard.recv_timeout(Duration::from_secs(20)).unwrap()).collect();
            names.sort();
            assert_eq!(names, [0, 1, 2, 3]);
        }
    }

    #[test]
    fn offers_are_refused_past_the_limit() {
        let pump = Pump::<Alarms>::new(Runtime::system());
        assert_eq!((0..100).filter(|_| pump.offer(vec![(0, 0)], MAX_WAITING_BYTES / 4)).count(), 4);
    }

    struct Recorder(mpsc::Sender<Vec<bool>>);

    impl Turns for Recorder {
        /// Whether it is a stranger's.
        type Input = bool;

        fn turn(&mut self, inputs: Vec<bool>) -> u64 {
            _ = self.0.send(inputs);
            u64::MAX
        }
    }

    #[test]
    fn a_flood_of_strangers_makes_no_turn_long_and_keeps_no_other_input_out_or_waiting() {
        let (pump, (report, turns)) = (Pump::new(Runtime::system()), mpsc::channel());
        assert_eq!((0..100_000).filter(|_| pump.offer_strangers(vec![true; 16], 1_000)).count(), 256);
        assert!(pump.offer(vec![false], 0));
        pump.start("test", Recorder(report)).unwrap();
        assert_eq!(turns.recv().unwrap(), [&[false][..], &[true; 64]].concat());
        assert!(turns.iter().take(63).all(|turn| turn == [true; 64]));
    }
}
