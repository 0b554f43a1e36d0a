//! What the lab asks of Linux.

use std::{os::unix::process::CommandExt, process::Command};

use anyhow::{Context, Result, ensure};
use rustix::process::{self, Signal};

/// Makes the calling thread wake on time, and, if the user may, run ahead of the nodes that it is measuring.
pub fn make_thread_punctual() {
    _ = rustix::thread::set_current_timer_slack(std::num::NonZero::new(1));
    let lowest = libc::sched_param { sched_priority: 1 };
    // SAFETY: the pointer is to a live value, and 0 names the calling thread.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK, &lowest) };
}

/// Becomes `command`, which dies when the thread of `parent` that started it does.
///
/// The lab cannot arrange that between fork and exec itself: forking its gigabytes of traffic would stall the load.
pub fn exec_tethered(parent: i32, niceness: i32, command: &[String]) -> Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(process::getppid().is_some_and(|pid| pid.as_raw_pid() == parent), "the lab has ended");
    process::nice(niceness)?;
    let (program, arguments) = command.split_first().context("no command")?;
    Err(Command::new(program).args(arguments).exec()).with_context(|| format!("cannot run {program}"))
}

/// A running process's CPU seconds and its largest resident size in MB.
pub fn usage(pid: u32) -> Option<(f64, f64)> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: f64 = ticks.filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
    Some((ticks / rustix::param::clock_ticks_per_second() as f64, status_mb(pid, "VmHWM:")?))
}

/// A running process's resident size now.
pub fn rss_mb(pid: u32) -> Option<f64> {
    status_mb(pid, "VmRSS:")
}

fn status_mb(pid: u32, field: &str) -> Option<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(status.split_once(field)?.1.split_whitespace().next()?.parse::<f64>().ok()? / 1024.0)
}
