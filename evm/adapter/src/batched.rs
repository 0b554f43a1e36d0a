//! A quick read of the engine that many make at once. Those that overlap share one request.

use futures_util::{StreamExt, stream};
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::{mpsc, oneshot};

use crate::{
    engine::{Engine, Progress},
    error::RpcError,
};

const MAX_BATCH: usize = 256;
const MAX_REQUESTS: usize = 3;

type Read<P, T> = (P, oneshot::Sender<Result<(Progress, T), RpcError>>);

pub struct Batched<P, T>(mpsc::Sender<Read<P, T>>);

impl<P: Serialize + Send + Sync + 'static, T: DeserializeOwned + Send + 'static> Batched<P, T> {
    pub fn new(engine: Engine, method: &'static str) -> Self {
        let (sender, mut reads) = mpsc::channel(MAX_BATCH);
        let batches = stream::poll_fn(move |context| reads.poll_recv(context)).ready_chunks(MAX_BATCH);
        tokio::spawn(batches.for_each_concurrent(MAX_REQUESTS, move |batch| answer(engine.clone(), method, batch)));
        Batched(sender)
    }

    /// Also gives how far the engine had come before.
    pub async fn read(&self, params: P) -> Result<(Progress, T), RpcError> {
        let (caller, answer) = oneshot::channel();
        _ = self.0.send((params, caller)).await;
        answer.await.map_err(RpcError::unavailable)?
    }
}

async fn answer<P: Serialize, T: DeserializeOwned>(engine: Engine, method: &str, batch: Vec<Read<P, T>>) {
    let (params, callers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    match engine.with_progress(method, params).await.and_then(|(progress, results)| Ok((progress, results?))) {
        Ok((progress, results)) => {
            callers.into_iter().zip(results).for_each(|(caller, result)| _ = caller.send(Ok((progress, result))));
        }
        Err(error) => callers.into_iter().for_each(|caller| _ = caller.send(Err(error.clone()))),
    }
}
