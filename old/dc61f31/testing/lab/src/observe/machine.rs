//! How busy this host is, how much time other guests take from it, and what its kernel drops.

use std::{fs::read_to_string, io, time::Duration};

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

fn numbers(line: &str) -> Vec<u64> {
    line.split([' ', ':']).filter_map(|word| word.parse().ok()).collect()
}

impl Reading {
    fn take() -> io::Result<Reading> {
        let [stat, snmp, devices] = ["/proc/stat", "/proc/net/snmp", "/proc/net/dev"].map(read_to_string);
        Reading::parse(&stat?, &snmp?, &devices?).ok_or_else(|| io::Error::other("/proc has an unknown layout"))
    }

    fn parse(stat: &str, snmp: &str, devices: &str) -> Option<Reading> {
        let [user, nice, system, idle, iowait, irq, softirq, steal] = *numbers(stat.lines().next()?).first_chunk()?;
        let busy_ticks = user + nice + system + irq + softirq;
        let mut udp = snmp.lines().filter_map(|line| line.strip_prefix("Udp: "));
        let udp = udp.next()?.split(' ').zip(numbers(udp.next()?));
        // Each interface has eight columns for what it receives and eight for what it sends. The fourth counts drops.
        let interfaces = devices.lines().filter_map(|line| Some(numbers(line.split_once(':')?.1)));
        Some(Reading {
            cores: stat.lines().skip(1).filter(|line| line.starts_with("cpu")).count(),
            busy_ticks,
            stolen_ticks: steal,
            all_ticks: busy_ticks + steal + idle + iowait,
            socket_drops: udp.filter(|(name, _)| name.ends_with("bufErrors")).map(|(_, count)| count).sum(),
            interface_drops: interfaces.flat_map(|columns| columns.into_iter().skip(3).step_by(8)).sum(),
        })
    }

    fn percent_since(&self, earlier: &Reading, ticks: fn(&Reading) -> u64) -> f64 {
        let all_ticks = self.all_ticks.saturating_sub(earlier.all_ticks).max(1);
        (ticks(self).saturating_sub(ticks(earlier)) as f64 * 1000.0 / all_ticks as f64).round() / 10.0
    }
}

/// How long the machine's cores have worked since it started.
pub fn busy_time() -> io::Result<Duration> {
    Ok(Duration::from_secs_f64(Reading::take()?.busy_ticks as f64 / rustix::param::clock_ticks_per_second() as f64))
}

impl HostLoad {
    /// Returns when measured time is over.
    pub fn sample(layout: &Layout, clock: Clock) -> io::Result<HostLoad> {
        let measured = layout.scenario.measured();
        let read_at = |at_us| {
            clock.sleep_until(at_us);
            Reading::take()
        };
        let times = measured.clone().step_by(1_000_000).chain([measured.end]);
        let readings: Vec<Reading> = times.map(read_at).collect::<io::Result<_>>()?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernels_counters_are_read() {
        let stat = "cpu  10 1 5 60 2 1 1 20 7 0\ncpu0 1\ncpu1 1\nintr 4\n";
        let snmp = "Udp: InErrors RcvbufErrors SndbufErrors\nUdp: 900 30 4\nUdpLite: RcvbufErrors\nUdpLite: 8\n";
        let devices = "Inter-| Receive\n  eth0: 99 9 1 2 0 0 0 0 99 9 1 5 0 0 0 0\n";
        let reading = Reading::parse(stat, snmp, devices).unwrap();
        assert_eq!([reading.busy_ticks, reading.stolen_ticks, reading.all_ticks], [18, 20, 100]);
        assert_eq!((reading.cores, reading.socket_drops, reading.interface_drops), (2, 34, 7));
        assert!(Reading::take().unwrap().all_ticks > 0);
    }
}
