//! Real threads.

use std::{
    fs::File,
    io,
    os::{fd::OwnedFd, unix::fs::FileExt},
    sync::{Arc, Mutex},
    task::Waker,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

use crate::{Alarm, Micros, Next, Priority, Thread, Watch};

/// The longest that an alarm is set for: a year.
const MAX_SLEEP: Micros = 365 * 86_400_000_000;

pub fn micros(started: Instant) -> Micros {
    started.elapsed().as_micros() as Micros
}

struct Parked {
    thread: thread::Thread,
    handle: Mutex<Option<JoinHandle<()>>>,
}

impl Thread for Parked {
    fn wake(&self) {
        self.thread.unpark();
    }

    fn join(&self) {
        let handle = self.handle.lock().expect("nothing panics under this lock").take();
        if let Some(handle) = handle.filter(|_| self.thread.id() != thread::current().id()) {
            // A panic has been reported already, by the thread itself.
            _ = handle.join();
        }
    }
}

pub fn spawn(
    started: Instant,
    name: &str,
    priority: Priority,
    mut step: impl FnMut() -> Next + Send + 'static,
) -> io::Result<Arc<dyn Thread>> {
    let handle = thread::Builder::new().name(name.into()).spawn(move || {
        priority.apply();
        loop {
            match step() {
                Next::Now => {}
                Next::At(time) => thread::park_timeout(Duration::from_micros(time.saturating_sub(micros(started)))),
                Next::WhenWoken => thread::park(),
                Next::Never => return,
            }
        }
    })?;
    Ok(Arc::new(Parked { thread: handle.thread().clone(), handle: Mutex::new(Some(handle)) }))
}

struct Timer {
    started: Instant,
    descriptor: Arc<OwnedFd>,
    watch: Mutex<Option<Watch>>,
}

impl Alarm for Timer {
    fn set(&self, at: Micros) {
        // A time of zero would switch the timer off.
        let wait = Duration::from_micros(at.saturating_sub(micros(self.started)).clamp(1, MAX_SLEEP));
        let it_value = Timespec { tv_sec: wait.as_secs() as _, tv_nsec: wait.subsec_nanos() as _ };
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)
            .expect("the timer and its time are valid");
    }

    fn watch(&self, watch: Watch) {
        *self.watch.lock().expect("nothing panics under this lock") = Some(watch);
    }
}

impl Timer {
    fn sleep(&self) {
        let watch = self.watch.lock().expect("nothing panics under this lock").take();
        let mut watch = watch.unwrap_or_else(|| Watch::new(Waker::noop().clone()));
        watch.until_readable(self.descriptor.clone());
        if watch.sleep() {
            _ = rustix::io::read(&self.descriptor, &mut [0; 8]);
        }
    }
}

pub fn spawn_on_alarm(
    started: Instant,
    name: &str,
    mut step: impl FnMut() -> Next + Send + 'static,
) -> io::Result<Arc<dyn Alarm>> {
    let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?.into();
    let alarm = Arc::new(Timer { started, descriptor, watch: Mutex::default() });
    let timer = alarm.clone();
    thread::Builder::new().name(name.into()).spawn(move || {
        let mut next = Next::WhenWoken;
        while next != Next::Never {
            if let Next::At(time) = next {
                timer.set(time);
            }
            if next != Next::Now {
                timer.sleep();
            }
            next = step();
        }
    })?;
    Ok(alarm)
}

pub fn waited_for_core() -> Option<Micros> {
    thread_local!(static SCHEDSTAT: Option<File> = File::open("/proc/thread-self/schedstat").ok());
    let mut line = [0; 64];
    let length = SCHEDSTAT.with(|file| file.as_ref()?.read_at(&mut line, 0).ok())?;
    Some(str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?.parse::<u64>().ok()? / 1_000)
}

pub fn stolen() -> Option<Micros> {
    stolen_in(&std::fs::read_to_string("/proc/stat").ok()?)
}

/// The first line sums those of the cores. Its eighth number is the steal time, in hundredths of a second.
fn stolen_in(stat: &str) -> Option<Micros> {
    let mut lines = stat.lines().take_while(|line| line.starts_with("cpu"));
    let hundredths: u64 = lines.next()?.split_whitespace().nth(8)?.parse().ok()?;
    (hundredths * 10_000).checked_div(lines.count() as u64)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_steal_time_is_the_mean_of_the_cores() {
        let stat = "cpu  1 2 3 4 5 6 7 30 9 10\ncpu0 0 0 0 0 0 0 0 10 0 0\ncpu1 1 2 3 4 5 6 7 20 9 10\nintr 5\n";
        assert_eq!([stat, ""].map(super::stolen_in), [Some(150_000), None]);
    }

    #[test]
    fn the_kernel_tells_the_wait_if_it_keeps_count() {
        let kept = std::path::Path::new("/proc/thread-self/schedstat").exists();
        assert_eq!(super::waited_for_core().is_some(), kept);
    }
}
