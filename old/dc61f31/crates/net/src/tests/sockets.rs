//! Real sockets on loopback.

use std::net::SocketAddr;

use crate::{Arrival, Local, Route, Socket, UdpSocket};

#[test]
fn an_address_that_the_kernel_refuses_leaves_segmentation_offload_on() {
    let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap());
    // Loopback hands over in one piece what was sent in one piece.
    let pieces = || {
        sender.send(receiver.local_addr().unwrap().into(), &[1; 4000], 1000).unwrap();
        let mut lengths = Vec::new();
        while lengths.iter().sum::<usize>() < 4000 {
            receiver.receive(&mut |_, batch, _| lengths.push(batch.len())).unwrap();
        }
        lengths
    };
    assert_eq!(pieces(), [4000]);
    for batch in [&[1; 5][..], &[1; 4000]] {
        assert!(sender.send(SocketAddr::from(([127, 0, 0, 1], 0)).into(), batch, 1000).is_err());
        assert_eq!(pieces(), [4000]);
    }
}

fn bind(address: &str) -> (UdpSocket, SocketAddr) {
    let socket = UdpSocket::bind(address.parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

fn next_arrival(socket: &UdpSocket) -> Arrival {
    let mut arrivals = Vec::new();
    while arrivals.is_empty() {
        socket.receive(&mut |arrival, _, _| arrivals.push(arrival)).unwrap();
    }
    arrivals[0]
}

/// Sends on `route` and answers, and returns how the call and the answer came.
fn exchange(caller: &UdpSocket, route: Route, called: &UdpSocket) -> [Route; 2] {
    caller.send(route, b"call", 4).unwrap();
    let call = next_arrival(called).route;
    called.send(call, b"answer", 6).unwrap();
    [call, next_arrival(caller).route]
}

fn has_ipv6() -> bool {
    std::net::UdpSocket::bind("[::1]:0").is_ok()
}

#[test]
fn an_answer_leaves_from_the_address_that_was_called() {
    for everywhere in ["0.0.0.0:0", "[::]:0"].into_iter().take(1 + usize::from(has_ipv6())) {
        let ((caller, _), (called, listening)) = (bind("127.0.0.1:0"), bind(everywhere));
        let floating = SocketAddr::from(([127, 0, 0, 9], listening.port()));
        assert_eq!(exchange(&caller, floating.into(), &called)[1].remote, floating);
    }
}

#[test]
fn each_spare_port_is_another_flow_and_hears_its_answers() {
    for listen in ["127.0.0.3:0", "0.0.0.0:0"] {
        let ((caller, listening), (called, remote)) = (bind(listen), bind("127.0.0.1:0"));
        let ports = [Local::Spare(1), Local::Spare(2), Local::Spare(1)].map(|local| {
            let [call, answer] = exchange(&caller, Route { remote, local }, &called);
            assert_eq!(answer, Route { remote, local });
            assert!(listening.ip().is_unspecified() || call.remote.ip() == listening.ip());
            call.remote.port()
        });
        assert!(ports[0] == ports[2] && ports[0] != ports[1] && !ports.contains(&listening.port()), "{ports:?}");
    }
}

#[test]
fn a_node_that_listens_everywhere_calls_both_ip_versions() {
    for everywhere in ["0.0.0.0:0", "[::]:0"].into_iter().filter(|_| has_ipv6()) {
        let (caller, _) = bind(everywhere);
        for (called, address) in ["127.0.0.1:0", "[::1]:0"].map(bind) {
            assert_eq!(exchange(&caller, address.into(), &called)[1].remote, address);
        }
    }
}

#[test]
fn a_datagram_that_is_read_late_says_how_long_it_waited() {
    let ((sender, _), (receiver, address)) = (bind("127.0.0.1:0"), bind("127.0.0.1:0"));
    // The kernel turns its stamps on some time after the first socket asks for them.
    let waits_show = (0..500).any(|_| {
        sender.send(address.into(), b"late", 4).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(20));
        next_arrival(&receiver).waited >= 10_000
    });
    assert!(waits_show);
}

#[test]
fn prompt_datagrams_have_a_queue_of_their_own_on_a_port_that_nobody_else_can_take() {
    let ((sender, _), (receiver, address)) = (bind("127.0.0.1:0"), bind("127.0.0.1:0"));
    assert_eq!(UdpSocket::bind(address).err().map(|error| error.kind()), Some(std::io::ErrorKind::AddrInUse));
    for kind in [crate::PROMPT_KIND, 0x14] {
        sender.send(address.into(), &[kind; 3000], 1000).unwrap();
    }
    let (mut watch, mut read) = (tidewater_runtime::Watch::new(std::task::Waker::noop().clone()), Vec::new());
    receiver.receive(&mut |_, batch, _| read.push((batch[0], batch.len()))).unwrap();
    receiver.watch_prompt(&mut watch);
    assert!(watch.sleep());
    receiver.receive_prompt(&mut |_, batch, _| read.push((batch[0], batch.len()))).unwrap();
    assert_eq!(read, [(0x14, 3000), (crate::PROMPT_KIND, 3000)]);
}
