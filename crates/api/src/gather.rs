//! The thread that reads all binary streams.
//!
//! The protocol forwards transactions at intervals, so waking for each as it arrives would gain nothing. This thread
//! sleeps through the interval, reads every stream that has something, and checks and submits it all as one batch.

use std::{
    io::{self, PipeReader, PipeWriter},
    os::fd::OwnedFd,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use futures_util::future::{join, join_all};
use rustc_hash::FxHashMap;
use rustix::{
    buffer::spare_capacity,
    event::{
        Timespec,
        epoll::{self, CreateFlags, Event, EventData, EventFlags},
    },
    io::retry_on_intr,
};
use tidewater_protocol::Ticket;
use tidewater_rules::{Refusal, Transaction};
use tokio::runtime::Handle;

use crate::{
    answers::Reply,
    server::{MAX_CHECKERS, Server},
    stream::Stream,
};

/// The most streams that one round reads. The kernel offers the others first in the next.
const MAX_STREAMS: usize = 512;
/// The most that a round reads: shared equally, but no stream gets under a 256th or over a quarter.
const ROUND_BYTES: usize = 1 << 20;
/// A stream that brings this much may have been held back by its window, so the next round follows at once.
const BUSY_BYTES: usize = 16 << 10;
/// Another thread joins the check for each this many transactions, which take ten times as long as waking it.
fn share_of() -> usize { ({ static K: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("SHARE").map_or(128, |v| v.parse().unwrap())); *K }) }
/// The key of the pipe that ends the thread. Streams' keys are their sessions' numbers.
const STOP: u64 = u64::MAX;

struct Watched {
    epoll: OwnedFd,
    streams: Mutex<FxHashMap<u64, Arc<Stream>>>,
}

/// Dropping it ends the thread.
pub(crate) struct Gatherer {
    watched: Arc<Watched>,
    _running: PipeWriter,
}

impl Gatherer {
    /// Must be called within a Tokio runtime.
    pub fn start() -> io::Result<Gatherer> {
        let watched = Arc::new(Watched { epoll: epoll::create(CreateFlags::CLOEXEC)?, streams: Mutex::default() });
        let (stop, running) = io::pipe()?;
        epoll::add(&watched.epoll, &stop, EventData::new_u64(STOP), EventFlags::IN)?;
        let (shared, runtime) = (watched.clone(), Handle::current());
        thread::Builder::new().name("gather".into()).spawn(move || run(&shared, &runtime, stop))?;
        Ok(Gatherer { watched, _running: running })
    }

    /// Starts to read a stream, beginning with what it holds already.
    pub fn watch(&self, stream: &Arc<Stream>) -> io::Result<()> {
        self.watched.streams.lock().unwrap().insert(stream.key(), stream.clone());
        // A new socket can be written to, so this brings one visit even if nothing more arrives.
        let events = EventFlags::IN | EventFlags::OUT;
        Ok(epoll::add(&self.watched.epoll, stream.socket(), EventData::new_u64(stream.key()), events)?)
    }

    pub fn unwatch(&self, stream: &Stream) {
        _ = epoll::delete(&self.watched.epoll, stream.socket());
        let _last = self.watched.streams.lock().unwrap().remove(&stream.key());
    }
}

fn wait(watched: &Watched, events: &mut Vec<Event>, timeout: Option<&Timespec>) {
    events.clear();
    retry_on_intr(|| epoll::wait(&watched.epoll, spare_capacity(events), timeout)).expect("the poller is valid");
}

fn run(watched: &Watched, runtime: &Handle, _stop: PipeReader) {
    let (mut events, mut buffer) = (Vec::with_capacity(MAX_STREAMS), vec![0; ROUND_BYTES / 4]);
    let (mut due, mut gathering) = (Instant::now(), Duration::ZERO);
    // A moving average of the time for which nothing arrives after a round.
    let mut lull = Duration::ZERO;
    loop {
        let idle_since = Instant::now();
        // Sleeping first saves a wake-up if something arrives meanwhile, and costs one if nothing does.
        if lull < gathering * 3 / 2 {
            thread::sleep(due.saturating_duration_since(idle_since));
        }
        wait(watched, &mut events, None);
        lull = (7 * lull + idle_since.elapsed().min(4 * gathering)) / 8;
        if let Some(rest) = due.checked_duration_since(Instant::now()) {
            thread::sleep(rest);
            wait(watched, &mut events, Some(&Timespec::default()));
        }

        let share = (ROUND_BYTES / events.len().max(1)).clamp(ROUND_BYTES / 256, buffer.len());
        let (mut round, mut more) = (Round::default(), events.len() == MAX_STREAMS);
        for event in &events {
            let (key, flags) = (event.data.u64(), event.flags);
            if key == STOP {
                return;
            }
            let Some(stream) = watched.streams.lock().unwrap().get(&key).cloned() else { continue };
            if flags.contains(EventFlags::OUT) {
                _ = epoll::modify(&watched.epoll, stream.socket(), event.data, EventFlags::IN);
            }
            more |=
                stream.read(&mut buffer[..share], &mut round.tickets, &mut round.transactions) >= share.min(BUSY_BYTES);
            round.streams.push((round.tickets.len(), stream));
        }
        if let Some(server) = round.streams.first().map(|(_, stream)| stream.peer.server.clone())
            && !round.tickets.is_empty()
        {
            more |= round.tickets.len() >= 128;
            round.submit(&server, runtime);
            gathering = server.answers.gathering();
            due = Instant::now() + if more { Duration::ZERO } else { gathering };
        }
    }
}

#[derive(Default)]
struct Round {
    /// Each with the place at which its transactions end.
    streams: Vec<(usize, Arc<Stream>)>,
    tickets: Vec<Ticket>,
    transactions: Vec<Transaction>,
}

impl Round {
    fn submit(self, server: &Server, runtime: &Handle) {
        let Round { streams, tickets, transactions } = self;
        let verdicts = check(server, runtime, &transactions);
        let checked = tickets.iter().copied().zip(transactions.into_iter().zip(verdicts));
        let stream_at = |place| &streams[streams.partition_point(|(end, _)| *end <= place)].1;
        for (place, refusal) in server.hand_over(|place| &stream_at(place).peer, checked) {
            stream_at(place).post(Reply::Refused(tickets[place] as u32, refusal), false);
        }
    }
}

fn check(server: &Server, runtime: &Handle, transactions: &[Transaction]) -> Vec<Result<(), Refusal>> {
    let threads = (transactions.len() / share_of()).clamp(1, MAX_CHECKERS);
    if threads == 1 {
        return Transaction::check_each(&server.chain, transactions);
    }
    let (own, rest) = transactions.split_at(transactions.len().div_ceil(threads));
    let others = join_all(rest.chunks(own.len()).map(|share| server.check_aside(share.to_vec())));
    // The others are started first, as `join` polls in order.
    let (others, own) = runtime.block_on(join(others, async { Transaction::check_each(&server.chain, own) }));
    own.into_iter().chain(others.into_iter().flat_map(|(_, verdicts)| verdicts)).collect()
}
