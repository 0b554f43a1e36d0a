//! Hosts with several addresses, NATs and firewalls, and what the handshake agrees on.

use std::{
    collections::{HashMap, HashSet},
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use super::config;
use crate::{
    Arrival, Class, Config, Local, MS, Micros, Route, SECOND,
    endpoint::Endpoint,
    handshake::Handshake,
    message::Outgoing,
    output::Output,
    version::Versions,
    wire::{Body, Kind, Stamp, read_prefix},
};

const PORT: u16 = 7400;
const STEP: Micros = 5 * MS;

type Flow = (SocketAddr, SocketAddr);

/// A host's first IPv4 address, its second, and its IPv6 address.
fn addresses(host: usize) -> [SocketAddr; 3] {
    let host = host as u8;
    [
        ([10, 0, 0, host], PORT).into(),
        ([10, 0, 1, host], PORT).into(),
        ([0xfd00, 0, 0, 0, 0, 0, 0, host.into()], PORT).into(),
    ]
}

/// Hosts that listen on all their addresses. A datagram takes one step.
#[derive(Default)]
struct Internet {
    now: Micros,
    hosts: Vec<Endpoint>,
    in_flight: Vec<(Flow, Vec<u8>)>,
    /// When each flow last carried a datagram.
    flows: HashMap<Flow, Micros>,
    /// Addresses at which nothing arrives.
    silent: HashSet<IpAddr>,
    /// Hosts that get only answers.
    firewalled: HashSet<usize>,
    /// Flows whose entries in a NAT lead nowhere, until they have been idle for two minutes.
    stale: HashSet<Flow>,
    delivered: Vec<usize>,
}

impl Internet {
    fn new(configs: impl IntoIterator<Item = Config>) -> Internet {
        Internet { hosts: configs.into_iter().map(Endpoint::new).collect(), ..Internet::default() }
    }

    fn step<T>(&mut self, host: usize, step: impl FnOnce(&Endpoint, Micros, &mut Output) -> T) -> T {
        let mut out = Output::default();
        let result = step(&self.hosts[host], self.now, &mut out);
        self.delivered.extend(out.delivered.iter().map(|_| host));
        out.drain_batches(|Route { remote, local }, batch, segment| {
            let usual = addresses(host)[if remote.is_ipv4() { 0 } else { 2 }];
            let from = match local {
                Local::Any => usual,
                Local::Ip(ip) => (ip, PORT).into(),
                Local::Spare(number) => (usual.ip(), PORT + number as u16).into(),
            };
            self.in_flight.extend(batch.chunks(segment).map(|datagram| ((from, remote), datagram.to_vec())));
        });
        result
    }

    fn introduce(&mut self, host: usize, peer: usize, at: &[SocketAddr], priority: bool) {
        let key = self.hosts[peer].shared.config.identity.key;
        self.step(host, |endpoint, now, out| {
            endpoint.configure(now, key, out, |peer| {
                peer.set_addresses(at);
                peer.path.priority = priority;
            })
        });
    }

    fn carry(&mut self, (from, to): Flow, mut datagram: Vec<u8>) {
        let is_recent = |flow| self.flows.get(&flow).is_some_and(|at| self.now < at + 120 * SECOND);
        let is_answer = is_recent((to, from));
        if !is_recent((from, to)) {
            self.stale.remove(&(from, to));
        }
        self.flows.insert((from, to), self.now);
        let host = (0..self.hosts.len()).find(|host| addresses(*host).iter().any(|own| own.ip() == to.ip())).unwrap();
        let is_barred = self.firewalled.contains(&host) && !is_answer;
        if !(is_barred || self.silent.contains(&to.ip()) || self.stale.contains(&(from, to))) {
            let local = if to.port() == PORT { Local::Ip(to.ip()) } else { Local::Spare((to.port() - PORT).into()) };
            let (arrival, segment) = (Arrival { route: Route { remote: from, local }, waited: 0 }, datagram.len());
            self.step(host, |endpoint, now, out| endpoint.receive(now, arrival, &mut datagram, segment, out));
        }
    }

    fn run(&mut self, span: Micros) {
        for _ in 0..span / STEP {
            self.now += STEP;
            std::mem::take(&mut self.in_flight).into_iter().for_each(|(flow, datagram)| self.carry(flow, datagram));
            for host in 0..self.hosts.len() {
                (0..1_000)
                    .find_map(|_| self.step(host, |endpoint, now, out| endpoint.run_timer(now, now, out)))
                    .expect("a timer spins");
            }
        }
    }

    /// Sends a message every 50 ms, and says whether one arrives `within` that time.
    fn reaches(&mut self, from: usize, to: usize, within: Micros) -> bool {
        let key = self.hosts[to].shared.config.identity.key;
        self.delivered.clear();
        (0..within / (50 * MS)).any(|_| {
            let message = Arc::new(Outgoing::new(Class::Urgent, "ping".into(), 1200).unwrap());
            self.step(from, |endpoint, now, out| endpoint.send(now, &key, &[&message], out));
            self.run(50 * MS);
            self.delivered.contains(&to)
        })
    }

    fn handshakes(&self) -> u64 {
        self.hosts.iter().map(|host| host.shared.counters.read().handshakes).sum()
    }

    fn is_callable(&self, host: usize) -> bool {
        self.hosts[host].shared.reach.is_callable(self.now)
    }

    /// Host 1 gets a new process in a new container.
    fn restart_behind_nat(&mut self) {
        self.hosts[1] = Endpoint::new(config(1));
        self.stale.extend(self.flows.keys().filter(|(_, to)| addresses(1).contains(to)));
    }
}

#[test]
fn any_one_address_that_answers_is_enough() {
    for (sound, priority) in (0..3).flat_map(|sound| [(sound, false), (sound, true)]) {
        let mut net = Internet::new([0, 1].map(config));
        net.silent.extend((0..3).filter(|other| *other != sound).map(|other| addresses(1)[other].ip()));
        net.introduce(0, 1, &addresses(1), priority);
        assert!(net.reaches(0, 1, 250 * MS), "address {sound}");
        let key = net.hosts[1].shared.config.identity.key;
        assert_eq!(net.hosts[0].address_of(net.now, &key), Some(addresses(1)[sound]));
    }
}

#[test]
fn a_link_moves_whenever_its_address_goes_silent() {
    // Between gateways, and from a follower. One direction alone is cut, so one side still hears the other.
    for (are_gateways, deaf) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let (mut net, named) = (Internet::new([0, 1].map(config)), |host| [0, 2].map(|at| addresses(host)[at]));
        net.introduce(0, 1, &named(1), are_gateways);
        if are_gateways {
            net.introduce(1, 0, &named(0), true);
        }
        assert!(net.reaches(0, 1, SECOND));
        for cut in [0, 1, 0, 1] {
            net.run(3 * SECOND);
            net.silent = [named(deaf)[cut].ip()].into();
            // A follower that is still sent probes learns only from their end that it is not heard.
            let within = if are_gateways { 2_500 * MS } else { 15 * SECOND };
            assert!(net.reaches(0, 1, within) && net.reaches(0, 1, within), "{are_gateways} {deaf} {cut}");
            (0..40).for_each(|_| _ = net.reaches(0, 1, 50 * MS));
            assert!(net.reaches(1, 0, within), "{are_gateways} {deaf} {cut}");
        }
    }
}

