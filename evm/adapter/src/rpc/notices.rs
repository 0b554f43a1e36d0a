//! Follows the chain once for all subscribers, while there are any.

use std::{fmt, mem, sync::Arc};

use alloy_primitives::{Address, B256};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tokio::{
    sync::{
        Mutex,
        broadcast::{self, Receiver, Sender},
    },
    time::Instant,
};
use tracing::warn;

use crate::{error::RpcError, reader::Reader};

/// How many notices a subscriber may fall behind. That is some seconds of a busy chain.
const MAX_BEHIND: usize = 256;

/// It is shown as JSON.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "LogFields")]
pub struct Log {
    pub address: Address,
    pub topics: Vec<B256>,
    block_hash: B256,
    removed: bool,
    /// An object with all fields but the last two. It is made once, for all subscribers.
    text: Arc<str>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct LogFields {
    address: Address,
    topics: Vec<B256>,
    #[serde(skip_serializing)]
    block_hash: B256,
    #[serde(skip_serializing)]
    removed: bool,
    #[serde(flatten)]
    rest: Map<String, Value>,
}

impl From<LogFields> for Log {
    fn from(fields: LogFields) -> Log {
        let text = serde_json::to_string(&fields).expect("all keys are strings").into();
        let LogFields { address, topics, block_hash, removed, .. } = fields;
        Log { address, topics, block_hash, removed, text }
    }
}

impl fmt::Display for Log {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, r#"{{"blockHash":"{}","removed":{},{}"#, self.block_hash, self.removed, &self.text[1..])
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Header {
    hash: B256,
    parent_hash: B256,
    #[serde(flatten)]
    rest: Map<String, Value>,
}

#[derive(Debug, Default, PartialEq)]
pub struct Notice {
    pub head: Option<Header>,
    /// Of closed blocks.
    pub logs: Vec<Log>,
    /// The same logs as soon as they are made, with zero for their block's hash.
    pub pending_logs: Vec<Log>,
    /// The addresses whose logs are not all given, since their block has too many.
    pub omitted: Vec<Address>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Step {
    Undone {
        header: Header,
        logs: Vec<Log>,
    },
    Added {
        header: Header,
        logs: Vec<Log>,
    },
    /// Only the new logs if the id is the known one, and else all.
    Open {
        id: Option<u64>,
        logs: Vec<Log>,
    },
}

/// What the subscribers know. It does no I/O.
#[derive(Default)]
struct Told {
    head: Option<B256>,
    /// That of `head`. After an undone block there is none, since the next head repeats a number anyway.
    header: Option<Header>,
    rewinds: u64,
    open: Option<u64>,
    /// Those of the block after `head`.
    pending_logs: Vec<Log>,
}

fn removed(logs: impl DoubleEndedIterator<Item = Log>) -> impl Iterator<Item = Log> {
    logs.rev().map(|log| Log { removed: true, ..log })
}

fn as_pending(logs: &[Log]) -> Vec<Log> {
    logs.iter().map(|log| Log { block_hash: B256::ZERO, ..log.clone() }).collect()
}

impl Told {
    /// `rewinds` is their count before the step was read. Each makes a head's number repeat, since it may have undone receipts
    /// that have neither a log nor a closed block.
    fn take(&mut self, step: Step, rewinds: u64) -> Notice {
        match step {
            Step::Undone { header, logs } => {
                let pending_logs = self.replace(Vec::new());
                *self = Told {
                    head: Some(header.parent_hash),
                    rewinds,
                    pending_logs: as_pending(&logs),
                    ..Told::default()
                };
                Notice { head: None, logs: removed(logs.into_iter()).collect(), pending_logs, ..Notice::default() }
            }
            Step::Added { header, logs } => {
                let pending_logs = self.replace(as_pending(&logs));
                (self.head, self.header, self.open) = (Some(header.hash), Some(header.clone()), None);
                self.pending_logs.clear();
                Notice { head: Some(header), logs, pending_logs, ..Notice::default() }
            }
            Step::Open { id, logs } => {
                let pending_logs = if mem::replace(&mut self.open, id) == id && id.is_some() {
                    self.pending_logs.extend_from_slice(&logs);
                    logs
                } else {
                    self.replace(logs)
                };
                let is_rewound = mem::replace(&mut self.rewinds, rewinds) != rewinds;
                Notice { head: self.header.as_ref().filter(|_| is_rewound).cloned(), pending_logs, ..Notice::default() }
            }
        }
    }

    /// Gives what turns the pending logs into `new`: removals, newest first, and then additions.
    fn replace(&mut self, new: Vec<Log>) -> Vec<Log> {
        let old = mem::replace(&mut self.pending_logs, new);
        let same = old.iter().zip(&self.pending_logs).take_while(|(old, new)| old == new).count();
        removed(old.into_iter().skip(same)).chain(self.pending_logs[same..].iter().cloned()).collect()
    }

