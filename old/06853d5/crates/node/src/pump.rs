//! Feeds inputs to a state machine, one turn at a time.
//!
//! A thread that brings input while no turn is running takes the turn itself, which saves a wake-up on every hop.
//! The pump's own thread takes the turns that timers call for, and those that others leave behind under load.

use std::{io, os::fd::OwnedFd, sync::Arc, thread, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

use crate::environment::Clocks;

/// Inputs that can be refused are, once this much is waiting.
const MAX_WAITING_BYTES: usize = 64 << 20;
/// The longest that the timer is set for.
const MAX_SLEEP_MICROS: u64 = 60_000_000;

/// Which rival design to run, for measurement: `own-thread`, `inline-votes`, or by default neither.
pub fn design(name: &str) -> bool {
    static CHOSEN: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("TIDEWATER_DESIGN").unwrap_or_default());
    *CHOSEN == name
}

pub trait Turns: Send + 'static {
    type Input: Send;

    /// Handles the inputs and whatever is due. Returns when the next turn is due, in [`Clocks::micros`].
    fn turn(&mut self, inputs: Vec<Self::Input>) -> u64;
}

struct Waiting<I> {
    inputs: Vec<I>,
    bytes: usize,
    /// Some thread is taking a turn, and will look at `inputs` again before it leaves.
    taken: bool,
    /// What the timer is set for, unless it has fired.
    alarm: Option<u64>,
}

pub struct Pump<T: Turns> {
    waiting: Mutex<Waiting<T::Input>>,
    machine: Mutex<Option<T>>,
    /// Another thread can move it without waking the one that waits, and it has no slack.
    timer: OwnedFd,
    clocks: Clocks,
    arrived: parking_lot::Condvar,
}

impl<T: Turns> Pump<T> {
    /// Inputs wait until [`Pump::start`].
    pub fn new(clocks: Clocks) -> io::Result<Arc<Pump<T>>> {
        let waiting = Mutex::new(Waiting { inputs: Vec::new(), bytes: 0, taken: true, alarm: None });
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(Arc::new(Pump { waiting, machine: Mutex::new(None), timer, clocks, arrived: Default::default() }))
    }

    pub fn start(self: &Arc<Self>, name: &str, machine: T) -> io::Result<()> {
        *self.machine.lock() = Some(machine);
        let pump = self.clone();
        thread::Builder::new().name(name.into()).spawn(move || pump.run())?;
        Ok(())
    }

    /// Ends the turns, after the one that is running.
    pub fn stop(&self) -> Option<T> {
        self.machine.lock().take()
    }

    /// Looks at the machine between two turns.
    pub fn inspect<R>(&self, look: impl FnOnce(&T) -> R) -> Option<R> {
        self.machine.lock().as_ref().map(look)
    }

    /// Adds inputs unless too much is waiting, and takes a turn unless one is running.
    #[must_use]
    pub fn offer(&self, inputs: impl IntoIterator<Item = T::Input>, bytes: usize) -> bool {
        let mut waiting = self.waiting.lock();
        let room = waiting.bytes < MAX_WAITING_BYTES;
        if room {
            waiting.bytes += bytes;
            waiting.inputs.extend(inputs);
            self.help(waiting);
        }
        room
    }

    /// Like [`Pump::offer`], for an input that must not be lost and whose source limits how many there are.
    pub fn give(&self, input: T::Input) {
        let mut waiting = self.waiting.lock();
        waiting.inputs.push(input);
        self.help(waiting);
    }

    fn help(&self, mut waiting: MutexGuard<Waiting<T::Input>>) {
        if design("own-thread") {
            drop(waiting);
            self.arrived.notify_one();
            return;
        }
        if waiting.taken || waiting.inputs.is_empty() {
            return;
        }
        waiting.taken = true;
        if let Some(due) = self.turn(&mut waiting) {
            self.leave(&mut waiting, due);
        }
    }

    /// Returns when the next turn is due, or `None` after [`Pump::stop`].
    fn turn(&self, waiting: &mut MutexGuard<Waiting<T::Input>>) -> Option<u64> {
        let inputs = std::mem::take(&mut waiting.inputs);
        waiting.bytes = 0;
        let due = MutexGuard::unlocked(waiting, || self.machine.lock().as_mut().map(|machine| machine.turn(inputs)))?;
        Some(if waiting.inputs.is_empty() { due } else { 0 })
    }

    fn leave(&self, waiting: &mut Waiting<T::Input>, due: u64) {
        waiting.taken = false;
        if waiting.alarm.replace(due) != Some(due) {
            // A time of zero would switch the timer off.
            let wait = Duration::from_micros(due.saturating_sub(self.clocks.micros()).clamp(1, MAX_SLEEP_MICROS));
            let it_value = Timespec { tv_sec: wait.as_secs() as _, tv_nsec: wait.subsec_nanos() as _ };
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
                .expect("the timer and its time are valid");
        }
    }

    fn run(&self) {
        let mut waiting = self.waiting.lock();
        while let Some(due) = self.turn(&mut waiting) {
            if due <= self.clocks.micros() {
                continue;
            }
            if design("own-thread") {
                let wait = due.saturating_sub(self.clocks.micros()).min(MAX_SLEEP_MICROS);
                self.arrived.wait_for(&mut waiting, Duration::from_micros(wait));
                continue;
            }
            self.leave(&mut waiting, due);
            loop {
                MutexGuard::unlocked(&mut waiting, || _ = rustix::io::read(&self.timer, &mut [0; 8]));
                waiting.alarm = None;
                if !std::mem::replace(&mut waiting.taken, true) {
                    break;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn clocks() -> Clocks {
        Clocks::new(Arc::new(|| 0))
    }

    /// Reports each input once its time has come.
    struct Alarms {
        clocks: Clocks,
        pending: Vec<(u64, usize)>,
        rung: mpsc::Sender<usize>,
    }

    impl Turns for Alarms {
        type Input = (u64, usize);

        fn turn(&mut self, inputs: Vec<(u64, usize)>) -> u64 {
            let now = self.clocks.micros();
            self.pending.extend(inputs);
            self.pending.extract_if(.., |(due, _)| *due <= now).for_each(|(_, name)| self.rung.send(name).unwrap());
            self.pending.iter().map(|(due, _)| *due).min().unwrap_or(u64::MAX)
        }
    }

    #[test]
    fn no_input_and_no_deadline_is_lost_between_threads() {
        let (clocks, (rung, heard)) = (clocks(), mpsc::channel());
        let pump = Pump::new(clocks.clone()).unwrap();
        pump.give((0, usize::MAX));
        pump.start("test", Alarms { clocks: clocks.clone(), pending: Vec::new(), rung }).unwrap();
        assert_eq!(heard.recv(), Ok(usize::MAX));
        for round in 0..500 {
            thread::scope(|scope| {
                for name in 0..4 {
                    let (pump, delay) = (&pump, (round * name % 3) as u64 * 100);
                    let due = clocks.micros() + delay;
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
        let pump = Pump::<Alarms>::new(clocks()).unwrap();
        assert_eq!((0..100).filter(|_| pump.offer([(0, 0)], MAX_WAITING_BYTES / 4)).count(), 4);
    }
}
