//! A proxy on every path to a replica, which fails as networks do.

use std::{
    collections::BTreeSet,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
};

use tidewater_ledger_client::Client;
use tidewater_names::Names;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};

use crate::common::*;

/// The place of the cluster's client among the ends of a path.
pub const POSTER: usize = 9;
const LARGEST_PACKET: usize = 1_400;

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

#[derive(Clone, Default)]
pub struct Network(Arc<Mutex<Harms>>);

impl Network {
    /// A running cluster, with one batch settled.
    pub async fn with_cluster(replicas: usize) -> (Network, Cluster) {
        let mut cluster = Cluster::plan(replicas as u32, 1, |genesis| {
            genesis.block_ms = 250;
            genesis.ledger.iter_mut().zip(0..).for_each(|(replica, n)| replica.address = format!("replica-{n}:1"));
        });
        let network = Network::default();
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

    fn has(&self, from: usize, to: usize, harm: Harm) -> bool {
        self.0.lock().unwrap().contains(&(from, to, harm))
    }

    async fn names(&self, from: usize, ports: &[SocketAddr]) -> Names {
        let mut proxies = Vec::new();
        for (to, &port) in ports.iter().enumerate() {
            // No replica has this address, so no proxy takes the port of one that has yet to start.
            let (listener, network) = (TcpListener::bind("127.251.0.251:0").await.unwrap(), self.clone());
            proxies.push(listener.local_addr().unwrap());
            tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(network.clone().carry(stream, from, to, port));
                }
            });
        }
        Names::with_lookup(move |name| {
            let place: usize = name["replica-".len()..][..1].parse().map_err(io::Error::other)?;
            Ok(vec![proxies[place]])
        })
    }

    async fn carry(self, mut near: TcpStream, from: usize, to: usize, port: SocketAddr) -> io::Result<()> {
        if self.has(from, to, Harm::PortClosedToNew) || self.has(from, to, Harm::Cut) || self.has(to, from, Harm::Cut) {
            return tokio::io::copy(&mut near, &mut tokio::io::sink()).await.map(drop);
        }
        let far = TcpStream::connect(port).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
        let outward = self.pump(near_in, far_out, (from, to), true);
        tokio::try_join!(outward, self.pump(far_in, near_out, (to, from), false)).map(drop)
    }

    /// Once something is lost, nothing after it arrives.
    async fn pump(
        &self,
        mut input: OwnedReadHalf,
        mut output: OwnedWriteHalf,
        (from, to): (usize, usize),
        dialled: bool,
    ) -> io::Result<()> {
        let (mut buffer, mut lost) = (vec![0; 64 << 10], false);
        loop {
            let length = input.read(&mut buffer).await?;
            if length == 0 {
                return Ok(());
            }
            lost |= self.has(from, to, Harm::Cut)
                || length > LARGEST_PACKET && self.has(from, to, Harm::LargeLost)
                || dialled && self.has(from, to, Harm::PortClosed);
            if !lost {
                output.write_all(&buffer[..length]).await?;
            }
        }
    }
}
