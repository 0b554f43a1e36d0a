//! Whether a transaction may follow those of its account that are pending, and which nonce would. It does no I/O.

use alloy_primitives::{Address, U256};

use super::{
    backlog::{Backlog, Held, Place},
    states::State,
};
use crate::{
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
    held.places.iter().filter(|place| !place.is_early()).map(Place::order).filter(|order| *order >= last).min()
}

impl Backlog {
    /// The nonce for a wallet to sign next. Nothing could follow a kept transaction that `base_fee` rules out.
    pub fn unused(&self, from: Address, state: &State, base_fee: u64) -> u64 {
        let (mut next, mut last) = (state.nonce, Default::default());
        for held in self.of(from, state.nonce) {
            let (claim, place) = (held.signed.claim, place_after(held, last));
            let will_be_sent = held.ticket().is_some() || (held.is_kept() && claim.fee_cap >= base_fee.into());
            if claim.nonce == next && (place.is_some() || held.waits_in_log() || will_be_sent) {
                (next, last) = (claim.next_nonce, place.unwrap_or(last));
            }
        }
        next
    }

    /// Refuses a nonce that another transaction has taken into the log.
    pub fn check_free(&self, signed: &Signed) -> Result<(), RpcError> {
        if self.rivals(signed).any(Held::is_in_log) { Err(RpcError::nonce_taken(signed.claim.nonce)) } else { Ok(()) }
    }

    pub fn judge(&self, signed: &Signed, state: &State) -> Result<Verdict, RpcError> {
        let Claim { nonce, cost, .. } = signed.claim;
        // The nonce that would run next, and what the pending transactions before this one leave.
        let (mut next, mut free, mut last) = (state.nonce, state.balance, Default::default());
        for held in self.of(signed.from, state.nonce).take_while(|held| held.signed.claim.nonce < nonce) {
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
        self.check_free(signed)?;
        if cost > free {
            Err(RpcError::refused(format_args!("insufficient funds for gas * price + value: have {free}, want {cost}")))
        } else if nonce - state.nonce >= MAX_AHEAD {
            Err(RpcError::overloaded(format_args!("nonce too high: only {MAX_AHEAD} of an account can be pending")))
        } else {
            Ok(if nonce == next { Verdict::Next } else { Verdict::Early { next } })
        }
    }
}
