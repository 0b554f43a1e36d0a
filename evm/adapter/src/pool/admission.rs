//! Tells a gateway which entries could run, so that it keeps the others out of the log.

use std::{sync::Arc, time::Duration};

use alloy_primitives::Bytes;
use futures_util::future::join_all;
use rayon::prelude::*;
use serde::Deserialize;
use tidewater_rules::PublicKey;
use tokio::{task::spawn_blocking, time::Instant};

use super::{Pool, backlog::Held, queue::Verdict, refused, states::State};
use crate::{
    block::Block,
    error::RpcError,
    transaction::{Signed, check_limits, decode},
};

/// A gateway that has no answer after 250 ms turns all users away for a while. So what is not judged by then is refused.
const JUDGING_TIME: Duration = Duration::from_millis(150);

#[derive(Deserialize)]
pub struct Candidate {
    sender: PublicKey,
    payload: Bytes,
}

impl Pool {
    /// This adapter's own entries have been judged already.
    pub async fn admit(self: &Arc<Self>, candidates: Vec<Candidate>) -> Result<Vec<Result<(), RpcError>>, RpcError> {
        let (deadline, chain_id, own) = (Instant::now() + JUDGING_TIME, self.chain_id, self.key.public());
        let head = self.head.clone().current().ok_or_else(RpcError::behind)?;
        let check = move |Candidate { sender, payload }| match sender == own {
            true => Ok(None),
            false if Instant::now() > deadline => Err(RpcError::overloaded("too many transactions to judge in time")),
            false => check(payload, chain_id, &head).map(Some),
        };
        let checking = spawn_blocking(move || candidates.into_par_iter().map(check).collect::<Vec<_>>());
        let judge = async |checked: Result<Option<Signed>, RpcError>| {
            let Some(signed) = checked? else { return Ok(()) };
            let judge = |_: &Block, state: &State| self.could_run(&signed, state);
            self.at_head(signed.from, &mut self.head.clone(), &mut None, deadline, judge).await?
        };
        Ok(join_all(checking.await.map_err(RpcError::unavailable)?.into_iter().map(judge)).await)
    }

    /// An early nonce may only wait for others that are on their way, but once is enough.
    fn could_run(&self, signed: &Signed, state: &State) -> Result<(), RpcError> {
        let backlog = self.backlog.lock();
        match backlog.judge(signed, state)? {
            Verdict::Early { .. } if backlog.get(&signed.hash).is_some_and(Held::is_in_log) => {
                Err(RpcError::refused("already known"))
            }
            _ => Ok(()),
        }
    }
}

fn check(raw: Bytes, chain_id: u64, head: &Block) -> Result<Signed, RpcError> {
    let transaction = decode(&raw, chain_id).map_err(refused)?;
    check_limits(&transaction, head).map_err(refused)?;
    Signed::recover(&transaction, raw).ok_or_else(RpcError::bad_signature)
}
