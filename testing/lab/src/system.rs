//! What the lab asks of Linux.

use std::{os::unix::process::CommandExt, process::Command};

use anyhow::{Context, Result, ensure};
use rustix::{
    process::{self, Signal},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

use crate::observe::ThreadTimes;

/// Makes the calling thread wake on time, and, if the user may, run ahead of the nodes that it is measuring.
pub fn make_thread_punctual() {
    _ = rustix::thread::set_current_timer_slack(std::num::NonZero::new(1));
    let lowest = libc::sched_param { sched_priority: 1 };
    // SAFETY: the pointer is to a live value, and 0 names the calling thread.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK, &lowest) };
}

/// The cores of the threads that send the load.
///
/// A [punctual](make_thread_punctual) thread stays on its core, and takes it from whoever is there. A node's loop that is too
/// busy to sleep is not moved off either, and would run at half speed for a tenth of a second.
pub struct ClientCores(CpuSet);

impl ClientCores {
    /// They get an eighth of the machine at most.
    const ONE_IN: usize = 8;

    /// Keeps the calling thread, and all that it starts from now on, off one core for each of the `lanes`. On a machine that
    /// cannot spare those, all share every core.
    pub fn reserve(lanes: usize, nodes: usize) -> Result<ClientCores> {
        let all = sched_getaffinity(None)?;
        let (clients, others) = Self::divide(all, lanes, nodes).unwrap_or((all, all));
        sched_setaffinity(None, &others)?;
        Ok(ClientCores(clients))
    }

    fn divide(all: CpuSet, lanes: usize, nodes: usize) -> Option<(CpuSet, CpuSet)> {
        let (count, mut clients, mut others) = (all.count() as usize, CpuSet::new(), all);
        for core in (0..CpuSet::MAX_CPU).rev().filter(|core| all.is_set(*core)).take(lanes) {
            clients.set(core);
            others.unset(core);
        }
        ((1..=count / Self::ONE_IN).contains(&lanes) && (lanes + nodes <= count || tidewater_rules::x!("apart") == Some(2)) && tidewater_rules::x!("apart") != Some(0)).then_some((clients, others))
    }

    /// Moves the calling thread there, with all that it starts from now on.
    pub fn enter(&self) {
        sched_setaffinity(None, &self.0).expect("the lab had these cores at its start");
    }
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

/// Zero once the process has ended.
pub fn thread_times(pid: u32) -> ThreadTimes {
    let of_thread = |thread: std::fs::DirEntry| {
        let text = std::fs::read_to_string(thread.path().join("schedstat")).ok()?;
        let mut micros = text.split(' ').map(|nanos| Some(nanos.parse::<u64>().ok()? / 1_000));
        micros.next()?.zip(micros.next()?)
    };
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().filter_map(of_thread);
    threads.fold((0, 0), |(all_ran, wanted), (ran, waited)| (all_ran + ran, wanted + ran + waited))
}

/// A running process's resident size now.
pub fn rss_mb(pid: u32) -> Option<f64> {
    status_mb(pid, "VmRSS:")
}

fn status_mb(pid: u32, field: &str) -> Option<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(status.split_once(field)?.1.split_whitespace().next()?.parse::<f64>().ok()? / 1024.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_get_cores_of_their_own_only_where_the_nodes_have_enough() {
        let set = |cores: std::ops::Range<usize>| {
            let mut set = CpuSet::new();
            cores.for_each(|core| set.set(core));
            set
        };
        assert_eq!(ClientCores::divide(set(4..36), 2, 11), Some((set(34..36), set(4..34))));
        for (cores, lanes, nodes) in [(32, 2, 75), (32, 5, 11), (4, 1, 1), (32, 0, 11)] {
            assert_eq!(ClientCores::divide(set(0..cores), lanes, nodes), None);
        }
    }
}
