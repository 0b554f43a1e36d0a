//! Raft's messages, carried over the links between replicas.

use std::{future::Future, io, sync::Arc};

use bytes::Bytes;
use openraft::{
    RaftNetworkFactory,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{Backoff, RPCOption, v2::RaftNetworkV2},
    raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, VoteRequest, VoteResponse},
};
use serde::de::DeserializeOwned;

use super::{Snapshot, Types, Vote};
use crate::{peer::Message, replica::Shared};

pub struct Network(pub Arc<Shared>);

pub struct Target {
    shared: Arc<Shared>,
    replica: usize,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Target;

    async fn new_client(&mut self, target: u64, _: &openraft::EmptyNode) -> Target {
        Target { shared: self.0.clone(), replica: target as usize }
    }
}

impl Target {
    async fn call<T: DeserializeOwned>(&self, message: Message, body: &[u8]) -> Result<T, Unreachable<Types>> {
        let reply = self.shared.peers.call(self.replica, &message, body).await;
        reply.map(|(reply, _)| reply).map_err(|error| Unreachable::new(&error))
    }

    async fn canvass(&self, request: VoteRequest<Types>, trial: bool) -> Result<VoteResponse<Types>, RPCError<Types>> {
        if request.last_log_id < self.shared.journal.image().floor {
            return Err(Unreachable::new(&io::Error::other("this replica has to catch up before it can lead")).into());
        }
        Ok(self.call(Message::Vote { request, trial }, &[]).await?)
    }
}

impl RaftNetworkV2<Types> for Target {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let answer: Result<_, StreamAppendError<Types>> = self.call(Message::Append(request), &[]).await?;
        Ok(answer.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            reply = self.call(Message::Snapshot(vote, snapshot.meta), &snapshot.snapshot) => Ok(reply?),
            closed = cancel => Err(closed.into()),
        }
    }

    fn backoff(&self) -> Option<Backoff> {
        Some(Backoff::new(std::iter::repeat(std::time::Duration::from_millis(100))))
    }
}
