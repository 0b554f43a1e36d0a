//! Starts the nodes, offers Poisson load that never waits for answers, and verifies each answer.

use crate::{Options, wire::*};
use bytes::{Buf, Bytes};
use commonware_codec::Decode;
use commonware_cryptography::certificate::Verifier;
use commonware_parallel::Sequential;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::{Ipv4Addr, Shutdown, TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

const ACCOUNTS: f64 = 3e6;
/// A transaction with no answer in this time counts as never answered.
const PATIENCE: Duration = Duration::from_secs(10);

struct Offer {
    due: Duration,
    node: usize,
    tx: Bytes,
}

struct Promise {
    serial: usize,
    index: u64,
    view: u64,
    wait: Duration,
}

/// The lab's default mix: senders by Zipf 1.0, their nodes by Zipf 0.8, and three sizes.
fn plan(options: &Options) -> Vec<Offer> {
    let mut rng = StdRng::seed_from_u64(options.seed);
    let weights: Vec<f64> = (1..=options.nodes).map(|rank| (rank as f64).powf(-0.8)).collect();
    let (total, mut at, mut drafts) = (weights.iter().sum::<f64>(), 0.0, Vec::new());
    while at < options.warmup + options.seconds {
        let account = (0.5 * (2.0 * ACCOUNTS).powf(rng.random())).round() as u64;
        let mut pick = StdRng::seed_from_u64(account ^ options.seed << 32).random::<f64>() * total;
        let node = weights.iter().position(|weight| {
            pick -= weight;
            pick < 0.0
        });
        let payload = match rng.random_range(0..100) {
            0..60 => 48,
            60..95 => 96,
            _ => 400,
        };
        drafts.push((drafts.len() as u64, at, node.unwrap_or(0), account, payload));
        at -= (1.0 - rng.random::<f64>()).ln() / options.rate;
    }
    let signed = |&(serial, at, node, account, payload)| Offer {
        due: Duration::from_secs_f64(at),
        node,
        tx: sign(account, serial, payload),
    };
    let share = drafts.len().div_ceil(thread::available_parallelism().unwrap().get());
    thread::scope(|scope| {
        let signers: Vec<_> =
            drafts.chunks(share).map(|part| scope.spawn(move || part.iter().map(signed).collect::<Vec<_>>())).collect();
        signers.into_iter().flat_map(|signer| signer.join().unwrap()).collect()
    })
}

fn start_nodes(options: &Options, flags: &[String]) -> (Vec<Child>, Vec<TcpStream>) {
    let free = (21_000..30_000u16).filter(|&port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok());
    let ports = free.take(options.nodes).map(|port| port.to_string()).collect::<Vec<_>>().join(",");
    let spawn = |index: usize| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg("node").args(flags).args(["--index", &index.to_string(), "--ports", &ports]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    };
    let mut nodes: Vec<Child> = (0..options.nodes).map(spawn).collect();
    let connect = |node: &mut Child| {
        let mut port = String::new();
        BufReader::new(node.stdout.as_mut().unwrap()).read_line(&mut port).unwrap();
        let stream =
            TcpStream::connect((Ipv4Addr::LOCALHOST, port.trim().parse().expect("a node did not start"))).unwrap();
        stream.set_nodelay(true).unwrap();
        stream.set_write_timeout(Some(PATIENCE)).unwrap();
        stream
    };
    let streams = nodes.iter_mut().map(connect).collect();
    (nodes, streams)
}

/// Verifies the certificate, the headers below it and every Merkle path, and only then stops the clock.
fn listen(
    stream: &TcpStream,
    scheme: &Scheme,
    offers: &[Offer],
    start: Instant,
    answered: &AtomicUsize,
) -> Vec<Promise> {
    let (mut reader, mut length, mut promises) = (BufReader::with_capacity(1 << 18, stream), [0; 4], Vec::new());
    while reader.read_exact(&mut length).is_ok() {
        let mut frame = vec![0; u32::from_be_bytes(length) as usize];
        if reader.read_exact(&mut frame).is_err() {
            break;
        }
        let mut frame = Bytes::from(frame);
        let finalization =
            Finalization::decode_cfg(take_frame(&mut frame), &scheme.certificate_codec_config()).unwrap();
        assert!(finalization.verify(&mut rand::rng(), scheme, &Sequential), "a false certificate");
        let mut expected = finalization.proposal.payload;
        while frame.has_remaining() {
            let header = Header::read(take_frame(&mut frame));
            assert_eq!(header.digest(), expected, "a false header");
            expected = header.parent;
            for _ in 0..frame.get_u32() {
                let (serial, leaf) = (frame.get_u64() as usize, u64::from(frame.get_u32()));
                let root = (0..frame.get_u8()).fold(id(&offers[serial].tx), |below, height| {
                    match (leaf >> height & 1, take_digest(&mut frame)) {
                        (0, right) => join(&below, &right),
                        (_, left) => join(&left, &below),
                    }
                });
                assert!(root == header.root && leaf < header.count, "a false path");
                promises.push(Promise {
                    serial,
                    index: header.first + leaf,
                    view: header.view,
                    wait: start.elapsed() - offers[serial].due,
                });
                answered.fetch_add(1, Relaxed);
            }
        }
    }
    promises
}

/// Sends each transaction when it is due, and returns how late each one left.
fn offer(offers: &[Offer], streams: &[TcpStream], start: Instant) -> Vec<Duration> {
    let (mut lateness, mut out) = (Vec::with_capacity(offers.len()), vec![Vec::new(); streams.len()]);
    while let Some(next) = offers.get(lateness.len()) {
        thread::sleep(next.due.saturating_sub(start.elapsed()));
        let now = start.elapsed();
        for offer in offers[lateness.len()..].iter().take_while(|offer| offer.due <= now) {
            put_frame(&mut out[offer.node], &offer.tx);
            lateness.push(now - offer.due);
        }
        for (mut stream, bytes) in streams.iter().zip(&mut out).filter(|(_, bytes)| !bytes.is_empty()) {
            if stream.write_all(bytes).is_err() {
                return lateness;
            }
            bytes.clear();
        }
    }
    lateness
}

fn cpu_seconds(nodes: &[Child]) -> f64 {
    let ticks = |node: &Child| -> f64 {
        let stat = fs::read_to_string(format!("/proc/{}/stat", node.id())).unwrap_or_default();
        stat.split(' ').skip(13).take(2).filter_map(|field| field.parse::<f64>().ok()).sum()
    };
    nodes.iter().map(ticks).sum::<f64>() / 100.0
}

/// The p50, p99 and p99.9 in ms. One that falls on a transaction with no answer is infinite.
fn percentiles(mut waits: Vec<Duration>) -> [f64; 3] {
    waits.sort();
    [0.5, 0.99, 0.999].map(|share| match waits.get((share * (waits.len().max(1) - 1) as f64).ceil() as usize) {
        Some(wait) if *wait < PATIENCE => wait.as_secs_f64() * 1e3,
        _ => f64::INFINITY,
    })
}

/// Returns the exit code: 0 if every transaction got a place of its own.
pub fn run(options: &Options, flags: &[String]) -> i32 {
    if let Err(error) = fs::create_dir(&options.data) {
        eprintln!("--data must name a new folder, which the run removes at its end: {error}");
        return 2;
    }
    let offers = plan(options);
    let (nodes, streams) = start_nodes(options, flags);
    let (scheme, answered) = (Scheme::verifier(NAMESPACE, committee(options.nodes)), AtomicUsize::new(0));
    let (cpu_before, start) = (cpu_seconds(&nodes), Instant::now());
    let (lateness, cpu, mut promises) = thread::scope(|scope| {
        let listeners: Vec<_> =
            streams.iter().map(|stream| scope.spawn(|| listen(stream, &scheme, &offers, start, &answered))).collect();
        let (lateness, sent) = (offer(&offers, &streams, start), Instant::now());
        while answered.load(Relaxed) < offers.len() && sent.elapsed() < PATIENCE {
            thread::sleep(Duration::from_millis(5));
        }
        let cpu = cpu_seconds(&nodes) - cpu_before;
        streams.iter().for_each(|stream| drop(stream.shutdown(Shutdown::Both)));
        (lateness, cpu, listeners.into_iter().flat_map(|listener| listener.join().unwrap()).collect::<Vec<_>>())
    });
    for mut node in nodes {
        let _ = (node.kill(), node.wait());
    }
    fs::remove_dir_all(&options.data).unwrap();

    let first = offers.partition_point(|offer| offer.due.as_secs_f64() < options.warmup);
    let mut waits = vec![PATIENCE; offers.len()];
    promises.iter().for_each(|promise| waits[promise.serial] = promise.wait);
    promises.sort_by_key(|promise| promise.index);
    let whole =
        promises.len() == offers.len() && promises.iter().zip(0..).all(|(promise, index)| promise.index == index);
    let blocks = promises.chunk_by(|a, b| a.view == b.view).filter(|block| block[0].serial >= first).count();
    let unanswered = waits[first..].iter().filter(|&&wait| wait >= PATIENCE).count();
    let [p50, p99, p999] = percentiles(waits.split_off(first));
    let [_, late_p99, _] = percentiles(lateness.into_iter().skip(first).collect());
    let (cpu, blocks_per_s) = (cpu * 1e6 / promises.len() as f64, blocks as f64 / options.seconds);
    println!(
        "p50={p50:.1} p99={p99:.1} p999={p999:.1} cpu={cpu:.0} unanswered={unanswered} \
         blocks_per_s={blocks_per_s:.0} sent_late_p99={late_p99:.2} indices_whole={whole}"
    );
    i32::from(!whole)
}
