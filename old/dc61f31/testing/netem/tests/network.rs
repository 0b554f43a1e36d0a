//! The threaded network over real loopback sockets.

use std::{
    collections::HashSet,
    net::SocketAddr,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use bytes::Bytes;
use tidewater_net::{Arrival, Class, Config, MAX_MESSAGE_BYTES, Network, Socket, UdpSocket};
use tidewater_netem::{Blocked, Conditions, Lines, Netem, model::Capacity};
use tidewater_rules::{ChainId, Hash, PublicKey, SecretKey};

const PATIENCE: Duration = Duration::from_secs(20);

struct Node {
    key: PublicKey,
    address: SocketAddr,
    netem: Arc<Netem>,
    network: Network,
    inbox: mpsc::Receiver<(PublicKey, Bytes)>,
}

fn config(seed: u8) -> Config {
    Config::new(&SecretKey::from_seed([seed; 32]), ChainId::new(Hash([7; 32])))
}

fn loopback() -> UdpSocket {
    UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap()
}

fn node(seed: u8, conditions: Conditions, datagram_bytes: usize) -> Node {
    let socket = loopback();
    let address = socket.local_addr().unwrap();
    let conditions = Conditions { seed: seed.into(), ..conditions };
    let netem = Arc::new(Netem::new(Arc::new(socket), conditions, |_| Duration::ZERO).unwrap());
    let (sender, inbox) = mpsc::channel();
    let mut config = config(seed);
    config.datagram_bytes = datagram_bytes;
    let network = Network::start(config, netem.clone(), move |messages| {
        messages.into_iter().for_each(|message| _ = sender.send(message))
    })
    .unwrap();
    Node { key: SecretKey::from_seed([seed; 32]).public(), address, netem, network, inbox }
}

/// Sends until the message gets through, as the protocol would.
fn reach(from: &Node, to: &Node, text: &'static str) {
    let start = Instant::now();
    while start.elapsed() < PATIENCE {
        from.network.send(&[to.key], Class::Urgent, text.into());
        if to.inbox.recv_timeout(Duration::from_millis(50)) == Ok((from.key, text.into())) {
            return;
        }
    }
    panic!("{text:?} never arrived");
}

#[test]
fn every_size_arrives_once_over_a_bad_network() {
    let bad = Conditions {
        jitter: Duration::from_millis(2),
        loss_percent: 20.0,
        loss_burst: 3.0,
        duplicate_percent: 5.0,
        reorder_percent: 5.0,
        ..Conditions::default()
    };
    for datagram_bytes in [512, 1200, 60_000] {
        let sender = node(1, bad, datagram_bytes);
        let receivers = [node(2, bad, 1200), node(3, bad, 1200)];
        for receiver in &receivers {
            sender.network.set_address(receiver.key, receiver.address);
            reach(&sender, receiver, "ready");
        }
        let mut random = fastrand::Rng::with_seed(1);
        for class in [Class::Urgent, Class::Bulk] {
            for size in [1, 1157, 1158, 16_000, 300_001, MAX_MESSAGE_BYTES] {
                let message: Bytes = std::iter::repeat_with(|| random.u8(..)).take(size).collect();
                sender.network.send(&[receivers[0].key, receivers[1].key], class, message.clone());
                for receiver in &receivers {
                    let mut arrivals = std::iter::repeat_with(|| receiver.inbox.recv_timeout(PATIENCE).unwrap());
                    let arrived = arrivals.find(|(_, message)| message != "ready");
                    assert!(arrived == Some((sender.key, message.clone())), "{class:?}, {size} bytes");
                }
            }
        }
    }
}

#[test]
fn a_stranger_is_answered_and_a_blocked_link_recovers() {
    let (gateway, follower) = (node(1, Conditions::default(), 1200), node(2, Conditions::default(), 1200));
    follower.network.set_address(gateway.key, gateway.address);
    reach(&follower, &gateway, "hello");
    assert_eq!(gateway.network.address_of(&follower.key), Some(follower.address));
    reach(&gateway, &follower, "answer");

    gateway.netem.block_outgoing(Blocked::AllBut(HashSet::new()));
    gateway.network.send(&[follower.key], Class::Gossip, "muted".into());
    reach(&follower, &gateway, "still heard");
    assert!(follower.inbox.try_iter().all(|(_, message)| message != "muted"));

    gateway.netem.block_incoming(Blocked::Only([follower.address].into()));
    follower.network.send(&[gateway.key], Class::Urgent, "isolated".into());
    std::thread::sleep(Duration::from_millis(1500));
    assert!(gateway.inbox.try_iter().all(|(_, message)| message != "isolated"));

    gateway.netem.block_outgoing(Blocked::Nobody);
    gateway.netem.block_incoming(Blocked::Nobody);
    reach(&follower, &gateway, "healed");
    reach(&gateway, &follower, "healed too");
}

#[test]
fn bad_settings_and_sizes_are_refused() {
    let mut tiny = config(1);
    tiny.datagram_bytes = 100;
    let error = Network::start(tiny, Arc::new(loopback()), drop).err().unwrap();
    assert!(error.to_string().contains("datagram_bytes is 100"));

    let (sender, receiver) = (node(1, Conditions::default(), 1200), node(2, Conditions::default(), 1200));
    sender.network.send(&[receiver.key], Class::Urgent, "no address yet".into());
    sender.network.set_address(receiver.key, receiver.address);
    sender.network.send(&[receiver.key], Class::Urgent, Bytes::new());
    sender.network.send(&[receiver.key], Class::Bulk, vec![0; MAX_MESSAGE_BYTES + 1].into());
    assert_eq!(sender.network.stats().messages_dropped, 3);
}

#[test]
fn mailboxes_deliver_whole_batches_when_they_are_due() {
    let open = |delay_ms| {
        let socket = loopback();
        let address = socket.local_addr().unwrap();
        let netem = Netem::new(Arc::new(socket), Conditions::default(), move |_| Duration::from_millis(delay_ms));
        (netem.unwrap().with_mailbox(address).unwrap(), address)
    };
    let (receiver, to) = open(0);
    let (senders, start) = ([300, 5, 1, 40].map(|delay_ms| (delay_ms, open(delay_ms))), Instant::now());
    let batch: Vec<u8> = (0..2500).map(|n| n as u8).collect();
    senders.iter().for_each(|(_, (sender, _))| sender.send(to.into(), &batch, 1200).unwrap());
    let mut got = vec![Vec::new(); senders.len()];
    while got.iter().any(|datagrams| datagrams.len() < 3) {
        let mut note = |from: Arrival, batch: &mut [u8], segment| {
            let place = senders.iter().position(|(_, (_, address))| *address == from.route.remote).unwrap();
            assert!(start.elapsed() + Duration::from_micros(50) >= Duration::from_millis(senders[place].0));
            got[place].extend(batch.chunks(segment).map(<[u8]>::to_vec));
        };
        receiver.receive(&mut note).unwrap();
    }
    assert!(got.iter().all(|datagrams| datagrams.iter().eq(batch.chunks(1200))));
    receiver.close();
    receiver.receive(&mut |_, _, _| panic!("nothing more was sent")).unwrap();
}

#[test]
fn an_incoming_line_holds_and_drops_what_senders_bring_together() {
    // With a delay the batches come by post, and without one straight to the socket.
    for delay in [Duration::from_millis(20), Duration::ZERO] {
        let open = |lines| {
            let socket = loopback();
            let address = socket.local_addr().unwrap();
            let netem = Netem::new(Arc::new(socket), Conditions::default(), move |_| delay).unwrap();
            (netem.with_lines(lines).with_mailbox(address).unwrap(), address)
        };
        // A datagram takes a tenth of a second, and the queue has room for three.
        let lines = Arc::new(Lines::default());
        lines.set_incoming(Some(Capacity { mbit_s: 0.08, queue: Duration::from_millis(250) }));
        let ((receiver, to), (sender, _)) = (open(lines.clone()), open(Arc::default()));
        let start = Instant::now();
        receiver.receive(&mut |_, _, _| panic!("nothing was sent yet")).unwrap();
        (0..40).for_each(|_| sender.send(to.into(), &[0; 972], 972).unwrap());
        let mut arrived = 0;
        while arrived + lines.dropped() < 40 {
            receiver.receive(&mut |_, batch, segment| arrived += batch.chunks(segment).len() as u64).unwrap();
        }
        assert!(arrived >= 4 && lines.dropped() > 0, "{arrived} arrived");
        assert!(start.elapsed() + Duration::from_millis(1) >= Duration::from_millis(100) * (arrived as u32 - 1));
    }
}
