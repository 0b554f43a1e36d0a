//! A wallet's WebSocket: all calls, and subscriptions. One that would miss a notice is closed, so that its wallet knows.

use std::{collections::BTreeMap, future::pending, sync::Arc};

use alloy_primitives::U64;
use axum::extract::ws::{CloseFrame, Message, WebSocket, close_code};
use futures_util::{SinkExt, StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::{
    sync::{OwnedSemaphorePermit, broadcast::Receiver},
    time::timeout,
};

use super::{
    Answer, CALL_BYTES, Call, MAX_BATCH, Raw, Server,
    methods::{param, reply},
    notices::{Log, Notice},
};
use crate::{criteria::Criteria, error::RpcError, reader::PATIENCE};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Kind {
    NewHeads,
    Logs,
    PendingLogs,
}

struct Subscription {
    kind: Kind,
    criteria: Criteria,
    _room: OwnedSemaphorePermit,
}

struct Socket {
    server: Server,
    socket: WebSocket,
    subscriptions: BTreeMap<U64, Subscription>,
    last_id: U64,
    /// While there is a subscription.
    notices: Option<Receiver<Arc<Notice>>>,
}

pub(super) async fn serve(server: Server, socket: WebSocket) {
    let mut socket = Socket { server, socket, subscriptions: BTreeMap::new(), last_id: U64::ZERO, notices: None };
    socket.run().await;
}

impl Socket {
    async fn run(&mut self) -> Option<()> {
        let mut calls = FuturesUnordered::new();
        loop {
            let notice = async {
                match &mut self.notices {
                    Some(notices) => notices.recv().await,
                    None => pending().await,
                }
            };
            let messages = tokio::select! {
                message = self.socket.recv(), if calls.len() < MAX_BATCH => {
                    let body = match message?.ok()? {
                        message @ (Message::Text(_) | Message::Binary(_)) => message.into_data(),
                        _ => continue,
                    };
                    match serde_json::from_slice::<Call>(&body) {
                        Ok(call) if ["eth_subscribe", "eth_unsubscribe"].contains(&&*call.method) => {
                            let result = self.change(&call, body.len()).await;
                            vec![text(Answer::new(call.id, result))]
                        }
                        _ => {
                            calls.push(self.server.clone().answer(body));
                            continue;
                        }
                    }
                }
                Some(answer) = calls.next() => vec![text(answer)],
                notice = notice => {
                    let Ok(notice) = notice else { break };
                    for id in Vec::from_iter(self.subscriptions.keys().copied()) {
                        self.send(self.subscriptions[&id].messages(id, &notice)).await?;
                    }
                    continue;
                }
            };
            self.send(messages).await?;
        }
        let reason = "notices would be lost; subscribe again".into();
        self.send(vec![Message::Close(Some(CloseFrame { code: close_code::AGAIN, reason }))]).await
    }

    async fn send(&mut self, messages: Vec<Message>) -> Option<()> {
        let mut messages = futures_util::stream::iter(messages).map(Ok);
        timeout(PATIENCE, self.socket.send_all(&mut messages)).await.ok()?.ok()
    }

    async fn change(&mut self, call: &Call, bytes: usize) -> Result<Raw, RpcError> {
        let params = call.params.as_deref().unwrap_or_default();
        if call.method == "eth_unsubscribe" {
            let was_there = self.subscriptions.remove(&param::<U64>(params, 0)?).is_some();
            self.notices.take_if(|_| self.subscriptions.is_empty());
            return reply(was_there);
        }
        let (kind, criteria) = (param(params, 0)?, param::<Option<Criteria>>(params, 1)?.unwrap_or_default());
        let room = self.server.socket_room.clone().try_acquire_many_owned((bytes + CALL_BYTES) as u32);
        let room = room.map_err(|_| RpcError::overloaded("there are too many subscriptions"))?;
        if self.notices.is_none() {
            self.notices = Some(self.server.notices.subscribe().await?);
        }
        self.last_id += U64::ONE;
        self.subscriptions.insert(self.last_id, Subscription { kind, criteria, _room: room });
        reply(self.last_id)
    }
}

impl Subscription {
    fn messages(&self, id: U64, notice: &Notice) -> Vec<Message> {
        let is_wanted = |log: &&Log| self.criteria.matches(log.address.as_slice(), &log.topics);
        match self.kind {
            Kind::NewHeads => notice.head.iter().map(|head| notification(id, head)).collect(),
            Kind::Logs => notice.logs.iter().filter(is_wanted).map(|log| notification(id, log)).collect(),
            Kind::PendingLogs => {
                notice.pending_logs.iter().filter(is_wanted).map(|log| notification(id, log)).collect()
            }
        }
    }
}

fn notification(id: U64, result: impl Serialize) -> Message {
    text(json!({ "jsonrpc": "2.0", "method": "eth_subscription", "params": { "subscription": id, "result": result } }))
}

fn text(value: impl Serialize) -> Message {
    Message::text(serde_json::to_string(&value).expect("all keys are strings"))
}