#[test]
fn gateways_that_call_from_other_addresses_than_their_own_settle_on_one_session() {
    let mut net = Internet::new([0, 1].map(config));
    net.introduce(0, 1, &addresses(1)[1..2], true);
    net.run(2 * SECOND);
    net.introduce(1, 0, &addresses(0)[1..2], true);
    net.run(200 * SECOND);
    assert_eq!(net.handshakes(), 4);
    assert!(net.reaches(0, 1, 50 * MS) && net.reaches(1, 0, 50 * MS));
}

#[test]
fn a_firewalled_node_hears_one_that_it_calls_at_a_second_address() {
    let mut net = Internet::new([0, 1].map(config));
    net.firewalled.insert(0);
    net.introduce(0, 1, &addresses(1)[1..2], false);
    assert!(net.reaches(0, 1, 50 * MS) && net.reaches(1, 0, 50 * MS));
}

#[test]
fn a_new_port_gets_past_a_stale_nat_entry_each_time_and_is_given_up_later() {
    let mut net = Internet::new([0, 1].map(config));
    net.introduce(0, 1, &addresses(1)[..1], false);
    assert!(net.reaches(0, 1, SECOND));
    for restart in 0..3 {
        net.restart_behind_nat();
        assert!(net.reaches(0, 1, 10 * SECOND) && net.reaches(1, 0, 50 * MS), "restart {restart}");
    }
    let key = net.hosts[0].shared.config.identity.key;
    assert_ne!(net.hosts[1].address_of(net.now, &key), Some(addresses(0)[0]));
    for _ in 0..32 {
        net.run(10 * SECOND);
        assert!(net.reaches(0, 1, 50 * MS));
    }
    assert_eq!(net.hosts[1].address_of(net.now, &key), Some(addresses(0)[0]));
}

