//! Raft's messages, carried over the links between replicas.

use std::{future::Future, sync::Arc, time::Duration};

use bytes::Bytes;
use openraft::{
    RaftNetworkFactory,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{Backoff, RPCOption, v2::RaftNetworkV2},
    raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, VoteRequest, VoteResponse},
};
use serde::de::DeserializeOwned;

use super::{LEASE_MS, Snapshot, Types, Vote, journal::Journal};
use crate::peer::{Message, Peers};

// Raft sends a replica nothing more while a call to it is out, and leaves it to the network to end a call that is stuck.
// The time that it suggests is a share of the heartbeat interval, which a far replica could never meet. So each call gets
// at least the following.

/// For heartbeats and trial votes. It leaves time to try again before an election. The link adds what a far line needs.
const LEAST_TIME: Duration = Duration::from_millis(LEASE_MS / 3);
/// For what is answered after a sync. A hung disk would otherwise keep each call to it for ever.
const SYNC_TIME: Duration = Duration::from_secs(60);

pub struct Network(pub Arc<Peers>, pub Journal);

pub struct Target {
    peers: Arc<Peers>,
    journal: Journal,
    replica: usize,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Target;

    async fn new_client(&mut self, target: u64, _: &openraft::EmptyNode) -> Target {
        Target { peers: self.0.clone(), journal: self.1.clone(), replica: target as usize }
    }
}

impl Target {
    async fn call<T: DeserializeOwned>(
        &self,
        message: Message,
        body: &[u8],
        option: &RPCOption,
    ) -> Result<T, Unreachable<Types>> {
        let limit = option.soft_ttl().max(match &message {
            // They are answered after a sync, and sending them again would make that no faster.
            Message::Append(request) if !request.entries.is_empty() => SYNC_TIME,
            // It is asked for once, is answered after a sync, and counts for as long as the candidate waits.
            Message::Vote { trial: false, .. } => SYNC_TIME,
            _ => LEAST_TIME,
        });
        let reply = self.peers.call_within(limit, self.replica, &message, body).await;
        reply.map(|(reply, _)| reply).map_err(|error| Unreachable::new(&error))
    }
}

impl RaftNetworkV2<Types> for Target {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let answer: Result<_, StreamAppendError<Types>> = self.call(Message::Append(request), &[], &option).await?;
        Ok(answer.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let answer = self.call(Message::Vote { request, trial: false }, &[], &option).await?;
        // Raft has counted the candidate's own vote already, and this one may make it the leader.
        self.journal.vote_is_synced().await.map_err(|error| Unreachable::new(&error))?;
        Ok(answer)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(Message::Vote { request, trial: true }, &[], &option).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            reply = self.call(Message::Snapshot(vote, snapshot.meta), &snapshot.snapshot, &option) => Ok(reply?),
            closed = cancel => Err(closed.into()),
        }
    }

    fn backoff(&self) -> Option<Backoff> {
        Some(Backoff::new(std::iter::repeat(Duration::from_millis(100))))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_ledger_client::{link::MAX_REQUEST, quic::Listener};
    use tidewater_rules::{Genesis, Member, Replica, Schedule, SecretKey};

    use super::*;

    #[tokio::test]
    async fn a_heartbeat_that_is_stuck_ends_and_makes_way_for_the_next() {
        let key = |n| SecretKey::from_seed([n; 32]);
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &key(2)).unwrap();
        let address = listener.address().unwrap().to_string();
        let replica = |n| Replica { name: format!("{n}"), key: key(n).public(), address: address.clone() };
        let text = String::new;
        let member =
            |id| Member { id, name: text(), key: key(id as u8).public(), zone: text(), address: text(), api: text() };
        let base = Schedule::new(Genesis::new("test", 0, vec![replica(1), replica(2)], (0..8).map(member).collect()));
        let peers = Arc::new(Peers::new(base, key(1), 0, None, Default::default()));
        let stuck_replica = async {
            let wait = Duration::from_secs(60);
            let mut link = listener.accept().await.unwrap().connect().await?.accept(wait).await?;
            for _hello_and_heartbeat in 0..2 {
                link.receive(wait, MAX_REQUEST).await?;
            }
            // About 20 times the election timeout, and a third of the limit on other calls.
            link.busy(tokio::time::sleep(Duration::from_secs(10))).await
        };
        let heartbeat =
            AppendEntriesRequest { vote: Vote::new(1, 0), prev_log_id: None, entries: Vec::new(), leader_commit: None };
        let dir = tempfile::tempdir().unwrap();
        let journal = Journal::open(Arc::new(tidewater_store::OsDisk), dir.path().join("raft"), ()).unwrap();
        let mut target = Target { peers, journal, replica: 1 };
        let call = target.append_entries(heartbeat, RPCOption::new(Duration::from_millis(100)));
        let (answer, served) = tokio::join!(call, stuck_replica);
        assert!(answer.is_err());
        assert!(served.is_err(), "the caller never hung up");
    }
}
