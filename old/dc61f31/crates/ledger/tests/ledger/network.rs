//! A proxy on every path to a replica, which fails as networks do.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    net::SocketAddr,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use tidewater_ledger_client::Client;
use tidewater_names::Names;
use tokio::{
    net::UdpSocket,
    time::{sleep, timeout},
};

use crate::common::*;

/// The place of the cluster's client among the ends of a path.
pub const POSTER: usize = 9;
/// Less than the 1,200 bytes that QUIC needs, and that are its largest here.
const LARGEST_PACKET: usize = 1_100;
const FORGET_AFTER: Duration = Duration::from_secs(10);

/// What befalls the traffic from one end to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    Cut,
    LargeLost,
    /// Nothing arrives on connections that this end has opened.
    PortClosed,
    /// The same for those that it opens from now on.
    PortClosedToNew,
}

pub type Harms = BTreeSet<(usize, usize, Harm)>;

/// With the time that each packet takes.
#[derive(Clone)]
pub struct Network(Arc<Mutex<Harms>>, Arc<Mutex<Duration>>);

impl Network {
    /// A running cluster, with one batch settled.
    pub async fn with_cluster(replicas: usize) -> (Network, Cluster) {
        Network::with_far_cluster(replicas, Duration::ZERO).await
    }

    pub async fn with_far_cluster(replicas: usize, delay: Duration) -> (Network, Cluster) {
        let mut cluster = Cluster::plan(replicas as u32, 1, |genesis| {
            genesis.block_ms = 250;
            genesis.ledger.iter_mut().zip(0..).for_each(|(replica, n)| replica.address = format!("replica-{n}:1"));
        });
        let network = Network(Arc::default(), Arc::new(delay.into()));
        let ports: Vec<SocketAddr> = cluster.nodes.iter().map(|node| node.config.listen).collect();
        for (from, node) in cluster.nodes.iter_mut().enumerate() {
            node.config.names = network.names(from, &ports).await;
        }
        cluster.client = Client::new(cluster.genesis.clone()).with_names(network.names(POSTER, &ports).await);
        let mut cluster = cluster.started().await;
        cluster.settle().await;
        (network, cluster)
    }

    pub fn set(&self, harms: impl IntoIterator<Item = (usize, usize, Harm)>) {
        *self.0.lock().unwrap() = harms.into_iter().collect();
    }

    pub fn set_delay(&self, delay: Duration) {
        *self.1.lock().unwrap() = delay;
    }

    fn has(&self, from: usize, to: usize, harm: Harm) -> bool {
        self.0.lock().unwrap().contains(&(from, to, harm))
    }

    async fn names(&self, from: usize, ports: &[SocketAddr]) -> Names {
        let mut proxies = Vec::new();
        for (to, &port) in ports.iter().enumerate() {
            // No replica has this address, so no proxy takes the port of one that has yet to start.
            let near = UdpSocket::bind("127.251.0.251:0").await.unwrap();
            proxies.push(near.local_addr().unwrap());
            tokio::spawn(self.clone().carry_out(near.into(), from, to, port));
        }
        Names::with_lookup(move |name| {
            let place: usize = name["replica-".len()..][..1].parse().map_err(io::Error::other)?;
            Ok(vec![proxies[place]])
        })
    }

    fn loses(&self, from: usize, to: usize, length: usize) -> bool {
        self.has(from, to, Harm::Cut) || length > LARGEST_PACKET && self.has(from, to, Harm::LargeLost)
    }

    async fn deliver(&self, socket: &Arc<UdpSocket>, packet: &[u8], to: SocketAddr) {
        let delay = *self.1.lock().unwrap();
        if delay.is_zero() {
            _ = socket.send_to(packet, to).await;
            return;
        }
        let (arrival, socket, packet) = (sleep(delay), socket.clone(), packet.to_vec());
        tokio::spawn(async move {
            arrival.await;
            socket.send_to(&packet, to).await
        });
    }

    /// Each connection comes from a port of its own, and gets one for its way on.
    async fn carry_out(self, near: Arc<UdpSocket>, from: usize, to: usize, port: SocketAddr) -> io::Result<()> {
        let (mut packet, mut onward) = ([0; 2_048], HashMap::<SocketAddr, Weak<UdpSocket>>::new());
        loop {
            let (length, caller) = near.recv_from(&mut packet).await?;
            let far = match onward.get(&caller).and_then(Weak::upgrade) {
                _ if self.loses(from, to, length) || self.has(from, to, Harm::PortClosed) => continue,
                Some(far) => far,
                None if self.has(from, to, Harm::PortClosedToNew) => continue,
                None => {
                    let far = Arc::new(UdpSocket::bind("127.0.0.1:0").await?);
                    onward.insert(caller, Arc::downgrade(&far));
                    tokio::spawn(self.clone().carry_back(far.clone(), near.clone(), caller, (to, from)));
                    far
                }
            };
            self.deliver(&far, &packet[..length], port).await;
        }
    }

    async fn carry_back(
        self,
        far: Arc<UdpSocket>,
        near: Arc<UdpSocket>,
        caller: SocketAddr,
        (from, to): (usize, usize),
    ) {
        let mut packet = [0; 2_048];
        while let Ok(Ok(length)) = timeout(FORGET_AFTER, far.recv(&mut packet)).await {
            if !self.loses(from, to, length) {
                self.deliver(&near, &packet[..length], caller).await;
            }
        }
    }
}
