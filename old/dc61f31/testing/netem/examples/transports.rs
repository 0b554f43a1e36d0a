//! Compares transports for the ledger on one path: TCP, the ledger's QUIC, and the nodes' own.
//!
//! `unshare -rn target/release/examples/transports [NAME...]`, after `cargo build --release -p tidewater-netem --examples`.
//! Names pick transports and paths. The path is a TUN device, so that all meet the same packets' fates.
//! Each transport carries small calls one after another, and then pieces of 2 MiB, four at a time.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, Read, Write},
    net::SocketAddr,
    os::fd::AsRawFd,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    time::{ClockId, clock_gettime},
};
use tidewater_ledger_client::{
    link::MAX_REQUEST,
    quic::{Dial, Dialer, Listener},
};
use tidewater_net::{Class, Config, Network, UdpSocket};
use tidewater_netem::model::{Capacity, Conditions, Line, Link};
use tidewater_rules::{ChainId, Hash, Replica, SecretKey};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Notify,
    task::JoinSet,
    time::{sleep, timeout},
};

const PIECE_BYTES: usize = 2 << 20;
const AT_ONCE: u8 = 4;
const BULK_TIME: Duration = Duration::from_secs(6);
const CALL_TIME: Duration = Duration::from_secs(3);
const WAIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
struct Path {
    name: &'static str,
    trip_ms: u64,
    loss_percent: f64,
    burst: f64,
    /// Mbit/s, and its queue in milliseconds.
    line: (f64, u64),
}

const PATHS: [Path; 7] = [
    Path { name: "clean", trip_ms: 2, loss_percent: 0.0, burst: 1.0, line: (1000.0, 20) },
    Path { name: "lossy", trip_ms: 2, loss_percent: 20.0, burst: 1.0, line: (1000.0, 20) },
    Path { name: "bursty", trip_ms: 2, loss_percent: 20.0, burst: 4.0, line: (1000.0, 20) },
    Path { name: "far", trip_ms: 150, loss_percent: 5.0, burst: 1.0, line: (1000.0, 20) },
    Path { name: "both", trip_ms: 60, loss_percent: 20.0, burst: 4.0, line: (1000.0, 20) },
    Path { name: "deep", trip_ms: 20, loss_percent: 0.0, burst: 1.0, line: (50.0, 500) },
    Path { name: "shallow", trip_ms: 20, loss_percent: 0.0, burst: 1.0, line: (50.0, 3) },
];

