//! A wallet's WebSocket: all calls, and subscriptions. One that would miss a notice is closed, so that its wallet knows.

use std::{collections::BTreeMap, fmt::Display, future::pending, time::Duration};

use alloy_primitives::U64;
use axum::extract::ws::{CloseFrame, Message, WebSocket, close_code};
use futures_util::{
    SinkExt, StreamExt,
    stream::{self, FuturesUnordered},
};
use serde::Deserialize;
use serde_json::json;
use tokio::{
    sync::{
        OwnedSemaphorePermit,
        broadcast::{Receiver, error::RecvError},
    },
    time::timeout,
};

use super::{
    Answer, Answers, CALL_BYTES, Call, MAX_BATCH, Raw, Server, Text,
    methods::{param, reply},
    notices::{Dated, Notice},
};
use crate::{
    criteria::Criteria,
    error::RpcError,
    reader::{Caller, PATIENCE},
};

/// One socket's share of the room for subscriptions, which is about 500 of them.
const SHARE_BYTES: usize = 2 << 20;
/// All later notices are kept for a socket that is behind.
const MAX_NOTICE_AGE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
enum Kind {
    NewHeads,
    Logs,
    PendingLogs,
}

impl Kind {
    /// Its place among the server's notices.
    fn source(self) -> usize {
        usize::from(self != Kind::NewHeads)
    }
}

struct Subscription {
    kind: Kind,
    criteria: Criteria,
    room: OwnedSemaphorePermit,
}

struct Socket {
    server: Server,
    socket: WebSocket,
    subscriptions: BTreeMap<U64, Subscription>,
    last_id: U64,
    /// Each is there while a subscription needs it.
    notices: [Option<Receiver<Dated>>; 2],
}

pub(super) async fn serve(server: Server, socket: WebSocket) {
    let (subscriptions, last_id, notices) = Default::default();
    let caller = server.methods.reader.caller();
    caller.answers.unless_dropped(Socket { server, socket, subscriptions, last_id, notices }.run(&caller)).await;
}

async fn next_notice(notices: &mut Option<Receiver<Dated>>) -> Result<Dated, RecvError> {
    match notices {
        Some(notices) => notices.recv().await,
        None => pending().await,
    }
}

/// Makes each message only once the socket has room for it.
async fn send(socket: &mut WebSocket, messages: impl IntoIterator<Item = Message>) -> Option<()> {
    timeout(PATIENCE, socket.send_all(&mut stream::iter(messages).map(Ok))).await.ok()?.ok()
}

impl Socket {
    async fn run(&mut self, caller: &Caller) -> Option<()> {
        let mut calls = FuturesUnordered::new();
        loop {
            let [heads, logs] = &mut self.notices;
            let notice = async {
                tokio::select! {
                    notice = next_notice(heads) => (0, notice),
                    notice = next_notice(logs) => (1, notice),
                }
            };
            let answers = tokio::select! {
                message = self.socket.recv(), if calls.len() < MAX_BATCH => {
                    let body = match message?.ok()? {
                        message @ (Message::Text(_) | Message::Binary(_)) => message.into_data(),
                        _ => continue,
                    };
                    match serde_json::from_slice::<Call>(&body) {
                        Ok(call) if ["eth_subscribe", "eth_unsubscribe"].contains(&&*call.method) => {
                            let result = self.change(&call, body.len()).await;
                            Answers::One(Answer::new(call.id, result))
                        }
                        _ => {
                            calls.push(self.server.clone().answer(body, caller.clone()));
                            continue;
                        }
                    }
                }
                Some(answers) = calls.next() => answers,
                (source, notice) = notice => {
                    let Some((_, notice)) = notice.ok().filter(|(made, _)| made.elapsed() < MAX_NOTICE_AGE) else { break };
                    if self.subscriptions.values().any(|each| each.would_miss(&notice)) {
                        break;
                    }
                    for (id, subscription) in &self.subscriptions {
                        if subscription.kind.source() == source {
                            send(&mut self.socket, subscription.messages(*id, &notice)).await?;
                        }
                    }
                    continue;
                }
            };
            let Text(text, _unwritten) = Text::of(answers, caller);
            send(&mut self.socket, [Message::text(text)]).await?;
        }
        let reason = "notices would be lost; subscribe again".into();
        self.notices = Default::default();
        send(&mut self.socket, [Message::Close(Some(CloseFrame { code: close_code::AGAIN, reason }))]).await
    }

    async fn change(&mut self, call: &Call, bytes: usize) -> Result<Raw, RpcError> {
        let params = call.params.as_deref().unwrap_or_default();
        if call.method == "eth_unsubscribe" {
            let was_there = self.subscriptions.remove(&param::<U64>(params, 0)?).is_some();
            for (source, notices) in self.notices.iter_mut().enumerate() {
                notices.take_if(|_| self.subscriptions.values().all(|each| each.kind.source() != source));
            }
            return reply(was_there);
        }
        let (kind, criteria): (Kind, Option<Criteria>) = (param(params, 0)?, param(params, 1)?);
        let taken: usize = self.subscriptions.values().map(|each| each.room.num_permits()).sum();
        if taken + bytes + CALL_BYTES > SHARE_BYTES {
            return Err(RpcError::overloaded("this socket has too many subscriptions"));
        }
        let room = self.server.socket_room.clone().try_acquire_many_owned((bytes + CALL_BYTES) as u32);
        let room = room.map_err(|_| RpcError::overloaded("there are too many subscriptions"))?;
        if self.notices[kind.source()].is_none() {
            self.notices[kind.source()] = Some(self.server.notices[kind.source()].subscribe().await?);
        }
        self.last_id += U64::ONE;
        self.subscriptions.insert(self.last_id, Subscription { kind, criteria: criteria.unwrap_or_default(), room });
        reply(self.last_id)
    }
}

impl Subscription {
    fn would_miss(&self, notice: &Notice) -> bool {
        self.kind != Kind::NewHeads
            && notice.omitted.iter().any(|address| self.criteria.takes_address(address.as_slice()))
    }

    fn messages<'a>(&'a self, id: U64, notice: &'a Notice) -> Box<dyn Iterator<Item = Message> + Send + 'a> {
        let logs = match self.kind {
            Kind::NewHeads => return Box::new(notice.head.iter().map(move |head| notification(id, json!(head)))),
            Kind::Logs => &notice.logs,
            Kind::PendingLogs => &notice.pending_logs,
        };
        let wanted = logs.iter().filter(|log| self.criteria.matches(log.address.as_slice(), &log.topics));
        Box::new(wanted.map(move |log| notification(id, log)))
    }
}

/// `result` is shown as JSON.
fn notification(id: U64, result: impl Display) -> Message {
    Message::text(format!(
        r#"{{"jsonrpc":"2.0","method":"eth_subscription","params":{{"subscription":"{id:#x}","result":{result}}}}}"#
    ))
}
