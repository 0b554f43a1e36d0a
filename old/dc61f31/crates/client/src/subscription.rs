//! A subscription to the log that outlives its connections.

use std::{pin::Pin, sync::atomic::Ordering::Relaxed, time::Duration};

use futures_util::{FutureExt, SinkExt, StreamExt, future::BoxFuture};
use serde::Deserialize;
use tidewater_rules::{Header, Level};
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep_until, timeout},
};
use tokio_io_timeout::TimeoutReader;
use tokio_tungstenite::{
    WebSocketStream, client_async_with_config,
    tungstenite::{self, Message, client::IntoClientRequest, protocol::WebSocketConfig},
};
use tokio_util::io::InspectReader;

use crate::{
    Client, Error, Rpc, Update,
    address::{Socket, dropped_upgrade},
    rivals::{Rivals, Wanted},
    rpc::{CALL_TIME, MAX_RESPONSE_BYTES, encode_call},
    trail::{Fit, Trail},
    wire::{Notice, Notification, Page, RpcError, Subscribe},
};

/// How many seconds in a row a node may say that it is not ready and has nothing new.
const MAX_STALE_NOTICES: u32 = 3;
const PAUSE: Duration = Duration::from_millis(250);
/// The time between two looks at the final log. A checkpoint comes about once a second.
const AUDIT_EVERY: Duration = Duration::from_millis(500);
/// After this long with nothing new, or nothing newly final, another node is asked whether there is more.
const QUIET: Duration = Duration::from_secs(3);
/// For this long, nodes on another branch are no failure: the final log may be about to say which one has lost.
const BRANCH_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
struct Incoming {
    params: Option<Notification>,
    error: Option<RpcError>,
}

type Tally = Box<dyn FnMut(&[u8]) + Send + Sync>;
type WebSocket = WebSocketStream<Pin<Box<TimeoutReader<InspectReader<Socket, Tally>>>>>;

struct Connection {
    socket: WebSocket,
    stale_notices: u32,
}

/// Where a subscription stands: its next index, and its first fragment that is not known to be final.
type Standing = (u64, Option<Header>);

/// Gives each entry once and in order, verified, whichever nodes fail or lie on the way.
pub struct Subscription {
    /// The wait for the next update. It outlives a cancelled call, or frequent ones would never let an audit finish.
    waiting: BoxFuture<'static, (Reader, Result<Update, Error>)>,
}

impl Subscription {
    pub(crate) fn new(client: Client, from: u64, level: Level) -> Subscription {
        Subscription { waiting: Reader::new(client, from, level).next().boxed() }
    }

    /// Waits for the next update. Safe to cancel.
    ///
    /// An error means that every node has failed in turn. Calling again carries on from the same place.
    pub async fn next(&mut self) -> Result<Update, Error> {
        let (reader, update) = (&mut self.waiting).await;
        self.waiting = reader.next().boxed();
        update
    }
}

struct Reader {
    client: Client,
    level: Level,
    trail: Trail,
    /// The nodes, the one in use first.
    nodes: Vec<(usize, Rpc)>,
    connection: Option<Connection>,
    /// Received from the node in use, and not yet delivered.
    page: Option<Page>,
    rivals: Rivals,
    /// Nodes that have failed since the last sign of life.
    failures: usize,
    connect_at: Instant,
    audit_at: Instant,
    apart_since: Option<Instant>,
    /// Where it stood at the last of the looks that come every [`QUIET`].
    look: (Instant, Standing),
    /// How many second opinions have been asked for, and the open one, which names a node that has more.
    opinions: usize,
    opinion: Option<JoinHandle<Option<usize>>>,
}

impl Reader {
    fn new(client: Client, from: u64, level: Level) -> Reader {
        let now = Instant::now();
        Reader {
            nodes: client.round().collect(),
            rivals: Rivals::new(client.round().count()),
            client,
            level,
            trail: Trail::new(from),
            connection: None,
            page: None,
            failures: 0,
            connect_at: now,
            audit_at: now,
            apart_since: None,
            look: (now, (from, None)),
            opinions: 0,
            opinion: None,
        }
    }

    async fn next(mut self) -> (Reader, Result<Update, Error>) {
        loop {
            if let Some(update) = self.trail.pop() {
                return (self, Ok(update));
            }
            self.seek_second_opinion();
            let (place, node) = self.nodes[0].clone();
            if let Err(error) = self.raced_step(place, &node).await {
                self.client.leave(place);
                self.turn_by(1);
                self.failures += 1;
                if self.failures >= self.nodes.len() {
                    (self.failures, self.connect_at) = (0, Instant::now() + PAUSE);
                    return (self, Err(error));
                }
            }
        }
    }

