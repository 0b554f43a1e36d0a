//! Real replicas on loopback sockets and real disks, with the means to break them.

// Each test program uses a part of this.
#![allow(dead_code)]

mod chain;
mod stored;

use std::{
    fmt::Debug,
    future::Future,
    net::{Ipv4Addr, UdpSocket},
    path::PathBuf,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

pub use chain::*;
#[allow(unused_imports)]
pub use stored::*;
use tempfile::TempDir;
use tidewater_faultdisk::FaultDisk;
use tidewater_ledger::{Config, Replica, Settings, Status};
use tidewater_ledger_client::{
    Client, Cursor, Direction, Gate,
    link::Link,
    quic::{Dial, Listener},
    system_clock,
};
use tidewater_rules::{Genesis, LedgerStatement, Member, PublicKey, SLOT_MS, Segment, SignedBlock, SignedEpoch};
use tokio::sync::watch;

/// Fails a test that hangs. It is no limit on speed.
pub async fn within<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), work).await.expect("it never happened")
}

/// For an attempt that the product gives up after `patience`, as it does on a machine that is starved. It is made again only if
/// it has taken that long. Any quicker failure fails the test.
pub async fn unless_starved<T, E: Debug>(patience: Duration, mut attempt: impl AsyncFnMut() -> Result<T, E>) -> T {
    within(async {
        loop {
            let began = Instant::now();
            match attempt().await {
                Ok(value) => return value,
                Err(error) => assert!(began.elapsed() >= patience, "{error:?}"),
            }
        }
    })
    .await
}

/// How long a replica waits for a handshake or a hello.
pub const HELLO_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn pause() {
    tokio::time::sleep(Duration::from_millis(20)).await;
}

pub async fn until(mut condition: impl FnMut() -> bool) {
    within(async {
        while !condition() {
            pause().await;
        }
    })
    .await
}

/// Holds up all of a replica's frames while it is true, and for good the large ones that come from the replica with this key.
#[derive(Default)]
pub struct Cut(pub watch::Sender<bool>, pub std::sync::OnceLock<PublicKey>);

impl Gate for Cut {
    fn pass(&self, _: Option<PublicKey>, _: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async { drop(self.0.subscribe().wait_for(|cut| !cut).await) })
    }

    fn carry(
        &self,
        peer: Option<PublicKey>,
        way: Direction,
        bytes: usize,
    ) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        let is_held = way == Direction::In && bytes > 1_000 && peer.is_some_and(|peer| self.1.get() == Some(&peer));
        if is_held { Box::pin(std::future::pending()) } else { Box::pin(async {}) }
    }
}

pub struct Node {
    pub replica: Option<Replica>,
    pub config: Config,
    pub disk: Arc<FaultDisk>,
    pub cut: Arc<Cut>,
    pub skew_ms: Arc<AtomicI64>,
}

impl Drop for Node {
    fn drop(&mut self) {
        if let Some(replica) = self.replica.as_ref().filter(|_| std::thread::panicking()) {
            eprintln!("{}: {:?}", self.config.listen, replica.status());
            // The runtime would wait for a hung call, and the test would never end.
            self.disk.set_hung(false);
        }
    }
}

pub struct Cluster {
    pub genesis: Genesis,
    pub nodes: Vec<Node>,
    pub client: Client,
    pub chain: Chain,
    pub dir: TempDir,
    /// Every block that [`Cluster::check`] has seen.
    blocks: Vec<Arc<SignedBlock>>,
}

impl Cluster {
    /// A chain with fast blocks that began `age` slots ago. Its replicas are not started.
    pub fn plan(replicas: u32, age: u64, edit: impl FnOnce(&mut Genesis)) -> Cluster {
        // On a loopback address of its own, and below the ports that the kernel hands out, nothing takes a replica's port while it is down.
        let host = Ipv4Addr::new(127, rand::random_range(1..250), rand::random(), rand::random_range(1..250));
        let ports: Vec<_> = (0..replicas)
            .map(|_| (20_000..30_000).find_map(|port| UdpSocket::bind((host, port)).ok()).unwrap())
            .collect();
        let replica = |n: u32| tidewater_rules::Replica {
            name: format!("ledger-{n}"),
            key: key(50 + n).public(),
            address: ports[n as usize].local_addr().unwrap().to_string(),
        };
        let member = |id: u32| Member {
            id,
            name: format!("gateway-{id}"),
            key: key(id).public(),
            zone: "zone".into(),
            address: "127.0.0.1:1".into(),
            api: "http://127.0.0.1:1".into(),
        };
        let (ledger, gateways) = ((0..replicas).map(replica).collect(), (0..GATEWAYS).map(member).collect());
        let mut genesis = Genesis::new("test", system_clock()() - age * SLOT_MS, ledger, gateways);
        genesis.block_ms = 100;
        edit(&mut genesis);
        let dir = tempfile::tempdir().unwrap();
        let node = |n: u32| {
            let (cut, skew_ms) = (Arc::<Cut>::default(), Arc::<AtomicI64>::default());
            let skew = skew_ms.clone();
            let config = Config {
                genesis: genesis.clone(),
                key: key(50 + n),
                dir: dir.path().join(n.to_string()),
                listen: ports[n as usize].local_addr().unwrap(),
                clock: Arc::new(move || system_clock()().strict_add_signed(skew.load(Relaxed))),
                gate: Some(cut.clone()),
                names: Default::default(),
                // Most tests have no gateway to wait for.
                settings: Settings { snapshot_entries: 16, start_patience: Duration::ZERO, ..Settings::default() },
            };
            Replica::init(&genesis, config.key.public(), &config.dir, Arc::new(tidewater_store::OsDisk)).unwrap();
            Node { replica: None, config, disk: FaultDisk::new(), cut, skew_ms }
        };
        let (nodes, client) = ((0..replicas).map(node).collect(), Client::new(genesis.clone()));
        Cluster { chain: Chain::new(&genesis), genesis, nodes, client, dir, blocks: Vec::new() }
    }

