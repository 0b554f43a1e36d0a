//! Links over real loopback sockets.

use std::{
    io,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use bytes::Bytes;
use tidewater_net::{Arrival, Class, Config, Effort, Links, Network, Route, Socket, UdpSocket};
use tidewater_netem::{Conditions, Netem};
use tidewater_rules::{ChainId, Hash, PublicKey, SecretKey};
use tidewater_runtime::Watch;

const PATIENCE: Duration = Duration::from_secs(20);

struct Node {
    key: PublicKey,
    network: Network,
    links: Links,
    by_link: Vec<Bytes>,
    by_handler: mpsc::Receiver<Bytes>,
}

/// Two nodes that have a link.
fn pair(wrap: impl Fn(UdpSocket) -> Arc<dyn Socket>) -> [Node; 2] {
    let secrets = [0, 1].map(|seed| SecretKey::from_seed([seed; 32]));
    let sockets = [0, 1].map(|at| (at, UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap()));
    let addresses = sockets.each_ref().map(|(_, socket)| socket.local_addr().unwrap());
    let mut nodes = sockets.map(|(at, socket): (usize, _)| {
        let (sender, by_handler) = mpsc::channel();
        let handler = move |messages: Vec<_>| messages.into_iter().for_each(|(_, message)| _ = sender.send(message));
        let config = Config::new(&secrets[at], ChainId::new(Hash([7; 32])));
        let network = Network::start(config, wrap(socket), handler).unwrap();
        network.set_address(secrets[1 - at].public(), addresses[1 - at]);
        network.set_priority(secrets[1 - at].public(), true);
        Node { key: secrets[at].public(), links: network.links(|| {}), network, by_link: Vec::new(), by_handler }
    });
    turn_until(&mut nodes, |nodes| nodes.iter().all(|node| node.links.usual_round_trip().is_some()));
    nodes
}

fn turn_until(nodes: &mut [Node; 2], is_done: impl Fn(&[Node; 2]) -> bool) {
    let start = Instant::now();
    while !is_done(nodes) {
        assert!(start.elapsed() < PATIENCE, "{:?}", nodes.each_ref().map(|node| node.network.stats()));
        for node in nodes.iter_mut() {
            node.by_link.extend(node.links.receive().into_iter().map(|(_, message)| message));
            node.links.flush();
        }
        std::thread::sleep(Duration::from_micros(200));
    }
}

fn carry_every_size(nodes: &mut [Node; 2]) {
    let sizes = [1, 110, 1137, 1138, 7000, 70_000, 1 << 20];
    let messages = sizes.map(|bytes| Bytes::from_iter((0..bytes).map(|at: usize| (at % 251) as u8)));
    let to = [nodes[1].key];
    messages.iter().for_each(|message| nodes[0].links.send(&to, Effort::Sure, message.clone()));
    turn_until(nodes, |nodes| nodes[1].by_link.len() >= sizes.len());
    nodes[1].by_link.sort_by_key(Bytes::len);
    assert!(nodes[1].by_link == messages);
}

#[test]
fn a_link_carries_every_size_over_a_bad_network() {
    let jitter = Duration::from_millis(2);
    let bad = || Conditions {
        jitter,
        loss_percent: 20.0,
        duplicate_percent: 5.0,
        reorder_percent: 5.0,
        ..Default::default()
    };
    carry_every_size(&mut pair(|socket| Arc::new(Netem::new(Arc::new(socket), bad(), |_| Duration::ZERO).unwrap())));
}

/// Gives everything to the prompt reader or to the other, as merged batches and spare ports do with some datagrams.
struct OneReader {
    socket: UdpSocket,
    is_prompt: bool,
}

impl Socket for OneReader {
    /// The first datagram of a batch decides where the kernel queues it.
    fn send(&self, route: Route, batch: &[u8], segment: usize) -> io::Result<()> {
        let first = vec![if self.is_prompt { tidewater_net::PROMPT_KIND } else { 0 }; segment];
        batch.chunks(16 * segment).try_for_each(|part| self.socket.send(route, &[&first, part].concat(), segment))
    }

    fn receive(&self, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> io::Result<()> {
        self.socket.receive(each)
    }

    fn receive_prompt(&self, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> io::Result<()> {
        // The added datagram would be answered with a reset, which would get one added too.
        self.socket.receive_prompt(&mut |arrival, batch, segment| each(arrival, &mut batch[segment..], segment))
    }

    fn watch_prompt(&self, watch: &mut Watch) {
        self.socket.watch_prompt(watch);
    }

    fn close(&self) {
        self.socket.close();
    }
}

#[test]
fn each_reader_passes_on_what_is_for_the_other() {
    for is_prompt in [false, true] {
        let mut nodes = pair(|socket| Arc::new(OneReader { socket, is_prompt }));
        carry_every_size(&mut nodes);
        nodes[0].network.send(&[nodes[1].key], Class::Bulk, "in a block".into());
        turn_until(&mut nodes, |nodes| nodes[1].by_handler.try_recv() == Ok("in a block".into()));
    }
}

#[test]
fn a_peer_without_a_link_gets_messages_in_blocks() {
    let mut nodes = pair(|socket| Arc::new(socket));
    let to = nodes[1].key;
    nodes[0].network.set_priority(to, false);
    nodes[0].links.send(&[to], Effort::Sure, "hello".into());
    turn_until(&mut nodes, |nodes| nodes[1].by_handler.try_recv() == Ok("hello".into()));
}
