//! `send --pipe`: requests come as JSON lines, and each gets one line back, as soon as it has its answer.

use std::{
    io::{self, BufRead, BufWriter, Read, Write},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewater_client::{Client, Error, Level, Preconfirmation, SecretKey, wire::Hex};
use tidewater_rules::{Hash, Slot, Transaction};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch},
    time::timeout,
};

use crate::supervisor::until_interrupted;

/// The largest payload fits, with every byte escaped.
const MAX_LINE_BYTES: usize = 1 << 20;
/// How many requests may be unanswered.
const IN_FLIGHT: u32 = 1_024;
/// The same for those that take a connection each. A gateway allows an address 100.
const CONNECTIONS: u32 = 32;
/// A shorter line has a transaction that can share a connection.
const SHORT_LINE_BYTES: usize = 3 << 10;
/// How long the reader has for the last answers after a second signal.
const LAST_CHANCE: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    /// Read here too, so that nothing is sent whose tag cannot be given back.
    #[serde(rename = "tag")]
    _tag: Option<Box<RawValue>>,
    payload: Option<String>,
    hex: Option<Hex>,
    transaction: Option<Hex>,
    nonce: Option<u64>,
    #[serde(default)]
    sign_only: bool,
}

fn is_object(line: &[u8]) -> bool {
    line.trim_ascii().starts_with(b"{")
}

/// Read by itself, so that a bad request gets its tag back too.
fn tag_of(line: &[u8]) -> Option<Box<RawValue>> {
    #[derive(Deserialize)]
    struct Tagged {
        tag: Box<RawValue>,
    }
    // An array's first item would pass for the field.
    let Tagged { tag } = serde_json::from_slice(line).ok().filter(|_| is_object(line))?;
    // JSON takes it for a space, but many readers for the end of a line.
    RawValue::from_string(tag.get().replace('\r', " ")).ok()
}

#[derive(Clone, Copy, Default, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Status {
    Promised,
    Prepared,
    #[default]
    NotSent,
    NeverOrdered,
    Unknown,
}

#[derive(Default, Serialize)]
struct Answer {
    line: u64,
    tag: Option<Box<RawValue>>,
    status: Status,
    id: Option<Hash>,
    expiry: Option<Slot>,
    transaction: Option<Hex>,
    promise: Option<Preconfirmation>,
    broken: Option<Preconfirmation>,
    error: Option<String>,
}

pub struct Pipe {
    pub client: Client,
    pub key: SecretKey,
    pub level: Level,
}

impl Pipe {
    pub async fn run(self) -> Result<()> {
        let (pipe, (interrupt, interrupted)) = (Arc::new(self), watch::channel(false));
        // Unbounded in type only: an answer holds its request's room until it is written.
        let (answers, written) = mpsc::unbounded_channel();
        // The thread is never joined, since it may wait for the reader for good.
        let (outcome, mut writer) = oneshot::channel();
        std::thread::spawn(move || outcome.send(write_answers(written)));
        let take_requests = async {
            let (room, mut lines, mut number) = (Arc::new(Semaphore::new(IN_FLIGHT as usize)), read_lines(), 0);
            while let Some(line) = lines.recv().await.transpose().context("cannot read standard input")? {
                number += 1;
                if line.trim_ascii().is_empty() {
                    continue;
                }
                let permits = if line.len() <= SHORT_LINE_BYTES { 1 } else { IN_FLIGHT / CONNECTIONS };
                let room = room.clone().acquire_many_owned(permits).await?;
                if answers.is_closed() {
                    break;
                }
                let (pipe, answers, interrupted) = (pipe.clone(), answers.clone(), interrupted.clone());
                tokio::spawn(async move { answers.send((pipe.answer(number, &line, interrupted).await, room)).ok() });
            }
            Ok(room.acquire_many(IN_FLIGHT).await.map(drop)?)
        };
        let ended = until_interrupted(take_requests).await;
        interrupt.send_replace(true);
        drop(answers);
        let written = match until_interrupted(async { Ok((&mut writer).await?) }).await? {
            Some(written) => written,
            None => timeout(LAST_CHANCE, writer).await.ok().context("interrupted, so unread answers are lost")??,
        };
        // Not passed on as the cause, since a closed pipe would then count as success.
        let failed = written.map_err(|error| anyhow!("cannot write, so some answers are lost: {error}"))?;
        ended?.context("interrupted; lines that have no answer were not sent")?;
        ensure!(failed == 0, "{failed} of the requests failed");
        Ok(())
    }

