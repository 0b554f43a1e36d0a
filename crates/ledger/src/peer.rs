//! What replicas ask of each other, and how they answer.

use std::{fmt, io, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use openraft::raft::{AppendEntriesRequest, StreamAppendError, VoteRequest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewater_ledger_client::{
    Gate,
    link::{BULK_PATIENCE, Lengths, Link, invalid},
    quic::{Dial, Dialer, Line},
    wire::Hello,
};
use tidewater_names::Names;
use tidewater_rules::{Position, PublicKey, Schedule, SecretKey, encode};
use tokio::time::timeout;

use crate::{
    files::{Key, PieceId},
    history::floor_for_others,
    raft::{Snapshot, SnapshotMeta, Types, Vote},
    replica::Shared,
};

const PATIENCE: Duration = Duration::from_millis(1_500);
/// The longest that a small call may take, even while the other end shows that it is alive.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A message has a second more for each so many bytes, which the other end confirms as they arrive.
const LEAST_BYTES_PER_S: u64 = 2_000;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_IDLE_LINKS: usize = 24;
/// A head can be a run of Raft entries, and a body a snapshot.
const LIMIT: Lengths = Lengths { head: 64 << 20, body: 1 << 30 };

/// The answer to each is `Result<T, String>`, with the `T` that is named here. A kind that only a later release knows gets an error.
#[derive(Serialize, Deserialize)]
pub enum Message {
    /// [`Pulse`]. Both have the sender's [`Word`](crate::raft::contact::Word) as body.
    Ping,
    /// Its [`Standing`](crate::raft::rejoin::Standing), with [`Peers::process`] as body.
    Stand,
    /// Raft's.
    Append(AppendEntriesRequest<Types>),
    Vote {
        request: VoteRequest<Types>,
        trial: bool,
    },
    /// With the state as body.
    Snapshot(Vote, SnapshotMeta),
    /// Nothing, once the body is synced.
    Store(PieceId),
    /// Nothing, with the file as body.
    Fetch(Key),
    /// The signatures on a committed block and its epochs.
    Endorse(u64),
    /// Nothing, with the journal's [`Image`](crate::raft::image::Image) as body.
    Image,
    /// Nothing. It names its sender, and has padding as body.
    Probe(usize),
    /// The ids of the synced pieces that begin after this position.
    PiecesAfter(Position),
    /// The leader's [`Standing`](crate::raft::rejoin::Standing), once it has committed a new entry.
    Fence,
    /// Nothing, with the [`Mark`](crate::history::Mark) from which a new disk may start as body.
    Floor,
    /// The [`Wait`](crate::Wait), which is over if this is its id. Only the replica's own operator may ask.
    Waive(Option<String>),
    /// The same as `Fence`, passed on to the leader. The standing is the asked replica's, once it has the entry.
    FenceFor {
        starter: usize,
        leader: usize,
    },
    /// Its [`Evidence`](crate::raft::seen::Evidence) of blocks that exist elsewhere.
    Seen,
    /// Nothing, once it is not sending this piece to the caller.
    AwaitPiece(PieceId),
}

#[derive(Serialize, Deserialize)]
pub struct Pulse {
    pub wall_ms: u64,
    pub ledger_ms: Option<u64>,
}

/// The error that another replica has answered with, unlike a failure to reach it.
#[derive(Debug)]
struct Refusal(String);

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl std::error::Error for Refusal {}

pub fn is_refusal(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<Refusal>())
}

pub struct Peers {
    /// A random number, by which the others notice a restart.
    pub process: u64,
    hello: Vec<u8>,
    me: usize,
    ways: Vec<Way>,
}

struct Way {
    dial: Dial,
    dialer: Dialer,
    idle: Mutex<Vec<Link>>,
}

impl Peers {
    pub fn new(base: Schedule, key: SecretKey, me: usize, gate: Option<Arc<dyn Gate>>, names: Names) -> Peers {
        let way = |replica| {
            let dial = Dial::new(replica, names.clone(), gate.clone());
            let dial = Dial { key: Some(key.clone()), line: Line::measured(), ..dial };
            Way { dial, dialer: Dialer::default(), idle: Mutex::default() }
        };
        let hello = encode(&Hello { is_peer: true, ..Hello::new(base.chain(), Some(key.public())) });
        Peers { process: rand::random(), hello, me, ways: base.genesis().ledger.iter().map(way).collect() }
    }

    /// Calls a replica elsewhere than the genesis says.
    pub fn set_address(&mut self, replica: usize, address: SocketAddr) {
        self.ways[replica].dial.replica.address = address.to_string();
    }

    pub fn others(&self) -> impl Iterator<Item = usize> + use<> {
        let me = self.me;
        (0..self.ways.len()).filter(move |&replica| replica != me)
    }

    pub fn dial(&self, replica: usize) -> &Dial {
        &self.ways[replica].dial
    }

    pub fn usual_trip(&self, replica: usize) -> Duration {
        self.ways.get(replica).map_or(Duration::ZERO, |way| way.dial.line.usual_trip())
    }

    /// The [`Line::repair_time`] of the way to a replica.
    pub fn repair_time(&self, replica: usize) -> Duration {
        self.ways.get(replica).map_or(Duration::ZERO, |way| way.dial.line.repair_time())
    }

    pub fn longest_repair_time(&self) -> Duration {
        self.others().map(|replica| self.repair_time(replica)).max().unwrap_or_default()
    }

    async fn link(&self, replica: usize) -> io::Result<Link> {
        let Way { dial, dialer, idle } = &self.ways[replica];
        match std::iter::from_fn(|| idle.lock().pop()).find_map(|mut link| link.is_reusable().then_some(link)) {
            Some(link) => Ok(link),
            None => self.greet(dialer.link(dial, PATIENCE).await?).await,
        }
    }

    async fn greet(&self, mut link: Link) -> io::Result<Link> {
        link.send(&self.hello, &[]).await.map(|()| link)
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        replica: usize,
        message: &Message,
        body: &[u8],
    ) -> io::Result<(T, Bytes)> {
        self.call_within(CALL_TIMEOUT, replica, message, body).await
    }

    /// The other end has `limit` to begin its answer, counted from when the message has been sent.
    pub async fn call_within<T: DeserializeOwned>(
        &self,
        limit: Duration,
        replica: usize,
        message: &Message,
        body: &[u8],
    ) -> io::Result<(T, Bytes)> {
        let mut link = self.link(replica).await?;
        let head = postcard::to_stdvec(message).map_err(invalid)?;
        let way = Duration::from_secs((head.len() + body.len()) as u64 / LEAST_BYTES_PER_S);
        let more = |silence: Duration| (silence + way).min(BULK_PATIENCE);
        (link.max_busy, link.patience) = (limit.saturating_add(way), more(PATIENCE));
        link.send(&head, body).await?;
        // An answer that has begun may be a file, and takes as long as the line needs.
        if matches!(message, Message::Fetch(_) | Message::Image) {
            link.patience = BULK_PATIENCE;
        }
        let (head, body) = link.receive(more(PATIENCE.min(limit)), LIMIT).await?;
        let mut idle = self.ways[replica].idle.lock();
        if idle.len() < MAX_IDLE_LINKS {
            idle.push(link);
        }
        let answer: Result<T, String> = postcard::from_bytes(&head).map_err(invalid)?;
        Ok((answer.map_err(|why| io::Error::other(Refusal(why)))?, body))
    }

    /// Delivers a message on a connection of its own. One that exists may work when a new one would not.
    pub async fn call_anew(&self, replica: usize, message: &Message, body: &[u8]) -> io::Result<()> {
        let mut link = self.greet(self.dial(replica).link(PATIENCE).await?).await?;
        link.send(&postcard::to_stdvec(message).map_err(invalid)?, body).await?;
        link.receive(CALL_TIMEOUT, LIMIT).await.map(drop)
    }

    /// Asks all the others at once, and gives the answers as they come.
    pub fn ask_all<T: DeserializeOwned>(
        &self,
        message: &Message,
    ) -> impl futures_util::Stream<Item = (usize, T)> + Unpin {
        let ask = |replica| async move { Some((replica, self.call(replica, message, &[]).await.ok()?.0)) };
        self.others().map(ask).collect::<FuturesUnordered<_>>().filter_map(std::future::ready)
    }
}

/// Answers a replica that has proved who it is.
pub async fn serve(shared: Arc<Shared>, mut link: Link, peer: PublicKey) -> io::Result<()> {
    link.patience = BULK_PATIENCE;
    loop {
        let (head, body) = link.receive_telling(IDLE_TIMEOUT, LIMIT).await?;
        let message = postcard::from_bytes(&head).map_err(|_| invalid("it does not know that message"));
        if matches!(message, Ok(Message::Stand)) {
            link.busy(shared.note_start(&peer)).await?;
        }
        let (head, body) = match link.busy(async { answer(&shared, peer, message?, body).await }).await? {
            Ok(answer) => answer,
            Err(error) => (postcard::to_stdvec(&Err::<(), _>(error.to_string())).map_err(invalid)?, Bytes::new()),
        };
        link.send(&head, &body).await?;
    }
}

fn reply(value: impl Serialize) -> io::Result<(Vec<u8>, Bytes)> {
    Ok((postcard::to_stdvec(&Ok::<_, String>(value)).map_err(invalid)?, Bytes::new()))
}

fn reply_in_body(value: impl Serialize) -> io::Result<(Vec<u8>, Bytes)> {
    Ok((reply(())?.0, postcard::to_stdvec(&value).map_err(invalid)?.into()))
}

async fn answer(shared: &Shared, peer: PublicKey, message: Message, body: Bytes) -> io::Result<(Vec<u8>, Bytes)> {
    let raft = || shared.raft().ok_or_else(|| io::Error::other("it has not rejoined yet"));
    match message {
        Message::Ping => {
            shared.hear_word(&body);
            Ok((reply(shared.pulse())?.0, shared.word().into()))
        }
        Message::Probe(from) => {
            shared.contacts.lock().note_probe_by(from, shared.fresh_until(from));
            reply(())
        }
        Message::Stand => Ok((reply(shared.standing())?.0, encode(&shared.peers.process).into())),
        Message::Seen => reply(shared.seen.evidence(shared.me)),
        Message::Waive(id) if peer == shared.key.public() => reply(shared.waivers.ask(id).await?),
        Message::Waive(_) => Err(invalid("only a replica's own key can end its wait")),
        Message::Fence => reply(shared.fence().await?),
        Message::FenceFor { starter, leader } => reply(shared.fence_for(starter, leader).await?),
        Message::Floor => {
            Ok((reply(())?.0, encode(&floor_for_others(shared).await.ok_or(io::ErrorKind::NotFound)?).into()))
        }
        Message::Image => {
            let image = shared.journal.image().clone();
            reply_in_body(image)
        }
        Message::Append(request) => {
            let answer = raft()?.append_entries(request).await.map_err(io::Error::other)?;
            shared.journal.vote_is_synced().await?;
            reply(answer.map_err(StreamAppendError::from))
        }
        Message::Vote { request, trial: true } => {
            let raft = raft()?;
            if !shared.silence(&raft).is_too_long() {
                return Err(io::Error::other("it has a leader, or is electing one"));
            }
            shared.end_lease(&raft).await;
            reply(raft.pre_vote(request).await.map_err(io::Error::other)?)
        }
        Message::Vote { request, trial: false } => {
            shared.end_lease(&raft()?).await;
            let answer = raft()?.vote(request).await.map_err(io::Error::other)?;
            shared.journal.vote_is_synced().await?;
            reply(answer)
        }
        Message::Snapshot(vote, meta) => {
            let answer = raft()?.install_full_snapshot(vote, Snapshot { meta, snapshot: body }).await;
            shared.journal.vote_is_synced().await?;
            reply(answer.map_err(io::Error::other)?)
        }
        Message::Store(id) => reply(shared.files.store(Key::Piece(id), body).await?),
        Message::AwaitPiece(id) => {
            shared.until_sent(&peer, id).await;
            reply(())
        }
        Message::PiecesAfter(tip) => reply(shared.pieces_after(tip).await),
        Message::Fetch(key) => Ok((reply(())?.0, shared.file_for_peer(key).await?)),
        Message::Endorse(height) => {
            let mut state = shared.views.state.subscribe();
            let applied = timeout(
                PATIENCE + shared.peers.longest_repair_time(),
                state.wait_for(|state| state.inbox.height() >= height),
            )
            .await?;
            let unsigned =
                applied.ok().and_then(|s| s.unsigned.iter().find(|u| u.sealed.block.height == height).cloned());
            reply(unsigned.ok_or(io::ErrorKind::NotFound)?.endorse(shared.base.chain(), &shared.key))
        }
    }
}
