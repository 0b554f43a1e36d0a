//! One node: the plan's timetable, and the event loop.

use crate::disk::Disk;
use crate::net::{self, Header, Net};
use crate::plan::{self, Run};
use crate::report::{Histogram, Report, SlotReport, Usage};
use crate::slot::{PATIENCE, SLOT, Slot};
use crate::util::{MS, NEVER, Rng, SECOND, clock, ms, now, sleep};
use anyhow::{Context, Result, ensure};
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::{
    fs,
    io::{self, Write},
    os::fd::AsFd,
    path::PathBuf,
};

const GAP: u64 = 3 * SECOND;
/// A node serves a slot from this long before its start until this long after its last deadline.
const SKEW: u64 = 400 * MS;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    index: usize,
    /// One `name:port` a line. Line i is in zone i mod 4.
    #[arg(long)]
    hosts: PathBuf,
    #[arg(long)]
    plan: PathBuf,
    /// When the first run starts, in Unix seconds.
    #[arg(long)]
    start: f64,
    #[arg(long)]
    data: PathBuf,
    /// Gets a line of JSON after each run.
    #[arg(long)]
    out: PathBuf,
    #[arg(long, default_value = "0.0.0.0")]
    listen: Ipv4Addr,
    #[arg(long, hide = true)]
    socket_on_stdin: bool,
    /// Flags added to every run.
    #[arg(last = true)]
    extra: Vec<String>,
}

pub fn main(args: Args) -> Result<()> {
    let runs = plan::read(&args.plan, &args.extra)?;
    let resolve = |host: &str| {
        let found = host.to_socket_addrs().ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
        found.with_context(|| format!("{host} has no IPv4 address"))
    };
    let peers = fs::read_to_string(&args.hosts)?.split_whitespace().map(resolve).collect::<Result<Vec<_>, _>>()?;
    let me = args.index;
    ensure!(
        (16..=256).contains(&peers.len()) && me < peers.len(),
        "there must be 16 to 256 hosts, and the index must name one"
    );
    // SAFETY: this only makes the timers of this thread and its children exact.
    unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, 1000u64) };
    let socket = match args.socket_on_stdin {
        true => io::stdin().as_fd().try_clone_to_owned()?.into(),
        false => UdpSocket::bind((args.listen, peers[me].port()))
            .with_context(|| format!("cannot listen as {}", peers[me]))?,
    };
    net::tune(&socket)?;
    fs::create_dir_all(&args.data)?;
    let disk = Disk::open(&args.data.join(format!("journal-{me}"))).context("cannot open the journal")?;
    let mut out = fs::File::create(&args.out)?;
    let mut wall_start = ms(args.start * 1000.0);
    for (number, run) in runs.iter().enumerate() {
        let start = (now() + wall_start).saturating_sub(clock(libc::CLOCK_REALTIME));
        wall_start += run.seconds * SECOND + GAP;
        if start < now() {
            eprintln!("shapes: node {me} is too late for {}", run.name);
            continue;
        }
        let mut net = Net::new(&socket, &peers, me, number as u16, run);
        let (slots, syncs) = serve(run, &mut net, &disk, peers.len(), me, start);
        let report =
            Report { number, name: run.name.clone(), node: me, failed_sends: net.traffic.failed_sends, syncs, slots };
        writeln!(out, "{}", serde_json::to_string(&report)?)?;
    }
    Ok(())
}

fn serve(run: &Run, net: &mut Net, disk: &Disk, nodes: usize, me: usize, start: u64) -> (Vec<SlotReport>, Histogram) {
    let end = start + run.seconds * SECOND;
    let edges: Vec<_> = (start..end).step_by(SLOT as usize).chain([end]).collect();
    let mut slots: Vec<_> =
        (1..edges.len()).map(|i| Slot::new(run, disk, nodes, me, i - 1, edges[i - 1], edges[i])).collect();
    let (mut samples, mut syncs, mut rng) = (Vec::new(), Histogram::default(), Rng::new(&[run.seed, me as u64, 0, 1]));
    let (mut stall_at, mut wake) = (start + rng.gap(1.0), 0);

    // A greeting that belongs to no slot finds the routes before anything is timed.
    sleep((start - SKEW).saturating_sub(now()));
    (0..nodes).for_each(|to| net.send(to, Header { slot: u16::MAX, ..Header::default() }, &[], 0, 16));

    while now() < end + PATIENCE + SKEW {
        let rang = net.wait(wake, &disk.bell);
        if let Some(time) = run.stall_ms.filter(|_| (stall_at..end).contains(&now())) {
            sleep(ms(time));
            stall_at = now() + rng.gap(1.0);
        }
        if rang {
            let (jobs, time) = disk.finished();
            syncs.record(time);
            for (i, job) in jobs.iter().enumerate() {
                if !jobs[i + 1..].iter().any(|later| (later.slot, later.purpose) == (job.slot, job.purpose)) {
                    slots[job.slot].synced(job);
                }
            }
        }
        net.drain();
        let time = now();
        while let Some(arrival) = net.take(time) {
            if let Some(slot) = slots.get_mut(arrival.header.slot as usize) {
                slot.receive(arrival, net, time);
            }
        }
        let time = now();
        if edges.get(samples.len()).is_some_and(|&edge| time >= edge) {
            samples.push(Usage::sample(&net.traffic));
        }
        wake = edges.get(samples.len()).map_or(NEVER, |&edge| edge).min(end + PATIENCE + SKEW);
        for (slot, edge) in slots.iter_mut().zip(edges.windows(2)) {
            if (edge[0] - SKEW..edge[1] + PATIENCE + SKEW).contains(&time) {
                wake = wake.min(slot.step(net, time));
            }
        }
    }
    disk.settle();
    samples.resize_with(edges.len(), || Usage::sample(&net.traffic));

    let report = |(slot, usage): (Slot, &[Usage])| SlotReport {
        leader: slot.duty.leader == me,
        on_duty: slot.duty.on_duty(me),
        due: slot.due.len() as u64,
        waits: slot.waits,
        usage: usage[1].since(&usage[0]),
    };
    (slots.into_iter().zip(samples.windows(2)).map(report).collect(), syncs)
}
