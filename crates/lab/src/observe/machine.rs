//! How busy this host is, how much time other guests take from it, and what its kernel drops.

use procfs::{CpuTime, Current, CurrentSI, KernelStats, ProcResult, net::Snmp};
use serde::{Deserialize, Serialize};

use crate::{clock::Clock, cluster::Layout};

/// Over measured time, and over all cores.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostLoad {
    /// The first node that runs on it.
    pub first_node: String,
    pub cores: usize,
    pub busy_percent: f64,
    pub stolen_percent: f64,
    pub worst_second_stolen_percent: f64,
    /// Datagrams that met a full socket buffer, and packets that an interface dropped.
    pub socket_drops: u64,
    pub interface_drops: u64,
}

/// Counters since the machine started.
struct Reading {
    cores: usize,
    busy_ticks: u64,
    stolen_ticks: u64,
    all_ticks: u64,
    socket_drops: u64,
    interface_drops: u64,
}

impl Reading {
    fn take() -> ProcResult<Reading> {
        let (stats, snmp) = (KernelStats::current()?, Snmp::current()?);
        let CpuTime { user, nice, system, idle, iowait, irq, softirq, steal, .. } = stats.total;
        let busy_ticks = user + nice + system + irq.unwrap_or(0) + softirq.unwrap_or(0);
        let interfaces = procfs::net::dev_status()?;
        Ok(Reading {
            cores: stats.cpu_time.len(),
            busy_ticks,
            stolen_ticks: steal.unwrap_or(0),
            all_ticks: busy_ticks + steal.unwrap_or(0) + idle + iowait.unwrap_or(0),
            socket_drops: snmp.udp_rcvbuf_errors + snmp.udp_sndbuf_errors,
            interface_drops: interfaces.values().map(|device| device.recv_drop + device.sent_drop).sum(),
        })
    }

    fn percent_since(&self, earlier: &Reading, ticks: fn(&Reading) -> u64) -> f64 {
        let all_ticks = self.all_ticks.saturating_sub(earlier.all_ticks).max(1);
        (ticks(self).saturating_sub(ticks(earlier)) as f64 * 1000.0 / all_ticks as f64).round() / 10.0
    }
}

impl HostLoad {
    /// Returns when measured time is over.
    pub fn sample(layout: &Layout, clock: Clock) -> ProcResult<HostLoad> {
        let measured = layout.scenario.measured();
        let read_at = |at_us| {
            clock.sleep_until(at_us);
            Reading::take()
        };
        let times = measured.clone().step_by(1_000_000).chain([measured.end]);
        let readings: Vec<Reading> = times.map(read_at).collect::<ProcResult<_>>()?;
        let (first, last) = (&readings[0], &readings[readings.len() - 1]);
        let stolen = |from, to: &Reading| to.percent_since(from, |reading| reading.stolen_ticks);
        Ok(HostLoad {
            first_node: layout
                .nodes
                .iter()
                .find(|node| node.is_local())
                .map(|node| node.name.clone())
                .unwrap_or_default(),
            cores: last.cores,
            busy_percent: last.percent_since(first, |reading| reading.busy_ticks),
            stolen_percent: stolen(first, last),
            worst_second_stolen_percent: readings.windows(2).map(|pair| stolen(&pair[0], &pair[1])).fold(0.0, f64::max),
            socket_drops: last.socket_drops.saturating_sub(first.socket_drops),
            interface_drops: last.interface_drops.saturating_sub(first.interface_drops),
        })
    }
}