    async fn answer(&self, number: u64, line: &[u8], mut interrupted: watch::Receiver<bool>) -> Answer {
        let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
        let mut answer = Answer { line: number, tag: tag_of(line), ..Answer::default() };
        let outcome = tokio::select! {
            biased;
            _ = interrupted.wait_for(|is_interrupted| *is_interrupted) => Err(anyhow!("interrupted")),
            outcome = self.serve(line, &mut answer) => outcome,
        };
        Answer { error: outcome.err().map(|error| format!("{error:#}")), ..answer }
    }

    /// `answer` is true at each wait, so that this can be dropped.
    async fn serve(&self, line: &[u8], answer: &mut Answer) -> Result<()> {
        ensure!(line.len() <= MAX_LINE_BYTES, "the line is longer than 1 MiB");
        ensure!(is_object(line), "the line is not a JSON object");
        let request: Request = serde_json::from_slice(line).context("the line is not a request")?;
        let (client, is_new) = (&self.client, request.transaction.is_none());
        let sign =
            async |payload: &[u8]| client.sign(&self.key, request.nonce.unwrap_or_else(rand::random), payload).await;
        let transaction = match (&request.payload, &request.hex, &request.transaction) {
            (Some(text), None, None) => sign(text.as_bytes()).await?,
            (None, Some(hex), None) => sign(&hex.0).await?,
            (None, None, Some(signed)) if request.nonce.is_none() && !request.sign_only => {
                Transaction::parse(signed.0.clone())?
            }
            (None, None, Some(_)) => bail!("`transaction` is signed already, and takes no `nonce` or `sign_only`"),
            _ => bail!("a request needs exactly one of `payload`, `hex` and `transaction`"),
        };
        (answer.id, answer.expiry) = (Some(transaction.id()), Some(transaction.fields().expiry()));
        answer.transaction = Some(Hex(transaction.bytes().clone()));
        if request.sign_only {
            answer.status = Status::Prepared;
            return Ok(());
        }
        answer.status = Status::Unknown;
        let submitted = match is_new {
            true => client.submit_new(&transaction, self.level).await,
            false => client.submit(&transaction, self.level).await,
        };
        let printable = async |promise| client.preconfirmation(promise, Some(&transaction)).await;
        let error = match submitted {
            Ok(promise) => {
                answer.promise = Some(printable(promise).await.context("it has a promise, which cannot be printed")?);
                // The promise holds the transaction.
                (answer.status, answer.transaction) = (Status::Promised, None);
                return Ok(());
            }
            Err(error) => error,
        };
        let (held, broken);
        (answer.status, held, broken) = match &error {
            Error::Unknown { held, broken, .. } => (Status::Unknown, held.clone(), broken.clone()),
            Error::Lost(broken) => (Status::NeverOrdered, None, Some(broken.clone())),
            Error::Refused(_) => (Status::NeverOrdered, None, None),
            _ => (Status::NotSent, None, None),
        };
        for (promise, field) in [(held, &mut answer.promise), (broken, &mut answer.broken)] {
            if let Some(promise) = promise {
                *field = printable(*promise).await.ok();
            }
        }
        Err(error.into())
    }
}

/// A line that is too long is cut just past the limit. The thread is never joined, since it may wait for input for good.
fn read_lines() -> mpsc::Receiver<io::Result<Vec<u8>>> {
    let (lines, received) = mpsc::channel(CONNECTIONS as usize);
    std::thread::spawn(move || {
        let mut input = io::stdin().lock();
        let next = || {
            let mut line = Vec::new();
            input.by_ref().take(MAX_LINE_BYTES as u64 + 1).read_until(b'\n', &mut line)?;
            if line.len() > MAX_LINE_BYTES && !line.ends_with(b"\n") {
                input.skip_until(b'\n')?;
            }
            Ok(line)
        };
        let until_the_end = std::iter::repeat_with(next).take_while(|line| !line.as_ref().is_ok_and(Vec::is_empty));
        until_the_end.into_iter().try_for_each(|line| lines.blocking_send(line))
    });
    received
}

/// Gives the number that failed.
fn write_answers(mut answers: mpsc::UnboundedReceiver<(Answer, OwnedSemaphorePermit)>) -> io::Result<u64> {
    let (mut output, mut failed) = (BufWriter::with_capacity(64 << 10, io::stdout().lock()), 0);
    while let Some((answer, _room)) = answers.blocking_recv() {
        failed += u64::from(answer.error.is_some());
        serde_json::to_writer(&mut output, &answer)?;
        output.write_all(b"\n")?;
        if answers.is_empty() {
            output.flush()?;
        }
    }
    Ok(failed)
}