    /// Also tells whether the engine has more.
    async fn step(&mut self, reader: &Reader, has_logs: bool) -> Result<(Notice, bool), RpcError> {
        let rewinds = reader.heads.clone().executed().rewinds;
        let known = has_logs.then_some(self.pending_logs.len());
        let (step, omitted) = reader.read("tw_nextStep", (self.head, self.open, known)).await?;
        let has_more = !matches!(step, Step::Open { .. });
        Ok((Notice { omitted, ..self.take(step, rewinds) }, has_more))
    }
}

/// With the time at which it was made.
pub type Dated = (Instant, Arc<Notice>);

pub struct Notices {
    reader: Arc<Reader>,
    /// A block's logs can be a million times the size of its head.
    has_logs: bool,
    /// `None` while no task follows the chain.
    sender: Mutex<Option<Sender<Dated>>>,
}

impl Notices {
    pub fn new(reader: Arc<Reader>, has_logs: bool) -> Notices {
        Notices { reader, has_logs, sender: Mutex::default() }
    }

    /// The receiver gets all that happens from now on, or fails.
    pub async fn subscribe(self: &Arc<Self>) -> Result<Receiver<Dated>, RpcError> {
        if let Some(sender) = &*self.sender.lock().await {
            return Ok(sender.subscribe());
        }
        let mut told = Told::default();
        while told.step(&self.reader, self.has_logs).await?.1 {}
        let mut current = self.sender.lock().await;
        let sender = current.get_or_insert_with(|| {
            tokio::spawn(self.clone().follow(told));
            broadcast::Sender::new(MAX_BEHIND)
        });
        Ok(sender.subscribe())
    }

    async fn follow(self: Arc<Self>, mut told: Told) {
        let mut heads = self.reader.heads.clone();
        loop {
            _ = (heads.current(), heads.executed());
            let step = told
                .step(&self.reader, self.has_logs)
                .await
                .inspect_err(|why| warn!("ending all subscriptions: {why}"));
            let mut current = self.sender.lock().await;
            let (Ok((notice, has_more)), Some(sender)) = (step, current.as_ref().filter(|it| it.receiver_count() > 0))
            else {
                *current = None;
                return;
            };
            if notice != Notice::default() {
                _ = sender.send((Instant::now(), Arc::new(notice)));
            }
            drop(current);
            if !has_more {
                heads.moved().await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn logs(names: &str, block: u8) -> Vec<Log> {
        let log = |name| Log {
            address: Address::with_last_byte(name),
            topics: Vec::new(),
            block_hash: B256::with_last_byte(block),
            removed: false,
            text: "{}".into(),
        };
        names.bytes().map(log).collect()
    }

    #[test]
    fn each_log_is_told_once_and_again_if_it_is_undone() {
        let (mut told, header) =
            (Told::default(), || Header { hash: B256::ZERO, parent_hash: B256::ZERO, rest: Map::new() });
        let name = |log: &Log| format!("{}{}", if log.removed { '-' } else { '+' }, log.address[19] as char);
        let steps = [
            (Step::Open { id: Some(1), logs: logs("a", 0) }, "+a", ""),
            (Step::Open { id: Some(1), logs: logs("bc", 0) }, "+b+c", ""),
            (Step::Open { id: Some(2), logs: logs("ad", 0) }, "-c-b+d", ""),
            (Step::Added { header: header(), logs: logs("ade", 7) }, "+e", "+a+d+e"),
            (Step::Open { id: Some(3), logs: logs("f", 0) }, "+f", ""),
            (Step::Undone { header: header(), logs: logs("ade", 7) }, "-f", "-e-d-a"),
            (Step::Open { id: Some(4), logs: logs("a", 0) }, "-e-d", ""),
            (Step::Open { id: None, logs: Vec::new() }, "-a", ""),
        ];
        for (step, pending, closed) in steps {
            let Notice { pending_logs, logs, .. } = told.take(step, 0);
            assert_eq!([pending_logs, logs].map(|logs| String::from_iter(logs.iter().map(name))), [pending, closed]);
        }
    }

    #[test]
    fn a_rewind_of_an_open_block_with_no_logs_is_told() {
        let header = |number| Header { hash: B256::with_last_byte(number), parent_hash: B256::ZERO, rest: Map::new() };
        let added = |number| Step::Added { header: header(number), logs: Vec::new() };
        let open = |id| Step::Open { id: Some(id), logs: Vec::new() };
        let steps = [
            (added(1), 0, Some(1)),
            (open(1), 0, None),
            (open(2), 1, Some(1)),
            (open(2), 1, None),
            // The block has closed before its rewind could be told.
            (added(2), 2, Some(2)),
            (open(3), 2, Some(2)),
            // Here a number repeats anyway.
            (Step::Undone { header: header(2), logs: Vec::new() }, 3, None),
            (open(4), 3, None),
            (added(3), 3, Some(3)),
            (open(5), 3, None),
        ];
        let mut told = Told::default();
        for (place, (step, rewinds, head)) in steps.into_iter().enumerate() {
            assert_eq!(told.take(step, rewinds).head, head.map(header), "step {place}");
        }
    }
}
