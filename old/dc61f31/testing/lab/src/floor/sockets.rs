//! Runs a host's prober on a real socket and the gateways' real disks.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    os::unix::fs::FileExt,
    sync::mpsc,
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tidewater_node::Role;

use super::{Floor, LEAD_US, Probe, Prober, Task};
use crate::{chain::Chain, clock::Clock, cluster::Layout};

/// One socket stands for all the gateways of a host.
pub struct Station {
    socket: UdpSocket,
    /// The station of each gateway.
    addresses: Vec<SocketAddr>,
    /// A file beside the data of each of this host's gateways.
    files: BTreeMap<u16, File>,
    /// This host's probes, as [`super::timetable`] gives them.
    timetable: Vec<(u64, u16)>,
}

impl Station {
    /// `None` if this host has no gateway.
    pub fn open(layout: &Layout, mut timetable: Vec<(u64, u16)>) -> Result<Option<Station>> {
        let gateways = || layout.with_role(Role::Gateway);
        let Some(own) = gateways().find(|node| node.is_local()).map(|node| node.address.ip()) else { return Ok(None) };
        let listen = match own {
            _ if own.is_loopback() => own,
            _ if own.is_ipv4() => Ipv4Addr::UNSPECIFIED.into(),
            _ => Ipv6Addr::UNSPECIFIED.into(),
        };
        // The stations of many hosts find each other just below the nodes' ports.
        let below = layout.nodes.iter().map(|node| node.address.port() - 1).min();
        let port = below.filter(|_| !gateways().all(|node| node.is_local())).unwrap_or(0);
        let socket =
            UdpSocket::bind((listen, port)).with_context(|| format!("cannot open the probe's UDP port {port}"))?;
        socket.set_nonblocking(true)?;
        let port = socket.local_addr()?.port();
        let mut files = BTreeMap::new();
        for (id, entry) in gateways().zip(0..).filter_map(|(node, id)| Some((id, node.entry.as_ref()?))) {
            let folder = entry.data_dir.parent().context("a data folder has no parent")?;
            files.insert(id, tempfile::tempfile_in(folder).context("cannot make the probe's file")?);
        }
        timetable.retain(|(_, origin)| files.contains_key(origin));
        let addresses = gateways().map(|node| SocketAddr::new(node.address.ip(), port)).collect();
        Ok(Some(Station { socket, addresses, files, timetable }))
    }

    /// Probes and answers until measured time is over. Probes that were due before this call are left out.
    pub fn run(&self, layout: &Layout, chain: &Chain, run_clock: Clock) -> io::Result<Floor> {
        crate::system::make_thread_punctual();
        let clock = Clock::starting_at(run_clock.start_unix_us - LEAD_US);
        let (called_us, end_us) = (clock.now_us(), LEAD_US + layout.scenario.measured().end);
        let mut coming = self.timetable.iter().skip_while(|(due_us, _)| *due_us < called_us).peekable();
        let mut prober = Prober::new(&layout.scenario, layout.with_role(Role::Gateway).map(|node| node.zone).collect());
        std::thread::scope(|scope| {
            let mut disks = BTreeMap::new();
            for gateway in self.files.keys() {
                let (disk, syncs) = mpsc::channel();
                scope.spawn(move || self.sync(*gateway, &syncs));
                disks.insert(*gateway, disk);
            }
            let mut buffer = [0; 1500];
            while clock.now_us() < end_us {
                while let Some((due_us, origin)) = coming.next_if(|(due_us, _)| *due_us <= clock.now_us()) {
                    if let Ok(duty) = chain.verifier.schedule().duty(layout.genesis.slot_at(clock.unix_ms(*due_us))) {
                        prober.start(clock.now_us(), Probe::new(*due_us, *origin, duty));
                    }
                }
                while let Ok(length) = self.socket.recv(&mut buffer) {
                    prober.receive(clock.now_us(), &buffer[..length]);
                }
                for task in prober.poll(clock.now_us()) {
                    match task {
                        Task::Send { to, datagram } => self.send(to, &datagram),
                        Task::Sync { gateway, datagram } => drop(disks.get(&gateway).map(|disk| disk.send(datagram))),
                    }
                }
                let next_us = coming.peek().map(|(due_us, _)| *due_us).into_iter().chain(prober.deadline_us());
                self.wait(clock.until(next_us.fold(end_us, u64::min)))?;
            }
            Ok(prober.finish())
        })
    }

    /// A datagram that the socket refuses is lost like any other.
    fn send(&self, gateway: u16, datagram: &[u8]) {
        _ = self.addresses.get(usize::from(gateway)).map(|address| self.socket.send_to(datagram, address));
    }

    fn wait(&self, timeout: Duration) -> io::Result<()> {
        let timeout = Timespec::try_from(timeout).ok();
        rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], timeout.as_ref()))?;
        Ok(())
    }

    /// Probes that wait together share a sync, as a node's records do.
    fn sync(&self, gateway: u16, syncs: &mpsc::Receiver<Vec<u8>>) {
        let file = &self.files[&gateway];
        while let Ok(first) = syncs.recv() {
            let waiting: Vec<_> = [first].into_iter().chain(syncs.try_iter()).collect();
            if file.write_all_at(&waiting[0], 0).and_then(|()| file.sync_data()).is_ok() {
                waiting.iter().for_each(|datagram| self.send(gateway, datagram));
            }
        }
    }
}
