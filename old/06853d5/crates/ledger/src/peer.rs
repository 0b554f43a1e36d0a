//! What replicas ask of each other, and how they answer.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use openraft::raft::{AppendEntriesRequest, StreamAppendError, VoteRequest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewater_ledger_client::{
    Gate,
    link::{Link, invalid},
};
use tidewater_rules::{Schedule, SecretKey};
use tokio::time::timeout;

use crate::{
    archive::{Key, PieceId},
    raft::{Snapshot, SnapshotMeta, Types, Vote, rejoin::Standing},
    replica::Shared,
    secure::{Handshake, SecureLink},
};

const PATIENCE: Duration = Duration::from_millis(1_500);
/// The longest that a call may take, even while the other end shows that it is alive.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_IDLE_LINKS: usize = 24;

/// The answer to each is `Result<T, String>`, with the `T` that is named here.
#[derive(Serialize, Deserialize)]
pub enum Message {
    /// [`Pulse`].
    Ping,
    /// [`Standing`], once it is on disk.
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
}

#[derive(Serialize, Deserialize)]
pub struct Pulse {
    pub wall_ms: u64,
    pub ledger_ms: Option<u64>,
    /// The sender's own mark.
    pub mark: u64,
}

pub struct Peers {
    base: Schedule,
    key: SecretKey,
    me: usize,
    gate: Option<Arc<dyn Gate>>,
    idle: Vec<Mutex<Vec<SecureLink>>>,
}

impl Peers {
    pub fn new(base: Schedule, key: SecretKey, me: usize, gate: Option<Arc<dyn Gate>>) -> Peers {
        Peers { idle: base.genesis().ledger.iter().map(|_| Mutex::default()).collect(), base, key, me, gate }
    }

    pub fn others(&self) -> impl Iterator<Item = usize> + use<> {
        let me = self.me;
        (0..self.idle.len()).filter(move |&replica| replica != me)
    }

    async fn link(&self, replica: usize) -> io::Result<SecureLink> {
        if let Some(link) = std::iter::from_fn(|| self.idle[replica].lock().pop()).find(|idle| idle.link.is_reusable())
        {
            return Ok(link);
        }
        let replica = &self.base.genesis().ledger[replica];
        let mut link = Link::connect(&replica.address, PATIENCE).await?;
        link.set_gate(self.gate.clone(), Some(replica.key));
        Handshake { chain: self.base.chain(), key: &self.key, peer: replica.key }.dial(link).await
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        replica: usize,
        message: &Message,
        body: &[u8],
    ) -> io::Result<(T, Bytes)> {
        let mut link = self.link(replica).await?;
        link.send(&postcard::to_stdvec(message).map_err(invalid)?, body).await?;
        let (head, body) = timeout(CALL_TIMEOUT, link.receive(PATIENCE)).await??;
        let mut idle = self.idle[replica].lock();
        if idle.len() < MAX_IDLE_LINKS {
            idle.push(link);
        }
        let answer: Result<T, String> = postcard::from_bytes(&head).map_err(invalid)?;
        Ok((answer.map_err(io::Error::other)?, body))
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
pub async fn serve(shared: Arc<Shared>, mut link: SecureLink) -> io::Result<()> {
    link.link.patience = PATIENCE;
    loop {
        let (head, body) = link.receive(IDLE_TIMEOUT).await?;
        let message = postcard::from_bytes(&head).map_err(invalid)?;
        let (head, body) = match link.link.busy(answer(&shared, message, body)).await? {
            Ok(answer) => answer,
            Err(error) => (postcard::to_stdvec(&Err::<(), _>(error.to_string())).map_err(invalid)?, Bytes::new()),
        };
        link.send(&head, &body).await?;
    }
}

fn reply(value: impl Serialize) -> io::Result<(Vec<u8>, Bytes)> {
    Ok((postcard::to_stdvec(&Ok::<_, String>(value)).map_err(invalid)?, Bytes::new()))
}

async fn answer(shared: &Shared, message: Message, body: Bytes) -> io::Result<(Vec<u8>, Bytes)> {
    let raft = || shared.raft().ok_or_else(|| io::Error::other("it has not rejoined yet"));
    match message {
        Message::Ping => reply(shared.pulse()),
        Message::Stand => {
            let standing: Standing = shared.standing();
            // A floor that only ever existed in this replica's memory could never be reached.
            shared.journal.write(|_| None).await?;
            reply(standing)
        }
        Message::Append(request) => {
            reply(raft()?.append_entries(request).await.map_err(io::Error::other)?.map_err(StreamAppendError::from))
        }
        Message::Vote { request, trial } => {
            let raft = raft()?;
            if request.last_log_id < shared.journal.image().floor {
                return Err(io::Error::other("the candidate's log ends below the floor"));
            }
            let answer = if trial { raft.pre_vote(request).await } else { raft.vote(request).await };
            reply(answer.map_err(io::Error::other)?)
        }
        Message::Snapshot(vote, meta) => {
            let answer = raft()?.install_full_snapshot(vote, Snapshot { meta, snapshot: body }).await;
            reply(answer.map_err(io::Error::other)?)
        }
        Message::Store(id) => reply(shared.archive.store(Key::Piece(id), body).await?),
        Message::Fetch(key) => Ok((reply(())?.0, shared.archive.load(key).await.ok_or(io::ErrorKind::NotFound)?)),
        Message::Endorse(height) => {
            let mut state = shared.views.state.subscribe();
            let applied = timeout(PATIENCE, state.wait_for(|state| state.inbox.height() >= height)).await?;
            let unsigned =
                applied.ok().and_then(|s| s.unsigned.iter().find(|u| u.sealed.block.height == height).cloned());
            reply(unsigned.ok_or(io::ErrorKind::NotFound)?.endorse(shared.base.chain(), &shared.key))
        }
    }
}