    /// A step that ends early if another node proves more.
    async fn raced_step(&mut self, place: usize, node: &Rpc) -> Result<(), Error> {
        let open = self.trail.first_open().map(|open| open.first_index);
        let (began, wanted) = (Instant::now(), Wanted { index: self.trail.next(), level: self.level, open });
        let race = self.rivals.race(self.client.clone(), (place, node.clone()), wanted);
        tokio::select! {
            biased;
            stepped = self.step(node) => {
                let note = if stepped.is_ok() { Rivals::kept_up } else { Rivals::failed };
                note(&mut self.rivals, began.elapsed(), Instant::now());
                return stepped;
            }
            lead = race => {
                self.turn_by(self.nodes.iter().position(|(place, _)| *place == lead.place).unwrap_or(0));
                self.page = lead.page.filter(|_| self.trail.next() == wanted.index);
            }
        }
        Ok(())
    }

    fn disconnect(&mut self) {
        (self.connection, self.page) = (None, None);
    }

    /// Moves to a later node, which is audited at once, since the last one may have hidden the final log.
    fn turn_by(&mut self, nodes: usize) {
        self.nodes.rotate_left(nodes);
        self.disconnect();
        self.audit_at = Instant::now();
    }

    /// A node that says that all is quiet may be cut off, or lie. Another gets its turn if it can prove that.
    fn seek_second_opinion(&mut self) {
        if self.page.is_some() {
            return;
        }
        let (now, (_, before)) = ((self.trail.next(), self.trail.first_open()), self.look);
        let (next, open) = ((now.0 == before.0).then_some(now.0), now.1.filter(|_| now.1 == before.1));
        let is_stuck = next.is_some() || open.is_some();
        let opinion = self.opinion.take_if(|task| task.is_finished()).filter(|_| is_stuck);
        let ahead = opinion.and_then(|task| task.now_or_never()?.ok()?);
        if let Some(ahead) = self.nodes.iter().position(|(place, _)| Some(*place) == ahead).filter(|ahead| *ahead > 0) {
            self.turn_by(ahead);
        }
        if self.look.0.elapsed() < QUIET || self.opinion.is_some() {
            return;
        }
        self.look = (Instant::now(), now);
        if self.nodes.len() > 1 && is_stuck {
            let (place, node) = self.nodes[1 + self.opinions % (self.nodes.len() - 1)].clone();
            let has_more = has_more(self.client.clone(), node, next.map(|next| (next, self.level)), open);
            self.opinions += 1;
            self.opinion = Some(tokio::spawn(async move { has_more.await.ok()?.then_some(place) }));
        }
    }

    async fn step(&mut self, node: &Rpc) -> Result<(), Error> {
        if self.trail.first_open().is_some() && Instant::now() >= self.audit_at {
            let audited = self.audit(node).await;
            self.audit_at = Instant::now() + AUDIT_EVERY;
            return match audited {
                // A node at its limit slows a subscription down, and does not end it.
                Err(Error::Rpc(error)) if error.data.retry_after_ms.is_some() => Ok(()),
                other => other,
            };
        }
        if self.page.is_some() {
            return self.take_page(node).await;
        }
        let Some(connection) = &mut self.connection else {
            sleep_until(self.connect_at).await;
            let subscribe = Subscribe { index: self.trail.next(), level: self.level, linked: true };
            let socket =
                timeout(CALL_TIME, connect(node, subscribe)).await.map_err(|error| node.no_answer(error))??;
            self.connection = Some(Connection { socket, stale_notices: 0 });
            return Ok(());
        };
        let size = |message: &Option<Result<Message, _>>| message.iter().flatten().map(Message::len).sum();
        let message = node.allowance.spend(connection.socket.next(), size).await.ok_or_else(|| node.too_slow())?;
        let message = message.ok_or_else(|| node.no_answer("it has closed the connection"))?;
        let Message::Text(text) = message.map_err(|error| node.no_answer(error))? else { return Ok(()) };
        let incoming: Incoming = serde_json::from_str(&text).map_err(|error| node.no_answer(error))?;
        match incoming.params.map(|notification| notification.result).or(incoming.error.map(Notice::Error)) {
            Some(Notice::Page(page)) => self.page = Some(page),
            Some(Notice::Rewind(_)) => return self.part(node),
            Some(Notice::Idle { ready: true, .. }) => (connection.stale_notices, self.failures) = (0, 0),
            Some(Notice::Idle { ready: false, .. }) => connection.stale_notices += 1,
            Some(Notice::Error(error)) => return Err(error.into()),
            None => {}
        }
        if connection.stale_notices >= MAX_STALE_NOTICES { Err(node.no_answer("it has fallen behind")) } else { Ok(()) }
    }

    /// Compares the trail with the node's final log.
    async fn audit(&mut self, node: &Rpc) -> Result<(), Error> {
        let (lengths, next) = (node.lengths(Level::Saved, 0, Duration::ZERO).await?, self.trail.next());
        self.audit_below(node, lengths.finalized).await?;
        if let Some(first) = self.trail.first_open().filter(|_| lengths.saved < next)
            && self.client.is_outrun(node, first).await?
        {
            self.trail.rewind();
            self.disconnect();
        }
        Ok(())
    }

