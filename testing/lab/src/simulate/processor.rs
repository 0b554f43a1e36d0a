//! The threads of one simulated process, on its machine's few cores.
//!
//! While more threads can run than there are cores, they share them as the kernel would on average: equally, but for
//! background threads, which get a ninth of a share. Where nodes share a processor, the other nodes' threads count too.

use std::ops::{Add, Sub};

use tidewater_runtime::{Next, Priority, Step};

use super::{
    NEVER, Nanos,
    costs::{Hardware, Unit, nanos},
    step::{self, Circumstances, Effect, Handle, Job, Kind, Outward},
};

pub const CORES: usize = 4;
/// The speed of a thread that has a core to itself, and the kernel's weight for an ordinary thread.
const FULL: u64 = 1024;
/// Its weight for a thread at nice 10.
const BACKGROUND_WEIGHT: u64 = 110;

/// How many threads want a core.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Demand {
    ordinary: u64,
    background: u64,
}

impl Add for Demand {
    type Output = Demand;

    fn add(self, other: Demand) -> Demand {
        Demand { ordinary: self.ordinary + other.ordinary, background: self.background + other.background }
    }
}

impl Sub for Demand {
    type Output = Demand;

    fn sub(self, other: Demand) -> Demand {
        Demand { ordinary: self.ordinary - other.ordinary, background: self.background - other.background }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Running,
    /// Until its time comes or it is woken.
    Asleep,
    /// Until its time comes.
    Blocked,
    AwaitingDatagrams,
    Ended,
}

struct Thread {
    /// `None` for a thread that does one job.
    step: Option<Step>,
    priority: Priority,
    /// Its time is not the node's.
    outside: bool,
    state: State,
    /// What is left of its step, the first on top, and what it wants after that.
    effects: Vec<Effect>,
    next: Next,
    /// Of the work that it is doing, in nanoseconds times [`FULL`].
    work_left: u64,
    woken: bool,
    /// `Some` for a thread that sleeps on an alarm.
    alarm: Option<Nanos>,
    alarm_call: u64,
    waited_for_core: Nanos,
}

pub struct Processor {
    hardware: Hardware,
    threads: Vec<Thread>,
    /// For each thread, when it goes on if it is not running.
    resumes_at: Vec<Nanos>,
    running: Vec<usize>,
    own_demand: Demand,
    /// That of the other processes on the same cores.
    neighbours_demand: Demand,
    /// The speeds of ordinary and of background threads.
    speeds: (u64, u64),
    /// Each handle's place in `threads`, once its thread has started.
    places: Vec<Option<usize>>,
    /// Alarms that were set before their thread had started.
    early_alarms: Vec<(Handle, Nanos, u64)>,
    now: Nanos,
    started_at: Nanos,
    frozen: bool,
    pub clock_error_ms: i64,
    /// The time for which the machine has stood still for other guests.
    pub stolen: Nanos,
    /// The time that the node has had of all cores together.
    pub busy: Nanos,
    /// The time for which its threads have run or waited for a core.
    pub runnable: Nanos,
}

impl Processor {
    pub fn new(hardware: Hardware, now: Nanos) -> Processor {
        Processor {
            hardware,
            threads: Vec::new(),
            resumes_at: Vec::new(),
            running: Vec::new(),
            own_demand: Demand::default(),
            neighbours_demand: Demand::default(),
            speeds: (FULL, FULL),
            places: Vec::new(),
            early_alarms: Vec::new(),
            now,
            started_at: now,
            frozen: false,
            clock_error_ms: 0,
            stolen: 0,
            busy: 0,
            runnable: 0,
        }
    }

    pub fn set_frozen(&mut self, now: Nanos, frozen: bool) {
        self.pass_time(now);
        self.frozen = frozen;
    }

    pub fn demand(&self) -> Demand {
        if self.frozen { Demand::default() } else { self.own_demand }
    }