#[test]
fn a_peer_that_was_only_down_is_called_from_the_listening_port_again() {
    for down_for in (1..60).map(|steps| steps * 330 * MS) {
        let mut net = Internet::new([0, 1].map(config));
        net.introduce(0, 1, &addresses(1)[..1], true);
        net.run(SECOND);
        net.silent.insert(addresses(1)[0].ip());
        net.run(down_for);
        (net.hosts[1], net.silent) = (Endpoint::new(config(1)), HashSet::new());
        assert!(net.reaches(0, 1, 500 * MS), "{down_for}");
        let key = net.hosts[0].shared.config.identity.key;
        assert_eq!(net.hosts[1].address_of(net.now, &key), Some(addresses(0)[0]), "{down_for}");
    }
}

#[test]
fn a_spare_port_takes_no_calls() {
    let mut net = Internet::new([0, 1].map(config));
    net.introduce(0, 1, &[(addresses(1)[0].ip(), PORT + 1).into()], false);
    assert!(!net.reaches(0, 1, SECOND));
}

#[test]
fn only_a_call_that_no_traffic_has_let_in_shows_that_a_node_can_be_called() {
    // The hole in the firewall outlasts either process.
    for restarted in [0, 1] {
        let mut net = Internet::new([0, 1].map(config));
        net.firewalled.insert(0);
        net.introduce(0, 1, &addresses(1)[..1], false);
        assert!(net.reaches(0, 1, SECOND) && net.reaches(1, 0, SECOND));
        assert_eq!([0, 1].map(|host| net.is_callable(host)), [false, true]);

        net.hosts[restarted] = Endpoint::new(config(restarted as u8));
        net.introduce(1, 0, &addresses(0)[..1], false);
        assert!(net.reaches(1, 0, SECOND) && !net.is_callable(0));
    }
}

#[test]
fn peers_agree_on_the_newest_common_version_or_say_who_needs_an_upgrade() {
    let speaking = |seed, oldest, newest| {
        let mut config = config(seed);
        config.identity.versions = Versions { oldest, newest };
        config
    };
    let mut net = Internet::new([speaking(0, 2, 4), speaking(1, 1, 3), speaking(2, 5, 5)]);
    (1..3).for_each(|peer| net.introduce(0, peer, &addresses(peer), true));
    assert!(net.reaches(0, 1, SECOND) && !net.reaches(0, 2, 20 * SECOND));
    let keys = Vec::from_iter(net.hosts.iter().map(|host| host.shared.config.identity.key));
    let version = |host: usize, peer: usize| net.hosts[host].link_stats(net.now, &keys[peer]).unwrap().version;
    assert_eq!([version(0, 1), version(1, 0), version(0, 2)], [Some(3), Some(3), None]);
    let said = "with 10.0.0.2:7400 it has no common wire version: this node speaks 2 to 4 and the peer 5, \
                so this node needs an upgrade";
    assert_eq!(net.hosts[0].shared.reach.mismatch(net.now).unwrap(), said);
    assert!((1..=5).contains(&net.hosts[0].shared.counters.read().version_mismatches));
}

#[test]
fn a_welcome_from_the_wrong_identity_costs_only_a_round() {
    let mut net = Internet::new([0, 1].map(config));
    net.introduce(0, 1, &addresses(1)[..1], true);
    net.step(0, |endpoint, now, out| endpoint.run_timer(now, now, out));
    let ((from, to), hello) = std::mem::take(&mut net.in_flight).remove(0);
    let (Kind::Hello, id) = read_prefix(&hello).unwrap() else { panic!("not a hello") };
    // Anyone who sees a hello can complete its key exchange, but only under their own name.
    let mut impostor = config(2).identity;
    impostor.key = net.hosts[1].shared.config.identity.key;
    let (_, welcome) = impostor.welcome(id, &Handshake::try_from(hello).unwrap()).unwrap();
    net.carry((to, from), welcome.to_vec());
    assert_eq!(net.hosts[0].shared.counters.read().handshakes_refused, 1);
    assert!(net.reaches(0, 1, 100 * MS));
}

#[test]
fn a_wait_in_the_socket_is_no_queue_in_the_network() {
    let queueing = |in_network: Micros, in_socket: Micros| {
        let mut reporter = crate::reporter::Reporter::new(0);
        for number in 0..200 {
            let (sent, late) = (Micros::from(number) * MS, Micros::from(number >= 100));
            let stamp = Stamp::at(sent);
            let body = Body {
                ask: false,
                follows: false,
                offers_link: false,
                stamp,
                report: None,
                shards: Vec::new(),
                plain: &[],
            };
            reporter.on_datagram(sent + late * (in_network + in_socket), late * in_socket, number, &body, 100, true);
        }
        reporter.take(SECOND, Default::default()).queueing
    };
    assert!(queueing(0, 50 * MS) < 1_000 && queueing(50 * MS, 0) > 45_000);
}
