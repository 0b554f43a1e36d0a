//! A subscription to the log that outlives its connections.

use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use serde::Deserialize;
use tidewater_rules::Level;
use tokio::{net::TcpStream, time::timeout};
use tokio_tungstenite::{
    WebSocketStream, client_async_with_config,
    tungstenite::{Message, protocol::WebSocketConfig},
};

use crate::{
    Client, Error, Rpc, Update,
    cursor::{Cursor, Step},
    rpc::{CALL_TIME, MAX_RESPONSE_BYTES, encode_call},
    wire::{Notice, Notification, Page, RpcError, Subscribe},
};

/// How many seconds in a row a node may say that it is not ready and has nothing new.
const MAX_STALE_NOTICES: u32 = 3;
const PAUSE: Duration = Duration::from_millis(250);

#[derive(Deserialize)]
struct Incoming {
    params: Option<Notification>,
    error: Option<RpcError>,
}

struct Connection {
    socket: WebSocketStream<TcpStream>,
    stale_notices: u32,
    /// Received and not yet verified, so that a cancelled call loses nothing.
    page: Option<Page>,
}

/// Gives each entry once and in order, verified, whichever nodes fail on the way.
pub struct Subscription {
    client: Client,
    level: Level,
    cursor: Cursor,
    connection: Option<(usize, Rpc, Connection)>,
    /// Nodes that have failed since the last sign of life.
    failures: usize,
}

impl Subscription {
    pub(crate) fn new(client: Client, from: u64, level: Level) -> Subscription {
        Subscription { client, level, cursor: Cursor::new(from), connection: None, failures: 0 }
    }

    /// Waits for the next update. Safe to cancel.
    ///
    /// An error means that every node has failed in turn. Calling again carries on from the same place.
    pub async fn next(&mut self) -> Result<Update, Error> {
        loop {
            if let Some(update) = self.cursor.pop() {
                return Ok(update);
            }
            if self.failures >= self.client.round().count() {
                tokio::time::sleep(PAUSE).await;
                self.failures = 0;
            }
            let (place, node) = match &self.connection {
                Some((place, node, _)) => (*place, node.clone()),
                None => self.client.round().next().expect("a client has at least one node"),
            };
            if let Err(error) = self.step(place, &node).await {
                self.connection = None;
                self.client.leave(place);
                self.failures += 1;
                if self.failures >= self.client.round().count() {
                    return Err(error);
                }
            }
        }
    }

    async fn step(&mut self, place: usize, node: &Rpc) -> Result<(), Error> {
        let Some((_, _, connection)) = &mut self.connection else {
            let subscribe = Subscribe { index: self.cursor.resume(), level: self.level };
            let socket =
                timeout(CALL_TIME, connect(node, subscribe)).await.map_err(|error| node.no_answer(error))??;
            self.connection = Some((place, node.clone(), Connection { socket, stale_notices: 0, page: None }));
            return Ok(());
        };
        if let Some(page) = &connection.page {
            page.answers(self.cursor.expected(), self.level)?;
            self.client.verify(page).await?;
            let step = self.cursor.accept(page)?;
            (connection.page, connection.stale_notices, self.failures) = (None, 0, 0);
            if step == Step::Resubscribe {
                self.connection = None;
            }
            return Ok(());
        }
        let message = timeout(CALL_TIME, connection.socket.next()).await.map_err(|_| node.no_answer("it is silent"))?;
        let message = message.ok_or_else(|| node.no_answer("it has closed the connection"))?;
        let Message::Text(text) = message.map_err(|error| node.no_answer(error))? else { return Ok(()) };
        let incoming: Incoming = serde_json::from_str(&text).map_err(|error| node.no_answer(error))?;
        match incoming.params.map(|notification| notification.result).or(incoming.error.map(Notice::Error)) {
            Some(Notice::Page(page)) => connection.page = Some(page),
            Some(Notice::Rewind(index)) => self.cursor.expect(index)?,
            // The node lacks the last fragment delivered, so a shorter history may have replaced it.
            Some(Notice::Idle { ready: true }) if self.cursor.step_back() => {
                self.connection = None;
                return Ok(());
            }
            Some(Notice::Idle { ready: true }) => (connection.stale_notices, self.failures) = (0, 0),
            Some(Notice::Idle { ready: false }) => connection.stale_notices += 1,
            Some(Notice::Error(error)) => return Err(error.into()),
            None => {}
        }
        if connection.stale_notices >= MAX_STALE_NOTICES { Err(node.no_answer("it has fallen behind")) } else { Ok(()) }
    }
}

async fn connect(node: &Rpc, subscribe: Subscribe) -> Result<WebSocketStream<TcpStream>, Error> {
    let unreachable = |error: std::io::Error| Error::Unreachable { url: node.url(), why: error.to_string() };
    let socket = node.address.connect().await.map_err(unreachable)?;
    let url = format!("ws://{}{}/", node.address.authority, node.address.prefix);
    let config = WebSocketConfig::default().max_frame_size(Some(MAX_RESPONSE_BYTES));
    let (mut socket, _) = client_async_with_config(url, socket, Some(config)).await.map_err(|e| node.no_answer(e))?;
    let call = Message::text(encode_call("tw_subscribe", subscribe)?);
    socket.send(call).await.map_err(|error| node.no_answer(error))?;
    Ok(socket)
}
