use std::{
    net::{SocketAddr, UdpSocket},
    sync::Mutex,
};

use tidewater_names::Names;
use tidewater_rules::{Replica, SecretKey};

use super::*;
use crate::quic::{Dial, Dialer, Listener};

const WAIT: Duration = Duration::from_secs(20);

fn key(n: u8) -> SecretKey {
    SecretKey::from_seed([n; 32])
}

/// The holder of key 1, and the way to it.
fn replica() -> (Listener, Dial) {
    // On an address of its own, no other test's replica gets its port once it has closed.
    let host = [127, 252, rand::random(), rand::random_range(1..250)];
    let listener = Listener::bind((host, 0).into(), &key(1)).unwrap();
    let replica =
        Replica { name: "one".into(), key: key(1).public(), address: listener.address().unwrap().to_string() };
    (listener, Dial::new(&replica, Names::default(), None))
}

async fn accept(listener: &Listener) -> io::Result<Connection> {
    listener.accept().await.unwrap().connect().await
}

#[derive(Default)]
struct Scales(Mutex<Vec<(Direction, usize)>>);

impl Gate for Scales {
    fn pass(&self, _: Option<PublicKey>, _: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async {})
    }

    fn carry(
        &self,
        _: Option<PublicKey>,
        direction: Direction,
        bytes: usize,
    ) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async move { self.0.lock().unwrap().push((direction, bytes)) })
    }
}

#[tokio::test]
async fn a_gate_carries_a_whole_frame_in_pieces() {
    let ((listener, dial), scales, body) = (replica(), Arc::new(Scales::default()), vec![7; 1 << 20]);
    let send = async {
        let mut link = Dial { gate: Some(scales.clone()), ..dial }.link(WAIT).await?;
        link.send(b"head", &body).await.map(|()| link)
    };
    let receive = async {
        let mut link = accept(&listener).await?.accept(WAIT).await?;
        link.set_gate(Some(scales.clone()), None);
        link.receive(WAIT, MAX_REQUEST).await
    };
    assert!(tokio::try_join!(send, receive).unwrap().1.1 == body);
    let pieces = scales.0.lock().unwrap();
    let total = |direction| pieces.iter().filter(|piece| piece.0 == direction).map(|piece| piece.1).sum::<usize>();
    assert_eq!([total(Direction::Out), total(Direction::In)], [8 + 4 + body.len(), 4 + body.len()]);
    assert!(pieces.iter().all(|(_, bytes)| *bytes <= STEP_BYTES));
}

#[tokio::test]
async fn each_end_learns_only_a_key_that_the_other_holds() {
    let (listener, dial) = replica();
    for own in [None, Some(key(2))] {
        let dial = Dial { key: own.clone(), ..dial.clone() };
        let (_dialled, accepted) = tokio::try_join!(dial.connect(WAIT), accept(&listener)).unwrap();
        assert_eq!(accepted.proven_key(), own.map(|key| key.public()));
    }
    let other = Dial { replica: Replica { key: key(3).public(), ..dial.replica.clone() }, ..dial };
    let (dialled, accepted) = tokio::join!(other.connect(WAIT), accept(&listener));
    assert!(accepted.is_err() && dialled.err().unwrap().to_string().contains("does not hold that replica's key"));
}

#[tokio::test]
async fn a_name_is_reached_though_its_other_addresses_are_silent_or_closed() {
    let (listener, dial) = replica();
    let [silent, closed] = [(); 2].map(|()| UdpSocket::bind("127.253.0.1:0").unwrap());
    let addresses: Vec<SocketAddr> =
        [silent.local_addr(), { closed }.local_addr(), listener.address()].map(Result::unwrap).into();
    let names = Names::with_lookup(move |_| Ok(addresses.clone()));
    let dial = Dial { names, replica: Replica { address: "one:1".into(), ..dial.replica.clone() }, ..dial };
    tokio::try_join!(dial.connect(WAIT), accept(&listener)).unwrap();
}

#[tokio::test]
async fn a_closed_port_is_a_refusal_and_no_silence() {
    let (listener, dial) = replica();
    drop(listener);
    assert_eq!(dial.connect(WAIT).await.err().unwrap().kind(), io::ErrorKind::ConnectionRefused);
}

#[tokio::test]
async fn links_share_a_connection_until_one_has_waited_on_it_in_vain() {
    let ((listener, dial), dialer) = (replica(), Dialer::default());
    let (mut first, _accepted) = tokio::try_join!(dialer.link(&dial, WAIT), accept(&listener)).unwrap();
    let mut second = dialer.link(&dial, WAIT).await.unwrap();
    assert!(second.is_reusable() && first.next(SUSPECT_SILENCE).await.is_err());
    drop(first);
    assert!(!second.is_reusable());
    tokio::try_join!(dialer.link(&dial, WAIT), accept(&listener)).unwrap();
}
