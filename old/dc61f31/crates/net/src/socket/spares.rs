//! Ports that a node opens to call out from, where its listening port does not get through.

use std::{
    collections::BTreeMap,
    io,
    mem::MaybeUninit,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::event::{Timespec, epoll};

use super::port::Port;

/// Enough for a port to each gateway of a large set. Beyond it, the one that would close first makes way.
const MAX_PORTS: usize = 128;
/// A port is kept for the answer to a hello, and once it has had one, for longer than a session can be idle.
const KEPT_AFTER_SENDING: Duration = Duration::from_secs(5);
const KEPT_AFTER_RECEIVING: Duration = Duration::from_secs(70);
const READ_AT_ONCE: usize = 16;

struct Spare {
    port: Arc<Port>,
    kept_until: Instant,
}

pub struct Spares {
    listening_ip: IpAddr,
    ports: Mutex<BTreeMap<u32, Spare>>,
    /// Can be read while any of the ports can.
    epoll: OwnedFd,
}

impl Spares {
    pub fn new(listening_ip: IpAddr) -> io::Result<Spares> {
        Ok(Spares { listening_ip, ports: Mutex::default(), epoll: epoll::create(epoll::CreateFlags::CLOEXEC)? })
    }

    /// A node that listens on one address keeps to it. Any other uses both IP versions, if the system has them.
    fn bind(&self) -> io::Result<Port> {
        let bind = |ip: IpAddr| Port::bind((ip, 0).into());
        match self.listening_ip {
            ip if ip.is_unspecified() => {
                bind(Ipv6Addr::UNSPECIFIED.into()).or_else(|_| bind(Ipv4Addr::UNSPECIFIED.into()))
            }
            ip => bind(ip),
        }
    }

    /// The port with this number. Opening one closes those that are no longer in use.
    pub fn for_sending(&self, number: u32) -> io::Result<Arc<Port>> {
        let (now, mut ports) = (Instant::now(), self.ports.lock());
        if let Some(spare) = ports.get_mut(&number) {
            spare.kept_until = spare.kept_until.max(now + KEPT_AFTER_SENDING);
            return Ok(spare.port.clone());
        }
        let port = Arc::new(self.bind()?);
        epoll::add(&self.epoll, &*port, epoll::EventData::new_u64(number.into()), epoll::EventFlags::IN)?;
        let first_to_close = ports.values().map(|spare| spare.kept_until).min().filter(|_| ports.len() >= MAX_PORTS);
        let cutoff = first_to_close.map_or(now, |first| first.max(now));
        ports.retain(|_, spare| spare.kept_until > cutoff);
        ports.insert(number, Spare { port: port.clone(), kept_until: now + KEPT_AFTER_SENDING });
        Ok(port)
    }

    /// Ports that have something to read, with their numbers.
    pub fn readable(&self) -> io::Result<Vec<(u32, Arc<Port>)>> {
        let mut events = [MaybeUninit::uninit(); READ_AT_ONCE];
        let (events, _) = epoll::wait(&self.epoll, &mut events, Some(&Timespec::default()))?;
        let mut ports = self.ports.lock();
        let keep = |event: &epoll::Event| {
            let number = { event.data }.u64() as u32;
            let spare = ports.get_mut(&number)?;
            spare.kept_until = Instant::now() + KEPT_AFTER_RECEIVING;
            Some((number, spare.port.clone()))
        };
        Ok(events.iter().filter_map(keep).collect())
    }
}

impl AsFd for Spares {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}
