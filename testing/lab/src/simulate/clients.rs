//! The lab's clients on a simulated machine. They are those of a real run, on streams that are messages.

use std::{
    io,
    sync::{Arc, mpsc},
};

use bytes::Bytes;
use tidewater_client::stream::Answer;

use super::{NEVER, Nanos};
use crate::load::{Dialer, Kept, Lane, Outcome, Setting, Signed, Stream};

/// A stream's number is its lane's, followed by this many bits that count the lane's streams.
const STREAM_BITS: u32 = 22;

/// The client's end of a stream.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub stream: u32,
    pub host: usize,
    /// Its place among the host's lanes.
    pub lane: usize,
    pub gateway: usize,
    pub is_hog: bool,
    pub wants_signed: bool,
}

/// One write by a client.
pub struct Submissions {
    pub caller: Caller,
    /// It is the stream's first.
    pub opens: bool,
    pub transactions: Vec<(u64, Bytes)>,
}

/// One write by a gateway.
pub struct Answers {
    pub caller: Caller,
    pub answers: Vec<Answer>,
    /// The stream has ended.
    pub broken: bool,
}

impl Answers {
    pub fn reset(caller: Caller) -> Answers {
        Answers { caller, answers: Vec::new(), broken: true }
    }
}

/// A stream has no window, so it never holds its client back.
impl Stream for Submissions {
    fn number(&self) -> u32 {
        self.caller.stream
    }

    fn is_full(&self) -> bool {
        false
    }

    fn push(&mut self, tag: u64, transaction: &[u8]) {
        self.transactions.push((tag, Bytes::copy_from_slice(transaction)));
    }
}

struct Writes {
    host: usize,
    lane: usize,
    last_stream: u32,
    written: Vec<Submissions>,
}

impl Dialer for Writes {
    type Stream = Submissions;

    fn dial(&mut self, setting: &Setting, gateway: usize, hog: Option<u8>) -> io::Result<Submissions> {
        self.last_stream += 1;
        let Writes { host, lane, last_stream: stream, .. } = *self;
        let caller =
            Caller { stream, host, lane, gateway, is_hog: hog.is_some(), wants_signed: setting.signed_notices };
        Ok(Submissions { caller, opens: true, transactions: Vec::new() })
    }

    fn flush(&mut self, stream: &mut Submissions, _: usize) -> io::Result<()> {
        if stream.opens || !stream.transactions.is_empty() {
            let empty = Submissions { caller: stream.caller, opens: false, transactions: Vec::new() };
            self.written.push(std::mem::replace(stream, empty));
        }
        Ok(())
    }
}

/// The lanes of one machine.
#[derive(Default)]
pub struct Clients {
    /// Each with the time of its next step. A lane's place stays empty once its outcome has been taken.
    lanes: Vec<Option<(Lane<Writes>, Nanos)>>,
    /// When run time begins.
    origin: Nanos,
    /// The promises that the lanes get, for the claimant.
    kept: Option<(mpsc::Sender<Kept>, mpsc::Receiver<Kept>)>,
}

impl Clients {
    /// Adds a lane that starts `now`. No two lanes of a run may have the same `number`.
    pub fn add(&mut self, host: usize, number: u32, setting: &Setting, traffic: Signed, origin: Nanos, now: Nanos) {
        let mut setting = setting.clone();
        if let Some(keeper) = &mut setting.keeper {
            *keeper = self.kept.get_or_insert_with(mpsc::channel).0.clone();
        }
        let writes = Writes { host, lane: self.lanes.len(), last_stream: number << STREAM_BITS, written: Vec::new() };
        let mut lane = Lane::new(&setting, Arc::new(traffic), writes);
        lane.connect();
        self.origin = origin;
        self.lanes.push(Some((lane, now.max(origin))));
    }

    pub fn due_at(&self) -> Nanos {
        self.lanes.iter().flatten().map(|(_, due_at)| *due_at).min().unwrap_or(NEVER)
    }

    /// Lets the lanes that are due take a step, and returns what they write.
    pub fn act(&mut self, now: Nanos) -> Vec<Submissions> {
        let mut written = Vec::new();
        for (lane, due_at) in self.lanes.iter_mut().flatten().filter(|(_, due_at)| *due_at <= now) {
            let next_us = lane.step(|| (now - self.origin) / 1_000);
            *due_at = if lane.is_done() { NEVER } else { self.origin + next_us * 1_000 };
            written.append(&mut lane.dialer.written);
        }
        written
    }

    pub fn hear(&mut self, now: Nanos, Answers { caller, answers, broken }: Answers) {
        if let Some((lane, due_at)) = self.lanes[caller.lane].as_mut().filter(|(lane, _)| !lane.is_done())
            && lane.stream(caller.gateway).is_some_and(|stream| stream.number() == caller.stream)
        {
            lane.hear((now - self.origin) / 1_000, caller.gateway, answers.into_iter(), broken);
            *due_at = now;
        }
    }

    pub fn kept(&self) -> impl Iterator<Item = Kept> {
        self.kept.iter().flat_map(|(_, kept)| kept.try_iter())
    }

    pub fn are_done(&self) -> bool {
        self.due_at() == NEVER
    }

    pub fn take_outcomes(&mut self) -> impl Iterator<Item = Outcome> {
        self.lanes.iter_mut().filter_map(Option::take).map(|(lane, _)| lane.into_outcome())
    }
}