    pub async fn started(mut self) -> Cluster {
        for n in 0..self.nodes.len() {
            self.start(n).await;
        }
        self.all_ready().await;
        self
    }

    /// With one batch settled.
    pub async fn running(replicas: u32) -> Cluster {
        let mut cluster = Cluster::plan(replicas, 1, |_| {}).started().await;
        cluster.settle().await;
        cluster
    }

    pub async fn start(&mut self, n: usize) {
        let node = &mut self.nodes[n];
        node.replica = Some(Replica::start(node.config.clone(), node.disk.clone()).await.unwrap());
    }

    pub async fn stop(&mut self, n: usize) {
        within(self.nodes[n].replica.take().unwrap().stop()).await;
    }

    pub fn dial(&self, n: usize) -> Dial {
        Dial::new(&self.genesis.ledger[n], Default::default(), None)
    }

    /// Takes the place of a replica that does not run, and has `serve` answer each link.
    pub fn stand_in<F: Future<Output: Send> + Send + 'static>(
        &self,
        n: usize,
        serve: impl Fn(Link) -> F + Clone + Send + 'static,
    ) {
        let listener = Listener::bind(self.nodes[n].config.listen, &self.nodes[n].config.key).unwrap();
        tokio::spawn(async move {
            while let Some(incoming) = listener.accept().await {
                let serve = serve.clone();
                tokio::spawn(async move {
                    let Ok(connection) = incoming.connect().await else { return };
                    while let Ok(link) = connection.accept(Duration::from_secs(60)).await {
                        tokio::spawn(serve(link));
                    }
                });
            }
        });
    }

    pub fn data(&self, n: usize) -> PathBuf {
        self.nodes[n].config.dir.clone()
    }

    pub fn cut(&self, n: usize, cut: bool) {
        self.nodes[n].cut.0.send_replace(cut);
    }

    pub fn status(&self, n: usize) -> Status {
        self.nodes[n].replica.as_ref().map(Replica::status).unwrap_or_default()
    }

    pub async fn all_ready(&self) {
        until(|| (0..self.nodes.len()).all(|n| self.status(n).ready)).await;
    }

    /// The replicas, the leader first.
    pub async fn by_rank(&self) -> Vec<usize> {
        let (count, mut leader) = (self.nodes.len(), None);
        until(|| {
            leader = (0..count).find(|&n| self.status(n).is_leader);
            leader.is_some()
        })
        .await;
        (0..count).map(|n| (leader.unwrap() + n) % count).collect()
    }

    /// Posts a small batch and waits for its block.
    pub async fn settle(&mut self) -> Segment {
        let batch = self.chain.small(self.chain.tip.slot.max(self.chain.now()));
        self.chain.post(&self.client, &batch).await;
        self.settled().await;
        batch
    }

    /// Waits until a block settles all that was made.
    pub async fn settled(&self) {
        within(async {
            let mut height = 0;
            loop {
                match self.client.wait_above(height).await {
                    Ok(head) if head.block.value.tip == self.chain.tip.id() => return,
                    Ok(head) => height = head.block.value.height,
                    Err(_) => pause().await,
                }
            }
        })
        .await
    }

    /// Waits until the epoch with this number is published.
    pub async fn epoch(&self, number: u64) -> Arc<SignedEpoch> {
        within(async {
            loop {
                match self.client.epoch(number).await.unwrap() {
                    Some(epoch) => return epoch,
                    None => pause().await,
                }
            }
        })
        .await
    }

    /// Reads every block and page, and holds them against what was posted and what earlier checks saw.
    pub async fn check(&mut self) {
        let client = self.client.clone().with_timeout(Duration::from_secs(60));
        let mut parent = self.genesis.chain().hash;
        for height in 1..=client.latest().await.unwrap().unwrap().block.value.height.max(self.blocks.len() as u64) {
            let block = client.block(height).await.unwrap().unwrap();
            assert_eq!(block.value.parent, parent);
            parent = block.value.hash();
            match self.blocks.get(height as usize - 1) {
                Some(seen) => assert_eq!(seen.value, block.value),
                None => self.blocks.push(block),
            }
        }
        let (mut pages, mut headers) = (client.pages(Cursor::Index(0)), Vec::new());
        while let Some(page) = pages.next().await.unwrap() {
            headers.extend(page.segment.fragments.iter().map(|fragment| fragment.header().header));
        }
        assert_eq!(headers, self.chain.headers);
    }
}