    /// From `now` on, other processes want this much of the same cores.
    pub fn share_with(&mut self, now: Nanos, neighbours: Demand) {
        self.pass_time(now);
        self.neighbours_demand = neighbours;
        self.speeds = share_cores(self.hardware.cores, self.own_demand + neighbours);
    }

    /// When [`Processor::act`] has something to do.
    pub fn due_at(&self) -> Nanos {
        if self.frozen {
            return NEVER;
        }
        let threads = self.running.iter().map(|place| &self.threads[*place]);
        let finishes = threads.map(|thread| self.now + thread.work_left.div_ceil(self.speed(thread)));
        finishes.chain(self.resumes_at.iter().copied()).min().unwrap_or(NEVER).max(self.now)
    }

    /// Lets the threads go on whose work or sleep is over. `has_datagrams` says whether the socket has any.
    pub fn act(&mut self, now: Nanos, has_datagrams: impl Fn() -> bool, outward: &mut Vec<Outward>) {
        self.pass_time(now);
        if let Some(place) = self.running.iter().copied().find(|place| self.threads[*place].work_left == 0) {
            self.proceed(place, &has_datagrams, outward);
        } else if let Some(place) = self.resumes_at.iter().position(|at| *at <= now) {
            let thread = &mut self.threads[place];
            thread.alarm = thread.alarm.map(|at| if at <= now { NEVER } else { at });
            thread.work_left = self.hardware.time_for(Unit::Sleep, 1) * FULL;
            self.set_state(place, State::Running, NEVER);
        }
    }

    /// Has a thread of a pool do a job.
    pub fn delegate(&mut self, now: Nanos, job: Job) {
        self.pass_time(now);
        let place = self.add_thread(None, Priority::Inherited, Next::Never);
        self.threads[place].effects.push(Effect::Then(job));
    }

    /// Runs code for the lab or the kernel. It takes no time, and of its effects only wake-ups count.
    pub fn interrupt<R>(&mut self, now: Nanos, code: impl FnOnce() -> R) -> R {
        self.pass_time(now);
        let mut effects = Vec::new();
        let result = step::record(&mut self.circumstances(), &mut effects, code);
        for effect in effects {
            if let Effect::SetAlarm { handle, at, call } = effect {
                self.set_alarm(handle, at, call);
            }
            if let Effect::Wake(handle) | Effect::SetAlarm { handle, .. } = effect {
                self.wake(handle);
            }
        }
        result
    }

    pub fn datagrams_have_come(&mut self, now: Nanos) {
        if let Some(place) = self.threads.iter().position(|thread| thread.state == State::AwaitingDatagrams) {
            self.pass_time(now);
            self.set_state(place, State::Blocked, now + self.hardware.wake_delay());
        }
    }

    fn speed(&self, thread: &Thread) -> u64 {
        if thread.priority == Priority::Background { self.speeds.1 } else { self.speeds.0 }
    }

    fn pass_time(&mut self, now: Nanos) {
        let elapsed = now - std::mem::replace(&mut self.now, now);
        if self.frozen || elapsed == 0 {
            return;
        }
        self.runnable += elapsed * self.running.len() as u64;
        for &place in &self.running {
            let work = elapsed * self.speed(&self.threads[place]);
            let thread = &mut self.threads[place];
            thread.work_left = thread.work_left.saturating_sub(work);
            thread.waited_for_core += elapsed - work / FULL;
            self.busy += if thread.outside { 0 } else { work / FULL };
        }
    }

    fn set_state(&mut self, place: usize, state: State, resumes_at: Nanos) {
        self.resumes_at[place] = resumes_at;
        match (std::mem::replace(&mut self.threads[place].state, state), state) {
            (State::Running, _) => self.running.retain(|other| *other != place),
            (_, State::Running) => self.running.push(place),
            _ => return,
        }
        let background = self.running.iter().filter(|place| self.threads[**place].priority == Priority::Background);
        let background = background.count() as u64;
        self.own_demand = Demand { ordinary: self.running.len() as u64 - background, background };
        self.speeds = share_cores(self.hardware.cores, self.own_demand + self.neighbours_demand);
    }

