//! Open-loop write load for etcd (gRPC Put) and NATS JetStream (acknowledged publish).
//!
//! usage: peerload etcd|nats PORT[,PORT..] TX_PER_S TX_PER_WRITE WARMUP_S MEASURE_S DRAIN_S
//!
//! Transaction i is due at i/rate whatever the server does, and its latency runs from then.
//! A write leaves when its last transaction is due. Nothing is retried: a failed or
//! unanswered transaction counts as infinitely late. Connects to 127.0.0.1 only.
use bytes::{BufMut, Bytes};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

const TX_BYTES: usize = 200;
const CONNECTIONS: usize = 8;
const PENDING: u64 = 0;
const FAILED: u64 = u64::MAX;
/// Queued in place of a write's number to answer a NATS PING.
const PONG: usize = usize::MAX;

struct Run {
    epoch: Instant,
    value: Vec<u8>,
    /// Per write: PENDING, FAILED, or the time of its answer in ns since `epoch`.
    answers: Vec<AtomicU64>,
}

impl Run {
    fn now(&self) -> u64 {
        self.epoch.elapsed().as_nanos() as u64
    }
    fn answer(&self, write: usize, ok: bool) {
        self.answers[write].store(if ok { self.now() } else { FAILED }, Relaxed);
    }
}

/// A gRPC frame holding PutRequest { key: the write's number, value }.
fn put_request(write: usize, value: &[u8]) -> Bytes {
    let mut b = Vec::with_capacity(value.len() + 24);
    b.put_slice(&[0, 0, 0, 0, 0, 0x0a, 8]);
    b.put_u64(write as u64);
    b.put_u8(0x12);
    let mut n = value.len();
    while n >= 0x80 {
        b.put_u8(n as u8 | 0x80);
        n >>= 7;
    }
    b.put_u8(n as u8);
    b.put_slice(value);
    let len = (b.len() - 5) as u32;
    b[1..5].copy_from_slice(&len.to_be_bytes());
    b.into()
}

async fn grpc_ok(response: h2::client::ResponseFuture) -> Option<bool> {
    let mut body = response.await.ok()?.into_body();
    while let Some(chunk) = body.data().await {
        let n = chunk.ok()?.len();
        body.flow_control().release_capacity(n).ok()?;
    }
    Some(body.trailers().await.ok()??.get("grpc-status")? == "0")
}

async fn etcd(run: &'static Run, tcp: TcpStream, mut due: UnboundedReceiver<usize>) -> Option<()> {
    let mut builder = h2::client::Builder::new();
    builder.initial_connection_window_size(1 << 26);
    let (mut client, connection) = builder.handshake::<_, Bytes>(tcp).await.ok()?;
    tokio::spawn(connection);
    let uri = http::Uri::from_static("http://127.0.0.1/etcdserverpb.KV/Put");
    while let Some(write) = due.recv().await {
        client = client.ready().await.ok()?;
        let head = http::Request::post(uri.clone()).header("content-type", "application/grpc").header("te", "trailers");
        let (response, mut body) = client.send_request(head.body(()).ok()?, false).ok()?;
        body.send_data(put_request(write, &run.value), true).ok()?;
        tokio::spawn(async move { run.answer(write, grpc_ok(response).await == Some(true)) });
    }
    Some(())
}

