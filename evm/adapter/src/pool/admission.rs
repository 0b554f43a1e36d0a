//! Tells a gateway which entries could run, so that it keeps the others out of the log.

mod recent;

use std::{sync::Arc, time::Duration};

use alloy_primitives::{B256, Bytes, keccak256};
use futures_util::future::join_all;
use rayon::prelude::*;
use serde::Deserialize;
use tidewater_rules::PublicKey;
use tokio::{task::spawn_blocking, time::Instant};

pub use self::recent::Recent;
use super::{Pool, refused, states::State};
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
    /// Gateways of release 0.5.0 give no size, and would take an urgent verdict for a malformed one.
    pub bytes: Option<u64>,
}

#[derive(Debug, PartialEq)]
pub enum Admitted {
    Plain,
    /// It replaces another, and pays more for that.
    Urgent,
}

enum Checked {
    /// This adapter has judged its own entries already.
    Own(B256),
    Other(Box<Signed>),
}

impl Pool {
    pub async fn admit(
        self: &Arc<Self>,
        candidates: Vec<Candidate>,
    ) -> Result<Vec<Result<Admitted, RpcError>>, RpcError> {
        let (deadline, chain_id, own) = (Instant::now() + JUDGING_TIME, self.chain_id, self.key.public());
        let head = self.head.clone().current().ok_or_else(RpcError::behind)?;
        let limits = head.clone();
        let check = move |Candidate { sender, payload, .. }| match sender == own {
            true => Ok(Checked::Own(keccak256(payload))),
            false if Instant::now() > deadline => Err(RpcError::overloaded("too many transactions to judge in time")),
            false => check(payload, chain_id, &limits).map(|signed| Checked::Other(signed.into())),
        };
        // A wallet's own send waits for this, and needs no other thread.
        let checked: Vec<_> = match candidates.iter().all(|candidate| candidate.sender == own) {
            true => candidates.into_iter().map(check).collect(),
            false => {
                let checking = spawn_blocking(move || candidates.into_par_iter().map(check).collect());
                checking.await.map_err(RpcError::unavailable)?
            }
        };
        let state = async |checked: &Result<Checked, RpcError>| {
            let Ok(Checked::Other(signed)) = checked else { return None };
            self.at_head(signed.from, &mut self.head.clone(), &mut None, deadline, |_, state| *state).await.ok()
        };
        let states = join_all(checked.iter().map(state)).await;
        // In the batch's order, since each may be the one that the next follows.
        let (backlog, mut recent) = (self.backlog.lock(), self.admitted.lock());
        recent.age(Instant::now());
        let judge = |(checked, state): (Result<Checked, RpcError>, Option<State>)| match checked? {
            Checked::Own(hash) => {
                Ok(backlog.get(&hash).map_or(Admitted::Plain, |held| recent.note(&held.signed, true, &backlog)))
            }
            Checked::Other(signed) => recent.judge(&signed, &state.ok_or_else(RpcError::behind)?, &head, &backlog),
        };
        Ok(checked.into_iter().zip(states).map(judge).collect())
    }
}

fn check(raw: Bytes, chain_id: u64, head: &Block) -> Result<Signed, RpcError> {
    let transaction = decode(&raw, chain_id).map_err(refused)?;
    check_limits(&transaction, head).map_err(refused)?;
    Signed::recover(&transaction, raw).ok_or_else(RpcError::bad_signature)
}
