//! The binary stream: one task reads, checks, submits and answers for a connection, with no lock and no timer between.

use std::{collections::VecDeque, io, time::Duration};

use bytes::BytesMut;
use futures_util::{StreamExt, future::BoxFuture, stream::FuturesOrdered};
use rustc_hash::FxHashMap;
use tidewater_client::{
    stream::{Answer, Placed, Run, Submission, SubmissionDecoder, encode_answer},
    wire::Cause,
};
use tidewater_rules::{Backing, Hash, Promise, Refusal, Transaction};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval_at},
};

use crate::{
    answers::{Placement, Reply, Session},
    listener::Peer,
    quota::Lease,
    submit::is_small,
};

/// An idle connection reads into the smaller buffer, and a busy one grows up to the larger.
const READ_BYTES: [usize; 2] = [2 * 1024, 64 * 1024];
/// While this much of the answers is unwritten, the connection takes neither transactions nor replies.
const MAX_UNWRITTEN_BYTES: usize = 256 * 1024;
/// Reads whose signatures may be on other threads at once.
const MAX_CHECKS: usize = 4;
/// Repeats whose evidence may be fetched at once.
const MAX_LOOKUPS: usize = 8;
const SWEEP: Duration = Duration::from_secs(15);
/// A submission is given up as unknown after 75 to 90 s, by which time it has expired.
const MAX_SWEEPS: u8 = 6;

struct Pending {
    tag: u64,
    id: Hash,
    bytes: u32,
    sweeps: u8,
}

/// Transactions with consecutive numbers from the first, and their verdicts.
type Checked = (u32, (Vec<Transaction>, Vec<Result<(), Refusal>>));

struct Stream {
    peer: Peer,
    session: Session,
    lease: Lease,
    pending: FxHashMap<u32, Pending>,
    next: u32,
    checks: FuturesOrdered<BoxFuture<'static, Option<Checked>>>,
    /// Submissions that may be in the log already, each with its index if that is known.
    repeats: VecDeque<(u32, Option<u64>)>,
    lookups: JoinSet<(u32, Result<Promise, Cause>)>,
    output: BytesMut,
}

pub(crate) async fn run(socket: impl AsyncRead + AsyncWrite, peer: Peer, wants_signed: bool) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(socket);
    let (session, lease) = (peer.server.answers.open(wants_signed), Lease::new(&peer.quota));
    let (pending, checks, repeats, lookups, output) = Default::default();
    let mut stream = Stream { peer, session, lease, pending, next: 0, checks, repeats, lookups, output };
    let (mut decoder, mut input, mut room, mut open) =
        (SubmissionDecoder::default(), BytesMut::new(), READ_BYTES[0], true);
    let mut sweep = interval_at(Instant::now() + SWEEP, SWEEP);
    sweep.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while open || !stream.pending.is_empty() || !stream.output.is_empty() {
        let keeping_up = stream.output.len() < MAX_UNWRITTEN_BYTES;
        stream.start_lookups();
        input.reserve(room);
        let mut space = bytes::BufMut::limit(&mut input, room);
        // In order of priority, so that a flood of transactions never holds up the answers.
        tokio::select! {
            biased;
            _ = sweep.tick() => stream.sweep(),
            Some(reply) = stream.session.replies.recv(), if keeping_up => stream.reply(reply),
            Some(Ok((number, outcome))) = stream.lookups.join_next(), if keeping_up => stream.conclude(number, outcome),
            written = writer.write_buf(&mut stream.output), if !stream.output.is_empty() => {
                if written? == 0 {
                    return Err(io::ErrorKind::WriteZero.into());
                }
            }
            Some(checked) = stream.checks.next() => stream.hand_over(checked.ok_or(io::ErrorKind::Interrupted)?),
            read = reader.read_buf(&mut space), if open && keeping_up && stream.checks.len() < MAX_CHECKS => {
                let read = read?;
                (open, room) = (read > 0, (2 * read).clamp(READ_BYTES[0], READ_BYTES[1]));
                stream.take(std::iter::from_fn(|| decoder.decode(&mut input)));
            }
        }
    }
    writer.shutdown().await
}

impl Stream {
    /// Admits all that one read has brought, and checks it as one batch.
    fn take(&mut self, submissions: impl Iterator<Item = Submission>) {
        let (first, mut transactions) = (self.next, Vec::new());
        for Submission { tag, transaction } in submissions {
            match transaction.and_then(|bytes| self.admit(tag, bytes)) {
                Ok(transaction) => transactions.push(transaction),
                Err(refusal) => self.fail(tag, Cause::Refused(refusal)),
            }
        }
        if transactions.is_empty() {
            return;
        }
        if self.checks.is_empty() && is_small(&transactions) {
            let verdicts = Transaction::check_each(&self.peer.server.chain, &transactions);
            return self.hand_over((first, (transactions, verdicts)));
        }
        let server = self.peer.server.clone();
        let task = tokio::spawn(async move { (first, server.check_aside(transactions).await) });
        self.checks.push_back(Box::pin(async { task.await.ok() }));
    }