async fn nats(
    run: &'static Run,
    tcp: TcpStream,
    id: usize,
    pong: UnboundedSender<usize>,
    mut due: UnboundedReceiver<usize>,
) -> Option<()> {
    let (read, mut out) = tcp.into_split();
    let hello = format!("CONNECT {{\"verbose\":false}}\r\nSUB r{id}.* 1\r\n");
    out.write_all(hello.as_bytes()).await.ok()?;
    tokio::spawn(async move {
        let mut read = BufReader::with_capacity(1 << 16, read);
        let (mut line, mut body) = (String::new(), Vec::new());
        while read.read_line(&mut line).await.ok()? > 0 {
            if let Some(rest) = line.strip_prefix("MSG ") {
                let mut words = rest.split_whitespace();
                let write = words.next()?.split_once('.')?.1.parse().ok()?;
                body.resize(words.last()?.parse::<usize>().ok()? + 2, 0);
                read.read_exact(&mut body).await.ok()?;
                let ack = std::str::from_utf8(&body).ok()?;
                run.answer(write, ack.contains("\"seq\"") && !ack.contains("\"error\""));
            } else if line.starts_with("PING") {
                pong.send(PONG).ok()?;
            } else if line.starts_with("-ERR") {
                eprint!("nats: {line}");
            }
            line.clear();
        }
        Some(())
    });
    let (mut writes, mut buf) = (Vec::new(), Vec::new());
    while due.recv_many(&mut writes, 256).await > 0 {
        for write in writes.drain(..) {
            if write == PONG {
                buf.put_slice(b"PONG\r\n");
                continue;
            }
            buf.put_slice(format!("PUB tx r{id}.{write} {}\r\n", run.value.len()).as_bytes());
            buf.put_slice(&run.value);
            buf.put_slice(b"\r\n");
        }
        out.write_all(&buf).await.ok()?;
        buf.clear();
    }
    Some(())
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    if args.len() != 8 || !["etcd", "nats"].contains(&args[1].as_str()) {
        eprintln!("usage: peerload etcd|nats PORT[,PORT..] TX_PER_S TX_PER_WRITE WARMUP_S MEASURE_S DRAIN_S");
        std::process::exit(2);
    }
    let ports: Vec<u16> = args[2].split(',').map(|p| p.parse().expect("port")).collect();
    let [rate, batch, warmup, measure, drain] = [3, 4, 5, 6, 7].map(|i| args[i].parse::<usize>().expect("number"));
    let (first, writes) = (rate * warmup / batch, rate * (warmup + measure) / batch);
    let mut x = 1u64;
    let noise = |_| {
        x = x.wrapping_mul(6364136223846793005).wrapping_add(1);
        (x >> 56) as u8
    };
    let run: &'static Run = Box::leak(Box::new(Run {
        epoch: Instant::now(),
        value: (0..TX_BYTES * batch).map(noise).collect(),
        answers: (0..writes).map(|_| AtomicU64::new(PENDING)).collect(),
    }));

    let rt = tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_io().build().unwrap();
    let queues: Vec<_> = (0..CONNECTIONS)
        .map(|id| {
            let tcp = rt.block_on(TcpStream::connect(("127.0.0.1", ports[id % ports.len()]))).expect("connect");
            tcp.set_nodelay(true).unwrap();
            let (queue, due) = unbounded_channel();
            match args[1].as_str() {
                "etcd" => rt.spawn(etcd(run, tcp, due)),
                _ => rt.spawn(nats(run, tcp, id, queue.clone(), due)),
            };
            queue
        })
        .collect();

    let start = run.now() + 200_000_000;
    let due = |tx: usize| start + (tx as u128 * 1_000_000_000 / rate as u128) as u64;
    let mut pacer_lag = 0;
    for write in 0..writes {
        let at = due((write + 1) * batch - 1);
        if let Some(wait) = at.checked_sub(run.now()) {
            std::thread::sleep(Duration::from_nanos(wait));
        }
        pacer_lag = pacer_lag.max(run.now().saturating_sub(at));
        let _ = queues[write % CONNECTIONS].send(write);
    }
    let (from, to) = (due(first * batch), due(writes * batch));
    while run.now() < to + drain as u64 * 1_000_000_000 && run.answers.iter().any(|a| a.load(Relaxed) == PENDING) {
        std::thread::sleep(Duration::from_millis(50));
    }

    let answers: Vec<u64> = run.answers.iter().map(|a| a.load(Relaxed)).collect();
    let mut latency: Vec<u64> = (first * batch..writes * batch)
        .map(|tx| match answers[tx / batch] {
            PENDING | FAILED => FAILED,
            at => at.saturating_sub(due(tx)),
        })
        .collect();
    latency.sort_unstable();
    let ms = |ns: u64| if ns == FAILED { f64::INFINITY } else { ns as f64 / 1e6 };
    let pct = |p: f64| ms(latency[((latency.len() - 1) as f64 * p) as usize]);
    let count = |state| answers[first..].iter().filter(|&&a| a == state).count() * batch;
    // The window's two ends count as answers, so silence up to the end shows as a gap.
    let mut times: Vec<u64> = answers.iter().copied().filter(|a| (from..to).contains(a)).collect();
    let answered = times.len() * batch / measure;
    times.extend([from, to]);
    times.sort_unstable();
    let gap = times.windows(2).map(|w| w[1] - w[0]).max().unwrap();
    let in_time = latency.partition_point(|&l| l <= 50_000_000) as f64 / latency.len() as f64;
    println!(
        "answered_per_s={answered} p50={:.1} p99={:.1} p999={:.1} within_50ms={:.1}% gap_ms={:.0} failed={} unanswered={} pacer_lag_ms={:.1}",
        pct(0.5),
        pct(0.99),
        pct(0.999),
        in_time * 100.0,
        ms(gap),
        count(FAILED),
        count(PENDING),
        ms(pacer_lag)
    );
    std::process::exit(0);
}
