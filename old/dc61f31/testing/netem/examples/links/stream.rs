//! An open-loop stream of stamped messages, and its measurement.

use std::{
    sync::{Arc, LazyLock},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

/// The value of `name=value` on the command line.
pub fn setting<T: std::str::FromStr>(name: &str, default: T) -> T {
    let given = std::env::args().find_map(|arg| Some(arg.strip_prefix(name)?.strip_prefix('=')?.to_owned()));
    given.map_or(default, |value| value.parse().unwrap_or_else(|_| panic!("bad value for {name}: {value}")))
}

fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

/// How long each message took, from the call that sent it to the receiver's handler.
#[derive(Clone, Default)]
pub struct Latencies(Arc<Mutex<Vec<Duration>>>);

impl Latencies {
    pub fn record(&self, message: &[u8]) {
        let sent = Duration::from_nanos(u64::from_le_bytes(*message.first_chunk().expect("a stamp")));
        self.0.lock().push(EPOCH.elapsed() - sent);
    }
}

/// Calls `send` at the rate on the command line, first to warm up and then measured, and prints one line.
/// `send` reaches `receivers` peers, and `wire_bytes` is what all nodes have sent so far.
pub fn measure(receivers: usize, latencies: &Latencies, mut send: impl FnMut(Bytes), wire_bytes: impl Fn() -> u64) {
    let (bytes, rate) = (setting("bytes", 16_000_usize).max(8), setting("rate", 500.0));
    let mut stream = |seconds: f64| {
        let mut in_send = Duration::ZERO;
        let (start, count) = (Instant::now(), (seconds * rate) as usize);
        for sent in 0..count {
            thread::sleep(Duration::from_secs_f64(sent as f64 / rate).saturating_sub(start.elapsed()));
            let mut message = vec![0x5a; bytes];
            message[..8].copy_from_slice(&(EPOCH.elapsed().as_nanos() as u64).to_le_bytes());
            let called = Instant::now();
            send(message.into());
            in_send += called.elapsed();
        }
        thread::sleep(Duration::from_millis(300));
        (count * receivers, in_send.as_secs_f64() / seconds, std::mem::take(&mut *latencies.0.lock()))
    };
    stream(0.7);
    let (cpu_before, wire_before) = (process_cpu(), wire_bytes());
    let (expected, blocked, mut times) = stream(setting("seconds", 3.0));
    let (cpu, wire) = (process_cpu() - cpu_before, wire_bytes() - wire_before);
    times.sort();
    let ms =
        |share: f64| times.get((times.len() as f64 * share) as usize).map_or(f64::NAN, |time| time.as_secs_f64() * 1e3);
    println!(
        "delivered {}/{expected}  p50 {:.3} ms  p99 {:.3} ms  p99.9 {:.3} ms  wire/payload {:.2}  CPU {:.1} µs a message  \
         caller busy {:.0}%",
        times.len(),
        ms(0.5),
        ms(0.99),
        ms(0.999),
        wire as f64 / (expected * bytes) as f64,
        cpu.as_secs_f64() * 1e6 / expected as f64,
        blocked * 100.0,
    );
}
