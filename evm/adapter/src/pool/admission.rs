//! Tells a gateway which entries could run, so that it keeps the others out of the log.

use std::{collections::HashMap, mem, sync::Arc, time::Duration};

use alloy_primitives::{Address, B256, Bytes, keccak256};
use futures_util::future::join_all;
use rayon::prelude::*;
use serde::Deserialize;
use tidewater_rules::PublicKey;
use tokio::{task::spawn_blocking, time::Instant};

use super::{
    Pool,
    backlog::{Backlog, Held},
    queue::Verdict,
    refused,
    states::State,
};
use crate::{
    block::Block,
    error::RpcError,
    transaction::{Signed, check_limits, decode},
};

/// A gateway that has no answer after 250 ms turns all users away for a while. So what is not judged by then is refused.
const JUDGING_TIME: Duration = Duration::from_millis(150);
/// How far past a missing nonce one may be. Such an entry costs nothing if the gap stays. Ethers batches 100 calls.
const MAX_GAP: u64 = 128;
/// What was admitted is remembered for once to twice this long, or until twice so many have followed.
const MEMORY_TIME: Duration = Duration::from_secs(2);
const MEMORY_ENTRIES: usize = 1 << 16;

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
        let check = move |Candidate { sender, payload, .. }| match sender == own {
            true => Ok(Checked::Own(keccak256(payload))),
            false if Instant::now() > deadline => Err(RpcError::overloaded("too many transactions to judge in time")),
            false => check(payload, chain_id, &head).map(|signed| Checked::Other(signed.into())),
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
            Checked::Other(signed) => recent.judge(&signed, &state.ok_or_else(RpcError::behind)?, &backlog),
        };
        Ok(checked.into_iter().zip(states).map(judge).collect())
    }
}

fn check(raw: Bytes, chain_id: u64, head: &Block) -> Result<Signed, RpcError> {
    let transaction = decode(&raw, chain_id).map_err(refused)?;
    check_limits(&transaction, head).map_err(refused)?;
    Signed::recover(&transaction, raw).ok_or_else(RpcError::bad_signature)
}

/// What has been admitted, and may not have been read back from the log yet. By sender and nonce.
#[derive(Default)]
pub struct Recent {
    newer: HashMap<(Address, u64), Seen>,
    older: HashMap<(Address, u64), Seen>,
    since: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Seen {
    /// The highest of those with this nonce.
    tip: u128,
    has_no_gap: bool,
}

impl Recent {
    fn age(&mut self, now: Instant) {
        if self.since.is_none_or(|since| now >= since + MEMORY_TIME) || self.newer.len() >= MEMORY_ENTRIES {
            (self.older, self.since) = (mem::take(&mut self.newer), Some(now));
        }
    }

    fn get(&self, from: Address, nonce: u64) -> Option<Seen> {
        self.newer.get(&(from, nonce)).or_else(|| self.older.get(&(from, nonce))).copied()
    }

    fn judge(&mut self, signed: &Signed, state: &State, backlog: &Backlog) -> Result<Admitted, RpcError> {
        let nonce = signed.claim.nonce;
        let has_no_gap = match backlog.judge(signed, state)? {
            Verdict::Next => true,
            // An early nonce may wait for others that are on their way, but once is enough.
            Verdict::Early { .. } if backlog.get(&signed.hash).is_some_and(Held::is_in_log) => {
                return Err(RpcError::refused("already known"));
            }
            Verdict::Early { .. } if self.get(signed.from, nonce - 1).is_some_and(|before| before.has_no_gap) => true,
            Verdict::Early { next } if nonce - next > MAX_GAP => return Err(RpcError::nonce_gap(next, nonce)),
            Verdict::Early { .. } => false,
        };
        Ok(self.note(signed, has_no_gap, backlog))
    }

    /// As in geth, a replacement must offer a tenth more. One that is behind a gap gains nothing by haste.
    fn note(&mut self, signed: &Signed, has_no_gap: bool, backlog: &Backlog) -> Admitted {
        let (from, nonce, tip) = (signed.from, signed.claim.nonce, signed.claim.tip);
        let rivals = backlog.rivals(signed).map(|rival| rival.signed.claim.tip);
        let best = rivals.chain(self.get(from, nonce).map(|seen| seen.tip)).max();
        self.newer.insert((from, nonce), Seen { tip: best.unwrap_or(0).max(tip), has_no_gap });
        let outbids = best.is_some_and(|best| tip > best && tip - best >= best / 10);
        if outbids && has_no_gap { Admitted::Urgent } else { Admitted::Plain }
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::U256;

    use super::*;
    use crate::transaction::Claim;

    fn judge(recent: &mut Recent, nonce: u64, tip: u128) -> Result<Admitted, RpcError> {
        let claim = Claim { nonce, next_nonce: nonce + 1, cost: U256::ONE, fee_cap: tip, tip };
        let signed = Signed { raw: Bytes::new(), hash: B256::ZERO, from: Address::ZERO, claim, fits_a_block: true };
        let state = State { progress: Default::default(), nonce: 0, balance: U256::ONE };
        recent.judge(&signed, &state, &Backlog::default())
    }

    #[test]
    fn a_nonce_far_past_a_gap_is_refused_and_a_long_run_is_not() {
        let mut recent = Recent::default();
        assert!((1..=MAX_GAP).all(|nonce| judge(&mut recent, nonce, 0).is_ok()));
        assert_eq!(judge(&mut recent, MAX_GAP + 1, 0), Err(RpcError::nonce_gap(0, MAX_GAP + 1)));
        assert!((0..3 * MAX_GAP).all(|nonce| judge(&mut recent, nonce, 0).is_ok()));

        // The run has not reached the log.
        (0..2).for_each(|turns| recent.age(Instant::now() + turns * MEMORY_TIME));
        assert!(judge(&mut recent, 3 * MAX_GAP, 0).is_err());
    }

    #[test]
    fn a_replacement_is_urgent_if_it_offers_a_tenth_more_and_can_run() {
        let mut recent = Recent::default();
        let mut is_urgent = |nonce, tip| judge(&mut recent, nonce, tip) == Ok(Admitted::Urgent);
        assert_eq!(
            [100, 100, 50, 110, 110, 120].map(|tip| is_urgent(0, tip)),
            [false, false, false, true, false, false]
        );
        assert_eq!([100, 200].map(|tip| is_urgent(5, tip)), [false, false]);
    }
}
