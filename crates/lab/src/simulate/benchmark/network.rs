//! Datagrams to another machine and back, on the socket that a node uses, and a client's stream on loopback.

use std::{
    io::{Read, Write},
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream},
    sync::mpsc::{self, RecvTimeoutError},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rustix::time::ClockId;
use tidewater_net::{Socket, UdpSocket};

use super::{Costs, Linear, PAUSE, Unit, median, nanos_for, processor_nanos};
use crate::observe::busy_time;

const ROUNDS: usize = 1_000;
const SEGMENT_BYTES: usize = 1_200;
/// A vote, and a fragment.
const SIZES: [usize; 2] = [200, 24 * SEGMENT_BYTES];
/// How many batches wait for one call, when several do.
const QUEUED: usize = 8;
/// The kernel's work elsewhere is measured at about the rates of a gateway on duty, in batches a millisecond.
const LOADS: [usize; 2] = [16, 2];
const LOAD_MS: u32 = 4_000;
const PATIENCE: Duration = Duration::from_secs(60);

/// Sends every batch back, until the process is ended.
pub fn echo(listen: SocketAddr) -> Result<()> {
    let socket = UdpSocket::bind(listen)?;
    loop {
        socket.receive(&mut |from, batch, segment| _ = socket.send(from, batch, segment))?;
    }
}

pub fn measure(costs: &mut Costs, peer: SocketAddr) -> Result<()> {
    let anywhere = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let exchange = Exchange { socket: UdpSocket::bind(SocketAddr::new(anywhere, 0))?, peer };
    let (running, ended) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        let socket = &exchange.socket;
        scope.spawn(move || {
            ended.recv_timeout(PATIENCE).is_err_and(|why| why == RecvTimeoutError::Timeout).then(|| socket.close())
        });
        let _running = running;
        exchange.measure(costs)
    })?;
    measure_stream(costs)
}

struct Exchange {
    socket: UdpSocket,
    peer: SocketAddr,
}

impl Exchange {
    fn send(&self, bytes: usize) {
        _ = self.socket.send(self.peer, &[0; SIZES[1]][..bytes], SEGMENT_BYTES);
    }

    fn receive(&self, mut bytes: usize) -> Result<()> {
        while bytes > 0 {
            let before = bytes;
            self.socket.receive(&mut |_, batch, _| bytes = bytes.saturating_sub(batch.len()))?;
            ensure!(bytes < before, "{} does not answer, or the network loses datagrams", self.peer);
        }
        Ok(())
    }

    /// The times to send one of so many batches, and to receive them all once they are back.
    fn calls(&self, batches: usize, bytes: usize, round_trip: Duration) -> Result<(f64, f64)> {
        let (mut sends, mut receives) = (Vec::new(), Vec::new());
        for _ in 0..ROUNDS {
            sends.extend((0..batches).map(|_| nanos_for(|| self.send(bytes))));
            sleep(3 * round_trip + PAUSE);
            let started = Instant::now();
            self.receive(batches * bytes)?;
            receives.push(started.elapsed().as_nanos() as f64);
        }
        Ok((median(sends), median(receives)))
    }

    /// The machine's time for each batch in or out, beyond that of the process.
    fn elsewhere(&self, batches_per_ms: usize, bytes: usize) -> Result<f64> {
        let others = || anyhow::Ok(busy_time()?.as_nanos() as f64 - processor_nanos(ClockId::ProcessCPUTime));
        let (before, started) = (others()?, Instant::now());
        for ms in 1..=LOAD_MS {
            (0..batches_per_ms).for_each(|_| self.send(bytes));
            self.receive(batches_per_ms * bytes)?;
            sleep((Duration::from_millis(1) * ms).saturating_sub(started.elapsed()));
        }
        Ok((others()? - before) / (2 * batches_per_ms) as f64 / f64::from(LOAD_MS))
    }

    fn measure(&self, costs: &mut Costs) -> Result<()> {
        let round_trip = |_| {
            sleep(PAUSE);
            let started = Instant::now();
            self.send(SIZES[0]);
            self.receive(SIZES[0]).map(|()| started.elapsed().as_nanos() as f64)
        };
        let round_trip = median((0..ROUNDS).map(round_trip).collect::<Result<Vec<_>>>()?);
        let wait = Duration::from_nanos(round_trip as u64);
        let (small, large) = (self.calls(1, SIZES[0], wait)?, self.calls(1, SIZES[1], wait)?);
        let (send, receive) = (Linear::through(SIZES, [small.0, large.0]), Linear::through(SIZES, [small.1, large.1]));
        let batch = Linear::through([1, QUEUED], [small.1, self.calls(QUEUED, SIZES[0], wait)?.1]).each;
        let stack = Linear::through(SIZES, [self.elsewhere(LOADS[0], SIZES[0])?, self.elsewhere(LOADS[1], SIZES[1])?]);
        costs.add(Unit::SendCall, send.fixed);
        costs.add(Unit::SentByte, send.each);
        costs.add(Unit::ReceiveCall, receive.fixed - batch);
        costs.add(Unit::ReceivedBatch, batch);
        costs.add(Unit::ReceivedByte, receive.each);
        costs.add(Unit::StackBatch, stack.fixed);
        costs.add(Unit::StackByte, stack.each);
        let charged = small.0 + small.1 + costs.of(Unit::Sleep) + 2.0 * stack.fixed.max(0.0);
        costs.delays.wire_us = (round_trip / 2.0 - charged) / 1e3 - costs.delays.wake_us;
        Ok(())
    }
}

fn measure_stream(costs: &mut Costs) -> Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut writer = TcpStream::connect(listener.local_addr()?)?;
    let (mut reader, _) = listener.accept()?;
    writer.set_nodelay(true)?;
    // The mean of a write and a read.
    let mut call = |bytes| {
        let (mut buffer, mut times) = (vec![0; bytes], Vec::new());
        for _ in 0..ROUNDS {
            sleep(PAUSE);
            let started = Instant::now();
            writer.write_all(&buffer)?;
            reader.read_exact(&mut buffer)?;
            times.push(started.elapsed().as_nanos() as f64 / 2.0);
        }
        anyhow::Ok(median(times))
    };
    let line = Linear::through(SIZES, [call(SIZES[0])?, call(SIZES[1])?]);
    costs.add(Unit::StreamCall, line.fixed);
    costs.add(Unit::StreamByte, line.each);
    Ok(())
}
