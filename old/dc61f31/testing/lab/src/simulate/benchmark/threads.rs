//! Waking, sleeping and alarms, on the runtime that a node uses.

use std::{
    sync::mpsc,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use rustix::time::ClockId;
use tidewater_runtime::{Next, Priority, Runtime};

use super::{Costs, PAUSE, Unit, median, nanos_for, processor_nanos};

const ROUNDS: usize = 3_000;
const SLEEP_US: u64 = 500;

pub fn measure(costs: &mut Costs) -> Result<()> {
    let runtime = Runtime::system();
    let (steps, taken) = mpsc::channel();
    let thread = runtime.spawn("woken", Priority::Inherited, move || {
        let sent = steps.send((Instant::now(), processor_nanos(ClockId::ThreadCPUTime)));
        if sent.is_ok() { Next::WhenWoken } else { Next::Never }
    })?;
    let (_, mut used_before) = taken.recv()?;
    let (mut calls, mut delays, mut sleeps) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..ROUNDS {
        sleep(PAUSE);
        let woken_at = Instant::now();
        calls.push(nanos_for(|| thread.wake()));
        // This thread must not be waiting on the channel, or the other would pay for waking it.
        sleep(PAUSE);
        let (ran_at, used) = taken.recv()?;
        delays.push(ran_at.saturating_duration_since(woken_at).as_nanos() as f64);
        sleeps.push(used - std::mem::replace(&mut used_before, used));
    }
    costs.add(Unit::Wake, median(calls));
    costs.add(Unit::Sleep, median(sleeps));
    // The simulator charges a sleep after the delay, so the two together make the time that was measured.
    let resuming_us = costs.of(Unit::Sleep) / 1e3;
    costs.delays.wake_us = median(delays) / 1e3 - resuming_us;

    let (rings, rung) = mpsc::channel();
    let step = move || if rings.send(runtime.micros()).is_ok() { Next::WhenWoken } else { Next::Never };
    let alarm = runtime.spawn_on_alarm("alarmed", step)?;
    let (mut settings, mut lateness) = (Vec::new(), Vec::new());
    for _ in 0..ROUNDS {
        let at = runtime.micros() + SLEEP_US;
        settings.push(nanos_for(|| alarm.set(at)));
        lateness.push(rung.recv()?.saturating_sub(at) as f64);
    }
    costs.add(Unit::SetAlarm, median(settings));
    costs.delays.alarm_late_us = median(lateness) - resuming_us;

    let sleeps = (0..ROUNDS).map(|_| nanos_for(|| std::thread::park_timeout(Duration::from_micros(SLEEP_US))));
    costs.delays.sleep_late_us = median(sleeps) / 1e3 - SLEEP_US as f64 - resuming_us;
    Ok(())
}