    async fn audit_below(&mut self, node: &Rpc, final_length: u64) -> Result<(), Error> {
        let next = self.trail.next();
        while self.client.audit(node, &mut self.trail, final_length).await? {}
        if self.trail.next() != next {
            self.disconnect();
        }
        Ok(())
    }

    async fn take_page(&mut self, node: &Rpc) -> Result<(), Error> {
        let Some(page) = &self.page else { return Ok(()) };
        page.answers(self.trail.next(), self.level)?;
        self.client.verify(page).await?;
        let is_final = page.level() >= Level::Final;
        if is_final && self.trail.first_open().is_some() {
            return self.audit_below(node, u64::MAX).await;
        }
        match self.trail.fit(page) {
            Fit::Continues => {}
            Fit::Loose => {
                self.audit(node).await?;
                return if self.trail.first_open().is_some() { self.part(node) } else { Ok(()) };
            }
            Fit::Apart => return self.part(node),
        }
        if self.trail.is_full() {
            return Err(node.no_answer("too much of its log is not final"));
        }
        self.trail.extend(page);
        if let Some(connection) = &mut self.connection {
            connection.stale_notices = 0;
        }
        (self.page, self.failures, self.apart_since) = (None, 0, None);
        Ok(())
    }

    /// The node's log is not the one delivered. Only the final log can say which has lost, and the next audit asks it.
    fn part(&mut self, node: &Rpc) -> Result<(), Error> {
        self.connect_at = Instant::now() + PAUSE;
        if self.apart_since.get_or_insert_with(Instant::now).elapsed() > BRANCH_PATIENCE {
            return Err(node.no_answer("its log is on another branch"));
        }
        self.turn_by(1);
        Ok(())
    }
}

/// Whether the node proves that there is an entry at `next`, or that the final log has decided on `open`.
async fn has_more(client: Client, node: Rpc, next: Option<(u64, Level)>, open: Option<Header>) -> Result<bool, Error> {
    for (index, level) in next.into_iter().chain(open.map(|open| (open.first_index, Level::Final))) {
        if client.promise_from(&node, index, level, Duration::ZERO).await?.is_some() {
            return Ok(true);
        }
    }
    match open {
        Some(open) => client.is_outrun(&node, open).await,
        None => Ok(false),
    }
}

async fn connect(node: &Rpc, subscribe: Subscribe) -> Result<WebSocket, Error> {
    let unreachable = |error: std::io::Error| Error::Unreachable { url: node.url(), why: error.to_string() };
    let received = node.received.clone();
    let tally: Tally = Box::new(move |bytes| _ = received.fetch_add(bytes.len(), Relaxed));
    let mut socket = TimeoutReader::new(InspectReader::new(node.address.connect().await.map_err(unreachable)?, tally));
    socket.set_timeout(Some(CALL_TIME));
    let url = format!("ws://{}{}/", node.address.authority, node.address.prefix);
    let config = WebSocketConfig::default().max_frame_size(Some(MAX_RESPONSE_BYTES));
    let mut request = url.into_client_request().map_err(|error| node.no_answer(error))?;
    node.address.add_credentials(&mut request)?;
    let explain = |error| match error {
        tungstenite::Error::Http(page) if page.status().is_success() => node.no_answer(dropped_upgrade("WebSocket")),
        other => node.no_answer(other),
    };
    let (mut socket, _) = client_async_with_config(request, Box::pin(socket), Some(config)).await.map_err(explain)?;
    let call = Message::text(encode_call("tw_subscribe", subscribe)?);
    socket.send(call).await.map_err(|error| node.no_answer(error))?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use tidewater_rules::Backing;

    use super::*;

    /// The node in use after an opinion for the second one has come in, and whether a page is still there.
    async fn after_an_opinion(meanwhile: impl FnOnce(&mut Reader)) -> (usize, bool) {
        let genesis = serde_json::from_str(include_str!("../../../vectors/genesis.json")).unwrap();
        let client = Client::new(genesis, ["http://a.invalid", "http://b.invalid"]).unwrap();
        let (mut reader, opinion) = (Reader::new(client, 0, Level::Final), tokio::spawn(async { Some(1) }));
        while !opinion.is_finished() {
            tokio::task::yield_now().await;
        }
        reader.opinion = Some(opinion);
        meanwhile(&mut reader);
        reader.seek_second_opinion();
        (reader.nodes[0].0, reader.page.is_some())
    }

    #[tokio::test(start_paused = true)]
    async fn a_second_opinion_moves_only_a_reader_that_has_had_nothing_since() {
        let page = Page { fragments: Vec::new(), backing: Backing::None };
        assert_eq!(after_an_opinion(|_| {}).await, (1, false));
        assert_eq!(after_an_opinion(|reader| reader.page = Some(page)).await, (0, true));
        assert_eq!(after_an_opinion(|reader| reader.trail = Trail::new(5)).await, (0, false));
    }
}
