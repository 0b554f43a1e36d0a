//! Reads all binary streams, for the node's loop.
//!
//! The protocol forwards transactions at intervals, so waking for each as it arrives would gain nothing. After each
//! interval, a round reads every stream that has something, and checks and submits it all as one batch.

use std::{
    io,
    os::fd::OwnedFd,
    sync::{Arc, Mutex},
    task::{Context, Poll},
    time::{Duration, Instant},
};

use futures_util::{FutureExt, future::join_all};
use rustc_hash::FxHashMap;
use rustix::{
    buffer::spare_capacity,
    event::{
        Timespec,
        epoll::{self, CreateFlags, EventData, EventFlags},
    },
    io::retry_on_intr,
};
use tidewater_protocol::Ticket;
use tidewater_rules::{Refusal, Transaction};
use tidewater_runtime::{Source, Watch};
use tokio::{runtime::Handle, task::JoinHandle};

use crate::{
    Backend,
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
const SHARE: usize = 128;
/// A round with over half a millisecond of signatures, or more than this, is checked off the loop.
const INLINE_BYTES: usize = 128 << 10;

/// Clones share everything.
#[derive(Clone)]
pub(crate) struct Gatherer {
    epoll: Arc<OwnedFd>,
    streams: Arc<Mutex<FxHashMap<u64, Arc<Stream>>>>,
}

impl Gatherer {
    /// Must be called within a Tokio runtime.
    pub fn start(backend: &dyn Backend) -> io::Result<Gatherer> {
        let gatherer = Gatherer { epoll: epoll::create(CreateFlags::CLOEXEC)?.into(), streams: Arc::default() };
        backend.attend(Box::new(Rounds {
            gatherer: gatherer.clone(),
            runtime: Handle::current(),
            buffer: vec![0; ROUND_BYTES / 4],
            due: Instant::now(),
            checking: None,
        }));
        Ok(gatherer)
    }

    /// Starts to read a stream, beginning with what it holds already.
    pub fn watch(&self, stream: &Arc<Stream>) -> io::Result<()> {
        self.streams.lock().unwrap().insert(stream.key(), stream.clone());
        // A new socket can be written to, so this brings one visit even if nothing more arrives.
        let events = EventFlags::IN | EventFlags::OUT;
        Ok(epoll::add(&self.epoll, stream.socket(), EventData::new_u64(stream.key()), events)?)
    }

    pub fn unwatch(&self, stream: &Stream) {
        _ = epoll::delete(&self.epoll, stream.socket());
        let _last = self.streams.lock().unwrap().remove(&stream.key());
    }
}

struct Rounds {
    gatherer: Gatherer,
    runtime: Handle,
    buffer: Vec<u8>,
    due: Instant,
    /// A large round. The next waits for it, which keeps each connection's order.
    checking: Option<JoinHandle<()>>,
}

impl Source for Rounds {
    fn read(&mut self) {
        let (Gatherer { epoll, streams }, started) = (&self.gatherer, Instant::now());
        if self.checking.is_some() || started < self.due {
            return;
        }
        let mut events = Vec::with_capacity(MAX_STREAMS);
        retry_on_intr(|| epoll::wait(epoll, spare_capacity(&mut events), Some(&Timespec::default())))
            .expect("the poller is valid");
        let share = (ROUND_BYTES / events.len().max(1)).clamp(ROUND_BYTES / 256, self.buffer.len());
        let (mut round, mut more, mut bytes) = (Round::default(), events.len() == MAX_STREAMS, 0);
        for event in &events {
            let (key, flags) = (event.data.u64(), event.flags);
            let Some(stream) = streams.lock().unwrap().get(&key).cloned() else { continue };
            if flags.contains(EventFlags::OUT) {
                _ = epoll::modify(epoll, stream.socket(), event.data, EventFlags::IN);
            }
            let length = stream.read(&mut self.buffer[..share], &mut round.tickets, &mut round.transactions);
            (more, bytes) = (more || length >= share.min(BUSY_BYTES), bytes + length);
            round.streams.push((round.tickets.len(), stream));
        }
        let Some((_, stream)) = round.streams.first().filter(|_| !round.tickets.is_empty()) else { return };
        let server = stream.peer.server.clone();
        self.due = started + if more { Duration::ZERO } else { server.answers.gathering() };
        if round.tickets.len() <= server.chain.checks_per_ms() / 2 && bytes <= INLINE_BYTES {
            let verdicts = Transaction::check_each(&server.chain, &round.transactions);
            return round.submit(&server, verdicts);
        }
        self.checking = Some(self.runtime.spawn(async move {
            let verdicts;
            (round.transactions, verdicts) = check_aside(&server, round.transactions).await;
            round.submit(&server, verdicts);
        }));
    }

    fn watch(&mut self, watch: &mut Watch) {
        self.checking
            .take_if(|task| matches!(task.poll_unpin(&mut Context::from_waker(watch.waker())), Poll::Ready(_)));
        match self.due.checked_duration_since(Instant::now()) {
            _ if self.checking.is_some() => {}
            Some(rest) => watch.at_most(rest + Duration::from_micros(1)),
            None => watch.until_readable(self.gatherer.epoll.clone()),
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
    fn submit(self, server: &Server, verdicts: Vec<Result<(), Refusal>>) {
        let Round { streams, tickets, transactions } = self;
        let checked = tickets.iter().copied().zip(transactions.into_iter().zip(verdicts));
        let stream_at = |place| &streams[streams.partition_point(|(end, _)| *end <= place)].1;
        for (place, refusal) in server.hand_over(|place| &stream_at(place).peer, checked) {
            stream_at(place).post(Reply::Refused(tickets[place] as u32, refusal), false);
        }
    }
}

async fn check_aside(server: &Server, transactions: Vec<Transaction>) -> (Vec<Transaction>, Vec<Result<(), Refusal>>) {
    let threads = (transactions.len() / SHARE).clamp(1, MAX_CHECKERS);
    let (size, mut rest) = (transactions.len().div_ceil(threads), transactions.into_iter());
    let checked = join_all((0..threads).map(|_| server.check_aside(rest.by_ref().take(size).collect()))).await;
    checked.into_iter().flat_map(|(share, verdicts)| share.into_iter().zip(verdicts)).collect()
}
