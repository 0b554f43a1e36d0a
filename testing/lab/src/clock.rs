//! Run time: microseconds since the warm-up began.

use std::time::{Duration, Instant, SystemTime};

pub static START: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);

pub fn unix_micros() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub start_unix_us: u64,
    start: Instant,
}

impl Clock {
    pub fn starting_at(start_unix_us: u64) -> Clock {
        let (now, unix_us) = (Instant::now(), unix_micros());
        let distance = Duration::from_micros(start_unix_us.abs_diff(unix_us));
        Clock { start_unix_us, start: if start_unix_us > unix_us { now + distance } else { now - distance } }
    }

    /// Zero until the run starts.
    pub fn now_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn until(&self, run_us: u64) -> Duration {
        (self.start + Duration::from_micros(run_us)).saturating_duration_since(Instant::now())
    }

    pub fn sleep_until(&self, run_us: u64) {
        std::thread::sleep(self.until(run_us));
    }

    pub fn unix_ms(&self, run_us: u64) -> u64 {
        (self.start_unix_us + run_us) / 1000
    }

    pub fn run_us(&self, unix_us: u64) -> u64 {
        unix_us.saturating_sub(self.start_unix_us)
    }
}
