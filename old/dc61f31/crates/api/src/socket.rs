//! JSON-RPC over a WebSocket. Calls are answered as they finish, but submissions start in the order of arrival.

use std::collections::HashMap;

use futures_util::{
    FutureExt, StreamExt,
    stream::{BoxStream, SelectAll, poll_fn},
};
use hyper::upgrade::Upgraded;
use tidewater_client::wire::{Cause, RpcError};
use tokio::{
    sync::mpsc,
    task::{AbortHandle, JoinSet},
    time::sleep,
};

use crate::{
    http_socket::PROBE_EVERY,
    jsonrpc::{Message, Request, Work, respond, to_json},
    listener::Peer,
    methods::Call,
    quota::Leased,
    submit, subscription,
    websocket::{End, Incoming, WebSocket},
};

const MAX_SUBSCRIPTIONS: usize = 4;
/// The most messages that are read, or answers written, in one go.
const MAX_GROUP: usize = 128;

pub(crate) async fn run(upgraded: Upgraded, peer: Peer) {
    let mut socket = WebSocket::new(upgraded, peer.clone());
    let converse = async {
        let ended = match Conversation::run(peer.clone(), &mut socket).await {
            Ok(()) | Err(End::Finished) => Ok(()),
            Err(End::Close(close)) => socket.close(close).await,
            Err(End::Broken(error)) => Err(error),
        };
        if let Err(error) = ended {
            tracing::debug!(%error, "a client's WebSocket has ended");
        }
    };
    tokio::select! {
        () = converse => {}
        () = peer.connection.displaced() => socket.make_way(),
    }
}

/// Calls and subscriptions are tasks of their own, so that a slow reader holds up nothing that others share.
struct Conversation {
    peer: Peer,
    calls: JoinSet<Option<Leased>>,
    feeds: JoinSet<()>,
    subscriptions: HashMap<u64, AbortHandle>,
    last_subscription: u64,
    /// Each subscription has room for one, so that none waits for another.
    notices: SelectAll<BoxStream<'static, (u64, Leased)>>,
}

impl Conversation {
    async fn run(peer: Peer, socket: &mut WebSocket) -> Result<(), End> {
        let (calls, feeds, subscriptions, notices) = Default::default();
        let mut this = Conversation { peer, calls, feeds, subscriptions, last_subscription: 0, notices };
        let mut reading = true;
        // A client that has closed its sending half still gets the answers to its calls.
        while reading || !this.calls.is_empty() {
            let mut responses = Vec::new();
            tokio::select! {
                Some(first) = this.calls.join_next() => {
                    let more = std::iter::from_fn(|| this.calls.try_join_next()).take(MAX_GROUP);
                    responses.extend([first].into_iter().chain(more).flatten().flatten());
                }
                Some((number, notice)) = this.notices.next() => {
                    responses.extend(this.subscriptions.contains_key(&number).then_some(notice));
                }
                () = async { sleep(PROBE_EVERY).await }, if !reading => socket.probe().await?,
                first = socket.receive(), if reading => match this.take(socket, first, &mut responses).await {
                    Err(End::Finished) => reading = false,
                    taken => taken?,
                }
            }
            socket.send(responses).await?;
        }
        Ok(())
    }

    /// Starts `first` and whatever has arrived behind it. Adds the responses that are ready at once.
    async fn take(
        &mut self,
        socket: &mut WebSocket,
        first: Result<Incoming, End>,
        responses: &mut Vec<Leased>,
    ) -> Result<(), End> {
        let (mut messages, mut incoming) = (Vec::new(), first);
        for count in 1.. {
            match &mut incoming {
                Ok(Incoming::Message(text)) => {
                    let message = Message::parse(&self.peer, &std::mem::take(text));
                    match self.manage(&message) {
                        Some(result) => {
                            responses.extend(respond(&self.peer, message.requests[0].id.as_deref(), result));
                        }
                        None => messages.push(message),
                    }
                }
                Ok(Incoming::Control) | Err(_) => break,
            }
            if count == MAX_GROUP || messages.last().is_some_and(|last| last.batch) {
                break;
            }
            let Some(next) = socket.receive().now_or_never() else { break };
            incoming = next;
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
        incoming.map(drop)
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
                let (notify, mut notices) = mpsc::channel(1);
                self.notices.push(poll_fn(move |context| notices.poll_recv(context)).boxed());
                let feed = subscription::feed(self.peer.clone(), number, *asked, notify);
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
