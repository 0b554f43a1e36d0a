//! JSON-RPC over a WebSocket. Calls are answered as they finish, but submissions start in the order of arrival.

use std::collections::HashMap;

use axum::{
    extract::{
        WebSocketUpgrade,
        ws::{self, WebSocket},
    },
    response::Response,
};
use bytes::Bytes;
use futures_util::{FutureExt, SinkExt};
use tidewater_client::wire::{Cause, RpcError};
use tokio::{
    sync::mpsc,
    task::{AbortHandle, JoinSet},
};

use crate::{
    jsonrpc::{Message, Request, Work, respond, to_json},
    limits::MAX_REQUEST_BYTES,
    listener::Peer,
    methods::Call,
    quota::Leased,
    submit, subscription,
};

const MAX_SUBSCRIPTIONS: usize = 4;
/// The most messages that are read, or answers written, in one go.
const MAX_GROUP: usize = 128;
/// The library's default is 128 KiB, which 10,000 idle connections could not afford.
const BUFFER_BYTES: usize = 8 * 1024;

pub(crate) fn accept(upgrade: WebSocketUpgrade, peer: Peer) -> Response {
    let upgrade = upgrade.read_buffer_size(BUFFER_BYTES).write_buffer_size(4 * BUFFER_BYTES);
    upgrade.max_message_size(MAX_REQUEST_BYTES).max_frame_size(MAX_REQUEST_BYTES).on_upgrade(async |socket| {
        let (notify, notices) = mpsc::channel(1);
        let (calls, feeds, subscriptions) = Default::default();
        let conversation = Conversation { peer, socket, calls, feeds, subscriptions, last_subscription: 0, notify };
        if let Err(error) = conversation.run(notices).await {
            tracing::debug!(%error, "a client's WebSocket has ended");
        }
    })
}

/// Calls and subscriptions are tasks of their own, so that a slow reader holds up nothing that others share.
struct Conversation {
    peer: Peer,
    socket: WebSocket,
    calls: JoinSet<Option<Leased>>,
    feeds: JoinSet<()>,
    subscriptions: HashMap<u64, AbortHandle>,
    last_subscription: u64,
    notify: mpsc::Sender<(u64, Leased)>,
}

impl Conversation {
    async fn run(mut self, mut notices: mpsc::Receiver<(u64, Leased)>) -> Result<(), axum::Error> {
        loop {
            // Kept until the flush, so that what the client has not read stays counted against it.
            let mut responses = Vec::new();
            tokio::select! {
                Some(first) = self.calls.join_next() => {
                    let more = std::iter::from_fn(|| self.calls.try_join_next()).take(MAX_GROUP);
                    responses.extend([first].into_iter().chain(more).flatten().flatten());
                }
                Some((number, notice)) = notices.recv() => {
                    responses.extend(self.subscriptions.contains_key(&number).then_some(notice));
                }
                first = self.socket.recv() => {
                    let Some(first) = first else { return Ok(()) };
                    responses = self.take(first?).await?;
                }
            }
            for response in &mut responses {
                let text = Bytes::from(std::mem::take(&mut response.bytes)).try_into().map_err(axum::Error::new)?;
                self.socket.feed(ws::Message::Text(text)).await?;
            }
            self.socket.flush().await?;
        }
    }

    /// Starts `first` and whatever has arrived behind it. Gives the responses that are ready at once.
    async fn take(&mut self, first: ws::Message) -> Result<Vec<Leased>, axum::Error> {
        let (mut messages, mut responses, mut frame) = (Vec::new(), Vec::new(), first);
        for count in 1.. {
            if matches!(frame, ws::Message::Text(_) | ws::Message::Binary(_)) {
                let message = Message::parse(&self.peer, &frame.into_data());
                match self.manage(&message) {
                    Some(result) => responses.extend(respond(&self.peer, message.requests[0].id.as_deref(), result)),
                    None => messages.push(message),
                }
            }
            if count == MAX_GROUP || messages.last().is_some_and(|last| last.batch) {
                break;
            }
            let Some(next) = self.socket.recv().now_or_never().flatten() else { break };
            frame = next?;
        }
        submit::start(&self.peer, &mut messages).await;
        for message in messages {
            if message.requests.iter().all(|request| matches!(request.work, Work::Failed(_))) {
                responses.extend(message.answer(&self.peer).await);
            } else {
                let peer = self.peer.clone();
                self.calls.spawn(async move { message.answer(&peer).await });
            }
        }
        Ok(responses)
    }

    /// Carries out a message that starts or ends a subscription.
    fn manage(&mut self, message: &Message) -> Option<Result<Leased, RpcError>> {
        let ([Request { work: Work::Call(call), .. }], false) = (&message.requests[..], message.batch) else {
            return None;
        };
        while self.feeds.try_join_next().is_some() {}
        let result = match call {
            Call::Subscribe(asked) => {
                self.subscriptions.retain(|_, feed| !feed.is_finished());
                if self.subscriptions.len() >= MAX_SUBSCRIPTIONS {
                    return Some(Err(RpcError::new(Cause::InvalidRequest, "a connection has 4 subscriptions at most")));
                }
                self.last_subscription += 1;
                let number = self.last_subscription;
                let feed = subscription::feed(self.peer.clone(), number, *asked, self.notify.clone());
                self.subscriptions.insert(number, self.feeds.spawn(feed));
                to_json(&number)
            }
            Call::Unsubscribe(asked) => {
                to_json(&self.subscriptions.remove(&asked.subscription).map(|feed| feed.abort()).is_some())
            }
            _ => return None,
        };
        Some(Leased::new(&self.peer.quota, result))
    }
}
