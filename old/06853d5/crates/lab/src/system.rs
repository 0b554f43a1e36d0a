//! What the lab asks of Linux.

use std::{os::unix::process::CommandExt, process::Command};

use anyhow::{Context, Result, ensure};
use rustix::process::{self, Resource, Rlimit, Signal};

/// Makes the calling thread wake on time, and, if the user may, run ahead of the nodes that it is measuring.
pub fn make_thread_punctual() {
    _ = rustix::thread::set_current_timer_slack(std::num::NonZero::new(1));
    _ = process::setpriority_process(Some(rustix::thread::gettid()), -15);
}

pub fn allow_many_files() -> Result<()> {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).context("cannot raise the file limit")
}

/// Becomes `command`, which dies when the thread of `parent` that started it does.
///
/// The lab cannot arrange that between fork and exec itself: forking its gigabytes of traffic would stall the load.
pub fn exec_tethered(parent: i32, command: &[String]) -> Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(process::getppid().is_some_and(|pid| pid.as_raw_pid() == parent), "the lab has ended");
    let (program, arguments) = command.split_first().context("no command")?;
    Err(Command::new(program).args(arguments).exec()).with_context(|| format!("cannot run {program}"))
}

/// A running process's CPU seconds and its largest resident size in MB.
pub fn usage(pid: u32) -> Option<(f64, f64)> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: f64 = ticks.filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let peak_kb: f64 = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
    Some((ticks / rustix::param::clock_ticks_per_second() as f64, peak_kb / 1024.0))
}