    fn add_thread(&mut self, step: Option<Step>, priority: Priority, next: Next) -> usize {
        let thread = Thread {
            step,
            priority,
            outside: false,
            state: State::Blocked,
            effects: Vec::new(),
            next,
            work_left: 0,
            woken: false,
            alarm: None,
            alarm_call: 0,
            waited_for_core: 0,
        };
        let is_free = |thread: &Thread| thread.state == State::Ended && thread.step.is_none();
        let place = self.threads.iter().position(is_free).unwrap_or(self.threads.len());
        if place == self.threads.len() {
            self.threads.push(thread);
            self.resumes_at.push(NEVER);
        } else {
            self.threads[place] = thread;
        }
        self.resumes_at[place] = self.now + self.hardware.wake_delay();
        place
    }

    /// Returns whether the thread was asleep.
    fn wake(&mut self, handle: Handle) -> bool {
        let Some(place) = self.places[handle.0] else { return false };
        let asleep = self.threads[place].state == State::Asleep;
        if asleep {
            self.set_state(place, State::Blocked, self.now + self.hardware.wake_delay());
        } else {
            self.threads[place].woken = true;
        }
        asleep
    }

    fn circumstances(&self) -> Circumstances {
        Circumstances {
            hardware: self.hardware,
            now: self.now,
            process_started_at: self.started_at,
            clock_error_ms: self.clock_error_ms,
            priority: None,
            waited_for_core: 0,
            stolen: self.stolen,
            threads: self.places.len(),
        }
    }

    /// Runs node code on a thread: `job`, or else its next step.
    fn run(&mut self, place: usize, job: Option<Job>) {
        let mut circumstances = self.circumstances();
        let Thread { step, effects, next, priority, waited_for_core, .. } = &mut self.threads[place];
        circumstances.priority = Some(*priority);
        circumstances.waited_for_core = *waited_for_core;
        step::record(&mut circumstances, effects, || match (job, step) {
            (Some(job), _) => job(),
            (None, step) => *next = step.as_mut().map_or(Next::Never, |step| step()),
        });
        self.places.resize(circumstances.threads, None);
    }

    /// Plays a thread's effects until it has to work or wait.
    fn proceed(&mut self, place: usize, has_datagrams: &impl Fn() -> bool, outward: &mut Vec<Outward>) {
        while self.threads[place].work_left == 0 && self.threads[place].state == State::Running {
            let Some(effect) = self.threads[place].effects.pop() else {
                self.end_step(place);
                continue;
            };
            match effect {
                Effect::Work(time) => self.threads[place].work_left = time * FULL,
                Effect::Block(time) => self.set_state(place, State::Blocked, self.now + time),
                Effect::AwaitDatagrams if has_datagrams() => {}
                Effect::AwaitDatagrams => self.set_state(place, State::AwaitingDatagrams, NEVER),
                Effect::Then(job) => self.run(place, Some(job)),
                Effect::Spawn { handle, priority, kind, step } => {
                    let started = self.add_thread(Some(step), priority, Next::Now);
                    self.places[handle.0] = Some(started);
                    self.threads[started].outside = kind == Kind::Outside;
                    if kind == Kind::OnAlarm {
                        self.threads[started].alarm = Some(NEVER);
                        self.set_state(started, State::Asleep, NEVER);
                        for (handle, at, call) in std::mem::take(&mut self.early_alarms) {
                            self.set_alarm(handle, at, call);
                        }
                    }
                }
                Effect::Delegate(job) => {
                    self.delegate(self.now, job);
                    self.threads[place].work_left = self.hardware.time_for(Unit::Wake, 1) * FULL;
                }
                Effect::Wake(handle) => {
                    let woke = self.wake(handle);
                    self.threads[place].work_left = self.hardware.time_for(Unit::Wake, woke.into()) * FULL;
                }
                Effect::SetAlarm { handle, at, call } => self.set_alarm(handle, at, call),
                Effect::Outward(effect) => outward.push(effect),
            }
        }
    }

