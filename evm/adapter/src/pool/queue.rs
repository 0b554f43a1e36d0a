//! Whether a transaction may follow those of its account that are pending, and which nonce would. It does no I/O.

use alloy_primitives::{Address, U256};

use super::{
    backlog::{Backlog, Held, Place, RESEND_BLOCKS},
    states::State,
};
use crate::{
    block::Block,
    error::RpcError,
    transaction::{Claim, Signed},
};

/// How far a nonce may be beyond the executed ones.
pub const MAX_AHEAD: u64 = 4_096;

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Next,
    Early { next: u64 },
}

/// The first place of `held` that is not before `last`. One that lies in the log before an earlier nonce will be skipped.
fn place_after(held: &Held, last: (bool, u64)) -> Option<(bool, u64)> {
    let counts = |place: &&Place| !place.is_early() && (place.asks_to_be_kept() || !held.was_skipped);
    held.places.iter().filter(counts).map(Place::order).filter(|order| *order >= last).min()
}

pub fn check_funds(cost: U256, free: U256) -> Result<(), RpcError> {
    if cost > free {
        return Err(RpcError::refused(format_args!(
            "insufficient funds for gas * price + value: have {free}, want {cost}"
        )));
    }
    Ok(())
}

impl Backlog {
    /// An account's transactions that could run after `head`. No other holds a nonce or a cost, since anyone can put a copy of
    /// it into the log for free, again and again.
    pub(super) fn viable(&self, from: Address, state: &State, head: &Block) -> impl Iterator<Item = &Held> {
        self.of(from, state.nonce).filter(|held| held.signed.can_run(state.balance, head))
    }

    /// The nonce for a wallet to sign next. A skipped transaction whose turn has come in the open block is sent again only once
    /// that is final, and must still be kept then.
    pub fn unused(&self, from: Address, state: &State, head: &Block) -> u64 {
        self.unused_after((head.number + 1).saturating_sub(self.final_block()), from, state, head)
    }

    /// The same, with what is still kept once so many more `blocks` are final.
    pub(super) fn unused_after(&self, blocks: u64, from: Address, state: &State, head: &Block) -> u64 {
        let (mut next, mut last) = (state.nonce, Default::default());
        for held in self.viable(from, state, head) {
            let (claim, place) = (held.signed.claim, place_after(held, last));
            let will_be_sent =
                held.ticket().is_some() || held.skipped_ago().is_some_and(|age| age + blocks < RESEND_BLOCKS);
            if claim.nonce == next && (place.is_some() || held.waits_in_log() || will_be_sent) {
                (next, last) = (claim.next_nonce, place.unwrap_or(last));
            }
        }
        next
    }

    /// Refuses a nonce that another transaction has taken into the log. One that passes gets no hash if its rival runs after all.
    pub fn check_free(&self, signed: &Signed, state: &State, head: &Block) -> Result<(), RpcError> {
        let holds_it =
            |rival: &Held| rival.is_in_log() && !rival.was_skipped && rival.signed.can_run(state.balance, head);
        if self.rivals(signed).any(holds_it) { Err(RpcError::nonce_taken(signed.claim.nonce)) } else { Ok(()) }
    }

    /// `set_aside` is the cost of transactions that are on their way to the log.
    pub fn judge(&self, signed: &Signed, state: &State, head: &Block, set_aside: U256) -> Result<Verdict, RpcError> {
        let Claim { nonce, cost, .. } = signed.claim;
        // The nonce that would run next, and what the pending transactions before this one leave.
        let (mut next, mut free, mut last) = (state.nonce, state.balance.saturating_sub(set_aside), Default::default());
        for held in self.viable(signed.from, state, head).take_while(|held| held.signed.claim.nonce < nonce) {
            let claim = held.signed.claim;
            match place_after(held, last).filter(|_| claim.nonce == next) {
                Some(place) => (next, last) = (claim.next_nonce, place),
                None if claim.nonce >= next && held.is_kept() => {}
                None => continue,
            }
            free = U256::saturating_sub(free, claim.cost);
        }
        if nonce < next {
            return Err(RpcError::nonce_too_low(next, nonce));
        }
        self.check_free(signed, state, head)?;
        check_funds(cost, free)?;
        if nonce - state.nonce >= MAX_AHEAD {
            Err(RpcError::overloaded(format_args!("nonce too high: only {MAX_AHEAD} of an account can be pending")))
        } else {
            Ok(if nonce == next { Verdict::Next } else { Verdict::Early { next } })
        }
    }
}