#[derive(Default)]
struct Wire {
    path: Mutex<Option<Path>>,
    bytes: AtomicU64,
    /// The sum over those bytes of their wait in a queue.
    queued_us: AtomicU64,
    cpu_us: AtomicU64,
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

/// What is sent to 10.7.0.2 comes back to 10.7.0.1, from there. Swapping the addresses keeps the checksums right.
fn reflect(mut tun: File, wire: &Wire) {
    let (began, mut packet) = (Instant::now(), [0; 2_048]);
    let mut ways = [1, 2].map(|seed| (Line::default(), Link::new(seed), VecDeque::<(Duration, Vec<u8>)>::new()));
    loop {
        let path = wire.path.lock().unwrap_or(PATHS[0]);
        let conditions = Conditions { loss_percent: path.loss_percent, loss_burst: path.burst, ..Default::default() };
        for _ in 0..64 {
            let Ok(length) = tun.read(&mut packet) else { break };
            packet[12..20].rotate_left(4);
            let (now, (line, link, queue)) = (began.elapsed(), &mut ways[usize::from(packet[20..22] < packet[22..24])]);
            line.set_capacity(Some(Capacity { mbit_s: path.line.0, queue: Duration::from_millis(path.line.1) }));
            let carried = line.send(now, length - 28, length);
            wire.bytes.fetch_add(length as u64, Relaxed);
            wire.queued_us.fetch_add(length as u64 * carried.wait.as_micros() as u64, Relaxed);
            if carried.bytes > 0 && link.fates(now, &conditions).next().unwrap().delay.is_some() {
                queue.push_back((
                    now + carried.wait + Duration::from_millis(path.trip_ms) / 2,
                    packet[..length].to_vec(),
                ));
            }
        }
        for (.., queue) in &mut ways {
            while let Some((_, packet)) = queue.pop_front_if(|(due, _)| *due <= began.elapsed()) {
                _ = tun.write(&packet);
            }
        }
        wire.cpu_us.store(cpu(ClockId::ThreadCPUTime).as_micros() as u64, Relaxed);
        _ = poll(&mut [PollFd::new(&tun, PollFlags::IN)], Some(&Timespec { tv_sec: 0, tv_nsec: 200_000 }));
    }
}

fn open_tun() -> io::Result<File> {
    let tun = File::options().read(true).write(true).open("/dev/net/tun")?;
    rustix::io::ioctl_fionbio(&tun, true)?;
    let mut request = [0u8; 40];
    request[..4].copy_from_slice(b"far0");
    request[16..18].copy_from_slice(&((libc::IFF_TUN | libc::IFF_NO_PI) as u16).to_ne_bytes());
    // SAFETY: `request` has the size and layout of an `ifreq`.
    if unsafe { libc::ioctl(tun.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let setup = "ip addr add 10.7.0.1/24 dev far0 && ip link set far0 txqueuelen 20000 up";
    Command::new("sh").args(["-c", setup]).status().map(|_| tun)
}

/// One of the callers, which sends a message and waits for a short answer.
enum Caller {
    Tcp(TcpStream),
    Quic(Box<tidewater_ledger_client::link::Link>),
    Nodes(Arc<[Network; 2]>, u8, Arc<[Notify; AT_ONCE as usize]>),
}

impl Caller {
    async fn call(&mut self, bytes: usize) -> io::Result<()> {
        match self {
            Caller::Tcp(stream) => {
                stream.write_all(&[&(bytes as u32).to_be_bytes()[..], &vec![0; bytes]].concat()).await?;
                stream.read_u8().await.map(drop)
            }
            Caller::Quic(link) => {
                link.send(&[1], &vec![0; bytes]).await?;
                link.receive(WAIT, MAX_REQUEST).await.map(drop)
            }
            Caller::Nodes(networks, number, answers) => {
                let class = if bytes < PIECE_BYTES { Class::Urgent } else { Class::Bulk };
                networks[0].send(&[key(2).public()], class, vec![*number; bytes].into());
                answers[usize::from(*number)].notified().await;
                Ok(())
            }
        }
    }
}

fn key(n: u8) -> SecretKey {
    SecretKey::from_seed([n; 32])
}

fn addresses(port: u16) -> [SocketAddr; 2] {
    [1, 2].map(|host| ([10, 7, 0, host], port).into())
}

/// With BBR and linear timeouts. A least timeout of 20 ms needs Linux 6.15.
fn tune(stream: TcpStream, is_recent: bool) -> TcpStream {
    let set = |option, value: &[u8]| {
        // SAFETY: the kernel reads no more than `value`.
        unsafe {
            libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, option, value.as_ptr().cast(), value.len() as _)
        }
    };
    set(libc::TCP_NODELAY, &1i32.to_ne_bytes());
    set(libc::TCP_THIN_LINEAR_TIMEOUTS, &1i32.to_ne_bytes());
    set(libc::TCP_CONGESTION, b"bbr");
    if is_recent {
        set(45, &20_000i32.to_ne_bytes());
    }
    stream
}

async fn connect(transport: &str, port: u16, servers: &mut JoinSet<io::Result<()>>) -> io::Result<Vec<Caller>> {
    let ([near, far], mut callers) = (addresses(port), Vec::new());
    match transport {
        "tcp" | "tcp-before-6.15" => {
            let listener = TcpListener::bind(near).await?;
            for _ in 0..AT_ONCE {
                let (dialled, accepted) = tokio::try_join!(TcpStream::connect(far), listener.accept())?;
                callers.push(Caller::Tcp(tune(dialled, transport == "tcp")));
                let mut stream = tune(accepted.0, transport == "tcp");
                servers.spawn(async move {
                    loop {
                        let mut body = vec![0; stream.read_u32().await? as usize];
                        stream.read_exact(&mut body).await?;
                        stream.write_u8(1).await?;
                    }
                });
            }
        }
        "quic" => {
            let listener = Listener::bind(near, &key(2))?;
            servers.spawn(async move {
                let (connection, mut links) = (listener.accept().await.unwrap().connect().await?, JoinSet::new());
                connection.widen();
                loop {
                    let mut link = connection.accept(WAIT).await?;
                    links.spawn(async move {
                        while link.receive(WAIT, MAX_REQUEST).await.is_ok() && link.send(&[1], &[]).await.is_ok() {}
                    });
                }
            });
            let replica = Replica { name: "far".into(), key: key(2).public(), address: far.to_string() };
            let (dial, dialer) = (Dial::new(&replica, Default::default(), None), Dialer::default());
            for _ in 0..AT_ONCE {
                callers.push(Caller::Quic(dialer.link(&dial, WAIT).await?.into()));
            }
        }
        _ => {
            let config = |n| Config::new(&key(n), ChainId::new(Hash::ZERO));
            let (answers, (arrive, mut arrivals)) =
                (Arc::<[Notify; _]>::default(), tokio::sync::mpsc::unbounded_channel());
            let (answered, own) = (Arc::clone(&answers), UdpSocket::bind(addresses(0)[0])?);
            let sender = Network::start(config(1), Arc::new(own), move |messages| {
                messages.iter().for_each(|(_, answer)| answered[usize::from(answer[0])].notify_one());
            })?;
            let receiver = Network::start(config(2), Arc::new(UdpSocket::bind(near)?), move |messages| {
                messages.iter().for_each(|(_, message)| _ = arrive.send(message[0]));
            })?;
            sender.set_address(key(2).public(), far);
            sender.set_priority(key(2).public(), true);
            receiver.set_priority(key(1).public(), true);
            let networks = Arc::new([sender, receiver]);
            callers.extend((0..AT_ONCE).map(|number| Caller::Nodes(networks.clone(), number, answers.clone())));
            servers.spawn(async move {
                while let Some(number) = arrivals.recv().await {
                    networks[1].send(&[key(1).public()], Class::Urgent, Bytes::from(vec![number]));
                }
                Ok(())
            });
        }
    }
    Ok(callers)
}

async fn measure(transport: &str, port: u16, wire: &Wire) -> io::Result<String> {
    let (mut servers, mut senders, pieces) = (JoinSet::new(), JoinSet::new(), Arc::new(AtomicU64::new(0)));
    let (mut callers, mut waits) = (timeout(WAIT, connect(transport, port, &mut servers)).await??, Vec::new());
    let began = Instant::now();
    while began.elapsed() < CALL_TIME {
        let sent = Instant::now();
        _ = timeout(CALL_TIME, callers[0].call(100)).await;
        waits.push(sent.elapsed());
    }
    waits.sort();
    let read = || {
        let own_us = cpu(ClockId::ProcessCPUTime).as_micros() as u64 - wire.cpu_us.load(Relaxed);
        [own_us, wire.bytes.load(Relaxed), wire.queued_us.load(Relaxed)].map(|count| count as f64)
    };
    let before = read();
    for mut caller in callers {
        let pieces = pieces.clone();
        senders.spawn(async move {
            while caller.call(PIECE_BYTES).await.is_ok() {
                pieces.fetch_add(1, Relaxed);
            }
        });
    }
    sleep(BULK_TIME).await;
    let (after, bytes) = (read(), (pieces.load(Relaxed) as usize * PIECE_BYTES) as f64);
    let [cpu_us, sent, queued_us] = [0, 1, 2].map(|n| after[n] - before[n]);
    Ok(format!(
        "{:6.1} MB/s of {:6.1} sent  {:5.1} CPU s/GB  queue {:5.1} ms  calls: mean {:.1?}, most {:.0?}",
        bytes / 1e6 / BULK_TIME.as_secs_f64(),
        sent / 1e6 / BULK_TIME.as_secs_f64(),
        cpu_us * 1e3 / bytes,
        queued_us / sent / 1e3,
        waits.iter().sum::<Duration>() / waits.len() as u32,
        waits[waits.len() - 1],
    ))
}

#[tokio::main]
async fn main() -> io::Result<()> {
    let (tun, wire, mut port) = (open_tun()?, Arc::<Wire>::default(), 7_400);
    let (reflected, names) = (wire.clone(), Vec::from_iter(std::env::args().skip(1)));
    std::thread::spawn(move || reflect(tun, &reflected));
    let is_picked = |name: &str, all: &[&str]| {
        names.iter().any(|picked| picked == name) || !names.iter().any(|picked| all.contains(&picked.as_str()))
    };
    let transports = ["tcp", "tcp-before-6.15", "quic", "nodes"];
    for path in PATHS.into_iter().filter(|path| is_picked(path.name, &PATHS.map(|path| path.name))) {
        for transport in transports.into_iter().filter(|name| is_picked(name, &transports)) {
            *wire.path.lock() = Some(path);
            port += 1;
            let figures = measure(transport, port, &wire).await.unwrap_or_else(|error| error.to_string());
            println!("{:8}{transport:16}{figures}", path.name);
            // What a closed TCP socket still holds must not count for the next.
            *wire.path.lock() = None;
            sleep(Duration::from_millis(700)).await;
        }
    }
    Ok(())
}
