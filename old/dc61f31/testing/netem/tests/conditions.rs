//! The emulation does what its conditions say.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use tidewater_net::{Arrival, Route, Socket};
use tidewater_netem::{Conditions, Netem};

/// Notes each four-byte datagram's number, with its port and time.
struct Recorder(mpsc::Sender<(u32, u16, Instant)>);

impl Socket for Recorder {
    fn send(&self, to: Route, batch: &[u8], _: usize) -> io::Result<()> {
        batch
            .as_chunks()
            .0
            .iter()
            .for_each(|number| _ = self.0.send((u32::from_le_bytes(*number), to.remote.port(), Instant::now())));
        Ok(())
    }

    fn receive(&self, _: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> io::Result<()> {
        Ok(())
    }

    fn receive_prompt(&self, _: &mut dyn FnMut(tidewater_net::Arrival, &mut [u8], usize)) -> std::io::Result<()> {
        Ok(())
    }

    fn watch_prompt(&self, _: &mut tidewater_runtime::Watch) {}

    fn close(&self) {}
}

/// The delay to a port is that many milliseconds.
fn netem(conditions: Conditions) -> (Netem, mpsc::Receiver<(u32, u16, Instant)>) {
    let (sender, sent) = mpsc::channel();
    (Netem::new(Arc::new(Recorder(sender)), conditions, |to| Duration::from_millis(to.port().into())).unwrap(), sent)
}

fn send(netem: &Netem, port: u16, count: u32) {
    let datagrams: Vec<u8> = (0..count).flat_map(u32::to_le_bytes).collect();
    datagrams
        .chunks(4 * 14)
        .for_each(|batch| netem.send(SocketAddr::from(([127, 0, 0, 1], port)).into(), batch, 4).unwrap());
}

fn survivors(conditions: Conditions) -> Vec<u32> {
    let (netem, sent) = netem(conditions);
    send(&netem, 0, 2_000_000);
    sent.try_iter().map(|(number, ..)| number).collect()
}

#[test]
fn loss_has_the_given_share_and_burst_length() {
    for (loss_percent, loss_burst, mean_run) in [(20.0, 1.0, 1.25), (20.0, 4.0, 4.0), (5.0, 2.5, 2.5)] {
        let conditions = Conditions { loss_percent, loss_burst, ..Conditions::default() };
        let arrived = survivors(conditions);
        let lost = 2_000_000.0 - arrived.len() as f64;
        let runs = arrived.windows(2).filter(|pair| pair[1] > pair[0] + 1).count() as f64;
        assert!((lost / 20_000.0 / loss_percent - 1.0).abs() < 0.05 && (lost / runs / mean_run - 1.0).abs() < 0.05);
        assert!(arrived == survivors(conditions) && arrived != survivors(Conditions { seed: 1, ..conditions }));
    }
    assert_eq!(survivors(Conditions { loss_percent: 100.0, ..Conditions::default() }), [0; 0]);
}

#[test]
fn duplicates_and_reordering_have_the_given_share() {
    let copies = survivors(Conditions { duplicate_percent: 10.0, ..Conditions::default() }).len() - 2_000_000;
    assert!((190_000..210_000).contains(&copies));

    let (netem, sent) = netem(Conditions { reorder_percent: 10.0, ..Conditions::default() });
    send(&netem, 0, 20_000);
    let mut highest = 0;
    let passed = sent.iter().take(20_000).filter(|(number, ..)| {
        highest = highest.max(*number);
        *number < highest
    });
    assert!((1700..2200).contains(&passed.count()));
}

#[test]
fn each_address_has_its_own_delay() {
    let (netem, sent) = netem(Conditions { jitter: Duration::from_millis(2), ..Conditions::default() });
    let start = Instant::now();
    [2_000, 5, 40].into_iter().for_each(|port| send(&netem, port, 28));
    for (place, (_, port, at)) in sent.iter().take(3 * 28).enumerate() {
        // The far address was served first, and holds up no other.
        assert_eq!(port == 2_000, place >= 2 * 28);
        assert!(at - start + Duration::from_micros(50) >= Duration::from_millis(port.into()));
    }
    assert!(sent.try_recv().is_err());
}

#[test]
fn impossible_conditions_are_refused() {
    for loss_percent in [-1.0, 101.0, f64::NAN] {
        let conditions = Conditions { loss_percent, ..Conditions::default() };
        assert!(Netem::new(Arc::new(Recorder(mpsc::channel().0)), conditions, |_| Duration::ZERO).is_err());
    }
}
