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
/// A call that comes alone costs several times as much as one among many. So calls are timed under about the load of a
/// gateway on duty: a burst of so many batches of each size, this often.
const BURSTS: [usize; 2] = [8, 1];
const BURST_EVERY: Duration = Duration::from_micros(500);
const LOAD_ROUNDS: u32 = 8_000;
/// A load may lose a few.
const LEAST_RETURNED_PERCENT: usize = 98;
const PATIENCE: Duration = Duration::from_secs(60);

/// Sends every batch back, until the process is ended.
pub fn echo(listen: SocketAddr) -> Result<()> {
    let socket = UdpSocket::bind(listen)?;
    loop {
        socket.receive(&mut |from, batch, segment| _ = socket.send(from.route, batch, segment))?;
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
        _ = self.socket.send(self.peer.into(), &[0; SIZES[1]][..bytes], SEGMENT_BYTES);
    }

    /// Returns how many calls that took.
    fn receive(&self, mut bytes: usize) -> Result<usize> {
        let mut calls = 0;
        while bytes > 0 {
            let before = bytes;
            self.socket.receive(&mut |_, batch, _| bytes = bytes.saturating_sub(batch.len()))?;
            ensure!(bytes < before, "{} does not answer, or the network loses datagrams", self.peer);
            calls += 1;
        }
        Ok(calls)
    }

    /// The time to receive so many small batches, once they are all back.
    fn receive_queued(&self, batches: usize, round_trip: Duration) -> Result<f64> {
        let round = |_| {
            (0..batches).for_each(|_| self.send(SIZES[0]));
            sleep(3 * round_trip + PAUSE);
            let started = Instant::now();
            self.receive(batches * SIZES[0]).map(|_| started.elapsed().as_nanos() as f64)
        };
        Ok(median((0..ROUNDS).map(round).collect::<Result<Vec<_>>>()?))
    }

    fn under_load(&self, burst: usize, bytes: usize) -> Result<Load> {
        let others = || anyhow::Ok(busy_time()?.as_nanos() as f64 - processor_nanos(ClockId::ProcessCPUTime));
        let (others_before, batches) = (others()?, burst * LOAD_ROUNDS as usize);
        let receive = || {
            let calls = self.receive(batches * bytes / 100 * LEAST_RETURNED_PERCENT)?;
            anyhow::Ok((calls, processor_nanos(ClockId::ThreadCPUTime)))
        };
        let (mut sends, started) = (Vec::new(), Instant::now());
        let (calls, receiving) = std::thread::scope(|scope| {
            let receiver = scope.spawn(receive);
            for round in 1..=LOAD_ROUNDS {
                sends.push(nanos_for(|| (0..burst).for_each(|_| self.send(bytes))) / burst as f64);
                sleep((BURST_EVERY * round).saturating_sub(started.elapsed()));
            }
            receiver.join().expect("it does not panic")
        })?;
        let received = (batches / 100 * LEAST_RETURNED_PERCENT) as f64;
        Ok(Load {
            send: median(sends),
            receive: receiving / received,
            receive_calls: calls as f64 / received,
            elsewhere: (others()? - others_before) / (2 * batches) as f64,
        })
    }

    fn measure(&self, costs: &mut Costs) -> Result<()> {
        let round_trip = |_| {
            sleep(PAUSE);
            let started = Instant::now();
            self.send(SIZES[0]);
            self.receive(SIZES[0]).map(|_| started.elapsed().as_nanos() as f64)
        };
        let round_trip = median((0..ROUNDS).map(round_trip).collect::<Result<Vec<_>>>()?);
        let queued = |batches| self.receive_queued(batches, Duration::from_nanos(round_trip as u64));
        let batch = Linear::through([1, QUEUED], [queued(1)?, queued(QUEUED)?]).each;
        let loads = [self.under_load(BURSTS[0], SIZES[0])?, self.under_load(BURSTS[1], SIZES[1])?];
        let [small, large] = &loads;
        let call = (small.receive - batch) / small.receive_calls;
        let send = Linear::through(SIZES, [small.send, large.send]);
        let stack = Linear::through(SIZES, [small.elsewhere, large.elsewhere]);
        costs.add(Unit::SendCall, send.fixed);
        costs.add(Unit::SentByte, send.each);
        costs.add(Unit::ReceiveCall, call - costs.of(Unit::Sleep));
        costs.add(Unit::ReceivedBatch, batch);
        costs.add(Unit::ReceivedByte, (large.receive - batch - call * large.receive_calls) / SIZES[1] as f64);
        costs.add(Unit::StackBatch, stack.fixed);
        costs.add(Unit::StackByte, stack.each);
        let charged = small.send + call + batch + 2.0 * small.elsewhere;
        costs.delays.wire_us = (round_trip / 2.0 - charged) / 1e3 - costs.delays.wake_us;
        Ok(())
    }
}

/// For each batch.
struct Load {
    /// Nanoseconds of the sending thread, and of the receiving one.
    send: f64,
    receive: f64,
    receive_calls: f64,
    /// Nanoseconds of the machine beyond those of the process, for a batch in or out.
    elsewhere: f64,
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