    fn admit(&mut self, tag: u64, bytes: bytes::Bytes) -> Result<Transaction, Refusal> {
        let length = bytes.len();
        self.lease.admit(length).map_err(|_| Refusal::Overloaded)?;
        let transaction = self.peer.server.parse(bytes).inspect_err(|_| self.lease.release(length))?;
        self.pending.insert(self.next, Pending { tag, id: transaction.id(), bytes: length as u32, sweeps: 0 });
        self.next = self.next.wrapping_add(1);
        Ok(transaction)
    }

    fn hand_over(&mut self, (first, (transactions, verdicts)): Checked) {
        let number = |place: usize| first.wrapping_add(place as u32);
        let tickets = (0..transactions.len()).map(|place| self.session.ticket(number(place)));
        let checked = tickets.zip(transactions.into_iter().zip(verdicts));
        for (place, refusal) in self.peer.server.hand_over(&self.peer.quota, checked) {
            self.reply(Reply::Refused(number(place), refusal));
        }
    }

    /// Ends a submission, and gives its tag.
    fn finish(&mut self, number: u32) -> Option<u64> {
        let pending = self.pending.remove(&number)?;
        self.lease.release(pending.bytes as usize);
        Some(pending.tag)
    }

    fn fail(&mut self, tag: u64, cause: Cause) {
        self.peer.server.metrics.error(cause);
        let answer = match cause {
            Cause::Refused(refusal) => Answer::Refused { tag, refusal },
            _ => Answer::Unknown { tag },
        };
        encode_answer(&mut self.output, &answer);
    }

    fn reply(&mut self, reply: Reply) {
        match reply {
            Reply::Placed(placement, offsets) => self.place(&placement, offsets),
            Reply::Found(number, index) => self.repeats.push_back((number, Some(index))),
            Reply::Refused(number, Refusal::Expired) => self.repeats.push_back((number, None)),
            Reply::Refused(number, refusal) => self.conclude(number, Err(Cause::Refused(refusal))),
        }
    }

    fn start_lookups(&mut self) {
        while self.lookups.len() < MAX_LOOKUPS
            && let Some((number, index)) = self.repeats.pop_front()
        {
            if let Some(&Pending { id, .. }) = self.pending.get(&number) {
                let Peer { server, quota, .. } = self.peer.clone();
                self.lookups.spawn(async move {
                    (number, server.find_repeat(&quota, id, index).await.map_err(|error| error.cause()))
                });
            }
        }
    }

    fn place(&mut self, Placement { fragment, backing, tree }: &Placement, offsets: Vec<(u32, u32)>) {
        let mut runs: Vec<Run> = Vec::new();
        for (number, offset) in offsets {
            let tag = match backing {
                Backing::None => self.pending.get(&number).map(|pending| pending.tag),
                _ => self.finish(number),
            };
            match (tag, runs.last_mut()) {
                (Some(tag), Some(run)) if run.offset + run.tags.len() as u32 == offset => run.tags.push(tag),
                (Some(tag), _) => runs.push(Run { offset, tags: vec![tag], path: Vec::new() }),
                (None, _) => {}
            }
        }
        for run in &mut runs {
            run.path = tree.path(run.offset as usize..run.offset as usize + run.tags.len());
        }
        if !runs.is_empty() {
            let placed = Placed { fragment: *fragment, backing: backing.clone(), runs };
            encode_answer(&mut self.output, &Answer::Placed(placed));
        }
    }

    fn conclude(&mut self, number: u32, outcome: Result<Promise, Cause>) {
        let Some(tag) = self.finish(number) else { return };
        match outcome {
            Ok(promise) => encode_answer(&mut self.output, &Answer::Placed(Placed::single(tag, promise))),
            Err(cause) => self.fail(tag, cause),
        }
    }

    fn sweep(&mut self) {
        self.pending.values_mut().for_each(|pending| pending.sweeps += 1);
        let stale = self.pending.iter().filter(|(_, pending)| pending.sweeps >= MAX_SWEEPS);
        for number in stale.map(|(number, _)| *number).collect::<Vec<_>>() {
            self.conclude(number, Err(Cause::Unknown));
        }
        self.repeats.retain(|(number, _)| self.pending.contains_key(number));
        self.pending.shrink_to(2 * self.pending.len());
    }
}