    fn set_alarm(&mut self, handle: Handle, at: Nanos, call: u64) {
        let Some(place) = self.places[handle.0] else { return self.early_alarms.push((handle, at, call)) };
        if call < self.threads[place].alarm_call {
            return;
        }
        (self.threads[place].alarm, self.threads[place].alarm_call) = (Some(at), call);
        if self.threads[place].state == State::Asleep {
            self.resumes_at[place] = at.max(self.now).saturating_add(nanos(self.hardware.costs.delays.alarm_late_us));
        }
    }

    fn end_step(&mut self, place: usize) {
        let thread = &mut self.threads[place];
        let until = match std::mem::replace(&mut thread.next, Next::Now) {
            Next::Now => return self.run(place, None),
            Next::Never => return self.set_state(place, State::Ended, NEVER),
            Next::At(micros) => micros.saturating_mul(1_000).saturating_add(self.started_at),
            Next::WhenWoken => thread.alarm.unwrap_or(NEVER),
        };
        let delays = &self.hardware.costs.delays;
        let late_us = if thread.alarm.is_some() { delays.alarm_late_us } else { delays.sleep_late_us };
        if std::mem::take(&mut thread.woken) || until <= self.now {
            thread.alarm = thread.alarm.map(|at| if at <= self.now { NEVER } else { at });
        } else {
            self.set_state(place, State::Asleep, until.saturating_add(nanos(late_us)));
        }
    }
}

/// The speeds of ordinary and of background threads.
fn share_cores(cores: f64, Demand { ordinary, background }: Demand) -> (u64, u64) {
    let all = (cores * FULL as f64) as u64;
    let weights = ordinary * FULL + background * BACKGROUND_WEIGHT;
    if (ordinary + background) * FULL <= all {
        (FULL, FULL)
    } else if weights < all {
        // No thread can use more than one core, so the background gets the rest.
        (FULL, (all - ordinary * FULL) / background)
    } else {
        ((all * FULL / weights).max(1), (all * BACKGROUND_WEIGHT / weights).max(1))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::simulate::{MS, step::RUNTIME};

    /// The millisecond in which each thread gets through 10 ms of work, if the process is frozen for `frozen_ms` first.
    fn finishes(priorities: &'static [Priority], frozen_ms: u64) -> Vec<u64> {
        let (mut processor, (finished, times)) = (Processor::new(Hardware::default(), 0), mpsc::channel());
        let start = move || {
            for (number, priority) in priorities.iter().enumerate() {
                let finished = finished.clone();
                let work = move || {
                    let finished = finished.clone();
                    step::cause(Effect::Work(10 * MS));
                    RUNTIME.then(move || finished.send((number, RUNTIME.micros() / 1_000)).unwrap());
                    Next::Never
                };
                RUNTIME.spawn("test", *priority, work).unwrap();
            }
        };
        processor.delegate(0, Box::new(start));
        processor.set_frozen(0, true);
        processor.set_frozen(frozen_ms * MS, false);
        while processor.due_at() != NEVER {
            processor.act(processor.due_at(), || false, &mut Vec::new());
        }
        let mut times: Vec<_> = times.try_iter().collect();
        times.sort();
        times.into_iter().map(|(_, ms)| ms).collect()
    }

    #[test]
    fn threads_share_four_cores_and_the_background_yields() {
        use Priority::{Background, Brief};
        assert_eq!(finishes(&[Brief; 4], 0), [10; 4]);
        assert_eq!(finishes(&[Brief; 4], 7), [17; 4]);
        assert_eq!(finishes(&[Brief; 8], 0), [20; 8]);
        assert_eq!(finishes(&[Brief, Brief, Brief, Background, Background], 0), [10, 10, 10, 15, 15]);
        assert_eq!(finishes(&[Brief, Brief, Brief, Brief, Background], 0), [10, 10, 10, 10, 19]);
    }
}
